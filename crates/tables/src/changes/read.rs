//! Turns what a file remembers into a stream of changes, a stretch of keys at a time.

use std::io::Write;

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{EffectRef, Knew, Op, RowVersions};
use rusqlite::Connection;

use super::rows::Rows;
use super::stream::{END_OF_CHANGES, PartWriter};
use super::{Source, mismatch, with_cells};
use crate::Result;
use crate::versions::{self, Ordered, Scan};

/// Writes what stands for the file's unpruned transactions that are `wanted`, less what has since
/// been overwritten. Hold a read open on it.
///
/// An insert that lost is left out, but its reader must keep the key's versions for as long as if it
/// had merged it. An update with no cells gives that time.
pub fn write_changes<'a>(
    file: impl Into<Source<'a>>,
    mut wanted: impl FnMut(HlcTimestamp) -> bool,
    out: &mut impl Write,
) -> Result<()> {
    let file @ Source { conn, .. } = file.into();
    let stretches = Stretches::of(conn)?;
    let mut reader = ChangeReader::new(file, &stretches)?;
    for stretch in 0..stretches.count() {
        reader.read(conn, stretch, &mut wanted, |part| Ok(out.write_all(&part)?))?;
    }
    Ok(out.write_all(&END_OF_CHANGES)?)
}

/// A file's keys that have versions, divided so that several threads can read them out.
pub struct Stretches {
    queue: Ordered,
    /// The first key of each but the first.
    dividers: Vec<Vec<u8>>,
}

impl Stretches {
    pub fn of(conn: &Connection) -> Result<Self> {
        let queue = Ordered::read(conn)?;
        Ok(Self { dividers: versions::dividers(conn, &queue)?, queue })
    }

    pub fn count(&self) -> usize {
        self.dividers.len() + 1
    }
}

/// Holds statements of the connection that it was made for, so it must be dropped before that.
pub struct ChangeReader<'s> {
    stretches: &'s Stretches,
    /// Those before this one have been read, or passed over.
    next: usize,
    rows: Rows,
    scan: Scan,
    pruned: Micros,
}

impl<'s> ChangeReader<'s> {
    /// The stretches must be of the same state of the file.
    pub fn new<'a>(file: impl Into<Source<'a>>, stretches: &'s Stretches) -> Result<Self> {
        let file = file.into();
        let (rows, pruned) = (Rows::open(&file)?, versions::read_pruned(file.conn)?.unwrap_or(0));
        let scan = Scan::with_queue(file.conn, stretches.queue.clone())?;
        Ok(Self { stretches, next: 0, rows, scan, pruned })
    }

    /// Gives one stretch's parts. Those of all stretches in order, and then [`END_OF_CHANGES`], are what
    /// [`write_changes`] writes.
    pub fn read(
        &mut self,
        conn: &Connection,
        stretch: usize,
        mut wanted: impl FnMut(HlcTimestamp) -> bool,
        mut send: impl FnMut(Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let Self { stretches: Stretches { dividers, .. }, next, rows, scan, pruned } = self;
        assert!(*next <= stretch && stretch <= dividers.len(), "a reader only goes forwards");
        if std::mem::replace(next, stretch + 1) < stretch {
            scan.skip_to(&dividers[stretch - 1])?;
        }
        let (mut part, mut versions) = (PartWriter::default(), RowVersions::default());
        let end = dividers.get(stretch).map(Vec::as_slice);
        while let Some((key, encoded)) = scan.next_before(end)? {
            versions.decode_from(encoded).ok_or_else(versions::damaged)?;
            if versions.stamps().any(&mut wanted)
                && let Some(mut row) = rows.at(key, mismatch)?
            {
                let table = row.layout().id;
                with_cells(&mut row, conn, &versions, |cells| {
                    versions.for_each_effect(cells, *pruned, |stamp, effect| {
                        if wanted(stamp) {
                            part.add_effect(table, stamp, effect);
                        }
                    });
                })?;
            }
            if let time @ 1.. = versions.life.displaced {
                let mark = EffectRef { op: Op::Update, knew: Knew::Own, cells: &[] };
                part.add_effect(0, HlcTimestamp { time, ..HlcTimestamp::default() }, mark);
            }
            part.end_key(key);
            if part.is_full() {
                send(part.take()?)?;
            }
        }
        if part.is_empty() { Ok(()) } else { send(part.take()?) }
    }
}
