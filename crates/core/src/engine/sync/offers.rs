//! Agrees on the pace at which the fleet takes a backlog.
//!
//! Each node that is taking one *offers* a pace: a little less than the present one if it is often
//! behind, and a little more if it seldom is. Neighbours pass on the offers of the few members with
//! the lowest ids. Ids are random, so every node sees the same fair sample, and keeps to about its
//! tenth percentile.

use std::collections::BTreeMap;

use crate::engine::delivery::inbox::Inbox;
use crate::engine::node::Node;
use crate::engine::sync::anti_entropy::AntiEntropy;
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::wire::{Message, Offer};

const SAMPLE: usize = 16;
const PERIOD: Micros = 250 * MILLI;
const LIFE: Micros = 4 * SECOND;
/// In row changes a second. At the floor, three hours of one region in sixty take 73 s.
const FLOOR: u32 = 15_000;
const CEILING: u32 = 100_000;

#[derive(Debug, Default)]
pub struct Offers {
    /// Each with the time at which it lapses.
    by_member: BTreeMap<MemberId, (u32, Micros)>,
    tell_at: Micros,
}

impl Offers {
    fn add(&mut self, now: Micros, Offer { member, rate, age_millis }: Offer) {
        let lapses = now + LIFE.saturating_sub(Micros::from(age_millis) * MILLI);
        if self.by_member.get(&member).is_none_or(|(_, known)| *known < lapses) {
            self.by_member.insert(member, (rate, lapses));
        }
        self.by_member.retain(|_, (_, lapses)| now < *lapses);
        if self.by_member.len() > SAMPLE {
            self.by_member.pop_last();
        }
    }

    fn list(&self, now: Micros) -> Vec<Offer> {
        let offer = |(&member, &(rate, lapses)): (&MemberId, &(u32, Micros))| Offer {
            member,
            rate,
            age_millis: (LIFE - lapses.saturating_sub(now)).div_ceil(MILLI) as u16,
        };
        self.by_member.iter().map(offer).collect()
    }

    fn pace(&self) -> Option<u32> {
        let mut rates: Vec<_> = self.by_member.values().map(|(rate, _)| *rate).collect();
        rates.sort_unstable();
        Some((*rates.get(rates.len() / 10)?).clamp(FLOOR, CEILING))
    }

    pub fn on_offers(&mut self, inbox: &mut Inbox, now: Micros, offers: Vec<Offer>) {
        offers.into_iter().take(SAMPLE).for_each(|offer| self.add(now, offer));
        inbox.set_pace(self.pace());
    }

    /// It needs no timer, since a pace is kept only while live writes keep coming.
    pub fn make_offer(
        &mut self,
        node: &mut Node,
        inbox: &mut Inbox,
        anti_entropy: &AntiEntropy,
        now: Micros,
    ) {
        // A node that waits for a snapshot is behind for another reason.
        if now < self.tell_at || !node.is_ready() || anti_entropy.is_snapshot_running() {
            return;
        }
        let Some(rate) = inbox.offer_pace(now) else { return };
        self.tell_at = now + PERIOD;
        self.on_offers(inbox, now, vec![Offer { member: node.member, rate, age_millis: 0 }]);
        for neighbour in node.overlay.neighbours() {
            node.out.send(neighbour, Message::Offers(self.list(now)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The paces of a fleet whose nodes each tell four others, after 6 s of that.
    fn paces(fleet: &mut [Offers], from: Micros, rate: impl Fn(usize) -> Option<u32>) -> Vec<u32> {
        let mut rng = fastrand::Rng::with_seed(1);
        for now in (from..from + 6 * SECOND).step_by(PERIOD as usize) {
            let mut told = Vec::new();
            for (node, offers) in fleet.iter_mut().enumerate() {
                let Some(rate) = rate(node) else { continue };
                offers.add(now, Offer { member: MemberId(node as u64), rate, age_millis: 0 });
                told.push(offers.list(now));
            }
            for list in told.iter().flat_map(|list| [list; 4]) {
                let to = &mut fleet[rng.usize(..fleet.len())];
                list.iter().for_each(|offer| to.add(now, *offer));
            }
        }
        let mut paces: Vec<_> = fleet.iter().filter_map(Offers::pace).collect();
        paces.dedup();
        paces
    }

    #[test]
    fn all_keep_to_what_most_can_take_and_no_slow_node_holds_them_under_the_floor() {
        let fleet = &mut Vec::from_iter((0..900).map(|_| Offers::default()));
        let one_slow = |node| Some(if node == 0 { 1 } else { 60_000 });
        assert_eq!(paces(fleet, 0, one_slow), [60_000]);
        let a_quarter = |node| Some(if node % 4 == 0 { 30_000 } else { 60_000 });
        assert_eq!(paces(fleet, 6 * SECOND, a_quarter), [30_000]);
        let they_have_gone = |node| (node % 4 != 0).then_some(60_000);
        assert_eq!(paces(fleet, 12 * SECOND, they_have_gone), [60_000]);
        assert_eq!(paces(&mut fleet[..3], 18 * SECOND, one_slow), [FLOOR]);
    }
}
