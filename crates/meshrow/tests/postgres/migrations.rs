//! Transactions that change the schema and rows together.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::{Cluster, catch_up, state, text};

#[tokio::test(flavor = "multi_thread")]
async fn no_node_shows_a_schema_change_without_its_rows() {
    let (cluster, writer) = Cluster::start(3).await;
    let done = Arc::new(AtomicBool::new(false));
    let mut readers = Vec::new();
    for node in ["n0", "n1", "n2"] {
        let (reader, done) = (cluster.connect(node).await, done.clone());
        readers.push(tokio::spawn(async move {
            // One statement, so one moment: each view comes with one row and one more in the balance.
            let sql = "SELECT (SELECT count(*) FROM sqlite_schema WHERE name GLOB 'step_*'),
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
        (SELECT group_concat(id) FROM things), (SELECT total FROM total)";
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
    let block = "SET meshrow.strict = on; BEGIN; ALTER TABLE accounts ADD COLUMN photo BLOB;
        INSERT INTO accounts VALUES (2, 7, randomblob(2000000)); COMMIT";
    client.batch_execute(block).await.unwrap();
    cluster.fleet.start("n4").unwrap();
    let reader = cluster.connect("n4").await;
    catch_up(&reader, &client).await;
    let sql = "SELECT balance, length(photo) FROM accounts WHERE id = 2";
    assert_eq!(text(&reader, sql).await, "7|2000000");
}
