//! A clause or an option does what it does in PostgreSQL, or is refused. None is passed over.

use crate::differential::wire::Postgres;
use crate::exact::{Cases, SCHEMA, check, start};
use crate::{Cluster, state, text};

/// PostgreSQL rejects each of these, and the parser takes it.
const FOREIGN: &[&str] = &[
    "WITH w AS (SELECT 1) DELETE FROM t FETCH FIRST 0 ROWS ONLY",
    "WITH w AS (SELECT 1) UPDATE t SET f = 1 OFFSET 1",
    "DELETE FROM t FOR UPDATE",
    "DELETE FROM t PARTITION (old)",
    "DELETE FROM t WITH (NOLOCK)",
    "DELETE FROM t TABLESAMPLE BERNOULLI (0)",
    "DELETE FROM t OUTPUT deleted.id",
    "UPDATE t FROM p SET f = 1",
    "UPDATE t SET f = 1 OUTPUT inserted.id",
    "INSERT IGNORE INTO t (id) VALUES (2)",
    "INSERT INTO TABLE t (id) VALUES (2)",
    "INSERT INTO t (id) PARTITION (f = 1) VALUES (2)",
    "INSERT INTO t (id) VALUE (2)",
    "INSERT INTO p (a) DEFAULT VALUES",
    "VALUES (1) FOR UPDATE",
    "SELECT id FOR UPDATE FROM t",
    "SELECT id FROM t FOR UPDATE WHERE id = 1",
    "SELECT id FROM t FOR UPDATE OF p",
    "SELECT id FROM t FOR SHARE OF t, nothing",
    "SELECT id FROM t FOR UPDATE OF",
    "SELECT id FROM t LEFT JOIN p ON n = id FOR UPDATE",
    "SELECT id FROM t LEFT JOIN p ON n = id FOR UPDATE OF p",
    "SELECT id FROM t FOR JSON AUTO",
    "SELECT id FROM t FOR BROWSE",
    "SELECT id FROM t LIMIT 0 FETCH FIRST 1 ROW ONLY",
    "SELECT id FROM t CLUSTER BY id",
    "SELECT id FROM t DISTRIBUTE BY id",
    "SELECT id FROM t WITH ORDINALITY",
    "SELECT id FROM t CROSS JOIN p ON true",
    "SELECT id FROM t AS x GLOBAL JOIN p ON true",
    "SELECT a FROM (SELECT 1) q (a text)",
    "WITH w (a text) AS (SELECT 1) SELECT a FROM w",
    "SELECT {fn lower('A')}",
    "SELECT {d '2027-01-05'}",
    "SELECT substr('abc' FROM 2)",
    "SELECT CAST(1 AS text FORMAT '000')",
    "SELECT 1 = ANY (TRY_CAST('{1}' AS int[]))",
    "SELECT ARRAY(SELECT 1) FILTER (WHERE false)",
    "SELECT unnest(ARRAY[1]) WITHIN GROUP (ORDER BY 1)",
    "COPY t TO STDOUT (FORMAT csv, FORCE_NULL (v))",
    "COPY t TO STDOUT (FORMAT csv, HEADER match)",
    "DEALLOCATE",
    "RESET ALL timezone",
    "SHOW time zone AND MORE",
    "SHOW statement _timeout",
    "UNLISTEN",
    "SET TRANSACTION NOT READ ONLY",
    "START",
    "SET application_name = INTERVAL '1 day'",
];

const TAKEN: Cases = &[
    ("SELECT 1 FOR UPDATE", "1"),
    ("SELECT id FROM t FOR KEY SHARE OF t LIMIT 1", "1"),
    ("SELECT id FROM t, p AS q FOR NO KEY UPDATE OF t, q FOR SHARE", "1"),
    ("SELECT id FROM t FOR UPDATE OFFSET 0 FETCH FIRST 1 ROW ONLY", "1"),
    ("SELECT id FROM t FOR UPDATE FETCH FIRST ROW ONLY", "1"),
    ("SELECT id FROM t FETCH FIRST ROW ONLY FOR SHARE", "1"),
    ("(SELECT id FROM t) FOR UPDATE", "1"),
    ("SELECT id FROM t LEFT JOIN p ON n = id FOR UPDATE OF t", "1"),
    ("INSERT INTO t (id) SELECT n FROM p FOR UPDATE ON CONFLICT DO NOTHING RETURNING id", "5"),
    ("SELECT substring(word FROM 2 FOR share) FROM t, (SELECT 1 AS share) q", "b"),
    ("SELECT substring(word FOR share) FROM t, (SELECT 2 AS share) q", "ab"),
    ("SELECT substring((SELECT word FROM t FOR SHARE) FOR 1)", "a"),
    ("SELECT nowait, skip FROM (SELECT 1 AS nowait, 2 AS skip) locked", "1|2"),
    ("SET TRANSACTION NOT DEFERRABLE, READ ONLY; SHOW transaction_read_only", "on"),
];

#[test]
fn the_clauses_of_other_databases_are_refused() {
    let (_cluster, mut client) = start();
    let is_answered = |sql: &&&str| {
        let outcome = client.simple(&format!("BEGIN; {sql}"));
        client.simple("ROLLBACK").unwrap();
        outcome.is_ok()
    };
    assert_eq!(Vec::from_iter(FOREIGN.iter().filter(is_answered)), [""; 0].each_ref());
    check(&mut client, TAKEN);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgresql_takes_the_same_clauses() {
    let server = Postgres::start();
    let mut client = server.connect();
    client.simple(SCHEMA).unwrap();
    for sql in FOREIGN {
        client.simple(sql).expect_err(sql);
    }
    check(&mut client, TAKEN);
}

#[tokio::test]
async fn skip_locked_and_nowait_are_refused_wherever_they_stand() {
    let (_cluster, client) = Cluster::start(1).await;
    for dialect in ["postgres", "sqlite"] {
        client.batch_execute(&format!("SET meshrow.dialect = {dialect}")).await.unwrap();
        for clause in ["FOR UPDATE SKIP LOCKED", "for key share of accounts /* */ nowait"] {
            let query = format!("SELECT id FROM accounts {clause}");
            for sql in [
                format!("{query} LIMIT 1"),
                format!("SELECT * FROM ({query}) q"),
                format!(
                    "WITH job AS ({query}) DELETE FROM accounts WHERE id IN (SELECT * FROM job)"
                ),
                format!("UPDATE accounts SET balance = 0 WHERE id IN ({query})"),
                format!("DECLARE c CURSOR FOR {query}"),
                format!("COPY ({query}) TO STDOUT"),
                format!("CREATE VIEW w AS {query}"),
                format!("SELECT 1 FROM pg_class AS accounts {clause}"),
            ] {
                let error = client.batch_execute(&format!("BEGIN; {sql}")).await.unwrap_err();
                assert!(format!("{error:?}").contains("holds no lock"), "{sql}: {error:?}");
                assert_eq!(state(Err::<(), _>(error)), "0A000", "{sql}");
                client.batch_execute("ROLLBACK").await.unwrap();
            }
            assert_eq!(state(client.prepare(&query).await), "0A000");
        }
    }
    assert_eq!(text(&client, "SELECT * FROM total").await, "200");
}

#[test]
fn a_view_is_not_taken_to_lock_rows_for_a_length_called_share() {
    let (_cluster, mut client) = start();
    let view =
        "CREATE VIEW w AS SELECT substring(a FROM 1 FOR share) FROM p, (SELECT 1 AS share) q";
    // SQLite has no such form of `substring`, whatever the length is called.
    let [share, other] = [view, &view.replace("share", "part")].map(|sql| client.simple(sql));
    assert_eq!(share.unwrap_err().message, other.unwrap_err().message);
}

#[tokio::test]
async fn client_min_messages_holds_back_lesser_notices() {
    use futures_util::StreamExt;
    let cluster = Cluster::empty(1, &[]);
    let (client, mut connection) =
        tokio_postgres::connect(&cluster.url("n0"), tokio_postgres::NoTls).await.unwrap();
    let notices = futures_util::stream::poll_fn(move |context| connection.poll_message(context));
    let notices = tokio::spawn(notices.count());
    crate::send(&client, "COMMIT; SET client_min_messages = error; COMMIT").await;
    drop(client);
    assert_eq!(notices.await.unwrap(), 1);
}
