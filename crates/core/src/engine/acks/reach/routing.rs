//! Routes a question to the members that must answer it.
//!
//! Dialling a far peer takes two round trips, so the first try uses links that are always open: to
//! an exit of the asker's region, and from there to an entry of each other region. The entry hands
//! it to a *gatherer*, which asks the members. A retry goes straight to other gatherers.

use std::collections::BTreeMap;

use super::{Duty, Message, Subject, Wait};
use crate::engine::node::Node;
use crate::ids::{Address, MemberId};
use crate::overlay::Conduct;
use crate::wire;

/// The most members that one gatherer asks.
pub const GROUP: usize = 32;
/// So few members are asked without a gatherer.
const FEW: usize = 3;

/// Asks the members that a wait still misses.
pub(super) fn send_round(node: &mut Node, wait: &Wait) {
    let others = wait.missing.iter().copied().filter(|id| *id != node.member);
    if wait.rounds > 0 {
        for region in by_region(node, others).into_values() {
            region.chunks(GROUP).for_each(|group| ask_again(node, wait, group));
        }
        return;
    }
    let is_home = |id: &_| {
        node.durable.member(*id).is_some_and(|it| it.member_info.region == node.member_info.region)
    };
    let (home, abroad): (Vec<_>, Vec<_>) = others.partition(is_home);
    match node.overlay.spare_exit().filter(|exit| *exit != node.member_info.address) {
        _ if abroad.is_empty() => {}
        Some(exit) => ask(node, exit, &wait.subject, Duty::Exit, abroad),
        None => pass_on(node, &wait.subject, Duty::Exit, &abroad),
    }
    pass_on(node, &wait.subject, Duty::Entry, &home);
}

/// `others` must not include this node.
pub fn pass_on(node: &mut Node, subject: &Subject, duty: Duty, others: &[MemberId]) {
    match duty {
        Duty::Exit => {
            for (region, members) in by_region(node, others.iter().copied()) {
                match node.overlay.spare_entry(&region) {
                    Some(entry) => ask(node, entry, subject, Duty::Entry, members),
                    None => pass_on(node, subject, Duty::Entry, &members),
                }
            }
        }
        Duty::Entry if others.len() > FEW => {
            for group in others.chunks(GROUP) {
                let alive = alive(node, group);
                let choices = if alive.is_empty() { group } else { &alive };
                ask_through(node, choices[subject.ticket as usize % choices.len()], subject, group);
            }
        }
        Duty::Entry | Duty::Gatherer => {
            others.iter().take(GROUP).for_each(|other| ask_through(node, *other, subject, &[]));
        }
    }
}

fn ask_again(node: &mut Node, wait: &Wait, group: &[MemberId]) {
    // Each way counts its own turns, or it would skip the choices that fall on the other's rounds.
    let turn = |rounds: usize| (node.member.0 as usize).wrapping_add(rounds);
    let detours = (wait.rounds + 1) / 3;
    // A member that has answered may reach those that this node cannot. Links fail by region.
    let answered = wait.held.iter().copied().filter(|id| *id != node.member);
    let regions = if wait.rounds % 3 == 2 { by_region(node, answered) } else { BTreeMap::new() };
    let gatherer = match regions.values().nth(turn(detours) % regions.len().max(1)) {
        Some(members) => members[turn(detours) / regions.len() % members.len()],
        None => {
            let alive = alive(node, group);
            let choices = if alive.is_empty() { group } else { &alive };
            let is_only_way = wait.held.iter().all(|id| *id == node.member);
            choices[turn(wait.rounds - if is_only_way { 0 } else { detours }) % choices.len()]
        }
    };
    ask_through(node, gatherer, &wait.subject, group);
}

pub fn ask_through(node: &mut Node, gatherer: MemberId, subject: &Subject, group: &[MemberId]) {
    if let Some(member) = node.durable.member(gatherer) {
        let others = group.iter().copied().filter(|id| *id != gatherer).collect();
        ask(node, member.member_info.address, subject, Duty::Gatherer, others);
    }
}

fn ask(node: &mut Node, to: Address, subject: &Subject, duty: Duty, others: Vec<MemberId>) {
    node.out
        .send(to, wire::Message::Reach(Message::Ask { subject: subject.clone(), duty, others }));
}

fn alive(node: &Node, group: &[MemberId]) -> Vec<MemberId> {
    let serves = |id: &MemberId| {
        let address = node.durable.member(*id).map(|it| it.member_info.address);
        address.is_some_and(|it| node.overlay.conduct(it) == Conduct::Serving)
    };
    group.iter().copied().filter(serves).collect()
}

pub fn by_region(
    node: &Node,
    ids: impl Iterator<Item = MemberId>,
) -> BTreeMap<String, Vec<MemberId>> {
    let mut regions = BTreeMap::<&str, Vec<_>>::new();
    for (id, member) in ids.filter_map(|id| Some((id, node.durable.member(id)?))) {
        regions.entry(&member.member_info.region).or_default().push(id);
    }
    regions.into_iter().map(|(region, members)| (region.to_owned(), members)).collect()
}
