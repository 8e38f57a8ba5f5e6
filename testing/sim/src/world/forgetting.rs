//! The one history in which the voters may forget a decree: of the disks that accepted it, some were
//! rolled back unseen and the rest gave way to other directories. `journal/doubles.md` shows why.

use meshrow_core::consensus::Vote;

use super::World;
use crate::disk::Disk;
use crate::history::{Acceptance, Passed};
use crate::network::Host;

impl World {
    pub(super) fn note_vote(&mut self, host: Host, vote: &Vote) {
        self.mark_vote(host, vote);
        if vote.trust.is_vouched() {
            self.check_vouched(host);
        }
        let Some(decree) = vote.accepted().cloned() else { return };
        let (member, lineage) = (self.disk(host).member, self.disk(host).past.lineage);
        if !self
            .history
            .acceptances
            .iter()
            .any(|it| it.number == vote.slot() && it.decree == decree)
        {
            self.check_silence(host, &decree);
        }
        let acceptance = Acceptance { number: vote.slot(), decree, host, member, lineage };
        self.history.acceptances.push(acceptance);
    }

    /// Disks change only while their nodes are stopped, so a look at each start misses nothing.
    pub(super) fn note_forgotten_decrees(&mut self) {
        let decrees = self.history.decrees.iter();
        let forgotten = decrees.filter(|(digest, passed)| self.is_forgotten(**digest, passed));
        for digest in forgotten.map(|(digest, _)| *digest).collect::<Vec<_>>() {
            self.history.decrees.entry(digest).and_modify(|passed| passed.forgotten = true);
        }
    }

    fn is_forgotten(&self, digest: u64, passed: &Passed) -> bool {
        let disks = || self.machines.iter().filter_map(|machine| machine.disk.as_ref());
        let Some(Passed { voters, .. }) = self.history.decrees.get(&passed.after) else {
            return false;
        };
        // A disk may be rolled back to a moment after it accepted.
        let is_vote_for_it =
            |vote: &Vote| vote.slot() == passed.number && vote.accepted() == Some(&passed.decree);
        let knows_it = |disk: &Disk| {
            disk.fleet_state.decree_digest(passed.number) == Some(digest)
                || disk.vote.as_ref().is_some_and(is_vote_for_it)
        };
        if disks().any(|disk| voters.contains(&disk.member) && knows_it(disk)) {
            return false;
        }
        let is_for_it = |it: &&Acceptance| it.number == passed.number && it.decree == passed.decree;
        let acceptances = || self.history.acceptances.iter().filter(is_for_it);
        let is_kept = |it: &Acceptance| disks().any(|disk| disk.past.lineage == it.lineage);
        let is_rolled_back =
            |it: &Acceptance| disks().any(|disk| disk.member == it.member && disk.past.tampered);
        let is_vacant = |it: &Acceptance| {
            self.machines[it.host].disk.as_ref().is_some_and(|disk| disk.member != it.member)
        };
        acceptances().all(|it| !is_kept(it) && (is_rolled_back(it) || is_vacant(it)))
            && acceptances().any(is_rolled_back)
            && acceptances().any(is_vacant)
    }
}
