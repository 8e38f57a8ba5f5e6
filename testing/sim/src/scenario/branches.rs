//! Several disks that go back to their images together, out of the others' reach.

use meshrow_core::ids::{MemberId, SECOND};

use super::faults::Undo;
use super::{Scenario, pick};
use crate::disk::Disk;
use crate::network::Host;
use crate::verdict::Violation;
use crate::world::{Mode, Restore, Statement};

impl Scenario {
    /// The fleet deletes a key after the images. The restored nodes insert it, as a strict write.
    /// One more machine may be rebuilt empty beside them, and get its link back first.
    pub(super) fn stage_restored_group(&mut self) -> Result<bool, Violation> {
        let mut group: Vec<Host> = self.world.living();
        group.retain(|host| *host != self.anchor && self.world.answers(*host));
        self.rng.shuffle(&mut group);
        group.truncate(self.rng.usize(2..5));
        if group.len() < 2 {
            return Ok(false);
        }
        let empty = if group.len() > 2 && self.rng.bool() { group.pop() } else { None };
        let key = self.rng.i64(1000..1004);
        let mut images = Vec::new();
        for &host in &group {
            // A strict write may have had its machine destroyed meanwhile.
            if !self.is_living(host) {
                return Ok(false);
            }
            images.push((host, self.world.disk(host).clone()));
            self.write(host);
            let gap = pick(&mut self.rng, &[0, 0, SECOND]);
            self.pass(gap)?;
        }
        let both = vec![Statement::Upsert(1, key), Statement::Delete(1, key)];
        self.world.write(self.anchor, both, Mode::Local);
        let age = pick(&mut self.rng, &[SECOND, 20 * SECOND, 20 * SECOND]);
        self.pass(age)?;

        let first = self.world.isolate(&[&group[..], empty.as_slice()].concat());
        let rest = self.world.living().into_iter();
        let rest = rest.filter(|host| !group.contains(host) && Some(*host) != empty).collect();
        let last = self.world.network.cut(group.iter().copied().collect(), rest, true);
        let mut restored = 0;
        for (host, image) in images {
            if self.is_living(host) && self.stops_for(host, &image) {
                self.world.restore(host, image, Restore::Undetected);
                restored += 1;
            }
        }
        empty.into_iter().for_each(|host| self.world.wipe(host));
        group.iter().chain(&empty).for_each(|host| self.world.boot(*host));
        self.pass(5 * SECOND)?;
        for &host in &group {
            let mode = Mode::Strict { other_region: false };
            self.world.write(host, vec![Statement::Upsert(1, key)], mode);
        }
        self.pass(3 * SECOND)?;
        self.world.network.heal(first);
        self.afterwards(Undo::Heal(last));
        Ok(restored > 1)
    }

    /// Whether images and lost disks would still be a minority of the voters with this one.
    fn has_room_for(&self, image: &Disk) -> bool {
        let disks = || self.world.machines.iter().filter_map(|machine| machine.disk.as_ref());
        let images = || disks().filter(|it| it.past.is_image).chain([image]);
        let is_unsound = |id: &&MemberId| {
            images().any(|it| it.member == **id) || disks().all(|it| it.member != **id)
        };
        let mut voter_sets =
            images().chain([self.world.disk(self.anchor)]).map(|it| it.fleet_state.voters());
        voter_sets.all(|voters| 2 * voters.iter().filter(is_unsound).count() < voters.len())
    }

    /// As many images as the fault model allows boot beside some sound nodes, which may have missed
    /// what the images lack. Half of the time the whole fleet loses power as well.
    pub(super) fn stage_restored_minority(&mut self, host: Host) -> Result<bool, Violation> {
        let mut group: Vec<Host> = self.world.living();
        group.retain(|it| *it != self.anchor && *it != host && self.world.answers(*it));
        self.rng.shuffle(&mut group);
        group.truncate(self.rng.usize(1..6));
        let mut side = self.some_hosts(host);
        side.retain(|it| !group.contains(it));
        let early = self.rng.bool().then(|| self.world.isolate(&side));
        let images: Vec<_> = group.iter().map(|it| (*it, self.world.disk(*it).clone())).collect();
        group.iter().for_each(|it| self.write(*it));
        let key = self.rng.i64(1000..1004);
        let both = vec![Statement::Upsert(1, key), Statement::Delete(1, key)];
        self.world.write(self.anchor, both, Mode::Local);
        let age = pick(&mut self.rng, &[SECOND, 20 * SECOND]);
        self.pass(age)?;

        let mut restored = 0;
        for (host, image) in images {
            if self.is_living(host) && self.has_room_for(&image) && self.stops_for(host, &image) {
                self.world.restore(host, image, Restore::Undetected);
                self.world.reboot(host);
                side.push(host);
                restored += 1;
            }
        }
        let cut = self.world.isolate(&side);
        early.into_iter().for_each(|cut| self.world.network.heal(cut));
        if self.rng.bool() {
            self.world.living().into_iter().for_each(|it| self.world.reboot(it));
        }
        self.world.living().into_iter().for_each(|it| self.world.boot(it));
        self.pass(6 * SECOND)?;
        for host in side {
            let mode = Mode::Strict { other_region: false };
            self.world.write(host, vec![Statement::Upsert(1, key)], mode);
        }
        self.pass(3 * SECOND)?;
        self.afterwards(Undo::Heal(cut));
        Ok(restored > 0)
    }

    /// `host` is cut off and misses a delete. Images boot beside it alone and insert that key. It may
    /// be retired first, so that the fleet prunes, or be lost, retired or rebooted afterwards.
    pub(super) fn stage_lone_guarantor(&mut self, host: Host) -> Result<bool, Violation> {
        if host == self.anchor || !self.world.answers(host) {
            return Ok(false);
        }
        let mut group: Vec<Host> = self.world.living();
        group.retain(|it| *it != self.anchor && *it != host && self.world.answers(*it));
        self.rng.shuffle(&mut group);
        group.truncate(self.rng.usize(1..4));
        if group.is_empty() {
            return Ok(false);
        }
        let (member, fate) = (self.world.disk(host).member, self.rng.u8(..6));
        let early = self.world.isolate(&[host]);
        let images: Vec<_> = group.iter().map(|it| (*it, self.world.disk(*it).clone())).collect();
        group.iter().for_each(|it| self.write(*it));
        let key = self.rng.i64(1000..1004);
        let both = vec![Statement::Upsert(1, key), Statement::Delete(1, key)];
        self.world.write(self.anchor, both, Mode::Local);
        if fate == 0 {
            self.world.retire(self.anchor, member);
        }
        let age = pick(&mut self.rng, &[SECOND, 20 * SECOND]);
        self.pass(age)?;

        let mut side = vec![host];
        for (host, image) in images {
            if self.is_living(host) && self.has_room_for(&image) && self.stops_for(host, &image) {
                self.world.restore(host, image, Restore::Undetected);
                self.world.reboot(host);
                side.push(host);
            }
        }
        let cuts = [self.world.isolate(&side), {
            let rest = self.world.hosts().filter(|it| !side.contains(it)).collect();
            let late = if self.rng.bool() { &side[..1] } else { &side[1..] };
            self.world.network.cut(late.iter().copied().collect(), rest, true)
        }];
        self.world.network.heal(early);
        side.iter().for_each(|it| self.world.boot(*it));
        self.pass(6 * SECOND)?;
        for &image in &side[1..] {
            if self.world.answers(image) {
                self.world.count("node: an image serves beside one member");
            }
            let mode = pick(&mut self.rng, &[Mode::Local, Mode::Strict { other_region: false }]);
            self.world.write(image, vec![Statement::Upsert(1, key)], mode);
        }
        self.pass(3 * SECOND)?;
        match fate {
            1 if self.is_living(host) => {
                self.world.destroy(host);
                self.world.retire(self.anchor, member);
            }
            2 => drop(self.world.retire(self.anchor, member)),
            3 if self.is_living(host) => {
                self.world.reboot(host);
                self.world.boot(host);
            }
            _ => {}
        }
        let wait = pick(&mut self.rng, &[0, 15 * SECOND]);
        self.pass(wait)?;
        self.world.network.heal(cuts[0]);
        self.afterwards(Undo::Heal(cuts[1]));
        Ok(side.len() > 1)
    }
}
