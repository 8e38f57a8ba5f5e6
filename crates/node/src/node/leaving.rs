//! Leaving the fleet for good, at an operator's word or at a stop.

use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, Retired};
use meshrow_core::consensus::Refusal;
use meshrow_core::engine::State;

use super::Node;
use crate::gate::Gate;
use crate::host::Running;

/// With the time to call it off, that is within the 30 s that Kubernetes gives a pod.
const LEAVE_TIME: Duration = Duration::from_secs(20);

impl Node {
    /// Hands this node's writes and seat to the others, and has its member retired. The node then
    /// answers nothing until it is stopped. If this is refused, the node carries on.
    pub async fn leave(&self) -> Result<Retired, ApiError> {
        let turn = self.operators_turn().await;
        if let Some(left) = self.0.gate.borrow().left() {
            return Ok(left.clone());
        }
        let _turn = turn?;
        if let Some(what) = self.left_behind() {
            return Err(ApiError::new(Code::Conflict, format!("nothing changed: {what}")));
        }
        self.0.engine.leave(LEAVE_TIME).await.map_err(|refusal| self.explain(refusal))?;
        let has_left = |gate: &Gate| gate.left().is_some();
        let mut gate = self.0.gate.subscribe();
        let left = gate.wait_for(has_left).await.ok().and_then(|it| it.left().cloned());
        left.ok_or_else(|| self.not_ready())
    }

    /// A node that is still starting may be a member, and even the last. So it first goes on starting.
    /// So does one that has asked to join, since it may have been admitted without knowing.
    pub(super) async fn leave_at_stop(&self) -> Result<(), Refusal> {
        let deadline = Instant::now() + LEAVE_TIME;
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            let stays_out = self.0.engine.stay_out().await;
            match self.0.engine.inspect(|running| running.engine.state()).await {
                _ if stays_out || self.has_left() => return Ok(()),
                _ if self.left_behind().is_some() => return Err(Refusal::Busy),
                Some(State::Ready) => return self.0.engine.leave(left).await.map(drop),
                _ if left.is_zero() => return Err(Refusal::Busy),
                _ => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    }

    pub(super) fn explain(&self, refusal: Refusal) -> ApiError {
        if !self.0.disk.with_fleet_state(|it| it.is_empty() || it.has_format_5()) {
            let why = "nothing changed: leaving needs the fleet's format 5, so first start every member on this release. \
                       Or stop this one, and retire it from another";
            return ApiError::new(Code::Conflict, why);
        }
        self.refused(refusal)
    }

    /// The engine says that its member has left.
    pub(crate) fn note_left(&self, running: &Running) {
        let (id, name) = (running.member.to_string(), self.0.config.name.clone());
        let token = running.engine.fleet_state().decree_stamp().to_string();
        self.change_gate(|gate| gate.leave(Retired { id, name, token }));
    }

    pub(crate) fn has_left(&self) -> bool {
        self.0.gate.borrow().left().is_some()
    }
}
