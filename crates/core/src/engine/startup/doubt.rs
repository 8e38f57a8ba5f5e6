//! Whom a member must hear from before it writes its start, if its disk may be an old image.
//!
//! A [voucher](super::vouchers) can itself be behind. So after a boot the node first catches up with
//! enough voters that are sound, with all voters, or with a peer that is fresh. A disk that is known to be old waits until it
//! has what it lost, or has itself heard enough voters. With `wait_for_voters`, every start must hear enough voters.

use super::gate::ALONE;
use super::vouchers::{Group, addresses};
use super::{Obstacle, Starter};
use crate::consensus::majority;
use crate::fleet_state::Member;
use crate::ids::{Address, MemberId, Micros, SECOND};
use crate::replica::mark::Mark;
use crate::replica::trust::DiskTrust;

/// How long the rest of its region and of the voters have to show that they hold more.
const PATIENCE: Micros = 3 * SECOND;

/// Whether most of the `seats` may have held a write that none of those `heard` has. That is so if the silent ones
/// make a majority with those that may be images. Any that is `doubted` may be, as long as they are fewer than half.
pub(super) fn may_miss_a_write(seats: usize, heard: usize, doubted: usize) -> bool {
    let images = doubted.min((seats - majority(seats)).max(1));
    seats + images >= heard + majority(seats)
}

impl Starter<'_> {
    /// `waited` is how long it has been listening for peers.
    pub(super) fn obstacle_of_doubt(&self, waited: Micros) -> Option<Obstacle> {
        let (held, startup, voters) = (&self.node.durable, &self.startup, self.other_voters());
        // Its own seat does not count, since its own disk is the one in doubt.
        let needed = majority(held.voters().len()).min(voters.len());
        let heard = self.reliably_heard(&voters);
        let is_short = heard.len() < needed;
        let awaits = |mark: &Mark| {
            // Then no disk has more, and what this one has lost is lost for good.
            let has_heard_all = mark.has_members_of(held)
                && held.members().all(|(id, _)| id == self.node.member || self.has_heard(id));
            !mark.is_reached_by(held)
                && !has_heard_all
                && (is_short || self.lacks_voters() || held.decree_number() < mark.decree())
        };
        if startup.shown_elsewhere.as_ref().is_some_and(awaits) {
            return Some(Obstacle::ShownElsewhere);
        }
        if startup.mark.as_ref().map_or(self.node.trust == DiskTrust::Image && is_short, awaits) {
            return Some(Obstacle::RolledBack);
        }
        let lack = self.lack_of_vouchers();
        if lack.is_some() {
            return lack;
        }
        if !self.node.trust.is_vouched() && self.lacks_voters_after_boot() {
            return Some(Obstacle::Unvouched(self.awaited(voters)));
        }
        if startup.waits_for_voters && self.lacks_voters() {
            return Some(Obstacle::Voters(self.awaited(voters)));
        }
        if self.node.trust.is_vouched() {
            return None;
        }
        let slow = self.silent([self.region(), voters].concat());
        if !slow.is_empty() && waited < PATIENCE {
            return Some(Obstacle::Unvouched(slow));
        }
        // A sole voter would decide at once, and members that joined after its image may yet call.
        (held.voters() == [self.node.member] && waited < ALONE).then_some(Obstacle::Listening)
    }

    /// Whether it must call every member. Any may be the last to hold what a disk is known to have lost. And none
    /// knows where to ask a voter that has moved.
    pub(super) fn needs_everyone(&self) -> bool {
        let (held, startup) = (&self.node.durable, &self.startup);
        let mut marks = startup.mark.iter().chain(&startup.shown_elsewhere);
        let is_elsewhere = |id: &MemberId| !held.is_home_of(*id, self.node.member_info.address);
        let has_moved_seat =
            held.voters().iter().any(|id| *id == self.node.member && is_elsewhere(id));
        startup.gate.is_some()
            && (has_moved_seat || startup.is_member && marks.any(|it| !it.is_reached_by(held)))
    }

    /// The voters whose word counts. A disk that starts at a new address may be an old clone, whose
    /// original holds more. So it counts only if every voter has answered, since any majority then
    /// includes one that has answered from a current disk.
    fn reliably_heard(&self, voters: &Group) -> Vec<MemberId> {
        let is_full_house = voters.iter().all(|it| self.has_heard(it.0));
        let is_original = |id| {
            self.startup
                .gate
                .as_ref()
                .is_some_and(|it| it.has_heard_original(id, &self.node.durable))
        };
        let counts = |id: &_| is_full_house || is_original(*id) || self.is_sound(*id);
        voters.iter().map(|it| it.0).filter(counts).collect()
    }

    /// Names the voters whose word does not count yet.
    fn awaited(&self, voters: Group) -> Vec<String> {
        let heard = self.reliably_heard(&voters);
        let awaited = voters.into_iter().filter(|it| !heard.contains(&it.0));
        let describe = |(id, member): (MemberId, &Member)| {
            let name = &member.member_info.name;
            if !self.has_heard(id) {
                return name.clone();
            }
            format!("{name} at its last address [if it has moved, start it once with --trust-disk]")
        };
        awaited.map(describe).collect()
    }

    pub(super) fn lacks_voters_after_boot(&self) -> bool {
        self.node.reboot.is_some() && self.lacks_voters()
    }

    /// Whether most voters may have held a write that it still lacks. Its own seat never counts.
    fn lacks_voters(&self) -> bool {
        let (seats, others) = (self.node.durable.voters(), self.other_voters());
        let heard = self.reliably_heard(&others);
        // A sole voter has only the other members to go by.
        let count = if seats == [self.node.member] { 1 + others.len() } else { seats.len() };
        let own = usize::from(seats.contains(&self.node.member));
        let unsound = heard.iter().filter(|id| !self.is_sound(**id)).count();
        let doubted = if self.has_only_restarted() { own.max(unsound) } else { own + unsound };
        heard.len() < others.len() && may_miss_a_write(count, own + heard.len(), doubted)
    }

    /// If its own process has only restarted too, a peer counts at any address. Otherwise two that have moved would
    /// each wait for the other to serve.
    fn is_sound(&self, id: MemberId) -> bool {
        let (gate, anywhere) = (self.startup.gate.as_ref(), self.has_only_restarted());
        gate.is_some_and(|it| it.has_heard_sound(id, &self.node.durable, anywhere))
    }

    fn has_only_restarted(&self) -> bool {
        self.startup.moved.is_assured
            && self.startup.shown_elsewhere.is_none()
            && self.node.trust.is_vouched()
    }

    /// Whether it may have to wait for particular members.
    fn needs_witnesses(&self) -> bool {
        let startup = &self.startup;
        !self.node.trust.is_vouched()
            || startup.waits_for_voters
            || startup.shown_elsewhere.is_some()
    }

    /// Those of them that have yet to answer.
    pub(super) fn unheard_by_member(&self) -> Vec<Address> {
        let Some(gate) = self.startup.gate.as_ref().filter(|_| self.needs_witnesses()) else {
            return Vec::new();
        };
        let mut unheard = [self.region(), self.other_voters()].concat();
        unheard.retain(|(id, _)| !gate.has_heard_original(*id, &self.node.durable));
        addresses(unheard)
    }

    /// The voters that have answered, and whose word would count for more if they ran.
    pub(super) fn voters_yet_to_start(&self) -> Vec<Address> {
        let Some(gate) = &self.startup.gate else { return Vec::new() };
        let needs_starts =
            self.startup.is_moving(self.node) || self.needs_witnesses() && self.lacks_voters();
        let mut voters = self.other_voters();
        voters.retain(|(id, _)| needs_starts && gate.has_answered(*id) && !gate.is_running(*id));
        addresses(voters)
    }

    fn region(&self) -> Group<'_> {
        self.group(|_, it| {
            it.started.is_some() && it.member_info.region == self.node.member_info.region
        })
    }
}
