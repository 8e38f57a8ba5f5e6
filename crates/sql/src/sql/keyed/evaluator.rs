//! Works out a transaction on its client's thread, from the pages of the last commit that shows.
//!
//! The writer takes the outcome only if nothing that it read has changed
//! since. So the results are those of a run at the writer's turn.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::HashMap;
use meshrow_core::rows::TableId;
use meshrow_model::Value;
use meshrow_pages::{Editor, Table};
use meshrow_values::clock;
use parking_lot::Mutex;
use rusqlite::Connection;

use super::footprint::Trace;
use super::source::{Shown, Source};
use super::{Calculator, Plans, Rules, Workbench};
use crate::sql::sandbox::Sandbox;
use crate::{Limits, Local, Request, Schema, ShownPages, file};

/// The thread serves other clients too, so it takes no longer request, and no more row changes.
pub const MAX_TRACED_BYTES: usize = 64 << 10;
const MAX_ROWS: u64 = 256;

pub fn traced_limits(limits: &Limits) -> Limits {
    Limits { rows: MAX_ROWS.min(limits.rows), ..*limits }
}

/// What a transaction would do, had it run just after one commit.
#[derive(Debug)]
pub struct Evaluation {
    pub local: Local,
    /// See [`Terrain::edition`].
    pub edition: u64,
    pub commit: u32,
    pub trace: Trace,
}

impl Evaluation {
    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        let rows = self.local.results.iter().flat_map(|it| it.rows.iter().flatten().flatten());
        let returned: usize = rows.map(Value::size).sum();
        let before = self.local.before.as_ref().map_or(0, |it| it.len());
        let Trace { uses, left, seen } = &self.trace;
        self.local.rows.len() + before + returned + size_of_val(&uses[..]) + left.len() + seen.len()
    }
}

/// All that the writer has lent to evaluations.
#[derive(Clone)]
pub struct Terrain {
    /// Unique in the process. It lasts until the schema changes, or a table may have moved.
    pub edition: u64,
    pub schema: Arc<Schema>,
    pub plans: Plans,
    pub tables: HashMap<TableId, Arc<Table>>,
    pub pages: ShownPages,
    pub dir: Arc<Path>,
}

/// Lets any thread evaluate statements for the database that [lends](crate::Database::lend_to) to it.
/// Clones share that.
#[derive(Clone, Default)]
pub struct Evaluators(Arc<Lent>);

#[derive(Default)]
struct Lent {
    terrain: Mutex<Option<Arc<Terrain>>>,
    /// The address of that, so that a thread need not take the lock to find its own copy current.
    address: AtomicU64,
}

fn address_of(terrain: &Arc<Terrain>) -> u64 {
    Arc::as_ptr(terrain).addr() as u64
}

thread_local! {
    static EVALUATOR: RefCell<Option<Evaluator>> = const { RefCell::new(None) };
}

struct Evaluator {
    terrain: Arc<Terrain>,
    dir: Arc<Path>,
    pages: ShownPages,
    editor: Editor,
    bench: Workbench,
    // It holds statements, so it is dropped before their connection.
    sandbox: Sandbox,
    conn: Connection,
}

impl Evaluators {
    pub fn set(&self, terrain: Option<Arc<Terrain>>) {
        let mut lent = self.0.terrain.lock();
        self.0.address.store(terrain.as_ref().map_or(0, address_of), Relaxed);
        *lent = terrain;
    }

    /// Gives nothing if the writer must run the request, as it must to find any error in it.
    pub fn evaluate(&self, request: &Request, limits: &Limits) -> Option<Evaluation> {
        EVALUATOR.with_borrow_mut(|own| {
            let address = self.0.address.load(Relaxed);
            if own.as_ref().is_none_or(|it| address_of(&it.terrain) != address) {
                let terrain = self.0.terrain.lock().clone()?;
                *own = match own.take().filter(|it| it.terrain.edition == terrain.edition) {
                    Some(evaluator) => Some(Evaluator { terrain, ..evaluator }),
                    None => Evaluator::new(terrain),
                };
            }
            own.as_mut()?.evaluate(request, limits)
        })
    }
}

impl Evaluator {
    fn new(terrain: Arc<Terrain>) -> Option<Self> {
        let mut conn = file::open_in_memory().ok()?;
        let (sandbox, pages) = (Sandbox::install(&mut conn, true).ok()?, terrain.pages.clone());
        let (dir, (editor, bench)) = (Arc::from(&*terrain.dir), Default::default());
        Some(Self { terrain, dir, pages, editor, bench, sandbox, conn })
    }

    fn evaluate(&mut self, request: &Request, limits: &Limits) -> Option<Evaluation> {
        let Terrain { edition, schema, plans, tables, .. } = &*self.terrain;
        let planned = plans.plan(request, schema, MAX_TRACED_BYTES, &mut Vec::new())?;
        // A lease must still be held at the writer's turn.
        planned.iter().all(|it| it.plan.table.leasing.is_none()).then_some(())?;
        for id in planned.iter().map(|it| it.plan.table.id) {
            if let Entry::Vacant(place) = self.bench.rules.entry(id) {
                let catalog = schema.catalog();
                place.insert(Rules::of(catalog, catalog.table_by_id(id)?)?);
            }
        }
        let (pages, editor) = (self.pages.latest()?, &mut self.editor);
        let (commit, readings) = (pages.number(), clock::readings());
        let mut trace = Trace {
            uses: Vec::with_capacity(8 * planned.len()),
            left: Vec::with_capacity(64 * planned.len()),
            seen: Vec::with_capacity(192 * planned.len()),
        };
        let source = Source::Shown(Shown { tables, pages, editor, trace: &mut trace });
        let calculator = Calculator { sandbox: &mut self.sandbox, conn: &self.conn };
        let limits = traced_limits(limits);
        let ran =
            self.bench.run(&planned, (source, calculator), (&limits, request.caller()), &self.dir);
        self.editor.shrink();
        let (local, _) = ran.ok()??;
        // A script's time is fixed. Any other must not be earlier than that of a write which goes before it.
        let is_timeless = matches!(request, Request::Script(_)) || clock::readings() == readings;
        is_timeless.then_some(Evaluation { local, edition: *edition, commit, trace })
    }
}
