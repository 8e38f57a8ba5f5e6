//! Effects that fit the schema, one at a time or gathered in lots.

use std::ops::Deref;

use bumpalo::Bump;
use bytes::Bytes;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{CellRef, Effect, EffectRef, ValueRef};

use super::key;
use super::layout::Layout;
use super::verdicts::RowWrite;

/// A transaction's stamp and its encoded effects.
pub(crate) type Stamped<'a> = (HlcTimestamp, &'a Bytes);

/// An effect that [`Layouts::admit`](super::layout::Layouts::admit) has let in.
pub struct Change<'a> {
    pub layout: &'a Layout,
    /// Under which its versions are filed.
    pub encoded_key: &'a [u8],
    pub key: &'a [ValueRef<'a>],
    pub stamp: HlcTimestamp,
    pub effect: EffectRef<'a>,
}

/// A change in a list, with the start of its encoded key, which settles most comparisons.
#[derive(Clone, Copy)]
pub struct Listed<'a> {
    prefix: [u64; 2],
    change: &'a Change<'a>,
    /// For a lane, the numbers of its table and of its subtree there.
    pub place: [u32; 2],
}

impl<'a> Deref for Listed<'a> {
    type Target = Change<'a>;

    fn deref(&self) -> &Change<'a> {
        self.change
    }
}

impl<'a> Change<'a> {
    /// What it does to its row, if it beats all others.
    pub fn as_write(&self) -> RowWrite<'a> {
        RowWrite { op: self.effect.op, key: self.key, cells: self.effect.cells }
    }
}

impl<'a> Listed<'a> {
    fn of(change: &'a Change<'a>) -> Self {
        let prefix = key::prefix(change.encoded_key);
        Self { prefix: [(prefix >> 64) as u64, prefix as u64], change, place: [0; 2] }
    }

    /// Lends an effect as a change, with no copy of its values.
    pub fn lend<T>(
        (layout, encoded_key): (&Layout, &[u8]),
        stamp: HlcTimestamp,
        Effect { op, key, cells, knew, .. }: &Effect,
        take: impl FnOnce(Listed) -> T,
    ) -> T {
        RowWrite::lend(*op, key, cells, |RowWrite { op, key, cells }| {
            let effect = EffectRef { op, knew: *knew, cells };
            take(Listed::of(&Change { layout, encoded_key, key, stamp, effect }))
        })
    }

    #[inline]
    pub fn has_key_of(&self, other: &Self) -> bool {
        self.prefix == other.prefix && self.encoded_key == other.encoded_key
    }
}

/// Puts changes in the order of their keys, and then of their stamps. One transaction's keep their order.
///
/// Transactions commute, so any order gives the same tables. In this one, neighbours share their way down
/// the tree, and a row is written once however often it changes.
pub(crate) fn sort<'a>(list: &mut [Listed<'a>]) {
    list.sort_by(|a, b| {
        let rest = |it: &Listed<'a>| (it.encoded_key, it.stamp);
        a.prefix.cmp(&b.prefix).then_with(|| rest(a).cmp(&rest(b)))
    });
}

/// Copies effects into an arena, which is quicker than allocating for each value.
pub(crate) struct Copier<'a> {
    arena: &'a Bump,
    /// Those of the last copy. One byte of an effect may repeat a value of hundreds, so they are shared.
    cells: &'a [CellRef<'a>],
}

impl<'a> Copier<'a> {
    pub fn new(arena: &'a Bump) -> Self {
        Self { arena, cells: &[] }
    }

    #[inline]
    fn value(&self, value: ValueRef<'_>, earlier: Option<ValueRef<'a>>) -> ValueRef<'a> {
        let keep = |bytes: &[u8]| match earlier {
            Some(ValueRef::Text(same) | ValueRef::Blob(same))
                if bytes.len() > 16 && same == bytes =>
            {
                same
            }
            _ => self.arena.alloc_slice_copy(bytes),
        };
        match value {
            ValueRef::Null => ValueRef::Null,
            ValueRef::Integer(number) => ValueRef::Integer(number),
            ValueRef::Real(number) => ValueRef::Real(number),
            ValueRef::Text(bytes) => ValueRef::Text(keep(bytes)),
            ValueRef::Blob(bytes) => ValueRef::Blob(keep(bytes)),
        }
    }

    pub fn copy(
        &mut self,
        (layout, encoded_key): (&'a Layout, &[u8]),
        stamp: HlcTimestamp,
        Effect { op, key, cells, knew, .. }: &Effect,
    ) -> Listed<'a> {
        let arena = self.arena;
        let encoded_key = arena.alloc_slice_copy(encoded_key);
        let key = arena.alloc_slice_fill_iter(key.iter().map(|it| self.value(it.as_ref(), None)));
        self.cells = arena.alloc_slice_fill_with(cells.len(), |at| {
            (cells[at].0, self.value(cells[at].1.as_ref(), self.cells.get(at).map(|it| it.1)))
        });
        let effect = EffectRef { op: *op, knew: *knew, cells: self.cells };
        Listed::of(arena.alloc(Change { layout, encoded_key, key, stamp, effect }))
    }
}
