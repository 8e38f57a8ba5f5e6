//! A stop exits with 0 only when nothing would be lost with the node's directory.

use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::time::Instant;

use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::{Value, json};

use crate::acknowledgements::processes;
use crate::harness::{TestFleet, eventually};
use crate::process::Process;

const INSERT: &str = "INSERT INTO items VALUES (1, 0)";

#[track_caller]
fn assert_warns_of_loss(mut node: Process) {
    assert_eq!(node.terminate().code(), Some(1));
    assert!(node.log.take().unwrap().join().unwrap().contains("no peer confirmed"));
}

/// Statements that are each too quick to be moved off the writer, so that all run in its batch.
fn bulk(first: i64, statements: i64) -> Value {
    let sql = "WITH RECURSIVE n(i) AS (SELECT ?1 + 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?1 + 200) \
               INSERT INTO items SELECT i, (WITH RECURSIVE m(j) AS (SELECT i UNION ALL \
               SELECT j + 1 FROM m WHERE j < i + 20) SELECT sum(j) FROM m) FROM n";
    (0..statements).map(|at| json!([sql, [first + 200 * at]])).collect()
}

#[test]
fn a_write_that_outlasts_the_clients_time_is_handed_over_before_it_counts() {
    let dir = tempfile::tempdir().unwrap();
    let (mut nodes, _) = processes(dir.path(), &[&[], &[]]);
    let (http, began) = (nodes[1].http.clone(), Instant::now());
    http.post("/v1/transactions", bulk(-1_000_000, 250)).ok();
    // It should take about twice the 5 s for which a stopping node waits for its clients.
    let statements = ((2500.0 / began.elapsed().as_secs_f64()) as i64).min(9000);
    let client = http.clone();
    let writing = std::thread::spawn(move || client.post("/v1/transactions", bulk(0, statements)));
    let wal = dir.path().join("p1/data.db-wal");
    let size = || std::fs::metadata(&wal).map_or(0, |it| it.len());
    let (before, sent) = (size(), Instant::now());
    eventually("the write has begun", || size() > before || sent.elapsed().as_secs() >= 1);
    if nodes[1].terminate().success() && writing.join().unwrap().status == 200 {
        assert_eq!(nodes[0].http.count(), 200 * (250 + statements as u64));
    }
}

#[test]
fn the_last_holder_of_another_nodes_write_says_so() {
    let dir = tempfile::tempdir().unwrap();
    let (mut nodes, _) = processes(dir.path(), &[&[], &[], &[]]);
    drop(nodes.pop());
    nodes[0].http.write(INSERT).ok();
    assert!(nodes[0].terminate().success());
    assert_warns_of_loss(nodes.remove(1));
}

#[test]
fn the_last_holder_of_a_schema_change_says_so() {
    let dir = tempfile::tempdir().unwrap();
    let (mut nodes, _) = processes(dir.path(), &[&[], &[], &[]]);
    eventually("all vote", || nodes[0].http.members().iter().all(|it| it["voter"] == true));
    drop(nodes.pop());
    nodes[0].http.migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").ok();
    assert!(nodes.pop().unwrap().terminate().success());
    assert_warns_of_loss(nodes.remove(0));
}

#[test]
fn a_node_that_has_yet_to_read_its_writes_does_not_take_them_for_shared() {
    let dir = tempfile::tempdir().unwrap();
    let (mut nodes, shared) = processes(dir.path(), &[&[], &[]]);
    drop(nodes.remove(0));
    nodes[0].http.write(INSERT).ok();
    assert_warns_of_loss(nodes.remove(0));
    let (home, args) = (dir.path().join("p1"), Vec::from_iter(shared.iter().map(String::as_str)));
    assert_warns_of_loss(Process::start(&home, &args));

    let size = std::fs::metadata(home.join("data.db")).unwrap().len();
    std::fs::write(home.join("data.db"), vec![0; size as usize]).unwrap();
    let node = Process::start(&home, &args);
    eventually("it has looked", || !node.http.get("/v1/health").body.contains("opening"));
    assert_warns_of_loss(node);
}

#[test]
fn a_node_with_stranded_writes_cannot_be_spared_until_they_are_dealt_with() {
    let fleet = TestFleet::up(3, 1);
    fleet.partition("n2").unwrap();
    fleet.n(2).write(INSERT).ok();
    fleet.n(0).post("/v1/members/n2/retire?force=true", "").ok();
    fleet.heal().unwrap();
    eventually("it is stranded", || fleet.n(2).status()["stranded"] == 1);
    fleet.n(2).await_health();
    assert_eq!(fleet.stop("n2").unwrap().clean_stops, 0);
    fleet.start("n2").unwrap();
    fleet.n(2).post("/v1/stranded/discard", "").ok();
    assert_eq!(fleet.stop("n2").unwrap().clean_stops, 1);
}

#[test]
fn signals_that_ask_for_a_reload_leave_the_node_running() {
    let dir = tempfile::tempdir().unwrap();
    let mut node = Process::start(dir.path(), &[]);
    node.http.await_health();
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        kill_process(node.pid(), signal).unwrap();
        node.http.get("/v1/health").ok();
    }
    assert!(node.terminate().success());
}

/// Three nodes, whose one row a seal covers.
fn sealed_processes(dir: &Path) -> Vec<Process> {
    let (nodes, _) = processes(dir, &[&[], &[], &[]]);
    nodes[0].http.write("INSERT INTO items VALUES (1, 0), (2, 0)").ok();
    nodes[0].http.write("DELETE FROM items WHERE id = 2").ok();
    eventually("the delete is pruned", || nodes[0].http.status()["markers"] == 0);
    nodes
}

/// Stops all but the first node, and deletes their directories.
fn delete_peers(dir: &Path, nodes: &mut Vec<Process>) {
    while nodes.len() > 1 {
        assert!(nodes.pop().unwrap().terminate().success());
        std::fs::remove_dir_all(dir.join(format!("p{}", nodes.len()))).unwrap();
    }
}

#[test]
fn a_node_whose_storage_has_failed_takes_no_seal_for_proof() {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes = sealed_processes(dir.path());
    delete_peers(dir.path(), &mut nodes);
    let node = &mut nodes[0];
    prlimit(Some(node.pid()), Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    assert_ne!(node.http.write("DELETE FROM items").status, 200);
    eventually("it has failed", || node.http.get("/v1/health").body.contains("storage"));
    assert_eq!(node.terminate().code(), Some(1));
}

#[test]
fn the_last_node_has_its_own_exit_status_since_stopped_peers_may_have_been_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes = sealed_processes(dir.path());
    delete_peers(dir.path(), &mut nodes);
    assert_eq!(nodes[0].terminate().code(), Some(3), "only its directory has the row");
}

#[test]
fn a_second_signal_counts_though_clients_still_have_their_time() {
    let dir = tempfile::tempdir().unwrap();
    let (mut nodes, _) = processes(dir.path(), &[&[], &[]]);
    drop(nodes.pop());
    let mut node = nodes.remove(0);
    let mut client = TcpStream::connect(node.http.url.trim_start_matches("http://")).unwrap();
    let unfinished = "POST /v1/queries HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n";
    client.write_all(unfinished.as_bytes()).unwrap();
    node.http.write(INSERT).ok();
    kill_process(node.pid(), Signal::TERM).unwrap();
    eventually("it is stopping", || node.http.get("/v1/health").status != 200);
    assert_eq!(node.terminate().code(), Some(1));
    assert!(node.log.take().unwrap().join().unwrap().contains("second signal"));
}
