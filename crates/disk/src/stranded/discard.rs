//! Dropping stranded transactions, on an operator's word here or on another node.

use std::collections::HashSet;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_model::{ApiError, Code};

use super::{Fate, Stranded, plain, stamp_of, stamps};
use crate::Error;

impl Stranded<'_> {
    /// Oldest first.
    pub fn stamps(&self) -> Result<Vec<HlcTimestamp>, Error> {
        stamps(&self.conn, -1).map_err(plain)
    }

    pub fn discard(
        &self,
        stamps: &[HlcTimestamp],
        announce: impl FnOnce() -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        self.forget_replayed(&self.already_replayed()?).map_err(plain)?;
        let listed: HashSet<_> = self.stamps()?.into_iter().collect();
        let fleet = self.shared.committed.lock().fleet_state.clone();
        if !stamps.iter().all(|it| listed.contains(it) || fleet.is_discarded(*it)) {
            let error = "nothing was discarded: some of these writes have been replayed or \
                         delivered, and have taken effect. See `meshrow stranded list` for what is left";
            return Err(ApiError::new(Code::Conflict, error));
        }
        announce()?;
        Ok(self.forget(stamps, Fate::Discarded).map_err(plain)?)
    }

    /// Drops what the fleet has discarded. What is left of a transaction that the log had lost is whole
    /// only with the later ones, so those stay for as long as it does.
    pub(super) fn follow_discards(&self, fleet: &FleetState) -> rusqlite::Result<()> {
        let mut discarded = stamps(&self.conn, -1)?;
        discarded.retain(|stamp| fleet.is_discarded(*stamp));
        if discarded.is_empty() {
            return Ok(());
        }
        let partial = "SELECT time, origin FROM effects EXCEPT SELECT time, origin FROM whole";
        for stamp in self.conn.prepare(partial)?.query_map([], stamp_of)? {
            let stamp = stamp?;
            if !fleet.is_discarded(stamp) {
                discarded.truncate(discarded.partition_point(|it| it.time < stamp.time));
            }
        }
        self.forget(&discarded, Fate::Discarded)
    }
}
