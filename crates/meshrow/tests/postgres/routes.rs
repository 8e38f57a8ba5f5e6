//! Whether a statement needs the leader depends on the tables that it uses, and not on how it is spelt or sent.

use futures_util::SinkExt;

use super::*;

/// The plain table has a column with the name of the linearizable one.
const TABLES: &str = "
    CREATE TABLE owners (name text PRIMARY KEY, who text) WITH (consistency = 'linearizable');
    CREATE TABLE apps (name text PRIMARY KEY, owners int, n int);
    CREATE VIEW owned AS SELECT name FROM apps JOIN owners USING (name)";

/// Clients of n0 and n2, which both have the rows.
async fn start() -> (Cluster, Client, Client) {
    let (cluster, near) = Cluster::start(3).await;
    let far = cluster.connect("n2").await;
    send(&near, TABLES).await;
    send(&near, "INSERT INTO apps VALUES ('shop', 0, 0)").await;
    let voters = "SELECT count(*) FROM meshrow_members WHERE voter";
    while text(&near, voters).await != "3" {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    claim(&near, "INSERT INTO owners VALUES ('shop', 'ann') ON CONFLICT DO NOTHING").await;
    catch_up(&far, &near).await;
    (cluster, near, far)
}

async fn claim(client: &Client, sql: &str) {
    while let Err(error) = client.batch_execute(sql).await {
        assert!(matches!(&*state::<()>(Err(error)), "57000" | "40003"));
    }
}

/// Whether the statements commit, which must be the same in one string, one by one, and with binary results.
async fn commits(client: &Client, statements: &[&str]) -> bool {
    let mut outcomes = Vec::new();
    for way in ["together", "apart", "binary"] {
        let sent = async {
            if way == "together" {
                return client.batch_execute(&statements.join("; ")).await;
            }
            for sql in statements {
                match way {
                    "apart" => client.batch_execute(sql).await?,
                    _ => drop(client.query(*sql, &[]).await?),
                }
            }
            Ok(())
        };
        let outcome = sent.await.map_err(|it| state::<()>(Err(it)));
        assert!(
            outcome.as_ref().err().is_none_or(|it| it == "57000"),
            "{statements:?}: {outcome:?}"
        );
        outcomes.push(outcome.is_ok());
        send(client, "ROLLBACK").await;
    }
    assert!(outcomes.iter().all(|it| *it == outcomes[0]), "{statements:?}: {outcomes:?}");
    outcomes[0]
}

const COPY: &str = "UPDATE apps SET n = (SELECT count(*) FROM owned) RETURNING n";

#[tokio::test]
async fn a_cut_off_node_runs_whatever_needs_no_current_claim() {
    let (cluster, _near, far) = start().await;
    cluster.fleet.partition("n2").unwrap();
    for sql in [
        "SELECT owners FROM apps",
        "SELECT n FROM apps AS owners WHERE name <> 'owners' FOR UPDATE",
        "UPDATE apps SET owners = 1 RETURNING owners",
        "WITH owners AS (SELECT 1) UPDATE apps SET n = (SELECT count(*) FROM owners)",
        "INSERT INTO apps VALUES ('shop') ON CONFLICT (name) DO UPDATE SET n = 1 WHERE apps.owners < 0",
    ] {
        let block = ["BEGIN", sql, "UPDATE apps SET n = n + 1", "COMMIT"];
        assert!(commits(&far, &block).await, "{sql}");
    }
    assert!(commits(&far, &[COPY]).await);
    assert!(commits(&far, &[COPY, "SELECT who FROM owners"]).await);
    assert!(commits(&far, &["BEGIN READ ONLY", "SELECT who FROM owners", "COMMIT"]).await);

    let http = meshrow_client::Client::new(&cluster.fleet.node("n2").unwrap().http).unwrap();
    let counted = "WITH owners AS (SELECT 1) UPDATE apps SET n = (SELECT count(*) FROM owners)";
    http.execute(&[meshrow_client::api::Statement::from(counted).expecting(1)]).await.unwrap();
}

#[tokio::test]
async fn a_cut_off_node_runs_no_block_that_reads_a_claim() {
    let (cluster, _near, far) = start().await;
    cluster.fleet.partition("n2").unwrap();
    assert!(!commits(&far, &["BEGIN", COPY, "COMMIT"]).await);
    let guarded = "DELETE FROM apps WHERE name NOT IN (SELECT name FROM owners)";
    assert!(!commits(&far, &["BEGIN", guarded, "UPDATE apps SET n = 1", "COMMIT"]).await);
}

#[tokio::test]
async fn a_commit_needs_the_leader_exactly_if_its_block_holds_a_lock_on_a_claim() {
    let (cluster, _near, _far) = start().await;
    let write = "UPDATE apps SET n = n + 1";
    let upsert = "INSERT INTO apps SELECT name, 0, 0 FROM owners WHERE true \
                  ON CONFLICT (name) DO UPDATE SET n = 1 WHERE apps.n < 0";
    let blocks = [
        ("SELECT who FROM owners FOR UPDATE".to_owned(), true),
        ("SELECT name FROM owned FOR SHARE".to_owned(), true),
        ("(SELECT who FROM owners) FOR UPDATE".to_owned(), true),
        ("SELECT * FROM (SELECT who FROM owners) AS it FOR UPDATE OF it".to_owned(), true),
        ("SELECT n FROM apps WHERE name IN (SELECT name FROM owners FOR UPDATE)".to_owned(), true),
        (format!("SELECT n FROM apps JOIN owners o USING (name) FOR UPDATE OF o; {write}"), true),
        (format!("SELECT n FROM apps JOIN owners USING (name) FOR UPDATE OF apps; {write}"), false),
        (
            format!(
                "SELECT n FROM apps WHERE name IN (SELECT name FROM owners) FOR UPDATE; {write}"
            ),
            false,
        ),
        (format!("{upsert}; {write}"), false),
        (format!("SAVEPOINT s; SELECT who FROM owners FOR UPDATE; ROLLBACK TO s; {write}"), false),
    ];
    let mut open = Vec::new();
    for (at, (block, holds)) in blocks.into_iter().enumerate() {
        // Each has a row of its own, so that none conflicts with another.
        let (client, own) =
            (cluster.connect("n2").await, format!("INSERT INTO accounts VALUES (10{at}, 0)"));
        while client.batch_execute("BEGIN; SELECT 1 FROM owners").await.is_err() {
            send(&client, "ROLLBACK").await;
        }
        send(&client, &block.replace(write, &own)).await;
        open.push((client, block, holds));
    }
    cluster.fleet.partition("n2").unwrap();
    let commit = async |(client, block, holds): &(Client, String, bool)| {
        assert_eq!(client.batch_execute("COMMIT").await.is_err(), *holds, "{block}");
    };
    futures_util::future::join_all(open.iter().map(commit)).await;
}

#[tokio::test]
async fn a_block_that_relies_on_claims_cannot_change_the_schema() {
    let (_cluster, near, _far) = start().await;
    for first in ["SELECT who FROM owners FOR UPDATE", "DELETE FROM owners WHERE who = 'bob'"] {
        for ddl in ["CREATE TABLE more (id int PRIMARY KEY)", "DROP VIEW owned"] {
            send(&near, &format!("BEGIN; {first}; {ddl}")).await;
            assert_eq!(state(near.batch_execute("COMMIT").await), "42501", "{first}; {ddl}");
        }
    }
    send(&near, "BEGIN; SELECT who FROM owners FOR UPDATE; DROP VIEW owned; DROP TABLE owners")
        .await;
    assert_eq!(state(near.batch_execute("COMMIT").await), "42501");
    // It changes nothing.
    send(&near, "BEGIN; SELECT who FROM owners FOR UPDATE; DROP TABLE IF EXISTS more; COMMIT")
        .await;
}

#[tokio::test]
async fn a_change_to_another_table_fails_no_copy_and_no_block() {
    let (_cluster, near, far) = start().await;
    let churn = async {
        loop {
            send(&near, "CREATE TABLE other (id int PRIMARY KEY); DROP TABLE other").await;
        }
    };
    let claims = async {
        for at in 0..150 {
            let mut sink =
                std::pin::pin!(far.copy_in("COPY owners (name) FROM STDIN").await.unwrap());
            sink.send(bytes::Bytes::from(format!("copied {at}\n"))).await.unwrap();
            let copied = sink.finish().await.map(drop);
            send(&far, "BEGIN").await;
            let block = async {
                far.batch_execute(&format!("INSERT INTO owners (name) VALUES ('{at}')")).await?;
                far.batch_execute("COMMIT").await
            };
            for error in [copied, block.await].into_iter().filter(Result::is_err) {
                assert_ne!(state(error), "40001");
                send(&far, "ROLLBACK").await;
            }
        }
    };
    tokio::select! {
        never = churn => never,
        () = claims => {}
    }
}
