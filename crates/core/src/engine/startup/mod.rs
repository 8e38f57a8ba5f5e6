//! Decides when a starting node may answer clients, and how far its disk is trusted.
//! `docs/internals/start-up.md` explains the rule.
//!
//! `Starter::advance`, in [`entry`], takes the node through these steps:
//!
//! 1. A new member finds its fleet through its [`seeds`]. A disk that has [`moved`] gets a new id.
//! 2. The [`gate`] stays shut until the node has caught up with the peers that answer.
//! 3. A disk that may be an old image waits for more peers. See [`doubt`].
//! 4. The node writes its start.
//! 5. Such a disk then waits until its [`vouchers`] hold that start.
//! 6. It and a new member answer clients once they have the [`claims`] that the voters had saved.
//!
//! All along, its [`questions`] are paced.

mod claims;
mod doubt;
mod entry;
mod gate;
mod moved;
mod obstacle;
mod peers;
mod questions;
mod seeds;
mod vacancies;
mod vouchers;

use self::claims::Claims;
use self::gate::Gate;
use self::moved::MovedDisk;
pub use self::obstacle::Obstacle;
pub use self::peers::PeerVerdict;
pub use self::questions::ASK;
use self::questions::Questions;
use self::seeds::Seeds;
use self::vacancies::Tenants;
use self::vouchers::Vouchers;
use crate::consensus::Consensus;
use crate::control::Candidate;
use crate::engine::Boot;
use crate::engine::acks::strict::Strict;
use crate::engine::admin::admissions::Admissions;
use crate::engine::admin::maintenance::Maintenance;
use crate::engine::delivery::inbox::Inbox;
use crate::engine::node::Node;
use crate::engine::sync::serve::Server;
use crate::engine::terms::Terms;
use crate::engine::timers::Timers;
use crate::ids::{Address, MemberId, Micros};
use crate::replica::mark::{Assurance, Mark};
use crate::replica::trust::DiskTrust;

pub struct Startup {
    /// Whether an earlier start found the disk to be an old image. `--trust-disk` does not clear
    /// this.
    came_as_image: bool,
    /// The member's mark, unless an operator vouches for the disk.
    mark: Option<Mark>,
    /// The mark of what the node served as another member, if this disk lacked some of that.
    shown_elsewhere: Option<Mark>,
    waits_for_voters: bool,
    vouchers: Vouchers,
    claims: Claims,
    tenants: Tenants,
    is_member: bool,
    /// Whether the directory held a fleet's data when this run began.
    pub came_with_data: bool,
    /// It has turned to a side that has not admitted it, and so would make it no joiner's image.
    pub is_disowned: bool,
    /// The member that this directory was, if it has had to join anew.
    pub former_member: Option<MemberId>,
    /// Whether it answers although no peer has been heard since it started.
    pub alone: bool,
    /// Present until the run has written its start.
    pub gate: Option<Gate>,
    pub seeds: Seeds,
    pub questions: Questions,
    /// When it may next ask to be admitted. It is zero until it has asked.
    join_at: Micros,
    /// When it may next ask the writer for its start.
    start_at: Micros,
    moved: MovedDisk,
    obstacle: Option<Obstacle>,
}

/// Start-up's state, with the other parts that its steps borrow.
pub struct Starter<'a> {
    pub startup: &'a mut Startup,
    pub node: &'a mut Node,
    pub timers: &'a mut Timers,
    pub consensus: &'a mut Consensus,
    pub inbox: &'a Inbox,
    pub server: &'a Server,
    pub strict: &'a mut Strict,
    pub admissions: &'a mut Admissions,
    pub maintenance: &'a mut Maintenance,
    pub terms: &'a Terms,
}

impl Startup {
    pub fn new(boot: &Boot, now: Micros) -> Self {
        let Boot { member, origin, ref member_info, ref fleet_state, ref assurance, .. } = *boot;
        let came_with_data = !fleet_state.is_empty();
        let me = Candidate {
            member,
            member_info: member_info.clone(),
            origin,
            has_data: came_with_data,
        };
        let has_seeds = boot.seeds.iter().any(|seed| *seed != member_info.address);
        let moved = MovedDisk::new(boot);
        let is_member = fleet_state.has_started(member);
        let elsewhere = boot.shown_elsewhere.clone();
        let is_current = is_member && assurance.covers(fleet_state) && elsewhere.is_none();
        let is_sound = is_current && boot.saved_trust().is_vouched();
        Self {
            claims: Claims::new(assurance, is_sound, boot.waits_for_voters),
            came_as_image: boot.saved_trust() == DiskTrust::Image,
            mark: if let Assurance::Mark(mark) = assurance { Some(mark.clone()) } else { None },
            shown_elsewhere: elsewhere.filter(|it| is_member && !it.is_reached_by(fleet_state)),
            waits_for_voters: boot.waits_for_voters && !matches!(assurance, Assurance::Operator(_)),
            vouchers: Vouchers::default(),
            tenants: Tenants::new(),
            is_member,
            came_with_data,
            is_disowned: false,
            former_member: boot.former_member,
            alone: false,
            gate: Some(
                Gate::new(now, me, fleet_state, has_seeds, is_member || moved.is_assured)
                    .given(assurance, fleet_state),
            ),
            seeds: Seeds::default(),
            questions: Questions::default(),
            join_at: 0,
            start_at: 0,
            moved,
            obstacle: None,
        }
    }

    /// The members that have lately answered it, while it has yet to write its start.
    pub fn answering(&self) -> Vec<Address> {
        self.gate.iter().flat_map(Gate::answering).collect()
    }

    /// Whether any rows that the fleet has by now must come from a snapshot. The disk alone says so,
    /// and a restart changes nothing.
    pub fn is_bare(&self, node: &Node) -> bool {
        node.durable.is_empty() || self.gate.is_some() && node.durable.is_bare_for(node.member)
    }

    /// See [`Site::is_joining`](crate::transfer::Site::is_joining).
    pub fn needs_joiners_image(&self, node: &Node) -> bool {
        self.may_join() && (node.durable.is_empty() || self.is_bare(node) && !self.is_disowned)
    }

    /// Whether its member had run before this start.
    pub fn is_member(&self) -> bool {
        self.is_member
    }

    /// Whether the disk may lack writes that it once acknowledged, and hold some that are late.
    pub fn is_rolled_back(&self, node: &Node) -> bool {
        self.came_as_image || node.trust == DiskTrust::Image || node.clone_detector.is_doubted()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::Vote;
    use crate::control::MemberInfo;
    use crate::ids::OriginId;

    #[test]
    fn an_operators_word_does_not_clear_a_disk_that_is_known_to_be_an_image() {
        let is_rolled_back = |trust| {
            let mut vote = Vote::default();
            vote.trust = trust;
            let (name, region, http) = Default::default();
            let boot = Boot {
                member: MemberId(1),
                origin: OriginId(1),
                member_info: MemberInfo { name, region, address: ([127, 0, 0, 1], 1).into(), http },
                key: None,
                fleet_state: Default::default(),
                vote: Some(vote),
                seeds: Vec::new(),
                replaced_grace: 0,
                silence_limit: None,
                waits_for_voters: false,
                assurance: Assurance::Operator(None),
                shown_elsewhere: None,
                former_member: None,
                seed: 0,
            };
            Startup::new(&boot, 0).is_rolled_back(&Node::new(&boot, 0))
        };
        assert!(is_rolled_back(DiskTrust::Image));
        assert!(!is_rolled_back(DiskTrust::default()));
    }
}
