//! Statements that are translated for one schema, and meet another.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures_util::SinkExt;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::differential::wire;
use crate::protocol::{message, raw_session, read_message};
use crate::{Cluster, catch_up, in_sqlite, send, state, text};

const ROUTES: &str = "DROP TABLE IF EXISTS routes;
    CREATE TABLE routes (id bigint PRIMARY KEY, legacy text, target text, at timestamp)";
const SHIFT: &str = "ALTER TABLE routes DROP legacy; ALTER TABLE routes ADD note text";
const RETYPE: &str = "ALTER TABLE routes DROP at; ALTER TABLE routes ADD at timestamptz";

#[tokio::test]
async fn a_commit_fails_exactly_if_a_schema_change_gave_its_statements_another_meaning() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    let listed = "INSERT INTO routes (id, target, at) VALUES (2, 't', '2027-01-01 09:00:00')";
    let replace = "ALTER TABLE routes RENAME target TO old; ALTER TABLE routes ADD target text";
    for (write, change, commits) in [
        ("INSERT INTO routes VALUES (2, 'l', 't', NULL)", SHIFT, false),
        ("INSERT INTO routes VALUES (2, 'l', 't', NULL)", "ALTER TABLE things ADD x text", true),
        ("UPDATE routes SET target = 't'", replace, false),
        (listed, RETYPE, false),
        (listed, SHIFT, true),
    ] {
        for dialect in ["postgres", "sqlite"] {
            send(&other, &format!("{ROUTES}; INSERT INTO routes (id) VALUES (1)")).await;
            send(&client, &format!("SET meshrow.dialect = {dialect}; BEGIN; {write}")).await;
            other.batch_execute(&change.replace(" x ", &format!(" {dialect} "))).await.unwrap();
            let outcome = client.batch_execute("COMMIT").await;
            if commits {
                outcome.unwrap();
            } else {
                assert_eq!(state(outcome), "40001", "{write}, after {change}");
            }
            let written = text(&other, "SELECT count(*) FROM routes WHERE target = 't'").await;
            assert_eq!(written == "1", commits, "{write}, after {change}");
        }
    }
}

#[tokio::test]
async fn ddl_commits_only_if_its_names_still_mean_what_they_did_when_it_ran() {
    let cluster = Cluster::empty(1, &[]);
    let (client, other) = (cluster.connect("n0").await, cluster.connect("n0").await);
    let start = "DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS u;
        DROP TABLE IF EXISTS free; CREATE TABLE t (k int PRIMARY KEY, a int, b int, c int);
        CREATE INDEX i ON t (c); CREATE VIEW v AS SELECT 1 AS one";
    let table = "DROP TABLE t; CREATE TABLE t (k int PRIMARY KEY, a int, b int, c int)";
    let column = "ALTER TABLE t DROP a; ALTER TABLE t RENAME b TO a";
    let free = "CREATE TABLE IF NOT EXISTS free (k int PRIMARY KEY, a int)";
    for (mine, theirs, commits) in [
        ("DROP TABLE t", table, false),
        ("ALTER TABLE t RENAME TO u", table, false),
        ("ALTER TABLE t ADD z int", table, false),
        ("ALTER TABLE t DROP a", column, false),
        ("ALTER TABLE t RENAME a TO z", column, false),
        ("ALTER TABLE t RENAME TO u; ALTER TABLE u DROP a", column, false),
        ("CREATE INDEX j ON t (a)", column, false),
        ("DROP VIEW v; CREATE VIEW v AS SELECT a FROM t", column, false),
        ("DROP INDEX i", "DROP INDEX i; CREATE INDEX i ON t (a)", false),
        ("DROP VIEW v", "DROP VIEW v; CREATE VIEW v AS SELECT 2 AS two", false),
        ("DROP TABLE IF EXISTS public.free", free, false),
        ("DROP INDEX IF EXISTS j", "CREATE INDEX j ON t (a)", false),
        (&format!("{free}; ALTER TABLE free DROP a"), free, false),
        (&format!("{free}; INSERT INTO free VALUES (1, 2)"), free, true),
        ("ALTER TABLE t DROP a", "ALTER TABLE t ADD z int", true),
        ("DROP INDEX i; DROP VIEW v; DROP TABLE t", free, true),
    ] {
        other.batch_execute(start).await.unwrap();
        send(&client, &format!("BEGIN; {mine}")).await;
        other.batch_execute(theirs).await.unwrap();
        let schema = &in_sqlite("SELECT sql FROM sqlite_schema ORDER BY name");
        let before = text(&other, schema).await;
        let outcome = client.batch_execute("COMMIT").await;
        assert_eq!(outcome.is_ok(), commits, "{mine}, beside {theirs}: {outcome:?}");
        if !commits {
            assert_eq!(state(outcome), "40001", "{mine}, beside {theirs}");
            assert_eq!(text(&other, schema).await, before);
        }
    }
}

/// In PostgreSQL the read's lock makes the other client wait, so the change never reaches its table.
#[tokio::test]
async fn a_change_fails_if_what_its_transaction_read_has_been_replaced_since() {
    let cluster = Cluster::empty(3, &[]);
    let (client, other) = (cluster.connect("n0").await, cluster.connect("n1").await);
    let start = "DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS u;
        CREATE TABLE t (k int PRIMARY KEY, a int, b int); CREATE TABLE u (k int PRIMARY KEY);
        CREATE INDEX i ON t (k); CREATE VIEW v AS SELECT 1 AS one";
    let table = "DROP TABLE t; CREATE TABLE t (k int PRIMARY KEY, a int, b int);
        CREATE INDEX i ON t (k); INSERT INTO t VALUES (1, 2, 3)";
    let column = "ALTER TABLE t DROP a; ALTER TABLE t RENAME b TO a";
    let view = "DROP VIEW v; CREATE VIEW v AS SELECT 2 AS two";
    for (theirs, mine, commits) in [
        (table, "DROP TABLE t", false),
        (table, "DROP TABLE T; COMMIT", false),
        (table, "DROP INDEX i", false),
        (table, "DELETE FROM t", false),
        (table, "SELECT * FROM t; DELETE FROM t; COMMIT", false),
        (table, "INSERT INTO u SELECT k FROM t", false),
        (table, "DROP TABLE u; UPDATE t SET a = 0", false),
        (column, "ALTER TABLE t DROP a", false),
        (column, "UPDATE t SET a = 0", false),
        (view, "DROP VIEW v", false),
        (table, "SELECT * FROM t", true),
        (table, "INSERT INTO u VALUES (1)", true),
        (view, "DROP TABLE t; CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)", true),
        ("ALTER TABLE t ADD z int", "DELETE FROM t", true),
        ("ALTER TABLE t DROP b", "ALTER TABLE t DROP a", true),
    ] {
        other.batch_execute(start).await.unwrap();
        catch_up(&client, &other).await;
        send(&client, "BEGIN; SELECT * FROM t, v").await;
        other.batch_execute(theirs).await.unwrap();
        catch_up(&client, &other).await;
        let outcome = client.batch_execute(mine).await;
        let outcome = outcome.and(client.batch_execute("COMMIT").await);
        assert_eq!(outcome.is_ok(), commits, "{mine}, after {theirs}: {outcome:?}");
        if !commits {
            assert_eq!(state(outcome), "40001", "{mine}, after {theirs}");
        }
    }
    send(&client, "BEGIN; SELECT * FROM t").await;
    other.batch_execute(table).await.unwrap();
    catch_up(&client, &other).await;
    assert_eq!(state(client.copy_in::<_, Bytes>("COPY t FROM STDIN").await.map(drop)), "40001");
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_replace_a_table_in_one_query_string_do_not_conflict() {
    let cluster = Cluster::empty(1, &[]);
    let replace = || async {
        let client = cluster.connect("n0").await;
        for _ in 0..20 {
            client.batch_execute(ROUTES).await.unwrap();
        }
    };
    tokio::join!(replace(), replace());
}

#[tokio::test]
async fn a_copy_stores_nothing_if_its_columns_move_while_it_is_sent() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    send(&client, ROUTES).await;
    let mut sink = pin!(client.copy_in("COPY routes FROM STDIN").await.unwrap());
    other.batch_execute(SHIFT).await.unwrap();
    sink.send(Bytes::from("1\tlegacy\t\\N\t\\N\n")).await.unwrap();
    assert_eq!(state(sink.finish().await), "40001");
    assert_eq!(text(&other, "SELECT count(*) FROM routes").await, "0");
}

/// Sends these and a `Sync`. Gives the last row or error as text.
async fn exchange(socket: &mut TcpStream, messages: &[(u8, &[u8])], end: (u8, u8)) -> String {
    let all = messages.iter().copied().chain([(end.0, &[][..])]);
    socket
        .write_all(&all.flat_map(|(kind, body)| message(kind, body)).collect::<Vec<_>>())
        .await
        .unwrap();
    let mut answer = String::new();
    loop {
        match read_message(socket).await {
            (kind, _) if kind == end.1 => return answer,
            (b'D' | b'E', body) => answer = String::from_utf8_lossy(&body).into_owned(),
            _ => {}
        }
    }
}

const SYNC: (u8, u8) = (b'S', b'Z');
const BIND: (u8, &[u8]) = (b'B', b"\0s\0\0\0\0\0\0\0");
const DESCRIBE: (u8, &[u8]) = (b'D', b"P\0");
const EXECUTE: (u8, &[u8]) = (b'E', b"\0\0\0\0\0");

#[tokio::test]
async fn a_portal_is_translated_again_if_the_schema_changes_before_it_runs() {
    let (cluster, client) = Cluster::start(1).await;
    send(&client, &format!("SET TimeZone = 'Asia/Tokyo'; {ROUTES}")).await;
    let mut socket = raw_session(&cluster).await;
    exchange(
        &mut socket,
        &[(b'P', b"\0SET TimeZone = 'Asia/Tokyo'\0\0\0"), (b'B', &[0; 8]), EXECUTE],
        SYNC,
    )
    .await;
    let parse = (b'P', &b"s\0INSERT INTO routes (id, at) VALUES (1, $1)\0\0\0"[..]);
    let bind = (b'B', &b"\0s\0\0\0\0\x01\0\0\0\x102027-01-01 09:00\0\0"[..]);
    exchange(&mut socket, &[parse, bind], (b'H', b'2')).await;
    client.batch_execute(RETYPE).await.unwrap();
    assert_eq!(exchange(&mut socket, &[EXECUTE], SYNC).await, "");
    assert_eq!(text(&client, "SELECT at FROM routes").await, "2027-01-01 09:00:00+09");
}

#[tokio::test]
async fn a_client_that_goes_by_old_types_is_told_to_prepare_again_in_words_that_drivers_know() {
    let (cluster, client) = Cluster::start(1).await;
    send(&client, &format!("{ROUTES}; INSERT INTO routes (id) VALUES (1)")).await;
    let mut socket = raw_session(&cluster).await;
    let parse = (b'P', &b"s\0SELECT at FROM routes\0\0\0"[..]);
    exchange(&mut socket, &[parse, BIND, DESCRIBE, EXECUTE], SYNC).await;
    client.batch_execute(SHIFT).await.unwrap();
    assert!(!exchange(&mut socket, &[BIND, EXECUTE], SYNC).await.contains("ERROR"));
    client.batch_execute(RETYPE).await.unwrap();
    let error = exchange(&mut socket, &[BIND, EXECUTE], SYNC).await;
    assert!(error.contains("C0A000") && error.contains("RRevalidateCachedQuery"), "{error}");
    for messages in [&[BIND, DESCRIBE, EXECUTE][..], &[BIND, EXECUTE]] {
        assert!(!exchange(&mut socket, messages, SYNC).await.contains("ERROR"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_that_are_valid_under_every_schema_do_not_fail_beside_changes() {
    let (cluster, client) = Cluster::start(1).await;
    let reader = cluster.connect("n0").await;
    send(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    send(&client, "ALTER TABLE accounts ADD added bigint DEFAULT 7").await;
    assert_eq!(text(&reader, "SELECT * FROM accounts WHERE id = 1").await, "1|100|7");

    let (done, mut clients) = (Arc::new(AtomicBool::new(false)), Vec::new());
    for sql in ["SELECT * FROM accounts", "UPDATE accounts SET balance = 1 RETURNING *"] {
        for is_simple in [false, true] {
            let (url, done) = (cluster.url("n0"), done.clone());
            clients.push(std::thread::spawn(move || {
                let mut client = wire::Client::of_node(&url);
                while !done.load(Relaxed) {
                    let outcome = if is_simple {
                        client.simple(sql)
                    } else {
                        client.extended(sql, &[], false)
                    };
                    assert_eq!(outcome.unwrap().rows.len(), 2);
                }
            }));
        }
    }
    for _ in 0..40 {
        send(&client, "ALTER TABLE accounts ADD extra text; ALTER TABLE accounts DROP extra").await;
    }
    done.store(true, Relaxed);
    clients.into_iter().for_each(|client| client.join().unwrap());
}
