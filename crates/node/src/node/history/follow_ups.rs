//! Puts back what an undo has overwritten.
//!
//! An undo beats the writes that are made while it runs, since its stamp is later. A *follow-up*
//! writes those again, and may overwrite others in turn. Before each of these transactions, the node
//! notes on disk what it holds. So a repeat of the undo can check them all, whatever cut it short.

use meshrow_api::{ApiError, Code, Unasked, Undo, words};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_history::undo::{Edit, Plan, Undoing, follow_up_to};
use meshrow_history::{Entry, Held, Unfinished};
use meshrow_store::Caller;

use super::Survey;
use super::questions::Question;
use super::undo::{rows, stamp_in, token_of};
use crate::Node;
use crate::node::unblock;

/// The most follow-ups that one request writes.
const MAX_FOLLOW_UPS: usize = 8;
/// The most edits in one question.
const EDITS_AT_ONCE: usize = 20_000;

/// An undo or a follow-up.
#[derive(Clone, Copy)]
struct Link {
    stamp: HlcTimestamp,
    /// Its note is kept under this.
    undoes: HlcTimestamp,
}

/// The transactions that an undo does not count as edits.
pub(super) struct Others {
    /// Those that it ignores, which include its target.
    pub cancelled: Vec<HlcTimestamp>,
    /// Those of [`Undoing::put_backs`] that came before it.
    pub put_backs: Vec<HlcTimestamp>,
    /// For a repeat, the pairs that had cancelled out before the undo, which may not have known that.
    pub mistaken: Vec<HlcTimestamp>,
}

fn stopped_answering(lost: &Unasked) -> ApiError {
    ApiError::new(Code::NotReady, format!("{} has stopped answering ({})", lost.node, lost.reason))
}

fn lost() -> ApiError {
    ApiError::new(Code::TokenExpired, "its own history was not kept")
}

impl Node {
    /// Finishes the undo of `target`.
    pub(super) async fn finish(
        &self,
        undo: &mut Undo,
        (target, others): (&Entry, &Others),
        survey: Survey,
        caller: &Caller,
    ) -> Result<(), ApiError> {
        let Some(first) = stamp_in(&undo.token).or(stamp_in(&undo.already_undone)) else {
            return self.set_unfinished(target.stamp, None).await;
        };
        let mut links = Vec::new();
        let knew_all =
            self.give_way(undo, (target, first, &mut links), others, survey, caller).await;
        // A repeat can put back the edits of those who did not answer.
        let awaits_repeat = !matches!(knew_all, Ok(true)) || !undo.unasked.is_empty();
        if awaits_repeat {
            // Without the note, a repeat only has more to look up.
            let _ = self.note_unrelated(target).await;
        }
        match knew_all {
            Ok(_) if awaits_repeat => return Ok(()),
            Ok(_) => {}
            Err(error) => {
                // History that is gone stays gone. But only a request that wrote nothing is refused.
                let (code, advice) = match (error.code, &undo.token) {
                    (Code::TokenExpired, None) => (error.code, "They cannot be put back"),
                    _ => (Code::UnknownOutcome, "Ask again to finish it"),
                };
                let error = format!(
                    "the undo is written as {first}, but may have overwritten edits made while it \
                     ran, since {error}. {advice}"
                );
                return Err(ApiError::new(code, error));
            }
        }
        for link in links {
            // A note that stays only makes a repeat look again.
            let _ = self.set_unfinished(link.undoes, None).await;
        }
        Ok(())
    }

    pub(super) async fn set_unfinished(
        &self,
        undoes: HlcTimestamp,
        note: Option<Unfinished>,
    ) -> Result<(), ApiError> {
        let (disk, is_needed) = (self.0.disk.clone(), note.is_some());
        unblock(move || {
            match disk.history().set_unfinished_undo(undoes, note, disk.time_of_day()) {
                Err(error) if is_needed => Err(ApiError::new(
                    Code::Internal,
                    format!("history/ cannot be written: {error}"),
                )),
                _ => Ok(()),
            }
        })
        .await
    }

    /// Checks the undo `first` and each of its follow-ups, which it adds to `links`. Says whether it
    /// could look up every write that it needed.
    async fn give_way(
        &self,
        undo: &mut Undo,
        (target, first, links): (&Entry, HlcTimestamp, &mut Vec<Link>),
        others: &Others,
        mut survey: Survey,
        caller: &Caller,
    ) -> Result<bool, ApiError> {
        let disk = self.0.disk.clone();
        let written = self.search_history(move |_| {
            let has_committed = |stamp| disk.with_fleet_state(|it| it.has_record_of(stamp));
            Ok(disk.history().with_follow_ups(first, has_committed, disk.time_of_day()))
        });
        let next = |links: &[Link]| links.last().map_or(target.stamp, |it| follow_up_to(it.stamp));
        for stamp in written.await? {
            links.push(Link { stamp, undoes: next(links) });
        }
        let (most, mut checked) = (links.len() + MAX_FOLLOW_UPS, 0);
        let mut has_sought_losers = false;
        loop {
            let (undoing, held) = match links.get(checked) {
                Some(_) => self.check_link((links, checked), others, &mut survey).await?,
                None if std::mem::replace(&mut has_sought_losers, true) => return Ok(true),
                None => match self.find_losers(undo, (target, links), others, &survey).await? {
                    Some(found) => found,
                    None => return Ok(false),
                },
            };
            let (mut plan, lines) = self.plan_undo(undoing, 0, caller).await?;
            undo.left_rows += plan.left_rows;
            undo.left.append(&mut plan.left);
            undo.left.truncate(Plan::MAX_LISTED);
            checked = links.len().min(checked + 1);
            if lines.is_empty() {
                continue;
            }
            if links.len() == most {
                return Err(ApiError::new(Code::Overloaded, "others kept writing the same rows"));
            }
            let undoes = next(links);
            self.set_unfinished(undoes, Some(Unfinished { held, ignored: Vec::new() })).await?;
            let reply = self.write_lines(lines, undoes, caller).await?;
            let rows = words::count(rows(&plan.changes(Some(&reply.results))), "row");
            let whose =
                if plan.left_rows > 0 { "others wrote meanwhile" } else { "the undo had spared" };
            undo.notes.push(format!("a further transaction put back {rows} that {whose}"));
            let token = token_of(reply);
            links.extend(stamp_in(&token).map(|stamp| Link { stamp, undoes }));
            if undo.already_undone.is_some() && token.is_some() {
                undo.token = token;
            }
        }
    }

    /// Finds what the link after the `checked` ones has overwritten. It comes with all that this node held.
    async fn check_link(
        &self,
        (links, checked): (&[Link], usize),
        others: &Others,
        survey: &mut Survey,
    ) -> Result<(Undoing, Held), ApiError> {
        let link = links[checked];
        let holders = Vec::from_iter(survey.answered.iter().map(|it| it.0.clone()));
        let absent = std::mem::take(&mut survey.history.unasked);
        *survey = self.catch_up_with(&holders, link.stamp, Some(link.stamp)).await?;
        if let Some(lost) = survey.history.unasked.first() {
            return Err(stopped_answering(lost));
        }
        survey.history.unasked = absent;
        // The last link that wrote a cell answers for it, so only later links are rivals.
        let mut cancelled = [&others.cancelled[..], &others.put_backs].concat();
        cancelled.extend(links[..checked].iter().map(|it| it.stamp));
        let undoing = self.recall(link, links[checked + 1..].to_vec(), cancelled).await?;
        let (mut undoing, unknown, held) =
            self.find_rivals(undoing, links[0].undoes, survey).await?;
        if !unknown.is_empty() {
            // Asking again cannot bring back the history of a member that has left.
            let is_claimed = |origin| survey.answered.iter().any(|it| it.1.contains(&origin));
            let is_gone = survey.history.unasked.is_empty()
                && unknown.iter().any(|it| !is_claimed(it.origin));
            let code = if is_gone { Code::TokenExpired } else { Code::Conflict };
            return Err(ApiError::new(code, survey.explain(&unknown)));
        }
        self.settle_doubts(&mut undoing, survey).await?;
        let log = self.0.disk.log().ok_or_else(|| self.not_ready())?;
        let undoing = unblock(move || {
            undoing.settle_doubts_by(&log);
            Ok(undoing)
        });
        Ok((undoing.await?, held))
    }

    /// The same for what has lost to the `target` itself, where no link has written. It gives nothing
    /// unless it can look up every write that bears on those rows.
    async fn find_losers(
        &self,
        undo: &mut Undo,
        (target, links): (&Entry, &[Link]),
        others: &Others,
        survey: &Survey,
    ) -> Result<Option<(Undoing, Held)>, ApiError> {
        let known = self.0.disk.history().unfinished_undo(target.stamp).ok_or_else(lost)?.held;
        let (entry, links) = (target.clone(), links.iter().map(|it| it.stamp).collect());
        let undoing = self
            .search_history(|schema| Undoing::new(entry, schema.clone(), Caller::unlimited(), &[]));
        let undoing =
            undoing.await?.for_losers(known, links, &others.cancelled, others.mistaken.clone());
        let (undoing, unknown, held) = self.find_rivals(undoing, target.stamp, survey).await?;
        // The undo may have spared rows for these very writes, and values alone do not show that.
        if !unknown.is_empty() {
            let why = survey.explain(&unknown);
            undo.notes.push(format!("no edit was put back where the undo wrote nothing: {why}"));
            return Ok(None);
        }
        Ok(Some((undoing, held)))
    }

    /// Asks the members which of their updates were made to old copies of rows.
    async fn settle_doubts(&self, undoing: &mut Undoing, survey: &Survey) -> Result<(), ApiError> {
        if !self.0.disk.with_fleet_state(FleetState::has_format_5) {
            return Ok(());
        }
        let doubts = undoing.doubts();
        for (holder, origins) in &survey.answered {
            let own = doubts.iter().copied().filter(|it| origins.contains(&it.update.origin));
            let own = Vec::from_iter(own);
            for edits in own.chunks(EDITS_AT_ONCE) {
                let question = Question::Edits(edits.into());
                let answer = self.ask_holder::<Vec<(Edit, bool)>>(holder, &question).await;
                let answer = answer.map_err(|it| stopped_answering(&holder.unasked(it)))?;
                undoing.known_edits.extend(answer);
            }
        }
        Ok(())
    }

    async fn recall(
        &self,
        Link { stamp, undoes }: Link,
        later: Vec<Link>,
        cancelled: Vec<HlcTimestamp>,
    ) -> Result<Undoing, ApiError> {
        let disk = self.0.disk.clone();
        self.search_history(move |schema| {
            let entry = disk.history().find(stamp, disk.time_of_day()).ok_or_else(lost)?;
            let held = disk.history().unfinished_undo(undoes).ok_or_else(lost)?.held;
            let undone = || disk.history().find(undoes, disk.time_of_day()).map(|it| it.rows);
            let mut undoing =
                Undoing::giving_way(entry, schema.clone(), (held, &cancelled), undone)?;
            for link in later.iter().filter(|it| cancelled.contains(&it.stamp)) {
                let held = disk.history().unfinished_undo(link.undoes).ok_or_else(lost)?.held;
                undoing.undone_follow_ups.insert(link.stamp, held);
            }
            Ok(undoing)
        })
        .await
    }
}
