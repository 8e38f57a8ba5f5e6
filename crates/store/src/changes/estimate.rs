//! Whether a file's changes would take longer to merge than all of its pages take to send.

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::RowVersions;

use super::rows::Rows;
use super::{Frozen, effects};
use crate::{Result, versions};

/// In the time that it takes to read out and merge one key, so many bytes of pages reach a peer. The
/// second is for each byte of its values.
const KEY_COST: u64 = 350;
const BYTE_COST: u64 = 2;

impl Frozen {
    /// It goes by a sample of the versions, and takes some milliseconds for each gigabyte.
    pub fn is_mostly_changes(&self, wanted: impl Fn(HlcTimestamp) -> bool) -> Result<bool> {
        let (mut rows, mut versions, mut cost) =
            (Rows::open(&self.into())?, RowVersions::default(), 0);
        versions::sample(self, |key, encoded, weight| {
            if versions.decode_from(encoded).is_some() && versions.stamps().any(&wanted) {
                // A later entry may have deleted the row, and then only its key counts.
                let found = effects(&mut rows, self, (key, &versions), &wanted, 0);
                let cells = found.iter().flatten().flat_map(|(_, effect)| &effect.cells);
                let bytes: usize = cells.map(|cell| cell.1.as_ref().identity().2.len()).sum();
                cost += weight * (KEY_COST + BYTE_COST * bytes as u64);
            }
        })?;
        Ok(cost > self.bytes())
    }
}
