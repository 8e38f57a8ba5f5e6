//! Several disks that go back to their images together, out of the others' reach.

use meshrow_core::ids::SECOND;

use super::faults::Undo;
use super::{Scenario, pick};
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
}
