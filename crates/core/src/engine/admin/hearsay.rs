//! Passes the word of a fork from neighbour to neighbour, since few nodes may meet the other side.
//!
//! Hearsay is only for the operator. A node ignores a peer, or gives way to it, only on what it has
//! seen itself.

use std::collections::BTreeMap;

use super::fork::{MAX_PEERS, MEMORY, Peers};
use crate::engine::node::Node;
use crate::fleet_state::FleetState;
use crate::ids::{Micros, SECOND};
use crate::wire::{Message, OtherSide};

/// A sighting counts for this much less each time that it is passed on, so that it cannot circle for ever.
const HOP: Micros = SECOND;
/// How many sightings one message has.
const SAMPLE: usize = 64;

#[derive(Debug, Default)]
pub struct Hearsay(Peers);

impl Hearsay {
    pub fn on_word(&mut self, held: &FleetState, now: Micros, word: OtherSide) {
        // Whoever has forked from the sender has then forked from this node too.
        if held.decree_digest(word.decree) != Some(word.decree_digest) {
            return;
        }
        for (address, member, left) in word.peers {
            let until = now + left.min(MEMORY).saturating_sub(HOP);
            if self.0.get(&address).map_or(self.0.len() < MAX_PEERS, |known| known.1 < until) {
                self.0.insert(address, (member, until));
            }
        }
    }

    /// Those that this node has `met`, and those that it has heard of and that have not come over since.
    pub fn with(&self, met: &Peers, held: &FleetState) -> Peers {
        let mut all = self.0.clone();
        let mut tenants = BTreeMap::new();
        for (_, it) in held.members().filter(|(_, it)| all.contains_key(&it.member_info.address)) {
            let joined = tenants.entry(it.member_info.address).or_insert(it.joined);
            *joined = it.joined.max(*joined);
        }
        all.retain(|address, (id, _)| {
            !tenants.get(address).is_some_and(|latest| {
                held.is_retired(*id) || held.member(*id).is_some_and(|it| it.joined < *latest)
            })
        });
        all.extend(met);
        all
    }

    pub fn pass_on(&mut self, node: &mut Node, now: Micros, met: &Peers) {
        self.0.retain(|_, (_, until)| now < *until);
        if self.0.is_empty() && met.is_empty() || !node.is_ready() {
            return;
        }
        let all = self.with(met, &node.durable);
        let (decree, decree_digest) = (node.durable.decree_number(), node.durable.latest_digest());
        for neighbour in node.overlay.neighbours().into_iter().filter(|it| !all.contains_key(it)) {
            let peers = all.iter().map(|(at, (id, until))| (*at, *id, until.saturating_sub(now)));
            let peers = node.rng.choose_multiple(peers, SAMPLE);
            node.out
                .send(neighbour, Message::OtherSide(OtherSide { decree, decree_digest, peers }));
        }
    }
}
