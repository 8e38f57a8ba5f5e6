//! A transaction has one time, in microseconds, on every interface.

use meshrow_client::api::Statement;

use crate::{Cluster, send, text};

const SCHEMA: &str =
    "CREATE TABLE t (k int PRIMARY KEY, seen timestamptz DEFAULT CURRENT_TIMESTAMP);
    CREATE VIEW fresh AS SELECT k FROM t WHERE seen <= CURRENT_TIMESTAMP";
/// A coarse clock may tick in any one round.
const ROUNDS: u32 = 30;

async fn start() -> (Cluster, tokio_postgres::Client, meshrow_client::Client) {
    let cluster = Cluster::empty(1, &[]);
    let http = meshrow_client::Client::new(&cluster.fleet.node("n0").unwrap().http).unwrap();
    http.migrate(&[SCHEMA]).await.unwrap();
    let client = cluster.connect("n0").await;
    (cluster, client, http)
}

#[tokio::test]
async fn a_sweep_takes_the_rows_from_before_its_transaction_and_no_others() {
    let (_cluster, client, http) = start().await;
    let insert = async |key| {
        http.execute(&[Statement::new(format!("REPLACE INTO t (k) VALUES ({key})"), [])])
            .await
            .unwrap()
    };
    for (dialect, now) in [("postgres", "now()"), ("sqlite", "CURRENT_TIMESTAMP")] {
        send(&client, &format!("SET meshrow.dialect = {dialect}")).await;
        for _ in 0..ROUNDS {
            insert(1).await;
            send(&client, "BEGIN").await;
            insert(2).await;
            assert_eq!(text(&client, &format!("SELECT k FROM t WHERE seen < {now}")).await, "1");
            send(&client, &format!("DELETE FROM t WHERE seen < {now}; COMMIT")).await;
            assert_eq!(text(&client, "SELECT k FROM t").await, "2", "{dialect}");
        }
    }
}

#[tokio::test]
async fn a_request_sweeps_an_earlier_requests_row_and_not_its_own() {
    let (_cluster, client, http) = start().await;
    for key in 0..ROUNDS {
        let insert = Statement::new(format!("INSERT INTO t (k) VALUES ({key})"), []);
        http.execute(&[insert, "DELETE FROM t WHERE seen < datetime('now')".into()]).await.unwrap();
        assert_eq!(text(&client, "SELECT k FROM t").await, key.to_string());
    }
}

#[tokio::test]
async fn a_view_up_to_the_present_has_a_fresh_row_on_every_interface_and_in_the_file() {
    let (cluster, client, http) = start().await;
    let path = cluster.fleet.node("n0").unwrap().dir.join("data.db");
    let file = rusqlite::Connection::open(path).unwrap();
    for key in 0..ROUNDS {
        let insert = format!("INSERT INTO t (k) VALUES ({key})");
        match key % 2 {
            0 => drop(http.execute(&[insert.as_str().into()]).await.unwrap()),
            _ => _ = client.execute(&insert, &[]).await.unwrap(),
        }
        let query = format!("SELECT k FROM fresh WHERE k = {key}");
        assert!(file.prepare(&query).unwrap().exists([]).unwrap());
        assert_eq!(http.query(query.as_str()).await.unwrap().collect().await.unwrap().len(), 1);
        assert_eq!(text(&client, &query).await, key.to_string());
    }
}

#[tokio::test]
async fn a_default_in_sqlites_words_has_the_exact_time_in_postgresqls_dialect() {
    let (_cluster, client, http) = start().await;
    let column = "until TIMESTAMPTZ DEFAULT (datetime('now', '+1 hour'))";
    http.migrate(&[format!("CREATE TABLE leases (k INT PRIMARY KEY, {column})")]).await.unwrap();
    for write in [
        "INSERT INTO leases (k) VALUES (1)",
        "INSERT INTO leases SELECT 2",
        "INSERT INTO leases VALUES (3, DEFAULT)",
        "UPDATE leases SET until = DEFAULT WHERE k = 1",
    ] {
        let sql = format!("{write} RETURNING until = now() + interval '1 hour'");
        assert_eq!(text(&client, &sql).await, "t", "{write}");
    }
}

#[tokio::test]
async fn an_insert_of_many_parameters_has_its_transactions_time_too() {
    let (_cluster, client, _) = start().await;
    let keys = Vec::from_iter(1..=900);
    let rows = Vec::from_iter(keys.iter().map(|it| format!("(${it})"))).join(",");
    let sql = format!("INSERT INTO t (k) VALUES {rows}");
    send(&client, "BEGIN").await;
    let now = text(&client, "SELECT now()").await;
    client.execute_raw::<_, &i64, _>(&sql, &keys).await.unwrap();
    send(&client, "COMMIT").await;
    assert_eq!(text(&client, "SELECT DISTINCT seen FROM t").await, now);
}
