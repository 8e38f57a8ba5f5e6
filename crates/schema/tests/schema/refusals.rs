use meshrow_schema::{Catalog, Error, plan};

use crate::Node;

const LIVE: &str = "CREATE TABLE t (id PRIMARY KEY, a, b); CREATE VIEW v AS SELECT a FROM t;
    CREATE TABLE s (id INT PRIMARY KEY, a TEXT) STRICT";

fn assert_refused(cases: &[(&str, &str)]) {
    let node = Node::with(LIVE);
    for (ddl, words) in cases {
        match node.migrate(ddl) {
            Err(Error::Refused { reason, .. }) => {
                assert!(reason.contains(words), "{ddl}: {reason}")
            }
            other => panic!("{ddl}: {other:?}"),
        }
    }
}

#[test]
fn what_a_merge_cannot_keep_is_refused_with_the_reason() {
    assert_refused(&[
        ("CREATE TABLE x (a)", "primary key"),
        ("CREATE TABLE x (a) WITHOUT ROWID", "primary key"),
        ("CREATE TABLE x (id PRIMARY KEY, a UNIQUE)", "UNIQUE cannot"),
        ("CREATE TABLE x (id PRIMARY KEY, a, b, UNIQUE (a, b))", "UNIQUE cannot"),
        ("CREATE UNIQUE INDEX i ON t (a)", "UNIQUE cannot"),
        ("ALTER TABLE t ADD c UNIQUE", "UNIQUE cannot"),
        ("CREATE TABLE x (a, PRIMARY KEY (a, a COLLATE nocase))", "twice"),
        ("CREATE TABLE x (id PRIMARY KEY, a REFERENCES t)", "foreign key"),
        ("CREATE TABLE x (id PRIMARY KEY, FOREIGN KEY (id) REFERENCES t)", "foreign key"),
        ("CREATE TABLE x (id PRIMARY KEY, a, b, CHECK (a < b))", "several columns"),
        (
            "CREATE TABLE x (a TEXT, b TEXT COLLATE nocase, PRIMARY KEY (a, b), CHECK (a <> b))",
            "several",
        ),
        ("CREATE TABLE x (id PRIMARY KEY, a, b CHECK (b > id))", "several columns"),
        ("CREATE TABLE x (id PRIMARY KEY, a, b, c AS (a + b), CHECK (c))", "several columns"),
        ("CREATE TABLE x (id PRIMARY KEY, a CHECK (a < random()))", "different answer"),
        ("CREATE TABLE x (id PRIMARY KEY, a CHECK (a < CURRENT_DATE))", "different answer"),
        ("CREATE TABLE x (id PRIMARY KEY, a, b, c NOT NULL AS (a + b))", "NOT NULL"),
        ("CREATE TABLE x (id PRIMARY KEY, a, b, c AS (abs(a - b)))", "abs()"),
        ("CREATE TABLE x (id INTEGER PRIMARY KEY AUTOINCREMENT)", "same key"),
        ("CREATE TABLE x (id INTEGER, PRIMARY KEY (id AUTOINCREMENT))", "same key"),
        ("CREATE TABLE x (id PRIMARY KEY ON CONFLICT REPLACE)", "ON CONFLICT REPLACE"),
        ("CREATE TABLE x (id PRIMARY KEY, a NOT NULL ON CONFLICT IGNORE)", "ON CONFLICT IGNORE"),
        ("CREATE TRIGGER g AFTER INSERT ON t BEGIN DELETE FROM t; END", "trigger"),
        ("CREATE VIRTUAL TABLE x USING fts5(a)", "virtual table"),
        ("CREATE TEMP TABLE x (id PRIMARY KEY)", "temporary"),
        ("CREATE TABLE temp.x (id PRIMARY KEY)", "main database"),
        ("CREATE TABLE x AS SELECT * FROM t", "AS SELECT"),
        ("INSERT INTO t VALUES (1, 2, 3)", "in a transaction"),
        ("ATTACH ':memory:' AS other", "only CREATE, ALTER or DROP"),
    ]);
}

#[test]
fn an_added_default_reads_the_same_in_the_oldest_sqlite() {
    assert_refused(&[
        ("ALTER TABLE t ADD c INT DEFAULT 0xFFFFFFFF", "Write DEFAULT 4294967295"),
        ("ALTER TABLE t ADD c TEXT DEFAULT 1.10", "Write DEFAULT '1.1'"),
        ("ALTER TABLE t ADD c VARCHAR(9) DEFAULT (-1e3)", "Write DEFAULT '-1000.0'"),
        ("ALTER TABLE t ADD c TEXT DEFAULT true", "Write DEFAULT '1'"),
        ("ALTER TABLE t ADD c DEFAULT 1.0", "Declare the column REAL"),
        ("ALTER TABLE t ADD c TEXT DEFAULT -0.0", "Write DEFAULT '0.0'"),
        ("ALTER TABLE t ADD c INT DEFAULT (CAST('1e2' AS INT))", "Write DEFAULT 1"),
        ("ALTER TABLE t ADD c TEXT DEFAULT (CAST(1.0 AS NUMERIC))", "Write DEFAULT '1.0'"),
        ("ALTER TABLE t ADD c TEXT DEFAULT (-(-0.30000000000000004))", "Write DEFAULT '0.3"),
        ("ALTER TABLE s ADD c ANY DEFAULT 1e2", "Declare the column REAL"),
    ]);
    for column in [
        "INT DEFAULT 0x7FFFFFFF",
        "INT DEFAULT 4294967295",
        "TEXT DEFAULT '1.10'",
        "TEXT DEFAULT -1.5",
        "TEXT DEFAULT 007",
        "REAL DEFAULT 1.0",
        "INT DEFAULT 1e3",
        "BOOLEAN DEFAULT true",
        "DEFAULT 1.5",
        "REAL DEFAULT (CAST('1.5' AS REAL))",
        "TEXT DEFAULT (CAST(7 AS TEXT))",
    ] {
        Node::with(LIVE).migrate(&format!("ALTER TABLE t ADD c {column}")).unwrap();
    }
    Node::with(LIVE).migrate("CREATE TABLE u (id PRIMARY KEY, c TEXT DEFAULT 1.10)").unwrap();
}

#[test]
fn what_would_depend_on_a_nodes_rows_is_refused() {
    assert_refused(&[
        ("ALTER TABLE t ADD c NOT NULL", "holds rows"),
        ("ALTER TABLE t ADD c DEFAULT CURRENT_TIMESTAMP", "holds rows"),
        ("ALTER TABLE t ADD c DEFAULT (random())", "holds rows"),
        ("ALTER TABLE t ADD c DEFAULT 0 CHECK (c > 0)", "holds rows"),
        ("ALTER TABLE t ADD c CHECK (a > 0)", "holds rows"),
        ("ALTER TABLE s ADD c INT DEFAULT 'text'", "holds rows"),
        ("ALTER TABLE t ADD c TEXT DEFAULT 9223372036854775808", "different forms"),
        ("ALTER TABLE t ADD c AS (a) STORED", "VIRTUAL"),
        ("ALTER TABLE t ADD c AS (a) NOT NULL", "NOT NULL"),
        ("ALTER TABLE t ADD c AS (a) CHECK (c > 0)", "CHECK"),
        ("ALTER TABLE s ADD c INT AS (a)", "STRICT"),
        ("ALTER TABLE t ADD c AS (date(a))", "date()"),
        ("ALTER TABLE t ALTER a SET NOT NULL", "cannot change"),
        ("ALTER TABLE t ADD CONSTRAINT c CHECK (a > 0)", "cannot change"),
        ("CREATE INDEX i ON t (abs(a))", "abs()"),
        ("CREATE INDEX i ON t (a) WHERE a LIKE b", "pattern"),
        ("CREATE INDEX i ON t (json_extract(a, b))", "path"),
        ("CREATE INDEX i ON t (json_extract(a, '$.x['))", "path"),
        ("CREATE INDEX i ON t (b || a ->> 'x')", "left side"),
    ]);
}

#[test]
fn internal_names_are_out_of_reach() {
    assert_refused(&[
        ("CREATE TABLE _MESHROW_x (id PRIMARY KEY)", "reserved"),
        ("CREATE TABLE x (id PRIMARY KEY, _meshrow_a)", "reserved"),
        ("DROP TABLE IF EXISTS \"_meshrow_schema\"", "reserved"),
        ("ALTER TABLE t RENAME TO _meshrow_t", "reserved"),
        ("ALTER TABLE t RENAME b TO _meshrow_b", "reserved"),
        ("CREATE INDEX i ON _meshrow_schema (format)", "no such table"),
        ("CREATE VIEW w AS SELECT * FROM _meshrow_schema", "your own tables"),
        ("CREATE VIEW w AS SELECT count(*) FROM sqlite_schema", "your own tables"),
        ("CREATE VIEW w AS SELECT * FROM pragma_database_list", "your own tables"),
    ]);
}

#[test]
fn invalid_ddl_is_refused_in_sqlites_words() {
    assert_refused(&[
        ("CREATE TABLE t (id PRIMARY KEY)", "already exists"),
        ("CREATE TABLE x (id PRIMARY KEY,)", "syntax error"),
        ("CREATE TABLE x (id PRIMARY KEY", "incomplete"),
        ("CREATE TABLE x (id PRIMARY KEY, a AS (b), b AS (a))", "loop"),
        ("CREATE TABLE x (id PRIMARY KEY, a CHECK (a = \"b\"))", "single-quotes"),
        ("CREATE TABLE x (id PRIMARY KEY COLLATE klingon)", "collation"),
        ("CREATE TABLE x (id PRIMARY KEY, a\u{a0}TEXT)", "U+00A0"),
        ("DROP TABLE x", "no such table"),
        ("ALTER TABLE t DROP id", "PRIMARY KEY"),
        ("ALTER TABLE t DROP a", "view v"),
        ("DROP TABLE t", "view v"),
    ]);
}

#[test]
fn an_error_names_its_statement_and_line() {
    let ddl = ["CREATE TABLE a (id PRIMARY KEY)", "\n\nCREATE TABLE b (id)"];
    let Err(Error::Refused { statement, reason }) = plan(&Catalog::default(), &ddl) else {
        panic!("accepted");
    };
    assert_eq!(statement, Some(1));
    assert!(reason.starts_with("line 3, CREATE TABLE b: "), "{reason}");
}

#[test]
fn oversized_changes_are_refused() {
    for ddl in [" ".repeat(3 << 20), "DROP TABLE IF EXISTS t;".repeat(6000)] {
        assert!(matches!(plan(&Catalog::default(), &[ddl]), Err(Error::TooLarge(_))));
    }
}

#[test]
fn mangled_ddl_never_panics_and_applies_if_accepted() {
    let samples = [
        "CREATE TABLE x ( id INT PRIMARY KEY , a TEXT CHECK ( json_valid ( a ) ) , g INT AS ( CAST \
         ( a ->> 'é' || id AS INT ) ) ) STRICT",
        "ALTER TABLE t ADD COLUMN g AS ( json_extract ( a , '$.b' ) LIKE 'x' ESCAPE '!' )",
        "CREATE INDEX IF NOT EXISTS main . i ON t ( a -> 1 DESC , b ) WHERE json_valid ( a ) AND b",
        "ALTER TABLE t RENAME COLUMN a TO \"z\" ; DROP VIEW v ; CREATE VIEW w AS SELECT [ 1 ]",
    ];
    let node = Node::with(LIVE);
    node.run("INSERT INTO t VALUES (1, '{', NULL)");
    let mut rng = fastrand::Rng::with_seed(2);
    for _ in 0..8000 {
        let mut words: Vec<_> = samples[rng.usize(..samples.len())].split(' ').collect();
        for _ in 0..rng.usize(1..3) {
            let (at, other) = (rng.usize(..words.len()), rng.usize(..words.len()));
            match rng.u8(..4) {
                0 => drop(words.remove(at)),
                1 => words.truncate(at + 2),
                2 => words.insert(at, words[other]),
                _ => words.swap(at, other),
            }
        }
        let ddl = words.join(" ");
        node.run("BEGIN");
        assert!(matches!(node.migrate(&ddl), Ok(_) | Err(Error::Refused { .. })), "{ddl}");
        node.run("ROLLBACK");
    }
}

#[test]
fn functions_that_see_where_a_value_came_from_are_refused() {
    // With `json('[1]')` for `a`, the origin would compute `[[1]]` and its peers `["[1]"]`.
    assert_refused(&[
        ("CREATE TABLE x (id PRIMARY KEY, a, g AS (json_array(a)) STORED)", "json_array()"),
        ("CREATE TABLE x (id PRIMARY KEY, a, g AS (jsonb_object('a', a)))", "jsonb_object()"),
        ("CREATE TABLE x (id PRIMARY KEY, a CHECK (json_quote(a) = a))", "json_quote()"),
        ("CREATE TABLE x (id PRIMARY KEY, a CHECK (subtype(a)))", "subtype()"),
        (
            "CREATE TABLE x (id PRIMARY KEY, a); CREATE INDEX i ON x (json_set('{}', '$.a', a))",
            "json_set()",
        ),
    ]);
}
