//! What stands in for row locks, since an open transaction holds none.
//!
//! In PostgreSQL, clients that lock one row take turns, and so each can trust whatever it reads
//! afterwards, such as the number of that row's children. Here those reads are checked at the commit.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshrow_api::StatementResult;
use meshrow_core::ids::Micros;
use meshrow_store::{Line, Step};

use super::Session;
use crate::error::{Result, state};
use crate::prepared::Prepared;
use crate::sql::Command;

/// When the commit checks that a read still gives its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Check {
    Always,
    /// Only if another transaction has written, or may have locked, a row that this one locked by writing it. Most
    /// updates are not meant as locks, and PostgreSQL's clients do not expect them to fail.
    IfContended,
}

#[derive(Default)]
pub(super) struct Locks {
    /// The transaction has made a locking read.
    pub is_explicit: bool,
    /// The tables of those reads.
    pub tables: BTreeSet<String>,
    /// When it first wrote a row that may have existed.
    since: Option<Micros>,
    /// The reads that are checked if it is contended, each with the number of steps before it.
    guarded: Vec<(usize, Step)>,
}

impl Locks {
    /// `before` is the node's committed time from before the write ran.
    pub fn on_write(&mut self, write: &Prepared, before: Micros) {
        if write.computes || write.command == Command::Write("DELETE") {
            self.since.get_or_insert(before);
        }
    }

    pub fn on_locking_read(&mut self, read: &Prepared) {
        self.is_explicit = true;
        self.tables.extend(read.reads.iter().cloned());
    }

    /// The check for a read that is made now.
    pub fn check(&self) -> Option<Check> {
        self.is_explicit.then_some(Check::Always).or(self.since.map(|_| Check::IfContended))
    }

    pub fn guard(&mut self, steps_before: usize, read: Step) {
        self.guarded.push((steps_before, read));
    }

    pub fn guarded(&self) -> usize {
        self.guarded.len()
    }

    pub fn forget_from(&mut self, first: usize) -> impl Iterator<Item = Step> {
        self.guarded.drain(first..).map(|(_, read)| read)
    }

    /// For [`Script::alone_since`](meshrow_store::Script::alone_since).
    pub fn alone_since(&self) -> Option<Micros> {
        self.since.filter(|_| !self.guarded.is_empty())
    }

    /// `steps` with the guarded reads in their places, which need no guard from then on.
    fn take_all(&mut self, steps: &[Step]) -> Arc<Vec<Step>> {
        let (mut all, mut taken) = (Vec::new(), 0);
        for (before, read) in std::mem::take(&mut self.guarded) {
            all.extend(steps[taken..before].iter().cloned().chain([read]));
            taken = before;
        }
        all.extend_from_slice(&steps[taken..]);
        Arc::new(all)
    }
}

impl Session {
    /// Commits without the guarded reads, and again with them if the transaction was contended.
    pub(super) async fn save_checked(
        &mut self,
        last: Vec<Arc<Line>>,
    ) -> Result<Vec<StatementResult>> {
        let Some(open) = self.transaction.as_deref().filter(|it| it.locks.guarded() > 0) else {
            return self.save(last).await;
        };
        let steps = open.steps.clone();
        // A schema change cannot be tried twice.
        if open.ddl.is_empty() {
            match Box::pin(self.save(last.clone())).await {
                Err(error) if error.state == state::SERIALIZATION => {}
                outcome => return outcome,
            }
        }
        let open = self.begin();
        (open.steps, open.rehearsal) = (open.locks.take_all(&steps), None);
        Box::pin(self.save(last)).await
    }
}
