//! A conversion serves the use that needs it, and changes nothing for the value's other uses.

use meshrow_model::{Statement, Value};
use meshrow_schema::{diff, plan_unjudged};

use crate::Node;
use crate::converted::{ID, Typed};

const ISO: &str = "2027-01-05T09:00:00Z";

fn certs() -> Typed {
    let typed = Typed::with(
        "CREATE TABLE c (n INTEGER PRIMARY KEY, id UUID, note TEXT, pinned BOOLEAN, due DATE,
            seen TIMESTAMPTZ, doc JSON);
         CREATE TABLE days (seen DATE PRIMARY KEY)",
    );
    typed.node.run(&format!(
        "INSERT INTO c VALUES (1, '{ID}', 'x', 1, '2027-01-05', '2027-01-05 20:00:00', NULL),
            (2, NULL, 'no', NULL, NULL, NULL, NULL),
            (3, NULL, 'y', 0, '2027-01-04', '2027-01-05 00:00:00', NULL);
         INSERT INTO days VALUES ('2027-01-05')"
    ));
    typed
}

#[track_caller]
fn assert_gives(typed: &Typed, sql: &str, values: &[Value], plain: &str) {
    let rows = typed.run(Statement::new(sql, values.to_vec())).map(|it| it.1);
    let wanted = typed.run_as_it_is(&Statement::new(plain, [])).unwrap().1;
    assert_eq!(rows, Ok(wanted), "{sql}");
}

#[track_caller]
fn assert_refused(typed: &Typed, sql: &str, values: &[Value], words: &str) {
    let error = typed.run(Statement::new(sql, values.to_vec())).expect_err(sql);
    assert!(error.contains(words), "{sql}: {error}");
}

#[test]
fn a_view_shows_what_its_query_shows_or_is_refused() {
    let typed = certs();
    for query in [
        "SELECT x.due FROM (SELECT * FROM c) x WHERE x.due <= x.seen AND x.due = '2027-01-05'",
        "WITH x AS (SELECT n, due FROM c) SELECT x.due FROM x JOIN c USING (n) WHERE x.due <= seen",
        "SELECT due AS d FROM c WHERE d <= seen AND d = '2027-01-05'",
        "SELECT d, n FROM (SELECT date(seen) AS d FROM c) JOIN c ON seen >= d",
        "WITH p(x) AS (SELECT '2027-01-05T09:00Z') SELECT n FROM p JOIN c ON seen >= x",
        "SELECT m FROM (SELECT max(seen, '2027-01-05T09:00Z') AS m FROM c) WHERE m > '2027'",
    ] {
        typed.node.migrate(&format!("CREATE VIEW v AS {query}")).unwrap();
        assert_gives(&typed, query, &[], "SELECT * FROM v");
        typed.node.migrate("DROP VIEW v").unwrap();
    }
    for query in [
        "WITH p(x) AS (SELECT '2027-01-05') SELECT n FROM p JOIN c ON seen >= x AND due = x",
        "WITH p(x) AS (SELECT '2027-01-05') SELECT x FROM p JOIN c ON seen >= x",
        "SELECT d FROM (SELECT coalesce(due, '2027-01-01') AS d, seen FROM c) WHERE d < seen",
    ] {
        let error = typed.node.migrate(&format!("CREATE VIEW v AS {query}")).expect_err(query);
        assert!(error.to_string().contains("stored form"), "{query}: {error}");
    }
}

#[test]
fn sorting_and_uniting_rows_changes_no_computed_value() {
    let typed = certs();
    for query in [
        "SELECT due FROM c UNION SELECT datetime('2027-01-06 10:11:12')",
        "SELECT id FROM c UNION SELECT hex(zeroblob(16))",
        "SELECT seen FROM c UNION SELECT strftime('%FT%TZ', seen) FROM c",
        "SELECT pinned FROM c UNION SELECT lower(note) FROM c",
        "SELECT seen FROM c UNION SELECT count(*) FROM c",
        "SELECT DISTINCT coalesce(id, hex(zeroblob(16))) FROM c",
        "SELECT e FROM (SELECT coalesce(id, hex(zeroblob(16))) AS e FROM c) ORDER BY e",
        "SELECT group_concat(DISTINCT coalesce(id, hex(zeroblob(16)))) FROM c",
        "SELECT n FROM c ORDER BY CASE WHEN n > 0 THEN lower(note) ELSE pinned END",
    ] {
        assert_gives(&typed, query, &[], query);
        typed.node.migrate(&format!("CREATE VIEW v AS {query}")).unwrap();
        assert_gives(&typed, query, &[], "SELECT * FROM v");
        typed.node.migrate("DROP VIEW v").unwrap();
    }
    let missing = "SELECT upper(id) FROM c EXCEPT SELECT id FROM c";
    assert_gives(&typed, missing, &[], "SELECT 1 WHERE false");
}

#[test]
fn a_value_that_may_come_from_a_text_column_is_found_or_the_search_is_refused() {
    let typed = certs();
    let search = "SELECT n FROM c WHERE iif(n > 0, note, pinned) = ?";
    assert_gives(&typed, search, &["x".into()], "SELECT 1");
    assert_refused(&typed, search, &["no".into()], "CAST the column AS TEXT");
}

#[test]
fn nullif_passes_a_value_in_any_spelling() {
    let typed = certs();
    for (test, given) in [
        ("seen > nullif(?, '')", ISO),
        ("seen > coalesce(nullif(?, ''), '0001-01-01')", ISO),
        ("id = nullif(?, '')", &ID.to_uppercase()),
        ("pinned = coalesce(nullif(?, ''), pinned)", "true"),
    ] {
        assert_gives(&typed, &format!("SELECT n FROM c WHERE {test}"), &[given.into()], "SELECT 1");
    }
    let later = "UPDATE c SET seen = max(seen, nullif(?, '')) WHERE n = 3 RETURNING seen";
    assert_gives(&typed, later, &[ISO.into()], "SELECT '2027-01-05 09:00:00'");
    let list = Value::from(vec![19_u8, 49]);
    assert_refused(&typed, "UPDATE c SET doc = nullif(?, '')", &[list], "CAST(? AS BLOB)");
}

#[test]
fn a_star_is_inserted_whatever_its_columns_are_called() {
    let typed = certs();
    let absent = "INSERT INTO c SELECT * FROM (SELECT ?, ?, ?, ?, ?, ?, ?)
        WHERE NOT EXISTS (SELECT 1 FROM c WHERE n = 4) ON CONFLICT DO NOTHING RETURNING n, seen";
    let mut row = [4.into(), ID.into(), ISO.into(), "t".into(), ISO.into(), ISO.into(), 0.into()];
    assert_gives(&typed, absent, &row, "SELECT 4, '2027-01-05 09:00:00'");
    typed.node.run("DELETE FROM c WHERE n = 4");
    row[0] = Value::Real(9_007_199_254_740_993.0);
    assert_refused(&typed, absent, &row, "2^53");
    for source in ["(SELECT 5, TRUE)", "(SELECT 5, 2 -\n  1)", "(SELECT 5 AS a), (SELECT 1 AS a)"] {
        let sql = format!("REPLACE INTO c (n, pinned) SELECT * FROM {source} RETURNING n, pinned");
        assert_gives(&typed, &sql, &[], "SELECT 5, 1");
    }
}

#[test]
fn a_date_that_cannot_be_made_a_timestamp_for_one_use_is_refused() {
    let typed = certs();
    for join in ["JOIN days USING (seen)", "NATURAL JOIN days"] {
        assert_refused(&typed, &format!("SELECT n FROM c {join}"), &[], "with ON");
    }
    let within =
        "SELECT n FROM c WHERE seen IN (SELECT seen AS d FROM days WHERE # = '2027-01-05')";
    assert_refused(&typed, &within.replace('#', "d"), &[], "datetime(");
    assert_gives(&typed, &within.replace('#', "days.seen"), &[], "SELECT 3");
}

#[test]
fn a_view_can_read_another_views_column_that_has_a_word_for_null() {
    let node = certs().node;
    node.migrate(
        "CREATE VIEW a AS SELECT n, coalesce(seen, 'never') AS e FROM c;
         CREATE VIEW b AS SELECT * FROM a WHERE e = 'never' OR e > '2027-01-05T09:00Z' ORDER BY e",
    )
    .unwrap();
    assert_eq!(node.rows("SELECT n FROM b"), ["1", "2"]);
}

#[test]
fn a_file_matches_once_applied_beside_a_clause_that_is_older_than_the_rules() {
    let node = Node::with("CREATE TABLE t (id PRIMARY KEY, at TIMESTAMPTZ, dt)");
    let old = "ALTER TABLE t ADD late AS (at > dt)";
    meshrow_schema::apply(&node.conn, &plan_unjudged(&node.catalog(), &[old]).unwrap()).unwrap();
    let file = "CREATE TABLE t (id PRIMARY KEY, at TIMESTAMPTZ, dt, late AS (at > dt),
        until TIMESTAMPTZ CHECK (until > '2020-01-01'))";
    node.migrate(&diff(&node.catalog(), file).unwrap().ddl().join(";")).unwrap();
    assert_eq!(diff(&node.catalog(), file).unwrap().steps, []);
}

#[test]
fn a_compound_is_ordered_by_an_expression_that_is_converted() {
    let typed = certs();
    for (query, expected) in [
        ("SELECT n + 20 FROM c UNION SELECT 9 ORDER BY n + 20 DESC", 23),
        ("SELECT 99 UNION SELECT c.n + 30 FROM c ORDER BY N+30 COLLATE BINARY", 31),
    ] {
        let sql = format!("INSERT INTO c (n) {query} LIMIT 1 RETURNING n");
        assert_eq!(typed.first(&sql, &[]), [expected.into()]);
    }
}

#[test]
fn using_converts_a_column_that_a_view_computes() {
    let ddl = "CREATE TABLE u (id UUID PRIMARY KEY, n);
        CREATE VIEW loud AS SELECT upper(id) AS id, n AS m FROM u";
    let typed = Typed::with(ddl);
    typed
        .first("INSERT INTO u VALUES ('abcdef87-2436-4587-8564-51e415501559', 7) RETURNING n", &[]);
    for from in [
        "u JOIN loud USING (id)",
        "loud AS l JOIN u USING (id) WHERE l.m = 7",
        "u NATURAL JOIN main.loud WHERE loud.m = 7",
        "(SELECT 1), (loud l LEFT JOIN u USING (id)) WHERE n = 7",
        "u JOIN (SELECT * FROM loud) USING (id)",
    ] {
        assert_eq!(typed.first(&format!("SELECT sum(m) FROM {from}"), &[]), [7.into()], "{from}");
    }
    let list = "SELECT 1 FROM (SELECT id AS value FROM u) JOIN json_each('[]') USING (value)";
    typed.refuses(list, &[], "with ON");
    let view = "CREATE VIEW pairs AS SELECT m FROM u JOIN loud USING (id)";
    assert!(typed.node.migrate(view).unwrap_err().to_string().contains("stored form"));
}

#[test]
fn the_start_of_a_uuid_is_a_bound_even_if_it_is_all_digits() {
    let typed = Typed::with("CREATE TABLE u (id UUID PRIMARY KEY)");
    for digit in ['1', '7', '8', 'f'] {
        typed.first(
            "INSERT INTO u VALUES (?)",
            &[format!("{digit}0000000-1000-4000-8000-00000000000a").into()],
        );
    }
    for (bound, count) in
        [("8", 2), ("1e5", 3), ("F", 1), ("800000002", 1), ("80000000-", 2), ("", 4), ("g", 0)]
    {
        for from in [format!("'{bound}'"), "?1".into(), "trim(?1)".into()] {
            let sql = format!("SELECT count(*), ?2 FROM u WHERE id >= {from}");
            assert_eq!(
                typed.first(&sql, &[bound.into(), 0.into()])[0],
                count.into(),
                "{sql} {bound}"
            );
        }
    }
    typed.refuses("DELETE FROM u WHERE id >= 8", &[], "uuid");
}

#[test]
fn a_generated_column_is_compared_by_its_declared_type() {
    let typed = Typed::with(
        "CREATE TABLE g (k PRIMARY KEY, meta JSON, ok BOOLEAN AS (meta ->> 'ok'),
            at TIMESTAMPTZ AS (meta ->> 'at'), id UUID AS (meta ->> 'id'))",
    );
    let meta =
        r#"{"ok": true, "at": "2027-01-05T10:00:00Z", "id": "ABCDEF87243645878564-51E415501559"}"#;
    typed.first("INSERT INTO g VALUES (1, ?)", &[meta.into()]);
    for condition in
        ["ok = 'true'", "at < '2027-01-05 11:00:00'", "id = 'abcdef87-2436-4587-8564-51e415501559'"]
    {
        assert_eq!(
            typed.first(&format!("SELECT k FROM g WHERE {condition}"), &[]),
            [1.into()],
            "{condition}"
        );
    }
    let view = |at| {
        typed.node.migrate(&format!("CREATE VIEW v AS SELECT k FROM g WHERE {at} < '2028-01-01'"))
    };
    assert!(view("at").unwrap_err().to_string().contains("datetime("));
    view("datetime(at)").unwrap();
}

#[test]
fn text_that_is_no_time_fails_a_comparison_only_in_a_row_that_the_query_takes() {
    let typed = Typed::with(
        "CREATE TABLE s (id PRIMARY KEY, at TIMESTAMPTZ, day DATE); CREATE TABLE conf (name PRIMARY KEY, value TEXT)",
    );
    typed.first("INSERT INTO s VALUES (1, '2027-01-05 10:00', '2027-01-05')", &[]);
    typed.first("INSERT INTO conf VALUES ('cutoff', '2027-01-04T09:00Z'), ('owner', 'bob')", &[]);
    for from in ["s, conf", "s CROSS JOIN conf", "conf CROSS JOIN s", "s, (SELECT * FROM conf)"] {
        for test in ["at > value", "day > value", "at BETWEEN value AND '2028'"] {
            let count =
                |name| format!("SELECT count(*) FROM {from} WHERE {test} AND name LIKE '{name}%'");
            assert_eq!(typed.first(&count("cut"), &[]), [1.into()], "{from} {test}");
            typed.refuses(&count("own"), &[], "bob");
        }
    }
    let latest =
        "SELECT max(value) AS m FROM s, conf WHERE name < 'd' GROUP BY id HAVING max(at) > m";
    assert_eq!(typed.first(latest, &[]).len(), 1);
}

#[test]
fn a_view_keeps_its_mark_through_renames_and_schema_files() {
    let node = Node::with(
        "CREATE TABLE t (id PRIMARY KEY, a, b);
         CREATE VIEW v /* postgres */ AS SELECT a + 1 AS n FROM t; CREATE VIEW w AS SELECT '/* postgres */' AS s",
    );
    let marks = |catalog: meshrow_schema::Catalog| {
        Vec::from_iter(catalog.views.into_iter().filter(|it| it.is_marked()).map(|it| it.name))
    };
    node.migrate("ALTER TABLE t RENAME a TO c").unwrap();
    let copy = meshrow_schema::Catalog::from_ddl(&[node.catalog().to_string()]).unwrap();
    assert_eq!(marks(copy), ["v"]);
    let file = "CREATE TABLE t (id PRIMARY KEY, c); CREATE VIEW v AS SELECT c + 1 AS n FROM t";
    node.migrate(&diff(&node.catalog(), file).unwrap().ddl().join(";")).unwrap();
    assert_eq!(marks(node.catalog()), ["v"]);
}
