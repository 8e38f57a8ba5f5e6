//! Memory that clients take outside SQLite: in functions, sessions, streams and the allocator.

use std::io::{Read, Write};
use std::net::TcpStream;

use futures_util::future::{join_all, try_join_all};

use crate::budgets::socket;
use crate::confined::Confined;
use crate::harness::eventually;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The head of a request for health, in HPACK.
const HEALTH: &[u8] = b"\x82\x86\x04\x0a/v1/health\x01\x09localhost";

/// Sends 16,000 requests and grants no window for replies. It returns once the node has read them
/// all, or has closed the connection.
fn flood(node: &Confined, head: &[u8]) -> TcpStream {
    let mut all = [PREFACE, &frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]), &frame(4, 1, 0, &[])].concat();
    all.extend((0..16_000).flat_map(|at| frame(1, 5, 1 + 2 * at, head)));
    all.extend(frame(6, 0, 0, b"all read"));
    let client = socket(&node.url);
    std::thread::scope(|scope| {
        scope.spawn(|| (&client).write_all(&all));
        let (mut heard, mut part) = (Vec::<u8>::new(), [0; 4096]);
        while let Ok(count @ 1..) = (&client).read(&mut part) {
            heard.drain(..heard.len().saturating_sub(8));
            heard.extend(&part[..count]);
            if heard.windows(8).any(|it| it == b"all read") {
                break;
            }
        }
    });
    client
}

#[test]
fn connections_that_take_none_of_their_replies_are_closed() {
    let node = Confined::start();
    let _held: Vec<_> = (0..40).map(|_| flood(&node, HEALTH)).collect();
    node.assert_unharmed();
}

#[test]
fn heads_that_unpack_to_many_times_their_size_are_read_a_few_at_a_time() {
    let node = Confined::start();
    // Each of these bytes stands for a whole header.
    let head = [HEALTH, &[0x90; 250]].concat();
    std::thread::scope(|scope| (0..16).for_each(|_| _ = scope.spawn(|| flood(&node, &head))));
    node.assert_unharmed();
}

#[test]
fn a_head_of_http_2_may_be_as_long_as_one_of_http_1() {
    let node = Confined::start();
    // A literal header `x`, whose value has 127 + 2 × 16,384 bytes.
    let head = [HEALTH, b"\x00\x01x\x7f\x80\x80\x02", &[b'y'; 32_895]].concat();
    let mut client = socket(&node.url);
    client.write_all(&[PREFACE, &frame(4, 0, 0, &[])].concat()).unwrap();
    for ((kind, flags), part) in [(1, 1), (9, 0), (9, 4)].into_iter().zip(head.chunks(16_384)) {
        client.write_all(&frame(kind, flags, 1, part)).unwrap();
    }
    let reply = loop {
        let mut head = [0; 9];
        client.read_exact(&mut head).unwrap();
        let mut payload = vec![0; u16::from_be_bytes([head[1], head[2]]).into()];
        client.read_exact(&mut payload).unwrap();
        if head[3] == 1 {
            break payload;
        }
    };
    assert_eq!(reply[0], 0x88, "that stands for the status 200");
}

#[test]
fn the_nodes_own_functions_are_refused_values_that_they_could_not_copy() {
    let node = Confined::start();
    for call in [
        "pg_cast(zeroblob(180000000), 17, 25, 'UTC')",
        "pg_json_given(zeroblob(180000000), 1)",
        "pg_only(zeroblob(180000000))",
    ] {
        node.query("", &format!("SELECT length({call})")).refused(413, "too_large", "budget");
    }
    let fits = node.rows("SELECT length(pg_cast(zeroblob(16000000), 17, 25, 'UTC'))");
    assert_eq!(fits[0][0], 32_000_002);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn catalog_queries_and_savepoints_keep_to_the_budget() {
    let node = Confined::start();
    let client = node.connect().await.unwrap();
    let long = |count: usize, letter: char| {
        format!(
            "replace('{}', 'x', '{}')",
            "x".repeat(count / 1000),
            letter.to_string().repeat(1000)
        )
    };
    for sql in [
        format!("SELECT 1 FROM pg_class WHERE relname LIKE {}", long(4_000_000, '%')),
        format!("SELECT 1 FROM pg_class WHERE relname ~ {}", long(4_000_000, 'a')),
        format!("SET search_path = '{}'", "x".repeat(1 << 20)),
    ] {
        let error = client.batch_execute(&sql).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "54000", "{error:?}");
    }
    for count in [4_000_000, 30_000_000] {
        let _ = client.batch_execute(&format!("SELECT to_regclass({})", long(count, ','))).await;
    }
    client
        .batch_execute(&format!("SET application_name = '{}'", "x".repeat(100_000)))
        .await
        .unwrap();
    client.batch_execute(&format!("BEGIN;{}COMMIT", "SAVEPOINT a;".repeat(5000))).await.unwrap();

    let settings = format!("SET search_path = '{}';", "x".repeat(8000));
    // Savepoints share their settings, unless one has changed in between.
    let savepoints = "SET lock_timeout = 1; SAVEPOINT a;".repeat(9999);
    let savepoints = format!("{settings}BEGIN;{savepoints}");
    // Each would keep 80 MB.
    let (clients, mut refusals) = (try_join_all((0..4).map(|_| node.connect())).await.unwrap(), 0);
    for client in &clients {
        if let Err(error) = client.batch_execute(&savepoints).await {
            assert_eq!(error.code().unwrap().code(), "53000", "{error:?}");
            client.batch_execute("ROLLBACK").await.unwrap();
            refusals += 1;
        }
    }
    assert!((1..4).contains(&refusals));
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_crowd_has_freed_goes_back_before_the_budget_is_passed() {
    let node = Confined::start();
    let clients = try_join_all((0..400).map(|_| node.connect())).await.unwrap();
    let ids: Vec<_> = (10_000..20_000).map(|id| id.to_string()).collect();
    let sql = format!("SELECT id FROM items WHERE id IN ({})", ids.join(","));
    for outcome in join_all(clients.iter().map(|client| client.batch_execute(&sql))).await {
        let state = outcome.as_ref().err().and_then(|error| error.code());
        assert!(state.is_none_or(|state| state.code() == "53000"), "{outcome:?}");
    }
    drop(clients);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_that_meets_an_idle_node_keeps_to_the_budget_from_its_first_moment() {
    let ids: Vec<_> = (10_000..15_000).map(|id| id.to_string()).collect();
    let sql = format!("SELECT id FROM items WHERE id IN ({})", ids.join(","));
    // The node looks at its memory only now and then, so it matters when the crowd comes.
    for _ in 0..5 {
        let node = Confined::start();
        let clients = try_join_all((0..400).map(|_| node.connect())).await.unwrap();
        join_all(clients.iter().map(|client| client.batch_execute(&sql))).await;
        drop(clients);
        node.assert_unharmed();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_connections_that_a_pool_of_clients_left_idle_are_closed_when_memory_is_short() {
    let node = Confined::start();
    // Each connection parses this schema for itself, which takes several megabytes.
    let columns: Vec<_> =
        (0..1000).map(|at| format!("c{at} DEFAULT '{}'", "x".repeat(100))).collect();
    for table in 0..20 {
        node.migrate(&format!("CREATE TABLE t{table} (id PRIMARY KEY, {})", columns.join(", ")))
            .ok();
    }
    let clients = try_join_all((0..32).map(|_| node.connect())).await.unwrap();
    for client in &clients {
        let _ =
            client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM t0").await;
    }
    drop(clients);
    let large = || node.query("", "SELECT length(randomblob(60000000))").status;
    eventually("there is room for large work again", || large() == 200);
    node.assert_unharmed();
}
