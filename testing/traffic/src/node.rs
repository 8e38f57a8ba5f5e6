//! One node: a real engine, and a writer that only takes time.

use meshrow_core::author::Author;
use meshrow_core::control::Control;
use meshrow_core::engine::{Boot, Engine, Event, Goal, Now, REPLACED_GRACE};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, SECOND};
use meshrow_core::replica::mark::Assurance;
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;

use super::World;
use super::history::{self, EPOCH};
use super::links::Links;
use super::report::Tally;
use super::scenario::{Ailment, Script};

/// The most rows that a writer takes into one commit, unless one transaction has more.
const BATCH_ROWS: u64 = 5000;

pub fn clocks(now: Micros) -> Now {
    Now { steady: now, wall: EPOCH + now }
}

pub enum Job {
    /// A peer's transaction, and which of the script's writes it is.
    Apply(Txn, Option<usize>),
    Author(Control),
    Write(usize),
}

pub struct Node {
    pub id: usize,
    pub engine: Engine,
    pub links: Links,
    /// When the engine's next tick is queued for.
    pub tick_at: Micros,
    /// What waits for the engine's thread, and the CPU that reading it will take.
    pub unread: (Vec<Event>, Micros),
    /// Whether any of that wakes a resting engine.
    pub is_called: bool,
    /// Until then the engine's thread works on what it has read and sent.
    pub busy_until: Micros,
    pub jobs: Vec<Job>,
    /// What the writer is committing.
    pub batch: Vec<Job>,
    pub tally: Tally,
    author: Author,
    rng: fastrand::Rng,
}

impl Node {
    pub fn new(id: usize, fleet_state: FleetState, now: Micros, script: &Script) -> Self {
        let mut rng = fastrand::Rng::with_seed(script.setup.seed << 32 ^ (id as u64) << 1 ^ now);
        let origin = history::origin(id, now > 0);
        let boot = Boot {
            member: history::member(id),
            origin,
            member_info: history::member_info(script, id),
            fleet_state,
            vote: None,
            seeds: vec![history::address(0)],
            replaced_grace: REPLACED_GRACE,
            waits_for_voters: false,
            assurance: Assurance::Operator(None),
            shown_elsewhere: None,
            former_member: None,
            seed: rng.u64(..),
        };
        Self {
            id,
            engine: Engine::new(boot, clocks(now)),
            links: Links::new(id, rng.fork()),
            tick_at: Micros::MAX,
            unread: Default::default(),
            is_called: false,
            busy_until: 0,
            jobs: Vec::new(),
            batch: Vec::new(),
            tally: Tally::default(),
            author: Author::new(origin),
            rng,
        }
    }

    /// One turn of the engine's thread: it reads all that has come, and then ticks.
    pub fn wake(&mut self, now: Micros, script: &Script) {
        let (events, cpu) = std::mem::take(&mut self.unread);
        self.work(now, script.setup.wake_micros + cpu, script);
        self.is_called = false;
        events.into_iter().for_each(|event| self.engine.handle(clocks(now), event));
        if self.engine.deadline() <= now {
            self.engine.tick(clocks(now));
        }
    }

    /// Spends CPU on the engine's thread, and returns when that is done.
    pub fn work(&mut self, now: Micros, cpu: Micros, script: &Script) -> Micros {
        self.tally.engine_micros += if script.measured().contains(&now) { cpu } else { 0 };
        self.busy_until = self.busy_until.max(now) + cpu;
        self.busy_until
    }

    /// Starts a commit if there is work and none is running, and returns how long it takes.
    pub fn begin(&mut self, now: Micros, script: &Script) -> Option<Micros> {
        if self.jobs.is_empty() || !self.batch.is_empty() {
            return None;
        }
        let mut rows = 0;
        let fits = |job: &&Job| {
            let room = rows < BATCH_ROWS;
            if let (true, Job::Apply(_, Some(write)) | Job::Write(write)) = (room, job) {
                rows += script.writes[*write].rows;
            }
            room
        };
        let count = self.jobs.iter().take_while(fits).count();
        self.batch.extend(self.jobs.drain(..count));
        let slowdown = if script.ails(self.id, now) == Some(Ailment::Slow) { 10 } else { 1 };
        Some(script.setup.commit_micros + rows * script.setup.row_micros * slowdown)
    }

    /// Ends the running commit, and returns the script's writes that it made visible.
    pub fn commit(&mut self, now: Micros, world: &World) -> Vec<usize> {
        let (mut applied, mut visible, mut own) = (Vec::new(), Vec::new(), Vec::new());
        for job in self.batch.drain(..) {
            match job {
                Job::Apply(txn, write) => {
                    applied.push(txn);
                    visible.extend(write);
                }
                _ => own.push(job),
            }
        }
        if !applied.is_empty() {
            self.engine.time_commit(now, &applied);
            self.engine.handle(clocks(now), Event::Committed(applied));
        }
        for job in own {
            self.author(now, job, world);
        }
        visible
    }

    /// Makes a transaction of this node's own. The engine's fleet state serves as the writer's.
    fn author(&mut self, now: Micros, job: Job, world: &World) -> Option<()> {
        let (fleet_state, wall) = (self.engine.fleet_state(), EPOCH + now);
        let (txn, index) = match job {
            Job::Author(draft) => (self.author.control(fleet_state, wall, draft)?, None),
            Job::Write(index) => {
                let write = &world.script.writes[index];
                let other = history::origin(self.rng.usize(..world.script.place_of.len()), false);
                let insert = fleet_state.origins().get(&other).filter(|_| write.dependent);
                let inserts = insert.map(|held| HlcTimestamp { time: held.time, origin: other });
                let stamp = self.author.next_stamp(fleet_state, wall).ok()?;
                let effects = write.effects.clone();
                (self.author.rows(fleet_state, stamp, inserts.as_slice(), effects), Some(index))
            }
            Job::Apply(..) => return None,
        };
        let (id, stamp) = (txn.id(), txn.stamp());
        world.history.record(txn.clone(), index);
        self.engine.handle(clocks(now), Event::Committed(vec![txn]));
        if let Some(index) = index.filter(|index| world.script.writes[*index].awaited) {
            let found = || self.engine.fleet_state().position_without(id.origin);
            let found = (!world.script.setup.short_tokens).then(found);
            let token = Token { write: Some(stamp), found };
            let goal = Goal { token, millionths: 1_000_000, except: Default::default() };
            let wait = Event::Await { request: index as u64, goal, timeout: 5 * SECOND };
            self.engine.handle(clocks(now), wait);
        }
        let request = index.filter(|index| world.script.writes[*index].strict)? as u64;
        let confirm = Event::Confirm {
            request,
            txn: Some(id),
            found: None,
            other_region: false,
            timeout: 5 * SECOND,
        };
        self.engine.handle(clocks(now), confirm);
        Some(())
    }
}
