//! Replaying one side of a fork into tables that the other side has defined otherwise, or lacks.

use serde_json::{Value, json};

use crate::harness::{Http, TestFleet, eventually};

/// Forks n2 off by force. It gets `own` DDL and makes `writes`, which are stranded, while the fleet gets `kept`.
fn mended_fork(own: &str, writes: &[&[&str]], kept: &str) -> TestFleet {
    let fleet = TestFleet::up(3, 1);
    let (peer, node) = (fleet.n(0), fleet.n(2));
    fleet.partition("n2").unwrap();
    eventually("n2 has used force", || {
        node.post("/v1/members/n0/retire?force=true&gone=n1", "").status == 200
    });
    node.migrate(own).ok();
    for statements in writes {
        node.post("/v1/transactions", json!(statements)).ok();
    }
    eventually("the fleet has its schema", || peer.migrate(kept).status == 200);
    let old = node.status()["member"].clone();
    eventually("n2 is retired", || peer.post("/v1/members/n2/retire?force=true", "").status == 200);
    fleet.heal().unwrap();
    eventually("it is a new member", || node.status()["member"] != old);
    node.await_health();
    assert_eq!(node.status()["stranded"], writes.len());
    fleet
}

fn force(node: &Http) -> Value {
    node.post("/v1/stranded/replay?force=true", "").ok()
}

#[test]
fn a_replay_keeps_to_the_constraints_and_keys_of_the_fleets_tables() {
    let fleet = mended_fork(
        "CREATE TABLE weights (id INTEGER PRIMARY KEY, w INTEGER);
         CREATE TABLE hosts (id TEXT PRIMARY KEY);
         CREATE TABLE owned (id INTEGER PRIMARY KEY);
         CREATE TABLE docs (id INTEGER PRIMARY KEY, body TEXT)",
        &[
            &["INSERT INTO items VALUES (1, 'half')", "INSERT INTO weights VALUES (1, 50)"],
            &["INSERT INTO weights VALUES (2, 5)"],
            &["UPDATE weights SET w = 60 WHERE id = 2"],
            &["INSERT INTO hosts VALUES ('a'), ('A')"],
            &["INSERT INTO owned VALUES (1)"],
            &["INSERT INTO docs VALUES (1, 'no JSON')"],
            &["INSERT INTO items VALUES (2, 'harmless')"],
        ],
        "CREATE TABLE weights (id INTEGER PRIMARY KEY, w INTEGER CHECK (w < 10));
         CREATE TABLE hosts (id TEXT COLLATE NOCASE PRIMARY KEY);
         CREATE TABLE owned (id INTEGER PRIMARY KEY, owner TEXT NOT NULL);
         CREATE TABLE docs (id INTEGER PRIMARY KEY, body TEXT, a AS (body ->> 'a'))",
    );
    let outcome = force(&fleet.n(2));
    assert_eq!(
        (&outcome["transactions"], &outcome["skipped"]),
        (&json!(2), &json!(5)),
        "{outcome}"
    );
    for reason in ["CHECK", "NOT NULL", "another primary key"] {
        assert!(outcome["reasons"].to_string().contains(reason), "{outcome}");
    }
    fleet.converge();
    let all =
        "SELECT * FROM weights UNION ALL SELECT * FROM items UNION ALL SELECT id, 0 FROM hosts
               UNION ALL SELECT id, a FROM docs";
    assert_eq!(fleet.n(0).rows(all), json!([[2, 5], [2, "harmless"]]));
}

#[test]
fn force_takes_no_transaction_past_a_skipped_one_on_the_same_row() {
    let (audit, note) =
        ("CREATE TABLE audit (id PRIMARY KEY)", "ALTER TABLE items ADD COLUMN note");
    let fleet = mended_fork(
        &format!("{audit}; {note}"),
        &[
            &[
                "INSERT INTO items (id, value) VALUES (1, 'deleted')",
                "INSERT INTO audit VALUES (1)",
            ],
            &["INSERT INTO items VALUES (2, 'old', 'note')"],
            &["DELETE FROM items WHERE id = 1"],
            &["UPDATE items SET value = 'new' WHERE id = 2"],
        ],
        "CREATE INDEX by_value ON items (value)",
    );
    let node = fleet.n(2);
    assert_eq!(force(&node)["skipped"], 4);
    node.migrate(&format!("{audit}; {note}")).ok();
    assert_eq!(force(&node)["transactions"], 4);
    assert_eq!(node.rows("SELECT * FROM items"), json!([[2, "new", "note"]]));
}
