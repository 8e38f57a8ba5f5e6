//! An upstream's latest batches. All streams read the same ones, and it keeps nothing for any of them.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;

use super::wire::{Batch, Beat, MembersChange, Pieces, Place};
use crate::ids::Micros;
use crate::rows::TableId;

/// About what a kept batch costs besides its body.
const BATCH_OVERHEAD: usize = 160;
/// A stream takes about this much at a time. If it gets less, it has all.
pub const READ_BYTES: usize = 64 << 10;

/// The batches after a place are no longer kept, or were never known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gone;

pub struct Ring {
    /// Where its first batch begins. There is none between two epochs.
    start: Option<Place>,
    batches: VecDeque<Batch>,
    bytes: usize,
    most_bytes: usize,
    beats: u64,
    /// The commit at this place had all that the fleet had acknowledged by this time.
    fresh: (u64, Option<Micros>),
    members: Members,
}

#[derive(Default)]
struct Members {
    /// How often the table has changed.
    version: u64,
    rows: BTreeSet<Bytes>,
    /// Encoded changes: from the version before, and from any.
    latest: Bytes,
    whole: Bytes,
}

/// How far one stream has read.
pub struct Cursor {
    place: Place,
    tables: Vec<TableId>,
    /// `None` until the stream has had the beat that opens it.
    beats: Option<u64>,
    members: u64,
}

impl Cursor {
    pub fn new(place: Place, mut tables: Vec<TableId>) -> Self {
        tables.sort_unstable();
        Self { place, tables, beats: None, members: 0 }
    }
}

impl Ring {
    pub fn new(most_bytes: usize) -> Self {
        let (batches, fresh, members) = Default::default();
        Self { start: None, batches, bytes: 0, most_bytes, beats: 0, fresh, members }
    }

    /// Ends every stream, and begins another epoch if one is given.
    pub fn cut(&mut self, start: Option<Place>) {
        (self.start, self.batches, self.bytes) = (start, VecDeque::new(), 0);
        self.fresh = (0, None);
    }

    pub fn end(&self) -> Option<Place> {
        let start = self.start?;
        Some(Place { at: self.batches.back().map_or(start.at, |it| it.to), ..start })
    }

    pub fn push(&mut self, batch: Batch) {
        assert!(self.end().is_some_and(|end| end.at < batch.to), "batches are in order");
        self.bytes += BATCH_OVERHEAD + batch.body().len();
        self.batches.push_back(batch);
        while self.bytes > self.most_bytes && self.batches.len() > 1 {
            let oldest = self.batches.pop_front().expect("there are several");
            self.bytes -= BATCH_OVERHEAD + oldest.body().len();
            self.start.iter_mut().for_each(|start| start.at = oldest.to);
        }
    }

    /// Says that the batches so far have all that the fleet had acknowledged by then, if that is known.
    pub fn beat(&mut self, fresh_at: Option<Micros>) {
        self.beats += 1;
        self.fresh = (self.end().map_or(0, |end| end.at), fresh_at);
    }

    pub fn set_members(&mut self, rows: BTreeSet<Bytes>) {
        if rows != self.members.rows {
            let [latest, whole] = [Some(&self.members.rows), None].map(|old| {
                let change = postcard::to_stdvec(&MembersChange::between(old, &rows));
                change.expect("rows always encode").into()
            });
            self.members = Members { version: self.members.version + 1, rows, latest, whole };
        }
    }

    /// Whether a stream can begin there. The place may be one whose batch has yet to come.
    pub fn reaches(&self, place: Place) -> bool {
        self.start.is_some_and(|start| start.epoch == place.epoch && start.at <= place.at)
    }

    /// What the stream is to send next, which may be nothing.
    pub fn read(&self, cursor: &mut Cursor, now: Micros) -> Result<Vec<Bytes>, Gone> {
        if !self.reaches(cursor.place) {
            return Err(Gone);
        }
        let mut out = Pieces::default();
        if cursor.beats.is_none() {
            // It relates the two clocks, so no backlog may stand before it.
            out.put_beat(Beat { sent_at: now, stale: None });
        }
        let Members { version, latest, whole, .. } = &self.members;
        match std::mem::replace(&mut cursor.members, *version) {
            had if had == *version => {}
            had @ 1.. if had + 1 == *version => out.put_members(latest),
            _ => out.put_members(whole),
        }
        // Nearly every stream lacks only the last few.
        let lacking = self.batches.iter().rev().take(8).position(|it| it.to <= cursor.place.at);
        let search = || self.batches.partition_point(|it| it.to <= cursor.place.at);
        for batch in self.batches.range(lacking.map_or_else(search, |it| self.batches.len() - it)..)
        {
            if out.bytes >= READ_BYTES {
                break;
            }
            batch.put(&cursor.tables, &mut out);
            cursor.place.at = batch.to;
        }
        let beats = cursor.beats.get_or_insert(0);
        if *beats != self.beats && cursor.place.at >= self.fresh.0 {
            *beats = self.beats;
            let stale = self.fresh.1.map(|at| now.saturating_sub(at));
            out.put_beat(Beat { sent_at: now, stale });
        }
        Ok(out.finish())
    }
}
