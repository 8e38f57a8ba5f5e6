//! Throttles this node's heavy clients to the rate at which the fleet applies their writes.
//!
//! Peers apply an origin's writes in order, so a small write waits behind everything that its node
//! wrote before. That queue must therefore stay short. Rates here are fractions of this writer's
//! time, so a row is weighted by its cost and not by its size.

use std::collections::VecDeque;
use std::time::Duration;

/// How long peers may take over a write, besides the network's delay.
pub const TARGET_EXCESS: Duration = Duration::from_millis(50);
/// A write may meet so many syncs there. This node's own stand in for theirs.
const SYNCS: u32 = 3;
/// Peers that are late with less work than this are not late because of it.
const LEAST_BACKLOG: Duration = Duration::from_millis(15);
/// A backlog over the target is worked off in about this time. It is longer than any round trip, or
/// the rate would swing.
const HORIZON: Duration = Duration::from_millis(500);
/// The peers' rate is measured over this long.
const WINDOW: Duration = Duration::from_millis(400);
const LEAST_SHARE: f64 = 0.01;
/// While peers keep up, the share grows by up to this much a second, and by more the longer they have.
const GROWTH: (f64, f64) = (0.3, 0.5);
/// Peers that fall below their best rate may only have stalled, so it is remembered for this long.
const MEMORY: Duration = Duration::from_secs(5);
/// Up to that rate the share may double in a round trip and this time, in which two more reports come.
const DOUBLING: Duration = Duration::from_millis(80);
/// How much work may be done at once, and how much of one long write's is held against later ones.
const DEBT: (f64, f64) = (0.004, 0.1);
const MARK_EVERY: Duration = Duration::from_millis(5);
const MAX_MARKS: usize = 4096;

/// How far most peers are behind this node's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// How long ago this node made the oldest write that they are not known to hold.
    pub age: Duration,
    /// The part of that which the network does not explain.
    pub excess: Duration,
}

#[derive(Default)]
pub(super) struct Pace {
    /// The part of the writer's time that clients may have, if there is a limit.
    share: Option<f64>,
    /// Work beyond that share, in seconds.
    debt: f64,
    now: Duration,
    /// How far peers are from being late, from 0 to 1, and the sum of that over the seconds since they were.
    slack: f64,
    ease: f64,
    /// The cost of all of clients' writes so far, and what that was at earlier times.
    spent: Duration,
    marks: VecDeque<(Duration, Duration)>,
    /// How much of that the peers had applied at each of their last reports.
    applied: VecDeque<(Duration, Duration)>,
    /// Each rate of theirs that no later one has matched, with its time.
    best: Vec<(Duration, f64)>,
    round_trip: Duration,
}

impl Pace {
    pub fn allows_more(&self) -> bool {
        self.share.is_none() || self.debt <= DEBT.0
    }

    /// The part of the writer's time that clients may have.
    pub fn share(&self) -> f64 {
        self.share.unwrap_or(1.0)
    }

    /// How long until it allows more, at the present share.
    pub fn wait(&self) -> Duration {
        Duration::from_secs_f64(
            self.share.map_or(0.0, |it| (self.debt - DEBT.0 / 2.0).max(0.0) / it),
        )
    }

    pub fn advance(&mut self, now: Duration) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.now, now)).as_secs_f64();
        let Some(share) = self.share else { return };
        self.debt = (self.debt - share * passed).max(0.0);
        self.ease += self.slack * passed;
        let growth = self.slack * (GROWTH.0 + GROWTH.1 * self.ease);
        let doublings = self.slack * passed / (self.round_trip + DOUBLING).as_secs_f64();
        let regained = (share * doublings.exp2()).min(self.best_rate());
        self.share = Some(regained.max(share * (growth * passed).exp())).filter(|it| *it < 1.0);
    }

    fn best_rate(&self) -> f64 {
        self.best.iter().find(|(at, _)| self.now < *at + MEMORY).map_or(0.0, |(_, rate)| *rate)
    }

    pub fn charge(&mut self, cost: Duration) {
        if self.marks.back().is_none_or(|(at, _)| self.now >= *at + MARK_EVERY) {
            self.marks.drain(..self.marks.len().saturating_sub(MAX_MARKS));
            self.marks.push_back((self.now, self.spent));
        }
        self.spent += cost;
        self.debt = self.share.map_or(0.0, |_| (self.debt + cost.as_secs_f64()).min(DEBT.1));
    }

    /// `sync_time` is how long this node's syncs usually take.
    pub fn on_backlog(&mut self, Backlog { age, excess }: Backlog, sync_time: Duration) {
        let (now, target) = (self.now, TARGET_EXCESS + sync_time * SYNCS);
        let unapplied = self.marks.partition_point(|(at, _)| *at + age < now);
        let applied = self.marks.get(unapplied).map_or(self.spent, |(_, before)| *before);
        self.applied.push_back((now, applied));
        while self.applied.get(1).is_some_and(|(at, _)| *at + WINDOW <= now) {
            self.applied.pop_front();
        }
        let (then, before) = self.applied[0];
        let rate = applied
            .saturating_sub(before)
            .div_duration_f64((now - then).clamp(MARK_EVERY, 2 * WINDOW));
        if now >= then + WINDOW {
            self.best.retain(|(at, best)| *best > rate && now < *at + MEMORY);
            self.best.push((now, rate));
        }
        if !excess.is_zero() {
            self.round_trip = age.saturating_sub(excess);
        }
        if excess <= target || self.spent - applied < LEAST_BACKLOG {
            self.slack = (1.0 - excess.div_duration_f64(target)).max(0.2);
            // After a pause of theirs, peers show at once what they can do.
            self.share = self.share.map(|share| share.max(0.8 * rate));
            return;
        }
        let kept = (1.0 - (excess - target).div_duration_f64(HORIZON)).max(0.25);
        (self.share, self.slack, self.ease) = (Some((rate * kept).max(LEAST_SHARE)), 0.0, 0.0);
    }
}
