//! The file as a run of pages: stills of it, and other files' pages put in its place.

use std::fs;
use std::process::Command;

use fastrand::Rng;
use meshrow_store::{Database, Exposure, PageSnapshot};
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

fn pages(still: &PageSnapshot) -> Vec<u8> {
    let mut pages = vec![1; still.bytes() as usize];
    for (index, part) in pages.chunks_mut(1 << 16).enumerate() {
        still.read((index as u64) << 16, part).unwrap();
    }
    pages
}

pub fn checked_rows(conn: &Connection) -> Vec<String> {
    assert_eq!(conn.query_row("PRAGMA integrity_check", [], |row| row.get(0)), Ok("ok".to_owned()));
    rows(conn, "t")
}

fn rows_in(pages: &[u8]) -> Vec<String> {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("copy.db"), pages).unwrap();
    checked_rows(&Connection::open(dir.path().join("copy.db")).unwrap())
}

fn still_of(node: &mut Node) -> std::sync::Arc<PageSnapshot> {
    node.still().and_then(Exposure::finish).unwrap()
}

#[test]
fn a_still_keeps_its_moment_while_the_file_is_rewritten_and_holds_no_read() {
    for seed in seeds(0..3) {
        let (rng, [mut node], mut time) = (&mut Rng::with_seed(seed), fleet(T), 0..);
        let mut stills = Vec::new();
        for _ in 0..4 {
            time.by_ref().take(rng.usize(1..40)).for_each(|time| churn(&mut node, rng, time + 1));
            let exposure = node.still().unwrap();
            let expected = node.rows("t");
            time.by_ref().take(rng.usize(..30)).for_each(|time| churn(&mut node, rng, time + 1));
            let still = exposure.finish().unwrap();
            stills.push((pages(&still), still, expected));
        }
        std::thread::scope(|scope| {
            let (first, still, _) = &stills[3];
            let reader = scope.spawn(move || (0..50).all(|_| pages(still) == *first));
            time.by_ref().take(60).for_each(|time| churn(&mut node, rng, time + 1));
            assert!(reader.join().unwrap());
        });
        for (first, still, expected) in &stills {
            assert!(pages(still) == *first && rows_in(first) == *expected);
        }
        let is_free = |time| {
            churn(&mut node, rng, time + 1);
            node.db.wal_held_for().is_none()
        };
        assert!(time.take(1000).any(is_free), "the WAL never started over");
    }
}

#[test]
fn a_still_has_zeros_for_the_pages_that_are_free() {
    let (rng, [mut node]) = (&mut Rng::with_seed(0), fleet(T));
    (1..30).for_each(|time| churn(&mut node, rng, time));
    node.write(30, &["DELETE FROM t WHERE k > 300"]);
    let pages = pages(&still_of(&mut node));
    assert!(pages.iter().filter(|byte| **byte == 0).count() > pages.len() * 3 / 4);
    assert!(rows_in(&pages) == node.rows("t"));
}

#[test]
fn a_still_outlasts_a_snapshot_that_shrinks_the_file_but_not_its_closing() {
    let (rng, [mut node, small]) = (&mut Rng::with_seed(0), fleet(T));
    (1..60).for_each(|time| churn(&mut node, rng, time));
    node.reopen();
    let (still, expected) = (still_of(&mut node), node.rows("t"));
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

/// An empty store, a program that has its file open, and the pages of a full one.
fn before_direct_install(rng: &mut Rng) -> (Node, Connection, Node, Vec<u8>) {
    let ([empty], [mut donor]) = (fleet("CREATE TABLE t (other PRIMARY KEY)"), fleet(T));
    (1..30).for_each(|time| churn(&mut donor, rng, time));
    let (program, image) = (Connection::open(empty.path()).unwrap(), pages(&still_of(&mut donor)));
    assert!(checked_rows(&program).is_empty());
    (empty, program, donor, image)
}

/// The rows that a copy of the node's files has when it is opened, as after a crash.
pub fn rows_after_crash(node: &Node) -> Vec<String> {
    let (dir, from) = (tempfile::tempdir().unwrap(), node.path().with_file_name("."));
    // Another process, since closing the file in this one would drop SQLite's locks.
    let copied = std::process::Command::new("cp").arg("-R").arg(from).arg(dir.path()).status();
    assert!(copied.unwrap().success());
    checked_rows(Database::open(&dir.path().join("data.db")).unwrap().connection())
}

#[test]
fn a_direct_install_shows_to_readers_and_after_a_crash_only_once_it_is_committed() {
    let rng = &mut Rng::with_seed(1);
    let (mut node, program, donor, image) = before_direct_install(rng);
    let mut direct_install = node.db.begin_direct_install().unwrap();
    for part in image.chunks(1_000_001) {
        direct_install.push(part).unwrap();
        program.execute_batch("PRAGMA wal_checkpoint(PASSIVE)").unwrap();
        assert!(checked_rows(&program).is_empty());
    }
    assert!(rows_after_crash(&node).is_empty());

    let earlier = Connection::open(node.path()).unwrap();
    earlier.execute_batch("BEGIN; SELECT * FROM t").unwrap();
    node.db.check_direct_install(&direct_install).unwrap();
    node.db.commit_direct_install(direct_install).unwrap();
    assert!(checked_rows(&earlier).is_empty());
    drop(earlier);
    let expected = donor.rows("t");
    assert!(checked_rows(&program) == expected && rows_after_crash(&node) == expected);

    (100..160).for_each(|time| churn(&mut node, rng, time));
    let expected = node.rows("t");
    node.reopen();
    assert!(checked_rows(&program) == expected && node.rows("t") == expected);
}

#[test]
fn a_direct_install_is_refused_after_a_write_or_for_another_format_and_gives_its_room_back() {
    let (mut node, program, _donor, mut image) = before_direct_install(&mut Rng::with_seed(2));
    let mut refusal = |image: &[u8], write: &[&str]| {
        let mut direct_install = node.db.begin_direct_install().unwrap();
        direct_install.push(image).unwrap();
        write.iter().for_each(|sql| drop(node.write(1, &[sql])));
        node.db.check_direct_install(&direct_install).unwrap_err().to_string()
    };
    assert!(refusal(&image, &["INSERT INTO t VALUES (1)"]).contains("was written to"));
    image[63] += 1;
    assert!(refusal(&image, &[]).contains("another format"));
    assert_eq!(checked_rows(&program).len(), 1);
    assert!(node.path().metadata().unwrap().len() < image.len() as u64 / 10);
}

#[test]
fn another_files_pages_show_at_once_to_a_reader_that_never_waits() {
    let (rng, [mut node, mut donor]) = (&mut Rng::with_seed(3), fleet(T));
    (1..10).for_each(|time| churn(&mut node, rng, time));
    let program = Connection::open(node.path()).unwrap();
    program.busy_timeout(std::time::Duration::ZERO).unwrap();
    // The file grows by many regions of the WAL's index, gets free pages, and then hardly changes.
    let fill = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)
        INSERT INTO t SELECT -i, i, randomblob(5000) FROM n LIMIT 6000";
    for (time, sql) in
        (100..).zip([fill, "DELETE FROM t WHERE k < -2000", "UPDATE t SET a = 0 WHERE k = -1"])
    {
        donor.write(time, &[sql]);
        let (dir, image) = (tempfile::tempdir().unwrap(), pages(&still_of(&mut donor)));
        fs::write(dir.path().join("staged.db"), image).unwrap();
        let staged = Database::open_scratch(&dir.path().join("staged.db")).unwrap();
        program.execute_batch("BEGIN").unwrap();
        let (before, expected) = (checked_rows(&program), donor.rows("t"));
        node.db.replace_with(&staged).unwrap();
        assert!(checked_rows(&program) == before);
        program.execute_batch("COMMIT").unwrap();
        assert!(checked_rows(&program) == expected && node.rows("t") == expected);
        assert!(rows_after_crash(&node) == expected);
    }
    (200..240).for_each(|time| churn(&mut node, rng, time));
    assert!(checked_rows(&program) == node.rows("t"));
}

#[test]
fn stills_of_an_idle_file_do_not_grow_its_wal_for_ever() {
    let [mut node] = fleet(T);
    for time in 1..1000 {
        if node.db.usage().unwrap().wal > 5800 * 2072 {
            break;
        }
        node.write(time, &["REPLACE INTO t VALUES (1, 1, randomblob(100000))"]);
    }
    let before = node.db.usage().unwrap().wal;
    let starts_over = (0..5000).any(|_| {
        drop(still_of(&mut node));
        node.db.usage().unwrap().wal < before
    });
    assert!(starts_over);
}

#[test]
#[ignore = "mounts a small disk"]
fn a_still_that_is_slow_to_finish_leaves_the_checkpoint_its_room() {
    const ON_SMALL_DISK: &str = "MESHROW_TEST_ON_SMALL_DISK";
    if std::env::var_os(ON_SMALL_DISK).is_none() {
        let (dir, mut again) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
        let script = r#"mount -t tmpfs -o size=105m none "$TMPDIR" && exec "$@""#;
        again.args(["--map-root-user", "--mount", "sh", "-c", script, "sh"]);
        again.arg(std::env::current_exe().unwrap()).args(["--ignored", "--exact"]);
        again.args(std::thread::current().name()).env("TMPDIR", dir.path()).env(ON_SMALL_DISK, "1");
        return assert!(again.status().unwrap().success());
    }
    let [mut node] = fleet(T);
    // The log, the file and the journal each take 30 MB.
    let keys = "WITH n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 30)";
    node.write(1, &[&format!("{keys} INSERT INTO t SELECT i, randomblob(500000), 0 FROM n")]);
    let exposure = node.still().unwrap();
    node.db.cut_wal().unwrap();
    assert!(exposure.finish().is_err());
    node.write(2, &["DELETE FROM t WHERE k = 1"]);
}
