//! Applies row effects to the user tables, by the merge rule.
//!
//! Every row takes one way. [`Layouts`](layout::Layouts) admits an effect as a [`Change`](change::Change). The
//! [`Judge`](judge::Judge) turns all of a key's changes into one [`RowWrite`](verdicts::RowWrite) and the key's new
//! versions. [`RowWrite::edit`](verdicts::RowWrite::edit) puts that into the pages, or leaves it to SQL.

pub(crate) mod cells;
pub(crate) mod change;
pub(crate) mod direct;
pub(crate) mod judge;
pub(crate) mod key;
pub(crate) mod lanes;
pub(crate) mod layout;
pub(crate) mod prepared;
pub(crate) mod replica;
pub(crate) mod table;
pub(crate) mod uncomputable;
pub(crate) mod verdicts;
