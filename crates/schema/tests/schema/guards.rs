//! Where a program with an older SQLite must compute a value itself, it gets the node's or an error.

use fastrand::Rng;
use meshrow_schema::{Change, Guarding, apply, diff, plan_unjudged, tidy, without_guards};

use crate::readers::{COLUMNS, File, VALUES, expression};

const MORE_VALUES: &str = r#"(19.99), (1.005), (1.125), (37.774929), (0.00000123), (123456789.125), (1800000000), (x''),
    (4294967297), ('2027-02-31'), ('2027-01-31 23:59:59.9997'), ('2027-01-05T09:00:00.25+09:00'), ('2027-01-05 24:00'),
    ('-3 days'), ('floor'), ('{"\u0061":1}'), ('{"a":"x\u0000y"}'), ('{"a":1.2345678901234567e-200}'), ('{a:1}'),
    ('{"a":[0.5,"\u003c"]}'), ('[1,2]'), ('Inf'), (' -inf'), (9e999)"#;
/// Each `#` stands for an expression.
const CALLS: &str = "#;#;#;#;#;json_valid(t ->> 'ré');julianday(CAST(# AS BLOB));r IN (SELECT 1 * #);\
    date(#);datetime(#, '+1 month');datetime(#, 'unixepoch');strftime('%s %f', #);\
    julianday(#);datetime('2027-01-31', #);json_valid(#);# ->> 'a';# -> '1';json_type(#, '$.a');json(#);\
    json_array(#);round(#, 2);round(#);printf('%s %d', #, #);printf('%.20f', #);quote(#);# * 1.2345678901234567e-200;\
    (SELECT sum(x) FROM (SELECT # AS x UNION ALL SELECT 1 UNION ALL SELECT -1));\
    (SELECT avg(x) FROM (SELECT # AS x UNION ALL SELECT 700 UNION ALL SELECT 700));r IN (SELECT #);\
    CAST(# AS REAL);# + 1;r + i;NOT #;# AND 1;# IS TRUE;iif(#, 1, 2);CASE WHEN # THEN 1 END;(SELECT 1 WHERE #)";

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn the_oldest_sqlite_gets_the_nodes_value_or_an_error_in_every_row() {
    let (mut rng, mut answers) = (Rng::with_seed(meshrow_seeds::seed(1)), 0);
    let rows: Vec<_> = (1..=80).map(|k| format!("k = {k}")).collect();
    for (round, call) in CALLS.split(';').cycle().take(300).enumerate() {
        let mut operand = || {
            if round < CALLS.split(';').count() {
                "u".into()
            } else {
                expression(rng.u32(..3), &mut rng)
            }
        };
        let value = call.split('#').map(str::to_owned).reduce(|all, it| all + &operand() + &it);
        let (file, value) = (File::new(), value.unwrap());
        file.migrate(&format!("CREATE TABLE a ({COLUMNS})"));
        file.node.run(&format!(
            "WITH v (x) AS (VALUES {VALUES}, {MORE_VALUES}), w AS (SELECT x, x AS y FROM v UNION ALL SELECT x, lag(x) OVER () FROM v)
             INSERT INTO a SELECT row_number() OVER (), x, y, y, y FROM w"
        ));
        let kind = ["", "TEXT", "REAL"][round % 3];
        let is_added =
            file.node.migrate(&format!("ALTER TABLE a ADD g {kind} AS ({value})")).is_ok();
        file.node.migrate(&format!("CREATE VIEW v AS SELECT k, {value} AS g FROM a")).unwrap();
        for row in &rows {
            if file.node.conn.execute_batch(&format!("SELECT count(g) FROM v WHERE {row}")).is_err()
            {
                file.node.run(&format!("DELETE FROM a WHERE {row}"));
            }
        }
        let sources = &["v", "a"][..1 + usize::from(is_added)];
        let shown = |it| file.node.rows(&format!("SELECT typeof(g), hex(g) FROM {it}"));
        let unguarded: Vec<_> = sources.iter().map(shown).collect();
        file.tidy();
        assert_eq!(sources.iter().map(shown).collect::<Vec<_>>(), unguarded, "{value}");
        for source in sources {
            let counts = file.differences("g", source, &rows);
            assert!(counts.lines().all(|it| it == "0"), "{kind} {value}, in {source}");
            answers += counts.lines().count();
        }
    }
    assert!(answers > 15_000, "only {answers} values were read without an error");
}

const SERVICES: &str = "CREATE TABLE s (k INT PRIMARY KEY, host TEXT, port INT, weight REAL, meta TEXT, seen TIMESTAMP)";
const ROWS: &str = r#"INSERT INTO s VALUES (1, 'a', 80, 0.5, '{"zone":"\u003cé\"","load":0.37}', '2027-01-31 23:59:59.999731'),
    (2, 'b', 443, 1.25, '{}', '2027-01-05 09:00:00'), (3, NULL, NULL, NULL, NULL, NULL)"#;

fn services() -> File {
    let file = File::new();
    file.migrate(SERVICES);
    file.node.run(ROWS);
    file
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn the_oldest_sqlite_still_reads_ordinary_views_of_ordinary_rows() {
    for value in [
        "host || ':' || port || ' w=' || weight",
        "meta ->> 'zone'",
        "json_extract(meta, '$.load') * 1e6",
        "json_valid(meta)",
        "json_object('host', host, 'meta', json(meta))",
        "sum(port) OVER () + sum(weight) OVER ()",
        "round(avg(port) OVER () / 7, 2)",
        "substr(host, 1, 3)",
        "printf('%s:%05d', host, port)",
        "date(seen, '+' || port || ' seconds')",
        "strftime('%s', seen)",
        "datetime(port, 'unixepoch')",
        "port = '80' OR weight > 0.00001",
        "port IN (SELECT x FROM (SELECT max(port) AS x FROM s))",
        "CAST(port AS TEXT) = 80",
    ] {
        let file = services();
        file.migrate(&format!("CREATE VIEW v AS SELECT k, {value} AS g FROM s"));
        assert!(file.program_agrees_on("g", "v"), "{value}");
    }
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn guards_outlast_changes_and_stay_out_of_the_catalog() {
    let file = services();
    file.node.run("UPDATE s SET weight = 1.0 / 3 WHERE k = 2");
    let rows = ["k = 1".into(), "k = 2".into()];
    for ddl in [
        "CREATE VIEW v AS SELECT k, 'w' || weight AS g, round(port, 1) FROM s; ALTER TABLE s ADD g AS ('w' || weight)",
        "ALTER TABLE s RENAME weight TO share",
        "ALTER TABLE s DROP meta",
        "ALTER TABLE s RENAME port TO door; CREATE INDEX by_g ON s (host)",
    ] {
        file.migrate(ddl);
        assert_eq!(["v", "s"].map(|it| file.differences("g", it, &rows)), ["0\n"; 2], "{ddl}");
        let stored = file.node.rows("SELECT sql FROM sqlite_schema WHERE tbl_name IN ('s', 'v')");
        let catalog = file.node.catalog();
        assert!(stored.iter().map(|it| without_guards(it)).eq(catalog.statements()), "{stored:?}");
        assert_eq!(diff(&catalog, &stored.join(";\n")).unwrap().ddl(), [""; 0]);
    }
    assert_eq!(
        file.node.rows("SELECT name FROM pragma_table_info('v')"),
        ["k", "g", "round(door, 1)"]
    );
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn a_view_is_closed_to_older_programs_where_a_guard_would_cost_the_node_an_index_or_a_collation() {
    let file = services();
    file.migrate("CREATE INDEX by_label ON s (weight || 'w'); ALTER TABLE s ADD u COLLATE NOCASE DEFAULT 'A'");
    for (name, value) in [("v", "weight || 'w'"), ("w", "CAST(u AS TEXT) = 'a'")] {
        let notes = file.migrate(&format!("CREATE VIEW {name} AS SELECT k, {value} AS g FROM s"));
        assert!(notes.ends_with("cannot read that view"), "{notes}");
        assert_eq!(file.differences("g", name, &["1".into()]), "");
    }
    assert!(
        file.node.rows("EXPLAIN QUERY PLAN SELECT k FROM v WHERE g = 'a'")[0]
            .contains("by_label (<expr>=?)")
    );
    assert_eq!(file.node.rows("SELECT DISTINCT g FROM w"), ["1"]);
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn no_guard_nests_too_deeply_for_the_oldest_sqlite() {
    for (open, close) in
        [("(", ")"), ("lower(", ")"), ("CASE WHEN 1 THEN ", " END"), ("(SELECT ", ")")]
    {
        let heads = ["ALTER TABLE s ADD g AS", "CREATE VIEW v AS SELECT k FROM s WHERE"];
        for head in &heads[usize::from(open.contains("SELECT"))..] {
            let file = services();
            let ddl = |depth| {
                format!("{head} ({}weight || ''{})", open.repeat(depth), close.repeat(depth))
            };
            (0..90).rev().find(|&depth| file.node.migrate(&ddl(depth)).is_ok()).unwrap();
            file.tidy();
            assert!(file.program_agrees_on("host", "s"), "{head} {open}");
        }
    }
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn an_index_on_an_expression_gives_the_oldest_sqlite_the_nodes_rows() {
    let file = services();
    file.node.run("UPDATE s SET weight = 0.1 + 0.2 WHERE k = 2");
    file.migrate("CREATE INDEX by_label ON s (weight || '')");
    for label in ["0.3", "0.30000000000000004"] {
        let found = format!("(SELECT 1 AS k, count(*) AS n FROM s WHERE weight || '' = '{label}')");
        assert!(file.program_agrees_on("n", &found), "{label}");
    }
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn a_view_of_an_earlier_release_is_guarded_from_format_6() {
    let (file, view) = (services(), "CREATE VIEW v AS SELECT k, (weight / 3) || '' AS g FROM s");
    apply(&file.node.conn, &plan_unjudged(&file.node.catalog(), &[view]).unwrap()).unwrap();
    tidy(&file.node.conn, &file.node.catalog(), Guarding::Format5).unwrap();
    assert_eq!(file.differences("g", "v", &["k = 1".into()]), "1\n");
    file.tidy();
    assert_eq!(file.differences("g", "v", &["k = 1".into()]), "");
}

#[test]
fn one_renewal_mends_an_old_schema_and_a_new_schema_needs_none() {
    let ddl =
        "CREATE TABLE s (k INT PRIMARY KEY, w REAL, seen TIMESTAMP, g AS (w || ''), h AS (k + 1));
        CREATE INDEX by_g ON s (g);
        CREATE VIEW a AS SELECT k, (w / 3) || '', seen <= CURRENT_TIMESTAMP FROM s;
        CREATE VIEW b AS SELECT * FROM a;
        CREATE VIEW c AS SELECT g FROM s WHERE seen > datetime('now', '-1000 years')";
    assert_eq!(Change::renewal(&crate::Node::with(ddl).catalog()).unwrap(), None);
    let file = File::new();
    let node = &file.node;
    apply(&node.conn, &plan_unjudged(&node.catalog(), &[ddl]).unwrap()).unwrap();
    node.run("INSERT INTO s VALUES (1, 0.1 + 0.2, '2020-01-01 00:00:00')");
    let shown = || {
        ["s", "b", "c", "pragma_table_info('b')", "pragma_integrity_check"]
            .map(|it| node.rows(&format!("SELECT * FROM {it}")))
    };
    let before = shown();
    apply(&node.conn, &Change::renewal(&node.catalog()).unwrap().unwrap()).unwrap();
    file.tidy();
    assert_eq!(shown(), before);
    assert_eq!(Change::renewal(&node.catalog()).unwrap(), None);
    assert_eq!(diff(&node.catalog(), ddl).unwrap().ddl(), [""; 0]);
}

#[test]
fn a_renewal_keeps_the_rows_of_a_view_whose_constants_were_never_converted() {
    let node = crate::Node::with("CREATE TABLE s (k INT PRIMARY KEY, at TIMESTAMP, f BOOLEAN)");
    let views = "CREATE VIEW a AS SELECT k FROM s WHERE at > '2020-01-02';
        CREATE VIEW b AS SELECT k FROM s WHERE f = 'true';
        CREATE VIEW c AS SELECT k FROM s WHERE at > '2020-01-02' AND at <= CURRENT_TIMESTAMP";
    apply(&node.conn, &plan_unjudged(&node.catalog(), &[views]).unwrap()).unwrap();
    node.run("INSERT INTO s VALUES (1, '2020-01-02 00:00:00', 1)");
    let shown = || ["a", "b", "c"].map(|it| node.rows(&format!("SELECT * FROM {it}")));
    let before = shown();
    apply(&node.conn, &Change::renewal(&node.catalog()).unwrap().unwrap()).unwrap();
    assert_eq!(shown(), before);
    assert!(node.catalog().views.iter().all(|it| !it.sql.contains("CURRENT_TIMESTAMP")));
    assert_eq!(Change::renewal(&node.catalog()).unwrap(), None);
}

#[test]
fn a_dump_hides_the_separators_of_numbers() {
    let node = crate::Node::with("CREATE TABLE s (k INT PRIMARY KEY, n INT DEFAULT 10000)");
    let catalog = node.catalog();
    let mut table = catalog.table("s").unwrap().clone();
    table.sql = table.sql.replace("10000", "10_000");
    let (sql, _) = meshrow_schema::Loadable::new(&node.conn, &catalog).table(&table).unwrap();
    assert!(meshrow_schema::lexer::tokens(&sql).any(|it| it.text == "10000"), "{sql}");
    assert_eq!(without_guards(&sql), table.sql);
}

#[test]
fn a_json_key_is_not_taken_for_the_column_of_its_name() {
    let stored_with = |key: &str| {
        let file = File::new();
        let ddl = format!(
            "CREATE TABLE s (k PRIMARY KEY, meta TEXT, region TEXT AS (meta ->> '{key}') VIRTUAL)"
        );
        apply(&file.node.conn, &meshrow_schema::plan(&file.node.catalog(), &[ddl]).unwrap())
            .unwrap();
        file.tidy();
        let sql = "SELECT sql FROM sqlite_schema WHERE name = 's'";
        file.node.conn.query_row(sql, [], |row| row.get::<_, String>(0)).unwrap()
    };
    assert_eq!(stored_with("region"), stored_with("zzzzzz").replace("zzzzzz", "region"));
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn a_match_of_a_blob_and_rounding_just_under_a_half_give_the_nodes_value_or_an_error() {
    // A column with one of these cannot be added to a table, but can be part of a new one.
    let original = ["like('b%', host)", "NOT 'b' LIKE host ESCAPE '!'"];
    let added = [
        "host LIKE 'b%'",
        "host NOT GLOB 'b*'",
        "NOT host LIKE 'b!%' ESCAPE '!' AND host LIKE 'b'",
        "round(weight)",
        "round(-weight, 0)",
    ];
    for value in original.into_iter().chain(added) {
        let file = File::new();
        if original.contains(&value) {
            file.migrate(&SERVICES.replace(')', &format!(", g AS ({value}))")));
        } else {
            file.migrate(SERVICES);
        }
        file.node.run(ROWS);
        file.node.run("UPDATE s SET host = x'62', weight = 0.49999999999999994 WHERE k = 2");
        let add = added.contains(&value).then(|| format!("; ALTER TABLE s ADD g AS ({value})"));
        let add = add.unwrap_or_default();
        file.migrate(&format!("CREATE VIEW v AS SELECT k, {value} AS g FROM s{add}"));
        file.migrate("ALTER TABLE s RENAME host TO name");
        assert!(file.node.catalog().statements().all(|it| without_guards(it) == it), "{value}");
        for source in ["v", "s"] {
            assert_eq!(file.differences("g", source, &["k <> 2".into()]), "0\n", "{value}");
            assert_ne!(file.differences("g", source, &["k = 2".into()]), "1\n", "{value}");
        }
    }
}

#[test]
fn the_guard_of_a_match_comes_with_format_5_and_costs_the_node_no_index() {
    let (file, view) = (services(), "CREATE VIEW v AS SELECT k FROM s WHERE host GLOB 'a*'");
    file.node.migrate(&format!("CREATE INDEX by_host ON s (host); {view}")).unwrap();
    let stored = || file.node.rows("SELECT sql FROM sqlite_schema WHERE name = 'v'");
    tidy(&file.node.conn, &file.node.catalog(), Guarding::Format4).unwrap();
    assert_eq!(stored(), [view]);
    file.tidy();
    assert_ne!(stored(), [view]);
    let plan = file.node.rows("EXPLAIN QUERY PLAN SELECT * FROM v").concat();
    assert!(plan.contains("by_host (host>?"), "{plan}");
}

#[test]
fn applying_an_old_views_own_text_keeps_its_rows_or_is_refused() {
    let node = crate::Node::with("CREATE TABLE s (k INT PRIMARY KEY, spare INT, at TIMESTAMP)");
    let view = "CREATE VIEW a AS SELECT k FROM s WHERE at > '2020-01-02'";
    apply(&node.conn, &plan_unjudged(&node.catalog(), &[view]).unwrap()).unwrap();
    node.run("INSERT INTO s VALUES (1, 0, '2020-01-02 00:00:00')");
    let (before, catalog) = (node.rows("SELECT * FROM a"), node.catalog());
    let shown = Vec::from_iter(catalog.statements()).join(";\n");
    let change = meshrow_schema::plan(&catalog, &diff(&catalog, &shown).unwrap().ddl()).unwrap();
    apply(&node.conn, &change).unwrap();
    assert_eq!(node.rows("SELECT * FROM a"), before, "the view's rows changed");
    // Dropping a column makes every view again.
    let narrower = shown.replace("spare INT,", "");
    let refusal = diff(&catalog, &narrower).unwrap_err().to_string();
    assert!(refusal.contains("view a") && refusal.contains("rows"), "{refusal}");
    diff(&catalog, &narrower.replace("'2020-01-02'", "'2020-01-02 00:00:00'")).unwrap();
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn the_oldest_sqlite_never_takes_the_text_inf_for_zero() {
    for query in [
        "SELECT k, CAST(host AS REAL) AS g FROM s",
        "SELECT k, 1 AS g FROM s WHERE host",
        "SELECT k, weight * 2 AS g FROM s",
        "SELECT 1 AS k, sum(port) AS g FROM s",
        "SELECT k, round(coalesce(weight, 1)) AS g FROM s",
        "SELECT k, 1 AS g FROM s JOIN (SELECT 1) ON port",
        "SELECT k, count(*) FILTER (WHERE host) AS g FROM s GROUP BY k",
    ] {
        let file = services();
        file.node.run("UPDATE s SET host = '3'");
        file.migrate(&format!("CREATE VIEW v AS {query}"));
        assert!(file.program_agrees_on("g", "v"), "{query}");
        file.node.run("UPDATE s SET host = '+Inf', port = 'inf', weight = '-Inf' WHERE k = 2");
        assert_eq!(file.differences("g", "v", &["1".into()]), "", "{query}");
    }
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn a_view_that_repeats_indexed_arithmetic_is_open_to_the_oldest_sqlite_until_a_row_holds_inf() {
    for value in ["weight * port", "port / 60 + 1", "coalesce(port, 0) - weight"] {
        let file = services();
        file.migrate(&format!("CREATE INDEX by_value ON s ({value})"));
        file.migrate(&format!("CREATE VIEW v AS SELECT k, {value} AS g FROM s"));
        assert!(file.program_agrees_on("g", "v"), "{value}");
        let plan = file.node.rows("EXPLAIN QUERY PLAN SELECT k FROM v WHERE g = 1").concat();
        assert!(plan.contains("by_value (<expr>=?)"), "{plan}");
        file.node.run("UPDATE s SET port = 'inf' WHERE k = 2");
        assert_eq!(file.differences("g", "v", &["k = 2".into()]), "", "{value}");
    }
}

#[test]
fn an_added_columns_default_does_not_read_the_text_inf_as_a_number() {
    let (file, add) = (services(), "ALTER TABLE s ADD most REAL DEFAULT (CAST('Inf' AS REAL))");
    let refusal = file.node.migrate(add).unwrap_err().to_string();
    assert!(refusal.contains("DEFAULT 9e999"), "{refusal}");
    apply(&file.node.conn, &plan_unjudged(&file.node.catalog(), &[add]).unwrap()).unwrap();
    for (format, default) in [(Guarding::Format5, "(CAST("), (Guarding::Format6, "9e999")] {
        tidy(&file.node.conn, &file.node.catalog(), format).unwrap();
        let stored = file.node.rows("SELECT sql FROM sqlite_schema WHERE name = 's'").concat();
        assert!(stored.contains(&format!("DEFAULT {default}")), "{stored}");
    }
}
