//! Tokens that are limited to some tables and rows, on both interfaces.

use std::io::{BufRead, BufReader};
use std::time::Instant;

use futures_util::SinkExt;
use serde_json::{Value, json};
use tokio_postgres::{Client, NoTls};

use crate::harness::{Http, Reply, eventually, numbers};
use crate::process::Process;

/// Each token is its name and then this.
pub const TAIL: &str = "-0123456789abcdef";
const TOKENS: &str = "ops admin ops-0123456789abcdef
    prom metrics prom-0123456789abcdef
    proxy read proxy-0123456789abcdef read=routes
    agent write agent-0123456789abcdef read=routes write=health max_rows=3
    viewer write viewer-0123456789abcdef read=routes
    bulk write bulk-0123456789abcdef rows_per_second=20
    slow write slow-0123456789abcdef rows_per_second=1 max_rows=1000";
const SCHEMA: [&str; 5] = [
    "CREATE TABLE routes (id INT PRIMARY KEY, host TEXT)",
    "CREATE TABLE health (id INT PRIMARY KEY, state TEXT)",
    "CREATE TABLE certs (id INT PRIMARY KEY, key TEXT DEFAULT 'private')",
    "CREATE VIEW hosts AS SELECT host FROM routes",
    "CREATE VIEW served AS SELECT host FROM routes JOIN certs USING (id)",
];

/// The holder of a token.
pub struct As<'a>(pub &'a Http, pub &'a str);

impl As<'_> {
    fn header(&self) -> String {
        format!("Bearer {}{TAIL}", self.1)
    }

    fn request(&self, path: &str) -> ureq::RequestBuilder<ureq::typestate::WithBody> {
        self.0.agent.post(format!("{}{path}", self.0.url)).header("Authorization", self.header())
    }

    pub fn get(&self, path: &str) -> Reply {
        let request = self.0.agent.get(format!("{}{path}", self.0.url));
        Reply::of(request.header("Authorization", self.header()).call())
    }

    pub fn post(&self, path: &str, body: Value) -> Reply {
        Reply::of(self.request(path).send(body.to_string()))
    }

    pub fn query(&self, sql: &str) -> Reply {
        self.post("/v1/queries", json!(sql))
    }

    pub fn write(&self, sql: &str) -> Reply {
        self.post("/v1/transactions", json!([sql]))
    }

    /// Gives the subscription's id, and its lines after the first result.
    pub fn subscribe(&self, sql: &str) -> (String, impl Iterator<Item = String> + use<>) {
        let reply = self.request("/v1/subscriptions").send(json!(sql).to_string()).unwrap();
        let id = reply.headers()[meshrow_client::api::QUERY_ID_HEADER].to_str().unwrap().to_owned();
        let mut lines = BufReader::new(reply.into_body().into_reader()).lines().map(Result::unwrap);
        assert!(lines.any(|line| line.contains("eoq")));
        (id, lines)
    }
}

pub async fn log_in(node: &Process, name: &str) -> Result<Client, tokio_postgres::Error> {
    let url = format!("postgresql://{name}:{name}{TAIL}@{}/db", node.pg);
    let (client, connection) = tokio_postgres::connect(&url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// A node with [`SCHEMA`], and the folder of its file `tokens`.
pub fn node_with_tokens() -> (Process, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let tokens = dir.path().join("tokens");
    std::fs::write(&tokens, TOKENS).unwrap();
    let flags = ["--pg=127.0.0.1:0", "--tokens-file", tokens.to_str().unwrap()];
    let node = Process::start(&dir.path().join("node"), &flags);
    node.http.await_health();
    let ops = As(&node.http, "ops");
    ops.post("/v1/migrations?timeout=60", json!(SCHEMA)).ok();
    ops.write("INSERT INTO routes VALUES (1, 'a.example')").ok();
    ops.write("INSERT INTO certs (id) VALUES (1)").ok();
    (node, dir)
}

#[track_caller]
fn assert_fails<T>(outcome: Result<T, tokio_postgres::Error>, state: &str, words: &str) {
    let error = outcome.err().expect("it fails");
    let error = error.as_db_error().unwrap();
    assert!(error.code().code() == state && error.message().contains(words), "{error}");
}

#[test]
fn a_limited_token_reaches_no_other_table_over_http() {
    let (node, _dir) = node_with_tokens();
    let [ops, prom, agent] = ["ops", "prom", "agent"].map(|name| As(&node.http, name));
    let denied = |reply: Reply| reply.refused(403, "forbidden", "the token agent may not");
    for sql in ["SELECT key FROM certs", "SELECT * FROM served", "SELECT sql FROM sqlite_schema"] {
        // These leave it compiled, followed, and answered under a key.
        let keyed = |who: &As| {
            let request = who.request("/v1/transactions").header("Idempotency-Key", sql);
            Reply::of(request.send(json!([sql]).to_string()))
        };
        ops.query(sql).rows();
        keyed(&ops).ok();
        let (id, _lines) = ops.subscribe(sql);
        denied(agent.query(sql));
        denied(agent.write(sql));
        denied(keyed(&agent));
        denied(agent.post("/v1/subscriptions", json!(sql)));
        denied(agent.post("/v1/subscriptions/several", json!(["SELECT 1", sql])));
        assert_eq!(agent.get(&format!("/v1/subscriptions/{id}")).status, 404);
    }
    denied(agent.post("/v1/updates/certs", json!(null)));
    denied(agent.get("/v1/digest"));
    let both = json!(["INSERT INTO health VALUES (9, 'up')", "DELETE FROM routes"]);
    assert_eq!(denied(agent.post("/v1/transactions", both))["statement"], 1);
    let schema = agent.get("/v1/schema").ok().to_string();
    assert!(schema.contains("hosts") && !schema.contains("certs"), "{schema}");

    agent.write("INSERT INTO health SELECT id, host FROM routes").ok();
    assert_eq!(agent.query("SELECT id, host FROM health, hosts").rows(), json!([[1, "a.example"]]));

    assert_eq!(["/metrics", "/v1/status"].map(|path| prom.get(path).status), [200; 2]);
    for reply in [prom.query("SELECT 1"), prom.get("/v1/schema"), prom.get("/v1/backup")] {
        reply.refused(403, "forbidden", "prom has `metrics`");
    }
}

#[test]
fn a_view_that_comes_to_read_another_table_is_refused_and_ends_its_subscription() {
    let (node, _dir) = node_with_tokens();
    let [ops, proxy] = ["ops", "proxy"].map(|name| As(&node.http, name));
    let sql = "SELECT host FROM hosts";
    assert_eq!(proxy.query(sql).rows(), json!([["a.example"]]));
    let (_, lines) = proxy.subscribe(sql);
    let change = json!(["DROP VIEW hosts", "CREATE VIEW hosts AS SELECT key AS host FROM certs"]);
    ops.post("/v1/migrations?timeout=60", change).ok();
    proxy.query(sql).refused(403, "forbidden", "certs");
    let last = lines.inspect(|line| assert!(!line.contains("private"))).last();
    assert!(last.unwrap().contains("the token proxy may not"));
}

#[tokio::test(flavor = "multi_thread")]
async fn grants_hold_on_the_postgresql_port() {
    let (node, _dir) = node_with_tokens();
    assert!(log_in(&node, "prom").await.is_err());
    let agent = log_in(&node, "agent").await.unwrap();
    for dialect in ["sqlite", "postgres"] {
        agent.batch_execute(&format!("SET meshrow.dialect = {dialect}")).await.unwrap();
        for sql in [
            "SELECT key FROM certs",
            "SELECT * FROM served",
            "COPY certs TO STDOUT",
            "COPY routes FROM STDIN",
            "INSERT INTO health VALUES (1, 'up'); DELETE FROM routes",
            "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM certs",
        ] {
            assert_fails(agent.batch_execute(sql).await, "42501", "the token agent may not");
            agent.batch_execute("ROLLBACK").await.unwrap();
        }
        assert_fails(agent.prepare("SELECT * FROM certs").await, "42501", "certs");
    }
    let listing = "SELECT string_agg(relname || has_table_privilege(oid, 'insert')::int, ' ' \
                   ORDER BY relname) FROM pg_class WHERE relkind <> 'i'";
    let listed: String = agent.query_one(listing, &[]).await.unwrap().get(0);
    assert_eq!(listed, "health1 hosts0 routes0");

    let mut copy = Box::pin(agent.copy_in("COPY health (id) FROM STDIN").await.unwrap());
    copy.send(bytes::Bytes::from("1\n2\n3\n4\n")).await.unwrap();
    assert_fails(copy.as_mut().finish().await, "54000", "agent has max_rows=3");
    let block = async {
        agent.batch_execute("BEGIN; INSERT INTO health (id) VALUES (1), (2)").await?;
        agent.batch_execute("INSERT INTO health (id) VALUES (3), (4)").await?;
        agent.batch_execute("COMMIT").await
    };
    assert_fails(block.await, "54000", "agent has max_rows=3");
    assert_eq!(As(&node.http, "ops").query("SELECT * FROM health").rows(), json!([]));

    let slow = log_in(&node, "slow").await.unwrap();
    slow.batch_execute("INSERT INTO health (id) SELECT generate_series(1, 1000)").await.unwrap();
    assert_fails(slow.batch_execute("DELETE FROM health").await, "53000", "rows_per_second=1");
    As(&node.http, "slow").write("DELETE FROM health").refused(429, "overloaded", "token slow");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_error_tells_a_limited_token_what_a_hidden_table_has() {
    let (node, _dir) = node_with_tokens();
    let ddl = "ALTER TABLE certs ADD COLUMN expires TIMESTAMPTZ";
    As(&node.http, "ops").post("/v1/migrations?timeout=60", json!([ddl])).ok();
    let (http, session) = (As(&node.http, "agent"), log_in(&node, "agent").await.unwrap());
    // `$` is a column that the table has, and then one that it lacks. The replies must be alike.
    for sql in [
        "SELECT * FROM (SELECT * FROM certs) c GROUP BY 1 + 1, $",
        "SELECT $ FROM certs WHERE $ = 'soon'",
        "SELECT $ + true FROM served",
        "INSERT INTO certs VALUES (2, '$', 'soon')",
        "UPDATE certs SET $ = 'soon'",
        "WITH unused AS (SELECT 1 FROM certs WHERE $ = 'soon') SELECT 1",
        "SELECT pg_typeof((SELECT $ FROM certs))",
        "DECLARE rows CURSOR FOR SELECT $ + true FROM certs",
        "COPY certs ($) FROM STDIN",
        "COPY (SELECT $ + true FROM certs) TO STDOUT",
    ] {
        let mut replies = Vec::new();
        for column in ["expires", "missing"] {
            let (sql, mut all) = (sql.replace('$', column), Vec::new());
            for reply in [http.query(&sql), http.write(&sql)] {
                all.push(if reply.status == 200 { String::new() } else { reply.body });
            }
            if !sql.starts_with("WITH") {
                all.push(http.post("/v1/subscriptions", json!(sql)).body);
            }
            all.push(http.post("/v1/subscriptions/several", json!([sql, "SELECT nothing"])).body);
            for dialect in ["sqlite", "postgres"] {
                session.batch_execute(&format!("SET meshrow.dialect = {dialect}")).await.unwrap();
                let errors =
                    [session.batch_execute(&sql).await, session.prepare(&sql).await.map(drop)];
                all.extend(errors.map(|it| format!("{:?}", it.err())));
            }
            let all = all.join("\n").replace(column, "$");
            assert!(!all.contains("expires") && !all.contains("key"), "{sql}: {all}");
            replies.push(all);
        }
        assert_eq!(replies[0], replies[1], "{sql}");
    }
    assert_fails(session.batch_execute("SELECT certs FROM routes").await, "42703", "certs");
}

#[test]
fn a_grant_to_read_lets_no_role_write() {
    let (node, _dir) = node_with_tokens();
    let viewer = As(&node.http, "viewer");
    viewer.write("DELETE FROM routes").refused(403, "forbidden", "may not write routes");
    assert_eq!(viewer.query("SELECT id FROM routes").rows(), json!([[1]]));
}

#[test]
fn a_runaway_client_is_held_to_its_rows() {
    let (node, _dir) = node_with_tokens();
    let [ops, agent, bulk] = ["ops", "agent", "bulk"].map(|name| As(&node.http, name));
    let insert = |rows| format!("{} INSERT INTO health (id) SELECT random() FROM n", numbers(rows));
    agent.write(&insert(4)).refused(413, "too_large", "agent has max_rows=3");
    bulk.write(&insert(21)).refused(413, "too_large", "bulk has rows_per_second=20");
    agent.write(&insert(3)).ok();

    let (began, mut written, mut refusals) = (Instant::now(), 0, 0);
    eventually("it has been refused, and let in again", || {
        for _ in 0..20 {
            match bulk.write(&insert(10)) {
                reply if reply.status == 200 => written += 10,
                reply => {
                    reply.refused(429, "overloaded", "bulk has used up its rows_per_second=20");
                    refusals += 1;
                }
            }
        }
        refusals > 0 && written > 40
    });
    assert!(f64::from(written) <= 20.0 * (began.elapsed().as_secs_f64() + 1.0) + 10.0);
    assert_eq!(ops.query("SELECT count(*) FROM health").rows(), json!([[3 + written]]));
}
