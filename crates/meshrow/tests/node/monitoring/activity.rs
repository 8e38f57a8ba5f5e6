//! Listing and cancelling what a node is doing.

use std::io::Write;
use std::net::TcpStream;
use std::process::Command;

use serde_json::{Value, json};

use crate::grants::{As, TAIL, log_in, node_with_tokens};
use crate::harness::{BINARY, eventually, numbers};

const ENDLESS: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT 1 FROM n) SELECT count(*) FROM n";

fn list(who: &As) -> Vec<Value> {
    who.get("/v1/activity").ok()["activity"].as_array().unwrap().clone()
}

#[track_caller]
fn await_listed(who: &As, field: &str, value: &str) -> Value {
    let mut found = None;
    eventually(&format!("{value} is listed"), || {
        found = list(who).into_iter().find(|it| it[field] == value);
        found.is_some()
    });
    found.unwrap()
}

fn cancel(who: &As, activity: &Value) -> u16 {
    who.post(&format!("/v1/activity/{}/cancel", activity["id"]), Value::Null).status
}

#[test]
fn a_query_and_a_subscription_are_seen_and_cancelled_only_by_their_own_token_and_an_admin() {
    let (node, _dir) = node_with_tokens();
    let [ops, prom, proxy, viewer] =
        ["ops", "prom", "proxy", "viewer"].map(|name| As(&node.http, name));
    std::thread::scope(|scope| {
        let running = scope.spawn(|| proxy.post("/v1/queries?timeout=170", json!(ENDLESS)));
        let query = await_listed(&ops, "sql", ENDLESS);
        assert_eq!([&query["kind"], &query["client"]], ["query", "proxy"]);
        assert!(query["address"].as_str().unwrap().starts_with("127."));
        assert_eq!((list(&viewer), cancel(&viewer, &query)), (vec![], 404));
        assert_eq!((prom.get("/v1/activity").status, cancel(&prom, &query)), (403, 403));
        assert_eq!(cancel(&proxy, &query), 200);
        assert!(running.join().unwrap().body.contains("due to user request"));
    });

    let (_, mut lines) = proxy.subscribe("SELECT host FROM routes");
    let run = |args: &[&str]| {
        let flags = ["--url", &node.http.url, "--access-token", &format!("ops{TAIL}")];
        let output = Command::new(BINARY).arg("activity").args(args).args(flags).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let (id, table) =
        (await_listed(&proxy, "kind", "subscription")["id"].to_string(), run(&["list"]));
    assert!(table.contains("proxy") && table.contains("SELECT host FROM routes"), "{table}");
    assert_eq!(run(&["cancel", &id]), format!("cancelled {id}\n"));
    assert!(lines.any(|it| it == r#"{"error":"this stream was cancelled"}"#));
    assert!(lines.next().is_none());
    assert!(run(&["cancel", &id]).contains("sees no activity"));
    ops.post("/v1/activity/junk/cancel", Value::Null).refused(404, "not_found", "junk");
}

#[test]
fn a_feed_whose_client_reads_nothing_is_cancelled_at_once() {
    let (node, _dir) = node_with_tokens();
    let ops = As(&node.http, "ops");
    let mut client = TcpStream::connect(node.http.url.trim_start_matches("http://")).unwrap();
    let head = format!("Host: node\r\nAuthorization: Bearer bulk{TAIL}\r\n\r\n");
    write!(client, "GET /v1/changes?table=routes HTTP/1.1\r\n{head}").unwrap();
    let feed = await_listed(&ops, "kind", "feed");
    assert_eq!(feed["sql"], "-- changes to routes");
    // More than the sockets hold.
    let fill =
        format!("{} REPLACE INTO routes SELECT i, hex(randomblob(5000)) FROM n", numbers(100));
    (0..12).for_each(|_| _ = ops.write(&fill).ok());
    assert_eq!((cancel(&ops, &feed), list(&ops)), (200, vec![]));
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_clients_see_and_cancel_sessions_and_streams() {
    let (node, _dir) = node_with_tokens();
    let (_, mut lines) = As(&node.http, "viewer").subscribe("SELECT 1 FROM routes");
    let (ops, proxy) = (log_in(&node, "ops").await.unwrap(), log_in(&node, "proxy").await.unwrap());
    proxy.batch_execute("SET application_name = 'edge'; BEGIN; SELECT 1").await.unwrap();
    let pid: i32 = proxy.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let sql = "SELECT usename::text, application_name, state, query, client_addr::text FROM pg_stat_activity \
               WHERE pid = $1 AND query_start >= backend_start AND backend_start > now() - interval '1 hour'";
    let row = ops.query_one(sql, &[&pid]).await.unwrap();
    assert_eq!(
        [0, 1, 2, 3].map(|at| row.get::<_, &str>(at)),
        ["proxy", "edge", "idle in transaction", "SELECT pg_backend_pid()"]
    );
    assert!(row.get::<_, &str>(4).starts_with("127."));
    let own = proxy.query("SELECT pid FROM pg_stat_activity", &[]).await.unwrap();
    assert_eq!(Vec::from_iter(own.iter().map(|it| it.get::<_, i32>(0))), [pid]);
    let admin: i32 = ops.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let cancelled = proxy.query_one("SELECT pg_cancel_backend($1)", &[&admin]).await.unwrap();
    assert!(!cancelled.get::<_, bool>(0));

    // As in PostgreSQL, a request that comes before the statement has begun to wait is lost.
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query = $1";
    let error = tokio::select! {
        outcome = proxy.query(ENDLESS, &[]) => outcome.unwrap_err(),
        _ = async { while ops.query(cancel, &[&ENDLESS]).await.is_ok() {} } => panic!("it cannot cancel"),
    };
    assert!(error.as_db_error().unwrap().message().contains("user request"), "{error:?}");

    // These would also cancel statements whose rows the limit drops.
    let oldest = "FROM pg_stat_activity WHERE pid <> pg_backend_pid() ORDER BY query_start LIMIT 1";
    for cancel in [oldest.to_owned(), format!("FROM (SELECT pid {oldest}) it")] {
        let error = ops.query(&format!("SELECT pg_cancel_backend(pid) {cancel}"), &[]).await;
        assert_eq!(error.unwrap_err().code().unwrap().code(), "0A000");
    }
    // These would count the rows, and cancel nothing.
    let each = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid < 0";
    for count in [
        format!("SELECT count(*) FROM ({each}) it"),
        format!("WITH it AS ({each}) SELECT count(*) FROM it"),
    ] {
        assert_eq!(ops.query(&count, &[]).await.unwrap_err().code().unwrap().code(), "0A000");
    }
    for allowed in [
        format!("{each} ORDER BY query_start"),
        each.replace("pg_cancel_backend(pid)", "count(pg_cancel_backend(pid))"),
        each.replace("pg_stat_activity", "(SELECT pid FROM pg_stat_activity) it"),
    ] {
        ops.query(&allowed, &[]).await.expect(&allowed);
    }
    let none = "(SELECT pid FROM pg_stat_activity WHERE pid < 0 ORDER BY query_start LIMIT 1)";
    for cancel in [
        none.to_owned(),
        format!("pid) FROM pg_stat_activity WHERE (pid IN {none}"),
        format!("pid) FROM pg_stat_activity WHERE (pid = {none}"),
    ] {
        ops.query(&format!("SELECT pg_cancel_backend({cancel})"), &[]).await.unwrap();
    }

    let cancel =
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE backend_type = 'subscription'";
    assert!(ops.query_one(cancel, &[]).await.unwrap().get::<_, bool>(0));
    assert!(lines.any(|it| it.contains("was cancelled")));
}
