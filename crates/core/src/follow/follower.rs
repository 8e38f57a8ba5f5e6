//! What a follower does next: which upstream it asks for what, and when it shows what has come.
//!
//! Its host has two parts. The *link* calls [`Follower::step`], makes that attempt, and reports what
//! it receives and how it ends. The *writer* takes what is [due](Follower::take_due), shows it, and says so.

use std::collections::VecDeque;

use super::clocks::Clocks;
use super::crossing::Crossing;
use super::wire::{Batch, Beat, Fitness, Hello, Place};
use crate::fleet_state::{FleetState, Standing};
use crate::ids::{MILLI, Micros, SECOND};

/// The rest after every upstream has failed, at first and at most.
const RETRY: (Micros, Micros) = (100 * MILLI, SECOND);
/// It leaves an upstream that answers once this many attempts in a row have given no stream. A run of
/// schema changes ends several, and would do so at any other upstream too.
const MOST_ENDINGS: u32 = 8;
/// While what it has received is this stale, it looks this often for a fresher upstream.
const STALE: Micros = 10 * SECOND;
/// A beat that makes it less stale by less than this is dropped, so that a cut-off upstream lets the
/// queue run empty.
const LEAST_GAIN: Micros = 100 * MILLI;
/// How long it stays with an upstream before it asks those that are listed earlier. Each return costs a
/// comparison, so this doubles with each that follows the last within the second time.
const STAY: (Micros, Micros) = (10 * SECOND, 3600 * SECOND);
/// It returns only to an upstream that is fresher than this.
const FRESH: Micros = 2 * SECOND;
/// One that is not, and has got no fresher for this long, may be cut off. Members hear from the voters
/// every second.
const STANDSTILL: Micros = 1500 * MILLI;

/// One comparison or stream. What it reports after a pause or a storage error is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    number: u64,
    pub upstream: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Until that time, or until the follower changes.
    Wait(Option<Micros>),
    /// Nothing is shown meanwhile, so the copy stays as it is.
    Compare(Attempt, Terms),
    Stream(Attempt, Place),
}

/// Which moment a comparison may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    may_rewind: bool,
    wants_present: bool,
    max_stale: Option<Micros>,
    since: Option<Place>,
}

impl Terms {
    pub fn hello(self, own: &FleetState, scope: super::Scope) -> Hello {
        let Self { may_rewind, wants_present, max_stale, since } = self;
        let shown = own.reach().filter(|_| !may_rewind);
        Hello { shown, scope, wants_present, max_stale, since, runs: own.runs() }
    }

    /// Whether it takes the follower backwards, or else why the follower must not use it.
    pub fn judge(self, own: &FleetState, offered: &FleetState) -> Result<bool, Standing> {
        // Only the upstream knows of its crossing, and it makes no such offer without one.
        let forsaken = Crossing::between(own, offered).and_then(|it| it.forsaken_for(offered));
        match standing(own, offered, forsaken) {
            Standing::Covers => Ok(false),
            Standing::HasGivenUp => Ok(true),
            _ if self.may_rewind => Ok(true),
            refusal => Err(refusal),
        }
    }

    /// What an offer that it has accepted proves to its own followers. A rewind is for this one alone.
    pub fn crossing(self, own: &FleetState, offered: &FleetState) -> Option<Crossing> {
        let is_proven = !self.may_rewind && standing(own, offered, None) == Standing::Behind;
        Crossing::between(own, offered).filter(|_| is_proven)
    }
}

fn standing(own: &FleetState, offered: &FleetState, forsaken: Option<u32>) -> Standing {
    own.reach().map_or(Standing::Covers, |shown| offered.standing(&shown, &own.runs(), forsaken))
}

/// How an attempt ended, unless it was a comparison that succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// A stream that had begun was closed.
    Closed,
    /// It no longer has that place or moment.
    Gone,
    /// It refused, could not be reached or fell silent.
    Failed,
}

/// What the writer is to show now, in order.
pub struct Due<T> {
    pub items: Vec<T>,
    /// For [`Follower::on_shown`].
    pub fresh_at: Option<Micros>,
}

enum Queued<T> {
    Item(T),
    Fresh(Micros),
}

/// What its upstream's beats say of a cut between that one and the fleet.
#[derive(Clone, Copy)]
enum Touch {
    /// The date of the last beat that made the follower fresher.
    Kept(Micros),
    Lost,
    /// It has looked for another upstream since.
    LostAndLooked,
}

/// `T` is something to show: the result of a comparison, or batches.
pub struct Follower<T> {
    upstreams: usize,
    delay: Micros,
    attempt: Attempt,
    retry_at: Micros,
    /// The attempts that have ended since a stream last worked.
    failures: u32,
    /// Where the queue ends, or the copy if that is empty, and at which upstream.
    place: Option<(usize, Place)>,
    /// The same, once that upstream can no longer stream from there.
    lost_place: Option<Place>,
    queue: VecDeque<(Micros, Queued<T>)>,
    is_showing: bool,
    awaits_writer: bool,
    is_paused: bool,
    terms: Terms,
    clocks: Clocks,
    /// When it may next look for a fresher upstream, and how many it has yet to ask.
    look_at: Option<Micros>,
    looks_left: usize,
    /// When it last left an upstream for one that is listed earlier, and how long it now stays.
    returned: (Micros, Micros),
    is_returning: bool,
    touch: Touch,
    /// The copy has all that the fleet had acknowledged by the first time. So will it by the second, once the queue is shown.
    fresh_at: (Option<Micros>, Option<Micros>),
    /// It may not answer until it is as fresh as this.
    must_reach: Option<Micros>,
    rng: fastrand::Rng,
}

impl<T> Follower<T> {
    /// It does nothing until it has been [opened](Self::on_opened).
    pub fn new(upstreams: usize, delay: Micros, is_paused: bool, seed: u64) -> Self {
        assert!(upstreams > 0, "a follower has an upstream");
        Self {
            upstreams,
            delay,
            attempt: Attempt { number: 0, upstream: 0 },
            retry_at: Micros::MAX,
            failures: 0,
            place: None,
            lost_place: None,
            queue: VecDeque::new(),
            is_showing: false,
            awaits_writer: false,
            is_paused,
            terms: Terms { wants_present: true, ..Terms::default() },
            clocks: Clocks::default(),
            look_at: None,
            looks_left: 0,
            returned: (0, STAY.0),
            is_returning: false,
            touch: Touch::Kept(0),
            fresh_at: (None, None),
            must_reach: Some(Micros::MAX),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// The copy is open. Unless it `is_latest`, it may lack what this node has shown, and must catch up before it answers.
    pub fn on_opened(&mut self, now: Micros, is_latest: bool) {
        self.on_closed();
        self.retry_at = now;
        self.must_reach = (!is_latest).then_some(now);
        if !is_latest {
            self.fresh_at = (None, None);
        }
    }

    /// The copy has just been opened, and is as it was when it had this [`place`](Self::place).
    pub fn go_on_from(&mut self, (upstream, place): (usize, Place)) {
        if upstream < self.upstreams && !self.is_paused {
            (self.attempt.upstream, self.place) = (upstream, Some((upstream, place)));
        }
    }

    /// Which commit of which upstream the copy is, if that is known.
    pub fn place(&self) -> Option<(usize, Place)> {
        let has_items = self.queue.iter().any(|it| matches!(it.1, Queued::Item(_)));
        self.place.filter(|_| !has_items && !self.is_showing)
    }

    /// Whether something waits to be shown, and `is_wanted` accepts all of it. No comparison then runs,
    /// or begins before the writer has taken that.
    pub fn has_queued_only(&self, is_wanted: impl Fn(&T) -> bool) -> bool {
        let is_other = |it: &(_, Queued<T>)| matches!(&it.1, Queued::Item(it) if !is_wanted(it));
        !self.queue.is_empty() && !self.queue.iter().any(is_other)
    }

    /// Storage has failed.
    pub fn on_closed(&mut self) {
        self.start_over();
        (self.retry_at, self.is_showing) = (Micros::MAX, false);
    }

    fn start_over(&mut self) {
        self.attempt.number += 1;
        self.queue.clear();
        (self.look_at, self.looks_left) = (None, 0);
        (self.lost_place, self.is_returning) = (None, false);
        (self.place, self.failures, self.fresh_at.1) = (None, 0, self.fresh_at.0);
    }

    /// Drops all that waits. The host must let the writer finish what it has taken.
    pub fn pause(&mut self) {
        self.start_over();
        self.is_paused = true;
    }

    /// It compares with the present, so a change that was undone meanwhile is never shown.
    pub fn resume(&mut self) {
        self.terms.wants_present |= std::mem::take(&mut self.is_paused);
    }

    /// Its rows may be wrong. It drops all that waits, and compares every table with the present.
    pub fn doubt(&mut self) {
        self.start_over();
        self.terms.wants_present = true;
    }

    /// Lets the next comparison take it backwards.
    pub fn rewind(&mut self) {
        self.start_over();
        self.fresh_at = (None, None);
        self.terms = Terms { may_rewind: true, wants_present: true, ..Terms::default() };
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    pub fn is_current(&self, attempt: Attempt) -> bool {
        attempt.number == self.attempt.number
    }

    pub fn may_answer(&self) -> bool {
        self.must_reach.is_none()
    }

    pub fn fresh_at(&self) -> Option<Micros> {
        self.fresh_at.0
    }

    pub fn step(&mut self, now: Micros) -> Step {
        if self.is_paused || now < self.retry_at {
            return Step::Wait(
                Some(self.retry_at).filter(|at| !self.is_paused && *at < Micros::MAX),
            );
        }
        let is_idle = self.queue.is_empty() && !self.is_showing;
        self.attempt.number += 1;
        // With a delay it has let its queue run empty for the rival that it has chosen.
        let has_chosen = self.is_returning && self.delay > 0;
        if self.is_due_to_look(now) && self.looks_left == 0 && !has_chosen {
            self.looks_left = self.upstreams - 1;
            self.attempt.upstream = (self.attempt.upstream + 1) % self.upstreams;
        }
        let max_stale = self.fresh_at.1.map_or(STALE, |at| now.saturating_sub(at) / 2);
        self.terms.max_stale = (self.looks_left > 0).then_some(max_stale);
        self.terms.since = self.place.map(|it| it.1).or(self.lost_place);
        match self.place {
            Some((upstream, place))
                if upstream == self.attempt.upstream
                    || !is_idle && self.delay > 0 && !has_chosen =>
            {
                (self.attempt.upstream, self.clocks) = (upstream, Clocks::since(now));
                if std::mem::take(&mut self.looks_left) > 0 {
                    self.look_at = Some(now + STALE);
                }
                Step::Stream(self.attempt, place)
            }
            _ if is_idle => Step::Compare(self.attempt, self.terms),
            _ => {
                self.awaits_writer = true;
                Step::Wait(None)
            }
        }
    }

    /// This is what ends a cycle of followers, in which each has all that the others have.
    fn is_due_to_look(&mut self, now: Micros) -> bool {
        now >= *self.look_at.get_or_insert(now + STALE)
            && self.upstreams > 1
            && self.has_stale_news(now)
            && (self.delay == 0 || self.queue.is_empty())
    }

    fn has_stale_news(&self, now: Micros) -> bool {
        self.fresh_at.1.is_none_or(|at| at + STALE <= now)
    }

    /// The upstreams to ask while a stream runs: those that are listed earlier. With a delay a comparison
    /// waits for all that is queued, so it then asks only while its own is stale, and asks all others.
    pub fn rivals(&self, now: Micros) -> Vec<usize> {
        let own = self.attempt.upstream;
        let is_rival = |it: &usize| match self.delay {
            0 => *it < own,
            _ => *it != own && self.has_stale_news(now),
        };
        (0..self.upstreams).filter(is_rival).collect()
    }

    /// The rivals to ask before it takes these batches of its stream. Once it has shown a write of an
    /// upstream that is cut off, it cannot leave before the heal. Leases and expiry make such writes
    /// within seconds, so it asks before the first.
    pub fn rivals_before(&mut self, batches: &[Batch]) -> Vec<usize> {
        let has_write = |it: &Batch| {
            it.effects().len() > 0 || it.advance().is_ok_and(|it| it.ends_with_write())
        };
        if !matches!(self.touch, Touch::Lost) || !batches.iter().any(has_write) {
            return Vec::new();
        }
        self.touch = Touch::LostAndLooked;
        (0..self.upstreams).filter(|it| *it != self.attempt.upstream).collect()
    }

    /// The same before the first attempt of a run, which may bring such a write at once. No beat has
    /// shown a standstill then, so it goes by what that upstream says of itself.
    pub fn rivals_at_start(&self, own: Fitness) -> Vec<usize> {
        let is_lost = own.stale >= Some(FRESH + STANDSTILL);
        (0..self.upstreams).filter(|it| is_lost && *it != self.attempt.upstream).collect()
    }

    /// How long a stream is to run before each round of asking its [rivals](Self::rivals).
    pub fn stay(&mut self, now: Micros) -> Option<Micros> {
        if now >= self.returned.0 + STAY.1 {
            self.returned.1 = STAY.0;
        }
        let stay = self.returned.1;
        (self.attempt.upstream > 0 || self.delay > 0).then(|| self.rng.u64(stay..2 * stay))
    }

    /// A rival has answered. Says whether the stream is to be dropped, with no ending.
    ///
    /// A follower that has none of its own, or that turns to a member, cannot close a cycle.
    pub fn on_fitness(
        &mut self,
        (attempt, now): (Attempt, Micros),
        (upstream, Fitness { is_member, stale }): (usize, Fitness),
        is_followed: bool,
    ) -> bool {
        let returns = self.is_current(attempt)
            && stale.is_some_and(|it| it < FRESH)
            && (is_member || !is_followed);
        if returns {
            self.attempt = Attempt { number: attempt.number + 1, upstream };
            self.returned = (now, (2 * self.returned.1).min(STAY.1 / 4));
            self.is_returning = true;
        }
        returns
    }

    /// `item` takes the copy to the moment at `place`, which was offered at that time.
    pub fn on_compared(&mut self, attempt: Attempt, offered_at: Micros, place: Place, item: T) {
        if self.is_current(attempt) {
            self.queue.push_back((offered_at + self.delay, Queued::Item(item)));
            (self.place, self.terms) = (Some((attempt.upstream, place)), Terms::default());
            (self.lost_place, self.is_returning) = (None, false);
            if std::mem::take(&mut self.looks_left) > 0 {
                self.look_at = None;
            }
        }
    }

    /// `item` has the stream's next batches, which end at `to`.
    pub fn on_batches(&mut self, attempt: Attempt, now: Micros, to: u64, item: T) {
        if self.is_current(attempt) {
            self.queue.push_back((now + self.delay, Queued::Item(item)));
            self.place.iter_mut().for_each(|(_, place)| place.at = to);
        }
    }

    /// Whether a stream that has just brought batches is to go on. One with a backlog brings no beat.
    pub fn may_go_on(&mut self, now: Micros) -> bool {
        !self.is_due_to_look(now)
    }

    /// Says `false` if the stream is to end as [`Ending::Closed`], so that it can look for a fresher upstream.
    pub fn on_beat(&mut self, attempt: Attempt, now: Micros, beat: Beat) -> bool {
        if !self.is_current(attempt) {
            return false;
        }
        let (is_first, sent_at) = (self.clocks.last.is_none(), self.clocks.date(now, beat.sent_at));
        if let Some(at) = beat.stale.and_then(|stale| sent_at.checked_sub(stale))
            && self.fresh_at.1.is_none_or(|known| at >= known + LEAST_GAIN)
        {
            self.queue.push_back((now + self.delay, Queued::Fresh(at)));
            (self.fresh_at.1, self.touch) = (Some(at), Touch::Kept(sent_at));
        } else if beat.stale >= Some(FRESH)
            && matches!(self.touch, Touch::Kept(at) if sent_at >= at + STANDSTILL)
        {
            self.touch = Touch::Lost;
        }
        if !is_first {
            self.failures = 0;
        }
        // The first beat says nothing of staleness.
        is_first || !self.is_due_to_look(now)
    }

    pub fn on_ended(&mut self, attempt: Attempt, now: Micros, ending: Ending) {
        if !self.is_current(attempt) {
            return;
        }
        if let Some((left, _)) = self.place.filter(|_| std::mem::take(&mut self.is_returning)) {
            self.attempt.upstream = left;
            return;
        }
        let gone = self.place.take_if(|it| ending == Ending::Gone && it.0 == attempt.upstream);
        self.lost_place = gone.map(|it| it.1).or(self.lost_place);
        self.failures += 1;
        let was_looking = self.looks_left > 0;
        if was_looking {
            (self.looks_left, self.look_at) = (self.looks_left - 1, None);
        }
        if ending == Ending::Failed || self.failures > MOST_ENDINGS || was_looking {
            self.attempt.upstream = (attempt.upstream + 1) % self.upstreams;
        }
        let rounds = self.failures.saturating_sub(2) / self.upstreams as u32;
        let rest = if rounds == 0 { 0 } else { RETRY.1.min(RETRY.0 << (rounds - 1).min(8)) };
        self.retry_at = now + self.rng.u64(rest / 2..=rest) / self.upstreams as Micros;
    }

    pub fn next_due(&self) -> Option<Micros> {
        self.queue.front().map(|it| it.0)
    }

    /// Takes items for as long as `fits` accepts them, which it must do for the first.
    pub fn take_due(&mut self, now: Micros, mut fits: impl FnMut(&T) -> bool) -> Option<Due<T>> {
        self.next_due().filter(|due| *due <= now)?;
        let mut due = Due { items: Vec::new(), fresh_at: None };
        let mut is_next = |(at, queued): &(Micros, Queued<T>)| {
            *at <= now && !matches!(queued, Queued::Item(item) if !fits(item))
        };
        while self.queue.front().is_some_and(&mut is_next) {
            match self.queue.pop_front().expect("it has a front").1 {
                Queued::Item(item) => due.items.push(item),
                Queued::Fresh(at) => due.fresh_at = Some(at),
            }
        }
        self.is_showing = true;
        Some(due)
    }

    /// Says whether the link, which may have been waiting for this, is to [step](Self::step) again.
    pub fn on_shown(&mut self, fresh_at: Option<Micros>) -> bool {
        self.is_showing = false;
        self.fresh_at.0 = fresh_at.or(self.fresh_at.0);
        self.must_reach.take_if(|at| Some(*at) <= fresh_at);
        self.queue.is_empty() && std::mem::take(&mut self.awaits_writer)
    }
}
