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

use super::questions::{ASK, ASKED_AGAIN, Backoff};
use super::{Obstacle, Starter, Startup};
use crate::consensus::majority;
use crate::control::Control;
use crate::engine::Action;
use crate::engine::node::{MAX_NEIGHBOURS, Node};
use crate::fleet_state::Member;
use crate::ids::{Address, MemberId, Micros, OriginId, SECOND, TxnId};
use crate::replica::trust::DiskTrust;
use crate::wire::{Hold, Message, Purpose, Reply, Standing, VersionVector};

const NEAREST_ASKED: usize = 3;
/// How many proven members are asked for their summaries at once. They are enough for a proof.
const PROVERS: usize = 2;
/// How many more members a waiting node asks each time, while the voters are silent. One that serves asks one.
const ASKED_IN_TURN: usize = 2;
/// A boot beside running peers, or with all of them, has its proof well before this.
const USUAL_WAIT: Micros = 10 * SECOND;

pub type Group<'a> = Vec<(MemberId, &'a Member)>;

#[derive(Debug, Default)]
pub struct Vouchers {
    /// The proven members that hold this run's start, or that run while it has none.
    proven: BTreeSet<MemberId>,
    /// The members that hold the start, and what else each held when it first said so, and this node lacks.
    takers: BTreeMap<MemberId, VersionVector>,
    /// When it first and last asked.
    asked: Option<(Micros, Micros)>,
    /// Its rounds of asking who is proven.
    holds: Backoff,
    /// Its rounds of asking for more summaries than those of the first proven members.
    polls: Backoff,
    turn: usize,
    /// No seal can go further on this run's word. It is set once the node serves.
    sealable: Option<Micros>,
    /// What voters held of retired members' origins, which the gate leaves for later.
    pub owed: Vec<(OriginId, u64)>,
    has_reported: bool,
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
    /// Notes whether a peer holds this run's start, if its word can count.
    pub(super) fn note_taker(&mut self, peer: MemberId, summary: &VersionVector) {
        if summary.standing == Standing::Outsider || summary.version(self.node.origin) == 0 {
            self.startup.vouchers.takers.remove(&peer);
        } else if self.may_vouch(peer) {
            let takers = &mut self.startup.vouchers.takers;
            takers.entry(peer).or_insert_with(|| summary.clone()).lower_to(summary);
        }
    }

    fn may_vouch(&self, peer: MemberId) -> bool {
        let held = &self.node.durable;
        self.startup.vouchers.proven.contains(&peer)
            || held.voters().contains(&peer)
            || held.stand_ins().contains(&peer)
            || self.other_voters().iter().any(|it| it.0 == peer)
    }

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
    /// only with a holder's report. If some never do, it goes by the proven voters that it is level with.
    pub(super) fn voters_ahead(&self) -> Group<'_> {
        let (held, Vouchers { owed, takers, proven, .. }) =
            (&self.node.durable, &self.startup.vouchers);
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
        // One that is not proven may be an image, which waits for the same writes.
        let sound = level.iter().filter(|it| proven.contains(&it.0)).count();
        let seats = held.voters().len();
        if seats >= sound + majority(seats) { ahead } else { Vec::new() }
    }

    /// The start is synced, so only a word that covers it counts from now on.
    pub(super) fn announce_start(&mut self, now: Micros) {
        self.startup.questions.start_afresh(self.node.durable.origins().len());
        self.startup.vouchers.holds = Backoff::default();
        self.startup.vouchers.polls = Backoff::default();
        // Two proven members may save it a vector from each voter.
        self.startup.vouchers.polls.note(now);
        let proven = std::mem::take(&mut self.startup.vouchers.proven);
        let proven = addresses(self.group(|id, _| proven.contains(&id)));
        self.ask_if_proven(proven.into_iter().collect());
    }

    pub(super) fn review_trust(&mut self) {
        if self.node.trust.is_proven() {
            return;
        }
        self.startup.vouchers.takers.values_mut().for_each(|it| it.leave_out(&self.node.durable));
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
        self.seek_fresh_peers();
        let longest = self.startup.questions.longest_pause().min(SECOND);
        if self.startup.vouchers.holds.is_due(now, longest) {
            self.startup.vouchers.holds.note(now);
            self.seek_proven(now, since);
        }
        // Nobody is proven before the voters are, so their questions do not wait.
        let is_voter = self.node.durable.voters().contains(&self.node.member);
        if is_voter || self.startup.vouchers.polls.is_due(now, self.startup.questions.patience()) {
            self.startup.vouchers.polls.note(now);
            self.ask_unheard(now);
        }
    }

    /// Chooses whom to ask how fresh they are, if the voters' word is not enough.
    fn seek_fresh_peers(&mut self) {
        let gate = self.startup.gate.as_ref().filter(|_| self.lacks_voters_after_boot());
        let is_serving = |id| self.startup.vouchers.proven.contains(&id);
        let peers = Vec::from_iter(gate.iter().flat_map(|it| it.running_or(is_serving)));
        let peers = self.node.rng.choose_multiple(peers, NEAREST_ASKED);
        self.node.reboot.iter_mut().for_each(|it| it.peers.clone_from(&peers));
    }

    fn seek_proven(&mut self, now: Micros, since: Micros) {
        // Its neighbours may all have booted too, and one far member be the only proven one.
        let trust = self.node.trust;
        let more = if trust.is_vouched() || now < since + SECOND { 1 } else { ASKED_IN_TURN };
        let has_voters = self.startup.gate.is_some()
            && !self.lacks_voters_after_boot()
            && self.lack_of_vouchers().is_none();
        let more = if has_voters { 0 } else { more };
        self.startup.vouchers.turn += more;
        self.node.refresh_nearest(now);
        let in_turn = self.members_at(self.startup.vouchers.turn, more).into_iter();
        let near = self.node.circle.iter().take(NEAREST_ASKED).map(|peer| peer.0);
        let running = self.startup.gate.iter().flat_map(|gate| gate.sponsors());
        let voters = addresses(self.group(|id, _| self.node.durable.voters().contains(&id)));
        let mut asked: BTreeSet<_> = in_turn.chain(near).chain(running).chain(voters).collect();
        let known = addresses(self.group(|id, _| self.startup.vouchers.proven.contains(&id)));
        asked.retain(|peer| !known.contains(peer));
        self.ask_if_proven(asked);
    }

    /// Asks for the summaries of the members whose word would count.
    fn ask_unheard(&mut self, now: Micros) {
        let Vouchers { proven, takers, .. } = &self.startup.vouchers;
        let mut some = self.group(|id, _| proven.contains(&id) && !self.has_heard(id));
        if self.startup.gate.is_some() {
            for peer in addresses(some).into_iter().take(PROVERS) {
                self.ask(now, peer, Purpose::Witness);
            }
            return;
        }
        let unheard = self.other_voters().into_iter().filter(|it| !self.has_heard(it.0));
        let (behind, silent): (Group, Group) = unheard.partition(|it| takers.contains_key(&it.0));
        some.extend(behind.into_iter().chain(self.voters_ahead()));
        let (silent, some) = (addresses(silent), addresses(some));
        self.ask_some(now, silent, usize::MAX);
        self.ask_some(now, some, ASKED_AGAIN);
    }

    /// Only a proven member answers a `Hold`.
    fn ask_if_proven(&mut self, mut peers: BTreeSet<Address>) {
        let start = TxnId { origin: self.node.origin, version: 1 };
        let txn = self.startup.gate.is_none().then_some(start);
        let hold = Hold { ticket: self.startup.voucher_ticket(self.node), txn, found: None };
        peers.remove(&self.node.member_info.address);
        peers.into_iter().for_each(|peer| self.node.out.send(peer, Message::Hold(hold.clone())));
    }

    /// The first to answer are the nearest. Others are asked only if those take too long.
    pub fn on_proven_peer(&mut self, now: Micros, from: Address, member: MemberId) {
        let proven = &mut self.startup.vouchers.proven;
        let is_among_first = proven.insert(member) && proven.len() <= PROVERS;
        if is_among_first && !self.node.trust.is_proven() && !self.has_heard(member) {
            self.ask_now(now, from, Purpose::Witness);
        }
    }
}

pub fn addresses(group: Group) -> Vec<Address> {
    group.into_iter().map(|(_, member)| member.member_info.address).collect()
}
