//! A follower has just the tables that its token may read.

use std::fs;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{Site, following};
use crate::grants::{As, TAIL};
use crate::harness::{eventually, numbers};
use crate::process::Process;

const SCHEMA: [&str; 6] = [
    "CREATE TABLE routes (id INT PRIMARY KEY, host TEXT)",
    "CREATE TABLE certs (id INT PRIMARY KEY, private_key TEXT)",
    "CREATE TABLE bills (id INT PRIMARY KEY, amount TEXT)",
    "CREATE INDEX by_key ON certs (private_key)",
    "CREATE VIEW hosts AS SELECT host FROM routes",
    "CREATE VIEW billed AS SELECT host FROM routes JOIN bills USING (id)",
];

fn tokens(grant: &str) -> String {
    format!("ops admin ops{TAIL}\nedge read edge{TAIL} read={grant}\n")
}

/// All nodes read one tokens file.
pub(super) fn site(followers: usize) -> Site {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("tokens"), tokens("routes,certs")).unwrap();
    let flag = format!("--tokens-file={}", dir.path().join("tokens").display());
    let site = Site::with(dir, (1, followers), &format!("access_token = 'edge{TAIL}'"), &[&flag]);
    As(&site.at("n0"), "ops").post("/v1/migrations?timeout=60", json!(SCHEMA)).ok();
    site
}

/// Adds rows to every table, and gives a query that waits for them.
fn write(site: &Site, first: u64) -> String {
    let insert = |(table, mark)| {
        format!("{} INSERT INTO {table} SELECT {first} + i, '{mark}-' || i FROM n", numbers(2000))
    };
    let statements =
        [("routes", "HOSTNAME"), ("certs", "SECRETKEY"), ("bills", "AMOUNTDUE")].map(insert);
    format!(
        "/v1/queries?timeout=60&after={}",
        As(&site.at("n0"), "ops").post("/v1/transactions", json!(statements)).token()
    )
}

fn reload(site: &Site, name: &str, tokens: &str) {
    fs::write(site.dir.path().join("tokens"), tokens).unwrap();
    kill_process(Pid::from_raw(site.node(name).unwrap().pid.unwrap() as i32).unwrap(), Signal::HUP)
        .unwrap();
}

/// The files under a directory that have these bytes.
fn holders(dir: &Path, text: &str) -> String {
    let found = std::process::Command::new("grep").args(["-rla", text]).arg(dir).output().unwrap();
    String::from_utf8(found.stdout).unwrap()
}

#[test]
fn no_byte_of_another_table_reaches_it_or_stays_once_its_grant_is_narrowed() {
    let site = site(1);
    let (node, dir) = (site.at("f0"), site.node("f0").unwrap().dir);
    let follower = As(&node, "ops");
    follower.post(&write(&site, 0), json!("SELECT 1")).rows();
    assert_eq!(
        follower.post(&write(&site, 5000), json!("SELECT count(*) FROM hosts")).rows(),
        json!([[4000]])
    );
    for name in ["bills", "billed"] {
        follower.query(&format!("SELECT * FROM {name}")).refused(400, "bad_sql", "no such table");
    }
    assert_eq!(holders(&dir, "AMOUNTDUE\\|bills\\|billed"), "");
    // Freed pages would keep their rows.
    As(&site.at("n0"), "ops").write("DELETE FROM certs WHERE id % 1000 < 500").ok();
    site.stop("f0").and_then(|_| site.start("f0")).unwrap();
    assert_ne!(holders(&dir, "SECRETKEY"), "");

    reload(&site, "n0", &tokens("routes"));
    eventually("the table goes", || follower.query("SELECT * FROM certs").status == 400);
    assert_eq!(
        follower.post(&write(&site, 10_000), json!("SELECT count(*) FROM routes")).rows(),
        json!([[6000]])
    );
    eventually("no file has any of it", || holders(&dir, "SECRETKEY\\|private_key").is_empty());
    site.stop("f0").unwrap();
    assert_eq!(holders(&dir, "SECRETKEY\\|private_key"), "");

    reload(&site, "n0", &tokens("routes,bills"));
    site.start("f0").unwrap();
    eventually("it gets the other", || {
        follower.query("SELECT count(*) FROM billed").body.contains("6000")
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_of_the_postgres_port_see_the_tables_of_a_wider_grant() {
    let site = site(1);
    let node = site.at("f0");
    let follower = As(&node, "ops");
    follower.post(&write(&site, 0), json!("SELECT 1")).rows();
    let mut config: tokio_postgres::Config = site.node("f0").unwrap().pg.parse().unwrap();
    let connect = config.user("ops").password(format!("ops{TAIL}")).connect(tokio_postgres::NoTls);
    let (client, connection) = connect.await.unwrap();
    tokio::spawn(connection);
    let bills = "SELECT id FROM bills";
    client.query(bills, &[]).await.unwrap_err();

    reload(&site, "n0", &tokens("routes,certs,bills"));
    follower.post(&write(&site, 5000), json!("SELECT 1")).rows();
    eventually("it gets the table", || follower.query(bills).status == 200);
    follower.post(&write(&site, 10_000), json!("SELECT 1")).rows();
    assert_eq!(client.query(bills, &[]).await.unwrap().len(), 6000);
}

#[test]
fn a_revoked_token_ends_an_open_stream_and_a_new_one_needs_no_restart() {
    let site = site(1);
    let (member, node) = (site.at("n0"), site.at("f0"));
    let follower = As(&node, "ops");
    follower.post(&write(&site, 0), json!("SELECT 1")).rows();
    let rotated = tokens("routes,certs").replace("read edge", "read next");
    reload(&site, "n0", &rotated);
    eventually("it is refused", || {
        follower.get("/v1/status").body.contains("needs a valid access token")
    });
    let after = write(&site, 5000);
    assert_eq!(As(&member, "ops").get("/v1/status").ok()["followers"], 0);
    assert_eq!(follower.query("SELECT count(*) FROM routes").rows(), json!([[2000]]));

    site.configure(&format!("access_token = 'next{TAIL}'"));
    reload(&site, "f0", &rotated);
    assert_eq!(follower.post(&after, json!("SELECT count(*) FROM routes")).rows(), json!([[4000]]));
    As(&node, "next").post("/v1/follow/pause", json!(null)).refused(403, "forbidden", "admin");
}

#[test]
fn it_keeps_a_table_rather_than_follow_a_follower_that_lacks_it() {
    let site = site(2);
    let (first, node) = (site.at("f0"), site.at("f1"));
    let last = As(&node, "ops");
    last.post(&write(&site, 0), json!("SELECT 1")).rows();
    site.stop("f1").unwrap();
    // The first follower goes on by the file as it was.
    reload(&site, "n0", &tokens("routes"));
    eventually("the table goes", || As(&first, "ops").query("SELECT * FROM certs").status == 400);
    site.kill("n0").and_then(|_| site.start("f1")).unwrap();
    eventually("it is refused", || last.get("/v1/status").body.contains("does not itself follow"));
    assert_eq!(last.query("SELECT count(*) FROM certs").rows(), json!([[2000]]));
}

#[test]
fn it_drops_a_table_that_its_only_upstream_has_lost() {
    let site = site(1);
    let (dir, follow) = (tempfile::tempdir().unwrap(), format!("--follow={}", site.at("f0").url));
    let last = Process::start(dir.path(), &[&follow, &format!("--access-token=edge{TAIL}")]);
    last.http.await_health();
    last.http.post(&write(&site, 0), json!("SELECT * FROM certs")).rows();
    reload(&site, "n0", &tokens("routes"));
    eventually("the table goes", || last.http.query("", "SELECT * FROM certs").status == 400);
    let routes = last.http.post(&write(&site, 5000), json!("SELECT count(*) FROM routes"));
    assert_eq!(routes.rows(), json!([[4000]]));
    eventually("no file has any of it", || holders(dir.path(), "SECRETKEY").is_empty());
}

#[test]
fn it_remembers_through_a_restart_which_upstream_a_lost_table_came_from() {
    let site = site(1);
    let (dir, token) = (tempfile::tempdir().unwrap(), format!("--access-token=edge{TAIL}"));
    let other = Site::up(1, 0);
    let follow = format!("--follow={},{}", site.at("f0").url, other.at("n0").url);
    other.kill("n0").unwrap();
    let mut last = Process::start(dir.path(), &[&follow, &token]);
    last.http.await_health();
    last.http.post(&write(&site, 0), json!("SELECT * FROM certs")).rows();
    last.terminate();
    reload(&site, "n0", &tokens("routes"));
    let first = site.at("f0");
    eventually("its upstream loses it", || {
        As(&first, "ops").post("/v1/queries", json!("SELECT * FROM certs")).status == 400
    });
    let last = Process::start(dir.path(), &[&follow, &token]);
    eventually("the table goes", || last.http.query("", "SELECT * FROM certs").status == 400);
}

#[test]
fn a_delayed_follower_keeps_its_queue_while_it_forgets_a_table() {
    let (site, dir) = (site(0), tempfile::tempdir().unwrap());
    let (follow, token) =
        (format!("--follow={}", site.at("n0").url), format!("--access-token=edge{TAIL}"));
    let before = write(&site, 0);
    let node = Process::start(dir.path(), &[&follow, &token, "--delay=3s"]);
    node.http.await_health();
    node.http.post(&before, json!("SELECT * FROM certs")).rows();
    let comparisons = following(&node.http)["comparisons"].as_u64().unwrap();
    reload(&site, "n0", &tokens("routes"));
    eventually("it has forgotten the table", || {
        As(&site.at("n0"), "ops").write("REPLACE INTO routes VALUES (0, random())").ok();
        node.http.query("", "SELECT * FROM certs").status == 400
            && !dir.path().join("narrowed").exists()
    });
    node.http.post(&write(&site, 5000), json!("SELECT 1")).rows();
    assert_eq!(following(&node.http)["comparisons"], comparisons + 1);
    assert_eq!(holders(dir.path(), "SECRETKEY"), "");
}

#[test]
fn its_tokens_outlast_a_crash_though_they_cover_only_writes_to_other_tables() {
    let site = site(1);
    let (member, node) = (site.at("n0"), site.at("f0"));
    for id in 0..3 {
        let token =
            As(&member, "ops").write(&format!("INSERT INTO bills VALUES ({id}, 0)")).token();
        let after = format!("/v1/queries?timeout=20&after={token}");
        As(&node, "ops").post(&after, json!("SELECT 1")).rows();
        site.partition("f0").and_then(|_| site.kill("f0")).and_then(|_| site.start("f0")).unwrap();
        As(&node, "ops").post(&after, json!("SELECT 1")).rows();
        site.heal().unwrap();
    }
}
