//! How long a node that is far behind would take by pulling on, and how long by a snapshot.
//!
//! The time that a byte of log takes differs a hundredfold with the rows, their indexes, the machine
//! and the link. So the node times its own writer and its link. A snapshot's work is counted in the
//! bytes of log that would take as long, so a shortage of CPU makes neither way look better.

use std::collections::BTreeMap;

use crate::ids::{Address, MILLI, Micros, OriginId, SECOND};
use crate::wire::{Left, Rest, Want};

/// A replay that ends within this time of its start is left alone, since it asks less of other nodes.
/// The second is for a node that answers nobody meanwhile. A backlog beside live writes gets no such
/// time, unless a snapshot has just left it: nodes replay it out of step, and hold each other's writes up.
const PATIENCE: [Micros; 2] = [7 * SECOND, 3 * SECOND];
/// The writer's speed counts once it has been timed for this long, and the link's for longer, since
/// a connection starts slowly. Both forget what is much older.
const WRITER_SAMPLE: Micros = 500 * MILLI;
const LINK_SAMPLE: Micros = 2 * SECOND;
/// The load of live writes counts once it has been timed for this long.
const LOAD_SAMPLE: Micros = 250 * MILLI;
/// A node is *strained* once live writes have needed this part of its writer for so many seconds in a row,
/// and for this long after. It then falls behind for lack of CPU, and a merge would take more of that.
const STRAIN: (u64, u32, Micros) = (4, 3, 30 * SECOND);
/// A node that live writes have overrun may replay them for this long after they have eased. Any longer,
/// and copies might not match within 30 s.
const OVERRUN_PATIENCE: Micros = 20 * SECOND;
/// Until it has been timed the writer is taken to be a quick one, which favours the replay.
const QUICK_WRITER: Speed = Speed { bytes: 8_000_000, time: SECOND };
/// After a search that brought no snapshot, the replay has this long before the next.
const TURN: Micros = 5 * SECOND;
/// A replay is over once it has neither had an answer nor kept the writer busy for this long.
const LAPSE: Micros = 12 * SECOND;
/// What finding a donor takes.
const SNAPSHOT_OVERHEAD: Micros = SECOND;
/// A snapshot brings this much log along, so it never pays for less.
const SNAPSHOT_LOG_BYTES: u64 = 4 << 20;
/// What the slow start of a backlog's pace adds.
const PACE_START: Micros = SECOND;
/// Logs are cut back to about a quarter of the file. One that is this much longer may be cut mid-replay.
/// A node that answers nobody has no clients to spare, and turns much sooner.
const LOG_DIVISOR: [u64; 2] = [4, 20];
const LOG_SLACK: u64 = 16 << 20;
/// A log keeps this much however small the file is, if its disk has room.
const LEAST_LOG: u64 = 64 << 20;
/// In the time for one byte of log, a node merges the changes of so many, or installs so many of pages.
const MERGED_PER_BYTE: u64 = 4;
const INSTALLED_PER_BYTE: u64 = 50;
/// A byte of log changes about this many bytes of pages, until changes begin to share pages.
const PAGES_PER_BYTE: u64 = 60;

/// So many bytes took so long.
#[derive(Clone, Copy, Debug, Default)]
pub struct Speed {
    pub bytes: u64,
    pub time: Micros,
}

impl Speed {
    fn add(&mut self, more: Self, sample: Micros) {
        if self.time > 2 * sample {
            (self.bytes, self.time) = (scale(self.bytes, sample, self.time), sample);
        }
        (self.bytes, self.time) = (self.bytes + more.bytes, self.time + more.time);
    }

    fn time_for(self, bytes: u64) -> Micros {
        scale(bytes, self.time, self.bytes)
    }

    fn or(self, sample: Micros, otherwise: Self) -> Self {
        if self.time >= sample { self } else { otherwise }
    }
}

/// `value` times a fraction, or zero if that has no denominator. Peers name some of the sizes.
fn scale(value: u64, numerator: u64, denominator: u64) -> u64 {
    let scaled = (u128::from(value) * u128::from(numerator)).checked_div(denominator.into());
    scaled.unwrap_or(0).min(1 << 56) as u64
}

/// How fast this node's writer is, and how much of its time live transactions take.
#[derive(Debug, Default)]
pub struct Meter {
    /// Counts only the time for which the writer had plenty to do.
    writer: Speed,
    loaded_since: Option<Micros>,
    loaded_at: Micros,
    /// What it has done since it last finished its oldest transaction. It may be far into a large
    /// one, so this is not yet its speed.
    unsettled: Speed,
    pushes: Speed,
    pushed_at: Micros,
    /// When the last replay began, and the bytes that have been pushed since.
    in_replay: (Micros, u64),
    /// The same for the present second.
    in_second: (Micros, u64),
    busy_seconds: u32,
    strained_at: Option<Micros>,
}

impl Meter {
    pub fn set_loaded(&mut self, now: Micros, is_loaded: bool) {
        self.loaded_since = is_loaded.then(|| self.loaded_since.unwrap_or(now));
    }

    /// `has_oldest` says that the commit had the oldest transaction that the writer was given.
    pub fn on_committed(&mut self, now: Micros, bytes: u64, has_oldest: bool) {
        if let Some(since) = self.loaded_since.take() {
            self.unsettled.bytes += bytes;
            self.unsettled.time += now - since;
            self.loaded_at = now;
        }
        if has_oldest {
            self.writer.add(std::mem::take(&mut self.unsettled), WRITER_SAMPLE);
        }
    }

    pub fn on_pushed(&mut self, now: Micros, bytes: u64) {
        let time = (now - std::mem::replace(&mut self.pushed_at, now)).min(SECOND);
        self.pushes.add(Speed { bytes, time }, SECOND);
        self.in_replay.1 += bytes;
        let (began, pushed) = self.in_second;
        if now >= began + SECOND {
            let is_busy = self.time_for(pushed) * STRAIN.0 >= now - began;
            self.busy_seconds = if is_busy { self.busy_seconds + 1 } else { 0 };
            if self.busy_seconds >= STRAIN.1 {
                self.strained_at = Some(now);
            }
            self.in_second = (now, 0);
        }
        self.in_second.1 += bytes;
    }

    pub fn is_strained(&self, now: Micros) -> bool {
        self.strained_at.is_some_and(|at| now < at + STRAIN.2)
    }

    pub fn on_replay_begun(&mut self, now: Micros) {
        self.in_replay = (now, 0);
    }

    fn time_for(&self, bytes: u64) -> Micros {
        self.writer.or(WRITER_SAMPLE, QUICK_WRITER).time_for(bytes)
    }

    /// The time for so many bytes of log, on a draft. That and the live file must both take live
    /// transactions, so it cannot help a node that those keep busy.
    fn time_on_draft(&self, now: Micros, bytes: u64) -> Micros {
        let beside = |pushed, span: Micros| match span.saturating_sub(2 * self.time_for(pushed)) {
            0 => Micros::MAX,
            spare => scale(self.time_for(bytes), span, spare),
        };
        let lately = (self.pushes.time + now - self.pushed_at).max(SECOND);
        // What had queued on a cut link comes in one flood just before the replay, and is no load.
        let (began, pushed) = self.in_replay;
        let counts = now >= began + LOAD_SAMPLE && !self.is_strained(now);
        let since = if counts { now - began } else { 0 };
        beside(self.pushes.bytes, lately).min(beside(pushed, since))
    }
}

/// What a node has to know of itself to weigh the two ways.
#[derive(Clone, Copy)]
pub struct Standpoint {
    /// The bytes that are here and wait for their turn with the writer.
    pub waiting: u64,
    /// The pace that the fleet keeps through the backlog, if it keeps one.
    pub pace: Speed,
    pub is_serving: bool,
    /// Whether it is behind because live writes came faster than it could apply them.
    pub is_overrun: bool,
    /// Whether it may lack more than the writes of the last few seconds.
    pub lacks_old: bool,
    /// Whether it could merge a donor's changes, and would not need all of its pages.
    pub takes_changes: bool,
    /// How long a snapshot lately took it.
    pub last_took: Micros,
}

impl Standpoint {
    fn lacks_only_new(self) -> bool {
        self.is_serving && !self.lacks_old
    }
}

/// A run of long pulls, until what they brought is applied.
#[derive(Debug)]
pub struct Forecast {
    /// What peers have left of each origin, and the last one that said so.
    left: BTreeMap<OriginId, (u64, Address)>,
    /// Zero until an answer has left more.
    file_bytes: u64,
    began: Micros,
    turn_ends: Micros,
    answered_at: Micros,
    link: Speed,
}

impl Forecast {
    pub fn new(began: Micros) -> Self {
        let (left, link) = Default::default();
        Self { left, file_bytes: 0, began, turn_ends: 0, answered_at: began, link }
    }

    pub fn began(&self) -> Micros {
        self.began
    }

    /// The origins of which peers have more.
    pub fn lacked(&self) -> impl Iterator<Item = OriginId> {
        self.left.iter().filter(|(_, (bytes, _))| *bytes > 0).map(|(origin, _)| *origin)
    }

    fn left_bytes(&self) -> u64 {
        self.left.values().map(|(bytes, _)| *bytes).fold(0, u64::saturating_add).min(1 << 48)
    }

    /// `is_digested` says that little of what has come is still to be applied.
    pub fn is_over(&self, now: Micros, meter: &Meter, is_digested: bool) -> bool {
        let moved_at = self.answered_at.max(meter.loaded_at);
        is_digested && (self.left_bytes() == 0 || now > self.answered_at + LAPSE)
            || meter.loaded_since.is_none() && now > moved_at + LAPSE
    }

    /// An answer has ended. Several peers may each have a part of what is lacked, as after a split of
    /// many sides, so what it leaves is shared out among the origins that were asked for.
    pub fn on_answer(&mut self, now: Micros, peer: Address, wants: &[Want], rest: Rest) {
        let Left { log_bytes, file_bytes } =
            if let Rest::More(left) = rest { left } else { Left::default() };
        let count = |want: &Want| (want.until - want.after).min(1 << 32);
        let all = wants.iter().map(count).sum();
        for ranges in wants.chunk_by(|a, b| a.origin == b.origin) {
            let share = scale(log_bytes, ranges.iter().map(count).sum(), all);
            self.left.insert(ranges[0].origin, (share, peer));
        }
        if file_bytes > 0 {
            (self.file_bytes, self.answered_at) = (file_bytes.min(1 << 48), now);
        }
    }

    pub fn time_link(&mut self, now: Micros, link: Speed) {
        self.link.add(link, LINK_SAMPLE);
        self.answered_at = now;
    }

    /// No snapshot came. The replay is as late as it was, but has its turn before the next search.
    pub fn postpone(&mut self, now: Micros) {
        self.turn_ends = now + TURN;
    }

    /// The time that the replay still needs, and the time for a snapshot.
    fn times(&self, now: Micros, meter: &Meter, node: Standpoint) -> [Micros; 2] {
        let (left, file) = (self.left_bytes(), self.file_bytes);
        let (owed, link) = (left + node.waiting, self.link.or(LINK_SAMPLE, Speed::default()));
        let paced = if node.pace.bytes > 0 { PACE_START + node.pace.time_for(owed) } else { 0 };
        // Large values go far quicker than is guessed, and a node that is hardly behind can wait to see.
        let is_guess = node.lacks_only_new() && meter.writer.time < WRITER_SAMPLE;
        let replay = if is_guess { paced } else { meter.time_for(owed).max(paced) };
        // However often rows have changed, no more can differ than the file has.
        let (differing, touched) = (owed.min(file / 2), owed * PAGES_PER_BYTE);
        let (image, merged, installed) = match node.takes_changes {
            true => (differing / 3, differing, scale(file, touched, file + touched)),
            false => (file / 2, 0, 3 * file),
        };
        let work = merged / MERGED_PER_BYTE + installed / INSTALLED_PER_BYTE;
        let snapshot =
            meter.time_on_draft(now, work).max(link.time_for(image + SNAPSHOT_LOG_BYTES));
        [replay.max(link.time_for(left)), snapshot.saturating_add(SNAPSHOT_OVERHEAD)]
    }

    /// Gives a donor if the replay would end too late, and later than a snapshot, or is long beside the file.
    pub fn donor(&self, now: Micros, meter: &Meter, node: Standpoint) -> Option<Address> {
        let is_paced = node.pace.bytes > 0
            && node.is_serving
            && node.last_took == 0
            && !meter.is_strained(now);
        let is_much = self.file_bytes > 0 && self.left_bytes() + node.waiting > SNAPSHOT_LOG_BYTES;
        let [replay, snapshot] =
            (is_much && now >= self.turn_ends).then(|| self.times(now, meter, node))?;
        let patience = if is_paced { 0 } else { PATIENCE[usize::from(!node.is_serving)] };
        let excused = meter.strained_at.filter(|_| node.is_overrun).map(|at| at + OVERRUN_PATIENCE);
        let allowed = (self.began + patience).max(excused.unwrap_or(0)).saturating_sub(now);
        // Speeds may mislead, and one snapshot must not lead to the next for ever.
        let is_late = replay > allowed.max(snapshot).max(node.last_took * 3 / 2);
        let kept = self.file_bytes / LOG_DIVISOR[usize::from(!node.is_serving)];
        let least = if node.lacks_only_new() { LEAST_LOG } else { 0 };
        let is_long = self.left_bytes() > LOG_SLACK + kept.max(least);
        let turns = is_late || is_long && snapshot < Micros::MAX;
        self.left.values().max().filter(|_| turns).map(|(_, peer)| *peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;
    const UNPACED: Speed = Speed { bytes: 0, time: 0 };
    const NODE: Standpoint = Standpoint {
        waiting: 0,
        pace: UNPACED,
        is_serving: true,
        is_overrun: false,
        lacks_old: true,
        takes_changes: true,
        last_took: 0,
    };

    /// Each of the peers has so much left of an origin of its own.
    fn forecast(link_rate: u64, left: &[u64], file_bytes: u64) -> Forecast {
        let mut forecast = Forecast::new(0);
        forecast.time_link(0, Speed { bytes: 2 * link_rate, time: 2 * SECOND });
        for (peer, &log_bytes) in (1..).zip(left) {
            let want = Want { origin: OriginId(peer.into()), after: 0, until: 9 };
            let rest = Rest::More(Left { log_bytes, file_bytes });
            forecast.on_answer(0, ([127, 0, 0, 1], peer).into(), &[want], rest);
        }
        forecast
    }

    /// Whether it turns to a snapshot after a second in which it applied and was pushed so much.
    fn turns(forecast: &Forecast, [applied, pushed]: [u64; 2], node: Standpoint) -> bool {
        let mut meter = Meter::default();
        meter.set_loaded(0, true);
        meter.on_committed(SECOND, applied, true);
        meter.on_pushed(SECOND, pushed);
        forecast.donor(SECOND, &meter, node).is_some()
    }

    #[test]
    fn a_replay_gives_way_when_it_would_end_late_and_a_snapshot_sooner() {
        let region = forecast(100 * MB, &[50 * MB], 1400 * MB);
        assert!(!turns(&region, [10 * MB, 0], NODE));
        assert!(turns(&region, [4 * MB, 0], NODE));
        let pace = Speed { bytes: 2 * MB, time: SECOND };
        assert!(turns(&region, [10 * MB, 0], Standpoint { pace, ..NODE }));
        assert!(!turns(&region, [4 * MB, 0], Standpoint { takes_changes: false, ..NODE }));
        assert!(!turns(&region, [4 * MB, 0], Standpoint { last_took: 9 * SECOND, ..NODE }));
    }

    #[test]
    fn beside_live_writes_only_a_short_backlog_is_replayed() {
        let paced = Standpoint { pace: Speed { bytes: 2_500_000, time: SECOND }, ..NODE };
        let turns = |left, node| turns(&forecast(100 * MB, &[left], 850 * MB), [8 * MB, 0], node);
        assert!(turns(5 * MB, paced) && !turns(5 * MB, NODE) && !turns(3 * MB, paced));
    }

    #[test]
    fn a_node_that_a_burst_has_left_behind_replays_and_one_that_a_cut_has_does_not() {
        let turns_after = |busy_seconds: u64| {
            let (mut meter, now) = (Meter::default(), 20 * SECOND);
            for second in 1..=20 {
                let is_busy = (10..10 + busy_seconds).contains(&second);
                meter.on_pushed(second * SECOND, if is_busy { 3 * MB } else { MB / 10 });
            }
            let forecast = Forecast { began: now, ..forecast(100 * MB, &[5 * MB], 850 * MB) };
            let paced = Standpoint { pace: Speed { bytes: 2_500_000, time: SECOND }, ..NODE };
            forecast.donor(now, &meter, paced).is_some()
        };
        assert_eq!([1, 5].map(turns_after), [true, false]);
    }

    #[test]
    fn an_overrun_node_merges_only_if_its_replay_would_break_the_promise_to_converge() {
        let turns = |left, is_overrun| {
            let (mut meter, now) = (Meter::default(), 16 * SECOND);
            meter.set_loaded(0, true);
            meter.on_committed(SECOND, 2 * MB, true);
            for second in 1..=16 {
                meter.on_pushed(second * SECOND, if second <= 10 { 3 * MB } else { 0 });
            }
            let node = Standpoint { is_overrun, ..NODE };
            forecast(100 * MB, &[left], 400 * MB).donor(now, &meter, node).is_some()
        };
        assert!(turns(25 * MB, false) && !turns(25 * MB, true) && turns(50 * MB, true));
    }

    #[test]
    fn a_node_that_answers_nobody_turns_sooner() {
        let (few_seconds, starting) =
            (forecast(100 * MB, &[20 * MB], 850 * MB), Standpoint { is_serving: false, ..NODE });
        assert!(!turns(&few_seconds, [5 * MB, 0], NODE));
        assert!(turns(&few_seconds, [5 * MB, 0], starting));
    }

    #[test]
    fn a_log_that_may_be_cut_meanwhile_is_not_replayed_however_quick_that_is() {
        assert!(turns(&forecast(100 * MB, &[70 * MB], 200 * MB), [99 * MB, 0], NODE));
        assert!(!turns(&forecast(100 * MB, &[70 * MB], 400 * MB), [99 * MB, 0], NODE));
    }

    #[test]
    fn a_few_large_writes_of_the_last_seconds_are_replayed_however_small_the_file_is() {
        let connected = Standpoint { lacks_old: false, ..NODE };
        let turns = |left, node| turns(&forecast(100 * MB, &[left], 9 * MB), [50 * MB, 0], node);
        assert!(turns(45 * MB, NODE) && !turns(45 * MB, connected) && turns(90 * MB, connected));
    }

    #[test]
    fn writes_of_the_last_seconds_are_replayed_until_the_writer_has_proved_slow() {
        let (burst, node) =
            (forecast(100 * MB, &[54 * MB], 9 * MB), Standpoint { lacks_old: false, ..NODE });
        assert_eq!(burst.donor(SECOND, &Meter::default(), node), None);
        assert!(turns(&burst, [4 * MB, 0], node));
    }

    #[test]
    fn what_several_sides_have_left_adds_up() {
        assert!(!turns(&forecast(100 * MB, &[20 * MB], 180 * MB), [4 * MB, 0], NODE));
        assert!(turns(&forecast(100 * MB, &[20 * MB; 2], 180 * MB), [4 * MB, 0], NODE));
    }

    #[test]
    fn on_a_thin_link_the_fewer_bytes_win() {
        let whole = Standpoint { takes_changes: false, ..NODE };
        assert!(!turns(&forecast(MB, &[60 * MB], 850 * MB), [99 * MB, 0], whole));
        assert!(turns(&forecast(MB / 4, &[15 * MB], MB), [99 * MB, 0], whole));
    }

    #[test]
    fn a_shortage_of_cpu_is_no_reason_for_a_snapshot() {
        for rate in [8 * MB, MB, MB / 100] {
            assert!(!turns(&forecast(100 * MB, &[5 * MB], 8000 * MB), [rate, 0], NODE));
            assert!(!turns(&forecast(100 * MB, &[3 * MB], MB), [rate, 0], NODE));
            for pushed in [rate / 2, 2 * rate] {
                assert!(!turns(&forecast(100 * MB, &[60 * MB], 180 * MB), [rate, pushed], NODE));
            }
        }
    }

    #[test]
    fn neither_idle_time_nor_small_transactions_that_pass_a_large_one_count_as_slowness() {
        let (mut paced, mut passed) = (Meter::default(), Meter::default());
        for now in (1..=100).map(|tenth| tenth * 100 * MILLI) {
            paced.set_loaded(now - 10 * MILLI, true);
            paced.on_committed(now, MB / 10, true);
            passed.set_loaded(now - 100 * MILLI, true);
            passed.on_committed(now, 1000, false);
            assert!(paced.time_for(8 * MB) <= SECOND && passed.time_for(8 * MB) <= SECOND);
        }
        // A meter that had timed nothing would have come this far too.
        assert_eq!(paced.time_for(10 * MB), SECOND);
        passed.set_loaded(10 * SECOND, true);
        passed.on_committed(10 * SECOND, 10 * MB - 100_000, true);
        assert_eq!(passed.time_for(10 * MB), 10 * SECOND);
    }
}
