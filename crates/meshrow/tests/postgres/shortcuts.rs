//! However a transaction is sent, and whatever it holds, it has one clock, its locks and its checks.

use tokio_postgres::Client;

use crate::{Cluster, in_sqlite, send, state, text};

const TABLES: &str = "
    CREATE TABLE teams (id INTEGER PRIMARY KEY, touched INTEGER);
    CREATE TABLE seats (id INTEGER PRIMARY KEY, team INTEGER);
    CREATE TABLE routes (name TEXT PRIMARY KEY, seen TIMESTAMPTZ);
    INSERT INTO teams VALUES (1, 0); INSERT INTO seats VALUES (9, 9)";
const LOCK: &str = "SELECT id FROM teams WHERE id = 1 FOR UPDATE";
const TOUCH: &str = "UPDATE teams SET touched = touched + 1 WHERE id = 1";
const COUNT: &str = "SELECT count(*) FROM seats WHERE team = 1";

async fn start() -> (Cluster, Client, Client) {
    let (cluster, client) = Cluster::start(1).await;
    client.batch_execute(TABLES).await.unwrap();
    let other = cluster.connect("n0").await;
    (cluster, client, other)
}

#[tokio::test]
async fn now_stands_still_in_a_query_string() {
    let (_cluster, client, _) = start().await;
    send(&client, "INSERT INTO routes VALUES ('live', '2020-01-01'), ('old', '2020-01-01')").await;
    let sweep =
        "UPDATE routes SET seen = now() WHERE name = 'live'; DELETE FROM routes WHERE seen < now()";
    client.batch_execute(sweep).await.unwrap();
    assert_eq!(text(&client, "SELECT name FROM routes").await, "live");
    for first in ["SELECT now()", "UPDATE routes SET seen = now() RETURNING seen"] {
        let times = text(&client, &format!("{first}; SELECT now()")).await;
        let (first, second) = times.split_once(',').unwrap();
        assert_eq!(first, second);
    }
}

#[tokio::test]
async fn a_locking_read_that_opens_a_pipeline_is_checked() {
    let (cluster, _, other) = start().await;
    let mut client = cluster.raw("n0");
    client.without_sync("SELECT touched FROM teams WHERE id = 1 FOR UPDATE").unwrap();
    send(&other, TOUCH).await;
    let outcome = client.extended("UPDATE teams SET touched = 100", &[], false);
    assert_eq!(outcome.unwrap_err().state, "40001");
}

#[tokio::test]
async fn a_serializable_pipeline_sees_one_moment() {
    let (cluster, _, other) = start().await;
    let mut client = cluster.raw("n0");
    client.simple("SET default_transaction_isolation = serializable").unwrap();
    let read = "SELECT touched FROM teams";
    let before = client.without_sync(read).unwrap().rows;
    send(&other, TOUCH).await;
    match client.extended(read, &[], false) {
        Ok(answer) => assert_eq!(answer.rows, before),
        Err(failure) => assert_eq!(failure.state, "40001"),
    }
}

#[tokio::test]
async fn a_setting_is_rolled_back_with_its_query_string() {
    let (_cluster, client, _) = start().await;
    let failing = "SET statement_timeout = '77s'; UPDATE accounts SET balance = -1";
    assert_eq!(state(client.batch_execute(failing).await), "23514");
    assert_eq!(text(&client, "SHOW statement_timeout").await, "0");
}

#[tokio::test]
async fn locked_reads_are_checked_though_no_row_is_written() {
    let (_cluster, client, other) = start().await;
    for (at, ending) in [
        "SELECT 1",
        "SAVEPOINT a; DELETE FROM teams; SELECT * FROM teams; ROLLBACK TO a",
        "CREATE TABLE more (id INTEGER PRIMARY KEY)",
        "CREATE TABLE IF NOT EXISTS more (id INTEGER PRIMARY KEY)",
        "ALTER TABLE teams ADD note TEXT; SELECT * FROM teams; ALTER TABLE teams DROP note",
        "ALTER TABLE teams DROP COLUMN touched",
    ]
    .iter()
    .enumerate()
    {
        let begin = ["BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE"][at % 2];
        let block = format!("{begin}; SELECT touched FROM teams FOR UPDATE; {ending}");
        send(&client, &block).await;
        send(&other, TOUCH).await;
        assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{ending}");
        send(&client, &format!("{block}; COMMIT")).await;
    }
}

#[tokio::test]
async fn a_read_between_two_schema_changes_is_checked_on_the_schema_that_it_saw() {
    let (_cluster, client, other) = start().await;
    let block = "BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE teams RENAME TO old;
                 SELECT touched FROM old; DROP TABLE old; INSERT INTO seats VALUES (1, 1)";
    send(&client, block).await;
    send(&other, TOUCH).await;
    assert_eq!(state(client.batch_execute("COMMIT").await), "40001");
    send(&client, &format!("{block}; COMMIT")).await;
    assert_eq!(state(other.batch_execute(TOUCH).await), "42P01");
}

#[tokio::test]
async fn a_lone_locking_write_with_binary_results_counts_as_a_lock() {
    let (_cluster, client, other) = start().await;
    send(&client, &format!("BEGIN; {TOUCH}; {COUNT}")).await;
    let insert = "INSERT INTO seats SELECT 1, id FROM teams WHERE id = 1 FOR UPDATE RETURNING id";
    other.query_one(insert, &[]).await.unwrap();
    assert_eq!(state(client.batch_execute("COMMIT").await), "40001");
}

#[tokio::test]
async fn what_was_seen_in_a_savepoint_counts_while_an_older_lock_stands() {
    let (_cluster, client, other) = start().await;
    let (taken, own) = ("INSERT INTO seats VALUES (9, 1)", "INSERT INTO seats VALUES (2, 1)");
    let nested = format!("{own}; SAVEPOINT b; {COUNT}; ROLLBACK TO b");
    let rival = format!("BEGIN; {TOUCH}; INSERT INTO seats VALUES (1, 1); COMMIT");
    for lock in ["SELECT id FROM teams FOR UPDATE", TOUCH] {
        for inner in [COUNT, &nested] {
            for is_contended in [true, false] {
                send(&client, &format!("BEGIN; {lock}; SAVEPOINT a; {inner}")).await;
                assert_eq!(state(client.batch_execute(taken).await), "23505");
                send(&client, &format!("ROLLBACK TO a; {own}")).await;
                if is_contended {
                    send(&other, &rival).await;
                    assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{inner}");
                } else {
                    send(&client, "COMMIT").await;
                }
                assert_eq!(text(&other, COUNT).await, "1");
                send(&other, "DELETE FROM seats WHERE team = 1").await;
            }
        }
    }
    // A lock ends with the savepoint in which it was taken.
    send(&client, &format!("BEGIN; SAVEPOINT a; {LOCK}; ROLLBACK TO a; {COUNT}; {own}")).await;
    send(&other, &rival).await;
    send(&client, "COMMIT").await;
}

#[tokio::test]
async fn access_modes_follow_savepoints_and_cannot_be_loosened_late() {
    let (_cluster, client, _) = start().await;
    for ending in ["ROLLBACK TO a", "RELEASE a"] {
        let block =
            format!("BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; {ending}; {TOUCH}; COMMIT");
        send(&client, &block).await;
    }
    for (before, refused, code) in [
        ("BEGIN READ ONLY; SAVEPOINT a", "SET TRANSACTION READ WRITE", "25001"),
        ("BEGIN READ ONLY; SELECT 1", "SET TRANSACTION READ WRITE", "25001"),
        ("BEGIN; SELECT * FROM teams", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "25001"),
        ("BEGIN", "DISCARD ALL", "25001"),
        ("BEGIN READ ONLY", LOCK, "25006"),
    ] {
        send(&client, before).await;
        assert_eq!(state(client.batch_execute(refused).await), code, "{before}");
        send(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn what_an_error_showed_in_a_savepoint_is_checked() {
    let (_cluster, client, other) = start().await;
    let (read, write) = ("SELECT 1 / touched FROM teams", "UPDATE teams SET touched = 1 / touched");
    let serializable = "BEGIN ISOLATION LEVEL SERIALIZABLE";
    let after_write = format!("{serializable}; DELETE FROM routes");
    for begin in [serializable, &after_write, &format!("BEGIN; {LOCK}")] {
        for (failing, is_disturbed) in [(read, false), (read, true), (write, false), (write, true)]
        {
            send(&other, "UPDATE teams SET touched = 0").await;
            send(&client, &format!("{begin}; SAVEPOINT a")).await;
            assert_eq!(state(client.batch_execute(failing).await), "22012");
            send(&client, "ROLLBACK TO a; DELETE FROM seats").await;
            if is_disturbed {
                send(&other, TOUCH).await;
                assert_eq!(
                    state(client.batch_execute("COMMIT").await),
                    "40001",
                    "{begin}; {failing}"
                );
            } else {
                send(&client, "COMMIT").await;
            }
        }
    }
}

#[tokio::test]
async fn a_begin_that_is_refused_opens_no_block() {
    let (_cluster, client) = Cluster::start(1).await;
    let late = client.batch_execute("SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE").await;
    assert_eq!(state(late), "25001");
    assert_eq!(text(&client, "SHOW transaction_isolation").await, "read committed");
}

#[tokio::test]
async fn a_schema_change_can_be_rolled_back_past_reads_that_it_did_not_touch() {
    let (_cluster, client, other) = start().await;
    let (create, back) =
        ("SAVEPOINT a; CREATE TABLE more (id INTEGER PRIMARY KEY)", "ROLLBACK TO a");
    let again = "CREATE VIEW one AS SELECT 1; DELETE FROM routes";
    for lock in [LOCK, TOUCH] {
        for inner in [COUNT, &format!("{COUNT}; {again}; {COUNT}")] {
            let block = format!("BEGIN; {lock}; {create}; {inner}; {back}; DELETE FROM routes");
            send(&client, &format!("{block}; COMMIT")).await;
            assert_eq!(state(client.batch_execute("SELECT * FROM more").await), "42P01");
            // What the read showed is still checked.
            send(&client, &block).await;
            send(&other, &format!("BEGIN; {TOUCH}; INSERT INTO seats VALUES (1, 1); COMMIT")).await;
            assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{block}");
            send(&other, "DELETE FROM seats WHERE team = 1").await;
        }
        for read in ["SELECT * FROM more", &in_sqlite("SELECT name FROM sqlite_schema")] {
            send(&client, &format!("BEGIN; {lock}; {create}; {read}")).await;
            assert_eq!(state(client.batch_execute(back).await), "0A000", "{read}");
            send(&client, "ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn an_upsert_locks_a_row_that_its_condition_leaves_as_it_is() {
    let (_cluster, client, other) = start().await;
    for rows in ["VALUES (1, 0)", "VALUES (2, 0), (1, 0)", "SELECT id, 0 FROM teams WHERE id = 1"] {
        let lock = format!(
            "INSERT INTO teams {rows} ON CONFLICT (id) DO UPDATE SET touched = 0 WHERE false"
        );
        let take = |seat| format!("BEGIN; {lock}; {COUNT}; INSERT INTO seats VALUES ({seat}, 1)");
        send(&other, "INSERT INTO teams VALUES (2, 0) ON CONFLICT DO NOTHING").await;
        send(&client, &take(1)).await;
        send(&other, &format!("{}; COMMIT", take(2))).await;
        assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{rows}");
        send(&other, "DELETE FROM seats WHERE team = 1").await;
        // It is also the rival of an update, even when it comes with its commit.
        send(&client, &format!("BEGIN; {TOUCH}; {COUNT}; INSERT INTO seats VALUES (1, 1)")).await;
        other.batch_execute(&format!("{lock}; INSERT INTO seats VALUES (2, 1)")).await.unwrap();
        assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{rows}");
        send(&other, "DELETE FROM seats WHERE team = 1").await;
    }
}

#[tokio::test]
async fn a_slow_statement_runs_again_at_the_commit_only_if_its_table_has_changed() {
    let (cluster, client, other) = start().await;
    let status = meshrow_client::Client::new(&cluster.fleet.node("n0").unwrap().http).unwrap();
    let cpu = async || status.status().await.unwrap().counters.cpu_micros;
    let slow = "UPDATE teams SET touched = touched + 1 WHERE id = (WITH RECURSIVE n(i) AS \
        (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000000) SELECT min(i) FROM n)";
    for (meanwhile, total) in [("UPDATE seats SET team = 1", "1"), (TOUCH, "3")] {
        send(&client, "BEGIN").await;
        let began = cpu().await;
        send(&client, slow).await;
        send(&other, meanwhile).await;
        let rehearsed = cpu().await;
        send(&client, "COMMIT").await;
        let (first, second) = (rehearsed - began, cpu().await - rehearsed);
        assert!(meanwhile == TOUCH || second < first / 2, "{second} µs after {first}");
        assert_eq!(text(&other, "SELECT touched FROM teams").await, total);
    }
}
