//! The queues of the links that many nodes share. They live in a file beside the links file, which
//! every node on the machine maps.
#![allow(unsafe_code)]

use std::{
    fs::OpenOptions,
    io,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use memmap2::MmapRaw;
use rustix::time::{ClockId, clock_gettime};

use super::file::MOST_BOTTLENECKS;

/// For each way through each bottleneck: when its queue will be empty, by the machine's steady clock.
type Slots = [AtomicU64; 2 * MOST_BOTTLENECKS];

/// A later time than this from now was booked before the machine last booted.
const FROM_ANOTHER_BOOT: Duration = Duration::from_secs(120);

/// One way through a bottleneck.
#[derive(Debug, Clone, Copy)]
pub(super) struct Neck {
    pub slot: usize,
    pub bytes_a_second: f64,
    pub longest_queue: Duration,
}

pub(super) struct Queues(MmapRaw);

impl Queues {
    pub fn beside(links: &Path) -> io::Result<Queues> {
        let mut options = OpenOptions::new();
        let file =
            options.read(true).write(true).create(true).open(links.with_extension("queues"))?;
        file.set_len(size_of::<Slots>() as u64)?;
        MmapRaw::map_raw(&file).map(Queues)
    }

    /// How long a packet that comes `after` from now takes to pass, unless the queue is full.
    pub fn pass(&self, neck: Neck, bytes: usize, after: Duration) -> Option<Duration> {
        // SAFETY: the map is aligned to a page and as long as the slots, which only atomics touch.
        let slots = unsafe { &*self.0.as_ptr().cast::<Slots>() };
        let comes = Duration::try_from(clock_gettime(ClockId::Monotonic)).ok()? + after;
        let mut passed = comes;
        let book = |free: u64| {
            let free =
                Some(Duration::from_nanos(free)).filter(|it| *it < comes + FROM_ANOTHER_BOOT);
            let begins = free.map_or(comes, |free| free.max(comes));
            passed = begins + Duration::from_secs_f64(bytes as f64 / neck.bytes_a_second);
            (begins <= comes + neck.longest_queue).then_some(passed.as_nanos() as u64)
        };
        slots[neck.slot].fetch_update(Relaxed, Relaxed, book).ok()?;
        Some(passed - comes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_who_map_the_file_fill_one_queue_which_then_drops() {
        let dir = tempfile::tempdir().unwrap();
        let [one, other] = [(); 2].map(|()| Queues::beside(&dir.path().join("links")).unwrap());
        let neck = Neck { slot: 3, bytes_a_second: 10.0, longest_queue: Duration::from_secs(50) };
        let seconds =
            |queues: &Queues, neck| Some(queues.pass(neck, 500, Duration::ZERO)?.as_secs());
        assert_eq!(seconds(&one, neck), Some(50));
        assert!(seconds(&other, neck) > Some(50));
        assert_eq!(
            [seconds(&one, neck), seconds(&one, Neck { slot: 2, ..neck })],
            [None, Some(50)]
        );
    }
}
