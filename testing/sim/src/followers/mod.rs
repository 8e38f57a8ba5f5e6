//! Random histories of [followers](meshrow_core::follow), whose upstreams crash, lose their disks, are
//! cut off and have wrong clocks. After each change that a follower shows, these must hold:
//!
//! 1. Its rows are exactly those of the transactions that its outline names, and of its own tables. So
//!    it shows whole transactions in their origins' order, and its tokens are right.
//! 2. It has lost no transaction, unless it says so, and the fleet has given that up or it was rewound.
//! 3. It has nothing newer than its delay, and nothing new while it is paused.
//! 4. It has all that the members had by the time as of which it calls itself fresh.
//!
//! A comparison sends only rows that differ, and in the end each follower equals the fleet.
//! Schemas, SQL and the disk are left to the tests of real nodes.

mod fleet;
mod host;
pub mod table;

use std::collections::BTreeMap;

use meshrow_core::control::Control;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::{Place, Ring};
use meshrow_core::ids::{Micros, SECOND};
use meshrow_core::rows::Tables;

use self::fleet::{Member, Writes};
use self::host::{Host, Moment};

const TABLES: u32 = 3;
const TICK: Micros = SECOND / 2;
/// About a dozen batches.
const RING_BYTES: usize = 3000;
const STORMY_TICKS: usize = 160;
const CALM_TICKS: usize = 400;
const HOUR: i64 = 3600 * SECOND as i64;

/// How often each kind of event came about.
pub type Counts = BTreeMap<&'static str, u64>;
pub type Failure = &'static str;

fn check(holds: bool, failure: Failure) -> Result<(), Failure> {
    holds.then_some(()).ok_or(failure)
}

/// What members and followers have alike.
struct Source {
    is_up: bool,
    side: u8,
    /// Its streams come in at a trickle.
    is_slow: bool,
    /// How far its steady clock is ahead.
    offset: Micros,
    ring: Ring,
    /// By that clock.
    fresh_at: Option<Micros>,
    moment: Option<Moment>,
}

impl Source {
    fn new(rng: &mut fastrand::Rng) -> Self {
        let (offset, ring) = (rng.u64(..1 << 40), Ring::new(RING_BYTES));
        Self { is_up: true, side: 0, is_slow: false, offset, ring, fresh_at: None, moment: None }
    }

    fn clock(&self, now: Micros) -> Micros {
        now + self.offset
    }

    fn begin_epoch(&mut self, at: u64, rng: &mut fastrand::Rng) {
        self.ring.cut(Some(Place { epoch: rng.u64(..), at }));
    }
}

struct World {
    rng: fastrand::Rng,
    now: Micros,
    is_stormy: bool,
    members: Vec<Member>,
    hosts: Vec<Host>,
    writes: Writes,
    decrees: u64,
    counts: Counts,
}

/// Plays one history.
pub fn run(seed: u64) -> Result<Counts, Failure> {
    let mut world = World::new(seed);
    for _ in 0..STORMY_TICKS {
        world.trouble_members();
        world.trouble_a_follower();
        for _ in 0..world.rng.usize(..3) {
            let index = world.rng.usize(..world.members.len());
            if world.members[index].source.is_up {
                world.members[index].write(world.now, &mut world.rng, &mut world.writes);
            }
        }
        world.tick()?;
    }
    world.calm_down();
    for _ in 0..CALM_TICKS {
        world.tick()?;
        if world.has_converged() {
            return Ok(world.counts);
        }
    }
    Err("a follower never caught up")
}

impl World {
    fn new(seed: u64) -> Self {
        let (mut rng, now) = (fastrand::Rng::with_seed(seed), 2 * HOUR as Micros);
        let mut members = fleet::found(rng.u64(3..6), &mut rng);
        members.iter_mut().for_each(|member| member.cut(&mut rng));
        let kinds = [(2, 0), (2, 0), (1, 0), (2, 6 * TICK), (1, 3 * TICK)];
        let mut hosts = Vec::new();
        for (index, (tables, delay)) in kinds.into_iter().enumerate() {
            // The first two may follow each other.
            let suits = |other: &usize| {
                *other != index && kinds[*other].0 >= tables && *other < index.max(2)
            };
            let followers = (0..kinds.len()).filter(suits).map(|other| members.len() + other);
            let mut upstreams = Vec::from_iter((0..members.len()).chain(followers));
            rng.shuffle(&mut upstreams);
            hosts.push(Host::new(upstreams, tables, delay, &mut rng));
            hosts[index].restart(now, false, &mut rng);
        }
        let (decrees, writes, counts) =
            (members[0].fleet_state.decree_number(), Writes::new(), Counts::new());
        Self { rng, now, is_stormy: true, members, hosts, writes, decrees, counts }
    }

    fn count(&mut self, event: &'static str, has_come: bool) {
        if has_come {
            *self.counts.entry(event).or_default() += 1;
        }
    }

    fn source(&self, node: usize) -> &Source {
        self.members
            .get(node)
            .map_or_else(|| &self.hosts[node - self.members.len()].source, |it| &it.source)
    }

    fn source_mut(&mut self, node: usize) -> &mut Source {
        match node.checked_sub(self.members.len()) {
            Some(index) => &mut self.hosts[index].source,
            None => &mut self.members[node].source,
        }
    }

    fn trouble_members(&mut self) {
        let (rng, nodes) = (&mut self.rng, self.members.len() + self.hosts.len());
        let (index, running) = (
            rng.usize(..self.members.len()),
            self.members.iter().filter(|it| it.source.is_up).count(),
        );
        // Consensus would have spread a decree to a majority.
        let has_others = self
            .members
            .iter()
            .filter(|it| it.fleet_state.decree_number() == self.decrees && !it.is_lost)
            .count()
            > 1;
        let member = &mut self.members[index];
        match rng.u8(..100) {
            roll @ 0..10 => (0..nodes).for_each(|node| {
                self.source_mut(node).side = self.rng.u8(..3) * u8::from(roll < 5)
            }),
            10..14 => member.skew = [0, HOUR, -HOUR][rng.usize(..3)],
            14..22 if member.source.is_up && running > 2 => {
                (member.source.is_up, member.is_lost) = (false, has_others && rng.u8(..3) == 0);
            }
            22..26 => member.cut(rng),
            50.. if !member.source.is_up && !member.is_lost => member.restart(self.now, rng),
            _ => {}
        }
    }

    fn trouble_a_follower(&mut self) {
        let (rng, side) = (&mut self.rng, self.members[0].source.side);
        let index = rng.usize(..self.hosts.len());
        let host = &mut self.hosts[index];
        match rng.u8(..100) {
            0..15 => host.source.side = side,
            15..25 => host.source.is_slow = rng.u8(..3) == 0,
            25..29 => host.follower.pause(),
            29..45 if host.follower.is_paused() => {
                host.follower.resume();
                host.resumed_at = Some(self.now);
            }
            45..51 => host.restart(self.now, rng.bool(), rng),
            51 => {
                host.follower.rewind();
                (host.was_rewound, host.source.fresh_at) = (true, None);
            }
            _ => {}
        }
    }

    fn calm_down(&mut self) {
        self.is_stormy = false;
        for node in 0..self.members.len() + self.hosts.len() {
            let source = self.source_mut(node);
            (source.side, source.is_slow) = (0, false);
        }
        for member in self.members.iter_mut().filter(|it| !it.source.is_up && !it.is_lost) {
            member.restart(self.now, &mut self.rng);
        }
        self.hosts.iter_mut().for_each(|host| host.follower.resume());
    }

    fn tick(&mut self) -> Result<(), Failure> {
        self.now += TICK;
        for index in 0..self.members.len() {
            if self.members[index].source.is_up {
                self.run_member(index);
            }
        }
        for index in 0..self.hosts.len() {
            self.run_link(index)?;
            self.run_writer(index)?;
            let source = &mut self.hosts[index].source;
            source.ring.beat(source.fresh_at);
        }
        Ok(())
    }

    fn run_member(&mut self, index: usize) {
        let (other, now) = (&self.members[self.rng.usize(..self.members.len())], self.now);
        let is_near = other.source.is_up && other.source.side == self.members[index].source.side;
        let log = if is_near { other.log.clone() } else { Vec::new() };
        let lost = Vec::from_iter(self.members.iter().filter(|it| it.is_lost).map(|it| it.id));
        let member = &mut self.members[index];
        member.learn(&log);
        if member.fleet_state.awaits_seal() && self.rng.bool() {
            member.control(Control::Report(member.fleet_state.report()), now);
        }
        if member.fleet_state.decree_number() == self.decrees && self.rng.u8(..3) == 0 {
            let state = &member.fleet_state;
            let retirement = lost
                .iter()
                .find(|it| state.member(**it).is_some())
                .and_then(|it| state.retirement(*it, member.id));
            let decree =
                retirement.or_else(|| state.next_seal().map(meshrow_core::control::Decree::Seal));
            self.decrees += u64::from(decree.is_some_and(|it| member.decree(it, now)));
        }
        if self.rng.u8(..4) > 0 {
            let is_fresh = self
                .writes_held_by_any()
                .all(|it| self.members[index].fleet_state.has_record_of(*it.0));
            let member = &mut self.members[index];
            member.publish();
            member.source.fresh_at =
                is_fresh.then(|| member.source.clock(now)).or(member.source.fresh_at);
            member.source.ring.beat(member.source.fresh_at);
        }
    }

    fn writes_held_by_any(
        &self,
    ) -> impl Iterator<Item = (&meshrow_core::ids::HlcTimestamp, Micros)> {
        let is_held = |stamp| {
            self.members.iter().any(|it| !it.is_lost && it.fleet_state.has_record_of(stamp))
        };
        self.writes.iter().filter(move |it| is_held(*it.0)).map(|(stamp, write)| (stamp, write.0))
    }

    fn check_shown(
        &mut self,
        index: usize,
        before: &FleetState,
        goes_back: bool,
    ) -> Result<(), Failure> {
        let (host, mut truth, mut has_lost) = (&self.hosts[index], Tables::default(), false);
        check(!host.follower.is_paused(), "it showed a change while it was paused")?;
        for (&stamp, (made, effects)) in &self.writes {
            if host.outline.has_record_of(stamp) {
                effects
                    .iter()
                    .filter(|it| it.table <= host.tables)
                    .for_each(|it| truth.merge(stamp, it));
                check(made + host.delay <= self.now, "it showed a write too soon")?;
            } else if before.has_record_of(stamp) {
                check(goes_back, "it went backwards in silence")?;
                let is_kept = self.writes_held_by_any().any(|it| *it.0 == stamp);
                check(host.was_rewound || !is_kept, "it dropped a write that the fleet has kept")?;
                has_lost = true;
            }
        }
        check(truth.rows == host.rows, "its rows are not those of its outline")?;
        // A token of either side is met by the other only with all its writes.
        let member = &self.members[self.rng.usize(..self.members.len())].fleet_state;
        for (maker, judge) in [(member, &host.outline), (&host.outline, member)] {
            let lacks = |it: &meshrow_core::ids::HlcTimestamp| {
                maker.has_record_of(*it) && !judge.has_record_of(*it)
            };
            let is_wrong = judge.covers(&maker.position().into()) && self.writes.keys().any(lacks);
            check(!is_wrong, "a token was met too soon")?;
        }
        self.count("lost writes given up", has_lost && !host.was_rewound);
        Ok(())
    }

    fn check_freshness(&self, index: usize) -> Result<(), Failure> {
        let host = &self.hosts[index];
        let Some(fresh_at) = host.follower.fresh_at() else { return Ok(()) };
        // Clocks may drift, for which each follower of a chain allows a little.
        let is_due = |made: Micros| host.source.clock(made) + TICK < fresh_at;
        let mut due = self.writes_held_by_any().filter(|it| is_due(it.1));
        check(due.all(|it| host.outline.has_record_of(*it.0)), "it calls itself fresher than it is")
    }

    fn has_converged(&self) -> bool {
        let mut members = self.members.iter().filter(|it| !it.is_lost);
        let rows = &members.next().expect("some member keeps its disk").tables.rows;
        let has_all = |host: &Host| rows.iter().filter(|it| it.0.0 <= host.tables).eq(&host.rows);
        members.all(|it| it.tables.rows == *rows)
            && self.hosts.iter().all(|it| has_all(it) && it.follower.may_answer())
    }
}
