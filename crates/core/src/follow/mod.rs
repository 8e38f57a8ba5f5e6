//! Followers: read-only copies that are not members.
//!
//! A follower gets rows that its *upstream*, a member or another follower, has already merged. So it
//! needs no versions, tombstones or secret, and the fleet does not know of it.
//!
//! 1. The upstream freezes a *moment*, which must cover all that the follower has shown.
//! 2. The follower [compares](compare) each table with that moment, and shows the difference in one commit.
//! 3. It reads the upstream's [`Ring`] of [`Batch`]es from that moment on. Each takes it to a later
//!    commit of the upstream's.
//!
//! Whatever breaks the stream leads back to step 1: a restart, a gap, a snapshot, a schema change or
//! another upstream. No step needs history, so an absence of any length costs only what has changed.
//! A member that still has the history in its log spares both sides the reading of most tables.
//!
//! | Module | Job |
//! |---|---|
//! | `wire` | The requests, and the frames of a stream |
//! | `tree`, `compare`, `answers` | Finding the rows in which two tables differ |
//! | `changes`, `ring` | Making batches, and keeping them for all streams |
//! | `follower`, `clocks` | Choosing an upstream, the delay, pausing and staleness |
//! | `crossing` | Following an upstream to the other side of a fork |

mod answers;
mod changes;
mod clocks;
mod compare;
mod crossing;
mod follower;
mod ring;
mod tree;
mod wire;

pub use self::answers::Answers;
pub use self::changes::Touched;
pub use self::compare::{Draft, compare};
pub use self::crossing::Crossing;
pub use self::follower::{Attempt, Due, Ending, Follower, Step, Terms};
pub use self::ring::{Cursor, Gone, READ_BYTES, Ring};
pub use self::tree::{Row, Shape, Table, Tree};
pub use self::wire::{
    Answer, Ask, Batch, Beat, Fitness, Frame, Frames, Hello, Malformed, MembersChange, Offer,
    Place, Request, Scope, decode, encode,
};

/// A batch has about this many bytes of rows at most. Followers get a larger change by comparing.
pub const MAX_BATCH_BYTES: usize = 8 << 20;
