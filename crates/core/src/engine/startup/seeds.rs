//! Finds out which fleet a node's seeds belong to. A node that is not a member joins no other,
//! though any fleet with the same secret may call at its address.

use std::collections::BTreeMap;

use crate::engine::Obstacle;
use crate::ids::{Address, FleetId, Micros, SECOND};

/// After one seed has named its fleet, the others have this long to name another.
const PATIENCE: Micros = SECOND;
const ANSWER_LIFE: Micros = 4 * SECOND;
/// How many are asked at a time.
const MAX_ASKED: usize = 16;

#[derive(Debug, Default)]
pub struct Seeds {
    pub addresses: Vec<Address>,
    /// What each last said, and when. Zero is from one that has no fleet, or is not running.
    answers: BTreeMap<Address, (FleetId, Micros)>,
    first_named_at: Option<Micros>,
    /// The fleet that they agreed on.
    pub agreed: Option<FleetId>,
    /// The fleet of which this directory was a member. Members need no seeds, so these may all have gone.
    expelled_from: Option<FleetId>,
}

impl super::Startup {
    pub fn recall_expulsion(&mut self, fleet: FleetId) {
        self.seeds.expelled_from = Some(fleet);
    }
}

impl Seeds {
    /// Those to ask now.
    pub fn to_ask(&self, rng: &mut fastrand::Rng) -> Vec<Address> {
        let count = if self.agreed.is_some() { 0 } else { MAX_ASKED };
        rng.choose_multiple(self.addresses.iter().copied(), count)
    }

    pub fn on_answer(&mut self, now: Micros, seed: Address, fleet: FleetId) {
        if self.addresses.contains(&seed) {
            self.answers.insert(seed, (fleet, now));
        }
    }

    /// Those that have named this fleet as theirs.
    pub fn members_of(&self, fleet: FleetId) -> Vec<Address> {
        self.answers.iter().filter(|(_, answer)| answer.0 == fleet).map(|(seed, _)| *seed).collect()
    }

    /// The fleet to join. `own` is that of the data that the node holds, or zero.
    pub fn fleet(&mut self, now: Micros, own: FleetId) -> Result<FleetId, Obstacle> {
        let none = FleetId::default();
        if let Some(fleet) = self.agreed {
            return Ok(fleet);
        }
        if self.addresses.is_empty() {
            return if own == none { Err(Obstacle::NoSeeds) } else { Ok(own) };
        }
        self.answers
            .retain(|seed, (_, at)| now < *at + ANSWER_LIFE && self.addresses.contains(seed));
        let mut named = self.answers.iter().filter(|(_, answer)| answer.0 != none);
        let Some((&seed, &(fleet, _))) = named.next() else {
            self.first_named_at = None;
            let was_member = self.expelled_from.filter(|fleet| *fleet == own && own != none);
            return was_member.ok_or(Obstacle::SilentSeeds);
        };
        if let Some((&other, _)) = named.find(|(_, answer)| answer.0 != fleet) {
            return Err(Obstacle::SeedsDisagree(seed, other));
        }
        if own != none && own != fleet {
            return Err(Obstacle::ForeignSeed(seed));
        }
        let since = *self.first_named_at.get_or_insert(now);
        if self.answers.len() < self.addresses.len() && now < since + PATIENCE {
            return Err(Obstacle::SilentSeeds);
        }
        Ok(*self.agreed.insert(fleet))
    }
}
