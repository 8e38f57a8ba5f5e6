//! Merging one file into another, a key at a time and in key order.
//!
//! The work has three steps, which may run on three threads and two machines:
//!
//! 1. [`write_changes`] turns what one file remembers into a stream.
//! 2. A [`Judge`] reads the stream beside the other file, and settles each key by the merge rule.
//! 3. A [`Merge`](crate::Merge) writes the [`Verdicts`] into that file, or a copy of it.
//!
//! However many transactions changed a key, it costs one write of its versions and at most one of
//! its row.

mod estimate;
mod judge;
mod rows;
mod source;
mod stream;
mod verdicts;

use std::io::Write;

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Effect, Op, RowVersions};
use rusqlite::Connection;

pub use self::judge::Judge;
use self::rows::Rows;
pub use self::source::{Frozen, Source};
use self::stream::PartWriter;
pub use self::verdicts::Verdicts;
use crate::versions::{self, Scan};
use crate::{Error, Result};

/// Writes what stands for the file's unpruned transactions that are `wanted`, less what has since
/// been overwritten. Hold a read open on it.
///
/// An insert that lost is left out, but its reader must keep the key's versions for as long as if it
/// had merged it. An update with no cells gives that time.
pub fn write_changes<'a>(
    file: impl Into<Source<'a>>,
    wanted: impl FnMut(HlcTimestamp) -> bool,
    out: &mut impl Write,
) -> Result<()> {
    let mut part = PartWriter::default();
    for_each_changed(file.into(), wanted, Keys::Encoded, Err, |key, mut effects, displaced| {
        if displaced > 0 {
            let mark = Effect::new(0, Op::Update, Vec::new(), Vec::new());
            effects.push((HlcTimestamp { time: displaced, ..HlcTimestamp::default() }, mark));
        }
        part.add(key, effects);
        if part.is_full() { part.send(out) } else { Ok(()) }
    })?;
    part.finish(out)
}

/// Gives the same as effects, one at a time.
pub fn for_each_remembered(
    conn: &Connection,
    wanted: impl FnMut(HlcTimestamp) -> bool,
    mut visit: impl FnMut(HlcTimestamp, &Effect) -> Result<()>,
) -> Result<()> {
    for_each_changed(conn.into(), wanted, Keys::InEffects, Err, |_, effects, _| {
        effects.iter().try_for_each(|(stamp, effect)| visit(*stamp, effect))
    })
}

/// The same for a damaged file. It passes over what cannot be read, and fails only if `visit` does.
pub fn for_each_readable(
    conn: &Connection,
    wanted: impl FnMut(HlcTimestamp) -> bool,
    mut visit: impl FnMut(HlcTimestamp, &Effect) -> Result<()>,
) -> Result<()> {
    let mut visited = Ok(());
    let _ = for_each_changed(
        conn.into(),
        wanted,
        Keys::InEffects,
        |_| Ok(()),
        |_, effects, _| {
            visited = effects.iter().try_for_each(|(stamp, effect)| visit(*stamp, effect));
            visited.clone()
        },
    );
    visited
}

/// Where a visitor looks for a row's key.
#[derive(Clone, Copy, PartialEq)]
enum Keys {
    Encoded,
    InEffects,
}

/// Gives each key that may have `wanted` changes, in order, with effects that stand for those and
/// the time of an insert or delete that lost to them.
fn for_each_changed(
    file @ Source { conn, .. }: Source,
    mut wanted: impl FnMut(HlcTimestamp) -> bool,
    keys: Keys,
    on_bad_key: fn(Error) -> Result<()>,
    mut visit: impl FnMut(&[u8], Vec<(HlcTimestamp, Effect)>, Micros) -> Result<()>,
) -> Result<()> {
    let (mut rows, mut scan) = (Rows::open(&file)?, Scan::open(conn)?);
    let pruned = versions::read_pruned(conn)?.unwrap_or(0);
    let mut versions = RowVersions::default();
    while let Some((key, encoded)) = scan.next()? {
        let read = versions.decode_from(encoded).ok_or_else(versions::damaged).and_then(|()| {
            let mut changes = Vec::new();
            if versions.stamps().any(&mut wanted) {
                changes = effects(&mut rows, conn, (key, keys), &versions, &mut wanted, pruned)?;
            }
            Ok((changes, versions.life.displaced))
        });
        match read {
            Ok((changes, 0)) if changes.is_empty() => {}
            Ok((changes, displaced)) => visit(key, changes, displaced)?,
            Err(error) => on_bad_key(error)?,
        }
    }
    Ok(())
}

/// A live row's insert has all of its cells, the key's included.
fn effects(
    rows: &mut Rows,
    conn: &Connection,
    (encoded, keys): (&[u8], Keys),
    versions: &RowVersions,
    mut wanted: impl FnMut(HlcTimestamp) -> bool,
    pruned: Micros,
) -> Result<Vec<(HlcTimestamp, Effect)>> {
    let damaged = || Error::Damaged("a row does not match its versions".into());
    let Some(mut row) = rows.at(encoded, damaged)? else { return Ok(Vec::new()) };
    let since = versions.life.since;
    let is_whole = keys == Keys::InEffects || since.time > 0 && wanted(since);
    let is_wanted = |column| is_whole || versions.assigned.iter().any(|it| it.0 == column);
    let cells = if versions.is_tombstone() {
        Vec::new()
    } else {
        row.cells(conn, is_wanted)?.ok_or_else(damaged)?
    };
    let key = match keys {
        Keys::Encoded => Vec::new(),
        Keys::InEffects if cells.is_empty() => row.key()?.1.to_vec(),
        Keys::InEffects => {
            row.layout().key.iter().map(|part| cells[part.position].1.clone()).collect()
        }
    };
    let mut effects = versions.effects(row.layout().id, &key, cells, pruned);
    effects.retain(|(stamp, _)| wanted(*stamp));
    Ok(effects)
}
