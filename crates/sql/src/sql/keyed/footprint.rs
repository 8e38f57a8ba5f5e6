//! The cells that a transaction has read and written, by hashes of their rows' keys.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use meshrow_core::rows::{ColumnId, Op, TableId, ValueRef};

/// Columns are told apart only by their ids' remainders, which at worst makes a statement run again.
pub const CLASSES: usize = 12;

/// Some of a row's cells, with a bit for each class of columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cells(u16);

impl Cells {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self((1 << CLASSES) - 1);

    pub fn of(columns: impl IntoIterator<Item = ColumnId>) -> Self {
        Self(columns.into_iter().fold(0, |bits, id| bits | 1 << (id as usize % CLASSES)))
    }

    pub fn has_class(self, class: usize) -> bool {
        self.0 >> class & 1 == 1
    }
}

/// Stands for the rows of a table whose keys begin with some parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHash(pub u64);

impl KeyHash {
    pub fn of<'a>(table: TableId, parts: impl IntoIterator<Item = ValueRef<'a>>) -> Self {
        parts.into_iter().fold(Self(table.into()), Self::and)
    }

    /// With one more part. Values that are one key in a column without a collation give one hash.
    pub fn and(self, part: ValueRef<'_>) -> Self {
        let part = match part {
            ValueRef::Real(real) if real.fract() == 0.0 => ValueRef::Integer(real as i64),
            part => part,
        };
        Self(FixedState::default().hash_one((self.0, part.identity())))
    }
}

/// A use of the rows with one hash.
#[derive(Clone, Copy, Debug)]
pub enum Use {
    /// The outcome rests on which of them exist, and on these cells.
    Read(KeyHash, Cells),
    /// A row's old values of these cells were kept for the history, in the order of such uses.
    Kept(KeyHash, Cells),
    Wrote(KeyHash, Cells),
    /// One of them came or went. Each run of its key's first parts has such a use, just before it is `Left`.
    Moved(KeyHash),
    /// What a change left of a row, in [`Trace::left`].
    Left(KeyHash, Image),
    /// What the pages had for a key, in [`Trace::seen`].
    Saw(KeyHash, Image),
}

/// Where some values of a row lie, in the form of [old rows](crate::OldRows). The key's are among them.
#[derive(Clone, Copy, Debug)]
pub struct Image {
    pub offset: u32,
    pub extent: Extent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// Its other cells are as they were.
    Cells,
    Row,
    /// The key has no row.
    Gone,
}

/// What one run of a transaction has done with which rows.
#[derive(Debug, Default)]
pub struct Trace {
    pub uses: Vec<Use>,
    pub left: Vec<u8>,
    pub seen: Vec<u8>,
}

impl Use {
    /// Gives `note` what a change of these cells does to the row with this key.
    pub fn of_change<'a>(
        (table, op): (TableId, Op),
        key: impl Iterator<Item = ValueRef<'a>>,
        cells: Cells,
        mut note: impl FnMut(Self),
    ) {
        if op == Op::Update {
            return note(Self::Wrote(KeyHash::of(table, key), cells));
        }
        let mut hash = KeyHash::of(table, []);
        for part in key {
            hash = hash.and(part);
            note(Self::Moved(hash));
        }
    }
}
