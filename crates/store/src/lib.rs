//! A node's SQLite file.
//!
//! One thread owns the [`Database`]. It runs clients' SQL in a sandbox and captures the row changes
//! (*effects*), merges peers' effects by the rule in [`meshrow_core::rows`], and keeps the versions
//! and tombstones that the rule needs. Any thread may query through [`Readers`].
//!
//! This crate holds that entry point, and exports what others need of the four crates below it.
//! Each of those uses only the ones after it:
//!
//! | Crate | Job |
//! |---|---|
//! | [`meshrow_sql`] | Runs clients' SQL in a sandbox, and captures the rows that it changes |
//! | [`meshrow_tables`] | Merges row effects into the tables, and keeps the versions that the merge rule needs |
//! | [`meshrow_file`] | The pages of a node's SQLite file: the pager, commits, checkpoints, checksums and crash recovery |
//! | [`meshrow_budget`] | Limits on the memory, disk and CPU that clients may use, and the allocator that counts them |
//!
//! The comments use these words:
//!
//! - A *still* is a read-only, copy-on-write snapshot of the file's pages.
//! - A *shadow* is a still that can be written to, and later published as one commit.
//! - A *workspace* is a private, writable view in which a client's statements run.
//! - An *imprint* is the checksum of a whole commit, kept in the file's first page.
//!
//! Never open and close the file with `std::fs` in the same process: closing any descriptor drops
//! all of SQLite's locks on it.

mod database;

pub use database::{Amendments, Database, Ended, Merge, Original, OwnQueue, SchemaHistory};
use meshrow_budget::memory;
pub use meshrow_budget::{Spool, budget, give_back};
pub use meshrow_file::file::cold::{pages_read_ahead, set_machine_memory};
pub use meshrow_file::{
    Admission, Alarm, Arrived, Blanked, Companions, DirectInstall, Durability, Error, Exposure,
    Lease, MAX_ROW_BYTES, Packing, PageScan, PageSnapshot, Pages, Publication, ReadKind, Rescued,
    Result, ShownPages, StagedFile, Usage, WriteBehind, allow_restart, check_structure,
    check_trees, consolidate, disconnect_orphans, disconnect_readers, has_lost_name, has_restarted,
    is_hidden, keep_temporary_files_in, open_to_read, open_to_salvage, prepare_restart, read_meta,
    remove_imprint, repair, replace_spare_pages, rescue, shadow, unknown_time,
};
use meshrow_file::{durable, file, integrity, pager, shadows};
pub use meshrow_sql::{
    Amended, Borrower, CHECK_ONLY, Caller, ChangedKeys, Claimed, Collected, Column, Commit,
    Connected, Decision, Describer, Description, Evaluation, Evaluators, Feed, Follower, Forwarded,
    Grants, Hold, Holds, Input, KeyedTable, Keys, Limits, Line, Live, Lives, Local,
    MAX_FORWARDED_BYTES, MAX_STATEMENT_BYTES, MEMBERS_TABLE, MemberRow, Memo, Moment, NamedRows,
    Need, OldRow, OldRows, Passing, Pin, Readers, Record, Rehearsal, Rehearsals, Request, Rivals,
    Role, Route, Routing, RowSink, SCHEMA_CHANGED, Schema, Script, Seen, Sequencer, ShadowMaker,
    SlowWrite, Statements, Step, TOO_LATE, Tables, Touch, Workspace, check_leases, claimed,
    judge_leases_by, members, only_the_leader_writes, pin_members, refused, set_members, timed_out,
};
use meshrow_sql::{read, sql, workspace};
pub use meshrow_tables::{
    Bound, ChangeReader, END_OF_CHANGES, Frozen, Judge, Part, Ranges, Source, Stretches, Verdicts,
    View, bound, digest, for_each_readable, for_each_remembered, hash_row, key_bytes,
    key_bytes_under, max_value_bytes, owned, pruned_in, rows_in_lanes, rows_through_sql,
    set_direct_apply, usual_lanes, write_changes,
};
use meshrow_tables::{rows, versions};
pub use meshrow_values::clock;

/// Sets SQLite up for this process. Call it first in `main`; it does nothing once SQLite is in use.
pub fn configure() {
    integrity::unreadable::explain_bus_errors();
    memory::configure();
}
