//! Leases and expiry wait until every member would obey them.

use serde_json::json;

use crate::harness::{BINARY, eventually};
use crate::mixed::{Mixed, await_new_format};

const TABLES: [&str; 2] = [
    "CREATE TABLE leased (lease TEXT PRIMARY KEY REFERENCES meshrow_leases ON DELETE CASCADE)",
    "CREATE TABLE bans (until TIMESTAMPTZ PRIMARY KEY) WITH (ttl_expiration_expression = 'until')",
];

#[test]
#[ignore = "needs the previous release's program"]
fn a_fleet_gets_table_options_with_its_last_upgrade() {
    let mixed = Mixed::up(3, 1);
    let node = &mixed.nodes[0];
    (0..2).for_each(|index| mixed.restart(index, BINARY));
    TABLES.iter().for_each(|ddl| _ = node.migrate(ddl).refused(409, "conflict", "format 6"));
    mixed.restart(2, BINARY);
    await_new_format(&mixed.nodes);
    TABLES.iter().for_each(|ddl| _ = node.migrate(ddl).ok());
    node.post("/v1/leases", json!({ "ttl": 2 })).ok();
    node.write("INSERT INTO bans VALUES ('2020-01-01')").ok();
    let both = "SELECT id FROM meshrow_leases UNION ALL SELECT until FROM bans";
    eventually("both have ended", || node.rows(both) == json!([]));
    node.await_identical();
}
