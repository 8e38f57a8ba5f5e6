//! Which inserts may bring a deleted row back.

use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Http, TestFleet, eventually, numbers};

fn upsert(id: u32, value: &str) -> String {
    format!(
        "INSERT INTO items VALUES ({id}, '{value}') ON CONFLICT DO UPDATE SET value = '{value}'"
    )
}

/// The manual's way to assert that a row exists.
fn assert_exists(node: &Http, id: u32, value: &str) {
    let delete = format!("DELETE FROM items WHERE id = {id}");
    let insert = format!("INSERT INTO items VALUES ({id}, '{value}')");
    node.post("/v1/transactions", json!([upsert(id, value), delete, insert])).ok();
}

fn cut_off_n3(fleet: &TestFleet) {
    fleet.partition("n3").unwrap();
    eventually("n3 has no peer", || {
        fleet.n(3).status()["peers"].as_array().unwrap().iter().all(|it| it["alive"] == false)
    });
}

fn insert_and_delete_on_n0(fleet: &TestFleet, id: u32) {
    fleet.n(0).write(&upsert(id, "n0")).ok();
    let delete = format!("DELETE FROM items WHERE id = {id}");
    fleet.n(0).write_with("strict=true&timeout=60", &delete).ok();
}

#[track_caller]
fn assert_all_have(fleet: &TestFleet, rows: Value) {
    fleet.converge();
    fleet.all().iter().for_each(|node| assert_eq!(node.rows("SELECT * FROM items"), rows));
}

#[test]
fn only_a_node_that_knew_of_a_delete_creates_the_key_again() {
    let fleet = TestFleet::up(4, 1);
    fleet.n(0).write(&upsert(2, "n0")).ok();
    fleet.converge();
    cut_off_n3(&fleet);
    (1..=3).for_each(|id| insert_and_delete_on_n0(&fleet, id));
    let n3 = fleet.n(3);
    n3.post("/v1/transactions", json!([upsert(1, "unaware"), upsert(4, "sibling")])).ok();
    n3.write("DELETE FROM items WHERE id = 2").ok();
    n3.write(&upsert(2, "again")).ok();
    assert_exists(&n3, 3, "asserted");
    fleet.heal().unwrap();
    assert_all_have(&fleet, json!([[2, "again"], [3, "asserted"], [4, "sibling"]]));
    for node in fleet.all() {
        eventually("the lost insert is counted", || node.status()["lost_inserts"] == 1);
        assert!(node.get("/metrics").body.contains("meshrow_lost_inserts_total 1"));
    }

    n3.write(&upsert(1, "aware")).ok();
    n3.write("DELETE FROM items WHERE id > 1").ok();
    assert_all_have(&fleet, json!([[1, "aware"]]));

    // One node has forgotten the deletes, and the others may not have yet.
    eventually("n1 has pruned", || fleet.n(1).status()["markers"] == 0);
    fleet.n(1).write(&upsert(2, "pruned")).ok();
    assert_all_have(&fleet, json!([[1, "aware"], [2, "pruned"]]));
}

#[test]
fn a_fast_clock_does_not_let_an_insert_undo_a_delete() {
    let fleet = TestFleet::up(4, 1);
    cut_off_n3(&fleet);
    fleet.kill("n3").unwrap();
    fleet.skew("n3", 600_000).unwrap();
    fleet.start("n3").unwrap();
    eventually("n3 writes", || fleet.n(3).write(&upsert(1, "fast")).status == 200);
    sleep(Duration::from_millis(100));
    insert_and_delete_on_n0(&fleet, 1);
    fleet.heal().unwrap();
    assert_all_have(&fleet, json!([]));
}

#[test]
fn the_status_after_a_deletes_reply_counts_its_tombstone() {
    let fleet = TestFleet::up(2, 1);
    // With a member away, nothing is pruned.
    fleet.kill("n1").unwrap();
    let node = fleet.n(0);
    node.write(&format!("{} INSERT INTO items SELECT i, 0 FROM n", numbers(500))).ok();
    for id in 1..=500 {
        node.write(&format!("DELETE FROM items WHERE id = {id}")).ok();
        assert_eq!(node.status()["markers"], id);
    }
}
