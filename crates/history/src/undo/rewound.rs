//! A transaction whose old values take rows back to how it found them.

use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::mapped::Watch;
use meshrow_core::rows::Op;
use meshrow_model::ApiError;
use meshrow_schema::{Catalog, Table};
use meshrow_store::{OldRow, OldRows};

use super::places::{Memory, Places};
use super::{Cells, RowId, row_id};
use crate::{Held, unreadable};

/// What a transaction's old values say of one row.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    NoRow,
    SomeCells,
    WholeRow,
}

impl Finding {
    /// Given that of its earlier effects on the row, and its next.
    pub fn then(so_far: Option<Self>, op: Op) -> Self {
        match (so_far, op) {
            (None, Op::Insert) => Self::NoRow,
            (None | Some(Self::SomeCells), Op::Delete) => Self::WholeRow,
            _ => so_far.unwrap_or(Self::SomeCells),
        }
    }
}

pub(super) struct Rewound {
    pub stamp: HlcTimestamp,
    /// It saw at least this much.
    pub held: Arc<Held>,
    pub old: Bytes,
    places: Places,
}

/// The row that some old values are of, unless its table is gone.
pub(super) fn row_of(catalog: &Catalog, old: &OldRow) -> Option<RowId> {
    let table = catalog.table_by_id(old.table)?;
    let cell = |id| old.cells.iter().find(|cell| cell.0 == id).map(|cell| cell.1.to_value());
    Some(row_id(table, &Vec::from_iter(table.key.iter().filter_map(|part| cell(part.column)))))
}

impl Rewound {
    pub fn new(
        stamp: HlcTimestamp,
        (held, old): (Arc<Held>, Bytes),
        catalog: &Catalog,
        memory: &mut Memory,
    ) -> Result<Self, ApiError> {
        let _watch = Watch::over(&old);
        let count = OldRows::new(&old).map_while(Result::ok).count();
        let places = Places::new((count, memory), |add| {
            OldRows::new(&old).try_for_each(|row| {
                let row = row.map_err(unreadable)?;
                row_of(catalog, &row).map_or(Ok(()), |id| add(id, row.offset))
            })
        })?;
        Ok(Self { stamp, held, old, places })
    }

    /// Takes a `row` back to before this transaction. A whole one lacks the columns added since.
    pub fn rewind(
        &self,
        (id, table): (&RowId, &Table),
        finding: Finding,
        row: Option<Cells>,
    ) -> Result<Option<Cells>, ApiError> {
        if finding == Finding::NoRow {
            return Ok(None);
        }
        let mut old = Cells::new();
        for found in self.places.of(id).filter_map(|at| OldRows::new(&self.old[at..]).next()) {
            let cells = found.map_err(unreadable)?.cells.into_iter();
            for (column, value) in cells.filter(|it| table.column_by_id(it.0).is_some()) {
                old.entry(column).or_insert_with(|| value.to_value());
            }
        }
        if old.is_empty() {
            return Err(unreadable("a row's old values are missing"));
        }
        Ok(match finding {
            Finding::WholeRow => Some(old),
            _ => row.map(|row| row.into_iter().chain(old).collect()),
        })
    }
}
