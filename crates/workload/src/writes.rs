//! The stream of write transactions: when, where and on which rows.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use crate::dataset::EPOCH_MICROS;
use crate::random::{Weighted, distinct, exponential, scatter, zipf, zipf_weight};
use crate::values::pick;
use crate::{Dataset, Table};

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

    fn mean_rows(self, data: &Dataset) -> f64 {
        match self {
            Self::Health => 4.5,
            // Three services, each with three inserts, three deletes and 4/3 routes.
            Self::Deploy => 22.0,
            Self::Edit => 2.5,
            Self::Renew => 1.0,
            Self::Bulk => bulk_rows(data).into(),
        }
    }
}

/// A stretch of time at another rate.
#[derive(Clone, Debug, PartialEq)]
pub struct Burst {
    pub during: Range<Duration>,
    pub rows_per_sec: f64,
}

#[derive(Clone, Debug)]
pub struct WriteConfig {
    /// Streams that run on one database need different seeds, or they deploy the same ids.
    pub seed: u64,
    pub rows_per_sec: f64,
    /// Unix time at which the stream starts, for `updated_at` and `checked_at`.
    pub start_micros: i64,
    pub bursts: Vec<Burst>,
    /// Bulk edits at set times, besides the drawn ones, which a short run may well miss.
    pub extra_bulk_edits: Vec<Duration>,
}

impl WriteConfig {
    pub fn new(seed: u64, rows_per_sec: f64) -> Self {
        let (bursts, extra_bulk_edits) = (Vec::new(), Vec::new());
        Self { seed, rows_per_sec, start_micros: EPOCH_MICROS, bursts, extra_bulk_edits }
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
    Health { rows: Vec<ServiceRow>, upsert: bool },
    Deploy { old_and_new: Vec<(ServiceRow, u64)> },
    EditWeight { services: Vec<ServiceRow> },
    EditPriority { routes: Vec<u32> },
    EditOptions { routes: Vec<u32> },
    Renew { certificate: u32 },
    Bulk { routes: Range<u32> },
}

impl Write {
    pub fn kind(&self) -> WriteKind {
        match self.operation {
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

/// Poisson arrivals in order of due time. It ends only if the rate stays at zero.
pub struct Writes<'a> {
    data: &'a Dataset,
    config: WriteConfig,
    rng: Rng,
    /// Weighted by transactions for each row change.
    kinds: Weighted,
    /// Nodes weighted by the heat of their services, and each node's slots by their own.
    owners: Weighted,
    slots: Vec<Weighted>,
    deployed: HashMap<u32, u64>,
    next_secs: f64,
    last_micros: i64,
}

impl<'a> Writes<'a> {
    pub fn new(data: &'a Dataset, mut config: WriteConfig) -> Self {
        let mut kinds = Weighted::default();
        for (index, kind) in (0..).zip(WriteKind::ALL) {
            kinds.push(index, kind.share() / kind.mean_rows(data));
        }
        let mut slots = vec![Weighted::default(); data.hosts().len()];
        for slot in 0..data.count(Table::Services) {
            slots[data.owner(slot)].push(slot, zipf_weight(slot));
        }
        let mut owners = Weighted::default();
        for (node, slots) in (0..).zip(&slots).filter(|(_, slots)| slots.total() > 0.0) {
            owners.push(node, slots.total());
        }
        config.extra_bulk_edits.sort_by(|a, b| b.cmp(a));
        let rng = Rng::with_seed(scatter(config.seed));
        let deployed = HashMap::new();
        let mut writes = Self {
            data,
            config,
            rng,
            kinds,
            owners,
            slots,
            deployed,
            next_secs: 0.0,
            last_micros: 0,
        };
        writes.draw_arrival();
        writes
    }

    fn draw_arrival(&mut self) {
        while self.next_secs.is_finite() {
            let (rows_per_sec, until) = self.config.rate_at(self.next_secs);
            let gap = exponential(&mut self.rng) / (rows_per_sec * self.kinds.total());
            if self.next_secs + gap < until {
                self.next_secs += gap;
                return;
            }
            // Arrivals have no memory, so the draw starts again where the rate changes.
            self.next_secs = until;
        }
    }

    fn next_arrival(&mut self) -> Option<(Duration, WriteKind)> {
        let secs = self.next_secs;
        if let Some(due) = self.config.extra_bulk_edits.pop_if(|due| due.as_secs_f64() <= secs) {
            return Some((due, WriteKind::Bulk));
        }
        let due = Duration::try_from_secs_f64(secs).ok()?;
        self.draw_arrival();
        Some((due, WriteKind::ALL[self.kinds.draw(&mut self.rng) as usize]))
    }

    fn node_for(&mut self, kind: WriteKind) -> usize {
        match kind {
            WriteKind::Health | WriteKind::Deploy => self.owners.draw(&mut self.rng) as usize,
            _ if self.data.quiet_nodes().is_empty() || self.rng.bool() => {
                pick(&mut self.rng, self.data.busy_nodes())
            }
            _ => pick(&mut self.rng, self.data.quiet_nodes()),
        }
    }

    fn service_row(&self, row: u32, slot: u32) -> ServiceRow {
        let id = self.deployed.get(&slot).copied().unwrap_or_else(|| self.data.first_id(slot));
        ServiceRow { row, id }
    }

    fn health(&mut self, node: usize) -> Operation {
        let (rng, slots) = (&mut self.rng, &self.slots[node]);
        let rows = distinct(rng.usize(1..=8), || slots.draw(rng) * 2 + rng.u32(..2));
        let rows = rows.into_iter().map(|row| self.service_row(row, row / 2)).collect();
        Operation::Health { rows, upsert: self.rng.bool() }
    }

    fn deploy(&mut self, node: usize) -> Operation {
        let (rng, slots) = (&mut self.rng, &self.slots[node]);
        let slots = distinct(rng.usize(1..=5), || slots.draw(rng));
        let replace = |slot| {
            let (old, new) = (self.service_row(slot, slot), self.rng.u64(..));
            self.deployed.insert(slot, new);
            (old, new)
        };
        Operation::Deploy { old_and_new: slots.into_iter().map(replace).collect() }
    }

    fn edit(&mut self) -> Operation {
        let (rng, data) = (&mut self.rng, self.data);
        let column = rng.u8(..3);
        let table = if column == 0 { Table::Services } else { Table::Routes };
        let rows = distinct(rng.usize(1..=4), || zipf(rng, data.count(table)));
        match column {
            0 => Operation::EditWeight {
                services: rows.into_iter().map(|slot| self.service_row(slot, slot)).collect(),
            },
            1 => Operation::EditPriority { routes: rows },
            _ => Operation::EditOptions { routes: rows },
        }
    }

    /// Routes with neighbouring numbers, whose keys are scattered.
    fn bulk(&mut self) -> Operation {
        let count = bulk_rows(self.data);
        let first = self.rng.u32(..=self.data.count(Table::Routes) - count);
        Operation::Bulk { routes: first..first + count }
    }
}

impl Iterator for Writes<'_> {
    type Item = Write;

    fn next(&mut self) -> Option<Write> {
        let (due, kind) = self.next_arrival()?;
        let node = self.node_for(kind);
        let operation = match kind {
            WriteKind::Health => self.health(node),
            WriteKind::Deploy => self.deploy(node),
            WriteKind::Edit => self.edit(),
            WriteKind::Bulk => self.bulk(),
            WriteKind::Renew => Operation::Renew {
                certificate: zipf(&mut self.rng, self.data.count(Table::Certificates)),
            },
        };
        let at_micros =
            (self.config.start_micros + due.as_micros() as i64).max(self.last_micros + 1);
        self.last_micros = at_micros;
        let strict = self.rng.u8(..20) == 0;
        Some(Write { due, node, strict, at_micros, operation, value_seed: self.rng.u64(..) })
    }
}

fn bulk_rows(data: &Dataset) -> u32 {
    BULK_ROWS.min(data.count(Table::Routes))
}
