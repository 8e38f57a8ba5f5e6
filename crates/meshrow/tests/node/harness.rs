//! Starts fleets and talks to their nodes.

#[path = "../convergence/mod.rs"]
mod convergence;

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_fleet::{Fleet, Options};
use serde_json::{Value, json};
use tempfile::TempDir;

pub use convergence::{CONVERGE_SECONDS, converges};

pub const BINARY: &str = env!("CARGO_BIN_EXE_meshrow");
pub const ITEMS: &str = "CREATE TABLE items (id INTEGER PRIMARY KEY, value)";
/// For the steps that stage a case. No promise covers those.
const PATIENCE: Duration = Duration::from_secs(90);

/// A fleet with the table [`ITEMS`] on every node.
pub struct TestFleet {
    fleet: Fleet,
    _dir: TempDir,
}

impl TestFleet {
    pub fn up(nodes: usize, regions: usize) -> Self {
        Self::up_with(nodes, regions, &[])
    }

    pub fn up_with(nodes: usize, regions: usize, node_args: &[&str]) -> Self {
        Self::of_program(BINARY, nodes, regions, node_args)
    }

    pub fn of_program(program: &str, nodes: usize, regions: usize, node_args: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut options = Options::new(program, dir.path()).size(nodes, regions);
        options.node_args = node_args.iter().map(|&arg| arg.into()).collect();
        let this = Self { fleet: Fleet::up(options).unwrap(), _dir: dir };
        let token = this.n(0).migrate(ITEMS).token();
        for node in this.all() {
            node.rows_after(&token, "SELECT * FROM items");
            eventually("every node knows every member", || node.members().len() == nodes);
            // Until then, the nodes that a test leaves running may be no majority of the voters.
            let voters = || node.members().iter().filter(|it| it["voter"] == true).count();
            eventually("every seat is filled", || voters() == nodes.min(7));
        }
        this
    }

    /// For tests that count snapshots. If the fleet was slow to form, its nodes joined by one, and
    /// would offer that image to the next joiner too. A restart drops the image and the counts.
    pub fn without_images(self) -> Self {
        for (node, http) in self.nodes().unwrap().iter().zip(self.all()) {
            let counters = &http.status()["counters"];
            if counters["snapshots_made"] != 0 || counters["snapshots_installed"] != 0 {
                self.stop(&node.name).and_then(|_| self.start(&node.name)).unwrap();
                http.await_health();
            }
        }
        self
    }

    /// Restarts these nodes, so that they forget the pushes that they have queued for an absent one.
    /// On a fast machine those would leave it too little to need a snapshot.
    pub fn drop_pushes(&self, indexes: &[usize]) {
        for &index in indexes {
            let name = format!("n{index}");
            self.kill(&name).and_then(|_| self.start(&name)).unwrap();
            self.n(index).await_health();
        }
    }

    pub fn n(&self, index: usize) -> Http {
        Http::new(&self.node(&format!("n{index}")).unwrap().http)
    }

    pub fn all(&self) -> Vec<Http> {
        self.nodes().unwrap().iter().map(|node| Http::new(&node.http)).collect()
    }

    /// Restarts a node, and meanwhile changes its file in a way that no checksum will show.
    pub fn tamper(&self, name: &str, sql: &str) {
        let node = Http::new(&self.node(name).unwrap().http);
        let path = std::path::PathBuf::from(node.status()["db_path"].as_str().unwrap());
        self.stop(name).unwrap();
        meshrow_store::remove_imprint(&path).unwrap();
        rusqlite::Connection::open(&path).unwrap().execute_batch(sql).unwrap();
        self.start(name).unwrap();
    }

    #[track_caller]
    pub fn converge(&self) {
        self.n(0).await_identical();
    }
}

impl Deref for TestFleet {
    type Target = Fleet;

    fn deref(&self) -> &Fleet {
        &self.fleet
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Waits until each of these nodes has reported since the latest decree, and the others know that.
/// Members report only while a write or a retirement awaits a seal.
pub fn await_reports(nodes: &[Http]) {
    let decree = |node: &Http| node.status()["decree"].as_u64();
    let latest = nodes.iter().filter_map(decree).max();
    eventually("all have the decree", || nodes.iter().all(|node| decree(node) >= latest));
    let report = |node: &Http, id: &Value| {
        node.members().into_iter().find(|it| it["id"] == *id)?["last_report"].as_u64()
    };
    let ids = nodes.iter().map(|node| (node, node.status()["member"].clone()));
    for (before, id) in Vec::from_iter(ids.map(|(node, id)| (report(node, &id), id))) {
        eventually("it has reported", || nodes.iter().all(|node| report(node, &id) > before));
    }
}

/// Ends the threads of a scope even if the test fails inside it.
pub struct StopOnDrop<'a>(pub &'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// A node's HTTP interface.
#[derive(Clone)]
pub struct Http {
    pub url: String,
    pub agent: ureq::Agent,
}

/// A reply. Status 0 means that none came.
#[derive(Clone, Debug)]
pub struct Reply {
    pub status: u16,
    pub retry_after: Option<String>,
    pub body: String,
}

impl Http {
    pub fn new(url: &str) -> Self {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        Self { url: url.into(), agent: config.timeout_global(Some(2 * PATIENCE)).build().into() }
    }

    pub fn get(&self, path: &str) -> Reply {
        Reply::of(self.agent.get(format!("{}{path}", self.url)).call())
    }

    pub fn post(&self, path: &str, body: impl ToString) -> Reply {
        Reply::of(self.agent.post(format!("{}{path}", self.url)).send(body.to_string()))
    }

    pub fn write(&self, sql: &str) -> Reply {
        self.write_with("", sql)
    }

    pub fn write_with(&self, params: &str, sql: &str) -> Reply {
        self.post(&format!("/v1/transactions?{params}"), json!([sql]))
    }

    pub fn write_keyed(&self, key: &str, params: &str, sql: &str) -> Reply {
        let request = self.agent.post(format!("{}/v1/transactions?{params}", self.url));
        Reply::of(request.header("Idempotency-Key", key).send(json!([sql]).to_string()))
    }

    pub fn migrate(&self, ddl: &str) -> Reply {
        self.post("/v1/migrations?timeout=60", json!([ddl]))
    }

    pub fn query(&self, params: &str, sql: &str) -> Reply {
        self.post(&format!("/v1/queries?{params}"), json!(sql))
    }

    #[track_caller]
    pub fn rows(&self, sql: &str) -> Value {
        self.query("", sql).rows()
    }

    #[track_caller]
    pub fn rows_after(&self, token: &str, sql: &str) -> Value {
        self.query(&format!("after={token}&timeout={CONVERGE_SECONDS}"), sql).rows()
    }

    #[track_caller]
    pub fn count(&self) -> u64 {
        self.rows("SELECT count(*) FROM items")[0][0].as_u64().unwrap()
    }

    pub fn status(&self) -> Value {
        self.get("/v1/status").ok()
    }

    pub fn members(&self) -> Vec<Value> {
        self.get("/v1/members").ok()["members"].as_array().unwrap().clone()
    }

    #[track_caller]
    pub fn await_identical(&self) {
        converges("all nodes are identical", || self.get("/v1/verify").json()["identical"] == true);
    }

    pub fn await_health(&self) {
        eventually("the node is healthy", || self.get("/v1/health").status == 200);
    }
}

impl Reply {
    pub fn of(response: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> Self {
        let reply = response.and_then(|mut response| {
            let retry_after = response.headers().get("retry-after");
            Ok(Self {
                status: response.status().as_u16(),
                retry_after: retry_after.map(|value| value.to_str().unwrap().into()),
                body: response.body_mut().with_config().read_to_string()?,
            })
        });
        reply.unwrap_or_else(|error| Self { status: 0, retry_after: None, body: error.to_string() })
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }

    #[track_caller]
    pub fn ok(&self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.json()
    }

    #[track_caller]
    pub fn token(&self) -> String {
        self.ok()["token"].as_str().unwrap().into()
    }

    /// The rows of a whole result.
    #[track_caller]
    pub fn rows(&self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        let lines: Vec<Value> = self.body.lines().map(|line| line.parse().unwrap()).collect();
        assert!(lines.last().unwrap().get("eoq").is_some());
        lines.iter().filter_map(|line| Some(line.get("row")?[1].clone())).collect()
    }

    /// Checks a failure's status, its code, and that its message has `words`.
    #[track_caller]
    pub fn refused(&self, status: u16, code: &str, words: &str) -> Value {
        let json = self.json();
        assert_eq!((self.status, json["code"].as_str()), (status, Some(code)), "{}", self.body);
        assert!(json["error"].as_str().unwrap().contains(words), "{}", self.body);
        assert_eq!(self.retry_after.is_some(), matches!(status, 429 | 503), "{self:?}");
        json
    }
}

/// A table `n(i)` of the numbers from 1 to `count`, to put before a statement.
pub fn numbers(count: u64) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})")
}
