//! Some subtrees as the judge's site. It leaves to the writer whatever needs SQL.

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{ColumnId, Op, RowVersions, Value};
use meshrow_core::threshold::{Path, Threshold};
use meshrow_pages::{Editor, Found, Outcome, Row, Table};

use super::route::Routes;
use crate::pager::{Lane, failure};
use crate::rows::cells::lent;
use crate::rows::change::Listed;
use crate::rows::direct::failure_of_edit;
use crate::rows::judge::Site;
use crate::rows::verdicts::RowWrite;
use crate::versions::{Entries, Known, RunReader};
use crate::{Error, owned};

/// A task leaves its other rows to the writer once its changes of indexes take this much memory. A few bytes
/// of effects may delete rows with very long entries.
const MOST_PENDING_BYTES: Threshold<usize> = Path::Spilling.at(1 << 20, 16 << 10);

pub(super) struct Subtrees<'a, 'l> {
    pub routes: &'a Routes<'a>,
    pub known: Known<'a>,
    pub runs: (&'a mut RunReader, &'a Table),
    pub editor: &'a mut Editor,
    pub pages: &'a mut Lane<'l>,
    pub versions: Entries,
}

pub(super) enum Stop {
    /// Nothing of the key has changed.
    Declined,
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl Subtrees<'_, '_> {
    fn read<T>(&mut self, of: &Listed, take: impl FnOnce(&Row) -> T) -> Result<Option<T>, Stop> {
        let found =
            self.editor.get(self.pages, self.routes.rows_of(of), of.key.iter().copied().map(lent));
        match &found.map_err(failure_of_edit)? {
            Found::Row(row) => Ok(Some(take(row))),
            Found::Missing => Ok(None),
            Found::Declined => Err(Stop::Declined),
        }
    }
}

impl Site for Subtrees<'_, '_> {
    type Error = Stop;

    fn warm<'a, 'c: 'a>(&mut self, keys: impl Iterator<Item = &'a Listed<'c>> + Clone) {
        self.known.warm(keys.clone().map(|it| it.encoded_key));
        let rows = keys.map(|it| (self.routes.rows_of(it), it.key.iter().copied().map(lent)));
        self.editor.warm(self.pages, rows);
    }

    fn versions(
        &mut self,
        key: &[u8],
        stamp: HlcTimestamp,
        op: Op,
        out: &mut RowVersions,
    ) -> Result<bool, Stop> {
        Ok(self.known.read((self.runs.0, self.pages, self.runs.1), (key, stamp, op), out)?)
    }

    fn has_row(&mut self, of: &Listed) -> Result<bool, Stop> {
        Ok(self.read(of, |_| ())?.is_some())
    }

    fn cell(&mut self, of: &Listed, column: ColumnId) -> Result<Option<Value>, Stop> {
        Ok(self.read(of, |row| row.get(of.layout.position(column)?).map(owned))?.flatten())
    }

    fn write(&mut self, of: &Listed, write: RowWrite) -> Result<bool, Stop> {
        if self.editor.pending_bytes() > MOST_PENDING_BYTES.get() {
            return Err(Stop::Declined);
        }
        let write = RowWrite { cells: &of.layout.completed(write.op, write.cells)?, ..write };
        let outcome = write.edit((self.editor, self.pages), (self.routes.rows_of(of), of.layout));
        match outcome.map_err(failure_of_edit)? {
            Outcome::Declined => Err(Stop::Declined),
            outcome => Ok(outcome == Outcome::Done),
        }
    }

    fn keep(&mut self, key: &[u8], versions: &RowVersions) -> Result<(), Stop> {
        self.versions.push(key, versions);
        Ok(self.pages.keep_small().map_err(failure)?)
    }
}
