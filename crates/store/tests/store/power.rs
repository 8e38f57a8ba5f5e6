//! Power cuts, simulated by keeping a "disk" that gets the unsynced files' sectors at random.

use std::fs;
use std::path::Path;

use fastrand::Rng;
use meshrow_store::{Database, Error, Packing, digest};
use rusqlite::{Connection, OpenFlags};
use tempfile::TempDir;

use crate::node::{Node, fleet, seeds, unguarded_fleet};

pub const T: &str = "CREATE TABLE t (k PRIMARY KEY, a, b); CREATE INDEX by_a ON t (a)";
pub const UNSYNCED: [&str; 2] = ["data.db", "data.db-wal"];
pub const PATCHES: &str = "data.db-patches";
pub const LOCKOUT: &str = "data.db-journal";
const SECTOR: usize = 512;

pub type Image = [Vec<u8>; 2];

pub fn image(dir: &Path) -> Image {
    UNSYNCED.map(|name| fs::read(dir.join(name)).unwrap())
}

pub fn journals(dir: &Path) -> Vec<u64> {
    let names = dir.join(PATCHES).read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    let mut numbers: Vec<u64> = names.filter_map(|name| name.to_str()?.parse().ok()).collect();
    numbers.sort_unstable();
    numbers
}

/// The kernel writes back none, some or all of each file, in no order.
pub fn write_back(rng: &mut Rng, disk: &mut Image, cache: &Image) {
    for (disk, cache) in disk.iter_mut().zip(cache) {
        let share = [0.0, 0.01, 0.5, 0.9995, 1.0][rng.usize(..5)];
        if share > 0.0 {
            disk.resize(cache.len().max(disk.len()), 0);
        }
        for (old, new) in disk.chunks_mut(SECTOR).zip(cache.chunks(SECTOR)) {
            if rng.f64() < share {
                old[..new.len()].copy_from_slice(new);
            }
        }
    }
}

/// A directory with these files and `from`'s lockout and journals, unless one has just been removed.
pub fn after_cut(from: &Path, numbers: &[u64], disk: &Image) -> Option<TempDir> {
    let dir = tempfile::tempdir().unwrap();
    let patches = dir.path().join(PATCHES);
    fs::create_dir(&patches).unwrap();
    for name in numbers.iter().map(u64::to_string) {
        fs::copy(from.join(PATCHES).join(&name), patches.join(&name)).ok()?;
    }
    for (name, bytes) in UNSYNCED.iter().zip(disk) {
        fs::write(dir.path().join(name), bytes).unwrap();
    }
    if from.join(LOCKOUT).is_dir() {
        fs::create_dir(dir.path().join(LOCKOUT)).unwrap();
    }
    Some(dir)
}

pub fn contents(conn: &Connection) -> String {
    digest(conn).unwrap().tables.remove("t").map(|table| table.hash).unwrap_or_default()
}

/// Changes about a hundred pages, some in a few bytes and some wholly.
pub fn churn(node: &mut Node, rng: &mut Rng, time: u64) {
    let [a, b, c] = [(); 3].map(|()| rng.u32(..3000));
    let keys: Vec<_> = (0..40).map(|_| format!("({})", rng.u32(..3000))).collect();
    let insert = format!(
        "REPLACE INTO t SELECT column1, random(), randomblob(abs(random() % 3000)) FROM (VALUES {})",
        keys.join(",")
    );
    let update = format!("UPDATE t SET a = a + 1 WHERE k IN ({a}, {b})");
    node.write(
        time,
        &[&insert, &update, &format!("DELETE FROM t WHERE k BETWEEN {c} AND {c} + 9")],
    );
    node.batch(|db| db.prune_step(time.saturating_sub(20), 1000)).unwrap();
}

/// Opens what a cut left, perhaps after another program, and gives the commit that it shows.
pub fn reopen(dir: &Path, rng: &mut Rng, history: &[String]) -> usize {
    let path = dir.join(UNSYNCED[0]);
    let peek = |flags| {
        let conn = Connection::open_with_flags(&path, flags).unwrap();
        let _ = conn.execute_batch("PRAGMA schema_version");
        conn
    };
    let still_open = match rng.u8(..3) {
        0 => Some(peek(OpenFlags::SQLITE_OPEN_READ_ONLY)),
        // But for the lockout, closing it would checkpoint whatever log it found, and delete that.
        1 => peek(OpenFlags::SQLITE_OPEN_READ_WRITE).close().map(|()| None).unwrap(),
        _ => None,
    };
    let mut db = Database::open(&path).unwrap();
    db.admit_readers().unwrap();
    db.begin().and_then(|()| db.put_meta("next", &[])).and_then(|()| db.commit()).unwrap();
    let conn = still_open.as_ref().unwrap_or(db.connection());
    let check: String = conn.query_row("PRAGMA integrity_check", [], |row| row.get(0)).unwrap();
    assert_eq!(check, "ok");
    let shown = contents(conn);
    history.iter().rposition(|contents| *contents == shown).expect("the file is at some commit")
}

#[test]
fn after_a_power_cut_the_file_is_whole_and_has_all_that_was_made_durable() {
    seeds(0..3).for_each(cut_the_power_again_and_again);
}

#[test]
fn a_mix_of_packed_and_plain_patches_mends_the_file_after_a_power_cut() {
    for seed in seeds(0..2) {
        cut_the_power_during(seed, |node, rng, history| {
            node.db.pack_patches(if rng.u8(..4) == 0 { Packing::Never } else { Packing::Always });
            churn(node, rng, history.len() as u64);
        });
    }
}

fn cut_the_power_again_and_again(seed: u64) {
    cut_the_power_during(seed, |node, rng, history| churn(node, rng, history.len() as u64));
}

/// `work` adds to the history the contents after each of its commits but the last.
pub fn cut_the_power_during(seed: u64, work: impl Fn(&mut Node, &mut Rng, &mut Vec<String>)) {
    cut_the_power_and(seed, work, |_, cut, rng, history| reopen(cut, rng, history));
}

/// `reopen` also gets the directory that the cut one was copied from.
pub fn cut_the_power_and(
    seed: u64,
    work: impl Fn(&mut Node, &mut Rng, &mut Vec<String>),
    mut reopen: impl FnMut(&Path, &Path, &mut Rng, &[String]) -> usize,
) {
    let (rng, [mut node]) = (&mut Rng::with_seed(seed), fleet(T));
    let dir = &node.path().with_file_name("");
    node.db.make_durable().unwrap();
    let (mut history, mut durable) = (vec![contents(node.db.connection())], 0);
    // The file and its log's first block are synced after a journal starts and before the older ones go.
    let (mut oldest, mut disk, mut synced_next) = (journals(dir)[0], image(dir), None);
    let (mut turns, mut cuts, mut wal_synced_since) = (0, 0, false);
    while turns < 2 || cuts < 40 {
        for _ in 0..rng.usize(1..25) {
            work(&mut node, rng, &mut history);
            history.push(contents(node.db.connection()));
        }
        if rng.u8(..4) == 0 {
            node.db.make_durable().unwrap();
            durable = history.len() - 1;
            [_, disk[1]] = image(dir);
            wal_synced_since = synced_next.is_some();
        }
        let (numbers, cache) = (journals(dir), image(dir));
        if numbers[0] > oldest {
            let seen = synced_next.take().filter(|(number, _)| *number == numbers[0]);
            let (_, [file, wal]) = seen.unwrap_or_else(|| (numbers[0], cache.clone()));
            (oldest, disk[0]) = (numbers[0], file);
            if !wal_synced_since {
                let (block, len) = (wal.len().min(4096), disk[1].len());
                disk[1].resize(len.max(block), 0);
                disk[1][..block].copy_from_slice(&wal[..block]);
            }
            (turns, wal_synced_since) = (turns + 1, false);
        } else if let Some(number) = numbers.get(1) {
            synced_next.get_or_insert_with(|| (*number, cache.clone()));
        }
        write_back(rng, &mut disk, &cache);
        let Some(cut) = after_cut(dir, &numbers, &disk).filter(|_| journals(dir) == numbers) else {
            continue;
        };
        let shown = reopen(dir, cut.path(), rng, &history);
        assert!(shown >= durable, "commit {durable} was durable, and the file is at {shown}");
        cuts += 1;
    }
}

#[test]
fn journalled_commits_all_outlive_a_power_cut_that_takes_the_whole_wal() {
    for seed in seeds(0..3) {
        let (rng, [mut node]) = (&mut Rng::with_seed(seed), fleet(T));
        let dir = &node.path().with_file_name("");
        node.db.sync_commits(true).unwrap();
        let mut disk = image(dir);
        for time in 1..30 {
            churn(&mut node, rng, time);
            assert!(rng.u8(..4) > 0 || node.db.cut_wal().unwrap());
            write_back(rng, &mut disk, &image(dir));
            let cut = after_cut(dir, &[1], &[disk[0].clone(), Vec::new()]).unwrap();
            reopen(cut.path(), rng, &[contents(node.db.connection())]);
        }
    }
}

#[test]
fn a_commit_that_was_journalled_and_never_shown_is_not_mended_in_under_an_open_read() {
    let (rng, [mut node]) = (&mut Rng::with_seed(0), fleet(T));
    let dir = &node.path().with_file_name("");
    node.db.sync_commits(true).unwrap();
    churn(&mut node, rng, 1);
    let (shown, before) = (contents(node.db.connection()), image(dir));
    node.write(2, &["UPDATE t SET a = 0"]);
    let crash = after_cut(dir, &journals(dir), &before).unwrap();
    // This stands for a connection from before the crash, which no lockout stops.
    fs::remove_dir(crash.path().join(LOCKOUT)).unwrap();
    let path = crash.path().join(UNSYNCED[0]);
    let reader = Connection::open(&path).unwrap();
    reader.execute_batch("PRAGMA wal_checkpoint(TRUNCATE); BEGIN; PRAGMA schema_version").unwrap();
    let _db = Database::open(&path).unwrap();
    assert_eq!(contents(&reader), shown);
}

/// A node's files as a crash of the process leaves them, well into a later pass through its log.
pub fn crashed(rng: &mut Rng) -> (TempDir, String) {
    let [mut node] = fleet(T);
    let dir = &node.path().with_file_name("");
    let mut time = 0;
    while time < 100 || dir.join(UNSYNCED[0]).metadata().unwrap().len() < 1 << 20 {
        time += 1;
        churn(&mut node, rng, time);
    }
    loop {
        let (numbers, cache) = (journals(dir), image(dir));
        let copy = after_cut(dir, &numbers, &cache).filter(|_| journals(dir) == numbers);
        if let Some(copy) = copy {
            return (copy, contents(node.db.connection()));
        }
    }
}

#[test]
fn a_crash_loses_no_commit_even_if_another_program_opens_the_file_first() {
    for seed in 0..6 {
        let rng = &mut Rng::with_seed(seed);
        let (dir, last) = crashed(rng);
        assert_eq!(reopen(dir.path(), rng, &[last]), 0);
    }
}

#[test]
fn a_file_that_does_not_belong_to_its_journal_is_called_damaged() {
    let rng = &mut Rng::with_seed(0);
    let (dir, _) = crashed(rng);
    let path = dir.path().join(UNSYNCED[0]);
    // Its first journal had every page whole, and could mend anything.
    drop(Database::open(&path).unwrap());
    let db = Database::open(&path).unwrap();
    let dir = after_cut(dir.path(), &journals(dir.path()), &image(dir.path())).unwrap();
    drop(db);
    let (path, (other, _)) = (dir.path().join(UNSYNCED[0]), crashed(rng));
    let ([mut ours, _], [theirs, _]) = (image(dir.path()), image(other.path()));
    ours[1 << 19..1 << 20].copy_from_slice(&theirs[1 << 19..1 << 20]);
    fs::write(&path, ours).unwrap();
    let before = fs::read(&path).unwrap();
    assert!(matches!(Database::open(&path), Err(Error::Damaged(_))));
    assert!(fs::read(&path).unwrap() == before, "it is left as it was found");
}

#[test]
fn a_clean_stop_leaves_a_file_that_any_sqlite_reads_by_itself() {
    let dir = tempfile::tempdir().unwrap();
    let mut db = Database::open(&dir.path().join("data.db")).unwrap();
    db.begin().and_then(|()| db.put_meta("kept", b"1")).and_then(|()| db.commit()).unwrap();
    db.set_hidden(false).and_then(|()| db.guard_second_names()).unwrap();
    drop(db);
    let mut names: Vec<_> =
        dir.path().read_dir().unwrap().map(|it| it.unwrap().file_name()).collect();
    names.sort();
    assert_eq!(names, ["data.db", "data.db-checksums", "data.db-shm", "data.db-wal"]);
    fs::copy(dir.path().join("data.db"), dir.path().join("copy.db")).unwrap();
    let conn = Connection::open(dir.path().join("copy.db")).unwrap();
    assert_eq!(meshrow_store::read_meta(&conn, "kept").unwrap(), Some(b"1".into()));
}

#[test]
fn pages_that_a_snapshot_cut_off_are_mended_after_they_are_written_again() {
    const FILL: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)
        INSERT INTO t SELECT i, 2, printf('%.400c', 'x') FROM n LIMIT 40000";
    let [mut node, small] = unguarded_fleet("CREATE TABLE t (k PRIMARY KEY, a, b)");
    let (path, dir) = (node.path(), &node.path().with_file_name(""));
    let length = || path.metadata().unwrap().len();
    node.write(1, &[FILL]);
    node.reopen();
    let full = length();
    node.write(2, &["UPDATE t SET a = 3"]);
    node.db.replace_with(&small.db).unwrap();

    // This read lets the file be cut, but keeps its log from starting over.
    let reader = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    reader.execute_batch("BEGIN; PRAGMA schema_version").unwrap();
    while node.db.wal_held_for().is_none() {
        node.batch(|_| ());
    }
    let short = length();
    assert!(short < full / 10);
    node.write(3, &[FILL]);
    drop(reader);
    while node.db.wal_held_for().is_some() {
        node.batch(|_| ());
    }
    node.write(4, &["DELETE FROM t WHERE k = 1"]);

    let expected = contents(node.db.connection());
    let (numbers, mut disk) = (journals(dir), image(dir));
    assert_eq!(numbers, [1], "the file has not been synced");
    disk[0].truncate(short as usize);
    let cut = after_cut(dir, &numbers, &disk).unwrap();
    let db = Database::open(&cut.path().join(UNSYNCED[0])).unwrap();
    assert_eq!(contents(db.connection()), expected);
}
