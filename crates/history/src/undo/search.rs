//! Finds a transaction's rivals, in this node's log and in any member's history.

use std::collections::HashMap;

use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{EffectReader, put_alone};
use meshrow_core::txn::Txn;
use meshrow_model::ApiError;
use meshrow_schema::Catalog;
use serde::{Deserialize, Serialize};

use super::{RowId, Undoing, for_each_row, row_id};
use crate::keeper::migration_rows;
use crate::{History, Span, Spans, unreadable};

/// About the most that one answer holds.
const PAGE_BYTES: usize = 2 << 20;
const MAX_SIEVE_BYTES: usize = 1 << 20;

/// A Bloom filter of rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sieve(Bytes);

impl Sieve {
    fn bits([first, step]: RowId, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let places = (0..4).map(move |at| first.wrapping_add(step.wrapping_mul(at)));
        places.map(move |bit| ((bit >> 3) as usize % bytes, 1 << (bit & 7)))
    }

    fn may_have(&self, row: RowId) -> bool {
        !self.0.is_empty() && Self::bits(row, self.0.len()).all(|(at, bit)| self.0[at] & bit != 0)
    }
}

/// Asks a member for its own writes to some rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub writes: Spans,
    pub rows: Sieve,
    pub from: Place,
}

/// A segment, a transaction in it, and how many of that one's effects have been looked at.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Place(u64, Option<(HlcTimestamp, usize)>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Found {
    pub effects: Vec<(HlcTimestamp, Bytes)>,
    /// What has been looked through whole.
    pub covered: Spans,
    /// Where to go on, if there is more.
    pub next: Option<Place>,
}

impl History {
    /// This blocks.
    pub fn search(
        &self,
        search: &Search,
        catalog: &Catalog,
        now: Micros,
    ) -> Result<Found, ApiError> {
        let mut found =
            Found { covered: self.runs.lock().silences().collect(), ..Found::default() };
        let (Place(first, within), mut bytes) = (search.from, 0);
        for segment in self.segments().into_iter().filter(|number| *number >= first) {
            let within = within.filter(|_| segment == first);
            let entries = self.read(segment, now).into_iter();
            for entry in entries.skip_while(|it| within.is_some_and(|(stamp, _)| it.stamp != stamp))
            {
                let rows = if search.writes.contains(entry.stamp) { &entry.rows[..] } else { &[] };
                let done = within.filter(|it| it.0 == entry.stamp).map_or(0, |it| it.1);
                let (mut effects, mut out, mut count) = (EffectReader::new(rows), Vec::new(), 0);
                while let Some(effect) = effects.read().map_err(unreadable)? {
                    if bytes + out.len() >= PAGE_BYTES {
                        found.next = Some(Place(segment, Some((entry.stamp, count))));
                        break;
                    }
                    count += 1;
                    let table = catalog.table_by_id(effect.table).filter(|_| count > done);
                    if table.is_some_and(|table| search.rows.may_have(row_id(table, &effect.key))) {
                        put_alone(&mut out, effect);
                    }
                }
                if !out.is_empty() {
                    bytes += out.len() + size_of::<HlcTimestamp>();
                    found.effects.push((entry.stamp, out.into()));
                }
                if found.next.is_some() {
                    return Ok(found);
                }
                found.covered.add(entry.span());
            }
        }
        Ok(found)
    }
}

impl Undoing {
    pub fn search_for(&self, writes: Spans) -> Search {
        let mut sieve = vec![0; (2 * self.rows.len()).clamp(1024, MAX_SIEVE_BYTES)];
        for row in self.rows.keys() {
            Sieve::bits(*row, sieve.len()).for_each(|(at, bit)| sieve[at] |= bit);
        }
        Search { writes, rows: Sieve(sieve.into()), from: Place::default() }
    }

    /// Is shown those of the `wanted` writes that the log has, and gives the rest. This blocks.
    pub fn read_log(
        &mut self,
        log: &meshrow_log::Reader,
        wanted: Spans,
    ) -> Result<Spans, ApiError> {
        let wanted = wanted.without(&Spans::from_iter([self.entry.span()]));
        look_through(log, wanted, |stamp, effects| self.show(stamp, effects))
    }

    /// Those of the `writes` that the log shows to leave all its rows alone. To keep that short, it
    /// leaves out all between an origin's first write to them and its last. This blocks.
    pub fn unrelated(&self, log: &meshrow_log::Reader, writes: &Spans) -> Result<Spans, ApiError> {
        let mut related = HashMap::new();
        let unread =
            look_through(log, writes.clone(), |HlcTimestamp { origin, time }, effects| {
                for_each_row(self.schema.catalog(), effects, |row, _, _| {
                    if self.rows.contains_key(&row) {
                        let span =
                            related.entry(origin).or_insert(Span { origin, after: time, until: 0 });
                        (span.after, span.until) = (span.after.min(time - 1), span.until.max(time));
                    }
                    Ok(())
                })
            })?;
        Ok(writes.without(&unread).without(&related.into_values().collect()))
    }
}

/// Shows those of the `wanted` writes that the log has, and gives the rest.
fn look_through(
    log: &meshrow_log::Reader,
    mut wanted: Spans,
    mut show: impl FnMut(HlcTimestamp, &[u8]) -> Result<(), ApiError>,
) -> Result<Spans, ApiError> {
    let mut bytes = 0;
    while !wanted.is_empty() && bytes <= log.end() - log.start() {
        bytes = (4 * bytes).max(16 << 20);
        let (mut covered, mut last) = (Spans::default(), HashMap::new());
        // What cannot be read stays wanted.
        for (_, record) in log.recent(bytes).map_while(Result::ok) {
            let Ok(txn) = Txn::decode(record.payload) else { continue };
            let (HlcTimestamp { origin, time }, version) = (txn.stamp(), txn.id().version);
            let (held, held_at) = last.insert(origin, (version, time)).unwrap_or_default();
            let after = if held + 1 == version { held_at } else { time - 1 };
            let of_decree = migration_rows(&txn).map(|it| (0, it.stamp, &it.effects));
            for (after, stamp, effects) in
                [(after, txn.stamp(), txn.rows())].into_iter().chain(of_decree)
            {
                covered.add(Span { origin: stamp.origin, after, until: stamp.time });
                if wanted.contains(stamp) {
                    show(stamp, effects)?;
                }
            }
        }
        wanted = wanted.without(&covered);
    }
    Ok(wanted)
}
