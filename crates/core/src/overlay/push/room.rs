//! Judges how much room a link to another region has, by how late its answers come and by what it loses.
//!
//! All who send through one bottleneck see the same queue, so they act together without a word. Spare
//! copies go first. If the link still overflows, origins are left to pulls, the heaviest first.
//! `journal/full-links.md` has what other rules gave.

use foldhash::HashMap;
use meshrow_baseline::Baseline;

use super::message::{PLANES, Plane};
use crate::ids::{MILLI, Micros, SECOND};

/// An answer that takes this much longer than the quickest has waited in a queue.
pub const QUEUED: Micros = 30 * MILLI;
/// A queue stands once answers have been late for this long. Those that a stalled node gives all at
/// once do not show one.
const STANDING: Micros = 35 * MILLI;
/// Bulk keeps a shorter queue than that. Spare copies do not return while one of this length has stood
/// for this long, or they would take all of its room.
const YIELDED: (Micros, Micros) = (15 * MILLI, 400 * MILLI);
/// A link is jammed while answers take this much longer than the quickest, or do not come.
pub const JAMMED: Micros = 250 * MILLI;
/// How long spare copies stay away after the first queue, the second, and so on. They then return
/// over twice that time, so that the next queue grows slowly.
const PAUSES: [Micros; 4] = [2 * SECOND, 8 * SECOND, 32 * SECOND, 64 * SECOND];
/// A link that has dropped batches and stays full for this long has next to no room. It skips the first pause.
const SEVERE: Micros = SECOND;
/// A queue that comes later than this after they are all back counts as the first again.
const FORGIVEN: Micros = 30 * SECOND;
/// A link that has been full twice counts as thin for this long.
const THIN: Micros = 600 * SECOND;
/// Loss is judged over this many batches.
const SAMPLE: u32 = 32;
/// The percentages of lost batches that show a full link: with a queue, and without. Less is a poor
/// link, where spare copies are what helps, or one that a TCP flow fills, where pulls would starve.
const OVERFLOWING: [u32; 2] = [25, 50];
/// The same with a queue, while the region is far behind. Its pulls yield to pushes, and the pushes wait
/// there for what the pulls would bring. A TCP flow loses far less than this.
const OVERFLOWING_WHILE_BEHIND: u32 = 9;
/// Spare copies have long gone from a link that has overflowed for this long.
const LASTING: Micros = 3 * SECOND;
/// An overflow is over once it has not shown for this long.
const RESPITE: Micros = SECOND;
/// The weights up to which origins are still pushed, after each step of that.
const LIMITS: [u64; 7] = [u64::MAX, 192 << 10, 64 << 10, 16 << 10, 4 << 10, 1 << 10, 0];
const STEP: Micros = 400 * MILLI;
/// How often the limit rises again, at first and at worst. That time doubles whenever it has risen in vain.
const RISE: (Micros, Micros) = (500 * MILLI, 16 * SECOND);
/// Without an answer for this long, nothing shows that there is still reason for a limit. The link may
/// also have come to work only one way, so that no pull crosses it.
const LAPSE: Micros = 4 * SECOND;
/// What was held up by a failure arrives late for this long afterwards, with no queue.
const SETTLING: Micros = SECOND;
/// After a queue, silence is put down to it for this long, and not to a failure.
const CONGESTED: Micros = 2 * SECOND;
/// Pulls take about this long to bring what it has cost.
const FULL: Micros = 10 * SECOND;

/// What a link's answers take when it is empty.
pub struct Quickest(pub Baseline);

impl Default for Quickest {
    fn default() -> Self {
        Self(Baseline::with_life(300 * SECOND))
    }
}

/// Stands for a region's name.
pub type RegionKey = u64;

/// The room of each plane's way into each region. It outlasts a change of entries, which a full link
/// itself brings about. But one slow entry says nothing about the other planes.
#[derive(Default)]
pub struct Rooms(HashMap<RegionKey, [Room; PLANES.len()]>);

/// The ways that a link has been a part of.
#[derive(Clone, Copy, Default)]
pub struct Ways {
    pub region: RegionKey,
    pub planes: [bool; PLANES.len()],
}

impl Rooms {
    pub fn get(&self, region: RegionKey, plane: Plane) -> Option<&Room> {
        Some(&self.0.get(&region)?[plane as usize])
    }

    pub fn get_mut(&mut self, region: RegionKey, plane: Plane) -> &mut Room {
        &mut self.0.entry(region).or_default()[plane as usize]
    }

    pub fn any(&self, ways: Ways, holds: impl Fn(&Room) -> bool) -> bool {
        let rooms = ways.planes.contains(&true).then(|| self.0.get(&ways.region)).flatten();
        rooms.into_iter().flatten().zip(ways.planes).any(|(room, is_used)| is_used && holds(room))
    }

    pub fn each(&mut self, ways: Ways, change: impl FnMut(&mut Room)) {
        let rooms = ways.planes.contains(&true).then(|| self.0.get_mut(&ways.region)).flatten();
        let used = rooms.into_iter().flatten().zip(ways.planes).filter(|it| it.1);
        used.map(|it| it.0).for_each(change);
    }
}

#[derive(Default)]
pub struct Room {
    quickest: Quickest,
    answered_at: Micros,
    settles_at: Micros,
    late_since: Option<Micros>,
    /// The same for the queue that bulk keeps, with how many answers have shown it.
    busy_since: Option<(Micros, u32)>,
    /// When the link was last full, and which of the pauses followed.
    full: Option<(Micros, usize)>,
    /// When that spell began.
    full_since: Micros,
    /// The thousandths of a spare copy that may go.
    credit: u64,
    /// The batches that were sent since loss was last judged, and those that were missed.
    sample: (u32, u32),
    dropped_at: Option<Micros>,
    is_losing: bool,
    /// What the entry last said of its region.
    is_behind: bool,
    /// When it began to overflow, and when it last did.
    overflow: Option<(Micros, Micros)>,
    /// The place in [`LIMITS`], and since when there has been no reason to stay there.
    step: (usize, Micros),
    /// When the limit last rose, and how often it has had to fall again.
    relapses: (Option<Micros>, u32),
}

impl Room {
    pub fn on_sent(&mut self) {
        self.sample.0 += 1;
    }

    /// Whether word of a lost batch has come since then, so that the link was not down.
    pub fn has_news_since(&self, then: Micros) -> bool {
        self.dropped_at.is_some_and(|at| at > then)
    }

    /// The link works again, after a failure.
    pub fn on_return(&mut self, now: Micros) {
        (self.settles_at, self.late_since, self.busy_since) = (now + SETTLING, None, None);
    }

    /// So many batches did not arrive. News of that may itself show a round trip.
    pub fn on_missed(&mut self, now: Micros, count: usize, round_trip: Option<Micros>) {
        self.sample.1 += count as u32;
        self.dropped_at = Some(now).filter(|_| count > 0).or(self.dropped_at);
        round_trip.into_iter().for_each(|it| self.on_answer(now, it, false));
    }

    /// If the transport finds the path clear, the answer has not waited there, however long it took.
    pub fn on_answer(&mut self, now: Micros, round_trip: Micros, is_path_clear: bool) {
        if now < self.settles_at {
            self.sample = (0, 0);
            return;
        }
        if self.is_losing {
            self.quickest.0.prove_queue();
        }
        let extra = self.quickest.0.add(now, round_trip);
        let queue = if is_path_clear { 0 } else { extra };
        self.late_since = self.late_since.or(Some(now)).filter(|_| queue > QUEUED);

        self.lift_lapsed_limit(now);
        self.answered_at = now;
        let is_queued = self.is_queued(now);
        let has_queue = is_queued || queue > QUEUED && self.is_congested(now);
        let starves_pulls = has_queue && self.is_behind;
        if let (sent @ SAMPLE.., missed) = self.sample {
            let too_many = match starves_pulls {
                true => OVERFLOWING_WHILE_BEHIND,
                false => OVERFLOWING[usize::from(!has_queue)],
            };
            self.is_losing = 100 * missed >= sent * too_many;
            self.sample = (0, 0);
        } else if queue <= QUEUED
            && (self.sample.1 == 0 || self.dropped_at.is_some_and(|at| now > at + JAMMED))
        {
            // A heavy origin's batches go by TCP and are not counted, so the sample may never fill.
            (self.is_losing, self.sample.1) = (false, 0);
        }
        let (since, answers) = self.busy_since.unwrap_or((now, 0));
        self.busy_since = (queue > YIELDED.0).then_some((since, answers + 1));
        let is_busy = queue > YIELDED.0 && answers >= 2 && now >= since + YIELDED.1;
        if is_queued || self.is_losing || is_busy && self.share(now) < 1000 {
            self.on_full(now);
        }
        self.overflow.take_if(|(_, last)| now > *last + RESPITE);
        if self.is_losing || is_queued && queue > JAMMED {
            let since = self.overflow.map_or(now, |(since, _)| since);
            self.overflow = Some((since, now));
            if (now >= since + LASTING || starves_pulls && self.is_losing)
                && now >= self.step.1 + STEP
            {
                self.fall_to(now, (self.step.0 + 1).min(LIMITS.len() - 1));
            }
        }
    }

    fn on_full(&mut self, now: Micros) {
        if self.full.is_none_or(|(at, _)| now > at + RESPITE) {
            self.full_since = now;
        }
        let is_severe = now >= self.full_since + SEVERE && self.has_dropped(now);
        let pause = match self.full {
            Some((at, pause)) if now < at + PAUSES[pause] => pause.max(is_severe.into()),
            Some((at, pause)) if now < at + 3 * PAUSES[pause] + FORGIVEN => pause + 1,
            _ => 0,
        };
        self.full = Some((now, pause.min(PAUSES.len() - 1)));
    }

    pub fn lift_lapsed_limit(&mut self, now: Micros) {
        if now > self.answered_at + LAPSE {
            self.step.0 = 0;
        }
    }

    fn fall_to(&mut self, now: Micros, step: usize) {
        if let Some(rose_at) = self.relapses.0.take() {
            self.relapses.1 = if now < rose_at + FORGIVEN { self.relapses.1 + 1 } else { 0 };
        }
        self.step = (step, now);
    }

    /// The entry says whether its region is far behind. Pushes are of no use to it until it has caught up.
    pub fn on_progress(&mut self, now: Micros, is_behind: bool) {
        self.is_behind = is_behind;
        let (step, since) = self.step;
        if is_behind && self.overflow.is_none() {
            self.step.1 = now;
        } else if step > 0
            && self.overflow.is_none()
            && now >= since + (RISE.0 << self.relapses.1.min(8)).min(RISE.1)
        {
            (self.step, self.relapses.0) = ((step - 1, now), Some(now));
        }
    }

    /// The link carries small writes, but what was left to fill the rest of it falls ever further behind.
    pub fn on_backlog(&mut self, now: Micros) {
        self.on_full(now);
        self.fall_to(now, self.step.0.max(1));
    }

    /// Whether pulls would have to share it with care.
    pub fn is_full(&self, now: Micros) -> bool {
        self.is_overloaded() || self.full.is_some_and(|(at, _)| now < at + FULL)
    }

    /// Whether it has lost a batch lately, and been full.
    pub fn has_dropped(&self, now: Micros) -> bool {
        self.is_full(now) && self.dropped_at.is_some_and(|at| now < at + FULL)
    }

    /// Whether it was full a moment ago, or may be filling. More copies would then only make things worse.
    pub fn is_congested(&self, now: Micros) -> bool {
        self.full.is_some_and(|(at, _)| now < at + CONGESTED)
            || self.late_since.is_some_and(|since| now < since + JAMMED)
    }

    /// Whether it is full just now, and has lost a batch.
    pub fn overflows(&self, now: Micros) -> bool {
        self.has_dropped(now) && self.is_congested(now)
    }

    /// Whether an answer has just come promptly.
    pub fn is_clear(&self, now: Micros) -> bool {
        self.late_since.is_none() && now < self.answered_at + RESPITE
    }

    fn is_queued(&self, now: Micros) -> bool {
        self.late_since.is_some_and(|since| now >= since + STANDING)
    }

    /// Whether its next answer is wanted soon: the last was late, or spare copies are on their way back.
    pub fn is_in_question(&self, now: Micros) -> bool {
        self.late_since.is_some() && !self.is_queued(now) || (1..1000).contains(&self.share(now))
    }

    /// Whether it has lately been full, and so would be again with more than small writes.
    pub fn is_thin(&self, now: Micros) -> bool {
        let memory = |pause| if pause == 0 { 3 * PAUSES[0] } else { THIN };
        self.is_overloaded() || self.full.is_some_and(|(at, pause)| now < at + memory(pause))
    }

    /// Whether some origins' writes are not pushed at all.
    pub fn is_overloaded(&self) -> bool {
        self.step.0 > 0
    }

    /// The weight over which an origin is left to pulls.
    pub fn limit(&self) -> u64 {
        LIMITS[self.step.0]
    }

    /// The thousandths of the spare copies that go.
    fn share(&self, now: Micros) -> u64 {
        let share = |(at, pause): (Micros, usize)| {
            now.saturating_sub(at + PAUSES[pause]) * 500 / PAUSES[pause]
        };
        self.full.map_or(1000, share).min(1000)
    }

    pub fn takes_spare(&mut self, now: Micros) -> bool {
        self.credit += self.share(now);
        self.credit.checked_sub(1000).map(|left| self.credit = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Micros = 100 * MILLI;

    /// Gives an answer each 50 ms of a span, which has waited for so long.
    fn answer(room: &mut Room, span: std::ops::Range<Micros>, queue: Micros, is_behind: bool) {
        for now in span.step_by(50 * MILLI as usize) {
            room.on_answer(now, ROUND_TRIP + queue, false);
            room.on_progress(now, is_behind);
        }
    }

    /// Its queue is over a second, and grows.
    fn jammed_until(end: Micros) -> Room {
        let mut room = Room::default();
        answer(&mut room, 0..SECOND, 0, false);
        for now in (SECOND..end).step_by(50 * MILLI as usize) {
            answer(&mut room, now..now + 1, SECOND + now / 50, false);
        }
        room
    }

    #[test]
    fn answers_that_a_stalled_node_gives_at_once_show_no_queue() {
        let mut room = Room::default();
        answer(&mut room, 0..SECOND, 0, false);
        [900, 500, 100]
            .into_iter()
            .for_each(|it| room.on_answer(2 * SECOND, ROUND_TRIP + it * MILLI, false));
        assert!(room.takes_spare(2 * SECOND) && !room.is_thin(2 * SECOND));
    }

    #[test]
    fn an_old_loss_does_not_last_while_only_uncounted_batches_go() {
        let mut room = Room::default();
        answer(&mut room, 0..SECOND, 0, false);
        (0..SAMPLE).for_each(|_| room.on_sent());
        room.on_missed(SECOND, SAMPLE as usize, Some(ROUND_TRIP));
        room.on_missed(SECOND, 1, Some(ROUND_TRIP));
        answer(&mut room, SECOND..20 * SECOND, 0, true);
        assert!(!room.is_overloaded() && !room.is_thin(20 * SECOND));
    }

    #[test]
    fn a_short_jam_stops_only_spare_copies_and_those_for_a_while() {
        let mut room = jammed_until(3 * SECOND);
        assert!(!room.takes_spare(4 * SECOND) && !room.is_overloaded());
        assert!((0..10).all(|_| room.takes_spare(9 * SECOND)));
    }

    #[test]
    fn pushes_return_after_a_long_jam_once_the_region_has_caught_up() {
        let mut room = jammed_until(10 * SECOND);
        answer(&mut room, 10 * SECOND..20 * SECOND, 0, true);
        assert_eq!(room.limit(), 0);
        answer(&mut room, 20 * SECOND..24 * SECOND, 0, false);
        assert!(!room.is_overloaded());
    }

    #[test]
    fn a_link_that_drops_some_pushes_is_left_to_pulls_only_while_its_region_is_behind() {
        let is_overloaded = |missed, is_behind| {
            let mut room = Room::default();
            answer(&mut room, 0..SECOND, 0, is_behind);
            for now in (SECOND..6 * SECOND).step_by(200 * MILLI as usize) {
                (0..SAMPLE).for_each(|_| room.on_sent());
                room.on_missed(now, missed, None);
                answer(&mut room, now..now + 200 * MILLI, 100 * MILLI + now / 100, is_behind);
            }
            room.is_overloaded()
        };
        assert!(is_overloaded(4, true) && !is_overloaded(4, false) && !is_overloaded(1, true));
    }

    #[test]
    fn a_route_that_becomes_longer_stops_no_pushes() {
        let mut room = Room::default();
        answer(&mut room, 0..SECOND, 0, false);
        answer(&mut room, SECOND..10 * SECOND, SECOND / 2, true);
        assert!(!room.is_overloaded() && !room.is_thin(10 * SECOND));
    }

    #[test]
    fn pushes_return_if_no_more_answers_come() {
        let mut room = jammed_until(10 * SECOND);
        room.lift_lapsed_limit(15 * SECOND);
        assert!(!room.is_overloaded());
    }
}
