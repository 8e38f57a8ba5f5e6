//! What a node that refuses a table still does, and what it does not.

use std::io::{BufRead, BufReader};
use std::process::Command;
use std::time::Duration;

use meshrow_fleet::Verb;
use serde_json::json;
use tokio_postgres::SimpleQueryMessage;

use super::{ALL, WRONG, await_refusals, choose, damage, filled, refuses, start};
use crate::catch_up::{counter, leave_only_a_snapshot, write_much};
use crate::harness::{BINARY, TestFleet, eventually};
use crate::live::open;

const REFUSAL: &str = "refuses the table items";

/// Three nodes, of which `n1` has a wrong row and is cut off, so that it cannot know.
fn unaware() -> TestFleet {
    let fleet = filled(3, 2);
    fleet.n(0).migrate("CREATE TABLE other (id INTEGER PRIMARY KEY, items)").ok();
    fleet.n(0).migrate("CREATE VIEW shown AS SELECT count(*) FROM items").ok();
    fleet.converge();
    fleet.partition("n1").unwrap();
    damage(&fleet, &[1], WRONG);
    fleet
}

fn read_file(fleet: &TestFleet) -> rusqlite::Result<i64> {
    let file = rusqlite::Connection::open(fleet.node("n1").unwrap().dir.join("data.db"))?;
    file.query_row("SELECT count(*) FROM items", [], |row| row.get(0))
}

fn read_by_postgres(fleet: &TestFleet, sql: &str) -> Result<usize, String> {
    let url = fleet.node("n1").unwrap().pg;
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, connection) =
            tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        let replies = client.simple_query(sql).await.map_err(|error| format!("{error:?}"))?;
        Ok(replies.iter().filter(|it| matches!(it, SimpleQueryMessage::Row(_))).count())
    })
}

#[test]
fn every_interface_refuses_the_table_and_serves_the_others() {
    let fleet = unaware();
    let node = fleet.n(1);
    let (_, events) = open(&node, "/v1/subscriptions", Some(ALL));
    let (_, updates) = open(&node, "/v1/updates/items", Some(""));
    let feed = node.agent.get(format!("{}/v1/changes", node.url)).call().unwrap();
    assert_eq!((read_file(&fleet), read_by_postgres(&fleet, ALL)), (Ok(2), Ok(2)));
    fleet.heal().unwrap();
    await_refusals(&fleet, &[1]);

    for last in [events.last(), updates.last()] {
        assert!(last.unwrap()["error"].as_str().unwrap().contains("refuses a table"));
    }
    let last = BufReader::new(feed.into_body().into_reader()).lines().last();
    assert!(last.unwrap().unwrap().contains(REFUSAL));
    for reply in [
        node.query("", "SELECT value FROM main.\"ITEMS\" WHERE id = 2"),
        node.query("", "SELECT * FROM shown"),
        node.query("", "SELECT 1 FROM other JOIN items USING (id)"),
        node.write("UPDATE items SET value = value || '!' WHERE id = 1"),
        node.write("INSERT INTO items VALUES (3, 3)"),
        node.write("INSERT INTO other SELECT * FROM items"),
        node.post("/v1/subscriptions", json!(ALL)),
        node.post("/v1/subscriptions/several", json!(["SELECT 1", ALL])),
        node.post("/v1/updates/items", ""),
        node.get("/v1/changes"),
        node.get("/v1/backup"),
    ] {
        reply.refused(503, "not_ready", REFUSAL);
    }
    let copy = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT id FROM items";
    for sql in [ALL, copy, "BEGIN; DELETE FROM items WHERE id = 1; COMMIT"] {
        let error = read_by_postgres(&fleet, sql).unwrap_err();
        assert!(error.contains(REFUSAL), "{sql}: {error}");
    }
    assert!(read_file(&fleet).is_err());

    let (_, mut others) = open(&node, "/v1/subscriptions", Some("SELECT items FROM other"));
    node.write("INSERT INTO other (id, items) VALUES (1, 'items')").ok();
    assert!(
        others.any(
            |event| event.to_string().contains("[\"items\"],") || event["row"][1][0] == "items"
        )
    );
    assert_eq!(read_by_postgres(&fleet, "SELECT items FROM other"), Ok(1));
    let feed = node.agent.get(format!("{}/v1/changes?table=other", node.url)).call().unwrap();
    assert_eq!(feed.status(), 200);

    let warnings = node.status()["warnings"].to_string();
    assert!(
        warnings.contains("this node has (1, 'wrong')") && warnings.contains("has (1, 1)"),
        "{warnings}"
    );
    assert!(!std::fs::read_to_string(fleet.node("n1").unwrap().log).unwrap().contains("'wrong'"));
    choose(&node, "n0");
    assert_eq!((read_file(&fleet), node.rows(ALL)), (Ok(2), json!([[1, 1], [2, 2]])));
}

#[test]
fn a_refusal_outlasts_a_restart_damage_to_its_file_and_a_rename_but_not_a_drop() {
    let fleet = unaware();
    let node = fleet.n(1);
    fleet.heal().unwrap();
    await_refusals(&fleet, &[1]);
    fleet.partition("n1").unwrap();
    fleet.kill("n1").unwrap();
    start(&fleet, 1);
    node.query("", ALL).refused(503, "not_ready", REFUSAL);
    assert!(refuses(&node) && read_file(&fleet).is_err());
    assert_eq!(node.rows("SELECT * FROM other"), json!([]));

    fleet.kill("n1").unwrap();
    std::fs::write(fleet.node("n1").unwrap().dir.join("refused"), "damaged").unwrap();
    start(&fleet, 1);
    node.query("", ALL).refused(503, "not_ready", REFUSAL);
    fleet.heal().unwrap();
    node.post("/v1/members/n0/choose/other", "").ok();

    let token = fleet.n(0).migrate("ALTER TABLE items RENAME TO things").token();
    node.rows_after(&token, "SELECT * FROM other");
    node.query("", "SELECT * FROM things").refused(503, "not_ready", "refuses the table things");
    fleet.n(0).migrate("DROP VIEW shown; DROP TABLE things").ok();
    node.await_health();
}

#[test]
fn a_joiner_gets_nothing_from_either_side_of_a_tie_until_one_is_chosen() {
    let fleet = filled(2, 1);
    damage(&fleet, &[0], WRONG);
    await_refusals(&fleet, &[0, 1]);
    fleet.run(Verb::Add { count: 1, region: None, wait: Duration::ZERO }).unwrap();
    let joiner = fleet.n(2);
    eventually("it asks for a snapshot", || joiner.get("/v1/health").body.contains("snapshot"));
    super::assert_none_refuses(std::slice::from_ref(&joiner));
    assert_eq!((joiner.query("", ALL).status, counter(&joiner, "snapshots_installed")), (503, 0));
    choose(&fleet.n(0), "n1");
    joiner.await_health();
    assert_eq!(joiner.rows(ALL), json!([[1, 1]]));
}

#[test]
fn rows_that_a_snapshot_displaces_follow_the_renames_that_it_brings() {
    let fleet = filled(3, 2);
    let node = fleet.n(0);
    damage(&fleet, &[2], "UPDATE items SET value = 'right'");
    await_refusals(&fleet, &[2]);
    fleet.kill("n2").unwrap();
    write_much(&node, 100, 75);
    node.migrate("ALTER TABLE items RENAME value TO former").ok();
    node.migrate("ALTER TABLE items RENAME TO earlier").ok();
    node.migrate("CREATE TABLE items (id INTEGER PRIMARY KEY, value)").ok();
    let token = node.write("INSERT INTO items VALUES (1, 0)").token();
    fleet.n(1).rows_after(&token, ALL);
    leave_only_a_snapshot(&fleet);
    start(&fleet, 2);
    eventually("it has a snapshot", || counter(&fleet.n(2), "snapshots_installed") > 0);

    let files = std::fs::read_dir(fleet.node("n2").unwrap().dir).unwrap();
    let mut files = files.map(|it| it.unwrap().path().display().to_string());
    let file = files.find(|it| it.contains("/displaced-")).expect("its rows are gone");
    let import = ["import", &file, "--replace", "--url", &node.url];
    let done = Command::new(BINARY).args(import).output().unwrap();
    assert!(done.status.success(), "{done:?}");
    assert_eq!(node.rows(ALL), json!([[1, 99]]));
    assert_eq!(
        node.rows("SELECT former FROM earlier WHERE id < 100"),
        json!([["right"], ["right"]])
    );
}
