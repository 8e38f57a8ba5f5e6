//! Queries and writes that follow each other on one connection of HTTP/1.1, which the node answers by a shortcut.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::grants::{As, TAIL, node_with_tokens};
use crate::harness::{ITEMS, eventually, numbers};
use crate::process::Process;

struct Client(BufReader<TcpStream>);

#[derive(Debug, PartialEq)]
struct Answer {
    /// Its lines in order of name, with the value of none that changes.
    head: Vec<String>,
    body: String,
}

fn request(target: &str, headers: &str, body: impl ToString) -> String {
    let body = body.to_string();
    let length = body.len();
    format!(
        "POST {target} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n{headers}\r\n{body}"
    )
}

fn query(sql: &str) -> String {
    request("/v1/queries", "", json!(sql))
}

impl Client {
    fn new(node: &Process) -> Self {
        let stream = TcpStream::connect(node.http.url.trim_start_matches("http://")).unwrap();
        stream.set_nodelay(true).unwrap();
        Self(BufReader::new(stream))
    }

    /// One whose next request meets the shortcut.
    fn warm(node: &Process, request: &str) -> Self {
        let mut client = Self::new(node);
        (0..2).for_each(|_| assert_eq!(client.ask(request).head[0], "HTTP/1.1 200 OK"));
        client
    }

    fn send(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.get_mut().write_all(bytes.as_ref()).unwrap();
    }

    fn receive(&mut self) -> Answer {
        let lines = self.0.by_ref().lines().map(Result::unwrap);
        let mut head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
        self.0.read_exact(&mut body).unwrap();
        for name in ["date: ", "content-length: "] {
            head.iter_mut().filter(|it| it.starts_with(name)).for_each(|it| *it = name.into());
        }
        head.sort();
        let body = String::from_utf8(body).unwrap();
        Answer { head, body: body.split("\"time\":").next().unwrap().into() }
    }

    fn ask(&mut self, request: &str) -> Answer {
        self.send(request);
        self.receive()
    }

    fn is_closed(&mut self) -> bool {
        !self.0.fill_buf().is_ok_and(|bytes| !bytes.is_empty())
    }
}

fn start(args: &[&str]) -> (Process, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), args);
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    (node, dir)
}

#[test]
fn a_later_request_gets_the_answer_that_a_first_one_does_however_it_is_sent() {
    let (node, _dir) = start(&[]);
    let one = json!("SELECT 1").to_string();
    let chunks = format!("{:x}\r\n{one}\r\n0\r\n\r\n", one.len());
    let requests = [
        query("SELECT 1, 'é\"', x'00ff'"),
        query(&format!("{} SELECT i FROM n", numbers(100_000))),
        query(&format!("SELECT length('{}')", "x".repeat(40_000))),
        query("SELECT * FROM nowhere"),
        query("DELETE FROM items"),
        request("/v1/queries", "", "[not JSON"),
        request("/v1/queries", "", ""),
        request("/v1/queries", "", format!("\u{feff}{one}")),
        request("/v1/queries?token=false", "X-Request: 7\r\nConnection: keep-alive\r\n", &one),
        request(
            "/v1/queries?timeout=0.01",
            "",
            json!(format!("{} SELECT max(i) FROM n", numbers(1 << 40))),
        ),
        request("/v1/queries?misspelt", "", &one),
        request("/v1/queries", "Origin: http://elsewhere.example\r\n", &one),
        request("/v1/queries", &"X-Many: 1\r\n".repeat(40), &one),
        request("/v1/transactions", "", json!(["DELETE FROM items"])),
        request("/v1/transactions", "", json!(["SELECT 1", "DELETE FROM nowhere"])),
        request("/v1/transactions", "", json!([format!("{} SELECT i FROM n", numbers(100_000))])),
        request("/v1/transactions", "", "[]"),
        request("/v1/transactions", "", "[not JSON"),
        request("/v1/transactions?strict", "", json!(["DELETE FROM items"])),
        request("/v1/transactions?strcit", "", json!(["DELETE FROM items"])),
        request("/v1/transactions/", "", json!(["DELETE FROM items"])),
        format!(
            "POST /v1/queries HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}"
        ),
        "GET /v1/queries HTTP/1.1\r\nHost: localhost\r\n\r\n".into(),
    ];
    let first: Vec<_> = requests.iter().map(|request| Client::new(&node).ask(request)).collect();
    let (usual, mut rng) = (query("SELECT 2"), fastrand::Rng::with_seed(1));
    let usual_answer = Client::new(&node).ask(&usual);
    for (request, first) in requests.iter().zip(&first) {
        assert_eq!(Client::warm(&node, &usual).ask(request), *first, "{request:.200}");
        // Several at once, in pieces that end anywhere.
        for _ in 0..5 {
            let mut client = Client::warm(&node, &usual);
            let all = [&usual, request, &usual, &usual].map(String::as_str).concat();
            let mut rest = all.as_bytes();
            let mut sender = client.0.get_ref().try_clone().unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    while !rest.is_empty() {
                        let count = rng.usize(1..=rest.len().min(all.len() / 3));
                        // A refusal may close the connection.
                        _ = sender.write_all(rest.split_off(..count).unwrap());
                        std::thread::yield_now();
                    }
                });
                assert_eq!([&client.receive(), &client.receive()], [&usual_answer, first]);
                if !client.is_closed() || first.head[0].contains("200") {
                    assert_eq!([&client.receive(), &client.receive()], [&usual_answer; 2]);
                }
            });
        }
    }
}

#[test]
fn each_write_of_a_run_is_made_once_and_by_its_own_key_and_parameters() {
    let (node, _dir) = start(&[]);
    node.http.migrate("CREATE TABLE counts (k INT PRIMARY KEY, n INT)").ok();
    let raise = |target: &str, key: &str| {
        let sql = "INSERT INTO counts VALUES (?, 1) ON CONFLICT DO UPDATE SET n = n + 1";
        let header =
            if key.is_empty() { key.into() } else { format!("Idempotency-Key: {key}\r\n") };
        request(&format!("/v1/transactions{target}"), &header, json!([[sql, [1]]]))
    };
    let mut client = Client::warm(&node, &raise("", ""));
    // It has only one node, so a strict write is refused.
    let run = [("", "a"), ("", "b"), ("", "b"), ("?strict", ""), ("", "a"), ("", ""), ("", "")];
    client.send(run.map(|(target, key)| raise(target, key)).concat().repeat(10));
    for (target, _) in run.repeat(10) {
        let status = if target.is_empty() { "200 OK" } else { "409 Conflict" };
        assert_eq!(client.receive().head[0], format!("HTTP/1.1 {status}"));
    }
    assert!(client.ask(&query("SELECT n FROM counts")).body.contains("[24]"));
}

#[test]
fn a_request_with_two_lengths_is_refused_and_one_that_asks_to_close_does() {
    let (node, _dir) = start(&[]);
    for (header, status) in [("Content-Length: 3\r\n", "400"), ("Connection: close\r\n", "200")] {
        let mut client = Client::warm(&node, &query("SELECT 1"));
        let answer = client.ask(&request("/v1/queries", header, json!("SELECT 1")));
        assert!(answer.head[0].contains(status) && client.is_closed(), "{answer:?}");
    }
}

#[test]
fn each_request_is_held_to_its_own_token_and_a_removed_one_is_refused() {
    let (node, dir) = node_with_tokens();
    let by = |name: &str, sql: &str| {
        request("/v1/queries", &format!("Authorization: Bearer {name}{TAIL}\r\n"), json!(sql))
    };
    let certs = "SELECT count(*) FROM certs";
    let mut shared = Client::warm(&node, &by("ops", certs));
    let mut status = |request: &str| shared.ask(request).head[0][9..12].to_owned();
    for (request, expected) in
        [(by("proxy", certs), "403"), (by("who", certs), "401"), (query(certs), "401")]
    {
        assert_eq!([status(&by("ops", certs)), status(&request)], ["200", expected]);
    }
    let write = |name: &str| {
        let header = format!("Authorization: Bearer {name}{TAIL}\r\n");
        request("/v1/transactions", &header, json!(["DELETE FROM certs"]))
    };
    assert_eq!(
        ["ops", "ops", "proxy", "who"].map(|it| status(&write(it))),
        ["200", "200", "403", "401"]
    );
    let allowed = by("proxy", "SELECT 1");
    (0..3).for_each(|_| assert_eq!(status(&allowed), "200"));
    let mut own = Client::warm(&node, &allowed);
    let path = dir.path().join("tokens");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("proxy", "new")).unwrap();
    kill_process(node.pid(), Signal::HUP).unwrap();
    eventually("the token is gone", || As(&node.http, "proxy").query("SELECT 1").status == 401);
    assert_eq!(status(&allowed), "401");
    assert!(own.is_closed());
}

#[test]
fn a_client_that_leaves_stops_its_query_and_an_idle_one_holds_up_no_stop() {
    let (mut node, _dir) = start(&["--memory-mb=256"]);
    let count = |to| format!("{} SELECT max(i) FROM n", numbers(to));
    let mut clients = [(); 8].map(|()| Client::warm(&node, &query("SELECT 1")));
    let endless = request("/v1/queries?timeout=600", "", json!(count(1 << 40)));
    clients.iter_mut().for_each(|client| client.send(&endless));
    let status = || node.http.query("", &count(200_000)).status;
    eventually("slow queries have every thread", || status() == 429);
    drop(clients);
    eventually("they have stopped", || status() == 200);
    let mut idle = Client::warm(&node, &query("SELECT 1"));
    kill_process(node.pid(), Signal::TERM).unwrap();
    assert!(idle.is_closed() && node.child.wait().unwrap().success());
}

#[test]
fn slow_queries_run_at_a_lower_priority_than_quick_ones() {
    let (node, _dir) = start(&[]);
    node.http.rows(&format!("{} SELECT max(i) FROM n", numbers(200_000)));
    let niceness = |name: &str| {
        let threads = fs::read_dir(format!("/proc/{}/task", node.child.id())).unwrap().flatten();
        let stats = threads.flat_map(|thread| fs::read_to_string(thread.path().join("stat")));
        let own = stats.filter_map(|it| Some(it.split_once(&format!("({name}) "))?.1.to_owned()));
        own.map(|it| it.split(' ').nth(16).unwrap().parse::<i32>().unwrap()).max().unwrap()
    };
    assert_eq!(niceness("slow reads"), (niceness("clients") + 5).min(19));
}

#[test]
fn a_connection_answers_again_after_a_subscription_and_loses_nothing_that_was_sent_meanwhile() {
    let (node, _dir) = start(&[]);
    let mut client = Client::warm(&node, &query("SELECT 1"));
    let answer = client.ask(&query("SELECT 2"));
    for is_sent_at_once in [true, false] {
        let subscribe = request("/v1/subscriptions", "", json!("SELECT id FROM items"));
        let next = query("SELECT 2");
        let (early, late) = next.split_at(if is_sent_at_once { next.len() } else { 0 });
        let head = client.ask(&(subscribe + early)).head;
        assert!(head.contains(&"transfer-encoding: chunked".into()), "{head:?}");
        client.send(late);
        let mut read_until = |end: &str| {
            let mut lines = client.0.by_ref().lines().map(Result::unwrap);
            assert!(lines.any(|line| line.starts_with(end)), "no line began with {end}");
        };
        node.http.write("INSERT INTO items VALUES (7, 0)").ok();
        read_until(r#"{"change":["insert",1,[7]"#);
        node.http.migrate("DROP TABLE items").ok();
        [r#"{"error":"start over"#, "0", ""].into_iter().for_each(read_until);
        assert_eq!(client.receive(), answer);
        node.http.migrate(ITEMS).ok();
    }
}
