//! Rows and effects that reach a file with another schema than the one that they were made for.

use meshrow_core::rows::Value;
use meshrow_store::{Error, Judge, write_changes};

use crate::node::{Node, fleet};

const T: &str = "CREATE TABLE t (k INTEGER PRIMARY KEY, a VARCHAR(9), b DEFAULT 1)";

fn with_a_row() -> [Node; 2] {
    let [mut newer, mut older] = fleet(T);
    older.apply(&[&newer.write(1, &["INSERT INTO t VALUES (1, 'a', 'b')"])]);
    [newer, older]
}

#[test]
fn a_row_is_restored_only_to_a_table_that_is_defined_as_its_own() {
    for (ddl, fits) in [
        ("ALTER TABLE t ADD c", false),
        ("ALTER TABLE t DROP a", false),
        ("ALTER TABLE t DROP a; ALTER TABLE t ADD c", false),
        ("ALTER TABLE t DROP a; ALTER TABLE t ADD a VARCHAR(9)", false),
        ("ALTER TABLE t ALTER a TYPE TEXT", false),
        ("ALTER TABLE t ALTER b SET DEFAULT 2", false),
        ("CREATE INDEX i ON t (a); CREATE TABLE u (k PRIMARY KEY)", true),
    ] {
        let [mut live, mut shadow] = with_a_row();
        live.migrate(ddl);
        let original = live.db.original(1, vec![1.into()]).unwrap();
        assert_eq!(shadow.batch(|db| db.restore(original)).is_ok(), fits, "{ddl}");
        assert_eq!(shadow.rows("t"), ["1 'a' 'b'"], "{ddl}");
    }
}

#[test]
fn a_row_with_another_length_or_key_mends_nothing() {
    let [mut node, _] = with_a_row();
    for row in [&[1, 0][..], &[1, 0, 0, 0], &[2, 0, 0]] {
        let row = row.iter().copied().map(Value::Integer).collect();
        assert!(node.batch(|db| db.mend(1, &[1.into()], Some(row), None)).is_err());
        assert_eq!(node.rows("t"), ["1 'a' 'b'"]);
    }
}

#[test]
fn no_merge_skips_a_table_or_column_that_is_yet_to_come() {
    let many = "WITH n(i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM n LIMIT 3000)";
    for (ddl, sql) in [
        ("ALTER TABLE t ADD c", "UPDATE t SET a = 'new', c = 1"),
        ("ALTER TABLE t ADD c", &format!("{many} INSERT INTO t SELECT i, 1, 1, i FROM n")),
        (
            "ALTER TABLE t ADD c",
            &format!("{many} INSERT INTO t SELECT i, 1, 1, zeroblob(999) FROM n"),
        ),
        ("CREATE TABLE u (k PRIMARY KEY)", "INSERT INTO u VALUES (1)"),
    ] {
        let [mut newer, mut older] = with_a_row();
        newer.migrate(ddl);
        let txn = newer.write(2, &[sql]);
        let applied = older.batch(|db| db.apply_rows(txn.stamp, &txn.rows));
        assert!(matches!(applied, Err(Error::Unappliable(_))), "{sql}: {applied:?}");
        assert_eq!(older.rows("t"), ["1 'a' 'b'"]);

        let (mut stream, conn) = (Vec::new(), older.db.connection());
        write_changes(newer.db.connection(), |_| true, &mut stream).unwrap();
        let judged = Judge::new(conn).unwrap().next(conn, &mut &stream[..], |_| true);
        assert!(judged.is_err(), "{sql}");
    }
}

#[test]
fn an_update_counts_its_row_as_missing_only_if_nothing_deleted_that() {
    for is_in_snapshot in [false, true] {
        let [mut node, mut peer] = with_a_row();
        node.apply(&[&peer.write(2, &["INSERT INTO t (k) VALUES (2)"])]);
        let update = peer.write(4, &["UPDATE t SET a = 'new'"]);
        node.write(3, &["DELETE FROM t WHERE k = 2"]);
        node.batch(|db| db.execute("DELETE FROM t WHERE k = 1", Vec::new())).unwrap();
        match is_in_snapshot {
            true => node.absorb(&peer, |stamp| stamp == update.stamp),
            false => node.apply(&[&update]),
        }
        assert_eq!(node.db.missing_rows(), 1);
    }
}
