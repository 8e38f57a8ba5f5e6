//! A member's part in admitting others: passing requests to the voters, and proposing them in
//! batches.

use std::collections::BTreeMap;

use super::move_requests::MoveRequests;
use crate::consensus::Consensus;
use crate::control::{Admission, Candidate, Decree};
use crate::engine::ADMISSION;
use crate::engine::node::{MAX_NEIGHBOURS, Node};
use crate::fleet_state::Member;
use crate::ids::{Address, MemberId, Micros, SECOND};
use crate::wire::{Message, Purpose, Reply, Tag};

/// A candidate that still waits has asked again by then.
pub const REQUEST_LIFE: Micros = 3 * SECOND;
/// How long a voter leaves a request to each voter that is ahead of it, so that they do not duel.
const TURN: Micros = 2 * SECOND;
const TIMEOUT: Micros = 5 * SECOND;
const MAX_WAITING: usize = 4096;
pub const MAX_BATCH: usize = 256;

#[derive(Debug, Default)]
pub struct Admissions {
    /// One node runs at an address, so a later request from there takes an earlier one's place.
    waiting: BTreeMap<Address, Request<Candidate>>,
    pub(super) moves: MoveRequests,
    pub is_proposing: bool,
    /// Who last answered at the addresses that [`Self::has_lost_address`] asked about, and when.
    tenants: BTreeMap<Address, (MemberId, Micros)>,
    /// The latest eviction that this node knew of when it took those requests.
    eviction: u64,
}

#[derive(Debug)]
pub struct Request<T> {
    pub wish: T,
    pub first_at: Micros,
    pub latest_at: Micros,
}

impl Admissions {
    /// `sender` is the candidate itself, or a member that passes its request on.
    pub fn on_join(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        now: Micros,
        sender: MemberId,
        candidate: Candidate,
    ) {
        if !node.has_voice() || node.durable.admission(&candidate).is_none() {
            return;
        }
        if sender == candidate.member {
            let others = node.durable.voters().iter().filter(|voter| **voter != node.member);
            let join = |candidate| match node.durable.latest_eviction() {
                0 => Message::Join(candidate),
                eviction => Message::CheckedJoin { candidate, eviction },
            };
            for voter in others.filter_map(|voter| node.durable.member(*voter)) {
                node.out.send(voter.member_info.address, join(candidate.clone()));
            }
        }
        let (waiting, address) = (&mut self.waiting, candidate.member_info.address);
        let first_at = waiting.get(&address).map_or(now, |known| known.first_at);
        if waiting.len() < MAX_WAITING || first_at < now {
            waiting.insert(address, Request { wish: candidate, first_at, latest_at: now });
        }
        if self.voters_ahead(node) == Some(0) {
            self.propose(node, consensus, now);
        }
    }

    pub fn propose(&mut self, node: &Node, consensus: &mut Consensus, now: Micros) {
        // A move may bring back the majority that admissions need.
        let moves = self.waiting_moves(node, now);
        if !self.is_proposing
            && node.has_voice()
            && let Some((decree, since)) = moves.or_else(|| self.waiting_admissions(node, now))
            && self.voters_ahead(node).is_some_and(|ahead| since + ahead as Micros * TURN <= now)
        {
            self.is_proposing = true;
            consensus.propose(now, ADMISSION, decree, TIMEOUT);
        }
    }

    /// A request from before an eviction may be the evicted machine's. Any other is soon repeated.
    pub fn drop_requests_before_eviction(&mut self, node: &Node, consensus: &mut Consensus) {
        let latest = node.durable.latest_eviction();
        if std::mem::replace(&mut self.eviction, latest) != latest {
            self.waiting.clear();
            consensus.set_condition(ADMISSION, |_, _| false);
        }
    }

    /// The decree for the candidates that still wait, and since when the first has.
    fn waiting_admissions(&mut self, node: &Node, now: Micros) -> Option<(Decree, Micros)> {
        let (mut batch, mut since) = (BTreeMap::new(), now);
        self.waiting.retain(|_, request| {
            let is_live = now < request.latest_at + REQUEST_LIFE;
            let Some(admission) = node.durable.admission(&request.wish).filter(|_| is_live) else {
                return false;
            };
            since = since.min(request.first_at);
            batch.insert(request.wish.member, admission);
            true
        });
        let batch: Vec<_> = batch.into_values().take(MAX_BATCH).collect();
        (!batch.is_empty()).then_some((Decree::Admit(batch), since))
    }

    /// The members whose place a waiting candidate would take, each with when that last asked.
    pub fn predecessors(&self, node: &Node, now: Micros) -> Vec<(MemberId, Micros)> {
        let live = self.waiting.values().filter(|it| now < it.latest_at + REQUEST_LIFE);
        let admissions =
            live.filter_map(|it| Some((node.durable.admission(&it.wish)?, it.latest_at)));
        admissions.flat_map(|(it, at)| it.replaces.into_iter().map(move |id| (id, at))).collect()
    }

    /// How many voters that are up come before this node, if it is one.
    fn voters_ahead(&self, node: &Node) -> Option<usize> {
        let voters = node.durable.voters();
        let seat = voters.iter().position(|voter| *voter == node.member)?;
        Some(voters[..seat].iter().filter(|voter| self.is_up(node, **voter)).count())
    }

    /// Whether a member is replaced, and another has just answered at its address. It asks again, since
    /// the old directory may be back.
    pub fn has_lost_address(&mut self, node: &mut Node, now: Micros, id: MemberId) -> bool {
        let replaced = node.durable.member(id).filter(|_| node.durable.is_replaced(id));
        let Some(address) = replaced.map(|it| it.member_info.address) else { return false };
        node.send_summary(address, Some(Purpose::Exchange), None);
        let (tenant, at) = *self.tenants.entry(address).or_insert((id, now));
        tenant != id && now < at + SECOND
    }

    pub fn on_summary(&mut self, now: Micros, (from, sender): (Address, MemberId)) {
        self.tenants.entry(from).and_modify(|it| *it = (sender, now));
    }

    /// Whether a member seems to be running. An address that answers may be a candidate's by now.
    pub fn is_up(&self, node: &Node, id: MemberId) -> bool {
        let Some(member) = node.durable.member(id).filter(|it| it.started.is_some()) else {
            return false;
        };
        let tenant = self.waiting.get(&member.member_info.address);
        // Whoever answers at an address is the member that started there last.
        let is_successor = |it: &Member| {
            it.member_info.address == member.member_info.address && it.started > member.started
        };
        id == node.member
            || node.overlay.is_alive(member.member_info.address)
                && member.member_info.address != node.member_info.address
                && self.moves.address_of(id).is_none()
                && tenant.is_none_or(|request| request.wish.member == id)
                && !node.durable.members().any(|(_, it)| is_successor(it))
    }
}

/// Tells newcomers what this node holds, if it is their witness, to save them the round trip.
pub fn welcome(node: &mut Node, batch: &[Admission]) {
    let is_voter = node.durable.voters().contains(&node.member);
    let near =
        node.durable.members().filter(|it| it.1.member_info.region == node.member_info.region);
    let is_small_region = near.filter(|it| it.1.started.is_some()).count() <= MAX_NEIGHBOURS;
    for Admission { candidate, .. } in batch {
        let is_witness =
            is_voter || is_small_region && candidate.member_info.region == node.member_info.region;
        if is_witness && node.is_ready() && !node.durable.has_started(candidate.member) {
            let tag = Tag::new(candidate.origin, Purpose::Witness);
            let reply = Reply::bare(tag);
            node.send_summary(candidate.member_info.address, None, Some(reply));
        }
    }
}
