//! Views, virtual columns and keys that 0.3.0 stored. `MESHROW_THIRD` must name its program.

use std::os::unix::fs::symlink;
use std::process::Command;

use serde_json::json;
use tempfile::TempDir;

use crate::harness::{BINARY, TestFleet, eventually};

struct Old {
    fleet: TestFleet,
    dir: TempDir,
}

impl Old {
    fn up() -> Self {
        let third = std::env::var_os("MESHROW_THIRD").expect("MESHROW_THIRD is not set");
        let dir = tempfile::tempdir().unwrap();
        let program = dir.path().join("meshrow");
        symlink(std::fs::canonicalize(third).unwrap(), &program).unwrap();
        Self { fleet: TestFleet::of_program(program.to_str().unwrap(), 3, 1, &[]), dir }
    }

    fn upgrade(&self) {
        let program = self.dir.path().join("meshrow");
        std::fs::remove_file(&program).unwrap();
        symlink(BINARY, &program).unwrap();
        for (at, name) in ["n0", "n1", "n2"].into_iter().enumerate() {
            self.fleet.stop(name).unwrap();
            self.fleet.start(name).unwrap();
            self.fleet.n(at).await_health();
        }
    }

    /// What the sqlite3 program reads in a node's file. Nothing if it gets an error.
    fn read(&self, node: &str, sql: &str) -> Option<String> {
        let file = self.fleet.node(node).unwrap().dir.join("data.db");
        let output = Command::new("sqlite3").arg("-readonly").arg(file).arg(sql).output().unwrap();
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    }

    async fn client(&self) -> tokio_postgres::Client {
        let url = self.fleet.node("n0").unwrap().pg;
        let (client, connection) =
            tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }
}

#[test]
#[ignore = "needs an earlier release's program, and the oldest sqlite3 that the manual names"]
fn an_upgrade_mends_views_and_virtual_columns_for_programs_that_read_the_file() {
    let old = Old::up();
    let node = old.fleet.n(0);
    let schema =
        "CREATE TABLE s (k INT PRIMARY KEY, w REAL, seen TIMESTAMP, label TEXT AS ('w=' || w));
        CREATE VIEW thirds AS SELECT (w / 3) || '' AS g FROM s;
        CREATE VIEW fresh AS SELECT k FROM s WHERE seen <= CURRENT_TIMESTAMP;
        CREATE VIEW above AS SELECT count(*) FROM fresh";
    node.migrate(schema).ok();
    node.write("INSERT INTO s (k, w) VALUES (1, 0.1 + 0.2), (2, 0.5)").ok();
    let all = "SELECT label FROM s UNION ALL SELECT g FROM thirds";
    let before = node.rows(all);
    old.upgrade();
    for name in ["n0", "n1", "n2"] {
        eventually("a value that differs is an error", || {
            old.read(name, "SELECT label FROM s WHERE k = 1").is_none()
                && old.read(name, "SELECT g FROM thirds").is_none()
                && old.read(name, "SELECT label FROM s WHERE k = 2").as_deref() == Some("w=0.5")
        });
    }
    for _ in 0..5 {
        node.write("UPDATE s SET seen = CURRENT_TIMESTAMP").ok();
        assert_eq!(old.read("n0", "SELECT * FROM above").as_deref(), Some("2"));
    }
    assert_eq!(node.rows(all), before);
    old.fleet.converge();
}

#[test]
#[ignore = "needs an earlier release's program"]
fn an_upgrade_gives_all_nodes_one_spelling_of_a_key_of_zero() {
    let old = Old::up();
    let node = old.fleet.n(0);
    node.migrate("CREATE TABLE t (k INT PRIMARY KEY, v)").ok();
    node.write("INSERT INTO t VALUES (-0.0, 1)").ok();
    let token = node.write("UPDATE t SET k = 0, v = 2").token();
    let kind = |at| old.fleet.n(at).rows_after(&token, "SELECT typeof(k), v FROM t");
    assert_ne!(kind(0), kind(1));
    old.upgrade();
    eventually("they agree", || kind(0) == kind(1) && kind(1) == kind(2));
    assert_eq!(node.rows("SELECT v FROM t WHERE k = 0"), json!([[2]]));
    old.fleet.converge();
}

#[tokio::test]
#[ignore = "needs an earlier release's program"]
async fn the_postgresql_port_refuses_an_old_view_in_which_a_with_query_hides_a_table() {
    let old = Old::up();
    let ddl = r#"CREATE TABLE t (z bigint PRIMARY KEY);
        CREATE VIEW later AS WITH w AS (SELECT z FROM t), t AS (SELECT 1 AS z) SELECT z FROM w;
        CREATE VIEW capital AS WITH "T" AS (SELECT 1 AS z) SELECT z FROM t;
        CREATE VIEW above AS SELECT z FROM later;
        CREATE VIEW sound AS SELECT z FROM t WHERE z IN (WITH t AS (SELECT 1 AS z) SELECT z FROM t)"#;
    old.client().await.batch_execute(ddl).await.unwrap();
    old.upgrade();
    let client = old.client().await;
    for view in ["later", "capital", "above"] {
        let error = client.query(&format!("SELECT z FROM {view}"), &[]).await.expect_err(view);
        assert!(error.as_db_error().unwrap().message().contains("WITH query"), "{error:?}");
    }
    assert!(client.query("SELECT z FROM sound", &[]).await.unwrap().is_empty());
    let again =
        r#"DROP VIEW capital; CREATE VIEW capital AS WITH "T" AS (SELECT 1 AS z) SELECT z FROM t"#;
    client.batch_execute(again).await.unwrap();
    assert!(client.query("SELECT z FROM capital", &[]).await.unwrap().is_empty());
}
