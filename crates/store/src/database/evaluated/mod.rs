//! Takes in the transactions that clients' threads have [evaluated](crate::Evaluators), if they still hold.

mod changed;
mod waiting;

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{EffectReader, Op};

use self::changed::Changed;
use self::waiting::Waiting;
use super::{Database, Local, Step};
use crate::budget::cpu_time;
use crate::rows::layout::Layout;
use crate::rows::replica::Replica;
use crate::sql::keyed::footprint::{Cells, Trace, Use};
use crate::sql::keyed::{
    Calculator, Keyed, Latest, MAX_TRACED_BYTES, Source, Terrain, traced_limits,
};
use crate::{Error, Evaluation, Evaluators, Limits, Request, Result, refused};

/// Changes are noted until this many commits have had no evaluation. So a node that only takes peers' rows
/// pays nothing.
const NOTED_COMMITS: u32 = 256;
/// It is quicker to run the waiting writes again than to note longer effects.
const MAX_NOTED_BYTES: usize = 256 << 10;

static EDITIONS: AtomicU64 = AtomicU64::new(0);

/// The writer's side of evaluations.
#[derive(Default)]
pub(super) struct Lender {
    evaluators: Option<Evaluators>,
    terrain: Option<Arc<Terrain>>,
    /// The writer has plans that the terrain lacks.
    pub has_new_plans: bool,
    changed: Changed,
    /// How many of the open batch's steps that has.
    noted: usize,
    /// The last commit that had changed pages when the last batch ended.
    last_change: Option<u32>,
    /// For how many more commits it notes changes.
    wanted_for: u32,
    reader: EffectReader<'static>,
    pub waiting: Waiting,
    taken: u64,
    /// See [`Database::take_inherited_time`].
    inherited: Duration,
}

impl Lender {
    /// The tables go back to the last commit, and only so many of the batch's steps may be done again.
    pub fn abandon(&mut self, steps: usize) {
        self.waiting.clear();
        self.noted = self.noted.min(steps);
    }

    fn withdraw(&mut self) {
        if self.terrain.take().is_some() {
            self.evaluators.iter().for_each(|it| it.set(None));
            self.has_new_plans = true;
        }
    }
}

impl Drop for Lender {
    fn drop(&mut self) {
        self.withdraw();
    }
}

impl Database {
    /// Lets other threads evaluate the statements that this database has learnt to run by key.
    pub fn lend_to(&mut self, evaluators: Evaluators) {
        self.lender = Lender::default();
        (self.lender.evaluators, self.lender.has_new_plans) = (Some(evaluators), true);
    }

    /// How many evaluations have held.
    pub fn count_evaluated(&self) -> u64 {
        self.lender.taken
    }

    /// The CPU time that requests have spent on earlier ones' waiting rows since the last call.
    pub fn take_inherited_time(&mut self) -> Duration {
        std::mem::take(&mut self.lender.inherited)
    }

    /// Call it once a batch has begun.
    pub(super) fn begin_lending(&mut self) -> Result<()> {
        if self.lender.evaluators.is_none() {
            return Ok(());
        }
        let (commit, lender) = (self.next_commit(), &mut self.lender);
        lender.changed.begin(commit);
        // A commit that was no batch may have brought other pages.
        let is_current = |it: &Arc<Terrain>| Arc::ptr_eq(&it.schema, &self.schema);
        let before = std::mem::replace(&mut lender.last_change, self.direct.last_change());
        let is_untouched = before.is_some() && before == lender.last_change;
        if !is_untouched || !lender.terrain.iter().all(is_current) {
            lender.withdraw();
        }
        if std::mem::take(&mut lender.has_new_plans) && self.direct.edits_pages() {
            let terrain = Arc::new(self.survey()?);
            self.lender.evaluators.iter().for_each(|it| it.set(Some(terrain.clone())));
            self.lender.terrain = Some(terrain);
        }
        Ok(())
    }

    fn survey(&mut self) -> Result<Terrain> {
        let mut terrain = match &self.lender.terrain {
            Some(terrain) => Terrain::clone(terrain),
            None => {
                self.lender.changed.forget_earlier();
                Terrain {
                    edition: EDITIONS.fetch_add(1, Relaxed),
                    schema: self.schema.clone(),
                    plans: Default::default(),
                    tables: Default::default(),
                    pages: self.shown_pages()?,
                    dir: self.dir.clone(),
                }
            }
        };
        terrain.plans = self.keyed.plans.clone();
        terrain.tables.retain(|id, _| self.keyed.bench.rules.contains_key(id));
        for (id, rules) in &self.keyed.bench.rules {
            if let Entry::Vacant(place) = terrain.tables.entry(*id)
                && let Some(table) = self.direct.load(&self.conn, &rules.layout.name)
            {
                place.insert(Arc::new(table));
            }
        }
        Ok(terrain)
    }

    /// Call it once the batch's commit has its number, with all its steps.
    pub(super) fn end_lending(&mut self, steps: &[Step]) {
        if self.lender.evaluators.is_some() {
            self.lender.note(steps, &self.replica);
            self.lender.noted = 0;
            self.lender.last_change = self.direct.last_change();
            self.lender.wanted_for = self.lender.wanted_for.saturating_sub(1);
        }
    }

    /// Does what [`run_request`](Self::run_request) does, and spares the work that an evaluation has done.
    ///
    /// If its rows `may_wait`, the tables may get them with later ones, and only then do they take room on the disk.
    pub fn run_evaluated(
        &mut self,
        (request, evaluation): (&Request, Option<Evaluation>),
        stamp: HlcTimestamp,
        limits: &Limits,
        may_wait: bool,
    ) -> Result<Local> {
        self.assert_is_open();
        if evaluation.is_none() && !self.has_waiting() {
            return self.run_request(request, stamp, limits);
        }
        self.lender.wanted_for = NOTED_COMMITS;
        self.lender.note(&self.batch, &self.replica);
        let waits = may_wait && request.alone_since().is_none();
        let earlier = match evaluation.map(|it| self.validate(request, it)).transpose()? {
            Some((Some(local), trace)) => {
                self.lender.taken += 1;
                return self.take(request, (local, &trace), stamp, waits);
            }
            Some((None, trace)) => trace,
            None => Trace::default(),
        };
        match waits.then(|| self.run_over_waiting(request, limits, &earlier)).transpose()?.flatten()
        {
            Some((local, trace)) => self.take(request, (local, &trace), stamp, true),
            None => {
                self.merge_inherited()?;
                self.run_request(request, stamp, limits)
            }
        }
    }

    /// Gives the outcome if a run now would have the same. Otherwise the trace keeps only what it saw of the
    /// rows that have not changed.
    fn validate(
        &mut self,
        request: &Request,
        Evaluation { mut local, edition, commit, mut trace }: Evaluation,
    ) -> Result<(Option<Local>, Trace)> {
        let Lender { changed, terrain, waiting, .. } = &self.lender;
        let is_current =
            |it: &Arc<Terrain>| it.edition == edition && Arc::ptr_eq(&it.schema, &self.schema);
        // Its caller's rights were judged with its statements.
        let may_hold = terrain.as_ref().is_some_and(is_current)
            && !request.caller().is_removed()
            && !refused::is_any();
        let Some(since) = changed.since(commit).filter(|_| may_hold) else {
            return Ok((None, Trace::default()));
        };
        let has_changed = |hash, cells| changed.has(hash, cells, since);
        let uses = &mut trace.uses;
        if uses.iter().any(|it| matches!(*it, Use::Read(hash, cells) if has_changed(hash, cells))) {
            uses.retain(|it| matches!(*it, Use::Saw(hash, _) if !has_changed(hash, Cells::ALL)));
            return Ok((None, trace));
        }
        // Most hot rows are overwritten unread. Only the history needs what they now have.
        let stale = uses.iter().filter_map(|it| match *it {
            Use::Kept(hash, cells) => Some(changed.has(hash, cells, since).then_some(hash)),
            _ => None,
        });
        if let Some(before) = local.before.as_ref().filter(|_| stale.clone().any(|it| it.is_some()))
        {
            let before = waiting.rows.refresh(before, stale, (&mut self.replica, &self.conn))?;
            let Some(before) = before else { return Ok((None, Trace::default())) };
            local.before = Some(before);
        }
        Ok((Some(local), trace))
    }

    /// Runs a short request by key without merging the rows that wait. It changes nothing.
    fn run_over_waiting(
        &mut self,
        request: &Request,
        limits: &Limits,
        earlier: &Trace,
    ) -> Result<Option<(Local, Trace)>> {
        let Keyed { plans, unknown, bench, .. } = &mut self.keyed;
        let Some(planned) = plans.plan(request, &self.schema, MAX_TRACED_BYTES, unknown) else {
            return Ok(None);
        };
        let mut trace = Trace {
            uses: Vec::with_capacity(4 * planned.len()),
            left: Vec::with_capacity(128 * planned.len()),
            seen: Vec::new(),
        };
        let (replica, unmerged) = (&mut self.replica, &self.lender.waiting.rows);
        let source = Source::Latest(Latest { replica, unmerged, earlier, trace: &mut trace });
        let calculator = Calculator { sandbox: &mut self.sandbox, conn: &self.conn };
        let terms = (&traced_limits(limits), request.caller());
        let ran = bench.run(&planned, (source, calculator), terms, &self.dir)?;
        Ok(ran.map(|(local, _)| (local, trace)))
    }

    fn take(
        &mut self,
        request: &Request,
        (local, trace): (Local, &Trace),
        stamp: HlcTimestamp,
        waits: bool,
    ) -> Result<Local> {
        if !waits {
            self.merge_inherited()?;
        }
        let local = self.finish_by_key(request, local, stamp, waits)?;
        let lender = &mut self.lender;
        trace.uses.iter().for_each(|it| lender.changed.note(*it));
        lender.noted = self.batch.len();
        if waits {
            lender.waiting.add((stamp, local.rows.clone()), trace);
            if lender.waiting.is_full() {
                self.merge_waiting()?;
            }
        }
        Ok(local)
    }

    /// Whether the tables have yet to get some transactions. Any other work on them must wait for that.
    pub fn has_waiting(&self) -> bool {
        !self.lender.waiting.txns.is_empty()
    }

    /// Merges those for a request that must follow them.
    fn merge_inherited(&mut self) -> Result<()> {
        if self.has_waiting() {
            let began = cpu_time();
            self.merge_waiting()?;
            self.lender.inherited += cpu_time().saturating_sub(began);
        }
        Ok(())
    }

    /// Gives the tables those now. It is too late to refuse any, so every error is the storage's.
    pub fn merge_waiting(&mut self) -> Result<()> {
        if !self.has_waiting() {
            return Ok(());
        }
        let mut waiting = std::mem::take(&mut self.lender.waiting);
        self.widen_cache(waiting.bytes)?;
        let txns = Vec::from_iter(waiting.txns.iter().map(|(stamp, rows)| (*stamp, rows)));
        self.merge(&txns).map_err(Error::blame_storage)?;
        waiting.clear();
        self.lender.waiting = waiting;
        Ok(())
    }
}

impl Lender {
    /// Notes the steps of the open batch that it has yet to.
    fn note(&mut self, steps: &[Step], replica: &Replica) {
        for step in &steps[std::mem::replace(&mut self.noted, steps.len())..] {
            match step {
                Step::Sql(..) | Step::Tidy(_, false) => {}
                Step::Rows(_, rows) => {
                    let is_worth_it = self.wanted_for > 0 && rows.len() <= MAX_NOTED_BYTES;
                    if !is_worth_it || self.note_effects(rows, replica).is_none() {
                        self.changed.forget_all();
                    }
                }
                Step::Schema(_) | Step::Settled(_) | Step::Tidy(_, true) | Step::Unrepeatable => {
                    self.withdraw()
                }
            }
        }
    }

    fn note_effects(&mut self, rows: &[u8], replica: &Replica) -> Option<()> {
        let mut effects = std::mem::take(&mut self.reader).reused(rows);
        while let Some(effect) = effects.read().ok()? {
            // An update may spell its key otherwise.
            let respells = |layout: &Layout| {
                layout.key_columns().any(|key| effect.columns().any(|id| id == key.id))
            };
            let is_respelt =
                effect.op == Op::Update && replica.layout(effect.table).is_some_and(respells);
            let op = if is_respelt { Op::Insert } else { effect.op };
            let (key, cells) =
                (effect.key.iter().map(|it| it.as_ref()), Cells::of(effect.columns()));
            Use::of_change((effect.table, op), key, cells, |it| self.changed.note(it));
        }
        self.reader = effects.reused(&[]);
        Some(())
    }
}
