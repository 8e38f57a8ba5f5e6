//! What a node knows of the side of a fork that it has been ordered to join.
//!
//! The order names one member. An offer from that side shows the rest, who can stand in if it is lost.

use std::collections::BTreeSet;

use super::Manifest;
use crate::fleet_state::FleetState;
use crate::ids::{Address, MemberId};

/// How many stand-ins one search asks.
pub const STAND_INS: usize = 3;

#[derive(Default)]
pub struct KeptSide {
    ordered_by: Option<MemberId>,
    /// As of its latest offer.
    fleet_state: Option<FleetState>,
    /// Those whose offers were from another side. They would make more snapshots in vain.
    elsewhere: BTreeSet<MemberId>,
}

impl KeptSide {
    /// Another order may be for another side.
    pub fn set_order(&mut self, ordered_by: Option<MemberId>) {
        if ordered_by != self.ordered_by {
            *self = Self { ordered_by, ..Self::default() };
        }
    }

    /// Says whether the offer may be from the kept side.
    pub fn on_offer(&mut self, offer: &Manifest) -> bool {
        let is_elsewhere = Some(offer.owner) != self.ordered_by
            && self.fleet_state.as_ref().is_some_and(|it| it.has_forked(&offer.fleet_state));
        self.elsewhere.extend(is_elsewhere.then_some(offer.owner));
        !is_elsewhere
    }

    pub fn remember(&mut self, offer: &Manifest) {
        self.fleet_state = Some(offer.fleet_state.clone());
    }

    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        let members = self.fleet_state.iter().flat_map(FleetState::members);
        members.filter(|(id, _)| !self.elsewhere.contains(id)).map(|(_, it)| it.member_info.address)
    }
}
