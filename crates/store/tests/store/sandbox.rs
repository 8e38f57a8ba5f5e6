//! What clients' SQL cannot do.

use std::time::{Duration, Instant};

use meshrow_model::{ApiError, Code, Params, Statement};
use meshrow_store::{Collected, Limits, MAX_STATEMENT_BYTES, Readers};

use crate::node::{Node, fleet};

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a); CREATE VIEW v AS SELECT * FROM t";

pub fn query(readers: &Readers, statement: impl Into<Statement>) -> Result<Collected, ApiError> {
    let (mut sink, deadline) = (Collected::with_limit(1 << 30), Duration::from_secs(600));
    readers.query(&statement.into(), Instant::now() + deadline, None, &mut sink).map(|()| sink)
}

/// The errors from running it as a transaction and as a query.
fn errors(node: &mut Node, statement: Statement) -> [ApiError; 2] {
    let written = node.run(1, std::slice::from_ref(&statement), Limits::default());
    let read = query(&Readers::open(&node.path()), statement.clone());
    [written.map(drop), read.map(drop)].map(|result| result.expect_err(&statement.sql))
}

#[test]
fn forbidden_statements_are_refused_with_the_reason() {
    let [mut a] = fleet(T);
    let outside = a.path().with_file_name("outside.db");
    let (attach, vacuum) = (format!("ATTACH {outside:?} AS o"), format!("VACUUM INTO {outside:?}"));
    for (sql, reason) in [
        ("SELECT * FROM _meshrow_meta", "internal"),
        ("SELECT count(*) FROM main._MESHROW_META", "internal"),
        ("INSERT OR REPLACE INTO _meshrow_meta VALUES (?, ?)", "internal"),
        ("DELETE FROM _meshrow_schema", "internal"),
        ("WITH _meshrow_x AS (SELECT * FROM _meshrow_meta) SELECT * FROM _meshrow_x", "internal"),
        ("SELECT name FROM temp.sqlite_schema", "internal"),
        ("SELECT * FROM dbstat", "internal"),
        (&attach, "other files"),
        (&vacuum, "VACUUM is not allowed"),
        ("\u{feff} /* tidy */ -- up\n vacuum", "VACUUM is not allowed"),
        ("SELECT load_extension('x')", "native code"),
        ("PRAGMA journal_mode = OFF", "PRAGMA journal_mode is not allowed"),
        ("PRAGMA recursive_triggers = OFF", "is not allowed"),
        ("PRAGMA optimize", "is not allowed"),
        ("SELECT * FROM pragma_database_list", "is not allowed"),
        ("ANALYZE", "statistics"),
        ("REINDEX", "not allowed"),
        ("BEGIN", "one transaction"),
        ("COMMIT", "one transaction"),
        ("END", "one transaction"),
        ("RELEASE client", "one transaction"),
        ("ROLLBACK TO client", "one transaction"),
        ("CREATE TEMP TABLE x (k)", "/v1/migrations"),
        ("DROP TABLE IF EXISTS missing", "/v1/migrations"),
        ("ALTER TABLE t ADD b", "/v1/migrations"),
    ] {
        for error in errors(&mut a, sql.into()) {
            assert!(
                error.code == Code::Forbidden && error.error.contains(reason),
                "{sql}: {error}"
            );
        }
    }
    assert!(!outside.exists());
    assert_eq!(a.write(1, &["REPLACE INTO t VALUES (1, 2)"]).effects().len(), 1);
}

#[test]
fn a_client_cannot_forge_effects_or_edit_the_catalog() {
    let [mut a] = fleet(T);
    for sql in [
        "SELECT _meshrow_capture(1, 2, 1)",
        "WITH _meshrow_1_DELETE AS (SELECT _meshrow_capture(1, 2, 1)) SELECT * FROM _meshrow_1_DELETE",
        "UPDATE sqlite_schema SET sql = ''",
        "DELETE FROM sqlite_schema",
    ] {
        assert!(
            errors(&mut a, sql.into()).iter().all(|error| matches!(
                error.code,
                Code::BadRequest | Code::BadSql | Code::Forbidden
            ))
        );
    }
    let explain = a.run(1, &["EXPLAIN DELETE FROM t".into()], Limits::default()).unwrap_err();
    assert!(explain.error.contains("/v1/queries"));
    let write = query(&Readers::open(&a.path()), "DELETE FROM t RETURNING k").unwrap_err();
    assert!(write.error.contains("/v1/transactions"));
}

#[test]
fn mistakes_are_named() {
    let [mut a] = fleet(T);
    let named =
        |sql: &str| Statement::with_params(sql, Params::Named([("a".into(), 1.into())].into()));
    for (statement, code, reason) in [
        ("SELEC 1".into(), Code::BadSql, "syntax error"),
        ("SELECT * FROM missing".into(), Code::BadSql, "no such table: missing"),
        (" -- nothing\n;".into(), Code::BadSql, "empty"),
        ("SELECT 1; DELETE FROM t".into(), Code::BadSql, "more than one statement"),
        ("SELECT 1\0; DELETE FROM t".into(), Code::BadSql, "NUL"),
        (format!("SELECT {}1", "(".repeat(100_000)).into(), Code::BadSql, ""),
        (format!("SELECT 1{}", " ".repeat(MAX_STATEMENT_BYTES)).into(), Code::TooLarge, "8 MiB"),
        ("SELECT ?".into(), Code::BadRequest, "takes 1 parameters, and got 0"),
        (Statement::new("SELECT 1", [1.into()]), Code::BadRequest, "takes 0 parameters"),
        (named("SELECT :a, :b"), Code::BadRequest, "parameter :b"),
        (named("SELECT :a, ?"), Code::BadRequest, "parameter 2 has no name"),
    ] {
        for error in errors(&mut a, statement) {
            assert!(error.code == code && error.error.contains(reason), "{reason}: {error:?}");
        }
    }
}

#[test]
fn ordinary_reads_are_allowed() {
    let [mut a] = fleet(T);
    a.write(1, &["\u{feff}INSERT INTO t VALUES (1, '[2]');; -- done\r\n"]);
    let readers = Readers::open(&a.path());
    for sql in [
        "SELECT * FROM v, json_each(v.a)",
        "SELECT name FROM sqlite_schema WHERE name = 't'",
        "PRAGMA table_info(t)",
        "SELECT * FROM pragma_table_info('t')",
        "VALUES (1)",
    ] {
        let rows = query(&readers, sql).expect(sql).rows;
        let written = a.run(2, &[sql.into()], Limits::default()).expect(sql);
        assert!(!rows.is_empty() && written.rows.is_empty());
        assert_eq!(written.results[0].rows, Some(rows));
    }
    assert!(!query(&readers, "EXPLAIN QUERY PLAN SELECT * FROM t").unwrap().rows.is_empty());
}

#[test]
fn an_old_default_that_tells_of_the_node_fails_only_when_it_is_needed() {
    for function in ["last_insert_rowid()", "total_changes()", "changes()"] {
        let [mut a] = fleet(T);
        a.migrate_unjudged(&format!(
            "CREATE TABLE old (id PRIMARY KEY, a, n DEFAULT ({function}))"
        ));
        a.write(1, &["INSERT INTO old VALUES (1, 'a', 7)"]);
        a.write(2, &["UPDATE old SET a = 'b'"]);
        query(&Readers::open(&a.path()), "SELECT * FROM old").unwrap();
        let [error, _] = errors(&mut a, "INSERT INTO old (id) VALUES (2)".into());
        assert!(error.code == Code::Forbidden && error.error.contains(function), "{error}");
        assert_eq!(a.rows("old"), ["1 'b' 7"]);
    }
}

#[test]
fn no_parameter_hides_the_rest_of_a_statement() {
    let [a] = fleet(T);
    let readers = Readers::open(&a.path());
    for parameter in ["$a(')", ":a(')", "@a::b(')", "#a(')", ":::a(')"] {
        let sql = format!(
            "SELECT {parameter}, count(*) FROM (SELECT 1 AS format) JOIN _meshrow_schema USING (format) --'"
        );
        let error = query(&readers, Statement::new(sql, [0.into()])).unwrap_err();
        assert!(error.error.contains("parameter's name"), "{parameter}: {error}");
    }
}
