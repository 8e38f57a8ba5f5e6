//! Sends a large transaction's effects before it commits, so that peers merge them in parallel with
//! its origin. Since format 4.
//!
//! The *preview* has the effects of the transaction's first run, compressed as one Zstandard frame.
//! After the commit, a delta called the *recipe* turns those bytes into the real transaction. Both
//! travel as transactions with reserved version numbers, and neither is ever logged or shown. Both
//! are best effort: a node that misses either fetches the transaction as usual.

mod recipe;
mod shelf;

use bytes::Bytes;

pub use self::recipe::{Rebuilt, Recipe};
pub use self::shelf::{Arrival, Shelf};
use crate::fleet_state::FleetState;
use crate::ids::{Micros, OriginId, SECOND, TxnId};
use crate::txn::Txn;

/// Shorter effects are everywhere within about a second anyway.
pub const LEAST_BYTES: usize = 2 << 20;
/// A peer keeps a preview for this long, in case its transaction is never committed.
pub const LIFE: Micros = 45 * SECOND;

/// The first version of each kind. A recipe's is this plus that of its transaction.
const RECIPES: u64 = 1 << 62;
const PREVIEWS: u64 = 1 << 63;

impl TxnId {
    /// Whether it is a preview's or a recipe's.
    pub fn is_provisional(self) -> bool {
        self.version >= RECIPES
    }

    pub fn is_preview(self) -> bool {
        self.version >= PREVIEWS
    }
}

/// The preview of effects that were made while the origin `held` no more than this. It depends on all of that.
pub fn of_rows(origin: OriginId, held: &FleetState, wall: Micros, rows: Bytes) -> Txn {
    let (time, mut deps) = (wall.max(held.clock() + 1), held.frontier());
    deps.push(held.decree_stamp());
    Txn::of_rows(TxnId { origin, version: PREVIEWS + time }, time, deps, rows)
}
