//! Power cuts while a snapshot is installed. The "disk" follows the syncs that are really made, so
//! one that is missing or out of order shows.

use std::cell::RefCell;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use meshrow_store::{Database, Exposure};
use rusqlite::Connection;
use tempfile::TempDir;

use crate::node::{Node, fleet, seeds};
use crate::power::{
    Image, T, UNSYNCED, after_cut, churn, contents, image, journals, reopen, write_back,
};

const CUTS_AT_A_POINT: usize = 5;
/// Where the write-ahead log's header tells one pass through it from the next.
const SALTS: std::ops::Range<usize> = 16..24;

struct Disk {
    dir: PathBuf,
    rng: Rng,
    synced: Image,
    /// Parts of files that are in the disk's own cache: which file, where, and the bytes.
    sent: Vec<(usize, usize, Vec<u8>)>,
    cuts: Vec<TempDir>,
}

thread_local!(static WATCHED: RefCell<Option<Disk>> = const { RefCell::new(None) });

/// Takes the place of the C library's call in this program.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: libc::c_int) -> libc::c_int {
    let _ = WATCHED.try_with(|disk| disk.borrow_mut().iter_mut().for_each(|disk| disk.on_sync(fd)));
    // SAFETY: the call takes no pointers.
    unsafe { libc::syscall(libc::SYS_fdatasync, fd) as libc::c_int }
}

/// The same. What it has waited for is in the disk's own cache.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn sync_file_range(fd: libc::c_int, at: i64, len: i64, flags: u32) -> libc::c_int {
    if flags & libc::SYNC_FILE_RANGE_WAIT_AFTER != 0 {
        let send = |disk: &mut Disk| disk.on_sent(fd, at as usize, len as usize);
        let _ = WATCHED.try_with(|disk| disk.borrow_mut().iter_mut().for_each(send));
    }
    // SAFETY: the call takes no pointers.
    unsafe { libc::syscall(libc::SYS_sync_file_range, fd, at, len, flags) as libc::c_int }
}

/// The same. It empties that cache.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn msync(start: *mut libc::c_void, len: usize, flags: libc::c_int) -> libc::c_int {
    let _ = WATCHED.try_with(|disk| disk.borrow_mut().iter_mut().for_each(Disk::empty_cache));
    // SAFETY: the caller's arguments are passed on as they came.
    unsafe { libc::syscall(libc::SYS_msync, start, len, flags) as libc::c_int }
}

impl Disk {
    /// Reopening leaves the node's files synced.
    fn under(node: &mut Node, rng: &mut Rng) -> Self {
        node.reopen();
        let dir = node.path().with_file_name("");
        Self { synced: image(&dir), sent: Vec::new(), dir, rng: rng.fork(), cuts: Vec::new() }
    }

    /// Cuts the power before each sync that `work` makes, and gives what the cuts left.
    fn watch(self, work: impl FnOnce()) -> (Self, Vec<TempDir>) {
        WATCHED.set(Some(self));
        work();
        let mut disk = WATCHED.take().unwrap();
        let cuts = std::mem::take(&mut disk.cuts);
        (disk, cuts)
    }

    fn file_of(&self, fd: libc::c_int) -> Option<usize> {
        let inode = |path: PathBuf| path.metadata().unwrap().ino();
        let file = inode(format!("/proc/self/fd/{fd}").into());
        UNSYNCED.iter().position(|name| inode(self.dir.join(name)) == file)
    }

    fn on_sent(&mut self, fd: libc::c_int, at: usize, len: usize) {
        if let Some(file) = self.file_of(fd) {
            let bytes = fs::read(self.dir.join(UNSYNCED[file])).unwrap();
            self.sent.push((file, at, bytes.into_iter().skip(at).take(len).collect()));
        }
    }

    fn empty_cache(&mut self) {
        for (file, at, bytes) in self.sent.drain(..) {
            let file = &mut self.synced[file];
            file.resize(file.len().max(at + bytes.len()), 0);
            file[at..][..bytes.len()].copy_from_slice(&bytes);
        }
    }

    fn on_sync(&mut self, fd: libc::c_int) {
        if let Some(at) = self.file_of(fd) {
            let cuts = self.cut();
            self.cuts.extend(cuts);
            self.synced[at] = fs::read(self.dir.join(UNSYNCED[at])).unwrap();
        }
    }

    /// The two worst cases, in which one file is written back and the other is not, and some mixes.
    fn cut(&mut self) -> Vec<TempDir> {
        let (cache, numbers) = (image(&self.dir), journals(&self.dir));
        let cut = |number: usize| {
            let mut disk = self.synced.clone();
            match cache.get(number) {
                Some(file) => disk[number].clone_from(file),
                None => write_back(&mut self.rng, &mut disk, &cache),
            }
            after_cut(&self.dir, &numbers, &disk).unwrap()
        };
        (0..CUTS_AT_A_POINT).map(cut).collect()
    }

    /// All is written back but the log's first frames. Another program then checkpoints those, which
    /// cuts the file to the length that it had at their commit.
    fn cut_to_old_frames(&self, frames: usize) -> TempDir {
        let (mut disk, old) = (image(&self.dir), &self.synced[1]);
        let page_size = u32::from_be_bytes(old[8..12].try_into().unwrap()) as usize;
        let len = old.len().min(32 + frames * (24 + page_size));
        disk[1][..len].copy_from_slice(&old[..len]);
        let cut = after_cut(&self.dir, &journals(&self.dir), &disk).unwrap();
        let program = Connection::open(cut.path().join(UNSYNCED[0])).unwrap();
        let _ = program.execute_batch("PRAGMA schema_version");
        cut
    }
}

/// Writes until the log has been copied into the file, which is not synced, and has started over.
/// Gives the contents at the start and after each commit.
fn churn_through_a_checkpoint(node: &mut Node, rng: &mut Rng, time: u64) -> Vec<String> {
    let wal = node.path().with_file_name(UNSYNCED[1]);
    let salts = || fs::read(&wal).unwrap().get(SALTS).map(<[u8]>::to_vec);
    let (mut first, mut history) = (None, vec![contents(node.db.connection())]);
    while first.is_none() || salts() == first {
        churn(node, rng, time + history.len() as u64);
        history.push(contents(node.db.connection()));
        first = first.or_else(salts);
    }
    history
}

/// Before `install` returns, a cut leaves a commit of `history` or the state `new`. After that it
/// leaves `new`. Gives the disk as it is then.
fn check_install(
    (node, disk): (&mut Node, Disk),
    rng: &mut Rng,
    mut history: Vec<String>,
    new: String,
    install: impl FnOnce(&mut Database),
) -> Disk {
    assert!(!history.contains(&new));
    let durable = history.len() - 1;
    history.push(new.clone());
    let (disk, _) = disk.watch(|| node.db.make_durable().unwrap());
    let (mut disk, during) = disk.watch(|| install(&mut node.db));
    let shown: Vec<_> = during.iter().map(|cut| reopen(cut.path(), rng, &history)).collect();
    assert!(shown.iter().all(|shown| *shown >= durable), "{shown:?} after {durable}");
    for cut in disk.cut() {
        assert_eq!(reopen(cut.path(), rng, &history), durable + 1, "the snapshot was lost");
    }
    assert!(shown.contains(&durable) && shown.contains(&(durable + 1)), "the cuts missed it");
    disk
}

/// Later patches build on the snapshot's pages, so these must be on the disk or in a journal.
fn check_later_cuts(node: &mut Node, mut disk: Disk, rng: &mut Rng) {
    let history = churn_through_a_checkpoint(node, rng, 1_000_000);
    // A second journal would mean that another thread syncs the file, which this disk does not follow.
    assert_eq!(journals(&disk.dir), [1]);
    disk.cut().iter().for_each(|cut| _ = reopen(cut.path(), rng, &history));
    (1..=3).for_each(|frames| _ = reopen(disk.cut_to_old_frames(frames).path(), rng, &history));
}

fn pages(node: &mut Node) -> Vec<u8> {
    let still = node.still().and_then(Exposure::finish).unwrap();
    let mut pages = vec![0; still.bytes() as usize];
    still.read(0, &mut pages).unwrap();
    pages
}

#[test]
fn the_sync_that_goes_a_part_at_a_time_saves_every_commit() {
    let (rng, [mut node]) = (&mut Rng::with_seed(1), fleet(T));
    let disk = Disk::under(&mut node, rng);
    (1..8).for_each(|time| churn(&mut node, rng, time));
    let (work, last) = (node.db.make_durable_later().unwrap(), [contents(node.db.connection())]);
    let (mut disk, _) = disk.watch(|| work().unwrap());
    disk.cut().iter().for_each(|cut| _ = reopen(cut.path(), rng, &last));
}

#[test]
fn a_power_cut_during_a_direct_install_leaves_the_file_empty_or_whole() {
    for seed in seeds(0..2) {
        let rng = &mut Rng::with_seed(seed);
        let ([mut node], [mut donor]) = (fleet("CREATE TABLE other (k PRIMARY KEY)"), fleet(T));
        (1..20).for_each(|time| churn(&mut donor, rng, time));
        let (disk, new) = (Disk::under(&mut node, rng), contents(donor.db.connection()));
        let (empty, pages) = (vec![contents(node.db.connection())], pages(&mut donor));
        let disk = check_install((&mut node, disk), rng, empty, new, |db| {
            let mut direct_install = db.begin_direct_install().unwrap();
            pages.chunks(100_001).for_each(|part| direct_install.push(part).unwrap());
            db.check_direct_install(&direct_install)
                .and_then(|()| db.commit_direct_install(direct_install))
                .unwrap();
        });
        check_later_cuts(&mut node, disk, rng);
    }
}

/// A copy of the node's pages with a change, so that the two have many pages in common.
fn staged(node: &mut Node, path: &Path, change: &str) -> Database {
    fs::write(path, pages(node)).unwrap();
    Connection::open(path).unwrap().execute_batch(change).unwrap();
    Database::open_scratch(path).unwrap()
}

#[test]
fn a_power_cut_while_the_pages_that_differ_are_committed_leaves_the_old_state_or_the_new() {
    const CHANGES: [&str; 3] = [
        "UPDATE t SET a = 0 WHERE k % 50 = 0",
        "INSERT INTO t SELECT -1 - k, a, b FROM t WHERE k % 3 = 0",
        "DELETE FROM t WHERE k > 500; VACUUM",
    ];
    for seed in seeds(0..3) {
        let (rng, [mut node]) = (&mut Rng::with_seed(seed), fleet(T));
        let disk = Disk::under(&mut node, rng);
        // The pages that the commit leaves out are then only in the cache and the journal.
        let history = churn_through_a_checkpoint(&mut node, rng, 0);
        let dir = tempfile::tempdir().unwrap();
        let staged = staged(&mut node, &dir.path().join("staged.db"), CHANGES[seed as usize % 3]);
        let new = contents(staged.connection());
        let install = |db: &mut Database| db.replace_with(&staged).unwrap();
        let disk = check_install((&mut node, disk), rng, history, new, install);
        check_later_cuts(&mut node, disk, rng);
    }
}
