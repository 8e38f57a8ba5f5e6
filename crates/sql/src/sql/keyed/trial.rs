//! Tries an open transaction's next statement by key, on a reader's connection and with no workspace.

use std::path::Path;
use std::sync::Arc;

use foldhash::HashSet;
use meshrow_model::StatementResult;

use super::source::{Queries, Reader, Source};
use super::{Calculator, Keyed, MAX_REQUEST_BYTES};
use crate::{Limits, Line, Request, Schema, Script, Seen, Step};

/// A trial runs on a thread that others need. So it takes only this many steps, of this size in all.
const MAX_STEPS: usize = 32;
const MAX_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Trials {
    /// The one that the plans are for.
    schema: Arc<Schema>,
    keyed: Keyed,
    queries: Queries,
}

/// The keys that a transaction has changed. A statement that meets none of them needs no earlier step.
#[derive(Default)]
pub struct ChangedKeys {
    hashes: HashSet<u64>,
    is_unknown: bool,
}

impl ChangedKeys {
    /// From now on each trial takes all the steps. Call it when a statement has changed rows in another way.
    pub fn forget(&mut self) {
        *self = Self { is_unknown: true, ..Self::default() };
    }
}

/// A connection that stays at one commit.
pub(crate) struct Ground<'a> {
    pub calculator: Calculator<'a>,
    pub schema: &'a Arc<Schema>,
    pub limits: &'a Limits,
    pub dir: Arc<Path>,
}

impl Trials {
    /// What `line` gives after `steps`.
    pub fn run(
        &mut self,
        mut ground: Ground,
        (steps, keys): (&Arc<Vec<Step>>, &mut ChangedKeys),
        line: &Arc<Line>,
    ) -> Option<(StatementResult, Seen)> {
        if self.schema != *ground.schema {
            *self = Self { schema: ground.schema.clone(), ..Self::default() };
        }
        let (room, mut changed) = (MAX_BYTES.checked_sub(line.statement.size())?, Vec::new());
        let mut run = |steps, outdated| {
            let script = Script { steps, new: vec![line.clone()], ..Script::default() };
            let reader = Reader { queries: &mut self.queries, outdated, changed: &mut changed };
            ground.run(&mut self.keyed, &Request::Script(script), reader)
        };
        let may_be_apart = !steps.is_empty() && !keys.is_unknown;
        let apart = may_be_apart.then(|| run(Arc::default(), Some(&keys.hashes))).flatten();
        let outcome = apart.or_else(|| {
            let size = || steps.iter().map(Step::size).sum::<usize>();
            (steps.len() <= MAX_STEPS && size() <= room).then(|| run(steps.clone(), None))?
        })?;
        keys.hashes.extend(changed);
        Some(outcome)
    }
}

impl Ground<'_> {
    fn run(
        &mut self,
        keyed: &mut Keyed,
        request: &Request,
        reader: Reader,
    ) -> Option<(StatementResult, Seen)> {
        let Self { calculator, schema, limits, dir } = self;
        if keyed.plans.plan(request, schema, MAX_REQUEST_BYTES, &mut keyed.unknown).is_none() {
            keyed.learn(schema, calculator).then_some(())?;
        }
        let planned = keyed.plans.plan(request, schema, MAX_REQUEST_BYTES, &mut keyed.unknown)?;
        let calculator = Calculator { sandbox: calculator.sandbox, conn: calculator.conn };
        let tables = (Source::Reader(reader), calculator);
        let (mut local, touched) =
            keyed.bench.run(&planned, tables, (limits, request.caller()), dir).ok()??;
        let result = local.results.pop()?;
        let seen = Seen::of(&result).with(touched?);
        Some((result, seen))
    }
}
