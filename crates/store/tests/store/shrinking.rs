//! What is known of a page must not outlive a shrinking that takes the page away.

use fastrand::Rng;
use meshrow_store::Database;
use rusqlite::{Connection, OpenFlags};

use crate::node::{Node, fleet, seeds};
use crate::power::{Image, after_cut, contents, image, journals, write_back};

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a, b)";
const FILL: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)
    INSERT INTO t SELECT i, 2, printf('%.400c', 'x') FROM n LIMIT 4000";

fn checkpoint(node: &mut Node) {
    assert!(node.db.cut_wal().unwrap());
}

/// Starts a node on `node`'s journals, and on its other files as `lose` leaves them.
fn restart(node: &Node, lose: impl FnOnce(&mut Image)) -> Node {
    let (from, mut disk) = (node.dir.path(), image(node.dir.path()));
    lose(&mut disk);
    let dir = after_cut(from, &journals(from), &disk).unwrap();
    let mut db = Database::open(&dir.path().join("data.db")).unwrap();
    db.admit_readers().unwrap();
    Node { db, origin: node.origin, dir }
}

/// A node whose journal has patches for pages that its file has lost, and that file as last synced.
fn shrunk() -> (Node, Vec<u8>) {
    let [mut node, small] = fleet(T);
    node.write(1, &[FILL]);
    node.reopen();
    let [synced, _] = image(node.dir.path());
    node.write(2, &["UPDATE t SET a = 3"]);
    checkpoint(&mut node);
    node.db.replace_with(&small.db).unwrap();
    checkpoint(&mut node);
    assert!(image(node.dir.path())[0].len() < synced.len() / 10);
    (node, synced)
}

#[test]
fn a_file_that_kept_its_old_end_through_one_power_cut_is_mended_after_a_second() {
    let (node, synced) = shrunk();
    let mut node = restart(&node, |[file, _]| file.clone_from(&synced));
    node.write(1, &[FILL]);
    checkpoint(&mut node);
    node.write(3, &["UPDATE t SET b = printf('%.399c', 'x') || 'y'"]);
    checkpoint(&mut node);
    let again = restart(&node, |[file, _]| *file = synced);
    assert_eq!(contents(again.db.connection()), contents(node.db.connection()));
}

#[test]
fn a_hole_where_a_file_once_had_a_page_is_no_damage() {
    let [mut node, small] = fleet(T);
    node.write(1, &[FILL]);
    checkpoint(&mut node);
    // After a kill, the node writes the journals' pages again before it stops.
    let mut node = restart(&node, |_| ());
    node.db.replace_with(&small.db).unwrap();
    checkpoint(&mut node);

    // A checkpoint that stops at this read skips the pages that have changed since.
    node.write(2, &[FILL]);
    let reader =
        Connection::open_with_flags(node.path(), OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    reader.execute_batch("BEGIN; PRAGMA schema_version").unwrap();
    node.write(3, &["UPDATE t SET a = 3 WHERE k < 2000"]);
    assert!(!node.db.cut_wal().unwrap());
    drop(reader);
    node.db.close().unwrap();
}

/// Another program's read, with the contents that it must go on seeing.
fn open_read(node: &Node) -> (Connection, String) {
    let conn = Connection::open_with_flags(node.path(), OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    conn.execute_batch("BEGIN; PRAGMA schema_version").unwrap();
    (conn, contents(node.db.connection()))
}

#[test]
fn a_file_shrinks_under_reads_as_soon_as_none_is_from_when_it_was_longer() {
    let [mut node, small] = fleet(T);
    node.write(1, &[FILL]);
    checkpoint(&mut node);
    let length = |node: &Node| node.path().metadata().unwrap().len();
    let (older, long) = (open_read(&node), length(&node));
    node.db.replace_with(&small.db).unwrap();
    let newer = open_read(&node);
    node.write(2, &["INSERT INTO t VALUES (1, 2, 3)"]);
    assert!(!node.db.cut_wal().unwrap());
    assert_eq!((length(&node), &contents(&older.0)), (long, &older.1));
    drop(older);
    assert!(!node.db.cut_wal().unwrap());
    assert!(length(&node) < long / 10, "it has not shrunk");
    assert_eq!(contents(&newer.0), newer.1);
}

#[test]
fn overlapping_reads_and_power_cuts_lose_nothing_while_a_file_grows_and_shrinks() {
    for seed in seeds(0..3) {
        let (rng, [mut node, small]) = (&mut Rng::with_seed(seed), fleet(T));
        node.db.sync_commits(true).unwrap();
        let (mut disk, oldest) = (image(node.dir.path()), journals(node.dir.path()));
        let mut reads = [open_read(&node), open_read(&node)];
        for time in 1..60 {
            step(&mut node, &small, &mut None, rng, time);
            if rng.u8(..4) > 0 {
                reads.swap(0, 1);
                let (conn, expected) = std::mem::replace(&mut reads[0], open_read(&node));
                assert_eq!(contents(&conn), expected, "seed {seed}, step {time}");
            }
            let cache = image(node.dir.path());
            write_back(rng, &mut disk, &cache);
            disk[0].truncate(cache[0].len());
            if time % 6 == 0 && journals(node.dir.path()) == oldest {
                let again = restart(&node, |files| files.clone_from(&disk));
                let expected = contents(node.db.connection());
                assert_eq!(contents(again.db.connection()), expected, "seed {seed}, step {time}");
            }
        }
    }
}

/// Grows, changes, shrinks or checkpoints the file, or begins or ends another program's read.
fn step(node: &mut Node, small: &Node, reader: &mut Option<Connection>, rng: &mut Rng, time: u64) {
    let (from, rows, len) = (rng.u32(..300), rng.u32(1..100), rng.u32(..1500));
    let fill = format!(
        "WITH RECURSIVE n(i) AS (SELECT {from} UNION ALL SELECT i + 1 FROM n)
         REPLACE INTO t SELECT i, {time}, printf('%.{len}c', 'x') FROM n LIMIT {rows}"
    );
    match rng.u8(..9) {
        0 | 1 => drop(node.write(time, &[&fill])),
        2 => {
            drop(node.write(time, &[&format!("UPDATE t SET a = {time} WHERE k % 9 = {from} % 9")]))
        }
        3 => drop(node.write(time, &[&format!("DELETE FROM t WHERE k > {from}")])),
        4 => node.db.replace_with(&small.db).unwrap(),
        5 if reader.take().is_none() => {
            let flags = OpenFlags::SQLITE_OPEN_READ_ONLY;
            let conn = reader.insert(Connection::open_with_flags(node.path(), flags).unwrap());
            conn.execute_batch("BEGIN; PRAGMA schema_version").unwrap();
        }
        6 => node.db.look_at_held_read().unwrap(),
        _ => drop(node.db.cut_wal().unwrap()),
    }
}

#[test]
fn a_fleet_of_one_loses_nothing_in_a_run_of_power_cuts_while_its_file_grows_and_shrinks() {
    for seed in seeds(0..3) {
        let (rng, [mut node, small]) = (&mut Rng::with_seed(seed), fleet(T));
        let (mut disk, mut time) = (image(node.dir.path()), 0);
        // With more cuts the journals would fill, and the file would be synced.
        for cut in 0..10 {
            node.db.guard_second_names().and_then(|()| node.db.sync_commits(true)).unwrap();
            let mut reader = None;
            for _ in 0..rng.u8(..12) {
                time += 1;
                step(&mut node, &small, &mut reader, rng, time);
                let cache = image(node.dir.path());
                write_back(rng, &mut disk, &cache);
                if rng.u8(..4) == 0 {
                    disk[0].truncate(cache[0].len());
                }
            }
            let (expected, oldest) = (contents(node.db.connection()), journals(node.dir.path())[0]);
            drop(reader);
            node = restart(&node, |files| files.clone_from(&disk));
            assert_eq!(contents(node.db.connection()), expected, "seed {seed}, cut {cut}");
            if journals(node.dir.path()) == [oldest] {
                disk = image(node.dir.path());
            }
        }
    }
}
