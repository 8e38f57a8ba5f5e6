//! Whether a file's changes would take longer to merge than all of its pages take to send.

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::RowVersions;

use super::rows::Rows;
use super::{Frozen, effects};
use crate::{Result, versions};

/// The nanoseconds that it takes to read out and merge one entry of versions, and each byte of its values.
/// Installing the pages that change takes about as long as installing all, so it is left out.
const KEY_NANOS: u64 = 650;
const BYTE_NANOS: u64 = 9;
/// The hundredths that compression leaves of pages.
const PACKED: u64 = 43;

impl Frozen {
    /// `rate` is the link's, in bytes a second. It goes by a sample of the versions, and takes some
    /// milliseconds for each gigabyte.
    pub fn are_pages_quicker(
        &self,
        wanted: impl Fn(HlcTimestamp) -> bool,
        rate: u64,
    ) -> Result<bool> {
        let (mut rows, mut versions) = (Rows::open(&self.into())?, RowVersions::default());
        let (mut cost, mut changed) = (0, 0);
        versions::sample(self, |key, encoded, weight| {
            if versions.decode_from(encoded).is_some() && versions.stamps().any(&wanted) {
                // A later entry may have deleted the row, and then only its key counts.
                let found = effects(&mut rows, self, (key, &versions), &wanted, 0);
                let cells = found.iter().flatten().flat_map(|(_, effect)| &effect.cells);
                let bytes: usize = cells.map(|cell| cell.1.as_ref().identity().2.len()).sum();
                changed += weight * bytes as u64;
                cost += weight * (KEY_NANOS + BYTE_NANOS * bytes as u64);
            }
        })?;
        let packed = self.bytes() / 100 * PACKED;
        let sent = u128::from(cost) * u128::from(rate) / 1_000_000_000;
        tracing::debug!("{packed} bytes of pages, or changes for {} ms", cost / 1_000_000);
        // Changes that are most of the file save little of any link, and cannot be resumed.
        Ok(sent > packed.into() || changed > self.bytes() / 4 * 3)
    }
}
