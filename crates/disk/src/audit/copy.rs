//! A file that came in a snapshot has its donor's faults, so it is no second witness to a row.
//!
//! It becomes one once a whole pass has agreed with each of a panel's worth of peers. Until then it
//! shows only the hashes of its rows, which can raise a dispute but overrule nobody.

use std::collections::HashSet;
use std::net::SocketAddr;

use meshrow_store::Database;

use super::panel::SEATS;
use crate::replica::Replica;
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

/// The check of one snapshot.
pub struct Check {
    pub name: Vec<u8>,
    /// The peers with which a whole pass has agreed.
    pub agreed: HashSet<SocketAddr>,
}

impl Check {
    pub fn is_over(&self, peers: &[(SocketAddr, String)]) -> bool {
        let agreed = peers.iter().filter(|(peer, _)| self.agreed.contains(peer));
        agreed.count() >= peers.len().min(SEATS)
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
