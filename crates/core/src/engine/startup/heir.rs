//! Until a fleet has format 4, a disk that has moved joins like any newcomer, and then takes over its
//! former member's seat. An upgrade of containers makes just such moves.
//!
//! That member stays one, since its original may return with writes that nobody else holds. But if
//! it kept its seat, voters that move one after another would soon leave no majority.

use crate::control::Decree;
use crate::engine::{CHORE, Engine};
use crate::fleet_state::FleetState;
use crate::ids::{MemberId, Micros, SECOND};

const TIMEOUT: Micros = 5 * SECOND;
/// By this long after the start, every voter has noticed a former member that is down, and none
/// gives it a seat again.
const NOTICED: Micros = 15 * SECOND;

impl Engine {
    /// Whether it is about to take over a seat, so that no other voter should stop yet.
    pub fn awaits_seat(&self) -> bool {
        !self.durable.has_format_4()
            && self.is_ready()
            && self.timers.chores_at < self.timers.start_at + NOTICED
            && self.startup.former_member.is_some_and(|it| self.durable.voters().contains(&it))
    }

    pub(in crate::engine) fn take_over_seat(&mut self, now: Micros) {
        let is_due = !self.durable.has_format_4() && self.has_voice() && self.consensus.is_idle();
        let Some(former) = self.startup.former_member.filter(|it| is_due && !self.is_up(*it))
        else {
            return;
        };
        let voters = self.durable.voters().iter().copied();
        let mut seated: Vec<_> = voters.filter(|id| ![former, self.member].contains(id)).collect();
        // A pair has one voter, though its three members may all have been seated for a moment.
        if seated.len() > 1 {
            seated.push(self.member);
        }
        let decree = Decree::Voters(seated);
        if now >= self.timers.start_at + NOTICED {
            self.startup.former_member = None;
        } else if is_handover(&self.durable, &decree) {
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
