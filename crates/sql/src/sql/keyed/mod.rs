//! Runs small transactions whose statements name their rows by key, without SQLite's engine.
//!
//! It only reads rows, and works out the effects. Those are then applied as a peer's are. So at the
//! least doubt, and at every error, it can decline with nothing to take back, and SQLite runs the
//! transaction. A statement comes here only if SQLite can compile its text, literals aside.

mod changed;
mod evaluator;
pub mod footprint;
mod formula;
mod lift;
pub mod named;
mod parse;
mod rules;
mod run;
mod source;
mod trial;
mod unmerged;

use std::borrow::Cow;
use std::sync::Arc;

use bumpalo::Bump;
use foldhash::HashMap;
use meshrow_core::rows::TableId;
use meshrow_model::{Params, Statement, Value};

pub use self::evaluator::{Evaluation, Evaluators};
pub use self::evaluator::{MAX_TRACED_BYTES, Terrain, traced_limits};
pub use self::formula::Calculator;
use self::lift::lift;
use self::parse::Plan;
pub use self::rules::{Rules, literal, stored};
pub use self::source::{Latest, Source};
pub use self::trial::ChangedKeys;
pub(crate) use self::trial::{Ground, Trials};
pub use self::unmerged::Unmerged;
use crate::file::mapped::prefetch;
use crate::sql::capture::Spare;
use crate::{Line, Request, Schema, Seen, Step};

/// A larger transaction needs SQLite's limits on time and memory.
const MAX_STATEMENTS: usize = 4096;
pub const MAX_REQUEST_BYTES: usize = 2 << 20;
const MAX_SQL_BYTES: usize = 64 << 10;
/// All is forgotten past this many bytes of SQL, and this many more for each of the schema's tables.
const MAX_KNOWN_BYTES: (usize, usize) = (128 << 10, 512);
/// Or once this many tables have a [copy](Rules::has_copy).
const MAX_COPIES: usize = 64;
/// The new texts that one request may bring.
const MAX_LEARNT: usize = 8;
/// So many statements are fetched ahead, and as many values of each, and so many bytes of a text.
const FETCHED: (usize, usize) = (16, 320);

/// What is known of clients' statements under one schema.
#[derive(Default)]
pub struct Keyed {
    pub plans: Plans,
    known_bytes: usize,
    /// The new texts of the last request.
    pub unknown: Vec<String>,
    pub bench: Workbench,
}

/// By their texts. One without a plan needs SQLite.
#[derive(Clone, Default)]
pub struct Plans(HashMap<Arc<str>, Option<Arc<Plan>>>);

/// What one thread needs to run plans.
#[derive(Default)]
pub struct Workbench {
    pub rules: HashMap<TableId, Rules>,
    /// Memory that serves one transaction after another.
    arena: Bump,
    spare: Spare,
}

/// A statement with its plan.
pub struct Planned<'a> {
    pub plan: &'a Plan,
    statement: Cow<'a, Statement>,
    line: Option<&'a Line>,
    /// What it must give, if it is a script's step.
    seen: Option<Seen>,
}

impl Plans {
    /// Gives nothing unless each statement has a plan, and they take no more than this `room`. It lists the
    /// texts that are new in `unknown`.
    pub fn plan<'a>(
        &'a self,
        request: &'a Request,
        schema: &Schema,
        mut room: usize,
        unknown: &mut Vec<String>,
    ) -> Option<Vec<Planned<'a>>> {
        unknown.clear();
        let count = match request {
            Request::Statements(statements) => statements.given().len(),
            Request::Script(it) if !it.undone.is_empty() => return None,
            Request::Script(it) => it.steps.len() + it.new.len(),
        };
        if let Request::Statements(statements) = request {
            fetch(statements.given());
        }
        let mut planned = Vec::with_capacity(count.min(MAX_STATEMENTS));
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
            match self.0.get(&*statement.sql) {
                Some(plan) => planned.push(Planned { plan: plan.as_ref()?, statement, line, seen }),
                None if unknown.last() == Some(&statement.sql) => {}
                None if unknown.len() == MAX_LEARNT => return None,
                None => unknown.push(statement.sql.clone()),
            }
        }
        unknown.is_empty().then_some(planned)
    }
}

/// Another core has made the statements. Asked for together, their parts come from there side by side.
fn fetch(statements: &[Statement]) {
    let first = &statements[..statements.len().min(FETCHED.0)];
    let head = |bytes: &[u8]| prefetch(&bytes[..bytes.len().min(FETCHED.1)]);
    let values = |statement| match statement {
        &Statement { params: Params::Positional(ref values), .. } => {
            &values[..values.len().min(FETCHED.0)]
        }
        _ => &[],
    };
    for statement in first {
        head(statement.sql.as_bytes());
        prefetch(values(statement));
    }
    for value in first.iter().flat_map(values) {
        if let Value::Text(text) = value {
            head(text.as_bytes());
        }
    }
}

impl Keyed {
    /// SQLite has run the request that was last [planned](Plans::plan). Says whether that gave a new plan.
    pub fn learn(&mut self, schema: &Schema, calculator: &mut Calculator) -> bool {
        let mut has_learnt = false;
        let room = MAX_KNOWN_BYTES.0 + MAX_KNOWN_BYTES.1 * schema.catalog().tables.len();
        for sql in std::mem::take(&mut self.unknown) {
            let copies = self.bench.rules.values().filter(|it| it.has_copy()).count();
            if self.known_bytes > room || copies > MAX_COPIES {
                *self = Self::default();
            }
            self.plans.0.entry(sql.into()).or_insert_with_key(|sql| {
                self.known_bytes += sql.len();
                let plan = parse::plan(schema.catalog(), &mut self.bench.rules, calculator, sql);
                has_learnt |= plan.is_some();
                plan.map(Arc::new)
            });
        }
        has_learnt
    }
}
