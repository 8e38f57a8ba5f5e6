//! Lets force hear the peers that its survey cannot: members that are starting, and so have no voice,
//! and members that were admitted by a decree that this node lacks. Both still swap summaries.

use std::collections::{BTreeMap, BTreeSet};

use crate::engine::Engine;
use crate::ids::{Address, MemberId, Micros};
use crate::wire::{Purpose, VersionVector};

const MAX_AHEAD: usize = 64;

/// Peers whose last summary had a later decree than this node, each with that decree's number.
pub type Ahead = BTreeMap<Address, u64>;

impl Engine {
    pub(in crate::engine) fn note_decree_of(
        &mut self,
        (from, sender): (Address, MemberId),
        its: &VersionVector,
    ) {
        let held = &self.durable;
        // Force is also how an operator overrules the other side of a fork.
        let is_other_side = self.other_side().any(|(_, address)| address == from)
            || held.has_forked_from(its.decree, its.decree_digest);
        if is_other_side || held.is_retired(sender) {
            return;
        }
        self.ahead.retain(|peer, decree| *peer != from && *decree > held.decree_number());
        if its.decree > held.decree_number() {
            if self.ahead.len() < MAX_AHEAD {
                self.ahead.insert(from, its.decree);
            }
            self.consensus.on_peer_ahead(sender, from);
        } else if held.member(sender).is_some_and(|it| it.member_info.address == from) {
            self.consensus.on_peer_level(sender);
            if its.decree == held.decree_number() && held.voters().contains(&sender) {
                self.consensus.on_voter_running(sender, from);
            }
        }
    }

    /// While a survey runs, asks for the summaries of those who have not answered it.
    pub(in crate::engine) fn help_survey(&mut self, now: Micros) {
        let Some(silent) = self.consensus.unsurveyed(now) else { return };
        let silent = silent.into_iter().filter_map(|id| self.durable.member(id));
        let mut peers: BTreeSet<_> = silent.map(|it| it.member_info.address).collect();
        peers.extend(self.ahead.keys());
        for peer in peers {
            self.send_summary(peer, Some(Purpose::Exchange), None);
        }
    }
}
