//! Reading the database from threads other than the writer's.

pub(crate) mod by_key;
pub mod feed;
pub(crate) mod readers;
