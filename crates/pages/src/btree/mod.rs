//! SQLite's B-trees.

mod balance;
mod builder;
mod clear;
mod cold;
mod cursor;
mod cut;
mod edit;
mod lead;
mod loose;
mod mend;
mod overflow;
mod page;
mod search;
mod signpost;
mod warm;

use std::cmp::Ordering;

pub use self::builder::Builder;
pub use self::clear::clear_tree;
pub use self::cursor::Cursor;
pub use self::cut::Cut;
pub(crate) use self::edit::Position;
pub use self::loose::{LoosePage, tree_pages};
pub use self::mend::Uneven;
pub use self::signpost::Signposts;
pub(crate) use self::warm::WINDOW;
use crate::order::Part;
use crate::{ValueRef, record};

/// SQLite calls a deeper tree damaged.
const MOST_LEVELS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its leaves hold records under rowids, and its inner pages only rowids.
    Rowid,
    /// All its pages hold records, which begin with their keys. A `WITHOUT ROWID` table is one too.
    Index,
}

/// Where a tree is, and how its keys are ordered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    pub root: u32,
    /// Empty in a tree of rowids.
    pub(crate) parts: &'static [Part],
    /// The root of the whole tree, if this is a subtree of a [`Cut`].
    within: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// Zero in an index.
    pub rowid: i64,
    pub record: &'a [u8],
}

impl Tree {
    pub(crate) fn new(root: u32, parts: &[Part]) -> Self {
        Self { root, parts: Part::keep(parts), within: None }
    }

    #[inline]
    pub fn kind(&self) -> Kind {
        if self.parts.is_empty() { Kind::Rowid } else { Kind::Index }
    }

    /// Compares two of an index's records by their keys.
    pub fn compare(&self, a: &[u8], b: &[u8]) -> Ordering {
        let pairs = self.parts.iter().zip(record::values(a).zip(record::values(b)));
        let mut orders = pairs.map(|(part, (a, b))| part.compare(a, b));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }

    /// Appends bytes that sort as the key of an index's record does.
    pub fn sort_key(&self, record: &[u8], out: &mut Vec<u8>) {
        self.sort_key_of(record::values(record), out);
    }

    /// The same for a key's values.
    #[inline]
    pub fn sort_key_of<'a>(&self, key: impl Iterator<Item = ValueRef<'a>>, out: &mut Vec<u8>) {
        self.parts.iter().zip(key).for_each(|(part, value)| part.put_sort_key(value, out));
    }
}
