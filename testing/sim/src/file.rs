//! The tables as a power cut would leave them, and the log that the node's own recovery replays.

use std::rc::Rc;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::replica::Position;
use meshrow_core::replica::recovery::{self, Bookmark, Entry, LogExtent, Replayed};
use meshrow_core::rows::Tables;
use meshrow_core::txn::Txn;

use crate::disk::Disk;
use crate::schema::Schema;

/// The tables reach the disk after this many transactions, and the fleet state every second time.
const FLUSH_EVERY: Position = 48;
/// A transaction counts for this much log, so that a replay of a few dozen commits on its way.
const RECORD_BYTES: Position = 128 << 10;

#[derive(Clone, Debug, Default)]
pub struct File {
    flushed: Rc<(Tables, Schema)>,
    fleet_state: Rc<FleetState>,
    /// The log since that fleet state, and how much of it the tables have.
    log: Vec<Txn>,
    applied: Position,
}

impl Disk {
    /// Makes the file hold all that the disk does.
    pub fn settle(&mut self) {
        let flushed = Rc::new((self.tables.clone(), self.schema.clone()));
        self.file =
            File { flushed, fleet_state: self.fleet_state.clone().into(), ..File::default() };
    }

    pub(crate) fn note_logged(&mut self, txn: &Txn) {
        self.file.log.push(txn.clone());
        match self.file.log.len() as Position {
            FLUSH_EVERY => {
                self.file.flushed = Rc::new((self.tables.clone(), self.schema.clone()));
                self.file.applied = FLUSH_EVERY;
            }
            count if count == 2 * FLUSH_EVERY => self.settle(),
            _ => {}
        }
    }

    /// Forgets all that is not in the file, and gets it back from the log.
    pub fn recover(&mut self) -> Result<(), String> {
        let File { flushed, fleet_state, log, applied } = self.file.clone();
        let bookmark = Bookmark { log_id: 0, saved: 0, applied: applied * RECORD_BYTES };
        let end = log.len() as Position * RECORD_BYTES;
        recovery::pair(Some(bookmark), Some(LogExtent { id: 0, start: 0, end, is_unused: false }))?;
        (self.tables, self.schema) = Rc::unwrap_or_clone(flushed);
        self.fleet_state = Rc::unwrap_or_clone(fleet_state);
        let entry = |(count, txn)| Ok(Entry { end: count * RECORD_BYTES, txn, note: () });
        recovery::replay(self, bookmark, (1..).zip(log).map(entry))?;
        self.settle();
        Ok(())
    }
}

impl Replayed for Disk {
    type Note = ();
    type Error = String;

    fn broken(why: &str) -> String {
        why.into()
    }

    fn fleet_state(&mut self) -> &mut FleetState {
        &mut self.fleet_state
    }

    fn apply(&mut self, txn: &Txn, (): &()) -> Result<(), String> {
        self.carry_out(txn);
        Ok(())
    }

    fn commit(&mut self, _: Position) -> Result<(), String> {
        Ok(())
    }

    fn settle(&mut self, _: Position) -> Result<(), String> {
        Ok(())
    }
}
