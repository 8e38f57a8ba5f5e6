//! A summary in two bytes for each origin, where a whole one takes about eleven.
//!
//! Neighbours nearly always know of the same origins, and hold nearly the same of each. So the
//! receiver can restore the summary from its own, and a digest proves that it got it right.

use serde::{Deserialize, Serialize};

use super::VersionVector;
use crate::control::digest;
use crate::fleet_state::FleetState;

/// A summary of fewer origins fits in one packet as it is.
pub const WORTH_ABRIDGING: usize = 100;

#[derive(Debug, Serialize, Deserialize)]
pub struct Abridged {
    /// The summary with nothing in `held`.
    rest: VersionVector,
    /// The low two bytes of each version.
    versions: Vec<[u8; 2]>,
    /// Of all that was in `held`.
    #[serde(with = "postcard::fixint::le")]
    digest: u64,
}

impl From<VersionVector> for Abridged {
    fn from(mut summary: VersionVector) -> Self {
        let held = std::mem::take(&mut summary.held);
        let versions = held.iter().map(|(_, version)| (*version as u16).to_le_bytes()).collect();
        Self { rest: summary, versions, digest: digest(&held) }
    }
}

impl Abridged {
    /// The whole summary, unless the sender knows of other origins than `own` does, or differs
    /// from it by over 32,767 transactions of one.
    pub fn restore(self, own: &FleetState) -> Option<VersionVector> {
        let pairs = own.origins().iter().zip(self.versions);
        let nearest = pairs.map(|((origin, ours), low)| {
            let lead = i16::from_le_bytes(low).wrapping_sub(ours.version as i16);
            (*origin, ours.version.wrapping_add_signed(lead.into()))
        });
        let held: Vec<_> = nearest.collect();
        (digest(&held) == self.digest).then_some(VersionVector { held, ..self.rest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::author::Author;
    use crate::control::MemberInfo;
    use crate::ids::{FleetId, MemberId, OriginId, TxnId};
    use crate::txn::Txn;
    use crate::wire::Standing;

    /// A fleet of one origin, which has written this many transactions.
    fn holding(origin: u64, versions: u64) -> FleetState {
        let (mut held, origin) = (FleetState::default(), OriginId(origin));
        let (name, region, http) = Default::default();
        let info = MemberInfo { name, region, address: ([127, 0, 0, 1], 1).into(), http };
        held.apply(&Author::new(origin).found(1, FleetId(1), MemberId(1), info));
        for version in 2..=versions {
            let id = TxnId { origin, version };
            held.apply(&Txn::of_rows(id, held.clock() + 1, Vec::new(), Default::default()));
        }
        held
    }

    fn restored(theirs: &FleetState, own: &FleetState) -> Option<Vec<(OriginId, u64)>> {
        let abridged = Abridged::from(VersionVector::of(theirs, Standing::Ready));
        Some(abridged.restore(own)?.held)
    }

    #[test]
    fn a_near_version_is_restored_on_either_side_of_a_carry() {
        for (theirs, own) in [(9, 9), (65_540, 65_530), (65_530, 65_540), (32_768, 1), (1, 32_768)]
        {
            let held = restored(&holding(7, theirs), &holding(7, own));
            assert_eq!(held, Some(vec![(OriginId(7), theirs)]), "from {own}");
        }
    }

    #[test]
    fn a_far_version_or_another_origin_is_never_guessed() {
        let own = holding(7, 5);
        for theirs in [holding(7, 5 + 65_536), holding(7, 40_000), holding(8, 5)] {
            assert_eq!(restored(&theirs, &own), None);
        }
        assert_eq!(restored(&own, &FleetState::default()), None);
    }
}
