//! The stream of write transactions: when, where and on which rows.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use crate::dataset::EPOCH_MICROS;
use crate::mix::LarkspanMix;
use crate::random::{exponential, scatter};
use crate::{Dataset, drawn};

/// Routes in a bulk edit, or all of them in a smaller dataset.
pub const BULK_ROWS: u32 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WriteKind {
    Health,
    Deploy,
    Edit,
    Renew,
    Bulk,
}

impl WriteKind {
    pub const ALL: [Self; 5] = [Self::Health, Self::Deploy, Self::Edit, Self::Renew, Self::Bulk];

    /// This kind's share of all row changes.
    pub fn share(self) -> f64 {
        match self {
            Self::Health => 0.70,
            Self::Deploy => 0.20,
            Self::Edit => 0.08,
            Self::Renew => 0.005,
            Self::Bulk => 0.015,
        }
    }
}

/// A stretch of time at another rate.
#[derive(Clone, Debug, PartialEq)]
pub struct Burst {
    pub during: Range<Duration>,
    pub rows_per_sec: f64,
}

/// Which writes a stream has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// The workload's own mix.
    Usual,
    /// The same, but all nodes alike edit every row, so that the sides of a split collide.
    Conflicts,
    /// Only edits of about this many rows of the main table, from all nodes alike.
    Edits(usize),
}

#[derive(Clone, Debug)]
pub struct WriteConfig {
    /// Streams that run on one database need different seeds, or they deploy the same ids.
    pub seed: u64,
    pub rows_per_sec: f64,
    /// Unix time at which the stream starts, for `updated_at` and `checked_at`.
    pub start_micros: i64,
    pub traffic: Traffic,
    pub bursts: Vec<Burst>,
    /// Bulk edits at set times, besides the drawn ones, which a short run may well miss.
    pub extra_bulk_edits: Vec<Duration>,
}

impl WriteConfig {
    pub fn new(seed: u64, rows_per_sec: f64) -> Self {
        let (bursts, extra_bulk_edits) = (Vec::new(), Vec::new());
        Self {
            seed,
            rows_per_sec,
            start_micros: EPOCH_MICROS,
            traffic: Traffic::Usual,
            bursts,
            extra_bulk_edits,
        }
    }

    /// The rate at a time, and the time until which it holds.
    fn rate_at(&self, secs: f64) -> (f64, f64) {
        let edges = |burst: &Burst| [burst.during.start, burst.during.end].map(|t| t.as_secs_f64());
        let burst = self.bursts.iter().find(|b| edges(b)[0] <= secs && secs < edges(b)[1]);
        let later = self.bursts.iter().flat_map(edges).filter(|&edge| edge > secs);
        let rate = burst.map_or(self.rows_per_sec, |burst| burst.rows_per_sec);
        (rate, later.fold(f64::INFINITY, f64::min))
    }
}

/// One transaction.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    /// Time from the stream's start.
    pub due: Duration,
    /// The node that makes it, as a position in [`Dataset::hosts`].
    pub node: usize,
    pub strict: bool,
    /// The value that it gives `updated_at` or `checked_at`; no two writes share one.
    pub at_micros: i64,
    pub(crate) operation: Operation,
    pub(crate) value_seed: u64,
}

/// A row of `services` or `health`, with the id of the service that the stream last put there.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ServiceRow {
    pub row: u32,
    pub id: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Operation {
    Health { rows: Vec<ServiceRow>, upsert: bool, by_owner: bool },
    Deploy { old_and_new: Vec<(ServiceRow, u64)> },
    EditWeight { services: Vec<ServiceRow> },
    EditPriority { routes: Vec<u32> },
    EditOptions { routes: Vec<u32> },
    Renew { certificate: u32 },
    Bulk { routes: Range<u32> },
    Drawn(drawn::Change),
}

impl Write {
    pub fn kind(&self) -> WriteKind {
        match &self.operation {
            Operation::Drawn(change) => change.kind,
            Operation::Health { .. } => WriteKind::Health,
            Operation::Deploy { .. } => WriteKind::Deploy,
            Operation::Renew { .. } => WriteKind::Renew,
            Operation::Bulk { .. } => WriteKind::Bulk,
            Operation::EditWeight { .. }
            | Operation::EditPriority { .. }
            | Operation::EditOptions { .. } => WriteKind::Edit,
        }
    }
}

/// What a workload's writes do.
pub(crate) trait Mix: Send {
    fn writes_per_row(&self) -> f64;

    /// The next write and its node. With `bulk`, it is a bulk edit.
    fn draw(&mut self, rng: &mut Rng, bulk: bool) -> (usize, Operation);

    /// An edit of about this many rows of the main table.
    fn edit_main(&self, rng: &mut Rng, rows: usize) -> Operation;
}

/// Poisson arrivals in order of due time. It ends only if the rate stays at zero.
pub struct Writes<'a> {
    mix: Box<dyn Mix + 'a>,
    nodes: usize,
    config: WriteConfig,
    rng: Rng,
    next_secs: f64,
    last_micros: i64,
}

impl<'a> Writes<'a> {
    /// Larkspan's writes.
    pub fn new(data: &'a Dataset, config: WriteConfig) -> Self {
        Self::of(LarkspanMix::new(data, config.traffic), data.hosts().len(), config)
    }

    pub(crate) fn of(mix: impl Mix + 'a, nodes: usize, mut config: WriteConfig) -> Self {
        config.extra_bulk_edits.sort_by(|a, b| b.cmp(a));
        let (mix, rng) = (Box::new(mix), Rng::with_seed(scatter(config.seed)));
        let mut writes = Self { mix, nodes, config, rng, next_secs: 0.0, last_micros: 0 };
        writes.draw_arrival();
        writes
    }

    fn draw_arrival(&mut self) {
        let writes_per_row = match self.config.traffic {
            Traffic::Edits(rows) => 1.0 / rows as f64,
            Traffic::Usual | Traffic::Conflicts => self.mix.writes_per_row(),
        };
        while self.next_secs.is_finite() {
            let (rows_per_sec, until) = self.config.rate_at(self.next_secs);
            let gap = exponential(&mut self.rng) / (rows_per_sec * writes_per_row);
            if self.next_secs + gap < until {
                self.next_secs += gap;
                return;
            }
            // Arrivals have no memory, so the draw starts again where the rate changes.
            self.next_secs = until;
        }
    }

    /// The next due time, and whether it is that of an extra bulk edit.
    fn next_arrival(&mut self) -> Option<(Duration, bool)> {
        let secs = self.next_secs;
        if let Some(due) = self.config.extra_bulk_edits.pop_if(|due| due.as_secs_f64() <= secs) {
            return Some((due, true));
        }
        let due = Duration::try_from_secs_f64(secs).ok()?;
        self.draw_arrival();
        Some((due, false))
    }
}

impl Iterator for Writes<'_> {
    type Item = Write;

    fn next(&mut self) -> Option<Write> {
        let (due, bulk) = self.next_arrival()?;
        let rng = &mut self.rng;
        let (node, operation) = match self.config.traffic {
            Traffic::Edits(rows) => (rng.usize(..self.nodes), self.mix.edit_main(rng, rows)),
            Traffic::Usual | Traffic::Conflicts => self.mix.draw(rng, bulk),
        };
        let at_micros =
            (self.config.start_micros + due.as_micros() as i64).max(self.last_micros + 1);
        self.last_micros = at_micros;
        let strict = rng.u8(..20) == 0;
        let mut write = Write { due, node, strict, at_micros, operation, value_seed: rng.u64(..) };
        if self.config.traffic == Traffic::Conflicts && write.kind() != WriteKind::Deploy {
            write.node = rng.usize(..self.nodes);
        }
        Some(write)
    }
}
