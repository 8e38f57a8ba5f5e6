//! Gives rows of a shadow back the state that they have in the live file.
//!
//! The shadow then follows the log from its own position, so such a row meets writes that it has had already. Those
//! that lost must lose again. So the live file may forget no version or tombstone that it still needed at that position.

use std::sync::Arc;

use meshrow_core::ids::Micros;
use meshrow_core::rows::{TableId, Value};
use meshrow_core::threshold::{Path, Threshold};
use meshrow_store::{Database, Original};

use super::Link;
use crate::Error;
use crate::writer::Writer;
use crate::writer::command::{Ask, LiftPruningLimit, LimitPruning, ReadOriginals};

/// The writer looks up this many rows at a time.
const LOT_ROWS: Threshold<usize> = Path::Shadows.at(1000, 2);

/// It holds back the node's pruning until it is dropped.
pub(super) struct Originals {
    link: Link,
    limit: Arc<Micros>,
}

impl Originals {
    /// Call it before the shadow is made.
    pub fn keep(link: &Link) -> Result<Self, Error> {
        let limit = link.ask(LimitPruning)?;
        Ok(Self { link: link.clone(), limit })
    }

    /// Does it for the rows with these keys, in the shadow's open batch.
    pub fn restore(
        &self,
        shadow: &mut Database,
        keys: &[(TableId, Vec<Value>)],
    ) -> Result<(), Error> {
        for lot in keys.chunks(LOT_ROWS.get()).map(<[_]>::to_vec) {
            let originals = self.link.ask(ReadOriginals(lot))?;
            originals?.into_iter().try_for_each(|original| shadow.restore(original))?;
        }
        Ok(())
    }
}

impl Drop for Originals {
    /// The writer drops the limit, so that an idle one goes on pruning too.
    fn drop(&mut self) {
        let (limit, shared) = (std::mem::take(&mut self.limit), &self.link.shared);
        shared.queue.lock().commands.push_back(LiftPruningLimit(limit).unanswered());
        shared.wake.notify_one();
    }
}

pub(crate) fn limit_pruning(Writer { replica, .. }: &mut Writer) -> Result<Arc<Micros>, Error> {
    Ok(replica.db.limit_pruning(replica.fleet_state.prunable()))
}

pub(crate) fn lift_limit(_: &mut Writer, limit: Arc<Micros>) -> Result<(), Error> {
    drop(limit);
    Ok(())
}

pub(crate) fn read(
    writer: &mut Writer,
    keys: Vec<(TableId, Vec<Value>)>,
) -> Result<meshrow_store::Result<Vec<Original>>, Error> {
    Ok(keys.into_iter().map(|(id, key)| writer.replica.db.original(id, key)).collect())
}
