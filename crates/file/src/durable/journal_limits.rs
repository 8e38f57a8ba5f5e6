//! How long the page journals may grow before the file is synced, and while it is.
//!
//! A sync writes nearly the whole file, however few changes it saves. Longer journals mean fewer of
//! those, and a longer repair. `journal/sustained-rate.md` has the figures.

use std::time::Duration;

/// A journal is full at half the file's size, or this if that is more.
const LEAST_BYTES: u64 = 16 << 20;
/// None is longer than this, and so all together keep to twice as much.
const MOST_BYTES: u64 = 1 << 30;
/// One that fills sooner than this is in a burst, when the log needs the disk. It may grow so many times as long.
const BURST: (Duration, u64) = (Duration::from_secs(60), 4);
/// A smaller file is synced before the log feels it.
const LARGE_FILE_BYTES: u64 = 128 << 20;

#[derive(Clone, Copy)]
pub(super) struct JournalLimits {
    pub file_bytes: u64,
    /// What all the journals together may take of the disk.
    pub room: u64,
}

impl JournalLimits {
    pub fn is_full(self, bytes: u64, age: Duration) -> bool {
        bytes >= if age < BURST.0 { self.in_burst() } else { self.usual() }
    }

    /// How long the next journal may grow until the file is synced, and these bytes of older ones go.
    pub fn while_syncing(self, old_bytes: u64) -> u64 {
        self.in_burst().min(self.room.saturating_sub(old_bytes))
    }

    fn usual(self) -> u64 {
        (self.file_bytes / 2).clamp(LEAST_BYTES, MOST_BYTES).min(self.room)
    }

    fn in_burst(self) -> u64 {
        let times = if self.file_bytes < LARGE_FILE_BYTES { 1 } else { BURST.1 };
        (self.usual() * times).min(MOST_BYTES).min(self.room / 2).max(self.usual())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_puts_off_the_sync_of_a_large_file_as_far_as_the_disk_has_room() {
        let full_at = |file: u64, room: u64, secs| {
            let limits = JournalLimits { file_bytes: file << 20, room: room << 20 };
            let full = (0..).find(|mib| limits.is_full(mib << 20, Duration::from_secs(secs)));
            full.map(|mib| (mib, limits.while_syncing(mib << 20) >> 20))
        };
        assert_eq!(full_at(800, 9000, 240), Some((400, 1024)));
        assert_eq!(full_at(800, 9000, 15), Some((1024, 1024)));
        assert_eq!(full_at(800, 1024, 15), Some((512, 512)));
        assert_eq!(full_at(200, 1024, 15), Some((400, 400)));
        assert_eq!(full_at(800, 100, 15), Some((100, 0)));
        assert_eq!(full_at(60, 1024, 15), Some((30, 30)));
    }
}
