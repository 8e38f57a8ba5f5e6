//! The node's state at one moment, which other threads can use while the writer goes on.

use std::sync::Arc;

use meshrow_core::ledger::Ledger;
use meshrow_log::Position;
use meshrow_store::Still;
use rusqlite::Connection;

use crate::{Directory, Error, Run};

/// It holds no read open, which would make the WAL grow and slow every lookup.
pub struct Moment {
    /// They hold exactly `ledger`, and the log up to `position`.
    pub pages: Arc<Still>,
    pub ledger: Ledger,
    pub position: Position,
}

impl Moment {
    pub fn take(run: &Run) -> Result<Self, Error> {
        let scratch = run.shared.scratch();
        let (pages, ledger, position) = run.on_writer(move |writer| {
            let replica = &mut writer.replica;
            replica.save_ledger()?;
            let pages = replica.db.still(&scratch);
            if pages.is_err() {
                // If it was the file that failed, the writer must stop too.
                replica.db.tend()?;
            }
            Ok((pages, replica.ledger.clone(), replica.applied()))
        })?;
        Ok(Self { pages: pages?.finish()?, ledger, position })
    }
}

/// Opens a read of a moment's pages.
pub fn read(pages: Arc<Still>, dir: &Directory) -> Result<Connection, Error> {
    let conn = meshrow_store::fork(pages, &dir.scratch())?;
    conn.execute_batch("BEGIN")?;
    Ok(conn)
}
