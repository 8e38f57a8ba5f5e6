//! Notices when an exit's own region has the thin link. One copy for each other region would then come in
//! bursts that overflow it. So the exit *hands over* a single copy, to a near region that makes the rest.

use super::message::Plane;
use super::room::{RegionKey, Rooms};
use super::trust::Trust;
use crate::ids::{MILLI, Micros, SECOND};

/// With fewer other regions, a hand-over saves too little for its detour.
const WORTH_HANDING_OVER: usize = 6;
/// How long it lasts at first, and at most.
const SPANS: (Micros, Micros) = (60 * SECOND, 960 * SECOND);
const REVIEW_GAP: Micros = 100 * MILLI;

#[derive(Default)]
pub struct Uplink {
    trust: Trust,
    review_at: Micros,
    /// Nearly all ways have lately been full, so the link that they share was.
    pub is_thin: bool,
}

impl Uplink {
    pub fn review(
        &mut self,
        now: Micros,
        (rooms, plane): (&Rooms, Plane),
        is_said_to_be_thin: bool,
        regions: impl ExactSizeIterator<Item = RegionKey>,
    ) {
        if now < self.review_at || self.hands_over(now) {
            return;
        }
        let (count, mut thin, mut full, mut dropping) = (regions.len(), 0, 0, 0);
        for room in regions.filter_map(|region| rooms.get(region, plane)) {
            thin += usize::from(room.is_thin(now));
            full += usize::from(room.is_full(now));
            dropping += usize::from(room.has_dropped(now));
        }
        (self.review_at, self.is_thin) = (now + REVIEW_GAP, count > 1 && 4 * thin > 3 * count);
        // A node that is short of CPU hears late from everywhere too, but loses nothing.
        let overflows = 2 * full > count && 4 * dropping >= count;
        // Spare copies get too few answers to show that in time, and lose little by a detour.
        let is_confirmed = is_said_to_be_thin && (plane != Plane::First || dropping > 1);
        if count >= WORTH_HANDING_OVER && (overflows || is_confirmed) {
            self.trust.lose(now, SPANS);
        }
    }

    pub fn hands_over(&self, now: Micros) -> bool {
        self.trust.is_lacking(now)
    }
}
