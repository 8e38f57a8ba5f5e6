//! Replies that are long once they are encoded, and what the leader must not answer for another node.

use serde_json::json;

use super::{BUMP, decided, fleet, leader, returned};

#[test]
fn no_reply_is_so_long_that_it_stops_later_claims() {
    let fleet = fleet(3);
    let leading = leader(&fleet);
    fleet.kill(&format!("n{}", (leading + 1) % 3)).unwrap();
    let node = fleet.n(leading);
    assert_eq!(returned(&decided(&node, "before", BUMP)), 1);

    let bad_path = "UPDATE hosts SET n = json_extract('{}', hex(zeroblob(5000000)))";
    let reply = decided(&node, "error", bad_path);
    assert!(reply.status == 400 && reply.body.len() < 10_000, "{}", reply.status);

    let escapes =
        |count| format!("UPDATE hosts SET app = 'ran' RETURNING printf('%.*c', {count}, char(1))");
    decided(&node, "escapes", &escapes(1_000_000)).refused(413, "too_large", "as JSON");

    let columns = Vec::from_iter((0..1000).map(|at| format!("n AS {}{at}", "c".repeat(50))));
    node.migrate(&format!("CREATE VIEW wide AS SELECT {} FROM hosts", columns.join(", "))).ok();
    let mut batch = vec!["SELECT * FROM wide WHERE 0"; 20];
    batch.push(BUMP);
    node.post("/v1/transactions", json!(batch)).refused(413, "too_large", "column names");

    assert_eq!(node.rows("SELECT app, n FROM hosts"), json!([["", 1]]));
    let first = decided(&node, "largest", &escapes(800_000)).ok()["results"].clone();
    assert_eq!(decided(&node, "largest", &escapes(800_000)).ok()["results"], first);
    assert_eq!(returned(&decided(&node, "after", BUMP)), 2);
}

#[test]
fn a_claim_cannot_take_the_leaders_view_of_the_members_for_its_own_nodes() {
    let fleet = fleet(1);
    let node = fleet.n(0);
    let claim = |rows: &str| {
        node.write(&format!("REPLACE INTO hosts (name, app) SELECT name, '' FROM {rows}"))
    };
    for rows in ["meshrow_members WHERE self", "meshrow_members WHERE alive"] {
        claim(rows).refused(400, "bad_sql", "runs on the leader");
    }
    claim("meshrow_members WHERE voter").ok();
}
