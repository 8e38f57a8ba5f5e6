//! A follower's copy, and what a node sends to its followers. [`meshrow_core::follow`] has the protocol.
//!
//! | Module | Job |
//! |---|---|
//! | `upstream`, `moment`, `patches` | What followers ask a node for |
//! | `tail` | The thread that turns a member's commits into batches |
//! | `following`, `writer` | A follower's handle, and its writer's thread |
//! | `replica`, `mark`, `notes`, `room` | Its files |
//! | `draft`, `backlog` | What it has yet to show |

mod backlog;
mod draft;
mod following;
mod mark;
mod moment;
mod notes;
mod patches;
mod replica;
mod room;
mod tail;
mod upstream;
mod writer;

use meshrow_core::ids::Micros;

pub use self::backlog::{Backlog, Item};
pub use self::draft::Draft;
pub use self::following::{Condition, Following, Settings};
pub use self::moment::Moment;
pub(crate) use self::upstream::note_crossing;
pub use self::upstream::{Stream, Upstream};

/// The steady clock of followers and their upstreams. It counts the machine's sleep, and begins high
/// enough that any staleness can be taken from it.
pub fn now() -> Micros {
    (1 << 48) + crate::client::shown::mark::uptime()
}
