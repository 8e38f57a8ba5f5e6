//! Keyed writes that are repeated after their node's disk was rolled back.

use std::fs;

use serde_json::json;

use crate::catch_up::{counter, write_much};
use crate::harness::TestFleet;
use crate::joining::{dir, take_image};

const RAISE: &str = "UPDATE items SET value = value + 1 WHERE id = 0";

/// The node loses so much that it catches up by a snapshot. More follows its early key than the
/// transactions that come with one.
fn rolled_back_past_two_keys() -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    let (node, home, image) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("image"));
    node.write("INSERT INTO items VALUES (0, 0)").ok();
    let member = node.status()["member"].clone();
    take_image(&fleet, "n2", &image);
    write_much(&node, 0, 28);
    node.write_keyed("early", "strict=true&timeout=90", RAISE).ok();
    write_much(&node, 2800, 5);
    fleet.converge();
    node.write_keyed("late", "strict=true&timeout=90", RAISE).ok();
    fleet.kill("n2").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
    fleet.start("n2").unwrap();
    node.await_health();
    assert_eq!((&node.status()["member"], counter(&node, "snapshots_installed")), (&member, 1));
    fleet
}

#[test]
fn a_disk_that_was_rolled_back_learns_its_latest_keys_from_a_snapshot() {
    let fleet = rolled_back_past_two_keys();
    fleet.n(2).write_keyed("late", "", RAISE).refused(409, "conflict", "committed already");
    assert_eq!(fleet.n(2).rows("SELECT value FROM items WHERE id = 0"), json!([[2]]));
}

#[test]
#[should_panic = "the write ran again"]
fn known_issue_that_a_snapshot_brings_a_disk_that_was_rolled_back_only_its_latest_keys() {
    let fleet = rolled_back_past_two_keys();
    assert_eq!(fleet.n(2).write_keyed("early", "", RAISE).status, 409, "the write ran again");
}
