//! Keeps a starting node from serving clients until it has what its peers had at first contact.
//!
//! A returning member catches up with up to three peers. If none answers for a while, and its
//! disk is known to be current, the gate opens anyway. A new member must hear from particular peers,
//! as [`newcomer`] explains.
//!
//! The peers that it catches up with are its *targets*. They are the witnesses that it has asked for by name,
//! and a few others, so their number does not grow with the fleet.

mod newcomer;
mod unshared;

use std::collections::{BTreeMap, BTreeSet};

use super::Obstacle;
use crate::consensus::majority;
use crate::control::Candidate;
use crate::engine::delivery::inbox::Inbox;
use crate::fleet_state::{FleetState, Member};
use crate::ids::{Address, MILLI, MemberId, Micros, OriginId, SECOND};
use crate::replica::mark::Assurance;
use crate::wire::{Purpose, Reply, Standing, VersionVector};

/// An intact member serves alone after this long without word from a running peer.
pub const ALONE: Micros = 4 * SECOND;
/// The same, for one that knows of no other member and has only its seeds to try.
const ONLY_SEEDS: Micros = SECOND;
/// After the first running peer answers, others have this long to show that they hold more.
const SECOND_OPINION: Micros = 300 * MILLI;
const ENOUGH_OPINIONS: usize = 3;
/// A node that knows of no more members than this takes them all as targets while they are starting.
const FEW: usize = 12;
/// How long the goal of a target that has fallen silent is kept.
const MEMORY: Micros = 60 * SECOND;
/// A starting node looks at its gate far more often than this.
const STALL: Micros = SECOND;
/// How long peers may take none of what only this disk holds, before it counts as refused.
const HANDOVER: Micros = 8 * SECOND;

#[derive(Debug, PartialEq, Eq)]
pub enum Passage {
    Closed(Obstacle),
    Open {
        alone: bool,
    },
    /// The disk holds transactions that the fleet no longer takes.
    Expelled,
}

#[derive(Debug)]
pub struct Gate {
    me: Candidate,
    /// How long it may wait for a peer before it serves alone. An intact member holds all that
    /// it ever showed. Any other disk must hear from a peer.
    patience: Option<Micros>,
    others: usize,
    second_opinion: Micros,
    targets: BTreeMap<Address, Target>,
    /// Those that have left a question unanswered. If one is only slow, a new goal would always be higher.
    lapsed: BTreeMap<Address, Target>,
    /// Whether any number of starting peers may become targets.
    pub takes_everyone: bool,
    shunned: BTreeMap<Address, Micros>,
    /// Addresses at which something other than a member has answered.
    absent: BTreeSet<Address>,
    /// When it started, or last heard from a running peer.
    quiet_since: Micros,
    looked_at: Micros,
    /// Since when it has been listening for peers.
    pub since: Micros,
    /// When it first knew of its admission.
    admitted_at: Option<Micros>,
    /// What the disk held when the run began.
    brought: Vec<(OriginId, u64)>,
    /// How much of this disk its peers lack, and since when they have taken none of it.
    unshared: Option<(u64, Micros)>,
}

#[derive(Debug)]
struct Target {
    member: MemberId,
    /// The peer's first summary, less what this node holds, and what the peer has since ceased to hold.
    goal: VersionVector,
    latest: VersionVector,
    is_witness: bool,
    /// See [`Reply::has_booted`].
    has_booted: Option<bool>,
    /// See [`Reply::lacks`].
    lacks: Option<u64>,
    /// Whether what it holds of frozen origins is left for later.
    skips_frozen: bool,
    first_at: Micros,
    /// Since when it has owed an answer.
    asked_at: Option<Micros>,
}

impl Gate {
    pub fn new(
        now: Micros,
        me: Candidate,
        fleet_state: &FleetState,
        has_seeds: bool,
        is_returning: bool,
    ) -> Self {
        let others = fleet_state.members().filter(|(id, _)| *id != me.member).count();
        let patience = match (others, has_seeds) {
            (0, false) => 0,
            (0, true) => ONLY_SEEDS,
            _ => ALONE,
        };
        Self {
            patience: is_returning.then_some(patience),
            me,
            others,
            second_opinion: SECOND_OPINION,
            targets: BTreeMap::new(),
            lapsed: BTreeMap::new(),
            takes_everyone: false,
            shunned: BTreeMap::new(),
            absent: BTreeSet::new(),
            quiet_since: now,
            looked_at: now,
            since: now,
            admitted_at: None,
            brought: fleet_state.origins().iter().map(|(id, held)| (*id, held.version)).collect(),
            unshared: None,
        }
    }

    /// A mark that is ahead of the disk belies an operator's word for it. The first peer to answer may
    /// then be an image too, so far ones get the time that they need to refuse what it holds.
    pub fn given(self, assurance: &Assurance, held: &FleetState) -> Self {
        match assurance {
            Assurance::Operator(Some(mark)) if !mark.is_reached_by(held) => {
                Self { second_opinion: ALONE, ..self }
            }
            _ => self,
        }
    }

    /// The peers whose summaries it needs again.
    pub fn peers<'a>(&'a self, inbox: &'a Inbox) -> impl Iterator<Item = Address> {
        let needed = move |target: &Target| {
            !target.is_witness
                || !inbox.admitted().is_empty()
                    && (self.unshared.is_some() || !target.is_reached(inbox.admitted(), inbox))
        };
        self.targets.iter().filter(move |(_, target)| needed(target)).map(|(peer, _)| *peer)
    }

    /// Whether its peers' counts of what they lack decide if this disk is refused.
    pub fn counts_unshared(&self) -> bool {
        self.unshared.is_some()
    }

    pub fn on_question(&mut self, now: Micros, peer: Address) {
        self.targets.entry(peer).and_modify(|it| it.asked_at = it.asked_at.or(Some(now)));
    }

    /// Whether an answer from this peer could tell it something, though it is no witness.
    pub fn wants_word_of(&self, peer: Address, standing: Option<Standing>) -> bool {
        match self.targets.get(&peer) {
            Some(target) => standing.is_some_and(|it| it != target.latest.standing),
            None => self.has_room_for(standing.unwrap_or(Standing::Starting)),
        }
    }

    pub fn knows_many(&self) -> bool {
        self.others > FEW
    }

    /// Whether the fleet is large, and one of its voters has answered as a witness.
    pub fn has_heard_a_voter_of_many(&self, held: &FleetState) -> bool {
        self.knows_many() && self.voters(held).any(|(id, _)| self.witness_for(id, held).is_some())
    }

    pub fn has_enough_opinions(&self) -> bool {
        self.running().count() >= ENOUGH_OPINIONS
    }

    fn has_room_for(&self, standing: Standing) -> bool {
        let is_spare = |it: &&Target| !it.is_witness && it.latest.standing != Standing::Ready;
        let most = if self.knows_many() { ENOUGH_OPINIONS } else { FEW };
        !self.has_enough_opinions()
            && (standing == Standing::Ready
                || self.takes_everyone
                || self.targets.values().filter(is_spare).count() < most)
    }

    /// The members' disks that have answered lately.
    pub fn answering(&self) -> impl Iterator<Item = Address> {
        self.targets.keys().copied()
    }

    /// A few peers that can pass a request to the voters.
    pub fn sponsors(&self) -> Vec<Address> {
        self.running().map(|(peer, _)| *peer).take(ENOUGH_OPINIONS).collect()
    }

    pub fn forget(&mut self, peer: Address) {
        self.targets.remove(&peer);
        self.lapsed.remove(&peer);
        self.absent.insert(peer);
    }

    pub fn shun(&mut self, now: Micros, peer: Address) {
        self.forget(peer);
        self.shunned.retain(|_, until| now < *until);
        self.shunned.insert(peer, now + ALONE);
    }

    pub fn on_reply(
        &mut self,
        now: Micros,
        (from, member): (Address, MemberId),
        summary: &VersionVector,
        reply: &Reply,
    ) {
        let shunned = self.shunned.get(&from).is_some_and(|until| now < *until);
        if shunned || summary.standing == Standing::Outsider {
            return self.forget(from);
        }
        if summary.standing == Standing::Ready {
            self.quiet_since = now;
        }
        // A reply that was overtaken must not lower what a witness has said since. If the witness
        // really has gone back, its word runs out and it is asked again.
        let is_ahead = |it: &Target| it.is_witness && it.goal.decree > summary.decree;
        if self.targets.get(&from).is_some_and(|it| it.member == member && is_ahead(it)) {
            return;
        }
        let is_full = !self.has_room_for(summary.standing);
        let is_witness = reply.tag.purpose == Purpose::Witness;
        let lapsed = self.lapsed.remove(&from).filter(|it| {
            it.member == member && it.goal.decree <= summary.decree && (it.is_witness || !is_full)
        });
        self.targets.extend(lapsed.map(|target| (from, target)));
        match self.targets.get_mut(&from).filter(|target| target.member == member) {
            Some(target)
                if target.latest.standing == summary.standing
                    && target.is_witness >= is_witness =>
            {
                target.goal.lower_to(summary);
                (target.latest, target.asked_at) = (summary.clone(), None);
                target.lacks = reply.lacks;
                target.has_booted = target.has_booted.max(reply.has_booted);
            }
            None if is_full && !is_witness => {}
            known => {
                let target = Target {
                    member,
                    goal: summary.clone(),
                    latest: summary.clone(),
                    is_witness: is_witness || known.as_ref().is_some_and(|it| it.is_witness),
                    has_booted: reply.has_booted.max(known.as_ref().and_then(|it| it.has_booted)),
                    lacks: reply.lacks.or(known.and_then(|it| it.lacks)),
                    skips_frozen: summary.standing == Standing::Starting,
                    first_at: now,
                    asked_at: None,
                };
                self.targets.insert(from, target);
            }
        }
    }

    fn running(&self) -> impl Iterator<Item = (&Address, &Target)> {
        self.targets.iter().filter(|(_, target)| target.latest.standing == Standing::Ready)
    }

    /// The targets that were running when they last answered, or are known to have started since.
    pub fn running_or(&self, has_started: impl Fn(MemberId) -> bool) -> Vec<Address> {
        let runs = |it: &Target| it.latest.standing == Standing::Ready || has_started(it.member);
        self.targets.iter().filter(|(_, it)| runs(it)).map(|(peer, _)| *peer).collect()
    }

    pub fn has_answered(&self, member: MemberId) -> bool {
        self.targets.values().any(|target| target.member == member)
    }

    /// Whether a member or its stand-in has answered from a disk that cannot be a clone.
    pub fn has_heard_original(&self, member: MemberId, held: &FleetState) -> bool {
        let ids = [Some(member), held.stand_in_for(member)];
        self.targets.iter().filter(|(_, it)| ids.contains(&Some(it.member))).any(|(at, it)| {
            it.latest.standing == Standing::Ready
                || held.is_home_of(member, *at) && !held.has_moved(it.member)
        })
    }

    /// Whether a member has answered from a disk that is no image, since it runs, or only its process has restarted.
    /// A clone with its machine's memory says the latter too, so that counts only at home, unless `anywhere`.
    pub fn has_heard_sound(&self, member: MemberId, held: &FleetState, anywhere: bool) -> bool {
        self.targets.iter().filter(|(_, it)| it.member == member).any(|(at, it)| {
            let is_placed = anywhere || held.is_home_of(member, *at) && !held.has_moved(member);
            it.latest.standing == Standing::Ready || it.has_booted == Some(false) && is_placed
        })
    }

    /// What voters held of retired members' origins, beyond this disk. It asks those that are at home, or else those
    /// that have moved.
    pub fn held_of_retired(
        &self,
        held: &FleetState,
        inbox: &Inbox,
        at_home: bool,
    ) -> Vec<(OriginId, u64)> {
        let is_voter = |id| held.voters().contains(id) || held.stand_ins().contains(id);
        let holders = self.targets.iter().filter(|(at, it)| {
            let is_home = held.voters().contains(&it.member) && held.is_home_of(it.member, **at);
            is_home == at_home && (is_voter(&it.member) || held.next_id_of(it.member).is_some())
        });
        let goals = holders.flat_map(|(_, it)| it.goal.held.iter().copied());
        goals.filter(|it| held.version(it.0) < it.1 && inbox.is_retired(it.0)).collect()
    }

    pub fn is_running(&self, member: MemberId) -> bool {
        self.running().any(|(_, target)| target.member == member)
    }

    /// Whether enough voters are running to admit this disk as a new member.
    pub fn could_be_admitted(&self, held: &FleetState) -> bool {
        let running = self.voters(held).filter(|(id, _)| self.is_running(*id));
        running.count() >= majority(held.voters().len())
    }

    /// If the disk `is_rolled_back`, every peer that answers must take what it could bring in late.
    pub fn passage(
        &mut self,
        now: Micros,
        held: &FleetState,
        inbox: &Inbox,
        is_rolled_back: bool,
    ) -> Passage {
        if std::mem::replace(&mut self.looked_at, now) + STALL < now {
            // The process was paused, so the silence was its own.
            (self.quiet_since, self.since, self.unshared) = (now, now, None);
        }
        let is_new = self.patience.is_none() && !held.has_started(self.me.member);
        let silent = self.targets.extract_if(.., |_, target| {
            target.goal.leave_out(held);
            // If this node took a rolled-back disk's start, the peer vouches for the other copy's
            // last writes only after this node has started and reported that.
            target.skips_frozen |= !is_new && now >= target.first_at + HANDOVER;
            // Nobody asks a witness again while its answer needs no update.
            let is_done = self.unshared.is_none() && target.is_reached(held, inbox);
            if target.is_witness && (held.is_empty() || is_done) {
                target.asked_at = None;
            }
            target.asked_at.is_some_and(|at| at + ALONE <= now)
        });
        self.lapsed.extend(silent);
        self.lapsed.retain(|_, it| it.asked_at.is_some_and(|at| now < at + MEMORY));
        let may_be_late = is_new && (self.me.has_data || held.has_ended_origins());
        // Some of the peers may be rolled-back disks, which take what nobody else does.
        let takers = if is_rolled_back { usize::MAX } else { 2 * usize::from(may_be_late) };
        self.review_unshared(now, takers, held, inbox);
        if self.unshared.is_some_and(|(_, since)| since + HANDOVER <= now) {
            return Passage::Expelled;
        }
        if !self.targets.values().all(|target| target.is_reached(held, inbox)) {
            return Passage::Closed(Obstacle::Behind);
        }
        if self.targets.is_empty() && is_new {
            return Passage::Closed(Obstacle::NoPeer);
        }
        if self.unshared.is_some() {
            return Passage::Closed(Obstacle::Unshared);
        }
        if is_new { self.as_newcomer(now, held) } else { self.as_member(now, held) }
    }

    fn as_member(&self, now: Micros, held: &FleetState) -> Passage {
        let Some(first_at) = self.running().map(|(_, target)| target.first_at).min() else {
            return self.without_running_peers(now, held);
        };
        let enough = self.running().count() >= ENOUGH_OPINIONS.min(self.others.max(1));
        if !enough && now < first_at + self.second_opinion {
            return Passage::Closed(Obstacle::Behind);
        }
        Passage::Open { alone: false }
    }

    /// No peer answers, or all that do are starting too.
    fn without_running_peers(&self, now: Micros, held: &FleetState) -> Passage {
        let alone = self.targets.is_empty();
        // The voters stand for a large fleet, which is never heard in full.
        let has_voters = self.has_heard_a_voter_of_many(held)
            && self.voters(held).all(|(id, _)| self.witness_for(id, held).is_some());
        let all_here = !alone && (self.targets.len() >= self.others || has_voters);
        let open = self.patience.is_some_and(|wait| all_here || now - self.quiet_since >= wait);
        if open { Passage::Open { alone } } else { Passage::Closed(Obstacle::NoPeer) }
    }

    /// Whether no running peer has answered for a long while.
    pub fn is_friendless(&self, now: Micros) -> bool {
        now >= self.quiet_since + ALONE && self.running().next().is_none()
    }

    /// The other voters that have started, or whose disks have.
    fn voters<'a>(&self, held: &'a FleetState) -> impl Iterator<Item = (MemberId, &'a Member)> {
        let others = held.voters().iter().filter(|id| **id != self.me.member);
        let voters = others.filter_map(|id| Some((*id, held.member(*id)?)));
        voters.filter(|(id, _)| held.has_history(*id))
    }
}

impl Target {
    fn is_reached(&self, held: &FleetState, inbox: &Inbox) -> bool {
        // The rest of an ended origin comes when a report vouches for it. A running peer soon
        // writes one, but a starting peer may be waiting for this node.
        self.goal.is_reached_by(held, |origin| self.skips_frozen && inbox.is_ended(origin))
    }
}

/// A peer's summary as a goal for catching up.
impl VersionVector {
    /// Leaves out whatever the peer has since ceased to hold.
    pub(super) fn lower_to(&mut self, later: &Self) {
        self.decree = self.decree.min(later.decree);
        for (origin, version) in &mut self.held {
            *version = later.version(*origin).min(*version);
        }
    }

    /// Leaves out what this node has, so that a look at a goal costs only as much as is left of it.
    pub(super) fn leave_out(&mut self, held: &FleetState) {
        self.held.retain(|(origin, version)| held.version(*origin) < *version);
    }

    pub(super) fn is_reached_by(
        &self,
        held: &FleetState,
        skips: impl Fn(OriginId) -> bool,
    ) -> bool {
        let reached = |(origin, version): &(OriginId, u64)| {
            held.version(*origin) >= *version || held.is_closed(*origin) || skips(*origin)
        };
        held.decree_number() >= self.decree && self.held.iter().all(reached)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::MemberInfo;
    use crate::wire::Tag;

    fn gate_of(me: &Candidate) -> Gate {
        Gate::new(0, me.clone(), &FleetState::default(), true, false)
    }

    #[test]
    fn two_copies_of_one_disk_do_not_show_that_the_fleet_takes_what_a_newcomer_holds() {
        let address = |port| Address::from(([127, 0, 0, 1], port));
        let member_info = MemberInfo {
            name: "a".into(),
            region: "".into(),
            address: address(9),
            http: "".into(),
        };
        let me =
            Candidate { member: MemberId(1), member_info, origin: OriginId(1), has_data: true };
        let fleet_state = FleetState::default();
        let mut gate = gate_of(&me);
        for (port, member, lacks) in [(1, 2, 0), (2, 2, 0), (3, 3, 5)] {
            let tag = Tag::new(me.origin, Purpose::Exchange);
            let reply = Reply { lacks: Some(lacks), ..Reply::bare(tag) };
            let summary = VersionVector::of(&fleet_state, Standing::Ready);
            gate.on_reply(0, (address(port), MemberId(member)), &summary, &reply);
        }
        let passage = gate.passage(0, &fleet_state, &Inbox::new(fleet_state.clone()), false);
        assert_eq!(passage, Passage::Closed(Obstacle::Unshared));
    }

    #[test]
    fn a_reply_from_before_the_admission_does_not_lower_what_a_witness_said_after_it() {
        let (peer, fleet_state) = (Address::from(([127, 0, 0, 1], 1)), FleetState::default());
        let member_info =
            MemberInfo { name: "a".into(), region: "".into(), address: peer, http: "".into() };
        let me =
            Candidate { member: MemberId(1), member_info, origin: OriginId(1), has_data: false };
        for standing in [Standing::Ready, Standing::Starting] {
            let mut gate = gate_of(&me);
            let mut hear = |purpose, standing, decree, version| {
                let held = vec![(OriginId(2), version)];
                let summary =
                    VersionVector { decree, held, ..VersionVector::of(&fleet_state, standing) };
                let reply = Reply::bare(Tag::new(me.origin, purpose));
                gate.on_reply(0, (peer, MemberId(2)), &summary, &reply);
            };
            hear(Purpose::Witness, Standing::Ready, 12, 29);
            hear(Purpose::Exchange, standing, 11, 26);
            assert_eq!(gate.targets[&peer].goal.version(OriginId(2)), 29);
        }
    }
}
