//! Gathers the writes that an undo must respect, from this node's log and the members' histories.

use std::collections::HashSet;

use futures_util::{StreamExt, stream};
use meshrow_api::ApiError;
use meshrow_api::words::some_of;
use meshrow_core::ids::HlcTimestamp;
use meshrow_history::undo::{Found, Search, Undoing};
use meshrow_history::{Entry, Held, Span, Spans};
use meshrow_store::Caller;

use super::Survey;
use super::questions::Question;
use crate::Node;
use crate::node::{internal, unblock};

/// A search can be a megabyte long, so only this many are sent at once.
const SEARCHES_AT_ONCE: usize = 16;

impl Node {
    /// Shows it every write that it needs. It comes back with those that nobody could show, and
    /// with all that this node held. Its rows are among those of the transaction `target`.
    pub(super) async fn find_rivals(
        &self,
        mut undoing: Undoing,
        target: HlcTimestamp,
        survey: &Survey,
    ) -> Result<(Undoing, Spans, Held), ApiError> {
        let (writes, held) =
            self.0.disk.with_fleet_state(|it| (Spans::of_writes(it), Held::of(it)));
        let (mut sought, mut unknown) =
            (self.0.disk.history().unrelated_to(target), Spans::default());
        loop {
            let mut wanted = undoing.needs(&writes).without(&sought);
            if wanted.is_empty() {
                return Ok((undoing, unknown, held));
            }
            sought.extend(wanted.iter());
            let log = self.0.disk.log().ok_or_else(|| self.not_ready())?;
            (undoing, wanted) =
                unblock(move || undoing.read_log(&log, wanted).map(|rest| (undoing, rest))).await?;
            if !wanted.is_empty() {
                (undoing, wanted) = self.search_members(undoing, wanted, survey).await?;
            }
            unknown.extend(wanted.iter());
        }
    }

    /// The same for the `wanted` writes, from the histories of the members that made them.
    async fn search_members(
        &self,
        mut undoing: Undoing,
        wanted: Spans,
        survey: &Survey,
    ) -> Result<(Undoing, Spans), ApiError> {
        let origins = HashSet::<_>::from_iter(wanted.iter().map(|it| it.origin));
        let claimed = HashSet::from_iter(survey.answered.iter().flat_map(|it| &it.1).copied());
        // No member claims the origin of a migration's rows.
        let may_have =
            |own: &[_]| !origins.is_subset(&claimed) || own.iter().any(|it| origins.contains(it));
        let (first, mut covered) = (undoing.search_for(wanted), Spans::default());
        let holders = survey.answered.iter().filter(|it| may_have(&it.1));
        let mut pages = Vec::from_iter(holders.map(|it| (it.0.clone(), first.from)));
        while !pages.is_empty() {
            let ask = |(holder, from)| {
                let question = Question::Search(Search { from, ..first.clone() });
                async move { (self.ask_holder::<Found>(&holder, &question).await, holder) }
            };
            let mut answers = stream::iter(std::mem::take(&mut pages))
                .map(ask)
                .buffer_unordered(SEARCHES_AT_ONCE);
            while let Some((answer, holder)) = answers.next().await {
                let Ok(Found { effects, covered: more, next }) = answer else { continue };
                covered.extend(more.iter());
                pages.extend(next.map(|from| (holder, from)));
                let show = move || {
                    effects.iter().try_for_each(|it| undoing.show(it.0, &it.1)).map(|()| undoing)
                };
                undoing = unblock(show).await?;
            }
        }
        Ok((undoing, first.writes.without(&covered)))
    }

    /// Notes which writes a repeat of the undo of `target` can do without. By then they may have
    /// left the log, and their member may have no history.
    pub(super) async fn note_unrelated(&self, target: &Entry) -> Result<(), ApiError> {
        let (disk, entry) = (self.0.disk.clone(), target.clone());
        let log = disk.log().ok_or_else(|| self.not_ready())?;
        // From here on, history notes the origins that close.
        let (stamp, early) = (entry.stamp, disk.clone());
        unblock(move || early.history().note_unrelated(stamp, &Spans::default()).map_err(internal))
            .await?;
        // The schema is read after this, so it has the table of each of these writes.
        let (writes, silences) = disk.with_fleet_state(|it| {
            let runs = it.origins().iter();
            let silences =
                runs.map(|(&origin, run)| Span { origin, after: run.wrote.time, until: run.time });
            (Spans::of_writes(it), Vec::from_iter(silences))
        });
        self.search_history(move |schema| {
            let undoing = Undoing::new(entry, schema.clone(), Caller::unlimited(), &[])?;
            let mut unrelated = undoing.unrelated(&log, &writes)?;
            unrelated.extend(silences);
            disk.history().note_unrelated(stamp, &unrelated).map_err(internal)
        })
        .await
    }
}

impl Survey {
    /// Says whose writes these are, and why they cannot be looked through.
    pub(super) fn explain(&self, unknown: &Spans) -> String {
        let mut origins = HashSet::<_>::from_iter(unknown.iter().map(|it| it.origin));
        let mut causes = Vec::new();
        for (holder, own) in &self.answered {
            if own.iter().filter(|it| origins.remove(it)).count() > 0 {
                causes.push(format!("{} has a gap in its history", holder.name));
            }
        }
        if !origins.is_empty() {
            causes.extend(
                self.history.unasked.iter().map(|it| format!("{} cannot be asked", it.node)),
            );
            causes.extend(
                self.history.unasked.is_empty().then(|| "a former member's history is gone".into()),
            );
        }
        format!("some writes since then are not known, since {}", some_of(causes))
    }
}
