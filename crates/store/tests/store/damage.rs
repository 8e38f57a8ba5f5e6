//! Faults that pass every checksum, as those of a bug do, and damage to a staged file.

use std::os::unix::fs::FileExt;

use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::Value;
use meshrow_store::{Database, Error, StagedFile, check_structure, check_trees};

use crate::node::{Node, fleet, seeds};

fn with_rows(ddl: &str) -> Node {
    let [mut node] = fleet(ddl);
    node.write(1, &["INSERT INTO t VALUES (1, 30), (2, 20), (3, 10)"]);
    node
}

/// Changes the file through the node's own connection, so that its checksums are right.
fn tamper(node: &mut Node, sql: &str) {
    node.batch(|db| db.connection().execute_batch(sql)).unwrap();
}

/// Changes a definition, and leaves the B-tree as it is.
fn redefine(node: &mut Node, name: &str, from: &str, to: &str) {
    let config = rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;
    node.db.connection().set_db_config(config, false).unwrap();
    let update = format!(
        "UPDATE sqlite_schema SET sql = replace(sql, '{from}', '{to}') WHERE name = '{name}'"
    );
    tamper(node, &format!("PRAGMA writable_schema = ON; {update}; PRAGMA writable_schema = OFF"));
    node.reopen();
}

#[track_caller]
fn assert_damaged<T>(outcome: Result<T, Error>, words: &str) {
    let error = outcome.map(drop).unwrap_err();
    assert!(matches!(&error, Error::Damaged(why) if why.contains(words)), "{error}");
}

#[test]
fn a_wrong_index_is_found_and_built_again() {
    let mut node = with_rows("CREATE TABLE t (k INTEGER PRIMARY KEY, a)");
    node.migrate("CREATE INDEX by_a ON t (a + 1)");
    redefine(&mut node, "by_a", "+ 1", "+ 2");
    check_trees(node.db.connection()).unwrap();
    assert_damaged(check_structure(node.db.connection()), "index by_a");
    assert!(node.db.check_and_reindex().unwrap().unwrap().contains("by_a"));
    assert_eq!(node.db.check_and_reindex().unwrap(), None);
    let key = "SELECT k FROM t INDEXED BY by_a WHERE a + 2 = 22";
    assert_eq!(node.db.connection().query_row(key, [], |row| row.get(0)), Ok(2));
}

#[test]
fn a_table_that_is_out_of_order_is_damaged() {
    let mut node = with_rows("CREATE TABLE t (k INT, a, PRIMARY KEY (k ASC)) WITHOUT ROWID");
    redefine(&mut node, "t", " ASC", " DESC");
    assert_damaged(check_structure(node.db.connection()), "order");
    assert_damaged(node.db.check_and_reindex(), "");
}

#[test]
fn a_catalog_that_names_another_key_is_damaged() {
    let mut node = with_rows("CREATE TABLE t (k INTEGER PRIMARY KEY, a)");
    let ids: Vec<_> = node.db.catalog().tables[0].columns.iter().map(|column| column.id).collect();
    let set = format!("json_set(catalog, '$.tables[0].key[0].column', {})", ids[1]);
    tamper(&mut node, &format!("UPDATE _meshrow_schema SET catalog = {set}"));
    assert_damaged(check_structure(node.db.connection()), "catalog");
    let (path, other) = (node.path(), node.path().with_file_name("other.db"));
    node.db = Database::open(&other).unwrap();
    assert_damaged(Database::open(&path), "catalog");
}

#[test]
fn rows_that_break_a_constraint_or_raise_an_error_are_no_damage() {
    let mut node = with_rows("CREATE TABLE t (k INTEGER PRIMARY KEY, a CHECK (a IS NOT 5))");
    node.migrate("CREATE TABLE u (k INTEGER PRIMARY KEY, a, b AS (a + 1))");
    node.migrate("CREATE INDEX by_b ON u (b)");
    node.write(2, &["INSERT INTO u VALUES (1, 'not JSON')", "UPDATE t SET a = NULL WHERE k = 1"]);
    redefine(&mut node, "t", "a CHECK (a IS NOT 5)", "a NOT NULL CHECK (a IS NOT 10)");
    redefine(&mut node, "u", "a + 1", "json(a)");
    check_trees(node.db.connection()).unwrap();
    assert_eq!(node.db.check_and_reindex().unwrap(), None);
}

#[test]
fn a_row_that_was_restored_while_updates_came_takes_later_changes() {
    let [mut origin, mut node] = fleet("CREATE TABLE t (k INTEGER PRIMARY KEY, a)");
    node.apply(&[&origin.write(1, &["INSERT INTO t VALUES (1, 0), (2, 0)"])]);
    [&mut origin, &mut node].into_iter().for_each(|node| node.prune(1));
    tamper(&mut node, "DELETE FROM t");
    node.apply(&[&origin.write(2, &["UPDATE t SET a = 1"])]);
    let table = node.db.catalog().tables[0].id;
    for key in [1, 2].map(|key| [Value::Integer(key)]) {
        let (row, versions) = origin.db.inspect(table, &key).unwrap();
        node.batch(|db| db.mend(table, &key, row.clone(), None)).unwrap();
        assert_eq!(node.db.inspect(table, &key).unwrap(), (row, versions));
    }
    assert_eq!(node.db.tombstones(), 0);
    node.apply(&[&origin.write(3, &["UPDATE t SET a = 2", "DELETE FROM t WHERE k = 2"])]);
    assert_eq!(node.rows("t"), origin.rows("t"));
}

#[test]
fn a_staged_file_that_was_damaged_while_it_waited_is_not_installed() {
    let [mut donor, mut node] = fleet("CREATE TABLE t (k INTEGER PRIMARY KEY, a)");
    donor.write(1, &["INSERT INTO t VALUES (1, 'a value to flip')"]);
    donor.prune(1);
    let dir = tempfile::tempdir().unwrap();
    let still = donor.db.still(dir.path()).unwrap().finish().unwrap();
    let mut pages = vec![0; still.bytes() as usize];
    still.read(0, &mut pages).unwrap();
    let at = pages.windows(7).position(|bytes| bytes == b"to flip").unwrap();
    for is_damaged in [true, false] {
        let mut staged = StagedFile::create(dir.path()).unwrap();
        staged.push(&pages).unwrap();
        let file = std::fs::File::options().write(true).open(staged.path()).unwrap();
        file.write_all_at(&[pages[at] ^ u8::from(is_damaged)], at as u64).unwrap();
        let db = Database::open_scratch(staged.path()).unwrap();
        let read = db.connection().query_row("SELECT a FROM t", [], |row| row.get::<_, String>(0));
        assert_eq!((read.is_err(), node.db.replace_with(&db).is_err()), (is_damaged, is_damaged));
        assert_eq!(node.rows("t").len(), usize::from(!is_damaged));
        node.reopen();
    }
}

#[test]
fn a_file_that_was_cut_to_a_few_bytes_beside_its_write_ahead_log_is_damaged() {
    let (node, dir) =
        (with_rows("CREATE TABLE t (k INTEGER PRIMARY KEY, a)"), tempfile::tempdir().unwrap());
    let path = dir.path().join("data.db");
    std::fs::copy(node.path().with_file_name("data.db-wal"), dir.path().join("data.db-wal"))
        .unwrap();
    std::fs::write(&path, "SQLite format 3").unwrap();
    assert_damaged(Database::open(&path), "");
}

#[test]
#[should_panic(expected = "only inside a batch")]
fn a_change_that_would_show_before_it_is_logged_stops_the_writer() {
    let [mut origin, mut node] = fleet("CREATE TABLE t (k INTEGER PRIMARY KEY, a)");
    let txn = origin.write(1, &["INSERT INTO t VALUES (1, 0)"]);
    let _ = node.db.apply_rows(txn.stamp, &txn.rows);
}

#[test]
fn no_mangled_transaction_of_a_peer_trips_an_assertion_or_passes_for_damage() {
    for seed in seeds(0..4) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let [mut origin, mut node] = fleet("CREATE TABLE t (k INTEGER PRIMARY KEY, a, b TEXT)");
        node.migrate("CREATE INDEX by_a ON t (a)");
        node.db.set_recent_versions_limit(2000);
        for time in 1..500 {
            let [k, other] = [(); 2].map(|()| rng.u8(..6));
            let replace = format!("REPLACE INTO t VALUES ({k}, {time}, 'text')");
            let update = format!("UPDATE t SET a = -{time}, b = x'00' WHERE k <= {other}");
            let delete = format!("DELETE FROM t WHERE k = {other}");
            let sql = [(); 2].map(|()| rng.choice([&replace, &update, &delete]).unwrap().as_str());
            let mut rows = origin.write(time, &sql).rows.to_vec();
            for _ in 0..rng.usize(..3).min(rows.len()) {
                let at = rng.usize(..rows.len());
                rows[at] = if rng.bool() { rng.u8(..) } else { rows[at] ^ 1 << rng.u8(..8) };
            }
            let stamp = HlcTimestamp { time: rng.u64(1..500), origin: OriginId(rng.u64(..3)) };
            let applied = node.batch(|db| db.apply_rows(stamp, &rows.into()));
            assert!(matches!(applied, Ok(_) | Err(Error::Unappliable(_))), "{applied:?}");
        }
        check_structure(node.db.connection()).unwrap();
    }
}
