//! Disks that move to other addresses and leave no copy behind, and the checks on those.

use meshrow_core::consensus::majority;
use meshrow_core::engine::{Event, State};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::MemberId;

use super::{World, address, trace};
use crate::disk::Disk;
use crate::network::Host;
use crate::verdict::Check;

impl World {
    /// Cuts a node's power, and puts its disk and its name in a new machine. That is left stopped.
    pub fn relocate(&mut self, host: Host) -> Host {
        let to = self.add_machine(self.machines[host].region);
        self.relocate_to(host, to);
        to
    }

    /// The same with a machine that has no disk.
    pub fn relocate_to(&mut self, host: Host, to: Host) {
        self.reboot(host);
        self.reboot(to);
        trace!(self, 1, host, "moves to n{to}");
        self.history.has_moves = true;
        let [from, to] = self.machines.get_disjoint_mut([host, to]).expect("two machines");
        (to.disk, to.unmounted) = (from.disk.take(), from.unmounted.take());
        (to.name, to.region, to.ran_last) = (from.name, from.region, from.ran_last);
        (to.is_trusted, from.is_trusted) = (false, false);
        for run in self.machines.iter_mut().filter_map(|machine| machine.run.as_mut()) {
            run.startup.undisturbed = false;
        }
    }

    /// Gives newcomers the seeds' present addresses, as a DNS name would. Members must do without.
    pub(super) fn renew_seeds(&mut self, host: Host) {
        let is_new = |it: &Disk| !it.fleet_state.has_history(it.member);
        if self.history.has_moves && self.machines[host].disk.as_ref().is_some_and(is_new) {
            let seeds = self.living().into_iter().take(self.settings.seeds).map(address);
            self.notify(host, Event::Seeds(seeds.collect()));
        }
    }

    /// Whether disks have moved, while none was lost or copied and no member was retired.
    fn has_only_moves(&self) -> bool {
        let history = &self.history;
        history.has_moves && !history.has_other_disks && history.retired.is_empty()
    }

    /// Moves alone never cost a node its tables, nor the fleet its majority.
    pub(crate) fn check_not_for_moves(&mut self, check: Check, what: String) {
        if self.has_only_moves() {
            self.violate(check, format!("{what}, though disks have only moved"));
        }
    }

    /// Whether a member has started alone at a new address. Peers cannot find it there, and it keeps its
    /// writes to itself until it knows that no original runs.
    pub(super) fn has_moved_unannounced(&self, host: Host) -> bool {
        let Some(run) = self.machines[host].run.as_ref().filter(|_| self.history.has_moves) else {
            return false;
        };
        let (disk, mut others) =
            (self.disk(host), self.living().into_iter().filter(|it| *it != host));
        disk.fleet_state.has_moved(disk.member)
            && others.all(|it| self.disk(it).fleet_state.version(run.origin) == 0)
    }

    /// The host that has a voter's disk, which may not have taken that id yet.
    fn holder_of_seat(&self, voter: MemberId, fleet_state: &FleetState) -> Option<Host> {
        let holders = self.living().into_iter().filter(|host| {
            let member = self.disk(*host).member;
            (member == voter
                || fleet_state.pending_successor(member).or(fleet_state.idle_twin(member))
                    == Some(voter))
                && fleet_state.has_history(voter)
                && self.state(*host) != Some(State::Expelled)
        });
        holders.min_by_key(|host| self.is_misplaced(*host))
    }

    fn moved_voters(&self, fleet_state: &FleetState) -> usize {
        let has_moved = |id: &&MemberId| {
            let holder = self.holder_of_seat(**id, fleet_state);
            holder.is_some_and(|it| self.is_misplaced(it) || self.disk(it).member != **id)
        };
        fleet_state.voters().iter().filter(has_moved).count()
    }

    /// Whether every voter's disk is there, and some have moved, but no majority.
    pub(super) fn is_full_house(&self, fleet_state: &FleetState) -> bool {
        let voters = fleet_state.voters();
        voters.iter().all(|id| self.holder_of_seat(*id, fleet_state).is_some())
            && (1..majority(voters.len())).contains(&self.moved_voters(fleet_state))
    }

    /// Whether a sound disk has moved with most of the voters, or has nobody to admit it.
    /// The manual has the operator vouch for it.
    pub(super) fn has_moved_with_most(&self, host: Host) -> bool {
        let fleet_states = self.living().into_iter().map(|it| &self.disk(it).fleet_state);
        let fleet_state =
            fleet_states.max_by_key(|it| it.decree_number()).expect("the host is living");
        let disk = self.disk(host);
        let is_most = self.moved_voters(fleet_state) >= majority(fleet_state.voters().len());
        !disk.past.tampered
            && self.state(host) != Some(State::Expelled)
            && disk.fleet_state.has_history(disk.member)
            && (is_most && fleet_state.voters().contains(&disk.member)
                || !self.hosts().any(|it| self.answers(it)) && !self.is_full_house(fleet_state))
    }
}
