//! Keeps two nodes that list one stranded write from both settling it.
//!
//! A node first claims its writes, and then asks every member about them. So of two that act at once,
//! at least one hears of the other's claim, and one that comes later hears of the outcome.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use meshrow_api::{ApiError, Unasked};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId};
use meshrow_core::token::Token;
use serde::{Deserialize, Serialize};

use super::CATCH_UP_TIME;
use super::questions::Question;
use crate::Node;
use crate::node::unblock;

/// The most stamps in one question.
const STAMPS_AT_ONCE: usize = 10_000;
/// How long a forced replay waits for the decrees that members hold, which may discard its writes.
const FORCED_CATCH_UP_TIME: Duration = Duration::from_secs(5);

/// The writes that a replay or a discard is settling, for as long as this is kept.
pub(in crate::node) type Claim = Arc<HashSet<HlcTimestamp>>;
pub(super) type Claims = parking_lot::Mutex<Vec<Weak<HashSet<HlcTimestamp>>>>;

/// What a member has done about some stranded writes.
#[derive(Serialize, Deserialize)]
pub(super) struct Dealings {
    is_busy: bool,
    /// Each with the stamp of its replay.
    replayed: Vec<(HlcTimestamp, HlcTimestamp)>,
    /// Whoever holds these has its discards and those replays.
    outcomes: Vec<HlcTimestamp>,
}

/// What the members have said so far.
#[derive(Default)]
pub(in crate::node) struct Hearing {
    /// The names of those that have claimed some of the writes too.
    pub busy: Vec<String>,
    pub unasked: Vec<Unasked>,
    /// Each with the stamp of its replay, which this node holds.
    pub replayed: Vec<(HlcTimestamp, HlcTimestamp)>,
}

impl Node {
    pub(in crate::node) fn claim(&self, stamps: &[HlcTimestamp]) -> Claim {
        let claim = Arc::new(stamps.iter().copied().collect());
        let mut claims = self.0.history.claims.lock();
        claims.retain(|it| it.strong_count() > 0);
        claims.push(Arc::downgrade(&claim));
        claim
    }

    /// Asks the members about writes that this node has claimed. With `force`, it hears out those that
    /// answer, though others do not.
    pub(in crate::node) async fn hear_members(
        &self,
        stamps: &[HlcTimestamp],
        except: &[MemberId],
        force: bool,
        hearing: &mut Hearing,
    ) -> Result<(), ApiError> {
        let (mut holders, can_ask) =
            (self.holders(), self.0.disk.with_fleet_state(FleetState::has_format_5));
        holders.retain(|it| can_ask && !except.contains(&it.id));
        let began = Instant::now();
        for some in stamps.chunks(STAMPS_AT_ONCE) {
            let question = Question::Stranded(some.into());
            let asked = std::mem::take(&mut holders);
            let mut answers = self.ask_holders::<Dealings>(&asked, &question);
            while let Some((holder, answer)) = answers.next().await {
                match answer {
                    Ok(Dealings { is_busy: true, .. }) => hearing.busy.push(holder.name.clone()),
                    Ok(Dealings { replayed, outcomes, .. }) => {
                        let outcomes = Vec::from_iter(outcomes.into_iter().map(Token::from));
                        let left = FORCED_CATCH_UP_TIME.saturating_sub(began.elapsed());
                        match force && replayed.is_empty() {
                            true => _ = self.wait_for(&outcomes, Some(left)).await,
                            false => self.wait_for(&outcomes, Some(CATCH_UP_TIME)).await?,
                        }
                        hearing.replayed.extend(replayed);
                        holders.push(holder.clone());
                    }
                    Err(failure) => hearing.unasked.push(holder.unasked(failure)),
                }
            }
            if !hearing.busy.is_empty() || !force && !hearing.unasked.is_empty() {
                break;
            }
        }
        Ok(())
    }

    pub(super) async fn dealings_with(
        &self,
        stamps: Vec<HlcTimestamp>,
    ) -> Result<Dealings, ApiError> {
        let claims = Vec::from_iter(self.0.history.claims.lock().iter().filter_map(Weak::upgrade));
        let is_busy = claims.iter().any(|claim| stamps.iter().any(|it| claim.contains(it)));
        let disk = self.0.disk.clone();
        unblock(move || {
            let replayed = if is_busy { Vec::new() } else { disk.replayed_here(&stamps) };
            let replays = BTreeSet::from_iter(replayed.iter().map(|it| it.1));
            let latest = BTreeMap::from_iter(replays.into_iter().map(|it| (it.origin, it)));
            let decree = Some(disk.with_fleet_state(FleetState::decree_stamp));
            let outcomes = latest.into_values().chain(decree.filter(|it| it.time > 0)).collect();
            Ok(Dealings { is_busy, replayed, outcomes })
        })
        .await
    }
}
