//! Parts a history into what concerns its members, and all of it.
//!
//! Several checks count nodes to find a majority, so the members' model knows of no follower.

use crate::history::{Event, FIRST_FOLLOWER, NodeId};

pub fn has_followers(events: &[Event]) -> bool {
    events.iter().any(|event| matches!(event, Event::Follower { .. }))
}

pub fn of_members(events: &[Event]) -> Vec<Event> {
    let member = |node| (node < FIRST_FOLLOWER).then_some(node);
    events.iter().filter_map(|event| renumber(event.clone(), member)).collect()
}

/// The followers come after all the members. Also gives the number of the first.
pub fn of_all(events: Vec<Event>) -> (Vec<Event>, NodeId) {
    let members = events.iter().filter(|event| matches!(event, Event::Node { .. })).count();
    let number =
        |node: NodeId| Some(node.checked_sub(FIRST_FOLLOWER).map_or(node, |it| members + it));
    let (mut all, mut followers) = (Vec::new(), Vec::new());
    for event in events {
        match event {
            Event::Follower { name, url } => {
                followers.push(Event::Node { name, url, region: None })
            }
            event => all.extend(renumber(event, number)),
        }
    }
    all.extend(followers);
    (all, members)
}

/// `None` if it concerns only nodes that have no number.
fn renumber(mut event: Event, number: impl Fn(NodeId) -> Option<NodeId>) -> Option<Event> {
    match &mut event {
        Event::Follower { .. } => return None,
        Event::Read(read) => read.node = number(read.node)?,
        Event::Boundary(boundary) => boundary.node = number(boundary.node)?,
        Event::Staleness(staleness) => staleness.node = number(staleness.node)?,
        Event::Status(status) => status.node = number(status.node)?,
        Event::Contents(contents) => contents.node = number(contents.node)?,
        Event::Fault(fault) => {
            fault.nodes = fault.nodes.iter().map(|node| number(*node)).collect::<Option<_>>()?;
        }
        Event::Settle(settle) => {
            for scan in &mut settle.scans {
                let hashes = std::mem::take(&mut scan.hashes).into_iter();
                scan.hashes =
                    hashes.filter_map(|(node, hash)| Some((number(node)?, hash))).collect();
            }
        }
        _ => {}
    }
    Some(event)
}
