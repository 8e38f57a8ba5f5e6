//! What statements mean on the PostgreSQL port, and how times, UUIDs and booleans are stored.

use std::process::Command;

use meshrow_client::api::{Statement, Value};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::{Cluster, connect, in_sqlite, state, text};

const SCHEMA: &str = r#"
    CREATE TABLE c (h TEXT PRIMARY KEY, t TIMESTAMPTZ, b BOOLEAN DEFAULT 'false', meta JSONB, d DATE);
    CREATE TABLE u (id UUID PRIMARY KEY, n INTEGER);
    CREATE INDEX by_t ON c (t);
    INSERT INTO c VALUES ('x', '2027-01-05 09:00:00+09', true, '{"port": 80}', NULL), ('y', NULL, DEFAULT, NULL, NULL)"#;
const UUID: &str = "95988287-2436-4587-8564-51e415501559";

async fn start() -> (Cluster, Client) {
    let cluster = Cluster::empty(1, &[]);
    let client = cluster.connect("n0").await;
    client.batch_execute(SCHEMA).await.unwrap();
    (cluster, client)
}

pub fn http(cluster: &Cluster) -> meshrow_client::Client {
    meshrow_client::Client::new(&cluster.fleet.node("n0").unwrap().http).unwrap()
}

pub async fn rows(http: &meshrow_client::Client, sql: &str, values: &[Value]) -> String {
    let mut rows = http.query(Statement::new(sql, values.to_vec())).await.unwrap();
    let mut lines = Vec::new();
    while let Some(row) = rows.next().await.unwrap() {
        lines.push(row.iter().map(Value::to_string).collect::<Vec<_>>().join("|"));
    }
    lines.join(",")
}

#[tokio::test]
async fn statements_on_which_the_dialects_differ_get_the_answer_of_postgresql() {
    let (_cluster, client) = start().await;
    for (sql, expected) in [
        ("SELECT '2027-01-05 09:00:00+09'::timestamptz", "2027-01-05 00:00:00+00"),
        ("SELECT h FROM c WHERE t = '2027-01-04T19:00:00.000-05:00'", "x"),
        (
            "SELECT CAST('2027-01-05' AS date), t::date FROM c WHERE h = 'x'",
            "2027-01-05|2027-01-05",
        ),
        ("SELECT 2.7::int, 1::numeric / 4, 7 / 2", "3|0.25000000000000000000|3"),
        ("SELECT h FROM c WHERE b = 'true'", "x"),
        (r"SELECT '_acme' LIKE '\_acme%', 'A' LIKE 'a', 'É' ILIKE 'é'", "t|f|t"),
        ("SELECT h FROM c ORDER BY h FOR UPDATE LIMIT 1", "x"),
        ("SELECT h FROM c WHERE meta ->> 'port' = '80'", "x"),
        ("SELECT 1 + 2 || 'x', CURRENT_DATE - 1 = (now() - interval '1 day')::date", "3x|t"),
        ("SELECT h FROM c ORDER BY t", "x,y"),
        ("SELECT meta::json IS DISTINCT FROM NULL FROM c ORDER BY h", "t,f"),
        (r"SELECT relname FROM pg_class WHERE relname LIKE '%y\_t' OR relname LIKE 'C'", "by_t"),
        (r"SELECT E'\u00e9\';', $$;$$ /* /* ; */ */", "é';|;"),
        (
            "SET TIME ZONE INTERVAL '+09:00' HOUR TO MINUTE; SELECT max(t) FROM c",
            "2027-01-05 09:00:00+09",
        ),
    ] {
        assert_eq!(text(&client, sql).await, expected, "{sql}");
    }
    client.batch_execute("INSERT INTO c (h, t) VALUES ('z', now() + '1 day')").await.unwrap();
    let delete = "DELETE FROM c WHERE h = 'z' AND t > CURRENT_TIMESTAMP + '30 days'::interval";
    assert_eq!(client.execute(delete, &[]).await.unwrap(), 0);

    let row = client
        .query_one("SELECT 1, t, 1.5, id FROM c LEFT JOIN u ON false WHERE b", &[])
        .await
        .unwrap();
    let types: Vec<_> = row.columns().iter().map(|column| column.type_().clone()).collect();
    assert_eq!(types, [Type::INT4, Type::TIMESTAMPTZ, Type::NUMERIC, Type::UUID]);
    assert_eq!(client.prepare("SELECT version()").await.unwrap().columns()[0].name(), "version");
    let any = client.query("SELECT h FROM c WHERE h = ANY($1)", &[&vec!["y", "z", "w"]]).await;
    assert_eq!(any.unwrap().len(), 2);
}

#[tokio::test]
async fn what_is_outside_the_list_is_refused_by_name_and_bad_values_are_errors() {
    let (_cluster, client) = start().await;
    for (sql, expected, words) in [
        ("SELECT meta - 1 FROM c", "0A000", "- on jsonb"),
        ("SELECT meta ->> '$.port' FROM c", "0A000", "one key"),
        ("SELECT md5(h) FROM c", "0A000", "md5(text)"),
        ("SELECT h FROM c ORDER BY b FETCH FIRST 1 ROW WITH TIES", "0A000", "WITH TIES"),
        ("SELECT 'Jan 5 2027'::date", "0A000", "Jan 5 2027"),
        ("DELETE FROM c WHERE b = 1 AND t > CURRENT_DATE - 1", "42883", "boolean = integer"),
        ("DELETE FROM c WHERE ifnull(b, 0) AND t > CAST('2028-01-01' AS date)", "42883", "ifnull"),
        ("SET TIME ZONE 'CET'", "0A000", "CET"),
        ("CREATE TABLE p (id INT PRIMARY KEY, price NUMERIC(10, 2))", "0A000", "cents"),
        ("ALTER TABLE c ADD price decimal", "0A000", "cents"),
        ("ALTER TABLE c ADD e DATE DEFAULT 5", "42804", "date"),
        ("CREATE SEQUENCE s", "0A000", "DDL"),
        ("SELECT x'41'", "0A000", "bit string"),
        ("UPDATE c SET meta = '1.50'", "0A000", "bare number"),
        ("SELECT 'abc'::int", "22P02", "abc"),
        ("SELECT h::int FROM c", "22P02", "integer"),
        ("SELECT 1 / 0", "22012", "division"),
        ("SELECT 9223372036854775807 + 1", "22003", "bigint"),
        ("UPDATE c SET d = '2027-02-30'", "22008", "2027-02-30"),
        ("SELECT (SELECT h FROM c)", "21000", "more than one row"),
        ("SELECT nope, now() FROM c", "42703", "nope"),
    ] {
        for outcome in [client.batch_execute(sql).await, client.execute(sql, &[]).await.map(drop)] {
            let error = outcome.expect_err(sql);
            let error = error.as_db_error().unwrap();
            assert!(
                error.code().code() == expected && error.message().contains(words),
                "{sql}: {error}"
            );
        }
    }
    assert_eq!(text(&client, "SELECT count(*) FROM c").await, "2");
}

#[tokio::test]
async fn what_postgresql_would_reject_is_read_as_sqlite_only_under_the_setting_that_the_error_names()
 {
    let (cluster, client) = start().await;
    for (sql, expected) in [
        (
            "SELECT ifnull(t, 'never'), hex('a') FROM c ORDER BY t",
            "never|61,2027-01-05 00:00:00|61",
        ),
        ("SELECT h, t FROM c WHERE b = 1", "x|2027-01-05 00:00:00"),
        ("SELECT h FROM c WHERE h GLOB 'x*' AND t == '2027-01-05T00:00:00Z' LIMIT 0, 1", "x"),
        (
            "SELECT json_extract(meta, '$.port'), date('2027-01-05', '+1 day') FROM c WHERE b",
            "80|2027-01-06",
        ),
        ("SELECT upper(h) AS big FROM c WHERE big = 'Y'", "Y"),
        ("SELECT value FROM json_each('[1, 2]') FOR UPDATE LIMIT 1", "1"),
        (
            "SELECT max(1, 2), round(2.25::float8, 1), count(*) FROM sqlite_schema WHERE name = 'u'",
            "2|2.3|1",
        ),
        (
            "INSERT OR REPLACE INTO u VALUES ('9598828724364587856451E415501559', 1) RETURNING id",
            UUID,
        ),
    ] {
        let error = client.batch_execute(sql).await.expect_err(sql);
        let message = error.as_db_error().unwrap().message();
        assert!(message.ends_with("SET meshrow.dialect = sqlite"), "{sql}: {message}");
        assert_eq!(text(&client, &in_sqlite(sql)).await, expected, "{sql}");
    }
    let url = format!("{}?options=-c%20meshrow.dialect%3Dsqlite", cluster.url("n0"));
    let plain = connect(&url).await.unwrap();
    let sql = "SELECT 'A' LIKE 'a', 2.7::int";
    assert_eq!(
        text(&plain, &format!("{sql}, t FROM c ORDER BY t")).await,
        "1|2|NULL,1|2|2027-01-05 00:00:00"
    );
    assert_eq!(
        text(&client, &format!("{sql}; SET meshrow.dialect = sqlite; {sql}")).await,
        "f|3,1|2"
    );
}

#[tokio::test]
async fn http_stores_and_finds_the_same_forms_and_refuses_what_has_none() {
    let (cluster, client) = start().await;
    let http = http(&cluster);
    let time = "2027-01-05T09:00:00.250+09:00";
    let values = ["z".into(), time.into(), "yes".into(), "[19,49]".into(), "2027-1-5".into()];
    let writes = [
        Statement::new("INSERT INTO u (id) VALUES ('9598828724364587856451e415501559')", []),
        Statement::new("INSERT INTO c VALUES (?, ?, ?, ?, ?)", values),
        Statement::new(
            "UPDATE c SET t = strftime('%Y-%m-%dT%H:%M:%fZ', ?1), d = ?1 WHERE h = 'y'",
            [time.into()],
        ),
    ];
    http.execute(&writes).await.unwrap();
    let stored =
        "y|2027-01-05 00:00:00.25|0|NULL|2027-01-05,z|2027-01-05 00:00:00.25|1|[19,49]|2027-01-05";
    assert_eq!(rows(&http, "SELECT * FROM c WHERE t = ?", &[time.into()]).await, stored);
    let by_key = "SELECT id FROM u WHERE u.id IN (?, 'x') AND ? = id";
    assert_eq!(
        rows(&http, by_key, &[UUID.to_uppercase().into(), UUID.replace('-', "").into()]).await,
        UUID
    );
    let computed = "SELECT count(*) FROM (SELECT date(t) AS t FROM c) WHERE t = '2027-01-05'";
    assert_eq!(rows(&http, computed, &[]).await, "3");
    assert_eq!(
        text(&client, "SELECT id, t, b FROM u, c WHERE h = 'z'").await,
        format!("{UUID}|2027-01-05 00:00:00.25+00|t")
    );
    for set in [
        "t = 1799107200",
        "t = 'soon'",
        "d = '2027-02-30'",
        "b = 2",
        "(t, b) = ('2027-01-05 00:00:00.5x', 1)",
    ] {
        let error =
            http.execute(&[Statement::new(format!("UPDATE c SET {set}"), [])]).await.unwrap_err();
        assert!(error.to_string().contains("CHECK constraint failed: valid_"), "{set}: {error}");
    }
}

#[tokio::test]
async fn a_schema_file_matches_the_table_that_it_made() {
    let (cluster, client) = start().await;
    client
        .batch_execute("ALTER TABLE c RENAME t TO at; ALTER TABLE c RENAME at TO t")
        .await
        .unwrap();
    let dir = tempfile::tempdir().unwrap();
    let meshrow = |args: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshrow"));
        let url = cluster.fleet.node("n0").unwrap().http;
        let output = command.args(args).env("MESHROW_URL", url).current_dir(&dir).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    for file in [SCHEMA[..SCHEMA.find("INSERT").unwrap()].to_owned(), meshrow(&["schema", "show"])]
    {
        std::fs::write(dir.path().join("schema.sql"), file).unwrap();
        assert!(meshrow(&["schema", "apply", "schema.sql"]).contains("already matches"));
    }
    client.batch_execute("SET meshrow.dialect = sqlite").await.unwrap();
    client.batch_execute(&format!("INSERT INTO u VALUES ('{UUID}', 1.5)")).await.unwrap();
    let listed = meshrow(&["schema", "irregular", "--format", "csv"]);
    assert_eq!(listed.lines().skip(1).collect::<Vec<_>>(), [format!("u,n,'{UUID}',1.5")]);
}

/// A generated column has no constraint, like the columns of version 0.1.0.
#[tokio::test]
async fn a_column_with_values_in_any_form_is_compared_by_what_they_mean() {
    let (_cluster, client) = start().await;
    let ddl = format!(
        "CREATE TABLE old (k PRIMARY KEY, a TEXT, b TEXT, t TIMESTAMPTZ AS (a), id UUID AS (b));
         CREATE INDEX old_t ON old (t); CREATE INDEX old_id ON old (id);
         INSERT INTO old VALUES (x'01', '2027-01-05T01:00:00+09:00', upper('{UUID}')),
            (2, '2027-01-04 20:00:00', NULL), (3, '2027-01-04T19:00:00.0-05', NULL)"
    );
    client.batch_execute(&in_sqlite(&ddl)).await.unwrap();
    for (condition, expected) in [
        ("t < '2027-01-04 18:00Z'", r"\x01"),
        ("t >= '2027-01-04 18:00Z'", "2,3"),
        ("'2027-01-05' = t", "3"),
        (&format!("id = '{UUID}'"), r"\x01"),
        (&format!("id IN ('{UUID}', NULL)"), r"\x01"),
    ] {
        let select = format!("SELECT k FROM old WHERE {condition} ORDER BY t");
        assert_eq!(text(&client, &select).await, expected, "{select}");
        assert!(text(&client, &format!("EXPLAIN QUERY PLAN {select}")).await.contains("SEARCH"));
    }
    client.batch_execute("INSERT INTO old VALUES (4, 'soon', NULL)").await.unwrap();
    assert_eq!(text(&client, "SELECT t FROM old WHERE k = 4").await, "soon");
    assert_eq!(
        state(client.batch_execute("DELETE FROM old WHERE t::date > '2030-01-01'").await),
        "42804"
    );
}

#[tokio::test]
async fn a_commit_never_takes_other_values_from_other_rows_than_its_statement_did() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    for (write, conflicts) in [
        (
            "UPDATE accounts SET balance = (SELECT balance FROM accounts WHERE id = 2) WHERE id = 1",
            true,
        ),
        (
            "UPDATE accounts a SET balance = b.balance FROM accounts b WHERE a.id = 1 AND b.id = 2",
            true,
        ),
        ("INSERT INTO things (id, n) SELECT 'copy', total FROM total", true),
        ("UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT 2)", false),
    ] {
        client.batch_execute(&format!("BEGIN; {write}")).await.unwrap();
        other
            .batch_execute("UPDATE accounts SET balance = balance + 1 WHERE id = 2")
            .await
            .unwrap();
        let outcome = client.batch_execute("COMMIT").await;
        assert_eq!(
            outcome.is_err().then(|| state(outcome)).as_deref(),
            conflicts.then_some("40001"),
            "{write}"
        );
    }
    assert_eq!(text(&client, "SELECT balance FROM accounts").await, "100,105");
}

#[tokio::test]
async fn translated_statements_use_indexes() {
    let (_cluster, client) = start().await;
    for sql in [
        "SELECT * FROM c WHERE h = 'x'",
        "SELECT * FROM c WHERE h LIKE 'x%'",
        "SELECT * FROM c WHERE h = ANY('{x,y}')",
        "SELECT * FROM c WHERE t > now() - interval '1 day'",
        "SELECT * FROM u WHERE id = upper('9598828724364587856451e415501559')::uuid",
        "SELECT * FROM c WHERE h > 'a' ORDER BY h DESC LIMIT 1",
    ] {
        let plan = text(&client, &format!("EXPLAIN QUERY PLAN {sql}")).await;
        assert!(plan.contains("SEARCH") && !plan.contains("TEMP B-TREE"), "{sql}: {plan}");
    }
}

#[tokio::test]
async fn long_statements_run_and_monstrous_ones_are_refused() {
    let (_cluster, client) = start().await;
    let row = |number: u32| format!("('{number:032x}', {number} + 0.4)");
    let rows: Vec<_> = (0..40_000).map(row).collect();
    let insert = format!("INSERT INTO u VALUES {} ON CONFLICT DO NOTHING", rows.join(", "));
    assert_eq!(client.execute(&insert, &[]).await.unwrap(), 40_000);
    let list: Vec<_> = (0..30_000).map(|number| number.to_string()).collect();
    let select = format!("SELECT count(*) FROM u WHERE n IN ({})", list.join(", "));
    assert_eq!(text(&client, &select).await, "30000");
    assert_eq!(text(&client, &format!("SELECT 0{}", " + 1".repeat(800))).await, "800");
    assert_eq!(text(&client, &format!("SELECT 1{}", " UNION SELECT 1".repeat(400))).await, "1");
    let nest = |open: &str, close: &str, depth| {
        format!("SELECT {}1{}", open.repeat(depth), close.repeat(depth))
    };
    for sql in [
        nest("", " + 1", 1_000_000),
        nest("", " UNION SELECT 1, 1", 50_000),
        nest("", "::int", 100_000),
        nest("(", ")", 100_000),
        nest("NOT ", "", 5000),
        nest("CASE WHEN true THEN ", " END", 1000),
        nest("nullif(", ", 2)", 90),
        nest("1, ", "", 500_000),
        format!("SELECT '[{}1]'::jsonb", "1e999,".repeat(1_000_000)),
    ] {
        let state = state(client.batch_execute(&sql).await);
        assert!(state.starts_with("54") || state == "0A000", "{state} {sql:.60}");
    }
    // A parser that tries one reading after another could take time that doubles with each level.
    for open in [
        "(",
        "CAST(",
        "(SELECT ",
        "f(",
        "CASE WHEN ",
        "NOT ",
        "ARRAY[",
        "position(",
        "trim(",
        "x IN (",
        "* FROM (",
        "interval ",
        "substring(",
        "extract(day from ",
        "date (",
    ] {
        assert!(client.batch_execute(&format!("SELECT {} )(", open.repeat(60))).await.is_err());
    }
    assert_eq!(text(&client, "SELECT count(*) FROM u").await, "40000");
}
