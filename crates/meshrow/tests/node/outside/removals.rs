//! Files that are removed from the directory of a running node.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use rustix::process::{Signal, kill_process};
use serde_json::json;
use tempfile::tempdir;

use super::Program;
use super::volume::Volume;
use super::wipes::{VALUE, is_error, start_with, with_value};
use crate::harness::{Http, TestFleet, converges, eventually};
use crate::process::{Process, meshrow};

const SECRET: &str = "--secret=0123456789abcdef";

fn files_in(folder: &Path) -> Vec<PathBuf> {
    folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

fn set_value(node: &Http, value: &str) {
    let replace = format!("REPLACE INTO items VALUES (1, '{value}')");
    eventually("it takes writes", || node.write(&replace).status == 200);
}

#[test]
fn a_fleet_of_one_whose_log_or_patches_are_removed_starts_new_ones_and_loses_nothing() {
    for folder in ["log", "data.db-patches"] {
        let temp = tempdir().unwrap();
        let (node, folder) = (start_with(temp.path(), "old"), temp.path().join(folder));
        files_in(&folder).into_iter().try_for_each(fs::remove_file).unwrap();
        eventually("it has new files", || !files_in(&folder).is_empty());
        eventually("it answers", || node.http.query("", VALUE).body.contains("old"));
        set_value(&node.http, "new");
        drop(node);
        let node = Process::start(temp.path(), &[]);
        node.http.await_health();
        assert_eq!(node.http.rows(VALUE), json!([["new"]]));
    }
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_write_just_after_the_log_is_removed_outlives_a_power_cut() {
    after_a_removal_and_a_power_cut(Some("new"), |dir| {
        let db = meshrow_store::Database::open(&dir.join("data.db")).unwrap();
        let value = db.connection().query_row(VALUE, [], |row| row.get::<_, String>(0));
        assert_eq!(value.as_deref(), Ok("new"));
    });
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_write_just_before_the_log_is_removed_outlives_a_power_cut() {
    // The node may happen to notice the removal in time.
    for _ in 0..10 {
        after_a_removal_and_a_power_cut(None, |dir| {
            let node = Process::start(dir, &[SECRET]);
            eventually("it answers", || node.http.query("", VALUE).status == 200);
            assert_eq!(node.http.rows(VALUE), json!([["old"]]), "the write is lost");
        });
    }
}

/// The node writes `old` just before the removal, and any `later` value just after it.
fn after_a_removal_and_a_power_cut(later: Option<&str>, check: impl FnOnce(&Path)) {
    let temp = tempdir().unwrap();
    let volume = Volume::new(temp.path());
    let dir = &volume.path.join("node");
    assert!(meshrow("init", dir, &[SECRET]).status().unwrap().success());
    let node = with_value(Process::start(dir, &[SECRET]), "first");
    // A fleet of one syncs its tables at each commit anyway.
    let args = [SECRET, "--name=peer", "--seed", &node.peer];
    Process::start(&temp.path().join("peer"), &args).http.await_health();
    set_value(&node.http, "old");
    fs::remove_dir_all(dir.join("log")).unwrap();
    fs::File::open(dir).unwrap().sync_all().unwrap();
    if let Some(value) = later {
        set_value(&node.http, value);
    }
    volume.cut_power();
    drop(node);
    volume.remount();
    check(dir);
}

#[test]
#[ignore = "needs root, to mount a disk"]
fn a_write_is_kept_if_the_logs_own_disk_is_emptied_just_before_a_power_cut() {
    // The node may happen to sync its tables in time.
    for _ in 0..10 {
        let (temp, other) = (tempdir().unwrap(), tempdir().unwrap());
        let volume = Volume::new(temp.path());
        let dir = &volume.path.join("node");
        fs::create_dir(dir).and_then(|()| symlink(other.path(), dir.join("log"))).unwrap();
        assert!(meshrow("init", dir, &[SECRET]).status().unwrap().success());
        let node = with_value(Process::start(dir, &[SECRET]), "first");
        let args = [SECRET, "--name=peer", "--seed", &node.peer];
        Process::start(&temp.path().join("peer"), &args).http.await_health();
        set_value(&node.http, "unsent");
        // So the power fails before its next look at the log, however slow this test is.
        kill_process(node.pid(), Signal::STOP).unwrap();
        files_in(other.path()).into_iter().try_for_each(fs::remove_file).unwrap();
        volume.cut_power();
        drop(node);
        volume.remount();
        // Without its log it is a new member, and no peer is left to admit it.
        assert!(meshrow("init", dir, &[SECRET, "--from-existing"]).status().unwrap().success());
        let node = Process::start(dir, &[SECRET]);
        eventually("it answers", || node.http.query("", VALUE).status == 200);
        assert_eq!(node.http.rows(VALUE), json!([["unsent"]]), "the write is lost");
    }
}

#[test]
fn the_unsent_writes_of_a_node_whose_log_is_removed_reach_the_fleet() {
    let fleet = TestFleet::up(3, 1);
    let (node, log) = (fleet.n(2), fleet.node("n2").unwrap().dir.join("log"));
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (2, 'unsent')").ok();
    fs::remove_dir_all(&log).unwrap();
    eventually("it has a new log", || !files_in(&log).is_empty());
    set_value(&node, "still cut off");
    fleet.heal().unwrap();
    converges("a peer has both", || {
        fleet.n(0).rows(VALUE) == json!([["still cut off"], ["unsent"]])
    });
}

#[test]
fn programs_read_no_frozen_state_after_the_index_of_the_wal_is_removed() {
    let fleet = TestFleet::up(1, 1);
    let (node, dir) = (fleet.n(0), fleet.node("n0").unwrap().dir);
    set_value(&node, "old");
    let mut before = Program::open(&dir);
    assert_eq!(before.ask(VALUE), "old");
    fs::remove_file(dir.join("data.db-shm")).unwrap();
    let mut after = Program::open(&dir);
    after.ask(VALUE);
    eventually("the first program gets an error", || is_error(&before.ask(VALUE)));
    set_value(&node, "new");
    let answer = after.ask(VALUE);
    assert!(answer == "new" || is_error(&answer), "{answer}");
    assert_eq!(Program::open(&dir).ask(VALUE), "new");
}

#[test]
fn a_killed_node_whose_log_is_removed_stays_the_member_and_sends_its_writes() {
    let fleet = TestFleet::up(3, 1);
    let (node, dir) = (fleet.n(2), fleet.node("n2").unwrap().dir);
    let member = node.status()["member"].clone();
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (1, randomblob(9000000))").ok();
    set_value(&node, "in the second segment");
    fleet.kill("n2").unwrap();
    fs::remove_dir_all(dir.join("log")).unwrap();
    fleet.heal().and_then(|_| fleet.start("n2")).unwrap();
    assert_eq!(node.status()["member"], member);
    fleet.converge();
    assert_eq!(fleet.n(0).rows(VALUE), json!([["in the second segment"]]));
    fleet.stop("n2").unwrap();
    assert!(!dir.join("log.spare").exists());
}
