//! The node's own schedule and batches, over tables that only take time.

use std::convert::Infallible;
use std::time::Duration;

use meshrow_core::author::Author;
use meshrow_core::control::Control;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::txn::Txn;
use meshrow_core::writer::{self, Committed, LARGE_BYTES, Schedule, Storage, run_batch};

use super::World;
use super::history::{self, EPOCH};
use super::scenario::{Ailment, Scenario};

/// One of the script's writes.
pub struct Write {
    pub index: usize,
    pub due: Micros,
}

impl writer::Write for Write {
    fn size(&self) -> usize {
        0
    }

    fn since(&self) -> Duration {
        Duration::from_micros(self.due)
    }
}

pub struct Writer {
    pub schedule: Schedule<Write>,
    pub fleet_state: FleetState,
    /// The batch that is being committed. Its replies are the script's writes that it made.
    pub batch: Option<Committed<(usize, Txn)>>,
    /// When the large transaction that a batch has just begun to prepare will be ready.
    pub prepared_at: Option<Micros>,
    node: usize,
    /// When the last batch ends.
    clock: Micros,
    author: Author,
    rng: fastrand::Rng,
}

impl Writer {
    pub fn new(node: usize, origin: OriginId, fleet_state: FleetState, rng: fastrand::Rng) -> Self {
        let (schedule, author) = (Schedule::default(), Author::new(origin));
        Self { schedule, fleet_state, batch: None, prepared_at: None, node, clock: 0, author, rng }
    }

    /// Starts a batch if there is work and none is running, and says when it ends.
    pub fn begin(&mut self, now: Micros, world: &World) -> Option<Micros> {
        if self.batch.is_some() {
            return None;
        }
        self.clock = self.clock.max(now);
        if !self.schedule.has_next(Duration::from_micros(self.clock)) {
            return None;
        }
        self.batch = run_batch(&mut Batch { writer: self, world }).ok();
        Some(self.clock)
    }
}

struct Batch<'a> {
    writer: &'a mut Writer,
    world: &'a World,
}

impl Batch<'_> {
    fn work(&mut self, cpu: Micros) {
        self.writer.clock = self.world.script.done_at(self.writer.node, self.writer.clock, cpu);
    }

    fn time_for(&self, txn: &Txn) -> Micros {
        let World { script, history } = self.world;
        let is_slow = script.ails(self.writer.node, self.writer.clock) == Some(Ailment::Slow);
        let rows = if txn.control().is_some() { 0 } else { history.rows(txn.id(), script) };
        rows * script.setup.row_micros * if is_slow { 10 } else { 1 }
    }
}

impl Storage for Batch<'_> {
    type Write = Write;
    type Reply = (usize, Txn);
    type Error = Infallible;

    fn now(&self) -> Duration {
        Duration::from_micros(self.writer.clock)
    }

    fn schedule<T>(&mut self, with: impl FnOnce(&mut Schedule<Write>) -> T) -> T {
        with(&mut self.writer.schedule)
    }

    fn fleet_state(&self) -> &FleetState {
        &self.writer.fleet_state
    }

    fn begin(&mut self) -> Result<(), Infallible> {
        Ok(())
    }

    fn apply(&mut self, txn: &Txn) -> Result<bool, Infallible> {
        self.work(self.time_for(txn));
        Ok(true)
    }

    fn apply_together(&mut self, txns: &[Txn]) -> Result<bool, Infallible> {
        txns.iter().try_fold(true, |_, txn| self.apply(txn))
    }

    fn retract(&mut self, _: usize) -> Result<(), Infallible> {
        Ok(())
    }

    fn record(&mut self, txn: &Txn) -> Result<(), Infallible> {
        self.writer.fleet_state.apply(txn);
        Ok(())
    }

    fn author(&mut self, draft: Control) -> Option<Txn> {
        let Writer { author, fleet_state, clock, .. } = self.writer;
        let txn = author.control(fleet_state, EPOCH + *clock, draft)?;
        self.world.history.record(txn.clone(), None);
        Some(txn)
    }

    fn write(
        &mut self,
        Write { index, .. }: Write,
        replies: &mut Vec<Self::Reply>,
    ) -> Result<Option<Txn>, Infallible> {
        let (Writer { author, fleet_state, clock, rng, .. }, script) =
            (&mut *self.writer, &self.world.script);
        let Ok(stamp) = author.next_stamp(fleet_state, EPOCH + *clock) else { return Ok(None) };
        let write = &script.writes[index];
        let other = match script.setup.scenario {
            // Nobody else's writes need wait for the load.
            Scenario::ThinLoad => rng.usize(1..script.place_of.len()),
            Scenario::HalfCut if rng.bool() => script.half_cut()[0],
            _ => rng.usize(..script.place_of.len()),
        };
        let other = history::origin(other, false);
        let insert = fleet_state.origins().get(&other).filter(|_| write.dependent);
        let inserts = insert.map(|held| HlcTimestamp { time: held.time, origin: other });
        let txn = author.rows(fleet_state, stamp, inserts.as_slice(), write.effects.clone());
        self.world.history.record(txn.clone(), Some(index));
        self.apply(&txn)?;
        self.record(&txn)?;
        replies.push((index, txn.clone()));
        Ok(Some(txn))
    }

    fn is_large(&self, txn: &Txn) -> bool {
        txn.rows().len() >= LARGE_BYTES
    }

    fn prepare(&mut self, txn: &Txn) {
        self.writer.prepared_at = Some(self.writer.clock + self.time_for(txn));
    }

    fn begin_prepared(&mut self, is_wanted: bool) -> bool {
        is_wanted
    }

    fn sync(&mut self) -> Result<(), Infallible> {
        self.work(self.world.script.setup.commit_micros);
        Ok(())
    }

    fn abandon(&mut self) -> bool {
        true
    }

    fn commit(&mut self, _: &[Txn]) -> Result<(), Infallible> {
        Ok(())
    }
}
