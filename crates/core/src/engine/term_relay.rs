//! Carries a term's messages around a broken link to its leader.
//!
//! While the leader gives no direct answer, a node also sends through another acceptor. The leader then sends a copy
//! of all that it has for that node back the same way. The protocol tolerates the duplicates.

use std::collections::BTreeMap;

use crate::engine::node::Node;
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::term::{Message, Run};
use crate::wire;

/// A leader that is in reach has answered by then. It is a little less than a node waits to repeat a request.
const ANSWER_TIME: Micros = 550 * MILLI;
/// How long a way is used after it has carried a message here. Voters ping each other far more often.
const WAY_LIFE: Micros = 3 * SECOND;

#[derive(Default)]
pub struct Relay {
    /// The leader, and when it was first asked since its last direct answer.
    asked: Option<(MemberId, Micros)>,
    /// Who last relayed a message of each member, and when.
    ways: BTreeMap<MemberId, (MemberId, Micros)>,
}

impl Relay {
    pub fn send(
        &mut self,
        node: &mut Node,
        now: Micros,
        from: Run,
        to: MemberId,
        message: Message,
    ) {
        if let Some(way) = self.way_to(node, now, to, &message) {
            send(node, way, wire::Message::RelayedTerm { from, to, message: message.clone() });
        }
        send(node, to, wire::Message::Term { from: from.origin, to, message });
    }

    pub fn on_direct(&mut self, from: MemberId, message: &Message) {
        use Message::{Halted, Holds, Pong, Reply};
        if let Reply { .. } | Pong { .. } | Halted { .. } | Holds(_) = message {
            self.asked.take_if(|it| it.0 == from);
        }
    }

    /// `way` has sent this. Gives it back if it is for this node.
    pub fn on_relayed(
        &mut self,
        node: &mut Node,
        now: Micros,
        way: MemberId,
        (from, to): (Run, MemberId),
        message: Message,
    ) -> Option<Message> {
        if to == node.member {
            self.ways.retain(|_, (_, at)| now < *at + WAY_LIFE);
            self.ways.insert(from.member, (way, now));
            return Some(message);
        }
        if way == from.member {
            send(node, to, wire::Message::RelayedTerm { from, to, message });
        }
        None
    }

    /// Notes that a message goes out, and gives the member that should carry a copy.
    fn way_to(
        &mut self,
        node: &mut Node,
        now: Micros,
        to: MemberId,
        message: &Message,
    ) -> Option<MemberId> {
        let term = node.durable.term().filter(|_| node.durable.has_format_7())?;
        let known = self.ways.get(&to).filter(|it| now < it.1 + WAY_LIFE).map(|it| it.0);
        if to != term.leader.member {
            return known.filter(|_| term.leader.member == node.member);
        }
        self.asked.take_if(|it| it.0 != to);
        use Message::{Forward, Halt, Ping, Seek};
        if let Forward { .. } | Ping { .. } | Halt { .. } | Seek(_) = message {
            self.asked.get_or_insert((to, now));
        }
        self.asked.filter(|it| now >= it.1 + ANSWER_TIME)?;
        let is_up = |id: &MemberId| {
            let address = node.durable.member(*id).map(|it| it.member_info.address);
            ![to, node.member].contains(id) && address.is_some_and(|it| node.overlay.is_alive(it))
        };
        let others = Vec::from_iter(term.acceptors.iter().map(|it| it.member).filter(is_up));
        known.or_else(|| node.rng.choice(others))
    }
}

fn send(node: &mut Node, to: MemberId, message: wire::Message) {
    if let Some(address) = node.durable.member(to).map(|it| it.member_info.address) {
        node.out.send(address, message);
    }
}
