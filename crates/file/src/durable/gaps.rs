//! When the checkpointer asks the [`Drain`] for a gap among long reads, and when it gives up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Checkpointer;
use crate::durable::drain::{Drain, Progress};

/// A log that reads have kept from starting over gets a gap at this length.
const FIRST_GAP_BYTES: u64 = 32 << 20;
/// Attempts in one gap. A quick read, which takes no lease, may be in the way of any one.
const TRIES: u32 = 3;
/// Both the reads that are open and those that begin meanwhile must end within this time.
const PATIENCE: Duration = Duration::from_millis(500);
const PATIENCE_AT_LIMIT: Duration = Duration::from_secs(4);
/// An attempt that is older says nothing of whether a read is still open.
const SIGHTING_LIFE: Duration = Duration::from_secs(1);

/// A read that was in the way while the node had no long one of its own.
#[derive(Clone, Copy)]
struct OutsideRead {
    /// How far it lets the log be copied.
    frame: u32,
    first_seen: Instant,
    last_seen: Instant,
}

pub(super) struct Gaps {
    pub drain: Arc<Drain>,
    /// Attempts that are left in the gap that is open, or 0.
    tries: u32,
    /// The log's length from which to ask for the next, if it is later than the first.
    next_at: u64,
    /// How far the log had been copied when a gap last did not help. Then another program's read
    /// was in the way.
    stuck_at: Option<u32>,
    /// The log's length at the last look.
    seen: u64,
    outside: Option<OutsideRead>,
}

impl Gaps {
    pub fn new(drain: Arc<Drain>) -> Self {
        Self { drain, tries: 0, next_at: 0, stuck_at: None, seen: 0, outside: None }
    }

    pub fn is_open(&self) -> bool {
        self.tries > 0
    }

    /// Takes the log's length, and says whether a gap is waiting for reads to end.
    pub fn is_waiting(&mut self, wal_bytes: u64) -> bool {
        self.drain.add_written(wal_bytes.checked_sub(self.seen).unwrap_or(wal_bytes));
        self.seen = wal_bytes;
        match self.is_open().then(|| self.drain.progress()) {
            Some(Progress::Waiting) => return true,
            Some(Progress::TimedOut) => self.give_up(),
            Some(Progress::Drained) | None => {}
        }
        false
    }

    /// How long the writer should wait for other programs' reads in this attempt. That helps if they
    /// overlap, and not if one stays open.
    pub fn patience(&self) -> Option<Duration> {
        let time = if self.seen < self.drain.limit() { PATIENCE } else { PATIENCE_AT_LIMIT };
        (self.tries == 1 && self.stuck_at.is_some()).then_some(time)
    }

    /// Notes an attempt that a read was in the way of, and says whether to make another at once.
    pub fn on_held(&mut self, copied: u32) -> bool {
        let now = Instant::now();
        let known = self.outside.filter(|it| it.frame == copied).map(|it| it.first_seen);
        let first_seen = known.or((!self.drain.has_leases()).then_some(now));
        self.outside =
            first_seen.map(|first_seen| OutsideRead { frame: copied, first_seen, last_seen: now });
        match self.tries {
            0 => {
                let is_due = self.seen >= self.next_at.max(FIRST_GAP_BYTES.min(self.drain.limit()));
                if is_due && self.stuck_at != Some(copied) && self.drain.close(self.seen) {
                    self.tries = TRIES;
                }
            }
            1 => {
                self.stuck_at = Some(copied);
                self.give_up();
            }
            _ => self.tries -= 1,
        }
        self.is_open()
    }

    /// The log is left to grow for now, which is no reason for a gap.
    pub fn put_off(&mut self) {
        self.next_at = (self.seen + FIRST_GAP_BYTES).min(self.drain.limit());
    }

    /// Past the limit the next attempt comes soon, since reads that overlap spoil some by chance.
    pub fn give_up(&mut self) {
        let (later, limit) = (|part| self.seen + self.seen / part, self.drain.limit());
        let next_at = if self.seen < limit { later(4).min(limit) } else { later(16) };
        (self.tries, self.next_at) = (0, next_at);
        self.drain.open();
    }

    pub fn on_started_over(&mut self) {
        (self.tries, self.next_at, self.stuck_at, self.seen) = (0, 0, None, 0);
        self.outside = None;
        self.drain.open();
    }
}

impl Checkpointer {
    /// How long one read of another program has been in the way, if it still was a moment ago.
    pub fn held_from_outside_for(&self) -> Option<Duration> {
        let read = self.gaps.outside.filter(|it| it.last_seen.elapsed() < SIGHTING_LIFE)?;
        Some(read.last_seen - read.first_seen)
    }
}

impl Drop for Gaps {
    fn drop(&mut self) {
        self.drain.open();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_spoilt_gaps_take_the_log_little_past_its_limit() {
        let (mut gaps, mut spoilt) = (Gaps::new(Arc::default()), 0);
        gaps.drain.set_limit(100 << 20);
        for mebibytes in 100..=130 {
            gaps.is_waiting(u64::from(mebibytes) << 20);
            spoilt += usize::from(gaps.on_held(mebibytes));
            while gaps.is_open() {
                gaps.on_held(mebibytes);
            }
        }
        assert!(spoilt > 4, "{spoilt}");
    }
}
