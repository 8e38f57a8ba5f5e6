//! One large transaction, whose origin has most likely sorted it.

use std::path::Path;

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::EffectReader;
use rusqlite::Connection;

use super::Replica;
use super::ordered::Window;
use crate::Result;

/// Its effects count as unsorted once more than one in this many has an earlier key than the last.
const LEAST_STRETCH: u64 = 1024;

impl Replica {
    /// Does `work`, which merges one transaction. A fork passes the folder in which its changes to indexes
    /// may wait until the end, so that each page of an index is written once.
    pub(super) fn in_bulk<T>(
        &mut self,
        scratch: Option<&Path>,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.versions.begin_bulk(scratch.is_some())?;
        let done = self.direct.clone().in_bulk(scratch, || work(self));
        let ended = self.versions.end_bulk();
        done.and_then(|done| ended.map(|()| done))
    }

    /// Merges a peer's transaction, and gives the number of its effects.
    pub fn apply_large(
        &mut self,
        conn: &Connection,
        scratch: Option<&Path>,
        stamp: HlcTimestamp,
        rows: &[u8],
    ) -> Result<u64> {
        self.in_bulk(scratch, |replica| {
            let (mut effects, mut window) = (EffectReader::new(rows), Window::default());
            let (mut count, mut descents, mut last) = (0, 0, Vec::new());
            while descents <= 4 + count / LEAST_STRETCH
                && let Some(effect) = effects.read()?
            {
                if replica.encode_key(effect)? {
                    descents += u64::from(replica.key < last);
                    replica.merge_encoded(conn, stamp, effect)?;
                    std::mem::swap(&mut replica.key, &mut last);
                    replica.direct.bound_indexes()?;
                }
                count += 1;
            }
            while let Some(effect) = effects.read()? {
                replica.add(conn, &mut window, stamp, effect)?;
                count += 1;
            }
            replica.drain(conn, &mut window).map(|()| count)
        })
    }
}
