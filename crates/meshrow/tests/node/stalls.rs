//! What one client, or the node's surroundings, could do to stop it for everyone else.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::{Value, json};

use crate::budgets::socket;
use crate::confined::Confined;
use crate::harness::{Http, TestFleet, eventually, numbers};
use crate::process::{Process, meshrow};

fn send(node: &Http, line: &str, body: &str) -> TcpStream {
    let mut stream = socket(&node.url);
    let head = format!("{line} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    stream
}

fn status_of(stream: &mut TcpStream) -> String {
    let mut line = [0; "HTTP/1.1 200".len()];
    stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    stream.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line[9..]).into()
}

fn letters(count: usize) -> String {
    format!("printf('%.*c', {count}, 'a')")
}

fn long_document() -> String {
    format!("{{{}\"\":0}}", "\"\":0,".repeat(2_000_000))
}

#[test]
fn peers_are_no_longer_asked_about_strict_writes_whose_clients_have_gone() {
    const WRITES: u64 = 500;
    let fleet = TestFleet::up(3, 1);
    let node = fleet.n(0);
    fleet.kill("n2").unwrap();
    let write = |id| {
        let body = format!(r#"["INSERT INTO items VALUES ({id}, 0)"]"#);
        send(&node, "POST /v1/transactions?strict=true&timeout=600", &body)
    };
    let clients: Vec<_> = (0..WRITES).map(write).collect();
    eventually("all are committed", || node.count() == WRITES);
    drop(clients);
    let frames = || {
        let metrics = node.get("/metrics").body;
        let line = metrics.lines().find(|it| it.starts_with("meshrow_peer_sent_frames")).unwrap();
        line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()
    };
    // Each would be asked about once a second.
    eventually("the node is quiet", || {
        let before = frames();
        std::thread::sleep(Duration::from_secs(2));
        frames() - before < WRITES / 2
    });
}

#[test]
fn scans_for_clients_that_have_gone_do_not_hold_up_verify() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let rows =
        format!("{} INSERT INTO items SELECT i, hex(randomblob(100)) FROM n", numbers(300_000));
    node.write(&rows).ok();
    for _ in 0..30 {
        let _clients: Vec<_> = (0..100).map(|_| send(&node, "GET /v1/digest", "")).collect();
        assert_eq!(status_of(&mut send(&node, "GET /v1/health", "")), "200");
    }
    assert_eq!(node.get("/v1/verify?timeout=30").json()["identical"], true);
}

#[test]
fn a_log_that_nobody_reads_costs_only_its_lines() {
    let dir = tempfile::tempdir().unwrap();
    let (reader, mut writer) = std::io::pipe().unwrap();
    let mut command = meshrow("node", dir.path(), &["--log-format=json"]);
    let child = command.stderr(writer.try_clone().unwrap()).spawn().unwrap();
    let mut lines = BufReader::new(&reader).lines().map_while(Result::ok);
    let listening: Value = lines.find(|line| line.contains("listening")).unwrap().parse().unwrap();
    let http = Http::new(listening["http"].as_str().unwrap());
    let mut node = Process { child, log: None, http, peer: String::new(), pg: String::new() };
    node.http.await_health();
    std::thread::spawn(move || writer.write_all(&vec![b'\n'; 4 << 20]));
    eventually("the pipe is full", || rustix::io::ioctl_fionread(&reader).unwrap() > 4 << 10);
    // The engine's thread logs that the node stops.
    kill_process(Pid::from_child(&node.child), Signal::TERM).unwrap();
    eventually("it stops", || node.child.try_wait().unwrap().is_some());
    assert!(node.child.wait().unwrap().success());
}

#[test]
fn clients_share_threads_when_no_more_can_be_started() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), &["--client-threads=32"]);
    node.http.await_health();
    // A limit on threads does not bind root. One on addresses leaves no room for their stacks.
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.child.id())).unwrap();
    let size = status.split_once("VmSize:").unwrap().1.split_whitespace().next().unwrap();
    let limit =
        |current| prlimit(Some(node.pid()), Resource::As, Rlimit { current, maximum: None });
    limit(Some((size.parse::<u64>().unwrap() << 10) + (12 << 20))).unwrap();
    let mut clients: Vec<_> = (0..20).map(|_| send(&node.http, "GET /v1/health", "")).collect();
    assert!(clients.iter_mut().all(|client| status_of(client) == "200"));
    limit(None).unwrap();
    assert_eq!(Http::new(&node.http.url).rows("SELECT 1"), json!([[1]]));
}

#[test]
fn half_sent_requests_give_way_to_health_and_to_clients() {
    let node = Confined::start();
    let half = |_| {
        let mut stream = socket(&node.url);
        stream.write_all(b"GET ").unwrap();
        stream
    };
    let _held: Vec<_> = (0..1500).map(half).collect();
    assert_eq!(status_of(&mut send(&node, "GET /v1/health", "")), "200");
    eventually("a new client is served", || {
        Http::new(&node.url).query("", "SELECT 1").status == 200
    });
    node.assert_unharmed();
}

#[test]
fn a_call_that_could_take_hours_is_not_begun_and_long_values_still_meet_short_ones() {
    let node = Confined::start();
    let (whole, half) = (letters(16_000_000), format!("{} || 'b'", letters(8_000_000)));
    let object = format!("({} SELECT json_group_object(i, i) FROM n)", numbers(100_000));
    let list = |item| format!("({} SELECT json_group_array({item}) FROM n)", numbers(100_000));
    for call in [
        format!("instr({whole}, {half})"),
        format!("replace({whole}, {half}, '')"),
        vec![format!("instr({whole}, {} || 'b')", letters(8000)); 100].join(" + "),
        format!("ltrim({whole}, {half})"),
        format!("unhex({whole}, {half})"),
        format!("json_patch({object}, {object})"),
        format!("json_patch('{{}}', {object})"),
        format!("jsonb_patch('{{}}', jsonb(json_object('inner', json({object}))))"),
        format!("pg_json_contains({}, {})", list("i"), list("100001 - i")),
        format!("{whole} LIKE '%' || {} || 'b'", letters(40_000)),
        format!("{whole} GLOB '*' || {} || 'b'", letters(40_000)),
    ] {
        node.query("timeout=20", &format!("SELECT {call}")).refused(408, "timeout", "not begun");
        let write = format!("INSERT INTO items VALUES (1, {call})");
        node.write_with("timeout=20", &write).refused(408, "timeout", "not begun");
    }
    let short =
        format!("SELECT instr({whole} || 'b', 'ab'), {whole} LIKE '%a', ltrim({whole}, 'a')");
    assert_eq!(node.rows(&short), json!([[16_000_000, 1, ""]]));
    assert_eq!(node.rows(&format!("SELECT {0} LIKE {0}", letters(40_000))), json!([[1]]));
    node.assert_unharmed();
}

#[test]
fn a_long_text_is_found_in_another_if_that_is_quick() {
    let node = Confined::start();
    let sql = format!(
        "{}, text(it) AS (SELECT group_concat(i, ',') FROM n) \
         SELECT instr(it, substr(it, 100001)), length(replace(it, substr(it, 8), '')) FROM text",
        numbers(200_000)
    );
    assert_eq!(node.rows(&sql), json!([[100_001, 7]]));
}

#[test]
fn long_documents_with_few_members_in_each_object_are_patched() {
    let node = Confined::start();
    let hosts = format!("SELECT json_group_object(i, {}) FROM n", letters(1500));
    let groups = "SELECT json_group_object(part, json(members)) FROM \
        (SELECT i / 300 AS part, json_group_object(i, i) AS members FROM n GROUP BY part)";
    for (count, document, target) in [(400, &*hosts, "it"), (90_000, groups, "'{}'")] {
        let sql = format!(
            "{}, patch(it) AS ({document}) SELECT json_patch({target}, it) = it FROM patch",
            numbers(count)
        );
        assert_eq!(node.rows(&sql), json!([[1]]));
    }
}

#[test]
fn a_query_that_was_quick_with_small_values_does_not_keep_the_accepting_thread_with_large_ones() {
    let fleet = TestFleet::up_with(1, 1, &["--client-threads=1"]);
    let node = fleet.n(0);
    let call = format!("length(json_extract(?1{}))", ",?2".repeat(60));
    let sql = format!("SELECT {}", vec![call; 30].join(", "));
    let ask =
        |document: &str| node.post("/v1/queries?timeout=0.2", json!([sql, [document, "$.z"]]));
    (0..40).for_each(|_| drop(ask("{}")));
    let began = Instant::now();
    // That takes many seconds, and the time limit is kept by the thread that accepts.
    ask(&long_document()).refused(408, "timeout", "time");
    assert!(began.elapsed() < Duration::from_secs(10));
}

#[test]
fn a_subscription_with_long_calls_keeps_no_other_from_starting() {
    let node = Confined::start();
    let subscribe = |sql: &str| send(&node, "POST /v1/subscriptions", &json!(sql).to_string());
    let (whole, half) = (letters(16_000_000), letters(8_000_000));
    assert_eq!(status_of(&mut subscribe(&format!("SELECT instr({whole}, {half} || 'b')"))), "408");

    // Nothing refuses these calls, and together they take minutes.
    let document = format!("'{{' || replace({}, 'a', '\"\":0,') || '\"\":0}}'", letters(3_000_000));
    let call = format!("length(json_extract(d{}))", ",'$.z'".repeat(500));
    let calls = vec![call; 20].join(", ");
    let _slow =
        subscribe(&format!("WITH t(d) AS MATERIALIZED (SELECT {document}) SELECT {calls} FROM t"));
    for number in 0..20 {
        assert_eq!(status_of(&mut subscribe(&format!("SELECT {number} FROM items"))), "200");
    }
    // Long values are still followed, on a thread of their own.
    assert_eq!(status_of(&mut subscribe(&format!("SELECT instr({whole} || 'b', 'b')"))), "200");
}

/// `stat` is a part of the thread's line in `/proc`: its name in parentheses, and then its state.
fn has_thread(node: &Confined, stat: &str) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{}/task", node.process.child.id())).unwrap();
    let line = |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("stat"));
    threads.flatten().flat_map(line).any(|line| line.contains(stat))
}

/// The time for which the node has had a core. Unlike the clock's, it does not grow with the machine's load.
fn cpu_time(node: &Confined) -> Duration {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", node.process.child.id())).unwrap();
    let user_and_system = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    Duration::from_millis(10) * user_and_system.map(|it| it.parse::<u32>().unwrap()).sum()
}

fn assert_stops_at_its_time_limit(calls: &str) {
    let node = Confined::start();
    let sql = format!("WITH t(d) AS MATERIALIZED (SELECT ?1) SELECT ?2, {calls} FROM t");
    let query = json!([sql, [long_document(), "$.z"]]);
    node.post("/v1/queries?timeout=2", query).refused(408, "timeout", "time");
    let before = cpu_time(&node);
    let is_idle = |_: &_| {
        std::thread::sleep(Duration::from_millis(100));
        !has_thread(&node, "(clients) R")
    };
    assert!((0..200).filter(is_idle).nth(15).is_some(), "the query still runs");
    let spent = cpu_time(&node) - before;
    assert!(spent < Duration::from_secs(3), "the query still runs for {spent:?}");
    node.assert_unharmed();
}

/// SQLite looks at the clock only at jumps, and there is none among these calls.
#[test]
fn thousands_of_calls_on_one_long_value_stop_at_the_time_limit() {
    for call in [
        format!("length(json_extract(?1{}))", ",?2".repeat(500)),
        vec!["length(upper(d))"; 200].join(" + "),
    ] {
        assert_stops_at_its_time_limit(&vec![call; 200].join(", "));
    }
}

#[test]
fn a_subscription_with_thousands_of_calls_stops_when_its_client_goes() {
    let node = Confined::start();
    let call = vec!["length(upper(d))"; 140].join("+");
    let sql = format!(
        "WITH t(d) AS MATERIALIZED (SELECT {}) SELECT {} FROM t",
        letters(8_000_000),
        vec![call; 100].join(",")
    );
    let client = send(&node, "POST /v1/subscriptions", &json!(sql).to_string());
    let mut busy = 0;
    eventually("the subscription has run for a while", || {
        busy += usize::from(has_thread(&node, "(live) R"));
        busy > 50
    });
    drop(client);
    let left = Instant::now();
    eventually("its thread has ended", || {
        // Well before the minute after which any subscription is stopped.
        assert!(left.elapsed() < Duration::from_secs(30), "the subscription still runs");
        !has_thread(&node, "(live)")
    });
    node.assert_unharmed();
}

#[test]
fn thousands_of_calls_that_allocate_nothing_stop_at_the_time_limit() {
    for call in ["length(d)", "(d LIKE '%~%')", "(d GLOB '*~*')", "(d = ?1 COLLATE NOCASE)"] {
        assert_stops_at_its_time_limit(&vec![[call; 200].join("+"); 200].join(", "));
    }
}
