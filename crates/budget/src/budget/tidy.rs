//! Frees unused memory when the budget runs short: idle connections' caches, and freed blocks that
//! the allocator keeps. The caches would otherwise get clients refused, and the budget does not see
//! the blocks at all.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use super::{heap, idle};

/// The time between looks, while the process has under and over a quarter of its budget.
const PERIOD: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(20));
/// A connection that has gone unused for this many looks is idle.
const LOOKS_TO_IDLE: u32 = 10;
/// From this percentage of the budget, well before any client is refused, idle connections are closed.
const SHED_FROM: usize = 25;
/// Freed memory goes back at once from the second percentage, until the process is under the first.
const THRIFT: (usize, usize) = (40, 50);

/// So it does from this percentage in use, when large work reserves more.
const BUSY_FROM: usize = 15;

/// Whether that has happened since the last look.
static IS_BUSY: AtomicBool = AtomicBool::new(false);

/// Large work begins. A crowd of it can free more than the whole budget between two looks.
pub(super) fn before_large_work() {
    if heap::used() > heap::memory() / 100 * BUSY_FROM && !IS_BUSY.swap(true, Relaxed) {
        crate::memory::purge_at_once(true);
    }
}

/// Starts the thread that does this, for as long as the process runs.
pub fn keep_tidy() -> io::Result<()> {
    let pages = File::open("/proc/self/statm").ok();
    let work = move || {
        let (percent, mut is_thrifty) = (heap::memory() / 100, false);
        for look in (0..LOOKS_TO_IDLE).cycle() {
            if look == 0 {
                idle::shed_all(heap::used() > SHED_FROM * percent);
            }
            let held = pages.as_ref().and_then(resident).unwrap_or_else(heap::used);
            is_thrifty = IS_BUSY.swap(false, Relaxed)
                || held > percent * if is_thrifty { THRIFT.0 } else { THRIFT.1 };
            crate::memory::purge_at_once(is_thrifty);
            std::thread::sleep(if held < 25 * percent { PERIOD.0 } else { PERIOD.1 });
        }
    };
    std::thread::Builder::new().name("tidy".into()).spawn(work).map(drop)
}

/// The process's memory, without the kernel's cache of its files.
#[allow(unsafe_code)]
fn resident(pages: &File) -> Option<usize> {
    let mut text = [0; 128];
    let length = pages.read_at(&mut text, 0).ok()?;
    let mut counts =
        str::from_utf8(&text[..length]).ok()?.split(' ').skip(1).map(str::parse::<usize>);
    let (all, of_files) = (counts.next()?.ok()?, counts.next()?.ok()?);
    // SAFETY: it takes no pointers.
    let page = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
    Some(all.saturating_sub(of_files) * page as usize)
}
