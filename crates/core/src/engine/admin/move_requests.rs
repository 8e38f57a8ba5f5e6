//! Every node's part in moves: passing the requests on, and proposing them in batches.
//!
//! A request also says where a voter's disk now is. If too few voters have stayed, the moved ones
//! are asked there, and the decree then needs every voter.

use std::collections::{BTreeMap, BTreeSet};

use crate::consensus::Consensus;
use crate::control::{Decree, Move};
use crate::engine::State;
use crate::engine::admin::admissions::Admissions;
use crate::engine::admin::admissions::{MAX_BATCH, REQUEST_LIFE, Request};
use crate::engine::node::Node;
use crate::ids::{Address, MemberId, Micros};
use crate::wire::Message;

/// By the member that each disk was.
#[derive(Debug, Default)]
pub struct MoveRequests(BTreeMap<MemberId, Request<Move>>);

impl MoveRequests {
    /// Where a disk of this member waits for its move.
    pub fn address_of(&self, member: MemberId) -> Option<Address> {
        self.0.get(&member).map(|it| it.wish.member_info.address)
    }
}

impl Admissions {
    /// `sender` is the moved disk itself, or a node that passes its request on. This node's own
    /// request also goes to the peers that are `answering` it.
    pub fn on_move(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        now: Micros,
        sender: MemberId,
        wish: Move,
        answering: Vec<Address>,
    ) {
        let is_own = wish.member_info.address == node.member_info.address;
        let is_own_clone = wish.from == node.member && !is_own;
        if node.state == State::Expelled || is_own_clone || !node.durable.allows_move(&wish) {
            return;
        }
        if sender == wish.from {
            let mut peers = BTreeSet::new();
            for voter in node.durable.voters() {
                peers.extend(node.durable.member(*voter).map(|it| it.member_info.address));
                peers.extend(self.moves.address_of(*voter));
            }
            if is_own {
                peers.extend(answering);
            }
            peers.retain(|peer| {
                ![node.member_info.address, wish.member_info.address].contains(peer)
            });
            peers.into_iter().for_each(|peer| node.out.send(peer, Message::Move(wish.clone())));
        }
        let first_at = self.moves.0.get(&wish.from).map_or(now, |known| known.first_at);
        self.moves.0.insert(wish.from, Request { wish, first_at, latest_at: now });
        self.propose(node, consensus, now);
    }

    /// The decree for the disks that still wait, and since when the first has.
    pub fn waiting_moves(&mut self, node: &Node, now: Micros) -> Option<(Decree, Micros)> {
        let requests = &mut self.moves.0;
        requests.retain(|_, it| {
            now < it.latest_at + REQUEST_LIFE && node.durable.allows_move(&it.wish)
        });
        let since = requests.values().map(|it| it.first_at).min()?;
        let mut batch: Vec<_> = requests.values().map(|it| it.wish.clone()).collect();
        batch.sort_by_key(|it| !node.durable.voters().contains(&it.from));
        batch.truncate(MAX_BATCH);
        Some((Decree::Move(batch), since))
    }
}
