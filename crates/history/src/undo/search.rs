//! Finds the writes to some rows, in this node's log and in any member's history.

use std::collections::HashMap;

use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{EffectReader, put_alone};
use meshrow_core::txn::Txn;
use meshrow_model::ApiError;
use meshrow_schema::Catalog;
use meshrow_store::OldRows;
use serde::{Deserialize, Serialize};

use super::rewound::row_of;
use super::{RowId, row_id};
use crate::keeper::migration_rows;
use crate::{Held, History, Role, Span, Spans, unreadable};

/// About the most that one answer holds.
const PAGE_BYTES: usize = 2 << 20;
const MAX_SIEVE_BYTES: usize = 1 << 20;

/// A Bloom filter of rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sieve(Bytes);

impl Sieve {
    pub(super) fn of(rows: impl ExactSizeIterator<Item = RowId>) -> Self {
        let mut sieve = vec![0; (2 * rows.len()).clamp(1024, MAX_SIEVE_BYTES)];
        for row in rows {
            Self::bits(row, sieve.len()).for_each(|(at, bit)| sieve[at] |= bit);
        }
        Self(sieve.into())
    }

    fn bits([first, step]: RowId, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let places = (0..4).map(move |at| first.wrapping_add(step.wrapping_mul(at)));
        places.map(move |bit| ((bit >> 3) as usize % bytes, 1 << (bit & 7)))
    }

    fn may_have(&self, row: RowId) -> bool {
        !self.0.is_empty() && Self::bits(row, self.0.len()).all(|(at, bit)| self.0[at] & bit != 0)
    }
}

/// Some effects of a transaction.
#[derive(Debug, Serialize, Deserialize)]
pub struct Seen {
    pub stamp: HlcTimestamp,
    pub role: Role,
    pub effects: Bytes,
}

impl Seen {
    /// A transaction's own, and those of its decree.
    pub fn of(txn: &Txn) -> impl Iterator<Item = Self> {
        let role = txn.undo().map_or(Role::Write, Role::Undo);
        let of_decree = migration_rows(txn).map(|it| Self {
            stamp: it.stamp,
            role: Role::Write,
            effects: it.effects.clone(),
        });
        [Self { stamp: txn.stamp(), role, effects: txn.rows().clone() }]
            .into_iter()
            .chain(of_decree)
    }
}

/// Asks a member for its undos, and its other writes to some rows.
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
    pub seen: Vec<Seen>,
    /// What has been looked through whole.
    pub covered: Spans,
    /// Where to go on, if there is more.
    pub next: Option<Place>,
}

/// Asks a member for the values that one of its transactions replaced in some rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall {
    pub stamp: HlcTimestamp,
    pub rows: Sieve,
    pub from: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Recalled {
    pub held: Held,
    pub old: Bytes,
    /// Where to go on, if there is more.
    pub next: Option<usize>,
}

impl History {
    /// This blocks.
    pub fn recall(&self, recall: &Recall, catalog: &Catalog, now: Micros) -> Option<Recalled> {
        let entry = self.find(recall.stamp, now)?;
        let (rest, mut old) = (entry.before.as_ref()?.get(recall.from..)?, Vec::new());
        let (mut rows, mut next) = (OldRows::new(rest).peekable(), None);
        while let Some(row) = rows.next().filter(|_| next.is_none()) {
            let row = row.ok()?;
            let end = rows.peek().map(|it| it.as_ref().map(|it| it.offset)).transpose().ok()?;
            if row_of(catalog, &row).is_some_and(|id| recall.rows.may_have(id)) {
                old.extend_from_slice(&rest[row.offset..end.unwrap_or(rest.len())]);
            }
            next = end.filter(|_| old.len() >= PAGE_BYTES).map(|end| recall.from + end);
        }
        Some(Recalled { held: (*entry.source.held).clone(), old: old.into(), next })
    }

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
                let (is_wanted, role) = (search.writes.contains(entry.stamp), entry.source.role);
                let is_undo = matches!(role, Role::Undo(_));
                let rows = if is_wanted && !is_undo { &entry.rows[..] } else { &[] };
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
                if !out.is_empty() || is_wanted && is_undo {
                    bytes += out.len() + size_of::<Seen>();
                    found.seen.push(Seen { stamp: entry.stamp, role, effects: out.into() });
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

/// Shows those of the `wanted` writes that the log has, and gives the rest. This blocks.
pub fn look_through(
    log: &meshrow_log::Reader,
    mut wanted: Spans,
    show: &mut dyn FnMut(&Seen) -> Result<(), ApiError>,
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
            for (seen, after) in Seen::of(&txn).zip([after, 0]) {
                covered.add(Span { origin: seen.stamp.origin, after, until: seen.stamp.time });
                if wanted.contains(seen.stamp) {
                    show(&seen)?;
                }
            }
        }
        wanted = wanted.without(&covered);
    }
    Ok(wanted)
}
