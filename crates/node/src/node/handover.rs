//! Giving peers what this node holds, before it stops or relies on their having it.

use std::time::{Duration, Instant};

use meshrow_core::engine::State;
use meshrow_core::ledger::Ledger;

use super::Node;
use crate::host::Running;

/// How long a stopping node waits for a peer to take writes that only it holds. It is within
/// the time that the systemd unit allows.
const STOP_TIME: Duration = Duration::from_secs(45);
/// How long it waits for more copies, once some peer is known to have its writes.
const SPARE_COPY_TIME: Duration = Duration::from_secs(2);
/// Peers that are alive are counted again after each round. Rounds double up to the second length.
const ROUND: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));

/// What a node says if it stops with writes that no peer is known to hold.
pub(crate) const NOT_HANDED_OVER: &str = "stopped, but no peer confirmed that it holds this node's last writes. They are safe in its \
     directory and will spread when it starts again: do not retire it or delete the directory first";

impl Node {
    /// Waits until two peers, or all that are alive, hold every row change that this node does.
    /// Gives how many do. Once one does, it waits only briefly for another.
    pub(super) async fn spread(&self, mut deadline: Instant) -> usize {
        let position = self.0.disk.with_ledger(Ledger::position);
        let (mut round, mut most) = (ROUND.0, 0);
        loop {
            let live = self.0.engine.inspect(|running| running.engine.live_members()).await;
            if live.is_none_or(|live| live <= most) || deadline <= Instant::now() {
                return most;
            }
            let asked = self.0.engine.confirm(None, Some(position.clone()), false, round);
            let (confirmed, holders) = asked.await.unwrap_or_default();
            if confirmed {
                return holders;
            }
            if holders > 0 || self.0.engine.inspect(is_shared).await == Some(true) {
                deadline = deadline.min(Instant::now() + SPARE_COPY_TIME);
            }
            (round, most) = (ROUND.1.min(2 * round), most.max(holders));
        }
    }

    /// The last step of a clean stop, once clients' writes have ended. It says whether this node's
    /// writes are safe without it.
    pub(crate) async fn hand_over(&self) -> bool {
        let engine = &self.0.engine;
        engine.announce_stop();
        // The engine may not be running yet.
        let is_alone = |ledger: &Ledger| ledger.members().nth(1).is_none();
        if self.0.disk.with_ledger(|ledger| is_alone(ledger) || ledger.position().is_sealed()) {
            return true;
        }
        let is_ready = engine.inspect(|running| running.engine.state() == State::Ready).await;
        is_ready == Some(true) && self.spread(Instant::now() + STOP_TIME).await > 0
            || engine.inspect(is_shared).await == Some(true)
    }
}

fn is_shared(running: &Running) -> bool {
    running.engine.has_shared_its_writes()
}
