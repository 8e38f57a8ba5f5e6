//! A node's SQLite file.
//!
//! One thread owns the [`Database`]. It runs clients' SQL in a sandbox and captures the row
//! effects, merges peers' effects by the rule in [`meshrow_core::rows`], and keeps the versions and
//! tombstones that the rule needs. Any thread may query through [`Readers`].
//!
//! Never open and close the file with `std::fs` in the same process: closing any descriptor drops
//! all of SQLite's locks on it.

mod alarm;
mod before;
pub mod budget;
mod cache;
mod caller;
mod capture;
mod cells;
mod changes;
mod checksums;
mod copy;
mod database;
mod describe;
mod digest;
mod direct;
mod drain;
mod durable;
mod error;
mod feed;
mod file;
mod key;
mod keyed;
mod layout;
mod limits;
mod mapped;
mod members;
mod memory;
mod pager;
mod passing;
mod pin;
mod pitfalls;
mod policy;
mod prepared;
mod queried;
mod range;
mod readers;
mod replica;
mod results;
mod runner;
mod sandbox;
mod schema;
mod script;
mod seal;
mod spool;
mod staged;
mod structure;
mod sums;
mod table;
mod turn;
mod uncomputable;
mod unreadable;
mod versions;
mod vfs;
mod virtual_file;
mod workspace;

pub use alarm::Alarm;
pub use before::{OldRow, OldRows};
pub use caller::{Caller, Grants, Role, Tables};
pub use cells::{bound, owned};
pub use changes::{
    Frozen, Judge, Source, Verdicts, for_each_readable, for_each_remembered, write_changes,
};
pub use copy::WriteBehind;
pub use database::{Database, Local, Merge, Original, OwnQueue, SchemaHistory};
pub use describe::{Describer, Description};
pub use digest::digest;
pub use direct::{rows_through_sql, set_direct_apply};
pub use drain::{Lease, ReadKind};
pub use durable::{
    Blanked, Companions, DirectInstall, Durability, Exposure, PageScan, PageSnapshot, Publication,
    Rescued, Usage, consolidate, disconnect_orphans, disconnect_readers, has_lost_name, repair,
    rescue, unseal,
};
pub use error::{Error, Result};
pub use feed::{Commit, Feed, Follower};
pub use file::{keep_temporary_files_in, open_to_read, open_to_salvage, read_meta};
pub use key::{key_bytes, key_bytes_under};
pub use limits::{Limits, MAX_ROW_BYTES, MAX_STATEMENT_BYTES};
pub use members::{MEMBERS_TABLE, MemberRow, members, pin_members, set_members};
pub use memory::{configure, give_back};
pub use meshrow_values::clock;
pub use passing::{Forker, Passing, SlowWrite};
pub use pin::Pin;
pub use range::{Bound, Ranges, hash_row};
pub use readers::{Moment, Readers};
pub use results::{CHECK_ONLY, Collected, Column, RowSink};
pub use runner::Request;
pub use sandbox::timed_out;
pub use schema::{SCHEMA_CHANGED, Schema, Statements};
pub use script::{Input, Line, Record, Script, Seen, Step};
pub use spool::Spool;
pub use staged::StagedFile;
pub use structure::{check_structure, check_trees};
pub use turn::Rivals;
pub use unreadable::{allow_restart, has_restarted, prepare_restart};
pub use versions::pruned_in;
pub use workspace::{Rehearsal, Rehearsals, View, Workspace, fork};
