//! Turns what clients' statements do into row effects.
//!
//! Temporary triggers pass each changed row to one SQL function. They cannot tell which columns an
//! update assigned, so that comes from the statement's [`Facts`].

mod recorder;
mod triggers;

use std::path::Path;
use std::sync::Arc;

use foldhash::HashMap;
use meshrow_core::rows::{Op, TableId, Value};
use meshrow_model::Code;
use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::{Null, ValueRef};
use smallvec::SmallVec;

pub(crate) use self::recorder::{Change, Recorder, Spare};
pub use self::triggers::Triggers;
use crate::file::cache::{Cache, IS_WIDE};
use crate::rows::layout::Layout;
use crate::sql::sandbox::Facts;
use crate::sql::script::Touched;
use crate::{Caller, Error, Limits, Line, Local, Result, bound, owned};

const FUNCTION: &str = "_meshrow_capture";
const EVENTS: [(Op, &str); 3] =
    [(Op::Insert, "INSERT"), (Op::Update, "UPDATE"), (Op::Delete, "DELETE")];

#[derive(Default)]
struct State {
    layouts: HashMap<TableId, Arc<Layout>>,
    running: Option<Running>,
    spare: Spare,
}

#[derive(Clone)]
pub struct Capture(Arc<Mutex<State>>);

/// The transaction that is running.
struct Running {
    recorder: Recorder,
    rows_to_widen: Option<u64>,
    facts: Facts,
    /// For each column of the running statement's table, whether the statement assigns it.
    assigned: Vec<bool>,
    /// The arguments so far of a wide row that is being passed.
    values: Vec<Value>,
    /// The row that `REPLACE` has just removed to make room. It has only its key's values.
    replaced: Option<Vec<Value>>,
    failure: Option<Error>,
    /// A trigger has passed a row of the running statement.
    has_taken: bool,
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
        conn.create_scalar_function(crate::rows::rules::REFUSE, 1, flags, refuse)?;
        // Without this, REPLACE removes a row unseen.
        conn.pragma_update(None, "recursive_triggers", true)?;
        Ok(Self(state))
    }

    /// Takes the tables of a new schema.
    pub fn adopt(&self, layouts: &[Arc<Layout>]) {
        self.0.lock().layouts = layouts.iter().map(|layout| (layout.id, layout.clone())).collect();
    }

    /// The table must be in the schema.
    pub fn layout(&self, table: TableId) -> Arc<Layout> {
        self.0.lock().layouts[&table].clone()
    }

    /// The connection's cache is widened after `rows_to_widen` row changes.
    pub fn start(&self, limits: Limits, spool_dir: Arc<Path>, rows_to_widen: Option<u64>) {
        let state = &mut *self.0.lock();
        state.running = Some(Running {
            recorder: Recorder::new(limits, spool_dir, std::mem::take(&mut state.spare)),
            rows_to_widen,
            facts: Facts::default(),
            assigned: Vec::new(),
            values: Vec::new(),
            replaced: None,
            failure: None,
            has_taken: false,
        });
    }

    fn with<T>(&self, work: impl FnOnce(&mut Running) -> T) -> Option<T> {
        self.0.lock().running.as_mut().map(work)
    }

    /// For a change that no trigger reports.
    pub fn record(&self, change: impl FnOnce(&mut Recorder) -> Result<()>) -> Result<()> {
        self.with(|it| change(&mut it.recorder)).ok_or_else(stop)?
    }

    /// Stops the transaction as soon as it has changed more rows than this caller may.
    pub fn hold_to(&self, caller: &Caller) {
        self.with(|it| it.recorder.caller = caller.clone());
    }

    pub fn start_statement(&self, facts: &Facts) {
        self.with(|running| {
            running.facts.inserts = facts.inserts;
            running.facts.ignores = facts.ignores;
            running.facts.assigns.clone_from(&facts.assigns);
            running.assigned.clear();
            // The statement before may have failed in the middle of a row.
            running.values.clear();
            running.replaced = None;
            running.has_taken = false;
        });
    }

    /// Fails if a statement has `changed` rows that no trigger passed, and so no peer would get.
    pub fn end_statement(&self, changed: u64) -> Result<u64> {
        match changed == 0 || self.with(|it| it.has_taken) == Some(true) {
            true => Ok(changed),
            false => {
                Err(Error::client(Code::Internal, "the statement's changes were not captured"))
            }
        }
    }

    /// Leaves changes out of the effects, or takes them in again.
    pub fn pause(&self, paused: bool) {
        self.with(|it| it.recorder.is_paused = paused);
    }

    /// Does the `work` of running `line`, and tells which rows it changed.
    pub fn watching<T>(&self, line: &Line, work: impl FnOnce() -> T) -> (T, Touched) {
        let swap = |new| self.with(|it| std::mem::replace(&mut it.recorder.touched, new)).flatten();
        swap(Some(Touched::by(line)));
        (work(), swap(None).unwrap_or_default())
    }

    /// The row changes so far.
    pub fn rows(&self) -> u64 {
        self.with(|it| it.recorder.rows()).unwrap_or(0)
    }

    /// Why capture stopped the statement, if it did.
    pub fn failure(&self) -> Option<Error> {
        self.with(|it| it.failure.take())?
    }

    /// The encoded effects, how many they are, and what they replaced.
    pub fn finish(&self) -> Result<Local> {
        let State { running, spare, .. } = &mut *self.0.lock();
        running.take().map_or_else(|| Ok(Local::default()), |it| it.recorder.finish(spare))
    }
}

/// Fails the running statement. The client hears the recorder's `failure` instead.
fn stop() -> rusqlite::Error {
    rusqlite::Error::UserFunctionError("the change was not captured".into())
}

impl State {
    /// Other statements than those with `OR IGNORE` go on to SQLite's own treatment of the row.
    fn refuse(&mut self, call: &Context<'_>) -> rusqlite::Result<Null> {
        let Some(running) = self.running.as_mut().filter(|it| it.facts.ignores) else {
            return Ok(Null);
        };
        running.failure = Some(Error::client(Code::Constraint, call.get::<String>(0)?));
        Err(stop())
    }

    /// Says whether it is time to widen the cache.
    fn take(&mut self, call: &Context<'_>) -> rusqlite::Result<bool> {
        let layout = self.layouts.get(&call.get(0)?).ok_or_else(stop)?;
        let (op, _) = *EVENTS.get(usize::from(call.get::<u8>(1)?)).ok_or_else(stop)?;
        let running = self.running.as_mut().ok_or_else(stop)?;
        running.has_taken = true;
        let values = SmallVec::<[_; 32]>::from_iter((2..call.len()).map(|at| call.get_raw(at)));
        running.take(layout, op, &values).map_err(|error| {
            running.failure = Some(error);
            stop()
        })?;
        Ok(running.rows_to_widen.take_if(|rows| *rows <= running.recorder.rows()).is_some())
    }
}

impl Running {
    /// Takes some of the values that a trigger passes for one row.
    fn take(&mut self, layout: &Layout, op: Op, values: &[ValueRef<'_>]) -> Result<()> {
        if op == Op::Update && self.assigned.is_empty() {
            let assigned = layout.columns.iter().map(|c| self.facts.assigns.contains(&c.name));
            self.assigned.extend(assigned);
        }
        let change = Change::new(layout, op, &self.assigned);
        let new = if op == Op::Delete { 0 } else { layout.columns.len() };
        let all = new + if op == Op::Insert { 0 } else { layout.columns.len() };
        let first = self.values.len();
        for (at, value) in (first..).zip(values).filter(|(at, _)| *at >= new) {
            self.recorder.keep_old(change, at - new, *value);
        }
        let (joined, borrowed);
        let values = if values.len() == all {
            values
        } else {
            let is_needed = |at: usize| match at.checked_sub(new) {
                None => change.touches(at),
                Some(at) => layout.columns[at].in_key,
            };
            let kept =
                |(at, value): (_, &_)| if is_needed(at) { owned(*value) } else { Value::Null };
            self.values.extend((first..).zip(values).map(kept));
            if self.values.len() < all {
                return Ok(());
            }
            joined = std::mem::take(&mut self.values);
            borrowed = Vec::from_iter(joined.iter().map(bound));
            &borrowed
        };
        let (new, old) = values.split_at(new);
        match (op, self.replaced.take()) {
            (Op::Delete, earlier) if self.facts.inserts => {
                // With a unique index, one row may replace several.
                if let Some(earlier) = earlier {
                    self.recorder.add(change, &[], &Vec::from_iter(earlier.iter().map(bound)))?;
                }
                let key = layout.columns.iter().zip(old);
                let key =
                    key.map(|(column, it)| if column.in_key { owned(*it) } else { Value::Null });
                self.replaced = Some(key.collect());
                Ok(())
            }
            (Op::Insert, Some(old)) => {
                self.recorder.add(change, new, &Vec::from_iter(old.iter().map(bound)))
            }
            _ => self.recorder.add(change, new, old),
        }
    }
}
