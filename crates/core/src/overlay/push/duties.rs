//! What a node does with a batch: the duty that came with it, and the hop that takes it on.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::message::{
    Batch, DATAGRAM_BATCH_BYTES, Duty, Message, PLANES, Plane, is_large, planes_of, size,
};
use super::queues::key;
use super::routes::{Route, Way, first_of};
use super::timing::{READINESS, WORTH_RESENDING};
use super::{Errand, Goal, Push, local};
use crate::ids::{Address, Micros, SECOND};
use crate::overlay::directory::Directory;
use crate::txn::Fragment;

/// About what a packet's headers add to a batch.
const PACKET_BYTES: usize = 60;
/// More than this for one region is left to repair. The first copies may only be held up.
const MOST_RESENT_ABROAD: usize = 128 << 10;

fn worth_resending(now: Micros, errands: Vec<Errand>) -> impl Iterator<Item = Errand> {
    let mut abroad = BTreeMap::<_, usize>::new();
    let recent = errands.into_iter().filter(move |errand| now < errand.since + WORTH_RESENDING);
    recent.filter(move |errand| {
        let Goal::Region(region) = &errand.goal else { return true };
        let bytes = abroad.entry(region.clone()).or_default();
        std::mem::replace(bytes, *bytes + size(&errand.batch)) < MOST_RESENT_ABROAD
    })
}

impl Push {
    /// Starts a batch of this node's own on its way.
    pub(super) fn originate(&mut self, now: Micros, batch: Batch, directory: &Directory) {
        let (me, others) = (directory.me(), directory.regions().len() - 1);
        let large = is_large(&batch);
        let planes = planes_of(&batch);
        let errand = |plane, goal| Errand::new(now, goal, plane, batch.clone());
        if self.home(directory).0.is_small() {
            batch.iter().for_each(|fragment| self.serve(now, Plane::Third, me, fragment));
        } else {
            planes.iter().for_each(|plane| self.run(now, errand(*plane, Goal::Home), directory));
        }
        if others == 0 {
            return;
        }
        if large {
            return planes
                .iter()
                .for_each(|plane| self.run(now, errand(*plane, Goal::Exit), directory));
        }
        self.exits.on_batch(now);
        let bytes = ((size(&batch) + PACKET_BYTES) * others) as u64;
        let mut taken = Vec::new();
        for &plane in planes {
            let home = self.home.as_ref().expect("it was ranked above");
            taken.push(self.exits.choose(now, (plane, bytes), (me, &taken), home, &self.links));
            for helper in std::mem::take(&mut self.exits.notices) {
                self.assign(now, helper, Duty::Spread(plane), Batch::default(), None, directory);
            }
        }
        // This node's own copying comes last, so that it does not hold up the other planes.
        let mut work: Vec<_> = taken.into_iter().zip(PLANES).collect();
        work.sort_by_key(|(exit, _)| *exit == me);
        for (exit, plane) in work {
            let fallback = errand(plane, Goal::Exit).fallback(|| Goal::Exit);
            self.assign(now, exit, Duty::Spread(plane), batch.clone(), fallback, directory);
        }
    }

    /// Gives a duty to a node of this region, which may be this one.
    fn assign(
        &mut self,
        now: Micros,
        to: Address,
        duty: Duty,
        batch: Batch,
        fallback: Option<Errand>,
        directory: &Directory,
    ) {
        if to == directory.me() {
            self.carry_out(now, to, duty, batch, directory);
        } else {
            self.links.send(now, local(directory, to), duty, batch, fallback);
        }
    }

    pub(super) fn carry_out(
        &mut self,
        now: Micros,
        from: Address,
        duty: Duty,
        batch: Batch,
        directory: &Directory,
    ) {
        let errand = |plane| Errand::new(now, Goal::Abroad, plane, batch.clone());
        match duty {
            Duty::Spread(plane) => {
                let until = &mut self.exit_until[plane as usize];
                if std::mem::replace(until, now + READINESS) <= now {
                    self.review_at = now;
                }
                if batch.first().is_some_and(Fragment::is_fine) {
                    return self.pacer.push(now, plane, batch);
                }
                batch.iter().for_each(|it| self.to_abroad[plane as usize].push(now, it.clone()));
            }
            Duty::Share(plane) => {
                let (source, (abroad, links)) = (directory.region_of(from), self.abroad(directory));
                // Each of many helpers sees too little of an origin to weigh it.
                let is_heavy = is_large(&batch) || size(&batch) > DATAGRAM_BATCH_BYTES;
                let errand = Errand { is_heavy, ..errand(plane) };
                if !(is_heavy && errand.is_spare()) {
                    abroad.enter(now, &errand, |route| Some(&route.region) != source, links);
                }
                // If its own link proves to be thin, its answers will say so.
                abroad.uplink(now, plane, links);
                self.enter(now, plane, from, &batch);
            }
            Duty::Enter(plane) => self.enter(now, plane, from, &batch),
            Duty::Detour(plane, regions) => {
                let errands = self.weigh(now, plane, batch.clone());
                let (abroad, links) = self.abroad(directory);
                let asked = |route: &Route| regions.iter().any(|name| *name == *route.region);
                for errand in errands.filter(|it| !(it.is_heavy && it.is_spare())) {
                    abroad.enter_directly(now, &Errand { is_detour: true, ..errand }, asked, links);
                }
                let is_cut = |name: &String| {
                    let way = abroad.route_to(name).map(|route| route.way(now, plane, links));
                    matches!(way, Some(Way::Unlikely(_)))
                };
                let cut = Vec::from_iter(regions.into_iter().filter(is_cut));
                links.out.extend((!cut.is_empty()).then_some((from, Message::NoWay(cut))));
            }
            Duty::Down { beat, mut rest } => {
                if batch.is_empty() {
                    return;
                }
                self.spares.iter_mut().for_each(|spares| spares.on_beat(now, beat));
                self.note_served(now, &batch);
                self.arrivals.extend(batch.iter().map(|fragment| (from, fragment.clone())));
                rest.retain(|addr| *addr != directory.me());
                self.send_down(now, (beat, &rest), &errand(Plane::First), directory);
            }
            Duty::Probe => {}
        }
    }

    /// Makes an errand of a batch's light origins, and one of its heavy ones.
    fn weigh(
        &mut self,
        now: Micros,
        plane: Plane,
        batch: Batch,
    ) -> impl Iterator<Item = Errand> + use<> {
        let parts = self.links.weights.weigh(now, plane, batch).into_iter().zip([false, true]);
        parts.filter_map(move |(batch, is_heavy)| {
            Some(Errand { is_heavy, ..Errand::new(now, Goal::Abroad, plane, batch?) })
        })
    }

    /// Does an exit's work.
    pub(super) fn spread(
        &mut self,
        now: Micros,
        plane: Plane,
        batch: Batch,
        directory: &Directory,
    ) {
        self.weigh(now, plane, batch).for_each(|errand| self.run(now, errand, directory));
    }

    fn enter(&mut self, now: Micros, plane: Plane, from: Address, batch: &[Fragment]) {
        self.entered_at[plane as usize] = Some(now);
        for fragment in batch {
            if plane == Plane::First || fragment.count() > 1 {
                self.serve(now, plane, from, fragment);
            } else if !self.served.contains(fragment) {
                self.spares[plane as usize].keep(now, (from, fragment.clone()));
            }
        }
    }

    /// Whether something has come in by a plane within the last second.
    pub(super) fn is_entry(&self, now: Micros, plane: Plane) -> bool {
        self.entered_at[plane as usize].is_some_and(|at| now < at + SECOND)
    }

    /// Queues a fragment for this region, unless the region has had it.
    pub(super) fn serve(&mut self, now: Micros, plane: Plane, from: Address, fragment: &Fragment) {
        if self.served.insert(now, fragment) {
            self.serving = if self.with_home.is_empty() { plane } else { self.serving.min(plane) };
            self.to_home.push(now, fragment.clone());
            self.with_home.push((from, fragment.clone()));
        }
    }

    /// Another entry has sent these round the region, so any that wait for this one's tick need not go.
    fn note_served(&mut self, now: Micros, batch: &[Fragment]) {
        let known = batch.iter().filter(|fragment| !self.served.insert(now, fragment));
        let known = HashSet::from_iter(known.map(key));
        if !known.is_empty() {
            self.to_home.retain(|fragment| !known.contains(&key(fragment)));
            self.with_home.retain(|(_, fragment)| !known.contains(&key(fragment)));
        }
    }

    pub(super) fn resend(&mut self, now: Micros, lost: Vec<Errand>, directory: &Directory) {
        worth_resending(now, lost).for_each(|errand| self.run(now, errand, directory));
    }

    /// Sends what may have been lost on its way to a region through another. Waiting to be sure would
    /// take several round trips.
    pub(super) fn hedge(&mut self, now: Micros, overdue: Vec<Errand>, directory: &Directory) {
        // A full link of this region's own makes every answer overdue, and each detour would leave by it.
        if self.has_thin_link(now) && self.links.has_many_regions() {
            return;
        }
        for errand in worth_resending(now, overdue).filter(|errand| !errand.is_heavy) {
            if let Goal::Region(region) = &errand.goal {
                let (abroad, links) = self.abroad(directory);
                abroad.detour(now, std::slice::from_ref(region), &errand, links);
            }
        }
    }

    /// Whether this node has others in its region, and can reach none of them.
    fn is_cut_off_at_home(&self, directory: &Directory) -> bool {
        let locals = &directory.regions()[directory.region()];
        locals.len() > 1
            && locals.iter().all(|it| *it == directory.me() || self.links.is_doubted(*it))
    }

    /// Takes an errand one hop, by the best way there is now.
    pub(super) fn run(&mut self, now: Micros, errand: Errand, directory: &Directory) {
        let plane = errand.plane;
        match &errand.goal {
            Goal::Home | Goal::Exit => {
                let (home, links) = self.home(directory);
                let (rank, duty) = match errand.goal {
                    Goal::Home => (home.entries(plane), Duty::Enter(plane)),
                    _ => (home.exits(plane), Duty::Spread(plane)),
                };
                let to = first_of(rank, links).unwrap_or(directory.me());
                let fallback = errand.fallback(|| errand.goal.clone());
                self.assign(now, to, duty, errand.batch, fallback, directory);
            }
            Goal::Abroad => {
                let home = self.is_cut_off_at_home(directory).then(|| directory.region());
                let (abroad, links) = self.abroad(directory);
                abroad.spread(now, errand, home, links);
            }
            Goal::Region(region) => {
                let (abroad, links) = self.abroad(directory);
                abroad.enter(now, &errand, |route| route.region == *region, links);
            }
            Goal::Nodes(beat, nodes) => self.send_down(now, (*beat, nodes), &errand, directory),
        }
    }
}
