//! How the write-ahead log starts over while the file cannot be read without it.

use std::fs;
use std::path::Path;
use std::time::Duration;

use meshrow_store::{Database, Limits};
use rusqlite::{Connection, OpenFlags};

use crate::node::{Node, fleet, rows, seeds, statements};
use crate::power::{LOCKOUT, after_cut, image, journals};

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

/// Has more pages than the writer usually copies itself. Gives the WAL's length.
fn commit_many_pages(node: &mut Node, time: u64, takes: Duration) -> u64 {
    let (sql, stamp) =
        (statements(&["REPLACE INTO t VALUES (1, randomblob(3000000))"]), node.stamp(time));
    node.batch(|db| {
        std::thread::sleep(takes);
        db.run_local(&sql, stamp, &Limits::default()).unwrap();
    });
    // As the writer does between batches.
    node.db.tend().unwrap();
    node.db.usage().unwrap().wal
}

#[test]
fn a_wal_that_a_read_has_held_starts_over_between_long_commits() {
    let [mut node] = fleet(T);
    let (reader, mut times) = (begin_read(&node), 1..);
    while node.db.wal_held_for().is_none() {
        commit_many_pages(&mut node, times.next().unwrap(), Duration::ZERO);
        node.db.cut_wal().unwrap();
    }
    drop(reader);
    // Nothing shows the end of a pass but the next commit, so each takes longer than the last.
    let lengths = (0..20).zip(times).map(|(round, time)| {
        commit_many_pages(&mut node, time, Duration::from_millis(10 * round * round))
    });
    assert!(!lengths.is_sorted(), "it never started over");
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

/// A node whose index shows only the first frame.
fn parked() -> Node {
    let [mut node] = fleet(T);
    node.write(1, &["INSERT INTO t VALUES (1, 1)"]);
    let reader = begin_read(&node);
    assert!(!node.db.cut_wal().unwrap());
    drop(reader);
    node.db.look_at_held_read().unwrap();
    assert!(node.db.wal_held_for().is_none());
    node
}

/// The second opening checks the imprints that the first has made.
#[track_caller]
fn assert_opens(dir: &Path) {
    for _ in 0..2 {
        let db = Database::open(&dir.join("data.db")).unwrap();
        assert_eq!(rows(db.connection(), "t"), ["1 1"]);
    }
}

#[test]
fn a_file_that_is_closed_while_reads_are_parked_stands_alone() {
    let Node { db, dir, .. } = parked();
    db.close().unwrap();
    assert_eq!(check(&Connection::open(dir.path().join("data.db")).unwrap()).unwrap(), "ok");
    assert_opens(dir.path());
}

#[test]
fn a_file_whose_wal_has_started_over_opens_after_a_crash_without_its_journals_or_its_wal() {
    let mut node = parked();
    assert!(node.db.cut_wal().unwrap());
    let (dir, [file, wal]) = (node.dir.path(), image(node.dir.path()));
    for numbers in [journals(dir), Vec::new()] {
        for wal in [wal.clone(), Vec::new()] {
            assert_opens(after_cut(dir, &numbers, &[file.clone(), wal]).unwrap().path());
        }
    }
}

#[test]
fn a_file_opens_after_a_power_cut_that_leaves_any_part_of_the_wal_that_reads_were_parked_on() {
    let node = parked();
    let (dir, [file, wal]) = (node.dir.path(), image(node.dir.path()));
    for len in (0..wal.len()).step_by(2000).take(4).chain([wal.len()]) {
        let disk = [file.clone(), wal[..len].to_vec()];
        assert_opens(after_cut(dir, &journals(dir), &disk).unwrap().path());
    }
}

#[test]
fn a_connection_that_checkpoints_the_parked_frame_after_a_kill_reads_on_through_recovery() {
    let node = parked();
    let (dir, [file, mut wal]) = (node.dir.path(), image(node.dir.path()));
    // The headers and the page of the one frame that the index shows.
    wal.truncate(32 + 24 + 2048);
    let crash = after_cut(dir, &journals(dir), &[file, wal]).unwrap();
    // This stands for a connection from before the kill, which no lockout stops.
    fs::remove_dir(crash.path().join(LOCKOUT)).unwrap();
    let path = crash.path().join("data.db");
    let reader = Connection::open(&path).unwrap();
    reader.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    meshrow_store::repair(&path).unwrap();
    assert_eq!(rows(&reader, "t"), ["1 1"]);
    assert_opens(crash.path());
    assert_eq!(rows(&reader, "t"), ["1 1"]);
}

#[test]
fn a_commit_that_follows_parked_reads_in_the_old_wal_can_be_recovered_from_it() {
    let [mut node] = fleet(T);
    node.write(1, &["INSERT INTO t VALUES (1, randomblob(9000))"]);
    let _old = begin_read(&node);
    assert!(!node.db.cut_wal().unwrap());
    node.write(2, &["UPDATE t SET a = 1"]);
    let dir = node.dir.path();
    assert_opens(after_cut(dir, &[], &image(dir)).unwrap().path());
}

#[test]
fn reads_keep_their_rows_through_any_order_of_writes_and_tries() {
    for seed in seeds(0..4) {
        let (mut rng, [mut node]) = (fastrand::Rng::with_seed(seed), fleet(T));
        let mut reads = Vec::new();
        for time in 1..200 {
            let (key, len) = (rng.u8(..9), rng.u32(1..3000));
            let write = format!("REPLACE INTO t VALUES ({key}, hex(randomblob({len})))");
            match rng.u8(..9) {
                0 | 1 => drop(node.write(time, &[&write])),
                2 | 3 => reads.push((begin_read(&node), rows(node.db.connection(), "t"))),
                4..7 if !reads.is_empty() => {
                    let (read, expected) = reads.swap_remove(rng.usize(..reads.len()));
                    assert_eq!(check(&read).unwrap(), "ok", "seed {seed}");
                    assert_eq!(rows(&read, "t"), expected, "seed {seed}");
                }
                _ => assert!(node.db.cut_wal().unwrap() || !reads.is_empty(), "seed {seed}"),
            }
        }
    }
}

#[test]
fn a_file_opens_without_a_last_page_of_zeros() {
    let mut node = parked();
    node.batch(|db| db.put_meta("zeros", &[0; 90_000])).unwrap();
    assert!(node.db.cut_wal().unwrap());
    let (dir, [mut file, wal]) = (node.dir.path(), image(node.dir.path()));
    assert_eq!(file.split_off(file.len() - 2048), [0; 2048]);
    for wal in [wal, Vec::new()] {
        assert_opens(after_cut(dir, &[], &[file.clone(), wal]).unwrap().path());
    }
}

#[test]
fn a_file_that_is_damaged_and_has_lost_its_wal_can_be_salvaged() {
    let node = parked();
    let [mut file, _] = image(node.dir.path());
    *file.last_mut().unwrap() ^= 1;
    let dir = after_cut(node.dir.path(), &[], &[file, Vec::new()]).unwrap();
    let path = dir.path().join("data.db");
    assert!(meshrow_store::repair(&path).is_err());
    assert_eq!(rows(&meshrow_store::open_to_salvage(&path).unwrap(), "t"), ["1 1"]);
}
