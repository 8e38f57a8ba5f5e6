//! Requests and crowds of clients that would take all of a node's stack, memory, disk or descriptors.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::thread;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};

use crate::confined::Confined;
use crate::harness::{Http, eventually, numbers};

/// Each of `links` subqueries computes `step` from the `x` of the one before.
fn chain(links: usize, step: &str) -> String {
    let link = |at| format!(", c{}(x) AS (SELECT {step} FROM c{at})", at + 1);
    let links_text: String = (0..links).map(link).collect();
    format!("WITH c0(x) AS (SELECT id FROM items){links_text} SELECT x FROM c{links}")
}

pub fn deep(links: usize) -> String {
    chain(links, &format!("x{}", " + 1".repeat(900)))
}

pub fn exponential() -> String {
    chain(19, "CASE WHEN x > 0 THEN x ELSE x + 1 END")
}

/// Tries `select` as a query, inside a write, and as a subscription.
fn refused_on_every_route(node: &Http, select: &str, words: &str) {
    let insert = format!("INSERT INTO items SELECT 1000, count(x) FROM ({select})");
    node.query("", select).refused(413, "too_large", words);
    node.write(&insert).refused(413, "too_large", words);
    node.post("/v1/subscriptions", json!(select)).refused(413, "too_large", words);
}

pub fn socket(address: &str) -> TcpStream {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    TcpStream::connect(address.trim_start_matches("http://")).unwrap()
}

/// Sends a request, and gives its status and its connection, with the rest of the reply unread.
pub fn begin(node: &Http, path: &str, body: Value) -> (u16, TcpStream) {
    let (mut stream, body) = (socket(&node.url), body.to_string());
    let head = format!("POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    let mut line = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut line).unwrap();
    (str::from_utf8(&line[9..]).unwrap().parse().unwrap(), stream)
}

fn at_once<T: Send>(threads: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = (0..threads).map(|at| scope.spawn(move || work(at))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[track_caller]
fn state<T>(outcome: Result<T, tokio_postgres::Error>) -> String {
    let error = outcome.err().expect("it is refused");
    error.code().unwrap_or_else(|| panic!("{error:?}")).code().to_owned()
}

#[test]
fn a_statement_that_inlines_to_a_deep_or_huge_tree_is_refused_on_every_route() {
    let node = Confined::start();
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    for links in 1..=12 {
        match node.query("", &deep(links)) {
            reply if links == 1 || reply.status == 200 => {
                assert_eq!(reply.rows(), json!([[1 + 900 * links]]));
            }
            reply => _ = reply.refused(413, "too_large", "nested too deeply"),
        }
    }
    for (select, words) in [(deep(60), "nested too deeply"), (exponential(), "too large once")] {
        refused_on_every_route(&node, &select, words);
    }
    node.assert_unharmed();
}

#[test]
fn statements_at_sqlites_own_limits_still_run() {
    let node = Confined::start();
    let list = |count, item: &str, between| vec![item; count].join(between);
    let nested =
        (0..100).fold("SELECT 1".to_owned(), |inner, _| format!("SELECT 1 FROM ({inner})"));
    for (select, answer) in [
        (format!("SELECT {}", list(995, "abs(1)", " + ")), 995),
        (format!("SELECT count(*) FROM items WHERE {}", list(995, "value = 7", " OR ")), 0),
        (format!("SELECT count(*) FROM ({})", list(500, "SELECT 1 WHERE random()", " UNION ")), 1),
        (format!("SELECT 1 IN ({})", list(300_000, "1", ",")), 1),
        (format!("SELECT json_valid('{}{}')", "[".repeat(999), "]".repeat(999)), 1),
        (nested, 1),
    ] {
        assert_eq!(node.rows(&select), json!([[answer]]), "{}", &select[..50]);
    }
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_postgresql_port_refuses_them_too() {
    let node = Confined::start();
    let client = node.connect().await.unwrap();
    let on_catalog =
        |sql: String| sql.replace("id FROM items", "relpages FROM pg_catalog.pg_class");
    for select in [deep(60), exponential(), on_catalog(deep(60)), on_catalog(exponential())] {
        let begun = format!("BEGIN; DELETE FROM items; {select}");
        for state in [
            state(client.batch_execute(&select).await),
            state(client.query(&select, &[]).await),
            state(client.batch_execute(&begun).await),
        ] {
            assert!(state.starts_with("54") || state == "0A000", "{state}");
        }
        client.batch_execute("ROLLBACK").await.unwrap();
    }
    node.assert_unharmed();
}

#[test]
fn a_view_cannot_bring_in_what_a_statement_may_not() {
    let node = Confined::start();
    for select in [deep(60), exponential()] {
        node.migrate(&format!("CREATE VIEW v AS {select}")).refused(413, "too_large", "inlined");
    }
    node.assert_unharmed();
}

#[test]
fn many_statements_that_each_want_much_memory_share_the_budget() {
    let node = Confined::start();
    let wide = format!("SELECT {}", vec!["zeroblob(9000000) || id"; 200].join(", "));
    let greedy = [
        exponential(),
        deep(60),
        format!("{} SELECT length(group_concat(hex(zeroblob(999)))) AS x FROM n", numbers(999_999)),
        "SELECT zeroblob(900000000) AS x".to_owned(),
        format!("{wide} AS x FROM (SELECT random() AS id)"),
    ];
    at_once(40, |at| {
        let select = &greedy[at % greedy.len()];
        for reply in [node.query("", select), node.post("/v1/subscriptions", json!(select))] {
            assert!(matches!(reply.status, 400 | 413 | 429), "{}", reply.body);
        }
        node.write(&format!("INSERT INTO items VALUES ({at}, 0)")).ok();
    });
    let reply =
        node.post("/v1/transactions", json!(["INSERT INTO items VALUES (99, 0)", greedy[4]]));
    reply.refused(413, "too_large", "memory");
    assert_eq!(node.count(), 40);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn long_texts_of_short_tokens_share_the_budget() {
    let node = Confined::start();
    let sql = format!(
        "INSERT INTO items SELECT ?, 1 IN ({}1) FROM items NATURAL JOIN items",
        "1,".repeat(4_000_000)
    );
    let clients = futures_util::future::try_join_all((0..8).map(|_| node.connect())).await.unwrap();
    let outcomes = futures_util::future::join_all(clients.iter().map(|it| it.batch_execute(&sql)));
    assert!(
        outcomes.await.into_iter().all(|outcome| matches!(&*state(outcome), "54000" | "53000"))
    );
    at_once(8, |at| {
        let reply = if at % 2 == 0 { node.write(&sql) } else { node.migrate(&sql) };
        assert!(matches!(reply.status, 413 | 429), "{}", reply.body);
    });
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn translations_that_repeat_their_operands_share_the_budget() {
    let node = Confined::start();
    let nested = (0..40).fold("id".to_owned(), |inner, _| format!("greatest({inner}, id)"));
    let sql = format!("SELECT {nested} FROM items");
    let clients =
        futures_util::future::try_join_all((0..12).map(|_| node.connect())).await.unwrap();
    let outcomes = futures_util::future::join_all(clients.iter().map(|it| it.batch_execute(&sql)));
    for state in outcomes.await.into_iter().map(state) {
        assert!(state.starts_with("54") || state == "53000", "{state}");
    }
    node.assert_unharmed();
}

#[test]
fn a_body_is_refused_before_its_values_outgrow_the_budget() {
    let node = Confined::start();
    let post = |body: String| node.post("/v1/transactions", body);
    let array = |count| format!(r#"[["SELECT ?", [{}1]]]"#, "1,".repeat(count));
    post(array(125_000_000)).refused(413, "too_large", "budget of 512 MiB");
    post(array(15_000_000)).refused(400, "bad_request", "at most 32766 parameters");
    for count in [10_000_000, 11_500_000] {
        post(format!(r#"[{}""]"#, r#""","#.repeat(count))).refused(413, "too_large", "budget");
    }
    let insert = |at| json!([["INSERT INTO items VALUES (?, ?)", [at, "x".repeat(20 << 20)]]]);
    let replies = at_once(24, |at| post(insert(at).to_string()));
    assert!(replies.iter().all(|reply| matches!(reply.status, 200 | 429)), "{replies:?}");
    assert_eq!(node.count(), replies.iter().filter(|reply| reply.status == 200).count() as u64);
    post(insert(99).to_string()).ok();
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn what_postgresql_sessions_send_and_keep_shares_the_budget() {
    let node = Confined::start();
    let client = node.connect().await.unwrap();
    let huge = "x".repeat(120 << 20);
    assert_eq!(state(client.execute("INSERT INTO items VALUES (1, $1)", &[&huge]).await), "54000");

    let (hoarder, mut kept) = (node.connect().await.unwrap(), Vec::new());
    let text = format!("SELECT '{}'", &huge[..1 << 20]);
    let refusal = loop {
        match hoarder.prepare(&text).await {
            Ok(statement) => kept.push(statement),
            refusal => break state(refusal),
        }
        assert!(kept.len() < 512);
    };
    assert_eq!(refusal, "53000");
    node.assert_unharmed();
}

pub fn table_of_a_megabyte_and_a_half(node: &Http) {
    node.write(&format!("{} INSERT INTO items SELECT i, hex(zeroblob(7500)) FROM n", numbers(100)))
        .ok();
}

pub fn subscribe(node: &Http, number: usize) -> (u16, TcpStream) {
    begin(node, "/v1/subscriptions", json!(format!("SELECT *, {number} FROM items")))
}

#[test]
fn subscriptions_that_are_closed_at_once_are_not_all_kept() {
    let node = Confined::start();
    table_of_a_megabyte_and_a_half(&node);
    at_once(4, |at| (0..750).for_each(|n| assert_eq!(subscribe(&node, 4 * n + at).0, 200)));
    node.assert_unharmed();
}

#[test]
fn open_subscriptions_and_unread_replies_are_refused_before_they_crowd_out_small_requests() {
    let node = Confined::start();
    table_of_a_megabyte_and_a_half(&node);
    let mut open: Vec<_> = (0..300).map(|number| subscribe(&node, number)).collect();
    assert!(open[0].0 == 200 && open.iter().any(|(status, _)| *status == 429));
    open.extend(
        (0..100).map(|_| begin(&node, "/v1/queries", json!("SELECT * FROM items LIMIT 60"))),
    );
    assert!(open.iter().all(|(status, _)| matches!(status, 200 | 429)));
    assert_eq!(node.count(), 100);
    drop(open);
    eventually("there is room again", || subscribe(&node, 0).0 == 200);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_sockets_leave_storage_its_descriptors_and_give_way_to_clients() {
    let node = Confined::start();
    let addresses = [&node.url, &node.process.pg, &node.process.peer];
    let _idle: Vec<Vec<_>> =
        addresses.iter().map(|address| (0..1050).map(|_| socket(address)).collect()).collect();
    // These make the log and the checkpoints open new files.
    for _ in 0..30 {
        node.write("REPLACE INTO items VALUES (1, randomblob(3000000))").ok();
    }
    eventually("a new client is served", || {
        Http::new(&node.url).query("", "SELECT 1").status == 200
    });

    let select = || begin(&node, "/v1/queries", json!("SELECT 1"));
    let pooled: Vec<_> = (0..1050).map(|_| select()).collect();
    let mut admitted = pooled.iter().filter(|(status, _)| *status == 200).count();
    assert!(admitted > 250);
    // An idle socket or a file that closes meanwhile makes room, which the next client rightly gets.
    let (mut clients, mut sessions) = (Vec::new(), Vec::new());
    let mut count_one = || {
        admitted += 1;
        assert!(admitted < 512, "clients hold over half of the descriptors");
    };
    loop {
        let client = Http::new(&node.url);
        match client.query("", "SELECT 1") {
            reply if reply.status == 200 => {
                count_one();
                clients.push(client);
            }
            reply => break drop(reply.refused(429, "overloaded", "too many connections")),
        }
    }
    assert_eq!(Http::new(&node.url).get("/v1/health").status, 200);
    // A client that stalls before its request still gets an answer.
    let mut slow = socket(&node.url);
    std::thread::sleep(std::time::Duration::from_secs(1));
    slow.write_all(b"GET /v1/health HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    let mut line = [0; "HTTP/1.1 200".len()];
    slow.read_exact(&mut line).unwrap();
    assert_eq!(&line, b"HTTP/1.1 200");
    loop {
        match node.connect().await {
            Ok(session) => {
                count_one();
                sessions.push(session);
            }
            refused => break assert_eq!(state(refused), "53300"),
        }
    }
    node.assert_unharmed();
}

#[test]
fn saved_replies_are_limited_by_size_and_their_keys_still_stop_a_second_run() {
    let node = Confined::start();
    node.write("INSERT INTO items VALUES (1, 0)").ok();
    let bump = "UPDATE items SET value = value + 1 RETURNING value, hex(zeroblob(1000000))";
    let send = |number: u64| node.write_keyed(&format!("key {number}"), "", bump);
    (1..=150).for_each(|number| assert_eq!(send(number).status, 200));
    let file = node.status()["db_path"].as_str().unwrap().to_owned();
    assert!(std::fs::metadata(file).unwrap().len() < 48 << 20);

    assert_eq!(send(140).ok()["results"][0]["rows"][0][0], 140);
    let late = send(1).refused(409, "conflict", "committed already");
    assert_eq!(
        node.rows_after(late["token"].as_str().unwrap(), "SELECT value FROM items")[0][0],
        150
    );
    node.assert_unharmed();
}

#[test]
#[ignore = "mounts a small disk"]
fn runaway_sorts_results_and_subscriptions_leave_half_of_the_disk_free() {
    let node = Confined::found_on_disk_of(200, &[]);
    let endless = "WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM n)";
    let padded = format!("{endless} SELECT x, hex(zeroblob(500)) || x AS pad FROM n");
    let sorted = format!("{padded} ORDER BY pad LIMIT -1");
    refused_on_every_route(&node, &sorted, "temporary files");
    let queued = "WITH RECURSIVE n(x, pad) AS (SELECT 1, 0 UNION ALL \
                  SELECT x + 1, randomblob(999) FROM n, (VALUES (1), (2)) ORDER BY 1) SELECT max(x) FROM n";
    at_once(8, |at| {
        let reply = match at % 4 {
            0 => node.query("", &sorted),
            1 => node.query("", &padded),
            2 => node.query("", queued),
            _ => node.post("/v1/subscriptions?skip_rows=true", json!(padded)),
        };
        assert!(reply.body.contains("temporary files"), "{}", reply.body);
        node.write(&format!("INSERT INTO items VALUES ({at}, randomblob(1000000))")).ok();
    });
    let fits =
        format!("SELECT count(*) FROM ({padded} WHERE x > 0 LIMIT 20000) GROUP BY pad LIMIT 1");
    assert_eq!(node.rows(&fits), json!([[1]]));
    node.assert_unharmed();
}

#[test]
fn a_refused_client_that_never_speaks_does_not_delay_a_shutdown() {
    let mut node = Confined::start();
    let select = || begin(&node, "/v1/queries", json!("SELECT 1"));
    let pooled: Vec<_> = (0..600).map(|_| select()).collect();
    assert!(pooled.iter().any(|(status, _)| *status == 429));
    let mut silent = socket(&node.url);
    // Connections are accepted in order, so the silent one is in once this is answered.
    assert_eq!(Http::new(&node.url).get("/v1/health").status, 200);
    rustix::process::kill_process(node.process.pid(), rustix::process::Signal::TERM).unwrap();
    // A node that is running gives it five seconds to speak.
    silent.set_read_timeout(Some(std::time::Duration::from_secs(4))).unwrap();
    assert_eq!(silent.read(&mut [0]).unwrap(), 0);
    assert!(node.process.child.wait().unwrap().success());
}

#[test]
fn a_client_that_is_refused_while_it_still_sends_a_large_request_hears_why() {
    let node = Confined::start();
    let large = format!(r#"[["SELECT ?", ["{}"]]]"#, "x".repeat(50_000_000));
    let request = node.agent.post(format!("{}/v1/transactions", node.url));
    let reply = request.header("Origin", "http://elsewhere.example").send(large).unwrap();
    assert_eq!(reply.status(), 403);
}

#[test]
fn a_refused_client_hears_why_however_long_it_takes_to_send_its_request() {
    const PARTS: usize = 150;
    let node = Confined::start();
    let send = |mut stream: &TcpStream, part_bytes: usize| {
        let length = PARTS * part_bytes;
        let head = "POST /v1/queries HTTP/1.1\r\nHost: localhost\r\nContent-Length";
        stream.write_all(format!("{head}: {length}\r\n\r\n").as_bytes()).unwrap();
        for _ in 0..PARTS {
            thread::sleep(std::time::Duration::from_millis(80));
            stream.write_all(&vec![b' '; part_bytes]).unwrap();
        }
        BufReader::new(stream).lines().next().unwrap().unwrap()
    };
    let full = Confined::start();
    let select = || begin(&full, "/v1/queries", json!("SELECT 1"));
    let _pooled: Vec<_> = (0..600).map(|_| select()).collect();
    thread::scope(|scope| {
        scope.spawn(|| assert!(send(&socket(&node.url), 200_000).contains("413")));
        // A file that closes meanwhile makes room, which the next client rightly gets.
        let mut admitted = Vec::new();
        eventually("a slow client finds the node full", || {
            admitted.push(socket(&full.url));
            send(admitted.last().unwrap(), 100).contains("429")
        });
    });
}

#[test]
fn a_connection_outlasts_a_body_that_comes_after_its_reply() {
    let node = Confined::start();
    let stream = socket(&node.url);
    let mut replies = BufReader::new(&stream);
    for _ in 0..5 {
        let head = "POST /v1/nothing HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n";
        (&stream).write_all(head.as_bytes()).unwrap();
        let mut reply = Vec::new();
        replies.read_until(b'}', &mut reply).unwrap();
        let reply = String::from_utf8(reply).unwrap();
        assert!(reply.contains(" 404 "), "{reply}");
        (&stream).write_all(b"[]").unwrap();
    }
}

#[test]
fn a_connection_closes_if_its_client_was_never_asked_for_its_body() {
    let node = Confined::start();
    let stream = socket(&node.url);
    let head = "POST /v1/nothing HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n";
    (&stream).write_all(format!("{head}Expect: 100-continue\r\n\r\n").as_bytes()).unwrap();
    let (mut replies, mut second) = (BufReader::new(&stream), Vec::new());
    let mut first = Vec::new();
    replies.read_until(b'}', &mut first).unwrap();
    assert!(String::from_utf8_lossy(&first).contains("connection: close"));
    // A node that still awaited the body would skip two bytes, and answer the rest.
    let _ = (&stream).write_all(format!("xx{head}\r\n[]").as_bytes());
    let _ = replies.read_until(b'}', &mut second);
    assert_eq!(String::from_utf8_lossy(&second).trim(), "");
}

#[test]
fn the_most_feed_consumers_stay_within_the_budget_whether_they_read_or_not() {
    let node = Confined::start();
    let follow = || {
        let mut stream = socket(&node.url);
        stream.write_all(b"GET /v1/changes HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
        let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
        assert!(lines.any(|line| line.contains("resume")));
        lines
    };
    let mut stalled = Vec::from_iter((0..128).map(|_| follow()));
    let prompt = stalled.split_off(124);
    let values = [
        ("unhex(printf('%.*c', 8000000, 'e'))", json!(vec![0xee; 4_000_000])),
        ("replace(printf('%.*c', 100000, 'x'), 'x', 'é\"😀')", json!("é\"😀".repeat(100_000))),
        ("'id-' || printf('%.*c', 90000, 'a')", json!(format!("id-{}", "a".repeat(90_000)))),
    ];
    for (id, (sql, _)) in values.iter().enumerate() {
        node.write(&format!("INSERT INTO items VALUES ({id}, {sql})")).ok();
    }
    // The last was stalled until now, and goes on where it was.
    for lines in prompt.into_iter().chain(stalled.pop()) {
        let mut rows = lines.filter(|line| line.starts_with(r#"{"row""#));
        for (id, (_, value)) in values.iter().enumerate() {
            let row = json!({"table": "items", "op": "insert", "key": {"id": id}, "values": {"value": value}});
            assert!(
                rows.next().unwrap().parse::<Value>().unwrap()["row"] == row,
                "row {id} differs"
            );
        }
        assert_eq!(node.count(), 3);
    }
    node.assert_serves();
    drop(stalled);
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_file_for_copy_is_refused_within_the_budget() {
    let node = Confined::start();
    let client = node.connect().await.unwrap();
    for (first, repeated, mebibytes, last, expected) in [
        ("", "1,a,", 40, "", "22P04"),
        ("0,5\" disk\n", "1,abcde\n", 300, "", "22P04"),
        ("0,5\" disk\n", "1,abcde\n", 300, "2,3\" disk\n", "54000"),
        ("0,", "abcd", 300, "\n", "54000"),
    ] {
        let piece = bytes::Bytes::from(repeated.repeat((1 << 20) / repeated.len()));
        let pieces = [first.into()].into_iter().chain(vec![piece; mebibytes]).chain([last.into()]);
        let mut sink = Box::pin(client.copy_in("COPY items FROM STDIN CSV").await.unwrap());
        for piece in pieces {
            futures_util::SinkExt::send(&mut sink, piece).await.unwrap();
        }
        assert_eq!(state(sink.as_mut().finish().await), expected);
    }
    node.assert_unharmed();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_array_stays_within_the_budget() {
    let node = Confined::start();
    let client = node.connect().await.unwrap();
    client.batch_execute("CREATE TABLE lists (id int PRIMARY KEY, list int[])").await.unwrap();
    let row = bytes::Bytes::from(format!("1\t{{{}1}}\n", "1,".repeat(10_000_000)));
    let mut sink = Box::pin(client.copy_in("COPY lists FROM STDIN").await.unwrap());
    futures_util::SinkExt::send(&mut sink, row).await.unwrap();
    assert_eq!(sink.as_mut().finish().await.unwrap(), 1);
    for sql in ["SELECT list FROM lists", "SELECT cardinality(list) FROM lists"] {
        assert_eq!(state(client.query(sql, &[]).await), "54000", "{sql}");
    }
    node.assert_unharmed();
}

#[test]
fn the_names_of_a_transactions_columns_count_as_its_results() {
    let node = Confined::start();
    let columns = Vec::from_iter((0..999).map(|at| format!("{}{at} TEXT", "c".repeat(57))));
    node.migrate(&format!("CREATE TABLE wide (k INTEGER PRIMARY KEY, {})", columns.join(", ")))
        .ok();
    let lookups = vec![json!(["SELECT * FROM wide WHERE k = ?", [1]]); 2000];
    let reply = node.post("/v1/transactions", json!(lookups));
    assert!(matches!(reply.status, 413 | 429), "{}", reply.status);
    node.assert_unharmed();
}
