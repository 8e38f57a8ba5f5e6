//! Views, virtual columns and keys that 0.3.0 stored.

use std::fs;
use std::process::Command;

use meshrow_fleet::{Fleet, Node};
use serde_json::{Value, json};

use crate::harness::{BINARY, Http, eventually};
use crate::mixed::await_new_format;
use crate::released::Released;

/// 0.3.0 left n0 with another spelling of a key of zero than its peers, until format 6 converts it.
fn start(released: &Released) -> (Fleet, Vec<Http>) {
    let (fleet, nodes) = released.prepare(&[]);
    released.launch(&fleet, "n0,n1,n2", BINARY);
    nodes.iter().for_each(Http::await_health);
    await_new_format(&nodes);
    (fleet, nodes)
}

#[test]
#[ignore = "needs the oldest sqlite3 that the manual names"]
fn an_upgrade_mends_views_and_virtual_columns_for_programs_that_read_the_file() {
    let released = Released::unpack("views-0.3.0");
    let (fleet, nodes) = start(&released);
    let has_renewed = |node: &Node| fs::read_to_string(&node.log).unwrap().contains("been renewed");
    eventually("a voter has renewed the schema", || fleet.nodes().unwrap().iter().any(has_renewed));
    nodes[0].await_identical();
    // What the sqlite3 program reads in a node's file. Nothing if it gets an error.
    let read = |node: &str, sql: &str| {
        let file = released.path(node).join("data.db");
        let output = Command::new("sqlite3").arg("-readonly").arg(file).arg(sql).output().unwrap();
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    for name in ["n0", "n1", "n2"] {
        eventually("a value that differs is an error", || {
            read(name, "SELECT label FROM s WHERE k = 1").is_none()
                && read(name, "SELECT g FROM thirds").is_none()
                && read(name, "SELECT label FROM s WHERE k = 2").as_deref() == Some("w=0.5")
        });
    }
    for _ in 0..5 {
        nodes[0].write("UPDATE s SET seen = CURRENT_TIMESTAMP").ok();
        assert_eq!(read("n0", "SELECT * FROM above_fresh").as_deref(), Some("2"));
    }
    let before = fs::read(released.path("labels.json")).unwrap();
    let all = nodes[0].rows("SELECT label FROM s UNION ALL SELECT g FROM thirds");
    assert_eq!(all, serde_json::from_slice::<Value>(&before).unwrap());
    nodes[0].await_identical();
}

#[test]
fn an_upgrade_gives_all_nodes_one_spelling_of_a_key_of_zero_and_of_their_schema() {
    let released = Released::unpack("views-0.3.0");
    let (_fleet, nodes) = start(&released);
    let agree = |sql| nodes.iter().all(|node| node.rows(sql) == nodes[0].rows(sql));
    eventually("they agree", || agree("SELECT typeof(k), v FROM zero"));
    assert_eq!(nodes[0].rows("SELECT v FROM zero WHERE k = 0"), json!([[2]]));
    nodes[0].migrate("ALTER TABLE defaults RENAME v TO u").ok();
    nodes[0].await_identical();
    let stored = "SELECT sql FROM sqlite_schema WHERE tbl_name NOT GLOB '_meshrow_*'";
    eventually("they store one schema", || agree(stored));
    let stored = nodes[0].rows(stored).to_string();
    assert!(stored.contains("DEFAULT '1.1'") && !stored.contains("NATURAL"), "{stored}");
}

#[tokio::test]
async fn the_postgresql_port_refuses_an_old_view_in_which_a_with_query_hides_a_table() {
    let released = Released::unpack("views-0.3.0");
    let (fleet, _) = start(&released);
    let url = fleet.node("n0").unwrap().pg;
    let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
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
