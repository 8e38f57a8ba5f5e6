//! Claims that also write plain rows, beside their own node's plain writes.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use meshrow_fleet::{Bottleneck, Cut, split_names};
use serde_json::json;

use super::{BUMP, decided, fleet, leader, with_hosts};
use crate::harness::{Http, Reply, TestFleet, eventually, numbers};

const ADD: &str = "UPDATE counts SET n = n + 1 WHERE k = 1";

/// Some clients of one node add 1 by claims for as long as another does so this often with `plain`.
fn add_both_ways(rows: u64, plain: &str, times: u64) {
    add_beside_claims(rows, times, |fleet, index, _| drop(fleet.n(index).write(plain).ok()));
}

/// `add` gets the fleet, the index of the claims' node, and a new number each time.
fn add_beside_claims(rows: u64, times: u64, add: impl Fn(&TestFleet, usize, u64) + Sync) {
    let fleet = fleet(3);
    let index = (leader(&fleet) + 1) % 3;
    let node = fleet.n(index);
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
            (0..times).for_each(|number| add(&fleet, index, number));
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

#[test]
fn nor_do_claims_and_its_blocks_that_change_the_schema() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    add_beside_claims(1, 20, |fleet, index, number| {
        let url = fleet.node(&format!("n{index}")).unwrap().pg;
        let block = format!("BEGIN; CREATE TABLE m{number} (k INT PRIMARY KEY); {ADD}; COMMIT");
        runtime.block_on(async {
            let (client, link) =
                tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
            tokio::spawn(link);
            client.batch_execute(&block).await.unwrap();
        });
    });
}

/// A node that is not the leader, with the row that [`ADD`] changes, and the other nodes' names.
fn follower_with_count(fleet: &TestFleet) -> (usize, String) {
    let index = (leader(fleet) + 1) % 3;
    fleet.n(index).migrate("CREATE TABLE counts (k INTEGER PRIMARY KEY, n INTEGER)").ok();
    fleet.n(index).write("INSERT INTO counts VALUES (1, 0)").ok();
    fleet.converge();
    decided(&fleet.n(index), "in touch", BUMP).ok();
    (index, format!("n{},n{}", (index + 1) % 3, (index + 2) % 3))
}

fn claim_and_add(node: &Http) -> Reply {
    let request = node.agent.post(format!("{}/v1/transactions", node.url));
    Reply::of(request.send(json!([BUMP, ADD]).to_string()))
}

#[test]
fn a_claim_that_reads_a_plain_row_and_a_write_that_reads_its_table_are_serial() {
    let fleet = fleet(3);
    let node = fleet.n(follower_with_count(&fleet).0);
    for k in 2..60 {
        node.write(&format!("INSERT INTO counts VALUES ({k}, 0)")).ok();
        let claim = format!("INSERT INTO hosts (name, app) SELECT k, k FROM counts WHERE k = {k}");
        // Every tenth is a slow write.
        let slow = if k % 10 == 0 { "AND length(printf('%.*c', 2000000, 'x'))" } else { "" };
        let tidy = format!(
            "DELETE FROM counts WHERE k = {k} AND k NOT IN (SELECT 0 + app FROM hosts) {slow}"
        );
        std::thread::scope(|scope| {
            scope.spawn(|| decided(&node, &k.to_string(), &claim).ok());
            std::thread::sleep(Duration::from_micros(k % 7 * 500));
            node.write(&tidy).ok();
        });
    }
    let orphans = "SELECT app FROM hosts WHERE app <> '' AND 0 + app NOT IN (SELECT k FROM counts)";
    assert_eq!(node.rows(orphans), json!([]));
}

#[test]
fn a_claim_that_runs_late_overwrites_no_later_write_of_its_node() {
    let fleet = fleet(3);
    let (index, others) = follower_with_count(&fleet);
    let node = fleet.n(index);
    // The claim waits in the leader's socket.
    fleet.pause(&others).unwrap();
    assert_ne!(claim_and_add(&node).status, 200);
    fleet.partition(&format!("n{index}")).unwrap();
    node.write("UPDATE counts SET n = 100 WHERE k = 1").ok();
    fleet.resume(&others).unwrap();
    decided(&fleet.n((index + 1) % 3), "afterwards", BUMP).ok();
    fleet.heal().unwrap();
    fleet.converge();
    assert_eq!(node.rows("SELECT n FROM counts"), json!([[100]]));
}

#[test]
fn known_issue_that_an_unheard_claims_delete_beats_a_later_write_of_its_node() {
    const PUT: &str = "INSERT INTO counts VALUES (1, 100) ON CONFLICT (k) DO UPDATE SET n = 100";
    let fleet = fleet(3);
    let (index, others) = follower_with_count(&fleet);
    let (node, other) = (fleet.n(index), fleet.n((index + 1) % 3));
    let has_row = |node: &Http| node.rows("SELECT n FROM counts") != json!([]);
    // The claim must leave before its node misses the leader, which a busy machine can prevent.
    let is_committed_unheard = |_| {
        fleet.heal().unwrap();
        decided(&node, "in touch", BUMP).ok();
        fleet.converge();
        node.write(PUT).ok();
        fleet.converge();
        let (from, to) = (split_names(&others), vec![format!("n{index}")]);
        fleet.cut(Cut { from, to, one_way: true }).unwrap();
        let request = node.agent.post(format!("{}/v1/transactions", node.url));
        let claim = json!([BUMP, "DELETE FROM counts WHERE k = 1"]).to_string();
        let reply = Reply::of(request.send(claim));
        reply.body.contains("unknown_outcome") && has_row(&node) && !has_row(&other)
    };
    assert!((0..10).any(is_committed_unheard));
    node.write(&PUT.replace("100", "200")).ok();
    fleet.heal().unwrap();
    fleet.converge();
    assert!(!has_row(&node));
}

#[test]
fn a_claim_that_has_no_leader_to_go_to_holds_up_no_plain_write() {
    let fleet = fleet(3);
    let (index, _) = follower_with_count(&fleet);
    let node = fleet.n(index);
    fleet.partition(&format!("n{index}")).unwrap();
    eventually("it sends no more", || claim_and_add(&node).body.contains("no_majority"));
    let claims = AtomicU64::new(0);
    std::thread::scope(|scope| {
        let claiming = scope.spawn(|| {
            for _ in 0..3 {
                assert_eq!(claim_and_add(&node).status, 503);
                claims.fetch_add(1, SeqCst);
            }
        });
        let mut longest = [Duration::ZERO; 4];
        while !claiming.is_finished() {
            let (during, began) = (claims.load(SeqCst) as usize, Instant::now());
            node.write(ADD).ok();
            longest[during] = longest[during].max(began.elapsed());
        }
        // Each claim waits for 2 s. A busy machine can hold a write up, but hardly during each of them.
        let is_free = |it: &Duration| (1..1500).contains(&it.as_micros().div_ceil(1000));
        assert!(longest[..3].iter().any(is_free), "{longest:?}");
    });
}

#[test]
fn a_claim_that_waits_for_a_large_write_holds_up_no_plain_write() {
    let fleet = with_hosts(TestFleet::up(3, 3));
    let index = (leader(&fleet) + 1) % 3;
    let node = fleet.n(index);
    node.migrate("CREATE TABLE counts (k INTEGER PRIMARY KEY, n INTEGER)").ok();
    node.write("INSERT INTO counts VALUES (1, 0), (2, 0)").ok();
    let at = fleet.node(&format!("n{index}")).unwrap().region;
    fleet.bottleneck(Bottleneck { at, mbit: 1.0, ..Bottleneck::default() }).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    // It takes the link 80 s, and a claim waits for 30 of them.
    node.write(&format!("{} INSERT INTO items SELECT i, randomblob(10000) FROM n", numbers(1000)))
        .ok();
    let claim = node.agent.post(format!("{}/v1/transactions", node.url));
    std::thread::spawn(move || drop(claim.send(json!([BUMP, ADD]).to_string())));
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(100));
        let began = Instant::now();
        node.write("UPDATE counts SET n = n + 1 WHERE k = 2").ok();
        assert!(began.elapsed() < Duration::from_secs(20), "it waited for the claim");
    }
}
