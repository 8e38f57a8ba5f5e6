//! The writes on drawn tables.

use fastrand::Rng;

use super::Drawn;
use super::layout::Turnover;
use super::table::DrawnTable;
use crate::random::{distinct, scatter, zipf};
use crate::writes::{Mix, Operation};
use crate::{Assigned, BULK_ROWS, Statement, Traffic, Value, WriteKind};

const MOST_PAIRS: usize = 4;
/// The share of a table's writes that delete a pair and insert it again, if any do.
const TURNOVER: f64 = 0.2;
/// The share of edits that come from the owner of their first pair.
const BY_OWNER: f64 = 0.8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verb {
    SetState,
    SetAll,
    Upsert,
    Replace,
}

/// One write: the same thing done to both rows of some pairs.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Change {
    /// A replacement under a new key counts as a deploy, since only the pair's owner may make it.
    pub kind: WriteKind,
    table: usize,
    verb: Verb,
    pairs: Vec<u32>,
    /// The owner of the pairs that this write's node certainly owns.
    owner: Option<usize>,
}

pub(super) struct DrawnMix<'a> {
    pub data: &'a Drawn,
    pub traffic: Traffic,
}

impl Drawn {
    fn owner(&self, pair: u32) -> usize {
        self.placement.any(&mut Rng::with_seed(scatter(pair.into())))
    }
}

impl Mix for DrawnMix<'_> {
    fn writes_per_row(&self) -> f64 {
        let replaced = self.data.tables.iter().filter(|it| it.layout.turnover != Turnover::Never);
        let share =
            TURNOVER * replaced.map(|it| it.layout.heat).sum::<f64>() / self.data.heat.total();
        1.0 / (share * 4.0 + (1.0 - share) * (1 + MOST_PAIRS) as f64)
    }

    fn draw(&mut self, rng: &mut Rng, bulk: bool) -> (usize, Operation) {
        let data = self.data;
        if bulk {
            let all = data.tables[Drawn::MAIN].pairs();
            let count = all.min(BULK_ROWS / 2);
            let first = rng.u32(..=all - count);
            return (
                data.placement.any(rng),
                on_main(WriteKind::Bulk, (first..first + count).collect()),
            );
        }
        let table = data.heat.draw(rng) as usize;
        let (layout, all) = (&data.tables[table].layout, data.tables[table].pairs());
        let new_keys = layout.turnover == Turnover::NewKey;
        let verb = if layout.turnover != Turnover::Never && rng.f64() < TURNOVER {
            Verb::Replace
        } else if rng.f64() >= layout.whole_share {
            Verb::SetState
        } else if new_keys || rng.bool() {
            Verb::SetAll
        } else {
            Verb::Upsert
        };
        let count = if verb == Verb::Replace { 1 } else { rng.usize(1..=MOST_PAIRS) };
        let pairs = distinct(count, || zipf(rng, all));
        let kind =
            if new_keys && verb == Verb::Replace { WriteKind::Deploy } else { WriteKind::Edit };
        let node = match kind == WriteKind::Deploy || rng.f64() < BY_OWNER {
            true => data.owner(pairs[0]),
            false => data.placement.any(rng),
        };
        let owner = (self.traffic == Traffic::Usual).then_some(node);
        (node, Operation::Drawn(Change { kind, table, verb, pairs, owner }))
    }

    fn edit_main(&self, rng: &mut Rng, rows: usize) -> Operation {
        let all = self.data.tables[Drawn::MAIN].pairs();
        on_main(WriteKind::Edit, distinct(rows.div_ceil(2), || zipf(rng, all)))
    }
}

fn on_main(kind: WriteKind, pairs: Vec<u32>) -> Operation {
    Operation::Drawn(Change { kind, table: Drawn::MAIN, verb: Verb::SetState, pairs, owner: None })
}

impl Change {
    pub fn rows(&self) -> usize {
        self.pairs.len() * if self.verb == Verb::Replace { 4 } else { 2 }
    }

    pub(super) fn statements(&self, data: &Drawn, at: i64) -> Vec<Statement> {
        let table = &data.tables[self.table];
        let mut statements = Vec::with_capacity(self.rows());
        let mut add = |sql: &String, params| statements.push(Statement::new(sql.clone(), params));
        for row in self.row_numbers() {
            let addressed =
                || self.values(table, row, at).into_iter().chain(table.address(row)).collect();
            match self.verb {
                Verb::SetState => add(&table.sql.set_state, addressed()),
                Verb::SetAll => add(&table.sql.set_all, addressed()),
                Verb::Upsert => add(&table.sql.upsert, table.row(row, at)),
                Verb::Replace => {
                    add(&table.sql.delete, table.address(row));
                    add(&table.sql.insert, table.row(row, at));
                }
            }
        }
        statements
    }

    pub(super) fn assigned(&self, data: &Drawn, at: i64) -> Vec<Assigned> {
        let table = &data.tables[self.table];
        let first = if self.verb == Verb::Replace { 0 } else { table.state.start };
        let replaces = self.kind == WriteKind::Deploy;
        let is_exposed = table.layout.turnover == Turnover::NewKey && !replaces;
        let assigned = |row: u32| Assigned {
            table: self.table,
            row,
            cells: (first..).zip(self.values(table, row, at)).collect(),
            replaces,
            may_vanish: is_exposed && self.owner != Some(data.owner(row / 2)),
        };
        self.row_numbers().map(assigned).collect()
    }

    fn row_numbers(&self) -> impl Iterator<Item = u32> {
        self.pairs.iter().flat_map(|pair| [pair * 2, pair * 2 + 1])
    }

    /// The values that it gives a row, in the order of their columns.
    fn values(&self, table: &DrawnTable, row: u32, at: i64) -> Vec<Value> {
        match self.verb {
            Verb::SetState => table.state(row, at),
            Verb::SetAll | Verb::Upsert => {
                table.state(row, at).into_iter().chain(table.body(row, at).0).collect()
            }
            Verb::Replace => table.row(row, at),
        }
    }
}
