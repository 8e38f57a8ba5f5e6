//! A node's SQLite file.
//!
//! One thread owns the [`Database`]. It runs clients' SQL in a sandbox and captures the row changes
//! (*effects*), merges peers' effects by the rule in [`meshrow_core::rows`], and keeps the versions
//! and tombstones that the rule needs. Any thread may query through [`Readers`].
//!
//! | Module | Job |
//! |---|---|
//! | `database` | The writer's entry point |
//! | `read` | The pool of read connections |
//! | `sql` | Running clients' statements, and capturing their effects |
//! | `rows`, `versions` | Merging effects into the tables, and the CRDT's metadata |
//! | `pager` | The open batch's dirty pages |
//! | `durable` | Checkpoints and crash recovery |
//! | `file` | The file's layout, and the VFS under SQLite |
//! | `workspace` | Copy-on-write views, for work that must not block the writer |
//! | `changes` | Merging one file into another, for snapshots |
//! | `integrity` | Page checksums and row digests |
//! | `budget`, `memory` | Limits on what clients may use, and the allocator |
//!
//! The comments use these words:
//!
//! - A *still* is a read-only, copy-on-write snapshot of the file's pages.
//! - A *fork* is a still that can be written to, and later published as one commit.
//! - A *workspace* is a private, writable view in which a client's statements run.
//! - A *seal*, in this crate, is the checksum of a whole commit. It is not the protocol's seal.
//!
//! Never open and close the file with `std::fs` in the same process: closing any descriptor drops
//! all of SQLite's locks on it.

pub mod budget;
mod changes;
mod database;
mod durable;
mod error;
mod file;
mod integrity;
mod memory;
mod pager;
mod read;
mod rows;
mod sql;
mod versions;
mod workspace;

pub use changes::{
    Frozen, Judge, Source, Verdicts, for_each_readable, for_each_remembered, write_changes,
};
pub use database::{Amendments, Database, Ended, Local, Merge, Original, OwnQueue, SchemaHistory};
pub use durable::{
    Admission, Blanked, Companions, DirectInstall, Durability, Exposure, PageScan, PageSnapshot,
    Publication, Rescued, ShownPages, Usage, consolidate, disconnect_orphans, disconnect_readers,
    has_lost_name, is_hidden, repair, replace_spare_pages, rescue, unseal,
};
pub use error::{Error, Result, unknown_time};
pub use file::copy::WriteBehind;
pub use file::staged::{Arrived, StagedFile};
pub use file::{keep_temporary_files_in, open_to_read, open_to_salvage, read_meta};
pub use integrity::alarm::Alarm;
pub use integrity::digest::digest;
pub use integrity::range::{Bound, Ranges, hash_row};
pub use integrity::structure::{check_structure, check_trees};
pub use integrity::unreadable::{allow_restart, has_restarted, prepare_restart};
pub use memory::spool::Spool;
pub use memory::{configure, give_back};
pub use meshrow_values::clock;
pub use read::by_key::{Connected, KeyedTable};
pub use read::drain::{Lease, ReadKind};
pub use read::feed::{Commit, Feed, Follower};
pub use read::readers::{Moment, Readers};
pub use rows::cells::{bound, owned};
pub use rows::direct::{rows_through_sql, set_direct_apply};
pub use rows::key::{key_bytes, key_bytes_under};
pub use rows::lanes::{rows_in_lanes, usual_lanes};
pub use sql::before::{OldRow, OldRows};
pub use sql::caller::refused;
pub use sql::caller::{Caller, Grants, Role, Tables};
pub use sql::describe::{Describer, Description};
pub use sql::forwarded::{Decision, Forwarded, MAX_FORWARDED_BYTES};
pub use sql::keyed::{ChangedKeys, Evaluation, Evaluators};
pub use sql::leases::{check_leases, judge_leases_by};
pub use sql::limits::{Limits, MAX_ROW_BYTES, MAX_STATEMENT_BYTES, max_value_bytes};
pub use sql::members::{MEMBERS_TABLE, MemberRow, members, pin_members, set_members};
pub use sql::pin::Pin;
pub use sql::results::{CHECK_ONLY, Collected, Column, RowSink};
pub use sql::routing::{Routing, only_the_leader_writes};
pub use sql::runner::Request;
pub use sql::sandbox::timed_out;
pub use sql::schema::{SCHEMA_CHANGED, Schema, Statements};
pub use sql::script::{Borrower, Input, Line, Record, Script, Seen, Step};
pub use sql::turn::Rivals;
pub use versions::pruned_in;
pub use workspace::passing::{Amended, Forker, Passing, SlowWrite};
pub use workspace::sequencer::{Keys, Live, Lives, Sequencer};
pub use workspace::{Memo, Rehearsal, Rehearsals, View, Workspace, fork};
