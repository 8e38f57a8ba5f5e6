//! How long push waits, at each step.

use std::ops::RangeInclusive;

use super::queues::Pace;
use crate::ids::{MILLI, Micros, SECOND};

/// A relay's batches to other regions, on each plane.
pub const ABROAD_PACE: [Pace; 2] =
    [Pace { credit: 10 * MILLI, ..Pace::even(10 * MILLI) }, Pace::even(100 * MILLI)];
/// A relay's batches to its region. Each costs every node a wake-up, a commit and a sync.
pub const HOME_PACE: Pace = Pace { hurried_gap: 6 * MILLI, ..Pace::even(20 * MILLI) };
/// In a wide fleet, pieces from nearby pay for the batches that those from afar bring forward.
pub const WIDE_HOME_PACE: Pace = Pace { hurried_gap: 8 * MILLI, ..Pace::even(28 * MILLI) };
/// About the longest crossing. The slowest writes are those that made it, so a piece is hurried
/// once its crossing and its wait add up to this.
pub const LONG_WAY: Micros = 132 * MILLI;
/// From this load a main relay spaces its batches to each region. The spare relay expects that from
/// a lower one, since the two count apart.
pub const BUSY: [usize; 2] = [1200, 800];
/// The time between a busy relay's batches to one region.
pub const SPACING: RangeInclusive<Micros> = 20 * MILLI..=120 * MILLI;
/// Spaced batches leave on this grid, so that many share one wake-up.
pub const SPACING_GRID: Micros = 10 * MILLI;
/// A longer batch is worth its own frames.
pub const MAX_SPACED_BYTES: usize = 4 << 10;
/// A busy relay sends its region the next batch within this time.
pub const HOME_SILENCE: Micros = 36 * MILLI;
/// With fewer regions, frames from abroad are too few to be worth reading together.
pub const WIDE: usize = 16;
/// How long a relay that has stepped down declines the work: what is left of any term.
pub const LEAVE: Micros = 900 * SECOND;
/// How often a node looks for links that it may need and is not using. Tunnels and firewalls
/// forget a path after as little as half a minute.
pub const WARM_GAP: Micros = 23 * SECOND;
/// Up to this size, every node of a region keeps a link to every other.
pub const CLOSE_KNIT: usize = 32;
/// How long a spare copy waits for the main one, besides the region's own round trips.
pub const SPARE_WAIT: Micros = 50 * MILLI;
/// An older batch is left to repair, which sends only what is missing.
pub const WORTH_RESENDING: Micros = 3 * SECOND;
