//! A relay's work between regions: a copy for each, by a detour where the direct way is cut, and
//! with other regions' uplinks where its own would be too slow.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use super::links::{Links, Target};
use super::message::{Batch, Duty, Plane, is_bulk, size};
use super::routes::{Route, Way};
use super::{Errand, Goal, spacing};
use crate::ids::{MILLI, Micros};
use crate::overlay::directory::Directory;

/// The speed that a node's uplink is assumed to have, in bytes a microsecond: 240 Mbit/s.
const UPLINK: u64 = 30;
/// Sharing work puts batches out of order, so it must gain at least this.
const WORTH_SHARING: Micros = 20 * MILLI;
/// With this much queued, spare copies would only delay the rest.
const TOO_BUSY_FOR_SPARES: Micros = 200 * MILLI;

pub struct Abroad {
    /// The other regions, by name.
    routes: Vec<Route>,
    /// This node is the only one in its region.
    alone: bool,
    busy_until: Micros,
    /// The region's main copies are probably being spaced, so spare ones must wait longer.
    pub main_is_spaced: bool,
}

fn far(addr: SocketAddr) -> Target {
    Target { addr, near: false }
}

impl Abroad {
    pub fn new(directory: &Directory) -> Self {
        let others = directory.regions().iter().filter(|(name, _)| *name != directory.region());
        let routes = others
            .map(|(name, members)| Route::new(directory.region(), name.clone(), members))
            .collect();
        Self {
            routes,
            alone: directory.regions()[directory.region()].len() == 1,
            busy_until: 0,
            main_is_spaced: false,
        }
    }

    pub fn rank(&mut self, wall: Micros) {
        self.routes.iter_mut().for_each(|route| route.rank(wall));
    }

    /// Opens the connections that a plane's relay needs. Each region's understudy is among them,
    /// whose answer opens the way back, so either end can fail over without dialling.
    pub fn keep_warm(&self, now: Micros, plane: Plane, links: &mut Links<Errand>) {
        for route in &self.routes {
            for peer in route.front(plane, links) {
                links.keep_warm(now, far(peer));
            }
        }
    }

    /// Each region, and the time between a busy relay's batches to it.
    pub fn gaps(&self, links: &Links<Errand>) -> Vec<(Arc<str>, Micros)> {
        let gap = |route: &Route| spacing::gap(route.proven(links).map(|(_, trip)| trip));
        self.routes.iter().map(|route| (route.region.clone(), gap(route))).collect()
    }

    /// Brings a batch from this region to all the others.
    pub fn spread(&mut self, now: Micros, plane: Plane, errand: Errand, links: &mut Links<Errand>) {
        let busy = self.busy_until.saturating_sub(now);
        if plane == Plane::Spare && busy > TOO_BUSY_FOR_SPARES {
            return;
        }
        let one_copy = size(&errand.batch) as u64 / UPLINK;
        if plane == Plane::Main
            && let Some(helper) = self.share(now, one_copy, links)
        {
            return links.send(now, far(helper), Duty::Share, errand.batch.clone(), Some(errand));
        }
        // Between two lone nodes both planes would be one connection.
        let alone = self.alone;
        let wanted = |route: &Route| plane == Plane::Main || !alone || route.size() > 1;
        self.enter(now, plane, &errand, wanted, links);
    }

    /// Sends a batch into the regions that `wanted` picks.
    pub fn enter(
        &mut self,
        now: Micros,
        plane: Plane,
        errand: &Errand,
        wanted: impl Fn(&Route) -> bool,
        links: &mut Links<Errand>,
    ) {
        let cut = self.enter_directly(now, plane, errand, wanted, links);
        if plane == Plane::Main {
            self.detour(now, &cut, &errand.batch, links);
        }
    }

    /// Like [`Self::enter`] without detours. Returns the regions that it probably did not reach.
    pub fn enter_directly(
        &mut self,
        now: Micros,
        plane: Plane,
        errand: &Errand,
        wanted: impl Fn(&Route) -> bool,
        links: &mut Links<Errand>,
    ) -> Vec<Arc<str>> {
        let (mut cut, mut bytes) = (Vec::new(), 0);
        let one_copy = size(&errand.batch) as u64;
        for route in self.routes.iter_mut().filter(|route| wanted(route)) {
            for peer in
                route.retry(now, plane, links).into_iter().chain(route.take_successor(plane))
            {
                links.probe(now, far(peer));
            }
            let (way, batch) = (route.way(plane, links), errand.batch.clone());
            let duty = match (plane, way) {
                (Plane::Main, _) => Duty::Enter,
                (Plane::Spare, Way::Open(entry)) if self.main_is_spaced => {
                    Duty::StandBy((spacing::gap(links.proven(entry)) / MILLI) as u8)
                }
                (Plane::Spare, _) => Duty::StandBy(0),
            };
            match way {
                Way::Open(relay) => {
                    let fallback = errand.towards(Goal::Region(route.region.clone(), plane));
                    links.send(now, far(relay), duty, batch, Some(fallback));
                    bytes += one_copy;
                }
                Way::Unlikely(relay) => {
                    links.send(now, far(relay), duty, batch, None);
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
    fn detour(&self, now: Micros, cut: &[Arc<str>], batch: &Batch, links: &mut Links<Errand>) {
        if cut.is_empty() {
            return;
        }
        let answering = |route: &'_ Route| route.proven(links).map(|(relay, trip)| (trip, relay));
        let mut helpers: Vec<_> =
            self.routes.iter().filter_map(|route| Some((answering(route)?, route))).collect();
        helpers.sort_by_key(|helper| helper.0);
        let mut requests = BTreeMap::<_, Vec<String>>::new();
        for route in self.routes.iter().filter(|route| cut.contains(&route.region)) {
            if let Some(((_, relay), _)) = helpers.iter().find(|h| route.may_ask(now, &h.1.region))
            {
                requests.entry(*relay).or_default().push(route.region.to_string());
            }
        }
        // A large transaction is not worth many guesses: repair will fetch it.
        let limit = if is_bulk(batch) { 2 } else { requests.len() };
        for (relay, regions) in requests.into_iter().take(limit) {
            links.send(now, far(relay), Duty::Detour(regions), batch.clone(), None);
        }
    }

    /// Finds the relay abroad that would finish sending a batch to every region well before this
    /// node would, if there is one, and books the work.
    fn share(
        &mut self,
        now: Micros,
        one_copy: Micros,
        links: &Links<Errand>,
    ) -> Option<SocketAddr> {
        let start = self.busy_until.max(now);
        if start < now + WORTH_SHARING {
            return None;
        }
        let all_copies = one_copy * self.routes.len() as u64;
        // The hand-over is a single copy, in the live lane's company, so it hardly waits.
        let offers = self.routes.iter_mut().filter_map(|route| {
            let (relay, round_trip) = route.proven(links)?;
            Some((route.busy_until.max(now + round_trip), relay, route))
        });
        let (begins, relay, route) = offers.min_by_key(|offer| offer.0)?;
        (begins + one_copy + WORTH_SHARING < start).then(|| {
            route.busy_until = begins + all_copies;
            self.busy_until += one_copy;
            relay
        })
    }
}
