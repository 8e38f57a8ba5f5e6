//! How long push waits, at each step.

use super::queues::Pace;
use crate::ids::{MILLI, Micros, SECOND};

/// A relay's batches to other regions, on each plane.
pub const ABROAD_PACE: [Pace; 2] =
    [Pace { credit: 10 * MILLI, ..Pace::even(10 * MILLI) }, Pace::even(100 * MILLI)];
/// A relay's batches to its region. Each costs every node a wake-up, a commit and a sync.
pub const HOME_PACE: Pace = Pace { hurried_gap: 6 * MILLI, ..Pace::even(20 * MILLI) };
/// In a wide fleet, pieces from nearby pay for the batches that those from afar bring forward.
pub const WIDE_HOME_PACE: Pace = Pace { gap: 28 * MILLI, ..HOME_PACE };
/// About the longest crossing. The slowest writes are those that made it, so a piece is hurried
/// once its crossing and its wait add up to this.
pub const LONG_WAY: Micros = 132 * MILLI;
/// A busy relay sends its region the next batch within this time.
pub const HOME_SILENCE: Micros = 36 * MILLI;
/// With fewer regions, frames from abroad are too few to be worth reading together.
pub const WIDE: usize = 16;
/// How often a node looks for links that it may need and is not using. Tunnels and firewalls
/// forget a path after as little as half a minute.
pub const WARM_GAP: Micros = 23 * SECOND;
/// Up to this size, every node of a region keeps a link to every other.
pub const CLOSE_KNIT: usize = 32;
/// How long a spare copy waits for the main one, besides the region's own round trips.
pub const SPARE_WAIT: Micros = 50 * MILLI;
/// An older batch is left to repair, which sends only what is missing.
pub const WORTH_RESENDING: Micros = 3 * SECOND;
