//! For a file that is not all in the kernel's cache. `journal/cold-files.md` has the figures.
//!
//! While the process waits for pages, the file counts as *cold*, and the writer asks the disk for many keys'
//! pages at once. And a scan of a file that could never fit gives back what it has brought into the cache.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_core::threshold::{Path, Threshold};
use parking_lot::Mutex;

use super::mapped::Mapped;
use super::read_ahead::ReadAhead;
use crate::durable::ask_for;

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Files are cold once so many pages were not in memory between two looks, and for this long afterwards.
const LEAST_MISSES: Threshold<u64> = Path::Spilling.at(4, 0);
const COLD_FOR: Duration = Duration::from_secs(1);
/// What a scan keeps in the cache of the pages that it has brought there.
const KEPT_BYTES: usize = 8 << 20;
/// A read of this length is taken for a part of a scan.
const BULK_BYTES: usize = 32 << 10;

static IS_COLD: AtomicBool = AtomicBool::new(false);
/// The pages that were asked for ahead. Unlike those that a thread has waited for, the kernel does not count them.
static ASKED: AtomicU64 = AtomicU64::new(0);
static LAST_LOOK: Mutex<Option<Look>> = Mutex::new(None);
static MACHINE_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    misses: u64,
    cold_until: Instant,
}

/// Sets all the memory that the process and its files' cache may have. Until then every file is taken to fit.
pub fn set_machine_memory(bytes: u64) {
    MACHINE_BYTES.store(bytes, Relaxed);
}

/// About the most that the kernel's cache can have of a file.
pub(crate) fn cache_bytes() -> u64 {
    let all = MACHINE_BYTES.load(Relaxed);
    all - (crate::budget::used() as u64).min(all / 2)
}

/// How many pages this process has asked the disk for ahead of their use.
pub fn pages_read_ahead() -> u64 {
    ASKED.load(Relaxed)
}

#[inline]
pub fn is_cold() -> bool {
    IS_COLD.load(Relaxed)
}

/// Call it before each batch.
pub(crate) fn review() {
    let (now, mut last) = (Instant::now(), LAST_LOOK.lock());
    if last.is_some_and(|it| now < it.at + LOOK_EVERY) {
        return;
    }
    let misses = major_faults() + pages_read_ahead();
    let before = last.unwrap_or(Look { at: now, misses, cold_until: now });
    let has_waited = misses.saturating_sub(before.misses) >= LEAST_MISSES.get();
    let cold_until = if has_waited { now + COLD_FOR } else { before.cold_until };
    *last = Some(Look { at: now, misses, cold_until });
    IS_COLD.store(now < cold_until, Relaxed);
}

fn major_faults() -> u64 {
    // SAFETY: zeros are valid for its numbers, which the call only fills in.
    unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage.ru_majflt as u64
    }
}

/// Starts to read a page, unless the cache has it.
pub(crate) fn ask_disk(file: &Mapped, bytes: Range<usize>) {
    for_each_uncached(file, bytes, |run| {
        ASKED.fetch_add(1, Relaxed);
        ask_for(file, run);
    });
}

/// Starts to read these pages, which are in order. Through the map, each would be waited for by itself.
pub(crate) fn ask_for_pages(file: &Mapped, pages: &[u32], page_size: usize) {
    for run in pages.chunk_by(|page, next| next.wrapping_sub(*page) <= 1) {
        let (first, last) = (run[0] as usize, run[run.len() - 1] as usize);
        ask_for(file, (first - 1) * page_size..last * page_size);
    }
}

/// Visits the runs of the kernel's pages that have some of these bytes, and that its cache lacks.
fn for_each_uncached(file: &Mapped, bytes: Range<usize>, mut visit: impl FnMut(Range<usize>)) {
    // SAFETY: the call takes no pointers.
    let size = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let mut at = bytes.start / size * size;
    let Ok(Some(mapped)) = file.bytes(at, bytes.end - at) else { return };
    let mut states = vec![0u8; mapped.len().div_ceil(size)];
    // SAFETY: the map begins at one of the kernel's pages, and the call stores a byte for each. It reads none.
    let code = unsafe {
        libc::mincore(mapped.as_ptr().cast_mut().cast(), mapped.len(), states.as_mut_ptr().cast())
    };
    for run in states.chunk_by(|a, b| (a ^ b) & 1 == 0).filter(|_| code == 0) {
        let start = at;
        at += run.len() * size;
        if run[0] & 1 == 0 {
            visit(start..at);
        }
    }
}

/// Keeps background reads from pushing the pages that are in use out of the cache.
pub(crate) struct Passage {
    file: Mapped,
    ahead: ReadAhead,
    /// Oldest first, and their length.
    brought: VecDeque<Range<usize>>,
    bytes: usize,
}

impl Passage {
    /// `None` if a file of this length fits in the cache, so that it had better stay there.
    pub fn of(file: &Mapped, len: u64) -> Option<Self> {
        let ((ahead, brought), file) = (Default::default(), file.clone());
        (len > cache_bytes()).then_some(Self { file, ahead, brought, bytes: 0 })
    }

    /// Call it before these bytes are read. The kernel then reads nothing ahead by itself.
    pub fn before_read(&mut self, bytes: Range<usize>) {
        while self.bytes > KEPT_BYTES {
            self.give_back_oldest();
        }
        let next = match bytes.len() {
            len @ BULK_BYTES.. => Some(bytes.end..bytes.end + len),
            _ => self.ahead.after(bytes.start),
        };
        for part in [bytes].into_iter().chain(next) {
            for_each_uncached(&self.file, part, |run| {
                ask_for(&self.file, run.clone());
                self.bytes += run.len();
                self.brought.push_back(run);
            });
        }
    }

    /// The kernel keeps a page that has been changed or mapped meanwhile.
    fn give_back_oldest(&mut self) {
        let Some(run) = self.brought.pop_front() else { return };
        self.bytes -= run.len();
        #[cfg(target_os = "linux")]
        {
            let (len, advice) =
                (std::num::NonZero::new(run.len() as u64), rustix::fs::Advice::DontNeed);
            let _ = rustix::fs::fadvise(self.file.file(), run.start as u64, len, advice);
        }
    }
}

impl Drop for Passage {
    fn drop(&mut self) {
        while !self.brought.is_empty() {
            self.give_back_oldest();
        }
    }
}
