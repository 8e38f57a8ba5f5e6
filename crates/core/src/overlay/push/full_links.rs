//! Tells a region that a link into it is full. Only the exits at the other end can measure that. They
//! say so to the first entry, which fetches for its region from then on, and tells the rest.
//!
//! If many regions say so, the thin link is this region's own.

use std::collections::BTreeMap;

use super::Push;
use super::message::{Batch, Duty, Message, Offer};
use super::trust::Trust;
use crate::ids::{Address, MILLI, Micros, SECOND};
use crate::overlay::FullLink;
use crate::overlay::directory::Directory;
use crate::txn::Fragment;

/// The least time between two notices to the region: with news, and without.
const GAPS: [Micros; 2] = [50 * MILLI, SECOND];
/// How long a region's own link then counts as thin: at first, and at most.
const THIN: (Micros, Micros) = (60 * SECOND, 960 * SECOND);

#[derive(Default)]
pub struct FullLinks {
    /// What the engine has yet to take.
    pub heard: Vec<FullLink>,
    /// The regions that have said so since the last notice, and those that notices have lately named.
    untold: BTreeMap<String, bool>,
    told: BTreeMap<String, bool>,
    told_at: Micros,
    forget_at: Micros,
}

/// Whether so many full links show that the one which they share is.
fn note_full(own_link: &mut Trust, now: Micros, count: usize, directory: &Directory) {
    if 3 * count > directory.regions().len() && !own_link.is_lacking(now) {
        own_link.lose(now, THIN);
    }
}

impl Push {
    pub(super) fn on_full_links(
        &mut self,
        now: Micros,
        from: Address,
        regions: Vec<(String, bool)>,
        directory: &Directory,
    ) {
        let Some(sender) = directory.region_of(from) else { return };
        let FullLinks { heard, untold, told, told_at, forget_at } = &mut self.full_links;
        if sender == directory.region() {
            note_full(&mut self.links.own_link, now, regions.len(), directory);
            let known = regions.into_iter().filter(|it| directory.regions().contains_key(&*it.0));
            return heard.extend(known.map(|(region, is_overloaded)| FullLink {
                region,
                is_overloaded,
                from,
                is_mine: false,
            }));
        }
        if self.links.offer == Offer::Declining {
            return;
        }
        let is_overloaded = regions.iter().any(|it| it.1);
        heard.push(FullLink { region: sender.to_string(), is_overloaded, from, is_mine: true });
        untold.insert(sender.to_string(), is_overloaded);
        if now < *told_at + GAPS[usize::from(untold.keys().all(|it| told.contains_key(it)))] {
            return;
        }
        if now >= *forget_at {
            (*told, *forget_at) = (BTreeMap::new(), now + GAPS[1]);
        }
        *told_at = now;
        told.append(untold);
        note_full(&mut self.links.own_link, now, told.len(), directory);
        let (duty, batch, full) = (Duty::Probe, Batch::default(), Vec::from_iter(told.clone()));
        let notice = Message::Work { ask: None, number: 0, duty, batch, lane: None, full };
        let others =
            directory.regions()[directory.region()].iter().filter(|it| **it != directory.me());
        self.links.out.extend(others.map(|addr| (*addr, notice.clone())));
    }

    /// Sends round the region what this node has fetched for it.
    pub fn pass_on(&mut self, now: Micros, fragment: &Fragment) {
        if self.served.insert(now, fragment) {
            self.to_home.push(now, fragment.clone());
        }
    }
}
