//! Makes a merged snapshot visible at about the same time on all nodes of one side of a partition.
//!
//! An update waits for the insert of its row. If one node showed the other side's rows early and
//! updated them, its writes would block on every peer that was still merging.
//!
//! So each node holds its finished merge back until nine in ten nodes have theirs. To estimate
//! that, neighbours gossip the progress of the few nodes with the lowest origin ids. The ids are
//! random, so this is a fair sample, and the same one everywhere.
//!
//! The same gossip names the donor, so the side's nodes all begin at about the same time. If there
//! may be several other sides, they first agree on one donor. Otherwise each would show different
//! rows.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::engine::Action;
use crate::engine::delivery::inbox::Inbox;
use crate::engine::node::Node;
use crate::fleet_state::Origin;
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND, TxnId};
use crate::wire::{Merger, Message, Purpose};

const SAMPLE: usize = 16;
/// Neighbours are told this often, or sooner when there is news.
const PERIOD: Micros = 150 * MILLI;
const NEWS_DELAY: Micros = 10 * MILLI;
/// A node of which nothing new is heard for this long has finished, failed or died.
const LIFE: Micros = 2500 * MILLI;
/// No draft is kept back for longer. A far region can be 4 s behind, on new connections.
const PATIENCE: Micros = 8 * SECOND;
/// How often a node that is not merging asks another's donor what it has.
const LOOK: Micros = SECOND;
/// In this time news crosses the fleet twice, so that all have heard of each donor that any has named.
const CHOOSING: Micros = 600 * MILLI;

#[derive(Debug, Default)]
pub struct Meeting {
    /// Each with the time at which it lapses.
    sample: BTreeMap<OriginId, (Merger, Micros)>,
    /// This node's own progress, and until when it tells of that.
    own: Option<(Merger, Micros)>,
    /// The step of the snapshot that the side has last begun, and when this node first heard of that.
    round: Option<(u32, Micros)>,
    /// Those of a snapshot that has yet to start, and whether it waits for the side's choice.
    donors: Option<(Vec<Address>, bool)>,
    /// Its neighbours when its first snapshot began. Later ones may all be of other sides, which pass
    /// none of this side's news on.
    companions: Vec<Address>,
    /// Since when a finished draft has been kept back.
    drafted_at: Option<Micros>,
    tell_at: Option<Micros>,
    beat: u32,
    look_at: Micros,
}

impl Meeting {
    pub fn deadline(&self) -> Option<Micros> {
        self.tell_at
    }

    /// Whether this node is about to install a snapshot, or has just done so.
    pub fn is_installing(&self) -> bool {
        self.own.is_some_and(|(own, _)| own.step % 2 == 1)
    }

    pub fn on_drafted(&mut self, now: Micros) {
        self.own.iter_mut().for_each(|(own, _)| own.step |= 1);
        (self.drafted_at, self.tell_at) = (Some(now), Some(now));
    }

    pub fn on_snapshot_ended(&mut self, now: Micros) {
        self.own = self.own.map(|(own, _)| (Merger { step: own.step | 1, ..own }, now + LIFE));
        (self.drafted_at, self.donors) = (None, None);
    }

    fn note_round(&mut self, now: Micros, step: u32) {
        if self.round.is_none_or(|(known, _)| known + 1 < step) || self.list(now).count() == 0 {
            self.round = Some((step & !1, now));
        }
    }

    /// Says whether this is news.
    fn add(&mut self, now: Micros, merger: Merger) -> bool {
        let (origin, age) = (merger.last.origin, Micros::from(merger.age_millis) * MILLI);
        let (known, lapses) = (self.sample.get(&origin).copied(), now + LIFE.saturating_sub(age));
        if known.is_some_and(|(old, _)| old.beat >= merger.beat) {
            return false;
        }
        self.note_round(now, merger.step);
        self.sample.insert(origin, (merger, lapses));
        // One that has lapsed stays for a while, or a neighbour could hand it back as new.
        self.sample.retain(|_, (_, lapses)| now < *lapses + 4 * LIFE);
        self.list(now).any(|it| it.last.origin == origin)
            && known.is_none_or(|(old, _)| old.step != merger.step)
    }

    fn list(&self, now: Micros) -> impl Iterator<Item = Merger> {
        let aged = move |(merger, lapses): &(Merger, Micros)| {
            let age = LIFE - lapses.checked_sub(now)?;
            Some(Merger { age_millis: age.div_ceil(MILLI) as u16, ..*merger })
        };
        self.sample.values().filter_map(aged).take(SAMPLE)
    }

    /// Of the donors that the sample names for a step, the one that all take. The order is scrambled, or
    /// every side would choose the same other side.
    fn choice(&self, now: Micros, step: u32) -> Option<Address> {
        let named = self.list(now).filter(|it| it.step & !1 == step).map(|it| it.donor);
        named.min_by_key(|donor| FixedState::with_seed(step.into()).hash_one(donor))
    }

    fn are_most_level(&self, now: Micros) -> bool {
        let Some((own, _)) = self.own else { return true };
        let behind =
            self.list(now).filter(|it| it.step < own.step && it.last.origin != own.last.origin);
        behind.count() <= self.list(now).count() / 10
    }

    /// `has_rivals` says that the first donor may be of only one of several other sides.
    pub fn join(&mut self, node: &Node, now: Micros, donors: Vec<Address>, has_rivals: bool) {
        if self.own.is_none() {
            self.companions = node.overlay.neighbours();
        }
        // After a split of many sides, one snapshot follows another.
        let step = self.own.take().map_or(0, |(own, _)| own.step.next_multiple_of(2));
        let step = self.list(now).map(|it| it.step & !1).fold(step, Ord::max);
        if node.is_ready() {
            let donor = self.choice(now, step).filter(|_| has_rivals).unwrap_or(donors[0]);
            let last = TxnId { origin: node.origin, version: node.durable.version(node.origin) };
            self.own = Some((Merger { last, step, donor, beat: 0, age_millis: 0 }, Micros::MAX));
            self.note_round(now, step);
            self.tell_at = Some(now);
        }
        // The nodes of one region take the same image anyway.
        self.donors = Some((donors, has_rivals && self.own.is_some() && hears_from_abroad(node)));
    }

    /// Gives the donors once the snapshot may start, the best first.
    pub fn take_donors(&mut self, node: &Node, now: Micros) -> Option<Vec<Address>> {
        let is_chosen = self.round.is_none_or(|(_, since)| now >= since + CHOOSING);
        let (mut donors, waited) = self.donors.take_if(|(_, waits)| is_chosen || !*waits)?;
        let chosen = self.own.map(|(own, _)| own.donor);
        donors.splice(..0, chosen.filter(|it| waited && *it != node.member_info.address));
        Some(donors)
    }

    /// Gives a donor of others of this side, if this node should join them.
    pub fn on_merging(
        &mut self,
        node: &mut Node,
        inbox: &Inbox,
        now: Micros,
        mut mergers: Vec<Merger>,
    ) -> Option<Address> {
        mergers.truncate(SAMPLE);
        // A node of another side is no reason to wait, since it shows none of this node's writes yet.
        mergers.retain(|it| {
            node.durable.contains(it.last) && !inbox.newcomers().contains(&it.last.origin)
        });
        if mergers.iter().filter(|it| self.add(now, **it)).count() > 0 {
            self.tell_at = Some(self.tell_at.unwrap_or(Micros::MAX).min(now + NEWS_DELAY));
        }
        if !node.is_ready() || now < self.look_at {
            return None;
        }
        let (own, is_merging) =
            self.own.map(|(own, until)| (own.step, until == Micros::MAX)).unzip();
        mergers.retain(|it| {
            it.step % 2 == 0
                && Some(it.step) > own
                && it.donor != node.member_info.address
                && it.last.origin != node.origin
        });
        let Merger { donor, .. } = node.rng.choice(mergers).filter(|_| is_merging != Some(true))?;
        self.look_at = now + LOOK;
        node.send_summary(donor, Some(Purpose::Exchange), None);
        inbox.has_live_writes(now).then_some(donor)
    }

    pub fn attend(&mut self, node: &mut Node, inbox: &Inbox, now: Micros) {
        if self.tell_at.is_some_and(|at| at <= now) {
            self.own.take_if(|(_, until)| *until <= now);
            self.beat += 1;
            if let Some((own, until)) = self.own.filter(|_| self.donors.is_some()) {
                let donor = self.choice(now, own.step).unwrap_or(own.donor);
                self.own = Some((Merger { donor, ..own }, until));
            }
            self.own.map(|(own, _)| self.add(now, Merger { beat: self.beat, ..own }));
            let list = Vec::from_iter(self.list(now));
            self.tell_at = (self.own.is_some() || !list.is_empty()).then_some(now + PERIOD);
            let companions = self.companions.iter().copied().filter(|_| self.own.is_some());
            let neighbours = BTreeSet::from_iter(companions.chain(node.overlay.neighbours()));
            for neighbour in neighbours.into_iter().filter(|_| !list.is_empty()) {
                node.out.send(neighbour, Message::Merging(list.clone()));
            }
        }
        let Some(since) = self.drafted_at else { return };
        if self.are_most_level(now)
            || now >= since + PATIENCE
            || !inbox.has_live_writes(now)
            || inbox.is_snapshot_awaited()
        {
            self.drafted_at = None;
            node.out.act(Action::Publish);
        }
    }
}

/// Whether a member of another region has lately written.
fn hears_from_abroad(node: &Node) -> bool {
    let held = &node.durable;
    let is_live = |origin: &&Origin| origin.time + LIFE >= held.clock();
    let live = BTreeSet::from_iter(held.origins().values().filter(is_live).map(|it| it.address));
    held.members().any(|(_, it)| {
        it.member_info.region != node.member_info.region
            && live.contains(&Some(it.member_info.address))
    })
}
