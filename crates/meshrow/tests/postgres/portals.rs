//! What a portal shows, and how long it lasts.

use tokio_postgres::{Portal, Transaction};

use crate::{Cluster, state};

const IDS: &str = "SELECT id FROM accounts ORDER BY id";

async fn ids(transaction: &Transaction<'_>, portal: &Portal, count: i32) -> Vec<i64> {
    let rows = transaction.query_portal(portal, count).await.unwrap();
    rows.iter().map(|row| row.get(0)).collect()
}

#[tokio::test]
async fn a_portal_shows_what_there_was_when_it_was_bound() {
    let (cluster, mut client) = Cluster::start(1).await;
    let (other, transaction) = (cluster.connect("n0").await, client.transaction().await.unwrap());
    let first = transaction.bind(IDS, &[]).await.unwrap();
    other.batch_execute("INSERT INTO accounts VALUES (3, 0)").await.unwrap();
    let second = transaction.bind(IDS, &[]).await.unwrap();
    let tables = "SELECT count(*) FROM pg_class WHERE relname = 'later'";
    let tables = transaction.bind(tables, &[]).await.unwrap();
    transaction.batch_execute("CREATE TABLE later (id int PRIMARY KEY)").await.unwrap();
    transaction.batch_execute("DELETE FROM accounts").await.unwrap();
    assert_eq!(ids(&transaction, &first, 0).await, [1, 2]);
    assert_eq!(ids(&transaction, &second, 0).await, [1, 2, 3]);
    assert_eq!(ids(&transaction, &tables, 0).await, [0]);

    let failing = transaction.bind("SELECT 1 / count(*) FROM accounts", &[]).await.unwrap();
    transaction.batch_execute("INSERT INTO accounts VALUES (1, 0)").await.unwrap();
    assert_eq!(state(transaction.query_portal(&failing, 0).await), "22012");
}

#[tokio::test]
async fn a_portal_ends_with_its_savepoint_or_its_transaction() {
    let (_cluster, mut client) = Cluster::start(1).await;
    for end in ["ROLLBACK TO s", "ROLLBACK; BEGIN", "COMMIT; BEGIN", "CLOSE ALL"] {
        let transaction = client.transaction().await.unwrap();
        let before = transaction.bind(IDS, &[]).await.unwrap();
        transaction.batch_execute("SAVEPOINT s").await.unwrap();
        let after = transaction.bind(IDS, &[]).await.unwrap();
        assert_eq!(ids(&transaction, &after, 1).await, [1]);
        transaction.batch_execute(end).await.unwrap();
        if end == "ROLLBACK TO s" {
            assert_eq!(ids(&transaction, &before, 0).await, [1, 2]);
        }
        assert_eq!(state(transaction.query_portal(&after, 1).await), "34000", "{end}");
    }
}
