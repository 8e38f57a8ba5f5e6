//! A flipped bit or a failed sync, which a checkpoint, a scrub or a stop is the first to meet.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};

use meshrow_file::file::mapped::Mapped;
use meshrow_store::{Database, Result};
use tempfile::TempDir;

const KEYS: u32 = 40;
const PAGE: usize = 2048;
const FRAME: usize = 24 + PAGE;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// One bit flips at this place of the file with this name.
    Flip(&'static str, usize),
    FailedSync(&'static str),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Commit,
    Checkpoint,
    Scrub,
}

/// A stop comes last, and at once after any failure.
const STEPS: [Step; 7] = {
    use Step::*;
    [Commit, Commit, Commit, Scrub, Checkpoint, Commit, Checkpoint]
};

struct Site {
    db: Database,
    dir: TempDir,
    commits: u32,
}

impl Site {
    /// A fleet's only node journals every commit.
    fn new(is_alone: bool) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let open = || Database::open(&dir.path().join("data.db")).unwrap();
        let mut db = open();
        db.guard_second_names().unwrap();
        db.begin().unwrap();
        (0..KEYS).for_each(|key| db.put_meta(&name(key), &value(key, 0)).unwrap());
        db.commit().and_then(|()| db.close()).unwrap();
        let mut db = open();
        db.sync_commits(is_alone).unwrap();
        Self { db, dir, commits: 0 }
    }

    fn take(&mut self, step: Step) -> Result<()> {
        let Self { db, dir, commits } = self;
        match step {
            Step::Commit => {
                db.begin()?;
                for key in (0..KEYS).filter(|key| is_written(*key, *commits + 1)) {
                    db.put_meta(&name(key), &value(key, *commits + 1))?;
                }
                db.commit().map(|()| *commits += 1)
            }
            Step::Checkpoint => db.cut_wal().map(drop),
            Step::Scrub => db.still(dir.path())?.finish()?.verify(|| true),
        }
    }

    /// Each frame has a flip in its header, in bytes that no commit changes, and in the last values of its page.
    /// The file has one in each of those values.
    fn faults(&self) -> Vec<Fault> {
        let mut faults = Vec::from(["data.db", "data.db-wal"].map(Fault::FailedSync));
        for file in ["data.db", "data.db-wal"] {
            let bytes = read(&self.dir.path().join(file));
            let is_mark = |at: &usize| bytes[*at..].starts_with(b"<") && bytes[at + 1] > b'0';
            let marks = (0..bytes.len() - 3).filter(is_mark).filter(|at| bytes[at + 2] == b'>');
            faults.extend(marks.map(|at| Fault::Flip(file, at + 1)));
        }
        let frames = self.db.usage().unwrap().wal as usize / FRAME;
        let places = (0..frames).flat_map(|frame| [3, 1500].map(|at| 32 + frame * FRAME + at));
        faults.extend(places.map(|at| Fault::Flip("data.db-wal", at)));
        faults
    }

    fn suffer(&self, fault: Fault) {
        let (Fault::Flip(name, _) | Fault::FailedSync(name)) = fault;
        let file = Mapped::open(&self.dir.path().join(name)).unwrap();
        match fault {
            Fault::Flip(_, at) => {
                let byte = file.bytes(at, 1).unwrap().unwrap()[0] ^ 0x40;
                file.file().write_all_at(&[byte], at as u64).unwrap();
            }
            Fault::FailedSync(_) => drop(file.synced(Err(std::io::Error::other("EIO")))),
        }
    }

    /// What a kill would leave now.
    fn killed(&self) -> TempDir {
        let (from, copy) = (self.dir.path(), tempfile::tempdir().unwrap());
        fs::create_dir(copy.path().join("data.db-patches")).unwrap();
        let patches = from.join("data.db-patches").read_dir().unwrap().map(|it| it.unwrap().path());
        let is_journal =
            |it: &Path| it.file_name().unwrap().to_str().unwrap().parse::<u64>().is_ok();
        let others = ["data.db", "data.db-wal"].map(|name| from.join(name));
        for path in patches.filter(|it| is_journal(it)).chain(others) {
            fs::write(copy.path().join(path.strip_prefix(from).unwrap()), read(&path)).unwrap();
        }
        copy
    }
}

/// Closing a descriptor of its own would drop SQLite's locks.
fn read(path: &Path) -> Vec<u8> {
    let file = Mapped::open(path).unwrap();
    let len = file.file().metadata().unwrap().len() as usize;
    file.bytes(0, len).unwrap().unwrap().to_vec()
}

fn name(key: u32) -> String {
    format!("key {key:02}")
}

/// Some pages change in one commit, and some in all.
fn is_written(key: u32, commit: u32) -> bool {
    commit == 0 || [1, KEYS - 1, 7 * commit].contains(&key)
}

/// As of that commit.
fn value(key: u32, commit: u32) -> Vec<u8> {
    let last = (0..=commit).rfind(|it| is_written(key, *it)).unwrap();
    format!("<{last}>{:500}", "").into_bytes()
}

/// The commit that the files give back, if any.
fn recovered(dir: &Path) -> Option<u32> {
    let db = Database::open(&dir.join("data.db")).ok()?;
    let found = Vec::from_iter((0..KEYS).map(|key| db.meta(&name(key)).unwrap().unwrap()));
    let is_it = |commit: &u32| (0..KEYS).map(|key| value(key, *commit)).eq(found.iter().cloned());
    Some((0..10).find(is_it).expect("it holds some commit"))
}

#[test]
fn a_fault_that_a_checkpoint_a_scrub_or_a_stop_meets_costs_no_more_than_a_kill() {
    let mut mended = 0;
    for (is_alone, done) in [false, true].into_iter().flat_map(|it| [1, 3, 5, 6].map(|n| (it, n))) {
        let prepared = || {
            let mut site = Site::new(is_alone);
            STEPS[..done].iter().for_each(|step| site.take(*step).unwrap());
            site
        };
        for fault in prepared().faults() {
            for next in [&[][..], &[Step::Scrub], &[Step::Checkpoint], &STEPS[done..]] {
                let mut site = prepared();
                site.suffer(fault);
                let (after_kill, had) = (recovered(site.killed().path()), site.commits);
                let outcome = next.iter().try_for_each(|step| site.take(*step));
                let Site { db, dir, commits } = site;
                let outcome = db.close().and(outcome);
                let case = format!("{fault:?} after {done} steps, then {next:?}: {outcome:?}");
                if matches!(fault, Fault::Flip("data.db", _)) && outcome.is_ok() {
                    // Nothing has read that page.
                    continue;
                }
                let found = recovered(dir.path());
                assert!(found >= after_kill, "{found:?} for {after_kill:?} of {had}, at {case}");
                if is_alone && !matches!(fault, Fault::Flip("data.db", _)) {
                    assert!(found >= Some(commits), "a lone node has {found:?} at {case}");
                }
                mended += u32::from(outcome.is_err() && found.is_some());
            }
        }
    }
    assert!(mended > 100, "{mended}");
}

/// The kernel counts them as clean, so it may drop them and give other programs the disk's.
#[test]
fn the_pages_that_a_failed_sync_may_have_lost_are_written_again_before_the_file_opens() {
    let written = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|it| it.strip_prefix("wchar: ")?.parse::<usize>().ok()).unwrap()
    };
    for is_remembered in [true, false] {
        let mut site = Site::new(false);
        site.db.begin().and_then(|()| site.db.put_meta("filler", &vec![1; 500 * PAGE])).unwrap();
        assert!(site.db.commit().and_then(|()| site.db.cut_wal()).unwrap());
        site.suffer(Fault::FailedSync("data.db"));
        // A new process knows nothing of the failure.
        let (copy, Site { db, dir, .. }) = (site.killed(), site);
        db.close().unwrap_err();
        let (before, dir) = (written(), if is_remembered { dir } else { copy });
        let _db = Database::open(&dir.path().join("data.db")).unwrap();
        assert!(written() - before >= 500 * PAGE, "{}", written() - before);
    }
}

/// The test puts the old pages back, as the kernel does when it drops those that it could not write.
#[test]
fn known_issue_that_an_open_reader_gets_old_pages_after_a_failed_sync() {
    let mut site = Site::new(false);
    let path = site.dir.path().join("data.db");
    site.db.set_hidden(false).and_then(|()| site.db.admit_readers()).unwrap();
    site.take(Step::Checkpoint).unwrap();
    let on_disk = read(&path);
    [Step::Commit, Step::Checkpoint].into_iter().for_each(|step| site.take(step).unwrap());
    let mut program = Command::new("sqlite3");
    program.args(["-batch", "-readonly", "-init", "/dev/null"]).arg(&path);
    let mut program = program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(program.stdout.take().unwrap()).lines();
    let mut ask = || {
        let select =
            format!("SELECT substr(value, 1, 3) FROM _meshrow_meta WHERE key = '{}'", name(1));
        writeln!(program.stdin.as_mut().unwrap(), "PRAGMA shrink_memory; {select};\n.print")
            .unwrap();
        String::from_iter(lines.by_ref().map(|it| it.unwrap()).take_while(|it| !it.is_empty()))
    };
    assert_eq!(ask(), "<1>");
    site.suffer(Fault::FailedSync("data.db"));
    site.db.close().unwrap_err();
    let file = Mapped::open(&path).unwrap();
    file.file().write_all_at(&on_disk[PAGE..], PAGE as u64).unwrap();
    assert_eq!(ask(), "<0>");
    program.wait().unwrap();
}

#[test]
fn a_recovered_file_that_gets_no_commit_gives_back_the_room_of_its_journals_when_asked() {
    let mut site = Site::new(true);
    site.db.begin().and_then(|()| site.db.put_meta("filler", &vec![1; 1000 * PAGE])).unwrap();
    site.db.commit().unwrap();
    let dir = site.killed();
    let mut db = Database::open(&dir.path().join("data.db")).unwrap();
    let taken = || {
        let patches = dir.path().join("data.db-patches").read_dir().unwrap();
        patches.map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>()
    };
    assert!(taken() > 2000 * PAGE as u64);
    while !(db.hurry_patches().unwrap() & db.cut_wal().unwrap()) {}
    assert!(taken() < 100 * PAGE as u64, "{}", taken());
}

/// A new file system of this kind at `disk`, which is unmounted when this is dropped.
struct Mount(TempDir);

impl Mount {
    fn new(kind: &str) -> Self {
        let mount = Self(tempfile::tempdir().unwrap());
        let make = format!("truncate -s 300M image; mkfs.{kind} -q image; mkdir disk");
        assert!(mount.run(&format!("{make}; mount -o loop image disk")));
        mount
    }

    fn run(&self, script: &str) -> bool {
        let status = Command::new("sh").args(["-ec", script]).current_dir(self.0.path()).status();
        status.is_ok_and(|it| it.success())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.run("umount --lazy disk");
    }
}

/// Such a write would end the process on a full disk.
#[test]
#[ignore = "needs root, to mount a disk"]
fn a_file_whose_blocks_a_copy_may_share_is_not_written_through_a_map() {
    let mount = Mount::new("xfs");
    let path = mount.0.path().join("disk/data.db");
    let file = fs::write(&path, [1; PAGE]).and_then(|()| Mapped::open(&path)).unwrap();
    assert!(file.bytes(0, PAGE).unwrap().is_some() && file.place(0, PAGE).is_none());
}

/// SQLite always writes it through a map.
#[test]
#[ignore = "needs root, to mount a disk"]
fn the_index_of_the_wal_needs_no_new_room_on_btrfs_also_if_an_earlier_release_made_it() {
    let mount = Mount::new("btrfs");
    for before in ["true", "rm disk/data.db-shm; head -c 32768 /dev/zero > disk/data.db-shm"] {
        assert!(mount.run(before));
        let db = Database::open(&mount.0.path().join("disk/data.db")).unwrap();
        assert!(mount.run("lsattr disk/data.db-shm | cut -d ' ' -f 1 | grep -q C"), "{before}");
        db.close().unwrap();
    }
}
