//! Workloads whose tables are drawn from a seed.
//!
//! Two rules let any answer be checked by itself. A write's values follow from its time, which it
//! stores beside them, so a row shows whether a write made it. And rows `2n` and `2n + 1` are a
//! *pair*, which every write changes together, so a pair shows whether a transaction is whole.
//! A pair's number is its Zipf rank.

mod layout;
mod reads;
mod table;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;

use self::table::DrawnTable;
pub(crate) use self::writes::Change;
use self::writes::DrawnMix;
use crate::dataset::{DAY_MICROS, EPOCH_MICROS, Placement, units};
use crate::random::{Weighted, exponential, scatter};
use crate::sql::placeholders;
use crate::writes::Operation;
use crate::{
    Assigned, Batch, Query, Statement, TableInfo, Value, Workload, Write, WriteConfig, Writes,
};

/// Keeps a load statement under SQLite's smallest usual limit on parameters, 999.
const ROWS_PER_INSERT: usize = 40;

pub(crate) struct Drawn {
    tables: Vec<Arc<DrawnTable>>,
    /// The tables, by their shares of the reads and writes.
    heat: Weighted,
    placement: Placement,
    units: u32,
}

impl Drawn {
    /// The position of the main table.
    const MAIN: usize = 0;

    pub fn new(shape: u32, wide: bool, seed: u64, rows: u64, nodes: usize) -> Self {
        let (units, mut heat, mut tables) = (units(rows), Weighted::default(), Vec::new());
        for (number, layout) in (0..).zip(layout::draw(shape, wide)) {
            heat.push(number, layout.heat);
            tables.push(Arc::new(DrawnTable::new(
                layout,
                scatter(seed) ^ u64::from(number),
                units,
            )));
        }
        Self { tables, heat, placement: Placement::new(seed, nodes), units }
    }

    fn any_table(&self, rng: &mut Rng) -> &Arc<DrawnTable> {
        &self.tables[self.heat.draw(rng) as usize]
    }
}

impl Workload for Drawn {
    fn tables(&self) -> Vec<TableInfo> {
        self.tables.iter().map(|table| table.info.clone()).collect()
    }

    fn main_table(&self) -> TableInfo {
        self.tables[Self::MAIN].info.clone()
    }

    fn busy_nodes(&self) -> &[usize] {
        self.placement.busy_nodes()
    }

    fn load_statements(&self, Batch(units): Batch) -> Vec<Statement> {
        let mut statements = Vec::new();
        for (number, table) in self.tables.iter().enumerate() {
            let per_unit = table.info.rows / self.units;
            let end = units.end * per_unit;
            let row = |row| self.loaded_row(number, row);
            for first in (units.start * per_unit..end).step_by(ROWS_PER_INSERT) {
                let rows = (first..end).take(ROWS_PER_INSERT).map(row);
                statements.push(Statement::insert(&table.info.name, &table.info.columns, rows));
            }
        }
        statements
    }

    fn loaded_row(&self, table: usize, row: u32) -> Vec<Value> {
        let age = scatter(u64::from(row / 2)) % (60 * DAY_MICROS) as u64;
        self.tables[table].row(row, EPOCH_MICROS - 1 - age as i64)
    }

    fn writes(&self, config: WriteConfig) -> Writes<'_> {
        Writes::of(DrawnMix { data: self, traffic: config.traffic }, self.placement.count(), config)
    }

    fn statements(&self, write: &Write) -> Vec<Statement> {
        let Operation::Drawn(change) = &write.operation else { return Vec::new() };
        change.statements(self, write.at_micros)
    }

    fn assigned(&self, write: &Write) -> Vec<Assigned> {
        let Operation::Drawn(change) = &write.operation else { return Vec::new() };
        change.assigned(self, write.at_micros)
    }

    fn lookup(&self, table: usize, rows: &[u32]) -> Statement {
        let table = &self.tables[table];
        let (TableInfo { name, columns, .. }, address) = (&table.info, table.address_columns());
        let wanted = placeholders(rows.len(), 1 + address.len());
        let on: Vec<_> = (2..).zip(address).map(|(n, it)| format!("{it} = j.column{n}")).collect();
        let (columns, on) = (columns.join(", "), on.join(" AND "));
        let numbered = |(n, &row): (i64, &u32)| [n.into()].into_iter().chain(table.address(row));
        Statement::new(
            format!(
                "SELECT j.column1, {columns} FROM (VALUES {wanted}) j CROSS JOIN {name} ON {on}"
            ),
            (0..).zip(rows).flat_map(numbered).collect::<Vec<_>>(),
        )
    }

    fn reads(&self, seed: u64, per_sec: f64) -> Box<dyn Iterator<Item = (Duration, Query)> + '_> {
        let (mut rng, mut secs) = (Rng::with_seed(scatter(!seed)), 0.0);
        Box::new(std::iter::from_fn(move || {
            secs += exponential(&mut rng) / per_sec;
            let due = Duration::try_from_secs_f64(secs).ok()?;
            Some((due, reads::any(self.any_table(&mut rng), &mut rng)))
        }))
    }

    fn point_reads(&self, seed: u64) -> Box<dyn Iterator<Item = Query> + Send + '_> {
        let mut rng = Rng::with_seed(scatter(!seed));
        Box::new(std::iter::repeat_with(move || reads::point(self.any_table(&mut rng), &mut rng)))
    }
}
