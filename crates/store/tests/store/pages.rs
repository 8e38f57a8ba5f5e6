//! The file as a run of pages: stills of it, and other files' pages put in its place.

use std::fs;

use fastrand::Rng;
use meshrow_store::Still;
use rusqlite::Connection;

use crate::node::{Node, fleet, rows, seeds};

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a, b); CREATE INDEX by_a ON t (a)";

/// Rewrites about 300 pages.
fn churn(node: &mut Node, rng: &mut Rng, time: u64) {
    let keys: Vec<_> = (0..100).map(|_| format!("({})", rng.u32(..3000))).collect();
    let values = "column1, random(), randomblob(abs(random() % 5000))";
    node.write(
        time,
        &[&format!("REPLACE INTO t SELECT {values} FROM (VALUES {})", keys.join(","))],
    );
}

fn pages(still: &Still) -> Vec<u8> {
    let mut pages = vec![1; still.bytes() as usize];
    for (index, part) in pages.chunks_mut(1 << 16).enumerate() {
        still.read((index as u64) << 16, part).unwrap();
    }
    pages
}

fn checked_rows(conn: &Connection) -> Vec<String> {
    assert_eq!(conn.query_row("PRAGMA integrity_check", [], |row| row.get(0)), Ok("ok".to_owned()));
    rows(conn, "t")
}

fn rows_in(pages: &[u8]) -> Vec<String> {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("copy.db"), pages).unwrap();
    checked_rows(&Connection::open(dir.path().join("copy.db")).unwrap())
}

fn still_of(node: &Node) -> std::sync::Arc<Still> {
    node.db.still(node.path().parent().unwrap()).unwrap()
}

#[test]
fn a_still_keeps_its_moment_while_the_file_is_rewritten_and_holds_no_read() {
    for seed in seeds(0..3) {
        let (rng, [mut node], mut time) = (&mut Rng::with_seed(seed), fleet(T), 0..);
        let mut stills = Vec::new();
        for _ in 0..4 {
            time.by_ref().take(rng.usize(1..40)).for_each(|time| churn(&mut node, rng, time + 1));
            let still = still_of(&node);
            stills.push((pages(&still), still, node.rows("t")));
        }
        std::thread::scope(|scope| {
            let (first, still, _) = &stills[3];
            let reader = scope.spawn(move || (0..50).all(|_| pages(still) == *first));
            time.take(60).for_each(|time| churn(&mut node, rng, time + 1));
            assert!(reader.join().unwrap());
        });
        for (first, still, expected) in &stills {
            assert!(pages(still) == *first && rows_in(first) == *expected);
        }
        assert_eq!(node.db.wal_held_for(), None);
    }
}

#[test]
fn a_still_outlasts_a_snapshot_that_shrinks_the_file_but_not_its_closing() {
    let (rng, [mut node, small]) = (&mut Rng::with_seed(0), fleet(T));
    (1..60).for_each(|time| churn(&mut node, rng, time));
    node.reopen();
    let (still, expected) = (still_of(&node), node.rows("t"));
    node.db.replace_with(&small.db).unwrap();
    let mut time = 100;
    while node.path().metadata().unwrap().len() >= still.bytes() {
        time += 1;
        node.write(time, &["REPLACE INTO t VALUES (1, random(), randomblob(100000))"]);
    }
    assert!(rows_in(&pages(&still)) == expected);
    node.reopen();
    assert!(still.read(0, &mut [0; 2048]).is_err());
}
