//! The free pages that keep a fully checkpointed file from being read without its write-ahead log.

use std::fs;
use std::path::Path;

use meshrow_store::{Database, Limits};
use rusqlite::{Connection, OpenFlags};

use crate::node::{Node, fleet, rows, statements};
use crate::power::{after_cut, image, journals};

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a)";

fn begin_read(node: &Node) -> Connection {
    let reader =
        Connection::open_with_flags(node.path(), OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    reader.execute_batch("BEGIN; PRAGMA schema_version").unwrap();
    reader
}

fn check(conn: &Connection) -> rusqlite::Result<String> {
    conn.query_row("PRAGMA integrity_check", [], |row| row.get(0))
}

#[test]
fn after_each_whole_checkpoint_the_file_needs_its_wal_and_has_not_grown() {
    let [mut node] = fleet(T);
    let (copy, mut lengths) = (node.path().with_file_name("copy.db"), Vec::new());
    for time in 1..6 {
        node.write(time, &["REPLACE INTO t VALUES (1, randomblob(9000))"]);
        assert!(node.db.cut_wal().unwrap());
        lengths.push(fs::copy(node.path(), &copy).unwrap());
        assert!(check(&Connection::open(&copy).unwrap()).is_err());
        assert_eq!(check(&begin_read(&node)).unwrap(), "ok");
    }
    assert_eq!(lengths[2], lengths[4]);
}

#[test]
fn tries_beside_overlapping_reads_add_nothing_to_the_wal_and_succeed_once_writes_pause() {
    let [mut node] = fleet(T);
    let first = begin_read(&node);
    node.write(1, &["INSERT INTO t VALUES (1, 1)"]);
    assert!(!node.db.cut_wal().unwrap());
    let wal = node.db.usage().unwrap().wal_file;
    let second = begin_read(&node);
    drop(first);
    (0..5).for_each(|_| assert!(!node.db.cut_wal().unwrap()));
    assert_eq!(node.db.usage().unwrap().wal_file, wal);
    let _third = begin_read(&node);
    drop(second);
    assert!(node.db.cut_wal().unwrap());
}

#[test]
fn a_checkpoint_can_follow_a_transaction_that_ran_out_of_room() {
    let [mut node] = fleet(T);
    let large = statements(&["INSERT INTO t VALUES (1, randomblob(9000000))"]);
    let stamp = node.stamp(1);
    let fits = node.batch(|db| {
        db.within_room(1 << 20, |_| 0, |db| db.run_local(&large, stamp, &Limits::default()))
    });
    assert!(fits.unwrap().is_none());
    assert!(node.db.cut_wal().unwrap());
}

/// A node whose file lacks its last page.
fn padded() -> Node {
    let [mut node] = fleet(T);
    node.write(1, &["INSERT INTO t VALUES (1, 1)"]);
    let reader = begin_read(&node);
    assert!(!node.db.cut_wal().unwrap());
    drop(reader);
    node.db.look_at_held_read().unwrap();
    assert!(node.db.wal_held_for().is_none());
    node
}

/// The second opening checks the seals that the first has made.
#[track_caller]
fn assert_opens(dir: &Path) {
    for _ in 0..2 {
        let db = Database::open(&dir.join("data.db")).unwrap();
        assert_eq!(rows(db.connection(), "t"), ["1 1"]);
    }
}

#[test]
fn a_file_that_is_closed_while_it_is_padded_stands_alone() {
    let Node { db, dir, .. } = padded();
    db.close().unwrap();
    assert_eq!(check(&Connection::open(dir.path().join("data.db")).unwrap()).unwrap(), "ok");
    assert_opens(dir.path());
}

#[test]
fn a_padded_file_opens_after_a_crash_without_its_journals_or_its_wal() {
    let mut node = padded();
    assert!(node.db.cut_wal().unwrap());
    let (dir, [file, wal]) = (node.dir.path(), image(node.dir.path()));
    for numbers in [journals(dir), Vec::new()] {
        for wal in [wal.clone(), Vec::new()] {
            assert_opens(after_cut(dir, &numbers, &[file.clone(), wal]).unwrap().path());
        }
    }
}

#[test]
fn the_newest_journal_mends_old_bytes_that_a_power_cut_leaves_in_the_missing_pages_place() {
    let mut node = padded();
    node.db.limit_files(1);
    assert!(node.db.cut_wal().unwrap());
    let (dir, mut disk) = (node.dir.path(), image(node.dir.path()));
    disk[0].extend([7; 2048]);
    assert_opens(after_cut(dir, &[2], &disk).unwrap().path());
}

#[test]
fn a_padded_file_that_is_damaged_and_has_lost_its_wal_can_be_salvaged() {
    let node = padded();
    let [mut file, _] = image(node.dir.path());
    *file.last_mut().unwrap() ^= 1;
    let dir = after_cut(node.dir.path(), &[], &[file, Vec::new()]).unwrap();
    let path = dir.path().join("data.db");
    assert!(meshrow_store::repair(&path).is_err());
    assert_eq!(rows(&meshrow_store::open_to_salvage(&path).unwrap(), "t"), ["1 1"]);
}
