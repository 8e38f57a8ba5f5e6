//! One descriptor and one memory map of a file, shared by the whole process.
//!
//! Closing any descriptor of a file drops every lock that the process holds on it, SQLite's too.
//! So each connection holds a [`Mapped`], and the descriptor is closed only with the last.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io;
use std::mem::ManuallyDrop;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::{Mutex, RwLock};

use crate::budget::{EXT4, always_overwrites_in_place, overwrites_in_place};
use crate::durable::Recorder;
use crate::durable::second_names::Guard;
use crate::file::vfs::ReadLocks;
use crate::integrity::checksums::Checksums;

const SMALLEST_MAP: usize = 1 << 30;

/// By device and inode.
static OPEN: Mutex<BTreeMap<(u64, u64), Arc<Shared>>> = Mutex::new(BTreeMap::new());

struct Shared {
    id: (u64, u64),
    file: File,
    /// A file that outgrows its map gets a larger one. The old ones may still be in use.
    maps: Mutex<Vec<MmapRaw>>,
    start: AtomicPtr<u8>,
    /// The file and the map at `start` are at least this long.
    len: AtomicUsize,
    /// Locked to cut the file, and read-locked by those who read it without SQLite's locks.
    cutting: RwLock<()>,
    /// Room can be taken for it beforehand, and any part of it synced.
    overwrites_in_place: bool,
    /// No write to the bytes that it has can need room. Only then is the map writable.
    is_writable: bool,
    is_wal: bool,
    sync_failed: AtomicBool,
    checksums: Checksums,
    locks: Locks,
    /// Of a database whose every commit is journalled before it is shown.
    recorder: Mutex<Weak<Mutex<Recorder>>>,
}

/// Who in this process holds a database's locks.
#[derive(Default)]
pub struct Locks {
    /// Whether it has a [`Lockout`](crate::durable::Lockout).
    pub claimed: AtomicBool,
    /// Whether an [`Admission`](crate::Admission) keeps that lockout's locks after it.
    pub is_kept: AtomicBool,
    /// Whether the lockout holds the write and checkpoint locks, for the process's connections to borrow.
    pub lends: AtomicBool,
    /// Whether each of those two is borrowed.
    pub borrowed: [AtomicBool; 2],
    pub reads: ReadLocks,
    index: Mutex<Option<Arc<File>>>,
}

#[derive(Clone)]
pub struct Mapped(ManuallyDrop<Arc<Shared>>);

impl Mapped {
    pub fn open(path: &Path) -> io::Result<Self> {
        let id_of = |metadata: Metadata| (metadata.dev(), metadata.ino());
        let (named, mut open) = (id_of(path.metadata()?), OPEN.lock());
        if let Some(shared) = open.get(&named) {
            return Ok(Self(ManuallyDrop::new(shared.clone())));
        }
        let file = File::options().read(true).write(true).open(path)?;
        // On overlayfs a file may get another number when it is first opened for writing.
        let id = id_of(file.metadata()?);
        let overwrites_in_place = overwrites_in_place(path) && can_allocate(&file);
        let shared = Arc::new(Shared {
            id,
            file,
            maps: Mutex::default(),
            start: AtomicPtr::default(),
            len: AtomicUsize::new(0),
            cutting: RwLock::default(),
            overwrites_in_place,
            is_writable: overwrites_in_place && always_overwrites_in_place(path),
            is_wal: path.as_os_str().as_encoded_bytes().ends_with(b"-wal"),
            sync_failed: AtomicBool::new(false),
            checksums: Checksums::default(),
            locks: Locks::default(),
            recorder: Mutex::default(),
        });
        open.insert(id, shared.clone());
        Ok(Self(ManuallyDrop::new(shared)))
    }

    pub fn file(&self) -> &File {
        &self.0.file
    }

    pub fn overwrites_in_place(&self) -> bool {
        self.0.overwrites_in_place
    }

    pub fn checksums(&self) -> &Checksums {
        &self.0.checksums
    }

    pub fn locks(&self) -> &Locks {
        &self.0.locks
    }

    pub fn guard(&self) -> &Guard {
        &self.0.checksums.guard
    }

    pub fn record_commits_with(&self, recorder: Option<&Arc<Mutex<Recorder>>>) {
        *self.0.recorder.lock() = recorder.map(Arc::downgrade).unwrap_or_default();
    }

    /// Journals the commit that has just been written to the log, if this database's are.
    pub fn record_commit(&self) -> Option<crate::Result<()>> {
        let recorder = self.0.recorder.lock().upgrade()?;
        // SQLite also asks for a sync of a new log's header.
        let frames = Some(self.checksums().committed_frames()).filter(|frames| *frames > 0);
        Some(frames.map_or(Ok(()), |frames| recorder.lock().record(frames)))
    }

    /// Opens or creates the index of this database's log. It stays open as long as the database
    /// does, for the sake of SQLite's locks on it.
    pub fn index_file(&self, path: &Path) -> io::Result<Arc<File>> {
        let mut index = self.0.locks.index.lock();
        let inode = |metadata: io::Result<Metadata>| metadata.ok().map(|it| it.ino());
        if let Some(file) =
            index.as_ref().filter(|it| inode(it.metadata()) == inode(path.metadata()))
        {
            return Ok(file.clone());
        }
        let mode = self.file().metadata()?.mode() & 0o777;
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(mode)
            .open(path)?;
        Ok(index.insert(Arc::new(file)).clone())
    }

    /// The file's bytes, unless it ends before they do. SQLite's locks must keep them from being
    /// changed or cut off while they are in use.
    pub fn bytes(&self, offset: usize, len: usize) -> io::Result<Option<&[u8]>> {
        if offset + len > self.0.len.load(Ordering::Acquire) && offset + len > self.measure()? {
            return Ok(None);
        }
        if len == 0 {
            return Ok(Some(&[]));
        }
        // SAFETY: the range is inside the file and the map, which lasts as long as `self`.
        Ok(Some(unsafe {
            std::slice::from_raw_parts(self.0.start.load(Ordering::Acquire).add(offset), len)
        }))
    }

    /// Copies bytes that may be changing, and says whether it could. It waits for nothing.
    pub fn copy(&self, offset: usize, out: &mut [u8]) -> bool {
        let Some(_uncut) = self.0.cutting.try_read() else { return false };
        self.bytes(offset, out.len()).ok().flatten().map(|it| out.copy_from_slice(it)).is_some()
    }

    /// Where bytes that the file already has can be replaced with no system call, if they can. Only
    /// the holder of SQLite's write lock may use it in a log, and only a checkpoint in a database.
    pub fn place(&self, offset: usize, len: usize) -> Option<*mut u8> {
        let fits = self.0.is_writable && offset + len <= self.0.len.load(Ordering::Acquire);
        fits.then(|| self.0.start.load(Ordering::Acquire).wrapping_add(offset))
    }

    /// Asks the processor for these bytes, if the file is known to have them.
    pub fn prefetch(&self, offset: usize, len: usize) {
        if offset + len <= self.0.len.load(Ordering::Acquire) {
            prefetch_at(self.0.start.load(Ordering::Acquire).wrapping_add(offset), len);
        }
    }

    fn measure(&self) -> io::Result<usize> {
        let mut maps = self.0.maps.lock();
        let len = self.0.file.metadata()?.len() as usize;
        if maps.last().is_none_or(|map| map.len() < len) {
            let mut options = MmapOptions::new();
            options.len(SMALLEST_MAP.max(2 * len));
            let map = match self.0.is_writable {
                true => options.map_raw(self.file())?,
                false => options.map_raw_read_only(self.file())?,
            };
            if !self.0.is_wal {
                // The kernel would read up to megabytes around each page that its cache lacks. If the
                // file is larger than memory, that pushes out the pages in use. Scans ask for theirs.
                let _ = map.advise(memmap2::Advice::Random);
            }
            self.0.start.store(map.as_ptr().cast_mut(), Ordering::Release);
            maps.push(map);
        }
        self.0.len.store(len, Ordering::Release);
        Ok(len)
    }

    /// Wraps anything that may shorten the file to `len`, since touching a map past its end is
    /// fatal. Readers of what stays do not wait for it.
    pub fn shrink<T>(&self, len: usize, truncate: impl FnOnce() -> T) -> T {
        let _alone = (self.0.cutting.write(), self.0.maps.lock());
        self.0.len.fetch_min(len, Ordering::Release);
        truncate()
    }

    /// Fails for good once it has failed: the kernel then counts the pages that it could not write
    /// as clean, and a later sync would succeed without them.
    pub fn sync(&self) -> io::Result<()> {
        if self.has_failed_to_sync() {
            return Err(io::Error::other("an earlier sync of the file failed"));
        }
        self.synced(self.0.file.sync_data())
    }

    /// Syncs what has been written so far, a part at a time. A disk that is driven to its limit would
    /// hold up the log's syncs too.
    pub fn sync_gently(&self) -> io::Result<()> {
        const STEP: u64 = 256 << 10;
        const PAUSE: Duration = Duration::from_millis(5);
        const LONGEST: Duration = Duration::from_secs(1);
        let steps = self.file().metadata()?.len().div_ceil(STEP);
        for step in 0..steps {
            self.synced(crate::file::copy::write_out(self.file(), step * STEP, STEP, true))?;
            std::thread::sleep(PAUSE.min(LONGEST / steps as u32));
        }
        self.sync_written_out()
    }

    /// Makes durable what [`write_out`](crate::file::copy::write_out) has waited for, and perhaps no more.
    pub fn sync_written_out(&self) -> io::Result<()> {
        if !self.0.overwrites_in_place || self.has_failed_to_sync() {
            return self.sync();
        }
        // On these file systems a sync of any range also saves the file's length and extents, and
        // empties the disk's cache. Only a map offers such a sync.
        self.synced(MmapOptions::new().len(1).map_raw(self.file())?.flush())
    }

    /// Notes how some other kind of sync went.
    pub fn synced(&self, result: io::Result<()>) -> io::Result<()> {
        self.0.sync_failed.fetch_or(result.is_err(), Ordering::Relaxed);
        result
    }

    pub fn has_failed_to_sync(&self) -> bool {
        self.0.sync_failed.load(Ordering::Relaxed)
    }

    /// Call it once the pages that may have been lost are written again.
    pub fn forget_sync_failure(&self) {
        self.0.sync_failed.store(false, Ordering::Relaxed);
    }
}

/// Whether room can be taken for a part that has yet to be written, as a write to a map needs. A file of
/// ext3 has no extents, and so cannot do that.
fn can_allocate(file: &File) -> bool {
    #[cfg(target_os = "linux")]
    if rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type as u32 == EXT4) {
        const HAS_EXTENTS: u32 = 0x8_0000;
        return rustix::fs::ioctl_getflags(file).map_or(true, |it| it.bits() & HAS_EXTENTS != 0);
    }
    true
}

/// Asks for all of a page at once. Its reader would otherwise wait for memory at each step in turn.
pub fn prefetch<T>(page: &[T]) {
    prefetch_at(page.as_ptr().cast(), size_of_val(page));
}

#[allow(unused_variables)]
#[inline]
pub fn prefetch_at(start: *const u8, len: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in (0..len.div_ceil(64)).map(|line| 64 * line) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a hint changes nothing at any address, and every x86-64 processor takes it.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(line).cast()) };
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        let mut open = OPEN.lock();
        // SAFETY: the field is not used again.
        let shared = unsafe { ManuallyDrop::take(&mut self.0) };
        if Arc::strong_count(&shared) == 2 && !shared.sync_failed.load(Ordering::Relaxed) {
            open.remove(&shared.id);
        }
        // Under the lock, so that no other thread has begun to rely on a lock that this drops.
        drop(shared);
    }
}
