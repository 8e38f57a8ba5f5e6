//! Measures staleness once more, with the claims that voters have saved and not applied.
//!
//! Such a claim may have been acknowledged, so clients must be told that a node lacks it. But no node can apply
//! it while its term cannot be closed, however well it is in touch. So the rest of the engine leaves it out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::{MAX_AHEAD, Me, Said};
use crate::fleet_state::FleetState;
use crate::ids::{MemberId, Micros};
use crate::term::Bundle;

/// Its times are on the clock of [`Freshness`](super::Freshness).
#[derive(Debug, Default)]
pub(super) struct Claims {
    pub fresh_at: Option<Micros>,
    /// For each peer, the latest answer whose position this node has reached, and whose claim it has applied.
    pub reached: BTreeMap<MemberId, Said>,
    /// Answers of which it lacks only the claim, oldest first.
    ahead: BTreeMap<MemberId, VecDeque<Said>>,
    /// It has applied all the claims that it had saved by then.
    applied_at: Option<Micros>,
    /// The next such time, and the last claim by then.
    applying: Option<(Micros, Arc<Bundle>)>,
}

impl Claims {
    /// Takes an answer whose position has been reached.
    pub fn add(&mut self, peer: MemberId, said: Said) {
        let answers = self.ahead.entry(peer).or_default();
        if answers.len() == MAX_AHEAD {
            answers.remove(1);
        }
        answers.push_back(said);
    }

    pub fn is_waiting(&self) -> bool {
        !self.ahead.is_empty() || self.applying.is_some()
    }

    pub fn look(&mut self, time: Micros, me: Me, fleet_state: &FleetState) {
        let is_applied =
            |said: &Said| said.claims.last.is_none_or(|it| fleet_state.has_record_of(it));
        self.ahead.retain(|peer, answers| {
            // A claim that is dropped is never applied, so a later answer takes that one's place.
            if let Some(last) = answers.iter().rposition(is_applied) {
                let said = answers[last];
                answers.drain(..=last);
                let latest = self.reached.entry(*peer).or_insert(said);
                *latest = std::cmp::max_by_key(*latest, said, |it| it.asked_at);
                let fresh_at = said.claims.stale.and_then(|it| said.asked_at.checked_sub(it));
                self.fresh_at = self.fresh_at.max(fresh_at);
            }
            !answers.is_empty() && fleet_state.member(*peer).is_some()
        });
        self.reached.retain(|peer, _| fleet_state.member(*peer).is_some());
        let applied = self.applying.take_if(|(_, claim)| !is_in_doubt(claim, fleet_state));
        self.applied_at = self.applied_at.max(applied.map(|(at, _)| at));
        match me.claim {
            Some(claim) => _ = self.applying.get_or_insert((time, claim.clone())),
            None => self.applied_at = Some(time),
        }
    }

    /// The last moment, up to `time`, by which it has applied all that it had saved itself.
    pub fn applied_by(&self, time: Micros, me: Me) -> Option<Micros> {
        if me.claim.is_some() { self.applied_at } else { Some(time) }
    }
}

/// Whether a saved claim may have been acknowledged, and this node lacks it. A sole voter publishes it before anybody is
/// answered, and an operator who breaks a term gives up its last claims.
pub(in crate::engine::acks) fn is_in_doubt(claim: &Bundle, fleet_state: &FleetState) -> bool {
    fleet_state.lacks_bundle(claim)
        && !fleet_state.is_term_broken()
        && fleet_state.term().is_some_and(|it| it.acceptors.len() > 1)
}
