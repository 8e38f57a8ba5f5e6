//! A follower's rows and schema, which its upstream has settled. The file keeps no versions of them.

use bytes::Bytes;
use meshrow_core::rows::EffectReader;
use meshrow_core::writer::SORTED_BYTES;
use meshrow_schema::Catalog;

use super::{Database, Step};
use crate::rows::verdicts::RowWrite;
use crate::{Error, Result, file};

impl Database {
    /// Writes the effects as they are, and gives their number. After an error the batch is lost.
    pub fn write_settled(&mut self, effects: &Bytes) -> Result<u64> {
        self.enter_batch()?;
        self.batch.push(Step::Settled(effects.clone()));
        let is_long = effects.len() >= SORTED_BYTES;
        if is_long {
            self.widen_cache(effects.len())?;
        }
        let (direct, scratch) = (self.direct.clone(), self.shadow.is_some().then_some(&*self.dir));
        let mut write = || {
            let (mut effects, mut count) = (EffectReader::new(effects), 0);
            while let Some(effect) = effects.read()? {
                let write = |it: RowWrite| self.replica.write(&self.conn, effect.table, it);
                RowWrite::lend(effect.op, &effect.key, &effect.cells, write)?;
                count += 1;
            }
            Ok(count)
        };
        if is_long { direct.in_bulk(scratch, write) } else { write() }.map_err(Error::blame_storage)
    }

    /// Does what [`meshrow_schema::conform`] says, between batches.
    pub fn conform(&mut self, catalog: &Catalog) -> Result<bool> {
        if *self.catalog == *catalog {
            return Ok(true);
        }
        self.begin()?;
        self.batch.push(Step::Unrepeatable);
        self.direct.begin_sql()?;
        self.sandbox.triggers.detach(&self.conn)?;
        let has_kept_rows =
            file::with_room_to_sort(&self.conn, || meshrow_schema::conform(&self.conn, catalog))??;
        self.adopt(catalog.clone())?;
        self.commit().map(|()| has_kept_rows)
    }
}

impl crate::Connected for &mut Database {
    fn connection(&self) -> &rusqlite::Connection {
        Database::connection(self)
    }
}
