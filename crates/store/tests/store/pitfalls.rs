//! Statements that SQLite alone would answer wrongly, or that once left a trace when they failed.

use std::sync::Arc;
use std::time::SystemTime;

use meshrow_model::{ApiError, Code, Params, Statement, Value};
use meshrow_store::{Bound, Limits, Line, Pin, Ranges, Readers};
use meshrow_store::{Request, Script, Seen, Step, Workspace};

use crate::node::{Node, Txn, client_error, fleet, statements};
use crate::sandbox::query;

const T: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, state TEXT NOT NULL DEFAULT 'live')";

fn refusal(node: &mut Node, sql: &[&str]) -> ApiError {
    node.run(99, &statements(sql), Limits::default()).map(drop).expect_err(sql[0])
}

pub fn line(sql: &str) -> Arc<Line> {
    Arc::new(Line {
        made_for: None,
        caller: Default::default(),
        statement: sql.into(),
        pin: Pin::at(SystemTime::now()),
        input: None,
        copies: false,
        memo: Default::default(),
    })
}

fn run_script(node: &mut Node, steps: Vec<Step>, last: &str) -> Result<Txn, ApiError> {
    let script = Script { steps: steps.into(), new: vec![line(last)], ..Script::default() };
    let (request, stamp) = (Request::Script(script), node.stamp(50));
    let local = node.batch(|db| db.run_request(&request, stamp, &Limits::default()));
    local.map(|it| Txn { stamp, rows: it.rows, deps: it.deps }).map_err(client_error)
}

/// The step of a statement that breaks a constraint.
fn failed(node: &mut Node, sql: &str) -> Step {
    Step::Line(line(sql), Seen::of_failure(&refusal(node, &[sql])).unwrap())
}

#[test]
fn a_quoted_name_that_matches_nothing_is_an_error() {
    let [mut a] = fleet("CREATE TABLE t (id PRIMARY KEY, status)");
    a.write(1, &["INSERT INTO t VALUES (1, 'live')"]);
    let readers = Readers::open(&a.path());
    let (delete, select) =
        (r#"DELETE FROM t WHERE "status" <> 'live'"#, r#"SELECT "status" FROM t"#);
    a.write(2, &[delete]);
    query(&readers, select).unwrap();
    a.migrate("ALTER TABLE t RENAME status TO state");

    let (request, mut view) = (statements(&[delete]), Workspace::open(&a.path()).unwrap());
    let aside = view.run(&Request::Statements(request.into()), &Limits::default(), &Arc::default());
    for error in [
        refusal(&mut a, &[delete]).error,
        aside.unwrap_err().to_string(),
        query(&readers, select).unwrap_err().error,
        readers.connect().unwrap().prepare(select).unwrap_err().to_string(),
    ] {
        assert!(error.contains("no such column"), "{error}");
    }
    assert_eq!(a.rows("t"), ["1 'live'"]);
}

#[test]
fn no_function_tells_of_the_nodes_own_writes() {
    let [mut a] = fleet(T);
    let (insert, readers) = ("INSERT INTO t (id) VALUES (4100)", Readers::open(&a.path()));
    for function in ["last_insert_rowid()", "total_changes()", "changes()"] {
        let store = format!("INSERT INTO t VALUES (1, {function})");
        let before = if function == "changes()" { "SELECT 1" } else { insert };
        let read = query(&readers, format!("SELECT {function}")).unwrap_err();
        for error in [refusal(&mut a, &[before, &store]), read] {
            assert!(error.code == Code::Forbidden && error.error.contains(function), "{error}");
        }
    }
    let count = "INSERT OR IGNORE INTO t VALUES (1, changes())";
    a.write(1, &["INSERT INTO t (id) VALUES (2), (3)", count]);
    assert_eq!(a.rows("t")[0], "1 '2'");
    assert_eq!(refusal(&mut a, &[count]).code, Code::Forbidden, "also once it is cached");
}

#[test]
fn insert_or_ignore_refuses_a_row_without_a_key() {
    let pairs = "CREATE TABLE \"p q\" (a, b DEFAULT 'b', PRIMARY KEY (a, b))";
    let [mut a, mut b] = fleet(&format!("{T}; {pairs}"));
    for sql in [
        "INSERT OR IGNORE INTO t (state) VALUES ('x')",
        "insert or /**/ ignore into main.[T] values (1, 'x'), (NULL, 'y')",
        "WITH n(i) AS (VALUES (NULL)) INSERT OR IGNORE INTO t (id) SELECT i FROM n",
        "INSERT OR IGNORE INTO t DEFAULT VALUES",
        "INSERT OR IGNORE INTO \"p q\" VALUES (1, NULL)",
    ] {
        let error = refusal(&mut a, &[sql]);
        assert!(error.code == Code::Constraint && error.error.contains("primary key"), "{error}");
    }
    let txn = a.write(
        1,
        &[
            "INSERT OR IGNORE INTO t VALUES (1, 'x'), (1, 'y')",
            "INSERT OR IGNORE INTO \"p q\" (a) VALUES (1)",
            "INSERT OR REPLACE INTO \"p q\" VALUES (2, NULL)",
        ],
    );
    b.apply(&[&txn]);
    a.migrate("ALTER TABLE t RENAME id TO k");
    assert_eq!(refusal(&mut a, &["INSERT OR IGNORE INTO t (k) VALUES (NULL)"]).statement, Some(0));
    assert_eq!([b.rows("t"), b.rows("\"p q\"")].concat(), ["1 'x'", "1 'b'", "2 'b'"]);
}

#[test]
fn or_ignore_skips_a_row_only_for_a_constraint_that_the_user_wrote() {
    let [mut a, mut b] = fleet(
        "CREATE TABLE \"u's\" (id UUID PRIMARY KEY, at TIMESTAMPTZ, d DATE, ok BOOLEAN, n CHECK (n > 0))",
    );
    let insert = |columns, row| format!("INSERT OR IGNORE INTO \"u's\" (id{columns}) SELECT {row}");
    let id = "'95988287-2436-4587-8564-51e415501559'";
    let skipped = a.write(1, &[&insert(", n", format!("{id}, 0"))]);
    let whole = format!("{id}, '2027-01-05 09:00:00.5', '2027-01-05', '1'");
    b.apply(&[&skipped, &a.write(2, &[&insert(", at, d, ok", whole)])]);
    for (sql, words) in [
        (insert("", "'9598828724364587856451e415501550'".into()), "u's.id takes a UUID"),
        (insert(", ok", format!("replace({id}, '9', '0'), 2")), "u's.ok takes a BOOLEAN"),
        (insert(", at", format!("{id}, 'soon'")), "u's.at takes a TIMESTAMPTZ"),
    ] {
        let error = refusal(&mut a, &[&sql]);
        assert!(error.error.contains(words), "{sql}: {error}");
    }
    a.apply(&[&b.write(3, &["UPDATE OR IGNORE \"u's\" SET ok = NULL, n = 1"])]);
    assert_eq!(a.rows("\"u's\""), [format!("{id} '2027-01-05 09:00:00.5' '2027-01-05' NULL 1")]);
}

#[test]
fn an_earlier_or_ignore_does_not_change_what_an_insert_into_a_strict_table_does() {
    let [mut a] = fleet("CREATE TABLE t (k INT PRIMARY KEY, a INT NOT NULL, b INT) STRICT");
    let breaks_both = ["INSERT INTO t VALUES (1, NULL, 'x')"];
    let first = refusal(&mut a, &breaks_both);
    a.write(1, &["INSERT OR IGNORE INTO t VALUES (2, 2, 2)"]);
    assert_eq!(refusal(&mut a, &breaks_both).error, first.error);
}

#[test]
fn a_clients_or_ignore_never_makes_a_peers_update_fail() {
    let [mut a, mut b] =
        fleet("CREATE TABLE t (k PRIMARY KEY, n, doc, g AS (json(ifnull(doc, ''))))");
    let insert = a.write(1, &["INSERT INTO t VALUES (1, 0, '{}')"]);
    b.write(2, &["INSERT OR IGNORE INTO t VALUES (2, 0, '{}')", "UPDATE OR IGNORE t SET doc = 1"]);
    b.apply(&[&insert, &a.write(3, &["UPDATE t SET n = 1"])]);
    assert_eq!(b.rows("t WHERE k = 1"), a.rows("t"));
}

#[test]
fn a_key_that_its_type_would_turn_into_another_value_is_refused() {
    let [mut a] =
        fleet("CREATE TABLE n (id INT PRIMARY KEY); CREATE TABLE r (id REAL PRIMARY KEY)");
    a.migrate_unjudged("CREATE TABLE u (id UUID PRIMARY KEY) WITHOUT ROWID");
    a.write(1, &["INSERT INTO u VALUES ('f0e1')", "INSERT INTO n VALUES ('9007199254740993')"]);
    for sql in [
        "INSERT INTO u VALUES ('9598828724364587856451e415501559')",
        "REPLACE INTO u VALUES ('00000000000000000000000000000001')",
        "UPDATE u SET id = '1e3'",
        "INSERT INTO n VALUES ('18446744073709551615')",
        "INSERT INTO r VALUES (9007199254740993)",
    ] {
        let error = refusal(&mut a, &[sql]);
        assert!(error.code == Code::Constraint && error.error.contains("TEXT"), "{sql}: {error}");
    }
    assert_eq!([a.rows("u"), a.rows("n")].concat(), ["'f0e1'", "9007199254740993"]);
}

#[test]
fn an_array_that_became_a_blob_is_not_read_as_json() {
    let [a] = fleet(T);
    let readers = Readers::open(&a.path());
    let ids: Value = [19, 49][..].into();
    let named = Params::Named([("ids".into(), ids.clone()), ("n".into(), 1.into())].into());
    let second = |sql: &str| Statement::new(sql, [1.into(), ids.clone()]);
    for statement in [
        second("SELECT ?, value FROM json_each(?)"),
        second("SELECT value FROM JSON_TREE(coalesce(?2, '[]')) WHERE ?1"),
        second("SELECT ?, ? ->> 0"),
        second("SELECT json_object(?, (?))"),
        Statement::with_params("SELECT :n, :n, json_array_length(:ids)", named),
    ] {
        let error = query(&readers, statement.clone()).expect_err(&statement.sql);
        assert!(error.error.contains("parameter 2 is a blob"), "{}: {error}", statement.sql);
    }
    for sql in [
        "SELECT json(?), ?",
        "SELECT ?, json(CAST(? AS BLOB))",
        "SELECT json_array(?, hex(?))",
        "SELECT json((SELECT ? WHERE x'1331' IN (?)))",
    ] {
        query(&readers, second(sql)).expect(sql);
    }
    let text = Statement::new("SELECT value FROM json_each(?)", ["[19, 49]".into()]);
    assert_eq!(query(&readers, text).unwrap().rows.len(), 2);
}

#[test]
fn a_replace_that_failed_and_was_rolled_back_leaves_no_trace_in_the_effects() {
    let [mut a, mut b] = fleet(&format!("{T}; CREATE TABLE g (k PRIMARY KEY, n INT, d AS (n))"));
    let first = a.write(1, &["INSERT INTO g VALUES (1, 1)", "INSERT INTO t (id) VALUES (1)"]);
    let replace = failed(&mut a, "INSERT OR REPLACE INTO g VALUES (1, -9223372036854775808)");
    let steps = vec![Step::Mark, replace, Step::Undo];
    let txn = run_script(&mut a, steps, "INSERT INTO t (id) VALUES (2)").unwrap();
    b.apply(&[&first, &txn]);
    assert_eq!(b.rows("t"), ["1 'live'", "2 'live'"]);
    assert_eq!(txn.effects().len(), 1);
}

#[test]
fn a_failure_that_no_savepoint_contains_fails_the_transaction() {
    let [mut a] = fleet(T);
    let rolls_back = failed(&mut a, "INSERT OR ROLLBACK INTO t VALUES (1, 'x'), (2, NULL)");
    let bare = failed(&mut a, "INSERT INTO t VALUES (1, 'x'), (2, NULL)");
    for steps in [vec![Step::Mark, rolls_back, Step::Undo], vec![bare]] {
        let error = run_script(&mut a, steps, "INSERT INTO t (id) VALUES (3)").unwrap_err();
        assert_eq!((error.code, a.rows("t")), (Code::Constraint, vec![]));
    }
}

#[test]
fn a_key_of_a_thousand_columns_replicates() {
    let key = (0..1200).map(|n| format!("k{n}")).collect::<Vec<_>>();
    let (names, defined) = (key.join(", "), key.join(" DEFAULT 1, "));
    let [mut a, mut b, mut c] = fleet(T);
    for node in [&mut a, &mut b, &mut c] {
        node.migrate_unjudged(&format!(
            "CREATE TABLE w (v, {defined} DEFAULT 1, PRIMARY KEY ({names})) WITHOUT ROWID"
        ));
    }
    let first = a.write(1, &["INSERT OR IGNORE INTO w (v, k0) VALUES (1, 1), (1, 2)"]);
    let second = a.write(2, &["UPDATE w SET v = 2", "DELETE FROM w WHERE k0 = 1"]);
    b.apply(&[&second, &first]);
    c.absorb(&a, |_| true);
    for node in [&b, &c] {
        assert_eq!(node.rows("(SELECT v, k0 FROM w)"), ["2 2"]);
    }
    let (ranges, conn) =
        (Ranges::of(a.db.catalog().table("w").unwrap()).unwrap(), a.db.connection());
    let bound = ranges.bound_after(conn, &Bound::new(), 0).unwrap();
    ranges.scan(conn, &bound, &bound, |_, _| panic!("the range is empty")).unwrap();
}
