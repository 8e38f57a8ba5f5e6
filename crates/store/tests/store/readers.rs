//! Queries beside the writer, and the file on disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use meshrow_model::{Code, Value};
use meshrow_store::{Collected, Database, Error, Readers};
use rusqlite::Connection;

use crate::node::{Node, fleet};
use crate::sandbox::query;

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a)";

fn wal_bytes(node: &Node) -> u64 {
    node.path().with_extension("db-wal").metadata().unwrap().len()
}

#[test]
fn a_cached_query_follows_a_schema_change() {
    let [mut a] = fleet(T);
    a.write(1, &["INSERT INTO t VALUES (1, CAST(x'61ff' AS TEXT))"]);
    let readers = Readers::open(&a.path());
    assert_eq!(query(&readers, "SELECT * FROM t").unwrap().rows, [[1.into(), "a\u{fffd}".into()]]);
    a.migrate("ALTER TABLE t DROP a; ALTER TABLE t ADD b DEFAULT 5; ALTER TABLE t ADD c");
    let found = query(&readers, "SELECT * FROM t").unwrap();
    assert_eq!(found.columns, ["k", "b", "c"]);
    assert_eq!(found.rows, [[1.into(), 5.into(), Value::Null]]);
}

#[test]
fn a_read_that_is_under_way_when_its_readers_are_withdrawn_gives_no_answer() {
    let [a] = fleet(T);
    let first = Readers::open(&a.path());
    let readers = first.renewed();
    let overtaken = readers.with(|_| {
        first.withdraw();
        Ok(())
    });
    assert!(matches!(overtaken, Err(Error::Client(error)) if error.code == Code::NotReady));
    assert_eq!(query(&readers, "SELECT * FROM t").unwrap_err().code, Code::NotReady);
}

#[test]
fn an_endless_query_stops_at_its_deadline_or_when_cancelled() {
    let [a] = fleet(T);
    let readers = Readers::open(&a.path());
    let endless = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";
    for (millis, cancelled, reason) in [(50, false, "time limit"), (3_600_000, true, "cancelled")] {
        let deadline = Instant::now() + Duration::from_millis(millis);
        let (cancel, sink) = (Arc::new(AtomicBool::new(cancelled)), &mut Collected::with_limit(99));
        let error = readers.query(&endless.into(), deadline, Some(cancel), sink).unwrap_err();
        assert!(error.code == Code::Timeout && error.error.contains(reason), "{error}");
        assert_eq!(query(&readers, "SELECT count(*) FROM t").unwrap().rows, [[0.into()]]);
    }
}

#[test]
fn readers_see_whole_transactions_in_order_while_the_wal_keeps_starting_over() {
    let [mut a] = fleet(T);
    a.write(1, &["INSERT INTO t VALUES (1, 0), (2, 0), (3, NULL)"]);
    let (readers, done) = (Readers::open(&a.path()), AtomicBool::new(false));
    let read = || {
        let mut last = 0;
        while !done.load(Ordering::Relaxed) {
            let rows = query(&readers, "SELECT sum(a), max(a) FROM t WHERE k < 3").unwrap().rows;
            let [sum, max] = [0, 1].map(|at| rows[0][at].as_i64().unwrap());
            assert!(sum == 0 && max >= last, "sum {sum}, {max} after {last}");
            last = max;
        }
    };
    let transfer = [
        "UPDATE t SET a = a + 1 WHERE k = 1",
        "UPDATE t SET a = randomblob(100000) WHERE k = 3",
        "UPDATE t SET a = a - 1 WHERE k = 2",
    ];
    // The header's salt changes whenever the log starts over.
    let salt = |node: &Node| {
        let mut header = [0; 24];
        let mut wal = std::fs::File::open(node.path().with_extension("db-wal")).unwrap();
        std::io::Read::read_exact(&mut wal, &mut header).map(|()| header).unwrap()
    };
    let restarts = std::thread::scope(|scope| {
        scope.spawn(read);
        scope.spawn(read);
        let (mut restarts, mut time) = (0, 1);
        while restarts < 3 && wal_bytes(&a) < 2 << 30 {
            let before = salt(&a);
            time += 1;
            a.write(time, &transfer);
            restarts += u32::from(salt(&a) != before);
        }
        done.store(true, Ordering::Relaxed);
        restarts
    });
    assert_eq!(restarts, 3);
}

#[test]
fn a_program_that_holds_a_read_open_is_reported_and_stops_no_write() {
    let [mut a] = fleet(T);
    a.write(1, &["INSERT INTO t VALUES (1, 0)"]);
    let outside = Connection::open(a.path()).unwrap();
    outside.execute_batch("BEGIN; SELECT count(*) FROM t").unwrap();
    let mut times = 2..20_000;
    for held in [true, false] {
        while a.db.wal_held_for().is_some() != held {
            a.write(times.next().unwrap(), &["UPDATE t SET a = randomblob(100000)"]);
        }
        outside.execute_batch(if held { "COMMIT" } else { "PRAGMA integrity_check" }).unwrap();
    }
}

#[test]
fn the_digest_shows_a_write_made_behind_the_node_s_back() {
    let [mut a, mut b] = fleet(T);
    let txn = a.write(1, &["INSERT INTO t VALUES (1, 1), (2, 'x')"]);
    b.apply(&[&txn]);
    b.prune(1);
    let digest = |node: &Node| Readers::open(&node.path()).digest().unwrap();
    assert_eq!(digest(&a), digest(&b));
    assert_eq!(digest(&a).tables.keys().collect::<Vec<_>>(), ["t"]);
    b.db.connection().execute("UPDATE t SET a = 1.0 WHERE k = 1", []).unwrap();
    assert_ne!(digest(&a).tables, digest(&b).tables);
    b.migrate("CREATE INDEX by_a ON t (a)");
    assert_ne!(digest(&a).schema, digest(&b).schema);
}

#[test]
fn a_newer_or_foreign_file_is_refused() {
    for (pragma, reason) in [("user_version", "has format 99"), ("application_id", "not Meshrow's")]
    {
        let [a] = fleet(T);
        let path = a.path();
        a.db.connection().pragma_update(None, pragma, 99).unwrap();
        a.db.close().unwrap();
        let error = Database::open(&path).map(drop).unwrap_err();
        assert!(error.to_string().contains(reason), "{error}");
    }
}
