//! An exit's work: it sends a copy to each other region. It takes a detour if the direct link is
//! cut, and relays through other regions if its own uplink is too slow.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::links::{Links, Target};
use super::message::{Batch, Duty, Plane, is_bulk, is_large, size};
use super::routes::{Route, Way};
use super::{Errand, Goal};
use crate::ids::{Address, MILLI, Micros};
use crate::overlay::directory::Directory;
use crate::txn::Fragment;

/// The speed that a node's uplink is assumed to have, in bytes a microsecond: 240 Mbit/s.
pub const UPLINK: u64 = 30;
/// Sharing work costs a further crossing, so it must gain at least this.
const WORTH_SHARING: Micros = 20 * MILLI;
/// A helper may have to dial first, which takes longer than one transaction of fine fragments does
/// here. So those are shared only with this much queued.
const WORTH_SHARING_FINE: Micros = 300 * MILLI;
/// With this much queued, spare copies would come too late to help, and only delay the rest.
const TOO_BUSY_FOR_SPARES: Micros = 400 * MILLI;

pub struct Abroad {
    /// The other regions, by name.
    routes: Vec<Route>,
    busy_until: Micros,
}

fn far(addr: Address) -> Target {
    Target { addr, near: false }
}

impl Abroad {
    pub fn new(directory: &Directory) -> Self {
        let others = directory.regions().keys().filter(|name| *name != directory.region());
        let routes = others.map(|name| Route::new(directory, name));
        Self { routes: routes.collect(), busy_until: 0 }
    }

    pub fn rank(&mut self, wall: Micros) {
        self.routes.iter_mut().for_each(|route| route.rank(wall));
    }

    pub fn route_to(&self, region: &str) -> Option<&Route> {
        self.routes.iter().find(|route| *route.region == *region)
    }

    /// The entries that a plane's exit sends to, or is about to.
    pub fn entries(&self, wall: Micros, plane: Plane, links: &Links<Errand>) -> Vec<Address> {
        let next: Vec<_> = self.routes.iter().filter_map(|route| route.successor(wall)).collect();
        self.routes.iter().chain(&next).filter_map(|route| route.entry(plane, links)).collect()
    }

    /// Brings a batch from this region to all the others.
    pub fn spread(&mut self, now: Micros, errand: Errand, links: &mut Links<Errand>) {
        let (plane, large) = (errand.plane, is_large(&errand.batch));
        if errand.is_spare() {
            if self.busy_until > now + TOO_BUSY_FOR_SPARES {
                return;
            }
        } else if let Some(helper) = self.share(now, plane, &errand.batch, links) {
            let (duty, batch) = (Duty::Share(plane), errand.batch.clone());
            return links.send(now, far(helper), duty, batch, Some(errand));
        }
        self.enter(now, &errand, |route| large || route.has_plane(plane), links);
    }

    /// Sends a batch into the regions that `wanted` picks.
    pub fn enter(
        &mut self,
        now: Micros,
        errand: &Errand,
        wanted: impl Fn(&Route) -> bool,
        links: &mut Links<Errand>,
    ) {
        let cut = self.enter_directly(now, errand, wanted, links);
        if !cut.is_empty() {
            self.detour(now, &cut, errand, links);
        }
    }

    /// Like [`Self::enter`] without detours. Returns the regions that it probably did not reach.
    pub fn enter_directly(
        &mut self,
        now: Micros,
        errand: &Errand,
        wanted: impl Fn(&Route) -> bool,
        links: &mut Links<Errand>,
    ) -> Vec<Arc<str>> {
        let (plane, mut cut, mut bytes) = (errand.plane, Vec::new(), 0);
        let one_copy = size(&errand.batch) as u64;
        for route in self.routes.iter_mut().filter(|route| wanted(route)) {
            if let Some(peer) = route.retry(now, plane, links) {
                links.probe(now, far(peer));
            }
            let (duty, batch) = (Duty::Enter(plane), errand.batch.clone());
            match route.way(plane, links) {
                Way::Open(entry) => {
                    let fallback = errand.fallback(|| Goal::Region(route.region.clone()));
                    links.send(now, far(entry), duty, batch, fallback);
                    bytes += one_copy;
                }
                Way::Unlikely(entry) => {
                    links.send(now, far(entry), duty, batch, None);
                    cut.push(route.region.clone());
                }
            }
        }
        self.busy_until = self.busy_until.max(now) + bytes / UPLINK;
        cut
    }

    pub fn on_no_way(&mut self, now: Micros, helper: &Arc<str>, regions: &[String]) {
        for route in self.routes.iter_mut().filter(|r| regions.iter().any(|n| *n == *r.region)) {
            route.refused_by(now, helper.clone());
        }
    }

    /// Asks the nearest region that has not refused to bring a batch to each of `cut`.
    fn detour(&self, now: Micros, cut: &[Arc<str>], errand: &Errand, links: &mut Links<Errand>) {
        let Errand { plane, batch, .. } = errand;
        let answering = |route: &'_ Route| route.proven(*plane, links).map(|(to, trip)| (trip, to));
        let mut helpers: Vec<_> =
            self.routes.iter().filter_map(|route| Some((answering(route)?, route))).collect();
        helpers.sort_by_key(|helper| helper.0);
        let mut requests = BTreeMap::<_, Vec<String>>::new();
        for route in self.routes.iter().filter(|route| cut.contains(&route.region)) {
            if let Some(((_, entry), _)) = helpers.iter().find(|h| route.may_ask(now, &h.1.region))
            {
                requests.entry(*entry).or_default().push(route.region.to_string());
            }
        }
        // A large transaction is not worth many guesses: repair will fetch it.
        let limit = if is_bulk(batch) { 2 } else { requests.len() };
        for (entry, regions) in requests.into_iter().take(limit) {
            links.send(now, far(entry), Duty::Detour(*plane, regions), batch.clone(), None);
        }
    }

    /// Finds the entry abroad that would finish sending a batch to every region well before this
    /// node would, if there is one, and books the work.
    fn share(
        &mut self,
        now: Micros,
        plane: Plane,
        batch: &Batch,
        links: &Links<Errand>,
    ) -> Option<Address> {
        let start = self.busy_until.max(now);
        let is_fine = batch.first().is_some_and(Fragment::is_fine);
        if start < now + if is_fine { WORTH_SHARING_FINE } else { WORTH_SHARING } {
            return None;
        }
        let one_copy = size(batch) as u64 / UPLINK;
        let all_copies = one_copy * self.routes.len() as u64;
        // The hand-over is a single copy, in the live lane's company, so it hardly waits.
        let offers = self.routes.iter_mut().filter_map(|route| {
            let (entry, round_trip) = route.proven(plane, links)?;
            Some((route.busy_until.max(now + round_trip), entry, route))
        });
        let (begins, entry, route) = offers.min_by_key(|offer| offer.0)?;
        (begins + one_copy + WORTH_SHARING < start).then(|| {
            route.busy_until = begins + all_copies;
            self.busy_until += one_copy;
            entry
        })
    }
}
