//! Runs small transactions whose statements name their rows by key, without SQLite's engine.
//!
//! It only reads rows, and works out the effects. Those are then applied as a peer's are. So at the
//! least doubt, and at every error, it can decline with nothing to take back, and SQLite runs the
//! transaction. A statement comes here only once SQLite has run its text, literals aside.

mod changed;
mod lift;
mod parse;
mod rules;
mod run;

use std::borrow::Cow;
use std::sync::Arc;

use bumpalo::Bump;
use foldhash::HashMap;
use meshrow_core::rows::TableId;
use meshrow_model::Statement;

use self::lift::lift;
use self::parse::Plan;
pub(crate) use self::rules::{Rules, literal, stored};
use crate::sql::capture::Spare;
use crate::{Request, Schema};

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
pub(crate) type Planned<'a> = (Arc<Plan>, Cow<'a, Statement>);

impl Keyed {
    /// Gives nothing unless each statement has a plan.
    pub fn plan<'a>(&mut self, request: &'a Request, schema: &Schema) -> Option<Vec<Planned<'a>>> {
        self.unknown.clear();
        let count = match request {
            Request::Statements(statements) => statements.given().len(),
            Request::Script(it) if it.steps.is_empty() => it.new.len(),
            Request::Script(_) => return None,
        };
        let (mut planned, mut room) =
            (Vec::with_capacity(count.min(MAX_STATEMENTS)), MAX_REQUEST_BYTES);
        for at in 0..Some(count).filter(|count| *count <= MAX_STATEMENTS)? {
            let mut statement = match request {
                Request::Statements(statements) => statements.fit(at, schema).ok()?,
                Request::Script(script) => {
                    let line = Some(&script.new[at]).filter(|line| line.input.is_none())?;
                    schema.fit(&line.statement, line.made_for.as_deref(), &line.caller).ok()?
                }
            };
            if statement.params.is_empty() {
                statement = Cow::Owned(lift(&statement.sql)?);
            }
            (statement.sql.len() <= MAX_SQL_BYTES).then_some(())?;
            room = room.checked_sub(statement.size())?;
            match self.plans.get(&statement.sql) {
                Some(plan) => planned.push((plan.clone()?, statement)),
                None if self.unknown.last() == Some(&statement.sql) => {}
                None if self.unknown.len() == MAX_LEARNT => return None,
                None => self.unknown.push(statement.sql.clone()),
            }
        }
        self.unknown.is_empty().then_some(planned)
    }

    /// SQLite has run the request that was last [planned](Self::plan).
    pub fn learn(&mut self, schema: &Schema) {
        for sql in std::mem::take(&mut self.unknown) {
            if self.known_bytes > MAX_KNOWN_BYTES || self.tables.len() > MAX_TABLES {
                *self = Self::default();
            }
            self.plans.entry(sql).or_insert_with_key(|sql| {
                self.known_bytes += sql.len();
                parse::plan(schema.catalog(), &mut self.tables, sql).map(Arc::new)
            });
        }
    }
}
