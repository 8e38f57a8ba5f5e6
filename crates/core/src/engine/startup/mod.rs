//! Decides when a starting node may serve, and how far its disk is trusted.

mod clone_detector;
mod doubt;
mod entry;
mod gate;
pub(super) mod heir;
mod moved;
mod obstacle;
mod peers;
pub(super) mod seeds;
mod vacancies;
mod vouchers;

use self::clone_detector::CloneDetector;
use self::gate::Gate;
pub use self::gate::MAX_NEIGHBOURS;
use self::moved::MovedDisk;
pub use self::obstacle::Obstacle;
pub use self::peers::PeerVerdict;
use self::vacancies::Tenants;
use self::vouchers::Vouchers;
use crate::control::Candidate;
use crate::engine::Boot;
use crate::ids::{MemberId, Micros};
use crate::replica::mark::{Assurance, Mark};
use crate::replica::trust::DiskTrust;

pub struct Startup {
    trust: DiskTrust,
    /// Whether an earlier start found the disk to be an image. An operator's word does not undo that.
    came_as_image: bool,
    /// The member's mark, unless an operator vouches for the disk.
    mark: Option<Mark>,
    /// The mark of what the node showed as another member, if the disk came without some of that.
    shown_elsewhere: Option<Mark>,
    waits_for_voters: bool,
    vouchers: Vouchers,
    tenants: Tenants,
    is_member: bool,
    /// Whether the directory held a fleet's data when this run began.
    pub came_with_data: bool,
    /// The member that this directory was, while that one may have a seat to give up.
    pub former_member: Option<MemberId>,
    /// Whether it answers although no peer has been heard since it started.
    pub alone: bool,
    /// Present until the run has written its start.
    pub gate: Option<Gate>,
    pub clone_detector: CloneDetector,
    moved: MovedDisk,
    obstacle: Option<Obstacle>,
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
        let saved = boot.vote.as_ref().map(|vote| vote.trust).unwrap_or_default();
        let elsewhere = boot.shown_elsewhere.clone();
        Self {
            // A newcomer's admission proves it, since no seal passes without it from then on.
            trust: if is_member {
                saved.after_start(assurance, fleet_state)
            } else {
                DiskTrust::Proven
            },
            came_as_image: saved == DiskTrust::Image,
            mark: if let Assurance::Mark(mark) = assurance { Some(mark.clone()) } else { None },
            shown_elsewhere: elsewhere.filter(|it| is_member && !it.is_reached_by(fleet_state)),
            waits_for_voters: boot.waits_for_voters && !matches!(assurance, Assurance::Operator(_)),
            vouchers: Vouchers::default(),
            tenants: Tenants::new(),
            is_member,
            came_with_data,
            former_member: boot.former_member,
            alone: false,
            gate: Some(Gate::new(now, me, fleet_state, has_seeds, is_member || moved.is_assured)),
            clone_detector: CloneDetector::new(member, origin, member_info.address, fleet_state),
            moved,
            obstacle: None,
        }
    }

    /// Whether its member had run before this start.
    pub fn is_member(&self) -> bool {
        self.is_member
    }

    /// Whether the disk may lack writes that it once acknowledged, and hold some that are late.
    pub fn is_rolled_back(&self) -> bool {
        self.came_as_image || self.trust == DiskTrust::Image || self.clone_detector.is_doubted()
    }
}
