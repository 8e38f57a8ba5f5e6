//! What a transaction learns about the schema while another client changes it.

use tokio_postgres::Client;

use crate::{Cluster, send, state, text};

const START: &str = "DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS turn;
    CREATE TABLE t (id int PRIMARY KEY, price int); CREATE TABLE turn (id int PRIMARY KEY, n int);
    INSERT INTO t VALUES (1, 5); INSERT INTO turn VALUES (1, 0)";
const HAS_COLUMN: &str =
    "SELECT count(*) FROM information_schema.columns WHERE column_name = 'currency'";
const ADD: &str = "ALTER TABLE t ADD COLUMN IF NOT EXISTS currency text";
const TO_CENTS: &str = "UPDATE t SET price = price * 100";
const TAKE_TURN: &str = "UPDATE turn SET n = n + 1";

async fn two_clients() -> (Cluster, Client, Client) {
    let cluster = Cluster::empty(1, &[]);
    let (client, other) = (cluster.connect("n0").await, cluster.connect("n0").await);
    (cluster, client, other)
}

#[tokio::test]
async fn a_migration_that_is_guarded_by_a_lookup_runs_once() {
    let (_cluster, client, other) = two_clients().await;
    for begin in [
        "BEGIN; SELECT id FROM turn FOR UPDATE",
        "BEGIN; SELECT oid FROM pg_class WHERE relname = 't' FOR UPDATE",
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        &format!("BEGIN; {TAKE_TURN}"),
    ] {
        for mine in
            [ADD, "CREATE TABLE IF NOT EXISTS turn (id int PRIMARY KEY)", "SAVEPOINT no_ddl"]
        {
            for (probes, has_rival) in [(false, true), (true, true), (false, false), (true, false)]
            {
                other.batch_execute(START).await.unwrap();
                send(&client, begin).await;
                if probes {
                    send(&client, "SAVEPOINT s").await;
                    assert_eq!(state(client.query("SELECT currency FROM t", &[]).await), "42703");
                    send(&client, "ROLLBACK TO s").await;
                } else {
                    assert_eq!(text(&client, HAS_COLUMN).await, "0");
                }
                if has_rival {
                    other.batch_execute(&format!("{ADD}; {TO_CENTS}; {TAKE_TURN}")).await.unwrap();
                }
                send(&client, &format!("{mine}; {TO_CENTS}")).await;
                let outcome = client.batch_execute("COMMIT").await;
                let price = text(&other, "SELECT price FROM t").await;
                assert_eq!(price, "500", "{begin}; {mine}: {probes}, {has_rival}, {outcome:?}");
                if has_rival {
                    assert_eq!(state(outcome), "40001");
                }
            }
        }
    }
}

#[tokio::test]
async fn ddl_without_rows_fails_if_a_checked_lookup_is_outdated() {
    let (_cluster, client, other) = two_clients().await;
    other.batch_execute(START).await.unwrap();
    send(&client, &format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {HAS_COLUMN}; DROP TABLE turn"))
        .await;
    send(&other, ADD).await;
    assert_eq!(state(client.batch_execute("COMMIT").await), "40001");
}

#[tokio::test]
async fn a_lookup_is_not_checked_where_a_read_would_not_be() {
    let (_cluster, client, other) = two_clients().await;
    for first in ["SELECT 1", TAKE_TURN] {
        other.batch_execute(START).await.unwrap();
        send(&client, &format!("BEGIN; {first}; {HAS_COLUMN}")).await;
        send(&other, ADD).await;
        assert_eq!(text(&client, HAS_COLUMN).await, "1");
        send(&client, &format!("{TO_CENTS}; COMMIT")).await;
    }
}

#[tokio::test]
async fn the_catalog_and_the_rows_are_of_one_moment() {
    let (_cluster, client, other) = two_clients().await;
    let price = "SELECT price FROM t";
    for (first, second) in [(price, HAS_COLUMN), (HAS_COLUMN, price)] {
        other.batch_execute(START).await.unwrap();
        send(&client, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {first}")).await;
        other.batch_execute(&format!("{ADD}; {TO_CENTS}")).await.unwrap();
        assert_eq!(state(client.batch_execute(second).await), "40001");
        send(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_transaction_with_ddl_is_not_told_of_an_old_schema() {
    let (_cluster, client, other) = two_clients().await;
    for lookup in [HAS_COLUMN, "SELECT currency FROM t"] {
        other.batch_execute(START).await.unwrap();
        send(&client, &format!("BEGIN; CREATE TABLE mine (id int PRIMARY KEY); {HAS_COLUMN}"))
            .await;
        send(&other, ADD).await;
        assert_eq!(state(client.batch_execute(lookup).await), "40001");
        send(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_migration_that_is_guarded_by_a_statement_which_succeeds_runs_once() {
    let (_cluster, client, other) = two_clients().await;
    let attempt = "SAVEPOINT s; ALTER TABLE t ADD COLUMN currency text; ROLLBACK TO s";
    for begin in ["BEGIN; SELECT id FROM turn FOR UPDATE", "BEGIN ISOLATION LEVEL SERIALIZABLE"] {
        for guard in ["SELECT * FROM t LIMIT 0", attempt] {
            for has_rival in [false, true] {
                other.batch_execute(START).await.unwrap();
                send(&client, &format!("{begin}; {guard}")).await;
                if has_rival {
                    other.batch_execute(&format!("{ADD}; {TO_CENTS}")).await.unwrap();
                }
                let outcome = client.batch_execute(&format!("{ADD}; {TO_CENTS}; COMMIT")).await;
                send(&client, "ROLLBACK").await;
                let price = text(&other, "SELECT price FROM t").await;
                assert_eq!(price, "500", "{begin}; {guard}: {has_rival}, {outcome:?}");
                if has_rival {
                    assert_eq!(state(outcome), "40001");
                }
            }
        }
    }
}

/// Each tells whether `t` has the column yet. One that fails is rolled back to its savepoint.
const GUARDS: &[&str] = &[
    "SELECT * FROM t LIMIT 0",
    "SELECT q.* FROM (SELECT * FROM t) q LIMIT 0",
    "DELETE FROM t WHERE false RETURNING *",
    "UPDATE t SET price = 0 WHERE false RETURNING t.*",
    "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING RETURNING *",
    "DECLARE c CURSOR FOR SELECT * FROM t WHERE false",
    "COPY t TO STDOUT",
    "INSERT INTO t VALUES (2, 2, 'EUR')",
    "SELECT 1 FROM t AS q (a, b, c)",
    "SELECT * FROM t WHERE false ORDER BY 3",
    "describe SELECT * FROM t",
    "describe DELETE FROM t RETURNING *",
];

async fn ask(client: &Client, guard: &str) {
    use futures_util::StreamExt;
    send(client, "SAVEPOINT s").await;
    match guard.strip_prefix("describe ") {
        Some(sql) => drop(client.prepare(sql).await.unwrap()),
        None if guard.starts_with("COPY") => {
            _ = client.copy_out(guard).await.unwrap().count().await
        }
        None => drop(client.batch_execute(guard).await),
    }
    send(client, "ROLLBACK TO s").await;
}

#[tokio::test]
async fn a_transaction_cannot_commit_on_columns_that_have_changed_however_it_learnt_them() {
    let (_cluster, client, other) = two_clients().await;
    let mut faults = Vec::new();
    for begin in ["BEGIN; SELECT id FROM turn FOR UPDATE", "BEGIN ISOLATION LEVEL SERIALIZABLE"] {
        for mine in [ADD, "SAVEPOINT no_ddl"] {
            for (guard, has_rival) in GUARDS.iter().flat_map(|it| [(it, false), (it, true)]) {
                other.batch_execute(START).await.unwrap();
                send(&client, begin).await;
                ask(&client, guard).await;
                if has_rival {
                    // It leaves alone the row that a guard may have read.
                    other.batch_execute(ADD).await.unwrap();
                }
                let outcome = client.batch_execute(&format!("{mine}; {TO_CENTS}; COMMIT")).await;
                send(&client, "ROLLBACK").await;
                let outcome = outcome.is_err().then(|| state(outcome));
                if outcome.as_deref() != has_rival.then_some("40001") {
                    faults.push(format!("{begin}; {guard}; {mine}: {has_rival}, {outcome:?}"));
                }
            }
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

/// In PostgreSQL the guard's lock on the table would keep the other migration waiting.
#[tokio::test]
async fn a_migration_that_is_guarded_by_columns_runs_once_at_the_default_level_too() {
    let (_cluster, client, other) = two_clients().await;
    for guard in [GUARDS[0], GUARDS[2]] {
        other.batch_execute(START).await.unwrap();
        send(&client, "BEGIN").await;
        ask(&client, guard).await;
        other.batch_execute(&format!("{ADD}; {TO_CENTS}")).await.unwrap();
        let outcome = client.batch_execute(&format!("{ADD}; {TO_CENTS}; COMMIT")).await;
        assert_eq!(state(outcome), "40001", "{guard}");
        send(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_change_to_columns_that_a_transaction_has_not_seen_is_no_conflict() {
    let (_cluster, client, other) = two_clients().await;
    other.batch_execute(START).await.unwrap();
    send(&client, "BEGIN ISOLATION LEVEL SERIALIZABLE").await;
    for sql in ["SELECT * FROM turn", "SELECT price FROM t", "SELECT count(*) FROM t", TO_CENTS] {
        client.execute(sql, &[]).await.unwrap();
    }
    send(&other, ADD).await;
    send(&client, "COMMIT").await;
    assert_eq!(text(&other, "SELECT price FROM t").await, "500");
}

#[tokio::test]
async fn only_a_call_that_reads_the_schema_is_a_lookup() {
    let (_cluster, client, other) = two_clients().await;
    for (call, is_lookup) in [
        ("version(), pg_backend_pid(), current_schema(), current_database(), current_user", false),
        ("oid FROM pg_type WHERE typname = 'int4'", false),
        ("to_regclass('missing')", true),
        ("'t'::regclass", true),
        ("count(*) FROM pg_attribute", true),
        ("count(*) FROM information_schema.tables", true),
    ] {
        other.batch_execute(START).await.unwrap();
        send(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM turn").await;
        send(&client, &format!("SELECT {call}")).await;
        send(&other, ADD).await;
        let outcome = client.batch_execute("SELECT * FROM turn").await;
        match is_lookup {
            true => assert_eq!(state(outcome), "40001", "{call}"),
            false => outcome.expect(call),
        }
        send(&client, "ROLLBACK").await;
    }
}
