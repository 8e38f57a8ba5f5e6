//! The way that a question takes to the members that it is for.
//!
//! Dialling a far peer takes two round trips, so the first question goes where links are always open:
//! to an exit of the asker's region, and from there to an entry of each other region. That hands it
//! to a *gatherer*, which asks the members. A repeated question goes straight to other gatherers.

use std::collections::BTreeMap;

use super::{Duty, Message, Subject, Wait};
use crate::engine::Engine;
use crate::ids::{Address, MemberId};
use crate::wire;

/// The most members that one gatherer asks.
pub(super) const GROUP: usize = 32;
/// So few members are asked without a gatherer.
const FEW: usize = 3;

impl Engine {
    /// Asks the members that a wait still misses.
    pub(super) fn send_round(&mut self, wait: &Wait) {
        let others = wait.missing.iter().copied().filter(|id| *id != self.member);
        if wait.rounds > 0 {
            for region in self.by_region(others).into_values() {
                region.chunks(GROUP).for_each(|group| self.ask_again(wait, group));
            }
            return;
        }
        let is_home = |id: &_| {
            self.durable
                .member(*id)
                .is_some_and(|it| it.member_info.region == self.member_info.region)
        };
        let (home, abroad): (Vec<_>, Vec<_>) = others.partition(is_home);
        match self.overlay.spare_exit().filter(|exit| *exit != self.member_info.address) {
            _ if abroad.is_empty() => {}
            Some(exit) => self.ask(exit, &wait.subject, Duty::Exit, abroad),
            None => self.pass_on(&wait.subject, Duty::Exit, &abroad),
        }
        self.pass_on(&wait.subject, Duty::Entry, &home);
    }

    /// `others` must not include this node.
    pub(super) fn pass_on(&mut self, subject: &Subject, duty: Duty, others: &[MemberId]) {
        match duty {
            Duty::Exit => {
                for (region, members) in self.by_region(others.iter().copied()) {
                    match self.overlay.spare_entry(&region) {
                        Some(entry) => self.ask(entry, subject, Duty::Entry, members),
                        None => self.pass_on(subject, Duty::Entry, &members),
                    }
                }
            }
            Duty::Entry if others.len() > FEW => {
                for group in others.chunks(GROUP) {
                    let alive = self.alive(group);
                    let choices = if alive.is_empty() { group } else { &alive };
                    self.ask_through(
                        choices[subject.ticket as usize % choices.len()],
                        subject,
                        group,
                    );
                }
            }
            Duty::Entry | Duty::Gatherer => {
                others.iter().take(GROUP).for_each(|other| self.ask_through(*other, subject, &[]));
            }
        }
    }

    fn ask_again(&mut self, wait: &Wait, group: &[MemberId]) {
        // Each way counts its own turns, or it would skip the choices that fall on the other's rounds.
        let turn = |rounds: usize| (self.member.0 as usize).wrapping_add(rounds);
        let detours = (wait.rounds + 1) / 3;
        // A member that has answered may reach those that this node cannot. Links fail by region.
        let answered = wait.held.iter().copied().filter(|id| *id != self.member);
        let regions = if wait.rounds % 3 == 2 { self.by_region(answered) } else { BTreeMap::new() };
        let gatherer = match regions.values().nth(turn(detours) % regions.len().max(1)) {
            Some(members) => members[turn(detours) / regions.len() % members.len()],
            None => {
                let alive = self.alive(group);
                let choices = if alive.is_empty() { group } else { &alive };
                let is_only_way = wait.held.iter().all(|id| *id == self.member);
                choices[turn(wait.rounds - if is_only_way { 0 } else { detours }) % choices.len()]
            }
        };
        self.ask_through(gatherer, &wait.subject, group);
    }

    pub(super) fn ask_through(
        &mut self,
        gatherer: MemberId,
        subject: &Subject,
        group: &[MemberId],
    ) {
        if let Some(member) = self.durable.member(gatherer) {
            let others = group.iter().copied().filter(|id| *id != gatherer).collect();
            self.ask(member.member_info.address, subject, Duty::Gatherer, others);
        }
    }

    fn ask(&mut self, to: Address, subject: &Subject, duty: Duty, others: Vec<MemberId>) {
        self.out.send(
            to,
            wire::Message::Reach(Message::Ask { subject: subject.clone(), duty, others }),
        );
    }

    fn alive(&self, group: &[MemberId]) -> Vec<MemberId> {
        let is_alive = |id: &MemberId| {
            self.durable.member(*id).is_some_and(|it| self.overlay.is_alive(it.member_info.address))
        };
        group.iter().copied().filter(is_alive).collect()
    }

    fn by_region(&self, ids: impl Iterator<Item = MemberId>) -> BTreeMap<String, Vec<MemberId>> {
        let mut regions = BTreeMap::<&str, Vec<_>>::new();
        for (id, member) in ids.filter_map(|id| Some((id, self.durable.member(id)?))) {
            regions.entry(&member.member_info.region).or_default().push(id);
        }
        regions.into_iter().map(|(region, members)| (region.to_owned(), members)).collect()
    }
}
