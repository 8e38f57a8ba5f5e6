//! Fair queueing of clients' writes, by what they cost.
//!
//! A flood may come over any number of connections, and a write's cost is known only after it has
//! run. So writes are grouped by [kind](Write::kind), and each kind is charged afterwards. Every
//! kind has a guaranteed share of the writer's time, its *allowance*. Spare time goes to the kind
//! that has had least.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Write;

/// A kind's allowance is this part of the writer's time.
const ALLOWANCE_DIVISOR: u32 = 32;
/// While peers set the pace, it is also at most this part of what they take. That counts only for each write's cost
/// beyond [`SMALL_COST`], so small writes keep all of theirs.
const PACED_DIVISOR: f64 = 2.0;
const SMALL_COST: Duration = Duration::from_millis(1);
/// Any write may happen to pay for a cold cache, a chore or a pause of the machine. So after a small write, a
/// kind is excused what the next costs beyond one, up to this much in this time.
const EXCUSED: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));
/// How far ahead of its allowance a kind may be.
const LEAD: Duration = Duration::from_millis(300);
const LONGEST_DEBT: Duration = Duration::from_secs(5);
/// After this long a write runs, whatever other nodes do.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// So many writes of a kind may wait for that long. Further ones are refused, since waiting does not
/// slow a program that sends its next write without a reply to the last.
pub(super) const MAX_OVERDUE: usize = 256;
/// A kind whose oldest write has waited this long gets no more. A stall that is over does not count.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// The next write is chosen among so many kinds. They take turns at being among those.
const COMPARED_KINDS: usize = 64;
/// Kinds that neither wait nor owe anything are forgotten past this many.
const IDLE_KINDS: usize = 1024;

/// By what right a write may run, the strongest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claim {
    Urgent,
    Allowance,
    Overdue,
    /// Only in time that neither this node nor the fleet needs for earlier writes.
    Spare,
}

struct Kind<W> {
    /// In order of [`runs_by`].
    writes: VecDeque<W>,
    /// When what it has drawn on its allowance is paid for.
    paid_at: Duration,
    /// The time that it has had, on the scale of [`Clients::served`].
    served: Duration,
    /// Whether its last write, if it has had one, cost no more than [`SMALL_COST`].
    was_small: bool,
    /// When it has all of [`EXCUSED`] again.
    excused_until: Duration,
}

pub(super) struct Clients<W> {
    /// These are charged to no kind.
    urgent: VecDeque<W>,
    kinds: BTreeMap<u64, Kind<W>>,
    /// The kinds that have writes, the one that was served last at the end.
    waiting: VecDeque<u64>,
    len: usize,
    /// What a kind that has been idle counts as having had, so that it saves nothing up.
    served: Duration,
    /// The kind of the write that is running, and its claim.
    running: Option<(u64, Claim)>,
    /// When the writer's last stall ended.
    resumed: Duration,
}

impl<W> Default for Clients<W> {
    fn default() -> Self {
        let (urgent, kinds, waiting) = Default::default();
        Self {
            urgent,
            kinds,
            waiting,
            len: 0,
            served: Duration::ZERO,
            running: None,
            resumed: Duration::ZERO,
        }
    }
}

fn runs_by(write: &impl Write) -> Duration {
    write.since() + LONGEST_WAIT.min(write.timeout() / 2)
}

impl<W: Write> Kind<W> {
    fn claim(&self, now: Duration) -> Claim {
        match self.writes.front() {
            _ if self.paid_at <= now + LEAD => Claim::Allowance,
            Some(first) if runs_by(first) <= now => Claim::Overdue,
            _ => Claim::Spare,
        }
    }

    /// How much of a write's cost is held against the kind.
    fn blame(&mut self, now: Duration, cost: Duration) -> Duration {
        if !std::mem::replace(&mut self.was_small, cost <= SMALL_COST) || self.was_small {
            return cost;
        }
        let (ratio, since) = (EXCUSED.1.div_duration_f64(EXCUSED.0), self.excused_until.max(now));
        let excused =
            (cost - SMALL_COST).min((now + EXCUSED.1).saturating_sub(since).div_f64(ratio));
        self.excused_until = since + excused.mul_f64(ratio);
        cost - excused
    }
}

impl<W: Write> Clients<W> {
    pub fn len(&self) -> usize {
        self.len + self.urgent.len()
    }

    /// Whether the write's kind has used up its allowance.
    pub fn is_heavy(&self, write: &W) -> bool {
        self.kinds.get(&write.kind()).is_some_and(|it| it.claim(write.since()) != Claim::Allowance)
    }

    /// Whether writes of its kind come faster than waiting can slow them.
    pub fn is_swamped_by(&self, write: &W) -> bool {
        let Some(Kind { writes, .. }) = self.kinds.get(&write.kind()) else { return false };
        let Some(first) = writes.front() else { return false };
        match writes.len() < MAX_OVERDUE {
            true => write.since() > first.since().max(self.resumed) + MAX_WAIT,
            false => write.since() > first.since() + LONGEST_WAIT - LEAD,
        }
    }

    /// A batch took this `time`, and its clients are about to send their next writes.
    pub fn on_committed(&mut self, now: Duration, time: Duration) {
        if time > LONGEST_WAIT {
            self.resumed = now;
        }
    }

    pub fn push(&mut self, write: W) {
        if write.is_urgent() {
            return self.urgent.push_back(write);
        }
        if self.kinds.len() > IDLE_KINDS + 2 * self.waiting.len() {
            self.kinds.retain(|_, kind| !kind.writes.is_empty() || kind.paid_at > write.since());
        }
        let (id, served) = (write.kind(), self.served);
        let kind = self.kind(id);
        let later = kind.writes.iter().rev().take_while(|it| runs_by(*it) > runs_by(&write));
        kind.writes.insert(kind.writes.len() - later.count(), write);
        if kind.writes.len() == 1 {
            kind.served = kind.served.max(served);
            self.waiting.push_back(id);
        }
        self.len += 1;
    }

    fn kind(&mut self, id: u64) -> &mut Kind<W> {
        self.kinds.entry(id).or_insert_with(|| Kind {
            writes: VecDeque::new(),
            paid_at: Duration::ZERO,
            served: self.served,
            was_small: true,
            excused_until: Duration::ZERO,
        })
    }

    /// The strongest claim that any write has, and what to [`pop`](Self::pop) it by.
    pub fn next(&self, now: Duration) -> Option<(Claim, usize)> {
        if !self.urgent.is_empty() {
            return Some((Claim::Urgent, 0));
        }
        let kinds = self.waiting.iter().take(COMPARED_KINDS).map(|id| &self.kinds[id]);
        let ranks = kinds.enumerate().map(|(at, kind)| (kind.claim(now), kind.served, at));
        ranks.min().map(|(claim, _, at)| (claim, at))
    }

    pub fn pop(&mut self, (claim, at): (Claim, usize)) -> Option<W> {
        if claim == Claim::Urgent {
            self.running = None;
            return self.urgent.pop_front();
        }
        let id = self.waiting.remove(at)?;
        let kind = self.kinds.get_mut(&id)?;
        let write = kind.writes.pop_front()?;
        // By its allowance a kind may run although it has had more than others.
        if claim == Claim::Spare || self.waiting.is_empty() {
            self.served = self.served.max(kind.served);
        }
        self.waiting.extend((!kind.writes.is_empty()).then_some(id));
        (self.len, self.running) = (self.len - 1, Some((id, claim)));
        Some(write)
    }

    /// A write that did not wait here is about to run.
    pub fn note_running(&mut self, write: &W) {
        self.running = Some((write.kind(), Claim::Allowance));
    }

    /// Counts the cost of the write that was running. `share` is the part of the writer's time that the pace
    /// leaves to clients.
    pub fn charge(&mut self, now: Duration, cost: Duration, share: f64) {
        let Some((id, claim)) = self.running.take() else { return };
        let kind = self.kind(id);
        let cost = kind.blame(now, cost);
        kind.served += cost;
        if claim != Claim::Spare {
            let paced = cost.saturating_sub(SMALL_COST).mul_f64(PACED_DIVISOR / share);
            let paid_at = kind.paid_at.max(now) + paced.max(cost * ALLOWANCE_DIVISOR);
            kind.paid_at = paid_at.min(now + LONGEST_DEBT);
        }
    }

    pub fn drain(&mut self) -> impl Iterator<Item = W> {
        (self.len, self.waiting) = Default::default();
        let usual = self.kinds.values_mut().flat_map(|kind| std::mem::take(&mut kind.writes));
        self.urgent.drain(..).chain(usual)
    }
}
