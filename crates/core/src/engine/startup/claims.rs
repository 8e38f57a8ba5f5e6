//! Keeps clients from a node that may have shown claims which the voters have saved, and not yet applied.
//!
//! A claim is committed once most voters have saved it, and no summary shows that. So the voters name such claims
//! to a starting node. If its disk may be old or new, it answers only once each is applied or dropped. That can take
//! a decree, so the node votes meanwhile as if it were ready.

use std::collections::BTreeMap;

use super::{Obstacle, Starter, Startup};
use crate::engine::node::Node;
use crate::engine::{Action, State};
use crate::ids::OriginId;
use crate::replica::mark::Assurance;
use crate::wire::Reply;

pub(super) struct Claims {
    /// The last slot to wait for in each term. It is absent if the disk holds all that its node has shown.
    awaited: Option<BTreeMap<OriginId, u64>>,
    /// What the host was last told.
    shown: State,
}

impl Claims {
    pub fn new(assurance: &Assurance, is_current: bool) -> Self {
        let is_trusted = is_current || matches!(assurance, Assurance::Operator(_));
        Self { awaited: (!is_trusted).then(BTreeMap::new), shown: State::Waiting }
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
    /// Tells the host of any change.
    pub(super) fn show_state(&mut self) {
        let (held, claims) = (&self.node.durable, &mut self.startup.claims);
        // The node has its peers' decrees by then, so a term that it does not know is long over.
        let is_lacked = |(term, slot): (&_, &u64)| held.slot_of(*term).is_some_and(|it| it < *slot);
        let is_held_back = self.node.is_ready()
            && claims.shown != State::Ready
            // An operator has then given up the last claims.
            && !held.is_term_broken()
            && claims.awaited.iter().flatten().any(is_lacked);
        let state = if is_held_back { State::Announcing } else { self.node.state };
        if std::mem::replace(&mut claims.shown, state) != state {
            self.node.out.act(Action::State(state));
        }
        if is_held_back {
            self.note_obstacle(Obstacle::Claims);
        }
    }
}
