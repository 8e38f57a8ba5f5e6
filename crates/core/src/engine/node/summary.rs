//! The summary of what this node holds, as it tells its peers.

use crate::engine::State;
use crate::engine::node::Node;
use crate::fleet_state::FleetState;
use crate::ids::Address;
use crate::wire::abridged::WORTH_ABRIDGING;
use crate::wire::{Message, Purpose, Reply, Standing, Tag, VersionVector};

impl Node {
    pub fn send_summary(&mut self, to: Address, ask: Option<Purpose>, reply: Option<Reply>) {
        let is_routine = ask.or(reply.as_ref().map(|it| it.tag.purpose)) == Some(Purpose::Routine);
        let ask = ask.map(|purpose| Tag::new(self.origin, purpose));
        // A starting node counts any voter that says that it runs.
        let is_for_starter = reply.as_ref().is_some_and(|it| it.has_booted.is_some());
        let summary =
            self.summary(self.runs_as_member() && !(is_for_starter && self.may_share_seat()));
        let message = match is_routine {
            true => Message::Abridged { summary: summary.into(), ask, reply },
            false => Message::VersionVector { summary, ask, reply },
        };
        self.out.send(to, message);
    }

    /// How a running node that has no doubts asks a neighbour.
    pub fn usual_purpose(&self) -> Purpose {
        let is_long = self.durable.origins().len() >= WORTH_ABRIDGING;
        if is_long { Purpose::Routine } else { Purpose::Exchange }
    }

    pub fn summary(&self, is_ready: bool) -> VersionVector {
        if self.is_rival_copy {
            return VersionVector::of(&FleetState::default(), Standing::Outsider);
        }
        let standing = match self.state {
            State::Expelled => Standing::Outsider,
            _ if !self.durable.has_history(self.member) => Standing::Outsider,
            _ if is_ready => Standing::Ready,
            _ => Standing::Starting,
        };
        let mut summary = VersionVector::of(&self.durable, standing);
        // A retired node may be the only one that holds the decree that retired it. Any expelled
        // may be the only one that holds some writes of another member.
        let retired = self.durable.is_retired(self.member) && !self.durable.is_closed_out();
        if self.state == State::Expelled && !retired {
            let is_another_s = |origin| self.durable.origins()[&origin].member != self.member;
            summary
                .held
                .retain(|(origin, _)| is_another_s(*origin) && !self.durable.is_ended(*origin));
        } else if self.may_be_clone() {
            let ran_here = |origin| {
                let held = &self.durable.origins()[&origin];
                held.member == self.member && held.address == Some(self.member_info.address)
            };
            summary.held.retain(|(origin, _)| !ran_here(*origin));
        }
        summary
    }
}
