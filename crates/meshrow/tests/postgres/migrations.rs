//! Transactions that change the schema and rows together.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_fleet::{Fleet, Options};

use crate::{Cluster, SCHEMA, catch_up, in_sqlite, state, text};

#[tokio::test(flavor = "multi_thread")]
async fn no_node_shows_a_schema_change_without_its_rows() {
    let (cluster, writer) = Cluster::start(3).await;
    let done = Arc::new(AtomicBool::new(false));
    let mut readers = Vec::new();
    for node in ["n0", "n1", "n2"] {
        let (reader, done) = (cluster.connect(node).await, done.clone());
        readers.push(tokio::spawn(async move {
            // One statement, so one moment: each view comes with one row and one more in the balance.
            let sql = "SET meshrow.dialect = sqlite;
                SELECT (SELECT count(*) FROM sqlite_schema WHERE name GLOB 'step_*'),
                (SELECT count(*) FROM things), (SELECT balance - 100 FROM accounts WHERE id = 1)";
            while !done.load(Relaxed) {
                let seen = text(&reader, sql).await;
                let counts: Vec<_> = seen.split('|').collect();
                assert!(counts.iter().all(|count| *count == counts[0]), "{node} showed {seen}");
            }
        }));
    }
    for step in 0..20 {
        let block = format!(
            "BEGIN; CREATE TABLE step_{step} (id INTEGER PRIMARY KEY); INSERT INTO step_{step} VALUES (1);
             INSERT INTO things (n) VALUES ({step}); UPDATE accounts SET balance = balance + 1; COMMIT"
        );
        writer.batch_execute(&block).await.unwrap();
    }
    done.store(true, Relaxed);
    for reader in readers {
        reader.await.unwrap();
    }

    // The rows are in the log, in snapshots, and open to later writes like any others.
    cluster.fleet.kill("n1").unwrap();
    cluster.fleet.start("n1").unwrap();
    cluster.fleet.add(1, None).unwrap();
    writer.batch_execute("DELETE FROM step_0; UPDATE step_1 SET id = 2").await.unwrap();
    let all =
        "SELECT (SELECT count(*) FROM step_0), (SELECT id FROM step_1), (SELECT id FROM step_19),
        (SELECT string_agg(id, ',') FROM things), (SELECT total FROM total)";
    let expected = text(&writer, all).await;
    assert!(expected.starts_with("0|2|1|") && expected.ends_with("|240"), "{expected}");
    for node in ["n1", "n2", "n3"] {
        let reader = cluster.connect(node).await;
        catch_up(&reader, &writer).await;
        assert_eq!(text(&reader, all).await, expected);
    }
}

#[tokio::test]
async fn a_transaction_with_ddl_that_fails_or_is_too_large_changes_nothing() {
    let (_cluster, client) = Cluster::start(1).await;
    client.batch_execute("SET meshrow.dialect = sqlite").await.unwrap();
    let create = "CREATE TABLE big (id INTEGER PRIMARY KEY, v BLOB)";
    let large = format!("{create}; INSERT INTO big VALUES (1, randomblob(2200000))");
    assert_eq!(state(client.batch_execute(&large).await), "54000");
    let broken = format!("{create}; UPDATE accounts SET balance = -1");
    assert_eq!(state(client.batch_execute(&broken).await), "23514");
    let fits = format!("{create}; INSERT INTO big VALUES (1, randomblob(2000000))");
    client.batch_execute(&fits).await.unwrap();
    assert_eq!(text(&client, "SELECT length(v) FROM big").await, "2000000");
}

#[tokio::test]
async fn the_largest_rows_reach_a_node_that_was_away_and_can_recreate_a_deleted_key() {
    let (cluster, client) = Cluster::start(5).await;
    cluster.fleet.stop("n4").unwrap();
    client.batch_execute("DELETE FROM accounts WHERE id = 2").await.unwrap();
    let block = "SET meshrow.dialect = sqlite; SET meshrow.strict = on;
        BEGIN; ALTER TABLE accounts ADD COLUMN photo BLOB;
        INSERT INTO accounts VALUES (2, 7, randomblob(2000000)); COMMIT";
    client.batch_execute(block).await.unwrap();
    cluster.fleet.start("n4").unwrap();
    let reader = cluster.connect("n4").await;
    catch_up(&reader, &client).await;
    let sql = "SELECT balance, length(photo) FROM accounts WHERE id = 2";
    assert_eq!(text(&reader, sql).await, "7|2000000");
}

/// Each form raises one balance by one. `{n}` is the number of the step.
const RAISES: [&str; 3] = [
    "CREATE TABLE step_{n} (id INTEGER PRIMARY KEY); UPDATE accounts SET balance = balance + 1 WHERE id = 1",
    "CREATE VIEW step_{n} AS SELECT * FROM accounts; INSERT INTO things (n) SELECT balance FROM step_{n} WHERE id = 1;
     UPDATE accounts SET balance = balance + 1 WHERE id = 1",
    "ALTER TABLE accounts ADD COLUMN step_{n} INTEGER; UPDATE accounts SET balance = balance + 1 WHERE id = 1",
];

#[tokio::test(flavor = "multi_thread")]
async fn a_migrations_rows_are_in_series_with_the_other_writes_of_its_node() {
    let (cluster, migrator) = Cluster::start(3).await;
    let done = Arc::new(AtomicBool::new(false));
    let slow = "(WITH RECURSIVE c (x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 300000) SELECT min(x) FROM c)";
    let mut writers = Vec::new();
    // The last outlasts its turn on the writer, and so runs beside it.
    for one in ["1", "1", slow] {
        let (writer, done) = (cluster.connect("n0").await, done.clone());
        writers.push(tokio::spawn(async move {
            let sql = format!("UPDATE accounts SET balance = balance + {one} WHERE id = 1");
            let mut count = 0;
            while !done.load(Relaxed) {
                let sent = Instant::now();
                match writer.batch_execute(&sql).await {
                    Ok(()) => count += 1,
                    // On a busy machine a vote can outlast a write's patience.
                    refused => {
                        assert_eq!(state(refused), "57000");
                        assert!(sent.elapsed() >= Duration::from_secs(2), "it did not wait");
                    }
                }
            }
            count
        }));
    }
    let mut expected = 100;
    for (step, raise) in RAISES.iter().cycle().take(12).enumerate() {
        let block = format!("BEGIN; {}; COMMIT", raise.replace("{n}", &step.to_string()));
        migrator.batch_execute(&block).await.unwrap();
        expected += 1;
    }
    done.store(true, Relaxed);
    for writer in writers {
        expected += writer.await.unwrap();
    }
    let balance = text(&migrator, "SELECT balance FROM accounts WHERE id = 1").await;
    assert_eq!(balance, expected.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_on_a_node_that_is_cut_off_holds_up_no_write() {
    let (cluster, client) = Cluster::start(3).await;
    let (migrator, writer) = (cluster.connect("n2").await, cluster.connect("n2").await);
    catch_up(&writer, &client).await;
    cluster.fleet.partition("n2").unwrap();
    let block = format!("BEGIN; {}; COMMIT", RAISES[0].replace("{n}", "0"));
    let migration = tokio::spawn(async move { migrator.batch_execute(&block).await });
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    writer.batch_execute("UPDATE accounts SET balance = 7").await.unwrap();
    cluster.fleet.heal().unwrap();
    migration.await.unwrap().unwrap();
    assert_eq!(text(&writer, "SELECT balance FROM accounts WHERE id = 1").await, "8");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_killed_during_its_vote_refuses_writes_until_it_knows() {
    // Votes between regions take long enough to be cut short.
    let dir = tempfile::tempdir().unwrap();
    let options = Options::new(env!("CARGO_BIN_EXE_meshrow"), dir.path()).size(5, 5);
    let cluster = Cluster { fleet: Fleet::up(options).unwrap(), _dir: dir };
    let client = cluster.connect("n0").await;
    client.batch_execute(SCHEMA).await.unwrap();
    let (fleet, raise) = (&cluster.fleet, "UPDATE accounts SET balance = balance + 1 WHERE id = 1");
    let offered = fleet.node("n4").unwrap().dir.join("undecided");
    let (mut raised, mut was_refused) = (0, false);
    // The vote may be over before the kill.
    for step in 0.. {
        let migrator = cluster.connect("n4").await;
        catch_up(&migrator, &client).await;
        let block = format!("BEGIN; {}; COMMIT", RAISES[0].replace("{n}", &step.to_string()));
        let migration = tokio::spawn(async move { migrator.batch_execute(&block).await });
        while !offered.exists() && !migration.is_finished() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        fleet.kill("n4").unwrap();
        fleet.partition("n4").unwrap();
        fleet.start("n4").unwrap();
        let writer = cluster.connect("n4").await;
        // Peers would show a write to another table after the migration, and this node before it.
        let other = writer.batch_execute("INSERT INTO things (n) VALUES (1)").await;
        let mut outcome = writer.batch_execute(raise).await;
        assert!(other.is_err() || outcome.is_ok(), "a write passed an undecided migration");
        fleet.heal().unwrap();
        let deadline = Instant::now() + Duration::from_secs(120);
        while outcome.is_err() {
            assert_eq!(state(outcome), "57000");
            assert!(Instant::now() < deadline, "the barricade never came down");
            (outcome, was_refused) = (writer.batch_execute(raise).await, true);
        }
        raised += 1;
        // A further decree would bring one that was left open.
        writer
            .batch_execute(&format!("CREATE TABLE after_{step} (k INT PRIMARY KEY)"))
            .await
            .unwrap();
        let sql = "SELECT balance - (SELECT count(*) FROM sqlite_schema WHERE name GLOB 'step_*')
                   FROM accounts WHERE id = 1";
        assert_eq!(text(&writer, &in_sqlite(sql)).await, (100 + raised).to_string());
        if was_refused {
            return;
        }
        assert!(step < 5, "no write was refused");
    }
}

#[tokio::test]
async fn a_transactions_own_index_is_no_conflict_though_it_orders_rows_otherwise() {
    let (_cluster, client) = Cluster::start(1).await;
    let backfill = "UPDATE accounts SET balance = 10 - id WHERE balance > 0 RETURNING id";
    let (create, drop) = ("CREATE INDEX i ON accounts (balance)", "DROP INDEX i");
    let reversed = "CREATE INDEX i ON accounts (balance DESC)";
    let indexes = in_sqlite("SELECT sql FROM sqlite_schema WHERE name = 'i'");
    for (steps, index) in [
        (&[backfill, "SELECT id, balance FROM accounts WHERE balance > 0", create][..], create),
        (&[backfill, drop, reversed, backfill, drop, create], create),
        (&[backfill, drop, "DROP INDEX things_by_n", "ALTER TABLE things DROP n", backfill], ""),
        (&[create, backfill], create),
        (&[backfill, drop], ""),
    ] {
        crate::send(&client, &format!("BEGIN; {}; COMMIT", steps.join(";"))).await;
        assert_eq!(text(&client, &indexes).await, index);
    }
}
