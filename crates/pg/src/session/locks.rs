//! Emulates row locks, since an open transaction holds none.
//!
//! In PostgreSQL, clients that lock the same row take turns. So each can rely on whatever it reads
//! afterwards, such as the number of that row's children. Here those reads are validated at the
//! commit.

use std::sync::Arc;

use meshrow_core::ids::Micros;
use meshrow_store::{Step, Touch};

use crate::prepared::Prepared;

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
    pub held: Held,
    /// The tables in which it has locked rows, and the linearizable ones that it writes.
    tables: Vec<String>,
    /// Steps that only the commit takes, in order.
    guarded: Vec<Guarded>,
}

/// The locks that stand. Rolling back to a savepoint gives up those that were taken since.
#[derive(Clone, Copy, Default)]
pub(super) struct Held {
    /// The transaction has made a locking read.
    pub is_explicit: bool,
    /// When it first wrote.
    since: Option<Micros>,
    /// How many of the tables count, and which is the first linearizable one.
    tables: usize,
    claimed: Option<usize>,
}

struct Guarded {
    /// How many of the transaction's other steps come before it.
    place: usize,
    step: Step,
    check: Check,
}

impl Held {
    /// The check for a read that is made under these.
    pub fn check(self) -> Option<Check> {
        self.is_explicit.then_some(Check::Always).or(self.since.map(|_| Check::IfContended))
    }
}

impl Locks {
    /// `before` is the node's committed time from before the write ran.
    pub fn on_write(&mut self, write: &Prepared, changed: u64, before: Micros) {
        // An upsert locks the rows that its condition leaves alone too, and no write shows that.
        if changed < write.locks_rows {
            self.held.is_explicit = true;
            self.take(write, &write.writes);
        }
        // A new row is a lock too: whoever inserts the same key must wait for it.
        self.held.since.get_or_insert(before);
    }

    /// Call it before any statement runs.
    pub fn on_statement(&mut self, statement: &Prepared) {
        self.held.is_explicit |= statement.locking;
        // Even a write that finds no row relies on what it has found.
        let claimed = statement.writes.iter().filter(|_| statement.touch == Touch::Writes);
        self.take(statement, statement.locked.iter().chain(claimed));
    }

    pub fn take<'t>(&mut self, by: &Prepared, tables: impl IntoIterator<Item = &'t String>) {
        self.tables.truncate(self.held.tables);
        for table in tables {
            if !self.tables.contains(table) {
                if by.made_for.routing().is_linearizable(table) {
                    self.held.claimed.get_or_insert(self.tables.len());
                }
                self.tables.push(table.clone());
            }
        }
        self.held.tables = self.tables.len();
    }

    pub fn tables(&self) -> &[String] {
        &self.tables[..self.held.tables]
    }

    /// A linearizable table that it writes or locks, if there is one.
    pub fn claimed(&self) -> Option<&str> {
        self.held.claimed.map(|at| &*self.tables[at])
    }

    pub fn touch(&self) -> Touch {
        self.held.claimed.map_or(Touch::Nothing, |_| Touch::Relies)
    }

    pub fn guard(&mut self, place: usize, steps: impl IntoIterator<Item = Step>, check: Check) {
        self.guarded.extend(steps.into_iter().map(|step| Guarded { place, step, check }));
    }

    pub fn guarded(&self) -> usize {
        self.guarded.len()
    }

    pub fn guarded_from(&self, first: usize) -> impl Iterator<Item = &Step> {
        self.guarded[first..].iter().map(|guarded| &guarded.step)
    }

    /// Takes out the `steps` from `first` on, and among them the guarded ones from `first_guarded` on.
    pub fn cut(&mut self, steps: &mut Vec<Step>, first: usize, first_guarded: usize) -> Vec<Step> {
        let cut = merge(steps, first, &self.guarded.split_off(first_guarded));
        steps.truncate(first);
        cut
    }

    /// What the commit must check if no other transaction has written the rows that this one has,
    /// and the time since which that must be so. There is no time if that is all there is to check.
    pub fn if_alone(&self, steps: &Arc<Vec<Step>>) -> (Arc<Vec<Step>>, Option<Micros>) {
        let always = || self.guarded.iter().filter(|it| it.check == Check::Always);
        let since = self.held.since.filter(|_| always().count() < self.guarded.len());
        match always().next() {
            Some(_) => (Arc::new(merge(steps, 0, always())), since),
            None => (steps.clone(), since),
        }
    }

    /// `steps` with all the guarded ones in their places.
    pub fn all(&self, steps: &[Step]) -> Arc<Vec<Step>> {
        Arc::new(merge(steps, 0, &self.guarded))
    }
}

/// The `steps` from `first` on, with `guarded` in their places.
fn merge<'a>(
    steps: &[Step],
    mut first: usize,
    guarded: impl IntoIterator<Item = &'a Guarded>,
) -> Vec<Step> {
    let mut all = Vec::new();
    for Guarded { place, step, .. } in guarded {
        all.extend(steps[first..*place].iter().chain([step]).cloned());
        first = *place;
    }
    all.extend_from_slice(&steps[first..]);
    all
}
