//! Builds the indexes that schema changes have left empty.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use meshrow_store::{Commit, Database, Durability};

use super::Ready;
use super::{Link, Unlogged};
use crate::writer::Writer;
use crate::writer::command::{EndIndexBuild, ShowIndexes};
use crate::{Error, Stats};

/// A build that has failed is tried again after this long, or ten times as long as it ran.
const TRY_AGAIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub enum Builder {
    /// It may begin a build from this time on.
    Idle(Instant),
    Building,
}

impl Writer<'_> {
    /// When a build should begin, if any should.
    pub(crate) fn next_index_build(&self) -> Option<Instant> {
        let Builder::Idle(from) = self.builder else { return None };
        (!self.replica.db.unbuilt_indexes().is_empty()).then_some(from)
    }

    pub(crate) fn begin_index_build(&mut self) -> Result<(), Error> {
        let (names, began) = (self.replica.db.unbuilt_indexes().join(", "), Instant::now());
        self.builder = Builder::Building;
        let work = move |link: &Link| {
            let outcome = catch_unwind(AssertUnwindSafe(|| build(link)));
            let outcome = outcome.unwrap_or_else(|_| Err(Error::Storage("it met a bug".into())));
            let _ = link.ask(EndIndexBuild(names, began.elapsed(), outcome));
        };
        Ok(Link::new(self.shared, self.origin).spawn(work)?)
    }
}

pub(crate) fn end_build(
    writer: &mut Writer,
    names: String,
    took: Duration,
    outcome: Result<bool, Error>,
) -> Result<(), Error> {
    let wait = if outcome.is_ok() { Duration::ZERO } else { TRY_AGAIN.max(10 * took) };
    writer.builder = Builder::Idle(Instant::now() + wait);
    if matches!(outcome, Ok(true)) {
        tracing::info!("built index {names} in {took:.1?}");
    }
    let failure = outcome.err().map(|error| {
            format!("index {names} is not in use, since it could not be built ({error}). The node keeps trying")
        });
    writer.shared.stats.lock().index_error = failure.inspect(|it| tracing::warn!("{it}"));
    Ok(())
}

/// Says `false` if its shadow has missed a change, so that it must begin again.
fn build(link: &Link) -> Result<bool, Error> {
    let _no_trimming = link.shared.trimming.read();
    let (began, mut staged) = (Unlogged::so_far(&link.shared), link.shadow()?);
    staged.db.build_indexes()?;
    let _alone = link.shared.rearranging.write();
    let ready = staged.approach(link, Durability::Repeatable, || true)?;
    link.ask(ShowIndexes(ready, began))?
}

pub(crate) fn show(
    writer: &mut Writer,
    ready: Ready,
    began: Unlogged,
) -> Result<Result<bool, Error>, Error> {
    if began != Unlogged::so_far(writer.shared) {
        return Ok(Ok(false));
    }
    // The order of a live query's rows may follow its plan.
    Ok(writer.rearrange(ready, Commit { schema: true, ..Commit::default() })?.map(|()| true))
}

impl Stats {
    pub(crate) fn note_unbuilt(&mut self, db: &Database) {
        let old = std::mem::replace(&mut self.unbuilt, db.unbuilt_indexes().to_vec());
        if old.iter().any(|it| !self.unbuilt.contains(it)) {
            self.lately_unbuilt = Some((Instant::now(), old));
        }
        self.index_error.take_if(|_| self.unbuilt.is_empty());
    }
}
