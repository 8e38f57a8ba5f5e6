//! What a disk does when it starts at a new address, and so may be a clone.
//!
//! It must not start as its old member. That would end the run of an original that is only cut off.
//! So it catches up under the old id, and asks for a
//! [`Decree::Move`](crate::control::Decree::Move), which gives it a new one.
//!
//! It changes its id only once it holds that decree, and keeps no other record of the move. So a
//! restart or a second move can go on from whatever the fleet state says.

use super::gate::Passage;
use super::{Starter, Startup};
use crate::control::{Move, digest};
use crate::engine::node::Node;
use crate::engine::{Action, Boot, Obstacle, State};
use crate::ids::{Address, MILLI, MemberId, Micros, SECOND};
use crate::wire::Purpose;

/// A running original, or a seed of another fleet, has this long to speak up. An original that is
/// heard later is admitted again.
const LISTEN: Micros = SECOND;
const REPEAT: Micros = 500 * MILLI;

#[derive(Debug)]
pub struct MovedDisk {
    /// Whether the disk was known to be its member's latest when the run began.
    pub is_assured: bool,
    /// Whether its member had never started by then.
    was_new: bool,
    /// Whether another copy of the disk is known to run as its member.
    is_clone: bool,
    ask_at: Option<Micros>,
    has_given_up_id: bool,
}

impl MovedDisk {
    pub fn new(Boot { member, fleet_state, assurance, .. }: &Boot) -> Self {
        let was_new = !fleet_state.has_started(*member);
        let is_assured = fleet_state.has_history(*member) && assurance.covers(fleet_state);
        Self { is_assured, was_new, is_clone: false, ask_at: None, has_given_up_id: false }
    }
}

impl Startup {
    /// Whether its disk is at another address than its member, with nothing to show that it is no
    /// clone. A fleet of one has nobody to ask.
    pub fn is_moving(&self, node: &Node) -> bool {
        let held = &node.durable;
        self.gate.is_some()
            && !self.moved.is_assured
            && held
                .member(node.member)
                .is_some_and(|me| me.member_info.address != node.member_info.address)
            && held.members().any(|(id, _)| id != node.member)
    }
}

impl Starter<'_> {
    /// Another copy of this disk runs as this member.
    pub fn on_original_running(&mut self) {
        if self.startup.is_moving(self.node)
            || self.startup.moved.was_new && self.startup.gate.is_some()
        {
            self.startup.moved.is_clone = true;
        } else {
            self.move_to(State::Expelled);
        }
    }

    /// Takes the next step of a move, and says what the node waits for. Gives `None` if the node
    /// may start under the id that it has.
    pub(super) fn advance_move(&mut self, now: Micros, passage: &Passage) -> Option<Obstacle> {
        let (held, moved, clone_detector) =
            (&self.node.durable, &self.startup.moved, &self.node.clone_detector);
        let has_other_copy =
            clone_detector.is_doubted() || moved.was_new && held.has_started(self.node.member);
        let is_overtaken = has_other_copy && (moved.was_new || self.startup.is_moving(self.node));
        if moved.has_given_up_id || moved.is_clone || is_overtaken {
            return Some(self.give_up_id(Action::JoinAnew));
        }
        // A replaced member cannot move. Were it to join anew, its twin would keep a place that no disk has.
        let twin = held.idle_twin(self.node.member).filter(|_| self.startup.is_moving(self.node));
        let successor = held.next_id_of(self.node.member).filter(|_| !moved.is_assured).or(twin);
        if successor.is_none() && !self.startup.is_moving(self.node) {
            return None;
        }
        let home = held.member(self.node.member)?.member_info.address;
        Some(match (passage, successor) {
            (_, Some(successor)) => self.give_up_id(Action::GoOnAs(successor)),
            (Passage::Closed(Obstacle::Behind), _) => Obstacle::Behind,
            _ if !held.has_history(self.node.member) => self.give_up_id(Action::JoinAnew),
            _ if self.startup.answering().is_empty() => Obstacle::MayBeClone(home),
            // A fleet state of an older format cannot record a move.
            _ if !held.has_format_4() && !held.is_replaced(self.node.member) => {
                Obstacle::MoveTooEarly(home)
            }
            _ if !held.is_replaced(self.node.member) => {
                self.ask_to_move(now, home);
                Obstacle::MayBeClone(home)
            }
            _ if self.startup.gate.as_ref()?.could_be_admitted(held) => {
                self.give_up_id(Action::JoinAnew)
            }
            _ => Obstacle::MayBeClone(home),
        })
    }

    fn give_up_id(&mut self, action: Action) -> Obstacle {
        if !std::mem::replace(&mut self.startup.moved.has_given_up_id, true) {
            self.node.out.act(action);
        }
        Obstacle::Unadmitted
    }

    fn ask_to_move(&mut self, now: Micros, home: Address) {
        if self.startup.moved.ask_at.is_none_or(|at| at <= now) {
            self.node.send_summary(home, Some(Purpose::Exchange), None);
        }
        let ask_at = self.startup.moved.ask_at.get_or_insert(now + LISTEN);
        if *ask_at <= now {
            *ask_at = now + REPEAT;
            let (from, member_info) = (self.node.member, self.node.member_info.clone());
            let member = MemberId(digest(&(from, self.node.origin)));
            let after = self.node.durable.member(from).and_then(|it| it.started);
            self.admissions.on_move(
                self.node,
                self.consensus,
                now,
                from,
                Move { from, after, member, member_info },
                self.startup.answering(),
            );
        }
    }
}
