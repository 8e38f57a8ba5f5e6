//! Linearizable tables through the port.

use super::*;

const USERS: &str = "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE DEFAULT 'none'::text, \
                     n int NOT NULL DEFAULT 0) WITH (consistency = 'linearizable')";

/// Clients of two nodes, once a leader has taken the first row.
async fn start() -> (Cluster, Client, Client) {
    let (cluster, a) = Cluster::start(3).await;
    let b = cluster.connect("n1").await;
    a.batch_execute(USERS).await.unwrap();
    catch_up(&b, &a).await;
    let first = "INSERT INTO users VALUES (1, 'a') ON CONFLICT DO NOTHING";
    while let Err(error) = b.batch_execute(first).await {
        assert!(matches!(&*state::<()>(Err(error)), "57000" | "40003"));
    }
    (cluster, a, b)
}

#[tokio::test]
async fn a_unique_column_holds_across_nodes_in_and_out_of_blocks() {
    let (_cluster, a, b) = start().await;
    assert_eq!(state(a.execute("INSERT INTO users VALUES ($1, 'a')", &[&2]).await), "23505");
    send(&a, "BEGIN; INSERT INTO users VALUES (2, 'b'); SAVEPOINT s").await;
    assert_eq!(state(a.batch_execute("INSERT INTO users VALUES (3, 'b')").await), "23505");
    send(&a, "ROLLBACK TO s; UPDATE accounts SET balance = 1").await;
    send(&b, "INSERT INTO users VALUES (4, 'b')").await;
    assert!(matches!(&*state(a.batch_execute("COMMIT").await), "23505" | "40001"));
    assert_eq!(text(&a, "SELECT total FROM total").await, "200");

    let upsert = "INSERT INTO users VALUES (9, $1) ON CONFLICT (email) DO UPDATE SET n = users.n + 1 RETURNING n";
    for (client, n) in [(&a, 1), (&b, 2), (&a, 3)] {
        assert_eq!(client.query_one(upsert, &[&"b"]).await.unwrap().get::<_, i32>(0), n);
    }
    send(&b, "SET meshrow.level = linearizable").await;
    assert_eq!(text(&b, "SELECT id, n FROM users ORDER BY id").await, "1|0,4|3");
    let index = "SELECT indexdef FROM pg_indexes WHERE indexname = 'users_email_key'";
    assert!(text(&b, index).await.starts_with("CREATE UNIQUE INDEX"));
}

#[tokio::test]
async fn of_two_blocks_that_read_a_row_and_write_it_only_one_commits() {
    let (_cluster, a, b) = start().await;
    for client in [&a, &b] {
        send(
            client,
            "BEGIN; SELECT n FROM users WHERE id = 1; UPDATE users SET n = 1 WHERE id = 1",
        )
        .await;
    }
    send(&a, "COMMIT").await;
    assert_eq!(state(b.batch_execute("COMMIT").await), "40001");
}

#[tokio::test]
async fn a_snapshot_from_an_earlier_statement_hides_no_acknowledged_write() {
    let (_cluster, a, b) = start().await;
    let firsts = [
        "SELECT total FROM total",
        "UPDATE accounts SET balance = 1; SELECT total FROM total",
        "SET TRANSACTION READ ONLY; SET meshrow.level = linearizable; SELECT 1",
    ];
    for first in firsts {
        send(&b, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {first}")).await;
        let written = text(&a, "UPDATE users SET n = n + 1 RETURNING n").await;
        assert_eq!(text(&b, "SELECT n FROM users").await, written, "{first}");
        send(&b, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_schema_change_cannot_write_such_a_table() {
    let (_cluster, a, _b) = start().await;
    let both = "BEGIN; ALTER TABLE users ADD note text; UPDATE users SET note = 'x'; COMMIT";
    let error = a.batch_execute(both).await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("is linearizable"), "{error:?}");
}

#[tokio::test]
async fn without_a_majority_only_reads_that_need_no_leader_go_on() {
    let (cluster, _a, b) = start().await;
    cluster.fleet.kill("n0,n2").unwrap();
    let count = "SELECT count(*) FROM users";
    assert_eq!(
        text(&b, &format!("{count}; {count}; BEGIN READ ONLY; {count}; COMMIT")).await,
        "1,1,1"
    );
    assert_eq!(state(b.batch_execute(&format!("BEGIN; {count}")).await), "57000");
    let copy = "UPDATE accounts SET balance = (SELECT max(n) FROM users)";
    send(&b, &format!("ROLLBACK; {copy}")).await;
    send(&b, "SET meshrow.level = linearizable").await;
    assert_eq!(state(b.batch_execute(copy).await), "57000");
    assert_eq!(state(b.execute(copy, &[]).await), "57000");
    // It may have become linearizable, unknown to this node.
    assert_eq!(state(b.batch_execute("SELECT * FROM accounts").await), "57000");
    send(&b, "UPDATE accounts SET balance = balance + 1").await;
}

#[tokio::test]
async fn a_block_may_look_at_the_members_before_it_claims_and_is_told_if_it_joins_them() {
    let (_cluster, a, b) = start().await;
    for (client, begin) in [(&a, "SELECT id FROM users FOR UPDATE"), (&b, "SELECT 1")] {
        let block = async |look: &str| {
            send(client, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {begin}")).await;
            send(client, look).await;
            send(client, "UPDATE users SET n = n + 1").await;
            client.batch_execute("COMMIT").await
        };
        block("SELECT name FROM meshrow_members WHERE self").await.unwrap();
        let refusal =
            block("SELECT name FROM meshrow_members, users WHERE self").await.unwrap_err();
        assert!(format!("{refusal:?}").contains("runs on the leader"), "{refusal:?}");
        assert_ne!(state::<()>(Err(refusal)), "40001");
    }
}

async fn look_and_claim(
    client: &Client,
    look: &str,
    meanwhile: impl Future,
) -> Result<(), tokio_postgres::Error> {
    send(client, "SET meshrow.dialect = sqlite").await;
    send(client, "BEGIN ISOLATION LEVEL SERIALIZABLE").await;
    send(client, look).await;
    let written = client.batch_execute("UPDATE users SET n = n + 1").await;
    meanwhile.await;
    written.and(client.batch_execute("COMMIT").await)
}

#[tokio::test]
async fn a_block_that_reads_sqlites_schema_and_claims_conflicts_only_with_a_schema_change() {
    let (_cluster, a, b) = start().await;
    let looks = ["SELECT * FROM sqlite_schema", "SELECT * FROM pragma_index_list('users')"];
    for (client, look) in [&a, &b].into_iter().flat_map(|client| looks.map(|it| (client, it))) {
        look_and_claim(client, look, async {}).await.expect(look);
    }
    let change = async {
        send(&b, "CREATE TABLE later (k int PRIMARY KEY)").await;
    };
    assert_eq!(state(look_and_claim(&a, looks[0], change).await), "40001");
}

#[tokio::test]
async fn known_issue_that_a_block_which_joins_sqlites_schema_to_a_table_and_claims_conflicts() {
    let (_cluster, a, _) = start().await;
    let look = "SELECT sql FROM sqlite_schema, users";
    assert_eq!(state(look_and_claim(&a, look, async {}).await), "40001");
}
