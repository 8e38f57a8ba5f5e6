//! Batches that have ended and do not show yet, and threads that read the pages which do.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread;

use fastrand::Rng;
use meshrow_pages::{Editor, Found, Table, ValueRef};
use meshrow_store::{Ended, Limits};
use rusqlite::{Connection, OpenFlags};

use crate::node::{Node, fleet, seeds, statements, unguarded_fleet};
use crate::power::{T, after_cut, churn, contents, image, journals, reopen, write_back};

/// Changes about a hundred pages in a batch that does not show.
fn end_batch(node: &mut Node, rng: &mut Rng, time: u64) -> Ended {
    let keys = Vec::from_iter((0..40).map(|_| format!("({})", rng.u32(..3000)))).join(",");
    let insert = format!(
        "REPLACE INTO t SELECT column1, random(), randomblob(abs(random() % 3000)) FROM (VALUES {keys})"
    );
    let (stamp, limits) = (node.stamp(time), Limits::default());
    node.db.begin().unwrap();
    node.db.run_local(&statements(&[&insert]), stamp, &limits).unwrap();
    // This one rolls the whole batch back, which is then done again over those that wait.
    let failing = statements(&["INSERT OR ROLLBACK INTO t SELECT k, 0, 0 FROM t"]);
    assert!(rng.bool() || node.db.run_local(&failing, stamp, &limits).is_err());
    node.db.end().unwrap()
}

#[test]
fn neither_a_reader_nor_a_crash_nor_a_power_cut_finds_a_batch_before_it_is_shown() {
    for seed in seeds(0..2) {
        let (rng, [mut node]) = (&mut Rng::with_seed(seed), fleet(T));
        let dir = &node.path().with_file_name("");
        (1..20).for_each(|time| churn(&mut node, rng, time));
        node.reopen();
        node.db.admit_readers().and_then(|()| node.db.make_durable()).unwrap();
        let reader = Connection::open_with_flags(node.path(), OpenFlags::SQLITE_OPEN_READ_ONLY);
        let (reader, mut history) = (reader.unwrap(), vec![contents(node.db.connection())]);
        let (mut waiting, mut shown) = (VecDeque::<Ended>::new(), 0);
        // Reading the files in this process would drop its locks.
        let copy = || {
            let to = tempfile::tempdir().unwrap();
            let files = crate::power::UNSYNCED.map(|name| dir.join(name));
            assert!(
                std::process::Command::new("cp")
                    .args(files)
                    .arg(to.path())
                    .status()
                    .unwrap()
                    .success()
            );
            image(to.path())
        };
        let mut disk = copy();
        for time in 20..45 {
            waiting.push_back(end_batch(&mut node, rng, time));
            history.push(contents(node.db.connection()));
            for ended in waiting.drain(..rng.usize(..=waiting.len())) {
                ended.show().unwrap();
                shown += 1;
            }
            assert_eq!(contents(&reader), history[shown]);
            let (numbers, cache) = (journals(dir), copy());
            let crash = after_cut(dir, &numbers, &cache).unwrap();
            assert_eq!(reopen(crash.path(), rng, &history), shown);
            write_back(rng, &mut disk, &cache);
            assert!(
                reopen(after_cut(dir, &numbers, &disk).unwrap().path(), rng, &history) <= shown
            );
        }
    }
}

#[test]
fn no_frame_of_a_batch_that_waits_passes_for_the_page_that_an_earlier_wal_had_there() {
    let (rng, [mut node]) = (&mut Rng::with_seed(0), fleet(T));
    assert!(node.db.cut_wal().unwrap());
    churn(&mut node, rng, 1);
    let expected = contents(node.db.connection());
    assert!(node.db.cut_wal().unwrap());
    let small = |value: u8| {
        node.db.begin().and_then(|()| node.db.put_meta("small", &[value])).unwrap();
        node.db.end().unwrap()
    };
    let waiting = Vec::from_iter((0..20).map(small));
    assert_eq!(contents(node.db.connection()), expected);
    waiting.into_iter().for_each(|it| it.show().unwrap());
}

#[test]
fn a_batch_that_is_dropped_takes_all_later_ones_with_it() {
    let (rng, [mut node]) = (&mut Rng::with_seed(0), fleet(T));
    let first = end_batch(&mut node, rng, 1);
    let kept = contents(node.db.connection());
    let [second, third] = [2, 3].map(|time| end_batch(&mut node, rng, time));
    node.db.begin().and_then(|()| node.db.put_meta("open", b"1")).unwrap();
    first.show().unwrap();
    drop(second);
    assert!(third.show().is_err() && node.db.commit().is_err());
    assert!(node.db.rollback().and_then(|()| node.db.begin()).is_err());
    node.reopen();
    assert_eq!((contents(node.db.connection()), node.db.meta("open").unwrap()), (kept, None));
}

#[test]
fn readers_see_whole_commits_while_another_thread_shows_them_and_the_wal_starts_over() {
    const ROWS: i64 = 400;
    const DDL: &str = "CREATE TABLE t (k INTEGER PRIMARY KEY, n, pad)";
    for [mut node] in [fleet(DDL), unguarded_fleet(DDL)] {
        let fill = format!(
            "WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROWS})
             INSERT INTO t SELECT i, 0, zeroblob(400) FROM n"
        );
        node.write(1, &[&fill]);
        node.db.limit_files(2 << 20);
        let (path, table) = (node.path(), Table::load(node.db.connection(), "t").unwrap());
        let (mut pages, is_done) = (node.db.shown_pages().unwrap(), &AtomicBool::new(false));
        let (reads, mut restarts) = (&AtomicU32::new(0), 0);
        thread::scope(|scope| {
            let (ended, to_show) = mpsc::sync_channel::<Ended>(2);
            scope.spawn(move || {
                to_show.into_iter().for_each(|it| it.show().unwrap());
                is_done.store(true, SeqCst);
            });
            scope.spawn(move || {
                let conn = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY);
                let (conn, mut last) = (conn.unwrap(), 0);
                while !is_done.load(SeqCst) {
                    let sql = "SELECT min(n), max(n) FROM t";
                    let (least, most): (i64, i64) =
                        conn.query_row(sql, [], |it| it.try_into()).unwrap();
                    assert!(least == most && std::mem::replace(&mut last, most) <= most);
                }
            });
            scope.spawn(move || {
                let (mut editor, mut last) = (Editor::default(), (0, 0));
                while !is_done.load(SeqCst) {
                    let mut pages = pages.latest().unwrap();
                    let commit = pages.number();
                    let mut get =
                        |key| match editor.get(&mut pages, &table, [ValueRef::Integer(key)]) {
                            Ok(Found::Row(row)) => row.get(1)?.as_i64().ok(),
                            Err(meshrow_pages::Error::Io(it))
                                if it.kind() == ErrorKind::Interrupted =>
                            {
                                None
                            }
                            _ => panic!("row {key} is gone"),
                        };
                    let found = Vec::from_iter((1..=ROWS).map_while(&mut get));
                    assert!(found.iter().all(|it| *it == found[0]), "{found:?}");
                    if found.len() == ROWS as usize {
                        assert!(last.1 <= found[0] && (last.0 != commit || last.1 == found[0]));
                        last = (commit, found[0]);
                        reads.fetch_add(1, SeqCst);
                    }
                }
            });
            let (update, mut time) = (statements(&["UPDATE t SET n = n + 1"]), 1);
            while restarts < 4 || reads.load(SeqCst) < 50 {
                time += 1;
                let (stamp, before) = (node.stamp(time), node.db.usage().unwrap().wal);
                node.db.begin().unwrap();
                restarts += u32::from(node.db.usage().unwrap().wal < before);
                node.db.run_local(&update, stamp, &Limits::default()).unwrap();
                ended.send(node.db.end().unwrap()).unwrap();
            }
        });
    }
}

#[test]
fn reads_that_come_and_go_beside_checkpoints_keep_their_commits() {
    for seed in seeds(0..2) {
        let [mut node] = if seed % 4 == 1 { unguarded_fleet(T) } else { fleet(T) };
        let (rng, path) = (&mut Rng::with_seed(seed), node.path());
        let file = || path.metadata().unwrap().len();
        let mut reads = VecDeque::new();
        let (mut time, mut grown, mut len) = (0, 0, file());
        while grown < 4 {
            time += 1;
            let insert = format!(
                "WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300)
                 REPLACE INTO t SELECT abs(random() % {}), random(), randomblob(900) FROM n",
                300 * time
            );
            if rng.u8(..3) == 0 {
                let read = begin_read(&path);
                reads.push_back((read, contents(node.db.connection()), time + rng.u64(1..12)));
            }
            node.write(time, &[&insert]);
            match rng.u8(..40) {
                0 => _ = node.db.cut_wal().unwrap(),
                1..4 => node.db.look_at_held_read().unwrap(),
                _ => {}
            }
            while let Some((read, shown, _)) = reads.pop_front_if(|it| it.2 <= time) {
                assert_eq!(contents(&read), shown);
            }
            grown += u32::from(std::mem::replace(&mut len, file()) < len);
        }
    }
}

/// A table of more pages than a pass waits for, all of which the file has.
fn large_table() -> Node {
    let [mut node] = fleet(T);
    let fill = "WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 7000)
                INSERT INTO t SELECT i, 0, randomblob(1900) FROM n";
    node.write(1, &[fill]);
    assert!(node.db.cut_wal().unwrap());
    node
}

fn begin_read(path: &Path) -> Connection {
    let read = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    read.execute_batch("BEGIN; PRAGMA schema_version").map(|()| read).unwrap()
}

#[test]
fn no_pass_changes_what_an_open_read_sees() {
    let mut node = large_table();
    // This leaves a log of which the journal has nothing yet.
    node.write(2, &["UPDATE t SET b = randomblob(1900)"]);
    node.db.limit_files(1 << 20);
    while node.db.usage().unwrap().wal > 1 << 20 {
        node.batch(|_| ());
    }
    let (read, expected) = (begin_read(&node.path()), contents(node.db.connection()));
    node.write(3, &["UPDATE t SET b = randomblob(1900)"]);
    while node.db.wal_held_for().is_none() {
        node.batch(|_| ());
    }
    assert_eq!(contents(&read), expected);
}

#[test]
fn a_pass_copies_all_pages_of_a_record_that_a_held_checkpoint_has_gone_past() {
    let mut node = large_table();
    let path = node.path();
    let read = || begin_read(&path);
    node.write(2, &["UPDATE t SET b = randomblob(1900) WHERE k = 1"]);
    let older = read();
    node.write(3, &["UPDATE t SET b = randomblob(1900) WHERE k = 3500"]);
    assert!(!node.db.cut_wal().unwrap());
    // This lets the next checkpoint copy that row, and so stop just where the next record begins.
    let newer = read();
    drop(older);
    node.write(4, &["UPDATE t SET b = randomblob(1900) WHERE k NOT BETWEEN 3490 AND 3510"]);
    assert!(!node.db.cut_wal().unwrap());
    let expected = contents(node.db.connection());
    drop(newer);
    while node.db.wal_held_for().is_some() {
        node.db.look_at_held_read().unwrap();
    }
    node.batch(|_| ());
    assert_eq!(contents(&read()), expected);
}

#[test]
fn shown_pages_end_with_their_file() {
    let [mut node] = fleet(T);
    let (mut pages, next) = (node.db.shown_pages().unwrap(), node.db.next_commit());
    node.write(1, &["INSERT INTO t VALUES (1, 1, 1)"]);
    let mut shown = pages.latest().unwrap();
    assert_eq!(shown.number(), next);
    node.reopen();
    assert!(meshrow_pages::Pages::read(&mut shown, 2).is_err() && pages.latest().is_none());
}
