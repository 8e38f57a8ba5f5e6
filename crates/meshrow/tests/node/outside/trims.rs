//! A power cut just after the log was cut back.

use std::fs::File;

use serde_json::json;

use super::volume::Volume;
use crate::harness::{ITEMS, eventually};
use crate::process::Process;

#[test]
#[ignore = "needs root, to mount a disk"]
fn the_file_has_all_that_left_the_log_before_a_power_cut() {
    const WRITES: u32 = 100;
    let temp = tempfile::tempdir().unwrap();
    let volume = Volume::new(temp.path());
    let dir = &volume.path.join("node");
    let node = Process::start(dir, &[]);
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    node.http.write("INSERT INTO items VALUES (1, 0)").ok();
    // Each takes a megabyte of log and changes few pages, so no checkpoint saves them.
    for n in 1..=WRITES {
        node.http.write(&format!("UPDATE items SET value = printf('%1000000d', {n})")).ok();
    }
    eventually("the log is cut", || !dir.join(format!("log/{:016x}.log", 0)).exists());
    File::open(dir.join("log")).unwrap().sync_all().unwrap();
    volume.cut_power();
    drop(node);
    volume.remount();

    let node = Process::start(dir, &[]);
    node.http.await_health();
    assert_eq!(node.http.rows("SELECT value + 0 FROM items"), json!([[WRITES]]));
    assert!(!dir.join("set-aside").exists());
}
