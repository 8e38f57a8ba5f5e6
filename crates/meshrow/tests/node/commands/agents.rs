//! `meshrow lease run`, while its node is away or refuses it.

use rustix::process::Signal;
use serde_json::json;

use super::{Desk, Running};
use crate::grants::{As, node_with_tokens};
use crate::harness::{TestFleet, eventually};
use crate::process::Process;

const TABLE: &str = "CREATE TABLE instances (service TEXT, \
    lease TEXT REFERENCES meshrow_leases ON DELETE CASCADE, PRIMARY KEY (service, lease))";
const COUNT: &str = "SELECT count(*) FROM instances";
const REGISTER: &str = "--register=INSERT INTO instances VALUES ('shop', ?)";
/// It ends with its folder, so that no test leaves it behind.
const SERVICE: [&str; 4] = ["--", "sh", "-c", "while [ -e log ]; do sleep 0.2; done"];

fn node() -> TestFleet {
    let fleet = TestFleet::up(1, 1);
    fleet.n(0).migrate(TABLE).ok();
    fleet
}

fn words<'a>(flags: &[&'a str]) -> Vec<&'a str> {
    [&["lease", "run", "--ttl=60"], flags, &SERVICE].concat()
}

#[test]
fn an_agent_waits_for_its_node_and_ends_a_lease_whose_check_failed_while_that_was_away() {
    let fleet = node();
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    let leases = || node.rows("SELECT lease FROM instances");
    fleet.kill("n0").unwrap();
    let _agent = desk.start(&words(&[REGISTER, "--check=test ! -e sick"]));
    desk.await_words("log", "cannot reach");
    fleet.start("n0").unwrap();
    node.await_health();
    eventually("it is registered", || leases() != json!([]));

    let first = leases();
    fleet.kill("n0").unwrap();
    desk.put("sick", "");
    desk.await_words("log", "end the lease");
    std::fs::remove_file(desk.path("sick")).unwrap();
    fleet.start("n0").unwrap();
    node.await_health();
    eventually("it is registered again", || ![&first, &json!([])].contains(&&leases()));
    assert_eq!(node.rows(COUNT), json!([[1]]));
}

#[test]
fn a_registration_that_is_refused_for_now_keeps_its_lease() {
    let (node, _dir) = node_with_tokens();
    let (ops, desk) = (As(&node.http, "ops"), Desk::at(&node.http));
    ops.post("/v1/migrations?timeout=60", json!([TABLE])).ok();
    // That token may write one row a second, and a lease counts as one.
    let words = words(&[REGISTER, "--check=true", "--access-token=slow-0123456789abcdef"]);
    let _agents = [(); 4].map(|()| desk.start(&words));
    eventually("all are registered", || ops.query(COUNT).rows() == json!([[4]]));
    assert!(!desk.read("log").contains("will be registered again"));
}

#[test]
fn a_check_that_takes_too_long_and_a_command_that_is_stopped_leave_nothing_running() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    let check = "--check=mkdir once || exit 0; flock checking sleep 200; true";
    let script = "flock serving sleep 200; true";
    let mut agent =
        desk.start(&["lease", "run", "--ttl=3", REGISTER, check, "--", "sh", "-c", script]);
    eventually("it is registered", || fleet.n(0).rows(COUNT) == json!([[1]]));
    assert!(!desk.is_locked("checking") && desk.is_locked("serving"));
    agent.signal(Signal::TERM);
    assert_eq!(agent.status(), 128 + 15);
    assert!(!desk.is_locked("serving"));
}

#[test]
fn an_agent_says_that_it_cannot_renew_and_reads_a_renewed_certificate() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name).display().to_string();
    let start = |address: &str| {
        let pair = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        std::fs::write(path("cert"), pair.cert.pem()).unwrap();
        std::fs::write(path("key"), pair.signing_key.serialize_pem()).unwrap();
        let mut node = std::process::Command::new(crate::harness::BINARY);
        node.args([
            "node",
            "--dir",
            &path("node"),
            "--tls-cert",
            &path("cert"),
            "--tls-key",
            &path("key"),
        ]);
        node.args(["--http", address, "--peer", &crate::process::any_peer_port()]);
        Process::of(node)
    };
    let mut node = start("127.0.0.1:0");
    let desk = Desk::at(&node.http);
    let run = |words: &[&str]| {
        Running(desk.command(&[], words).env("SSL_CERT_FILE", path("cert")).spawn().unwrap())
    };
    eventually("there is a table", || run(&["exec", TABLE]).status() == 0);
    let mut agent = run(&[&["lease", "run", "--ttl=6", REGISTER][..], &SERVICE].concat());
    let has_rows = |count: &str| {
        run(&["query", &format!("SELECT json(iif(({COUNT}) = {count}, 1, 'no'))")]).status() == 0
    };
    eventually("it is registered", || has_rows("1"));
    node.terminate();
    desk.await_words("log", "cannot renew");
    let _node = start(desk.url.trim_start_matches("https://").trim_end_matches('/'));
    eventually("the node answers", || has_rows("1"));
    agent.signal(Signal::TERM);
    agent.status();
    assert!(!desk.read("log").contains("only by its TTL") && has_rows("0"));
}
