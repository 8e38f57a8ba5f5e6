//! Turns what clients' statements do into row effects.
//!
//! Temporary triggers pass each changed row to one SQL function. They cannot tell which columns an
//! update assigned, so that comes from the statement's [`Facts`].

use std::path::Path;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use meshrow_api::Code;
use meshrow_core::rows::{Cell, Effect, EffectWriter, Op, TableId, Value};
use meshrow_schema::{Affinity, quote};
use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::{Null, ValueRef};

use crate::before::Before;
use crate::budget::Appetite;
use crate::cache::{Cache, IS_WIDE};
use crate::layout::Layout;
use crate::sandbox::Facts;
use crate::script::Touched;
use crate::{Caller, Error, Limits, Line, Local, Result, Spool, owned};

const FUNCTION: &str = "_meshrow_capture";
/// From here on, neighbouring integers are one real.
const INEXACT: f64 = (1_u64 << 53) as f64;
/// A function takes fewer arguments than a table has columns, so a wide row takes several calls.
const VALUES_PER_CALL: usize = 120;
const EVENTS: [(Op, &str); 3] =
    [(Op::Insert, "INSERT"), (Op::Update, "UPDATE"), (Op::Delete, "DELETE")];

#[derive(Default)]
struct State {
    layouts: HashMap<TableId, Arc<Layout>>,
    trigger_prefix: String,
    recorder: Option<Recorder>,
}

#[derive(Clone)]
pub(crate) struct Capture(Arc<Mutex<State>>);

/// The effects of the transaction that is running.
struct Recorder {
    limits: Limits,
    caller: Caller,
    out: Spool,
    before: Before,
    appetite: Appetite,
    writer: EffectWriter,
    rows: u64,
    rows_to_widen: Option<u64>,
    /// The changes being made will be rolled back.
    paused: bool,
    facts: Facts,
    /// For each column of the running statement's table, whether the statement assigns it.
    assigned: Vec<bool>,
    /// The arguments so far of the row being passed.
    values: Vec<Value>,
    /// The key of the row that `REPLACE` has just removed to make room.
    replaced: Option<Vec<Value>>,
    failure: Option<Error>,
    /// Present while someone wants to know which rows change.
    touched: Option<Touched>,
}

impl Capture {
    pub fn install(conn: &mut Connection) -> Result<Self> {
        let state = Arc::new(Mutex::new(State::default()));
        let shared = state.clone();
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
        let cache = Cache::of(conn);
        // rusqlite panics if SQLite is denied the memory to hand over an argument.
        let take = move |call: &mut Context| {
            crate::budget::unconfined(|| {
                let has_filled_cache = shared.lock().take(call)?;
                if has_filled_cache {
                    IS_WIDE.set(cache.widen());
                }
                Ok(Null)
            })
        };
        conn.create_scalar_function(FUNCTION, -1, flags, take)?;
        let shared = state.clone();
        let refuse =
            move |call: &mut Context| crate::budget::unconfined(|| shared.lock().refuse(call));
        conn.create_scalar_function(crate::pitfalls::REFUSE, 1, flags, refuse)?;
        // Without this, REPLACE removes a row unseen.
        conn.pragma_update(None, "recursive_triggers", true)?;
        Ok(Self(state))
    }

    /// Removes all triggers.
    pub fn detach(&self, conn: &Connection) -> Result<()> {
        drop_triggers(conn, |_| true)
    }

    /// Removes these tables' triggers, which would stand in the way of a schema change.
    pub fn detach_from<'a>(
        &self,
        conn: &Connection,
        tables: impl Iterator<Item = &'a str>,
    ) -> Result<()> {
        let tables: HashSet<_> = tables.map(str::to_ascii_lowercase).collect();
        drop_triggers(conn, |table| tables.contains(&table.to_ascii_lowercase()))
    }

    /// Gives triggers to the tables that have none.
    pub fn attach(&self, conn: &Connection, layouts: &[Arc<Layout>], prefix: &str) -> Result<()> {
        let attached: HashSet<_> = triggers(conn)?.into_iter().map(|(name, _)| name).collect();
        let is_bare = |it: &&Arc<Layout>| !attached.contains(&format!("{prefix}_{}_INSERT", it.id));
        for layout in layouts.iter().filter(is_bare) {
            for event in 0..EVENTS.len() {
                conn.execute_batch(&trigger(layout, event, prefix))?;
            }
        }
        let mut state = self.0.lock();
        state.layouts = layouts.iter().map(|layout| (layout.id, layout.clone())).collect();
        state.trigger_prefix = prefix.to_owned();
        Ok(())
    }

    /// The DDL of the trigger that runs a table's [guard](crate::pitfalls::guard) before each
    /// insert. A table gets it only once a client needs it, since it slows peers' inserts too.
    ///
    /// Updates must have no such trigger. For it, SQLite would compute generated columns with NULL
    /// in place of the columns that it does not read, and that can make a peer's update fail.
    pub fn guard(&self, table: &str) -> Option<String> {
        let state = self.0.lock();
        let layout = state.layouts.values().find(|it| it.name.eq_ignore_ascii_case(table))?;
        let (prefix, id, table) = (&state.trigger_prefix, layout.id, quote(&layout.name));
        Some(format!(
            "CREATE TEMP TRIGGER IF NOT EXISTS {prefix}_{id}_GUARD BEFORE INSERT
             ON main.{table} BEGIN {} END",
            layout.guard
        ))
    }

    /// The connection's cache is widened after `rows_to_widen` row changes.
    pub fn start(&self, limits: Limits, spool_dir: Arc<Path>, rows_to_widen: Option<u64>) {
        self.0.lock().recorder = Some(Recorder {
            limits,
            caller: Caller::default(),
            appetite: Appetite::new(spool_dir.clone()),
            before: Before::new(spool_dir.clone(), limits.before_bytes),
            out: Spool::new(spool_dir),
            writer: EffectWriter::default(),
            rows: 0,
            rows_to_widen,
            paused: false,
            facts: Facts::default(),
            assigned: Vec::new(),
            values: Vec::new(),
            replaced: None,
            failure: None,
            touched: None,
        });
    }

    /// Stops the transaction as soon as it has changed more rows than this caller may.
    pub fn hold_to(&self, caller: &Caller) {
        if let Some(recorder) = &mut self.0.lock().recorder {
            recorder.caller = caller.clone();
        }
    }

    pub fn start_statement(&self, facts: &Facts) {
        if let Some(recorder) = &mut self.0.lock().recorder {
            recorder.facts.inserts = facts.inserts;
            recorder.facts.ignores = facts.ignores;
            recorder.facts.assigns.clone_from(&facts.assigns);
            recorder.assigned.clear();
            // The statement before may have failed in the middle of a row.
            recorder.values.clear();
            recorder.replaced = None;
        }
    }

    /// Takes a change that no trigger reports, with the values that one would pass.
    pub fn take_row<'a>(
        &self,
        layout: &Layout,
        op: Op,
        values: impl Iterator<Item = ValueRef<'a>>,
    ) -> Result<()> {
        self.0.lock().recorder.as_mut().ok_or_else(stop)?.take(layout, op, values)
    }

    /// Leaves changes out of the effects, or takes them in again.
    pub fn pause(&self, paused: bool) {
        if let Some(recorder) = &mut self.0.lock().recorder {
            recorder.paused = paused;
        }
    }

    /// Does the `work` of running `line`, and tells which rows it changed.
    pub fn watching<T>(&self, line: &Line, work: impl FnOnce() -> T) -> (T, Touched) {
        let swap = |new| {
            let recorder = &mut self.0.lock().recorder;
            recorder.as_mut().and_then(|recorder| std::mem::replace(&mut recorder.touched, new))
        };
        swap(Some(Touched::by(line)));
        (work(), swap(None).unwrap_or_default())
    }

    /// The row changes so far.
    pub fn rows(&self) -> u64 {
        self.0.lock().recorder.as_ref().map_or(0, |recorder| recorder.rows)
    }

    /// Why capture stopped the statement, if it did.
    pub fn failure(&self) -> Option<Error> {
        self.0.lock().recorder.as_mut()?.failure.take()
    }

    /// The encoded effects, how many they are, and what they replaced.
    pub fn finish(&self) -> Result<Local> {
        let Some(recorder) = self.0.lock().recorder.take() else { return Ok(Default::default()) };
        let (rows, before) = (recorder.out.finish()?, recorder.before.finish());
        Ok(Local { rows, row_count: recorder.rows, before, ..Local::default() })
    }
}

/// The name of each, and of its table.
fn triggers(conn: &Connection) -> Result<Vec<(String, String)>> {
    let mut list =
        conn.prepare("SELECT name, tbl_name FROM temp.sqlite_schema WHERE type = 'trigger'")?;
    Ok(list.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?)
}

fn drop_triggers(conn: &Connection, is_wanted: impl Fn(&str) -> bool) -> Result<()> {
    for (name, _) in triggers(conn)?.into_iter().filter(|(_, table)| is_wanted(table)) {
        conn.execute_batch(&format!("DROP TRIGGER IF EXISTS temp.{}", quote(&name)))?;
    }
    Ok(())
}

/// Passes the new row's columns, if there is one, and then the old row's, if there is one.
fn trigger(layout: &Layout, event: usize, prefix: &str) -> String {
    let ((op, verb), id) = (EVENTS[event], layout.id);
    let new = layout.columns.iter().filter(|_| op != Op::Delete);
    let old = layout.columns.iter().filter(|_| op != Op::Insert);
    let values: Vec<_> = (new.map(|column| format!("NEW.{}", quote(&column.name))))
        .chain(old.map(|column| format!("OLD.{}", quote(&column.name))))
        .collect();
    let call =
        |values: &[String]| format!("SELECT {FUNCTION}({id}, {event}, {});", values.join(","));
    let calls: String = values.chunks(VALUES_PER_CALL).map(call).collect();
    let table = quote(&layout.name);
    format!(
        "CREATE TEMP TRIGGER {prefix}_{id}_{verb} AFTER {verb} ON main.{table} BEGIN {calls} END"
    )
}

/// Fails the running statement. The client hears the recorder's `failure` instead.
fn stop() -> rusqlite::Error {
    rusqlite::Error::UserFunctionError("the change was not captured".into())
}

impl State {
    /// Other statements than those with `OR IGNORE` go on to SQLite's own treatment of the row.
    fn refuse(&mut self, call: &Context<'_>) -> rusqlite::Result<Null> {
        let Some(recorder) = self.recorder.as_mut().filter(|it| it.facts.ignores) else {
            return Ok(Null);
        };
        recorder.failure = Some(Error::client(Code::Constraint, call.get::<String>(0)?));
        Err(stop())
    }

    /// Says whether it is time to widen the cache.
    fn take(&mut self, call: &Context<'_>) -> rusqlite::Result<bool> {
        let layout = self.layouts.get(&call.get(0)?).ok_or_else(stop)?;
        let (op, _) = *EVENTS.get(usize::from(call.get::<u8>(1)?)).ok_or_else(stop)?;
        let recorder = self.recorder.as_mut().ok_or_else(stop)?;
        let values = (2..call.len()).map(|index| call.get_raw(index));
        recorder.take(layout, op, values).map_err(|error| {
            recorder.failure = Some(error);
            stop()
        })?;
        Ok(recorder.rows_to_widen.take_if(|rows| *rows <= recorder.rows).is_some())
    }
}

impl Recorder {
    fn take<'a>(
        &mut self,
        layout: &Layout,
        op: Op,
        values: impl Iterator<Item = ValueRef<'a>>,
    ) -> Result<()> {
        if op == Op::Update && self.assigned.is_empty() {
            let assigned = layout.columns.iter().map(|c| self.facts.assigns.contains(&c.name));
            self.assigned.extend(assigned);
        }
        // An update that may change the key may need the whole row. Others skip what they left.
        let whole = op != Op::Update || layout.key.iter().any(|part| self.assigned[part.position]);
        let new = if op == Op::Delete { 0 } else { layout.columns.len() };
        let old = if op == Op::Insert { 0 } else { layout.columns.len() };
        self.values.reserve(new + old - self.values.len());
        for value in values {
            let needed = match self.values.len() {
                at if at < new => whole || layout.columns[at].in_key || self.assigned[at],
                at => {
                    self.keep_old(layout, at - new, whole, value);
                    layout.columns[at - new].in_key
                }
            };
            self.values.push(if needed { owned(value) } else { Value::Null });
        }
        if self.values.len() < new + old {
            return Ok(());
        }
        let old_key = layout.key.iter().filter(|_| old > 0);
        let old_key = Vec::from_iter(
            old_key.map(|part| std::mem::take(&mut self.values[new + part.position])),
        );
        self.values.truncate(new);
        let row = std::mem::take(&mut self.values);
        check_stable(layout, &row)?;
        if op == Op::Insert || op == Op::Update && whole && layout.key_of(&row) != old_key {
            check_key(layout, &row)?;
        }
        match op {
            Op::Insert => match self.replaced.take() {
                Some(old_key) => self.update(layout, old_key, row, true),
                None => self.insert(layout, row),
            },
            Op::Update => self.update(layout, old_key, row, false),
            Op::Delete if self.facts.inserts => {
                self.replaced = Some(old_key);
                Ok(())
            }
            Op::Delete => self.emit(layout, Op::Delete, old_key, Vec::new()),
        }
    }

    /// Keeps the old row's value at this position, if the change may replace it.
    fn keep_old(&mut self, layout: &Layout, at: usize, whole: bool, value: ValueRef<'_>) {
        if self.paused {
            return;
        }
        if at == 0 {
            self.before.begin_row(layout.id);
        }
        let column = &layout.columns[at];
        if whole || column.in_key || self.assigned[at] {
            self.before.add_cell(column.id, value);
        }
        if at + 1 == layout.columns.len() {
            self.before.end_row();
        }
    }

    fn insert(&mut self, layout: &Layout, row: Vec<Value>) -> Result<()> {
        let key = layout.key_of(&row);
        let cells = layout.columns.iter().zip(row).filter(|(column, _)| !column.in_key);
        self.emit(layout, Op::Insert, key, cells.map(|(c, value)| (c.id, value)).collect())
    }

    fn update(
        &mut self,
        layout: &Layout,
        old: Vec<Value>,
        row: Vec<Value>,
        all: bool,
    ) -> Result<()> {
        let key = layout.key_of(&row);
        if key != old && !layout.same_key(&key, &old) {
            self.emit(layout, Op::Delete, old, Vec::new())?;
            return self.insert(layout, row);
        }
        let is_assigned = |at: usize| all || self.assigned[at];
        // A key that has one spelling says nothing, but the update needs a cell to count as one.
        let says_nothing = |at| layout.is_key_with_one_spelling(at, &key);
        let has_news = (0..row.len()).any(|at| is_assigned(at) && !says_nothing(at));
        let cells = layout.columns.iter().zip(row).enumerate();
        let cells: Vec<Cell> = cells
            .filter(|(at, _)| is_assigned(*at) && !(has_news && says_nothing(*at)))
            .map(|(_, (column, value))| (column.id, value))
            .collect();
        if cells.is_empty() { Ok(()) } else { self.emit(layout, Op::Update, key, cells) }
    }

    fn emit(&mut self, layout: &Layout, op: Op, key: Vec<Value>, cells: Vec<Cell>) -> Result<()> {
        check_lengths(layout, &cells)?;
        self.touched.iter_mut().for_each(|touched| touched.add(layout, op, &key, &cells));
        if self.paused {
            return Ok(());
        }
        let effect = Effect::new(layout.id, op, key, cells);
        self.out.add_effect(&mut self.writer, effect)?;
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

/// A column with numeric affinity turns text that looks like a number into one, and rounds a number
/// that is too long. Two keys could so become one.
fn check_key(layout: &Layout, row: &[Value]) -> Result<()> {
    for part in &layout.key {
        let (column, value) = (&layout.columns[part.position], &row[part.position]);
        let why = match value {
            _ if matches!(column.affinity, Affinity::Text | Affinity::None) => continue,
            Value::Integer(_) | Value::Real(_) if !column.declared_numeric => {
                "SQLite does not know its declared type, and makes a number of this key"
            }
            Value::Real(real) if real.abs() >= INEXACT => {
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
fn check_stable(layout: &Layout, row: &[Value]) -> Result<()> {
    let cells = layout.columns.iter().zip(row);
    for (column, value) in cells.filter(|(column, _)| column.affinity == Affinity::Numeric) {
        let advice = match value {
            Value::Real(real) if *real == i64::MIN as f64 => "pass it as a number, not as text",
            Value::Integer(i64::MIN) if layout.has_generated => {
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
