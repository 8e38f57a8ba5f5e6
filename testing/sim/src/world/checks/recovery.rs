//! Checks that a restarted voter gets its vote back.
//!
//! A fleet is excused from deciding while too many voters say that they have not recovered their
//! votes. So the simulator works out for itself when a voter has had all that it needs for that.

use meshrow_core::ids::{MemberId, Micros, SECOND};

use crate::disk::Disk;
use crate::network::Host;
use crate::verdict::Check;
use crate::world::{World, address};

/// A voter that has been in touch with all the others for this long has recovered its votes.
const RECOVER_WITHIN: Micros = 5 * SECOND;

impl World {
    /// Runs at each tick of a node.
    pub(crate) fn check_recovers(&mut self, host: Host) {
        let now = self.now();
        let run = self.run_mut(host);
        let (has_recovered, since) = (run.engine.has_recovered_votes(), run.startup.in_touch_since);
        let is_due = since.is_some_and(|since| now > since + RECOVER_WITHIN);
        if has_recovered || !self.may_recover(host) {
            self.run_mut(host).startup.in_touch_since = None;
        } else if is_due {
            self.violate(Check::Decrees, format!("n{host} hears every voter, and does not vote"));
        } else {
            self.run_mut(host).startup.in_touch_since.get_or_insert(now);
        }
    }

    /// Whether the host is a voter, and all whom it must ask answer, from intact disks that hold the
    /// same decrees.
    fn may_recover(&self, host: Host) -> bool {
        let Disk { member: me, fleet_state, .. } = self.disk(host);
        let is_there = |id: MemberId| {
            let mut hosts = self.living().into_iter().filter(|it| self.disk(*it).member == id);
            !self.history.usurped.contains(&id)
                && hosts.any(|it| {
                    self.answers(it)
                        && !self.disk(it).past.tampered
                        && self.disk(it).fleet_state.latest_digest() == fleet_state.latest_digest()
                })
        };
        let are_there = || match fleet_state.voters() {
            // A sole voter that has booted may have to wait for an operator.
            [_] => {
                !self.disk(host).past.has_booted && fleet_state.members().all(|it| is_there(it.0))
            }
            voters => voters.iter().copied().all(is_there),
        };
        fleet_state.voters().contains(me)
            && self.is_calm_for(host)
            && self.answers(host)
            && are_there()
            && !self.awaits_address_by_snapshot(host)
    }

    /// A voter that has moved gets no answer from one that lacks its start, since it may be a clone.
    /// Where that start must come by snapshots, those can take any time.
    fn awaits_address_by_snapshot(&self, host: Host) -> bool {
        let Disk { member: me, fleet_state, .. } = self.disk(host);
        let mut voters = self.living();
        voters.retain(|it| fleet_state.voters().contains(&self.disk(*it).member));
        let lacks_address = |it: &Host| {
            let known = self.disk(*it).fleet_state.member(*me);
            known.is_some_and(|known| known.member_info.address != address(host))
        };
        voters.iter().any(|it| lacks_address(it) && self.is_fetching(*it))
    }

    /// A voter that has not recovered its votes. None may be left at the end of a run.
    pub(crate) fn unrecovered(&self) -> Option<String> {
        self.living().into_iter().find_map(|host| {
            let (Disk { member, fleet_state, .. }, run) =
                (self.disk(host), &self.machines[host].run);
            (fleet_state.voters().contains(member) && !run.as_ref()?.engine.has_recovered_votes())
                .then(|| format!("n{host} has not recovered its votes"))
        })
    }
}
