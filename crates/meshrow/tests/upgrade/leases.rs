//! Leases and expiry wait until every member would obey them.

use serde_json::json;

use crate::harness::{BINARY, Http, eventually};
use crate::mixed::await_new_format;
use crate::released::{Released, VOTERS};

const TABLES: [&str; 2] = [
    "CREATE TABLE leased (lease TEXT PRIMARY KEY REFERENCES meshrow_leases ON DELETE CASCADE)",
    "CREATE TABLE bans (until TIMESTAMPTZ PRIMARY KEY) WITH (ttl_expiration_expression = 'until')",
];

#[test]
fn a_fleet_of_0_5_0_gets_table_options_with_its_last_upgrade() {
    let released = Released::unpack("fleet-0.5.0");
    let (fleet, nodes) = released.prepare(&[]);
    released.launch(&fleet, VOTERS, BINARY);
    nodes[..7].iter().for_each(Http::await_health);
    let node = &nodes[0];
    TABLES.iter().for_each(|ddl| _ = node.migrate(ddl).refused(409, "conflict", "format 6"));
    fleet.start("n7").unwrap();
    await_new_format(&nodes);
    TABLES.iter().for_each(|ddl| _ = node.migrate(ddl).ok());
    node.post("/v1/leases", json!({ "ttl": 2 })).ok();
    node.write("INSERT INTO bans VALUES ('2020-01-01')").ok();
    let both = "SELECT id FROM meshrow_leases UNION ALL SELECT until FROM bans";
    eventually("both have ended", || node.rows(both) == json!([]));
    node.await_identical();
}
