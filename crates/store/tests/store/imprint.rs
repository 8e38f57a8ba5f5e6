//! The file is taken only if it is exactly one commit, and a read gets only pages of its own commit.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

use fastrand::Rng;
use meshrow_store::{Database, Error, Readers};
use rusqlite::Connection;

use crate::node::{Node, fleet, seeds};
use crate::power::{PATCHES, T, UNSYNCED, after_cut, churn, contents, image, journals, write_back};

/// A node that has gone through several checkpoints since its file was synced. Also gives the
/// contents after each commit, and the files as they were synced.
fn busy(rng: &mut Rng) -> (Node, Vec<String>, [Vec<u8>; 2]) {
    let [mut node] = fleet(T);
    (1..30).for_each(|time| churn(&mut node, rng, time));
    node.reopen();
    let synced = image(node.dir.path());
    let mut history = vec![contents(node.db.connection())];
    // Small changes to few pages, which an earlier patch is likely to be able to undo.
    for time in 30..rng.u64(200..300) {
        node.write(time, &[&format!("UPDATE t SET a = {time} WHERE k % 9 = {}", time % 3)]);
        history.push(contents(node.db.connection()));
    }
    (node, history, synced)
}

fn flip(path: &Path, at: u64, rng: &mut Rng) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << rng.u8(..8)], at).unwrap();
}

/// Flips a bit or cuts the journal short, most often near its end.
fn damage_journal(dir: &Path, rng: &mut Rng) {
    let path = dir.join(PATCHES).join(journals(dir).pop().unwrap().to_string());
    let len = path.metadata().unwrap().len();
    let at = len - 1 - (rng.f64().powi(3) * len as f64) as u64;
    match rng.bool() {
        true => flip(&path, at, rng),
        false => File::options().write(true).open(path).unwrap().set_len(at).unwrap(),
    }
}

#[test]
fn a_damaged_journal_costs_nothing_after_a_crash_and_gives_no_mixture_after_a_power_cut() {
    for seed in seeds(0..2) {
        let rng = &mut Rng::with_seed(seed);
        let (node, history, synced) = busy(rng);
        let from = node.dir.path();
        // A checkpoint that is under way may not be caught halfway.
        let copy = || (image(from), after_cut(from, &journals(from), &image(from)).unwrap());
        let (cache, crashed) = std::iter::repeat_with(copy).find(|it| it.0 == image(from)).unwrap();
        for round in 0..20 {
            let (mut disk, is_cut) = (cache.clone(), round % 2 == 1);
            if is_cut {
                disk.clone_from(&synced);
                write_back(rng, &mut disk, &cache);
            }
            let dir = after_cut(crashed.path(), &journals(crashed.path()), &disk).unwrap();
            damage_journal(dir.path(), rng);
            match Database::open(&dir.path().join(UNSYNCED[0])) {
                Ok(db) if is_cut => assert!(history.contains(&contents(db.connection()))),
                Err(Error::Damaged(_)) if is_cut => {}
                db => assert_eq!(Some(&contents(db.unwrap().connection())), history.last()),
            }
        }
    }
}

#[test]
fn a_closed_file_with_a_flipped_bit_an_old_page_or_no_end_is_damaged() {
    let rng = &mut Rng::with_seed(0);
    let (node, _, [old, _]) = busy(rng);
    let path = node.path();
    node.db.close().unwrap();
    let sound = fs::read(&path).unwrap();
    let changed = sound.chunks(2048).zip(old.chunks(2048)).rposition(|(new, old)| new != old);
    let stale = changed.unwrap() * 2048..changed.unwrap() * 2048 + 2048;
    for round in 0..60 {
        let mut bytes = sound.clone();
        match round {
            0 => bytes[stale.clone()].copy_from_slice(&old[stale.clone()]),
            1 => bytes.truncate(sound.len() - 2048),
            // The page size, the format, whose file it is, and the imprint.
            2..7 => bytes[[16, 63, 70, 75, 83][round - 2]] ^= 4,
            _ => bytes[rng.usize(100..sound.len())] ^= 1 << rng.u8(..8),
        }
        fs::write(&path, bytes).unwrap();
        assert!(matches!(Database::open(&path), Err(Error::Damaged(_))), "round {round}");
        let other = Connection::open(&path).unwrap().execute_batch("SELECT * FROM t");
        assert!(other.is_err(), "round {round}");
    }
}

#[test]
fn a_copy_by_sqlites_backup_call_opens() {
    let [mut node] = fleet(T);
    churn(&mut node, &mut Rng::with_seed(0), 1);
    let copy = node.dir.path().join("copy.db");
    Connection::open(node.path()).unwrap().backup("main", &copy, None::<fn(_)>).unwrap();
    assert_eq!(
        contents(Database::open(&copy).unwrap().connection()),
        contents(node.db.connection())
    );
}

#[test]
fn damage_to_the_logs_index_gives_an_error_and_no_older_row() {
    for case in 0..8 {
        let [in_file, is_last, is_schema] = [1, 2, 4].map(|bit| case & bit != 0);
        let [mut node] = fleet(T);
        node.write(1, &["INSERT INTO t VALUES (1, 1, 'old')"]);
        if in_file {
            node.reopen();
        }
        node.write(2, &["UPDATE t SET b = 'new'"]);
        if !is_last {
            node.batch(|db| db.put_meta("later", &[])).unwrap();
        }
        let root = "SELECT rootpage FROM sqlite_schema WHERE name = 't'";
        let root: u32 = node.db.connection().query_row(root, [], |row| row.get(0)).unwrap();
        let root = if is_schema { 1 } else { root };
        erase_index_entry(&node.path(), last_index_entry(&node.path(), root));
        let read = |conn: &Connection| Ok(conn.query_row("SELECT b FROM t", [], |row| row.get(0))?);
        let value: Result<String, _> = Readers::open(&node.path()).with(read);
        assert!(matches!(value, Err(Error::Damaged(_))), "{value:?}");
        assert!(matches!(node.db.begin(), Err(Error::Damaged(_))));

        node.reopen();
        assert_eq!(node.rows("t"), ["1 1 'new'"]);
    }
}

#[test]
fn damage_to_the_logs_index_gives_no_older_row_though_its_page_is_written_during_the_read() {
    for in_file in [false, true] {
        let [mut node] = fleet(T);
        node.write(1, &["INSERT INTO t VALUES (1, 1, 'old')"]);
        if in_file {
            node.reopen();
        }
        node.write(2, &["UPDATE t SET b = 'new'"]);
        let root = "SELECT rootpage FROM sqlite_schema WHERE name = 't'";
        let root: u32 = node.db.connection().query_row(root, [], |row| row.get(0)).unwrap();
        let reader = meshrow_store::open_to_read(&node.path()).unwrap();
        reader.execute_batch("BEGIN; SELECT 1 FROM sqlite_schema").unwrap();
        let entry = last_index_entry(&node.path(), root);
        node.write(3, &["UPDATE t SET b = 'newer'"]);
        erase_index_entry(&node.path(), entry);
        let value = reader.query_row("SELECT b FROM t", [], |row| row.get::<_, String>(0));
        assert!(value.is_err(), "{value:?}");
    }
}

#[test]
fn damage_to_the_logs_index_gives_no_older_row_to_a_read_that_begins_as_a_commit_ends() {
    let [mut node] = fleet(T);
    node.write(1, &["INSERT INTO t VALUES (1, 1, 'old')"]);
    // This removes the hook by which a commit that has reached the index counts as shown.
    node.db.connection().execute_batch("PRAGMA wal_autocheckpoint = 0").unwrap();
    node.write(2, &["UPDATE t SET b = 'new'"]);
    let root = "SELECT rootpage FROM sqlite_schema WHERE name = 't'";
    let root: u32 = node.db.connection().query_row(root, [], |row| row.get(0)).unwrap();
    erase_index_entry(&node.path(), last_index_entry(&node.path(), root));
    let reader = meshrow_store::open_to_read(&node.path()).unwrap();
    let value = reader.query_row("SELECT b FROM t", [], |row| row.get::<_, String>(0));
    assert!(value.is_err(), "{value:?}");
}

/// Other processes read and write the index, since closing it here would drop SQLite's locks.
fn last_index_entry(file: &std::path::Path, page: u32) -> usize {
    let bytes = Command::new("cat").arg(file.with_extension("db-shm")).output().unwrap().stdout;
    bytes[..16 << 10].as_chunks().0.iter().rposition(|it| *it == page.to_ne_bytes()).unwrap()
}

fn erase_index_entry(file: &std::path::Path, entry: usize) {
    let mut erase = Command::new("dd");
    erase.args(["if=/dev/zero", "bs=4", "count=1", "conv=notrunc", "status=none"]);
    erase
        .args([format!("seek={entry}"), format!("of={}", file.with_extension("db-shm").display())]);
    assert!(erase.status().unwrap().success());
}

#[test]
fn a_file_that_is_longer_than_its_database_takes_writes() {
    let (rng, [mut node]) = (&mut Rng::with_seed(0), fleet(T));
    let path = node.path();
    node.db = Database::open(&path.with_file_name("other.db")).unwrap();
    // As a snapshot that was cut short leaves it.
    fs::write(&path, [fs::read(&path).unwrap(), vec![7; 1 << 20]].concat()).unwrap();
    for time in 1..6 {
        node.reopen();
        churn(&mut node, rng, time);
    }
}

#[test]
fn a_program_that_writes_while_a_file_gets_its_first_imprint_does_no_harm() {
    for _ in 0..10 {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("data.db");
        let mut program = Command::new("sqlite3");
        program.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut program = program.spawn().expect("this test needs the sqlite3 program");
        let (mut input, mut output) =
            (program.stdin.take().unwrap(), program.stdout.take().unwrap());
        let lines = format!(".open file:{}?mode=rw\nANALYZE;\nANALYZE;\n", path.display());
        writeln!(input, ".print").and_then(|()| output.read_exact(&mut [0])).unwrap();
        std::thread::spawn(move || while input.write_all(lines.as_bytes()).is_ok() {});
        let mut opens = std::iter::repeat_with(|| Database::open(&path));
        let db = opens.find(|db| !matches!(db, Err(Error::Storage(why)) if why.contains("locked")));
        program.kill().and_then(|()| program.wait()).unwrap();
        db.unwrap().unwrap().close().unwrap();
        Database::open(&path).unwrap();
    }
}
