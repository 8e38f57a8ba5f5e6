//! Keeps the node's own files from filling its disk.
//!
//! The log, the WAL and the page journal each get a share of the room on their disk. Only another
//! program's read can push the WAL past its share, and then the writer stops until that read ends. A peer's
//! transaction whose pages do not fit is undone and waits, while other origins go on.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use meshrow_core::ids::{HlcTimestamp, TxnId};
use meshrow_core::txn::Txn;
use meshrow_core::wire::Want;
use meshrow_log::Reader;
use meshrow_model::{ApiError, Code};
use meshrow_store::budget::free_disk;
use meshrow_store::{Database, Packing};

use crate::recovery::full;
use crate::writer::Writer;
use crate::{Error, staging};

/// How often the writer looks, while it has work or is waiting for room.
pub const LOOK_EVERY: Duration = Duration::from_millis(20);
/// With this much to each share it looks an eighth as often, since a look costs as much as a few rows.
const AMPLE_SHARE: u64 = 1 << 30;
/// Each of the three may take this part of the room that is left beside the tables.
const SHARE_DIVISOR: u64 = 6;
/// None is cut below this, which a busy node writes in a moment.
const LEAST_SHARE: u64 = 2 << 20;
/// A shorter wait is for a read that was about to end, and nobody is told of it.
pub const QUIET_WAIT: Duration = Duration::from_secs(2);
/// A batch may always take this much. If it cannot, the disk is full for all work alike.
const LEAST_BATCH: u64 = 8 << 20;
/// Far more than the small writes of one batch can change.
const AMPLE_BATCH: u64 = 1 << 30;
/// What a batch leaves for the fragments of peers' next transactions.
const FOR_FRAGMENTS: u64 = 16 << 20;
/// A transaction that did not fit is tried again after this long, or once there is a quarter more room.
const TRY_AGAIN: Duration = Duration::from_secs(30);
/// Until this format a node may go back to a release that cannot read packed patches.
const PACKED_PATCHES: u32 = 6;

pub struct Room {
    /// The most that a batch's pages may take.
    for_batch: u64,
    /// What the log has taken of that since the last look.
    logged: u64,
    /// The most that a batch may add to a log that has a disk of its own.
    for_log: u64,
    has_reserve: bool,
    /// The lesser of the two rooms at the last try of each transaction that waits for more, and the time.
    postponed: HashMap<HlcTimestamp, (u64, Instant)>,
    /// The most that the log may keep.
    pub share: u64,
    next_look: Instant,
    waiting_since: Option<Instant>,
}

impl Default for Room {
    fn default() -> Self {
        let (share, for_batch, postponed) = (u64::MAX, u64::MAX, HashMap::new());
        Self {
            for_batch,
            logged: 0,
            for_log: u64::MAX,
            has_reserve: false,
            postponed,
            share,
            next_look: Instant::now(),
            waiting_since: None,
        }
    }
}

impl Room {
    /// Does `work` in the open batch, or gives `None`, having done nothing, if the disk lacks the room.
    /// `log_bytes` gives what it will add to the log.
    pub fn fit<T>(
        &mut self,
        db: &mut Database,
        log_bytes: impl Fn(&T) -> usize,
        work: impl FnOnce(&mut Database) -> meshrow_store::Result<T>,
    ) -> meshrow_store::Result<Option<T>> {
        let logged = |done: &T| self.logged + log_bytes(done) as u64;
        let done = db.within_room(self.for_batch, |done| self.charge(logged(done)), work)?;
        self.logged = done.as_ref().map_or(self.logged, logged);
        Ok(done)
    }

    /// The same for peers' transactions. A very large one gives back the file that it was staged in
    /// before its pages are journalled, which makes up for its record and for the next one's
    /// fragments.
    pub fn fit_peers<T>(
        &mut self,
        db: &mut Database,
        txns: &[Txn],
        work: impl FnOnce(&mut Database) -> meshrow_store::Result<T>,
    ) -> meshrow_store::Result<Option<T>> {
        let bytes = txns.iter().map(Txn::encoded_len).sum();
        if txns.len() > 1 || bytes as u64 <= FOR_FRAGMENTS {
            return self.fit(db, |_| bytes, work);
        }
        if !self.can_log(bytes) {
            return Ok(None);
        }
        let room = self.for_batch.saturating_add(FOR_FRAGMENTS);
        let done = db.within_room(room, |_| self.charge(self.logged), work)?;
        if done.is_some() {
            self.logged += bytes as u64;
            // Other threads let go of that file only once they have heard of the commit.
            staging::token_of(&txns[0]).into_iter().for_each(|it| db.await_room_of(it));
        }
        Ok(done)
    }

    /// Whether small writes are sure to fit, so that their pages need not be counted at once.
    pub fn is_ample(&self) -> bool {
        self.for_batch >= AMPLE_BATCH
    }

    /// Whether the writer applies nothing until some read ends.
    pub fn is_waiting(&self) -> bool {
        self.waiting_since.is_some()
    }

    /// Whether a log on a disk of its own has room for this much more.
    pub fn can_log(&self, bytes: usize) -> bool {
        self.logged + bytes as u64 <= self.for_log
    }

    /// What this much of the log takes of the batch's room. It takes all, if its own disk is too small.
    fn charge(&self, logged: u64) -> u64 {
        match self.for_log {
            u64::MAX => logged,
            room if logged <= room => 0,
            _ => u64::MAX,
        }
    }

    /// Whether the transaction is known not to fit.
    pub fn postpones(&self, stamp: HlcTimestamp) -> bool {
        self.postponed.contains_key(&stamp)
    }

    /// The transaction did not fit into the batch, which is now as it was before.
    pub fn postpone(&mut self, stamp: HlcTimestamp, db: &Database) {
        // Otherwise it may fit into the next.
        if db.batch_bytes() < self.for_batch / 4 {
            self.postponed.insert(stamp, (self.for_batch.min(self.for_log), Instant::now()));
        }
    }

    /// Why a transaction whose record has this size did not fit.
    pub fn shortage(&self, log_bytes: usize) -> String {
        let (for_batch, for_log) = (self.for_batch >> 20, self.for_log >> 20);
        match self.can_log(log_bytes) {
            true => format!(
                "its pages need more of the disk than the {for_batch} MiB that they may take"
            ),
            false => format!("its record needs more than the {for_log} MiB on the log's disk"),
        }
    }
}

/// Gives a very large transaction the log's bytes in place of its own. The engine keeps it while peers
/// ask for fragments, and [`Room::fit_peers`] has counted on the room of the file that it was staged in.
pub fn leave_staged_copy(txn: &mut Txn, log: &Reader) {
    if txn.encoded_len() as u64 <= FOR_FRAGMENTS {
        return;
    }
    let TxnId { origin, version } = txn.id();
    let pulled = log.pull(&[Want { origin, after: version - 1, until: version }], u64::MAX);
    if let Some(logged) = pulled.and_then(|mut it| Txn::decode(it.records.pop()?.payload).ok()) {
        *txn = logged;
    }
}

/// What the log, the WAL or the page journal may take, if they have `used` so much.
pub fn share_of(left: u64, used: u64) -> u64 {
    (left.saturating_add(used) / SHARE_DIVISOR).max(LEAST_SHARE)
}

pub fn cause_of_wait(wal_bytes: u64) -> String {
    format!(
        "a read that is held open on data.db has grown data.db-wal to {} MiB, half of the room on \
         the disk, so this node applies nothing until that read ends",
        wal_bytes >> 20
    )
}

impl Writer<'_> {
    /// Gives back what is over its share. Says whether there is room to go on.
    pub(crate) fn keep_room(&mut self) -> Result<bool, Error> {
        let now = Instant::now();
        let is_due = now >= self.room.next_look || self.room.logged > LEAST_SHARE / 2;
        if !is_due && self.room.waiting_since.is_none() {
            return Ok(true);
        }
        if self.room.for_batch < AMPLE_SHARE {
            // Otherwise the room that batches have yet to show could be counted as free.
            self.drain()?;
        }
        let (usage, log) = (self.replica.db.usage()?, &self.replica.log);
        let log_bytes = log.end() - log.reader().start();
        let left = free_disk(self.dir.path()).saturating_sub(usage.growth);
        let mut left_for_log = self.dir.free_on_log_disk();
        if !self.room.has_reserve
            && left_for_log.is_some_and(|it| full::reserve_for_log(self.dir, it))
        {
            (self.room.has_reserve, left_for_log) = (true, self.dir.free_on_log_disk());
        }
        let share = share_of(left, usage.wal_file + left_for_log.map_or(log_bytes, |_| 0));
        self.room.share = left_for_log.map_or(share, |left| share_of(left, log_bytes));
        self.room.for_log =
            left_for_log.map_or(u64::MAX, |left| left.saturating_sub(LEAST_SHARE).max(LEAST_SHARE));
        // What the WAL holds has yet to be journalled, and peers' fragments arrive while a batch
        // runs.
        let owed = 2 * usage.wal + FOR_FRAGMENTS;
        let for_batch = left.saturating_add(usage.wal_file).saturating_sub(owed);
        (self.room.for_batch, self.room.logged) = (for_batch.max(LEAST_BATCH), 0);
        let least = for_batch.min(self.room.for_log);
        self.room.postponed.retain(|_, (room, at)| least < *room / 4 * 5 && now < *at + TRY_AGAIN);
        self.room.next_look =
            now + LOOK_EVERY * if share.min(self.room.share) < AMPLE_SHARE { 1 } else { 8 };
        self.replica.db.limit_files(share);
        let may_pack = self.replica.fleet_state.format() >= PACKED_PATCHES;
        self.replica.db.pack_patches(if may_pack { Packing::WhenSlow } else { Packing::Never });
        let is_in_the_way = !self.room.postponed.is_empty() && usage.wal > LEAST_SHARE;
        let is_held =
            (usage.wal_file > 2 * share || is_in_the_way) && !self.replica.db.cut_wal()?;
        if is_held {
            // Each try costs the writer a sync.
            self.room.next_look += 2 * LOOK_EVERY;
        }
        if (!is_held || left_for_log.is_some()) && log_bytes / 2 > self.room.share {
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
        let cause = is_long.then(|| cause_of_wait(wal_bytes));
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
