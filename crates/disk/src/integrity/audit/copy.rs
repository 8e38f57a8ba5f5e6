//! Tracks whether this file counts as an independent copy when rows are compared.
//!
//! A file that came in a snapshot shares any corruption of its donor's. It counts once a full pass
//! has matched enough peers to form a panel, among them the oldest members. Until then it sends
//! only its rows' hashes, which can reveal a difference but cannot outvote anyone.

use std::collections::HashSet;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{Address, MemberId};
use meshrow_store::Database;

use super::panel::SEATS;
use crate::writer::replica::Replica;
use crate::{Error, random_id};

/// The key in `_meshrow_meta` of a random name for the snapshot. It is empty once that is checked.
const UNCHECKED: &str = "unchecked";

/// Marks a donor's file in the open batch, if it has any table.
pub fn mark(db: &mut Database) -> Result<(), Error> {
    if db.catalog().tables.is_empty() {
        return Ok(());
    }
    Ok(db.put_meta(UNCHECKED, &random_id()?.to_le_bytes())?)
}

/// Names the snapshot that the file came in, unless that has been checked.
pub fn unchecked(db: &Database) -> Result<Option<Vec<u8>>, Error> {
    Ok(db.meta(UNCHECKED)?.filter(|name| !name.is_empty()))
}

/// The two other members that joined first. Copies of a wrong row joined after those who have it
/// right, so only one of these is the donor, and the other is no such copy.
pub fn elders(fleet_state: &FleetState, me: MemberId) -> Vec<Address> {
    let mut others =
        Vec::from_iter(fleet_state.members().map(|(_, it)| (it.joined, it.member_info.address)));
    others.sort_unstable();
    let home = fleet_state.member(me).map(|it| it.member_info.address);
    others.into_iter().map(|it| it.1).filter(|it| Some(*it) != home).take(2).collect()
}

/// The check of one snapshot.
pub struct Check {
    pub name: Vec<u8>,
    /// The peers with which a whole pass has agreed.
    pub agreed: HashSet<Address>,
}

impl Check {
    pub fn is_over(&self, peers: &[(Address, String)], elders: &[Address]) -> bool {
        let agreed = peers.iter().filter(|(peer, _)| self.agreed.contains(peer));
        agreed.count() >= peers.len().min(SEATS) && elders.iter().all(|it| self.agreed.contains(it))
    }

    /// Runs on the writer, which may have installed another snapshot meanwhile.
    pub fn finish(self, replica: &mut Replica) -> Result<(), Error> {
        if unchecked(&replica.db)? != Some(self.name) {
            return Ok(());
        }
        replica.begin()?;
        replica.db.put_meta(UNCHECKED, &[])?;
        replica.commit()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seven_peers_that_may_all_be_copies_of_one_donor_check_nothing() {
        let address = |port| Address::from(([127, 0, 0, 1], port));
        let peers = Vec::from_iter((0..12).map(|port| (address(port), String::new())));
        let is_over = |agreed: std::ops::Range<u16>| {
            let check = Check { name: Vec::new(), agreed: agreed.map(address).collect() };
            check.is_over(&peers, &[0, 1].map(address))
        };
        assert!(is_over(0..7) && !is_over(0..6) && !is_over(1..12));
    }
}
