//! A shadow that holds one of this node's own transactions, which has run in a workspace.

use std::sync::Arc;

use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{RowVersions, TableId, Value};
use meshrow_schema::Catalog;

use super::{Database, Local};
use crate::rows::replica::Recorded;
use crate::versions::UNDATED;
use crate::{Error, Result, View};

/// A row as the live file has it.
pub struct Original {
    /// It says which column each of the row's values is of.
    catalog: Arc<Catalog>,
    table: TableId,
    key: Vec<Value>,
    row: Option<Vec<Value>>,
    versions: RowVersions,
}

impl Database {
    /// Applies the effects of a workspace in the open batch, and makes them as peers must get them. They beat
    /// all others until the transaction [gets its stamp](Self::date).
    pub fn take_in(&mut self, local: &mut Local, origin: OriginId) -> Result<()> {
        self.check_view(local)?;
        let (stamp, view) = (HlcTimestamp { time: UNDATED, origin }, local.view.as_mut());
        let Recorded { rows, deps, .. } =
            self.replica.record_large(&self.conn, view, stamp, &local.rows, &self.dir)?;
        (local.rows, local.deps) = (rows, deps);
        local.view.iter_mut().for_each(View::release);
        Ok(())
    }

    pub fn original(&mut self, table: TableId, key: Vec<Value>) -> Result<Original> {
        let (row, versions) = self.inspect(table, &key)?;
        Ok(Original { catalog: self.catalog.clone(), table, key, row, versions })
    }

    /// Takes back all that the shadow's own transaction did to a row, in the open batch. The shadow may
    /// later get changes that the row has had already. It fails unless both files define the table alike.
    pub fn restore(&mut self, original: Original) -> Result<()> {
        let Original { catalog, table, key, row, mut versions } = original;
        if catalog.table_by_id(table) != self.catalog.table_by_id(table) {
            return Err(Error::Unappliable("one of its tables has been altered meanwhile".into()));
        }
        versions.life.live = row.is_some();
        self.replica.restore(&self.conn, table, &key, row, versions)
    }

    /// Does any work that would make [`date`](Self::date) slow, between batches. Says whether there was some.
    pub fn prepare_to_date(&mut self) -> Result<bool> {
        let is_slow = self.replica.versions.is_slow_to_date();
        if is_slow { self.make_room_to_merge().map(|()| true) } else { Ok(false) }
    }

    /// Gives the shadow's own transaction a stamp that is later than all else, between batches.
    pub fn date(&mut self, stamp: HlcTimestamp, has_format_4: bool) -> Result<()> {
        self.begin()?;
        self.replica.versions.date(stamp.time, has_format_4)?;
        self.commit()
    }

    /// Does what [`adopt_local`](Self::adopt_local) does besides its rows, for a transaction that a shadow
    /// is about to bring.
    pub fn admit_shadowed(&mut self, local: &Local, stamp: HlcTimestamp) -> Result<()> {
        self.replica.check_alone(&local.rows, local.alone_since)?;
        self.note_locks(&local.locks, stamp);
        Ok(())
    }
}
