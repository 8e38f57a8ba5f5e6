//! Keeps clients from a node that may have shown claims which the voters have saved, and not yet applied.
//!
//! A claim is committed once most voters have saved it, and no summary shows that. So the voters name such claims
//! to a starting node. If its disk may be old or new, it answers only once each is applied or dropped. That can take
//! a decree, so the node votes meanwhile as if it were ready. But it saves its disk as unvouched, so that a restart
//! asks the voters again.
//!
//! It waits in the same way for a retired member's last writes, if their holders have moved. Those pass them on
//! only after a decree.

use std::collections::BTreeMap;

use super::{Obstacle, Starter, Startup};
use crate::engine::node::Node;
use crate::engine::{Action, State};
use crate::ids::OriginId;
use crate::replica::mark::Assurance;
use crate::replica::trust::DiskTrust;
use crate::wire::Reply;

pub(super) struct Claims {
    /// The last slot to wait for in each term. It is absent if the node need not wait.
    awaited: Option<BTreeMap<OriginId, u64>>,
    /// The versions to wait for, of retired members' origins.
    of_movers: Vec<(OriginId, u64)>,
    /// The disk holds all that its node has shown, so any wait is only its operator's wish.
    is_sound: bool,
    /// What the host was last told.
    shown: State,
}

impl Claims {
    pub fn new(assurance: &Assurance, is_sound: bool, waits_for_voters: bool) -> Self {
        let is_trusted =
            is_sound && !waits_for_voters || matches!(assurance, Assurance::Operator(_));
        Self {
            awaited: (!is_trusted).then(BTreeMap::new),
            of_movers: Vec::new(),
            is_sound,
            shown: State::Waiting,
        }
    }

    pub fn await_movers(&mut self, held: Vec<(OriginId, u64)>) {
        if self.awaited.is_some() {
            self.of_movers = held;
        }
    }

    pub fn on_reply(&mut self, reply: &Reply) {
        if let (Some(awaited), Some((term, slot))) = (&mut self.awaited, reply.saved) {
            let last = awaited.entry(term).or_default();
            *last = slot.max(*last);
        }
    }
}

impl Startup {
    /// The node's state, as far as clients are concerned.
    pub fn shown_state(&self) -> State {
        self.claims.shown
    }

    /// Whether only such claims keep clients out.
    pub fn awaits_claims(&self, node: &Node) -> bool {
        node.is_ready() && self.claims.shown != State::Ready
    }
}

impl Starter<'_> {
    fn last_obstacle(&self) -> Option<Obstacle> {
        let (held, claims) = (&self.node.durable, &self.startup.claims);
        // The node has its peers' decrees by then, so a term that it does not know is long over.
        let is_lacked = |(term, slot): (&_, &u64)| held.slot_of(*term).is_some_and(|it| it < *slot);
        let is_owed =
            |(origin, last): &(_, u64)| held.version(*origin) < *last && !held.is_closed(*origin);
        let lacks_claims = claims.shown != State::Ready
            // An operator has then given up the last claims.
            && !held.is_term_broken()
            && claims.awaited.iter().flatten().any(is_lacked);
        let lacks_writes = claims.shown != State::Ready && claims.of_movers.iter().any(is_owed);
        lacks_claims.then_some(Obstacle::Claims).or(lacks_writes.then_some(Obstacle::Movers))
    }

    /// Saves how far the next run may trust the disk.
    pub(super) fn save_trust(&mut self) {
        let is_in_doubt = self.last_obstacle().is_some() && !self.startup.claims.is_sound;
        let most = if is_in_doubt { DiskTrust::Unvouched } else { DiskTrust::Proven };
        self.consensus.save_trust(self.node.trust.min(most));
    }

    /// Tells the host of any change.
    pub(super) fn show_state(&mut self) {
        let is_due = self.startup.awaits_claims(self.node);
        if is_due {
            self.save_trust();
        }
        let obstacle = self.last_obstacle().filter(|_| is_due);
        let is_held_back = obstacle.is_some();
        // Otherwise a restart would not carry on as it was.
        let is_saving = is_due && !self.consensus.is_saved();
        let state = if is_held_back || is_saving { State::Announcing } else { self.node.state };
        if std::mem::replace(&mut self.startup.claims.shown, state) != state {
            self.node.out.act(Action::State(state));
        }
        if let Some(obstacle) = obstacle {
            self.note_obstacle(obstacle);
        }
    }
}
