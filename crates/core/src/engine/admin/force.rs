//! Helps the *survey* before a forced decree, which asks who still runs and whether this node has
//! missed a decree.
//!
//! Two kinds of peer cannot answer the survey: members that are starting, and members that this
//! node has not heard of. Both still swap summaries with it, so this module tells consensus what
//! those show.

use std::collections::{BTreeMap, BTreeSet};

use crate::consensus::Consensus;
use crate::engine::admin::fork::Fork;
use crate::engine::node::Node;
use crate::ids::{Address, MemberId, Micros};
use crate::wire::{Purpose, VersionVector};

const MAX_AHEAD: usize = 64;

/// Peers whose last summary had a later decree than this node, each with that decree's number.
#[derive(Debug, Default)]
pub struct Ahead(BTreeMap<Address, u64>);

impl Ahead {
    pub fn note_decree_of(
        &mut self,
        node: &Node,
        consensus: &mut Consensus,
        fork: &Fork,
        (from, sender): (Address, MemberId),
        its: &VersionVector,
    ) {
        let held = &node.durable;
        // Force is also how an operator overrules the other side of a fork.
        let is_other_side = fork.other_side().any(|(_, address)| address == from)
            || held.has_forked_from(its.decree, its.decree_digest);
        if is_other_side || held.is_retired(sender) {
            return;
        }
        self.0.retain(|peer, decree| *peer != from && *decree > held.decree_number());
        if its.decree > held.decree_number() {
            if self.0.len() < MAX_AHEAD {
                self.0.insert(from, its.decree);
            }
            consensus.on_peer_ahead(sender, from);
        } else if held.member(sender).is_some_and(|it| it.member_info.address == from) {
            consensus.on_peer_level(sender);
            if its.decree == held.decree_number() && held.voters().contains(&sender) {
                consensus.on_voter_running(sender, from);
            }
        }
    }

    /// While a survey runs, asks for the summaries of those who have not answered it.
    pub fn help_survey(&self, node: &mut Node, consensus: &mut Consensus, now: Micros) {
        let Some(silent) = consensus.unsurveyed(now) else { return };
        let silent = silent.into_iter().filter_map(|id| node.durable.member(id));
        let mut peers: BTreeSet<_> = silent.map(|it| it.member_info.address).collect();
        peers.extend(self.0.keys());
        for peer in peers {
            node.send_summary(peer, Some(Purpose::Exchange), None);
        }
    }
}
