//! Simulates [`meshrow_core::term`] by itself, on stand-ins for decrees, replication and SQL.
//!
//! For 20 s clients claim names, release them, count and read. Meanwhile messages are lost, repeated
//! and delayed, nodes pause and crash, clocks are wrong, voters change, and a minority of them is wiped,
//! rolled back, cloned or retired. Some histories then lose most voters, and use force. The final order
//! is replayed on one sequential database, and compared with what clients saw.
//!
//! From [`DECREES_FROM`] on, nodes also lag behind [other decrees](decrees), disks are moved and replaced, the table is
//! changed, and processes restart with their marks. Such a history ends with a restart beside dead voters.
//!
//! Decrees are atomic here. SQL, seals, frozen origins and forks are left out.

mod check;
mod clients;
mod decrees;
mod faults;
mod host;
mod replication;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use fastrand::Rng;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::term::{Halt, Handover, Run};

use self::clients::{Contents, Kind, Op};
use self::decrees::Config;
use self::faults::Faults;
use self::host::{Node, Packet};
use self::replication::{Decree, Plain};

/// All times are in milliseconds.
const FAULTS_END: u64 = 20_000;
/// From this seed on, leaders move to quicker voters, and nodes know which of their writes are large.
const MOVES_FROM: u64 = 500;
/// The first seed that has the faults around other decrees.
pub const DECREES_FROM: u64 = 1 << 32;

/// How often each thing of note happened.
pub type Counts = BTreeMap<&'static str, u64>;
/// A term's number, which is also its id here, and a slot.
type Place = (u64, u64);
type Event = Box<dyn FnOnce(&mut World)>;

struct World {
    rng: Rng,
    now: u64,
    events: BTreeMap<(u64, u64), Event>,
    last_id: u64,
    /// Each member's node has the member's number. Clones follow.
    nodes: Vec<Node>,
    members: Vec<usize>,
    voters: Vec<usize>,
    /// The last member. Only force loses its disk, so it shows what the voters have forgotten.
    witness: usize,
    /// By the number of the term that each closes.
    decrees: BTreeMap<u64, Rc<Decree>>,
    last_term: u64,
    faults: Faults,
    has_moves: bool,
    has_decrees: bool,
    /// What each decree other than a term has left, from the founding on.
    configs: Vec<Config>,
    halts: Vec<Halt>,
    cut: BTreeSet<(usize, usize)>,
    ops: Vec<Op>,
    /// A bundle's rows are an index into these.
    contents: Vec<Rc<Contents>>,
    plain: BTreeMap<HlcTimestamp, Plain>,
    /// The contents that any node has applied at each place.
    applied: BTreeMap<Place, usize>,
    counts: Counts,
    violation: Option<&'static str>,
}

/// Plays one history. An error names the promise that it broke.
pub fn run(seed: u64) -> Result<Counts, &'static str> {
    let mut world = World::new(seed, &[3, 3, 5, 7, 2, 4]);
    world.at(300, World::client);
    world.at(500, World::fault);
    world.run_for(FAULTS_END)?;
    world.end_faults()?;
    world.run_for(4_000)?;
    for _ in 0..20 {
        let (first, awake) = (world.ops.len(), world.awake(&world.members));
        awake.iter().for_each(|node| world.begin(*node, Kind::Add));
        world.run_for(2_500)?;
        let is_settled = |(at, op): (usize, &Op)| {
            op.ended.is_some() || at < first && !(op.is_keyed && op.is_unknown)
        };
        if awake == world.members && world.ops.iter().enumerate().all(is_settled) {
            world.run_for(3_000)?;
            world.check()?;
            return world.restart_beside_the_dead().map(|()| world.counts);
        }
    }
    Err("stuck after the faults have ended")
}

/// Milliseconds from the leader's crash until a claim on another node succeeds, with no other fault.
pub fn pause_after_a_crash(seed: u64) -> Result<u64, &'static str> {
    let mut world = World::new(seed, &[3, 5, 7]);
    world.faults = Faults::default();
    let calm = 3_000 + world.rng.u64(..500);
    world.run_for(calm)?;
    world.kill(world.leader());
    while world.ops.iter().all(|it| it.ended.is_none()) && world.now < FAULTS_END {
        world.begin(world.witness, Kind::Add);
        world.run_for(50)?;
    }
    Ok(world.now - calm)
}

impl World {
    /// It has one of these numbers of voters.
    fn new(seed: u64, sizes: &[usize]) -> Self {
        let mut rng = Rng::with_seed(seed);
        let voters = Vec::from_iter(0..sizes[rng.usize(..sizes.len())]);
        let members = Vec::from_iter(0..voters.len() + 2);
        let mut world = Self {
            nodes: members.iter().map(|member| Node::new(*member, &mut rng)).collect(),
            faults: Faults::draw(&mut rng, seed >= DECREES_FROM),
            has_decrees: seed >= DECREES_FROM,
            configs: vec![Config::default()],
            halts: Vec::new(),
            has_moves: seed >= MOVES_FROM,
            rng,
            now: 0,
            events: BTreeMap::new(),
            last_id: 0,
            witness: members.len() - 1,
            members,
            voters,
            decrees: BTreeMap::new(),
            last_term: 0,
            cut: BTreeSet::new(),
            ops: Vec::new(),
            contents: Vec::new(),
            plain: BTreeMap::new(),
            applied: BTreeMap::new(),
            counts: Counts::new(),
            violation: None,
        };
        world.configs[0].voters = world.voters.clone();
        (0..world.nodes.len()).for_each(|node| world.start(node));
        let acceptors = Vec::from_iter(world.voters.iter().map(|it| world.nodes[*it].run));
        let (closes, leader) = (OriginId(0), acceptors[0]);
        world.pass(Handover {
            closes,
            end: 0,
            tail: Vec::new(),
            is_census: false,
            leader,
            acceptors,
        });
        world
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn require(&mut self, holds: bool, violation: &'static str) {
        self.violation = self.violation.or((!holds).then_some(violation));
    }

    fn chance(&mut self, of: f64) -> bool {
        self.rng.f64() < of
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[self.rng.usize(..among.len())]
    }

    fn any_member(&mut self) -> usize {
        self.members[self.rng.usize(..self.members.len())]
    }

    fn at(&mut self, delay: u64, event: impl FnOnce(&mut Self) + 'static) {
        let id = self.new_id();
        self.events.insert((self.now + delay, id), Box::new(event));
    }

    /// It waits while the node is paused, and is dropped if that is down or no longer has this run.
    fn at_node(&mut self, delay: u64, node: usize, run: Option<Run>, event: Event) {
        self.at(delay, move |world| match &world.nodes[node] {
            it if it.participant.is_none() || run.is_some_and(|run| run != it.run) => {}
            it if world.now < it.paused_until => {
                world.at_node(it.paused_until - world.now, node, run, event);
            }
            _ => event(world),
        });
    }

    fn in_run(&mut self, delay: u64, node: usize, event: impl FnOnce(&mut Self) + 'static) {
        self.at_node(delay, node, Some(self.nodes[node].run), Box::new(event));
    }

    fn run_for(&mut self, time: u64) -> Result<(), &'static str> {
        let end = self.now + time;
        while let Some(next) = self.events.first_entry().filter(|it| it.key().0 <= end) {
            let ((now, _), event) = next.remove_entry();
            self.now = now;
            event(self);
            self.violation.map_or(Ok(()), Err)?;
        }
        self.now = end;
        Ok(())
    }

    fn leader(&self) -> usize {
        self.decrees.values().last().map_or(0, |it| it.term.leader.member.0 as usize)
    }

    fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    fn is_awake(&self, node: usize) -> bool {
        self.nodes[node].participant.is_some() && self.now >= self.nodes[node].paused_until
    }

    fn awake(&self, among: &[usize]) -> Vec<usize> {
        among.iter().copied().filter(|it| self.is_awake(*it)).collect()
    }

    fn are_linked(&self, from: usize, to: usize) -> bool {
        let [from, to] = [&self.nodes[from], &self.nodes[to]];
        from.side == to.side && !self.cut.contains(&(from.member, to.member))
    }

    /// The voters that would answer this node.
    fn reached(&self, node: usize) -> Vec<usize> {
        self.awake(&self.voters).into_iter().filter(|it| self.are_linked(node, *it)).collect()
    }

    fn send(&mut self, node: usize, member: usize, packet: Packet) {
        let from = self.nodes[node].run;
        if member == self.nodes[node].member {
            return self.in_run(1, node, move |world| world.receive(node, from, packet));
        }
        let copies = self.faults.clones.iter().copied().chain([member]);
        let is_way = |to: &usize| self.nodes[*to].member == member && self.are_linked(node, *to);
        let copies = Vec::from_iter(copies.filter(is_way));
        if copies.is_empty() || self.chance(self.faults.loss) {
            return;
        }
        let to = self.pick(&copies);
        let twin = self.chance(0.02).then(|| packet.clone());
        for packet in twin.into_iter().chain([packet]) {
            let lateness = if self.chance(self.faults.late) { self.rng.u64(..3_000) } else { 0 };
            let delay = self.rng.u64(5..75) + lateness;
            self.at_node(delay, to, None, Box::new(move |world| world.receive(to, from, packet)));
        }
    }

    fn broadcast(&mut self, node: usize, packet: &Packet) {
        for member in self.members.clone() {
            if member != self.nodes[node].member {
                self.send(node, member, packet.clone());
            }
        }
    }
}
