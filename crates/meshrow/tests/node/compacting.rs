//! Compaction beside the things that could hold it up, or spoil its copy.

use std::io::{BufRead, BufReader};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use serde_json::json;

use crate::catch_up::counter;
use crate::damage::write_until_both_logs_are_cut;
use crate::harness::{Http, StopOnDrop, TestFleet, eventually, numbers};

fn fill(node: &Http, rows: u64) {
    node.write(&format!("{} REPLACE INTO items SELECT i, randomblob(400) FROM n", numbers(rows)))
        .ok();
}

#[test]
fn the_file_shrinks_beside_reads_that_always_overlap() {
    let (fleet, stop) = (TestFleet::up(1, 1), &AtomicBool::new(false));
    let node = fleet.n(0);
    fill(&node, 10_000);
    // This puts the rows into the file itself.
    node.post("/v1/compact", "").ok();
    node.write("DELETE FROM items WHERE id > 1").ok();
    let read = format!("{} SELECT count(*) FROM n, items", numbers(300_000));
    let repeat = |work: &dyn Fn()| {
        while !stop.load(Relaxed) {
            work();
        }
    };
    let sizes = thread::scope(|scope| {
        let _stopper = StopOnDrop(stop);
        scope.spawn(|| {
            repeat(&|| {
                // Slowly, since a WAL that grows long gets a gap among the reads anyway.
                thread::sleep(Duration::from_millis(5));
                node.write("UPDATE items SET value = random()").ok();
            })
        });
        for _ in 0..3 {
            scope.spawn(|| repeat(&|| assert_eq!(node.rows(&read), json!([[300_000]]))));
        }
        node.rows(&read);
        node.post("/v1/compact", "").ok()
    });
    let [before, after] = ["before_bytes", "after_bytes"].map(|it| sizes[it].as_u64().unwrap());
    assert!(after < before / 4, "it has not shrunk: {sizes}");
}

#[test]
fn a_snapshot_that_is_installed_meanwhile_fails_no_compaction_and_keeps_its_rows() {
    let (fleet, stop) = (TestFleet::up(3, 1).without_images(), &AtomicBool::new(false));
    let node = fleet.n(2);
    fill(&node, 30_000);
    fleet.converge();
    fleet.partition("n2").unwrap();
    write_until_both_logs_are_cut(&fleet, [0, 1]);
    thread::scope(|scope| {
        let _stopper = StopOnDrop(stop);
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                node.post("/v1/compact", "").ok();
            }
        });
        fleet.heal().unwrap();
        eventually("it has taken a snapshot", || counter(&node, "snapshots_installed") > 0);
    });
    fleet.converge();
    assert_eq!(node.count(), 30_001);
}

#[test]
fn streams_of_updates_and_subscriptions_go_on_through_compactions_and_miss_nothing() {
    let (fleet, stop) = (TestFleet::up(1, 1), &AtomicBool::new(false));
    let node = fleet.n(0);
    node.migrate("CREATE TABLE later (id INTEGER PRIMARY KEY)").ok();
    fill(&node, 2000);
    node.write("DELETE FROM items").ok();
    let open = |path: &str, body: String| {
        let reply = node.agent.post(format!("{}{path}", node.url)).send(body).unwrap();
        BufReader::new(reply.into_body().into_reader()).lines().map(Result::unwrap)
    };
    let mut updates = open("/v1/updates/later", String::new());
    let mut rows = open("/v1/subscriptions", json!("SELECT id FROM later").to_string()).skip(2);
    thread::scope(|scope| {
        let _stopper = StopOnDrop(stop);
        let compacting = scope.spawn(|| {
            (0..5)
                .take_while(|_| !stop.load(Relaxed))
                .for_each(|_| _ = node.post("/v1/compact", "").ok())
        });
        for id in 0.. {
            let is_last = compacting.is_finished();
            node.write(&format!("INSERT INTO later VALUES ({id})")).ok();
            assert_eq!(updates.next(), Some(json!({"notify": ["update", [id]]}).to_string()));
            let change: serde_json::Value = rows.next().unwrap().parse().unwrap();
            assert_eq!(change["change"][2], json!([id]), "{change}");
            if is_last {
                break;
            }
        }
    });
}
