//! How a disk that has moved gets its seat back, in a fleet that does not write format 4 yet.
//!
//! Such a fleet has no decree for moves, though an upgrade of containers moves every disk. So the
//! disk joins as a new member, and then proposes to swap itself for its old member among the
//! voters. Otherwise, voters that move one after another would soon leave no majority.
//!
//! The old member is not retired, since its original may return with writes that nobody else holds.

use super::{Starter, Startup};
use crate::control::Decree;
use crate::engine::CHORE;
use crate::engine::node::Node;
use crate::engine::timers::Timers;
use crate::fleet_state::FleetState;
use crate::ids::{MemberId, Micros, SECOND};

const TIMEOUT: Micros = 5 * SECOND;
/// By this long after the start, every voter has noticed a former member that is down, and none
/// gives it a seat again.
const NOTICED: Micros = 15 * SECOND;

impl Startup {
    pub fn awaits_seat(&self, node: &Node, timers: &Timers) -> bool {
        !node.durable.has_format_4()
            && node.is_ready()
            && timers.chores_at < self.start_at + NOTICED
            && self.former_member.is_some_and(|it| node.durable.voters().contains(&it))
    }
}

impl Starter<'_> {
    pub fn take_over_seat(&mut self, now: Micros) {
        let is_due =
            !self.node.durable.has_format_4() && self.node.has_voice() && self.consensus.is_idle();
        let Some(former) = self
            .startup
            .former_member
            .filter(|it| is_due && !self.admissions.is_up(self.node, *it))
        else {
            return;
        };
        let voters = self.node.durable.voters().iter().copied();
        let mut seated: Vec<_> =
            voters.filter(|id| ![former, self.node.member].contains(id)).collect();
        // A pair has one voter, though its three members may all have been seated for a moment.
        if seated.len() > 1 {
            seated.push(self.node.member);
        }
        let decree = Decree::Voters(seated);
        if now >= self.startup.start_at + NOTICED {
            self.startup.former_member = None;
        } else if is_handover(&self.node.durable, &decree) {
            self.consensus.propose_if(now, CHORE, decree, TIMEOUT, is_handover);
        }
    }
}

/// Whether the decree undoes no other change of the voters, and leaves at least three, or a pair's one.
fn is_handover(fleet_state: &FleetState, decree: &Decree) -> bool {
    let (before, after) = (fleet_state.voters(), fleet_state.voters_after(decree));
    let missing =
        |of: &[MemberId], from: &[MemberId]| of.iter().filter(|id| !from.contains(id)).count();
    let change = (missing(before, &after), missing(&after, before));
    matches!((after.len(), change), (3.., (1, 0 | 1)) | (1, (2, 0)))
}
