//! Stand-ins for what the engine has: decrees, ordered delivery, anti-entropy, snapshots and the merge.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::term::{Bundle, Handover, Run, Term};

use super::clients::{Key, Rows, number_in};
use super::decrees::SCHEMA;
use super::host::{Node, Packet};
use super::{Place, World};

/// How many plain writes of each run a node holds. A write's number serves as its stamp's time.
pub(super) type Vector = BTreeMap<OriginId, u64>;

pub(super) struct Decree {
    pub term: Term,
    handover: Handover,
    /// The number of the last other decree before it.
    config: usize,
}

#[derive(Clone)]
pub(super) enum Entry {
    Bundle(Arc<Bundle>),
    Decree(Rc<Decree>),
}

impl Entry {
    pub fn place(&self) -> Place {
        match self {
            Self::Bundle(it) => (it.term().0, it.slot),
            Self::Decree(it) => (it.term.id.0, 0),
        }
    }

    fn follows(&self) -> Place {
        match self {
            Self::Bundle(it) => (it.term().0, it.slot - 1),
            Self::Decree(it) => (it.handover.closes.0, it.handover.end),
        }
    }
}

/// A write to an ordinary table.
pub(super) struct Plain {
    /// The bundle that it depends on, and the last that its node had acknowledged.
    follows: Place,
    must_follow: Place,
}

#[derive(Clone, Default)]
pub(super) struct Disk {
    /// A wipe or a rollback changes it.
    pub id: u64,
    pub log: Vec<Entry>,
    pub decree: Option<Rc<Decree>>,
    pub ends: BTreeMap<u64, u64>,
    /// The term in which it has learnt of a forced decree.
    pub broken: Option<u64>,
    /// The number of the last other decree that it has applied, and the schema that this has left.
    pub config: usize,
    pub schema: u64,
    pub clock: Micros,
    /// The acceptor's.
    pub file: Vec<Arc<Bundle>>,
    /// The node's own last plain write, and the last bundle that it has acknowledged.
    pub last_write: Option<HlcTimestamp>,
    pub acknowledged: Place,
    pub cells: BTreeMap<Key, (Micros, Option<u64>)>,
    pub plain: Vector,
}

impl Disk {
    pub fn place(&self) -> Place {
        self.log.last().map_or((0, 0), Entry::place)
    }

    pub fn holds(&self, stamps: &[HlcTimestamp]) -> bool {
        let held = |origin| match origin {
            SCHEMA => self.schema,
            _ => self.plain.get(&origin).copied().unwrap_or(0),
        };
        stamps.iter().all(|it| it.time <= held(it.origin))
    }

    pub fn bundles(&self) -> impl DoubleEndedIterator<Item = &Arc<Bundle>> {
        self.log.iter().filter_map(|it| if let Entry::Bundle(it) = it { Some(it) } else { None })
    }

    pub fn rows(&self) -> Rows {
        self.cells.iter().filter_map(|(key, (_, value))| Some((*key, (*value)?))).collect()
    }

    fn merge(&mut self, key: Key, time: Micros, value: Option<u64>) {
        let cell = self.cells.entry(key).or_default();
        if time >= cell.0 {
            *cell = (time, value);
        }
    }
}

impl World {
    /// Paxos, as one step.
    pub(super) fn decide(&mut self, node: usize, base: Place, handover: Handover) {
        let heeds = |voter: &usize| {
            let disk = &self.nodes[*voter].disk;
            let has_decrees = !self.has_decrees || disk.config + 1 == self.configs.len();
            has_decrees
                && disk.place() >= base
                && handover.tail.iter().all(|it| disk.holds(&it.deps))
        };
        let seats = handover.acceptors.iter().map(|it| it.member.0 as usize);
        if self.reached(node).into_iter().filter(heeds).count() >= self.majority()
            && handover.closes.0 == self.decrees.values().last().map_or(0, |it| it.term.id.0)
            && handover.is_census == (self.faults.broken == Some(handover.closes.0))
            && seats.eq(self.voters.iter().copied())
        {
            let decree = self.pass(handover);
            if self.chance(0.8) {
                self.publish(node, Entry::Decree(decree));
            }
        }
    }

    pub(super) fn pass(&mut self, handover: Handover) -> Rc<Decree> {
        self.count(if handover.tail.is_empty() { "terms" } else { "terms after a tail" });
        self.last_term += 1;
        let (leader, acceptors) = (handover.leader, handover.acceptors.clone());
        let term = Term { id: OriginId(self.last_term), leader, acceptors };
        let decree = Rc::new(Decree { term, handover, config: self.configs.len() - 1 });
        self.decrees.insert(decree.handover.closes.0, decree.clone());
        decree
    }

    pub(super) fn publish(&mut self, node: usize, entry: Entry) {
        self.broadcast(node, &Packet::Entries(vec![entry.clone()], Vec::new()));
        self.on_entries(node, vec![entry], Vec::new());
    }

    pub(super) fn gossip(&mut self, node: usize) {
        self.in_run(200, node, move |world| world.gossip(node));
        if self.has_decrees && self.reached(node).len() >= self.majority() && self.rng.bool() {
            self.learn(node, self.configs.len() - 1);
            self.on_entries(node, Vec::new(), Vec::new());
        }
        let (to, it) = (self.any_member(), &self.nodes[node]);
        let (place, is_voter) = (it.disk.place(), self.voters.contains(&it.member));
        self.send(node, to, Packet::Summary(place, it.disk.plain.clone()));
        // Voters finish a decree whose proposer did not publish it.
        if let Some(decree) = self.decrees.get(&place.0).filter(|_| is_voter)
            && self.reached(node).len() >= self.majority()
        {
            self.on_entries(node, vec![Entry::Decree(decree.clone())], Vec::new());
        }
    }

    pub(super) fn on_summary(&mut self, node: usize, from: Run, place: Place, plain: &Vector) {
        let (sends_all, disk) = (self.chance(0.3), &self.nodes[node].disk);
        let packet = if place < disk.place() && sends_all {
            Packet::Snapshot(Rc::new(disk.clone()))
        } else {
            let writes = disk.plain.iter().flat_map(|(&origin, count)| {
                let known = plain.get(&origin).copied().unwrap_or(0);
                (known + 1..=*count).map(move |time| HlcTimestamp { time, origin })
            });
            let entries = disk.log.iter().rev().take_while(|it| it.place() > place);
            Packet::Entries(entries.cloned().collect(), writes.collect())
        };
        self.send(node, from.member.0 as usize, packet);
    }

    pub(super) fn on_snapshot(&mut self, node: usize, donor: &Disk) {
        let Node { disk, lags_until, .. } = &mut self.nodes[node];
        let (term, slot) = disk.place();
        if donor.place() <= (term, slot) || self.now < *lags_until {
            return;
        }
        (disk.config, disk.schema) = (disk.config, disk.schema).max((donor.config, donor.schema));
        donor.cells.iter().for_each(|(key, (time, value))| disk.merge(*key, *time, *value));
        for (origin, count) in &donor.plain {
            let held = disk.plain.entry(*origin).or_default();
            *held = (*count).max(*held);
        }
        (disk.log, disk.ends) = (donor.log.clone(), donor.ends.clone());
        disk.clock = disk.clock.max(donor.clock);
        self.require(donor.ends.get(&term).is_none_or(|end| slot <= *end), CLOSED_OUT);
        if let Some(decree) = donor.decree.clone().filter(|it| it.term.id.0 != term) {
            self.enter(node, decree);
        }
        self.on_entries(node, Vec::new(), Vec::new());
    }

    fn enter(&mut self, node: usize, decree: Rc<Decree>) {
        decree.term.acceptors.iter().for_each(|run| self.nodes[node].hear_of(*run));
        self.on_seated(node, &decree.term);
        self.nodes[node].disk.decree = Some(decree);
    }

    pub(super) fn on_entries(&mut self, node: usize, new: Vec<Entry>, writes: Vec<HlcTimestamp>) {
        let memory = &mut self.nodes[node].memory;
        memory.waiting.extend(writes);
        let tail = |it: &Entry| match it {
            Entry::Decree(it) => it.handover.tail.iter().cloned().map(Entry::Bundle).collect(),
            Entry::Bundle(_) => Vec::new(),
        };
        for entry in new.iter().flat_map(tail).chain(new.iter().cloned()) {
            // A decree ends its term, whatever else has been published.
            if !matches!(memory.inbox.get(&entry.follows()), Some(Entry::Decree(_))) {
                memory.inbox.insert(entry.follows(), entry);
            }
        }
        loop {
            self.apply_writes(node);
            let it = &mut self.nodes[node];
            match it.memory.inbox.get(&it.disk.place()).cloned() {
                Some(Entry::Bundle(bundle)) if it.disk.holds(&bundle.deps) => {
                    self.apply(node, bundle);
                }
                Some(Entry::Decree(decree)) => {
                    if !self.learn(node, decree.config) {
                        break;
                    }
                    let it = &mut self.nodes[node];
                    it.disk.ends.insert(decree.handover.closes.0, decree.handover.end);
                    it.disk.log.push(Entry::Decree(decree.clone()));
                    self.enter(node, decree);
                }
                _ => break,
            }
        }
        let (place, it) = (self.nodes[node].disk.place(), &mut self.nodes[node]);
        it.memory.inbox.retain(|follows, _| *follows >= place);
        it.disk.file.retain(|it| (it.term().0, it.slot) > place);
        let end = self.decrees.get(&place.0).map(|it| it.handover.end);
        self.require(end.is_none_or(|end| place.1 <= end), CLOSED_OUT);
        self.handle(node, None);
    }

    fn apply(&mut self, node: usize, bundle: Arc<Bundle>) {
        let index = number_in(&bundle.rows) as usize;
        let first = *self.applied.entry((bundle.term().0, bundle.slot)).or_insert(index);
        self.require(first == index, "two bundles share a slot");
        let (contents, disk) = (self.contents[index].clone(), &mut self.nodes[node].disk);
        contents.effects.iter().for_each(|it| disk.merge(it.0, bundle.stamp.time, it.1));
        disk.clock = disk.clock.max(bundle.stamp.time);
        disk.log.push(Entry::Bundle(bundle));
        let is_in_order = contents.ran.iter().all(|(_, after)| disk.holds(after.as_slice()));
        let is_late = !contents.effects.is_empty() && contents.schema < disk.schema;
        self.require(is_in_order, "a claim shows before its node's earlier write");
        self.require(!is_late, "a claim shows after a change of the table that it ran on");
    }

    fn apply_writes(&mut self, node: usize) {
        let (it, mut is_in_order) = (&mut self.nodes[node], true);
        let place = it.disk.place();
        it.memory.waiting.retain(|stamp| {
            let (write, held) =
                (&self.plain[stamp], it.disk.plain.entry(stamp.origin).or_default());
            if stamp.time == *held + 1 && write.follows <= place {
                is_in_order &= write.must_follow <= place;
                *held += 1;
            }
            stamp.time > *held
        });
        self.require(is_in_order, "a plain write shows before its node's earlier claim");
    }

    pub(super) fn write_plainly(&mut self, node: usize) {
        let Node { run: Run { origin, .. }, ref mut disk, ref mut memory, .. } = self.nodes[node];
        if std::mem::take(&mut memory.has_claimed) {
            memory.follows = disk.bundles().next_back().map_or((0, 0), |it| (it.term().0, it.slot));
        }
        let follows = memory.follows;
        let count = disk.plain.entry(origin).or_default();
        *count += 1;
        let stamp = HlcTimestamp { time: *count, origin };
        disk.last_write = Some(stamp);
        self.plain.insert(stamp, Plain { follows, must_follow: disk.acknowledged });
        // The others are large, and spread more slowly.
        if self.chance(0.7) {
            self.broadcast(node, &Packet::Entries(Vec::new(), vec![stamp]));
        } else if self.has_moves {
            self.nodes[node].participant.iter_mut().for_each(|it| it.note_large(stamp));
        }
    }
}

const CLOSED_OUT: &str = "a term was closed without a published bundle";
