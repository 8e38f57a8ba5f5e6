//! SQLite's file, read and edited without SQLite's engine: <https://sqlite.org/fileformat.html>.
//!
//! The caller supplies the pages, through [`Pages`] and [`PagesMut`], and owns their checksums, rollback
//! and commit. A [`Table`] is the plan of one table and its indexes. With it an [`Editor`] changes rows
//! just as SQL would, or declines and changes nothing. A [`Cursor`] reads a tree in order.
//!
//! The first page is the only record of which pages are free, and an editor trusts nothing that it
//! remembers. So SQLite may write to the same pages between any two calls. Only [`Signposts`] outlast a call,
//! and they belong to the pages.

mod btree;
mod editor;
mod error;
mod free;
pub mod header;
mod index_build;
mod index_changes;
mod order;
pub mod record;
mod sort;
mod source;
mod table;
pub mod wal;

pub use rusqlite::types::ValueRef;

pub use self::btree::{
    Builder, Cursor, Cut, Entry, Kind, LoosePage, Signposts, Tree, Uneven, clear_tree, tree_pages,
};
pub use self::editor::{Editor, Found, Indexes, Outcome};
pub use self::error::{Error, Result};
pub use self::free::{LOCK_BYTE, Trunk, allocate, release};
pub use self::index_build::build_index;
pub use self::index_changes::IndexChange;
pub use self::order::has_zero;
pub use self::sort::{Sorted, Sorter, Sorting};
pub use self::source::{Memory, Pages, PagesMut};
pub use self::table::{Listing, Row, Rows, Table, Unsupported};
