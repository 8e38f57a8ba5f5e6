//! Whom a member must hear from before it answers, if its disk may be an old image.
//!
//! Peers that are starting count, so a whole fleet returns from a power cut. A member at whose
//! address something else answers is not waited for.

use std::collections::BTreeMap;

use super::{ALONE, Gate, MAX_NEIGHBOURS, Obstacle};
use crate::council::majority;
use crate::engine::Engine;
use crate::ids::{Address, MemberId, Micros, OriginId, SECOND};
use crate::ledger::{Ledger, Member};
use crate::replica::mark::{Assurance, Mark};
use crate::wire::Standing;

/// How long the rest of its region and of the voters have to answer, though half of either has.
const PATIENCE: Micros = 3 * SECOND;

type Group<'a> = Vec<(MemberId, &'a Member)>;

#[derive(Debug)]
pub struct Doubt {
    /// Until the council has been told.
    assurance: Option<Assurance>,
    /// Whether the disk may lack something that its member showed.
    may_be_old: bool,
    /// A mark that shows that it does.
    lost: Option<Mark>,
    /// A mark that shows that it lacks what its node showed as another member.
    elsewhere: Option<Mark>,
    waits_for_voters: bool,
    /// Whether the disk may be a clone, whose original is where the ledger says.
    may_be_clone: bool,
    /// Since when it has been listening for peers.
    pub(super) since: Micros,
    /// The last answer from each address at which no member of this node's fleet speaks.
    pub(super) outsiders: BTreeMap<Address, Outsider>,
}

#[derive(Debug, Default)]
pub(super) struct Outsider {
    pub decree: u64,
    /// See [`Reply::yours`](crate::wire::Reply::yours).
    pub yours: Vec<(OriginId, u64)>,
}

impl Doubt {
    pub fn new(
        now: Micros,
        (member, address): (MemberId, Address),
        held: &Ledger,
        assurance: Assurance,
        waits_for_voters: bool,
    ) -> Self {
        let may_be_old = held.has_started(member) && !assurance.covers(held);
        Self {
            may_be_old,
            lost: if let Assurance::Mark(mark) = &assurance { Some(mark.clone()) } else { None },
            elsewhere: None,
            waits_for_voters: waits_for_voters && assurance != Assurance::Operator,
            assurance: Some(assurance),
            may_be_clone: may_be_old
                && held.member(member).is_some_and(|me| me.card.address != address),
            since: now,
            outsiders: BTreeMap::new(),
        }
    }
}

impl Engine {
    /// Makes a member also wait for what its node has shown on another directory. Call it before any
    /// event. That mark says nothing of this disk's own past, so it makes no clone of one that has moved.
    pub fn hold_to(&mut self, mark: Mark) {
        let is_behind = self.durable.has_started(self.member) && !mark.is_reached_by(&self.durable);
        if let Some(gate) = self.startup.gate.as_mut().filter(|_| is_behind) {
            (gate.doubt.may_be_old, gate.doubt.elsewhere) = (true, Some(mark));
            self.council.distrust_disk();
        }
    }
}

impl Gate {
    /// What was known of the disk at the start. It is given once.
    pub fn take_assurance(&mut self) -> Option<Assurance> {
        self.doubt.assurance.take()
    }

    /// Whether the disk must not start as its member, since that would end the run of an original
    /// that is only cut off or stopped. A fleet of one has nobody to admit another member.
    pub fn must_join_anew(&self, held: &Ledger) -> bool {
        self.doubt.may_be_clone && self.fellows(held).next().is_some()
    }

    /// Lets a disk of which nothing is known start like an intact one.
    pub fn waive_witnesses(&mut self) {
        self.doubt.may_be_old &= self.doubt.lost.is_some() || self.doubt.elsewhere.is_some();
    }

    /// Whether enough voters are running to admit this disk as a new member.
    pub fn could_be_admitted(&self, held: &Ledger) -> bool {
        let running = self.voters(held).filter(|(id, _)| self.is_running(*id));
        running.count() >= majority(held.voters().len())
    }

    /// What keeps a member from relying on its disk and on the peers that it has caught up with.
    pub(super) fn obstacle_of_doubt(&self, now: Micros, held: &Ledger) -> Option<Obstacle> {
        let Doubt { may_be_old, ref lost, ref elsewhere, waits_for_voters, since, .. } = self.doubt;
        let lost = lost.iter().chain(elsewhere).filter(|mark| !mark.is_reached_by(held));
        // Then no disk has more, and what this one has lost is lost for good.
        let has_heard_all = |mark: &Mark| {
            mark.has_members_of(held) && self.fellows(held).all(|(id, _)| self.has_answered(id))
        };
        let mut lost = lost.filter(|mark| !has_heard_all(mark));
        if !may_be_old && !waits_for_voters {
            return None;
        }
        let (council, region) = (self.council(held), self.region(held));
        let heard = |group: &Group| group.iter().filter(|it| self.has_answered(it.0)).count();
        let is_half = |group: &Group| 2 * heard(group) >= group.len();
        // Its own seat does not count, since its own disk is the one in doubt.
        let is_short = heard(&council) < majority(held.voters().len()).min(council.len());
        if waits_for_voters && is_short {
            return Some(Obstacle::Voters(self.silent(council)));
        }
        if lost.any(|mark| is_short || held.decree_number() < mark.decree()) {
            return Some(Obstacle::RolledBack);
        }
        if may_be_old && !is_half(&council) && (region.is_empty() || !is_half(&region)) {
            let group = if region.is_empty() { council } else { region };
            return Some(Obstacle::Unwitnessed(self.silent(group)));
        }
        // Half may be as old as this disk. Once it is known to be old, that is too likely.
        let has_heard_region = !region.is_empty() && heard(&region) == region.len();
        let is_unmarked = may_be_old && self.doubt.lost.is_none();
        if is_unmarked && self.is_rolled_back && is_short && !has_heard_region {
            return Some(Obstacle::RolledBack);
        }
        let mut slow: Group = region.into_iter().chain(council).collect();
        slow.retain(|(id, _)| !self.has_answered(*id));
        if may_be_old && !slow.is_empty() && now < since + PATIENCE {
            slow.sort_by_key(|(id, _)| *id);
            slow.dedup_by_key(|(id, _)| *id);
            return Some(Obstacle::Unwitnessed(self.silent(slow)));
        }
        // A sole voter would decide at once, and members that joined after its image may yet call.
        let listens = may_be_old && held.voters() == [self.me.member] && now < since + ALONE;
        listens.then_some(Obstacle::Listening)
    }

    /// The members that it waits for, and that have yet to answer.
    pub(super) fn unheard_by_member(&self, held: &Ledger) -> Vec<Address> {
        let Doubt { may_be_old, waits_for_voters, may_be_clone, .. } = self.doubt;
        let mut asked = if may_be_old { self.region(held) } else { Vec::new() };
        if may_be_old || waits_for_voters || self.is_image {
            asked.extend(self.council(held));
        }
        let awaits_start = |id| may_be_clone && held.voters().contains(id) && !self.is_running(*id);
        let unheard = asked.iter().filter(|(id, _)| !self.has_answered(*id) || awaits_start(id));
        let mut addresses: Vec<_> = unheard.map(|(_, member)| member.card.address).collect();
        addresses.sort_unstable();
        addresses.dedup();
        addresses
    }

    /// The other voters that may answer. If there is none, any member may know what they did.
    pub(super) fn council<'a>(&self, held: &'a Ledger) -> Group<'a> {
        let voters = self.awaited(self.voters(held), held);
        if voters.is_empty() { self.awaited(self.fellows(held), held) } else { voters }
    }

    fn region<'a>(&self, held: &'a Ledger) -> Group<'a> {
        let is_near = |it: &Member| it.started.is_some() && it.card.region == self.me.card.region;
        self.awaited(self.fellows(held).filter(|(_, member)| is_near(member)), held)
    }

    fn fellows<'a>(&self, held: &'a Ledger) -> impl Iterator<Item = (MemberId, &'a Member)> {
        held.members().filter(|(id, _)| *id != self.me.member)
    }

    fn awaited<'a>(
        &self,
        members: impl Iterator<Item = (MemberId, &'a Member)>,
        held: &Ledger,
    ) -> Group<'a> {
        let may_answer = |(id, member): &(MemberId, &Member)| {
            self.has_answered(*id) || !self.is_taken(member.card.address, held)
        };
        members.filter(may_answer).take(MAX_NEIGHBOURS).collect()
    }

    /// Whether something else runs at the address of a member that has not answered. An outsider
    /// that holds more decrees or more of this node's writes shows that there is more to hear.
    fn is_taken(&self, address: Address, held: &Ledger) -> bool {
        let is_held = |(origin, version): &(OriginId, u64)| {
            held.version(*origin) >= *version || held.is_closed(*origin)
        };
        let is_no_further =
            |it: &Outsider| it.decree <= held.decree_number() && it.yours.iter().all(is_held);
        address == self.me.card.address
            || self.targets.contains_key(&address)
            || self.doubt.outsiders.get(&address).is_some_and(is_no_further)
    }

    fn has_answered(&self, member: MemberId) -> bool {
        self.targets.values().any(|target| target.member == member)
    }

    fn is_running(&self, member: MemberId) -> bool {
        self.targets.values().any(|it| it.member == member && it.latest.standing == Standing::Ready)
    }

    fn silent(&self, group: Group) -> Vec<String> {
        let silent = group.into_iter().filter(|(id, _)| !self.has_answered(*id));
        silent.map(|(_, member)| member.card.name.clone()).collect()
    }
}
