//! Values that meet a typed column by a less direct way than `column = ?`.

use meshrow_client::api::{Params, Statement, Value};

use crate::dialect::{http, rows};
use crate::{Cluster, in_sqlite, state, text};

const SCHEMA: &str = "
    CREATE TABLE e (id INT PRIMARY KEY, at TIMESTAMPTZ, till TIMESTAMPTZ, u UUID, d DATE, b BOOLEAN);
    CREATE TABLE j (id INT PRIMARY KEY, doc JSON, bits VARBIT, mac MACADDR, tag NAME);
    INSERT INTO e VALUES
        (1, '2027-01-05 09:00Z', '2027-01-05 11:00Z', 'abcdef87-2436-4587-8564-51e415501559', '2027-01-05', true),
        (2, '2027-01-05 12:00Z', NULL, NULL, NULL, false)";

async fn start() -> (Cluster, tokio_postgres::Client, meshrow_client::Client) {
    let cluster = Cluster::empty(1, &[]);
    let (client, http) = (cluster.connect("n0").await, http(&cluster));
    client.batch_execute(&in_sqlite(SCHEMA)).await.unwrap();
    (cluster, client, http)
}

#[tokio::test]
async fn a_value_is_converted_wherever_it_is_compared_with_a_typed_column() {
    let (_cluster, _, http) = start().await;
    let (ten, uuid) = ("2027-01-05T10:00:00Z", "ABCDEF87-2436-4587-8564-51E415501559");
    let list = format!(r#"["{uuid}"]"#);
    for (condition, value, expected) in [
        ("? BETWEEN at AND till", ten, "1"),
        ("? NOT BETWEEN e.at AND e.till", ten, "2"),
        ("(at, id) > (?, 0)", ten, "2"),
        ("at > (?)", ten, "2"),
        ("at > coalesce(?, '2000-01-01')", ten, "2"),
        ("coalesce(till, at) > ?", ten, "1,2"),
        ("coalesce(till, 0) > ?", ten, "1"),
        ("(SELECT max(at) FROM e) > ?", ten, "1,2"),
        ("at BETWEEN datetime('2001-01-01') AND ?", ten, "1"),
        ("at > ? || 'T10:00:00Z'", "2027-01-05", "2"),
        ("at > strftime('%Y-%m-%dT%H:%M:%SZ', ?)", ten, "2"),
        ("d < datetime(?)", ten, "1"),
        ("at < ?", "2028", "1,2"),
        ("at >= ? AND at < '9999-99'", "2027-01", "1,2"),
        ("u IS NOT DISTINCT FROM ?", uuid, "1"),
        ("(u, b) IN (VALUES (?, 'true'))", uuid, "1"),
        ("u IN (SELECT value FROM json_each(?))", &list, "1"),
    ] {
        let sql = format!("SELECT id FROM e WHERE {condition}");
        assert_eq!(rows(&http, &sql, &[value.into()]).await, expected, "{sql}");
    }
    let set = "UPDATE e SET (at, u) = (?1, ?2), b = lower('T') = 't' WHERE id = 2";
    http.execute(&[Statement::new(set, [ten.into(), uuid.into()])]).await.unwrap();
    assert_eq!(rows(&http, "SELECT at, b FROM e WHERE id = 2", &[]).await, "2027-01-05 10:00:00|1");
}

#[tokio::test]
async fn a_value_that_is_no_time_neither_picks_rows_nor_skips_them() {
    let (_cluster, _, http) = start().await;
    for sql in [
        "DELETE FROM e WHERE at > unixepoch() + 86400",
        "DELETE FROM e WHERE at > 1799143200",
        "DELETE FROM e WHERE at < 'Jan 1 2020'",
        "UPDATE OR IGNORE e SET at = 'soon'",
        "UPDATE OR IGNORE e SET (b, at) = (SELECT 1, 'so' || 'on')",
    ] {
        let error = http.execute(&[Statement::new(sql, [])]).await.expect_err(sql);
        assert!(error.to_string().contains("timestamp"), "{sql}: {error}");
    }
    assert_eq!(rows(&http, "SELECT id, b FROM e", &[]).await, "1|1,2|0");
}

#[tokio::test]
async fn json_and_text_are_stored_as_given_or_refused() {
    let (_cluster, client, http) = start().await;
    let list = || Value::from(vec![19_u8, 49]);
    let mut named = Statement::new("INSERT INTO j (id, doc) VALUES (1, :doc)", []);
    named.params = Params::Named([("doc".into(), list())].into());
    let error = http.execute(std::slice::from_ref(&named)).await.unwrap_err();
    assert!(error.to_string().contains("Pass JSON as a string"), "{error}");
    named.params = Params::Named([("doc".into(), "[19,49]".into())].into());
    let upsert = "INSERT INTO j (id, doc) VALUES (2, ?1) ON CONFLICT DO UPDATE SET doc = ?1";
    http.execute(&[named, Statement::new(upsert, ["[19,49]".into()])]).await.unwrap();
    assert_eq!(text(&client, "SELECT doc FROM j").await, "[19,49],[19,49]");
    for (sql, value, words) in [
        ("UPDATE j SET doc = ?", "12345678901234567890123".into(), "bare number"),
        (upsert, list(), "blob"),
        (upsert, vec![12_u8].into(), "blob"),
        (
            "WITH p(x) AS (SELECT ?) DELETE FROM j WHERE id IN (SELECT value FROM p, json_each(x))",
            list(),
            "blob",
        ),
        (
            "WITH p(x) AS (VALUES (?)) DELETE FROM j WHERE id IN (SELECT x ->> '$' FROM p)",
            list(),
            "blob",
        ),
        ("DELETE FROM j WHERE id IN (SELECT value FROM json_each((SELECT ?)))", list(), "blob"),
        ("DELETE FROM j WHERE id IN (SELECT value FROM json_each WHERE json = ?)", list(), "blob"),
    ] {
        let error = http.execute(&[Statement::new(sql, [value])]).await.expect_err(sql);
        assert!(error.to_string().contains(words), "{sql}: {error}");
    }
    for set in ["bits = '00101'", "mac = '080020010203'", "tag = '007'"] {
        assert_eq!(state(client.batch_execute(&format!("UPDATE j SET {set}")).await), "0A000");
    }
    assert_eq!(text(&client, "UPDATE j SET bits = '101' RETURNING bits").await, "101,101");
}

#[tokio::test]
async fn what_postgresql_accepts_is_never_called_a_mistake() {
    let (_cluster, client, _) = start().await;
    for sql in [
        "SELECT id FROM e WHERE current_database() <> ''",
        "SELECT id FROM e WHERE EXISTS (SELECT 1 FROM pg_class)",
        "SET standard_conforming_strings = off",
        "SET bytea_output = 'escape'",
        "SET extra_float_digits = 0; SELECT 0.1::float8 + 0.2::float8",
    ] {
        assert_eq!(state(client.batch_execute(sql).await), "0A000", "{sql}");
    }
}

/// A generated column has no constraint, like the columns of version 0.1.0.
#[tokio::test]
async fn an_index_hides_no_value_that_sorts_apart_from_its_type() {
    let (_cluster, client, _) = start().await;
    let uuid = "abcdef87-2436-4587-8564-51e415501559";
    let ddl = format!(
        "CREATE TABLE old (k INT PRIMARY KEY, a, b, at TIMESTAMP AS (a), id UUID AS (b));
         CREATE INDEX old_at ON old (at); CREATE INDEX old_id ON old (id);
         INSERT INTO old VALUES (1, ' 2027-01-05', '{{{uuid}}}')"
    );
    client.batch_execute(&in_sqlite(&ddl)).await.unwrap();
    let late = "SELECT k FROM old WHERE at > '2027-01-01'";
    assert_eq!(text(&client, late).await, "1");
    assert_eq!(text(&client, &format!("SELECT k FROM old WHERE id = '{uuid}'")).await, "1");
    client.batch_execute("INSERT INTO old VALUES (2, 1799143200, NULL)").await.unwrap();
    assert_eq!(state(client.batch_execute(late).await), "42804");
}

#[tokio::test]
async fn an_index_finds_every_spelling_in_a_column_without_a_constraint() {
    let (_cluster, client, _) = start().await;
    let ddl = "CREATE TABLE old (k INT PRIMARY KEY, a, b, at TIMESTAMP AS (a), id UUID AS (b));
        CREATE INDEX old_at ON old (at); CREATE INDEX old_id ON old (id);
        CREATE VIEW shown AS SELECT k, id FROM old;
        INSERT INTO old VALUES (1, '2027-1-5', 'abCDef87-2436-4587-8564-51e415501559'),
            (2, '2027-01-5 00:00', 'ABCD-EF87-2436-4587-8564-51E4-1550-1559'),
            (3, '2027-02-01', 'abcdef87-2436-4587-8564-51e415501558'), (4, NULL, NULL)";
    client.batch_execute(&in_sqlite(ddl)).await.unwrap();
    let uuid = "'abcdef87-2436-4587-8564-51e415501559'";
    for rest in [
        format!("old WHERE id = {uuid}"),
        format!("old WHERE id IN ({uuid}, NULL)"),
        format!("shown WHERE id = {uuid}"),
        "old WHERE id = (SELECT id FROM old WHERE k = 1)".into(),
        "old WHERE at = '2027-01-05'".into(),
        "old WHERE at BETWEEN '2027-01-04' AND '2027-01-06'".into(),
    ] {
        let select = format!("SELECT k FROM {rest} ORDER BY k + 0");
        assert_eq!(text(&client, &select).await, "1,2", "{select}");
        let plan = text(&client, &format!("EXPLAIN QUERY PLAN {select}")).await;
        assert!(!["SCAN old", "SCAN k", "SCAN #1"].iter().any(|it| plan.contains(it)), "{plan}");
    }
    let join = "SELECT count(*) FROM old x JOIN old y ON x.id = y.id";
    assert_eq!(text(&client, join).await, "5");
    let tests = format!("SELECT id = {uuid}, id = NULL, id IN (NULL, {uuid}) FROM old WHERE k > 1");
    assert_eq!(text(&client, &tests).await, "t|NULL|t,f|NULL|NULL,NULL|NULL|NULL");

    let groups =
        "SELECT min(k) FROM old GROUP BY id HAVING id = CASE WHEN count(*) > 1 THEN id END";
    assert_eq!(text(&client, groups).await, "1");
    assert_eq!(text(&client, &format!("SELECT 1 WHERE EXISTS ({groups})")).await, "1");
    let new = "'abcdef87-2436-4587-8564-51e415501557'";
    let upsert = format!(
        "INSERT INTO old (k, b) VALUES (4, {new}) ON CONFLICT (k) DO UPDATE SET b = excluded.b
         WHERE excluded.id = {new} RETURNING k"
    );
    assert_eq!(text(&client, &upsert).await, "4");
    let delete = format!("DELETE FROM old WHERE k = 4 RETURNING id = {new}");
    assert_eq!(text(&client, &delete).await, "t");
}

#[tokio::test]
async fn a_length_is_held_as_in_postgresql() {
    let (_cluster, client, _) = start().await;
    let table = "CREATE TABLE s (id INT PRIMARY KEY, v VARCHAR(3), c CHAR(2))";
    client.batch_execute(table).await.unwrap();
    let insert = "INSERT INTO s VALUES (1, 'été  ', 'FR ') RETURNING v, c";
    assert_eq!(text(&client, insert).await, "été|FR");
    for (set, expected) in [("v = v || 's'", "22001"), ("c = 'FRA'", "22001"), ("c = 'F'", "0A000")]
    {
        assert_eq!(state(client.batch_execute(&format!("UPDATE s SET {set}")).await), expected);
    }
}

#[tokio::test]
async fn a_view_or_a_check_that_sqlite_would_read_another_way_is_refused() {
    let (_cluster, client, _) = start().await;
    for ddl in [
        "CREATE VIEW v AS SELECT id FROM j WHERE doc ->> 'port' = '80'",
        "CREATE VIEW v AS SELECT id FROM e WHERE b = 'true'",
        "CREATE VIEW v AS SELECT id FROM e WHERE at BETWEEN '2027-01-01 00:00:00' AND '2027-01-05T10:00Z'",
        "CREATE VIEW v AS SELECT id FROM e WHERE d > CURRENT_DATE - 7",
        "CREATE VIEW v AS SELECT till - at AS length FROM e",
        "CREATE VIEW v AS SELECT at::date AS day FROM e",
        "CREATE VIEW v AS SELECT CAST(at AS date) AS day FROM e",
        "CREATE VIEW v AS SELECT id FROM e ORDER BY till LIMIT 1",
        "CREATE VIEW v AS SELECT id + 1 || 'x' AS name FROM e",
        "CREATE TABLE x (k TEXT PRIMARY KEY CHECK (k NOT LIKE 'Tmp%'))",
        "CREATE TABLE x (k TEXT PRIMARY KEY, live BOOLEAN, CHECK (live = 't' OR k <> ''))",
        "CREATE TABLE x (k TEXT PRIMARY KEY, l TEXT GENERATED ALWAYS AS (lower(k)) STORED)",
        "ALTER TABLE e ADD due DATE DEFAULT (CURRENT_DATE + 30)",
    ] {
        assert_eq!(state(client.batch_execute(ddl).await), "0A000", "{ddl}");
    }
    let fine = "
        CREATE VIEW a AS SELECT d, count(*) AS n FROM e WHERE b AND d IN ('2027-01-05') GROUP BY d;
        CREATE VIEW b AS SELECT id FROM e ORDER BY till NULLS LAST LIMIT 1;
        CREATE TABLE x (k TEXT PRIMARY KEY DEFAULT ('a'::text) CHECK (length(k) > 0));
        CREATE INDEX by_port ON j (doc ->> 'port')";
    client.batch_execute(fine).await.unwrap();
    assert_eq!(text(&client, "SELECT * FROM a, b").await, "2027-01-05|1|1");
    client.batch_execute("SET meshrow.dialect = sqlite").await.unwrap();
    client.batch_execute("CREATE VIEW v AS SELECT 'A' LIKE 'a'").await.unwrap();
}
