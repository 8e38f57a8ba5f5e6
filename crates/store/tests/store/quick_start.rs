//! Opening a file without reading the pages that no journal names.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use meshrow_store::{Database, Error, PageScan, open_to_read};
use rusqlite::Connection;
use tempfile::TempDir;

use crate::node::{Node, fleet, seeds};
use crate::power::{T, after_cut, churn, contents, cut_the_power_and, image, journals};

const SAVED: &str = "data.db-checksums";
const STILL: &str = "SELECT max(v) FROM still";

fn add_rows_that_never_change(node: &mut Node) {
    node.migrate("CREATE TABLE still (k PRIMARY KEY, v)");
    let rows = "INSERT INTO still SELECT key, 'sound ' || hex(zeroblob(300)) FROM json_each('[0,0,0,0,0,0,0,0,0]')";
    node.write(1, &[rows]);
}

fn open_quickly(dir: &Path) -> meshrow_store::Result<Database> {
    Database::open_with(&dir.join("data.db"), PageScan::Recent)
}

fn verify(db: &mut Database, dir: &Path) -> meshrow_store::Result<()> {
    db.still(dir)?.finish()?.verify(|| true)
}

/// What a crash of a node that was stopped and started would leave.
fn crashed() -> TempDir {
    let [mut node] = fleet(T);
    add_rows_that_never_change(&mut node);
    node.reopen();
    churn(&mut node, &mut fastrand::Rng::with_seed(1), 2);
    let dir = node.dir.path();
    let copy = after_cut(dir, &journals(dir), &image(dir)).unwrap();
    fs::copy(dir.join(SAVED), copy.path().join(SAVED)).unwrap();
    copy
}

fn stock_read(dir: &Path) -> rusqlite::Result<String> {
    Connection::open(dir.join("data.db"))?.query_row(STILL, [], |row| row.get(0))
}

#[test]
fn after_a_power_cut_it_comes_to_the_commit_that_a_whole_scan_does() {
    let mut quick = 0;
    for seed in seeds(0..2) {
        let work = |node: &mut Node, rng: &mut fastrand::Rng, history: &mut Vec<String>| {
            if history.len() == 1 {
                add_rows_that_never_change(node);
            }
            churn(node, rng, history.len() as u64 + 1);
        };
        cut_the_power_and(seed, work, |from, cut, _, history| {
            let twin = after_cut(cut, &journals(cut), &image(cut)).unwrap();
            fs::copy(from.join(SAVED), cut.join(SAVED)).unwrap();
            let mut db = open_quickly(cut).unwrap();
            quick += u32::from(db.is_unchecked());
            verify(&mut db, cut).unwrap();
            let shown = contents(db.connection());
            let whole = Database::open(&twin.path().join("data.db")).unwrap();
            assert_eq!(shown, contents(whole.connection()));
            history.iter().rposition(|contents| *contents == shown).unwrap()
        });
    }
    assert!(quick >= 10, "only {quick} starts left pages unread");
}

#[test]
fn a_damaged_page_that_was_left_unread_is_shown_to_nobody() {
    let dir = crashed();
    let (dir, path) = (dir.path(), dir.path().join("data.db"));
    let (bytes, file) =
        (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    for (at, _) in bytes.windows(5).enumerate().filter(|(_, found)| found == b"sound") {
        file.write_all_at(b"w", at as u64).unwrap();
    }
    drop(file);
    let mut db = open_quickly(dir).unwrap();
    db.admit_readers().unwrap();
    assert!(db.is_unchecked() && stock_read(dir).is_err());
    assert!(matches!(verify(&mut db, dir), Err(Error::Damaged(_))));
    assert!(matches!(db.close(), Err(Error::Damaged(_))) && !journals(dir).is_empty());
    assert!(stock_read(dir).is_err());
    let db = open_quickly(dir).unwrap();
    assert!(db.is_unchecked() && stock_read(dir).is_err());
    assert!(open_to_read(&path).unwrap().query_row(STILL, [], |_| Ok(())).is_err());
}

#[test]
fn other_programs_are_let_in_once_the_rest_is_checked() {
    let dir = crashed();
    let mut db = open_quickly(dir.path()).unwrap();
    db.admit_readers().unwrap();
    assert!(stock_read(dir.path()).is_err());
    db.note_checked().unwrap();
    assert!(stock_read(dir.path()).unwrap().starts_with("sound"));
    db.close().unwrap();
    assert!(stock_read(dir.path()).unwrap().starts_with("sound"));
}

#[test]
fn saved_checksums_that_are_wrong_or_missing_cost_only_a_whole_scan() {
    for spoil in [|it: &mut Vec<u8>| it.fill(7), Vec::clear] {
        let dir = crashed();
        let mut saved = fs::read(dir.path().join(SAVED)).unwrap();
        spoil(&mut saved);
        fs::write(dir.path().join(SAVED), saved).unwrap();
        let mut db = open_quickly(dir.path()).unwrap();
        assert!(!db.is_unchecked());
        verify(&mut db, dir.path()).unwrap();
    }
}

#[test]
fn lookups_in_a_cold_file_read_only_their_own_pages_from_the_disk() {
    let [mut node] = fleet(T);
    let keys = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 40000)";
    node.write(1, &[&format!("{keys} INSERT INTO t SELECT i, 0, zeroblob(300) FROM n")]);
    let (path, Node { db, dir, .. }) = (node.path(), node);
    db.close().unwrap();
    let file = fs::File::open(&path).unwrap();
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let read_bytes = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|it| it.strip_prefix("read_bytes: ")?.parse::<u64>().ok()).unwrap()
    };
    let (before, _db) = (read_bytes(), open_quickly(dir.path()).unwrap());
    let conn = open_to_read(&path).unwrap();
    for key in (1..40_000).step_by(1000) {
        conn.query_row("SELECT b FROM t WHERE k = ?", [key], |_| Ok(())).unwrap();
    }
    let read = read_bytes() - before;
    assert!(read < 4 << 20, "40 lookups read {read} bytes");
}

#[test]
fn a_stop_just_after_a_checkpoint_leaves_the_next_start_quick() {
    let [mut node] = fleet(T);
    add_rows_that_never_change(&mut node);
    assert!(node.db.cut_wal().unwrap());
    node.db.close().unwrap();
    let mut db = open_quickly(node.dir.path()).unwrap();
    assert!(db.is_unchecked());
    verify(&mut db, node.dir.path()).unwrap();
}
