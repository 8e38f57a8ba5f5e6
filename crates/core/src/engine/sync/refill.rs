//! Pulls what many origins wrote during a short cut, as one stream in the order of a peer's log.
//!
//! After a heal each push shows a gap. Pulled one by one, those come in no order, wait for each other,
//! and hide how much is left. A *refill* asks one peer for all silent origins at once, and needs no summary.
//! It follows the way of the pushes: a node that gets them from abroad pulls from an author, and the
//! rest of its region pulls from it or from each other.
//!
//! It is best effort. When it brings nothing, or a snapshot is called for, ordinary pulls take over.

use std::collections::BTreeSet;

use super::fetchers::{Fetchers, region_of};
use crate::engine::Want;
use crate::engine::delivery::inbox::{Inbox, Needs, Start};
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND};
use crate::wire::Rest;

/// The gaps of fewer origins or transactions are pulled as quickly one by one, on open connections.
const LEAST: (usize, u64) = (3, 1000);
/// Pushes from the nearer regions arrive in this time, and show whom to ask.
const LISTENING: Micros = 50 * MILLI;
/// After a longer cut a snapshot is likely, and summaries find its donor.
pub const LONGEST_CUT: Micros = 120 * SECOND;
/// Nor is there a refill unless the other side has one region in so many. A smaller one cannot feed every
/// region, and ordinary pulls pass its writes from each to the next.
const REGIONS_PER_FEEDER: usize = 8;
/// A side keeps no pace if the other has this many times its writers.
const OUTNUMBERED: usize = 4;
/// Far behind an origin of which no push has come yet, it asks for this many versions.
const TAIL: u64 = 1 << 16;
/// The pause after an answer that left nothing, and after one that brought nothing.
const PAUSE: [Micros; 2] = [20 * MILLI, 50 * MILLI];
/// A feeder that is still applying the backlog itself has pauses. It is asked again for this long.
const LOYALTY: Micros = 500 * MILLI;
/// It ends after this long without a gain. A feeder at home gives nothing before it shows it.
const PATIENCE: Micros = 3500 * MILLI;
/// Ordinary pulls then have this long.
const REST: Micros = 5 * SECOND;

#[derive(Debug, Default)]
pub struct Refill {
    run: Option<Run>,
    rests_until: Micros,
}

#[derive(Debug)]
struct Run {
    began: Micros,
    /// The newest stamp's time then. An origin that is held beyond it has been refilled.
    clock: Micros,
    origins: BTreeSet<OriginId>,
    /// How many other origins were writing.
    stayed: usize,
    /// All that have counted as live members of this region. After a heal, rumours call many of them dead.
    home: BTreeSet<Address>,
    /// The peer that last brought something, and whether the latest answer did.
    feeder: Option<Address>,
    is_fed: bool,
    /// Whether that left more. Of an origin that has pushed nothing, no gap shows it.
    has_more: bool,
    tries: usize,
    pull_at: Micros,
    gained_at: Micros,
    /// Most who write were on the other side, so few could wait for what this node builds on the backlog.
    is_outnumbered: bool,
}

impl Refill {
    pub fn deadline(&self) -> Option<Micros> {
        self.run.as_ref().map(|run| run.pull_at.min(run.gained_at + PATIENCE))
    }

    /// Whether other pulls should leave this origin alone.
    pub fn has(&self, origin: OriginId) -> bool {
        self.run.as_ref().is_some_and(|run| run.origins.contains(&origin))
    }

    pub fn start(&self) -> Option<Start> {
        let run = self.run.as_ref()?;
        Some(Start { at: run.began, keeps_pace: !run.is_outnumbered })
    }

    pub fn give_up(&mut self, now: Micros) {
        if self.run.take().is_some() {
            self.rests_until = now + REST;
        }
    }

    /// Those who would feed this node may have turned to a snapshot.
    pub fn on_news_of_merge(&mut self, now: Micros) {
        if self.run.as_ref().is_some_and(|run| now >= run.gained_at + 4 * PAUSE[1]) {
            self.give_up(now);
        }
    }

    /// A part of an answer has come.
    pub fn on_gain(&mut self, now: Micros) {
        if let Some(run) = &mut self.run {
            run.gained_at = now;
        }
    }

    pub fn on_answer(&mut self, now: Micros, from: Address, rest: Rest, has_brought: bool) {
        let Some(run) = &mut self.run else { return };
        run.feeder = has_brought.then_some(from).or(run.feeder);
        run.is_fed |= has_brought;
        run.has_more = has_brought && rest != Rest::Nothing;
        run.pull_at = match rest {
            Rest::Gone => return self.give_up(now),
            Rest::More(_) if has_brought => now,
            _ => now + PAUSE[usize::from(!has_brought)],
        };
    }

    /// Gives the next pull, if one is due. `is_awaited` says that the last has yet to end.
    pub fn tick(
        &mut self,
        now: Micros,
        (inbox, home): (&Inbox, &[Address]),
        (fetchers, needs): (&Fetchers, &Needs),
        is_awaited: bool,
        rng: &mut fastrand::Rng,
    ) -> Option<(Address, Vec<Want>)> {
        let held = inbox.admitted();
        let is_open = |origin: &OriginId| {
            !held.is_ended(*origin) && !fetchers.is_behind_full_link(now, held, *origin)
        };
        if self.run.is_none() && now >= self.rests_until && shows_short_cut(inbox, is_open) {
            let (silent, live): (BTreeSet<_>, _) =
                held.origins().keys().partition(|it| inbox.may_be_backlog(**it));
            self.run = Some(Run {
                began: now,
                clock: held.clock(),
                origins: silent,
                stayed: live.len(),
                home: BTreeSet::new(),
                feeder: None,
                is_fed: false,
                has_more: false,
                tries: 0,
                pull_at: now + LISTENING,
                gained_at: now,
                is_outnumbered: false,
            });
        }
        let run = self.run.as_mut()?;
        run.home.extend(home);
        run.is_outnumbered = run.is_outnumbered || {
            let away = inbox.waiting_origins().filter(|it| run.origins.contains(it)).count();
            away > OUTNUMBERED * run.stayed
        };
        if inbox.is_stocked() && inbox.is_flowing() {
            run.gained_at = now;
            return None;
        }
        if now >= run.gained_at + PATIENCE {
            self.give_up(now);
            return None;
        }
        if is_awaited || now < run.pull_at {
            return None;
        }
        run.origins.retain(|origin| {
            is_open(origin) && held.origins().get(origin).is_some_and(|it| it.time <= run.clock)
        });
        let (mut wants, mut gapped) = (Vec::new(), Vec::new());
        for &origin in &run.origins {
            let newest = inbox.newest_waiting(origin).unwrap_or(held.version(origin));
            let first =
                inbox.wants(now, origin, newest.saturating_add(TAIL), needs).first().copied();
            gapped.extend(first.filter(|it| it.until < newest).map(|it| it.origin));
            // A stock that waits in vain must not grow, so then it asks only for what may free it.
            let has_room = !inbox.is_stocked() || inbox.next_missing(now, origin, needs).is_some();
            wants.extend(first.filter(|_| has_room));
        }
        if gapped.is_empty() && !run.has_more {
            // It rests after any end, or a new one could put the backlog off again and again.
            self.give_up(now);
            return None;
        }
        let peer = run.next_peer(now, &gapped, inbox, rng);
        run.pull_at = now + PAUSE[1];
        peer.filter(|_| !wants.is_empty()).map(|peer| (peer, wants))
    }
}

impl Run {
    /// Whoever sends the pushes takes turns with any node of this region. Abroad that is one of the
    /// nearest, since a new connection takes a dozen round trips to grow. Connections to an exit are
    /// open, but it has few places, so later tries go to authors, and draw from more of them.
    fn next_peer(
        &mut self,
        now: Micros,
        gapped: &[OriginId],
        inbox: &Inbox,
        rng: &mut fastrand::Rng,
    ) -> Option<Address> {
        if std::mem::take(&mut self.is_fed) {
            return self.feeder;
        }
        self.tries += 1;
        if self.tries.is_multiple_of(2) && !self.home.is_empty() {
            return rng.choice(&self.home).copied();
        }
        if self.feeder.is_some() && now < self.gained_at + LOYALTY {
            return self.feeder;
        }
        let arrivals = gapped.iter().filter_map(|it| Some((*it, inbox.arrival(*it)?)));
        // All nodes go by the same origin's pushes, so one at least finds that they come from abroad.
        let (_, (source, _)) = arrivals.clone().max_by_key(|it| inbox.first_gap(it.0, u64::MAX))?;
        if self.home.contains(&source) {
            return Some(source);
        }
        let mut far = Vec::from_iter(arrivals.filter(|(_, it)| !self.home.contains(&it.0)));
        far.sort_by_key(|(_, (_, took))| *took);
        let (origin, (source, _)) = rng.choice(far.iter().take(self.tries))?;
        let author = inbox.admitted().origins().get(origin).and_then(|it| it.address);
        author.filter(|_| self.tries > 1).or(Some(*source))
    }
}

/// Whether pushes have come of several origins that fell silent a while ago, with much missing before them.
fn shows_short_cut(inbox: &Inbox, is_open: impl Fn(&OriginId) -> bool) -> bool {
    let held = inbox.admitted();
    let was_cut = |origin: &OriginId| {
        let last = held.origins().get(origin).map(|it| it.time);
        is_open(origin)
            && inbox.may_be_backlog(*origin)
            && last.is_some_and(|it| it + LONGEST_CUT > held.clock())
    };
    let gaps =
        inbox.waiting_origins().filter(was_cut).map(|it| (it, inbox.first_gap(it, u64::MAX)));
    let gaps = Vec::from_iter(gaps.filter(|(_, gap)| *gap > 0));
    if gaps.len() < LEAST.0 || gaps.iter().map(|it| it.1).fold(0, u64::saturating_add) < LEAST.1 {
        return false;
    }
    let away = BTreeSet::from_iter(gaps.iter().filter_map(|(origin, _)| region_of(held, *origin)));
    let all = BTreeSet::from_iter(held.members().map(|(_, it)| &it.member_info.region));
    away.len() * REGIONS_PER_FEEDER >= all.len()
}
