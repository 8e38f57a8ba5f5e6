//! Queries of the catalog that SQLite would read in its own way.

use crate::{Cluster, state, text};

#[tokio::test]
async fn a_query_of_the_catalog_gets_postgresqls_answer_or_a_refusal() {
    let (_cluster, client) = Cluster::start(1).await;
    let columns = "FROM pg_attribute a WHERE attrelid = 'things'::regclass";
    let token = text(&client, "SHOW meshrow.token").await;
    for (sql, expected) in [
        (&*format!("SELECT attname {columns} AND a.attnotnull = 't'"), "id"),
        (&format!("SELECT count(*) {columns} AND attisdropped <> 'true' AND attname <> 'n'"), "6"),
        ("SELECT 1, current_setting('transaction_read_only')", "1|off"),
        ("SELECT current_setting('transaction_isolation') level", "read committed"),
        ("SELECT 1, current_setting('meshrow.token')", &format!("1|{token}")),
        ("SELECT pg_is_in_recovery() = 'f', pg_catalog.pg_is_in_recovery()::text", "t|false"),
        (
            &format!(
                "SELECT a.attnotnull::varchar, CAST(attisdropped AS text), attnum::text {columns} AND attnum = 1"
            ),
            "true|false|1",
        ),
        (
            "SELECT CAST(to_regclass('things') AS text), pg_catalog.to_regclass('things')::varchar,
                 (SELECT to_regclass('things')) AS own",
            "things|things|things",
        ),
        ("SELECT (oid > 0)::text FROM pg_namespace WHERE nspname = 'public'", "true"),
        ("SELECT pg_catalog.count(*) FROM accounts", "2"),
        (
            &format!("SELECT atttypid::regtype {columns} AND attname IN ('n', 'r')"),
            "bigint,double precision",
        ),
        (
            "SET meshrow.dialect = sqlite; SELECT viewname = ANY (ARRAY['total']) FROM pg_views; RESET ALL",
            "t",
        ),
        ("SELECT format('%s: 5%%', viewname) FROM pg_views", "total: 5%"),
    ] {
        assert_eq!(text(&client, sql).await, expected, "{sql}");
    }
    let padded = "SELECT format('%9s', tablename) FROM pg_tables";
    assert_eq!(state(client.simple_query(padded).await), "0A000");
}
