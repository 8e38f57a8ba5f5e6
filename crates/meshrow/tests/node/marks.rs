//! Directories that hold less than their running machines have shown.

use std::fs;

use crate::harness::{Http, TestFleet, eventually};
use crate::joining::{await_reason, dir, launch, mark_of, run};
use crate::members::await_voters;

fn assert_waits_while_cut_off(fleet: &TestFleet, node: &Http) {
    fleet.partition("n4").unwrap();
    launch(fleet, "n4");
    await_reason(node, "was rolled back");
    fleet.heal().unwrap();
    node.await_health();
    assert_eq!(node.count(), 0);
}

#[test]
fn a_directory_that_is_put_back_waits_for_what_its_node_showed_on_an_empty_one_or_a_copy() {
    for (is_copied, has_booted) in [(false, false), (true, false), (false, true)] {
        let fleet = TestFleet::up(5, 1);
        await_voters(&fleet, 5);
        let (node, home, old) = (fleet.n(4), dir(&fleet, "n4"), fleet.dir().join("old"));
        node.write("INSERT INTO items VALUES (1, 'deleted')").ok();
        fleet.converge();
        let mark = mark_of(&node);
        fleet.stop("n4").unwrap();
        if has_booted {
            fs::remove_file(mark).unwrap();
        }
        fs::rename(&home, &old).unwrap();
        if is_copied {
            run("cp", "-aT", &old, &home);
        }
        fleet.start("n4").unwrap();
        node.write_with("strict=true&timeout=90", "DELETE FROM items").ok();
        fleet.stop("n4").unwrap();
        fs::remove_dir_all(&home).and_then(|()| fs::rename(&old, &home)).unwrap();
        assert_waits_while_cut_off(&fleet, &node);
    }
}

#[test]
fn a_node_that_gets_a_neighbours_directory_waits_for_what_it_showed_on_its_own() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let (node, home) = (fleet.n(4), dir(&fleet, "n4"));
    node.write("INSERT INTO items VALUES (1, 'deleted')").ok();
    fleet.converge();
    fleet.stop("n3").unwrap();
    node.write_with("strict=true&timeout=90", "DELETE FROM items").ok();
    fleet.stop("n4").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(dir(&fleet, "n3"), &home)).unwrap();
    assert_waits_while_cut_off(&fleet, &node);
}

#[test]
fn two_of_three_nodes_that_swap_directories_stay_members_though_one_starts_late() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let (one, other, aside) = (dir(&fleet, "n1"), dir(&fleet, "n2"), fleet.dir().join("aside"));
    fleet.stop("n1").unwrap();
    fleet.n(2).write("INSERT INTO items VALUES (1, 'kept')").ok();
    fleet.stop("n2").unwrap();
    for (from, to) in [(&one, &aside), (&other, &one), (&aside, &other)] {
        fs::rename(from, to).unwrap();
    }
    for (name, index) in [("n1", 1), ("n2", 2)] {
        fleet.start(name).unwrap();
        fleet.n(index).await_health();
        assert_eq!(fleet.n(index).count(), 1);
    }
    assert_eq!(fleet.n(0).members().len(), 3);
    fleet.n(0).migrate("CREATE TABLE later (id INTEGER PRIMARY KEY)").ok();
}

#[test]
#[should_panic = "its mark is still there"]
fn known_issue_that_the_mark_of_a_removed_node_stays_until_its_machine_boots() {
    let fleet = TestFleet::up(2, 1);
    let mark = mark_of(&fleet.n(1));
    fleet.stop("n1").unwrap();
    fs::remove_dir_all(dir(&fleet, "n1")).unwrap();
    eventually("n1 is retired", || fleet.n(0).post("/v1/members/n1/retire", "").status == 200);
    assert!(!mark.exists(), "its mark is still there");
}
