//! What every part of the engine shares: who this node is, what it holds, and how it reaches its peers.

mod clock;
mod clone_detector;
mod outbox;
mod peers;
mod summary;

use std::sync::Arc;

use self::clone_detector::CloneDetector;
pub use self::outbox::Outbox;
pub use self::peers::{Circle, MAX_NEIGHBOURS};
use crate::control::MemberInfo;
use crate::engine::{Boot, State};
use crate::fleet_state::FleetState;
use crate::ids::{Address, FleetId, MemberId, Micros, OriginId};
use crate::overlay::Overlay;
use crate::replica::mark::Assurance;
use crate::replica::trust::DiskTrust;
use crate::term::Bundle;
use crate::timeline::Timeline;
use crate::txn::Fragment;

/// A member's run that began with no mark, and has not been [fresh](super::acks::freshness) since.
pub struct Reboot {
    pub at: Micros,
    /// Whom it may ask how fresh they are, while it is starting.
    pub peers: Vec<Address>,
}

pub struct Node {
    pub member: MemberId,
    pub origin: OriginId,
    pub member_info: MemberInfo,
    /// What the writer has synced and committed.
    pub durable: FleetState,
    /// Only start-up changes this.
    pub state: State,
    /// Only start-up changes this.
    pub trust: DiskTrust,
    /// Its directory is a copy, such as a restored backup, and only members that its side has forced out
    /// answer. That side may be gone, or this may be all that is left of it, so neither takes the other's state.
    pub is_rival_copy: bool,
    pub reboot: Option<Reboot>,
    /// When this run began, if only a mark vouches for a disk that has lately changed its address.
    /// A clone can have that mark too. It is cleared once most voters have been in touch.
    pub moved_at: Option<Micros>,
    /// The last bundle with rows that it has accepted. Its client may have been answered before any peer has applied it.
    pub saved_claim: Option<Arc<Bundle>>,
    pub clone_detector: CloneDetector,
    pub overlay: Overlay,
    /// When a peer's frame last came.
    pub heard_at: Micros,
    /// Live peers, nearest first.
    pub nearest: Vec<Address>,
    /// The members among them, and whether each is in another region.
    pub circle: Vec<(Address, bool)>,
    /// When those two lists must be made again.
    pub nearest_until: Micros,
    /// What the writer was last told to stamp by.
    timeline: Timeline,
    /// The [`Timeline::level_at`] that this run last checked against the fleet state's.
    level_at: Micros,
    pub rng: fastrand::Rng,
    pub out: Outbox,
}

impl Node {
    pub fn new(boot: &Boot, now: Micros) -> Self {
        let Boot { member, origin, ref member_info, ref fleet_state, .. } = *boot;
        let mut rng = fastrand::Rng::with_seed(boot.seed);
        let has_moved = fleet_state.has_moved(member)
            || fleet_state.former_address(member, member_info.address).is_some();
        Self {
            member,
            origin,
            member_info: member_info.clone(),
            durable: fleet_state.clone(),
            state: State::Waiting,
            // A newcomer's admission proves it, since no seal passes without it from then on.
            trust: if fleet_state.has_started(member) {
                boot.saved_trust().after_start(&boot.assurance, fleet_state)
            } else {
                DiskTrust::Proven
            },
            is_rival_copy: false,
            saved_claim: None,
            reboot: (fleet_state.has_history(member) && boot.assurance.mark().is_none())
                .then(|| Reboot { at: now, peers: Vec::new() }),
            moved_at: (has_moved && matches!(boot.assurance, Assurance::Mark(_))).then_some(now),
            clone_detector: CloneDetector::new(member, origin, member_info.address, fleet_state),
            overlay: Overlay::new(member_info.address, &member_info.region, rng.u64(..), now),
            heard_at: now,
            nearest: Vec::new(),
            circle: Vec::new(),
            nearest_until: 0,
            timeline: Timeline::default(),
            level_at: 0,
            rng,
            out: Outbox::new(fleet_state.fleet(), member),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.state == State::Ready
    }

    /// Whether it speaks for its member, in decrees and in waits.
    pub fn has_voice(&self) -> bool {
        self.is_ready() && self.runs_as_member()
    }

    /// Whether it has written its start, and nothing shows that the fleet may refuse that.
    pub fn runs_as_member(&self) -> bool {
        let is_refused = !self.trust.is_proven() && self.clone_detector.has_refusers();
        matches!(self.state, State::Announcing | State::Ready)
            && !self.may_be_clone()
            && !is_refused
    }

    /// Whether its member may still be running at another address.
    pub fn may_be_clone(&self) -> bool {
        self.clone_detector.former_address().is_some()
    }

    /// Whether it has a seat, which its original may fill in a majority that is out of reach.
    pub fn may_share_seat(&self) -> bool {
        self.moved_at.is_some() && self.durable.voters().contains(&self.member)
    }

    /// Whether it must soon find out if another copy of its disk is the member.
    pub fn is_in_doubt(&self, now: Micros) -> bool {
        self.may_be_clone() || self.clone_detector.is_refused(now)
    }

    /// Whether a fragment may go to the inbox, which has `admitted` this much.
    pub fn takes(&self, admitted: &FleetState, fragment: &Fragment) -> bool {
        self.state != State::Expelled
            && self.out.fleet != FleetId::default()
            && !self.clone_detector.bars(fragment, admitted)
    }
}
