//! Undoes a transaction on the node that made it, which alone has the values that it replaced.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Instant;

use futures_util::StreamExt;
use meshrow_api::words::some_of;
use meshrow_api::{ApiError, Code, HistoryEntry, TableChanges, Undo, WriteReply};
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::token::Token;
use meshrow_history::undo::{Plan, Undoing, max_undo_bytes, pairs_since, standing};
use meshrow_history::{Filter, Listed, Unfinished};
use meshrow_store::{Caller, Line, Script};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::follow_ups::Others;
use super::questions::{Failure, Holder, Question};
use super::{CATCH_UP_TIME, Survey};
use crate::node::acknowledge::Saved;
use crate::node::cancel::Cancel;
use crate::node::{internal, unblock};
use crate::{Node, WriteOptions};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UndoOptions {
    /// Whether to write the inverse, or only to say what it is.
    pub apply: bool,
    /// Go by values alone where history is missing, and leave out what the schema no longer has.
    pub force: bool,
    /// Transactions whose writes it need not keep.
    pub ignore: Vec<HlcTimestamp>,
    /// How many of the rows that are left alone to pass over in the list.
    pub skip: u64,
}

/// When a member last failed to answer an undo, and why.
pub(super) type LastSilence = Option<(Instant, String)>;

pub(super) fn rows(tables: &[TableChanges]) -> u64 {
    tables.iter().map(TableChanges::rows).sum()
}

/// Nothing if it changed no row.
pub(super) fn token_of(reply: WriteReply) -> Option<String> {
    reply.version.map(|_| reply.token)
}

pub(super) fn stamp_in(token: &Option<String>) -> Option<HlcTimestamp> {
    token.as_ref()?.parse::<Token>().ok()?.write
}

/// An undo stands on its follow-ups, and on whatever it found to be undone already.
fn saved_by(undo: &Undo) -> Saved<'static> {
    Saved::Everything(stamp_in(&undo.token).or(stamp_in(&undo.already_undone)))
}

fn unanswered(code: Code, holder: &Holder, why: impl Display) -> ApiError {
    let name = &holder.name;
    ApiError::new(
        code,
        format!("{name} was at work on the undo, but {why}. It is safe to ask again"),
    )
}

fn gone(stamp: HlcTimestamp) -> ApiError {
    let error = format!(
        "the history of {stamp} has expired, or was purged or lost, so it cannot be undone"
    );
    ApiError::new(Code::TokenExpired, error)
}

impl Node {
    /// Undoes a transaction, on whichever node made it.
    pub async fn undo(
        &self,
        stamp: HlcTimestamp,
        options: UndoOptions,
        caller: &Caller,
    ) -> Result<Undo, ApiError> {
        self.readers()?;
        let holder = self.holder_of(stamp).await?;
        let (apply, defaults) = (options.apply, WriteOptions::default());
        let pending = apply.then(|| self.pending(&defaults)).transpose()?;
        let question = Question::Undo(stamp, options, caller.into());
        let undo: Undo = match self.ask_in_turn(holder.clone(), question, caller).await? {
            Ok(json) => serde_json::from_str(&json).map_err(internal)?,
            Err(Failure::Refused(error)) => return Err(error),
            Err(Failure::Unheard(why)) => {
                let code = if apply { Code::UnknownOutcome } else { Code::NotReady };
                return Err(unanswered(code, &holder, why));
            }
        };
        // The node that made the write need not be strict, though this one is.
        if let Some(pending) = pending.filter(|it| it.is_strict()) {
            let survey = self.catch_up_with(std::slice::from_ref(&holder), stamp, None).await;
            if !survey.is_ok_and(|it| it.history.unasked.is_empty()) {
                let why = "its writes did not reach this node, which must wait for their copies";
                return Err(unanswered(Code::UnknownOutcome, &holder, why));
            }
            pending.acknowledge(saved_by(&undo), &mut Cancel::default()).await?;
        }
        Ok(undo)
    }

    /// A holder runs one undo at a time, and cannot tell that a token has been removed here. So
    /// undos wait on this node, which checks the token when the turn comes.
    async fn ask_in_turn(
        &self,
        holder: Holder,
        question: Question,
        caller: &Caller,
    ) -> Result<Result<String, Failure>, ApiError> {
        let queue = self.0.history.asking.lock().await.entry(holder.id).or_default().clone();
        let queued = Instant::now();
        let (mut turn, node) = (queue.lock_owned().await, self.clone());
        caller.check_current()?;
        if let Some((_, why)) = turn.as_ref().filter(|it| it.0 > queued) {
            let name = &holder.name;
            let error = format!("the undo was not sent, since {name} is out of reach ({why})");
            return Err(ApiError::new(Code::NotReady, error));
        }
        // The holder goes on if the client leaves, so the turn must last too.
        let answer = tokio::spawn(async move {
            let answer = node.ask_holder(&holder, &question).await;
            if let Err(Failure::Unheard(why)) = &answer {
                *turn = Some((Instant::now(), why.clone()));
            }
            answer
        });
        answer.await.map_err(internal)
    }

    async fn holder_of(&self, stamp: HlcTimestamp) -> Result<Holder, ApiError> {
        let (after, until) = (stamp.time.saturating_sub(1), stamp.time);
        let question = Question::List(
            Filter { after, until, ..Filter::default() },
            Caller::unlimited().into(),
            None,
        );
        let (member, is_known) = self.0.disk.with_fleet_state(|it| {
            (it.origins().get(&stamp.origin).map(|run| run.member), it.holds(stamp))
        });
        let (holders, token, mut unasked) = (self.holders(), stamp.to_string(), Vec::new());
        let (mut answers, mut found) = (self.ask_holders::<Listed>(&holders, &question), None);
        let mut is_claimed = false;
        while let Some((holder, answer)) = answers.next().await {
            match answer {
                Ok(listed) => match listed.transactions.iter().find(|it| it.token == token) {
                    Some(HistoryEntry { undoable: true, .. })
                        if member.is_none_or(|id| id == holder.id) =>
                    {
                        return Ok(holder.clone());
                    }
                    Some(it) if it.undoable || found.is_none() => found = Some(holder.clone()),
                    Some(_) => {}
                    // A copy of its node's directory claims the origin too, so ask on.
                    None => is_claimed |= listed.origins.contains(&stamp.origin),
                },
                Err(failure) if member.is_none_or(|id| id == holder.id) => {
                    unasked.push(holder.unasked(failure))
                }
                Err(_) => {}
            }
        }
        found.ok_or_else(|| match () {
            () if is_known && is_claimed && (member.is_none() || unasked.is_empty()) => gone(stamp),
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
        let defaults = WriteOptions::default();
        let pending = options.apply.then(|| self.pending(&defaults)).transpose()?;
        let mut undo = self.carry_out_undo(stamp, options, caller).await?;
        if let Some(pending) = pending {
            let reply = pending.acknowledge(saved_by(&undo), &mut Cancel::default()).await?;
            undo.token = undo.token.and(Some(reply.token));
        }
        Ok(undo)
    }

    async fn carry_out_undo(
        &self,
        stamp: HlcTimestamp,
        options: UndoOptions,
        caller: Caller,
    ) -> Result<Undo, ApiError> {
        let _turn = self.0.history.undoing.lock().await;
        let survey = self.catch_up_with(&self.holders(), stamp, None).await?;
        let pair =
            |it: &HistoryEntry| Some((it.token.parse().ok()?, it.undoes.as_ref()?.parse().ok()?));
        let undos = standing(survey.history.transactions.iter().filter_map(pair).collect());
        let first = undos.iter().find(|it| it.1 == stamp).map(|it| it.0);
        let already_undone = first.map(|it| it.to_string());
        let mistaken =
            pairs_since(stamp, &undos).filter(|it| Some(it[0]) < first).flatten().collect();

        let (disk, asker, node) = (self.0.disk.clone(), caller.clone(), self.0.config.name.clone());
        let (transaction, target, mut undoing) = self
            .search_history(move |schema| {
                let entry =
                    disk.history().find(stamp, disk.time_of_day()).ok_or_else(|| gone(stamp))?;
                let described =
                    HistoryEntry { node, ..entry.describe(schema.catalog(), &asker, |_| {})? };
                Ok((described, entry.clone(), Undoing::new(entry, schema.clone(), &asker, &undos)?))
            })
            .await?;
        let unasked = survey.history.unasked.clone();
        let mut undo = Undo { transaction, already_undone, unasked, ..Undo::default() };
        let unfinished = self.0.disk.history().unfinished_undo(stamp);
        undoing.ignored.extend(&options.ignore);
        if let (Some(note), Some(_)) = (&unfinished, &undo.already_undone) {
            undoing.ignored.extend(&note.ignored);
        }
        let put_backs = undoing.put_backs.iter().copied();
        let others = Others {
            cancelled: undoing.ignored.iter().copied().collect(),
            put_backs: put_backs.filter(|it| first.is_none_or(|first| *it < first)).collect(),
            mistaken,
        };
        if undo.already_undone.is_some() {
            match unfinished {
                Some(mut note) if options.apply => {
                    if options.ignore.iter().any(|it| !note.ignored.contains(it)) {
                        note.ignored.extend(options.ignore);
                        self.set_unfinished(stamp, Some(note)).await?;
                    }
                    self.finish(&mut undo, (&target, &others), survey, &caller).await?
                }
                Some(_) => undo.notes.push(
                    "that undo may have overwritten edits: apply it again to put them back".into(),
                ),
                None => {}
            }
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
        let (undoing, unknown, held) = self.find_rivals(undoing, stamp, &survey).await?;
        if !unknown.is_empty() {
            let remedy =
                "compares values there, and so can bring back a row that was deleted again since";
            object(survey.explain(&unknown), remedy)?;
        }

        let (mut plan, lines) = self.plan_undo(undoing, options.skip, &caller).await?;
        undo.tables = plan.changes(None);
        let planned = rows(&undo.tables);
        if options.apply && planned > 0 {
            self.set_unfinished(stamp, Some(Unfinished { held, ignored: options.ignore })).await?;
            let reply = self.write_lines(lines, stamp, &caller).await?;
            (undo.tables, undo.token) = (plan.changes(Some(&reply.results)), token_of(reply));
        }
        let overtaken = planned - rows(&undo.tables);
        undo.left_rows = plan.left_rows + overtaken;
        let (disk, written) = (self.0.disk.clone(), stamp_in(&undo.token));
        undo.left = unblock(move || {
            let effects =
                |stamp| disk.history().find(stamp, disk.time_of_day()).map(|entry| entry.rows);
            if overtaken > 0
                && let Some(effects) = written.map_or(Some(Default::default()), effects)
            {
                // The undo is written, and the count is right even if the list stays short.
                let _ = plan.leave_those_not_in(&effects);
            }
            Ok(plan.left)
        })
        .await
        .unwrap_or_default();
        if options.apply && planned > 0 {
            self.finish(&mut undo, (&target, &others), survey, &caller).await?;
        } else if unfinished.is_some() {
            undo.notes.push(
                "an earlier undo was cut short, and may have overwritten edits made while it ran"
                    .into(),
            );
        }
        Ok(undo)
    }

    /// Gets every write that these members have acknowledged, and lists the undos since `stamp`. Each
    /// answers only once it holds `after`, so whatever it writes next is stamped later.
    pub(super) async fn catch_up_with(
        &self,
        holders: &[Holder],
        stamp: HlcTimestamp,
        after: Option<HlcTimestamp>,
    ) -> Result<Survey, ApiError> {
        let filter = Filter { after: stamp.time, only_undos: true, ..Filter::default() };
        let survey = self.survey(holders, (&filter, Caller::unlimited()), after).await;
        let acknowledged = Vec::from_iter(survey.last_writes.iter().map(|&it| Token::from(it)));
        self.wait_for(&acknowledged, Some(CATCH_UP_TIME)).await.map(|()| survey)
    }

    pub(super) async fn plan_undo(
        &self,
        undoing: Undoing,
        skip: u64,
        caller: &Caller,
    ) -> Result<(Plan, Vec<Arc<Line>>), ApiError> {
        let (readers, caller) = (self.readers()?, caller.clone());
        let disk = self.0.disk.clone();
        unblock(move || {
            let mut plan = undoing.plan(&readers, skip)?;
            plan.check_size(disk.with_fleet_state(max_undo_bytes), disk.history())?;
            plan.take_lines(&caller).map(|lines| (plan, lines))
        })
        .await
    }

    pub(super) async fn write_lines(
        &self,
        new: Vec<Arc<Line>>,
        undoes: HlcTimestamp,
        caller: &Caller,
    ) -> Result<WriteReply, ApiError> {
        // The undo waits for copies once, after its last write.
        let options =
            WriteOptions { caller: caller.clone(), strict: Some(false), ..WriteOptions::default() };
        let script = Script { new, undoes: Some(undoes), ..Script::default() };
        self.commit(script, &options, &Notify::new()).await
    }
}
