//! Claims that also write plain rows, beside their own node's plain writes.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use serde_json::json;

use super::{BUMP, fleet, leader};
use crate::harness::{Reply, eventually, numbers};

const ADD: &str = "UPDATE counts SET n = n + 1 WHERE k = 1";

/// Some clients of one node add 1 by claims for as long as another does so this often with `plain`.
fn add_both_ways(rows: u64, plain: &str, times: u64) {
    let fleet = fleet(3);
    let node = fleet.n((leader(&fleet) + 1) % 3);
    node.migrate("CREATE TABLE counts (k INTEGER PRIMARY KEY, n INTEGER)").ok();
    node.write(&format!("{} INSERT INTO counts SELECT i, 0 FROM n", numbers(rows))).ok();
    let (is_over, claimed) = (AtomicBool::new(false), AtomicU64::new(0));
    let claim = || {
        while !is_over.load(SeqCst) {
            let (url, key) = (format!("{}/v1/transactions", node.url), meshrow_client::new_key());
            eventually("it is decided", || {
                let request = node.agent.post(&url).header("Idempotency-Key", &key);
                Reply::of(request.send(json!([BUMP, ADD]).to_string())).status == 200
            });
            claimed.fetch_add(1, SeqCst);
        }
    };
    std::thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(claim)));
        let adding = scope.spawn(|| {
            eventually("claims are under way", || claimed.load(SeqCst) > 0);
            (0..times).for_each(|_| drop(node.write(plain).ok()));
        });
        let added = adding.join();
        is_over.store(true, SeqCst);
        added.unwrap();
    });
    let sum = claimed.into_inner() + times;
    assert_eq!(node.rows("SELECT n FROM counts WHERE k = 1"), json!([[sum]]));
    fleet.converge();
}

#[test]
fn claims_and_small_writes_of_one_node_lose_none_of_each_others_increments() {
    add_both_ways(1, ADD, 100);
}

#[test]
fn nor_do_claims_and_its_slow_writes() {
    add_both_ways(2000, "UPDATE counts SET n = n + 1 + 0 * (SELECT length(zeroblob(2000000)))", 10);
}
