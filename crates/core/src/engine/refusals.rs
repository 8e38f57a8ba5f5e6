//! What a node makes of a peer that refuses to connect, and says that the node's member is retired.
//!
//! A peer of version 0.4.0 says so even from the other side of a fork. So the node first asks its own
//! voters. If a majority of them knows of no later decree, only force can have retired it.

use crate::engine::{Engine, SECOND_OPINION, State};
use crate::ids::{Address, Micros, SECOND};

/// How long the voters have for that. A node that really is retired goes on answering meanwhile.
const VOTE_TIME: Micros = 3 * SECOND;

impl Engine {
    pub(super) fn on_turned_away(&mut self, now: Micros, by: Address) {
        let held = &self.node.durable;
        let older = (held.members())
            .find(|(id, it)| it.member_info.address == by && held.may_run_older_release(*id))
            .map(|(id, _)| (by, id))
            .filter(|_| self.node.has_voice() && !self.leaving.expects_retirement());
        if older.is_none() {
            self.starter().move_to(State::Expelled);
        } else if self.turned_away_by.is_none() {
            self.turned_away_by = older;
            self.consensus.catch_up(now, SECOND_OPINION, VOTE_TIME);
        }
    }

    pub(super) fn on_second_opinion(&mut self, now: Micros, has_all_decrees: bool) {
        match self.turned_away_by.take() {
            Some(peer) if has_all_decrees && !self.node.durable.is_retired(self.node.member) => {
                self.fork.note_other_side(&mut self.node, now, peer)
            }
            _ => self.starter().move_to(State::Expelled),
        }
    }
}
