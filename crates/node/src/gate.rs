//! Decides whether a node may answer reads and take writes.

use std::time::{Duration, Instant};

use meshrow_api::{Health, Retired, State};
use meshrow_core::engine;

/// How long a new member's health waits for empty seats among the voters to be filled.
const SEATING: Duration = Duration::from_secs(5);

/// The state of the node's parts, from which its readiness follows.
#[derive(Clone, Debug, Default)]
pub(crate) struct Gate {
    /// `None` while the directory is not open.
    engine: Option<engine::State>,
    /// The node has caught up in this run, so its file holds all that it ever showed.
    caught_up: bool,
    /// The storage error that the node has not recovered from yet.
    failure: Option<String>,
    obstacle: Option<engine::Obstacle>,
    /// What was found wrong with the files that the node is replacing.
    damage: Option<String>,
    /// No peer has been heard since the engine started.
    alone: bool,
    is_joining: bool,
    is_evicted: bool,
    /// It may be retired at any moment, and `wait` then no longer waits for it.
    has_given_notice: bool,
    /// Its member has left the fleet, and it waits to be stopped.
    left: Option<Retired>,
    joined_at: Option<Instant>,
    ready_at: Option<Instant>,
    stopping: bool,
    is_follower: bool,
}

impl Gate {
    pub fn opened(&mut self) {
        (self.engine, self.obstacle) = (Some(engine::State::Waiting), None);
    }

    pub fn hindered(&mut self, obstacle: engine::Obstacle) {
        self.obstacle = Some(obstacle);
    }

    /// The directory is a new member, so its file may lack what the node has shown.
    pub fn start_over(&mut self) {
        self.caught_up = false;
    }

    /// The disk is too full to start, and its file holds all that the node ever showed.
    pub fn found_intact(&mut self) {
        self.caught_up = true;
    }

    pub fn of_ready_follower() -> Self {
        Self { is_follower: true, caught_up: true, ..Self::default() }
    }

    /// A follower has no engine, and never takes writes.
    pub fn follow(&mut self, may_answer: bool) {
        (self.is_follower, self.caught_up) = (true, may_answer);
    }

    pub fn failed(&mut self, cause: String) {
        self.engine = None;
        self.failure = Some(cause);
    }

    pub fn moved(&mut self, state: engine::State) {
        self.engine = Some(state);
        self.ready_at = (state == engine::State::Ready).then(Instant::now);
        if state == engine::State::Ready && std::mem::take(&mut self.is_joining) {
            self.joined_at = Some(Instant::now());
        }
        match state {
            engine::State::Ready => (self.caught_up, self.failure) = (true, None),
            engine::State::Expelled | engine::State::Joining => self.caught_up = false,
            engine::State::Waiting | engine::State::CatchingUp | engine::State::Announcing => {}
        }
    }

    /// Says whether the directory has yet to start as a member.
    pub fn set_joining(&mut self, is_joining: bool) {
        self.is_joining = is_joining;
    }

    pub fn has_just_joined(&self) -> bool {
        self.joined_at.is_some_and(|at| at.elapsed() < SEATING)
    }

    pub fn ready_at(&self) -> Option<Instant> {
        self.ready_at
    }

    pub fn set_damage(&mut self, damage: Option<String>) {
        self.damage = damage;
    }

    pub fn set_alone(&mut self, alone: bool) {
        self.alone = alone;
    }

    pub fn is_alone(&self) -> bool {
        self.alone
    }

    pub fn evicted(&mut self) {
        self.is_evicted = true;
    }

    pub fn set_notice(&mut self, is_given: bool) {
        self.has_given_notice = is_given;
    }

    pub fn leave(&mut self, member: Retired) {
        self.left = Some(member);
    }

    pub fn left(&self) -> Option<&Retired> {
        self.left.as_ref()
    }

    pub fn stop(&mut self) {
        self.stopping = true;
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping
    }

    /// Whether a storage error keeps the directory from being open.
    pub fn has_failed(&self) -> bool {
        self.engine.is_none() && self.failure.is_some()
    }

    /// Whether files that were set aside may hold writes that the fleet state does not show.
    pub fn is_rebuilding(&self) -> bool {
        self.damage.is_some()
    }

    pub fn admits_reads(&self) -> bool {
        self.caught_up && !self.stopping && !self.has_given_notice && self.left.is_none()
    }

    pub fn admits_writes(&self) -> bool {
        self.engine == Some(engine::State::Ready) && !self.stopping && self.left.is_none()
    }

    pub fn health(&self) -> Health {
        use engine::State::{Announcing, CatchingUp, Expelled, Joining, Ready, Waiting};
        let obstacle = self.obstacle.as_ref().unwrap_or(&engine::Obstacle::NoPeer);
        let (state, reason) = match (self.engine, &self.failure) {
            _ if self.stopping => (State::Stopping, "it is shutting down".into()),
            _ if self.is_follower && self.caught_up => {
                return Health { state: State::Ready, reason: None };
            }
            _ if self.is_follower => {
                (State::CatchingUp, "it has yet to catch up with an upstream".into())
            }
            _ if self.left.is_some() => {
                (State::Stopping, "it has left its fleet; stop it, and delete its directory".into())
            }
            (Some(Ready) | None, _) if self.has_given_notice => {
                let why =
                    "it has asked to leave its fleet, and answers nothing until the voters decide";
                (State::Stopping, why.into())
            }
            (Some(Ready), _) if self.alone => {
                (State::Alone, "no peer has answered it since it started".into())
            }
            (Some(Ready), _) => return Health { state: State::Ready, reason: None },
            _ if self.is_evicted && !self.caught_up => {
                let why = "this node has been evicted, and can join again only with an empty directory and a new ticket";
                (State::Starting, why.into())
            }
            (_, Some(cause)) if self.caught_up => {
                (State::ReadOnly, format!("it is recovering from a storage error: {cause}"))
            }
            _ if self.caught_up => (State::ReadOnly, "it is rejoining its peers".into()),
            (None, Some(cause)) => (State::Starting, format!("its storage failed: {cause}")),
            (None, None) => (State::Starting, "it is opening its data directory".into()),
            (Some(Waiting | Announcing), _) => (State::Starting, obstacle.to_string()),
            (Some(CatchingUp | Joining), _) => (State::CatchingUp, obstacle.to_string()),
            (Some(Expelled), _) => {
                let why =
                    "it was retired, rolled back or cloned, and is starting again from a snapshot";
                (State::CatchingUp, why.into())
            }
        };
        let reason = match &self.damage {
            Some(damage) => format!(
                "its files were damaged ({damage}), and it needs its peers to rebuild them; {reason}"
            ),
            None => reason,
        };
        Health { state, reason: Some(reason) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(gate: &Gate) -> (bool, bool) {
        (gate.admits_reads(), gate.admits_writes())
    }

    #[test]
    fn reads_go_on_through_a_storage_error_only_once_the_node_has_caught_up() {
        let mut gate = Gate::default();
        gate.opened();
        gate.moved(engine::State::CatchingUp);
        gate.failed("disk full".into());
        assert_eq!(admits(&gate), (false, false));

        gate.opened();
        gate.moved(engine::State::Ready);
        assert_eq!(admits(&gate), (true, true));

        gate.failed("disk full".into());
        gate.opened();
        assert_eq!(admits(&gate), (true, false));
        assert!(gate.health().reason.unwrap().contains("disk full"));
    }

    #[test]
    fn an_expelled_node_answers_nothing_until_it_is_ready_again() {
        let mut gate = Gate::default();
        gate.moved(engine::State::Ready);
        gate.moved(engine::State::Expelled);
        gate.opened();
        assert_eq!(admits(&gate), (false, false));
    }
}
