//! Keyed writes that are repeated after their node's disk was rolled back.

use std::fs;

use serde_json::json;

use crate::catch_up::{counter, write_much};
use crate::harness::{TestFleet, eventually};
use crate::joining::{dir, take_image};

const RAISE: &str = "UPDATE items SET value = value + 1 WHERE id = 0";

fn log_bytes(fleet: &TestFleet, name: &str) -> u64 {
    let files = dir(fleet, name).join("log").read_dir().unwrap();
    files.filter_map(|file| file.ok()?.metadata().ok()).map(|file| file.len()).sum()
}

/// The node loses two keyed writes, and about this many megabytes between them.
fn rolled_back_past_two_keys(megabytes: u64, snapshots: u64) -> TestFleet {
    let fleet = TestFleet::up(3, 1).without_images();
    let (node, home, image) = (fleet.n(2), dir(&fleet, "n2"), fleet.dir().join("image"));
    node.write("INSERT INTO items VALUES (0, 0)").ok();
    let member = node.status()["member"].clone();
    take_image(&fleet, "n2", &image);
    node.write_keyed("early", "strict=true&timeout=90", RAISE).ok();
    for part in 0..megabytes / 10 {
        // Peers trim only what others are known to hold.
        write_much(&node, part * 1000, 10);
        fleet.converge();
    }
    node.write_keyed("late", "strict=true&timeout=90", RAISE).ok();
    fleet.kill("n2").unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
    // A log is cut some seconds after it has grown. Until then it would still bring the early key.
    let is_cut = |peer| log_bytes(&fleet, peer) < BEYOND_THE_LOGS * 1_000_000;
    eventually("its peers have cut their logs", || is_cut("n0") && is_cut("n1"));
    fleet.start("n2").unwrap();
    node.await_health();
    assert_eq!(
        (&node.status()["member"], counter(&node, "snapshots_installed")),
        (&member, snapshots)
    );
    fleet
}

/// More than a log keeps.
const BEYOND_THE_LOGS: u64 = 100;

#[test]
fn a_disk_that_was_rolled_back_learns_all_its_keys_though_a_snapshot_would_be_quicker() {
    let fleet = rolled_back_past_two_keys(30, 0);
    for key in ["early", "late"] {
        fleet.n(2).write_keyed(key, "", RAISE).refused(409, "conflict", "committed already");
    }
    assert_eq!(fleet.n(2).rows("SELECT value FROM items WHERE id = 0"), json!([[2]]));
}

#[test]
fn a_disk_that_was_rolled_back_learns_its_latest_keys_from_a_snapshot() {
    let fleet = rolled_back_past_two_keys(BEYOND_THE_LOGS, 1);
    fleet.n(2).write_keyed("late", "", RAISE).refused(409, "conflict", "committed already");
    assert_eq!(fleet.n(2).rows("SELECT value FROM items WHERE id = 0"), json!([[2]]));
}

#[test]
#[should_panic = "the write ran again"]
fn known_issue_that_a_snapshot_brings_a_disk_that_was_rolled_back_only_its_latest_keys() {
    let fleet = rolled_back_past_two_keys(BEYOND_THE_LOGS, 1);
    assert_eq!(fleet.n(2).write_keyed("early", "", RAISE).status, 409, "the write ran again");
}
