//! One node: its engine, its writer and its snapshot thread.

use std::collections::BTreeMap;

use meshrow_core::engine::{Boot, Engine, Event, Goal, Now, REPLACED_GRACE, State};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{Micros, OriginId, SECOND};
use meshrow_core::replica::mark::Assurance;
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;
use meshrow_core::writer::Committed;

use super::World;
use super::history::{self, EPOCH};
use super::links::Links;
use super::report::Tally;
use super::scenario::Script;
use super::snapshots::Snapshots;
use super::writer::Writer;

pub fn clocks(now: Micros) -> Now {
    Now { steady: now, wall: EPOCH + now }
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
    pub writer: Writer,
    pub snapshots: Snapshots,
    /// How far snapshots have brought each origin.
    pub merged: BTreeMap<OriginId, u64>,
    pub tally: Tally,
}

impl Node {
    pub fn new(id: usize, fleet_state: FleetState, now: Micros, script: &Script) -> Self {
        let mut rng = fastrand::Rng::with_seed(script.setup.seed << 32 ^ (id as u64) << 1 ^ now);
        let origin = history::origin(id, now > 0);
        let boot = Boot {
            key: None,
            member: history::member(id),
            origin,
            member_info: history::member_info(script, id),
            fleet_state: fleet_state.clone(),
            vote: None,
            seeds: vec![history::address(0)],
            replaced_grace: REPLACED_GRACE,
            silence_limit: None,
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
            snapshots: Snapshots::new(id, rng.u64(..)),
            writer: Writer::new(id, origin, fleet_state, rng),
            merged: BTreeMap::new(),
            tally: Tally::default(),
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

    /// Queues an event for the engine's thread, and wakes it.
    pub fn tell(&mut self, event: Event) {
        self.unread.0.push(event);
        self.is_called = true;
    }

    /// Spends CPU on the engine's thread, and returns when that is done.
    pub fn work(&mut self, now: Micros, cpu: Micros, script: &Script) -> Micros {
        self.tally.engine_micros += if script.measured().contains(&now) { cpu } else { 0 };
        self.busy_until = script.done_at(self.id, self.busy_until.max(now), cpu);
        self.busy_until
    }

    /// Ends the running batch, and returns the script's writes that it made visible.
    pub fn commit(&mut self, now: Micros, world: &World) -> Vec<usize> {
        let Some(Committed { txns, replies, .. }) = self.writer.batch.take() else {
            return Vec::new();
        };
        let visible = txns.iter().filter_map(|txn| world.history.write(txn.id())).collect();
        if !txns.is_empty() {
            self.engine.time_commit(now, &txns);
            self.engine.handle(clocks(now), Event::Committed(txns));
        }
        self.tally.acknowledged.extend(replies.iter().map(|(index, _)| index));
        replies.iter().for_each(|(index, txn)| self.answer(now, *index, txn, &world.script));
        visible
    }

    /// Starts the waits that a write's client has asked for.
    fn answer(&mut self, now: Micros, index: usize, txn: &Txn, script: &Script) {
        let (write, request, timeout) = (&script.writes[index], index as u64, 5 * SECOND);
        if write.awaited {
            let found = || self.engine.fleet_state().position_without(txn.id().origin);
            let found = (!script.setup.short_tokens).then(found);
            let token = Token { write: Some(txn.stamp()), found };
            let goal = Goal { token, millionths: 1_000_000, except: Default::default() };
            self.engine.handle(clocks(now), Event::Await { request, goal, timeout });
        }
        if write.strict {
            let txn = Some(txn.id());
            let confirm =
                Event::Confirm { request, txn, found: None, other_region: false, timeout };
            self.engine.handle(clocks(now), confirm);
        }
    }

    /// Notes when the node first answers with all that any side wrote in the gap.
    pub fn note_progress(&mut self, now: Micros, world: &World) {
        if self.tally.caught_up_at.is_none()
            && self.engine.state() == State::Ready
            && world.history.is_gap_in(self.engine.fleet_state(), &world.script)
        {
            self.tally.caught_up_at = Some(now);
        }
    }
}
