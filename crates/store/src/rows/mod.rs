//! Applies row effects to the user tables, by the merge rule.

pub(crate) mod cells;
pub(crate) mod direct;
pub(crate) mod key;
pub(crate) mod layout;
pub(crate) mod prepared;
pub(crate) mod replica;
pub(crate) mod table;
pub(crate) mod uncomputable;
