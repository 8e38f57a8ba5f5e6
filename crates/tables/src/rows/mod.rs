//! Applies row effects to the user tables, by the merge rule.
//!
//! Every row takes one way. [`Layouts`](layout::Layouts) admits an effect as a [`Change`](change::Change). The
//! [`Judge`](judge::Judge) turns all of a key's changes into one [`RowWrite`](verdicts::RowWrite) and the key's new
//! versions. [`RowWrite::edit`](verdicts::RowWrite::edit) puts that into the pages, or leaves it to SQL.

pub mod cells;
pub(crate) mod change;
pub mod digest;
pub mod direct;
pub(crate) mod judge;
pub(crate) mod key;
pub mod lanes;
pub mod layout;
pub mod prepared;
pub(crate) mod range;
pub mod replica;
pub mod rules;
pub mod table;
pub mod unbuilt;
pub mod uncomputable;
pub mod verdicts;
