//! Keeps two nodes that list one stranded write from both settling it.
//!
//! A node first claims its writes, and then asks every member about them. So of two that act at once,
//! at least one hears of the other's claim, and one that comes later is given all that each member
//! holds, which has the outcome.

use std::collections::HashSet;
use std::sync::{Arc, Weak};

use futures_util::StreamExt;
use meshrow_api::{ApiError, Unasked};
use meshrow_core::ids::{HlcTimestamp, MemberId, OriginId};
use meshrow_core::token::Token;
use serde::{Deserialize, Serialize};

use super::CATCH_UP_TIME;
use super::questions::Question;
use crate::Node;
use crate::node::unblock;

/// The most stamps in one question.
const STAMPS_AT_ONCE: usize = 10_000;

/// The origins of the writes that a replay or a discard is settling, for as long as this is kept.
pub(in crate::node) type Claim = Arc<HashSet<OriginId>>;
pub(super) type Claims = parking_lot::Mutex<Vec<Weak<HashSet<OriginId>>>>;

/// What a member has done about some stranded writes.
#[derive(Serialize, Deserialize)]
pub(super) struct Dealings {
    is_busy: bool,
    /// Those that 0.5.0 or earlier replayed, each with its replay.
    replayed: Vec<(HlcTimestamp, HlcTimestamp)>,
    /// Whoever holds these has all its row changes and decrees.
    outcomes: Vec<HlcTimestamp>,
}

/// What the members have said so far.
#[derive(Default)]
pub(in crate::node) struct Hearing {
    /// The names of those that have claimed some of the writes too.
    pub busy: Vec<String>,
    pub unasked: Vec<Unasked>,
    /// Those that 0.5.0 or earlier replayed, each with its replay.
    pub replayed: Vec<(HlcTimestamp, HlcTimestamp)>,
}

impl Node {
    pub(in crate::node) fn claim(&self, stamps: &[HlcTimestamp]) -> Claim {
        let claim = Arc::new(stamps.iter().map(|it| it.origin).collect());
        let mut claims = self.0.history.claims.lock();
        claims.retain(|it| it.strong_count() > 0);
        claims.push(Arc::downgrade(&claim));
        claim
    }

    /// Asks the members about writes that this node has claimed. It also gets all that they hold,
    /// since a replay would beat an edit that comes late.
    pub(in crate::node) async fn hear_members(
        &self,
        stamps: &[HlcTimestamp],
        except: &[MemberId],
    ) -> Result<Hearing, ApiError> {
        let (mut holders, mut hearing) = (self.holders(), Hearing::default());
        holders.retain(|it| !except.contains(&it.id));
        for some in stamps.chunks(STAMPS_AT_ONCE) {
            let question = Question::Stranded(some.into());
            let mut answers = self.ask_holders::<Dealings>(&holders, &question);
            while let Some((holder, answer)) = answers.next().await {
                match answer {
                    Ok(Dealings { is_busy: true, .. }) => hearing.busy.push(holder.name.clone()),
                    Ok(Dealings { replayed, outcomes, .. }) => {
                        let outcomes = Vec::from_iter(outcomes.into_iter().map(Token::from));
                        self.wait_for(&outcomes, Some(CATCH_UP_TIME)).await?;
                        hearing.replayed.extend(replayed);
                    }
                    Err(failure) => hearing.unasked.push(holder.unasked(failure)),
                }
            }
            if !hearing.busy.is_empty() || !hearing.unasked.is_empty() {
                break;
            }
        }
        Ok(hearing)
    }

    pub(super) async fn dealings_with(
        &self,
        stamps: Vec<HlcTimestamp>,
    ) -> Result<Dealings, ApiError> {
        let claims = Vec::from_iter(self.0.history.claims.lock().iter().filter_map(Weak::upgrade));
        let is_busy = claims.iter().any(|claim| stamps.iter().any(|it| claim.contains(&it.origin)));
        let disk = self.0.disk.clone();
        unblock(move || {
            let replayed = if is_busy { Vec::new() } else { disk.replayed_here(&stamps) };
            let mut outcomes =
                disk.with_fleet_state(|it| [it.frontier(), vec![it.decree_stamp()]].concat());
            outcomes.retain(|it| it.time > 0);
            Ok(Dealings { is_busy, replayed, outcomes })
        })
        .await
    }
}
