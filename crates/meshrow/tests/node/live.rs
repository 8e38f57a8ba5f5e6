//! Live queries over HTTP, through the Rust client and in `meshrow watch`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use meshrow_client::api::ChangeKind;
use meshrow_client::{Client, Subscription, Update};
use serde_json::{Value, json};

use crate::catch_up::{leave_only_a_snapshot, write_much};
use crate::harness::{BINARY, Http, StopOnDrop, TestFleet, eventually};

/// A stream's id and its events.
pub fn open(
    node: &Http,
    path: &str,
    body: Option<&str>,
) -> (String, impl Iterator<Item = Value> + use<>) {
    let url = format!("{}{path}", node.url);
    let response = match body {
        Some(sql) => node.agent.post(url).send(json!(sql).to_string()),
        None => node.agent.get(url).call(),
    };
    let response = response.unwrap();
    assert_eq!(response.status(), 200);
    let id = response.headers()["corro-query-id"].to_str().unwrap().to_owned();
    let lines = BufReader::new(response.into_body().into_reader()).lines();
    (id, lines.map(|line| line.unwrap().parse().unwrap()))
}

#[test]
fn a_subscription_has_corrosions_shapes_and_resumes_until_its_node_restarts() {
    let fleet = TestFleet::up(2, 1);
    let (writer, node, sql) = (fleet.n(0), fleet.n(1), "SELECT * FROM items");
    let token = writer.write("INSERT INTO items VALUES (1, 'a')").token();
    let (id, mut events) = open(&node, &format!("/v1/subscriptions?after={token}"), Some(sql));
    let (_, mut updates) = open(&node, "/v1/updates/items", Some(""));
    assert_eq!(events.next().unwrap(), json!({"columns": ["id", "value"]}));
    assert_eq!(events.next().unwrap(), json!({"row": [1, [1, "a"]]}));
    let start = events.next().unwrap()["eoq"]["change_id"].as_u64().unwrap();

    assert_eq!(node.status()["subscriptions"], 2);
    writer.write("UPDATE items SET value = 'b'").ok();
    assert_eq!(events.next().unwrap(), json!({"change": ["update", 1, [1, "b"], start + 1]}));
    assert_eq!(updates.next().unwrap(), json!({"notify": ["update", [1]]}));
    drop(events);
    writer.write("DELETE FROM items").ok();
    assert_eq!(updates.next().unwrap(), json!({"notify": ["delete", [1]]}));

    let resume = format!("/v1/subscriptions/{id}?from={}&boundaries=true", start + 1);
    let (_, mut events) = open(&node, &resume, None);
    let change = events.find(|event| event.get("change").is_some());
    assert_eq!(change.unwrap(), json!({"change": ["delete", 1, [1, "b"], start + 2]}));
    let boundary = events.next().unwrap();
    let token = boundary["boundary"]["token"].as_str().unwrap();
    let sent = boundary["boundary"]["sent"].as_f64().unwrap();
    assert_eq!(
        boundary,
        json!({"boundary": {"change_id": start + 2, "token": token, "sent": sent}})
    );

    fleet.stop("n1").unwrap();
    assert!(events.last().unwrap()["error"].as_str().unwrap().starts_with("start over"));
    fleet.start("n1").unwrap();
    node.get(&resume).refused(404, "not_found", "start over");
    let again = node.post(&format!("/v1/subscriptions?from={}", start + 2), json!(sql));
    again.refused(410, "start_over", "start over");
    node.post("/v1/subscriptions", json!("SELECT * FROM nothing"))
        .refused(400, "bad_sql", "nothing");
}

/// A result that a [`Subscription`] keeps current.
struct Folded {
    subscription: Subscription,
    rows: BTreeMap<u64, Vec<meshrow_client::Value>>,
    resets: usize,
}

impl Folded {
    fn new(node: &Http, sql: &str) -> Self {
        let subscription = Client::new(&node.url).unwrap().subscribe(sql);
        Self { subscription, rows: BTreeMap::new(), resets: 0 }
    }

    async fn step(&mut self) {
        let next =
            tokio::time::timeout(std::time::Duration::from_secs(90), self.subscription.next());
        match next.await.expect("nothing came").unwrap() {
            Update::Reset { rows, .. } => {
                (self.rows, self.resets) = (rows.into_iter().collect(), self.resets + 1)
            }
            Update::Changes(changes) => {
                for change in changes {
                    let old = match change.kind {
                        ChangeKind::Delete => self.rows.remove(&change.row),
                        _ => self.rows.insert(change.row, change.cells),
                    };
                    assert_eq!(old.is_none(), change.kind == ChangeKind::Insert);
                }
            }
            Update::Interrupted(_) => {}
        }
    }

    fn column(&self, index: usize) -> impl Iterator<Item = i64> {
        self.rows.values().map(move |cells| cells[index].as_i64().unwrap())
    }
}

#[test]
fn clients_see_whole_transactions_in_order_while_they_attach_and_their_node_is_killed() {
    let fleet = TestFleet::up(3, 2);
    let (writer, node, stop) = (fleet.n(0), fleet.n(1), AtomicBool::new(false));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // Transaction n adds the rows n and -n, so a whole and ordered result is -n to n without 0.
    let check = |folded: &Folded| {
        let (count, highest) = (folded.rows.len() as i64, folded.column(0).max().unwrap_or(0));
        assert_eq!((count, folded.column(0).sum::<i64>()), (2 * highest, 0));
        highest
    };
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| {
            for n in (1..).take_while(|_| !stop.load(Relaxed)) {
                let pair = json!([n, -n].map(|id| format!("INSERT INTO items VALUES ({id}, 0)")));
                eventually("it is written", || {
                    writer.post("/v1/transactions", &pair).status == 200
                });
            }
        });
        let (mut lasting, mut highest) = (Folded::new(&node, "SELECT id FROM items"), 0);
        for attach in 0..100 {
            if attach % 40 == 20 {
                fleet.kill("n1").unwrap();
                fleet.start("n1").unwrap();
            }
            let mut late = Folded::new(&node, "SELECT id FROM items");
            while late.resets == 0 {
                runtime.block_on(late.step());
            }
            check(&late);
            runtime.block_on(late.step());
            let goal = check(&late);
            while highest < goal {
                runtime.block_on(lasting.step());
                assert!(check(&lasting) >= std::mem::replace(&mut highest, check(&lasting)));
            }
        }
        assert_eq!(lasting.resets, 3);
    });
}

#[test]
fn a_subscription_goes_on_through_a_snapshot_install_without_starting_over() {
    let fleet = TestFleet::up(3, 1);
    let (peer, node) = (fleet.n(0), fleet.n(2));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut folded = Folded::new(&node, "SELECT id FROM items");
    runtime.block_on(folded.step());
    fleet.partition("n2").unwrap();
    node.write("INSERT INTO items VALUES (-1, 0)").ok();
    write_much(&peer, 0, 75);
    leave_only_a_snapshot(&fleet);
    fleet.heal().unwrap();
    while folded.rows.len() < 7501 {
        runtime.block_on(folded.step());
    }
    eventually("it was a snapshot", || node.status()["counters"]["snapshots_installed"] != 0);
    assert_eq!((folded.resets, folded.column(0).sum::<i64>()), (1, 7500 * 7501 / 2 - 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_of_several_queries_gives_tokens_and_tells_when_it_has_passed_a_write() {
    let fleet = TestFleet::up(3, 1);
    let client = |number| Client::new(&fleet.n(number).url).unwrap();
    let queries = ["SELECT id FROM items WHERE id > 0", "SELECT count(*) FROM items WHERE id > 0"];
    let mut both = client(1).subscribe_all(queries.map(Into::into).to_vec()).incremental();
    let progress = both.progress();
    assert!(matches!(
        both.next_all().await.unwrap()[..],
        [Update::Reset { .. }, Update::Reset { .. }]
    ));

    fleet.partition("n2").unwrap();
    let write = async |sql: &str| client(0).execute(&[sql.into()]).await.unwrap().token;
    let token = write("INSERT INTO items VALUES (1, 'a')").await;
    let step = both.next_all().await.unwrap();
    assert!(step.iter().all(|it| matches!(it, Update::Changes(changes) if changes.len() == 1)));
    let after = format!("?after={}&timeout=0.2", both.token().unwrap());
    fleet.n(2).post(&format!("/v1/queries{after}"), json!("SELECT 1")).refused(
        504,
        "token_timeout",
        "did not reach",
    );

    let early = tokio::time::timeout(Duration::from_millis(300), progress.passed(&token)).await;
    assert!(early.is_err(), "the step counts as applied only once the next is asked for");
    let unseen = write("INSERT INTO items VALUES (-1, 'in neither result')").await;
    for token in [token, unseen] {
        tokio::select! {
            step = both.next_all() => panic!("{step:?}"),
            passed = progress.passed(&token) => passed.unwrap(),
        }
    }
    let mut top = client(1).subscribe("SELECT id FROM items ORDER BY value LIMIT 1").incremental();
    assert!(top.next().await.unwrap_err().to_string().contains("not incremental"));
}

#[tokio::test]
async fn progress_finds_its_node_behind_a_balancer() {
    let fleet = TestFleet::up(3, 1);
    let nodes = [0, 1, 2].map(|number| fleet.n(number).url.replace("http://", ""));
    let balancer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&balancer.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(async move {
        for node in nodes.iter().cycle() {
            let (mut near, _) = balancer.accept().await.unwrap();
            let mut far = tokio::net::TcpStream::connect(node).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let mut subscription = client.subscribe("SELECT id FROM items");
    let progress = subscription.progress();
    subscription.next().await.unwrap();
    tokio::spawn(async move { while subscription.next().await.is_ok() {} });
    for id in 0..3 {
        let insert = format!("INSERT INTO items VALUES ({id}, 'a')");
        let token = client.execute(&[insert.as_str().into()]).await.unwrap().token;
        let passed = tokio::time::timeout(Duration::from_secs(60), progress.passed(&token));
        passed.await.expect("it still waits").unwrap();
    }
}

#[test]
fn watch_prints_the_result_and_then_its_changes() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'a'), (2, 'b')").ok();
    let mut command = Command::new(BINARY);
    command.args([
        "watch",
        "--url",
        &node.url,
        "--timeout",
        "90",
        "SELECT * FROM items WHERE id > ?",
        "-p",
        "0",
    ]);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    let table: Vec<_> = lines.by_ref().take(4).collect();
    let step = json!([
        "UPDATE items SET value = 'c' WHERE id = 1",
        "UPDATE items SET id = 3 WHERE id = 2"
    ]);
    node.post("/v1/transactions", step).ok();
    let changes: Vec<_> = lines.take(4).collect();
    child.kill().unwrap();
    child.wait().unwrap();
    assert_eq!(table, ["id  value", "--  -----", " 1  a", " 2  b"]);
    assert_eq!(changes, ["", "~ 1  c", "- 2  b", "+ 3  b"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_http2_connection_carries_a_thousand_subscriptions() {
    use hyper_util::{client::legacy, rt::TokioExecutor};

    let fleet = tokio::task::block_in_place(|| TestFleet::up(1, 1));
    let client = legacy::Client::builder(TokioExecutor::new()).http2_only(true).build_http();
    let mut streams = Vec::new();
    for id in 0..1000 {
        let request = axum::http::Request::post(format!("{}/v1/subscriptions", fleet.n(0).url));
        let body = json!(["SELECT * FROM items WHERE id = ?", [id]]).to_string();
        let reply = client.request(request.body(body).unwrap());
        let reply = tokio::time::timeout(std::time::Duration::from_secs(60), reply).await;
        streams.push(reply.unwrap_or_else(|_| panic!("subscription {id} never began")).unwrap());
    }
    assert!(streams.iter().all(|stream| stream.status() == 200));
}

/// Reads a row that changes far faster than the reader applies lines of this `kind`. Gives the age
/// of the oldest rows that a boundary called current, and the age of the last.
fn ages_for_a_slow_reader(kind: &str) -> (f64, f64) {
    let fleet = TestFleet::up(1, 1);
    let (node, began, stop) = (fleet.n(0), std::time::Instant::now(), AtomicBool::new(false));
    let now = || began.elapsed().as_secs_f64();
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    // The library's client reads far ahead, into a buffer that no node can see.
    let mut socket = std::net::TcpStream::connect(node.url.replace("http://", "")).unwrap();
    let sql = json!("SELECT value, hex(zeroblob(200)) FROM items").to_string();
    let head = "POST /v1/subscriptions?boundaries=true HTTP/1.0\r\nhost: localhost";
    write!(socket, "{head}\r\ncontent-length: {}\r\n\r\n{sql}", sql.len()).unwrap();
    let lines = BufReader::new(socket).lines().map(Result::unwrap);
    let mut events = lines.filter_map(|line| line.parse::<Value>().ok());
    events.find(|event| event.get("eoq").is_some()).unwrap();
    let opened = now();
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                node.write("UPDATE items SET value = value + 1").ok();
                std::thread::sleep(Duration::from_millis(8));
            }
        });
        let (mut oldest_current, mut age) = (0.0, f64::MAX);
        for event in events.take_while(|_| now() < opened + 15.0) {
            assert!(event.get("error").is_none(), "{event}");
            if let Some(boundary) = event.get("boundary") {
                age = now() - opened - boundary["sent"].as_f64().unwrap();
                if boundary.get("behind").is_none() {
                    oldest_current = age.max(oldest_current);
                }
            }
            if event.get(kind).is_some() {
                std::thread::sleep(Duration::from_millis(50));
            }
        }
        (oldest_current, age)
    })
}

#[test]
fn a_reader_that_is_slow_at_each_step_gets_larger_steps_and_keeps_up() {
    let (oldest_current, last) = ages_for_a_slow_reader("boundary");
    assert!(oldest_current.max(last) < 8.0, "it fell {oldest_current} s and {last} s behind");
}

#[test]
fn a_reader_that_is_slow_at_each_change_is_told_that_it_is_behind() {
    let (oldest_current, last) = ages_for_a_slow_reader("change");
    assert!(last < f64::MAX, "it got no boundary");
    assert!(oldest_current < 8.0, "rows that were {oldest_current} s old were called current");
}

/// The first lines are written before the reader has shown that it is busy, and cannot be taken back.
#[test]
#[should_panic = "told that it is current"]
fn known_issue_that_a_slow_reader_is_told_that_it_is_current() {
    const WRITES: u64 = 100;
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    let sql = Some("SELECT value FROM items");
    let (_, events) = open(&node, "/v1/subscriptions?boundaries=true", sql);
    (0..WRITES).for_each(|_| _ = node.write("UPDATE items SET value = value + 1").ok());
    // The reader is busy.
    std::thread::sleep(Duration::from_secs(8));
    for event in events.take_while(|event| event["change"][2][0] != WRITES) {
        let is_current = event.get("boundary").is_some_and(|it| it.get("behind").is_none());
        assert!(!is_current, "a reader that is 8 s behind is told that it is current");
    }
}
