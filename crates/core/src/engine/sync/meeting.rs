//! Lets the nodes of one side show a merged snapshot together.
//!
//! A live update waits for the insert of its row. So a node that showed the other side's rows early,
//! and built on them, would have its writes held up on every peer that is still merging. Instead each
//! keeps its finished draft back until nine in ten have theirs. Neighbours pass on the progress of the
//! few nodes with the lowest origins. Those are random, so all see the same fair sample.
//!
//! That news also tells the side's other nodes where to look, so that they begin at about the same time.

use std::collections::BTreeMap;

use crate::engine::Action;
use crate::engine::delivery::inbox::Inbox;
use crate::engine::node::Node;
use crate::engine::sync::anti_entropy::AntiEntropy;
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND, TxnId};
use crate::wire::{Merger, Message, Purpose};

const SAMPLE: usize = 16;
/// Neighbours are told this often, or sooner when there is news.
const PERIOD: Micros = 150 * MILLI;
const NEWS_DELAY: Micros = 10 * MILLI;
/// A node of which nothing new is heard for this long has finished, failed or died.
const LIFE: Micros = 2500 * MILLI;
/// No draft is kept back for longer.
const PATIENCE: Micros = 3 * SECOND;
/// How often a node that is not merging asks another's donor what it has.
const LOOK: Micros = SECOND;

#[derive(Debug, Default)]
pub struct Meeting {
    /// Each with the time at which it lapses.
    sample: BTreeMap<OriginId, (Merger, Micros)>,
    /// This node's own progress, and until when it tells of that.
    own: Option<(Merger, Micros)>,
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

    pub fn on_drafted(&mut self, now: Micros) {
        self.own.iter_mut().for_each(|(own, _)| own.step |= 1);
        (self.drafted_at, self.tell_at) = (Some(now), Some(now));
    }

    pub fn on_snapshot_ended(&mut self, now: Micros) {
        self.own = self.own.map(|(own, _)| (Merger { step: own.step | 1, ..own }, now + LIFE));
        self.drafted_at = None;
    }

    /// Says whether this is news.
    fn add(&mut self, now: Micros, merger: Merger) -> bool {
        let (origin, age) = (merger.last.origin, Micros::from(merger.age_millis) * MILLI);
        let (known, lapses) = (self.sample.get(&origin).copied(), now + LIFE.saturating_sub(age));
        if known.is_some_and(|(old, _)| old.beat >= merger.beat) {
            return false;
        }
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

    fn are_most_level(&self, now: Micros) -> bool {
        let Some((own, _)) = self.own else { return true };
        let behind =
            self.list(now).filter(|it| it.step < own.step && it.last.origin != own.last.origin);
        behind.count() <= self.list(now).count() / 10
    }

    pub fn join(&mut self, node: &Node, now: Micros, donor: Address) {
        // After a split of many sides, one snapshot follows another.
        let step = self.own.take().map_or(0, |(own, _)| own.step.next_multiple_of(2));
        if node.is_ready() && node.durable.has_format_4() {
            let last = TxnId { origin: node.origin, version: node.durable.version(node.origin) };
            self.own = Some((Merger { last, step, donor, beat: 0, age_millis: 0 }, Micros::MAX));
            self.tell_at = Some(now);
        }
    }

    /// A node of another side is no reason to wait, since it shows none of this node's writes yet.
    pub fn on_merging(
        &mut self,
        node: &mut Node,
        anti_entropy: &AntiEntropy,
        now: Micros,
        mut mergers: Vec<Merger>,
    ) {
        mergers.truncate(SAMPLE);
        mergers.retain(|it| node.durable.contains(it.last));
        if mergers.iter().filter(|it| self.add(now, **it)).count() > 0 {
            self.tell_at = Some(self.tell_at.unwrap_or(Micros::MAX).min(now + NEWS_DELAY));
        }
        mergers.retain(|it| it.step % 2 == 0 && it.donor != node.member_info.address);
        if node.is_ready()
            && !anti_entropy.is_snapshot_running()
            && now >= self.look_at
            && let Some(merger) = node.rng.choice(mergers)
        {
            self.look_at = now + LOOK;
            node.send_summary(merger.donor, Some(Purpose::Exchange), None);
        }
    }

    pub fn attend(&mut self, node: &mut Node, inbox: &Inbox, now: Micros) {
        let meeting = self;
        if meeting.tell_at.is_some_and(|at| at <= now) {
            meeting.own.take_if(|(_, until)| *until <= now);
            meeting.beat += 1;
            meeting.own.map(|(own, _)| meeting.add(now, Merger { beat: meeting.beat, ..own }));
            let list = Vec::from_iter(meeting.list(now));
            meeting.tell_at = (meeting.own.is_some() || !list.is_empty()).then_some(now + PERIOD);
            for neighbour in node.overlay.neighbours().into_iter().filter(|_| !list.is_empty()) {
                node.out.send(neighbour, Message::Merging(list.clone()));
            }
        }
        let Some(since) = meeting.drafted_at else { return };
        if meeting.are_most_level(now)
            || now >= since + PATIENCE
            || !inbox.has_live_writes(now)
            || inbox.held_up().next().is_some()
        {
            meeting.drafted_at = None;
            node.out.act(Action::Publish);
        }
    }
}
