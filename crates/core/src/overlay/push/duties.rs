//! What a node does with a batch: the duty that came with it, and the hop that takes it on.

use std::net::SocketAddr;

use super::message::{Batch, Duty, Message, Plane};
use super::routes::Route;
use super::timing::{HOME_SILENCE, LONG_WAY, SPARE_WAIT, WORTH_RESENDING};
use super::{Errand, Goal, Push, local, tree};
use crate::ids::{MILLI, Micros, SECOND};
use crate::overlay::directory::Directory;
use crate::txn::Piece;

impl Push {
    pub(super) fn carry_out(
        &mut self,
        now: Micros,
        from: SocketAddr,
        duty: Duty,
        batch: Batch,
        directory: &Directory,
    ) {
        let errand = Errand { goal: Goal::Abroad, batch: batch.clone(), since: now };
        match duty {
            Duty::Spread(plane) => {
                batch.iter().for_each(|piece| self.to_abroad[plane as usize].push(piece.clone()));
                match plane {
                    Plane::Main => self.enter(now, from, &batch),
                    Plane::Spare => self.stand_by(now, from, 0, &batch, directory),
                }
            }
            Duty::Share => {
                let (source, (abroad, links)) = (directory.region_of(from), self.abroad(directory));
                abroad.enter(now, Plane::Main, &errand, |r| Some(&r.region) != source, links);
                self.enter(now, from, &batch);
            }
            Duty::Enter => self.enter(now, from, &batch),
            Duty::StandBy(held) => {
                self.stand_by(now, from, Micros::from(held) * MILLI, &batch, directory)
            }
            Duty::Detour(regions) => {
                let (abroad, links) = self.abroad(directory);
                let asked = |route: &Route| regions.iter().any(|name| *name == *route.region);
                let cut = abroad.enter_directly(now, Plane::Main, &errand, asked, links);
                if !cut.is_empty() {
                    let cut = cut.iter().map(|name| name.to_string()).collect();
                    links.out.push((from, Message::NoWay(cut)));
                }
            }
            Duty::Down(mut nodes) => {
                self.load.add(now, batch.len());
                self.served_until = now + HOME_SILENCE;
                batch.iter().for_each(|piece| _ = self.served.insert(now, piece));
                self.arrivals.extend(batch.iter().map(|piece| (from, piece.clone())));
                nodes.retain(|addr| *addr != directory.me());
                self.run(now, errand.towards(Goal::Nodes(nodes)), directory);
            }
            Duty::Probe => {}
        }
    }

    fn enter(&mut self, now: Micros, from: SocketAddr, batch: &[Piece]) {
        self.served.enter(now);
        self.main_until = now + SECOND;
        let travelled = self.links.proven(from).unwrap_or(0) / 2;
        let wanted = now + LONG_WAY.saturating_sub(travelled);
        batch.iter().for_each(|piece| self.serve(now, wanted, from, piece));
    }

    /// Keeps spare copies for as long as the main ones may take, which are `held` up on purpose.
    fn stand_by(
        &mut self,
        now: Micros,
        from: SocketAddr,
        held: Micros,
        batch: &[Piece],
        directory: &Directory,
    ) {
        self.served.enter(now);
        let (home, links) = self.home(directory);
        let round_trip = match home.proven(links) {
            Some((_, round_trip)) => round_trip,
            None if directory.region().is_empty() => 150 * MILLI,
            None => 0,
        };
        let until = now + held + SPARE_WAIT + 2 * round_trip;
        batch.iter().for_each(|piece| self.served.keep_spare(until, from, piece));
    }

    /// Queues a piece for this region, unless the region has had it. It should go by `wanted`.
    pub(super) fn serve(&mut self, now: Micros, wanted: Micros, from: SocketAddr, piece: &Piece) {
        if self.served.insert(now, piece) {
            self.to_home.push(piece.clone());
            self.to_home.hurry(wanted);
            self.with_home.push((from, piece.clone()));
        }
    }

    pub(super) fn resend(&mut self, now: Micros, lost: Vec<Errand>, directory: &Directory) {
        for errand in lost.into_iter().filter(|errand| now < errand.since + WORTH_RESENDING) {
            self.run(now, errand, directory);
        }
    }

    /// Takes an errand one hop, by the best way there is now.
    pub(super) fn run(&mut self, now: Micros, errand: Errand, directory: &Directory) {
        let local = |addr| local(directory, addr);
        match errand.goal.clone() {
            Goal::Relay(plane) => {
                let (home, links) = self.home(directory);
                if let Some(doubted) = home.retry(now, plane, links) {
                    links.probe(now, local(doubted));
                }
                let (duty, batch, me) = (Duty::Spread(plane), errand.batch.clone(), directory.me());
                match home.relay(plane, links).0.filter(|relay| *relay != me) {
                    Some(relay) => links.send(now, local(relay), duty, batch, Some(errand)),
                    None => self.carry_out(now, me, duty, batch, directory),
                }
            }
            Goal::Abroad => {
                let (abroad, links) = self.abroad(directory);
                abroad.spread(now, Plane::Main, errand, links);
            }
            Goal::Region(region, plane) => {
                let (abroad, links) = self.abroad(directory);
                abroad.enter(now, plane, &errand, |route| route.region == region, links);
            }
            Goal::Nodes(nodes) => {
                let (doubted, trusted): (Vec<_>, Vec<_>) =
                    nodes.into_iter().partition(|addr| self.links.is_doubted(*addr));
                if let Some(addr) = self.retries.pick(now, &doubted) {
                    self.links.probe(now, local(addr));
                }
                for branch in tree::branches(&trusted, &doubted) {
                    let (head, duty) = (local(branch[0]), Duty::Down(branch[1..].to_vec()));
                    let fallback =
                        (!trusted.is_empty()).then(|| errand.towards(Goal::Nodes(branch)));
                    self.links.send(now, head, duty, errand.batch.clone(), fallback);
                }
            }
        }
    }
}
