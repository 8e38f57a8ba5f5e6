//! Whether a node that is far behind should go on pulling, or take a snapshot.
//!
//! At first only sizes are known. But the time that a byte of log takes differs a hundredfold with
//! the rows, their indexes, the machine and the link. So the node also times its own replay, and
//! turns to a snapshot when that would end too late and a snapshot would end sooner.

use crate::ids::{Address, Micros, SECOND};
use crate::wire::{Left, Rest};

/// How much dearer a byte of log usually is than a byte of snapshot.
const REPLAY_SLOWDOWN: u64 = 20;
/// A node that serves clients would rather replay than hold up its writes. At 4M rows this allows
/// 85 MB, and three hours of one region in sixty are about 65.
const SERVING_SLOWDOWN: u64 = 12;
/// What a node usually replays in the time that it takes to arrange any snapshot.
const SNAPSHOT_OVERHEAD_BYTES: u64 = 16 << 20;
/// A replay may end this long after the last live write. Copies must match after 30 s.
const PATIENCE: Micros = 20 * SECOND;
/// Until writes have paused for the first of these, it may take the second. A snapshot would hold up
/// this node's writes, and then put it so far ahead of its peers that they must hold up its next.
const PAUSE: Micros = 2 * SECOND;
const LIVE_PATIENCE: Micros = 120 * SECOND;
/// A speed counts once it has been measured for this long, and forgets what is much older.
const SAMPLE: Micros = 2 * SECOND;
/// A writer is slow at first, while it reads in what old changes must be compared with, and after
/// an install. So no replay is judged before it has run for this long.
const TRIAL: Micros = 5 * SECOND;
/// A replay is over once it has neither had an answer nor kept the writer busy for this long.
const LAPSE: Micros = 12 * SECOND;
/// A snapshot takes this long, plus the time for its file at [`INSTALL`] and for its transfer.
const SNAPSHOT_OVERHEAD: Micros = SECOND;
const INSTALL: Speed = Speed { bytes: 200_000_000, time: SECOND };
/// It compresses to half, brings this much log along, and goes no faster than a donor's budget.
const SNAPSHOT_LOG_BYTES: u64 = 4 << 20;
const BUDGET: Speed = Speed { bytes: 100_000_000, time: SECOND };

/// So many bytes took so long.
#[derive(Clone, Copy, Debug, Default)]
pub struct Speed {
    pub bytes: u64,
    pub time: Micros,
}

impl Speed {
    fn add(&mut self, more: Self) {
        if self.time > 2 * SAMPLE {
            (self.bytes, self.time) = (self.bytes / 2, self.time / 2);
        }
        (self.bytes, self.time) = (self.bytes + more.bytes, self.time + more.time);
    }

    fn time_for(self, bytes: u64) -> Micros {
        bytes.saturating_mul(self.time).checked_div(self.bytes).unwrap_or(0)
    }

    fn if_known(self) -> Self {
        if self.time >= SAMPLE { self } else { Self::default() }
    }
}

/// Whether the sizes alone call for a snapshot.
pub fn is_too_much(left: Left, is_serving: bool) -> bool {
    let slowdown = if is_serving { SERVING_SLOWDOWN } else { REPLAY_SLOWDOWN };
    left.log_bytes > SNAPSHOT_OVERHEAD_BYTES + left.file_bytes / slowdown
}

/// A run of long pulls, until what they brought is applied.
#[derive(Debug)]
pub struct Forecast {
    /// The peer that answered last, and what it had left.
    peer: Address,
    left: Left,
    /// The bytes that are still to be applied, whether they are here or there.
    owed: u64,
    began: Micros,
    trial_ends: Micros,
    moved_at: Micros,
    link: Speed,
    /// Counts only the time for which the writer had plenty to do.
    writer: Speed,
    loaded_since: Option<Micros>,
    /// What it has done since it last finished its oldest transaction. It may be far into a large
    /// one, so this is not yet its speed.
    unsettled: Speed,
}

impl Forecast {
    pub fn new(now: Micros, peer: Address) -> Self {
        Self {
            peer,
            left: Left::default(),
            owed: 0,
            began: now,
            trial_ends: now + TRIAL,
            moved_at: now,
            link: Speed::default(),
            writer: Speed::default(),
            loaded_since: None,
            unsettled: Speed::default(),
        }
    }

    pub fn is_over(&self, now: Micros) -> bool {
        self.owed == 0 || self.loaded_since.is_none() && now > self.moved_at + LAPSE
    }

    /// A long answer has ended, and `here` bytes wait in the inbox.
    pub fn on_answer(&mut self, now: Micros, peer: Address, link: Speed, rest: Rest, here: u64) {
        let left =
            if let Rest::More(left) = rest { left } else { Left { log_bytes: 0, ..self.left } };
        (self.peer, self.left, self.moved_at) = (peer, left, now);
        self.owed = left.log_bytes.saturating_add(here);
        self.link.add(link);
    }

    /// No snapshot came. The replay is as late as it was, but has its turn before the next search.
    pub fn postpone(&mut self, now: Micros) {
        self.trial_ends = now + TRIAL;
    }

    pub fn set_loaded(&mut self, now: Micros, is_loaded: bool) {
        self.loaded_since = is_loaded.then(|| self.loaded_since.unwrap_or(now));
    }

    /// `has_oldest` says that the commit had the oldest transaction that the writer was given.
    pub fn on_committed(&mut self, now: Micros, bytes: u64, has_oldest: bool) {
        if let Some(since) = self.loaded_since.take() {
            self.unsettled.bytes += bytes;
            self.unsettled.time += now - since;
            self.moved_at = now;
        }
        if has_oldest {
            let done = std::mem::take(&mut self.unsettled);
            self.owed = self.owed.saturating_sub(done.bytes.max(bytes));
            self.writer.add(done);
        }
    }

    /// Gives a donor if the replay would end too late, and later than a snapshot. `live_at` is
    /// when the last live write came, and `last_took` how long a snapshot lately took this node.
    pub fn donor(&self, now: Micros, live_at: Micros, last_took: Micros) -> Option<Address> {
        // A replay of one answer has not shown how large a snapshot is.
        let Left { log_bytes, file_bytes } = self.left;
        let file_bytes = (file_bytes > 0).then_some(file_bytes)?;
        let replay = Micros::max(
            self.writer.if_known().time_for(self.owed),
            self.link.if_known().time_for(log_bytes),
        );
        let image = file_bytes / 2 + SNAPSHOT_LOG_BYTES;
        let transfer = self.link.time_for(image).max(BUDGET.time_for(image));
        let snapshot = transfer.saturating_add(SNAPSHOT_OVERHEAD + INSTALL.time_for(file_bytes));
        let patience = if now < live_at + PAUSE { LIVE_PATIENCE } else { PATIENCE };
        let allowed = (self.began.max(live_at) + patience).saturating_sub(now);
        // Speeds may mislead, and one snapshot must not lead to the next for ever.
        let is_late = replay > allowed.max(snapshot).max(2 * last_took);
        (is_late && now >= self.trial_ends).then_some(self.peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::MILLI;

    const MB: u64 = 1_000_000;

    fn forecast(link_rate: u64, log_bytes: u64, file_bytes: u64) -> Forecast {
        let peer = ([127, 0, 0, 1], 1).into();
        let mut forecast = Forecast::new(0, peer);
        let link = Speed { bytes: 2 * link_rate, time: 2 * SECOND };
        forecast.on_answer(0, peer, link, Rest::More(Left { log_bytes, file_bytes }), 0);
        forecast
    }

    /// The second in which it turns to a snapshot, while live writes go on until `live_until`.
    fn turns_at(mut it: Forecast, live_until: u64, rate: impl Fn(u64) -> u64) -> Option<u64> {
        (1..).find_map(|second| {
            it.set_loaded((second - 1) * SECOND, true);
            it.on_committed(second * SECOND, rate(second), true);
            let turns = it.donor(second * SECOND, live_until.min(second) * SECOND, 0).is_some();
            (turns || it.is_over(second * SECOND)).then_some(turns.then_some(second))
        })?
    }

    #[test]
    fn a_replay_gives_way_when_it_would_end_late_and_a_snapshot_sooner() {
        let fast = || forecast(100 * MB, 60 * MB, 850 * MB);
        assert_eq!(turns_at(fast(), 0, |_| 4 * MB), None);
        assert_eq!(turns_at(fast(), 0, |_| MB), Some(5));
        assert_eq!(turns_at(fast(), 0, |second| if second < 6 { 4 * MB } else { MB }), Some(7));
        assert_eq!(turns_at(fast(), 10, |_| MB), Some(12));
        assert_eq!(turns_at(fast(), 99, |_| MB / 4), Some(5));
        // It takes 21.4 s, which is late only if writes stop at once.
        assert_eq!(turns_at(fast(), 0, |_| 2_800_000), Some(5));
        assert_eq!(turns_at(fast(), 2, |_| 2_800_000), None);
        // On a thin link the smaller of the two wins.
        assert_eq!(turns_at(forecast(MB, 60 * MB, 850 * MB), 0, |_| MB), None);
        let thin = forecast(MB / 4, 15 * MB, MB);
        assert!(thin.donor(TRIAL, 0, 0).is_some() && thin.donor(TRIAL, 0, 31 * SECOND).is_none());
    }

    #[test]
    fn neither_a_pace_nor_small_transactions_that_pass_a_large_one_count_as_slowness() {
        let mut paced = forecast(100 * MB, 60 * MB, 850 * MB);
        let mut passed = forecast(100 * MB, 60 * MB, 850 * MB);
        for now in (1..=100).map(|tenth| tenth * 100 * MILLI) {
            paced.set_loaded(now - 25 * MILLI, true);
            paced.on_committed(now, MB / 10, true);
            passed.set_loaded(now - 100 * MILLI, true);
            passed.on_committed(now, 1000, false);
            assert_eq!((paced.donor(now, now, 0), passed.donor(now, now, 0)), (None, None));
        }
    }
}
