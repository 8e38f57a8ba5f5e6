//! Runs clients' SQL in a sandbox, and captures the rows that it changes.
//!
//! | Module | Job |
//! |---|---|
//! | [`read`] | The pool of read connections |
//! | [`sql`] | Running statements, and capturing their effects |
//! | [`workspace`] | Private views, for work that must not block the writer |
//!
//! It is a layer of `meshrow-store`, through which other crates use it.

pub mod read;
pub mod sql;
pub mod workspace;

use meshrow_budget::{Spool, budget};
use meshrow_file::{
    Error, Exposure, MAX_ROW_BYTES, Result, ShownCommit, ShownPages, durable, error, file,
    integrity, pager, repair, shadows,
};
use meshrow_tables::{View, bound, owned, rows};
pub use read::by_key::{Connected, KeyedTable};
pub use read::feed::{Commit, Feed, Follower};
pub use read::readers::{Moment, Readers};
pub use sql::before::{OldRow, OldRows};
pub use sql::caller::refused;
pub use sql::caller::{Caller, Grants, Role, Tables};
pub use sql::describe::{Describer, Description};
pub use sql::forwarded::{Decision, Forwarded, MAX_FORWARDED_BYTES, TOO_LATE};
pub use sql::keyed::named::NamedRows;
pub use sql::keyed::{ChangedKeys, Evaluation, Evaluators};
pub use sql::leases::{check_leases, judge_leases_by};
pub use sql::limits::{Limits, MAX_STATEMENT_BYTES};
pub use sql::local::Local;
pub use sql::members::{MEMBERS_TABLE, MemberRow, members, pin_members, set_members};
pub use sql::pin::Pin;
pub use sql::results::{CHECK_ONLY, Collected, Column, RowSink};
pub use sql::routing::{Footprint, Need, Route, Routing, Touch, only_the_leader_writes};
pub use sql::runner::Request;
pub use sql::sandbox::timed_out;
pub use sql::schema::{SCHEMA_CHANGED, Schema, Statements};
pub use sql::script::{Borrower, Input, Line, Record, Script, Seen, Step};
pub use sql::turn::Rivals;
pub use workspace::passing::{Amended, Hold, Holds, Passing, ShadowMaker, SlowWrite};
pub use workspace::sequencer::{Claimed, Keys, Live, Lives, Sequencer, claimed};
pub use workspace::{Memo, Rehearsal, Rehearsals, Workspace};
