//! The commit on which a workspace ran a transaction, kept until the writer takes its rows in.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashSet;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{Knew, Op};
use rusqlite::Connection;

use crate::Result;
use crate::shadows::{Shadow, shadow_with_pages};
use crate::versions::Versions;

pub struct View {
    fleet_state: Arc<FleetState>,
    dir: Arc<Path>,
    /// As the transaction has left them, which has not touched the versions. They hold the WAL.
    pages: Option<Arc<Shadow>>,
    /// Few transactions need these, and a full queue takes long to read. Every write's outcome has room for
    /// a view, so that must be small.
    versions: Option<Box<(Versions, Connection)>>,
    /// The encoded keys of rows that the transaction did again, each lot with its later view.
    later: Vec<(HashSet<Vec<u8>>, View)>,
}

impl View {
    pub fn new(fleet_state: Arc<FleetState>, dir: Arc<Path>, pages: Arc<Shadow>) -> Self {
        Self { fleet_state, dir, pages: Some(pages), versions: None, later: Vec::new() }
    }

    /// The transaction has done the rows with these keys again, on a later view.
    pub fn supersede(&mut self, keys: HashSet<Vec<u8>>, later: Self) {
        self.later.push((keys, later));
    }

    /// The view on which the transaction last did the row with this key.
    pub(crate) fn of_row(&mut self, key: &[u8]) -> &mut Self {
        match self.later.iter().rposition(|(keys, _)| keys.contains(key)) {
            Some(at) => &mut self.later[at].1,
            None => self,
        }
    }

    /// The transactions that it holds.
    pub fn fleet_state(&self) -> &FleetState {
        &self.fleet_state
    }

    /// Lets go of the pages, once the transaction's effects say what they knew.
    pub fn release(&mut self) {
        (self.versions, self.pages) = (None, None);
        self.later.iter_mut().for_each(|(_, later)| later.release());
    }

    /// What an insert or delete of this key knew, if it was made here and now `says` that.
    pub fn knew(&mut self, key: &[u8], stamp: HlcTimestamp, says: Knew) -> Result<Knew> {
        let Some(pages) = &self.pages else { return Ok(says) };
        let opened = match &mut self.versions {
            Some(opened) => opened,
            None => {
                let (conn, _) = shadow_with_pages(pages.clone(), &self.dir)?;
                self.versions.insert(Box::new((Versions::open(&conn)?, conn)))
            }
        };
        let life = opened.0.get(key, HlcTimestamp::default(), Op::Insert)?.unwrap_or_default().life;
        Ok(life.knew(stamp, opened.0.pruned()))
    }
}

impl fmt::Debug for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "View({})", self.fleet_state.clock())
    }
}
