//! How long push waits, at each step. `journal/three-planes.md` has what other values gave.

use std::ops::RangeInclusive;

use crate::ids::{MILLI, Micros, SECOND};

/// The time between an entry's batches to its region, each of which costs every node a wake-up, a
/// sync and a commit.
pub const TICK: RangeInclusive<Micros> = 2 * MILLI..=20 * MILLI;
/// What a commit takes on a node that has time to spare, its sync included.
const PROMPT_COMMIT: Micros = 1500;
/// The least time between an exit's batches, on each plane. Spare copies are seldom needed, so a
/// busy exit gathers them.
pub const EXIT_GAPS: [Micros; 3] = [0, 4 * MILLI, 12 * MILLI];
/// An exit holds a fragment back for its uplink's sake no longer than this.
pub const LONGEST_PACING: Micros = 200 * MILLI;
/// How much longer than a tick and a half a spare entry waits for the one ahead of it.
pub const SPARE_MARGIN: Micros = 2 * MILLI;
/// How much longer than a tick an entry waits before it says that no batch has followed.
pub const TAIL_MARGIN: Micros = 2 * MILLI;
/// It waits this long instead while no batch has been lost for [`LOSSY`]. Otherwise it would wake
/// the nodes of a half-busy fleet twice for most batches.
pub const CALM_TAIL: Micros = 40 * MILLI;
pub const LOSSY: Micros = 600 * SECOND;
/// An origin sends at most one batch in this time for each other region, which bounds the packets
/// that it causes. With 60 regions, that holds back only an origin above 550 commits a second.
pub const ORIGIN_GAP_PER_REGION: Micros = 30;
/// How much of a lull an origin may make up for.
pub const ORIGIN_CREDIT: Micros = 20 * MILLI;
/// How often a node works out which peers it may need.
pub const REVIEW_GAP: Micros = 2 * SECOND;
/// A node that has sent to other regions stays ready to do so for this long.
pub const READINESS: Micros = 60 * SECOND;
/// A first entry steps down once most of its region has answered late for this long.
pub const CHOKED: Micros = SECOND;
/// How long an entry that has stepped down declines the work: what is left of any term.
pub const LEAVE: Micros = 900 * SECOND;
/// An older batch is left to repair, which sends only what is missing.
pub const WORTH_RESENDING: Micros = 3 * SECOND;

/// The tick that suits a node whose commits take this long. Slow ones mean that it is short of CPU
/// or of disk, and then fewer of them are quicker.
pub fn tick_for(commit: Micros) -> Micros {
    (3 * commit.saturating_sub(PROMPT_COMMIT)).clamp(*TICK.start(), *TICK.end())
}
