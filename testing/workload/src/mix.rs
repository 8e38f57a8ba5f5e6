//! Larkspan's mix of writes: which node makes each, and on which rows.

use std::collections::HashMap;

use fastrand::Rng;

use crate::random::{Weighted, distinct, zipf, zipf_weight};
use crate::writes::{Mix, Operation, ServiceRow};
use crate::{BULK_ROWS, Dataset, Table, Traffic, WriteKind};

pub(crate) struct LarkspanMix<'a> {
    data: &'a Dataset,
    traffic: Traffic,
    /// Weighted by transactions for each row change.
    kinds: Weighted,
    /// Nodes weighted by the heat of their services, and each node's slots by their own.
    owners: Weighted,
    slots: Vec<Weighted>,
    deployed: HashMap<u32, u64>,
}

impl Mix for LarkspanMix<'_> {
    fn writes_per_row(&self) -> f64 {
        self.kinds.total()
    }

    fn draw(&mut self, rng: &mut Rng, bulk: bool) -> (usize, Operation) {
        let kind =
            if bulk { WriteKind::Bulk } else { WriteKind::ALL[self.kinds.draw(rng) as usize] };
        let node = match kind {
            WriteKind::Health | WriteKind::Deploy => self.owners.draw(rng) as usize,
            _ => self.data.placement.any(rng),
        };
        let operation = match kind {
            WriteKind::Health => self.health(rng, node),
            WriteKind::Deploy => self.deploy(rng, node),
            WriteKind::Edit => self.edit(rng),
            WriteKind::Bulk => self.bulk(rng),
            WriteKind::Renew => {
                Operation::Renew { certificate: zipf(rng, self.data.count(Table::Certificates)) }
            }
        };
        (node, operation)
    }

    fn edit_main(&self, rng: &mut Rng, rows: usize) -> Operation {
        Operation::EditPriority {
            routes: distinct(rows, || zipf(rng, self.data.count(Table::Routes))),
        }
    }
}

impl<'a> LarkspanMix<'a> {
    pub fn new(data: &'a Dataset, traffic: Traffic) -> Self {
        let mut kinds = Weighted::default();
        for (index, kind) in (0..).zip(WriteKind::ALL) {
            kinds.push(index, kind.share() / mean_rows(kind, data));
        }
        let mut slots = vec![Weighted::default(); data.hosts().len()];
        for slot in 0..data.count(Table::Services) {
            slots[data.owner(slot)].push(slot, zipf_weight(slot));
        }
        let mut owners = Weighted::default();
        for (node, slots) in (0..).zip(&slots).filter(|(_, slots)| slots.total() > 0.0) {
            owners.push(node, slots.total());
        }
        Self { data, traffic, kinds, owners, slots, deployed: HashMap::new() }
    }

    fn service_row(&self, row: u32, slot: u32) -> ServiceRow {
        let id = self.deployed.get(&slot).copied().unwrap_or_else(|| self.data.first_id(slot));
        ServiceRow { row, id }
    }

    fn health(&mut self, rng: &mut Rng, node: usize) -> Operation {
        let slots = &self.slots[node];
        let rows = distinct(rng.usize(1..=8), || slots.draw(rng) * 2 + rng.u32(..2));
        let rows = rows.into_iter().map(|row| self.service_row(row, row / 2)).collect();
        Operation::Health { rows, upsert: rng.bool(), by_owner: self.traffic == Traffic::Usual }
    }

    fn deploy(&mut self, rng: &mut Rng, node: usize) -> Operation {
        let slots = &self.slots[node];
        let slots = distinct(rng.usize(1..=5), || slots.draw(rng));
        let replace = |slot| {
            let (old, new) = (self.service_row(slot, slot), rng.u64(..));
            self.deployed.insert(slot, new);
            (old, new)
        };
        Operation::Deploy { old_and_new: slots.into_iter().map(replace).collect() }
    }

    fn edit(&self, rng: &mut Rng) -> Operation {
        let data = self.data;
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
    fn bulk(&self, rng: &mut Rng) -> Operation {
        let count = bulk_rows(self.data);
        let first = rng.u32(..=self.data.count(Table::Routes) - count);
        Operation::Bulk { routes: first..first + count }
    }
}

fn mean_rows(kind: WriteKind, data: &Dataset) -> f64 {
    match kind {
        WriteKind::Health => 4.5,
        // Three services, each with three inserts, three deletes and 4/3 routes.
        WriteKind::Deploy => 22.0,
        WriteKind::Edit => 2.5,
        WriteKind::Renew => 1.0,
        WriteKind::Bulk => bulk_rows(data).into(),
    }
}

fn bulk_rows(data: &Dataset) -> u32 {
    BULK_ROWS.min(data.count(Table::Routes))
}
