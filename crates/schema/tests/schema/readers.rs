//! A program with the oldest SQLite reads the values that the node shows, or gets an error.

use std::path::PathBuf;
use std::process::Command;

use fastrand::Rng;
use meshrow_schema::{Guarding, apply, diff, plan, plan_unjudged, tidy};
use tempfile::TempDir;

use crate::Node;

pub const COLUMNS: &str = "k INT PRIMARY KEY, t TEXT, i INT, r REAL, u";
pub const VALUES: &str = r#"(NULL), (0), (-7), (9223372036854775807), (1.0 / 3), (0.1 + 0.2), (1e15), (2.675),
    (-1.7e-300), (''), ('0.3'), ('0.333333333333333'), ('1.2345678901234567e-200'), (' é%_A '), (x'41'),
    ('{"r\u00e9":1.10}')"#;

pub struct File {
    pub node: Node,
    path: PathBuf,
    _dir: TempDir,
}

impl File {
    pub fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("data.db");
        let node = Node { conn: rusqlite::Connection::open(&path).unwrap() };
        node.run("PRAGMA synchronous = OFF");
        Self { node, path, _dir: dir }
    }

    /// Makes a change as a node does from format 4 on, and gives its notes.
    pub fn migrate(&self, ddl: &str) -> String {
        let notes = self.node.migrate(ddl).unwrap_or_else(|it| panic!("{ddl}: {it}")).notes;
        self.tidy();
        notes.join(". ")
    }

    pub fn tidy(&self) {
        tidy(&self.node.conn, &self.node.catalog(), Guarding::Format6).unwrap();
    }

    pub fn program_agrees_on(&self, column: &str, source: &str) -> bool {
        self.differences(column, source, &["1".into()]) == "0\n"
    }

    /// A line for each condition under which the program gets no error, with the number of values that
    /// differ. It compares them itself, since it would also print them in its own way.
    pub fn differences(&self, column: &str, source: &str, conditions: &[String]) -> String {
        // SQLite makes -2^63 now an integer and now a real, also within one version.
        let kind = format!("typeof(nullif({column}, {}))", i64::MIN);
        let values = format!("SELECT k, {kind}, +{column} FROM {source}");
        self.node.run(&format!("DROP TABLE IF EXISTS shown; CREATE TABLE shown AS {values}"));
        let count = |it| {
            format!(
                "SELECT count(*) FROM ({values} WHERE {it} EXCEPT SELECT * FROM shown WHERE {it});\n"
            )
        };
        let script = self.path.with_extension("sql");
        std::fs::write(&script, conditions.iter().map(count).collect::<String>()).unwrap();
        let script = std::fs::File::open(script).unwrap();
        let output = Command::new("sqlite3").arg(&self.path).stdin(script).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(!errors.contains("malformed database"), "{errors:.300}");
        String::from_utf8(output.stdout).unwrap()
    }
}

pub fn expression(depth: u32, rng: &mut Rng) -> String {
    const LEAVES: &str = "t;t;t;i;r;u;1;0.5;'é';'0.3';0.30000000000000004";
    const FORMS: &str = "(# || #);(# + #);(# * #);(# / #);(# % #);(- #);(# >> #);(# = #);(# < #);(# IN (#, #));\
        (NOT #);(# LIKE '%3');CAST(# AS TEXT);CAST(# AS INT);CAST(# AS REAL);CAST(# AS NUMERIC);CAST(# AS BLOB);\
        lower(#);length(#);hex(#);substr(#, 2, 3);substr(#, #);trim(#);instr(#, '3');replace(#, '3', '');\
        replace(#, '', '');unicode(#);char(#);typeof(#);sign(#);coalesce(#, #);max(#, #);nullif(#, #);\
        iif(#, #, #);round(#, 2);CASE # WHEN # THEN 1 END;(t ->> 'ré')";
    let forms: Vec<_> = if depth == 0 { LEAVES } else { FORMS }.split(';').collect();
    let mut pieces = forms[rng.usize(..forms.len())].split('#');
    let first = pieces.next().unwrap().to_owned();
    pieces.fold(first, |text, piece| text + &expression(rng.u32(..depth), rng) + piece)
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn the_oldest_sqlite_computes_what_the_node_does_wherever_no_note_says_otherwise() {
    let (mut rng, mut unnoted) = (Rng::with_seed(meshrow_seeds::seed(1)), 0);
    for _ in 0..400 {
        let (file, expression) = (File::new(), expression(2, &mut rng));
        let kind = ["", "", "TEXT", "INT", "REAL"][rng.usize(..5)];
        file.node
            .migrate(&format!("CREATE TABLE a ({COLUMNS}, g {kind} AS ({expression}))"))
            .unwrap();
        let rows = format!(
            "WITH v (x) AS (VALUES {VALUES})
             INSERT INTO a SELECT row_number() OVER (), a.x, b.x, b.x, b.x FROM v a, v b"
        );
        let view = format!("CREATE VIEW v AS SELECT k, {expression} AS g FROM a");
        let notes = file.node.migrate(&view).unwrap().notes;
        if file.node.conn.execute_batch(&format!("{rows}; SELECT count(g) FROM v")).is_err() {
            continue;
        }
        assert!(file.program_agrees_on("g", "a"), "g {kind} AS ({expression})");
        assert!(!notes.is_empty() || file.program_agrees_on("g", "v"), "{view}");
        unnoted += u32::from(notes.is_empty());
    }
    assert!(unnoted > 60, "nearly every view has a note");
}

#[test]
fn a_new_tables_column_is_stored_if_versions_may_compute_it_differently() {
    for (column, is_stored) in [
        ("AS (t ->> 'ré')", true),
        ("TEXT GENERATED ALWAYS AS ('w=' || r)COLLATE NOCASE", true),
        ("TEXT AS (r)", true),
        ("REAL AS (t)", true),
        ("AS (round(r, 2))", true),
        ("AS (round(r, 2)) VIRTUAL", false),
        ("TEXT AS (lower(t) || '.')", false),
        ("INT AS (i * 2 + 1)", false),
    ] {
        let file = format!("CREATE TABLE a ({COLUMNS}, g {column})");
        let node = Node::with(&file);
        let hidden = node.rows("SELECT hidden FROM pragma_table_xinfo('a') WHERE name = 'g'");
        assert_eq!(hidden == ["3"], is_stored, "{column}");
        for file in [file, node.catalog().to_string()] {
            assert_eq!(diff(&node.catalog(), &file).unwrap().ddl(), [""; 0]);
        }
    }
}

#[test]
fn what_readers_must_still_compute_gets_a_note_if_versions_may_differ() {
    let catalog = Node::with(&format!("CREATE TABLE a ({COLUMNS}, at TIMESTAMP)")).catalog();
    for (ddl, doubt) in [
        ("ALTER TABLE a ADD g AS (json_extract(t, '$.a'))", Some("json_")),
        ("CREATE TABLE b (r PRIMARY KEY, g AS (r || '') VIRTUAL)", Some("a fraction's digits")),
        ("CREATE INDEX x ON a (t) WHERE round(r) = 1", Some("round()")),
        ("CREATE VIEW v AS SELECT sum(r) FROM a", Some("sum()")),
        ("CREATE VIEW v AS SELECT date(at, '+1 month') FROM a", Some("date()")),
        (
            "CREATE VIEW v AS SELECT upper(x) FROM (SELECT r AS x FROM a)",
            Some("a fraction's digits"),
        ),
        ("CREATE VIEW v AS SELECT upper(x), count(*) FROM (SELECT t AS x FROM a)", None),
        (
            "CREATE VIEW v AS SELECT * FROM a WHERE at > datetime('now', '-5 minutes') AND i > 0",
            None,
        ),
        ("CREATE INDEX x ON a (lower(t) COLLATE NOCASE, r DESC) WHERE t IN ('a', 'b')", None),
    ] {
        let notes = plan(&catalog, &[ddl]).unwrap().notes.join(". ");
        let said = notes.split_once("versions differ in ").map(|(_, said)| said);
        assert_eq!(said.is_some(), doubt.is_some(), "{ddl}: {notes}");
        assert!(said.unwrap_or_default().starts_with(doubt.unwrap_or_default()), "{ddl}: {notes}");
    }
}

const OLD_DEFAULTS: &[&str] = &[
    "TEXT DEFAULT 1.10",
    "INT DEFAULT 0xFFFFFFFF NOT NULL",
    "VARCHAR(9) DEFAULT(-1e3)COLLATE NOCASE",
    "TEXT DEFAULT -1.50",
    "TEXT DEFAULT true",
    "DEFAULT 1.0",
    "DEFAULT -2.0",
    "INT DEFAULT (CAST('1e2' AS INT))",
];

fn add_as_an_earlier_release(node: &Node, column: &str) {
    node.migrate("CREATE TABLE a (k INT PRIMARY KEY)").unwrap();
    node.run("INSERT INTO a VALUES (1)");
    let change = plan_unjudged(&node.catalog(), &[format!("ALTER TABLE a ADD c {column}")]);
    apply(&node.conn, &change.unwrap()).unwrap();
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn the_oldest_sqlite_reads_a_default_of_an_earlier_release_once_the_schema_is_tidy() {
    for column in OLD_DEFAULTS {
        let file = File::new();
        add_as_an_earlier_release(&file.node, column);
        assert!(!file.program_agrees_on("c", "a"), "{column} needs no mending");
        tidy(&file.node.conn, &file.node.catalog(), Guarding::Format6).unwrap();
        assert!(file.program_agrees_on("c", "a"), "{column}");
    }
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn text_that_is_cast_to_text_is_a_default_that_can_be_added() {
    for kind in ["TEXT", "VARCHAR(9)"] {
        let file = File::new();
        add_as_an_earlier_release(&file.node, "");
        file.node
            .migrate(&format!("ALTER TABLE a ADD d TEXT DEFAULT (CAST('1.0' AS {kind}))"))
            .unwrap();
        assert_eq!(file.node.rows("SELECT quote(d) FROM a"), ["'1.0'"]);
        assert!(file.program_agrees_on("d", "a"));
    }
}

#[test]
fn tidying_keeps_values_and_files_and_gives_one_schema_whenever_it_is_done() {
    for column in OLD_DEFAULTS {
        let [early, late] = [true, false].map(|is_early| {
            let node = Node { conn: rusqlite::Connection::open_in_memory().unwrap() };
            let mend = || tidy(&node.conn, &node.catalog(), Guarding::Format6).unwrap().is_some();
            add_as_an_earlier_release(&node, column);
            let value = node.rows("SELECT quote(c) FROM a");
            assert!(!is_early || mend(), "{column}");
            let others = "CREATE VIEW v AS SELECT 1; CREATE INDEX x ON a (k); CREATE TABLE b (k PRIMARY KEY)";
            node.migrate(&format!("ALTER TABLE a RENAME c TO d; {others}")).unwrap();
            node.run(if is_early { "VACUUM" } else { "" });
            assert_eq!([mend(), mend()], [!is_early, false], "{column}");
            node.run("INSERT INTO a (k) VALUES (2)");
            assert_eq!(node.rows("SELECT DISTINCT quote(d) FROM a"), value);
            let file = format!("CREATE TABLE a (k INT PRIMARY KEY, d {column}); {others}");
            assert_eq!(diff(&node.catalog(), &file).unwrap().ddl(), [""; 0]);
            (node.catalog(), node.rows("SELECT rowid, name, sql FROM sqlite_schema"))
        });
        assert_eq!(early, late);
    }
}
