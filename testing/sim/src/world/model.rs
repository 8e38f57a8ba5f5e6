//! Tells histories inside the fault model from those beyond it, and checks the rule for starting.

use std::collections::BTreeSet;

use meshrow_core::consensus::majority;
use meshrow_core::engine::State;
use meshrow_core::ids::MemberId;

use super::{World, address, trace};
use crate::disk::Disk;
use crate::network::Host;
use crate::verdict::Check;

/// Whom a run has heard from before its first answer, since it wrote its start.
#[derive(Default)]
pub struct Vouchers {
    /// The members that held the start.
    takers: BTreeSet<MemberId>,
    /// Those of them that were proven.
    proven: BTreeSet<MemberId>,
}

impl World {
    /// Disks change only while their nodes are stopped, so a look at each start misses nothing.
    pub(super) fn note_fault_model(&mut self) {
        let disks = || self.living().into_iter().map(|host| (host, self.disk(host)));
        let images = || disks().filter(|(_, disk)| disk.past.is_image);
        let is_unsound = |id: &&MemberId| {
            let mut homes =
                disks().filter_map(|(_, it)| Some(&it.fleet_state.member(**id)?.member_info));
            images().any(|(_, disk)| disk.member == **id)
                || disks().all(|(_, disk)| disk.member != **id)
                    && homes.any(|home| {
                        disks().any(|(host, _)| {
                            address(host) == home.address
                                && self.member_info(host).name == home.name
                        })
                    })
        };
        // An image goes by the voters of its own time, and of any time that it catches up with.
        let oldest = images().map(|(_, disk)| disk.fleet_state.decree_number()).min();
        let later =
            self.history.decrees.values().filter(|it| oldest.is_some_and(|n| it.number > n));
        let mut voter_sets = images()
            .map(|(_, disk)| disk.fleet_state.voters())
            .chain(later.map(|it| &it.voters[..]));
        let why = if voter_sets.any(|it| 2 * it.iter().filter(is_unsound).count() >= it.len()) {
            "beyond the model: half the voters unsound"
        } else if images().any(|(host, _)| self.machines[host].is_trusted) {
            "beyond the model: an image is trusted"
        } else {
            return;
        };
        drop(voter_sets);
        if !std::mem::replace(&mut self.history.is_beyond_model, true) {
            trace!(self, 1, 0, "and the rest are {why}");
            self.count(why);
        }
    }

    /// An image has become its member's sound disk once it is proven, has its votes back, and every
    /// member holds its start.
    pub(super) fn note_mended(&mut self, host: Host) {
        let (Some(run), true) = (&self.machines[host].run, self.disk(host).past.is_image) else {
            return;
        };
        let lacks = |Disk { fleet_state, past, .. }: &Disk| {
            past.served
                && fleet_state.version(run.origin) == 0
                && !fleet_state.is_closed(run.origin)
        };
        self.disk_mut(host).past.is_image = run.state != State::Ready
            || !run.engine.disk_trust().is_proven()
            || run.engine.is_recovering_votes()
            || self.living().into_iter().any(|it| lacks(self.disk(it)));
    }

    /// Runs for each frame that is sent.
    pub(super) fn note_voucher(&mut self, from: Host, to: Host) {
        let (Some(sender), Some(run)) = (&self.machines[from].run, &self.machines[to].run) else {
            return;
        };
        let Disk { member, fleet_state, .. } = self.disk(from);
        if run.state != State::Ready && fleet_state.version(run.origin) > 0 {
            let (member, is_proven) = (*member, sender.engine.disk_trust().is_proven());
            let vouchers = &mut self.run_mut(to).startup.vouchers;
            vouchers.takers.insert(member);
            vouchers.proven.extend(is_proven.then_some(member));
        }
    }

    /// A node answers, or saves that it may. After a start that no mark covered, a proven member or a
    /// majority of the voters must hold its start. Voters whose place is vacant are left out.
    pub(super) fn check_vouched(&mut self, host: Host) {
        if !std::mem::take(&mut self.disk_mut(host).past.is_unvouched) {
            return;
        }
        let (Disk { member: me, fleet_state, .. }, Some(run)) =
            (self.disk(host), &self.machines[host].run)
        else {
            return;
        };
        let Vouchers { takers, proven } = &run.startup.vouchers;
        let holds = |id: &&MemberId| {
            *id == me
                || takers.contains(id)
                || fleet_state
                    .stand_in_for(**id)
                    .is_some_and(|it| it == *me || takers.contains(&it))
        };
        let is_vacant = |id: MemberId| {
            let has_its_place = |host: Host| {
                let member_info = self.member_info(host);
                fleet_state.member(id).is_some_and(|it| {
                    (it.member_info.address, &it.member_info.name)
                        == (member_info.address, &member_info.name)
                })
            };
            let mut senders = run.startup.senders.iter();
            !fleet_state.has_history(id)
                || has_its_place(host)
                || senders.any(|(at, sender)| *sender != Some(id) && has_its_place(*at))
        };
        // A sole voter goes by the other members.
        let voters: Vec<_> = match fleet_state.voters() {
            [sole] if sole == me => fleet_state
                .members()
                .map(|it| it.0)
                .filter(|id| holds(&id) || !is_vacant(*id))
                .collect(),
            voters => voters.to_vec(),
        };
        if proven.is_empty()
            && voters.iter().filter(holds).count() < majority(voters.len())
            && !voters.iter().all(|id| holds(&id) || is_vacant(*id))
        {
            self.violate(Check::NoStaleAnswers, format!("n{host} answers on too few peers' word"));
        }
        self.count("node: starts from a disk that was in doubt");
    }

    /// Whether nothing has happened that may cost a disk the writes that it acknowledged.
    pub(super) fn must_strand_nothing(&self) -> bool {
        let history = &self.history;
        !history.is_beyond_model
            && history.retired.is_empty()
            && history.decrees.values().all(|passed| !passed.forced)
    }
}
