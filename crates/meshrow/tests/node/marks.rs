//! Directories that hold less than their running machines have shown.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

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
fn a_starting_node_removes_month_old_marks_unless_their_nodes_run() {
    let fleet = TestFleet::up(4, 1);
    let [running, recent, old] = [0, 1, 2].map(|index| mark_of(&fleet.n(index)));
    let links = links_to(&old);
    fleet.stop("n1,n2,n3").and_then(|_| fleet.pause("n0")).unwrap();
    for (mark, days) in [(&running, 31), (&recent, 29), (&old, 31)] {
        let then = SystemTime::now() - Duration::from_secs(days * 24 * 3600);
        fs::File::open(mark).and_then(|file| file.set_modified(then)).unwrap();
    }
    launch(&fleet, "n3");
    eventually("the old mark is gone", || !old.exists() && !links.iter().any(|it| it.is_symlink()));
    assert!(running.exists() && recent.exists() && links.len() == 2);
}

#[test]
fn a_running_node_puts_back_a_mark_that_a_cleaner_has_removed() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let (node, mark) = (fleet.n(2), mark_of(&fleet.n(2)));
    links_to(&mark).iter().chain([&mark]).for_each(|path| fs::remove_file(path).unwrap());
    let is_written = || mark.metadata().is_ok_and(|it| it.len() > 0);
    eventually("the mark is back", || is_written() && links_to(&mark).len() == 2);
    fleet.partition("n2").and_then(|_| fleet.kill("n2")).unwrap();
    launch(&fleet, "n2");
    node.await_health();
}

fn links_to(mark: &Path) -> Vec<PathBuf> {
    let paths = mark.parent().unwrap().read_dir().unwrap().flatten().map(|it| it.path());
    paths.filter(|path| path.read_link().is_ok_and(|it| it == mark)).collect()
}
