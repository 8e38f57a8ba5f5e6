//! Inputs that once stopped every peer, or gave a wrong answer, on real nodes.

use serde_json::json;

use crate::harness::TestFleet;

#[test]
fn updates_that_merge_into_malformed_json_stop_nobody() {
    let fleet = TestFleet::up(3, 1);
    let (n0, n2) = (fleet.n(0), fleet.n(2));
    let table = "CREATE TABLE t (id INT PRIMARY KEY, meta TEXT, flag INT, m BLOB,
                                 note TEXT CHECK (json_valid(meta)))";
    n0.migrate(table).ok();
    n0.write("INSERT INTO t VALUES (1, '{}', 0, x'7c1761495c782f2f', NULL)").ok();
    n0.migrate("CREATE INDEX b ON t (m -> 'a' ->> 'b')").refused(400, "bad_sql", "binary JSON");
    n0.migrate("CREATE INDEX i ON t (meta ->> 'a') WHERE flag").ok();
    n0.migrate("ALTER TABLE t DROP COLUMN note").ok();
    fleet.converge();

    fleet.partition("n2").unwrap();
    n0.write("UPDATE t SET meta = 'oops'").ok();
    n2.write("UPDATE t SET flag = 1").ok();
    let tokens = [(&n0, 1), (&n2, 2)]
        .map(|(node, id)| node.write(&format!("INSERT INTO items VALUES ({id}, 0)")).token());
    fleet.heal().unwrap();
    for node in fleet.all() {
        tokens.iter().for_each(|token| drop(node.rows_after(token, "SELECT 1")));
        assert_eq!(node.rows("SELECT meta, flag FROM t"), json!([["oops", 1]]));
        node.await_health();
        assert_eq!(node.status()["warnings"], json!([]));
    }
}

#[test]
fn what_sqlite_would_misread_is_refused_over_http() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let each = |ids| node.post("/v1/queries", json!(["SELECT value FROM json_each(?)", [ids]]));
    each(json!([19, 49])).refused(400, "bad_request", "Pass JSON as a string");
    assert_eq!(each(json!("[19, 49]")).rows(), json!([[19], [49]]));
    let subscribe = |query| node.post("/v1/subscriptions", query);
    subscribe(json!(["SELECT value FROM json_each(?)", [[19]]])).refused(
        400,
        "bad_request",
        "blob",
    );
    subscribe(json!("SELECT \"nope\" FROM items")).refused(400, "bad_sql", "no such column");
    let keyless = node.write("INSERT OR IGNORE INTO items (value) VALUES (1)");
    assert_eq!(keyless.json()["code"], "constraint");
}
