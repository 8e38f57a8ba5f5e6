//! Decides when a starting node may serve, and how far its disk is trusted.

mod double;
mod entry;
mod gate;
mod obstacle;
mod peers;

use self::double::Double;
pub use self::gate::MAX_NEIGHBOURS;
use self::gate::{Doubt, Gate};
pub use self::obstacle::Obstacle;
pub use self::peers::PeerVerdict;
use super::Boot;
use crate::control::Candidate;
use crate::ids::{MemberId, Micros};

pub struct Startup {
    /// Whether the directory held a fleet's data when this run began.
    pub came_with_data: bool,
    /// The member that this directory was, while that one may have a seat to give up.
    pub former_member: Option<MemberId>,
    /// Whether it answers although no peer has been heard since it started.
    pub alone: bool,
    /// Present until the node first answers.
    pub gate: Option<Gate>,
    pub double: Double,
    obstacle: Option<Obstacle>,
}

impl Startup {
    pub fn new(boot: &Boot, now: Micros) -> Self {
        let Boot { member, origin, ref card, ref ledger, ref assurance, .. } = *boot;
        let came_with_data = !ledger.is_empty();
        let me = Candidate { member, card: card.clone(), origin, has_data: came_with_data };
        let has_seeds = boot.seeds.iter().any(|seed| *seed != card.address);
        let doubt = Doubt::new(
            now,
            (member, card.address),
            ledger,
            assurance.clone(),
            boot.waits_for_voters,
        );
        Self {
            came_with_data,
            former_member: boot.former_member,
            alone: false,
            gate: Some(Gate::new(now, me, ledger, has_seeds, doubt)),
            double: Double::new(member, origin, card.address, ledger),
            obstacle: None,
        }
    }
}
