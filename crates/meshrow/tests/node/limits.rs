//! Large and slow requests, and too many of them.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;

use serde_json::json;

use crate::harness::{Http, TestFleet, eventually, numbers};

fn endless() -> String {
    format!("{} SELECT max(i) FROM n", numbers(i64::MAX as u64))
}

/// Sends a request that claims a body of `length` bytes, and leaves the connection open.
fn begin(node: &Http, path: &str, length: usize, body: &str) -> TcpStream {
    let mut stream = TcpStream::connect(node.url.trim_start_matches("http://")).unwrap();
    let head =
        format!("POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n\r\n");
    stream.write_all((head + body).as_bytes()).unwrap();
    stream
}

fn send(node: &Http, path: &str, body: serde_json::Value) -> TcpStream {
    let body = body.to_string();
    begin(node, path, body.len(), &body)
}

fn status_of(stream: &mut TcpStream) -> String {
    let mut line = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line[9..]).into()
}

#[test]
fn a_large_transaction_appears_whole_on_every_node() {
    let fleet = TestFleet::up(3, 2);
    let nodes = fleet.all();
    let insert = format!("{} INSERT INTO items SELECT i, randomblob(40) FROM n", numbers(300_000));
    thread::scope(|scope| {
        for node in &nodes {
            scope.spawn(move || {
                eventually("the rows arrive", || {
                    let count = node.count();
                    assert!(count == 0 || count == 300_000, "saw {count} rows");
                    count > 0
                });
            });
        }
        assert_eq!(nodes[0].write(&insert).ok()["results"][0]["rows_affected"], 300_000);
    });
    fleet.converge();
}

#[test]
fn a_request_of_many_statements_is_taken_and_an_oversized_one_refused_at_once() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let inserts =
        (0..50_000).map(|id| json!(["INSERT INTO items VALUES (?, ?)", [id, "x".repeat(60)]]));
    node.post("/v1/transactions", json!(inserts.collect::<Vec<_>>())).ok();
    assert_eq!(node.count(), 50_000);

    assert_eq!(status_of(&mut begin(&node, "/v1/transactions", 257 << 20, "[")), "413");
    node.query("", &" ".repeat(17 << 20)).refused(413, "too_large", "16 MiB");
    node.write("UPDATE items SET value = zeroblob(100000000)").refused(413, "too_large", "limit");
}

#[test]
fn statements_stop_at_their_time_limit_and_leave_no_trace() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.query("timeout=0.2", &endless()).refused(408, "timeout", "time");
    let statements = json!(["INSERT INTO items VALUES (1, 0)", endless()]);
    node.post("/v1/transactions?timeout=0.2", statements).refused(408, "timeout", "time");
    assert_eq!(node.count(), 0);
}

#[test]
fn slow_queries_and_stalled_clients_hold_up_no_quick_request() {
    let fleet = TestFleet::up_with(1, 1, &["--client-threads=1"]);
    let node = fleet.n(0);
    let large = format!("{} SELECT i, hex(zeroblob(100)) FROM n", numbers(100_000));
    let mut unread = send(&node, "/v1/queries", json!(large));
    assert_eq!(status_of(&mut unread), "200");
    let _unsent = begin(&node, "/v1/transactions", 1000, "[");
    let slow = [(); 3].map(|()| send(&node, "/v1/queries?timeout=0", json!(endless())));

    for id in 1..=20 {
        node.write(&format!("INSERT INTO items VALUES ({id}, 0)")).ok();
        assert_eq!(node.count(), id);
    }

    drop(slow);
    let cpu = || node.status()["counters"]["cpu_micros"].as_u64().unwrap();
    eventually("the abandoned queries stop", || {
        let before = cpu();
        thread::sleep(std::time::Duration::from_millis(500));
        cpu() - before < 25_000
    });
}

#[test]
fn a_client_that_never_reads_its_result_does_not_grow_the_wal() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(100_000))).ok();
    let mut unread = send(&node, "/v1/queries", json!("SELECT *, hex(zeroblob(200)) FROM items"));
    assert_eq!(status_of(&mut unread), "200");
    for _ in 0..800 {
        node.write("REPLACE INTO items VALUES (1, randomblob(500000))").ok();
    }
    let wal = format!("{}-wal", node.status()["db_path"].as_str().unwrap());
    assert!(std::fs::metadata(wal).unwrap().len() < 300_000_000, "400 MB were written");
}

#[test]
fn a_node_whose_writer_is_behind_refuses_with_a_retry_hint_and_writes_nothing() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let mut blocker = send(&node, "/v1/transactions?timeout=20", json!([endless()]));
    // Two of these are more than the writer's queue holds.
    let insert =
        |id: u64| json!([["INSERT INTO items VALUES (?, length(?))", [id, "x".repeat(40 << 20)]]]);
    let replies = thread::scope(|scope| {
        let node = &node;
        let writers =
            [1, 2, 3].map(|id| scope.spawn(move || node.post("/v1/transactions", insert(id))));
        writers.map(|writer| writer.join().unwrap())
    });
    assert_eq!(status_of(&mut blocker), "408");
    let refused: Vec<_> = replies.iter().filter(|reply| reply.status != 200).collect();
    assert!(!refused.is_empty());
    for reply in &refused {
        reply.refused(429, "overloaded", "nothing was written");
    }
    assert_eq!(node.count(), 3 - refused.len() as u64);
    node.post("/v1/transactions", insert(4)).ok();
}

#[test]
fn a_slow_write_holds_up_no_peers_write_and_loses_no_local_one() {
    let fleet = TestFleet::up(2, 1);
    let (node, peer) = (fleet.n(0), fleet.n(1));
    let mut endless = send(&node, "/v1/transactions", json!([endless()]));
    for id in 1..=20 {
        let token = peer.write(&format!("INSERT INTO items VALUES ({id}, 0)")).token();
        assert_eq!(node.rows_after(&token, "SELECT count(*) FROM items"), json!([[id]]));
    }
    endless.set_nonblocking(true).unwrap();
    let still_running = endless.read(&mut [0]).unwrap_err();
    assert_eq!(still_running.kind(), std::io::ErrorKind::WouldBlock);
    drop(endless);

    let slow_one = format!("({} SELECT min(i) FROM n)", numbers(300_000));
    thread::scope(|scope| {
        for one in [&slow_one, &slow_one, "1", "1"] {
            let (node, bump) = (&node, format!("UPDATE items SET value = value + {one}"));
            scope.spawn(move || (0..5).for_each(|_| drop(node.write(&bump).ok())));
        }
    });
    fleet.converge();
    assert_eq!(peer.rows("SELECT DISTINCT value FROM items"), json!([[20]]));
}

#[test]
fn one_function_call_that_takes_hours_neither_outlasts_its_time_limit_nor_stops_the_node() {
    let fleet = TestFleet::up_with(1, 1, &["--client-threads=1"]);
    let node = fleet.n(0);
    let like =
        |n| format!("SELECT hex(zeroblob({n})) LIKE '%' || hex(zeroblob({n} / 1000)) || 'x'");
    // These make the query known as a quick one.
    (0..3).for_each(|_| assert_eq!(node.rows(&like(1)), json!([[0]])));
    node.query("timeout=0.2", &like(20_000_000)).refused(408, "timeout", "time");
    let insert = |n| format!("INSERT INTO items VALUES (1, ({}))", like(n));
    node.write_with("timeout=0.2", &insert(20_000_000)).refused(408, "timeout", "time");
    node.write(&insert(10_000)).ok();
    assert_eq!(node.count(), 1);
}
