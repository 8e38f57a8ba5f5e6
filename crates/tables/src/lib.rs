//! Merges row effects into the tables, and keeps the versions that the merge rule needs.
//!
//! | Module | Job |
//! |---|---|
//! | [`changes`] | Merging one file into another, for snapshots |
//! | [`rows`] | Judging effects, and editing the tables |
//! | [`versions`] | The stamps of recent changes, and tombstones |
//!
//! It is a layer of `meshrow-store`, through which other crates use it.

pub mod changes;
pub mod rows;
pub mod versions;

pub use changes::{
    ChangeReader, END_OF_CHANGES, Frozen, Judge, Part, Source, Stretches, Verdicts,
    for_each_readable, for_each_remembered, write_changes,
};
use meshrow_budget::{Spool, budget};
use meshrow_file::{Error, PageSnapshot, Result, durable, error, file, integrity, pager, shadows};
pub use rows::cells::{bound, owned};
pub use rows::digest::digest;
pub use rows::direct::{rows_through_sql, set_direct_apply};
pub use rows::key::{key_bytes, key_bytes_under};
pub use rows::lanes::{rows_in_lanes, usual_lanes};
pub use rows::range::{Bound, Ranges, hash_row};
pub use rows::rules::max_value_bytes;
pub use versions::{View, pruned_in};
