//! Whose word a disk that is known to be an image needs, before it passes for its member again.
//!
//! It may have taken another image's branch before it caught up with its own past. Its start would
//! then be in line, and its reports would bring that branch to members that have pruned without it.
//! Other images take any branch, so their word shows nothing. It needs a proven member to hold all
//! that could be late. After a power cut none is proven, and it goes by all the other voters.

use super::{Gate, Target};
use crate::ids::{Address, MemberId};
use crate::ledger::Ledger;

impl Gate {
    /// An operator's word ends the wait for peers that are gone. It overrules none that answers.
    pub fn set_image(&mut self, is_image: bool) {
        self.is_image = is_image;
        self.was_image |= is_image;
    }

    /// The running peers that an image has yet to find proven.
    pub fn possible_guarantors(&self) -> Vec<Address> {
        let unknown = self.running().filter(|(_, target)| self.is_image && !target.is_proven);
        unknown.map(|(peer, _)| *peer).collect()
    }

    pub fn on_proven_peer(&mut self, peer: Address, member: MemberId) {
        if let Some(target) = self.targets.get_mut(&peer).filter(|it| it.member == member) {
            target.is_proven = true;
        }
    }

    pub(super) fn lacks_guarantor(&self, held: &Ledger) -> bool {
        let takers = || self.targets.values().filter(|it: &&Target| it.lacks == Some(0));
        let is_taker = |id| takers().any(|it| it.member == id);
        self.is_image
            && !takers().any(|it| it.is_proven)
            && !self.council(held).into_iter().all(|(id, _)| is_taker(id))
    }
}
