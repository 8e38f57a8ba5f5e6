//! An exit's work: it sends a copy to each other region. It takes a detour if the direct link is
//! cut, and relays through other regions if its own uplink is too slow.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::links::{Links, Target};
use super::message::{Duty, Offer, Plane, is_bulk, is_large, size};
use super::room::RegionKey;
use super::routes::{Route, Way};
use super::uplink::Uplink;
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
/// A lighter origin adds little to the queue, and its writes are copied here.
const WORTH_SHARING_WEIGHT: u64 = 32 << 10;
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
        let found = self.routes.binary_search_by(|route| (*route.region).cmp(region));
        found.ok().map(|at| &self.routes[at])
    }

    /// The entries that a plane's exit sends to, or is about to.
    pub fn entries(&self, wall: Micros, plane: Plane, links: &Links<Errand>) -> Vec<Address> {
        let next: Vec<_> = self.routes.iter().filter_map(|route| route.successor(wall)).collect();
        self.routes.iter().chain(&next).filter_map(|route| route.entry(plane, links)).collect()
    }

    /// Brings a batch from this region to all the others, and back to its own if `home` names that.
    pub fn spread(
        &mut self,
        now: Micros,
        errand: Errand,
        home: Option<&Arc<str>>,
        links: &mut Links<Errand>,
    ) {
        let (plane, large) = (errand.plane, is_large(&errand.batch));
        let is_too_much = errand.is_heavy || self.busy_until > now + TOO_BUSY_FOR_SPARES;
        if errand.is_spare() && is_too_much {
            return;
        }
        if home.is_none()
            && let Some((region, helper)) = self.share(now, &errand, links)
        {
            let cargo = errand.cargo();
            return links.send_abroad(
                now,
                (region, helper, Duty::Share(plane)),
                cargo,
                Some(errand),
            );
        }
        let wanted = |route: &Route| large || route.has_plane(plane);
        let mut cut = self.enter_directly(now, &errand, wanted, links);
        cut.extend(home.cloned());
        self.detour(now, &cut, &errand, links);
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
        self.detour(now, &cut, errand, links);
    }

    /// Like [`Self::enter`] without detours. Returns the regions that it may well not have reached.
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
            let way = route.way(now, plane, links);
            let (Way::Open(entry) | Way::Shaky(entry) | Way::Unlikely(entry)) = way;
            let (is_likely, is_enough) = match way {
                Way::Open(_) => (true, true),
                Way::Shaky(_) => (true, errand.is_spare() || errand.is_heavy),
                Way::Unlikely(_) => (false, false),
            };
            let fallback = errand.fallback(|| Goal::Region(route.region.clone()));
            let fallback = fallback.filter(|_| is_likely);
            links.send_abroad(
                now,
                (route.key, entry, Duty::Enter(plane)),
                errand.cargo(),
                fallback,
            );
            bytes += if is_likely { one_copy } else { 0 };
            cut.extend((!is_enough).then(|| route.region.clone()));
        }
        self.busy_until = self.busy_until.max(now) + bytes / UPLINK;
        cut
    }

    pub fn on_no_way(&mut self, now: Micros, helper: &Arc<str>, regions: &[String]) {
        for route in self.routes.iter_mut().filter(|r| regions.iter().any(|n| *n == *r.region)) {
            route.refused_by(now, helper.clone());
        }
    }

    /// Asks the nearest region that has not refused to bring a batch to each of `cut`. Regions with thin
    /// links come last.
    pub fn detour(
        &self,
        now: Micros,
        cut: &[Arc<str>],
        errand: &Errand,
        links: &mut Links<Errand>,
    ) {
        if cut.is_empty() {
            return;
        }
        let answering = |route: &'_ Route| {
            let (to, trip) = route.proven(errand.plane, links)?;
            let room = links.room(route.key, errand.plane);
            let overflows = room.is_some_and(|it| it.overflows(now));
            let is_fit = !cut.contains(&route.region) && !links.is_shaky(now, to) && !overflows;
            is_fit.then(|| (links.is_thin(now, to), trip, to))
        };
        let mut helpers: Vec<_> =
            self.routes.iter().filter_map(|route| Some((answering(route)?, route))).collect();
        helpers.sort_by_key(|helper| helper.0);
        let mut requests = BTreeMap::<_, Vec<String>>::new();
        for region in cut {
            let route = self.route_to(region);
            let room = route.and_then(|it| links.room(it.key, errand.plane));
            // On a link that comes and goes, the transport's repeats and pauses look like a queue.
            let flaps =
                |it: &Route| it.entries(errand.plane).iter().any(|to| links.flaps(now, *to));
            if room.is_some_and(|it| it.is_congested(now)) && !route.is_some_and(flaps) {
                continue;
            }
            let may_ask = |helper: &Route| route.is_none_or(|it| it.may_ask(now, &helper.region));
            if let Some(((.., entry), helper)) = helpers.iter().find(|it| may_ask(it.1)) {
                requests.entry((*entry, helper.key)).or_default().push(region.to_string());
            }
        }
        // A large transaction is not worth many guesses: repair will fetch it.
        let limit = if is_bulk(&errand.batch) { 2 } else { requests.len() };
        for ((entry, key), regions) in requests.into_iter().take(limit) {
            let duty = Duty::Detour(errand.plane, regions);
            links.send_abroad(now, (key, entry, duty), errand.cargo(), None);
        }
    }

    pub fn uplink<'a>(
        &self,
        now: Micros,
        plane: Plane,
        links: &'a mut Links<Errand>,
    ) -> &'a Uplink {
        links.uplink(now, plane, self.routes.iter().map(|route| route.key))
    }

    /// Finds the entry abroad that would finish sending a batch to every region well before this
    /// node would, if there is one, and books the work.
    fn share(
        &mut self,
        now: Micros,
        errand: &Errand,
        links: &mut Links<Errand>,
    ) -> Option<(RegionKey, Address)> {
        let (plane, batch) = (errand.plane, &errand.batch);
        let uplink = self.uplink(now, plane, links);
        let is_uplink_thin =
            uplink.hands_over(now) || uplink.is_thin && (errand.is_heavy || is_large(batch));
        let links = &*links;
        let start = if is_uplink_thin { Micros::MAX } else { self.busy_until.max(now) };
        // The helper's own link may prove to be thin.
        let is_light = |it| links.weights.of(now, plane, it) < WORTH_SHARING_WEIGHT;
        if !is_uplink_thin && (errand.is_spare() || batch.iter().any(is_light)) {
            return None;
        }
        let is_fine = batch.first().is_some_and(Fragment::is_fine);
        if start < now + if is_fine { WORTH_SHARING_FINE } else { WORTH_SHARING } {
            return None;
        }
        let one_copy = size(batch) as u64 / UPLINK;
        let all_copies = one_copy * self.routes.len() as u64;
        // The hand-over is a single copy, in the live lane's company, so it hardly waits.
        let offers = self.routes.iter_mut().filter_map(|route| {
            let (entry, round_trip) = route.proven(plane, links)?;
            let is_thin = links.room(route.key, plane).is_some_and(|it| it.is_thin(now));
            let is_unfit = links.offer_of(entry) != Offer::Willing || links.is_shaky(now, entry);
            let begins = route.busy_until.max(now + round_trip);
            (is_uplink_thin || !is_thin).then_some((
                (is_uplink_thin && is_unfit, begins),
                entry,
                route,
            ))
        });
        let ((_, begins), entry, route) = offers.min_by_key(|offer| offer.0)?;
        (begins + one_copy + WORTH_SHARING < start).then(|| {
            route.busy_until = begins + all_copies;
            self.busy_until += one_copy;
            (route.key, entry)
        })
    }
}
