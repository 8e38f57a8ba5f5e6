//! Row changes: what a transaction carries, and the rule that merges them.
//!
//! A transaction's body is a run of [`Effect`]s, never SQL. Every node merges each effect into
//! its row by the [`RowVersions`] it keeps for that key, so that its tables equal what the
//! [`oracle`] makes of the effects that it holds. [`Tables`] is that merge over plain maps, for the
//! simulator and for tests.

mod codec;
mod effect;
mod long;
mod merge;
pub mod oracle;
mod stored;
mod tables;
mod value;
mod varint;

pub use codec::{
    DecodeError, EffectReader, EffectWriter, KeylessWriter, decode, encode, put_alone, put_knew,
};
pub use effect::{Cell, CellRef, ColumnId, Effect, EffectRef, Knew, Op, TableId};
pub use long::LongValue;
pub use merge::{Life, RowVersions, Write};
pub use tables::{Row, RowKey, Tables};
pub use value::{Value, ValueRef};
pub use varint::{put_varint, take_varint};
