//! The transaction, which is the unit of logging, sending and applying, and its encoding.
//!
//! A transaction has the same bytes in the log, on the wire and in a snapshot, and no format number
//! of its own. It is a postcard head, then row effects to the end.
//!
//! The head has these fields:
//!
//! - Id: The origin, and the version, from 1.
//! - Time: With the origin, its stamp.
//! - Dependencies: A count, then for each how much older its time is, and its origin. A write with
//!   an idempotency key ends them with one on time zero, whose origin is the key's XXH3. A `Start`
//!   begins them with one on time zero if the mark shows that the disk has lost nothing of that
//!   origin. A replay ends them with three on time zero for each span of stranded writes: its origin,
//!   and its first and last time. Before format 6 a replay had a key too, and spans only if it was joined.
//! - Kind: 0 in a transaction of rows. Or 1 and a `Control`, and there are no effects. Or, since
//!   format 6, 2 and an [`Undo`], or 3 and a [bundle's](Bundle::sealed) prune point.
//!
//! Transactions travel as *fragments*. One of up to 64 KiB is variant 0 and its bytes. A longer one
//! is cut into parts of 4,700 bytes, or of 64 KiB if it is over 256 KiB, each variant 1, the
//! transaction's id, the part's index, the whole length and the part's bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bundle::Bundle;
use crate::control::{Control, Decree, Span};
use crate::ids::{HlcTimestamp, Micros, OriginId, TxnId};
use crate::mapped;

/// The most bytes of encoded row effects in one transaction.
pub const MAX_ROWS_BYTES: usize = 320 << 20;
/// The most bytes in one encoded transaction that a node takes from a peer. It is all that a log's
/// record can hold, since 0.4.0 could acknowledge that much.
pub const MAX_TXN_BYTES: usize = 1 << 30;
/// A longer transaction crosses the wire in fragments of this size.
pub const FRAGMENT_BYTES: usize = 64 << 10;
/// Up to this length, its fragments are instead short enough to go in datagrams.
const MAX_FINELY_CUT_BYTES: usize = 256 << 10;
const FINE_FRAGMENT_BYTES: usize = 4700;
const USUAL_HEAD_BYTES: usize = 48;
/// Half the range is far beyond any clock, and leaves the logical clock room to count.
const MAX_TIME: Micros = Micros::MAX / 2;

/// Bytes that are not a transaction or a fragment of one.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed transaction: {0}")]
    Encoding(#[from] postcard::Error),
    #[error("malformed transaction: {0}")]
    Invalid(&'static str),
}

/// One transaction. Cloning shares its bytes.
///
/// It is encoded as a head followed by the row effects. The two are kept apart so that effects
/// which were spooled to a file are never copied to the heap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Txn {
    id: TxnId,
    time: Micros,
    deps: Vec<HlcTimestamp>,
    kind: Kind,
    head: Bytes,
    rows: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Rows,
    Control(Box<Control>),
    Undo(Box<Undo>),
    Bundle { sealed: Micros },
}

/// What an undo says of itself. Its effects merge like any others, and there may be none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undo {
    /// A client's transaction, and never another undo.
    pub target: HlcTimestamp,
    /// Whether that counts from now on, as it does once its undo is undone.
    pub stands: bool,
    /// False if it was forced past writes that it could not see.
    pub is_exact: bool,
}

#[derive(Serialize, Deserialize)]
struct Head {
    id: TxnId,
    time: Micros,
    /// Each time is the distance back from `time`, which is shorter than the time itself.
    deps: Vec<HlcTimestamp>,
    kind: Kind,
}

impl Txn {
    /// Builds a transaction of row effects. Every dependency must be older than `time`.
    pub fn of_rows(id: TxnId, time: Micros, deps: Vec<HlcTimestamp>, rows: Bytes) -> Self {
        Self::build(id, time, deps, Kind::Rows, rows)
    }

    /// Builds a bookkeeping transaction. Every dependency must be older than `time`.
    pub fn of_control(id: TxnId, time: Micros, deps: Vec<HlcTimestamp>, control: Control) -> Self {
        Self::build(id, time, deps, Kind::Control(Box::new(control)), Bytes::new())
    }

    pub fn of_bundle(bundle: &Bundle) -> Self {
        let Bundle { stamp, slot, sealed, mut deps, rows } = bundle.clone();
        make_older(&mut deps, stamp.time);
        let id = TxnId { origin: stamp.origin, version: slot };
        Self::build(id, stamp.time, deps, Kind::Bundle { sealed }, rows)
    }

    /// Panics if the result could not be decoded. That stops the node before it logs or confirms it.
    fn build(id: TxnId, time: Micros, deps: Vec<HlcTimestamp>, kind: Kind, rows: Bytes) -> Self {
        if let Err(error) = validate(id, time, &deps, &kind, &rows) {
            panic!("{id:?} was not written, since it would be a {error}");
        }
        let ages = deps.iter().map(|dep| HlcTimestamp { time: time - dep.time, ..*dep }).collect();
        let head = Head { id, time, deps: ages, kind };
        let encoded = postcard::to_extend(&head, Vec::with_capacity(USUAL_HEAD_BYTES));
        let encoded = encoded.expect("a head always encodes");
        Self { id, time, deps, kind: head.kind, head: encoded.into(), rows }
    }

    /// Reads a transaction, sharing `bytes`. The row effects are not looked at.
    pub fn decode(mut bytes: Bytes) -> Result<Self, DecodeError> {
        let (Head { id, time, mut deps, kind }, rest) = postcard::take_from_bytes(&bytes)?;
        deps.iter_mut().for_each(|dep| dep.time = time.wrapping_sub(dep.time));
        if matches!(kind, Kind::Undo(_) | Kind::Bundle { .. }) {
            make_older(&mut deps, time);
        }
        validate(id, time, &deps, &kind, rest)?;
        let rows = bytes.split_off(bytes.len() - rest.len());
        let kind = match kind {
            Kind::Control(control) => Kind::Control(Box::new(control.upgraded())),
            kind => kind,
        };
        Ok(Self { id, time, deps, kind, head: mapped::into_memory(bytes), rows })
    }

    pub fn id(&self) -> TxnId {
        self.id
    }

    pub fn stamp(&self) -> HlcTimestamp {
        HlcTimestamp { time: self.time, origin: self.id.origin }
    }

    /// What must be applied first, besides the origin's previous transaction.
    pub fn deps(&self) -> &[HlcTimestamp] {
        &self.deps
    }

    /// Adds a number that its author's node can know it by. This travels as a dependency on time
    /// zero, which every release takes as met.
    pub fn with_tag(mut self, tag: u64) -> Self {
        self.deps.push(HlcTimestamp { time: 0, origin: OriginId(tag) });
        Self::build(self.id, self.time, self.deps, self.kind, self.rows)
    }

    pub fn tag(&self) -> Option<u64> {
        self.words().as_chunks::<3>().1.last().map(|dep| dep.origin.0)
    }

    /// The dependencies on time zero at the end.
    fn words(&self) -> &[HlcTimestamp] {
        let words = self.deps.iter().rev().take_while(|dep| dep.time == 0).count();
        &self.deps[self.deps.len() - words..]
    }

    /// Says which stranded writes it makes again.
    pub fn with_replayed(mut self, spans: &[Span]) -> Self {
        if spans.is_empty() {
            return self;
        }
        let words = spans.iter().flat_map(|span| [span.origin.0, span.first, span.last]);
        self.deps.extend(words.map(|word| HlcTimestamp { time: 0, origin: OriginId(word) }));
        Self::build(self.id, self.time, self.deps, self.kind, self.rows)
    }

    pub fn replayed(&self) -> impl Iterator<Item = Span> {
        let spans = self.words().as_chunks::<3>().0.iter();
        spans.map(|words| words.map(|dep| dep.origin.0)).map(|[origin, first, last]| Span {
            origin: OriginId(origin),
            first,
            last,
        })
    }

    pub fn control(&self) -> Option<&Control> {
        if let Kind::Control(control) = &self.kind { Some(control) } else { None }
    }

    /// Makes a transaction of rows an undo.
    pub fn with_undo(self, undo: Undo) -> Self {
        Self::build(self.id, self.time, self.deps, Kind::Undo(Box::new(undo)), self.rows)
    }

    pub fn undo(&self) -> Option<Undo> {
        if let Kind::Undo(undo) = &self.kind { Some(**undo) } else { None }
    }

    /// [`Bundle::sealed`], if it is a bundle.
    pub fn sealed_by_bundle(&self) -> Option<Micros> {
        if let Kind::Bundle { sealed } = self.kind { Some(sealed) } else { None }
    }

    /// The encoded row effects; empty in a control transaction.
    pub fn rows(&self) -> &Bytes {
        &self.rows
    }

    /// Whether it may change a row: it is a client's write, a bundle with effects, or a migration with
    /// some.
    pub fn has_rows(&self) -> bool {
        match self.control() {
            None => self.sealed_by_bundle().is_none() || !self.rows.is_empty(),
            Some(Control::Decree { decree: Decree::Migration(it), .. }) => it.rows.is_some(),
            Some(_) => false,
        }
    }

    /// The encoding, in two parts that [`Txn::decode`] takes joined.
    pub fn encoded(&self) -> [&[u8]; 2] {
        [&self.head, &self.rows]
    }

    pub fn encoded_len(&self) -> usize {
        self.head.len() + self.rows.len()
    }

    /// The encoding cut for the wire, starting with fragment number `first`.
    pub fn fragments(&self, first: u32) -> impl Iterator<Item = Fragment> + '_ {
        let total = self.encoded_len();
        (first..fragment_count(total)).map(move |index| {
            let start = index as usize * fragment_bytes(total);
            let end = total.min(start + fragment_bytes(total));
            let head = self.head.len();
            let rows = start.saturating_sub(head)..end.saturating_sub(head);
            let data = if start >= head {
                self.rows.slice(rows)
            } else {
                [&self.head[start..end.min(head)], &mapped::in_memory(&self.rows[rows])]
                    .concat()
                    .into()
            };
            Fragment { id: self.id, index, total: total as u32, data }
        })
    }
}

/// What holds of every transaction, whether it is being built or read.
fn validate(
    id: TxnId,
    time: Micros,
    deps: &[HlcTimestamp],
    kind: &Kind,
    rows: &[u8],
) -> Result<(), DecodeError> {
    let fault = if id.version == 0 || time > MAX_TIME {
        "version or time out of range"
    } else if matches!(kind, Kind::Control(_)) && !rows.is_empty() {
        "row effects in a control transaction"
    } else if deps.iter().any(|dep| dep.time >= time) {
        "a dependency is not older"
    } else {
        return Ok(());
    };
    Err(DecodeError::Invalid(fault))
}

/// An undo or a bundle of 0.6.0 may have a dependency that is not older than itself. That then
/// stands for all that its origin wrote before `time`.
fn make_older(deps: &mut [HlcTimestamp], time: Micros) {
    for dep in deps.iter_mut().filter(|dep| (time..=MAX_TIME).contains(&dep.time)) {
        dep.time = time.saturating_sub(1);
    }
}

fn fragment_bytes(total: usize) -> usize {
    let is_fine = (FRAGMENT_BYTES + 1..=MAX_FINELY_CUT_BYTES).contains(&total);
    if is_fine { FINE_FRAGMENT_BYTES } else { FRAGMENT_BYTES }
}

fn fragment_count(total: usize) -> u32 {
    total.div_ceil(fragment_bytes(total)) as u32
}

/// A whole small transaction, or one part of a large one. It is the unit of broadcast.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "WireFragment", into = "WireFragment")]
pub struct Fragment {
    pub id: TxnId,
    pub index: u32,
    /// The length of the whole encoded transaction.
    pub total: u32,
    pub data: Bytes,
}

impl Fragment {
    /// How many fragments the transaction has.
    pub fn count(&self) -> u32 {
        fragment_count(self.total as usize)
    }

    /// Where `data` starts in the encoded transaction.
    pub fn offset(&self) -> usize {
        self.index as usize * fragment_bytes(self.total as usize)
    }

    /// Whether it is one of many fragments that are short enough for datagrams.
    pub fn is_fine(&self) -> bool {
        fragment_bytes(self.total as usize) == FINE_FRAGMENT_BYTES
    }
}

#[derive(Serialize, Deserialize)]
enum WireFragment {
    /// The encoding begins with the id, so it is not repeated.
    Whole(Bytes),
    Part {
        id: TxnId,
        index: u32,
        total: u32,
        data: Bytes,
    },
}

impl From<Fragment> for WireFragment {
    fn from(fragment: Fragment) -> Self {
        let (count, Fragment { id, index, total, data }) = (fragment.count(), fragment);
        let data = mapped::into_memory(data);
        if count == 1 { Self::Whole(data) } else { Self::Part { id, index, total, data } }
    }
}

impl TryFrom<WireFragment> for Fragment {
    type Error = DecodeError;

    fn try_from(wire: WireFragment) -> Result<Self, DecodeError> {
        let fragment = match wire {
            WireFragment::Whole(data) => {
                let id = postcard::take_from_bytes(&data)?.0;
                Self { id, index: 0, total: data.len() as u32, data }
            }
            WireFragment::Part { id, index, total, data } => Self { id, index, total, data },
        };
        let total = fragment.total as usize;
        let fits = total <= MAX_TXN_BYTES
            && fragment.id.version > 0
            && fragment.index < fragment.count()
            && fragment.data.len() == fragment_bytes(total).min(total - fragment.offset());
        fits.then_some(fragment).ok_or(DecodeError::Invalid("a piece does not fit its transaction"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::OriginId;

    fn txn_of(len: usize) -> Txn {
        let id = TxnId { origin: OriginId(7), version: 3 };
        let deps = vec![HlcTimestamp { time: 40, origin: OriginId(8) }];
        Txn::of_rows(id, 100, deps, (0..len).map(|i| (i % 251) as u8).collect())
    }

    #[test]
    fn fragments_of_any_length_join_into_the_same_transaction() {
        let head = txn_of(0).encoded_len();
        for len in [
            0,
            1,
            FRAGMENT_BYTES - head,
            FRAGMENT_BYTES - head + 1,
            3 * FRAGMENT_BYTES,
            5 * FRAGMENT_BYTES,
        ] {
            let txn = txn_of(len);
            let mut joined = Vec::new();
            for fragment in txn.fragments(0) {
                let sent: Fragment =
                    postcard::from_bytes(&postcard::to_stdvec(&fragment).unwrap()).unwrap();
                assert_eq!(sent, fragment);
                assert_eq!(sent.offset(), joined.len());
                joined.extend_from_slice(&sent.data);
            }
            assert_eq!(Txn::decode(joined.into()).unwrap(), txn);
        }
    }

    #[test]
    fn whatever_can_be_built_can_be_read() {
        let edges = [0, 1, 99, 100, 101, MAX_TIME, MAX_TIME + 1, Micros::MAX];
        for (time, dep) in edges.iter().flat_map(|time| edges.map(|dep| (*time, dep))) {
            for version in [0, 1] {
                let id = TxnId { origin: OriginId(7), version };
                let deps = vec![HlcTimestamp { time: dep, origin: OriginId(8) }];
                let built = std::panic::catch_unwind(|| Txn::of_rows(id, time, deps, "a".into()));
                assert_eq!(built.is_ok(), version == 1 && dep < time && time <= MAX_TIME);
                if let Ok(txn) = built {
                    assert_eq!(Txn::decode(txn.encoded().concat().into()).unwrap(), txn);
                }
            }
        }
    }

    #[test]
    fn an_undo_or_a_bundle_of_0_6_0_is_read_though_a_dependency_is_not_older() {
        let (id, origin) = (txn_of(0).id(), OriginId(8));
        let undo = Undo { target: HlcTimestamp::default(), stands: false, is_exact: true };
        let read = |kind, age| {
            let head = Head { id, time: 100, deps: vec![HlcTimestamp { time: age, origin }], kind };
            Txn::decode(postcard::to_stdvec(&head).unwrap().into()).ok().map(|it| it.deps[0].time)
        };
        assert_eq!(read(Kind::Undo(undo.into()), 0), Some(99));
        assert_eq!(read(Kind::Bundle { sealed: 0 }, 5u64.wrapping_neg()), Some(99));
        assert_eq!([read(Kind::Undo(undo.into()), 101), read(Kind::Rows, 0)], [None, None]);

        let (stamp, deps) = (txn_of(0).stamp(), vec![HlcTimestamp { time: 105, origin }]);
        let saved = Txn::of_bundle(&Bundle { stamp, slot: 1, sealed: 0, deps, rows: "a".into() });
        assert_eq!(Txn::decode(saved.encoded().concat().into()).unwrap(), saved);
    }

    #[test]
    fn a_fragment_of_the_wrong_length_is_refused() {
        let mut fragment = txn_of(3 * FRAGMENT_BYTES).fragments(1).next().unwrap();
        fragment.data.truncate(10);
        assert!(
            postcard::from_bytes::<Fragment>(&postcard::to_stdvec(&fragment).unwrap()).is_err()
        );
    }
}
