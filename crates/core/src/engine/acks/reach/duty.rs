//! Who is a janitor, and what it knows. See [`crate::lease`].

use super::liveness::{Liveness, can_tell};
use crate::consensus::majority;
use crate::engine::Now;
use crate::engine::node::Node;
use crate::ids::{MemberId, Micros, SECOND};
use crate::lease::{Duty, Outlook};
use crate::overlay::Conduct;

/// So many of a region that is cut off are janitors, since one may be unable to do the work.
const LOCAL_JANITORS: usize = 2;
/// Neighbours ping each second. Some peers go on seeming to serve for longer than this after a cut.
const SILENCE: Micros = 2 * SECOND;

/// `predecessors` gives the members whose place a waiting candidate would take, each with when that last asked.
pub fn outlook(
    node: &mut Node,
    liveness: &Liveness,
    predecessors: impl FnOnce(&Node) -> Vec<(MemberId, Micros)>,
    Now { steady: now, wall }: Now,
    staleness: Option<Micros>,
) -> Outlook {
    let is_neighbour = |region: &str| region == node.member_info.region;
    let region = node.durable.members().filter(|it| is_neighbour(&it.1.member_info.region));
    let region: Vec<_> = region.map(|it| it.0).collect();
    let serving = node.members_that_are(Conduct::Serving);
    let running: Vec<_> = region.iter().copied().filter(|id| serving.contains(id)).collect();
    let place = running.iter().take(LOCAL_JANITORS).position(|id| *id == node.member);
    let (has_voice, has_voters) = (node.has_voice(), can_tell(staleness));
    let turn = if node.durable.voters().contains(&node.member) {
        let earlier = node.durable.voters().iter().take_while(|id| **id != node.member);
        Some(earlier.filter(|id| serving.contains(id)).count())
    } else if let Some(place) = place.filter(|_| !has_voters) {
        turn_without_voters(node, now).map(|first| first + place)
    } else {
        None
    };
    // Nobody inquires after a replaced member, and its successor answers at its address.
    let replaced = node.durable.replaced().map(|(id, _)| (id, now));
    let duty = turn.filter(|_| has_voice).map(|turn| Duty {
        turn: turn as u32,
        silent: (liveness.silences())
            // Without most voters the successor is not admitted, and no silence can be proved.
            .chain(if has_voters { Vec::new() } else { predecessors(node) })
            .chain(replaced)
            .collect(),
        members: node.durable.unretired().map(|it| it.0).collect(),
        fresh_at: staleness.and_then(|stale| now.checked_sub(stale)),
        passed: match node.durable.members().count() {
            1 => Some(wall),
            _ => node.overlay.clocks().passed(now, wall),
        },
    });
    let is_deaf = now >= node.heard_at + SILENCE;
    let is_alone = (serving.len() == 1 || is_deaf) && node.durable.members().nth(1).is_some();
    Outlook { now, has_voice, has_voters, is_alone, region: (running.len(), region.len()), duty }
}

/// A node is also stale while it is only behind. Its sweeps would then add to everyone's load, so it
/// leaves the work to the voters if most of them serve.
fn turn_without_voters(node: &mut Node, now: Micros) -> Option<usize> {
    let voters = node.durable.voters().iter().filter_map(|id| node.durable.member(*id));
    let voters: Vec<_> = voters.map(|it| it.member_info.address).collect();
    let serves = |at| node.overlay.has_answered(at) && node.overlay.conduct(at) == Conduct::Serving;
    let answering = voters.iter().filter(|it| serves(**it)).count();
    voters.iter().for_each(|voter| _ = node.overlay.probe(now, *voter));
    // The extra turn lets the first pings return.
    (answering < majority(voters.len())).then_some(answering + 1)
}
