//! Keeps one query's result up to date, and notes how it changed.

use std::collections::HashMap;
use std::time::Duration;

use meshrow_api::ChangeKind;
use meshrow_core::rows::Value;
use meshrow_store::key_bytes;
use xxhash_rust::xxh3::xxh3_128;

use crate::changes::Changes;
use crate::error::{Result, Stop};
use crate::lines::{self, Lines};
use crate::plan::{Identity, Plan};
use crate::result::{Row, Rows};
use crate::view::{View, cpu_time, values};
use crate::watches::Watched;

/// For finding the few rows that a keyed query depends on.
const WATCH_BUDGET: Duration = Duration::from_millis(3);
/// Following a change gets this, or as long as a full run takes if that is more.
const LEAST_FOLLOW_BUDGET: Duration = Duration::from_millis(1);

/// Takes each change to the result: its kind, its row's id, and the row's cells.
pub type Report<'a> = &'a mut dyn FnMut(ChangeKind, u64, &[u8]) -> Result<()>;

pub struct Query {
    pub plan: Plan,
    pub rows: Rows,
    pub watched: Watched,
    /// The CPU time of the last full run.
    pub cost: Duration,
    /// Counts runs, full or for one anchor.
    run: u64,
    last_row_id: u64,
}

impl Query {
    pub fn new(plan: Plan) -> Self {
        let (rows, watched) = (Rows::default(), Watched::default());
        Self { plan, rows, watched, cost: Duration::ZERO, run: 0, last_row_id: 0 }
    }

    /// Why a change can make the whole query run again, if it can.
    pub fn reruns(&self) -> Option<&str> {
        let follows = matches!(&self.plan.identity, Identity::Keys(it) if it.detached.is_empty());
        let follows = follows || self.watched.wide.is_empty();
        (!follows || self.plan.inputs.volatile).then_some("a change makes it run again")
    }

    /// Brings the result up to the snapshot, and says whether that took a full run.
    pub fn advance(
        &mut self,
        view: &View,
        changes: Option<&Changes>,
        report: Report,
        listing: Option<&mut Lines>,
    ) -> Result<bool> {
        if let Some(changes) = changes.filter(|_| listing.is_none() || self.can_list()) {
            let touched = self.watched.tables.iter().any(|it| changes.tables.contains_key(it));
            match if touched { self.follow(view, changes, report) } else { Ok(()) } {
                Err(Stop::OverBudget) => {}
                followed => {
                    followed?;
                    if let Some(listing) = listing {
                        self.rows.each(|row| listing.row(row.id, row.cells))?;
                    }
                    return Ok(false);
                }
            }
        }
        self.rerun(view, report, listing).map(|()| true)
    }

    /// Runs the whole query, and writes its rows in its own order to `listing`.
    pub fn rerun(
        &mut self,
        view: &View,
        report: Report,
        listing: Option<&mut Lines>,
    ) -> Result<()> {
        let started = cpu_time();
        self.compare(view, None, report, listing)?;

        let tables = self.plan.inputs.tables.iter().copied().collect();
        self.watched = Watched { tables, ..Watched::default() };
        let keyed = self.plan.keyed.as_ref().ok_or(Stop::OverBudget);
        let narrowed = keyed
            .and_then(|keyed| view.within(WATCH_BUDGET, || keyed.watch(view, &mut self.watched)));
        self.cost = cpu_time() - started;
        if let Err(Stop::OverBudget) = narrowed {
            self.watched = Watched::whole(std::mem::take(&mut self.watched.tables));
            return Ok(());
        }
        narrowed
    }

    /// Runs the query for the anchors that the changes reach. [`Stop::OverBudget`] asks for a rerun.
    pub fn follow(&mut self, view: &View, changes: &Changes, report: Report) -> Result<()> {
        view.within(self.cost.max(LEAST_FOLLOW_BUDGET), || {
            let anchors = match &self.plan.identity {
                Identity::Keys(anchored) if !self.watched.wide.is_empty() => {
                    anchored.reached(view, changes)?
                }
                _ => return Err(Stop::OverBudget),
            };
            anchors.iter().try_for_each(|anchor| self.compare(view, Some(anchor), report, None))
        })
    }

    /// Whether the stored rows are in as good an order as a rerun would give.
    pub fn can_list(&self) -> bool {
        !self.plan.ordered
    }

    /// Makes the stored rows, or those of one anchor, equal to what the query gives now.
    fn compare(
        &mut self,
        view: &View,
        anchor: Option<(&Vec<u8>, &Vec<Value>)>,
        report: Report,
        mut listing: Option<&mut Lines>,
    ) -> Result<()> {
        let Self { plan, rows, run, last_row_id, .. } = self;
        *run += 1;
        let (sql, key, prefix) = match (&plan.identity, anchor) {
            (Identity::Keys(anchored), Some((spelling, key))) => {
                (&anchored.sql, &key[..], prefix(spelling))
            }
            _ => (&plan.sql, &[][..], Vec::new()),
        };
        let (mut cells, mut repeats) = (Vec::new(), HashMap::new());
        view.each(sql, plan.params.iter().chain(key), |row| {
            lines::cells(&mut cells, (0..plan.columns.len()).map(|at| row.get_ref_unwrap(at)));
            let mut identity = identity(plan, view, row)?;
            let mut old = rows.get(&identity)?;
            if old.as_ref().is_some_and(|old| old.run == *run) {
                let repeat: &mut u64 = repeats.entry(xxh3_128(&identity)).or_default();
                *repeat += 1;
                identity.extend(repeat.to_be_bytes());
                old = rows.get(&identity)?;
            }
            let id = old.as_ref().map_or(*last_row_id + 1, |old| old.id);
            *last_row_id = id.max(*last_row_id);
            match &old {
                None => report(ChangeKind::Insert, id, &cells)?,
                Some(old) if old.cells != cells => report(ChangeKind::Update, id, &cells)?,
                Some(_) => {}
            }
            if let Some(listing) = &mut listing {
                listing.row(id, &cells)?;
            }
            let new = Row { id, run: *run, cells: &cells[..] };
            rows.put(&identity, old.as_ref(), new, view.readers.dir())
        })?;
        rows.sweep(&prefix, *run, |row| report(ChangeKind::Delete, row.id, row.cells))
    }
}

/// Starts the identity of every row of one anchor, and of no other's: no key's spelling goes on
/// from a whole key with a zero.
fn prefix(spelling: &[u8]) -> Vec<u8> {
    [&[0], spelling, &[0]].concat()
}

fn identity(plan: &Plan, view: &View, row: &rusqlite::Row<'_>) -> Result<Vec<u8>> {
    let (mut identity, others): (_, Vec<usize>) = match &plan.identity {
        Identity::Cells(columns) => (Vec::new(), columns.clone()),
        Identity::Keys(anchored) => {
            let table = view.catalog.table_by_id(anchored.table).ok_or(Stop::OverBudget)?;
            let key = plan.columns.len()..plan.columns.len() + table.key.len();
            let others = (key.end..row.as_ref().column_count()).collect();
            (prefix(&key_bytes(table, &values(row, key))), others)
        }
    };
    identity.push(1);
    if !others.is_empty() {
        let mut json = Vec::new();
        lines::cells(&mut json, others.into_iter().map(|at| row.get_ref_unwrap(at)));
        identity.extend(xxh3_128(&json).to_be_bytes());
    }
    Ok(identity)
}
