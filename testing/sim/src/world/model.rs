//! Tells histories inside the fault model from those beyond it, and checks the rule for starting.

use std::collections::BTreeSet;

use meshrow_core::consensus::majority;
use meshrow_core::engine::State;
use meshrow_core::ids::MemberId;

use super::{World, address, trace};
use crate::disk::Disk;
use crate::history::{Holdings, Write};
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

/// How things stood when a member's machine booted.
pub struct AtBoot {
    /// The other disks, each with its lineage and what it held.
    disks: Vec<(Host, u64, Holdings)>,
    decree: u64,
}

impl World {
    pub(super) fn at_boot(&self, host: Host) -> AtBoot {
        let others = self.living().into_iter().filter(|it| *it != host);
        AtBoot {
            disks: others.map(|it| (it, self.disk(it).past.lineage, self.held(it))).collect(),
            decree: self.history.decrees.values().map(|it| it.number).max().unwrap_or(0),
        }
    }

    /// A member is about to start. After a boot, it must answer with every write that most voters held then.
    /// Its own seat counts as a holder.
    pub(super) fn note_what_voters_held(&mut self, host: Host) {
        let Some(AtBoot { mut disks, decree }) = self.run_mut(host).startup.at_boot.take() else {
            return;
        };
        let (living, history) = (self.living(), &self.history);
        disks.retain(|(it, lineage, _)| {
            living.contains(it) && self.disk(*it).past.lineage == *lineage
        });
        let (Disk { member: me, fleet_state, .. }, held) = (self.disk(host), self.held(host));
        // A clone is not the voter, while its original is there.
        let is_at_home = |it: Host| {
            let member = fleet_state.member(self.disk(it).member);
            member.is_some_and(|member| member.member_info.address == address(it))
        };
        disks.retain(|(it, ..)| {
            let is_original = |other: &Host| {
                self.disk(*other).member == self.disk(*it).member && is_at_home(*other)
            };
            // A disk that has followed another copy's move has that copy's id, and has never run as it.
            let is_copy = self.disk(*it).past.is_clone || !self.disk(*it).past.served;
            is_at_home(*it) || !is_copy || !living.iter().any(is_original)
        });
        let is_held_by_most = |write: &Write, voters: &[MemberId]| {
            let holds = |id: &&MemberId| {
                disks.iter().any(|(it, _, then)| {
                    self.disk(*it).member == **id && *id != me && write.is_in(then)
                })
            };
            let (holders, most) = (voters.iter().filter(holds).count(), majority(voters.len()));
            holders > 0 && holders + usize::from(voters.contains(me)) >= most
        };
        let since = history.decrees.values().filter(|it| it.number >= decree);
        let voter_sets: Vec<_> =
            since.map(|it| &it.voters[..]).chain([fleet_state.voters()]).collect();
        // A branch, or the rest of an ended origin, is taken only once the fleet has agreed to keep it.
        let is_open = |origin| !fleet_state.is_ended(origin) && !fleet_state.is_closed(origin);
        let may_be_branch = |write: &Write| {
            let mut pasts = living.iter().map(|it| &self.disk(*it).past);
            history.is_beyond_model
                && fleet_state.version(write.id.origin) == 0
                && !pasts.any(|it| it.lineage == write.lineage && !it.tampered)
        };
        let lacked = history.writes.values().filter(|write| {
            !write.is_in(&held)
                && is_open(write.id.origin)
                && !may_be_branch(write)
                && voter_sets.iter().all(|voters| is_held_by_most(write, voters))
        });
        self.run_mut(host).startup.owed = lacked.map(|it| (it.id.origin, it.serial)).collect();
    }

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
        if run.state == State::Ready {
            return;
        }
        let Disk { member, fleet_state, .. } = self.disk(from);
        let (member, is_proven) = (*member, sender.engine.disk_trust().is_proven());
        let holds_start = fleet_state.version(run.origin) > 0;
        if holds_start {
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
            has_its_place(host)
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
