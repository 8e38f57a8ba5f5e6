//! Who is a janitor, and what it knows. See [`crate::lease`].

use super::liveness::{Liveness, can_tell};
use crate::consensus::majority;
use crate::engine::Now;
use crate::engine::node::Node;
use crate::ids::{MemberId, Micros};
use crate::lease::{Duty, Outlook};

pub fn outlook(
    node: &mut Node,
    liveness: &Liveness,
    Now { steady: now, wall }: Now,
    staleness: Option<Micros>,
) -> Outlook {
    let is_neighbour = |region: &str| region == node.member_info.region;
    let region = node.durable.members().filter(|it| is_neighbour(&it.1.member_info.region));
    let region: Vec<_> = region.map(|it| it.0).collect();
    let running: Vec<_> = region.iter().copied().filter(|id| seems_to_run(node, *id)).collect();
    let (has_voice, has_voters) = (node.has_voice(), can_tell(staleness));
    let turn = if node.durable.voters().contains(&node.member) {
        let earlier = node.durable.voters().iter().take_while(|id| **id != node.member);
        Some(earlier.filter(|id| seems_to_run(node, **id)).count())
    } else if !has_voters && running.first() == Some(&node.member) {
        turn_without_voters(node, now)
    } else {
        None
    };
    // Nobody inquires after a replaced member, and its successor answers at its address.
    let replaced = node.durable.replaced().map(|(id, _)| (id, now));
    let duty = turn.filter(|_| has_voice).map(|turn| Duty {
        turn: turn as u32,
        silent: liveness.silences().chain(replaced).collect(),
        members: node.durable.unretired().map(|it| it.0).collect(),
        fresh_at: staleness.and_then(|stale| now.checked_sub(stale)),
        passed: match node.durable.members().count() {
            1 => Some(wall),
            _ => node.overlay.clocks().passed(now, wall),
        },
    });
    Outlook { now, has_voice, has_voters, region: (running.len(), region.len()), duty }
}

fn seems_to_run(node: &Node, id: MemberId) -> bool {
    node.durable.member(id).is_some_and(|it| node.overlay.is_alive(it.member_info.address))
}

/// A node is also stale while it is only behind. Its sweeps would then add to everyone's load, so it
/// leaves the work to the voters if most of them answer.
fn turn_without_voters(node: &mut Node, now: Micros) -> Option<usize> {
    let voters = node.durable.voters().iter().filter_map(|id| node.durable.member(*id));
    let voters: Vec<_> = voters.map(|it| it.member_info.address).collect();
    let answering = voters.iter().filter(|it| node.overlay.has_answered(**it)).count();
    voters.iter().for_each(|voter| _ = node.overlay.probe(now, *voter));
    // The extra turn lets the first pings return.
    (answering < majority(voters.len())).then_some(answering + 1)
}
