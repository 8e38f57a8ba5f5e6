//! A commit does what the client was shown, and an error says truly whether it wrote.

use std::collections::BTreeSet;

use futures_util::SinkExt;
use tokio::task::JoinSet;
use tokio_postgres::Client;

use crate::{Cluster, state, text};

const TABLES: &str = "
    CREATE TABLE jobs (id INTEGER PRIMARY KEY, owner TEXT);
    CREATE TABLE teams (id INTEGER PRIMARY KEY, touched INTEGER);
    CREATE TABLE seats (id BIGINT PRIMARY KEY, team INTEGER);
    INSERT INTO jobs VALUES (2, NULL), (3, NULL);
    INSERT INTO teams VALUES (1, 0), (2, 0)";

async fn start() -> (Cluster, Client, Client) {
    let (cluster, client) = Cluster::start(1).await;
    client.batch_execute(TABLES).await.unwrap();
    let other = cluster.connect("n0").await;
    (cluster, client, other)
}

async fn run(client: &Client, statements: &[&str]) {
    for sql in statements {
        client.batch_execute(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    }
}

#[tokio::test]
async fn a_commit_never_changes_other_rows_than_the_statement_did() {
    let (_cluster, client, other) = start().await;
    for write in [
        "DELETE FROM jobs WHERE id = (SELECT min(id) FROM jobs)",
        "UPDATE jobs SET owner = 'me' WHERE id = (SELECT min(id) FROM jobs)",
        "INSERT INTO seats SELECT min(id), 1 FROM jobs",
    ] {
        run(&client, &["BEGIN", write]).await;
        run(&other, &["INSERT INTO jobs VALUES (1, NULL)"]).await;
        assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{write}");
        assert_eq!(text(&client, "SELECT * FROM jobs ORDER BY id").await, "1|NULL,2|NULL,3|NULL");
        run(&other, &["DELETE FROM jobs WHERE id = 1"]).await;
    }
}

#[tokio::test]
async fn concurrent_counting_upserts_do_not_conflict() {
    let (_cluster, client, other) = start().await;
    let count = "INSERT INTO teams VALUES (9, 1) ON CONFLICT (id) DO UPDATE SET touched = teams.touched + 1";
    run(&client, &["BEGIN", count]).await;
    run(&other, &[count]).await;
    run(&client, &["COMMIT"]).await;
    assert_eq!(text(&client, "SELECT touched FROM teams WHERE id = 9").await, "2");
}

#[tokio::test]
async fn a_quota_that_is_checked_under_a_lock_on_the_parent_holds() {
    let (cluster, admin, _) = start().await;
    for lock in [
        "SELECT id FROM teams WHERE id = 1 FOR UPDATE",
        "UPDATE teams SET touched = touched WHERE id = 1",
        "UPDATE teams SET touched = touched + 1 WHERE id = 1",
    ] {
        let mut clients = Vec::new();
        for seat in 0..4 {
            let client = cluster.connect("n0").await;
            run(&client, &["BEGIN", lock]).await;
            assert_eq!(text(&client, "SELECT count(*) FROM seats WHERE team = 1").await, "0");
            run(&client, &[&format!("INSERT INTO seats VALUES ({seat}, 1)")]).await;
            clients.push(client);
        }
        run(&clients[0], &["COMMIT"]).await;
        for client in &clients[1..] {
            assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{lock}");
        }
        assert_eq!(text(&admin, "SELECT id FROM seats").await, "0");
        run(&admin, &["DELETE FROM seats"]).await;
    }
}

#[tokio::test]
async fn a_quota_holds_between_a_client_that_locks_by_reading_and_one_that_locks_by_updating() {
    let (_cluster, updater, reader) = start().await;
    let (lock, insert) =
        ("SELECT id FROM teams WHERE id = 1 FOR UPDATE", "INSERT INTO seats VALUES (1, 1)");
    let at_once = format!("BEGIN; {lock}; {insert}; COMMIT");
    let migration =
        format!("BEGIN; CREATE TABLE more (id INTEGER PRIMARY KEY); {lock}; {insert}; COMMIT");
    let nested = format!("INSERT INTO seats VALUES (1, ({lock}))");
    for rival in [&["BEGIN", lock, insert, "COMMIT"][..], &[&at_once], &[&nested], &[&migration]] {
        run(&updater, &["BEGIN", "UPDATE teams SET touched = touched + 1 WHERE id = 1"]).await;
        assert_eq!(text(&updater, "SELECT count(*) FROM seats WHERE team = 1").await, "0");
        run(&updater, &["INSERT INTO seats VALUES (2, 1)"]).await;
        run(&reader, rival).await;
        assert_eq!(state(updater.batch_execute("COMMIT").await), "40001", "{rival:?}");
        run(&reader, &["DELETE FROM seats"]).await;
    }
}

#[tokio::test]
async fn a_row_that_an_upsert_has_locked_is_contended_if_another_deletes_it() {
    let (_cluster, client, other) = start().await;
    let upsert = "INSERT INTO teams VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET touched = 1";
    let (delete, rekey) =
        ("DELETE FROM teams WHERE id = 1", "UPDATE teams SET id = 5 WHERE id = 1");
    for (lock, rival, last) in [
        (upsert, delete, "SELECT 1"),
        ("SET LOCAL meshrow.dialect = sqlite; REPLACE INTO teams VALUES (1, 1)", rekey, "SELECT 1"),
        (upsert, delete, delete),
    ] {
        run(&client, &["BEGIN", lock, "SELECT count(*) FROM seats"]).await;
        run(&other, &[rival, "INSERT INTO seats VALUES (1, 1)"]).await;
        run(&client, &["INSERT INTO seats VALUES (2, 1)", last]).await;
        assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{lock}; {last}");
        run(&other, &["DELETE FROM seats", upsert]).await;
    }
}

#[tokio::test]
async fn a_read_after_an_update_fails_the_commit_only_if_it_changed_and_the_row_was_contended() {
    let (_cluster, client, other) = start().await;
    let update = "UPDATE teams SET touched = touched + 1 WHERE id = 1";
    for meanwhile in
        ["UPDATE teams SET touched = 7 WHERE id = 2; INSERT INTO seats VALUES (1, 2)", update]
    {
        run(&client, &["BEGIN", update, "SELECT count(*) FROM seats"]).await;
        run(&other, &[meanwhile]).await;
        run(&client, &["COMMIT"]).await;
    }
    assert_eq!(text(&client, "SELECT touched FROM teams ORDER BY id").await, "3,7");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_insert_that_is_told_of_a_shutdown_is_stored() {
    let (cluster, _, _) = start().await;
    let (mut acknowledged, mut refused) = (BTreeSet::new(), BTreeSet::new());
    for round in 0..4_i64 {
        let mut writers = JoinSet::new();
        for writer in 0..16 {
            let client = cluster.connect("n0").await;
            let insert = client.prepare("INSERT INTO seats VALUES ($1, 0)").await.unwrap();
            writers.spawn(async move {
                let first = (16 * round + writer) << 20;
                let mut id = first;
                loop {
                    match client.execute(&insert, &[&id]).await {
                        Ok(_) => id += 1,
                        Err(error) => return (first..id, error),
                    }
                }
            });
        }
        let watcher = cluster.connect("n0").await;
        let begun = format!("SELECT count(*) > 100 FROM seats WHERE id >= {}", (16 * round) << 20);
        while !matches!(&*text(&watcher, &begun).await, "1" | "t") {}
        tokio::task::block_in_place(|| cluster.fleet.stop("n0")).unwrap();
        for (ids, error) in writers.join_all().await {
            let is_unknown = error.code().is_none_or(|code| code.code() == "40003");
            refused.extend((!is_unknown).then_some(ids.end));
            acknowledged.extend(ids);
        }
        tokio::task::block_in_place(|| cluster.fleet.start("n0")).unwrap();
    }
    let stored = text(&cluster.connect("n0").await, "SELECT id FROM seats").await;
    let stored: BTreeSet<i64> = stored.split(',').map(|id| id.parse().unwrap()).collect();
    assert!(stored.is_superset(&acknowledged));
    assert_eq!(stored.intersection(&refused).count(), 0, "of {} refused", refused.len());
}

#[tokio::test]
async fn a_read_token_makes_another_node_wait_for_what_the_session_read() {
    let (cluster, client) = Cluster::start(2).await;
    let other = cluster.connect("n1").await;
    cluster.fleet.partition("n1").unwrap();
    cluster.connect("n0").await.batch_execute("DELETE FROM accounts").await.unwrap();
    assert_eq!(text(&client, "SELECT count(*) FROM accounts").await, "0");
    let after = format!("SET meshrow.after = '{}'", text(&client, "SHOW meshrow.read_token").await);
    run(&other, &["SET statement_timeout = '300ms'"]).await;
    assert_eq!(state(other.batch_execute(&after).await), "55P03");
    cluster.fleet.heal().unwrap();
    run(&other, &["SET statement_timeout = '2min'", &after]).await;
    assert_eq!(text(&other, "SELECT count(*) FROM accounts").await, "0");
}

#[tokio::test]
async fn the_token_of_an_insert_covers_what_its_transaction_has_seen() {
    let (cluster, _client) = Cluster::start(1).await;
    let session = cluster.connect("n0").await;
    let insert = "INSERT INTO things (n) VALUES (1)";
    let covers_reads = async |statements: &[&str]| {
        run(&session, statements).await;
        text(&session, "SHOW meshrow.token").await.contains('.')
    };
    let read = "SELECT * FROM accounts";
    assert!(covers_reads(&[&format!("{read}; {insert}")]).await);
    assert!(covers_reads(&["BEGIN", read, insert, "COMMIT"]).await);
    assert!(covers_reads(&["BEGIN", insert, read, "COMMIT"]).await);
    let undone = "SAVEPOINT s; DELETE FROM accounts RETURNING id; ROLLBACK TO s";
    assert!(covers_reads(&["BEGIN", undone, insert, "COMMIT"]).await);
    assert!(!covers_reads(&[read, "BEGIN", insert, "COMMIT"]).await);
}

#[tokio::test]
async fn the_members_table_is_on_this_port_too() {
    let (_cluster, client) = Cluster::start(1).await;
    let sql = "SELECT m.name, m.voter FROM meshrow_members m, accounts WHERE accounts.id = $1";
    let row = client.query_one(sql, &[&1_i64]).await.unwrap();
    assert_eq!((row.get::<_, &str>(0), row.get::<_, bool>(1)), ("n0", true));
    assert_eq!(
        text(&client, "SELECT count(*) FROM meshrow_members WHERE name LIKE 'N%'").await,
        "0"
    );
}

#[tokio::test]
async fn a_session_that_read_rows_which_were_then_stranded_gets_no_read_token() {
    let (cluster, client) = Cluster::start(3).await;
    let session = cluster.connect("n2").await;
    let voters = "SELECT count(*) FROM meshrow_members WHERE voter";
    while text(&client, voters).await != "3" || text(&session, voters).await != "3" {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    cluster.fleet.partition("n2").unwrap();
    cluster.connect("n2").await.batch_execute("DELETE FROM accounts").await.unwrap();
    assert_eq!(text(&session, "SELECT count(*) FROM accounts").await, "0");
    let http = |name| meshrow_client::Client::new(&cluster.fleet.node(name).unwrap().http).unwrap();
    http("n0").retire("n2", true).await.unwrap();
    cluster.fleet.heal().unwrap();
    while http("n2").status().await.unwrap().stranded == 0 || http("n2").health().await.is_err() {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }

    assert_eq!(state(session.batch_execute("SHOW meshrow.read_token").await), "57P03");
    assert!(session.batch_execute("SELECT 1").await.is_err(), "a pool would keep it");
    let fresh = cluster.connect("n2").await;
    assert_eq!(text(&fresh, "SELECT count(*) FROM accounts").await, "2");
    assert!(text(&fresh, "SHOW meshrow.read_token").await.starts_with("at."));
}

#[tokio::test]
async fn a_row_that_is_inserted_and_deleted_again_works_as_a_lock() {
    let (_cluster, client, other) = start().await;
    let (insert, release) = ("INSERT INTO jobs VALUES (7, 'me')", "DELETE FROM jobs WHERE id = 7");
    let (read, write) = ("SELECT count(*) FROM seats", "INSERT INTO seats VALUES (1, 1)");
    let cursor = format!("DECLARE c CURSOR FOR {read}; FETCH 1 FROM c");
    let undone = format!("SAVEPOINT s; {read}; ROLLBACK TO s");
    for (lock, read) in [
        (insert, read),
        (insert, &cursor),
        (insert, &undone),
        ("INSERT INTO jobs VALUES (7, 'me') ON CONFLICT DO NOTHING", read),
        ("INSERT INTO jobs VALUES (7, lower('ME')) RETURNING id", read),
        ("COPY jobs FROM STDIN", read),
    ] {
        for is_contended in [true, false] {
            run(&client, &["BEGIN"]).await;
            if lock.starts_with("COPY") {
                let mut sink = std::pin::pin!(client.copy_in(lock).await.unwrap());
                sink.send(bytes::Bytes::from("7\tme\n")).await.unwrap();
                sink.finish().await.unwrap();
            } else {
                run(&client, &[lock]).await;
            }
            run(&client, &[read]).await;
            let rival = ["BEGIN", insert, write, release, "COMMIT"];
            run(&other, if is_contended { &rival } else { &rival[2..3] }).await;
            run(&client, &["INSERT INTO seats VALUES (2, 1)", release]).await;
            let outcome = client.batch_execute("COMMIT").await;
            match is_contended {
                true => assert_eq!(state(outcome), "40001", "{lock}; {read}"),
                false => outcome.unwrap(),
            }
            run(&other, &["DELETE FROM seats"]).await;
        }
    }
}

#[tokio::test]
async fn an_earlier_statement_that_now_fails_is_a_conflict_for_whatever_follows() {
    let (_cluster, client, other) = start().await;
    let (insert, zero) = ("INSERT INTO jobs VALUES (7, NULL)", "UPDATE accounts SET balance = 0");
    let most = "UPDATE accounts SET balance = 9223372036854775807";
    let reset = ["DELETE FROM jobs", "DELETE FROM seats", "UPDATE accounts SET balance = 100"];
    let later = "INSERT INTO seats SELECT count(*), 1 FROM jobs, accounts";
    for level in ["READ COMMITTED", "SERIALIZABLE"] {
        for (earlier, rival) in [
            (insert, insert),
            ("UPDATE accounts SET balance = balance - 1 WHERE id = 1", zero),
            ("UPDATE accounts SET balance = balance + 1", most),
            ("SELECT 100 / balance FROM accounts FOR UPDATE; SELECT 1", zero),
            ("SELECT 100 / balance FROM accounts FOR UPDATE; DELETE FROM things", zero),
        ] {
            for next in ["COMMIT", &format!("{later}; COMMIT"), &format!("{later}; SAVEPOINT s")] {
                run(&other, &reset).await;
                run(&client, &[&format!("BEGIN ISOLATION LEVEL {level}"), earlier]).await;
                run(&other, &[rival]).await;
                // A statement that still has the old moment leaves the conflict to the commit.
                let outcome = match client.batch_execute(next).await {
                    Ok(()) => client.batch_execute("COMMIT").await,
                    failed => failed,
                };
                assert_eq!(state(outcome), "40001", "{level}: {earlier}; {next}");
                run(&client, &["ROLLBACK"]).await;
            }
        }
    }
}

#[tokio::test]
async fn an_earlier_schema_change_that_now_fails_is_a_conflict() {
    let (_cluster, client, other) = start().await;
    let create = "CREATE TABLE more (id INTEGER PRIMARY KEY)";
    for (earlier, rival) in [
        (create, create),
        ("CREATE INDEX i ON jobs (owner)", "CREATE INDEX i ON seats (team)"),
        ("ALTER TABLE jobs RENAME TO tasks", "CREATE VIEW tasks AS SELECT 1"),
        ("DROP TABLE more", "CREATE VIEW v AS SELECT id FROM more"),
        ("ALTER TABLE teams DROP touched", "CREATE INDEX j ON teams (touched)"),
    ] {
        run(&client, &["BEGIN", earlier]).await;
        run(&other, &[rival]).await;
        assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{earlier}");
    }
}

#[tokio::test]
async fn a_duplicate_key_names_its_table_and_its_constraint() {
    let (_cluster, client, _) = start().await;
    let error = client.batch_execute("INSERT INTO jobs VALUES (2, NULL)").await.unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!((error.table(), error.constraint()), (Some("jobs"), Some("jobs_pkey")));
}
