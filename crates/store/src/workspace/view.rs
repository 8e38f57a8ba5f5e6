//! The commit on which a workspace ran a transaction, kept until the writer takes its rows in.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{Knew, Op};
use rusqlite::Connection;

use super::layer;
use super::snapshot::Snapshot;
use crate::Result;
use crate::versions::Versions;

pub struct View {
    fleet_state: Arc<FleetState>,
    dir: Arc<Path>,
    /// Until `versions` takes them.
    pages: Option<Snapshot>,
    /// Few transactions need these, and a full queue takes long to read.
    versions: Option<(Versions, Connection)>,
}

impl View {
    pub(super) fn new(
        fleet_state: Arc<FleetState>,
        dir: Arc<Path>,
        pages: Option<Snapshot>,
    ) -> Self {
        Self { fleet_state, dir, pages, versions: None }
    }

    /// The transactions that it holds.
    pub fn fleet_state(&self) -> &FleetState {
        &self.fleet_state
    }

    /// What an insert or delete of this key knew, if it was made here.
    pub(crate) fn knew(&mut self, key: &[u8], stamp: HlcTimestamp) -> Result<Knew> {
        let (versions, _) = match &mut self.versions {
            Some(opened) => opened,
            None => {
                let (conn, overlay) = layer::connect(&self.dir)?;
                overlay.lock().take_over(self.pages.take())?;
                self.versions.insert((Versions::open(&conn)?, conn))
            }
        };
        let life = versions.get(key, HlcTimestamp::default(), Op::Insert)?.unwrap_or_default().life;
        Ok(life.knew(stamp, versions.pruned()))
    }
}

impl fmt::Debug for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "View({})", self.fleet_state.clock())
    }
}
