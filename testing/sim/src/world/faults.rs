//! What can be done to a machine.

use meshrow_core::ids::{MILLI, MemberId, OriginId};

use super::{Happening, World, address, trace};
use crate::disk::Disk;
use crate::history::Holdings;
use crate::network::{CutId, Host};

/// A fault that waits for its moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trip {
    /// The write is acknowledged and not yet sent.
    CrashAfterWrite,
    CrashAfterVote,
    /// The vote is for a seal that closes this origin.
    CrashAfterAcceptingEndOf(OriginId),
    /// A join, start or decree is on this disk alone.
    CrashAfterBookkeeping,
    DestroyAfterStrict,
}

/// How an old disk comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restore {
    /// As copied files, which the node notices. It takes a new member id.
    Detected,
    /// From beneath the file system.
    Undetected,
}

impl World {
    /// Ends the process, and perhaps cuts the power.
    pub fn crash(&mut self, host: Host) {
        self.kill(host);
        if self.draws_reboot(host) {
            self.reboot(host);
        }
    }

    /// Ends the process. Any first part of the unsynced work may have reached the disk.
    pub fn kill(&mut self, host: Host) {
        let Some(run) = &self.machines[host].run else { return };
        let jobs = run.jobs.count();
        trace!(self, 1, host, "crashes");
        let kept = self.rng.usize(..=jobs);
        if kept < jobs {
            self.count("crash: dropped unsynced work");
        }
        if kept > 0 {
            self.count("crash: kept unacknowledged work");
        }
        self.note_shown(host);
        self.cut_batch(host, kept);
        self.machines[host].run = None;
        self.history.wellness.entry(self.disk(host).member).or_default().0 = None;
        if let Some(older) = self.machines[host].unsynced.take() {
            let disk = self.disk_mut(host);
            *disk = Disk { past: disk.past.clone(), ..older };
        }
    }

    /// Fails the next sync: nothing of the batch is acknowledged, and the node reopens its disk.
    pub fn fail_sync(&mut self, host: Host) {
        self.kill(host);
        let delay = self.rng.u64(..500 * MILLI);
        self.queue.after(delay, (host, Happening::Boot));
    }

    pub fn pause(&mut self, host: Host) {
        trace!(self, 1, host, "is paused");
        if let Some(disk) = &self.machines[host].disk {
            self.history.wellness.entry(disk.member).or_default().0 = None;
        }
        self.machines[host].run.iter_mut().for_each(|run| run.startup.in_touch_since = None);
        if let Some(run) = &mut self.machines[host].run {
            run.frozen.get_or_insert_default();
        }
    }

    pub fn resume(&mut self, host: Host) {
        let now = self.now();
        let Some(run) = &mut self.machines[host].run else { return };
        let Some(waiting) = run.frozen.take() else { return };
        run.startup.heard_at = now;
        trace!(self, 1, host, "resumes");
        for happening in waiting {
            self.happen(host, happening);
        }
    }

    /// Cuts some hosts off from all others, also from machines that are added later.
    pub fn isolate(&mut self, hosts: &[Host]) -> CutId {
        trace!(self, 1, hosts[0], "is cut off with {hosts:?}");
        let others = (0..self.machines.len() + 64).filter(|host| !hosts.contains(host)).collect();
        self.network.cut(hosts.iter().copied().collect(), others, true)
    }

    /// Ends every fault but clock skew, and starts every machine that has a disk.
    pub fn heal(&mut self) {
        self.network.heal_all();
        for host in self.hosts() {
            self.machines[host].trip = None;
            self.remount(host);
            self.resume(host);
            self.renew_seeds(host);
            self.boot(host);
        }
    }

    /// Takes the disk out, for good unless the caller restores it.
    pub fn destroy(&mut self, host: Host) -> Option<Disk> {
        self.crash(host);
        self.machines[host].is_trusted = false;
        self.history.has_other_disks = true;
        trace!(self, 1, host, "loses its disk");
        self.history.lost.extend(self.machines[host].unmounted.take().map(|it| it.past.lineage));
        let disk = self.machines[host].disk.take()?;
        self.history.lost.insert(disk.past.lineage);
        for run in self.machines.iter_mut().filter_map(|machine| machine.run.as_mut()) {
            run.startup.undisturbed = false;
        }
        Some(disk)
    }

    /// Gives the machine an empty disk. It is left stopped.
    pub fn wipe(&mut self, host: Host) {
        self.destroy(host);
        self.machines[host].disk = Some(self.empty_disk());
    }

    /// Stops the node, and leaves it an empty mount point in place of its disk.
    pub fn unmount(&mut self, host: Host) {
        if self.machines[host].unmounted.is_none()
            && let Some(disk) = self.destroy(host)
        {
            self.history.lost.remove(&disk.past.lineage);
            self.machines[host].unmounted = Some(disk);
            self.machines[host].disk = Some(self.empty_disk());
        }
    }

    /// Stops the node and gives it its real disk back, if that is not mounted.
    pub fn remount(&mut self, host: Host) {
        if let Some(disk) = self.machines[host].unmounted.take() {
            self.destroy(host);
            trace!(self, 1, host, "has its own disk again, of member {}", disk.member);
            self.machines[host].disk = Some(disk);
        }
    }

    /// Gives the machine a disk from the past. It is left stopped, and its own is returned.
    pub fn restore(&mut self, host: Host, mut disk: Disk, how: Restore) -> Option<Disk> {
        let original = self.destroy(host);
        trace!(self, 1, host, "gets an old disk of member {}, {how:?}", disk.member);
        (disk.past.lineage, disk.past.tampered) = (self.next_serial(), how == Restore::Undetected);
        if how == Restore::Detected {
            (disk.member, disk.vote, disk.past.served) = (MemberId(self.rng.u64(..)), None, false);
        }
        self.machines[host].is_trusted =
            disk.past.tampered && self.settings.trusts_images && !self.settings.waits_for_voters;
        disk.past.is_image = disk.past.tampered && disk.fleet_state.has_started(disk.member);
        let home = disk.fleet_state.member(disk.member).map(|member| member.member_info.address);
        disk.past.is_clone = home.is_some_and(|home| home != address(host));
        self.machines[host].disk = Some(disk);
        self.note_copies(host, &Holdings::new());
        original
    }
}
