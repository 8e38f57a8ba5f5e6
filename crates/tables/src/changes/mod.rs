//! Merging one file into another, a key at a time and in key order.
//!
//! The work has three steps, which run at once on two machines:
//!
//! 1. [`write_changes`] turns what one file remembers into a stream. Several [`ChangeReader`]s can share that.
//! 2. A [`Judge`] reads the stream beside the other file, and settles each key by the merge rule. Several
//!    can share its parts.
//! 3. A [`Merge`](crate::Merge) writes the [`Verdicts`] into that file, or a copy of it.
//!
//! However many transactions changed a key, it costs one write of its versions and at most one of
//! its row.

mod estimate;
mod judge;
mod read;
mod rows;
mod source;
mod stream;

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{CellRef, Effect, RowVersions};
use meshrow_schema::Catalog;
use rusqlite::Connection;

pub use self::judge::Judge;
pub use self::read::{ChangeReader, Stretches, write_changes};
use self::rows::{RowAt, Rows};
pub use self::source::{Frozen, Source};
pub use self::stream::{END_OF_CHANGES, Part};
pub use crate::rows::verdicts::Verdicts;
use crate::versions::{self, Scan};
use crate::{Error, Result};

/// Gives what [`write_changes`] would write as effects, one at a time.
pub fn for_each_remembered(
    conn: &Connection,
    mut wanted: impl FnMut(HlcTimestamp) -> bool,
    mut visit: impl FnMut(HlcTimestamp, &Effect) -> Result<()>,
) -> Result<()> {
    let (mut rows, mut scan) = (Rows::open(&conn.into())?, Scan::open(conn)?);
    let pruned = versions::read_pruned(conn)?.unwrap_or(0);
    let mut versions = RowVersions::default();
    while let Some((key, encoded)) = scan.next()? {
        versions.decode_from(encoded).ok_or_else(versions::damaged)?;
        let effects = effects(&mut rows, conn, (key, &versions), &mut wanted, pruned)?;
        effects.iter().try_for_each(|(stamp, effect)| visit(*stamp, effect))?;
    }
    Ok(())
}

/// The same for a damaged file. It passes over what cannot be read, and fails only if `visit` does.
pub fn for_each_readable(
    conn: &Connection,
    catalog: &Catalog,
    mut wanted: impl FnMut(HlcTimestamp) -> bool,
    mut visit: impl FnMut(HlcTimestamp, &Effect) -> Result<()>,
) -> Result<()> {
    let (Ok(mut rows), Ok(mut scan)) =
        (Rows::by_catalog(&conn.into(), catalog), Scan::of_damaged(conn))
    else {
        return Ok(());
    };
    let pruned = versions::read_pruned(conn).ok().flatten().unwrap_or(0);
    let mut versions = RowVersions::default();
    loop {
        match scan.next() {
            Ok(Some((key, encoded))) if versions.decode_from(encoded).is_some() => {
                let effects = effects(&mut rows, conn, (key, &versions), &mut wanted, pruned);
                effects.iter().flatten().try_for_each(|(stamp, it)| visit(*stamp, it))?;
            }
            Ok(Some(_)) => {}
            Ok(None) => return Ok(()),
            Err(_) => scan.step_over_fault(),
        }
    }
}

fn mismatch() -> Error {
    Error::Damaged("a row does not match its versions".into())
}

/// Lends all the cells of a live row, the key's included, and none for a dead one.
fn with_cells<T>(
    row: &mut RowAt,
    conn: &Connection,
    versions: &RowVersions,
    take: impl FnOnce(&[CellRef]) -> T,
) -> Result<T> {
    match versions.is_tombstone() {
        true => Ok(take(&[])),
        false => row.with_cells(conn, take)?.ok_or_else(mismatch),
    }
}

/// The `wanted` effects that stand for a key's versions, each with the key as its row spells it.
fn effects(
    rows: &mut Rows,
    conn: &Connection,
    (key, versions): (&[u8], &RowVersions),
    mut wanted: impl FnMut(HlcTimestamp) -> bool,
    pruned: Micros,
) -> Result<Vec<(HlcTimestamp, Effect)>> {
    if !versions.stamps().any(&mut wanted) {
        return Ok(Vec::new());
    }
    let Some(mut row) = rows.at(key, mismatch)? else { return Ok(Vec::new()) };
    let (layout, key) = row.key()?;
    let (table, mut key) = (layout.id, key.to_vec());
    let positions = Vec::from_iter(layout.key.iter().map(|part| part.position));
    let mut effects = with_cells(&mut row, conn, versions, |cells| {
        if !cells.is_empty() {
            key = positions.iter().map(|at| cells[*at].1.to_value()).collect();
        }
        versions.effects(table, &key, cells, pruned)
    })?;
    effects.retain(|(stamp, _)| wanted(*stamp));
    Ok(effects)
}
