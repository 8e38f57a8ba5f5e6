//! Decides whether this node is healthy. The health route, status, the page and the metrics all use
//! this.

use std::time::Duration;

use meshrow_api::{ApiError, Code, Health, State};
use meshrow_core::fleet_state::FleetState;
use meshrow_net::Transport;

use super::Node;
use crate::host::Running;
use crate::vitals::{self, STALL_TIME};

/// It names no table or key, since health needs no token.
const REFUSING: &str = "some of its rows differ from its peers', so it refuses their table. Status \
                        names it. Choose a side with `meshrow choose`";

const UNJUDGED: &str = "it is finding out which members are alive";

impl Node {
    /// The node's state and its reason. It never waits long, even while the engine is stalled.
    pub async fn verdict(&self) -> Health {
        let stall = vitals::check().await.err();
        let gate = self.gate_state();
        let hindrance = match stall {
            Some(cause) => Some((State::Stalled, cause)),
            None if gate.state.is_healthy() => self.hindrance(),
            None => return gate,
        };
        match hindrance {
            Some((state, reason)) => Health { state, reason: Some(reason) },
            // Both sides of a fork go on serving, so it is a reason and not a failure.
            None => Health {
                reason: self
                    .estranged_warning()
                    .or(gate.reason)
                    .or_else(|| self.follower_trouble()),
                ..gate
            },
        }
    }

    /// The verdict if it is healthy and the node is no staler than `max_stale`, or else the reason.
    pub async fn health(&self, max_stale: Option<Duration>) -> Result<Health, ApiError> {
        let judge = async || match self.verdict().await {
            health if health.state.is_healthy() => Ok(health),
            health => Err(refusal(health)),
        };
        // Only a node that is ready waits for its votes, so it must not become ready after that wait.
        judge().await?;
        self.await_votes().await;
        let health = judge().await?;
        let Some(max_stale) = max_stale else { return Ok(health) };
        if let Some(follower) = &self.0.follower {
            return Self::check_follower_staleness(follower, max_stale).map(|()| health);
        }
        let staleness = tokio::time::timeout(STALL_TIME, self.0.engine.inspect(Running::staleness));
        let why = match staleness.await.map(Option::flatten) {
            Ok(Some(stale)) if stale > max_stale => format!("it is {stale:.1?} stale"),
            Ok(Some(_)) if self.has_judged_members(max_stale) => return Ok(health),
            Ok(Some(_)) => return Err(refusal(Health { reason: Some(UNJUDGED.into()), ..health })),
            Err(_) => "its engine is stalled".into(),
            Ok(None) => {
                "it has not caught up with a majority of the voters since it started".into()
            }
        };
        Err(ApiError::new(Code::NotReady, format!("this node may lack recent writes: {why}")))
    }

    /// The error for a client that the gate does not let in.
    pub(super) fn not_ready(&self) -> ApiError {
        refusal(self.gate_state())
    }

    /// What is wrong with a node whose gate is open.
    fn hindrance(&self) -> Option<(State, String)> {
        // An operator takes health to mean that the fleet can now spare another node.
        let has_just_joined = self.0.gate.borrow().has_just_joined();
        if has_just_joined && self.0.disk.with_fleet_state(FleetState::has_empty_seats) {
            let reason = "it has joined, and the fleet is seating its voters";
            return Some((State::Starting, reason.into()));
        }
        // A newcomer knows of no death from an earlier run.
        if has_just_joined && !self.has_judged_members(Duration::MAX) {
            return Some((State::Starting, UNJUDGED.into()));
        }
        let disk = self.0.disk.stats();
        let stuck = disk.stuck.or(disk.refused.first().map(|_| REFUSING.into()));
        let stuck = stuck.map(|cause| (State::Stalled, cause));
        let stuck = self.follower_hindrance().or(stuck);
        stuck.or_else(|| self.stalled_vote().map(|cause| (State::ReadOnly, cause)))
    }

    /// The gate's view, with any refusal by a peer, snapshot under way or narrow path that explains it.
    fn gate_state(&self) -> Health {
        let mut health = self.0.gate.borrow().health();
        if let Some(reason) = &mut health.reason {
            if let Some(refusal) = self
                .0
                .transport
                .as_ref()
                .and_then(Transport::refusal)
                .or_else(|| self.estranged_warning())
            {
                *reason = format!("{reason} ({refusal})");
                // The node cannot tell a restored fleet from an evicted machine that poses as one.
                let held = self.0.ticket.lock().as_ref().map(|ticket| ticket.fleet);
                if let Some(fleet) = held.filter(|_| refusal.contains("ticket")) {
                    *reason = format!(
                        "{reason}; this node has a ticket of fleet {fleet}: remove it if that fleet \
                         has been replaced by one restored from a backup"
                    );
                }
            }
            let disk = self.0.disk.stats();
            let details = disk.catch_up.iter().map(ToString::to_string).chain(disk.snapshot_error);
            let paths = self.0.transport.iter().flat_map(Transport::narrow_paths);
            for detail in details.chain(paths).chain(self.follower_trouble()) {
                *reason = format!("{reason}; {detail}");
            }
        }
        health
    }
}

fn refusal(health: Health) -> ApiError {
    let reason = health.reason.unwrap_or_else(|| "try again".into());
    ApiError::new(Code::NotReady, format!("this node is not ready: {reason}"))
}
