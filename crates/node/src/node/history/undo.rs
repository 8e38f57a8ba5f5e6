//! Undoes a transaction on the node that made it, which alone has the values that it replaced.

use std::fmt::Display;
use std::time::Instant;

use futures_util::StreamExt;
use meshrow_api::words::some_of;
use meshrow_api::{ApiError, Code, HistoryEntry, Undo};
use meshrow_core::fleet_state::{FleetState, TERMS};
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::token::Token;
use meshrow_history::undo::{self, Outcome, Request};
use meshrow_history::{Filter, Listed, Role, Source};
use meshrow_store::{Caller, refused};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use super::CATCH_UP_TIME;
use super::questions::{Failure, Holder, Question};
use super::undo_host::UndoHost;
use crate::node::acknowledge::Saved;
use crate::node::cancel::Cancel;
use crate::node::{internal, unblock};
use crate::{Node, WriteOptions};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UndoOptions {
    /// Whether to write the inverse, or only to say what it is.
    pub apply: bool,
    /// Pass absent members and gaps in history, and leave out what cannot be undone.
    pub force: bool,
    /// How many of the rows that are left alone to pass over in the list.
    pub skip: u64,
}

/// When a member last failed to answer an undo, and why.
pub(super) type LastSilence = Option<(Instant, String)>;

fn stamp_in(token: &Option<String>) -> Option<HlcTimestamp> {
    token.as_ref()?.parse::<Token>().ok()?.write
}

/// The undo that was written, or else the one that a repeat found.
fn stamp_of(undo: &Undo) -> Option<HlcTimestamp> {
    stamp_in(&undo.token).or(stamp_in(&undo.already_undone))
}

/// An undo stands on all that it has read.
fn saved_by(undo: &Undo) -> Saved<'static> {
    Saved::Everything(stamp_of(undo))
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

fn linearizable(stamp: HlcTimestamp) -> ApiError {
    let error = format!("{stamp} wrote a linearizable table, so it cannot be undone");
    ApiError::new(Code::Forbidden, error)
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
        self.0.disk.with_fleet_state(check_format)?;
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
        // A node shows every write that it has confirmed.
        let written = stamp_of(&undo).filter(|_| apply).map(Token::from);
        if self.wait_for(written.as_slice(), Some(CATCH_UP_TIME)).await.is_err() {
            let why = "its result has yet to reach this node";
            return Err(unanswered(Code::UnknownOutcome, &holder, why));
        }
        // The node that made the write need not be strict, though this one is.
        if let Some(pending) = pending.filter(|it| it.is_strict()) {
            let unasked = self.catch_up_with(std::slice::from_ref(&holder)).await;
            if !unasked.is_ok_and(|it| it.is_empty()) {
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
        if member == Some(TERMS) {
            return Err(linearizable(stamp));
        }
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
        // The member that asks has seen the format change, but this one may not have.
        self.0.disk.with_fleet_state(check_format)?;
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
        let (node, runtime) = (self.clone(), Handle::current());
        unblock(move || {
            let (transaction, request) = node.request_for(stamp, &options, &caller)?;
            let client = caller.name().into();
            let source = Source { client, undoes: Some(stamp), ..Source::default() };
            let mut host = UndoHost::new(&node, source)?;
            let done = runtime.block_on(undo::run(&mut host, &request))?;
            let Outcome { written, earlier, tables, left_rows, left, absent, notes } = done;
            let [token, already_undone] = [written, earlier].map(|it| it.map(|it| it.to_string()));
            let unasked = host.unasked(&absent);
            Ok(Undo { transaction, token, already_undone, tables, left_rows, left, unasked, notes })
        })
        .await
    }

    /// Also describes the transaction. To undo an undo is to let its target stand again. This blocks.
    fn request_for(
        &self,
        stamp: HlcTimestamp,
        &UndoOptions { apply, force, skip }: &UndoOptions,
        caller: &Caller,
    ) -> Result<(HistoryEntry, Request), ApiError> {
        let (disk, schema) = (&self.0.disk, self.readers()?.schema()?);
        let find =
            |stamp| disk.history().find(stamp, disk.time_of_day()).ok_or_else(|| gone(stamp));
        let entry = find(stamp)?;
        let described = entry.describe(schema.catalog(), caller, |_| {})?;
        let (target, stands) = match entry.source.role {
            Role::Undo(undo) => (find(undo.target)?, !undo.stands),
            Role::Bundle(_) => return Err(linearizable(stamp)),
            _ => (entry, false),
        };
        for changes in target.describe(schema.catalog(), Caller::unlimited(), |_| {})?.tables {
            let Some(name) = changes.table else { continue };
            caller.check_write(&name)?;
            refused::check_tables(schema.catalog(), |it| it == name)?;
        }
        // An undo that outlives a power cut can then be run again.
        if apply && let Err(error) = disk.history().sync() {
            tracing::warn!("history cannot be synced before an undo: {error}");
        }
        let origins = disk.history().origins();
        let described = HistoryEntry { node: self.0.config.name.clone(), ..described };
        Ok((described, Request { target, stands, origins, apply, force, skip }))
    }
}

/// Refuses an undo while some member may not know how to take part.
pub(super) fn check_format(fleet_state: &FleetState) -> Result<(), ApiError> {
    let error = "undo needs the fleet's format 6: first upgrade every member to 0.6.0 or later";
    fleet_state.has_format_6().then_some(()).ok_or_else(|| ApiError::new(Code::Conflict, error))
}
