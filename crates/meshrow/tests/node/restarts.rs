//! Nodes that are killed, stopped and wiped.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;

use meshrow_fleet::Verb;
use serde_json::json;

use crate::harness::{Http, StopOnDrop, TestFleet, eventually, numbers};

/// Inserts pairs of rows that sum to zero until told to stop, and returns the acknowledged ids.
fn write_pairs(node: &Http, next: &AtomicU64, acked: &AtomicU64, stop: &AtomicBool) -> Vec<u64> {
    let mut ids = Vec::new();
    while !stop.load(Relaxed) {
        let id = next.fetch_add(1, Relaxed);
        let pair = [1, -1].map(|sign| format!("INSERT INTO items VALUES ({sign} * {id}, {sign})"));
        if node.post("/v1/transactions", json!(pair)).status == 200 {
            ids.push(id);
            acked.fetch_add(1, Relaxed);
        } else {
            thread::sleep(std::time::Duration::from_millis(10));
        }
    }
    ids
}

/// Checks that reads are whole and never go back, until told to stop.
fn watch_pairs(node: &Http, stop: &AtomicBool) {
    let mut highest = 0;
    while !stop.load(Relaxed) {
        let reply = node.query("", "SELECT count(*), total(value) FROM items");
        if reply.status == 200 {
            let row = &reply.rows()[0];
            assert!(row[1] == 0.0 && row[0].as_u64() >= Some(highest), "{row} after {highest}");
            highest = row[0].as_u64().unwrap();
        }
        thread::sleep(std::time::Duration::from_millis(5));
    }
}

#[test]
fn acknowledged_writes_survive_kills_and_partitions_and_reads_stay_whole_and_forward() {
    let fleet = TestFleet::up(3, 3);
    let (next, acked, stop) = (&AtomicU64::new(1), &AtomicU64::new(0), &AtomicBool::new(false));
    let progress = || {
        let goal = acked.load(Relaxed) + 200;
        eventually("writes go on", || acked.load(Relaxed) >= goal);
    };
    let nodes = fleet.all();
    let ids: Vec<u64> = thread::scope(|scope| {
        let writers = nodes.iter().map(|node| {
            scope.spawn(move || watch_pairs(node, stop));
            scope.spawn(move || write_pairs(node, next, acked, stop))
        });
        let (writers, stopper): (Vec<_>, _) = (writers.collect(), StopOnDrop(stop));
        for names in ["n0", "n1,n2", "n0,n1,n2"] {
            progress();
            fleet.kill(names).unwrap();
            fleet.start(names).unwrap();
            progress();
            fleet.partition("n1").unwrap();
            progress();
            fleet.heal().unwrap();
        }
        drop(stopper);
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    fleet.converge();
    let missing = "SELECT j.value FROM json_each(?) j WHERE j.value NOT IN (SELECT id FROM items)";
    for node in fleet.all() {
        let reply = node.post("/v1/queries", json!([missing, [json!(ids).to_string()]]));
        assert_eq!(reply.rows(), json!([]));
    }
}

#[test]
fn a_restarted_node_holds_what_it_missed_by_its_first_answer() {
    let fleet = TestFleet::up(3, 1);
    fleet.stop("n2").unwrap();
    let insert = format!("{} INSERT INTO items SELECT i, i FROM n", numbers(20_000));
    let token = fleet.n(0).write(&insert).token();
    fleet.n(1).rows_after(&token, "SELECT 1");
    fleet.run(Verb::Start { names: "n2".into(), wait: std::time::Duration::ZERO }).unwrap();
    let node = fleet.n(2);
    eventually("the node answers", || node.query("", "SELECT 1").status == 200);
    assert_eq!(node.count(), 20_000);
}

#[test]
fn a_wiped_node_refuses_with_its_reason_until_it_has_caught_up() {
    let fleet = TestFleet::up(3, 1);
    fleet.n(0).write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 0)").ok();
    fleet.partition("n0").unwrap();
    fleet.run(Verb::Wipe { names: "n0".into(), wait: Some(std::time::Duration::ZERO) }).unwrap();
    let node = fleet.n(0);
    eventually("the node waits for peers", || node.get("/v1/health").body.contains("no peer"));
    node.get("/v1/health").refused(503, "not_ready", "no peer");
    node.query("", "SELECT 1").refused(503, "not_ready", "no peer");
    node.write("INSERT INTO items VALUES (2, 0)").refused(503, "not_ready", "no peer");
    node.migrate("DROP TABLE items").refused(503, "not_ready", "no peer");
    assert_eq!(node.status()["state"], "starting");

    fleet.heal().unwrap();
    node.await_health();
    assert_eq!(node.count(), 1);
}

#[test]
fn an_intact_node_that_restarts_while_cut_off_serves_and_says_so() {
    let fleet = TestFleet::up(3, 1);
    fleet.partition("n2").unwrap();
    fleet.kill("n2").unwrap();
    fleet.start("n2").unwrap();
    let node = fleet.n(2);
    eventually("it says that it is alone", || node.get("/v1/health").ok()["state"] == "alone");
    let token = node.write("INSERT INTO items VALUES (1, 0)").token();
    fleet.heal().unwrap();
    assert_eq!(fleet.n(0).rows_after(&token, "SELECT id FROM items"), json!([[1]]));
    eventually("it is no longer alone", || node.status()["state"] == "ready");
}
