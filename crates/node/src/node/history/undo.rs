//! Undoes a transaction on the node that made it, which alone has the values that it replaced.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use meshrow_api::{ApiError, Code, HistoryEntry, TableChanges, Undo, words};
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::token::Token;
use meshrow_history::undo::{Found, Search, Undoing, standing};
use meshrow_history::{Filter, Listed, Spans};
use meshrow_store::{Caller, Script};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::Survey;
use super::questions::{Failure, Holder, Question};
use crate::node::{internal, unblock};
use crate::{Node, WriteOptions};

/// How long to wait for the writes that members have said that they made.
const CATCH_UP_TIME: Duration = Duration::from_secs(30);
/// A search can be a megabyte long, so only this many are sent at once.
const SEARCHES_AT_ONCE: usize = 16;
/// How many members an error names.
const NAMED: usize = 5;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct UndoOptions {
    /// Whether to write the inverse, or only to say what it is.
    pub apply: bool,
    /// Go by values alone where history is missing, and leave out what the schema no longer has.
    pub force: bool,
    /// How many of the rows that are left alone to pass over in the list.
    pub skip: u64,
}

fn some_of(names: impl IntoIterator<Item = String>) -> String {
    let names = Vec::from_iter(names);
    match names.split_at_checked(NAMED) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

fn gone(stamp: HlcTimestamp) -> ApiError {
    let error = format!(
        "the history of {stamp} has expired, or was purged or lost, so it cannot be undone"
    );
    ApiError::new(Code::TokenExpired, error)
}

impl Node {
    /// Undoes the token's write as one new transaction, on whichever node made that write.
    pub async fn undo(
        &self,
        token: &Token,
        options: UndoOptions,
        caller: &Caller,
    ) -> Result<Undo, ApiError> {
        self.readers()?;
        let no_write = "this token names no transaction that changed rows: find its own with `meshrow history`";
        let stamp = token.write.ok_or_else(|| ApiError::new(Code::BadRequest, no_write))?;
        let holder = self.holder_of(stamp).await?;
        match self
            .ask_holder::<String>(&holder, &Question::Undo(stamp, options, caller.into()))
            .await
        {
            Ok(json) => serde_json::from_str(&json).map_err(internal),
            Err(Failure::Refused(error)) => Err(error),
            Err(Failure::Unheard(why)) => {
                let code = if options.apply { Code::UnknownOutcome } else { Code::NotReady };
                let error = format!(
                    "{} was at work on the undo, but {why}. It is safe to ask again",
                    holder.name
                );
                Err(ApiError::new(code, error))
            }
        }
    }

    async fn holder_of(&self, stamp: HlcTimestamp) -> Result<Holder, ApiError> {
        let (after, until) = (stamp.time.saturating_sub(1), stamp.time);
        let question = Question::List(
            Filter { after, until, ..Filter::default() },
            Caller::unlimited().into(),
        );
        let (member, is_known) = self.0.disk.with_fleet_state(|it| {
            (it.origins().get(&stamp.origin).map(|run| run.member), it.holds(stamp))
        });
        let (holders, token, mut unasked) = (self.holders(), stamp.to_string(), Vec::new());
        let (mut answers, mut found) = (self.ask_holders::<Listed>(&holders, &question), None);
        while let Some((holder, answer)) = answers.next().await {
            match answer {
                Ok(listed) => match listed.transactions.iter().find(|it| it.token == token) {
                    Some(HistoryEntry { undoable: true, .. }) => return Ok(holder.clone()),
                    Some(_) => found = Some(holder.clone()),
                    None if is_known && listed.origins.contains(&stamp.origin) => {
                        return Err(gone(stamp));
                    }
                    None => {}
                },
                Err(failure) if member.is_none_or(|id| id == holder.id) => {
                    unasked.push(holder.unasked(failure))
                }
                Err(_) => {}
            }
        }
        found.ok_or_else(|| match () {
            () if !unasked.is_empty() => {
                let names =
                    some_of(unasked.iter().map(|it| format!("{} ({})", it.node, it.reason)));
                let error = format!(
                    "only the node that made {stamp} can undo it, and that is out of reach: {names}"
                );
                ApiError::new(Code::NotReady, error)
            }
            () if is_known => gone(stamp),
            () => ApiError::new(Code::NotFound, format!("the fleet has no transaction {stamp}")),
        })
    }

    pub(super) async fn undo_own(
        &self,
        stamp: HlcTimestamp,
        options: UndoOptions,
        caller: Caller,
    ) -> Result<Undo, ApiError> {
        let _turn = self.0.history.undoing.lock().await;
        let filter = Filter { after: stamp.time, only_undos: true, ..Filter::default() };
        let survey = self.survey(&self.holders(), &filter, Caller::unlimited()).await;
        // So every write that a member in reach has acknowledged by now counts.
        let acknowledged = Vec::from_iter(survey.last_writes.iter().map(|&it| Token::from(it)));
        self.wait_for(&acknowledged, Some(CATCH_UP_TIME)).await?;
        let pair =
            |it: &HistoryEntry| Some((it.token.parse().ok()?, it.undoes.as_ref()?.parse().ok()?));
        let undos = standing(survey.history.transactions.iter().filter_map(pair).collect());
        let already_undone = undos.iter().find(|it| it.1 == stamp).map(|it| it.0.to_string());

        let (disk, asker, node) = (self.0.disk.clone(), caller.clone(), self.0.config.name.clone());
        let (transaction, undoing) = self
            .search_history(move |schema| {
                let entry = disk.history().find(stamp, disk.now()).ok_or_else(|| gone(stamp))?;
                let described =
                    HistoryEntry { node, ..entry.describe(schema.catalog(), &asker, |_| {})? };
                Ok((described, Undoing::new(entry, schema.clone(), &asker, &undos)?))
            })
            .await?;
        let unasked = survey.history.unasked.clone();
        let mut undo = Undo { transaction, already_undone, unasked, ..Undo::default() };
        if undo.already_undone.is_some() {
            return Ok(undo);
        }
        let mut object = |what: String, remedy: &str| match options.force {
            true => {
                undo.notes.push(what);
                Ok(())
            }
            false => {
                Err(ApiError::new(Code::Conflict, format!("{what}. With force, the undo {remedy}")))
            }
        };
        if let Some(misfit) = &undoing.misfit {
            object(format!("the schema no longer fits {stamp}: {misfit}"), "leaves that out")?;
        }
        let (undoing, unknown) = self.find_rivals(undoing, &survey).await?;
        if !unknown.is_empty() {
            let remedy =
                "compares values there, and so can bring back a row that was deleted again since";
            object(survey.explain(&unknown), remedy)?;
        }

        let (readers, asker) = (self.readers()?, caller.clone());
        let (plan, new) = unblock(move || {
            let mut plan = undoing.plan(&readers, options.skip)?;
            plan.take_lines(&asker).map(|lines| (plan, lines))
        })
        .await?;
        undo.tables = plan.changes(None);
        let rows = |tables: &[TableChanges]| tables.iter().map(TableChanges::rows).sum::<u64>();
        let planned = rows(&undo.tables);
        if options.apply && planned > 0 {
            let script = Script { new, undoes: Some(stamp), ..Script::default() };
            let options = WriteOptions { caller, ..WriteOptions::default() };
            let reply = self.commit(script, &options, &Notify::new()).await?;
            (undo.tables, undo.token) =
                (plan.changes(Some(&reply.results)), reply.version.map(|_| reply.token));
        }
        let overtaken = planned - rows(&undo.tables);
        if overtaken > 0 {
            let rows = words::count(overtaken, "more row");
            undo.notes.push(format!("it also left alone {rows}, written just as it began"));
        }
        Ok(Undo { left_rows: plan.left_rows + overtaken, left: plan.left, ..undo })
    }

    /// Shows it every write that it needs. It comes back with those that nobody could show.
    async fn find_rivals(
        &self,
        mut undoing: Undoing,
        survey: &Survey,
    ) -> Result<(Undoing, Spans), ApiError> {
        let writes = self.0.disk.with_fleet_state(Spans::of_writes);
        let (mut sought, mut unknown) = <(Spans, Spans)>::default();
        loop {
            let mut wanted = undoing.needs(&writes).without(&sought);
            if wanted.is_empty() {
                return Ok((undoing, unknown));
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
}

impl Survey {
    /// Says whose writes these are, and why they cannot be looked through.
    fn explain(&self, unknown: &Spans) -> String {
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
