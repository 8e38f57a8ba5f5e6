//! One node: it feeds its participant, and carries out what that asks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use fastrand::Rng;
use meshrow_core::ids::{HlcTimestamp, MILLI, MemberId, Micros, OriginId};
use meshrow_core::term::{
    Answer, Bundle, Custody, Ground, Input, Message, Output, Participant, Run, Task, Term,
};

use super::clients::Rows;
use super::decrees::{Config, HALTS, SCHEMA};
use super::replication::{Disk, Entry, Vector};
use super::{Place, World};

pub(super) struct Node {
    pub member: usize,
    pub run: Run,
    /// Present while the node is up.
    pub participant: Option<Participant>,
    pub disk: Disk,
    pub images: Vec<Disk>,
    pub side: bool,
    pub paused_until: u64,
    pub lags_until: u64,
    /// It outlasts the process, and not a boot.
    pub custody: Custody,
    /// What its time of day and its steady clock add to the true time.
    skew: u64,
    pub leap: u64,
    pub memory: Memory,
}

/// What a restart loses.
#[derive(Default)]
pub(super) struct Memory {
    /// The latest that it has heard of each member.
    pub runs: BTreeMap<MemberId, OriginId>,
    /// What has arrived, by the place that it must follow.
    pub inbox: BTreeMap<Place, Entry>,
    pub waiting: BTreeSet<HlcTimestamp>,
    /// The last [`Config`] that it has voted for.
    pub accepted: usize,
    /// The leader's private copy.
    pub copy: Rows,
    /// The operations that await an answer.
    pub open: BTreeSet<usize>,
    /// Whether the next plain write must follow the last bundle, and the bundle that earlier ones did.
    pub has_claimed: bool,
    pub follows: Place,
    wakes_at: Option<u64>,
    unsynced: VecDeque<Arc<Bundle>>,
    synced_at: u64,
}

#[derive(Clone)]
pub(super) enum Packet {
    Term(Message),
    TermAs(Run, Message),
    Summary(Place, Vector),
    Snapshot(Rc<Disk>),
    Entries(Vec<Entry>, Vec<HlcTimestamp>),
}

impl Node {
    pub fn new(member: usize, rng: &mut Rng) -> Self {
        Self {
            member,
            run: Run { member: MemberId(member as u64), origin: OriginId(0) },
            participant: None,
            disk: Disk::default(),
            images: Vec::new(),
            side: false,
            paused_until: 0,
            lags_until: 0,
            custody: Custody::default(),
            skew: rng.u64(..18_000),
            leap: 0,
            memory: Memory::default(),
        }
    }

    pub fn hear_of(&mut self, run: Run) {
        let known = self.memory.runs.entry(run.member).or_default();
        *known = run.origin.max(*known);
    }
}

pub(super) struct View<'a>(pub &'a World, pub &'a Node);

impl View<'_> {
    fn config(&self) -> &Config {
        if self.0.has_decrees { &self.0.configs[self.1.disk.config] } else { self.0.config() }
    }
}

impl Ground for View<'_> {
    fn term(&self) -> Option<&Term> {
        self.1.disk.decree.as_ref().map(|it| &it.term)
    }

    fn applied(&self) -> u64 {
        self.1.disk.place().1
    }

    fn end_of(&self, term: OriginId) -> Option<u64> {
        self.1.disk.ends.get(&term.0).copied()
    }

    fn is_broken(&self) -> bool {
        self.1.disk.broken == Some(self.1.disk.place().0)
    }

    fn is_forced(&self) -> bool {
        self.is_broken()
    }

    fn is_unseating(&self) -> bool {
        let Self(world, node) = self;
        let accepted = Some(node.memory.accepted).filter(|it| *it > node.disk.config);
        let seats = self.term().into_iter().flat_map(|it| &it.acceptors);
        let unseats =
            |it: &Config| !seats.clone().map(|it| it.member.0 as usize).eq(it.voters.clone());
        unseats(self.config()) || accepted.is_some_and(|it| unseats(&world.configs[it]))
    }

    fn schema(&self) -> (u64, HlcTimestamp) {
        (self.1.disk.schema, HlcTimestamp { time: self.1.disk.schema, origin: SCHEMA })
    }

    fn holds(&self, stamps: &[HlcTimestamp]) -> bool {
        self.1.disk.holds(stamps)
    }

    fn clock(&self) -> Micros {
        self.1.disk.clock
    }

    fn time(&self) -> Micros {
        (self.0.now + self.1.skew) * MILLI
    }

    fn voters(&self) -> Vec<Run> {
        let node = self.1;
        let latest = |member| match node.memory.runs.get(&member) {
            _ if member == node.run.member => node.run,
            origin => Run { member, origin: origin.copied().unwrap_or_default() },
        };
        self.config().voters.iter().map(|it| latest(MemberId(*it as u64))).collect()
    }

    fn members(&self) -> Vec<MemberId> {
        self.0.members.iter().map(|it| MemberId(*it as u64)).collect()
    }

    fn is_gone(&self, member: MemberId) -> bool {
        let member = member.0 as usize;
        self.0.faults.retired == Some(member) || self.0.config().replaced.contains(&member)
    }

    fn rank(&self) -> u64 {
        let leader = self.term().map(|it| it.leader.member.0 as usize);
        self.0.voters.iter().filter(|it| **it < self.1.member && Some(**it) != leader).count()
            as u64
    }
}

impl World {
    fn steady(&self, node: usize) -> Micros {
        (self.now + self.nodes[node].leap) * MILLI
    }

    pub(super) fn start(&mut self, node: usize) {
        self.nodes[node].run.origin = OriginId(self.new_id());
        self.nodes[node].memory = Memory { has_claimed: true, ..Memory::default() };
        let Node { run, disk, custody, .. } = &mut self.nodes[node];
        let (open, slot) = disk.place();
        let applied = |term: OriginId| match term.0 == open {
            true => Some(slot),
            false => disk.ends.get(&term.0).map(|_| u64::MAX),
        };
        let term = disk.decree.as_ref().map(|it| &it.term);
        let mut kept = custody.pass_to(run.origin, disk.file.clone(), term, applied);
        kept.runs.retain(|_| self.has_decrees);
        let participant = Participant::new(*run, kept);
        self.nodes[node].participant = Some(participant);
        self.handle(node, None);
        let delay = self.rng.u64(..200);
        self.in_run(delay, node, move |world| world.gossip(node));
        if self.has_moves {
            self.survey(node);
        }
    }

    /// It does so often, so that leaders move within a history.
    fn survey(&mut self, node: usize) {
        self.handle(node, Input::Survey);
        self.in_run(300, node, move |world| world.survey(node));
    }

    pub(super) fn kill(&mut self, node: usize) {
        let it = &mut self.nodes[node];
        (it.participant, it.paused_until) = (None, 0);
        std::mem::take(&mut it.memory.open).into_iter().for_each(|op| self.give_up(op));
    }

    pub(super) fn receive(&mut self, node: usize, from: Run, packet: Packet) {
        self.nodes[node].hear_of(from);
        match packet {
            Packet::Term(message) => self.handle(node, Input::Message(from, message)),
            Packet::TermAs(run, message) => self.handle(node, Input::Message(run, message)),
            Packet::Summary(place, plain) => self.on_summary(node, from, place, &plain),
            Packet::Snapshot(donor) => self.on_snapshot(node, &donor),
            Packet::Entries(entries, writes) => self.on_entries(node, entries, writes),
        }
    }

    fn ask<T>(&mut self, node: usize, ask: impl FnOnce(&mut Participant, &View) -> T) -> T {
        let mut participant = self.nodes[node].participant.take().expect("the node is up");
        let answer = ask(&mut participant, &View(self, &self.nodes[node]));
        self.nodes[node].participant = Some(participant);
        answer
    }

    pub(super) fn handle(&mut self, node: usize, input: impl Into<Option<Input>>) {
        let now = self.steady(node);
        let (outputs, wake_at) = self.ask(node, |it, view| {
            let mut outputs = input.into().map_or(Vec::new(), |input| it.take(now, view, input));
            outputs.extend(it.poll(now, view));
            (outputs, it.wake_at(now))
        });
        outputs.into_iter().for_each(|output| self.carry_out(node, output));
        let Some(delay) = wake_at.map(|at| (at - now).div_ceil(MILLI)) else { return };
        let (at, memory) = (self.now + delay, &mut self.nodes[node].memory);
        if memory.wakes_at.is_none_or(|earlier| at < earlier) {
            memory.wakes_at = Some(at);
            self.in_run(delay, node, move |world| {
                if world.nodes[node].memory.wakes_at.take_if(|it| *it == at).is_some() {
                    world.handle(node, None);
                }
            });
        }
    }

    fn carry_out(&mut self, node: usize, output: Output) {
        match output {
            Output::Send(to, message) => {
                if matches!(message, Message::Stopped { .. }) {
                    self.ambush_acceptor(node);
                }
                self.send(node, to.0 as usize, Packet::Term(message));
            }
            Output::SendAs(run, to, message) => {
                self.count("answers for an earlier run");
                self.ambush_acceptor(node);
                self.send(node, to.0 as usize, Packet::TermAs(run, message));
            }
            Output::Task(Task::Answer(ticket @ HALTS.., answer)) => {
                if matches!(answer, Answer::Decided(_)) {
                    self.on_halted(node, ticket);
                }
            }
            Output::Task(Task::Answer(op, answer)) => self.on_answer(node, op as usize, answer),
            Output::Task(Task::Save(bundle)) => {
                let longest = self.pick(&[3, 3, 30, self.faults.slowest_sync]);
                let (time, memory) = (self.rng.u64(..=longest), &mut self.nodes[node].memory);
                memory.synced_at = memory.synced_at.max(self.now + time);
                memory.unsynced.push_back(bundle);
                let delay = memory.synced_at - self.now;
                self.in_run(delay, node, move |world| {
                    let bundle =
                        world.nodes[node].memory.unsynced.pop_front().expect("it was put there");
                    let saved = Input::Saved { term: bundle.term(), slot: bundle.slot };
                    world.nodes[node].custody.note_saved(&bundle);
                    world.nodes[node].disk.file.push(bundle);
                    world.handle(node, saved);
                });
            }
            Output::Task(Task::Execute { stamp, slot, requests }) => {
                if slot == 1 {
                    self.nodes[node].memory.copy = self.nodes[node].disk.rows();
                }
                let (ran, delay) = (self.execute(node, stamp, &requests), self.rng.u64(..8));
                self.in_run(delay, node, move |world| world.handle(node, ran));
            }
            Output::Publish(bundle) => {
                self.check_commit(&bundle);
                self.ambush_leader(node, &bundle);
                self.in_run(0, node, move |world| world.publish(node, Entry::Bundle(bundle)));
            }
            Output::Learn(bundle) => self.in_run(0, node, move |world| {
                world.on_entries(node, vec![Entry::Bundle(bundle)], Vec::new())
            }),
            Output::Propose(handover) => {
                let (base, delay) = (self.nodes[node].disk.place(), self.rng.u64(100..600));
                self.in_run(delay, node, move |world| world.decide(node, base, handover));
            }
        }
    }
}
