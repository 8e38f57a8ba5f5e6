//! The file must stay readable by the oldest SQLite that the manual names.

use std::io::Write;
use std::process::{Command, Stdio};

use fastrand::Rng;
use meshrow_schema::{Catalog, OLDEST_SQLITE, plan};

use crate::Node;

const LIVE: &str = "CREATE TABLE t (id PRIMARY KEY, a, b)";

fn nested(form: &str, depth: usize) -> String {
    (0..depth).fold("a".to_owned(), |inner, _| form.replace('#', &inner))
}

#[test]
fn ddl_that_the_oldest_sqlite_cannot_parse_is_refused() {
    let catalog = Node::with(LIVE).catalog();
    for ddl in [
        "CREATE VIEW v AS SELECT group_concat(a ORDER BY a) FROM t".to_owned(),
        "ALTER TABLE t ADD c DEFAULT 10_000".into(),
        "CREATE TABLE x (id PRIMARY KEY, a CHECK (json_valid(a, 6)))".into(),
        "CREATE INDEX i ON t (iif(a, 1))".into(),
        "CREATE TABLE x (id PRIMARY KEY DEFAULT (left('ab', 1)))".into(),
        format!("CREATE TABLE x (id PRIMARY KEY, a AS ({}", "hex(".repeat(400_000)),
        format!("CREATE VIEW v AS SELECT coalesce({}b) FROM t", "a, ".repeat(127)),
        format!("CREATE VIEW v AS SELECT {} FROM t", nested("(#)", 100)),
        format!("CREATE INDEX i ON t ({})", nested("replace(#, 'a', 'b')", 33)),
    ] {
        let error = plan(&catalog, &[&ddl]).expect_err(&ddl).to_string();
        assert!(error.contains(&format!("SQLite {OLDEST_SQLITE} could no longer")), "{error}");
    }
}

#[test]
fn long_and_fairly_deep_ddl_is_accepted() {
    let catalog = Node::with(LIVE).catalog();
    let columns: String = (0..300).map(|n| format!(", c{n} INT NOT NULL DEFAULT -1")).collect();
    for ddl in [
        format!("CREATE TABLE x (id PRIMARY KEY{columns})"),
        "CREATE VIEW v AS SELECT a LIKE (SELECT b FROM t ORDER BY b) FROM t".into(),
        format!("CREATE INDEX i ON t (a) WHERE b IN ({}1)", "-1, ".repeat(500)),
        format!("CREATE INDEX i ON t (a) WHERE {}1", "b NOT BETWEEN 1 AND 2 OR ".repeat(200)),
        format!("CREATE INDEX i ON t (CASE {}END)", "WHEN a IS NOT 1 THEN b + 1 ".repeat(200)),
        format!("CREATE INDEX i ON t ({})", nested("replace(#, 'a', 'b')", 20)),
        format!("CREATE VIEW v AS {}", nested("SELECT * FROM (#)", 11).replace("(a)", "t")),
        "CREATE VIEW v AS SELECT rank() OVER (ORDER BY a), (SELECT a FROM t ORDER BY b) FROM t"
            .into(),
    ] {
        plan(&catalog, &[&ddl]).expect(&ddl);
    }
    let notes = plan(&catalog, &["ALTER TABLE t ADD c AS (concat(a, b))"]).unwrap().notes;
    assert!(notes[0].contains("SQLite 3.44 to compute concat()"), "{notes:?}");
}

const PLAIN: &[&str] = &[
    "(#)",
    "b + (#)",
    "- #",
    "NOT #",
    "b OR b AND NOT b = b < b & b + b * b || (#)",
    "b IS NOT DISTINCT FROM (#)",
    "b NOT BETWEEN b AND (#)",
    "b NOT IN (1, #)",
    "lower(#)",
    "coalesce(b, #)",
    "CAST(# AS TEXT)",
    "CASE b WHEN 1 THEN 2 WHEN 2 THEN # END",
    "CASE WHEN # THEN 2 END",
    "CASE WHEN b THEN 2 ELSE # END",
    "(b, #) = (1, 2)",
];
const QUERIES: &[&str] = &[
    "b LIKE b ESCAPE (#)",
    "(SELECT #)",
    "(SELECT a FROM (SELECT # AS a))",
    "NOT EXISTS (SELECT 1, 2 FROM t WHERE #)",
    "(SELECT 1 FROM t JOIN (SELECT 1) u ON #)",
    "(SELECT 1 FROM t, json_each(b, #))",
    "(SELECT 1 FROM t GROUP BY b, #)",
    "(SELECT 1 FROM t GROUP BY b HAVING #)",
    "(SELECT 1 FROM t WINDOW w AS () ORDER BY b, #)",
    "(SELECT 1 FROM t WINDOW v AS (), w AS (v PARTITION BY b ORDER BY b, #))",
    "(SELECT count(b) FILTER (WHERE #) FROM t)",
    "(SELECT sum(b) FILTER (WHERE b) OVER (PARTITION BY b ORDER BY b, #) FROM t)",
    "(WITH RECURSIVE c AS (SELECT 1), d(e) AS NOT MATERIALIZED (SELECT #) SELECT e FROM d)",
    "(WITH RECURSIVE c AS (SELECT 1) SELECT 1 UNION ALL SELECT # FROM t)",
    "b IN (VALUES (1), (#))",
];

/// Nests one or two forms for as long as they are accepted, and gives the last schema.
fn deepest(rng: &mut Rng) -> Option<Catalog> {
    let (statement, forms) = match rng.u8(..6) {
        0 => ("CREATE TABLE x (id PRIMARY KEY, a, b, g GENERATED ALWAYS AS (#))", PLAIN.to_vec()),
        1 => ("CREATE INDEX i ON t (a, #)", PLAIN.to_vec()),
        2 => ("CREATE INDEX i ON t (a) WHERE #", PLAIN.to_vec()),
        _ => ("CREATE VIEW v AS SELECT # FROM t", [PLAIN, QUERIES].concat()),
    };
    let forms = [(); 2].map(|()| forms[rng.usize(..forms.len())]);
    let (mut expression, mut last) = ("CAST(a AS DECIMAL(1, -2))".to_owned(), None);
    for _ in 0..120 {
        let form = if rng.u8(..4) == 0 { forms[1] } else { forms[0] };
        expression = form.replace('#', &expression);
        let Ok(catalog) = Catalog::from_ddl(&[LIVE, &statement.replace('#', &expression)]) else {
            break;
        };
        last = Some(catalog);
    }
    last
}

#[test]
#[ignore = "needs the sqlite3 program"]
fn functions_that_the_oldest_sqlite_lacks_leave_the_other_columns_readable() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("data.db");
    let node = Node { conn: rusqlite::Connection::open(&path).unwrap() };
    let ddl = "CREATE TABLE t (id PRIMARY KEY, a CHECK (octet_length(a)), g AS (concat(a, id)),
                               s AS (if(a, 1)) STORED, d DEFAULT (jsonb(1)));
               CREATE INDEX i ON t (a, unhex(a)) WHERE octet_length(a);
               CREATE VIEW v AS SELECT string_agg(a, ''), json_valid(a, 2) FROM t";
    node.migrate(ddl).unwrap();
    node.run("INSERT INTO t (id, a) VALUES (1, 2)");
    let read = Command::new("sqlite3").arg(&path).arg("SELECT id, s FROM t WHERE a = 2").output();
    assert_eq!(read.unwrap().stdout, b"1|1\n");
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn the_oldest_sqlite_parses_the_deepest_ddl_that_is_accepted() {
    let version = Command::new("sqlite3").arg("--version").output().unwrap().stdout;
    assert!(version.starts_with(OLDEST_SQLITE.as_bytes()), "{}", version.escape_ascii());
    let mut rng = Rng::with_seed(1);
    for catalog in (0..400).filter_map(|_| deepest(&mut rng)) {
        let mut program = Command::new("sqlite3");
        let mut program = program.arg("-bail").stdin(Stdio::piped()).spawn().unwrap();
        program.stdin.take().unwrap().write_all(catalog.to_string().as_bytes()).unwrap();
        assert!(program.wait().unwrap().success(), "{catalog}");
    }
}
