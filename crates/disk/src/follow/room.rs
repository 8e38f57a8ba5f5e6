//! Keeps a follower's WAL and page journal to [a member's shares](crate::writer::room) of its disk.

use std::time::Instant;

use meshrow_store::budget::free_disk;

use super::replica::Replica;
use crate::threads::shared::Shared;
use crate::writer::room::{LOOK_EVERY, QUIET_WAIT, cause_of_wait, share_of};
use crate::{Directory, Error};

#[derive(Default)]
pub(super) struct Room {
    next_look: Option<Instant>,
    waiting_since: Option<Instant>,
}

impl Room {
    /// Gives back what is over its share. Says whether there is room to go on.
    pub fn keep(
        &mut self,
        replica: &mut Replica,
        (dir, shared): (&Directory, &Shared),
    ) -> Result<bool, Error> {
        let now = Instant::now();
        if self.next_look.is_none_or(|at| at <= now) {
            let usage = replica.db.usage()?;
            let left = free_disk(dir.path()).saturating_sub(usage.growth);
            let share = share_of(left, usage.wal_file + replica.log_bytes());
            replica.db.limit_files(share);
            let is_held = usage.wal_file > 2 * share && !replica.db.cut_wal()?;
            // Each try costs a sync.
            self.next_look = Some(now + LOOK_EVERY * if is_held { 3 } else { 1 });
            // The read's end needs room too, for the page journal.
            self.waiting_since =
                (is_held && usage.wal > left).then(|| self.waiting_since.unwrap_or(now));
            let is_long = self.waiting_since.is_some_and(|since| now > since + QUIET_WAIT);
            let cause = is_long.then(|| cause_of_wait(usage.wal));
            let stuck = &mut shared.stats.lock().stuck;
            if let Some(cause) = cause.as_ref().filter(|_| stuck.is_none()) {
                tracing::warn!("{cause}");
            }
            *stuck = cause;
        }
        Ok(self.waiting_since.is_none())
    }
}
