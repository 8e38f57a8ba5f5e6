//! Runs clients' transactions on the [fast path by key](crate::sql::keyed).

use meshrow_core::ids::HlcTimestamp;

use super::{Database, Local, MANY_ROWS};
use crate::sql::keyed::{Calculator, Source};
use crate::{Error, Limits, Request, Result};

impl Database {
    /// Gives nothing, having changed nothing, if SQLite must run the request.
    pub(super) fn run_by_key(
        &mut self,
        request: &Request,
        stamp: HlcTimestamp,
        limits: &Limits,
    ) -> Result<Option<Local>> {
        self.assert_in_batch();
        let Some(planned) = self.keyed.plan(request, &self.schema) else {
            return Ok(None);
        };
        let calculator = Calculator { sandbox: &mut self.sandbox, conn: &self.conn };
        let (direct, tables) =
            (self.direct.clone(), (Source::Replica(&mut self.replica), calculator));
        let is_long = planned.iter().map(|it| it.plan.rows()).sum::<usize>() >= MANY_ROWS.get();
        let run = || self.keyed.run(&planned, tables, (limits, request.caller()), &self.dir);
        let ran = if is_long { direct.in_bulk(None, run) } else { run() }?;
        let Some((local, _)) = ran else { return Ok(None) };
        request.check(&local.results)?;
        request.caller().charge(local.row_count, request.paid()).map_err(Error::Client)?;
        self.run_by_key += 1;
        let (alone_since, locks) = (request.alone_since(), request.locks().to_vec());
        self.adopt_local(Local { alone_since, locks, ..local }, stamp).map(Some)
    }

    /// SQLite has run the request that was last declined.
    pub(super) fn learn_by_key(&mut self) {
        self.keyed
            .learn(&self.schema, &mut Calculator { sandbox: &mut self.sandbox, conn: &self.conn });
    }

    /// How many of clients' transactions have run without SQLite's engine.
    pub fn count_run_by_key(&self) -> u64 {
        self.run_by_key
    }
}
