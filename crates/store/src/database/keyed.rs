//! Runs clients' transactions on the [fast path by key](crate::sql::keyed).

use meshrow_core::ids::HlcTimestamp;

use super::{Database, Local, MANY_ROWS};
use crate::sql::keyed::{Calculator, Keyed, MAX_REQUEST_BYTES, Source};
use crate::{Error, Limits, Request, Result};

/// How often one request may bring a few new texts before it runs.
const MAX_LESSONS: usize = 8;

impl Database {
    /// Gives nothing, having changed nothing, if SQLite must run the request.
    pub(super) fn run_by_key(
        &mut self,
        request: &Request,
        stamp: HlcTimestamp,
        limits: &Limits,
    ) -> Result<Option<Local>> {
        self.enter_batch()?;
        if self.sandbox.triggers.are_full() {
            self.learn_ahead(request);
        }
        let Keyed { plans, unknown, bench, .. } = &mut self.keyed;
        let Some(planned) = plans.plan(request, &self.schema, MAX_REQUEST_BYTES, unknown) else {
            return Ok(None);
        };
        let calculator = Calculator { sandbox: &mut self.sandbox, conn: &self.conn };
        let (direct, tables) =
            (self.direct.clone(), (Source::Replica(&mut self.replica), calculator));
        let is_long = planned.iter().map(|it| it.plan.rows()).sum::<usize>() >= MANY_ROWS.get();
        let run = || bench.run(&planned, tables, (limits, request.caller()), &self.dir);
        let ran = if is_long { direct.in_bulk(None, run) } else { run() }?;
        drop(planned);
        ran.map(|(local, _)| self.finish_by_key(request, local, stamp, false)).transpose()
    }

    /// Takes in what the request does to the tables as they are now.
    pub(super) fn finish_by_key(
        &mut self,
        request: &Request,
        local: Local,
        stamp: HlcTimestamp,
        waits: bool,
    ) -> Result<Local> {
        request.check(&local.results)?;
        self.passing.1.admit(&local.rows, Some(request), &self.schema)?;
        request.caller().charge(local.row_count, request.paid()).map_err(Error::Client)?;
        self.run_by_key += 1;
        let (alone_since, locks) = (request.alone_since(), request.locks().to_vec());
        self.adopt_rows(Local { alone_since, locks, ..local }, stamp, waits)
    }

    /// Learns the texts of the request that was last declined, and says whether that gave a new plan.
    pub(super) fn learn_by_key(&mut self) -> bool {
        let calculator = &mut Calculator { sandbox: &mut self.sandbox, conn: &self.conn };
        let has_learnt = self.keyed.learn(&self.schema, calculator);
        self.lender.has_new_plans |= has_learnt;
        has_learnt
    }

    /// Among hundreds of tables, a first run in SQLite costs many times what learning does, since its table
    /// needs triggers.
    fn learn_ahead(&mut self, request: &Request) {
        for _ in 0..MAX_LESSONS {
            let Keyed { plans, unknown, .. } = &mut self.keyed;
            let is_known = plans.plan(request, &self.schema, MAX_REQUEST_BYTES, unknown).is_some();
            if is_known || !self.learn_by_key() {
                return;
            }
        }
    }

    /// How many of clients' transactions have run without SQLite's engine.
    pub fn count_run_by_key(&self) -> u64 {
        self.run_by_key
    }
}
