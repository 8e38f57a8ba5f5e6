//! Directories that hold less than their running machines have shown.

use std::fs;

use crate::harness::{Http, TestFleet};
use crate::joining::{await_reason, dir, launch, run};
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
    for is_copied in [false, true] {
        let fleet = TestFleet::up(5, 1);
        await_voters(&fleet, 5);
        let (node, home, old) = (fleet.n(4), dir(&fleet, "n4"), fleet.dir().join("old"));
        node.write("INSERT INTO items VALUES (1, 'deleted')").ok();
        fleet.converge();
        fleet.stop("n4").unwrap();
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
