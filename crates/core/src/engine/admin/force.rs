//! Helps the *survey* before a forced decree, which asks who still runs and whether this node has
//! missed a decree.
//!
//! Two kinds of peer cannot answer the survey: members that are starting, and members that this
//! node has not heard of. Both still swap summaries with it, so this module tells consensus what
//! those show. A slow member may not answer in time, so it also tells who shows other signs of life.

use std::collections::{BTreeMap, BTreeSet};

use crate::consensus::{Consensus, SURVEY};
use crate::engine::admin::fork::Fork;
use crate::engine::node::Node;
use crate::ids::{Address, MemberId, Micros};
use crate::wire::{Purpose, Standing, VersionVector};

const MAX_AHEAD: usize = 64;

#[derive(Debug, Default)]
pub struct Surveyor {
    /// Peers whose last summary had a later decree than this node, each with that decree's number.
    ahead: BTreeMap<Address, u64>,
    /// It is kept only while force is asked for.
    signs: Signs,
}

#[derive(Debug, Default)]
struct Signs {
    /// Who sent the last frame from each address, and when.
    frames: BTreeMap<Address, (MemberId, Micros)>,
    /// The time of each silent member's latest transaction, and when it came if that was during the survey.
    writes: BTreeMap<MemberId, (Micros, Option<Micros>)>,
    /// Those whose last summary showed that they decide nothing here: they are starting, or on another side.
    harmless: BTreeSet<MemberId>,
}

impl Signs {
    fn show_life(&mut self, node: &Node, now: Micros, id: MemberId) -> Option<Address> {
        let member = node.durable.member(id)?;
        let (address, latest) = (member.member_info.address, node.durable.last_heard(member));
        let written = self.writes.entry(id).or_insert((latest, None));
        if written.0 != latest {
            *written = (latest, Some(now));
        }
        let is_recent = |at: Micros| now < at + SURVEY;
        let is_alive = match self.frames.get(&address) {
            // Another directory has its place.
            _ if address == node.member_info.address => false,
            Some((sender, _)) if *sender != id => false,
            frame => node.is_running(id) || frame.is_some_and(|it| is_recent(it.1)),
        };
        let is_alive = is_alive || written.1.is_some_and(is_recent);
        (is_alive && !self.harmless.contains(&id)).then_some(address)
    }
}

impl Surveyor {
    pub fn on_frame(
        &mut self,
        consensus: &Consensus,
        now: Micros,
        from: Address,
        sender: MemberId,
    ) {
        if consensus.is_forcing() {
            self.signs.frames.insert(from, (sender, now));
        }
    }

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
        if consensus.is_forcing() && (is_other_side || its.standing != Standing::Ready) {
            self.signs.harmless.insert(sender);
        } else {
            self.signs.harmless.remove(&sender);
        }
        if is_other_side || held.is_retired(sender) {
            return;
        }
        self.ahead.retain(|peer, decree| *peer != from && *decree > held.decree_number());
        if its.decree > held.decree_number() {
            if self.ahead.len() < MAX_AHEAD {
                self.ahead.insert(from, its.decree);
            }
            consensus.on_peer_ahead(sender, from);
        } else if held.member(sender).is_some_and(|it| it.member_info.address == from) {
            consensus.on_peer_level(sender);
            if its.decree == held.decree_number() && held.voters().contains(&sender) {
                consensus.on_voter_running(sender, from);
            }
        }
    }

    /// While a survey runs, asks for the summaries of those who have not answered it, and says which seem alive.
    pub fn help_survey(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        fork: &Fork,
        now: Micros,
    ) {
        if !consensus.is_forcing() {
            self.signs = Signs::default();
        }
        let Some(silent) = consensus.unsurveyed(now) else { return };
        let other_side = BTreeSet::from_iter(fork.reported_side(node).map(|(id, _)| id));
        let ours = silent.iter().filter(|id| !other_side.contains(id));
        let alive = ours.filter_map(|id| Some((*id, self.signs.show_life(node, now, *id)?)));
        consensus.on_alive(alive, node.durable.voters());
        let silent = silent.into_iter().filter_map(|id| node.durable.member(id));
        let mut peers: BTreeSet<_> = silent.map(|it| it.member_info.address).collect();
        peers.extend(self.ahead.keys());
        for peer in peers {
            node.send_summary(peer, Some(Purpose::Exchange), None);
        }
    }
}
