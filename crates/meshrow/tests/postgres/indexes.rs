//! A new index of a large table, which each node builds in its own time.

mod unique;

use std::time::Duration;

use tokio_postgres::Client;

use crate::{CONVERGE_SECONDS, Cluster, catch_up, send, state, text};

async fn with_large_table(nodes: usize) -> (Cluster, Client) {
    let (cluster, client) = Cluster::start(nodes).await;
    let fill = "SET meshrow.dialect = sqlite; CREATE TABLE t (id INT PRIMARY KEY, g INT, p);
        WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
        INSERT INTO t SELECT i, -i, zeroblob(300) FROM n";
    send(&client, fill).await;
    for node in 1..nodes {
        catch_up(&cluster.connect(&format!("n{node}")).await, &client).await;
    }
    (cluster, client)
}

async fn await_answer(client: &Client, sql: &str, answer: &str) {
    let answered = async {
        while text(client, sql).await != answer {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(2 * CONVERGE_SECONDS), answered).await.expect(sql);
}

/// A client of that node, once the node knows of the index.
async fn on_creation(cluster: &Cluster, node: &str) -> Client {
    let client = cluster.connect(node).await;
    send(&client, "SET meshrow.dialect = sqlite").await;
    await_answer(&client, "SELECT count(*) FROM sqlite_schema WHERE name = 'i'", "1").await;
    client
}

#[tokio::test]
async fn a_transaction_waits_for_a_new_index_that_it_names() {
    let (cluster, client) = with_large_table(3).await;
    send(&client, "UPDATE t SET p = hex(zeroblob(200000)) WHERE id = 3").await;
    let slow = format!("p GLOB '*{}x'", "0".repeat(900));
    let create = format!("CREATE INDEX i ON t (g, CASE id WHEN 3 THEN {slow} END)");
    let run = async |begin, sql, answer| {
        let client = on_creation(&cluster, "n1").await;
        send(&client, begin).await;
        assert_eq!(text(&client, sql).await, answer);
        send(&client, "COMMIT").await;
    };
    let read = "SELECT id FROM t INDEXED BY i WHERE g < 0 LIMIT 1";
    tokio::join!(
        send(&client, &create),
        run("BEGIN; SAVEPOINT a", "UPDATE t INDEXED BY i SET p = 1 WHERE g = -7 RETURNING id", "7"),
        run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT g FROM t WHERE id = 1", read, "20000"),
        run("BEGIN; UPDATE t SET p = 2 WHERE id = 2", read, "20000"),
    );
    send(&client, "CREATE INDEX some ON accounts (balance) WHERE balance > 5; BEGIN").await;
    let unfit = "DELETE FROM accounts INDEXED BY some WHERE balance = 1";
    assert_eq!(state(client.batch_execute(unfit).await), "42000");
}

#[tokio::test]
async fn a_transaction_can_name_an_index_that_it_has_created() {
    let (_cluster, client) = with_large_table(1).await;
    for (first, index) in [("SELECT 1", "i"), ("UPDATE t SET p = 1 WHERE id = 1", "j")] {
        send(&client, &format!("BEGIN; {first}; CREATE INDEX {index} ON t (g)")).await;
        let update = format!("UPDATE t INDEXED BY {index} SET p = '{index}' WHERE g = -7");
        send(&client, &format!("{update}; CREATE TABLE after_{index} (k PRIMARY KEY)")).await;
        let read = format!("SELECT id FROM t INDEXED BY {index} WHERE g < 0 LIMIT 1");
        assert_eq!(text(&client, &read).await, "20000");
        send(&client, "COMMIT").await;
        assert_eq!(text(&client, &format!("SELECT id FROM t WHERE p = '{index}'")).await, "7");
    }
}
