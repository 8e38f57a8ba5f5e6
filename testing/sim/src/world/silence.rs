//! Checks that a member which is retired for its silence was silent.

use std::collections::BTreeMap;

use meshrow_core::control::Decree;
use meshrow_core::ids::{MemberId, Micros, SECOND};

use super::World;
use crate::network::Host;
use crate::verdict::Check;

/// Any voter has heard from a member that has been well for this long.
const NOTICED: Micros = 5 * SECOND;

/// For each member: since when it has been well, if it is, and the last time that it had long been so.
pub type Wellness = BTreeMap<MemberId, (Option<Micros>, Micros)>;

impl World {
    /// Runs at each tick of a node. It is well while it answers, and no fault is on any link.
    pub(super) fn note_wellness(&mut self, host: Host) {
        if self.settings.silence_limit.is_none() {
            return;
        }
        let (now, weather) = (self.now(), self.network.weather);
        let is_well = self.answers(host)
            && !self.has_moved_unannounced(host)
            && self.network.cuts() == 0
            && weather.loss + weather.reordering == 0.0
            && !self.network.is_congested(now);
        let (since, last) = self.history.wellness.entry(self.disk(host).member).or_default();
        *since = is_well.then(|| since.unwrap_or(now));
        if since.is_some_and(|since| since + NOTICED <= now) {
            *last = now;
        }
    }

    /// A host has just been the first to accept this decree.
    pub(super) fn check_silence(&mut self, host: Host, decree: &Decree) {
        let (Decree::Retire { member, .. }, Some(limit)) = (decree, self.settings.silence_limit)
        else {
            return;
        };
        let digest = self.disk(host).fleet_state.latest_digest();
        let had_grace = self.settings.replaced_grace < Micros::MAX
            && self.disk(host).fleet_state.is_replaced(*member)
            && !self.history.has_left_by_move(*member, digest);
        if had_grace || self.history.dismissed.contains(member) {
            return;
        }
        let is_suspended = self.history.decrees_to(digest).find_map(|it| match &it.decree {
            Decree::Suspend(some) | Decree::Resume(some) if some.contains(member) => {
                Some(matches!(it.decree, Decree::Suspend(_)))
            }
            _ => None,
        });
        let silent = self.now() - self.history.wellness.get(member).map_or(0, |it| it.1);
        if is_suspended != Some(true) || silent < limit {
            let detail =
                format!("{member} is to be retired after {silent} µs; suspended: {is_suspended:?}");
            self.violate(Check::Decrees, detail);
        }
    }
}
