//! Leases: their requests, and who may write their rows.

mod apart;
mod beside;
mod command;
mod example;
mod expiry;
mod faults;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Http, Reply, TestFleet, eventually};

const INSTANCES: &str = "CREATE TABLE instances (service TEXT, address TEXT,
        lease TEXT REFERENCES meshrow_leases ON DELETE CASCADE, PRIMARY KEY (service, lease));
    CREATE VIEW healthy AS SELECT i.* FROM instances i JOIN meshrow_live_leases l ON l.id = i.lease";
const HEALTHY: &str = "SELECT service FROM healthy ORDER BY 1";
const STORED: &str = "SELECT service FROM instances ORDER BY 1";

fn fleet_with(nodes: usize, regions: usize, ddl: &str) -> TestFleet {
    let fleet = TestFleet::up(nodes, regions);
    let token = fleet.n(0).migrate(ddl).token();
    fleet.all().iter().for_each(|node| _ = node.rows_after(&token, "SELECT 1"));
    fleet
}

fn grant(node: &Http, ttl: u64) -> String {
    node.post("/v1/leases", json!({ "ttl": ttl })).ok()["id"].as_str().unwrap().into()
}

fn renew(node: &Http, id: &str) -> Reply {
    node.post(&format!("/v1/leases/{id}/renew"), "")
}

fn end(node: &Http, id: &str) -> Reply {
    Reply::of(node.agent.delete(format!("{}/v1/leases/{id}", node.url)).call())
}

fn insert(node: &Http, service: &str, id: &str) -> Reply {
    node.write(&format!("INSERT INTO instances VALUES ('{service}', 'here', '{id}')"))
}

fn names(names: &[&str]) -> Value {
    names.iter().map(|it| json!([it])).collect()
}

#[track_caller]
fn await_rows(nodes: &[Http], sql: &str, wanted: &[&str]) {
    for node in nodes {
        eventually(&format!("{} has {wanted:?}", node.url), || node.rows(sql) == names(wanted));
    }
}

/// A registered service that renews its lease until it is dropped, and must never be refused.
struct Agent {
    id: String,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Agent {
    fn start(node: &Http, service: &str, ttl: u64) -> Self {
        let (id, stop) = (grant(node, ttl), Arc::new(AtomicBool::new(false)));
        let (http, lease, stopped) = (node.clone(), id.clone(), stop.clone());
        let thread = thread::spawn(move || {
            while !stopped.load(Relaxed) {
                assert_ne!(renew(&http, &lease).status, 410, "a live agent's lease ended");
                thread::sleep(Duration::from_millis(100));
            }
        });
        insert(node, service, &id).ok();
        Self { id, stop, thread: Some(thread) }
    }

    /// It sends nothing more, though one renewal may still wait for a paused node.
    fn die(&self) {
        self.stop.store(true, Relaxed);
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        self.die();
        if !thread::panicking() {
            self.thread.take().unwrap().join().unwrap();
        }
    }
}

#[test]
fn rows_last_while_their_lease_is_renewed_and_renewals_write_nothing() {
    let fleet = fleet_with(3, 1, INSTANCES);
    let (all, node) = (fleet.all(), fleet.n(1));
    let (live, dying) = (Agent::start(&node, "live", 8), Agent::start(&node, "dying", 8));
    assert_eq!(node.rows(HEALTHY), names(&["dying", "live"]), "its own node shows it at once");
    await_rows(&all, HEALTHY, &["dying", "live"]);
    let id = dying.id.clone();
    drop(dying);
    await_rows(&all, STORED, &["live"]);
    renew(&node, &id).refused(410, "lease_gone", "Take a new one");
    insert(&node, "late", &id).refused(409, "constraint", "instances.lease must name a lease");
    assert_eq!(node.status()["leases"], 1);

    let leases = || node.get("/v1/history?table=meshrow_leases").ok();
    let before = leases();
    (0..50).for_each(|_| assert_eq!(renew(&node, &live.id).ok()["ttl"], 8));
    assert_eq!(leases(), before);

    let id = grant(&node, 60);
    insert(&node, "brief", &id).ok();
    let token = end(&node, &id).token();
    assert_eq!(fleet.n(2).rows_after(&token, STORED), names(&["live"]));
    assert_eq!(fleet.n(2).rows("SELECT id FROM meshrow_leases"), names(&[&live.id]));
    fleet.converge();
}

#[test]
fn only_the_holder_inserts_a_leases_rows_and_only_nodes_write_its_record() {
    let fleet = fleet_with(2, 1, INSTANCES);
    let (holder, other) = (fleet.n(0), fleet.n(1));
    let (agent, own) = (Agent::start(&holder, "a", 60), Agent::start(&other, "b", 60));
    let id = &agent.id;
    await_rows(&fleet.all(), HEALTHY, &["a", "b"]);
    renew(&other, id).refused(410, "lease_gone", "another node");
    end(&other, id).refused(410, "lease_gone", "another node");
    // The later tries go by key, without SQLite.
    for service in ["x", "y", "z"] {
        insert(&other, service, &own.id).ok();
        insert(&other, service, id).refused(409, "constraint", "FOREIGN KEY");
    }
    for sql in [
        "UPDATE instances SET service = 'moved' WHERE service = 'a'",
        &format!("UPDATE instances SET lease = '{id}' WHERE service = 'b'"),
        &format!("INSERT OR IGNORE INTO instances SELECT 'c', address, '{id}' FROM instances"),
        &format!("REPLACE INTO instances VALUES ('c', '', upper('{}') || 'A')", own.id),
        "INSERT INTO instances VALUES ('c', '', 'mine')",
    ] {
        other.write(sql).refused(409, "constraint", "FOREIGN KEY");
    }
    for sql in [
        "DELETE FROM meshrow_leases",
        "UPDATE meshrow_leases SET ttl = 2",
        "INSERT INTO meshrow_presence VALUES ('a', 'b')",
    ] {
        holder.write(sql).refused(400, "forbidden", "only nodes write");
    }
    other.write("UPDATE instances SET address = 'there' WHERE service = 'a'").ok();
    let deleted = other.write("DELETE FROM instances WHERE service = 'a'").token();
    other.post(&format!("/v1/undo/{deleted}"), "").refused(409, "constraint", "FOREIGN KEY");
    let deleted = other.write("DELETE FROM instances WHERE service = 'b'").token();
    other.post(&format!("/v1/undo/{deleted}"), "").ok();
    assert_eq!(other.rows(HEALTHY), names(&["b", "x", "y", "z"]));
    fleet.converge();
}

#[test]
fn a_mistaken_request_is_told_why() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.post("/v1/leases", r#"{"ttl":10}"#).refused(400, "bad_request", "no table has leases");
    node.migrate(INSTANCES).ok();
    for ttl in [0, 1, 61, 10_000] {
        node.post("/v1/leases", json!({ "ttl": ttl })).refused(400, "bad_request", "from 2 to 60");
    }
    for body in ["", "{}", r#"{"ttl":-5}"#, r#"{"ttl":2.5}"#, r#"{"ttl":"10s"}"#, r#"{"TTL":9}"#] {
        node.post("/v1/leases", body).refused(400, "bad_request", "whole seconds");
    }
    renew(&node, "nonsense").refused(410, "lease_gone", "has ended");
    let id = grant(&node, 60);
    end(&node, &id).ok();
    renew(&node, &id).refused(410, "lease_gone", "has ended");
}

#[test]
fn leases_follow_changes_of_the_schema() {
    let fleet = fleet_with(3, 1, INSTANCES);
    let node = fleet.n(2);
    let agent = Agent::start(&node, "a", 60);
    let second = "CREATE TABLE \"odd name\" (\"the lease\" TEXT PRIMARY KEY
        REFERENCES meshrow_leases ON DELETE CASCADE)";
    let token =
        fleet.n(0).migrate(&format!("{second}; ALTER TABLE instances RENAME lease TO l")).token();
    node.write_with(
        &format!("after={token}"),
        &format!("INSERT INTO \"odd name\" VALUES ('{}')", agent.id),
    )
    .ok();
    let id = agent.id.clone();
    drop(agent);
    end(&node, &id).ok();
    assert_eq!(
        node.rows("SELECT 1 FROM instances UNION ALL SELECT 1 FROM \"odd name\""),
        json!([])
    );

    let id = grant(&node, 60);
    let dropped = "DROP VIEW healthy; DROP TABLE instances; DROP TABLE \"odd name\";
        DROP VIEW meshrow_live_leases; DROP TABLE meshrow_leases; DROP TABLE meshrow_presence";
    node.migrate(&format!("{dropped}; {INSTANCES}")).ok();
    eventually("the lease has gone with its table", || renew(&node, &id).status == 410);
    let _agent = Agent::start(&node, "b", 60);
    await_rows(&[node], HEALTHY, &["b"]);
    fleet.converge();
}
