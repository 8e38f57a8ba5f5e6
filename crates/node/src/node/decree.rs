//! What every request for a decree shares: taking turns to propose, and turning refusals into
//! errors.

use std::pin::pin;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::consensus::Refusal;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::MemberId;

use super::Node;
use crate::gate::Gate;
use crate::host::Running;

pub(super) const DECREE_TIME: Duration = Duration::from_secs(10);
/// Slow disks can give a migration a minute to prepare, and another for its vote.
const LONGEST_TURN: Duration = Duration::from_secs(120);

/// How long a voter's health waits for it to recover any votes, which it cannot while too many are down.
const RECOVERY: Duration = Duration::from_secs(3);
/// How long it waits for the rest, which takes a decree and several more round trips.
const RESUMING: Duration = Duration::from_secs(10);

type Turn<'a> = tokio::sync::MutexGuard<'a, ()>;

impl Node {
    /// Gives a voter that has just started the time to recover its votes. An operator takes health to
    /// mean that the next may restart, and voters that have yet to recover cannot help each other.
    pub(super) async fn await_votes(&self) {
        let Some(ready_at) = self.0.gate.borrow().ready_at() else { return };
        let Some(patience) = RESUMING.checked_sub(ready_at.elapsed()) else { return };
        let is_recovering = move |Running { engine, .. }: &Running| {
            engine.is_resuming_seat() && (engine.can_resume_seat() || ready_at.elapsed() < RECOVERY)
        };
        let recovered = async {
            while !self.0.gate.borrow().is_alone()
                && self.0.engine.inspect(is_recovering).await == Some(true)
            {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        // It cannot recover them while too many voters are down, and is healthy all the same.
        let _ = tokio::time::timeout(patience, recovered).await;
    }

    /// Waits until this node holds every decree that has been agreed by now.
    pub(super) async fn catch_up_on_decrees(
        &self,
        deadline: Instant,
        outwaits_disks: bool,
    ) -> Result<(), ApiError> {
        let left = deadline.saturating_duration_since(Instant::now());
        self.decided(self.0.engine.barrier(left, outwaits_disks).await).map(drop)
    }

    pub(super) async fn turn_to_propose(&self, deadline: Instant) -> Result<Turn<'_>, ApiError> {
        self.await_turn(deadline, deadline).await
    }

    /// An operator can set no timeout, so this outwaits a migration that waits for slow disks.
    pub(super) async fn operators_turn(&self) -> Result<Turn<'_>, ApiError> {
        let now = Instant::now();
        self.await_turn(now + DECREE_TIME, now + LONGEST_TURN).await
    }

    /// Waits past the `deadline`, until `latest`, unless a majority is known to be missing.
    async fn await_turn(
        &self,
        mut deadline: Instant,
        latest: Instant,
    ) -> Result<Turn<'_>, ApiError> {
        let mut place = pin!(self.0.proposing.lock());
        loop {
            let turn = tokio::time::timeout_at(deadline.into(), &mut place).await;
            self.admit(Gate::admits_writes)?;
            match (turn, &*self.0.no_majority.lock()) {
                (Ok(turn), _) => return Ok(turn),
                // Whoever holds the turn is most likely waiting for the same missing majority.
                (_, Some((error, at))) if at.elapsed() < 3 * DECREE_TIME => {
                    return Err(error.clone());
                }
                _ if deadline < latest => deadline += DECREE_TIME,
                _ => return Err(ApiError::new(Code::Overloaded, Refusal::Busy)),
            }
        }
    }

    /// Looks at the engine's fleet state, which has only what readers can already see.
    pub(super) async fn with_fleet_state<T: Send + 'static>(
        &self,
        look: impl FnOnce(&FleetState) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let seen = self.0.engine.inspect(move |running| look(running.engine.fleet_state())).await;
        seen.ok_or_else(|| self.not_ready())
    }

    pub(super) fn decided(&self, outcome: Result<u64, Refusal>) -> Result<u64, ApiError> {
        *self.0.no_majority.lock() = None;
        outcome.map_err(|refusal| self.refused(refusal))
    }

    pub(super) fn refused(&self, refusal: Refusal) -> ApiError {
        let code = match &refusal {
            Refusal::NoMajority { silent, recovering } => {
                let error = self
                    .0
                    .disk
                    .with_fleet_state(|fleet_state| no_majority(fleet_state, silent, recovering));
                *self.0.no_majority.lock() = Some((error.clone(), Instant::now()));
                return error;
            }
            Refusal::Busy => Code::Overloaded,
            Refusal::Stale
            | Refusal::Running(_)
            | Refusal::TooFewLeft
            | Refusal::NobodyStays
            | Refusal::MajorityAnswers
            | Refusal::Unheard(_)
            | Refusal::Behind(_)
            | Refusal::Voiceless(_)
            | Refusal::Alive(_)
            | Refusal::Blocked => Code::Conflict,
            Refusal::Undecided => Code::UnknownOutcome,
        };
        ApiError::new(code, refusal)
    }
}

fn no_majority(fleet_state: &FleetState, silent: &[MemberId], recovering: &[MemberId]) -> ApiError {
    let mut message = format!(
        "nothing changed: no majority of the {} voters answered",
        fleet_state.voters().len()
    );
    for (what, ids) in [("silent", silent), ("restarted and waiting for other voters", recovering)]
    {
        let name = |id: &MemberId| {
            fleet_state.member(*id).map_or(id.to_string(), |m| m.member_info.name.clone())
        };
        if !ids.is_empty() {
            message +=
                &format!("; {what}: {}", ids.iter().map(name).collect::<Vec<_>>().join(", "));
        }
    }
    ApiError::new(Code::NoMajority, message)
}
