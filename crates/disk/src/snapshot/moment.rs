//! The node's state at one moment, which other threads can use while the writer goes on.

use std::sync::Arc;

use meshrow_core::fleet_state::FleetState;
use meshrow_log::Position;
use meshrow_store::{Exposure, PageSnapshot};

use crate::large::Link;
use crate::writer::Writer;
use crate::writer::command::TakeStill;
use crate::{Error, Run};

/// It holds no read open, which would make the WAL grow and slow every lookup.
pub struct Moment {
    /// They hold exactly `fleet_state`, and the log up to `position`.
    pub pages: Arc<PageSnapshot>,
    pub fleet_state: FleetState,
    pub position: Position,
}

impl Moment {
    pub fn take(run: &Run) -> Result<Self, Error> {
        Self::through(&run.link())
    }

    pub fn through(link: &Link) -> Result<Self, Error> {
        let (pages, fleet_state, position) = link.ask(TakeStill)?;
        Ok(Self { pages: pages?.finish()?, fleet_state, position })
    }
}

pub fn take_still(
    Writer { replica, shared, .. }: &mut Writer,
) -> Result<(meshrow_store::Result<Exposure>, FleetState, Position), Error> {
    replica.save_fleet_state()?;
    let pages = replica.db.still(&shared.scratch());
    if pages.is_err() {
        // If it was the file that failed, the writer must stop too.
        replica.db.tend()?;
    }
    Ok((pages, replica.fleet_state.clone(), replica.applied()))
}
