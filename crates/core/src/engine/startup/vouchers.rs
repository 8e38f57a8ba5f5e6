//! When a disk that may be an old image can serve, and when it counts as proven.
//!
//! The fleet may refuse the writes of an old image. It cannot refuse them once a *sound* member,
//! one whose disk is current, holds this run's start. That member's reports then bring the start to
//! everyone else.
//!
//! A proven member is sound, and so is at least one of any majority of the voters. So the node
//! serves once a proven member or such a majority holds its start. Those peers are its *vouchers*.
//! A proof must outlast the loss of one of them, so it takes two proven members or every voter.

use std::collections::{BTreeMap, BTreeSet};

use super::{Obstacle, Starter, Startup};
use crate::consensus::majority;
use crate::control::Control;
use crate::engine::Action;
use crate::engine::node::{MAX_NEIGHBOURS, Node};
use crate::fleet_state::Member;
use crate::ids::{Address, MILLI, MemberId, Micros, OriginId, SECOND, TxnId};
use crate::replica::trust::DiskTrust;
use crate::wire::{Hold, Message, Purpose, Reply, Standing, VersionVector};

const ASK: Micros = 300 * MILLI;
const NEAREST_ASKED: usize = 3;
/// How many more members a waiting node asks each time. One that serves asks one.
const ASKED_IN_TURN: usize = 12;
/// A boot beside running peers, or with all of them, has its proof well before this.
const USUAL_WAIT: Micros = 10 * SECOND;

pub type Group<'a> = Vec<(MemberId, &'a Member)>;

#[derive(Debug, Default)]
pub struct Vouchers {
    /// The proven members that hold this run's start, or that run while it has none.
    proven: BTreeSet<MemberId>,
    /// The members that hold the start, and what else each held when it first said so.
    takers: BTreeMap<MemberId, VersionVector>,
    /// When it first and last asked.
    asked: Option<(Micros, Micros)>,
    turn: usize,
    /// No seal can go further on this run's word. It is set once the node serves.
    sealable: Option<Micros>,
    /// What voters held of retired members' origins, which the gate leaves for later.
    pub owed: Vec<(OriginId, u64)>,
    has_reported: bool,
}

impl Vouchers {
    pub fn on_summary(&mut self, peer: MemberId, summary: &VersionVector, run: OriginId) {
        if summary.standing != Standing::Outsider && summary.version(run) > 0 {
            self.takers.entry(peer).or_insert_with(|| summary.clone()).lower_to(summary);
        } else {
            self.takers.remove(&peer);
        }
    }
}

impl Startup {
    pub fn awaits_proof(&self, node: &Node) -> bool {
        let asked = self.vouchers.asked.filter(|_| !node.trust.is_proven());
        node.is_ready() && asked.is_some_and(|(first, last)| first + USUAL_WAIT <= last)
    }

    /// It changes with the start. The tickets of strict writes count up from the origin.
    pub fn voucher_ticket(&self, node: &Node) -> u64 {
        node.origin.0.wrapping_sub(1 + u64::from(self.gate.is_some()))
    }
}

impl Starter<'_> {
    /// Whether it has caught up with a member, which also holds this run's start if there is one.
    pub(super) fn has_heard(&self, id: MemberId) -> bool {
        self.has_heard_as(id)
            || self.node.durable.stand_in_for(id).is_some_and(|it| self.has_heard_as(it))
    }

    fn has_heard_as(&self, id: MemberId) -> bool {
        if let Some(gate) = &self.startup.gate {
            return gate.has_answered(id);
        }
        // The rest of an ended origin comes only with a report, and that peer may be waiting too.
        let goal = self.startup.vouchers.takers.get(&id);
        goal.is_some_and(|it| it.is_reached_by(&self.node.durable, |run| self.inbox.is_ended(run)))
    }

    /// The other members that `is_in` picks, less those whose place is vacant.
    pub(super) fn group(&self, is_in: impl Fn(MemberId, &Member) -> bool) -> Group<'_> {
        let others = self
            .node
            .durable
            .members()
            .filter(|(id, it)| *id != self.node.member && is_in(*id, it));
        others
            .filter(|(id, it)| self.has_heard(*id) || !self.is_vacant(it))
            .take(MAX_NEIGHBOURS)
            .collect()
    }

    /// The other voters that may answer. If there is none, any member may know what they did.
    ///
    /// That includes one whose start this disk lacks, since it may have served for long. If it really
    /// has not started, it says so, and its place then counts as vacant.
    pub(super) fn other_voters(&self) -> Group<'_> {
        let (held, twin) = (&self.node.durable, self.node.durable.idle_twin(self.node.member));
        let voters = self.group(|id, _| held.voters().contains(&id) && twin != Some(id));
        if voters.is_empty() { self.group(|_, _| true) } else { voters }
    }

    pub(super) fn silent(&self, group: Group) -> Vec<String> {
        let silent: BTreeMap<_, _> = group.into_iter().filter(|it| !self.has_heard(it.0)).collect();
        silent.into_values().map(|member| member.member_info.name.clone()).collect()
    }

    /// What the word of the members that it has heard is worth.
    fn earned_trust(&self) -> DiskTrust {
        self.worth_of(|id| self.has_heard(id))
    }

    /// Whether a sound member holds this run's start. To catch up with that member, an image may first
    /// need the writes that it has lost.
    pub(super) fn is_start_safe(&self) -> bool {
        self.node.trust.is_vouched()
            || self.worth_of(|id| self.startup.vouchers.takers.contains_key(&id)).is_vouched()
    }

    fn worth_of(&self, counts: impl Fn(MemberId) -> bool) -> DiskTrust {
        let proven = self.startup.vouchers.proven.iter().filter(|id| counts(**id)).count();
        let voters = self.node.durable.voters();
        // A sole voter has only the other members to go by.
        let (heard, seats) = if voters == [self.node.member] {
            let others = self.other_voters();
            (1 + others.iter().filter(|it| counts(it.0)).count(), 1 + others.len())
        } else {
            let heard = voters.iter().filter(|id| **id == self.node.member || counts(**id));
            (heard.count(), voters.len())
        };
        if proven >= 2 || self.other_voters().iter().all(|it| counts(it.0)) {
            DiskTrust::Proven
        } else if proven == 1 || heard >= majority(seats) {
            DiskTrust::Vouched
        } else {
            DiskTrust::Unvouched
        }
    }

    /// Names the silent voters, unless it has all the vouchers that it needs to serve.
    pub(super) fn lack_of_vouchers(&self) -> Option<Obstacle> {
        let needed =
            if self.startup.waits_for_voters { DiskTrust::Proven } else { DiskTrust::Vouched };
        (self.node.trust < needed && self.earned_trust() < needed)
            .then(|| Obstacle::Unvouched(self.silent(self.other_voters())))
    }

    /// The voters that may hold a retired member's last writes, which this disk may have shown. Those come
    /// only with a holder's report. If some never do, it goes by the voters that it is level with.
    pub(super) fn voters_ahead(&self) -> Group<'_> {
        let (held, Vouchers { owed, takers, .. }) = (&self.node.durable, &self.startup.vouchers);
        let is_lacked = |origin| {
            !held.is_closed(origin)
                && owed.iter().any(|it| it.0 == origin && held.version(origin) < it.1)
        };
        if self.node.trust.is_vouched() || !owed.iter().any(|it| is_lacked(it.0)) {
            return Vec::new();
        }
        let is_level = |its: &VersionVector| its.is_reached_by(held, |origin| !is_lacked(origin));
        let (level, ahead): (Group, Group) =
            self.other_voters().into_iter().partition(|it| takers.get(&it.0).is_some_and(is_level));
        let seats = held.voters().len();
        let doubted = usize::from(!held.voters().contains(&self.node.member));
        if seats + doubted >= level.len() + majority(seats) { ahead } else { Vec::new() }
    }

    /// The start is synced, so only a word that covers it counts from now on.
    pub(super) fn announce_start(&mut self) {
        let proven = std::mem::take(&mut self.startup.vouchers.proven);
        let proven = self.group(|id, _| proven.contains(&id));
        self.ask_if_proven(proven.iter().map(|it| it.1.member_info.address).collect());
    }

    pub(super) fn review_trust(&mut self) {
        if self.node.trust.is_proven() {
            return;
        }
        if let Some(me) =
            self.node.durable.member(self.node.member).filter(|_| self.node.trust.is_vouched())
        {
            let sealable =
                self.startup.vouchers.sealable.get_or_insert_with(|| self.node.durable.heard());
            *sealable = me.report().settled.max(*sealable);
        }
        if self.startup.gate.is_some() {
            return;
        }
        // A sole voter has recovered once it has heard from every member, or by force.
        let decides_alone =
            self.node.durable.voters() == [self.node.member] && self.consensus.recovered();
        let earned = if decides_alone { DiskTrust::Proven } else { self.earned_trust() };
        if earned.is_vouched() && !self.node.clone_detector.has_refusers() {
            let has_reported = std::mem::replace(&mut self.startup.vouchers.has_reported, true);
            if !self.node.trust.is_vouched() && !has_reported {
                // With this, others can take the run even while its vouchers are down.
                self.node.out.act(Action::Author(Control::Report(self.node.durable.report())));
            }
            if self.voters_ahead().is_empty() {
                self.set_trust(earned);
            }
        }
    }

    /// Whether a peer has a seal that rests on reports which this disk has lost. Its vouchers were then
    /// retired or unsound, and its rows may undo pruned deletes. With that peer's history they would pass.
    pub(super) fn is_sealed_off(&self, summary: &VersionVector, reply: Option<&Reply>) -> bool {
        let is_shared = |(origin, _): &(OriginId, u64)| summary.version(*origin) > 0;
        !self.node.trust.is_proven()
            && self.startup.vouchers.sealable.is_some_and(|it| it < summary.prune_point)
            // The seals of a fleet that has retired it need none of its reports.
            && (reply.is_some_and(|it| !it.yours.is_empty())
                || self.node.durable.holdings_of(self.node.member).iter().any(is_shared))
    }

    pub(super) fn set_trust(&mut self, trust: DiskTrust) {
        if std::mem::replace(&mut self.node.trust, trust) != trust {
            self.save_trust();
            self.strict.answer_holds(self.node, self.timers.chores_at);
        }
    }

    pub(super) fn seek_vouchers(&mut self, now: Micros) {
        let (trust, asked) = (self.node.trust, self.startup.vouchers.asked);
        if trust.is_proven() || asked.is_some_and(|(_, last)| now < last + ASK) {
            return;
        }
        let since = asked.map_or(now, |(first, _)| first);
        self.startup.vouchers.asked = Some((since, now));
        self.node.reboot.iter_mut().for_each(|it| it.peers = self.startup.answering());
        // Its neighbours may all have booted too, and one far member be the only proven one.
        let more = if trust.is_vouched() || now < since + SECOND { 1 } else { ASKED_IN_TURN };
        self.startup.vouchers.turn += more;
        self.node.refresh_nearest(now);
        let all: Vec<_> =
            self.node.durable.members().map(|(_, it)| it.member_info.address).collect();
        let turn = self.startup.vouchers.turn.wrapping_add(self.node.origin.0 as usize);
        let in_turn = all.iter().cycle().skip(turn % all.len().max(1)).take(more).copied();
        let near = self.node.circle.iter().take(NEAREST_ASKED).map(|peer| peer.0);
        let running = self.startup.gate.iter().flat_map(|gate| gate.sponsors());
        self.ask_if_proven(in_turn.chain(near).chain(running).collect());
        if self.startup.gate.is_none() {
            let unheard = self.other_voters().into_iter().filter(|it| !self.has_heard(it.0));
            let asked = unheard.chain(self.voters_ahead()).map(|it| it.1.member_info.address);
            for voter in asked.collect::<BTreeSet<_>>() {
                self.node.send_summary(voter, Some(Purpose::Exchange), None);
            }
        }
    }

    /// Only a proven member answers a `Hold`.
    fn ask_if_proven(&mut self, mut peers: BTreeSet<Address>) {
        let start = TxnId { origin: self.node.origin, version: 1 };
        let txn = self.startup.gate.is_none().then_some(start);
        let hold = Hold { ticket: self.startup.voucher_ticket(self.node), txn, found: None };
        peers.remove(&self.node.member_info.address);
        peers.into_iter().for_each(|peer| self.node.out.send(peer, Message::Hold(hold.clone())));
    }

    pub fn on_proven_peer(&mut self, from: Address, member: MemberId) {
        self.startup.vouchers.proven.insert(member);
        if !self.node.trust.is_proven() && !self.has_heard(member) {
            self.node.send_summary(from, Some(Purpose::Witness), None);
        }
    }
}
