//! The marks in machines' memories, and checks on disks that start without one that fits.

use meshrow_core::consensus::{Vote, majority};
use meshrow_core::engine::State;
use meshrow_core::fleet_state::Member;
use meshrow_core::ids::{MemberId, Micros, OriginId};
use meshrow_core::replica::mark::{Assurance, Mark};

use super::host::Run;
use super::{Machine, Restore, World, address, trace};
use crate::disk::Disk;
use crate::history::{End, Holdings, holdings, lacking};
use crate::network::Host;
use crate::verdict::Check;

/// A mark, and what the tables held when it was made.
#[derive(Clone, Debug)]
pub(super) struct Marked {
    mark: Mark,
    held: Holdings,
    decree: u64,
}

impl World {
    /// Cuts the machine's power. It is left stopped.
    pub fn reboot(&mut self, host: Host) {
        self.kill(host);
        trace!(self, 1, host, "loses its memory");
        self.machines[host].marks.clear();
        self.machines[host].custodies.clear();
    }

    /// Moves every clock on, as if this time had passed with nothing written.
    pub fn skip(&mut self, time: Micros) {
        for machine in &mut self.machines {
            machine.skew += time as i64;
            machine.marks.values_mut().for_each(|it| it.mark.age += time);
        }
    }

    /// Gives a stopped node the address of the new host `to`. It keeps its mark, if it has one.
    pub fn renumber(&mut self, host: Host, to: Host) {
        let (disk, marks) = (self.disk(host).clone(), self.machines[host].marks.clone());
        self.destroy(host);
        self.restore(to, disk, Restore::Undetected);
        self.machines[to].marks = marks;
    }

    /// Copies a machine's disk and its marks to the new host `to`, which is left stopped.
    pub fn clone_with_memory(&mut self, host: Host, to: Host) {
        self.restore(to, self.disk(host).clone(), Restore::Undetected);
        self.machines[to].marks = self.machines[host].marks.clone();
    }

    /// It takes nothing from the run's random numbers, so a seed's other faults stay as they are.
    pub(super) fn draws_reboot(&self, host: Host) -> bool {
        let draw = fastrand::Rng::with_seed(self.now() ^ (host as u64) << 48).u64(..100);
        draw < self.settings.reboots
    }

    pub(super) fn move_mark(&mut self, host: Host, origin: OriginId) {
        let machine = &mut self.machines[host];
        let Some(Disk { member, fleet_state, tables, .. }) = &machine.disk else { return };
        if let Some(mark) =
            Mark::of(fleet_state, origin, machine.marks.get(member).map(|it| &it.mark))
        {
            let (held, decree) = (holdings(tables, End::First), fleet_state.decree_number());
            machine.marks.insert(*member, Marked { mark, held, decree });
            machine.ran_last = *member;
        }
    }

    pub(super) fn mark_vote(&mut self, host: Host, vote: &Vote) {
        let member = self.disk(host).member;
        if let Some(marked) = self.machines[host].marks.get_mut(&member) {
            marked.mark.note_vote(vote.for_mark());
        }
    }

    /// A mark must pass every intact disk, and none that lacks what was shown. Other checks rely on that.
    pub(super) fn check_mark(&mut self, host: Host) {
        let Disk { member, fleet_state, past, .. } = self.disk(host);
        let Machine { marks, ran_last, .. } = &self.machines[host];
        let Some(own @ Marked { mark, .. }) = marks.get(member) else { return };
        if !mark.is_reached_by(fleet_state) {
            if !past.tampered {
                self.violate(Check::Saved, format!("n{host} is intact, and behind its mark"));
            }
            return;
        }
        // A directory that is put back may also pass for holding what its node showed on another.
        let is_level = self.unreached_elsewhere(host).is_none();
        let Marked { held, decree, .. } = marks.get(ran_last).filter(|_| is_level).unwrap_or(own);
        let mut shown = held.clone();
        self.history.drop_sealed_off(&mut shown, fleet_state.latest_digest());
        let lost_decree =
            (fleet_state.decree_number() < *decree).then(|| "it lacks a decree".into());
        if let Some(lack) = lacking(&self.held(host), &shown).or(lost_decree) {
            self.violate(Check::Forward, format!("n{host} reaches its mark, though {lack}"));
        }
    }

    /// Records how the run before the one that now begins has ended.
    pub(super) fn note_boot(&mut self, host: Host) {
        let (assurance, is_member) = (self.assurance(host), self.run_mut(host).startup.returning);
        let Disk { member, past, .. } = self.disk_mut(host);
        let (member, has_stopped) = (*member, std::mem::take(&mut past.has_stopped));
        match assurance {
            Assurance::Operator(_) => (past.has_booted, past.has_lost_power) = (false, false),
            Assurance::None if is_member => {
                past.has_booted = true;
                past.has_lost_power |= !has_stopped;
                match self.settings.takes_stale_word {
                    true => self.run_mut(host).engine.skip_voters_after_boot(),
                    false => self.run_mut(host).startup.at_boot = Some(self.at_boot(host)),
                }
            }
            _ => {}
        }
        if assurance.mark().is_some() {
            self.history.restarted.insert(member);
        }
        let is_assured = self.run_mut(host).startup.is_assured;
        let past = &mut self.disk_mut(host).past;
        past.is_unvouched = is_member
            && !matches!(assurance, Assurance::Operator(_))
            && (past.is_unvouched || !is_assured);
        self.run_mut(host).startup.is_assured &= self.unreached_elsewhere(host).is_none();
    }

    /// What the node last showed as another member, if its disk lacks some of that.
    pub(super) fn unreached_elsewhere(&self, host: Host) -> Option<Mark> {
        let (machine, disk) = (&self.machines[host], self.disk(host));
        let counts = machine.ran_last != disk.member;
        let Marked { mark, .. } = machine.marks.get(&machine.ran_last).filter(|_| counts)?;
        (!mark.is_reached_by(&disk.fleet_state)).then(|| mark.clone())
    }

    pub(super) fn assurance(&self, host: Host) -> Assurance {
        let machine = &self.machines[host];
        let own = machine.marks.get(&self.disk(host).member);
        let assurance = own.map_or(Assurance::None, |it| Assurance::Mark(it.mark.clone()));
        if machine.is_trusted { assurance.trusted() } else { assurance }
    }

    pub(super) fn join_anew(&mut self, host: Host, successor: Option<MemberId>) {
        self.kill(host);
        self.count("node: joins anew at another address");
        let member = successor.unwrap_or_else(|| MemberId(self.rng.u64(..)));
        let disk = self.disk_mut(host);
        let former = std::mem::replace(&mut disk.member, member);
        (disk.vote, disk.past.served, disk.past.is_clone) = (None, false, false);
        self.machines[host].former_member = Some(former);
        self.boot(host);
    }

    /// A member is about to start. Without assurance it must be where it last ran.
    pub(super) fn check_at_home(&mut self, host: Host) {
        let me = self.disk(host).member;
        let Run { startup, engine, .. } = &*self.run_mut(host);
        let fleet_state = engine.fleet_state();
        let has_moved =
            fleet_state.member(me).is_some_and(|it| it.member_info.address != address(host));
        if startup.returning
            && !startup.is_assured
            && has_moved
            && fleet_state.members().count() > 1
        {
            self.violate(Check::Stranding, format!("n{host} takes the place of its original"));
        }
    }

    /// Whether the host's disk must be admitted as a new member before it can answer.
    pub(super) fn is_misplaced(&self, host: Host) -> bool {
        let Disk { fleet_state, member, .. } = self.disk(host);
        fleet_state.member(*member).is_some_and(|it| it.member_info.address != address(host))
            && self.is_in_doubt(host)
    }

    /// Whether a member's run began with no assurance, or an earlier one did and never recovered.
    pub(super) fn was_in_doubt(&self, member: MemberId) -> bool {
        let mut hosts = self.living().into_iter().filter(|host| self.disk(*host).member == member);
        hosts.any(|host| {
            let (run, Disk { past, vote, .. }) =
                (self.machines[host].run.as_ref(), self.disk(host));
            run.is_some_and(|run| run.startup.returning && !run.startup.is_assured)
                || past.has_booted && vote.as_ref().is_some_and(|it| it.doubt.has_booted())
        })
    }

    /// Whether the node has yet to answer, and began with no assurance.
    fn is_in_doubt(&self, host: Host) -> bool {
        match &self.machines[host].run {
            Some(run) => run.state != State::Ready && !run.startup.is_assured,
            None => !self.assurance(host).covers(&self.disk(host).fleet_state),
        }
    }

    /// Whether a member waits for something that no disk in any machine can give it. The
    /// manual then has the operator vouch for its disk.
    pub fn needs_trust(&self, host: Host) -> bool {
        let Disk { fleet_state, member: me, past, .. } = self.disk(host);
        let (assurance, living) = (self.assurance(host), self.living());
        if self.needs_operator(host)
            || self.awaits_a_lost_acceptor(host)
            || self.is_misplaced(host) && self.has_moved_with_most(host)
        {
            return true;
        }
        // A successor waits for the voters that admitted it, and no other disk may be left of them.
        let is_member = |it: &Host| self.disk(*it).fleet_state.has_started(self.disk(*it).member);
        if fleet_state.has_history(*me) && !past.tampered && !living.iter().any(is_member) {
            return !self.machines[host].is_trusted
                && !self.hosts().any(|it| self.machines[it].is_trusted);
        }
        let elsewhere = self.unreached_elsewhere(host);
        if !fleet_state.has_started(*me) || !past.is_unvouched && elsewhere.is_none() {
            return false;
        }
        if self.is_misplaced(host) {
            // It joins anew if anyone is left to admit it, if need be by force.
            return living.iter().all(|it| self.is_misplaced(*it) || !self.disk(*it).past.served);
        }
        let is_at = |host: &Host, id: &MemberId| {
            self.disk(*host).member == *id && self.state(*host) != Some(State::Expelled)
        };
        let is_gone = |(id, member): &(MemberId, &Member)| {
            // Another member that has moved there says nothing of this one's disk.
            let is_in_place = |it: Host| {
                address(it) == member.member_info.address
                    && self.member_info(it).name == member.member_info.name
            };
            !living.iter().any(|it| is_at(it, id) || is_in_place(*it))
        };
        let is_there = |(id, _): &(MemberId, &Member)| {
            living.iter().any(|it| is_at(it, id) && self.disk(*it).past.served)
        };
        let others = || fleet_state.members().filter(|(id, _)| id != me);
        let count = |group: Vec<(MemberId, &Member)>| {
            (
                group.iter().filter(|it| is_there(it)).count(),
                group.into_iter().filter(is_gone).count(),
            )
        };
        let mut voters =
            count(others().filter(|(id, _)| fleet_state.voters().contains(id)).collect());
        if voters == (0, 0) {
            voters = count(others().collect());
        }
        // While a voter is gone, a disk that may be a clone stands for no other.
        let has_moved = |member: &(MemberId, &Member)| {
            (fleet_state.voters() == [*me] || fleet_state.voters().contains(&member.0))
                && is_there(member)
                && living.iter().all(|it| !is_at(it, &member.0) || self.is_misplaced(*it))
        };
        let at_home = voters.0 - others().filter(has_moved).count();
        let is_short = voters.1 > 0 && at_home <= fleet_state.voters().len() / 2;
        let own = if let Assurance::Mark(mark) = assurance { Some(mark) } else { None };
        let own = own.filter(|it| !it.is_reached_by(fleet_state));
        let is_rolled_back = own.is_some() || elsewhere.is_some();
        for mark in own.into_iter().chain(elsewhere) {
            let has_decree =
                |it: &Host| self.disk(*it).fleet_state.decree_number() >= mark.decree();
            if !living.iter().any(has_decree) || is_short {
                return true;
            }
        }
        // Peers may have shown it that it was rolled back.
        if past.tampered && is_short {
            return true;
        }
        let can_vouch = |it: &Host| {
            let run = self.machines[*it].run.as_ref().filter(|_| self.answers(*it));
            run.is_some_and(|run| run.engine.disk_trust().is_proven())
                && !fleet_state.has_left(self.disk(*it).member)
        };
        let own = usize::from(fleet_state.voters().contains(me));
        let seats = if fleet_state.voters() == [*me] {
            1 + voters.0 + voters.1
        } else {
            fleet_state.voters().len()
        };
        // A minority of the voters may be images, if they are starting.
        let is_starting = |(id, _): &(MemberId, &Member)| {
            fleet_state.voters().contains(id)
                && living.iter().any(|it| is_at(it, id) && !self.answers(*it))
        };
        let starting = own + others().filter(is_starting).count();
        let images = starting.min((seats - majority(seats)).max(1));
        let has_booted =
            self.machines[host].run.as_ref().is_some_and(|it| it.startup.at_boot.is_some());
        let lacks_voters =
            (has_booted || is_rolled_back) && seats + images >= own + at_home + majority(seats);
        voters.1 > 0
            && (lacks_voters || voters.0 + own < majority(seats) && !living.iter().any(can_vouch))
    }

    /// Whether a voter has booted, and seen a sign that it may have lost votes that no other can
    /// make up for. Its own word is not enough, or an engine could excuse itself from deciding.
    pub(super) fn needs_operator(&self, host: Host) -> bool {
        if !self.machines[host].run.as_ref().is_some_and(|run| run.engine.needs_operator()) {
            return false;
        }
        let Disk { member: me, fleet_state, past, .. } = self.disk(host);
        // A successor that has yet to start has none of its seat's votes either. A new seat has none to lose.
        let is_successor = |id: MemberId| {
            let digest =
                fleet_state.admitted(id).and_then(|it| fleet_state.decree_digest(it.number));
            digest
                .and_then(|it| self.history.decrees.get(&it))
                .is_some_and(|it| it.voters.contains(&id))
        };
        let has_votes = |Disk { member, fleet_state, past, .. }: &Disk| {
            fleet_state.has_started(*member) || !past.tampered && !is_successor(*member)
        };
        let is_lost = |id: &&MemberId| {
            !self.living().into_iter().any(|it| {
                self.disk(it).member == **id
                    && has_votes(self.disk(it))
                    && fleet_state
                        .member(**id)
                        .is_some_and(|home| home.member_info.address == address(it))
                    && self.state(it) != Some(State::Expelled)
            })
        };
        let voters = fleet_state.voters();
        let lost = voters.iter().filter(|id| *id != me).filter(is_lost).count();
        let has_sign = past.tampered
            || self.history.usurped.contains(me)
            || past.has_lost_power && self.history.restarted.iter().any(|it| it != me);
        past.has_booted && has_sign && lost + 1 >= majority(voters.len())
    }

    /// Starts a node again, on the operator's word that its disk is the member's latest. The operator
    /// also removes the marks of its other directories.
    pub fn trust(&mut self, host: Host) {
        self.kill(host);
        self.count("node: trusted by the operator");
        let member = self.disk(host).member;
        self.machines[host].marks.retain(|of, _| *of == member);
        self.machines[host].is_trusted = true;
        self.boot(host);
    }
}
