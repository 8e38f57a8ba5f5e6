//! Keeps pulls from bringing over a full link what is crossing it already.
//!
//! The entry that is told of such a link is its region's *fetcher*. It alone pulls the writes of the
//! region at the other end, and passes them on. Nor is anything pulled that is still being pushed.
//!
//! An answer follows its log's order, so one origin's backlog would keep all later writes out of it.
//! Such an origin is a *hog*. The others are pulled apart from it, and in answers so short that they need
//! not wait behind it in the bulk lane.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;

use super::anti_entropy::SHORT_GAP;
use crate::engine::Want;
use crate::engine::delivery::inbox::Inbox;
use crate::fleet_state::FleetState;
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND};
use crate::overlay::FullLink;
use crate::txn::Fragment;

/// Word of a full link counts for this long.
const WORD_LIFE: Micros = 3 * SECOND;
/// A fetcher may be unable to get an origin. Once that has stood still for this long, any node pulls it.
const PATIENCE: Micros = 20 * SECOND;
/// How often a fetcher asks what is kept from it.
const ASK_GAP: Micros = 400 * MILLI;
/// A stream of pushes is taken to go on for this long after each, and for longer over a full link.
const STREAMING: [Micros; 2] = [600 * MILLI, 2 * SECOND];
/// Or for this long, if they are short and later ones have passed them. The gap has then most likely been
/// withheld or lost.
const PASSED: Micros = 150 * MILLI;
/// An origin stays a hog for this long after it has last filled an answer.
const HOGGING: Micros = 10 * SECOND;
/// Even a few transactions of this size are not worth bringing twice.
const LONG_BYTES: u32 = 16 << 10;

#[derive(Debug, Default)]
pub struct Fetchers {
    /// For each region behind a full link, who fetches from it, and until when. `None` is this node.
    by_region: BTreeMap<String, (Option<Address>, Micros)>,
    /// Those whose links cannot carry one copy, and until when that counts.
    overloaded: BTreeMap<String, Micros>,
    /// The version at which each origin has stood while it was left to a fetcher, and since when.
    left: BTreeMap<OriginId, (u64, Micros)>,
    ask_at: Micros,
    /// When a push last followed on from what is here, and whether it was long. Nothing depends on its order.
    streams: HashMap<OriginId, (Micros, bool)>,
    /// Until when each counts as one.
    hogs: BTreeMap<OriginId, Micros>,
}

fn region_of(held: &FleetState, origin: OriginId) -> Option<&str> {
    Some(&held.member(held.origins().get(&origin)?.member)?.member_info.region)
}

impl Fetchers {
    /// Gives a peer to ask for its summary.
    pub fn on_full_link(&mut self, now: Micros, link: FullLink) -> Option<Address> {
        let FullLink { region, is_overloaded, from, is_mine } = link;
        if is_overloaded {
            self.overloaded.insert(region.clone(), now + WORD_LIFE);
        }
        let is_kept = |it: &(Option<_>, _)| !is_mine && it.0.is_none() && now < it.1;
        if !self.by_region.get(&region).is_some_and(is_kept) {
            self.by_region.insert(region, ((!is_mine).then_some(from), now + WORD_LIFE));
        }
        (is_mine && now >= self.ask_at).then(|| {
            self.ask_at = now + ASK_GAP;
            from
        })
    }

    /// The regions whose links to this one cannot carry their writes.
    pub fn overloaded(&self, now: Micros) -> Vec<String> {
        self.overloaded.iter().filter(|it| now < *it.1).map(|it| it.0.clone()).collect()
    }

    pub fn on_unreachable(&mut self, peer: Address) {
        self.by_region.retain(|_, (fetcher, _)| *fetcher != Some(peer));
    }

    fn of(&self, now: Micros, held: &FleetState, origin: OriginId) -> Option<Option<Address>> {
        if self.by_region.is_empty() {
            return None;
        }
        self.by_region.get(region_of(held, origin)?).filter(|it| now < it.1).map(|it| it.0)
    }

    pub fn is_behind_full_link(&self, now: Micros, held: &FleetState, origin: OriginId) -> bool {
        self.of(now, held, origin).is_some()
    }

    /// Whether this node fetches an origin for its region.
    pub fn is_mine(&self, now: Micros, held: &FleetState, origin: OriginId) -> bool {
        self.of(now, held, origin) == Some(None)
    }

    /// Whether to leave it to another node to pull this from abroad.
    pub fn leaves(&mut self, now: Micros, held: &FleetState, want: &Want) -> bool {
        if self.of(now, held, want.origin).flatten().is_none() {
            return false;
        }
        let left = self.left.entry(want.origin).or_insert((want.after, now));
        if left.0 != want.after {
            *left = (want.after, now);
        }
        now < left.1 + PATIENCE
    }

    pub fn on_pushed(&mut self, now: Micros, fragment: &Fragment, inbox: &Inbox) {
        let (id, is_long) = (fragment.id, fragment.total > LONG_BYTES);
        // On a sound link, a fragment that is missing has been lost.
        let is_far_off = is_long && self.is_behind_full_link(now, inbox.admitted(), id.origin);
        if is_far_off {
            self.hogs.insert(id.origin, now + HOGGING);
        }
        let counts = fragment.count() == 1 || is_far_off;
        if counts && id.version <= inbox.admitted().version(id.origin) + 1 {
            self.streams.insert(id.origin, (now, is_long));
        }
    }

    /// An answer over a full link has ended with more to come, and brought nothing of the `unserved`.
    pub fn on_full_answer(&mut self, now: Micros, wants: &[Want], unserved: &BTreeSet<OriginId>) {
        for origin in wants.iter().map(|want| want.origin) {
            if unserved.contains(&origin) {
                self.hogs.remove(&origin);
            } else if !unserved.is_empty() || self.hogs.contains_key(&origin) {
                self.hogs.insert(origin, now + HOGGING);
            }
        }
    }

    /// Whether a pull over a full link should pass those of hogs.
    pub fn passes_hogs(&self, wants: &[Want]) -> bool {
        !self.hogs.is_empty() && !wants.iter().any(|want| self.is_hog(want.origin))
    }

    pub fn is_hog(&self, origin: OriginId) -> bool {
        self.hogs.contains_key(&origin)
    }

    /// Whether pushes are still working their way through a gap of so many versions, if that is known.
    pub fn is_streaming(
        &self,
        now: Micros,
        inbox: &Inbox,
        (origin, gap): (OriginId, Option<u64>),
    ) -> bool {
        self.streams.get(&origin).is_some_and(|&(at, is_long)| {
            let is_passed = !is_long && inbox.has_gap(origin);
            let is_far_off = self.is_behind_full_link(now, inbox.admitted(), origin);
            let span = if is_passed { PASSED } else { STREAMING[usize::from(is_far_off)] };
            (is_long || gap > Some(SHORT_GAP)) && now < at + span
        })
    }

    pub fn forget_old(&mut self, now: Micros) {
        self.by_region.retain(|_, (_, until)| now < *until);
        self.overloaded.retain(|_, until| now < *until);
        self.streams.retain(|_, (at, _)| now < *at + STREAMING[1]);
        self.hogs.retain(|_, until| now < *until);
        if self.by_region.is_empty() {
            self.left.clear();
        }
    }
}
