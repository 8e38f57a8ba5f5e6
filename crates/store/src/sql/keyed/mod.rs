//! Runs small transactions whose statements name their rows by key, without SQLite's engine.
//!
//! It only reads rows, and works out the effects. Those are then applied as a peer's are. So at the
//! least doubt, and at every error, it can decline with nothing to take back, and SQLite runs the
//! transaction. A statement comes here only if SQLite can compile its text, literals aside.

mod changed;
mod formula;
mod lift;
mod parse;
mod rules;
mod run;
mod source;
mod trial;

use std::borrow::Cow;
use std::sync::Arc;

use bumpalo::Bump;
use foldhash::HashMap;
use meshrow_core::rows::TableId;
use meshrow_model::Statement;

pub(crate) use self::formula::Calculator;
use self::lift::lift;
use self::parse::Plan;
pub(crate) use self::rules::{Rules, literal, stored};
pub(crate) use self::source::Source;
pub use self::trial::ChangedKeys;
pub(crate) use self::trial::{Ground, Trials};
use crate::sql::capture::Spare;
use crate::{Line, Request, Schema, Seen, Step};

/// A larger transaction needs SQLite's limits on time and memory.
const MAX_STATEMENTS: usize = 4096;
const MAX_REQUEST_BYTES: usize = 2 << 20;
const MAX_SQL_BYTES: usize = 64 << 10;
/// Past this many bytes of SQL, or this many tables, all is forgotten.
const MAX_KNOWN_BYTES: usize = 128 << 10;
const MAX_TABLES: usize = 64;
/// The new texts that one request may bring.
const MAX_LEARNT: usize = 8;

/// What is known of clients' statements under one schema.
#[derive(Default)]
pub(crate) struct Keyed {
    /// A text without a plan needs SQLite.
    plans: HashMap<String, Option<Arc<Plan>>>,
    known_bytes: usize,
    tables: HashMap<TableId, Rules>,
    /// The new texts of the last request.
    unknown: Vec<String>,
    /// Memory that serves one transaction after another.
    arena: Bump,
    spare: Spare,
}

/// A statement with its plan.
pub(crate) struct Planned<'a> {
    pub plan: Arc<Plan>,
    statement: Cow<'a, Statement>,
    line: Option<&'a Line>,
    /// What it must give, if it is a script's step.
    seen: Option<Seen>,
}

impl Keyed {
    /// Gives nothing unless each statement has a plan.
    pub fn plan<'a>(&mut self, request: &'a Request, schema: &Schema) -> Option<Vec<Planned<'a>>> {
        self.unknown.clear();
        let count = match request {
            Request::Statements(statements) => statements.given().len(),
            Request::Script(it) if !it.undone.is_empty() => return None,
            Request::Script(it) => it.steps.len() + it.new.len(),
        };
        let (mut planned, mut room) =
            (Vec::with_capacity(count.min(MAX_STATEMENTS)), MAX_REQUEST_BYTES);
        for at in 0..Some(count).filter(|count| *count <= MAX_STATEMENTS)? {
            let (mut statement, line, seen) = match request {
                Request::Statements(it) => (it.fit(at, schema).ok()?, None, None),
                Request::Script(script) => {
                    let (line, seen) = match script.steps.get(at) {
                        Some(Step::Line(line, seen)) => (&**line, Some(*seen)),
                        Some(_) => return None,
                        None => (&*script.new[at - script.steps.len()], None),
                    };
                    (line.input.is_none() && !line.memo.is_kept()).then_some(())?;
                    let fitted =
                        schema.fit(&line.statement, line.made_for.as_deref(), &line.caller);
                    (fitted.ok()?, Some(line), seen)
                }
            };
            if statement.params.is_empty() {
                statement = Cow::Owned(lift(&statement.sql)?);
            }
            (statement.sql.len() <= MAX_SQL_BYTES).then_some(())?;
            room = room.checked_sub(statement.size())?;
            match self.plans.get(&statement.sql) {
                Some(plan) => planned.push(Planned { plan: plan.clone()?, statement, line, seen }),
                None if self.unknown.last() == Some(&statement.sql) => {}
                None if self.unknown.len() == MAX_LEARNT => return None,
                None => self.unknown.push(statement.sql.clone()),
            }
        }
        self.unknown.is_empty().then_some(planned)
    }

    /// SQLite has run the request that was last [planned](Self::plan).
    pub fn learn(&mut self, schema: &Schema, calculator: &mut Calculator) {
        for sql in std::mem::take(&mut self.unknown) {
            if self.known_bytes > MAX_KNOWN_BYTES || self.tables.len() > MAX_TABLES {
                *self = Self::default();
            }
            self.plans.entry(sql).or_insert_with_key(|sql| {
                self.known_bytes += sql.len();
                parse::plan(schema.catalog(), &mut self.tables, calculator, sql).map(Arc::new)
            });
        }
    }
}
