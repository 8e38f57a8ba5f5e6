//! One transaction in a node's history, and its bytes.
//!
//! The files are laid out as follows:
//!
//! - `history/NUMBER.history`: Records, each after its length and its CRC-32 as little-endian
//!   32-bit words. A record has a head in postcard (`entry::Head` in `crates/history`), the row
//!   effects, and the old values. Those have, for each update and delete, the table's id, then each
//!   cell, then a zero. A cell is its column's id plus one, its length times four plus its kind
//!   (integer, real, text, blob), and its bytes. These numbers are LEB128, and a real of no bytes
//!   is NULL.
//! - `history/runs`: A CRC-32, and then in postcard each origin that has run here, with the times
//!   of its last write and its last transaction. Then how far each origin ran here, and when stamps
//!   were ahead. Between these, earlier releases kept notes on their undos, which are now empty.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::mapped;
use meshrow_core::txn::Undo;
use serde::{Deserialize, Serialize};

use crate::{Span, Spans};

/// A record's length and checksum.
const FRAME_BYTES: usize = 8;

/// A transaction that changed rows, or an undo.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Entry {
    pub stamp: HlcTimestamp,
    /// The time of its origin's last write before it, or zero.
    pub previous: Micros,
    pub source: Source,
    /// Its encoded effects.
    pub rows: Bytes,
    /// The values that it replaced, as [`meshrow_store::OldRows`] reads them, if they were kept.
    pub before: Option<Bytes>,
}

/// Where a transaction came from.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Source {
    /// The name of its client's access token.
    pub client: String,
    /// Its statements saw at least this much.
    pub held: Arc<Held>,
    pub role: Role,
    /// The token that an undo was given.
    pub undoes: Option<HlcTimestamp>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Role {
    /// A client's transaction from before format 6. An undo of it may then look like any write in a log.
    #[default]
    Early,
    /// Such an undo, or a transaction that finished one.
    EarlyUndo,
    Write,
    Undo(Undo),
    /// Of a term that the node has led. No earlier entry has a stamp that is later by more than this.
    Bundle(Micros),
}

/// The transactions that a node held at one moment.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Held {
    /// It held all up to this time.
    floor: Micros,
    /// In order of origin.
    later: Vec<(OriginId, Micros)>,
}

impl Held {
    pub fn of(fleet_state: &FleetState) -> Self {
        let floor = fleet_state.prune_point();
        let open = fleet_state.origins().iter().map(|(id, origin)| (*id, origin.time));
        let later = fleet_state.write_times().chain(open).filter(|it| it.1 > floor);
        Self { floor, later: BTreeMap::from_iter(later).into_iter().collect() }
    }

    pub(crate) fn origins(&self) -> usize {
        self.later.len()
    }

    /// The point of its latest seal.
    pub fn sealed(&self) -> Micros {
        self.floor
    }

    /// The last that it held of each origin, but for what it had sealed.
    pub fn unsealed(&self) -> impl Iterator<Item = (OriginId, Micros)> {
        self.later.iter().copied()
    }

    fn until(&self, origin: OriginId) -> Micros {
        self.later
            .binary_search_by_key(&origin, |it| it.0)
            .map_or(self.floor, |at| self.later[at].1)
    }

    pub fn covers(&self, stamp: HlcTimestamp) -> bool {
        stamp.time <= self.until(stamp.origin)
    }

    /// Those of `writes` that it lacked.
    pub(crate) fn lacked_of(&self, writes: &Spans) -> Spans {
        writes.iter().map(|it| Span { after: it.after.max(self.until(it.origin)), ..it }).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct Head<'a, H> {
    stamp: HlcTimestamp,
    since_previous: Micros,
    client: &'a str,
    /// Absent if it is that of the record before.
    held: Option<H>,
    ties: Ties<H>,
    before_bytes: Option<usize>,
}

/// Only the last three are of format 6, and the third is no longer written.
#[derive(Serialize, Deserialize)]
enum Ties<H> {
    None,
    Undoes(HlcTimestamp),
    BuiltOn(H, Option<HlcTimestamp>),
    Write,
    Undo(Undo, Option<HlcTimestamp>),
    Bundle(Micros),
}

impl Entry {
    /// The times in which it is its origin's only write.
    pub fn span(&self) -> Span {
        Span { origin: self.stamp.origin, after: self.previous, until: self.stamp.time }
    }

    /// Whether neither it nor any entry before it is later than this.
    pub(crate) fn ends_by(&self, time: Micros) -> bool {
        let lag = if let Role::Bundle(lag) = self.source.role { lag } else { 0 };
        // Stamps rise, but for a migration's, which has no previous write.
        self.stamp.time + lag <= time && self.previous > 0
    }

    /// About how many bytes it takes.
    pub(crate) fn size(&self) -> usize {
        size_of::<Self>() + self.rows.len() + self.before.as_ref().map_or(0, Bytes::len)
    }
}

/// Writes the records of one file.
#[derive(Default)]
pub(crate) struct Encoder {
    held: Option<Arc<Held>>,
    head: Vec<u8>,
}

impl Encoder {
    /// Gives the number of bytes written.
    pub fn write(&mut self, entry: &Entry, out: &mut impl Write) -> io::Result<usize> {
        let Source { client, held, role, undoes } = &entry.source;
        let is_same = self.held.replace(held.clone()).is_some_and(|last| Arc::ptr_eq(&last, held));
        let head = Head {
            stamp: entry.stamp,
            since_previous: entry.stamp.time - entry.previous,
            client,
            held: (!is_same).then_some(&**held),
            ties: match *role {
                Role::Early | Role::EarlyUndo => undoes.map_or(Ties::None, Ties::Undoes),
                Role::Write => Ties::Write,
                Role::Undo(undo) => Ties::Undo(undo, *undoes),
                Role::Bundle(lag) => Ties::Bundle(lag),
            },
            before_bytes: entry.before.as_ref().map(Bytes::len),
        };
        self.head.clear();
        postcard::to_io(&head, &mut self.head).map_err(io::Error::other)?;
        let parts = [&self.head[..], &entry.rows, entry.before.as_deref().unwrap_or_default()];
        let (len, mut sum) = (parts.iter().map(|it| it.len()).sum(), crc32fast::Hasher::new());
        parts.iter().for_each(|part| sum.update(part));
        parts.into_iter().for_each(mapped::confirm);
        out.write_all(&u32::try_from(len).map_err(io::Error::other)?.to_le_bytes())?;
        out.write_all(&sum.finalize().to_le_bytes())?;
        parts.iter().try_for_each(|part| out.write_all(part))?;
        Ok(FRAME_BYTES.saturating_add(len))
    }
}

/// A file's entries, up to the first that is cut short or damaged.
pub(crate) fn decode(mut file: Bytes) -> impl Iterator<Item = Entry> {
    let mut held = Arc::default();
    std::iter::from_fn(move || {
        let word = |at: usize| Some(u32::from_le_bytes(*file.get(at..)?.first_chunk()?));
        let (end, sum) = (FRAME_BYTES + word(0)? as usize, word(4)?);
        let body = file.get(FRAME_BYTES..end).filter(|body| crc32fast::hash(body) == sum)?;
        let (head, rest) = postcard::take_from_bytes::<Head<Held>>(body).ok()?;
        let (rows, before) = rest.split_at(rest.len().checked_sub(head.before_bytes.unwrap_or(0))?);
        head.held.into_iter().for_each(|new| held = Arc::new(new));
        let (role, undoes) = match head.ties {
            Ties::None | Ties::BuiltOn(_, None) => (Role::Early, None),
            Ties::Undoes(it) | Ties::BuiltOn(_, Some(it)) => (Role::EarlyUndo, Some(it)),
            Ties::Write => (Role::Write, None),
            Ties::Undo(undo, undoes) => (Role::Undo(undo), undoes),
            Ties::Bundle(lag) => (Role::Bundle(lag), None),
        };
        let entry = Entry {
            stamp: head.stamp,
            previous: head.stamp.time.checked_sub(head.since_previous)?,
            source: Source { client: head.client.into(), held: held.clone(), role, undoes },
            rows: file.slice_ref(rows),
            before: head.before_bytes.map(|_| file.slice_ref(before)),
        };
        file = file.slice(end..);
        Some(entry)
    })
}
