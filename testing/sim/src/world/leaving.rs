//! Members that leave of their own accord, and the checks on what they leave behind.

use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::consensus::Refusal;
use meshrow_core::control::Leaver;
use meshrow_core::engine::Event;
use meshrow_core::ids::{MemberId, Micros, SECOND};

use super::{Happening, Outcome, World, trace};
use crate::history::Write;
use crate::network::Host;
use crate::verdict::Check;

const LEAVE_TIME: Micros = 20 * SECOND;
/// A node that has left is started again after this long, unless its disk is destroyed first.
const IDLE: Micros = 5 * SECOND;

#[derive(Debug, Default)]
pub struct Leaves {
    /// The requests that were not refused, each with its member.
    asked: BTreeMap<u64, MemberId>,
    pub members: BTreeSet<MemberId>,
    /// Their disks, by lineage.
    disks: BTreeSet<u64>,
}

impl World {
    /// Asks a node to leave. The reply comes in [`World::outcomes`].
    pub fn leave(&mut self, host: Host) -> Option<u64> {
        let member = self.answers(host).then(|| self.disk(host).member)?;
        trace!(self, 1, host, "is asked to leave");
        let request = self.next_serial();
        self.history.leaves.asked.insert(request, member);
        self.notify(host, Event::Leave { request, timeout: LEAVE_TIME });
        Some(request)
    }

    /// Says whether the reply is to such a request.
    pub(super) fn on_leave_reply(&mut self, host: Host, request: u64, result: &Outcome) -> bool {
        if !self.history.leaves.asked.contains_key(&request) {
            return false;
        }
        trace!(self, 1, host, "replies {result:?} about leaving");
        match result {
            Ok(_) => self.count("leave: done"),
            Err(Refusal::Undecided) => self.count("leave: undecided"),
            Err(_) => {
                self.count("leave: refused");
                self.history.leaves.asked.remove(&request);
            }
        }
        self.outcomes.insert(request, result.clone());
        true
    }

    pub(super) fn note_leavers(&mut self, batch: &[Leaver]) {
        for Leaver { member, .. } in batch {
            if !self.history.leaves.asked.values().any(|it| it == member) {
                self.violate(Check::Decrees, format!("{member} has left, and was told otherwise"));
            }
            let own = self.machines.iter().filter_map(|it| it.disk.as_ref());
            let own = own.filter(|it| it.member == *member).map(|it| it.past.lineage);
            self.history.leaves.disks.extend(own);
            self.history.leaves.members.insert(*member);
            self.history.retired.insert(*member);
        }
    }

    /// The node says that its disk may go. Whatever it has acknowledged, or was counted a copy of, must
    /// have reached a disk that has not left.
    pub(super) fn on_left(&mut self, host: Host) {
        let (lineage, left) = (self.disk(host).past.lineage, &self.history.leaves.disks);
        let is_owed = |it: &&Write| {
            let confirmed_by = &it.copies[..it.confirmed.unwrap_or(0)];
            it.acknowledged && it.lineage == lineage
                || confirmed_by.iter().any(|copy| copy.lineage == lineage)
        };
        let is_kept = |it: &Write| {
            let mut disks = it.copies.iter().map(|copy| copy.lineage).chain([it.lineage]);
            disks.any(|disk| disk != lineage && !left.contains(&disk))
        };
        if let Some(write) = self.history.writes.values().filter(is_owed).find(|it| !is_kept(it)) {
            let detail = format!("n{host} has left, and no disk that stays has {}", write.stamp);
            self.violate(Check::Saved, detail);
        }
        self.kill(host);
        self.queue.after(IDLE, (host, Happening::Boot));
    }

    /// Whether every disk and member that the fleet is without has left of its own accord.
    pub(super) fn has_only_leaves(&self) -> bool {
        let history = &self.history;
        history.lost.is_subset(&history.leaves.disks)
            && history.retired.is_subset(&history.leaves.members)
    }
}
