//! Giving peers what this node holds, before it stops.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use meshrow_api::words::count;
use meshrow_core::consensus::Refusal;
use meshrow_core::engine::HandedOver;
use meshrow_core::fleet_state::FleetState;
use meshrow_store::refused;
use tokio::time::timeout;

use super::Node;

/// How long a stopping node waits for a peer to take writes that only it holds. It is within
/// the time that the systemd unit allows.
const STOP_TIME: Duration = Duration::from_secs(45);
const STOP_STEP: Duration = Duration::from_millis(20);
/// How long it still waits when it is hurried. A wrapper may pass on a signal that the node got too.
const HURRIED_TIME: Duration = Duration::from_secs(1);

const OVER: HandedOver = HandedOver { is_safe: false, was_shared: false, is_over: true };

const NOT_HANDED_OVER: &str = "stopped, but no peer confirmed that it will keep the last writes that this node holds. They are safe in its \
     directory and will spread when it starts again: do not retire it or delete the directory first";

/// The end of a stop that was clean, but after which this directory may be the last copy.
#[derive(Debug)]
pub struct StoppedLast;

impl StoppedLast {
    pub const EXIT_STATUS: u8 = 3;
}

impl fmt::Display for StoppedLast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            "stopped. Peers had all that this node holds, but they have stopped too, and are too few to \
             show that this directory can go: keep it",
        )
    }
}

impl Node {
    /// Tells peers, while `work` goes on, that this node is stopping and may still write.
    pub(crate) async fn announce_stop_during<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            self.0.engine.hand_over(true).await;
            if let Ok(outcome) = timeout(STOP_STEP, &mut work).await {
                return outcome;
            }
        }
    }

    /// The last step of a clean stop, once clients have had their time. It fails unless peers hold
    /// all that this node does, and it has left if it was to. `hurried` cuts the wait short.
    pub(crate) async fn hand_over(&self, hurried: impl Future<Output = ()>) -> Result<()> {
        let mut progress = HandedOver::default();
        let is_to_leave = self.0.config.leave_on_stop && !self.has_left();
        let mut refusal = is_to_leave.then_some(Refusal::Undecided);
        let handing_over = async {
            self.announce_stop_during(self.end_writes()).await;
            if is_to_leave {
                refusal = self.announce_stop_during(self.leave_at_stop()).await.err();
            }
            while !progress.is_over {
                progress = self.hand_over_step().await;
                tokio::time::sleep(STOP_STEP).await;
            }
        };
        let hurried = async {
            hurried.await;
            tracing::warn!("a second signal cuts the wait for peers short");
            tokio::time::sleep(HURRIED_TIME).await;
        };
        tokio::select! {
            _ = timeout(STOP_TIME, handing_over) => {}
            () = hurried => {}
        }
        let refusal = refusal.filter(|_| !self.has_left());
        ensure!(progress.is_safe || progress.was_shared, NOT_HANDED_OVER);
        if let Some(what) = self.left_behind() {
            bail!("stopped, but do not delete the directory yet: {what}");
        }
        match refusal {
            None if progress.is_safe => Ok(()),
            None | Some(Refusal::NobodyStays) => bail!(StoppedLast),
            Some(refusal) => bail!(
                "stopped, but could not leave its fleet ({}); start it again, or retire it from another node",
                self.explain(refusal)
            ),
        }
    }

    /// What else of value the directory has, that no peer will take.
    pub(super) fn left_behind(&self) -> Option<String> {
        let stats = self.0.disk.stats();
        let stranded = count(stats.stranded, "stranded transaction");
        let stranded = format!("it keeps {stranded}, for `meshrow stranded` to replay or discard");
        let disputed = "it refuses a table whose rows differ between nodes, and its own may be the right \
             ones; settle that with `meshrow choose`";
        let disputed = refused::is_any().then(|| disputed.into());
        let needed = self.0.disk.keeps_rows_for().map(|name| {
            format!(
                "{name} refuses a table whose rows differ between nodes, and this node's may be the \
                 right ones; settle that with `meshrow choose`"
            )
        });
        (stats.stranded > 0).then_some(stranded).or(stats.unsalvaged).or(disputed).or(needed)
    }

    /// After this, no client is told of a write that the engine has not heard of.
    async fn end_writes(&self) {
        // A schema change that has begun may yet pass, and a later one finds the gate closed.
        drop(self.0.proposing.lock().await);
        self.0.disk.end_writes().await;
    }

    async fn hand_over_step(&self) -> HandedOver {
        let progress = self.0.engine.hand_over(false).await;
        let gate = self.0.gate.borrow().clone();
        match progress {
            _ if gate.left().is_some() => HandedOver { is_safe: true, ..OVER },
            _ if gate.is_rebuilding() => OVER,
            Some(progress) => progress,
            None if gate.has_failed() => {
                // With its storage down, the node hears no peer, and cannot tell what any still holds.
                let needs_no_peer = |fleet_state: &FleetState| {
                    !fleet_state.is_empty() && fleet_state.members().nth(1).is_none()
                };
                HandedOver { is_safe: self.0.disk.with_fleet_state(needs_no_peer), ..OVER }
            }
            None => HandedOver::default(),
        }
    }
}
