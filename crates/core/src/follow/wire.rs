//! What a follower and its upstream send each other.
//!
//! A request, and any reply but a stream, is a version byte and then postcard. A stream is a run of
//! frames. Each is a LEB128 length, and then a kind and its body:
//!
//! - 0, a batch: its end, in LEB128. Then its sections, each a table's id, a length and row effects.
//!   Then a zero, and an [`Advance`] in postcard.
//! - 1, a [`Beat`] in postcard.
//! - 2, a [`MembersChange`] in postcard.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes, BytesMut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::fleet_state::{Advance, Reach};
use crate::ids::{HlcTimestamp, Micros};
use crate::rows::{TableId, put_varint, take_varint};
use crate::txn::MAX_TXN_BYTES;

const VERSION: u8 = 1;
const BATCH: u8 = 0;
const BEAT: u8 = 1;
const MEMBERS: u8 = 2;
const MAX_VARINT_BYTES: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a message between a follower and its upstream is malformed, or of another version")]
pub struct Malformed;

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(message, vec![VERSION]).expect("a message always encodes")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes.strip_prefix(&[VERSION]).ok_or(Malformed)?).map_err(|_| Malformed)
}

/// A commit of one upstream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// A random number for a run of commits whose changes are all known, under one schema.
    pub epoch: u64,
    /// It grows from each commit to the next.
    pub at: u64,
}

/// The tables that a copy has, or may have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    All,
    /// Whichever have these names, given in lower case.
    Named(BTreeSet<String>),
}

impl Default for Scope {
    fn default() -> Self {
        Self::Named(BTreeSet::new())
    }
}

impl Scope {
    pub fn and(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::All, either) | (either, Self::All) => either.clone(),
            (Self::Named(one), Self::Named(other)) => Self::Named(one & other),
        }
    }

    pub fn includes(&self, other: &Self) -> bool {
        self.and(other) == *other
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The reply is an [`Offer`].
    Hello(Hello),
    /// The reply is an [`Answer`].
    Ask { moment: u64, table: TableId, ask: Ask },
    /// The reply is a stream of what came after `place`. `scope` is that of the offer.
    Stream { place: Place, scope: Scope },
    /// The reply is a [`Fitness`], and then a random `u64` that stands for the process.
    Probe,
}

impl Request {
    /// A [`Hello`] that ends before its runs has none.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        decode(bytes).or_else(|_| decode(&[bytes, &[0]].concat()).map(Self::into_hello)?)
    }

    fn into_hello(self) -> Result<Self, Malformed> {
        if matches!(self, Self::Hello(_)) { Ok(self) } else { Err(Malformed) }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hello {
    /// The moment must cover it.
    pub shown: Option<Reach>,
    pub scope: Scope,
    /// The moment must be frozen after this request has come.
    pub wants_present: bool,
    /// An upstream that is staler refuses.
    pub max_stale: Option<Micros>,
    /// The commit that the copy is, of this upstream or of another.
    pub since: Option<Place>,
    /// The copy's [runs](crate::fleet_state::FleetState::runs). Version 0.6.0 neither sends nor reads them.
    pub runs: Vec<HlcTimestamp>,
}

/// What a follower must know before it returns to an upstream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fitness {
    pub is_member: bool,
    /// `None` also for a follower that has no stream.
    pub stale: Option<Micros>,
}

/// A frozen moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub moment: u64,
    pub place: Place,
    /// From an empty outline.
    pub outline: Advance,
    pub scope: Scope,
    /// The schema within that scope, in whatever form the hosts agree on.
    pub catalog: Bytes,
    /// The tables whose changes [`since`](Hello::since) are known, each with effects as in a [`Batch`].
    /// They need no comparison, unless they have been altered.
    pub patches: Vec<(TableId, Bytes)>,
}

/// A question about a [`Tree`](super::Tree). Nodes are numbered within their level, and given in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Top,
    /// The children of level 0 are rows.
    Children {
        level: u8,
        nodes: Vec<u32>,
    },
    /// All their rows.
    Leaves(Vec<u32>),
    /// Each by its leaf and its place there.
    Rows(Vec<(u32, u8)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// For each node, the number of its first child and its children's hashes, 16 bytes each.
    Hashes(Vec<(u32, Bytes)>),
    /// The first so many leaves or rows, as inserts.
    Rows { count: u32, effects: Bytes },
}

/// Takes a copy of any commit since the batch before to the commit at `to`.
#[derive(Clone, Debug)]
pub struct Batch {
    pub to: u64,
    /// Its sections, and then its advance.
    body: Bytes,
    /// Each one's table, and where its effects begin and end.
    sections: Vec<(TableId, usize, usize)>,
}

impl Batch {
    /// The effects overwrite rows and cells with what the upstream has, so they may be applied again.
    pub fn new(to: u64, sections: &[(TableId, impl AsRef<[u8]>)], advance: &Advance) -> Self {
        let mut body = Vec::new();
        for (table, effects) in sections {
            put_varint(&mut body, u64::from(*table));
            put_varint(&mut body, effects.as_ref().len() as u64);
            body.extend_from_slice(effects.as_ref());
        }
        body.push(0);
        let body = postcard::to_extend(advance, body).expect("an advance always encodes");
        Self::from_body(to, body.into()).expect("no table has the id 0")
    }

    pub fn from_body(to: u64, body: Bytes) -> Result<Self, Malformed> {
        let (mut rest, mut sections) = (&body[..], Vec::new());
        let number = |rest: &mut &[u8]| take_varint(rest).and_then(|it| u32::try_from(it).ok());
        while let table @ 1.. = number(&mut rest).ok_or(Malformed)? {
            let len = number(&mut rest).ok_or(Malformed)? as usize;
            let start = body.len() - rest.len();
            rest = rest.get(len..).ok_or(Malformed)?;
            sections.push((table, start, start + len));
        }
        Ok(Self { to, body, sections })
    }

    pub fn body(&self) -> &Bytes {
        &self.body
    }

    pub fn effects(&self) -> impl ExactSizeIterator<Item = Bytes> {
        self.sections.iter().map(|&(_, start, end)| self.body.slice(start..end))
    }

    pub fn advance(&self) -> Result<Advance, Malformed> {
        postcard::from_bytes(&self.body[self.end_of_sections() + 1..]).map_err(|_| Malformed)
    }

    fn end_of_sections(&self) -> usize {
        self.sections.last().map_or(0, |section| section.2)
    }

    /// Adds its frame, with the sections of these tables, which are in order.
    pub(super) fn put(&self, tables: &[TableId], out: &mut Pieces) {
        let starts = [0].into_iter().chain(self.sections.iter().map(|it| it.2));
        let sections = starts.zip(&self.sections);
        let wanted = sections.filter(|(_, it)| tables.binary_search(&it.0).is_ok());
        let tail = std::iter::once(self.end_of_sections()..self.body.len());
        let parts = wanted.map(|(start, it)| start..it.2).chain(tail);
        let to_bytes = (self.to | 1).ilog2() as usize / 7 + 1;
        out.begin(BATCH, to_bytes + parts.clone().map(|it| it.len()).sum::<usize>());
        put_varint(&mut out.open, self.to);
        parts.for_each(|part| out.add(&self.body, part));
    }
}

/// Says how stale the upstream was, for a follower that has every batch so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// By the upstream's steady clock.
    pub sent_at: Micros,
    pub stale: Option<Micros>,
}

/// A change to the members table. Each row is in whatever form the hosts agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MembersChange {
    /// `None` for all.
    removed: Option<Vec<Bytes>>,
    added: Vec<Bytes>,
}

impl MembersChange {
    pub fn between(old: Option<&BTreeSet<Bytes>>, new: &BTreeSet<Bytes>) -> Self {
        let is_new = |row: &&Bytes| old.is_none_or(|old| !old.contains(*row));
        Self {
            removed: old.map(|old| old.difference(new).cloned().collect()),
            added: new.iter().filter(is_new).cloned().collect(),
        }
    }

    pub fn apply(self, rows: &mut BTreeSet<Bytes>) {
        match self.removed {
            Some(removed) => removed.iter().for_each(|row| _ = rows.remove(row)),
            None => rows.clear(),
        }
        rows.extend(self.added);
    }
}

#[derive(Clone, Debug)]
pub enum Frame {
    Batch(Batch),
    Beat(Beat),
    Members(MembersChange),
}

/// Bytes to send. Short runs are copied together, and long ones are shared among streams.
#[derive(Default)]
pub(super) struct Pieces {
    done: Vec<Bytes>,
    open: Vec<u8>,
    pub bytes: usize,
}

impl Pieces {
    const SHARED_BYTES: usize = 16 << 10;

    fn begin(&mut self, kind: u8, len: usize) {
        self.open.reserve(len.min(Self::SHARED_BYTES) + MAX_VARINT_BYTES);
        put_varint(&mut self.open, len as u64 + 1);
        self.open.push(kind);
        self.bytes += len;
    }

    fn add(&mut self, bytes: &Bytes, part: std::ops::Range<usize>) {
        if part.len() < Self::SHARED_BYTES {
            self.open.extend_from_slice(&bytes[part]);
        } else {
            self.done.extend([std::mem::take(&mut self.open).into(), bytes.slice(part)]);
        }
    }

    pub fn put_beat(&mut self, beat: Beat) {
        let body = postcard::to_stdvec(&beat).expect("a beat always encodes");
        self.begin(BEAT, body.len());
        self.open.extend(body);
    }

    pub fn put_members(&mut self, change: &Bytes) {
        self.begin(MEMBERS, change.len());
        self.add(change, 0..change.len());
    }

    pub fn finish(mut self) -> Vec<Bytes> {
        self.done.push(self.open.into());
        self.done.retain(|it| !it.is_empty());
        self.done
    }
}

/// Cuts a stream into frames.
#[derive(Default)]
pub struct Frames(BytesMut);

impl Frames {
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// The next frame, if all of it has come.
    pub fn take(&mut self) -> Result<Option<Frame>, Malformed> {
        let mut rest = &self.0[..];
        let len = match take_varint(&mut rest) {
            Some(len) if (1..=MAX_TXN_BYTES as u64).contains(&len) => len as usize,
            None if self.0.len() < MAX_VARINT_BYTES => return Ok(None),
            _ => return Err(Malformed),
        };
        if rest.len() < len {
            return Ok(None);
        }
        self.0.advance(self.0.len() - rest.len());
        let mut body = self.0.split_to(len).freeze();
        Ok(Some(match body.get_u8() {
            BATCH => {
                let mut rest = &body[..];
                let to = take_varint(&mut rest).ok_or(Malformed)?;
                Frame::Batch(Batch::from_body(to, body.slice_ref(rest))?)
            }
            BEAT => Frame::Beat(postcard::from_bytes(&body).map_err(|_| Malformed)?),
            MEMBERS => Frame::Members(postcard::from_bytes(&body).map_err(|_| Malformed)?),
            _ => return Err(Malformed),
        }))
    }
}
