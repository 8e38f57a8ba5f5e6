//! Crowds of clients that stop halfway through a reply, or through their own data.

use std::io::{BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use futures_util::{SinkExt, TryStreamExt};
use serde_json::json;

use crate::budgets::{socket, table_of_a_megabyte_and_a_half};
use crate::confined::Confined;
use crate::crowds::{PREFACE, frame};
use crate::harness::{eventually, numbers};

/// A connection of HTTP/2 that takes the first 1,024 bytes of each reply.
struct Stalled {
    socket: BufReader<TcpStream>,
    streams: u32,
}

impl Stalled {
    fn on(node: &Confined) -> Self {
        let (mut socket, window) = (socket(&node.url), frame(4, 0, 0, &[0, 4, 0, 0, 4, 0]));
        socket.write_all(&[PREFACE, &window, &frame(8, 0, 0, &[64, 0, 0, 0])].concat()).unwrap();
        socket.set_nodelay(true).unwrap();
        Self { socket: BufReader::new(socket), streams: 0 }
    }

    /// Sends a request so many times at once, and says how many got the status 200.
    fn ask(&mut self, count: usize, path: &str, body: &str) -> usize {
        let method = if body.is_empty() { "GET" } else { "POST" };
        let names = [":method", ":scheme", ":authority", ":path", "idempotency-key"];
        let sized = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
        let fields = names.into_iter().zip([method, "http", "localhost", path, "k"]);
        let head = Vec::from_iter(fields.flat_map(|(a, b)| [vec![0], sized(a), sized(b)].concat()));
        for _ in 0..count {
            let id = 1 + 2 * self.streams;
            let request = [frame(1, 4, id, &head), frame(0, 1, id, body.as_bytes())].concat();
            self.socket.get_mut().write_all(&request).unwrap();
            self.streams += 1;
        }
        let frames = std::iter::repeat_with(|| {
            let mut head = [0; 9];
            self.socket.read_exact(&mut head).unwrap();
            let mut payload = vec![0; u16::from_be_bytes([head[1], head[2]]).into()];
            self.socket.read_exact(&mut payload).unwrap();
            (head[3], payload)
        });
        frames.filter(|it| it.0 == 1).take(count).filter(|it| it.1[0] == 0x88).count()
    }
}

/// A new session is among the first things that a node refuses.
async fn assert_has_room(node: &Confined) {
    node.assert_serves();
    node.connect().await.unwrap().batch_execute("SELECT 1").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_stalled_listeners_share_a_large_step() {
    let node = Confined::start();
    let mut client = Stalled::on(&node);
    for _ in 0..60 {
        assert_eq!(client.ask(100, "/v1/subscriptions", r#""SELECT * FROM items""#), 100);
    }
    table_of_a_megabyte_and_a_half(&node);
    // Most of these bytes are the step's.
    std::io::copy(&mut client.socket.by_ref().take(6000 * 700), &mut std::io::sink()).unwrap();
    assert_has_room(&node).await;
    drop(client);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn long_replies_that_nobody_reads_leave_room_on_every_route() {
    let rows = r#""SELECT * FROM items LIMIT 60""#;
    for (path, body) in [("/v1/queries", rows), ("/v1/subscriptions", rows), ("/v1/schema", "")] {
        let node = Confined::start();
        table_of_a_megabyte_and_a_half(&node);
        for table in 0..if body.is_empty() { 15 } else { 0 } {
            let text = "x".repeat(60_000);
            node.migrate(&format!("CREATE TABLE t{table} (id PRIMARY KEY, v DEFAULT '{text}')"))
                .ok();
        }
        let mut client = Stalled::on(&node);
        assert!((0..330).all(|_| client.ask(1, path, body) == 1), "{path}");
        assert_has_room(&node).await;
        assert_eq!(node.rows("SELECT * FROM items WHERE id > 0")[99][1], "0".repeat(15_000));
        drop(client);
        node.assert_unharmed();
    }
}

#[test]
fn a_connection_with_many_short_replies_unread_is_refused_before_others_are() {
    let node = Confined::start();
    table_of_a_megabyte_and_a_half(&node);
    let mut client = Stalled::on(&node);
    assert!(
        (0..640).any(|_| client.ask(25, "/v1/queries", r#""SELECT * FROM items LIMIT 2""#) == 0)
    );
    node.assert_serves();
    drop(client);
    node.assert_unharmed();
}

/// Large work is the very first thing that a node refuses.
#[track_caller]
fn assert_takes_large_work(node: &Confined) {
    let reply = node.query("", "SELECT length(randomblob(8000000))");
    assert_ne!(reply.status, 429, "large work is refused: {}", reply.body);
    assert_eq!(reply.rows()[0][0], 8_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn many_connections_with_a_few_short_replies_unread_leave_room() {
    let read = r#""SELECT * FROM items WHERE id IN (1, 2)""#;
    let write = r#"["UPDATE items SET value = value WHERE id IN (1, 2) RETURNING *"]"#;
    for (path, body) in [("/v1/queries", read), ("/v1/transactions", write)] {
        let node = Confined::start();
        table_of_a_megabyte_and_a_half(&node);
        let stalled = Vec::from_iter((0..300).map(|_| {
            let mut client = Stalled::on(&node);
            let answered: usize = (0..30).map(|_| client.ask(1, path, body)).sum();
            assert!(answered > 0, "{path} is refused on a new connection");
            client
        }));
        assert_has_room(&node).await;
        assert_takes_large_work(&node);
        drop(stalled);
        node.assert_unharmed();
    }
}

/// So many connections take all the short replies that they can get. Another then has 16 in flight.
fn read_beside_stalled(connections: usize) {
    let (node, read) = (Confined::start(), r#""SELECT * FROM items WHERE id IN (1, 2)""#);
    table_of_a_megabyte_and_a_half(&node);
    let _stalled = Vec::from_iter((0..connections).map(|_| {
        let mut client = Stalled::on(&node);
        assert!((0..4000).any(|_| client.ask(1, "/v1/queries", read) == 0));
        client
    }));
    let mut client = Stalled::on(&node);
    assert!((0..16).all(|_| client.ask(1, "/v1/queries", read) == 1), "a read is refused");
}

#[test]
fn one_stalled_connection_leaves_others_room_for_short_replies() {
    read_beside_stalled(1);
}

#[test]
#[should_panic = "a read is refused"]
fn known_issue_that_several_stalled_connections_leave_others_few_replies_in_flight() {
    read_beside_stalled(8);
}

/// In each round, a new listener of each subscription stalls in a step of about this size.
fn stall_in_steps(node: &Confined, rounds: usize, subscriptions: usize, bytes: usize) -> Stalled {
    let mut client = Stalled::on(node);
    for round in 0..rounds {
        for number in 0..subscriptions {
            let sql = json!(format!("SELECT *, {number}, hex(zeroblob({})) FROM items", bytes / 2));
            assert_eq!(client.ask(1, "/v1/subscriptions?skip_rows=true", &sql.to_string()), 1);
        }
        node.write(&format!("REPLACE INTO items VALUES (1, {round})")).ok();
        if round % 5 == 0 {
            assert_takes_large_work(node);
        }
    }
    client
}

#[tokio::test(flavor = "multi_thread")]
async fn listeners_that_stall_in_different_long_steps_leave_room() {
    let node = Confined::start();
    let client = stall_in_steps(&node, 66, 5, 900_000);
    assert_has_room(&node).await;
    drop(client);
    node.assert_unharmed();
}

#[test]
#[should_panic = "large work is refused"]
fn known_issue_that_thousands_of_listeners_that_stall_in_different_short_steps_fill_the_heap() {
    stall_in_steps(&Confined::start(), 400, 25, 32_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_repeats_of_a_keyed_write_stay_within_the_budget() {
    let node = Confined::start();
    node.write(&format!("{} INSERT INTO items SELECT i, hex(zeroblob(7500)) FROM n", numbers(200)))
        .ok();
    let (mut client, body) =
        (Stalled::on(&node), r#"["UPDATE items SET value = value RETURNING *"]"#);
    assert_eq!(client.ask(1, "/v1/transactions", body), 1);
    assert!(client.ask(200, "/v1/transactions", body) > 0);
    assert_has_room(&node).await;
    assert_eq!(client.ask(1, "/v1/transactions", body), 1);
    drop(client);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_consumers_of_the_feed_keep_no_copies_of_a_transaction_in_memory() {
    let node = Confined::start();
    let mebibytes = || {
        let status = format!("/proc/{}/status", node.process.child.id());
        let status = std::fs::read_to_string(status).unwrap();
        let mut words = status.split_once("RssAnon:").unwrap().1.split_whitespace();
        words.next().unwrap().parse::<u64>().unwrap() >> 10
    };
    let mut client = Stalled::on(&node);
    assert_eq!(client.ask(128, "/v1/changes", ""), 128);
    node.write(&format!("{} INSERT INTO items SELECT i, randomblob(10000) FROM n", numbers(100)))
        .ok();
    std::io::copy(&mut client.socket.by_ref().take(128 * 800), &mut std::io::sink()).unwrap();
    // With the least budget, feeds wait from there on.
    eventually("the node has under 128 MiB", || mebibytes() < 128);
    drop(client);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn exports_that_stall_in_a_long_row_stay_within_the_budget() {
    let node = Confined::start();
    node.write("INSERT INTO items VALUES (1, printf('%.*c', 8000000, char(9)))").ok();
    let stalled = Vec::from_iter((0..24).map(|_| {
        let mut client = socket(&node.process.pg.to_string());
        client.write_all(b"\0\0\0\x11\0\x03\0\0user\0me\0\0").unwrap();
        let mut skip_to = |kind: u8, then: &[u8]| loop {
            let mut head = [0; 5];
            client.read_exact(&mut head).unwrap();
            assert_ne!(head[0], b'E', "an export was refused");
            let length = u32::from_be_bytes(head[1..].try_into().unwrap()).min(1000);
            client.read_exact(&mut vec![0; length as usize - 4]).unwrap();
            if head[0] == kind {
                break client.write_all(then).unwrap();
            }
        };
        skip_to(b'Z', b"Q\0\0\0\x19COPY items TO STDOUT\0");
        skip_to(b'd', b"");
        client
    }));
    assert_has_room(&node).await;
    drop(stalled);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_row_is_exported_as_one_message_in_every_format() {
    let (node, long) = (Confined::start(), |text: &str| text.repeat(300_000));
    let value = format!("\u{feff}{}", long("a\t\"é"));
    node.post("/v1/transactions", json!([["INSERT INTO items VALUES (1, ?)", [value]]])).ok();
    let client = node.connect().await.unwrap();
    let (head, length) = (b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02", value.len() as u32);
    for (format, row) in [
        ("text", format!("\\357\\273\\277{}\t\\N\n", long("a\\t\"é")).into_bytes()),
        ("csv", format!("\"\u{feff}{}\",\n", long("a\t\"\"é")).into_bytes()),
        ("binary", [&head[..], &length.to_be_bytes(), value.as_bytes(), &[0xff; 4]].concat()),
    ] {
        let sql = format!("COPY (SELECT value::text, NULL FROM items) TO STDOUT (FORMAT {format})");
        let data: Vec<_> = client.copy_out(&sql).await.unwrap().try_collect().await.unwrap();
        assert!(data[0] == row, "{format}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn imports_that_pause_leave_room() {
    let (node, mut paused) = (Confined::start(), Vec::new());
    let data = bytes::Bytes::from(format!("1\t{}\n", "x".repeat(900_000)));
    for _ in 0..330 {
        let client = node.connect().await.unwrap();
        let mut sink = Box::pin(client.copy_in("COPY items FROM STDIN").await.unwrap());
        for piece in data.chunks(8192) {
            sink.send(data.slice_ref(piece)).await.unwrap();
        }
        paused.push((client, sink));
    }
    assert_has_room(&node).await;
    assert_eq!(paused[329].1.as_mut().finish().await.unwrap(), 1);
    assert_eq!(node.rows("SELECT length(value) FROM items WHERE id = 1")[0][0], 900_000);
    drop(paused);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_binary_fetch_of_a_long_row_needs_room_and_loses_no_row_if_it_is_refused() {
    let node = Confined::start();
    let client = node.connect().await.unwrap();
    let long = format!("replace('{}', 'x', '{}')", "x".repeat(8000), "y".repeat(1000));
    client.batch_execute(&format!("DECLARE c CURSOR WITH HOLD FOR SELECT {long}")).await.unwrap();
    // Each of these keeps 8 MB, until half of the budget is taken.
    let savepoints = "SET lock_timeout = 1; SAVEPOINT a;".repeat(1000);
    let savepoints = format!("SET search_path = '{}'; BEGIN; {savepoints}", "x".repeat(8000));
    let mut open = Vec::new();
    while let Ok(other) = node.connect().await
        && other.batch_execute(&savepoints).await.is_ok()
    {
        open.push(other);
    }
    let refusal = client.query("FETCH c", &[]).await.map(drop).unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "53000");
    drop(open);
    let fetch = async {
        loop {
            match client.query_one("FETCH c", &[]).await {
                Err(error) if error.code() == refusal.code() => {}
                outcome => break outcome.unwrap(),
            }
        }
    };
    let row = tokio::time::timeout(Duration::from_secs(60), fetch).await.expect("there is no room");
    assert_eq!(row.get::<_, &str>(0).len(), 8_000_000);
}
