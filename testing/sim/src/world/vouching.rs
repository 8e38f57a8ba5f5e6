//! Checks that a start or a report follows all that it vouches for, however few dependencies it names.

use std::collections::BTreeMap;

use meshrow_core::control::Control;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::txn::Txn;

use super::World;
use crate::network::Host;
use crate::verdict::Check;

/// The latest time of each origin that a transaction depends on, directly or not.
type Past = BTreeMap<OriginId, Micros>;

/// By origin and time, for each transaction that has dependencies.
#[derive(Debug, Default)]
pub struct Pasts(BTreeMap<(OriginId, Micros), Past>);

impl Pasts {
    fn of(&self, HlcTimestamp { time, origin }: HlcTimestamp) -> Option<&Past> {
        self.0.range((origin, 0)..=(origin, time)).next_back().map(|(_, past)| past)
    }

    fn add(&mut self, txn: &Txn) {
        let mut past = self.of(txn.stamp()).cloned().unwrap_or_default();
        for dep in txn.deps() {
            if past.get(&dep.origin) >= Some(&dep.time) {
                continue;
            }
            for (origin, time) in
                self.of(*dep).into_iter().flatten().chain([(&dep.origin, &dep.time)])
            {
                let known = past.entry(*origin).or_default();
                *known = *time.max(known);
            }
        }
        self.0.insert((txn.id().origin, txn.stamp().time), past);
    }
}

impl World {
    /// Takes a host's own transaction, just before its disk does.
    pub(super) fn check_vouching(&mut self, host: Host, txn: &Txn) {
        if !txn.deps().is_empty() {
            self.history.pasts.add(txn);
        }
        let held = &self.disk(host).fleet_state;
        let vouched = match txn.control() {
            Some(Control::Report(_)) => held.vouched(),
            Some(Control::Start { member, .. }) => {
                let earlier = held.origins().iter().filter(|(_, run)| run.member == *member);
                earlier.map(|(&origin, run)| HlcTimestamp { time: run.time, origin }).collect()
            }
            _ => return,
        };
        let (stamp, past) = (txn.stamp(), self.history.pasts.of(txn.stamp()));
        let is_followed = |it: &HlcTimestamp| {
            it.origin == stamp.origin
                || past.and_then(|past| past.get(&it.origin)) >= Some(&it.time)
        };
        if let Some(missed) = vouched.iter().find(|it| !is_followed(it)) {
            self.violate(Check::Ordered, format!("{stamp} of n{host} does not follow {missed}"));
        }
    }
}
