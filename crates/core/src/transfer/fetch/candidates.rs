//! Whom a node asks for an image, and in which order.

use std::collections::{BTreeMap, BTreeSet};

use super::{CALLED, Candidate, Contact, Fetch, Partial, Stage};
use crate::ids::{Address, Micros};
use crate::transfer::{ImageId, MAX_DETOURS, Manifest, Message, Output, Outputs, Presence};

impl Fetch {
    /// Lists whom to ask: the region first. Of neighbours that all need an image, the one with the
    /// lowest address goes outside for it, unless another already has.
    pub(super) fn choose(&mut self, answers: &BTreeMap<Address, Presence>) {
        self.helpers.retain(|helper| !answers.contains_key(helper));
        self.helpers = answers.keys().chain(&self.helpers).copied().take(MAX_DETOURS).collect();
        let mut near: Vec<_> = answers.iter().map(|(peer, presence)| (*presence, *peer)).collect();
        near.retain(|(presence, peer)| match presence {
            // Its neighbours may hold the very branch for which it was expelled, and would pass
            // that round for ever. The donors that it was given are in step with the fleet.
            _ if self.expelled => false,
            Presence::Fetching | Presence::Asking => true,
            Presence::Ready(_) => self.takes_any,
            Presence::Looking => *peer < self.site.address,
            Presence::Nothing => false,
        });
        near.sort();
        let near = near.into_iter().map(|(presence, address)| Candidate {
            address,
            far: false,
            relay: !matches!(presence, Presence::Ready(_)),
            insist: false,
        });
        let donors = self.donors.iter().map(|&address| Candidate {
            address,
            far: !self.site.neighbours.contains(&address),
            relay: false,
            insist: false,
        });
        let mut all: Vec<_> = near.chain(donors).collect();
        all.sort_by_key(|candidate| (Some(candidate.address) == self.stuck, candidate.far));
        self.candidates = all.into();
        if let Some(Partial { source: address, .. }) = self.partial {
            let far = !self.site.neighbours.contains(&address);
            self.candidates.push_front(Candidate { address, far, relay: true, insist: true });
        }
    }

    pub(super) fn ask_next(&mut self, now: Micros) {
        let next =
            std::iter::from_fn(|| self.candidates.pop_front()).find(|c| self.tried.insert(*c));
        self.stage = next.map_or(Stage::Exhausted, |to| Stage::Asking(Contact::new(now, to)));
    }

    /// A pointer into the region is followed at once, and so is one abroad by a member. For any other
    /// node another donor, with a link of its own, comes first. Burdening the referrer comes last.
    pub(super) fn follow(
        &mut self,
        now: Micros,
        by: Candidate,
        near: Vec<Address>,
        far: Vec<Address>,
    ) {
        let relay = |far| move |address| Candidate { address, far, relay: true, insist: false };
        let insisting = Candidate { insist: true, ..by };
        if !by.far || self.winner == Some(by.address) {
            self.candidates.push_front(insisting);
        } else if self.held.is_some() {
            far.into_iter().rev().map(relay(true)).for_each(|it| self.candidates.push_front(it));
            self.candidates.push_back(insisting);
        } else {
            self.candidates.extend(far.into_iter().map(relay(true)).chain([insisting]));
        }
        near.into_iter().rev().map(relay(false)).for_each(|next| self.candidates.push_front(next));
        self.referrers.push(insisting);
        self.ask_next(now);
    }

    /// Goes back up the chain for the rest of the image, and then to the donors for any.
    pub(super) fn lose_source(&mut self, lost: Candidate) {
        self.former = self.image().map(|image| (lost.address, image));
        self.choose(&BTreeMap::new());
        self.candidates.retain(|candidate| candidate.address != lost.address);
        self.referrers.iter().for_each(|referrer| self.candidates.push_front(*referrer));
        self.candidates.push_back(lost);
        // Starting afresh is allowed only after progress, or two sources could take turns for ever.
        if self.download.as_mut().is_some_and(|it| std::mem::take(&mut it.has_gained)) {
            self.tried.clear();
        }
    }

    /// Those who have the offered image come first. A node may know only its seeds, or only the first
    /// peer that it heard from, so it adds some of the offer's members, the nearest first.
    ///
    /// Other members are witnesses too, since the next search may find donors among them.
    pub(super) fn list_rivals(
        &mut self,
        source: Candidate,
        offer: &Manifest,
        rng: &mut fastrand::Rng,
    ) {
        const MEMBERS: usize = 8;
        let donor = |address, far| Candidate { address, far, relay: false, insist: false };
        let known = |address| donor(address, !self.site.neighbours.contains(&address));
        let started = offer.fleet_state.members().filter(|(_, it)| it.started.is_some());
        let mut members = Vec::from_iter(started.map(|(_, it)| {
            donor(it.member_info.address, it.member_info.region != self.site.region)
        }));
        rng.shuffle(&mut members);
        let witnesses = members.iter().filter(|it| it.far || !source.far).take(MEMBERS);
        let witnesses = Vec::from_iter(witnesses.map(|it| it.address));
        let near = members.iter().filter(|it| source.far && !it.far).take(MEMBERS);
        self.bystanders = near.map(|it| it.address).collect();
        members.sort_by_key(|it| it.far);
        let known_donors = if self.takes_any { 0 } else { self.donors.len() };
        let is_other = |it: &Candidate| ![source.address, self.site.address].contains(&it.address);
        members.retain(is_other);
        members.truncate(if self.expelled { 0 } else { MEMBERS.saturating_sub(known_donors) });

        let owner = offer.fleet_state.member(offer.owner).map(|it| known(it.member_info.address));
        let holders = self.referrers.iter().rev().copied().chain(owner);
        let others = self.donors.iter().copied().map(known).chain(members);
        let all = holders.map(|it| (it, true)).chain(others.map(|it| (it, false)));
        let mut listed = BTreeSet::from([source.address, self.site.address]);
        self.rivals = all.filter(|(it, _)| listed.insert(it.address)).collect();
        let witnesses = witnesses.into_iter().filter(|it| listed.insert(*it));
        self.witnesses = self.rivals.iter().map(|it| it.0.address).chain(witnesses).collect();
        let near_rivals = self.rivals.iter().filter(|(it, holds)| source.far && !it.far && !holds);
        self.bystanders.extend(near_rivals.map(|it| it.0.address));
        let at = CALLED.min(self.witnesses.len());
        self.witnesses
            .splice(at..at, self.bystanders.iter().copied().filter(|it| listed.insert(*it)));

        let unstarted = offer.fleet_state.members().filter(|(_, it)| it.started.is_none());
        let fellows = unstarted.filter(|_| self.joiner.is_some()).map(|(_, it)| {
            donor(it.member_info.address, it.member_info.region != self.site.region)
        });
        self.fellows = fellows.filter(|it| listed.insert(it.address)).collect();
        rng.shuffle(self.fellows.make_contiguous());
    }

    pub(super) fn call_fellows(&mut self, out: &mut Outputs) {
        const FELLOWS: usize = 8;
        let count = FELLOWS.min(self.fellows.len());
        let called = self.fellows.iter().take(count);
        out.extend(called.map(|it| Output::Send(it.address, Message::AreYouReady)));
        self.fellows.rotate_left(count);
    }

    /// A fellow that could give an image becomes the next rival, and the first donor.
    pub(super) fn on_ready(&mut self, now: Micros, peer: Address) {
        let at = self.fellows.iter().position(|it| it.address == peer);
        if let Some(fellow) = at.and_then(|at| self.fellows.remove(at)) {
            let next = self.judge.on_new_donor(now, self.rivals.len());
            self.rivals.insert(next, (fellow, false));
            self.donors.insert(0, peer);
        }
    }

    /// Whether it has turned to a member that no summary has shown to hold what this node lacks.
    pub fn is_trying_stranger(&self) -> bool {
        !self.takes_any && self.winner.is_some_and(|it| !self.donors.contains(&it))
    }

    /// Turns an offer down, and does not ask its sender again.
    pub fn pass_over(&mut self, now: Micros, image: ImageId, out: &mut Outputs) {
        if let Stage::Asking(Contact { to, .. }) = self.stage {
            out.push_back(Output::Send(to.address, Message::Leave(image)));
            self.ask_next(now);
        }
    }

    /// Asks a rival that has won its trial. If that comes to nothing, the download goes on as it was.
    pub(super) fn turn_to(&mut self, now: Micros, rival: Candidate, slow: Candidate) {
        self.former = self.image().map(|image| (slow.address, image));
        self.winner = Some(rival.address);
        // The rival may point to the slow source, as the first of its region's chain.
        self.tried = BTreeSet::from([Candidate { relay: true, insist: false, ..slow }]);
        let back = Candidate { insist: true, ..slow };
        self.candidates = [Candidate { insist: false, ..rival }, back].into();
        self.referrers.retain(|it| it.address != rival.address);
        self.ask_next(now);
    }

    /// Starts again from a donor that is no further away, if one has yet to be asked.
    pub(super) fn leave_slow(&mut self, now: Micros, slow: Candidate, out: &mut Outputs) {
        let is_new = |address| self.tried.iter().all(|tried| tried.address != address);
        let suits = |it: &Candidate| !it.relay && it.far <= slow.far && is_new(it.address);
        if !self.has_left_slow
            && let Some(image) = self.image()
            && self.candidates.iter().any(suits)
        {
            self.candidates.retain(suits);
            self.candidates.push_back(Candidate { insist: true, ..slow });
            self.has_left_slow = true;
            out.push_back(Output::Send(slow.address, Message::Leave(image)));
            self.ask_next(now);
        }
    }

    /// Adds a few of `members` to those who will be asked, for a second opinion on `donor`'s offer.
    pub fn ask_also(
        &mut self,
        donor: Address,
        members: impl Iterator<Item = Address>,
        rng: &mut fastrand::Rng,
    ) {
        const ASKED: usize = 3;
        let others = members.filter(|it| *it != donor && *it != self.site.address);
        for address in rng.choose_multiple(others, ASKED) {
            let far = !self.site.neighbours.contains(&address);
            self.candidates.push_back(Candidate { address, far, relay: false, insist: true });
        }
    }

    /// Asks `address` before the others that are left, though it has been asked before.
    pub fn ask_first(&mut self, address: Address) {
        let far = !self.site.neighbours.contains(&address);
        let candidate = Candidate { address, far, relay: false, insist: true };
        self.tried.remove(&candidate);
        self.candidates.push_front(candidate);
    }

    /// The offer is of no use. Its donor is asked once more, since it may make a fresh image.
    pub fn decline(&mut self, now: Micros, image: ImageId, out: &mut Outputs) {
        if let Stage::Asking(Contact { to, .. }) = self.stage
            && !to.relay
        {
            self.candidates.push_front(Candidate { insist: true, ..to });
        }
        self.pass_over(now, image, out);
    }
}
