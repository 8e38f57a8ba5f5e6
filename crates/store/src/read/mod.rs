//! Reading the database from threads other than the writer's.

pub(crate) mod drain;
pub(crate) mod feed;
pub(crate) mod readers;
