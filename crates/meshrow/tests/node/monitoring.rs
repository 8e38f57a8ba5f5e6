//! Metrics and the status page.

mod activity;
mod alerts;
mod hops;
mod page;
mod troubles;

use std::process::Command;

use crate::grants::{As, log_in, node_with_tokens};
use crate::harness::{Http, TestFleet, eventually};
use crate::process::Process;

pub fn metric(node: &Http, name: &str) -> f64 {
    let text = node.get("/metrics").body;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no {name} in {text}")).parse().unwrap()
}

#[test]
fn metrics_and_the_page_show_lag_and_a_node_that_is_down() {
    let fleet = TestFleet::up(3, 3);
    let token = fleet.n(1).write("INSERT INTO items VALUES (1, 1)").token();
    let node = fleet.n(0);
    node.rows_after(&token, "SELECT * FROM items");
    eventually("the lag is in the status", || node.status()["lag"][0]["transactions"] == 1);
    assert_eq!(metric(&node, "meshrow_lag_seconds_count"), 1.);
    assert!(metric(&node, "meshrow_lag_seconds_sum") > 0.04, "Frankfurt is 48 ms from Ashburn");
    assert_eq!(metric(&node, "meshrow_rows_applied_total"), 1.);

    fleet.kill("n2").unwrap();
    eventually("the node is seen to be down", || metric(&node, "meshrow_peers_down") == 1.);
    let page = node.get("/").body;
    assert!(page.contains("Down or cut off</b>n2") && page.contains("<svg"), "{page}");
}

#[tokio::test]
async fn requests_errors_and_rows_are_counted_by_interface_table_and_token() {
    let (node, _dir) = node_with_tokens();
    let [ops, prom, agent] = ["ops", "prom", "agent"].map(|name| As(&node.http, name));
    agent.write("INSERT INTO health VALUES (1, 'up'), (2, 'up')").ok();
    agent.query("SELECT 1").rows();
    agent.query("SELECT nothing");
    let pg = log_in(&node, "bulk").await.unwrap();
    pg.batch_execute("DELETE FROM health").await.unwrap();
    pg.batch_execute("INSERT INTO routes VALUES (1, 'again')").await.unwrap_err();
    for line in [
        r#"meshrow_request_seconds_count{interface="http",kind="query"} 2"#,
        r#"meshrow_request_seconds_count{interface="http",kind="write"} 3"#,
        r#"meshrow_request_seconds_count{interface="postgres",kind="sql"} 2"#,
        r#"meshrow_request_errors_total{code="400",interface="http",kind="query"} 1"#,
        r#"meshrow_request_errors_total{code="23505",interface="postgres",kind="sql"} 1"#,
        r#"meshrow_rows_written_total{client="agent",op="insert",table="health"} 2"#,
        r#"meshrow_rows_written_total{client="bulk",op="delete",table="health"} 2"#,
    ] {
        eventually(line, || ops.get("/metrics").body.lines().any(|it| it == line));
    }
    let unnamed = r#"meshrow_rows_written_total{client="ops",op="insert",table=""} 2"#;
    eventually(unnamed, || prom.get("/metrics").body.contains(unnamed));
    assert!(!prom.get("/metrics").body.contains("certs") && !prom.get("/").body.contains("certs"));
}

#[test]
fn each_region_has_one_main_relay_and_two_spares() {
    let fleet = TestFleet::up(8, 2);
    for region in [[0, 2, 4, 6], [1, 3, 5, 7]] {
        eventually("the region's nodes agree on their parts", || {
            let mut roles = region.map(|node| fleet.n(node).status()["relay"].to_string());
            roles.sort();
            roles == ["\"main\"", "\"spare\"", "\"spare\"", "null"]
        });
    }
}

#[test]
fn every_metric_that_the_alert_rules_use_exists() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), &[]);
    node.http.await_health();
    node.http.write("a mistake, so that errors have a count");
    let metrics = node.http.get("/metrics").body;
    let words = include_str!("../../../../deploy/alerts.yml").split([' ', '(', ')', '[', '{']);
    let used: Vec<_> = words.filter(|word| word.starts_with("meshrow_")).map(str::trim).collect();
    assert!(used.len() > 5);
    for name in used {
        assert!(metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name}");
    }
}

#[test]
#[ignore = "needs chromium on PATH"]
fn a_browser_shows_a_nodes_name_as_text() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(&dir.path().join("node"), &["--name=<img src=x>"]);
    node.http.await_health();
    let mut browser = Command::new("chromium");
    browser.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--dump-dom"]);
    browser.args([
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
    ]);
    browser.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    browser.arg(format!("--user-data-dir={}", dir.path().join("browser").display()));
    let dom = String::from_utf8(browser.arg(&node.http.url).output().unwrap().stdout).unwrap();
    assert!(dom.contains("<h1>&lt;img src=x&gt;</h1>") && dom.contains("1 of 1"), "{dom}");
}
