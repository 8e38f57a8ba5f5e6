//! A write's options and limits hold alike on plain and on linearizable tables.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use meshrow_fleet::{Bottleneck, Fleet, Options};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::grants::{As, TAIL};
use crate::harness::{BINARY, Http, Reply, eventually, numbers};

const KINDS: [&str; 2] = ["plain", "claims"];

/// Three nodes with a table of each kind, which all read one tokens file.
struct Site {
    fleet: Fleet,
    runtime: Runtime,
    dir: TempDir,
}

impl Site {
    fn up() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let rates = KINDS.map(|it| format!("{it} write {it}{TAIL} rows_per_second=1 max_rows=900"));
        let tokens = format!("ops admin ops{TAIL}\nagent write agent{TAIL}\n{}", rates.join("\n"));
        std::fs::write(dir.path().join("tokens"), tokens).unwrap();
        let mut options = Options::new(BINARY, dir.path().join("fleet")).size(3, 1);
        options.node_args = vec![format!("--tokens-file={}", dir.path().join("tokens").display())];
        let site =
            Self { fleet: Fleet::up(options).unwrap(), runtime: Runtime::new().unwrap(), dir };
        let ddl = json!([
            "CREATE TABLE plain (id INT PRIMARY KEY, n INT)",
            "CREATE TABLE claims (id INT PRIMARY KEY, n INT) WITH (consistency = 'linearizable')",
            "CREATE TABLE other (id INT PRIMARY KEY, body BLOB)"
        ]);
        let token = site.post("n0", "/v1/migrations?timeout=60", ddl).token();
        for node in ["n0", "n1", "n2"] {
            let voters = "SELECT count(*) FROM meshrow_members WHERE voter";
            eventually("all vote", || site.query(node, "", voters).rows() == json!([[3]]));
            let params = format!("after={token}&timeout=60");
            let sql = "REPLACE INTO claims VALUES (0, 0)";
            eventually("there is a leader", || site.write(node, &params, sql).status == 200);
        }
        site.write("n0", "strict=true&timeout=60", "INSERT INTO plain VALUES (0, 0)").ok();
        site
    }

    fn http(&self, node: &str) -> Http {
        Http::new(&self.fleet.node(node).unwrap().http)
    }

    fn post(&self, node: &str, path: &str, body: serde_json::Value) -> Reply {
        As(&self.http(node), "ops").post(path, body)
    }

    fn write(&self, node: &str, params: &str, sql: &str) -> Reply {
        self.post(node, &format!("/v1/transactions?{params}"), json!([sql]))
    }

    fn query(&self, node: &str, params: &str, sql: &str) -> Reply {
        self.post(node, &format!("/v1/queries?{params}"), json!(sql))
    }

    /// The leader, and then the two others.
    fn roles(&self) -> [&'static str; 3] {
        let status = As(&self.http("n0"), "ops").get("/v1/status").ok();
        let mut nodes = ["n0", "n1", "n2"];
        nodes.sort_by_key(|it| status["leader"] != *it);
        nodes
    }

    fn log_in(&self, node: &str, user: &str) -> Client {
        let mut config: tokio_postgres::Config = self.fleet.node(node).unwrap().pg.parse().unwrap();
        let connect = config.user(user).password(format!("{user}{TAIL}")).connect(NoTls);
        let (client, connection) = self.runtime.block_on(connect).unwrap();
        self.runtime.spawn(connection);
        client
    }

    /// The first value that the statement gives, or its SQLSTATE.
    fn run(&self, client: &Client, sql: &str) -> Result<String, String> {
        let first = |it: &SimpleQueryMessage| match it {
            SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
            _ => None,
        };
        match self.runtime.block_on(client.simple_query(sql)) {
            Ok(messages) => Ok(messages.iter().find_map(first).unwrap_or_default()),
            Err(error) => Err(error.code().map_or("closed", |it| it.code()).to_owned()),
        }
    }

    /// Makes a write that takes minutes to reach `slow`, or to leave it. Gives its token.
    fn write_slowly(&self, node: &str, slow: &str) -> String {
        let link = Bottleneck { at: slow.into(), mbit: 1.0, ..Bottleneck::default() };
        self.fleet.bottleneck(link).unwrap();
        let sql = format!("{} INSERT INTO other SELECT i, randomblob(100000) FROM n", numbers(200));
        self.write(node, "", &sql).token()
    }

    /// Makes the node's writes to this table wait, for as long as `work` takes.
    fn holding_up(&self, node: &str, table: &str, work: impl FnOnce()) {
        if table == "claims" {
            self.write_slowly(node, node);
            work();
            return drop(self.fleet.heal().unwrap());
        }
        let (slow, hasty) = (self.log_in(node, "ops"), self.log_in(node, "ops"));
        self.run(&hasty, "SET statement_timeout = 200").unwrap();
        // No write to the table can pass one that reads and writes all of it.
        let endless = "UPDATE plain SET n = (WITH RECURSIVE c(i) AS
            (SELECT max(n) FROM plain UNION ALL SELECT i FROM c) SELECT max(i) FROM c)";
        std::thread::scope(|scope| {
            let running = scope.spawn(|| self.run(&slow, endless));
            let probe = "UPDATE plain SET n = n + 1";
            // A busy machine can hold up one write for as long, but not five in a row.
            eventually("writes wait", || (0..5).all(|_| self.run(&hasty, probe).is_err()));
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
            eventually("the slow write ends", || self.cancel(&slow) && running.is_finished());
            outcome.unwrap();
        });
    }

    fn cancel(&self, client: &Client) -> bool {
        self.runtime.block_on(client.cancel_token().cancel_query(NoTls)).is_ok()
    }

    /// No write of this node has made `n` negative, nor can any still do so.
    fn assert_untouched(&self, node: &str, table: &str) {
        let last = format!("UPDATE {table} SET n = n + 1 RETURNING n");
        let mut reply = None;
        eventually("writes go on", || reply.insert(self.write(node, "", &last)).status == 200);
        let n = reply.unwrap().ok()["results"][0]["rows"][0][0].as_i64().unwrap();
        assert!(n > 0, "{table} has {n}");
    }
}

#[test]
fn a_write_that_waits_ends_at_its_timeout_or_a_cancel_and_never_runs() {
    let site = Site::up();
    let node = site.roles()[1];
    for table in KINDS {
        let (client, sql) =
            (site.log_in(node, "ops"), format!("UPDATE {table} SET n = n - 1000000"));
        site.holding_up(node, table, || {
            site.run(&client, "SET statement_timeout = 200").unwrap();
            assert_eq!(site.run(&client, &sql), Err("57014".into()), "{table}");
            site.run(&client, "RESET statement_timeout").unwrap();
            std::thread::scope(|scope| {
                let waiting = scope.spawn(|| site.run(&client, &sql));
                eventually("it ends", || site.cancel(&client) && waiting.is_finished());
                assert_eq!(waiting.join().unwrap(), Err("57014".into()), "{table}");
            });
        });
        site.assert_untouched(node, table);
    }
}

#[test]
fn a_write_that_waits_does_not_run_once_its_token_is_removed() {
    for table in KINDS {
        let site = Site::up();
        let (node, sql) = (site.roles()[1], format!("UPDATE {table} SET n = n - 1000000"));
        let (agent, hasty) = (site.log_in(node, "agent"), site.log_in(node, "ops"));
        std::thread::scope(|scope| {
            let mut waiting = Vec::new();
            site.holding_up(node, table, || {
                waiting.push(scope.spawn(|| site.run(&agent, &sql).is_ok()));
                waiting
                    .push(scope.spawn(|| As(&site.http(node), "agent").write(&sql).status == 200));
                // Meanwhile those get as far as they can.
                site.run(&hasty, "SET statement_timeout = 1000").unwrap();
                site.run(&hasty, &format!("UPDATE {table} SET n = n + 1")).unwrap_err();
                let tokens = site.dir.path().join("tokens");
                std::fs::write(tokens, format!("ops admin ops{TAIL}")).unwrap();
                let pid = site.fleet.node(node).unwrap().pid.unwrap();
                kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
                let is_gone = || As(&site.http(node), "agent").query("SELECT 1").status == 401;
                eventually("the token is gone", is_gone);
            });
            assert!(!waiting.into_iter().any(|it| it.join().unwrap()), "{table}");
        });
        site.assert_untouched(node, table);
    }
}

#[test]
fn a_client_that_hangs_up_pays_for_its_rows() {
    let site = Site::up();
    let (node, mut pause) = (site.http("n0"), Duration::ZERO);
    for table in KINDS {
        let rows = format!("{} REPLACE INTO {table} SELECT i, 0 FROM n", numbers(900));
        let (body, count) = (json!([rows]).to_string(), format!("SELECT count(*) FROM {table}"));
        let request = format!(
            "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer \
             {table}{TAIL}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        // It leaves as early as it can.
        eventually("the rows are written", || {
            let mut link = TcpStream::connect(node.url.trim_start_matches("http://")).unwrap();
            link.write_all(request.as_bytes()).unwrap();
            std::thread::sleep(pause);
            pause += Duration::from_micros(200);
            drop(link);
            site.query("n0", "", &count).rows() == json!([[901]])
        });
        let idle = format!("DELETE FROM {table} WHERE id < 0");
        eventually("it is refused", || As(&node, table).write(&idle).body.contains("slow down"));
        pause = Duration::ZERO;
    }
}

#[test]
fn a_writes_token_covers_what_its_client_has_seen() {
    let site = Site::up();
    let [leader, near, far] = site.roles();
    site.write_slowly(leader, far);
    let count = "SELECT count(*) FROM other";
    eventually("the rows come", || site.query(near, "", count).rows() == json!([[200]]));
    let (client, mut tokens) = (site.log_in(near, "ops"), Vec::new());
    for table in KINDS {
        let write = format!("UPDATE {table} SET n = 200");
        for sql in ["BEGIN", count, &write, "COMMIT"] {
            site.run(&client, sql).unwrap();
        }
        let seen = site.run(&client, "SHOW meshrow.token").unwrap();
        tokens.push(site.write(near, &format!("after={seen}"), &write).token());
        tokens.push(seen);
    }
    for token in &tokens {
        let early = site.query(far, &format!("after={token}&timeout=0.5"), count);
        assert!(early.status == 504 || early.rows() == json!([[200]]), "{token}");
    }
    site.fleet.heal().unwrap();
    for token in &tokens {
        let rows = site.query(far, &format!("after={token}&timeout=120"), count).rows();
        assert_eq!(rows, json!([[200]]));
    }
}

#[test]
fn a_write_finds_the_rows_that_its_node_has_shown() {
    let site = Site::up();
    let nodes = site.roles();
    for (round, table) in KINDS.into_iter().cycle().take(60).enumerate() {
        let (writer, asked) = (nodes[round % 3], nodes[(round + 1) % 3]);
        // The leader's copy is now at its youngest.
        site.write(asked, "", "UPDATE claims SET n = n + 1");
        let token =
            site.write(writer, "", &format!("REPLACE INTO other VALUES (0, {round})")).token();
        site.query(asked, &format!("after={token}&timeout=60"), "SELECT 1").rows();
        let copy = format!("UPDATE {table} SET n = (SELECT body FROM other) RETURNING n");
        let mut reply = None;
        eventually("it is decided", || reply.insert(site.write(asked, "", &copy)).status == 200);
        assert_eq!(reply.unwrap().ok()["results"][0]["rows"], json!([[round]]), "{table}");
    }
}

#[test]
fn a_strict_write_needs_two_more_copies() {
    let site = Site::up();
    let [_, near, far] = site.roles();
    site.fleet.partition(far).unwrap();
    for table in KINDS {
        let sql = format!("UPDATE {table} SET n = 1");
        site.write(near, "strict=true&timeout=2", &sql).refused(504, "unconfirmed", "committed");
        site.write(near, "other_region=true", &sql).refused(409, "conflict", "region");
    }
}

#[test]
fn claims_that_come_at_once_keep_to_the_rate() {
    let site = Site::up();
    let (node, start) = (site.http("n1"), std::sync::Barrier::new(30));
    let insert = |at: usize| {
        let rows = "SELECT value, 0 FROM json_each";
        let ids = json!(Vec::from_iter((1..=900).map(|it| 1000 * at + it)));
        start.wait();
        As(&node, "claims").write(&format!("INSERT INTO claims {rows}('{ids}')")).status
    };
    let statuses = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..30).map(|at| scope.spawn(move || insert(at))));
        Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap()))
    });
    // One uses up the next quarter of an hour. A second may pass if the leader changes.
    let passed = statuses.iter().filter(|it| **it == 200).count();
    assert!(
        passed <= 2 && statuses.iter().all(|it| matches!(it, 200 | 429 | 500 | 503)),
        "{statuses:?}"
    );
}
