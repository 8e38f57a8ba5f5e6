//! The fleet's history, put together from what each member keeps of its own transactions.

pub(super) mod claims;
mod questions;
mod undo;
mod undo_host;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use meshrow_api::{ApiError, Code, History, HistoryEntry, HistoryGap, Purged, Unasked};
use meshrow_core::fleet_state::{FleetState, TERMS};
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use meshrow_core::token::Token;
use meshrow_history::{Ages, Filter, Listed, Span, Spans};
use meshrow_store::{Caller, Schema};
use tokio::sync::{Mutex, Semaphore};

use self::questions::{Holder, Question};
pub use self::undo::UndoOptions;
use super::status::by_name;
use super::{Node, unblock};

/// A search may read all of this node's history, so only this many run at once.
const MAX_SEARCHES: usize = 2;
/// How long an undo waits for a write to get from one member to another.
const CATCH_UP_TIME: Duration = Duration::from_secs(30);

pub(super) struct Turns {
    searching: Arc<Semaphore>,
    undoing: Mutex<()>,
    /// For asking each member to undo.
    asking: Mutex<HashMap<MemberId, Arc<Mutex<undo::LastSilence>>>>,
    claims: claims::Claims,
}

impl Default for Turns {
    fn default() -> Self {
        Self {
            searching: Arc::new(Semaphore::new(MAX_SEARCHES)),
            undoing: Mutex::default(),
            asking: Mutex::default(),
            claims: claims::Claims::default(),
        }
    }
}

/// The members' answers to one filter.
#[derive(Default)]
struct Survey {
    /// It has no gaps yet.
    history: History,
    covered: Spans,
    /// Each member that has answered, with the origins that have run on it.
    answered: Vec<(Holder, Vec<OriginId>)>,
    last_writes: Vec<HlcTimestamp>,
}

impl Node {
    /// The time by which transactions are stamped, in microseconds since the Unix epoch.
    pub fn now(&self) -> Micros {
        self.0.disk.now()
    }

    /// As [`Self::now`], but without the lead that a wrong clock may have given to stamps.
    pub(crate) fn time_of_day(&self) -> Micros {
        self.0.disk.time_of_day()
    }

    /// How far back history goes, by this node's setting.
    pub fn history_begins(&self) -> Micros {
        self.0.disk.history().expired_until(self.time_of_day())
    }

    /// Lists the transactions that pass the filter: every member's, or those of one `node`.
    pub async fn history(
        &self,
        filter: Filter,
        node: Option<&str>,
        caller: &Caller,
    ) -> Result<History, ApiError> {
        let (readers, checked, asker) = (self.readers()?, filter.clone(), caller.clone());
        unblock(move || checked.check(&*readers.schema()?, &asker)).await?;
        let (holders, others): (Vec<_>, Vec<_>) =
            self.holders().into_iter().partition(|it| node.is_none_or(|name| name == it.name));
        if holders.is_empty() {
            return Err(ApiError::new(
                Code::NotFound,
                format!("no member is named {}", node.unwrap_or_default()),
            ));
        }
        // Each of these writes was in its node's history before it came here.
        let (writes, members) = self.0.disk.with_fleet_state(|it| {
            let runs = it.origins().iter().map(|(id, run)| (*id, run.member));
            let led = it.term().map(|term| (term.id, term.leader.member));
            let members = runs.filter(|run| run.1 != TERMS).chain(led);
            (Spans::of_writes(it), HashMap::<_, _>::from_iter(members))
        });
        let Survey { mut history, covered, answered, .. } =
            self.survey(&holders, (&filter, caller)).await;
        let after =
            history.transactions.last().filter(|_| history.more).map_or(filter.after, |it| it.time);
        let missing = writes.between(after, filter.until).without(&covered);
        // The fleet forgets whose a closed origin was, so only its own node can tell.
        let has_no_owner = |origin| {
            !members.contains_key(&origin) && !answered.iter().any(|it| it.1.contains(&origin))
        };
        let of_others = match missing.iter().any(|it| has_no_owner(it.origin)) {
            true => self.origins_of(&others, caller).await,
            false => Vec::new(),
        };
        for Span { origin, after, until } in
            missing.iter().filter(|it| !of_others.contains(&it.origin))
        {
            let member = members.get(&origin);
            let holder =
                answered.iter().find(|it| it.1.contains(&origin) || Some(&it.0.id) == member);
            // Any other member is among the unasked, or was not wanted.
            if holder.is_some() || !self.holders().iter().any(|it| Some(&it.id) == member) {
                history.gaps.push(HistoryGap {
                    node: holder.map(|it| it.0.name.clone()),
                    after,
                    until,
                });
            }
        }
        history.gaps.sort_by(|a, b| (&a.node, a.after).cmp(&(&b.node, b.after)));
        history.gaps.dedup_by(|next, gap| {
            let overlaps = next.node == gap.node && next.after <= gap.until;
            gap.until = gap.until.max(if overlaps { next.until } else { 0 });
            overlaps
        });
        Ok(history)
    }

    /// Has every member remove its history.
    pub async fn purge_history(&self) -> Result<Purged, ApiError> {
        self.readers()?;
        let (holders, mut purged) = (self.holders(), Purged::default());
        let mut answers = self.ask_holders::<u64>(&holders, &Question::Purge);
        while let Some((holder, answer)) = answers.next().await {
            match answer {
                Ok(bytes) => {
                    (purged.nodes, purged.bytes) = (purged.nodes + 1, purged.bytes + bytes)
                }
                Err(failure) => purged.unasked.push(holder.unasked(failure)),
            }
        }
        Ok(purged)
    }

    /// Gets every write that these members have acknowledged, and gives those that did not answer.
    async fn catch_up_with(&self, holders: &[Holder]) -> Result<Vec<Unasked>, ApiError> {
        let nothing = Filter { after: self.now(), until: 0, ..Filter::default() };
        let survey = self.survey(holders, (&nothing, Caller::unlimited())).await;
        let acknowledged = Vec::from_iter(survey.last_writes.iter().map(|&it| Token::from(it)));
        self.wait_for(&acknowledged, Some(CATCH_UP_TIME)).await.map(|()| survey.history.unasked)
    }

    async fn survey(&self, holders: &[Holder], (filter, caller): (&Filter, &Caller)) -> Survey {
        let is_by_age = filter.ages != Ages::default();
        let question = match is_by_age && self.0.disk.with_fleet_state(FleetState::has_format_5) {
            true => Question::ListByAge(filter.clone(), caller.into(), filter.ages),
            false => Question::List(filter.clone(), caller.into(), None),
        };
        let mut survey = Survey::default();
        let History { transactions, more, unasked, .. } = &mut survey.history;
        let makers = self.0.disk.with_fleet_state(|it| {
            let is_member = |id| it.member(id).is_some() && !it.is_replaced(id);
            let runs = it.origins().iter().filter(|(_, run)| is_member(run.member));
            HashMap::<_, _>::from_iter(runs.map(|(origin, run)| (*origin, run.member)))
        });
        let mut answers = self.ask_holders::<Listed>(holders, &question);
        while let Some((holder, answer)) = answers.next().await {
            let Ok(listed) = answer.map_err(|failure| unasked.push(holder.unasked(failure))) else {
                continue;
            };
            // A copy of a running member's directory has that member's earlier entries too.
            let is_own = |entry: &HistoryEntry| {
                let maker =
                    entry.token.parse().ok().and_then(|it: HlcTimestamp| makers.get(&it.origin));
                maker.is_none_or(|id| *id == holder.id)
            };
            let named = |entry| HistoryEntry { node: holder.name.clone(), ..entry };
            transactions.extend(listed.transactions.into_iter().filter(is_own).map(named));
            // Each node that has published a migration has an entry for it.
            transactions.sort_by(|a, b| {
                (Reverse(a.time), &a.token, !a.undoable).cmp(&(
                    Reverse(b.time),
                    &b.token,
                    !b.undoable,
                ))
            });
            transactions.dedup_by(|a, b| a.token == b.token);
            *more |= transactions.len() > filter.limit;
            transactions.truncate(filter.limit);
            survey.covered.extend(listed.covered.iter());
            survey.last_writes.extend(listed.last_writes);
            survey.answered.push((holder.clone(), listed.origins));
        }
        unasked.sort_by(|a, b| by_name(&a.node).cmp(&by_name(&b.node)));
        survey
    }

    /// The origins that have run on those of `holders` that answer.
    async fn origins_of(&self, holders: &[Holder], caller: &Caller) -> Vec<OriginId> {
        let nothing = Filter { after: self.now(), until: 0, ..Filter::default() };
        let survey = self.survey(holders, (&nothing, caller)).await;
        survey.answered.into_iter().flat_map(|(_, origins)| origins).collect()
    }

    async fn search_history<T: Send + 'static>(
        &self,
        search: impl FnOnce(&Arc<Schema>) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let turn = self.0.history.searching.clone().acquire_owned().await;
        let readers = self.readers()?;
        unblock(move || {
            let _turn = turn;
            search(&readers.schema()?)
        })
        .await
    }
}
