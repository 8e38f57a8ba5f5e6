//! The faults of a random run, and how each one ends.

use std::collections::BTreeSet;

use meshrow_core::ids::{MILLI, Micros, SECOND};

use super::bad_links::Flap;
use super::{Scenario, pick};
use crate::disk::Disk;
use crate::network::{CutId, Host, Weather};
use crate::verdict::Violation;
use crate::world::{Mode, Restore, Statement, Trip, trace};

const HOUR: i64 = 3_600 * SECOND as i64;
const YEAR: i64 = 365 * 24 * HOUR;
pub const MAX_MACHINES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Crash,
    CrashAtAMoment,
    FailedSync,
    FleetRestart,
    Pause,
    Partition,
    OneWayPartition,
    BrokenLinks,
    BadWeather,
    ThinLink,
    MixedBurst,
    SkewHour,
    SkewYear,
    BootSkewed,
    StepAllClocks,
    UnawareInsert,
    Join,
    Retire,
    SchemaChange,
    Move,
    RegionMove,
    LongSilence,
    Leave,
    FullLink,
    Flapping,
    HalfCut,
    // From here on, a disk may be lost.
    Wipe,
    EmptyMount,
    BlockClone,
    JoinCutOff,
    Destroy,
    DestroyAfterStrict,
    DetectedRollback,
    UndetectedRollback,
    OriginalReturns,
    Clone,
    LoseMostVoters,
    LateWrite,
    OldClone,
    Twin,
    Seating,
    Stop,
    BlindRetirement,
    Departure,
    RestoredGroup,
    RestoredMinority,
    LoneGuarantor,
    Eviction,
    Reclaim,
}

/// Each fault with its name in the counts and its weight.
const FAULTS: [(Fault, &str, usize); 30] = [
    (Fault::Crash, "fault: crash", 6),
    (Fault::CrashAtAMoment, "fault: crash at a chosen moment", 4),
    (Fault::FailedSync, "fault: failed sync", 2),
    (Fault::FleetRestart, "fault: whole fleet restarts", 1),
    (Fault::Pause, "fault: pause", 3),
    (Fault::Partition, "fault: partition", 5),
    (Fault::OneWayPartition, "fault: one-way partition", 3),
    (Fault::BrokenLinks, "fault: broken links", 3),
    (Fault::BadWeather, "fault: loss, duplication and reordering", 3),
    (Fault::ThinLink, "fault: thin link", 3),
    (Fault::MixedBurst, "fault: burst of large and small transactions", 1),
    (Fault::SkewHour, "fault: clock off by an hour", 1),
    (Fault::SkewYear, "fault: clock off by a year", 1),
    (Fault::BootSkewed, "fault: boots cut off with a wrong clock", 1),
    (Fault::StepAllClocks, "fault: all clocks are stepped while one node is cut off", 1),
    (Fault::UnawareInsert, "fault: a cut-off node inserts a key that the rest deleted", 2),
    (Fault::Join, "fault: join", 2),
    (Fault::Retire, "fault: retirement", 3),
    (Fault::SchemaChange, "fault: schema change", 8),
    (Fault::Wipe, "fault: wiped disk", 2),
    (Fault::EmptyMount, "fault: start on an empty mount point", 2),
    (Fault::BlockClone, "fault: block copy of a running member boots", 2),
    (Fault::JoinCutOff, "fault: two nodes join through one that is cut off", 1),
    (Fault::Destroy, "fault: destroyed machine", 1),
    (Fault::DestroyAfterStrict, "fault: destroy after a strict write", 1),
    (Fault::DetectedRollback, "fault: detected rollback", 2),
    (Fault::UndetectedRollback, "fault: undetected rollback", 3),
    (Fault::OriginalReturns, "fault: original disk returns", 3),
    (Fault::Clone, "fault: disk copied to a new machine", 1),
    (Fault::LoseMostVoters, "fault: most voters gone for good", 1),
];

/// Every fourth seed has only these. Old disks meet seals only when little else stops the seals.
const OLD_DISKS: [Fault; 7] = [
    Fault::Crash,
    Fault::CrashAtAMoment,
    Fault::Partition,
    Fault::DetectedRollback,
    Fault::UndetectedRollback,
    Fault::OriginalReturns,
    Fault::Clone,
];

/// Whether long transactions are sent ahead. That is so in a part of each of the ranges below.
pub fn has_previews(seed: u64) -> bool {
    (900_000_000..950_000_000).contains(&(seed % 1_000_000_000))
}

/// In another part of each, from here on, clients use a linearizable table too.
pub const CLAIMS_FROM: u64 = 700_000_000;

pub fn has_claims(seed: u64) -> bool {
    (CLAIMS_FROM..800_000_000).contains(&(seed % 1_000_000_000))
}

/// Seeds from here on also stage late writes, which chance alone brings to one seed in 500.
pub const LATE_WRITES_FROM: u64 = 1_000_000_000;
/// Seeds from here on stage trouble among the voters instead, which chance brings to one in 10,000.
pub const VOTER_TROUBLE_FROM: u64 = 2_000_000_000;
/// Seeds from here on stage stops, retirements without force and moves to other disks instead.
pub const DEPARTURES_FROM: u64 = 3_000_000_000;
/// Seeds from here on roll several disks back together instead.
pub const BRANCHES_FROM: u64 = 4_000_000_000;
/// Seeds from here on roll back only a minority of the voters, often during a power cut.
pub const MINORITIES_FROM: u64 = 5_000_000_000;
/// Seeds from here on boot such a minority beside one sound member, which may then leave.
pub const GUARANTORS_FROM: u64 = 6_000_000_000;
const GUARANTORS: [(Fault, &str, usize); 1] =
    [(Fault::LoneGuarantor, "fault: images boot beside one member", 6)];
const MINORITIES: [(Fault, &str, usize); 1] =
    [(Fault::RestoredMinority, "fault: a minority boots from images", 6)];
/// Seeds from here on move nodes to other addresses instead. In two of three, no disk is lost and no
/// member is retired, so nothing may be stranded.
pub const MOVES_FROM: u64 = 7_000_000_000;
const MOVES: [(Fault, &str, usize); 2] =
    [(Fault::Move, "fault: a node moves", 6), (Fault::RegionMove, "fault: a region moves", 2)];
/// Seeds from here on give regions bad links instead.
pub const BAD_LINKS_FROM: u64 = 8_000_000_000;
const BAD_LINKS: [(Fault, &str, usize); 3] = [
    (Fault::FullLink, "fault: a region's link is full", 4),
    (Fault::Flapping, "fault: a link flaps", 3),
    (Fault::HalfCut, "fault: a node reaches only one other", 3),
];
/// Seeds from here on evict members as well.
pub const EVICTIONS_FROM: u64 = 9_000_000_000;
const EVICTIONS: [(Fault, &str, usize); 2] =
    [(Fault::Eviction, "fault: eviction", 4), (Fault::Move, "fault: a node moves", 2)];
/// Seeds from here on have members leave, vanish or fall silent instead.
pub const CHURN_FROM: u64 = 10_000_000_000;
const CHURN: [(Fault, &str, usize); 3] = [
    (Fault::Leave, "fault: members leave", 6),
    (Fault::LongSilence, "fault: members are silent for longer than the limit", 2),
    (Fault::Reclaim, "fault: machines vanish", 2),
];
const BRANCHES: [(Fault, &str, usize); 1] =
    [(Fault::RestoredGroup, "fault: several disks boot from images together", 6)];
const DEPARTURES: [(Fault, &str, usize); 3] = [
    (Fault::Stop, "fault: clean stop", 3),
    (Fault::BlindRetirement, "fault: retirement through a node that is cut off", 2),
    (Fault::Departure, "fault: cut-off nodes are lost, retired or moved", 4),
];
const LATE_WRITE: [(Fault, &str, usize); 1] = [(Fault::LateWrite, "fault: late write", 8)];
const VOTER_TROUBLE: [(Fault, &str, usize); 3] = [
    (Fault::OldClone, "fault: old clone of a voter", 3),
    (Fault::Twin, "fault: clone on one side of a partition", 3),
    (Fault::Seating, "fault: retirement while a seat changes hands", 4),
];

impl Fault {
    pub fn keeps_disks(self) -> bool {
        self < Self::Wipe
    }

    /// Whether it may roll a disk back, or clone one, beneath the file system.
    pub fn makes_images(self) -> bool {
        matches!(self, Self::BlockClone | Self::UndetectedRollback | Self::OriginalReturns)
            || self >= Self::LateWrite
    }
}

/// Whether a seed loses disks and retires members only in the histories that it stages.
pub fn is_gentle(seed: u64) -> bool {
    seed >= MOVES_FROM && !(seed / 12).is_multiple_of(3)
}

/// The kinds of fault that a seed turns on, each as often as its weight.
pub fn deal(seed: u64, rng: &mut fastrand::Rng) -> Vec<(Fault, &'static str)> {
    let share = pick(rng, &[0.2, 0.4, 0.8]);
    let on = FAULTS.iter().filter(|(fault, ..)| match seed % 4 {
        3 => OLD_DISKS.contains(fault) && rng.f64() < 0.8,
        _ => rng.f64() < share,
    });
    let is_gentle = is_gentle(seed);
    let on = on.filter(|(fault, ..)| !is_gentle || fault.keeps_disks() && *fault != Fault::Retire);
    let staged: &[_] = match seed {
        ..LATE_WRITES_FROM => &[],
        LATE_WRITES_FROM..VOTER_TROUBLE_FROM => &LATE_WRITE,
        VOTER_TROUBLE_FROM..DEPARTURES_FROM => &VOTER_TROUBLE,
        DEPARTURES_FROM..BRANCHES_FROM => &DEPARTURES,
        BRANCHES_FROM..MINORITIES_FROM => &BRANCHES,
        MINORITIES_FROM..GUARANTORS_FROM => &MINORITIES,
        GUARANTORS_FROM..MOVES_FROM => &GUARANTORS,
        MOVES_FROM..BAD_LINKS_FROM => &MOVES,
        BAD_LINKS_FROM..EVICTIONS_FROM => &BAD_LINKS,
        EVICTIONS_FROM..CHURN_FROM => &EVICTIONS,
        // In half of these no disk is lost but by leaving, and so no write may be.
        CHURN_FROM.. if is_gentle && seed.is_multiple_of(2) => &CHURN[..2],
        CHURN_FROM.. => &CHURN,
    };
    on.chain(staged).flat_map(|&(fault, name, weight)| vec![(fault, name); weight]).collect()
}

/// The names of all faults in [`Counts`].
pub fn fault_names() -> impl Iterator<Item = &'static str> {
    FAULTS.iter().map(|fault| fault.1)
}

pub enum Undo {
    Boot(Host),
    Resume(Host),
    Remount(Host),
    Heal(CutId),
    ClearWeather,
    Widen(Host),
    Flap(Flap),
    SetClock(Host),
}

impl Scenario {
    pub(super) fn afterwards(&mut self, undo: Undo) {
        let duration = (self.rng.f64().powi(2) * self.longest_fault as f64) as Micros;
        self.undo.at(self.world.now() + duration, undo);
    }

    pub(super) fn end(&mut self, undo: Undo) {
        match undo {
            Undo::Boot(host) => self.world.boot(host),
            Undo::Remount(host) => {
                self.world.remount(host);
                self.world.boot(host);
            }
            Undo::Resume(host) => self.world.resume(host),
            Undo::Heal(cut) => {
                trace!(self.world, 1, 0, "and others see {cut:?} healed");
                self.world.network.heal(cut);
            }
            Undo::ClearWeather => self.world.network.weather = Weather::default(),
            Undo::Widen(host) => self.world.network.widen(host),
            Undo::Flap(flap) => self.flap(flap),
            Undo::SetClock(host) => self.world.machines[host].skew = 0,
        }
    }

    /// Says whether the fault could be inflicted.
    pub(super) fn inflict(&mut self, fault: Fault, host: Host) -> Result<bool, Violation> {
        match fault {
            Fault::Crash => self.restart(host),
            Fault::CrashAtAMoment => {
                let trips =
                    [Trip::CrashAfterWrite, Trip::CrashAfterVote, Trip::CrashAfterBookkeeping];
                self.world.machines[host].trip = Some(pick(&mut self.rng, &trips));
                self.undo.at(self.world.now() + self.longest_fault, Undo::Boot(host));
            }
            Fault::FailedSync => {
                self.write(host);
                self.world.fail_sync(host);
            }
            Fault::FleetRestart => {
                self.world.living().into_iter().for_each(|host| self.restart(host))
            }
            Fault::Pause => {
                self.world.pause(host);
                self.afterwards(Undo::Resume(host));
            }
            Fault::Partition | Fault::OneWayPartition | Fault::BrokenLinks => self.cut(fault, host),
            Fault::BadWeather => {
                let mut chance = || pick(&mut self.rng, &[0.0, 0.05, 0.3]);
                let (loss, duplication, reordering) = (chance(), chance(), chance());
                let lateness = pick(&mut self.rng, &[20 * MILLI, SECOND, 10 * SECOND]);
                self.world.network.weather = Weather { loss, duplication, reordering, lateness };
                trace!(self.world, 1, host, "and others see {:?}", self.world.network.weather);
                self.afterwards(Undo::ClearWeather);
            }
            Fault::ThinLink => {
                let bytes_per_second = pick(&mut self.rng, &[30_000, 250_000, 2_000_000]);
                trace!(self.world, 1, host, "receives only {bytes_per_second} bytes a second");
                self.world.network.narrow(host, bytes_per_second);
                self.afterwards(Undo::Widen(host));
            }
            Fault::FullLink => self.fill_link(host),
            Fault::Flapping => self.begin_flapping(host),
            Fault::HalfCut => self.half_cut(host),
            Fault::MixedBurst => {
                for _ in 0..self.rng.usize(4..40) {
                    let pad = Statement::Pad(pick(&mut self.rng, &[0, 0, 20_000, 70_000]));
                    self.world.write(host, vec![Statement::Upsert(1, 0), pad], Mode::Local);
                }
            }
            Fault::SkewHour | Fault::SkewYear => {
                let skew = pick(&mut self.rng, &[-1, 1])
                    * if fault == Fault::SkewHour { HOUR } else { YEAR };
                trace!(self.world, 1, host, "has its clock {} h ahead", skew / HOUR);
                self.world.machines[host].skew = skew;
                if self.rng.bool() {
                    self.afterwards(Undo::SetClock(host));
                }
            }
            Fault::BootSkewed => {
                self.cut_off(host);
                self.world.crash(host);
                self.world.machines[host].skew = pick(&mut self.rng, &[-HOUR, HOUR, YEAR]);
                self.world.boot(host);
                self.afterwards(Undo::SetClock(host));
            }
            Fault::StepAllClocks => {
                self.cut_off(host);
                let step = pick(&mut self.rng, &[-HOUR, HOUR]);
                self.world.machines.iter_mut().for_each(|machine| machine.skew += step);
            }
            Fault::UnawareInsert => {
                self.cut_off(host);
                let key = self.rng.i64(1000..1004);
                let both = vec![Statement::Upsert(1, key), Statement::Delete(1, key)];
                self.world.write(self.anchor, both, Mode::Local);
                self.world.run(50 * MILLI)?;
                self.world.write(host, vec![Statement::Upsert(1, key)], Mode::Local);
            }
            Fault::SchemaChange => {
                let asked = self
                    .some_hosts(host)
                    .into_iter()
                    .filter_map(|host| self.world.change_schema(host));
                return Ok(asked.count() > 0);
            }
            Fault::Retire => return Ok(self.retire_someone(host)),
            Fault::JoinCutOff if self.world.machines.len() + 2 > MAX_MACHINES => return Ok(false),
            Fault::JoinCutOff => {
                let new =
                    [(); 2].map(|()| self.world.add_machine(pick(&mut self.rng, &self.regions)));
                let cut = self.world.isolate(&[host, new[0], new[1]]);
                new.into_iter().for_each(|host| self.world.boot(host));
                self.afterwards(Undo::Heal(cut));
            }
            Fault::LoseMostVoters => return self.lose_most_voters(),
            Fault::LateWrite => return self.stage_late_write(),
            Fault::OldClone | Fault::Twin if !self.is_living(self.unreliable) => return Ok(false),
            Fault::OldClone => return self.stage_old_clone(host),
            Fault::Twin => return self.stage_twin(),
            Fault::Seating => return self.stage_seating(host),
            Fault::RestoredGroup => return self.stage_restored_group(),
            Fault::RestoredMinority => return self.stage_restored_minority(host),
            Fault::LoneGuarantor => return self.stage_lone_guarantor(host),
            Fault::Move => return self.stage_move(vec![host]),
            Fault::RegionMove => return self.stage_region_move(host),
            Fault::Eviction => return self.stage_eviction(host),
            Fault::Leave => return self.stage_leave(host),
            Fault::Reclaim => return self.stage_reclaim(host),
            Fault::LongSilence => return self.stage_long_silence(host),
            Fault::Stop => return self.stage_stop(host),
            Fault::BlindRetirement => return Ok(self.stage_blind_retirement(host)),
            Fault::Departure => return self.stage_departure(host),
            _ => return Ok(self.tamper(fault, host).is_some()),
        }
        Ok(true)
    }

    pub(super) fn retire_someone(&mut self, host: Host) -> bool {
        let members = self.world.disk(host).fleet_state.members().map(|(id, _)| id);
        let members: Vec<_> =
            members.filter(|id| *id != self.world.disk(self.anchor).member).collect();
        self.rng.choice(members).and_then(|member| self.world.retire(host, member)).is_some()
    }

    pub(super) fn cut_off(&mut self, host: Host) {
        let cut = self.world.isolate(&[host]);
        self.afterwards(Undo::Heal(cut));
    }

    fn restart(&mut self, host: Host) {
        self.world.crash(host);
        if self.rng.u8(..4) == 0 {
            self.backups.push((host, self.world.disk(host).clone()));
        }
        self.afterwards(Undo::Boot(host));
    }

    fn cut(&mut self, fault: Fault, host: Host) {
        let near = BTreeSet::from_iter(self.some_hosts(host));
        let mut far: BTreeSet<_> =
            (0..MAX_MACHINES).filter(|other| !near.contains(other)).collect();
        if fault == Fault::BrokenLinks {
            far.retain(|_| self.rng.bool());
        }
        let (from, to) = if self.rng.bool() { (near, far) } else { (far, near) };
        let shown = |side: &BTreeSet<Host>| Vec::from_iter(side.range(self.world.hosts()).copied());
        let sides = (shown(&from), shown(&to));
        if self.world.network.cuts() > 0 {
            self.world.count("partitions overlap");
        }
        let cut = self.world.network.cut(from, to, fault != Fault::OneWayPartition);
        trace!(self.world, 1, host, "sees {fault:?} {cut:?} {sides:?}");
        self.afterwards(Undo::Heal(cut));
    }

    /// The faults that add, swap or take away a disk.
    fn tamper(&mut self, fault: Fault, host: Host) -> Option<()> {
        let host = match fault {
            Fault::Join | Fault::Clone | Fault::BlockClone
                if self.world.machines.len() >= MAX_MACHINES =>
            {
                return None;
            }
            Fault::Join | Fault::Clone | Fault::BlockClone => {
                self.world.add_machine(pick(&mut self.rng, &self.regions))
            }
            Fault::UndetectedRollback | Fault::OriginalReturns => self.unreliable,
            _ if host == self.anchor => return None,
            _ => host,
        };
        match fault {
            Fault::Wipe => self.world.wipe(host),
            Fault::EmptyMount => {
                self.world.unmount(host);
                self.world.boot(host);
                self.afterwards(Undo::Remount(host));
            }
            Fault::BlockClone => {
                let disk = self.world.machines[self.unreliable].disk.clone();
                let disk = disk.filter(|disk| self.may_return(disk))?;
                self.world.restore(host, disk, Restore::Undetected);
            }
            Fault::Destroy => drop(self.world.destroy(host)),
            Fault::DestroyAfterStrict => {
                self.world.machines[host].trip = Some(Trip::DestroyAfterStrict);
                self.world.write(
                    host,
                    vec![Statement::Upsert(1, 0)],
                    Mode::Strict { other_region: false },
                );
            }
            Fault::Clone => {
                let (_, disk) = self.rng.choice(&self.backups)?;
                self.world.restore(host, disk.clone(), Restore::Detected);
            }
            Fault::DetectedRollback | Fault::UndetectedRollback | Fault::OriginalReturns => {
                let chunk_spool =
                    if fault == Fault::OriginalReturns { &self.originals } else { &self.backups };
                let own: Vec<_> = chunk_spool.iter().filter(|(owner, _)| *owner == host).collect();
                let disk = self.rng.choice(own)?.1.clone();
                let how = if fault == Fault::DetectedRollback {
                    Restore::Detected
                } else {
                    Restore::Undetected
                };
                if how == Restore::Undetected && !self.stops_for(host, &disk) {
                    return None;
                }
                if how == Restore::Undetected && disk.fleet_state.is_indispensable(disk.member) {
                    self.world.count("fault: the first voter of one or two is rolled back");
                }
                let original = self.world.restore(host, disk, how);
                if self.rng.u8(..4) == 0 {
                    // Long enough for a disk that looks intact to start alone.
                    let cut = self.world.isolate(&[host]);
                    self.world.boot(host);
                    self.undo.at(
                        self.world.now() + self.rng.u64(4 * SECOND..8 * SECOND),
                        Undo::Heal(cut),
                    );
                }
                self.originals.extend(original.map(|disk| (host, disk)));
            }
            _ => {}
        }
        self.afterwards(Undo::Boot(host));
        Some(())
    }

    /// Stops the node if the disk may come back in its machine. A sole voter can pass a decree with
    /// its last sync, which changes that.
    pub(super) fn stops_for(&mut self, host: Host, disk: &Disk) -> bool {
        if !self.may_return(disk) {
            return false;
        }
        self.world.kill(host);
        let may_return = self.may_return(disk);
        if !may_return {
            self.afterwards(Undo::Boot(host));
        }
        may_return
    }

    /// Whether the disk may come back unseen without forking the decrees. It can if force has
    /// overruled what it knows, or if it was a sole voter and no member that it knows has seen more.
    pub(super) fn may_return(&self, disk: &Disk) -> bool {
        let (history, sole) = (&self.world.history, [disk.member]);
        let mut later = vec![disk.fleet_state.latest_digest()];
        let mut was_sole = disk.fleet_state.voters() == sole;
        while let Some(after) = later.pop() {
            for (digest, passed) in
                history.decrees.iter().filter(|(_, passed)| passed.after == after)
            {
                was_sole |= passed.voters == sole;
                later.push(*digest);
            }
        }
        let anchor = &self.world.disk(self.anchor).fleet_state;
        let forked = anchor.decree_digest(disk.fleet_state.decree_number())
            != Some(disk.fleet_state.latest_digest());
        let is_witnessed = !self.world.settings.trusts_images
            && disk.fleet_state.has_started(self.world.disk(self.anchor).member)
            && history.decrees.values().all(|it| it.number <= anchor.decree_number());
        (!was_sole || is_witnessed) && (history.forks.is_empty() || !forked)
    }

    /// Destroys most voters, then has the operator find the way out while all else is well.
    fn lose_most_voters(&mut self) -> Result<bool, Violation> {
        let voters = self.world.disk(self.anchor).fleet_state.voters().to_vec();
        let is_victim =
            |host: &Host| *host != self.anchor && voters.contains(&self.world.disk(*host).member);
        let victims: Vec<_> =
            self.world.living().into_iter().filter(is_victim).take(voters.len() / 2 + 1).collect();
        if victims.len() <= voters.len() / 2 {
            return Ok(false);
        }
        for host in victims {
            self.world.destroy(host);
        }
        self.world.converge()?;
        self.world.retire_the_absent().map(|()| true)
    }
}
