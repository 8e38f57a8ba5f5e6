//! Works out what planned statements do. Each function gives nothing where SQLite must decide.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bumpalo::Bump;
use foldhash::HashMap;
use meshrow_core::rows::{Op, TableId};
use meshrow_model::{Params, StatementResult, Value};
use meshrow_schema::Affinity;
use meshrow_values::clock;
use rusqlite::types::ValueRef;
use smallvec::SmallVec;

use super::changed::{Changed, Row, Rows, begins_with};
use super::footprint::Cells;
use super::formula::{Calculator, to_model};
use super::parse::{OnConflict, Plan, Term, Test, Verb};
use super::rules::{Rules, is_no_number, stored};
use super::{Planned, Source, Workbench};
use crate::rows::layout::Layout;
use crate::sql::capture::{Change, Recorder};
use crate::sql::script::Touched;
use crate::{Caller, Collected, Error, Limits, Local, Result, RowSink, Seen, bound};

/// A transaction may change this many rows, and a part of a key may find this many.
const MAX_ROWS: (u64, usize) = (4096, 16);
/// No parameter may be longer, since nothing can stop a function's work on it.
const MAX_VALUE_BYTES: usize = 64 << 10;
const MAX_EFFECT_BYTES: usize = 4 << 20;
/// Its calls of functions may go on for this long, and this much longer for each changed row. SQLite's
/// are watched more closely.
const CALL_TIME: (Duration, Duration) = (Duration::from_millis(2), Duration::from_micros(10));
/// The memory that it may take, and how much of that is kept for the next.
const ARENA_BYTES: (usize, usize) = (8 << 20, 256 << 10);

struct Run<'a> {
    arena: &'a Bump,
    rules: &'a mut HashMap<TableId, Rules>,
    source: Source<'a>,
    calculator: Calculator<'a>,
    /// Those of the statement that is running.
    parameters: Row<'a>,
    returned: Collected,
    recorder: &'a mut Recorder,
    changed: Changed<'a>,
    /// The last row that a subquery found, until its table changes. Statements often share one.
    looked_up: Option<(TableId, Row<'a>)>,
    last_look: Instant,
    spent: Duration,
    /// Of the storage.
    failure: Option<Error>,
}

/// What a term may read.
#[derive(Clone, Copy, Default)]
struct Scope<'a> {
    row: Row<'a>,
    excluded: Row<'a>,
}

impl Workbench {
    /// Gives the statements' effects and results, and changes nothing. Long effects are kept in `dir`.
    /// For a reader it also gives the rows that the last one touched.
    pub fn run(
        &mut self,
        planned: &[Planned],
        (source, calculator): (Source, Calculator),
        (limits, caller): (&Limits, &Caller),
        dir: &Arc<Path>,
    ) -> Result<Option<(Local, Option<Touched>)>> {
        match self.arena.allocated_bytes() > ARENA_BYTES.1 {
            true => self.arena = Bump::new(),
            false => self.arena.reset(),
        }
        let mut recorder = Recorder::new(*limits, dir.clone(), std::mem::take(&mut self.spare));
        recorder.caller = caller.clone();
        let mut run = Run {
            arena: &self.arena,
            rules: &mut self.rules,
            source,
            calculator,
            parameters: &[],
            returned: Collected::with_limit(limits.result_bytes),
            recorder: &mut recorder,
            changed: Changed::default(),
            looked_up: None,
            last_look: Instant::now(),
            spent: Duration::ZERO,
            failure: None,
        };
        let results = run.statements(planned);
        let (failure, touched) = (run.failure, recorder.touched);
        let ran = results.zip(recorder.finish(&mut self.spare).ok());
        failure.map_or(Ok(ran.map(|(results, local)| (Local { results, ..local }, touched))), Err)
    }
}

impl<'a> Run<'a> {
    fn statements(&mut self, planned: &'a [Planned]) -> Option<Vec<StatementResult>> {
        let mut results = Vec::with_capacity(planned.len());
        let (mut since, _one_time) = (self.last_look, clock::stop(None));
        let is_trial = matches!(self.source, Source::Reader(_));
        for Planned { plan, statement, line, seen } in planned {
            self.recorder.touched = line.filter(|_| seen.is_some() || is_trial).map(Touched::by);
            self.returned.columns.clone_from(&plan.columns);
            let rows_affected = match line {
                Some(line) => line.pin.during(|| self.statement(plan, &statement.params)),
                None => self.statement(plan, &statement.params),
            }?;
            let began = std::mem::replace(&mut since, Instant::now());
            let result = self.returned.take_result(rows_affected, since - began);
            match seen.zip(self.recorder.touched) {
                Some((seen, touched)) => (Seen::of(&result).with(touched) == seen).then_some(())?,
                None => results.push(result),
            }
        }
        Some(results)
    }

    fn statement(&mut self, plan: &'a Plan, params: &'a Params) -> Option<u64> {
        self.parameters = self.bind(plan, params)?;
        let (scope, mut count) = (Scope::default(), 0);
        match &plan.verb {
            Verb::Insert(rows, on_conflict) => {
                for terms in rows {
                    count += u64::from(self.insert(plan, terms, *on_conflict, scope)?);
                }
            }
            Verb::Update(key) | Verb::Delete(key) => {
                let key = self.key(&plan.table, key, scope)?;
                let rows = self.rows(&plan.table, key, plan.reads)?;
                // SQLite may search by a test first, and meet an error there.
                let may_fail = |it: &Test| it.sides[1].has(|it| matches!(it, Term::Call(..)));
                if rows.is_empty() && plan.tests.iter().any(may_fail) {
                    return None;
                }
                // It may also take the rows in another order.
                (rows.len() <= 1 || plan.results.is_empty() && !plan.draws).then_some(())?;
                for row in rows {
                    let scope = Scope { row, ..scope };
                    match plan.verb {
                        _ if !self.passes(plan, scope)? => continue,
                        Verb::Update(_) => self.update(plan, scope)?,
                        _ => self.change(plan, Op::Delete, &[], row)?,
                    }
                    count += 1;
                }
            }
        }
        Some(count)
    }

    fn bind(&self, plan: &Plan, params: &'a Params) -> Option<Row<'a>> {
        let values = self.arena.alloc_slice_fill_copy(plan.parameters.len(), ValueRef::Null);
        for (at, value) in values.iter_mut().enumerate() {
            *value = as_sql(plan.parameter(params, at)?)?;
        }
        let is_short = |it: &ValueRef| it.as_bytes().unwrap_or_default().len() <= MAX_VALUE_BYTES;
        let is_blob = |at: &usize| matches!(values.get(*at), Some(ValueRef::Blob(_)));
        (!plan.json_parameters.iter().any(is_blob)).then_some(())?;
        (!values.is_empty() && values.iter().all(is_short)).then_some(values)
    }

    /// Says whether it changed a row.
    fn insert(
        &mut self,
        plan: &'a Plan,
        terms: &'a [Term],
        on_conflict: OnConflict,
        scope: Scope<'a>,
    ) -> Option<bool> {
        let table = &*plan.table;
        let new = self.arena.alloc_slice_fill_copy(terms.len(), ValueRef::Null);
        for ((value, term), column) in new.iter_mut().zip(terms).zip(&table.columns) {
            *value = stored(self.value(term, scope)?, column.affinity)?;
        }
        let new: Row = new;
        let key = self.arena.alloc_slice_fill_iter(table.key.iter().map(|it| new[it.position]));
        match (self.rows(table, key, plan.reads)?.pop(), on_conflict) {
            (None, _) => self.change(plan, Op::Insert, new, &[])?,
            (Some(_), OnConflict::Fail) => return None,
            (Some(old), OnConflict::Replace) => self.change(plan, Op::Insert, new, old)?,
            (Some(row), OnConflict::Update) => {
                // SQLite judges the new row before it looks for the old.
                self.rules.get_mut(&table.id)?.allow(new).then_some(())?;
                let scope = Scope { row, excluded: new };
                if plan.sets.is_empty() || !self.passes(plan, scope)? {
                    return Some(false);
                }
                self.update(plan, scope)?;
            }
        }
        Some(true)
    }

    /// It works out every test, since SQLite may take them in any order.
    fn passes(&mut self, plan: &'a Plan, scope: Scope<'a>) -> Option<bool> {
        plan.tests.iter().try_fold(true, |passes, Test { sides, orders }| {
            let order = match (self.value(&sides[0], scope)?, self.value(&sides[1], scope)?) {
                (ValueRef::Null, _) | (_, ValueRef::Null) => return Some(false),
                (ValueRef::Integer(a), ValueRef::Integer(b)) => a.cmp(&b),
                (ValueRef::Text(a), ValueRef::Text(b))
                    if is_no_number(a)
                        && is_no_number(b)
                        && !self.rules.get(&plan.table.id)?.collates
                        && !matches!(sides[1], Term::Lookup(..)) =>
                {
                    a.cmp(b)
                }
                _ => return None,
            };
            Some(passes && orders.contains(&order))
        })
    }

    fn update(&mut self, plan: &'a Plan, scope: Scope<'a>) -> Option<()> {
        let new = self.arena.alloc_slice_copy(scope.row);
        for (at, term) in &plan.sets {
            new[*at] = stored(self.value(term, scope)?, plan.table.columns[*at].affinity)?;
        }
        self.change(plan, Op::Update, new, scope.row)
    }

    /// Either row is empty if there is none.
    fn change(&mut self, plan: &'a Plan, op: Op, new: Row<'a>, old: Row<'a>) -> Option<()> {
        let (id, is_there) = (plan.table.id, op != Op::Delete);
        let is_allowed = !is_there || self.rules.get_mut(&id)?.allow(new);
        let has_room =
            self.recorder.rows() < MAX_ROWS.0 && self.recorder.bytes() < MAX_EFFECT_BYTES;
        (is_allowed && has_room).then_some(())?;
        let change = Change::new(&plan.table, op, &plan.assigned);
        self.recorder.keep_old_row(change, old);
        self.recorder.add(change, new, old).ok()?;
        let row = if is_there { new } else { old };
        self.source.on_change(plan, op, row, !old.is_empty());
        self.changed.add(&plan.table, row, is_there);
        self.looked_up.take_if(|(table, _)| *table == id);
        if plan.results.is_empty() { Some(()) } else { self.give_back(plan, row) }
    }

    fn give_back(&mut self, plan: &'a Plan, row: Row<'a>) -> Option<()> {
        let scope = Scope { row, excluded: &[] };
        let values = plan.results.iter().map(|term| to_model(self.value(term, scope)?));
        let values = values.collect::<Option<SmallVec<[_; 8]>>>()?;
        self.returned.row(&values.iter().map(Value::as_ref).collect::<SmallVec<[_; 8]>>()).ok()
    }

    #[inline]
    fn value(&mut self, term: &'a Term, scope: Scope<'a>) -> Option<ValueRef<'a>> {
        match term {
            Term::Parameter(at) => Some(self.parameters[*at]),
            Term::Literal(value) => Some(bound(value)),
            Term::Column(at) => scope.row.get(*at).copied(),
            Term::Excluded(at) => scope.excluded.get(*at).copied(),
            Term::Sum(terms, sign) => self.sum(terms, *sign, scope),
            Term::AsBlob(term) => self.as_blob(term, scope),
            Term::Unhex(term) => self.unhex(term, scope),
            Term::Call(function, terms) => self.call(*function, terms, scope),
            Term::Formula(sql, terms) => self.formula(sql, terms, scope),
            Term::Typed(term, affinity) => self.value(term, scope).filter(|value| {
                matches!(
                    (value, affinity),
                    (ValueRef::Null, _)
                        | (ValueRef::Text(_), Affinity::Text)
                        | (ValueRef::Integer(_), Affinity::Numeric)
                        | (ValueRef::Real(_), Affinity::Real)
                )
            }),
            Term::Lookup(table, key, at) => self.look_up(table, key, *at, scope),
        }
    }

    fn sum(&mut self, terms: &'a [Term; 2], sign: i64, scope: Scope<'a>) -> Option<ValueRef<'a>> {
        let [a, b] = terms.each_ref().map(|it| self.value(it, scope)?.as_i64().ok());
        a?.checked_add(b?.checked_mul(sign)?).map(ValueRef::Integer)
    }

    fn as_blob(&mut self, term: &'a Term, scope: Scope<'a>) -> Option<ValueRef<'a>> {
        self.value(term, scope).filter(|it| matches!(it, ValueRef::Blob(_) | ValueRef::Null))
    }

    fn unhex(&mut self, term: &'a Term, scope: Scope<'a>) -> Option<ValueRef<'a>> {
        let ValueRef::Text(digits) = self.value(term, scope)? else { return None };
        (self.arena.allocated_bytes() <= ARENA_BYTES.0).then_some(())?;
        let bytes = self.arena.alloc_slice_fill_copy(digits.len() / 2, 0);
        const_hex::decode_to_slice(digits, bytes).ok().map(|()| ValueRef::Blob(bytes))
    }

    fn call(
        &mut self,
        function: meshrow_values::Scalar,
        terms: &'a [Term],
        scope: Scope<'a>,
    ) -> Option<ValueRef<'a>> {
        let arguments = terms.iter().map(|it| self.value(it, scope));
        let arguments = arguments.collect::<Option<SmallVec<[_; 4]>>>()?;
        let result = function.call(&arguments).filter(|_| self.has_time())?;
        as_sql(&result).map(|value| keep(self.arena, value))
    }

    fn formula(&mut self, sql: &str, terms: &'a [Term], scope: Scope<'a>) -> Option<ValueRef<'a>> {
        let arguments = terms.iter().map(|it| self.value(it, scope));
        let (arguments, arena) = (arguments.collect::<Option<SmallVec<[_; 4]>>>()?, self.arena);
        (self.has_time() && arena.allocated_bytes() <= ARENA_BYTES.0).then_some(())?;
        self.calculator.work_out(sql, &arguments, |value| keep(arena, value))
    }

    fn has_time(&mut self) -> bool {
        let now = Instant::now();
        // One long gap is more likely a busy machine, where SQLite would only add work.
        self.spent += (now - std::mem::replace(&mut self.last_look, now)).min(CALL_TIME.0 / 4);
        self.spent < CALL_TIME.0 + CALL_TIME.1 * self.recorder.rows() as u32
    }

    fn look_up(
        &mut self,
        table: &Layout,
        terms: &'a [Term],
        at: usize,
        scope: Scope<'a>,
    ) -> Option<ValueRef<'a>> {
        let (key, cells) = (self.key(table, terms, scope)?, Cells::of([table.columns[at].id]));
        if self.looked_up.is_some_and(|(id, row)| id == table.id && begins_with(table, row, key)) {
            self.source.on_read(table, key.iter().copied(), cells);
        } else {
            self.looked_up = self.rows(table, key, cells)?.pop().map(|row| (table.id, row));
        }
        Some(self.looked_up.map_or(ValueRef::Null, |(_, row)| row[at]))
    }

    fn key(&mut self, table: &Layout, terms: &'a [Term], scope: Scope<'a>) -> Option<Row<'a>> {
        let key = self.arena.alloc_slice_fill_copy(terms.len(), ValueRef::Null);
        for ((part, term), column) in key.iter_mut().zip(terms).zip(table.key_columns()) {
            *part = stored(self.value(term, scope)?, column.affinity)?;
        }
        Some(key)
    }

    /// The rows whose keys begin with these parts, as the transaction has left them. Of each, only the
    /// key and these `cells` may bear on the outcome.
    fn rows(&mut self, table: &Layout, key: Row<'a>, cells: Cells) -> Option<Rows<'a>> {
        // Keys of other types are equal only if they are spelt alike.
        let is_plain = |value: &ValueRef| !matches!(value, ValueRef::Null | ValueRef::Real(_));
        let (arena, mut rows) = (self.arena, Rows::new());
        (key.iter().all(is_plain) && arena.allocated_bytes() <= ARENA_BYTES.0).then_some(())?;
        let parts = || table.key.iter().map(|part| part.position);
        let found = self.source.rows(self.calculator.conn, (table, key), |found| {
            let row = arena.alloc_slice_fill_copy(table.columns.len(), ValueRef::Null);
            row.iter_mut().zip(found).for_each(|(to, value)| *to = keep(arena, value));
            let is_usable = rows.len() < MAX_ROWS.1 && parts().all(|at| is_plain(&row[at]));
            rows.push(row);
            is_usable
        });
        found.map_err(|error| self.failure = Some(error)).ok()?.then_some(())?;
        if key.len() == table.key.len() {
            self.source.on_read(table, key.iter().copied(), cells);
        } else {
            self.source.on_read(table, key.iter().copied(), Cells::NONE);
            rows.iter()
                .for_each(|row| self.source.on_read(table, parts().map(|at| row[at]), cells));
        }
        self.changed.correct(table, key, &mut rows).map(|()| rows)
    }
}

#[inline]
fn keep<'a>(arena: &'a Bump, value: ValueRef<'_>) -> ValueRef<'a> {
    match value {
        ValueRef::Null => ValueRef::Null,
        ValueRef::Integer(number) => ValueRef::Integer(number),
        ValueRef::Real(number) => ValueRef::Real(number),
        ValueRef::Text(bytes) => ValueRef::Text(arena.alloc_slice_copy(bytes)),
        ValueRef::Blob(bytes) => ValueRef::Blob(arena.alloc_slice_copy(bytes)),
    }
}

/// SQLite has no NaN.
#[inline]
pub(super) fn as_sql(value: &Value) -> Option<ValueRef<'_>> {
    Some(match value {
        Value::Null => ValueRef::Null,
        Value::Integer(number) => ValueRef::Integer(*number),
        Value::Real(number) if number.is_nan() => return None,
        Value::Real(number) => ValueRef::Real(*number),
        Value::Text(text) => ValueRef::Text(text.as_bytes()),
        Value::Blob(bytes) => ValueRef::Blob(bytes),
    })
}
