//! Upgrades a fleet that the previous release has brought to a halt with accepted DDL and writes.
//!
//! `MESHROW_RELEASED` must name that release's `meshrow` program.

#[allow(dead_code)]
#[path = "node/harness.rs"]
mod harness;

use std::process::Command;

use harness::{BINARY, Http, eventually};
use meshrow_fleet::{Fleet, Options};
use serde_json::json;

const SCHEMA: &str = "
    CREATE TABLE t (id INT PRIMARY KEY, meta TEXT, flag INT, m BLOB, note CHECK (json_valid(meta)));
    CREATE TABLE u (id UUID PRIMARY KEY, n DEFAULT 10_000, r DEFAULT (last_insert_rowid()));
    CREATE VIEW v AS SELECT group_concat(n ORDER BY n) FROM u";

fn identical(node: &Http) {
    eventually("all nodes are identical", || node.get("/v1/verify").json()["identical"] == true);
}

#[test]
#[ignore = "needs the previous release's program"]
fn a_halted_fleet_goes_on_once_it_is_upgraded_and_says_what_to_correct() {
    let released = std::env::var_os("MESHROW_RELEASED").expect("MESHROW_RELEASED is not set");
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("meshrow");
    std::os::unix::fs::symlink(std::fs::canonicalize(released).unwrap(), &program).unwrap();
    let fleet = Fleet::up(Options::new(&program, dir.path().join("fleet")).size(3, 1)).unwrap();
    let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect();
    let key = Vec::from_iter((0..1000).map(|n| format!("k{n}")));
    let (names, defined) = (key.join(", "), key.join(" DEFAULT 1, "));
    let wide = format!("CREATE TABLE wide (v, {defined} DEFAULT 1, PRIMARY KEY ({names}))");
    nodes[0].migrate(&format!("{SCHEMA}; {wide}")).ok();
    nodes[0].write("INSERT INTO t VALUES (1, '{}', 0, x'7c1761495c782f2f', NULL)").ok();
    nodes[0].write("INSERT INTO wide (v) VALUES (1)").ok();
    nodes[0].migrate("CREATE INDEX i ON t (meta ->> 'a') WHERE flag").ok();
    nodes[0].migrate("ALTER TABLE t DROP COLUMN note").ok();
    identical(&nodes[0]);

    fleet.partition("n2").unwrap();
    nodes[0].write("UPDATE t SET meta = 'oops'").ok();
    nodes[2].write("UPDATE t SET flag = 1").ok();
    nodes[2].write("UPDATE wide SET v = 2").ok();
    fleet.heal().unwrap();
    eventually("the fleet halts", || nodes.iter().all(|it| it.get("/v1/health").status == 503));
    let unbuildable = json!(["CREATE INDEX b ON t (m -> 'a' ->> 'b')"]);
    nodes[0].post("/v1/migrations?timeout=3", unbuildable);

    std::fs::remove_file(&program).unwrap();
    std::os::unix::fs::symlink(BINARY, &program).unwrap();
    fleet.stop("n0,n1,n2").unwrap();
    fleet.start("n0,n1,n2").unwrap();
    nodes[1].await_health();
    nodes[1].migrate("ALTER TABLE t ADD later").ok();
    identical(&nodes[0]);
    for node in &nodes {
        node.await_health();
        assert_eq!(node.rows("SELECT meta, flag, v FROM t, wide"), json!([["oops", 1, 2]]));
        eventually("the status names both indexes", || {
            let warnings = node.status()["warnings"].to_string();
            ["index i is not in use", "index b is not"].iter().all(|it| warnings.contains(it))
        });
    }
    let numbered = nodes[0].write("INSERT INTO u (id) VALUES ('a')");
    numbered.refused(400, "forbidden", "last_insert_rowid");
    let schema = |words: &[&str]| {
        let mut command = Command::new(BINARY);
        let output = command.arg("schema").args(words).args(["--url", &nodes[0].url]).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    let file = dir.path().join("schema.sql");
    std::fs::write(&file, schema(&["show"])).unwrap();
    assert!(schema(&["apply", file.to_str().unwrap()]).contains("already matches"));

    nodes[2].write("UPDATE t SET meta = '{}'").ok();
    nodes[1].migrate("DROP INDEX b").ok();
    identical(&nodes[0]);
    for node in &nodes {
        eventually("no warning is left", || node.status()["warnings"] == json!([]));
    }
}
