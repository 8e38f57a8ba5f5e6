//! Keeps other programs from harming the file, or reading it when it may be torn or old.
//!
//! The lockout is a directory with the name of SQLite's rollback journal. A new connection looks for
//! such a journal unless some process holds the file's RESERVED lock, and fails if it cannot read it.
//! So the lockout stops nobody while the node holds that lock, and everybody after a crash or a power
//! cut. A connection from before a crash goes on reading what the node last showed.
//!
//! The locks here belong to a descriptor and not to the process, so SQLite's own do not undo them.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use rustix::fs::Access;
use rustix::io::Errno;

use super::index;
use super::journal::{if_there, sync_parent};
use super::wal::beside;
use crate::file::BUSY_WAIT;
use crate::file::mapped::Mapped;
use crate::integrity::checksums::LOCK_BYTE;
use crate::{Error, Result};

/// The bytes that stand for SQLite's locks, as a start and a length. The last four are in the log's index.
const PENDING: (usize, usize) = (LOCK_BYTE, 1);
const RESERVED: (usize, usize) = (LOCK_BYTE + 1, 1);
const SHARED: (usize, usize) = (LOCK_BYTE + 2, 510);
const WRITE_AND_CHECKPOINT: (usize, usize) = (120, 2);
const READ_WITHOUT_WAL: (usize, usize) = (123, 1);
const READS: (usize, usize) = (123, 5);
const IN_USE: (usize, usize) = (128, 1);
/// A read takes the first page as it begins, so one that has lasted this long has it already.
const TIME_TO_BEGIN_READ: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_micros(200);

/// While it lives, no other program writes to the file, checkpoints it or deletes its log.
pub struct Lockout {
    main: Mapped,
    pub(super) index: Option<Arc<File>>,
    path: PathBuf,
    dir: PathBuf,
    admits: bool,
}

impl Lockout {
    /// Takes the locks, and leaves the directory as it is.
    pub fn lock(path: &Path) -> Result<Self> {
        let main = Mapped::open(path)?;
        if main.locks().claimed.swap(true, SeqCst) {
            return Err(Error::Storage(format!("{} is open already", path.display())));
        }
        let dir = beside(path, "-journal");
        let mut lockout = Self { main, index: None, path: path.to_owned(), dir, admits: false };
        // The last connection to close would checkpoint, and delete the log and its index.
        wait_for(lockout.main.file(), libc::F_RDLCK, SHARED)?;
        lockout.remove_foreign_files()?;
        let index = lockout.index.insert(lockout.main.index_file(&beside(path, "-shm"))?);
        wait_for(index, libc::F_WRLCK, WRITE_AND_CHECKPOINT)?;
        lockout.main.locks().lends.store(true, SeqCst);
        lockout.main.locks().reads.turn_on(index);
        lockout.keep_index_in_place()?;
        Ok(lockout)
    }

    /// Every read stores to the index through a map. On Btrfs that takes new room, and so ends the process on a full
    /// disk, unless the file was marked while it was empty. SQLite too empties an index that nobody has open.
    fn keep_index_in_place(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        if let Some(index) = self.index.as_deref()
            && rustix::fs::fstatfs(index)
                .is_ok_and(|it| it.f_type as u32 == libc::BTRFS_SUPER_MAGIC as u32)
            && let Ok(flags) = rustix::fs::ioctl_getflags(index)
            && !flags.contains(rustix::fs::IFlags::NOCOW)
            && self.frames_shown() == 0
            && set_lock(index, libc::F_WRLCK, IN_USE).is_ok()
        {
            // If either fails, the index works as it did.
            if index.set_len(0).is_ok() {
                let _ = rustix::fs::ioctl_setflags(index, flags | rustix::fs::IFlags::NOCOW);
            }
            set_lock(index, libc::F_UNLCK, IN_USE)?;
        }
        Ok(())
    }

    /// Removes an index and an empty log that another user's program has made while they were missing.
    fn remove_foreign_files(&self) -> Result<()> {
        let [index, wal] = ["-shm", "-wal"].map(|suffix| beside(&self.path, suffix));
        // A log with frames in it is the node's own, under a wrong owner.
        let mut files = if is_empty(&wal)? { vec![index, wal] } else { vec![index] };
        files.retain(|path| rustix::fs::access(path, Access::WRITE_OK) == Err(Errno::ACCESS));
        if files.is_empty() {
            return Ok(());
        }
        self.alone(|| files.iter().try_for_each(fs::remove_file))
    }

    /// Makes every connection use the log. Those that find none beside a guarded file read without
    /// one, and no checkpoint would wait for them.
    pub fn provide_wal(&self) -> Result<()> {
        if !self.main.guard().is_on() || self.is_up() || !is_empty(&beside(&self.path, "-wal"))? {
            return Ok(());
        }
        // A connection that has the index keeps its lock between reads too.
        match self.has_readers()? {
            true => Ok(self.keep_wal()?),
            false => self.alone(|| self.keep_wal()),
        }
    }

    /// Gives an empty log one byte, since SQLite would take it for a missing one.
    pub fn keep_wal(&self) -> io::Result<()> {
        let path = beside(&self.path, "-wal");
        if self.main.guard().is_on() && is_empty(&path)? {
            let wal = File::options().create(true).append(true).open(path)?;
            // Its owner may be another user. SQLite too only tries.
            let _ = wal.set_permissions(self.main.file().metadata()?.permissions());
            wal.set_len(1)?;
        }
        Ok(())
    }

    /// Does `work` while no other program reads the file, or has its log open.
    fn alone(&self, work: impl FnOnce() -> io::Result<()>) -> Result<()> {
        let main = self.main.file();
        let why =
            "another program is reading data.db without this node's data.db-wal, and must close it";
        for bytes in [PENDING, SHARED] {
            wait_for(main, libc::F_WRLCK, bytes).map_err(|_| Error::Storage(why.into()))?;
        }
        work()?;
        set_lock(main, libc::F_RDLCK, SHARED)?;
        Ok(set_lock(main, libc::F_UNLCK, PENDING)?)
    }

    /// Waits until no other program is about to take the first page from the file itself. The log must
    /// have a commit that the file lacks.
    pub fn await_reads_without_wal(&self) -> io::Result<()> {
        let (Some(index), started) = (&self.index, Instant::now()) else { return Ok(()) };
        let is_held = || {
            self.main.locks().reads.let_go(0);
            is_held_by_another(index, READ_WITHOUT_WAL)
        };
        while is_held()? && started.elapsed() < TIME_TO_BEGIN_READ {
            std::thread::sleep(PAUSE);
        }
        Ok(())
    }

    pub fn is_up(&self) -> bool {
        self.dir.is_dir()
    }

    /// Call it before the file can become torn.
    pub fn raise(&self) -> io::Result<()> {
        if !self.is_up() {
            // Another program may have left an empty journal while the file was in another mode.
            if_there(fs::remove_file(&self.dir))?;
            fs::create_dir(&self.dir)?;
        }
        sync_parent(&self.dir)
    }

    /// Lets new connections in, for as long as this lives.
    pub fn admit(&mut self) -> Result<()> {
        wait_for(self.main.file(), libc::F_WRLCK, RESERVED)?;
        self.admits = true;
        Ok(())
    }

    /// Call it when the file is synced. The lockout stays unless the file was fit to be read.
    pub fn lower(&self) -> io::Result<()> {
        if !self.admits {
            return Ok(());
        }
        if_there(fs::remove_dir_all(&self.dir))?;
        sync_parent(&self.dir)
    }

    /// Makes connections build the log's index again, from the log as it now is.
    pub fn forget_index(&self) -> io::Result<()> {
        self.index.iter().try_for_each(|file| overwrite_header(file, [0; index::HEADER_BYTES]))
    }

    /// How many of the log's frames its index has shown to readers.
    pub fn frames_shown(&self) -> u32 {
        let mut header = [0; index::HEADER_BYTES];
        let read = self.index.as_ref().and_then(|file| file.read_exact_at(&mut header, 0).ok());
        read.map_or(0, |()| index::frames_shown(&header))
    }

    /// Makes new reads fail until [`forget_index`](Self::forget_index), if any connection has the file
    /// open. Says whether one has. Nothing can stop a read that is open, so this fails unless those end soon.
    pub fn stop_readers(&self) -> Result<bool> {
        set_lock(self.main.file(), libc::F_UNLCK, RESERVED)?;
        let has_readers = self.has_readers()?;
        self.index.iter().filter(|_| has_readers).try_for_each(|index| spoil_index(index))?;
        let started = Instant::now();
        while self.index.as_ref().map_or(Ok(false), |index| is_held_by_another(index, READS))? {
            if started.elapsed() > BUSY_WAIT {
                let why = "data.db cannot be repaired until another program ends its read";
                return Err(Error::Storage(why.into()));
            }
            (0..READS.1).for_each(|slot| _ = self.main.locks().reads.let_go(slot));
            std::thread::sleep(PAUSE);
        }
        Ok(has_readers)
    }

    /// Whether another program is reading the file, or has its log open. A connection of this process
    /// must have done so, since its lock stands in for the lockout's meanwhile.
    pub fn is_shared(&self) -> Result<bool> {
        Ok(holder(self.main.file())?.is_some())
    }

    /// Whether any connection has the log's index open.
    pub fn has_readers(&self) -> io::Result<bool> {
        let Some(index) = &self.index else { return Ok(false) };
        let found = lock_call(index, libc::F_OFD_GETLK, libc::F_WRLCK, IN_USE)?;
        Ok(i32::from(found.l_type) != libc::F_UNLCK)
    }

    /// Whether the file was removed, moved or replaced while it was open.
    pub fn has_lost_its_name(&self) -> bool {
        has_lost_name(self.main.file(), &self.path)
    }

    /// Makes every read fail on the connections that have this file open, wherever it is now.
    pub fn disconnect_readers(&self) -> io::Result<()> {
        match &self.index {
            Some(index) if has_lost_name(index, &beside(&self.path, "-shm")) => spoil_index(index),
            _ => disconnect_readers(&self.path),
        }
    }
}

impl Drop for Lockout {
    fn drop(&mut self) {
        self.main.locks().lends.store(false, SeqCst);
        self.main.locks().reads.turn_off();
        // The kernel may drop the pages that a sync could not write.
        let is_sound = || {
            !self.main.checksums().met_damage()
                && !self.main.has_failed_to_sync()
                && Mapped::open(&beside(&self.path, "-wal"))
                    .is_ok_and(|it| !it.has_failed_to_sync())
        };
        if !(self.main.locks().is_kept.load(SeqCst) && is_sound()) {
            unlock(&self.main, self.index.as_deref());
        }
        self.main.locks().claimed.store(false, SeqCst);
    }
}

/// While it lives, programs that were let in stay so, even if the file is closed and cannot be opened
/// again. They read what was last shown. That ends as soon as the file may be unsound.
pub struct Admission {
    main: Mapped,
    index: Option<Arc<File>>,
    /// It remembers a failed sync.
    _wal: Mapped,
}

impl Admission {
    pub fn of(lockout: &Lockout) -> io::Result<Self> {
        let _wal = Mapped::open(&beside(&lockout.path, "-wal"))?;
        lockout.main.locks().is_kept.store(true, SeqCst);
        Ok(Self { main: lockout.main.clone(), index: lockout.index.clone(), _wal })
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.main.locks().is_kept.store(false, SeqCst);
        if !self.main.locks().claimed.load(SeqCst) {
            unlock(&self.main, self.index.as_deref());
        }
    }
}

fn unlock(main: &Mapped, index: Option<&File>) {
    let index = index.map(|index| (index, WRITE_AND_CHECKPOINT));
    for (file, bytes) in index.into_iter().chain([(main.file(), (0, 0))]) {
        // Unlocking whole locks of an open file cannot fail.
        let _ = set_lock(file, libc::F_UNLCK, bytes);
    }
}

/// It also sees the locks of this process's descriptors, but not those of its connections.
fn is_held_by_another(file: &File, bytes: (usize, usize)) -> io::Result<bool> {
    Ok(i32::from(lock_call(file, libc::F_GETLK, libc::F_WRLCK, bytes)?.l_type) != libc::F_UNLCK)
}

/// One of the other processes that hold a lock on the file, or 0 if that is in another container.
pub(super) fn holder(file: &File) -> Result<Option<u32>> {
    set_lock(file, libc::F_UNLCK, SHARED)?;
    let found = lock_call(file, libc::F_GETLK, libc::F_WRLCK, SHARED);
    wait_for(file, libc::F_RDLCK, SHARED)?;
    let held = Some(found?).filter(|it| i32::from(it.l_type) != libc::F_UNLCK);
    Ok(held.map(|it| it.l_pid.try_into().unwrap_or(0)))
}

fn is_empty(path: &Path) -> io::Result<bool> {
    Ok(if_there(path.metadata())?.is_none_or(|it| it.len() == 0))
}

/// Whether a running node lets programs read this file.
pub(super) fn is_served(file: &File) -> io::Result<bool> {
    let holder = lock_call(file, libc::F_OFD_GETLK, libc::F_RDLCK, RESERVED)?;
    Ok(i32::from(holder.l_type) != libc::F_UNLCK)
}

/// Takes away the lockout of a file that is gone, or that is to be taken as it is.
pub(super) fn remove(path: &Path) -> io::Result<()> {
    let dir = beside(path, "-journal");
    if dir.is_dir() { fs::remove_dir_all(dir) } else { Ok(()) }
}

/// Makes every read fail on the connections that have this closed file open. Call it before another
/// file takes its name, or they would go on showing this one.
pub fn disconnect_readers(path: &Path) -> io::Result<()> {
    let path = beside(path, "-shm");
    let Some(file) = if_there(File::options().write(true).open(&path))? else { return Ok(()) };
    spoil_index(&file)?;
    fs::remove_file(path)
}

pub(super) fn spoil_index(file: &File) -> io::Result<()> {
    overwrite_header(file, index::unusable_header())
}

/// Whether `path` surely does not lead to `file`. A disk that fails to say is no such proof.
pub fn has_lost_name(file: &File, path: &Path) -> bool {
    match (file.metadata(), if_there(path.metadata())) {
        (Ok(own), Ok(found)) => {
            found.is_none_or(|it| (it.dev(), it.ino()) != (own.dev(), own.ino()))
        }
        _ => false,
    }
}

/// An index that is shorter than its header is in use by nobody.
fn overwrite_header(file: &File, header: [u8; index::HEADER_BYTES]) -> io::Result<()> {
    let is_in_use = file.metadata()?.len() >= header.len() as u64;
    if is_in_use { file.write_all_at(&header, 0) } else { Ok(()) }
}

fn wait_for(file: &File, kind: impl Into<i32> + Copy, bytes: (usize, usize)) -> Result<()> {
    let started = Instant::now();
    loop {
        match set_lock(file, kind, bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            other => return Ok(other?),
        }
        if started.elapsed() > BUSY_WAIT {
            return Err(Error::Storage("another program has locked data.db".into()));
        }
        std::thread::sleep(PAUSE);
    }
}

pub(crate) fn set_lock(file: &File, kind: impl Into<i32>, bytes: (usize, usize)) -> io::Result<()> {
    lock_call(file, libc::F_OFD_SETLK, kind, bytes).map(drop)
}

#[allow(unsafe_code)]
fn lock_call(
    file: &File,
    command: i32,
    kind: impl Into<i32>,
    (start, len): (usize, usize),
) -> io::Result<libc::flock> {
    // SAFETY: zeros are a valid `flock`, the call uses that one struct, and the descriptor is open.
    let (code, lock) = unsafe {
        let (l_type, l_start, l_len) = (kind.into() as _, start as _, len as _);
        let mut lock = libc::flock { l_type, l_start, l_len, ..std::mem::zeroed() };
        (libc::fcntl(file.as_raw_fd(), command, &raw mut lock), lock)
    };
    if code == 0 { Ok(lock) } else { Err(io::Error::last_os_error()) }
}
