//! A node that builds its file again passes through old states, which no program may see.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;

use super::Program;
use crate::harness::{Http, ITEMS, StopOnDrop, TestFleet, eventually};
use crate::process::Process;

const COUNT: &str = "SELECT count(*) FROM items";

/// Rows of 1 MB, so that the file takes them in several commits.
fn add_rows(node: &Http, ids: std::ops::Range<u32>) {
    for id in ids {
        node.write(&format!("INSERT INTO items VALUES ({id}, randomblob(1000000))")).ok();
    }
}

/// Ruins the stopped node's file, and runs `rebuild` beside a program that must count `rows` or fail.
fn watch<T>(dir: &Path, rows: &str, rebuild: impl FnOnce() -> T) -> T {
    fs::write(dir.join("data.db"), [7; 9000]).unwrap();
    let is_over = AtomicBool::new(false);
    let outcome = std::thread::scope(|scope| {
        let _stopper = StopOnDrop(&is_over);
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let answer = Program::open(dir).ask(COUNT);
                assert!(answer == rows || answer.parse::<u32>().is_err(), "it counted {answer}");
            }
        });
        rebuild()
    });
    assert_eq!(Program::open(dir).ask(COUNT), rows);
    outcome
}

#[test]
fn a_file_that_is_built_from_the_log_shows_no_old_state_though_the_node_is_killed_meanwhile() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, mut node) = (temp.path(), Process::start(temp.path(), &[]));
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    node.http.migrate("CREATE TABLE gone (id INTEGER PRIMARY KEY)").ok();
    node.http.write("INSERT INTO gone VALUES (1)").ok();
    node.http.migrate("DROP TABLE gone").ok();
    add_rows(&node.http, 0..40);
    let member = node.http.status()["member"].clone();
    assert!(node.terminate().success());

    let node = watch(dir, "40", || {
        let node = Process::start(dir, &[]);
        let size = |name| dir.join(name).metadata().map_or(0, |file| file.len());
        eventually("a part is applied", || size("data.db") + size("data.db-wal") > 10 << 20);
        drop(node);
        let node = Process::start(dir, &[]);
        node.http.await_health();
        node
    });
    assert_eq!(node.http.status()["member"], member);
    assert_eq!(node.http.rows(COUNT), json!([[40]]));
}

#[test]
fn a_file_that_is_taken_from_a_peer_is_not_shown_without_the_nodes_unsent_writes() {
    let fleet = TestFleet::up(2, 1).without_images();
    add_rows(&fleet.n(0), 0..7);
    fleet.n(0).write("DELETE FROM items WHERE id = 6").ok();
    eventually("the fleet has pruned", || fleet.all().iter().all(|it| it.status()["markers"] == 0));
    // With a snapshot at its start, the log cannot rebuild the tables.
    fleet.wipe("n1").unwrap();
    fleet.n(1).await_health();
    assert_eq!(fleet.n(1).status()["counters"]["snapshots_installed"], 1);
    fleet.partition("n1").unwrap();
    add_rows(&fleet.n(1), 6..26);
    fleet.kill("n1").unwrap();
    fleet.heal().unwrap();

    watch(&fleet.node("n1").unwrap().dir, "26", || {
        fleet.start("n1").unwrap();
        fleet.n(1).await_health();
    });
}
