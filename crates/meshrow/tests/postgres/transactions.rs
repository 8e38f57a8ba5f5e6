use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use tokio_postgres::Client;

use crate::{Cluster, catch_up, connect, in_sqlite, send, state, text};

#[tokio::test]
async fn a_transaction_sees_its_own_writes_and_others_see_them_only_after_the_commit() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    for (ending, total) in [("ROLLBACK", "200"), ("COMMIT", "105")] {
        send(
            &client,
            "BEGIN; INSERT INTO accounts VALUES (3, 5); DELETE FROM accounts WHERE id = 1",
        )
        .await;
        assert_eq!(text(&client, "SELECT * FROM total").await, "105");
        assert_eq!(text(&other, "SELECT * FROM total").await, "200");
        send(&client, ending).await;
        assert_eq!(text(&other, "SELECT * FROM total").await, total);
    }
}

#[tokio::test]
async fn own_writes_are_seen_however_their_table_is_reached() {
    let (_cluster, client) = Cluster::start(1).await;
    send(
        &client,
        "CREATE VIEW few AS SELECT 1 FROM Accounts; CREATE VIEW more AS SELECT * FROM few",
    )
    .await;
    send(&client, "BEGIN; DELETE FROM accounts WHERE id = 1").await;
    for source in ["ACCOUNTS", "more", "(SELECT 1 id UNION SELECT 2) JOIN accounts USING (id)"] {
        assert_eq!(text(&client, &format!("SELECT count(*) FROM {source}")).await, "1");
    }
}

#[tokio::test]
async fn an_idle_transaction_stalls_neither_writers_nor_replication() {
    let (cluster, idle) = Cluster::start(2).await;
    send(&idle, "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1").await;
    let abandoned = cluster.connect("n0").await;
    send(&abandoned, "BEGIN; DELETE FROM accounts").await;
    drop(abandoned);

    let (near, far) = (cluster.connect("n0").await, cluster.connect("n1").await);
    send(&near, "UPDATE accounts SET balance = balance + 10 WHERE id = 1").await;
    send(&far, "UPDATE accounts SET balance = 7 WHERE id = 2").await;
    catch_up(&near, &far).await;
    send(&idle, "COMMIT").await;
    catch_up(&far, &idle).await;
    assert_eq!(text(&far, "SELECT balance FROM accounts").await, "111,7");
}

#[tokio::test]
async fn a_commit_fails_if_what_the_client_relied_on_has_changed() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    let bump = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
    let mark = "INSERT INTO things (id) VALUES ('lost')";
    for statements in [
        format!("BEGIN; {mark}; {bump} RETURNING balance"),
        format!("BEGIN; {mark}; {bump}; SELECT * FROM total"),
        format!("BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE; {mark}"),
        format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM total; {mark}"),
        format!("BEGIN IMMEDIATE; {mark}; SELECT * FROM total"),
    ] {
        send(&client, &statements).await;
        send(&other, bump).await;
        assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{statements}");
    }
    send(&client, &format!("BEGIN; {mark}; {bump}")).await;
    send(&other, "DELETE FROM accounts WHERE id = 1").await;
    assert_eq!(state(client.batch_execute("COMMIT").await), "40001");
    assert_eq!(text(&client, "SELECT count(*) FROM things").await, "0");
}

#[tokio::test]
async fn a_serializable_transaction_never_mixes_two_moments() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    send(&client, "BEGIN ISOLATION LEVEL SERIALIZABLE").await;
    assert_eq!(text(&client, "SELECT balance FROM accounts WHERE id = 1").await, "100");
    send(&other, "UPDATE accounts SET balance = 0").await;
    // It gives the old value while it keeps its snapshot, and fails once it has let that go.
    let error = loop {
        match client.query_one("SELECT balance FROM accounts WHERE id = 2", &[]).await {
            Ok(row) => assert_eq!(row.get::<_, i64>(0), 100),
            failed => break state(failed),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    assert_eq!(error, "40001");
}

#[tokio::test]
async fn a_serializable_transaction_keeps_its_moment_between_schema_changes() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    let read = "SELECT balance FROM accounts WHERE id = 1";
    let create = |name| format!("CREATE TABLE {name} (id INTEGER PRIMARY KEY)");
    send(
        &client,
        &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {}; {read}; {}", create("a"), create("b")),
    )
    .await;
    send(&other, "UPDATE accounts SET balance = 0 WHERE id = 2").await;
    send(&client, &format!("SELECT 1; {}", create("c"))).await;
    send(&other, "UPDATE accounts SET balance = 0 WHERE id = 1").await;
    assert_eq!(state(client.batch_execute(read).await), "40001");
}

#[tokio::test]
async fn random_keys_and_times_are_committed_as_the_client_saw_them() {
    let (cluster, client) = Cluster::start(2).await;
    send(&client, "BEGIN").await;
    let mut returned = Vec::new();
    for _ in 0..3 {
        returned.push(
            text(&client, "INSERT INTO things (n) VALUES (random()) RETURNING id, n, at").await,
        );
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    send(&client, "COMMIT").await;
    returned.sort();
    let far = cluster.connect("n1").await;
    catch_up(&far, &client).await;
    assert_eq!(text(&far, "SELECT id, n, at FROM things").await, returned.join(","));
}

#[tokio::test]
async fn an_error_fails_the_block_until_a_rollback() {
    let (_cluster, client) = Cluster::start(1).await;
    send(&client, "BEGIN; DELETE FROM accounts WHERE id = 1; SAVEPOINT a; SET meshrow.strict = on")
        .await;
    send(&client, "INSERT INTO accounts VALUES (3, 3)").await;
    assert_eq!(state(client.batch_execute("INSERT INTO accounts VALUES (3, 3)").await), "23505");
    assert_eq!(state(client.batch_execute("SELECT 1").await), "25P02");
    send(&client, "ROLLBACK TO SAVEPOINT a; INSERT INTO accounts VALUES (3, 4); RELEASE a; COMMIT")
        .await;
    assert_eq!(text(&client, "SELECT * FROM accounts").await, "2|100,3|4");

    let clash = "DELETE FROM accounts WHERE id = 2; INSERT INTO accounts VALUES (3, 0)";
    for script in
        [clash.to_owned(), format!("{clash}; SELECT 1"), format!("BEGIN; {clash}; COMMIT")]
    {
        assert_eq!(state(client.batch_execute(&script).await), "23505");
    }
    assert_eq!(state(client.batch_execute("SELECT 1").await), "25P02");
    send(&client, "COMMIT; BEGIN READ ONLY").await;
    assert_eq!(state(client.batch_execute("DELETE FROM accounts").await), "25006");
    assert_eq!(text(&client, "ROLLBACK; SELECT * FROM accounts").await, "2|100,3|4");
}

#[tokio::test]
async fn ddl_in_a_transaction_takes_effect_only_at_the_commit() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    for ending in ["ROLLBACK", "COMMIT"] {
        send(
            &client,
            "BEGIN; DROP TABLE things; CREATE TABLE notes (id TEXT PRIMARY KEY, n BIGINT)",
        )
        .await;
        client.execute("INSERT INTO notes VALUES ('a', $1)", &[&1i64]).await.unwrap();
        send(&client, "CREATE INDEX by_n ON notes (n); SAVEPOINT a").await;
        assert_eq!(state(client.batch_execute("ALTER TABLE notes ADD x INT").await), "0A000");
        assert_eq!(text(&client, "ROLLBACK TO a; SELECT * FROM notes").await, "a|1");
        assert_eq!(state(other.batch_execute("SELECT * FROM notes").await), "42P01");
        send(&other, "INSERT INTO things (n) VALUES (1)").await;
        send(&client, ending).await;
    }
    assert_eq!(text(&other, &in_sqlite("SELECT * FROM notes INDEXED BY by_n")).await, "a|1");
    assert_eq!(state(other.batch_execute("SELECT * FROM things").await), "42P01");
}

/// Long enough that their rehearsals are kept between statements.
#[tokio::test]
async fn long_random_transactions_give_what_plain_sqlite_gives() {
    let (_cluster, client) = Cluster::start(1).await;
    send(&client, "SET meshrow.dialect = sqlite").await;
    let ddl = "CREATE TABLE t (k TEXT COLLATE NOCASE PRIMARY KEY, v INTEGER CHECK (v < 12))";
    let oracle = rusqlite::Connection::open_in_memory().unwrap();
    let mut rng = fastrand::Rng::with_seed(7);
    let mut statements = vec![format!("{ddl} WITHOUT ROWID")];
    for _ in 0..40 {
        statements.push("BEGIN".into());
        for _ in 0..50 {
            let mut key = || format!("'{}{}'", ["k", "K"][rng.usize(..2)], rng.u8(..40));
            let (k, other, v) = (key(), key(), rng.u8(..10));
            statements.push(match rng.u8(..40) {
                0..8 => format!("INSERT INTO t VALUES ({k}, {v})"),
                8..12 => format!("INSERT INTO t VALUES ({k}, {v}), ({other}, 0) ON CONFLICT DO NOTHING"),
                12..16 => format!("INSERT INTO t VALUES ({k}, 1) ON CONFLICT DO UPDATE SET v = v + 1 WHERE v < {v}"),
                16..18 => format!("REPLACE INTO t VALUES ({k}, {v})"),
                18..24 => format!("UPDATE t SET v = v + 3 WHERE k = {k}"),
                24..28 => format!("UPDATE t SET v = 0 WHERE k = {k} AND v > {v}"),
                28..38 => format!("DELETE FROM t WHERE k = {k}"),
                38 => format!("UPDATE t SET k = {other} WHERE k = {k}"),
                _ => format!("DELETE FROM t WHERE v = {v}"),
            } + " RETURNING k || v");
        }
        statements.push(["COMMIT", "COMMIT", "ROLLBACK"][rng.usize(..3)].into());
    }
    statements.push("SELECT k || v FROM t".into());
    for sql in &statements {
        let mut statement = oracle.prepare(sql).unwrap();
        let expected: Result<Vec<String>, _> =
            statement.query_map([], |row| row.get(0)).unwrap().collect();
        match expected {
            Ok(rows) => assert_eq!(text(&client, sql).await, rows.join(","), "{sql}"),
            Err(_) => {
                send(&client, "SAVEPOINT s").await;
                assert!(state(client.batch_execute(sql).await).starts_with("23"), "{sql}");
                send(&client, "ROLLBACK TO s").await;
            }
        }
    }
}

/// Moves 1 between the accounts, by reading and then writing what it read, and records the move.
async fn transfer(client: &Client, id: &str, from: i64) -> Result<(), tokio_postgres::Error> {
    client.batch_execute("ROLLBACK; BEGIN").await?;
    for (account, change) in [(from, -1), (3 - from, 1)] {
        let read = "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE";
        let balance: i64 = client.query_one(read, &[&account]).await?.get(0);
        let write = "UPDATE accounts SET balance = $1 WHERE id = $2";
        client.execute(write, &[&(balance + change), &account]).await?;
    }
    client.execute("INSERT INTO things (id, n) VALUES ($1, $2)", &[&id, &(2 * from - 3)]).await?;
    client.batch_execute("COMMIT").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_transactions_stay_whole_and_saved_while_nodes_are_killed() {
    let (cluster, _) = Cluster::start(3).await;
    let (stop, (saved, mut acknowledged)) =
        (Arc::new(AtomicBool::new(false)), tokio::sync::mpsc::unbounded_channel());
    let mut tasks = tokio::task::JoinSet::new();
    for worker in 0..6 {
        let (stop, saved) = (stop.clone(), saved.clone());
        let url = cluster.url(if worker < 4 { "n0" } else { ["n1", "n2"][worker - 4] });
        tasks.spawn(async move {
            let mut attempt = 0;
            while !stop.load(SeqCst) {
                tokio::time::sleep(Duration::from_millis(20)).await;
                let Ok(client) = connect(&url).await else { continue };
                while !stop.load(SeqCst) && !client.is_closed() {
                    attempt += 1;
                    let id = format!("{worker}-{attempt}");
                    let check = "SELECT total, balance - (SELECT coalesce(sum(n), 0) FROM things)
                        FROM total, accounts WHERE id = 1";
                    if worker >= 4 {
                        let Ok(row) = client.query_one(check, &[]).await else { break };
                        assert_eq!((row.get(0), row.get(1)), (200i64, 100i64));
                    } else if transfer(&client, &id, 1 + attempt % 2).await.is_ok() {
                        saved.send(id).unwrap();
                    }
                }
            }
        });
    }
    let mut ids = Vec::new();
    for victim in ["n0", "n1", "n0", ""] {
        for _ in 0..40 {
            let next = tokio::time::timeout(Duration::from_secs(120), acknowledged.recv());
            ids.push(next.await.expect("no transfer went through").unwrap());
        }
        if !victim.is_empty() {
            tokio::task::block_in_place(|| {
                cluster.fleet.kill(victim).and(cluster.fleet.start(victim))
            })
            .unwrap();
        }
    }
    stop.store(true, SeqCst);
    tasks.join_all().await;
    ids.extend(std::iter::from_fn(|| acknowledged.try_recv().ok()));

    let writer = cluster.connect("n0").await;
    send(&writer, "INSERT INTO things (id, n) VALUES ('last', 0)").await;
    for node in ["n0", "n1", "n2"] {
        let reader = cluster.connect(node).await;
        catch_up(&reader, &writer).await;
        let present = text(&reader, "SELECT id FROM things").await;
        assert!(ids.iter().all(|id| present.split(',').any(|it| it == id)), "{node}");
    }
}

#[tokio::test]
async fn a_serializable_read_still_counts_after_its_savepoint_is_rolled_back() {
    let (cluster, client) = Cluster::start(1).await;
    send(&client, "BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT a").await;
    assert_eq!(text(&client, "SELECT balance FROM accounts WHERE id = 1").await, "100");
    send(&client, "DELETE FROM accounts; ROLLBACK TO a").await;
    send(&cluster.connect("n0").await, "UPDATE accounts SET balance = 0 WHERE id = 1").await;
    let update = "UPDATE accounts SET balance = 101 WHERE id = 1; COMMIT";
    assert_eq!(state(client.batch_execute(update).await), "40001");
}

#[tokio::test]
async fn what_a_serializable_transaction_learnt_after_a_rolled_back_write_still_counts() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    let write = "UPDATE accounts SET balance = 5 WHERE id = 2";
    for inner in [
        format!("{write}; SELECT * FROM total"),
        format!("{write}; SAVEPOINT b; DELETE FROM things; SELECT * FROM total; ROLLBACK TO b"),
        "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance".to_owned(),
        "INSERT INTO accounts VALUES (1, 0)".to_owned(),
    ] {
        for is_disturbed in [false, true] {
            send(
                &other,
                &in_sqlite("REPLACE INTO accounts VALUES (1, 100), (2, 100); DELETE FROM things"),
            )
            .await;
            send(&client, "BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT a").await;
            for sql in inner.split(';') {
                assert_eq!(
                    client.batch_execute(sql).await.is_err(),
                    sql.contains("INSERT"),
                    "{sql}"
                );
            }
            send(&client, "ROLLBACK TO a; INSERT INTO things (id) VALUES ('mark')").await;
            assert_eq!(text(&client, "SELECT * FROM total").await.len(), 3);
            send(&client, "ROLLBACK TO a; INSERT INTO things (id) VALUES ('kept')").await;
            if is_disturbed {
                // The sum stays, so only what was learnt inside the savepoint is out of date.
                send(
                    &other,
                    "DELETE FROM accounts WHERE id = 1; UPDATE accounts SET balance = 200",
                )
                .await;
                assert_eq!(state(client.batch_execute("COMMIT").await), "40001", "{inner}");
            } else {
                send(&client, "COMMIT").await;
                let all = "SELECT group_concat(balance), (SELECT group_concat(id) FROM things) FROM accounts";
                assert_eq!(text(&other, &in_sqlite(all)).await, "100,100|kept", "{inner}");
            }
        }
    }
    send(&client, "BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT a").await;
    send(&client, "CREATE TABLE t (k INT PRIMARY KEY); SELECT * FROM total").await;
    assert_eq!(state(client.batch_execute("ROLLBACK TO a").await), "0A000");
}

#[tokio::test]
async fn a_long_transaction_sees_each_commit_of_others_beside_its_own_writes() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    send(&client, "BEGIN").await;
    for round in 1..=60 {
        send(&client, "INSERT INTO things (n) SELECT 1 WHERE random() IS NOT NULL").await;
        send(&other, "UPDATE accounts SET balance = balance + 1 WHERE id = 1").await;
        send(&client, "DELETE FROM accounts WHERE balance < 0").await;
        let seen = text(&client, "SELECT balance FROM accounts WHERE id = 1").await;
        assert_eq!(seen, (100 + round).to_string());
    }
    assert_eq!(text(&client, "SELECT sum(n) FROM things").await, "60");
    send(&client, "COMMIT").await;
    assert_eq!(text(&other, "SELECT sum(n) FROM things").await, "60");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_in_one_query_string_never_conflicts() {
    let (cluster, _) = Cluster::start(1).await;
    let bump = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
    let read = "SELECT balance FROM accounts WHERE id = 1";
    let mut tasks = tokio::task::JoinSet::new();
    for sql in [
        format!("{bump}; {read}"),
        format!("BEGIN; {bump}; {read}; DELETE FROM things; COMMIT"),
        format!("SELECT balance + 1 FROM accounts WHERE id = 1 FOR UPDATE; {bump}"),
    ] {
        let client = cluster.connect("n0").await;
        tasks.spawn(async move {
            let mut numbers = Vec::new();
            for _ in 0..100 {
                numbers.push(text(&client, &sql).await.parse::<u32>().unwrap());
            }
            numbers
        });
    }
    let mut numbers = tasks.join_all().await.concat();
    numbers.sort();
    assert_eq!(numbers, (101..=400).collect::<Vec<_>>());
}

#[tokio::test]
async fn a_query_string_with_a_slow_plain_read_commits_however_busy_its_row_is() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    let bump = "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance";
    let slow = "SELECT count(*) FROM (WITH RECURSIVE n (i) AS
        (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) SELECT i FROM n) q";
    let (is_done, mut numbers) = (std::cell::Cell::new(false), Vec::new());
    let rival = async {
        let mut numbers = Vec::new();
        while !is_done.get() {
            numbers.push(text(&other, bump).await.parse::<usize>().unwrap());
        }
        numbers
    };
    let own = async {
        for sql in [
            format!("{bump}; {slow}"),
            format!("BEGIN; {bump}; {slow}; DELETE FROM things; COMMIT"),
            format!("{bump}; SET application_name = 'x'; {slow}; RESET application_name"),
            format!("BEGIN; SAVEPOINT a; {bump}; RELEASE a; {slow}; SAVEPOINT b; COMMIT"),
        ] {
            for _ in 0..3 {
                let answer = text(&client, &sql).await;
                numbers.push(answer.strip_suffix(",20000").unwrap().parse().unwrap());
            }
        }
        is_done.set(true);
    };
    let (rivals, ()) = tokio::join!(rival, own);
    numbers.extend(rivals);
    numbers.sort();
    assert_eq!(numbers, (101..=100 + numbers.len()).collect::<Vec<_>>());
}

#[tokio::test]
async fn a_slow_statement_ends_as_soon_as_its_transaction_cannot_commit() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    send(&client, "BEGIN; SELECT * FROM accounts FOR UPDATE; INSERT INTO things (n) VALUES (1)")
        .await;
    let endless =
        "INSERT INTO things (n) WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n)
                   SELECT max(i) FROM n";
    let overtake = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        send(&other, "UPDATE accounts SET balance = 0").await;
    };
    let (outcome, ()) = tokio::join!(client.batch_execute(endless), overtake);
    assert_eq!(state(outcome), "40001");
}

#[tokio::test]
async fn a_token_holds_in_a_transaction_that_has_a_snapshot() {
    let (cluster, writer) = Cluster::start(1).await;
    let reader = cluster.connect("n0").await;
    let balance = "SELECT balance FROM accounts WHERE id + 0 = 1";
    let firsts = ["SELECT 1", "INSERT INTO things (n) SELECT 1 UNION SELECT 2", balance];
    for (new, first) in firsts.into_iter().enumerate() {
        crate::send(&reader, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {first}")).await;
        writer.batch_execute(&format!("UPDATE accounts SET balance = {new}")).await.unwrap();
        crate::catch_up(&reader, &writer).await;
        match first == balance {
            true => assert_eq!(state(reader.simple_query(balance).await), "40001"),
            false => assert_eq!(text(&reader, balance).await, new.to_string()),
        }
        reader.batch_execute("ROLLBACK").await.unwrap();
    }
}

#[tokio::test]
async fn a_query_string_with_rollback_to_gets_no_conflict() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    let bump = "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance";
    tokio::spawn(async move { while other.batch_execute(bump).await.is_ok() {} });
    let sql = format!("BEGIN; {bump}; SAVEPOINT a; DELETE FROM things; ROLLBACK TO a; COMMIT");
    for _ in 0..500 {
        client.batch_execute(&sql).await.expect("the string was not run again");
    }
}

#[tokio::test]
async fn a_query_string_that_runs_again_rolls_back_the_same_writes_on_every_node() {
    let (cluster, client) = Cluster::start(2).await;
    let peer = cluster.connect("n1").await;
    let (bump, slow) = contend(&cluster).await;
    let add = |n: u32| format!("INSERT INTO things (id, n) VALUES ('{n}', {n})");
    let [a, b, c, d, e] = [1, 2, 4, 8, 16].map(add);
    let sum = "SELECT sum(n) FROM things";
    let large = format!(
        "{d}; INSERT INTO things (id, n) WITH RECURSIVE n (i) AS
         (SELECT 100 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) SELECT i::text, 0 FROM n"
    );
    for (level, d) in [("READ COMMITTED", &d), ("SERIALIZABLE", &d), ("READ COMMITTED", &large)] {
        let sql = format!(
            "BEGIN ISOLATION LEVEL {level}; {bump}; {slow}; DELETE FROM things; {a};
             SAVEPOINT x; SAVEPOINT y; {b}; SAVEPOINT x; {c}; {sum}; ROLLBACK TO x; RELEASE x; {sum};
             ROLLBACK TO y; {d}; {sum}; ROLLBACK TO y; ROLLBACK TO x; {e}; {sum}; COMMIT"
        );
        assert_eq!(text(&client, &sql).await.split_once(',').unwrap().1, "200000,7,3,9,17");
        crate::catch_up(&peer, &client).await;
        assert_eq!([text(&client, sum).await, text(&peer, sum).await], ["17", "17"]);
    }
}

#[tokio::test]
#[should_panic(expected = "the string was not run again")]
async fn known_issue_that_a_query_string_which_changes_its_timeout_gets_a_conflict() {
    let (cluster, client) = Cluster::start(1).await;
    let (bump, slow) = contend(&cluster).await;
    let sql = format!("BEGIN; {bump}; {slow}; SET LOCAL statement_timeout = 9000; COMMIT");
    for _ in 0..1000 {
        let outcome = client.batch_execute(&sql).await;
        assert!(outcome.is_ok() || state(outcome) != "40001", "the string was not run again");
    }
}

/// Keeps another client writing a row. Gives that write, and a read that takes a while.
async fn contend(cluster: &Cluster) -> (&'static str, &'static str) {
    let other = cluster.connect("n0").await;
    let bump = "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance";
    tokio::spawn(async move { while other.batch_execute(bump).await.is_ok() {} });
    let slow = "SELECT count(*) FROM (WITH RECURSIVE n (i) AS
        (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) SELECT i FROM n) q";
    (bump, slow)
}

#[tokio::test]
async fn a_later_timeout_in_a_query_string_does_not_end_an_earlier_statement() {
    let (cluster, client) = Cluster::start(1).await;
    let (bump, slow) = contend(&cluster).await;
    let slow = slow.replace("200000", "15000000");
    let sql = format!("BEGIN; {bump}; {slow}; SET LOCAL statement_timeout = 2000; COMMIT");
    if let outcome @ Err(_) = client.batch_execute(&sql).await {
        assert_eq!(state(outcome), "40001");
    }
    assert_eq!(text(&client, "ROLLBACK; SHOW statement_timeout").await, "0");
}

#[tokio::test]
async fn a_read_token_in_a_query_string_is_not_taken_ahead_of_its_reads() {
    let (cluster, client) = Cluster::start(1).await;
    let (bump, slow) = contend(&cluster).await;
    // A second run would take it first, so some try must get its conflict.
    let sql = format!("{bump}; {slow}; SHOW meshrow.read_token");
    for _ in 0..100 {
        if let outcome @ Err(_) = client.batch_execute(&sql).await {
            return assert_eq!(state(outcome), "40001");
        }
    }
    panic!("the string was run again");
}

#[tokio::test]
async fn a_query_string_that_is_run_again_reads_each_statement_by_its_own_settings() {
    let (cluster, client) = Cluster::start(1).await;
    let (bump, slow) = contend(&cluster).await;
    let read = "SELECT timestamptz '2027-01-05 09:00', 'a' LIKE 'A'";
    let sql = format!(
        "BEGIN; SET LOCAL statement_timeout = 600000; {bump}; {slow}; {read};
         SET LOCAL TimeZone = 'Asia/Tokyo'; {read}; SET LOCAL meshrow.dialect = sqlite; COMMIT"
    );
    for _ in 0..3 {
        let answer = text(&client, &sql).await;
        assert!(answer.ends_with("09:00:00+00|f,2027-01-05 09:00:00+09|f"), "{answer}");
    }
}
