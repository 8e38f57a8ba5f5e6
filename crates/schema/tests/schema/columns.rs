//! Changes to a column's default, type and constraints.

use meshrow_schema::{Catalog, apply, diff, plan};
use rusqlite::Connection;

fn after(changes: &[&str]) -> Result<Catalog, meshrow_schema::Error> {
    let conn = Connection::open_in_memory().unwrap();
    changes.iter().try_fold(Catalog::default(), |old, ddl| apply(&conn, &plan(&old, &[ddl])?))
}

#[test]
fn a_statement_and_a_file_make_the_same_change() {
    for (old, change, new) in [
        ("a INT", "ALTER a SET DEFAULT -1", "a INT DEFAULT -1"),
        ("a DEFAULT(1)NOT NULL", "ALTER a SET DEFAULT 'x'", "a DEFAULT 'x' NOT NULL"),
        ("a INT NOT NULL CONSTRAINT d DEFAULT 1", "ALTER COLUMN A DROP DEFAULT", "a INT NOT NULL"),
        ("a BOOLEAN", "ALTER a SET DEFAULT 'yes'", "a BOOLEAN DEFAULT 1"),
        (
            "a NOT NULL ON CONFLICT ABORT CHECK (a NOT NULL)",
            "ALTER a DROP NOT NULL",
            "a CHECK (a NOT NULL)",
        ),
        ("a CHECK (a > 0) CHECK (a < 9)", "DROP CONSTRAINT t_a_check1", "a CHECK (a > 0)"),
        ("a, CONSTRAINT Low CHECK (a < 9)", "DROP CONSTRAINT IF EXISTS low", "a"),
        ("a, CHECK (a < 9), CHECK (k > 0)", "DROP CONSTRAINT t_a_check", "a, CHECK (k > 0)"),
        (
            "a VARCHAR(3) NOT NULL",
            "ALTER a TYPE character varying(4)",
            "a character varying(4) NOT NULL",
        ),
        ("a VARCHAR(3)", "ALTER a SET DATA TYPE TEXT", "a TEXT"),
        ("a NVARCHAR(3)", "ALTER a TYPE TEXT", "a TEXT"),
        ("a UUID NOT NULL", "ALTER a TYPE TEXT", "a TEXT NOT NULL"),
        ("a DATE DEFAULT '2027-01-05'", "ALTER a TYPE TEXT", "a TEXT DEFAULT '2027-01-05'"),
        (
            "a SMALLINT CONSTRAINT postgres_smallint CHECK (\"a\" BETWEEN -32768 AND 32767)",
            "ALTER a TYPE BIGINT",
            "a BIGINT",
        ),
    ] {
        let [old, new] = [old, new].map(|it| format!("CREATE TABLE t (k INT PRIMARY KEY, {it})"));
        let from_file = diff(&after(&[&old]).unwrap(), &new).unwrap().ddl().join(";");
        for ddl in [format!("ALTER TABLE t {change}"), from_file] {
            let changed = after(&[&old, &ddl]).unwrap();
            assert_eq!(changed.to_string(), after(&[&new]).unwrap().to_string(), "{ddl}");
            assert_eq!(diff(&changed, &new).unwrap().ddl(), [""; 0], "{ddl}");
        }
    }
}

#[test]
fn what_a_stored_or_late_row_could_break_is_refused() {
    let table = "CREATE TABLE t (k INT PRIMARY KEY, n INT, s VARCHAR(5), day DATE, g AS (n + 1),
                     doc TEXT CHECK (json_valid(doc)))";
    for (change, words) in [
        ("ALTER n TYPE SMALLINT", "cannot change"),
        ("ALTER n TYPE TEXT", "cannot change"),
        ("ALTER n TYPE BIGINT NOT NULL", "cannot change"),
        ("ALTER s TYPE VARCHAR(4)", "cannot change"),
        ("ALTER s TYPE CHAR(9)", "cannot change"),
        ("ALTER n SET DEFAULT 1 NOT NULL", "syntax error"),
        ("ALTER n SET DEFAULT 1, z", "syntax error"),
        ("ALTER n SET DEFAULT", "syntax error"),
        ("ALTER n SET DEFAULT -", "syntax error"),
        ("ALTER n SET DEFAULT )", "syntax error"),
        ("ALTER n SET DEFAULT (k)", "not constant"),
        ("ALTER n SET DEFAULT (changes())", "changes"),
        ("ALTER day SET DEFAULT 'soon'", "stored form"),
        ("ALTER g SET DEFAULT 1", "generated"),
        ("ALTER k DROP NOT NULL", "primary key"),
        ("DROP CONSTRAINT IF EXISTS t_pkey", "no CHECK that you wrote"),
        ("DROP CONSTRAINT valid_date", "no CHECK that you wrote"),
        ("DROP CONSTRAINT other", "t_doc_check"),
        ("DROP CONSTRAINT t_doc_check", "valid JSON"),
    ] {
        let ddl = [table, "CREATE INDEX i ON t (doc ->> 'a')", &format!("ALTER TABLE t {change}")];
        let error = after(&ddl).expect_err(change).to_string();
        assert!(error.contains(words), "{change}: {error}");
    }
}

#[test]
fn a_step_that_drops_a_constraint_is_destructive_and_one_that_changes_a_default_is_not() {
    let table = |column| format!("CREATE TABLE t (k INT PRIMARY KEY, a INT {column})");
    for (column, destructive) in [("NOT NULL", true), ("CHECK (a > 0)", true), ("DEFAULT 1", false)]
    {
        let steps = diff(&after(&[&table(column)]).unwrap(), &table("")).unwrap().steps;
        assert_eq!(
            Vec::from_iter(steps.iter().map(|it| it.destructive)),
            [destructive],
            "{column}"
        );
    }
}

#[test]
fn a_column_does_not_become_text_while_the_schema_relies_on_its_type() {
    for rest in [
        "(a DATE PRIMARY KEY)",
        "(k PRIMARY KEY, a DATE CHECK (a > '2020-01-01'))",
        "(k PRIMARY KEY, a DATE, g AS (a > '2020-01-01'))",
        "(k PRIMARY KEY, a DATE); CREATE INDEX i ON t (k) WHERE a > '2020-01-01'",
        "(k PRIMARY KEY, a DATE); CREATE VIEW v AS SELECT * FROM t",
        "(k PRIMARY KEY, a TIMESTAMP DEFAULT CURRENT_TIMESTAMP)",
    ] {
        let old = after(&[&format!("CREATE TABLE t {rest}")]).unwrap();
        let error = plan(&old, &["ALTER TABLE t ALTER a TYPE TEXT"]).expect_err(rest).to_string();
        assert!(error.contains("relies on its type"), "{rest}: {error}");
    }
}
