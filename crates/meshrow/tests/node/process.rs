//! One process from start to end: founding, joining, signals and a full disk.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::JoinHandle;

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::{Value, json};

use crate::harness::{BINARY, Http, ITEMS, eventually};

/// A node on free ports, which it tells in its log.
pub struct Process {
    pub child: Child,
    /// What it logs after that, once it has ended.
    pub log: Option<JoinHandle<String>>,
    pub http: Http,
    /// Empty for a follower.
    pub peer: String,
    /// Empty unless that port is open.
    pub pg: String,
}

/// Any port on an address that only this process uses. So when a node stops, no other test can take
/// its port, nor get the calls of its peers.
pub fn any_peer_port() -> String {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    format!("127.{}.{middle}.{low}:0", 128 + high)
}

pub fn meshrow(verb: &str, dir: &Path, args: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args([verb, "--http=127.0.0.1:0", "--dir"]).arg(dir).args(args);
    if !args.contains(&"--peer") {
        command.args(["--peer", &any_peer_port()]);
    }
    command
}

impl Process {
    pub fn start(dir: &Path, args: &[&str]) -> Self {
        Self::of(meshrow("node", dir, args))
    }

    pub fn of(mut command: Command) -> Self {
        command.arg("--log-format=json");
        Self::spawn(command)
    }

    /// The node must log as JSON.
    pub fn spawn(mut command: Command) -> Self {
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map_while(Result::ok);
        let listening = lines.by_ref().find(|line| line.contains("listening")).unwrap();
        let log = std::thread::spawn(move || lines.inspect(|line| eprintln!("{line}")).collect());
        let listening: Value = listening.parse().unwrap();
        let http = Http::new(listening["http"].as_str().unwrap());
        let pg = listening["pg"].as_str().unwrap_or_default().into();
        Self {
            child,
            log: Some(log),
            http,
            pg,
            peer: listening["peer"].as_str().unwrap_or_default().into(),
        }
    }

    pub fn terminate(&mut self) -> std::process::ExitStatus {
        kill_process(self.pid(), Signal::TERM).unwrap();
        self.child.wait().unwrap()
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[track_caller]
fn fails_with(mut command: Command, words: &str) {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(words), "{message}");
}

#[test]
fn a_bare_node_founds_a_fleet_that_another_joins_by_name_with_its_secret() {
    let dir = tempfile::tempdir().unwrap();
    let first = Process::start(&dir.path().join("a"), &["--name=a", "--peer", "127.0.0.1:0"]);
    first.http.await_health();
    first.http.migrate(ITEMS).ok();
    first.http.write("INSERT INTO items VALUES (1, 0)").ok();

    let seed = format!("--seed={}", first.peer.replace("127.0.0.1", "localhost"));
    fails_with(meshrow("node", &dir.path().join("b"), &[&seed]), "secret");
    let wrong = Process::start(&dir.path().join("b"), &[&seed, "--secret=the wrong secret for it"]);
    eventually("it is told why", || wrong.http.get("/v1/health").body.contains("secret"));
    assert_eq!(wrong.http.query("", "SELECT 1").status, 503);
    drop(wrong);

    let secret = format!("--secret-file={}", dir.path().join("a/secret").display());
    let second = Process::start(&dir.path().join("b"), &["--name=b", &seed, &secret]);
    second.http.await_health();
    assert_eq!(second.http.count(), 1);
}

#[test]
fn an_empty_directory_with_a_secret_in_it_founds_no_fleet() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("secret"), "0123456789abcdef").unwrap();
    let node = Process::start(dir.path(), &[]);
    eventually("it asks for a seed", || node.http.get("/v1/health").body.contains("seed"));
    assert_eq!(node.http.migrate(ITEMS).status, 503);
}

#[test]
fn a_first_start_that_fails_leaves_the_founding_to_the_next() {
    let dir = tempfile::tempdir().unwrap();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let pg = format!("--pg={}", taken.local_addr().unwrap());
    fails_with(meshrow("node", dir.path(), &[&pg]), "cannot listen");
    Process::start(dir.path(), &[]).http.await_health();
}

#[test]
fn a_directory_is_founded_once_and_run_by_one_process() {
    let dir = tempfile::tempdir().unwrap();
    assert!(meshrow("init", dir.path(), &[]).output().unwrap().status.success());
    fails_with(meshrow("init", dir.path(), &[]), "already belongs to a fleet");
    let node = Process::start(dir.path(), &[]);
    node.http.await_health();
    fails_with(meshrow("node", dir.path(), &[]), "in use");
}

#[test]
fn a_signal_stops_the_node_cleanly_and_it_starts_again_with_its_data() {
    let dir = tempfile::tempdir().unwrap();
    for (rows, signal) in [Signal::TERM, Signal::INT, Signal::TERM].into_iter().enumerate() {
        let mut node = Process::start(dir.path(), &[]);
        node.http.await_health();
        node.http.migrate(&ITEMS.replace("TABLE", "TABLE IF NOT EXISTS")).ok();
        assert_eq!(node.http.count(), rows as u64);
        node.http.write(&format!("INSERT INTO items VALUES ({rows}, 0)")).ok();
        kill_process(node.pid(), signal).unwrap();
        assert!(node.child.wait().unwrap().success());
    }
}

#[test]
fn a_full_disk_acknowledges_nothing_keeps_reads_going_and_is_recovered_from() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), &[]);
    let http = &node.http;
    http.await_health();
    http.migrate(ITEMS).ok();
    http.write("INSERT INTO items VALUES (1, 'before')").ok();

    let limit_files = |bytes| {
        prlimit(Some(node.pid()), Resource::Fsize, Rlimit { current: bytes, maximum: None })
            .unwrap()
    };
    limit_files(Some(0));
    let reply = http.write_keyed("k", "", "INSERT INTO items VALUES (2, 'during')");
    assert!(matches!(reply.status, 500 | 503), "{reply:?}");
    eventually("health fails", || http.get("/v1/health").status == 503);
    http.write("INSERT INTO items VALUES (3, 'refused')").refused(503, "not_ready", "storage");
    assert_eq!(http.status()["state"], "read_only");
    assert_eq!(http.rows("SELECT value FROM items"), json!([["before"]]));
    let verified = http.get("/v1/verify");
    assert!(
        verified.json()["identical"] == false && verified.body.contains("checked"),
        "{verified:?}"
    );

    limit_files(None);
    http.await_health();
    http.write_keyed("k", "", "INSERT INTO items VALUES (2, 'during')").ok();
    assert_eq!(http.rows("SELECT value FROM items"), json!([["before"], ["during"]]));
}

#[test]
fn a_node_that_founded_its_own_fleet_by_mistake_says_so() {
    let dir = tempfile::tempdir().unwrap();
    let secret = "--secret=0123456789abcdef";
    for name in ["a", "b"] {
        assert!(meshrow("init", &dir.path().join(name), &[secret]).status().unwrap().success());
    }
    let first = Process::start(&dir.path().join("a"), &[secret]);
    let second = Process::start(&dir.path().join("b"), &[secret, "--seed", &first.peer]);
    for node in [&first, &second] {
        eventually("it warns", || {
            node.http.status()["warnings"].to_string().contains("another fleet")
        });
    }
}

#[test]
fn a_short_secret_is_refused_before_a_fleet_is_founded() {
    let dir = tempfile::tempdir().unwrap();
    for verb in ["init", "node"] {
        fails_with(meshrow(verb, dir.path(), &["--secret=hunter2"]), "at least 16 characters");
    }
    assert!(meshrow("init", dir.path(), &[]).status().unwrap().success());
}

#[test]
fn the_machines_time_zone_changes_no_result() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = meshrow("node", dir.path(), &[]);
    command.env("TZ", "JST-9");
    let node = Process::of(command);
    node.http.await_health();
    let times = "SELECT datetime(0, 'unixepoch', 'localtime'), time('12:00', 'utc')";
    assert_eq!(node.http.rows(times), json!([["1970-01-01 00:00:00", "12:00:00"]]));
}
