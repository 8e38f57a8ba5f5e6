//! Keeps the node's own files from filling its disk.
//!
//! The log, the WAL and the page journal each get a share of the room. Only another program's read
//! can push the WAL past its share, and then the writer stops until that read ends.

use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_store::budget::free_disk;

use crate::Error;
use crate::writer::Writer;

/// How often the writer looks, while it has work or is waiting for room.
pub const LOOK_EVERY: Duration = Duration::from_millis(20);
/// With this much to each share it looks an eighth as often, since a look costs as much as a few rows.
const AMPLE_SHARE: u64 = 1 << 30;
/// Each of the three may take this part of the room that is left beside the tables.
const SHARE_DIVISOR: u64 = 6;
/// None is cut below this, which a busy node writes in a moment.
const LEAST_SHARE: u64 = 2 << 20;
/// A shorter wait is for a read that was about to end, and nobody is told of it.
const QUIET_WAIT: Duration = Duration::from_secs(2);

pub struct Room {
    /// The most that the log may keep.
    pub share: u64,
    next_look: Instant,
    waiting_since: Option<Instant>,
}

impl Default for Room {
    fn default() -> Self {
        Self { share: u64::MAX, next_look: Instant::now(), waiting_since: None }
    }
}

impl Writer<'_> {
    /// Gives back what is over its share. Says whether there is room to go on.
    pub(crate) fn keep_room(&mut self) -> Result<bool, Error> {
        let now = Instant::now();
        if now < self.room.next_look && self.room.waiting_since.is_none() {
            return Ok(true);
        }
        let (usage, log) = (self.replica.db.usage()?, &self.replica.log);
        let log_bytes = log.end() - log.reader().start();
        let left = free_disk(self.dir.path()).saturating_sub(usage.growth);
        let share =
            (left.saturating_add(usage.wal_file + log_bytes) / SHARE_DIVISOR).max(LEAST_SHARE);
        self.room.share = share;
        self.room.next_look = now + LOOK_EVERY * if share < AMPLE_SHARE { 1 } else { 8 };
        self.replica.db.limit_files(share);
        let is_held = usage.wal_file > 2 * share && !self.replica.db.cut_wal()?;
        if is_held {
            // Each try costs the writer a sync.
            self.room.next_look += 2 * LOOK_EVERY;
        } else if log_bytes / 2 > share {
            self.trim_now()?;
        }
        // Its end needs room too, for the page journal.
        let must_wait = is_held && usage.wal > left;
        let since = must_wait.then(|| self.room.waiting_since.unwrap_or(now));
        if since.or(self.room.waiting_since).is_some() {
            self.tell_of_wait(since.is_some_and(|since| now > since + QUIET_WAIT), usage.wal);
        }
        self.room.waiting_since = since;
        Ok(!must_wait)
    }

    fn tell_of_wait(&self, is_long: bool, wal_bytes: u64) {
        let cause = is_long.then(|| {
            format!(
                "a read that is held open on data.db has grown data.db-wal to {} MiB, half of the \
                 room on the disk, so this node applies nothing until that read ends",
                wal_bytes >> 20
            )
        });
        let refusal =
            |cause| ApiError::new(Code::NotReady, format!("{cause}; nothing was written"));
        if self.shared.queue.lock().suspend(cause.as_ref().map(refusal)) {
            match &cause {
                Some(cause) => tracing::warn!("{cause}"),
                None => tracing::info!("there is room on the disk again"),
            }
        }
        self.shared.stats.lock().stuck = cause;
    }
}
