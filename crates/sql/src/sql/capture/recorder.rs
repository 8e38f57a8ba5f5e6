//! Encodes a transaction's changed rows as effects, and keeps the values that they replace.

use std::path::Path;
use std::sync::Arc;

use meshrow_core::rows::{Cell, Effect, EffectWriter, Op, Value};
use meshrow_model::Code;
use meshrow_schema::{Affinity, OUTCOMES};
use rusqlite::types::ValueRef;

use crate::budget::Appetite;
use crate::rows::cells::borrowed;
use crate::rows::layout::Layout;
use crate::sql::before::Before;
use crate::sql::script::Touched;
use crate::{Caller, Error, Limits, Local, Result, Spool, owned};

/// From here on, neighbouring integers are one real.
const INEXACT: f64 = (1_u64 << 53) as f64;
/// The memory of a transaction with more effects than this is not kept for the next.
const MAX_SPARED_BYTES: usize = 4 << 10;

/// The effects of one transaction.
pub struct Recorder {
    limits: Limits,
    pub caller: Caller,
    out: Spool,
    before: Before,
    appetite: Appetite,
    spare: Spare,
    rows: u64,
    /// The changes being made will be rolled back.
    pub is_paused: bool,
    /// Present while someone wants to know which rows change.
    pub touched: Option<Touched>,
}

/// Memory that serves one effect after another.
#[derive(Default)]
pub struct Spare {
    writer: EffectWriter,
    effect: Effect,
}

/// What a statement does to each row of a table.
#[derive(Clone, Copy)]
pub struct Change<'a> {
    layout: &'a Layout,
    op: Op,
    /// For each column, whether an update assigns it.
    assigned: &'a [bool],
    /// An update that may change the key may need the whole row. Others skip what they left.
    is_whole: bool,
}

impl<'a> Change<'a> {
    pub fn new(layout: &'a Layout, op: Op, assigned: &'a [bool]) -> Self {
        let is_whole = op != Op::Update || layout.key.iter().any(|part| assigned[part.position]);
        Self { layout, op, assigned, is_whole }
    }

    /// Whether the column at this position matters.
    pub fn touches(&self, at: usize) -> bool {
        self.is_whole || self.layout.columns[at].in_key || self.assigned[at]
    }
}

/// Unlike `==`, this tells the two zeros apart.
fn is_identical(a: ValueRef<'_>, b: ValueRef<'_>) -> bool {
    match (a, b) {
        (ValueRef::Real(a), ValueRef::Real(b)) => a.to_bits() == b.to_bits(),
        _ => a == b,
    }
}

impl Recorder {
    /// Long effects are kept in `dir`.
    pub fn new(limits: Limits, dir: Arc<Path>, mut spare: Spare) -> Self {
        spare.writer.restart();
        Self {
            limits,
            caller: Caller::default(),
            appetite: Appetite::new(dir.clone()),
            before: Before::new(dir.clone(), limits.before_bytes),
            out: Spool::new(dir),
            spare,
            rows: 0,
            is_paused: false,
            touched: None,
        }
    }

    /// The row changes so far.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// The size of their effects.
    pub fn bytes(&self) -> usize {
        self.out.len()
    }

    /// The encoded effects, how many they are, and what they replaced.
    pub fn finish(self, spare: &mut Spare) -> Result<Local> {
        // An effect that failed or was paused may be of any size, so only the writer's are known.
        if self.out.len() <= MAX_SPARED_BYTES && size(&self.spare.effect) <= MAX_SPARED_BYTES {
            *spare = self.spare;
        }
        let (rows, before) = (self.out.finish()?, self.before.finish());
        Ok(Local { rows, row_count: self.rows, before, ..Local::default() })
    }

    /// Keeps those of an old row's values that the change may replace. It is empty if there is none.
    #[inline]
    pub fn keep_old_row(&mut self, change: Change<'_>, old: &[ValueRef<'_>]) {
        if !self.is_paused && !old.is_empty() {
            let cells = old.iter().enumerate().filter(|(at, _)| change.touches(*at));
            let cells = cells.map(|(at, value)| (change.layout.columns[at].id, *value));
            self.before.add_row(change.layout.id, cells);
        }
    }

    /// The same, for each of its values in turn.
    #[inline]
    pub fn keep_old(&mut self, change: Change<'_>, at: usize, value: ValueRef<'_>) {
        if self.is_paused {
            return;
        }
        if at == 0 {
            self.before.begin_row(change.layout.id);
        }
        if change.touches(at) {
            self.before.add_cell(change.layout.columns[at].id, value);
        }
        if at + 1 == change.layout.columns.len() {
            self.before.end_row();
        }
    }

    /// Takes a row as it is after its change, and as it was before. Either is empty if there is no such
    /// row, so an insert has both only if it replaces one. Of `old` only the key is read.
    pub fn add(
        &mut self,
        change: Change<'_>,
        new: &[ValueRef<'_>],
        old: &[ValueRef<'_>],
    ) -> Result<()> {
        let Change { layout, op, .. } = change;
        if op == Op::Delete {
            return self.emit(layout, Op::Delete, old, |_| false);
        }
        check_stable(change, new)?;
        let key = || layout.key.iter().map(|part| part.position);
        let is_respelt = !old.is_empty() && key().any(|at| !is_identical(new[at], old[at]));
        if op == Op::Insert || is_respelt {
            check_key(layout, new)?;
        }
        let key_of = |row: &[ValueRef<'_>]| Vec::from_iter(key().map(|at| owned(row[at])));
        let has_moved = is_respelt && !layout.same_key(&key_of(new), &key_of(old));
        if has_moved {
            self.emit(layout, Op::Delete, old, |_| false)?;
        }
        if has_moved || old.is_empty() {
            return self.emit(layout, Op::Insert, new, |at| !layout.columns[at].in_key);
        }
        let is_assigned = |at: usize| op == Op::Insert || change.assigned[at];
        // A key that has one spelling says nothing, but the update needs a cell to count as one.
        let is_news = |at: usize| is_assigned(at) && !layout.is_key_with_one_spelling(at, new[at]);
        if (0..new.len()).any(is_news) {
            self.emit(layout, Op::Update, new, is_news)
        } else if (0..new.len()).any(is_assigned) {
            self.emit(layout, Op::Update, new, is_assigned)
        } else {
            Ok(())
        }
    }

    fn emit(
        &mut self,
        layout: &Layout,
        op: Op,
        row: &[ValueRef<'_>],
        is_cell: impl Fn(usize) -> bool,
    ) -> Result<()> {
        if let Some(leasing) = layout.leasing {
            crate::sql::leases::check_row(leasing, layout, &self.caller, op, row)
                .map_err(Error::Client)?;
        }
        let Spare { writer, effect } = &mut self.spare;
        if layout.is_linearizable && !self.limits.is_linearizable {
            return Err(Error::Client(crate::only_the_leader_writes(&layout.name)));
        } else if layout.is_linearizable && layout.name == OUTCOMES {
            let error = format!("only nodes write {OUTCOMES}, which has idempotency keys");
            return Err(Error::client(Code::Forbidden, error));
        }
        (effect.table, effect.op) = (layout.id, op);
        effect.key.resize(layout.key.len(), Value::Null);
        for (value, part) in effect.key.iter_mut().zip(&layout.key) {
            refill(value, row[part.position]);
        }
        let mut count = 0;
        for at in (0..row.len()).filter(|at| is_cell(*at)) {
            if count == effect.cells.len() {
                effect.cells.push(Cell::default());
            }
            effect.cells[count].0 = layout.columns[at].id;
            refill(&mut effect.cells[count].1, row[at]);
            count += 1;
        }
        effect.cells.truncate(count);
        check_lengths(layout, &effect.cells)?;
        self.touched.iter_mut().for_each(|it| it.add(layout, op, &effect.key, &effect.cells));
        if self.is_paused {
            return Ok(());
        }
        self.out.add_effect(writer, effect)?;
        self.rows += 1;
        self.caller.check_size(self.rows).map_err(Error::Client)?;
        if let Err(error) = self.appetite.check(self.rows, self.out.len())
            && !self.before.give_way()
        {
            return Err(Error::Client(error));
        }
        self.limits.check(self.rows, self.out.len())
    }
}

/// Copies a value into the memory of the one that it replaces.
#[inline]
fn refill(place: &mut Value, value: ValueRef<'_>) {
    match (&mut *place, value) {
        (Value::Text(buffer), ValueRef::Text(bytes))
        | (Value::Blob(buffer), ValueRef::Blob(bytes))
            if (bytes.len()..=MAX_SPARED_BYTES).contains(&buffer.capacity()) =>
        {
            buffer.clear();
            buffer.extend_from_slice(bytes);
        }
        _ => *place = borrowed(value).to_value(),
    }
}

fn size(effect: &Effect) -> usize {
    let values = effect.key.iter().chain(effect.cells.iter().map(|cell| &cell.1));
    values.map(|value| value.as_ref().identity().2.len()).sum()
}

/// A column with numeric affinity turns text that looks like a number into one, and rounds a number
/// that is too long. Two keys could so become one.
fn check_key(layout: &Layout, row: &[ValueRef<'_>]) -> Result<()> {
    for part in &layout.key {
        let (column, value) = (&layout.columns[part.position], &row[part.position]);
        let why = match value {
            _ if matches!(column.affinity, Affinity::Text | Affinity::None) => continue,
            ValueRef::Integer(_) | ValueRef::Real(_) if !column.declared_numeric => {
                "SQLite does not know its declared type, and makes a number of this key"
            }
            ValueRef::Real(real) if real.abs() >= INEXACT => {
                "this key is too long to be stored exactly"
            }
            _ => continue,
        };
        let (table, column) = (&layout.name, &column.name);
        let message = format!("{table}.{column}: {why}. Use a table whose key is declared TEXT");
        return Err(Error::client(Code::Constraint, message));
    }
    Ok(())
}

/// No merge of values that pass this can make a row that SQLite cannot store.
fn check_lengths(layout: &Layout, cells: &[Cell]) -> Result<()> {
    let is_long = |cell: &&Cell| cell.1.as_ref().identity().2.len() as u64 > layout.max_value_bytes;
    let Some(at) = cells.iter().find(is_long).and_then(|cell| layout.position(cell.0)) else {
        return Ok(());
    };
    let message = format!(
        "{}.{}: a value in a table with this many columns is limited to {} bytes. Keep long values \
         in a narrower table",
        layout.name, layout.columns[at].name, layout.max_value_bytes
    );
    Err(Error::client(Code::TooLarge, message))
}

/// SQLite makes the real -2^63 of some texts, and the least integer of that real. It is the one
/// value that a column would convert again on a peer. With generated columns SQLite converts it
/// twice itself, and computes them in between, so there the integer may have been the real.
fn check_stable(change: Change<'_>, row: &[ValueRef<'_>]) -> Result<()> {
    let layout = change.layout;
    for (at, (column, value)) in layout.columns.iter().zip(row).enumerate() {
        let advice = match value {
            _ if column.affinity != Affinity::Numeric || !change.touches(at) => continue,
            ValueRef::Real(real) if *real == i64::MIN as f64 => "pass it as a number, not as text",
            ValueRef::Integer(i64::MIN) if layout.has_generated => {
                "a table with generated columns can hold it only in an untyped column"
            }
            _ => continue,
        };
        let (table, column) = (&layout.name, &column.name);
        let message =
            format!("{table}.{column} got -2^63, which nodes could store differently: {advice}");
        return Err(Error::client(Code::Constraint, message));
    }
    Ok(())
}
