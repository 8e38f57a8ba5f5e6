use meshrow_schema::{Change, Error, Generated, apply, plan};

use crate::Node;

fn ids(node: &Node, table: &str) -> (u32, Vec<(String, u32)>) {
    let catalog = node.catalog();
    let table = catalog.table(table).unwrap();
    (table.id, table.columns.iter().map(|it| (it.name.clone(), it.id)).collect())
}

#[test]
fn ordinary_tables_are_accepted_and_lose_their_rowid() {
    for ddl in [
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT NOT NULL)",
        "create table if not exists main.t (id blob primary key) ;; -- end",
        "CREATE TABLE t (id TEXT PRIMARY KEY, a ANY) STRICT",
        "CREATE TABLE t (id TEXT PRIMARY KEY) WITHOUT ROWID, STRICT",
        "CREATE TABLE t (id PRIMARY KEY ON CONFLICT ABORT, at DEFAULT CURRENT_TIMESTAMP)",
        "CREATE TABLE t (a TEXT, b INT, CONSTRAINT k PRIMARY KEY (b, a), CHECK (a <> b))",
        "CREATE TABLE t (id TEXT PRIMARY KEY DEFAULT (lower(hex(randomblob(16)))), n VARCHAR(9,2))",
        "CREATE TABLE t (id PRIMARY KEY, a CHECK (abs(a) < 9 AND date(a) IS NULL AND a LIKE a))",
        "CREATE TABLE t (id PRIMARY KEY, m, v NOT NULL AS (abs(json_extract(m, '$.v'))) STORED)",
        "CREATE TABLE t (id PRIMARY KEY, a, b, c GENERATED ALWAYS AS (a * b || lower(a)))",
        "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT AS (CAST(a*b AS INT))) STRICT",
        "CREATE TABLE t (id PRIMARY KEY); ALTER TABLE t ADD a NOT NULL; CREATE INDEX i ON t(abs(a))",
        "CREATE VIEW v AS SELECT j.value FROM t, json_each(t.id) j; CREATE TABLE t (id PRIMARY KEY)",
        "CREATE TABLE 't' (\"unique\" PRIMARY KEY, [references] DEFAULT 'a;b', `x``y` /* ; */)",
    ] {
        let node = Node::with(ddl);
        assert_eq!(node.rows("SELECT wr FROM pragma_table_list('t')"), ["1"], "{ddl}");
    }
}

#[test]
fn the_catalog_describes_keys_and_columns() {
    let node = Node::with(
        r#"CREATE TABLE "odd ""ü"" name" (v INT NOT NULL DEFAULT 7, a TEXT COLLATE RTRIM, b TEXT,
           g INT AS (v + 1) STORED, PRIMARY KEY (b COLLATE nocase DESC, a)) STRICT"#,
    );
    let catalog = node.catalog();
    let table = catalog.table("ODD \"ü\" NAME").unwrap();
    let key: Vec<_> = table.key.iter().map(|k| (k.column, &*k.collation, k.descending)).collect();
    assert_eq!(key, [(2, "NOCASE", true), (1, "RTRIM", false)]);
    assert!(table.strict);
    assert_eq!(table.columns[0].default.as_deref(), Some("7"));
    assert_eq!(table.columns[3].generated, Some(Generated::Stored));
}

#[test]
fn ids_survive_renames_and_are_never_reused() {
    let node = Node::with("CREATE TABLE t (a, id PRIMARY KEY, b); CREATE TABLE u (id PRIMARY KEY)");
    node.migrate(
        "ALTER TABLE t RENAME b TO c; ALTER TABLE t DROP a; ALTER TABLE t ADD a; DROP TABLE u;
         ALTER TABLE T RENAME TO u; CREATE TABLE t (id PRIMARY KEY)",
    )
    .unwrap();
    assert_eq!(ids(&node, "u"), (1, vec![("id".into(), 1), ("c".into(), 2), ("a".into(), 3)]));
    assert_eq!(ids(&node, "t").0, 3);
    let catalog = node.catalog();
    assert!(catalog.table_by_id(2).is_none());
    assert!(catalog.table_by_id(1).unwrap().column_by_id(0).is_none());
    assert_eq!(catalog.table_by_id(1).unwrap().key[0].column, 1);
}

#[test]
fn renames_reach_indexes_and_views() {
    let node = Node::with(
        "CREATE TABLE t (id PRIMARY KEY, a); CREATE INDEX i ON t (a);
         CREATE VIEW v AS SELECT a FROM t",
    );
    node.migrate("ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME COLUMN a TO b").unwrap();
    node.migrate("CREATE VIEW w AS SELECT b FROM v").unwrap();
    assert_eq!(node.catalog().indexes[0].table, "u");
}

#[test]
fn statements_that_do_nothing_make_an_empty_change() {
    let node = Node::with("CREATE TABLE t (id PRIMARY KEY, a); CREATE INDEX i ON t (a)");
    let change = node.migrate(
        "CREATE TABLE IF NOT EXISTS T (other); CREATE INDEX IF NOT EXISTS i ON t (id);
         DROP TABLE IF EXISTS u; DROP VIEW IF EXISTS v; DROP INDEX IF EXISTS j; -- nothing",
    );
    assert!(change.unwrap().is_empty());
    assert_eq!(node.catalog().version, 1);
}

#[test]
fn a_change_planned_before_another_is_stale_and_does_nothing() {
    let node = Node::with("CREATE TABLE t (id PRIMARY KEY)");
    let late = plan(&node.catalog(), &["DROP TABLE t"]).unwrap();
    node.migrate("ALTER TABLE t ADD a").unwrap();
    assert!(matches!(apply(&node.conn, &late), Err(Error::Stale { planned: 1, current: 2 })));
    assert!(node.catalog().table("t").is_some());
}

#[test]
fn newer_formats_are_refused() {
    assert!(Change::decode(&[2, 0, 0]).unwrap_err().to_string().contains("format 2"));
    let node = Node::with("CREATE TABLE t (id PRIMARY KEY)");
    node.run("UPDATE _meshrow_schema SET format = 2");
    let error = meshrow_schema::Catalog::load(&node.conn).unwrap_err();
    assert!(error.to_string().contains("format 2"));
}

#[test]
fn a_late_insert_gets_the_default_that_old_rows_show() {
    let mut accepted = 0;
    for kind in ["", "TEXT", "INTEGER", "REAL", "NUMBER", "BLOB"] {
        for default in [
            "1",
            "1.50",
            "1e3",
            "-0.0",
            "'007'",
            "TRUE",
            "x'00'",
            "0x10",
            "(-1)",
            "0x100000000",
            "1_000",
            "9223372036854775808",
            "(CAST(1.5 AS TEXT))",
            "(-'a')",
            "(CAST('1.0' AS NUMERIC))",
            "''",
        ] {
            let node = Node::with("CREATE TABLE t (id PRIMARY KEY)");
            node.run("INSERT INTO t VALUES ('early')");
            if node.migrate(&format!("ALTER TABLE t ADD a {kind} DEFAULT {default}")).is_ok() {
                node.run("INSERT INTO t (id) VALUES ('late')");
                let rows = node.rows("SELECT typeof(a), a FROM t");
                assert_eq!(rows[0], rows[1], "{kind} DEFAULT {default}");
                accepted += 1;
            }
        }
    }
    assert!(accepted >= 50, "{accepted}");
}

#[test]
fn json_columns_and_indexes_can_be_added_over_malformed_documents() {
    let node = Node::with("CREATE TABLE t (id PRIMARY KEY, meta TEXT)");
    node.run(r#"INSERT INTO t VALUES (1, '{"v": {"w": 5}}'), (2, '{oops'), (3, NULL)"#);
    let change = node.migrate(
        "ALTER TABLE t ADD w AS (coalesce(json_extract(meta, '$.v.w'), 0));
         ALTER TABLE t ADD x AS (meta->'v'->>'w');
         CREATE INDEX by_w ON t (w);
         CREATE INDEX by_path ON t (meta ->> '$.v.w')",
    );
    assert!(change.unwrap().notes[1].contains("json_valid(meta)"));
    node.run("INSERT INTO t VALUES (4, 'late and malformed')");
    assert_eq!(node.rows("SELECT w, x FROM t"), ["5|5", "0|NULL", "0|NULL", "0|NULL"]);
    let query = "SELECT id FROM t WHERE json_valid(meta) AND meta ->> '$.v.w' = 5";
    assert!(node.rows(&format!("EXPLAIN QUERY PLAN {query}"))[0].contains("by_path"));
    assert_eq!(node.rows("PRAGMA integrity_check"), ["ok"]);
}

#[test]
fn a_checked_json_column_needs_no_guard() {
    let node = Node::with("CREATE TABLE t (id PRIMARY KEY, meta CHECK (json_valid(meta)))");
    let ddl = "CREATE INDEX i ON t (json_extract(meta, '$.a'))";
    assert_eq!(node.migrate(ddl).unwrap().statements().collect::<Vec<_>>(), [ddl]);
}

const AWKWARD: &[&str] = &[
    "NULL",
    "0",
    "-9223372036854775808",
    "9e999",
    "''",
    "'now'",
    "'{'",
    "'[1,{\"a\":[2]}]'",
    "'{\"a\":{\"b\":1}}'",
    "'{a:1}'",
    "x'ff00'",
    "jsonb('{\"a\":1}')",
    "x'7b7d'",
    "'1' || char(0)",
];

fn expression(rng: &mut fastrand::Rng, depth: u32) -> String {
    let leaves = ["a", "b", "a", "\"b\"", "1", "'$.a'", "'$.a['", "'a'", "'$[1].a[#-1]'", "'%'"];
    let forms = [
        "json_extract(X, X)",
        "X ->> X",
        "X -> X",
        "X || X",
        "(X)",
        "X + X",
        "-X",
        "abs(X)",
        "lower(X)",
        "date(X)",
        "X LIKE X",
        "X LIKE X ESCAPE X",
        "json(X)",
        "json_type(X)",
        "coalesce(X, X)",
        "CAST(X AS INT)",
        "substr(X, X)",
        "X COLLATE nocase",
        "unhex(X, X)",
        "CASE WHEN json_valid(X) THEN X END",
        "json_valid(X, X)",
        "json_valid(X) AND X",
        "X OR X",
        "X BETWEEN X AND X",
        "NOT X",
        "json_array_length(X, X)",
        "\"abs\"(X)",
    ];
    if depth == 0 || rng.u8(..3) == 0 {
        return leaves[rng.usize(..leaves.len())].to_owned();
    }
    let mut parts = forms[rng.usize(..forms.len())].split('X');
    let first = parts.next().unwrap().to_owned();
    parts.fold(first, |text, part| text + &expression(rng, depth - 1) + part)
}

#[test]
fn no_accepted_expression_raises_on_any_row() {
    let node = Node::with("CREATE TABLE t (id INTEGER PRIMARY KEY, a, b BLOB)");
    let pairs = AWKWARD.iter().flat_map(|a| AWKWARD.iter().map(move |b| (a, b)));
    for (id, (a, b)) in pairs.enumerate() {
        node.run(&format!("INSERT INTO t VALUES ({id}, {a}, {b})"));
    }
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut accepted, mut guarded) = (0, 0);
    for round in 0..6000 {
        let expression = expression(&mut rng, 3);
        let ddl = match round % 3 {
            0 => format!("ALTER TABLE t ADD g AS ({expression}); CREATE INDEX i ON t (g)"),
            1 => format!("CREATE INDEX i ON t ({expression})"),
            _ => format!("CREATE INDEX i ON t (a) WHERE {expression}"),
        };
        node.run("BEGIN");
        if let Ok(change) = node.migrate(&ddl) {
            accepted += 1;
            guarded += usize::from(!change.notes.is_empty());
        }
        node.run("ROLLBACK");
    }
    assert!(accepted > 1000 && guarded > 30, "{accepted} accepted, {guarded} guarded");
}
