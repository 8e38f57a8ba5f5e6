//! Keys while a node's clock, or its client's, is wrong.

use std::fs;
use std::process::Command;
use std::time::SystemTime;

use meshrow_client::new_key;
use meshrow_core::ids::HlcTimestamp;

use super::{ADD, key_ahead_by};
use crate::harness::{BINARY, TestFleet, eventually};
use crate::joining::mark_of;

#[test]
fn a_node_that_restarts_cut_off_with_a_fast_clock_runs_no_key_from_the_future() {
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(2);
    fleet.partition("n2").and_then(|_| fleet.kill("n2")).and_then(|_| fleet.start("n2")).unwrap();
    node.write_keyed(&new_key(), "", ADD).ok();
    // By the second start, its own stamps bear the clock out.
    for _ in 0..2 {
        fleet.kill("n2").and_then(|_| fleet.skew("n2", 3_600_000)).unwrap();
        fleet.start("n2").unwrap();
        let add = "INSERT INTO items SELECT 1 + ifnull(max(id), 0), 0 FROM items";
        node.write_keyed(&key_ahead_by(3_590_000), "", add).refused(409, "conflict", "its clock");
        node.write_keyed("bare", "", add).ok();
    }
    fleet.heal().unwrap();
    eventually("it takes a key", || node.write_keyed(&new_key(), "", ADD).status == 200);
}

/// A disk that replaces it within that time would run the key again. See `journal/key-memory.md`.
#[test]
fn known_issue_a_node_that_restarts_cut_off_runs_a_key_from_half_a_minute_ahead() {
    let fleet = TestFleet::up(3, 1);
    fleet.partition("n2").and_then(|_| fleet.kill("n2")).unwrap();
    fleet.skew("n2", 30_000).and_then(|_| fleet.start("n2")).unwrap();
    fleet.n(2).write_keyed(&key_ahead_by(29_000), "", ADD).ok();
}

#[test]
fn exec_writes_once_from_a_slow_or_fast_clock_though_its_node_has_just_booted() {
    for millis in [600_000, -600_000] {
        let fleet = TestFleet::up(3, 1);
        let (node, mark) = (fleet.n(2), mark_of(&fleet.n(2)));
        fleet.skew("n0,n1,n2", millis).and_then(|_| fleet.kill("n2")).unwrap();
        fs::remove_file(mark).unwrap();
        fleet.start("n2").unwrap();
        let url = fleet.node("n2").unwrap().http;
        let output = Command::new(BINARY).args(["exec", "--url", &url, ADD]).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(node.count(), 1);
    }
}

#[test]
fn a_node_that_boots_cut_off_takes_no_key_with_a_time_until_a_peer_confirms_its_clock() {
    [0, 3_600_000].into_iter().for_each(boot_cut_off);
}

fn boot_cut_off(ahead_ms: i64) {
    let fleet = TestFleet::up_with(3, 1, &["--trust-disk"]);
    let (node, mark) = (fleet.n(2), mark_of(&fleet.n(2)));
    fleet.partition("n2").and_then(|_| fleet.kill("n2")).unwrap();
    fs::remove_file(mark).unwrap();
    fleet.skew("n2", ahead_ms).unwrap();
    // By the second start, its own stamps bear the clock out.
    for _ in 0..2 {
        fleet.start("n2").unwrap();
        node.write(ADD).ok();
        node.write_keyed(&key_ahead_by(ahead_ms), "", ADD).refused(409, "conflict", "no peer");
        fleet.kill("n2").unwrap();
    }
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    eventually("it judges a key", || {
        let reply = node.write_keyed(&new_key(), "", ADD);
        // Its boot has a stamp from the fast clock, and keys are older than that for an hour.
        reply.status == 200 || ahead_ms > 0 && reply.body.contains("from before its machine booted")
    });
}

#[test]
fn known_issue_a_new_disk_refuses_fresh_keys_while_the_fleets_stamps_are_ahead() {
    let fleet = TestFleet::up(3, 1);
    let (fast, node, old) = (fleet.n(1), fleet.n(2), new_key());
    node.write_keyed(&old, "", ADD).ok();
    fleet.partition("n1").and_then(|_| fleet.skew("n1", 3_600_000)).unwrap();
    let later = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 + 3_000_000_000;
    eventually("it follows its clock", || {
        fast.write(ADD).token()[..30].parse::<HlcTimestamp>().unwrap().time > later
    });
    fleet.skew("n1", 0).and_then(|_| fleet.heal()).unwrap();
    fleet.converge();
    fleet.wipe("n2").unwrap();
    node.await_health();
    super::assert_unjudged(&node, &new_key());
    super::assert_unjudged(&node, &old);
}
