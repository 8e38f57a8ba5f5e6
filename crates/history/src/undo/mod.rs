//! Takes a transaction back, on the node that made it. `journal/undo.md` gives the reasons.
//!
//! **The aim.** The rows become what the conflict rule gives as if the undone transactions had never
//! run. There is one exception: an undone insert of a new row stays if a standing update of that row
//! is stamped before the undo. Each other undone transaction that wrote the row in that time makes the
//! time last until its own undo. What undos have written never counts, only what they say of their
//! targets.
//!
//! **The rule above the aim.** An undo keeps every value that a standing transaction wrote. Where the aim
//! would lose one, the undo is refused, or by force leaves that row as it is.
//!
//! [`run`] takes the steps, through a [`Host`] that does all the IO. An `Undoing` is shown every
//! write that bears on the rows, and keeps a `Trail` for each row. A `Plan` then compares what each
//! row should be with what it is.

mod kept;
mod places;
mod plan;
mod rewound;
mod search;
mod steps;
mod tables;
mod trail;
mod undoing;

use std::collections::BTreeMap;

use meshrow_core::rows::{ColumnId, Effect, EffectReader, Value};
use meshrow_core::txn::MAX_TXN_BYTES;
use meshrow_model::ApiError;
use meshrow_schema::{Catalog, Table};
use meshrow_store::key_bytes;

pub use self::plan::{MAX_LISTED, Round};
pub use self::search::{Found, Recall, Recalled, Search, Seen, Sieve, look_through};
pub use self::steps::{Absent, Commit, Host, Outcome, Request, Stop, run};
pub use self::tables::{Rows, Tables};
use crate::unreadable;

/// The most bytes of effects in an undo. A delete sends only keys, so its undo can be far larger than
/// a client's transaction. This leaves room for the head, and for the deletes that its inserts name.
pub const MAX_UNDO_BYTES: usize = MAX_TXN_BYTES - (68 << 20);

/// A row's stored columns, with those of its key.
pub type Cells = BTreeMap<ColumnId, Value>;

/// A hash of a table's id and a key.
type RowId = [u64; 2];

fn row_id(table: &Table, key: &[Value]) -> RowId {
    let hash = xxhash_rust::xxh3::xxh3_128(&key_bytes(table, key));
    [hash as u64, (hash >> 64) as u64]
}

/// Visits each effect on a table that exists.
fn for_each_row<'c>(
    catalog: &'c Catalog,
    effects: &[u8],
    mut visit: impl FnMut(RowId, &'c Table, &Effect) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    let mut effects = EffectReader::new(effects);
    while let Some(effect) = effects.read().map_err(unreadable)? {
        if let Some(table) = catalog.table_by_id(effect.table) {
            visit(row_id(table, &effect.key), table, effect)?;
        }
    }
    Ok(())
}
