//! Which effects a client's SQL ships.

use std::time::Duration;

use meshrow_core::rows::Op::{self, Delete, Insert, Update};
use meshrow_model::{Code, Statement, Value};
use meshrow_store::{Error, Limits};

use crate::node::{Txn, client_error, fleet, statements};

const T: &str = "CREATE TABLE t (k TEXT PRIMARY KEY, a, b NOT NULL DEFAULT 7)";
const ENDLESS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

/// Each effect's kind and columns.
fn shapes(txn: &Txn) -> Vec<(Op, Vec<u32>)> {
    txn.effects().iter().map(|e| (e.op, e.cells.iter().map(|cell| cell.0).collect())).collect()
}

#[test]
fn each_kind_of_statement_ships_the_effects_that_the_manual_states() {
    let (insert, delete) = ((Insert, vec![1, 2]), (Delete, vec![]));
    let update = |columns: &[u32]| (Update, columns.to_vec());
    let cases: Vec<(&[&str], Vec<_>)> = vec![
        (&["UPDATE t SET a = a"], vec![update(&[1]); 2]),
        (&["UPDATE T SET (B, A) = (1, 2) WHERE k = 'x'"], vec![update(&[1, 2])]),
        (&["UPDATE t SET k = k, b = 1 WHERE k = 'x'"], vec![update(&[2])]),
        (&["UPDATE t SET k = k WHERE k = 'x'"], vec![update(&[0])]),
        (
            &["INSERT INTO t (k) VALUES ('x') ON CONFLICT DO UPDATE SET k = excluded.k"],
            vec![update(&[0])],
        ),
        (&["UPDATE OR IGNORE t SET b = NULL", "UPDATE t SET a = 1"], vec![update(&[1]); 2]),
        (&["UPDATE t SET k = 'z' WHERE k = 'x'"], vec![delete.clone(), insert.clone()]),
        (&["REPLACE INTO t (k) VALUES ('x'), ('z')"], vec![update(&[1, 2]), insert.clone()]),
        (
            &["INSERT INTO t (k) VALUES ('x'), ('z') ON CONFLICT DO UPDATE SET b = 7"],
            vec![update(&[2]), insert.clone()],
        ),
        (
            &["INSERT INTO t (k) VALUES ('x') \
               ON CONFLICT (k) DO UPDATE SET a = 1 ON CONFLICT DO UPDATE SET b = 1"],
            vec![update(&[1])],
        ),
        (&["INSERT OR IGNORE INTO t (k) VALUES ('x')"], vec![]),
        (
            &["DELETE FROM t WHERE k = 'x'", "INSERT INTO t (k) VALUES ('x')"],
            vec![delete.clone(), insert.clone()],
        ),
        (&["DELETE FROM t"], vec![delete.clone(); 2]),
        (&["DELETE FROM t WHERE k IN (SELECT value FROM json_each('[\"x\"]'))"], vec![delete]),
    ];
    for (sql, expected) in cases {
        let [mut a, mut b] = fleet(T);
        let first = a.write(1, &["INSERT INTO t (k) VALUES ('x'), ('y')"]);
        let txn = a.write(2, sql);
        assert_eq!(shapes(&txn), expected, "{sql:?}");
        b.apply(&[&first, &txn]);
        assert_eq!(a.rows("t"), b.rows("t"), "{sql:?}");
    }
}

#[test]
fn the_latest_write_that_assigned_a_key_spells_it_even_if_it_found_that_spelling() {
    for (key, usual, other) in [
        ("TEXT COLLATE NOCASE", "'a'", "'A'"),
        ("TEXT COLLATE RTRIM", "'a'", "'a '"),
        ("", "1", "1.0"),
        ("REAL", "0.0", "-0.0"),
    ] {
        let update = |k, v| format!("UPDATE t SET k = {k}, v = {v}");
        for latest in [update(usual, 2), format!("REPLACE INTO t VALUES ({usual}, 2)")] {
            let [mut a, mut b] = fleet(&format!("CREATE TABLE t (k {key} PRIMARY KEY, v)"));
            let first = a.write(1, &[&format!("INSERT INTO t VALUES ({usual}, 0)")]);
            b.apply(&[&first]);
            let (older, newer) = (a.write(2, &[&update(other, 1)]), b.write(3, &[&latest]));
            a.apply(&[&newer]);
            b.apply(&[&older]);
            assert_eq!([a.rows("t"), b.rows("t")], [0; 2].map(|_| [format!("{usual} 2")]), "{key}");
        }
    }
}

#[test]
fn a_transaction_depends_on_the_last_insert_of_each_origin_whose_rows_it_updates() {
    let [mut a, mut b] = fleet(T);
    let inserts = [1, 2, 3].map(|n| a.write(n, &[&format!("INSERT INTO t (k) VALUES ({n})")]));
    b.apply(&inserts.each_ref());
    let sql = ["DELETE FROM t WHERE k = 3", "INSERT INTO t (k) VALUES (4)", "UPDATE t SET a = 1"];
    assert_eq!(b.write(4, &sql).deps, [inserts[1].stamp]);
    b.prune(4);
    assert_eq!(b.write(5, &["UPDATE t SET a = 2"]).deps, []);
}

#[test]
fn odd_values_wide_rows_and_odd_names_reach_peers_exactly() {
    let columns: String = (0..1500).map(|n| format!(", c{n} DEFAULT {n}")).collect();
    let table = r#""o""dd t""#;
    let [mut a, mut b] = fleet(&format!(r#"CREATE TABLE {table} ("k,)" PRIMARY KEY{columns})"#));
    let insert = format!(
        r#"INSERT INTO {table} ("k,)", c0, c1, c2, c3, c4, c1499)
           VALUES (CAST(x'ff00fe' AS TEXT), x'', '', -0.0, 9e999, -1 << 63, CAST(x'c3' AS TEXT))"#
    );
    let txn = a.write(1, &[&insert, &format!("UPDATE {table} SET c1400 = 0.1 + 0.2")]);
    b.apply(&[&txn]);
    assert!(b.rows(table)[0].starts_with(r"'\xff\x00\xfe' x'' '' -0.0 inf -9223372036854775808 5"));
    assert_eq!(a.rows(table), b.rows(table));
}

#[test]
fn returned_rows_and_counts_are_reported_for_each_statement() {
    let [mut a] = fleet(T);
    let sql = [
        Statement::new(
            "INSERT INTO t (k, a) VALUES (?, ?), ('y', 2) RETURNING *",
            ["x".into(), 1.into()],
        ),
        "SELECT count(*) AS n FROM t".into(),
        "DELETE FROM t WHERE 0 RETURNING k".into(),
        "UPDATE t SET a = 0".into(),
    ];
    let results = a.run(1, &sql, Limits::default()).unwrap().results;
    assert_eq!(results.iter().map(|r| r.rows_affected).collect::<Vec<_>>(), [2, 0, 0, 2]);
    assert_eq!(results[0].columns, ["k", "a", "b"]);
    assert_eq!(results[0].rows.as_ref().unwrap()[0], ["x".into(), 1.into(), 7.into()]);
    assert_eq!(results[1].rows, Some(vec![vec![Value::Integer(2)]]));
    assert_eq!((&results[2].rows, &results[3].rows), (&Some(vec![]), &None));
}

#[test]
fn a_failed_transaction_leaves_no_trace_and_spares_the_rest_of_its_batch() {
    let limits = Limits {
        work: None,
        before_bytes: 0,
        run_time: Duration::from_secs(3600),
        rows: 50,
        bytes: 1 << 20,
        result_bytes: 1 << 20,
        turn: None,
        is_linearizable: false,
    };
    let hurried = Limits { run_time: Duration::from_millis(200), ..limits };
    let insert = |select: &str| format!("{ENDLESS} INSERT INTO t (k, a) SELECT {select}");
    for (sql, limits, code) in [
        ("INSERT OR FAIL INTO t (k) VALUES ('q'), ('peer')".into(), limits, Code::Constraint),
        ("INSERT OR ROLLBACK INTO t (k) VALUES ('q'), ('peer')".into(), limits, Code::Constraint),
        ("UPDATE t SET a = abs(-1 << 63)".into(), limits, Code::BadSql),
        ("INSERT INTO t (k, a) VALUES ('q', zeroblob(70e6))".into(), limits, Code::TooLarge),
        (insert("i, 0 FROM n LIMIT 99"), limits, Code::TooLarge),
        (insert("i, randomblob(1e5) FROM n LIMIT 20"), limits, Code::TooLarge),
        (format!("{ENDLESS} SELECT i FROM n"), limits, Code::TooLarge),
        (insert("i, 0 FROM n WHERE i < 3"), hurried, Code::Timeout),
    ] {
        let [mut a, mut b] = fleet(T);
        let peer = b.write(1, &["INSERT INTO t (k) VALUES ('peer'), ('gone')"]);
        let change = meshrow_schema::plan(a.db.catalog(), &["ALTER TABLE t ADD c"]).unwrap();
        let stamps = [2, 3, 4].map(|time| a.stamp(time));
        let last = a.batch(|db| {
            let run = |db: &mut meshrow_store::Database, n: usize, sql: &[&str], limits| {
                db.run_local(&statements(sql), stamps[n], &limits)
            };
            db.apply_rows(peer.stamp, &peer.rows).unwrap();
            db.apply_schema(&change.encode()).unwrap();
            db.put_meta("kept", b"yes").unwrap();
            run(db, 0, &["DELETE FROM t WHERE k = 'gone'"], Limits::default()).unwrap();
            let error =
                client_error(run(db, 1, &["UPDATE t SET b = 0", &sql], limits).unwrap_err());
            assert_eq!((error.code, error.statement), (code, Some(1)), "{sql}: {error}");
            run(db, 2, &["UPDATE t SET c = 5"], Limits::default()).unwrap()
        });
        assert_eq!(last.row_count, 1, "{sql}");
        a.reopen();
        assert_eq!(a.rows("t"), ["'peer' NULL 7 5"], "{sql}");
        assert_eq!((a.db.tombstones(), a.db.meta("kept").unwrap()), (1, Some(b"yes".into())));
    }
}

#[test]
fn a_malformed_transaction_is_refused_whole_and_spares_its_batch() {
    let [mut a, mut b] = fleet(T);
    let good = a.write(1, &["INSERT INTO t (k) VALUES ('x')"]);
    let bad = a.write(2, &["DELETE FROM t", "INSERT INTO t (k) VALUES ('long enough to cut')"]);
    b.batch(|db| {
        db.apply_rows(good.stamp, &good.rows).unwrap();
        let cut = db.apply_rows(bad.stamp, &bad.rows.slice(..bad.rows.len() - 4));
        assert!(matches!(cut, Err(Error::Unappliable(_))), "{cut:?}");
    });
    assert_eq!((b.rows("t"), b.db.tombstones()), (vec!["'x' NULL 7".into()], 0));
    b.apply(&[&bad]);
    assert_eq!(a.rows("t"), b.rows("t"));
}

#[test]
fn a_rolled_back_batch_leaves_the_schema_and_capture_as_they_were() {
    let [mut a] = fleet(T);
    let change = meshrow_schema::plan(a.db.catalog(), &["DROP TABLE t"]).unwrap().encode();
    a.db.begin().unwrap();
    assert!(a.db.apply_schema(&change).unwrap());
    assert!(!a.db.apply_schema(&change).unwrap(), "it was planned for the schema before");
    a.db.rollback().unwrap();
    assert_eq!(shapes(&a.write(1, &["INSERT INTO t (k) VALUES (1)"])), [(Insert, vec![1, 2])]);
}

#[test]
fn a_transaction_larger_than_the_spool_s_memory_replicates() {
    let [mut a, mut b] = fleet(T);
    let sql =
        format!("{ENDLESS} INSERT INTO t (k, a) SELECT i, randomblob(200) FROM n LIMIT 30000");
    let txn = a.write(1, &[&sql]);
    assert!(txn.rows.len() > 6_000_000);
    b.apply(&[&txn]);
    let digest = |node: &crate::node::Node| meshrow_store::digest(node.db.connection()).unwrap();
    assert_eq!((digest(&b).tables["t"].rows, digest(&b)), (30_000, digest(&a)));
}

#[test]
fn a_failed_transaction_that_changed_forty_megabytes_is_undone() {
    let [mut a] = fleet(T);
    a.write(
        1,
        &[&format!("{ENDLESS} INSERT INTO t (k, a) SELECT i, randomblob(4000) FROM n LIMIT 10000")],
    );
    let before = meshrow_store::digest(a.db.connection()).unwrap();
    let sql = statements(&["UPDATE t SET a = randomblob(4000)", "UPDATE t SET b = NULL"]);
    assert_eq!(a.run(2, &sql, Limits::default()).unwrap_err().code, Code::Constraint);
    assert_eq!(meshrow_store::digest(a.db.connection()).unwrap(), before);
}

#[test]
fn clients_are_still_checked_after_a_peer_s_rows_were_not() {
    let [mut a, mut b] = fleet("CREATE TABLE t (k PRIMARY KEY, a CHECK (a IN (1, 2, 3)))");
    b.apply(&[&a.write(1, &["INSERT INTO t VALUES (1, 1)", "UPDATE t SET a = 2"])]);
    let refused = b.run(2, &statements(&["UPDATE t SET a = 4"]), Limits::default());
    assert_eq!(refused.unwrap_err().code, Code::Constraint);
}

#[test]
fn the_one_number_that_peers_would_store_differently_is_refused() {
    let [mut a, mut b] = fleet("CREATE TABLE t (k PRIMARY KEY, n INT, r REAL, x)");
    a.write(1, &["INSERT INTO t (k) VALUES (0)"]);
    for sql in [
        "INSERT INTO t (k, n) VALUES (1, '-9223372036854775809')",
        "UPDATE t SET n = '-9223372036854775808.0'",
    ] {
        let refused = a.run(2, &statements(&[sql]), Limits::default()).unwrap_err();
        assert_eq!(refused.code, Code::Constraint, "{sql}");
    }
    let least = "-9223372036854775808.0";
    let insert = format!("INSERT INTO t VALUES (1, {least}, '{least}', {least})");
    b.apply(&[&a.write(3, &[&insert, "DELETE FROM t WHERE k = 0"])]);
    assert_eq!(a.rows("t"), b.rows("t"));
}

#[test]
fn a_generated_column_never_sees_the_real_that_becomes_the_least_integer() {
    let [mut a] = fleet("CREATE TABLE t (k PRIMARY KEY, n INT, kind AS (typeof(n)) STORED)");
    let insert = ["INSERT INTO t VALUES (1, '-9223372036854775809')"];
    let refused = a.run(1, &statements(&insert), Limits::default()).unwrap_err();
    assert_eq!(refused.code, Code::Constraint);
    assert!(a.rows("t").is_empty());
}

#[test]
fn a_join_by_column_names_does_not_reach_internal_tables() {
    let [mut a] = fleet(T);
    for join in ["RIGHT JOIN _meshrow_meta USING (key)", "NATURAL JOIN '_MESHROW_meta'"] {
        let sql = format!("SELECT key FROM (SELECT 1 key) {join}");
        let refused = a.run(1, &statements(&[&sql]), Limits::default()).unwrap_err();
        assert_eq!(refused.code, Code::Forbidden, "{sql}");
    }
}

#[test]
fn the_least_integer_is_refused_only_where_generated_columns_could_differ() {
    let [mut a] = fleet(
        "CREATE TABLE t (k PRIMARY KEY, x INT, g AS (typeof(x)) STORED); CREATE INDEX i ON t (g); \
         CREATE TABLE u (k PRIMARY KEY, x INT)",
    );
    let sql = statements(&["INSERT INTO t VALUES (1, '-9223372036854775809')"]);
    assert_eq!(a.run(1, &sql, Limits::default()).unwrap_err().code, Code::Constraint);
    a.write(2, &["INSERT INTO u VALUES (1, -1 << 63)"]);
    assert_eq!((a.rows("t").len(), a.rows("u").len()), (0, 1));
}
