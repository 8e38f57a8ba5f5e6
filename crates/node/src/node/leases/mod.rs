//! Leases, and rows that expire. [`meshrow_core::lease`] decides, and these modules read and write.

mod ending;
mod holding;
mod janitor;
mod requests;
mod steps;
mod tables;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use meshrow_core::ids::{MemberId, OriginId};
use meshrow_core::lease::Outlook;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use self::ending::Leftovers;
use self::holding::Holding;
use self::janitor::Rounds;
use self::steps::Setbacks;
use self::tables::Tables;
use super::Node;
use crate::gate::Gate;

/// The time between two looks at the tables.
const ROUND: Duration = Duration::from_millis(200);
/// The same for a job that has nothing to do.
const IDLE_ROUND: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Leases {
    /// Present once this run has read its leases.
    holding: Arc<Mutex<Option<Holding>>>,
    has_read: Notify,
    leftovers: Mutex<Leftovers>,
    tables: Mutex<Option<Arc<Tables>>>,
    setbacks: Mutex<Setbacks>,
    /// By job. It begins the next round at once.
    hurry: [Notify; JOBS.len()],
    /// By job.
    overdue_seconds: [AtomicU64; JOBS.len()],
}

/// Each has rounds of its own, so that one which is slow holds up no other.
#[derive(Clone, Copy, PartialEq)]
enum Job {
    /// Reads the node's leases, and searches for rows that have none.
    Reading,
    Ending,
    Draining,
    /// Keeps the node's presence row.
    Showing,
    Hiding,
    /// Deletes the leases of members that have gone.
    Clearing,
    Sweeping,
    /// Sweeps linearizable tables, and so may wait for a leader.
    ByLeader,
}

const JOBS: [Job; 8] = {
    use Job::*;
    [Reading, Ending, Draining, Showing, Hiding, Clearing, Sweeping, ByLeader]
};

/// What comes after a round.
#[derive(Clone, Copy)]
enum Pause {
    None,
    /// As long as the round took. A long sweep thus takes half of the time, here and so on each peer.
    Breath,
    Round,
    Idle,
}

impl Node {
    /// Runs until the node stops. It must run on a thread that serves clients, since a lease's timer
    /// is to stand still whenever that does.
    pub(crate) async fn tend_leases(self) {
        self.judge_leased_rows();
        tokio::select! {
            () = self.time_leases() => {}
            _ = join_all(JOBS.map(|job| self.drive(job))) => {}
            () = self.stopping() => {}
        }
    }

    async fn drive(&self, job: Job) {
        let (mut rounds, mut last_reading) = (Rounds::default(), None);
        loop {
            let began = Instant::now();
            let pause = match self.try_step("read its schema", 1, |_| self.swept_tables()).await {
                Err(_) => Pause::Round,
                Ok(tables) => match job {
                    Job::Reading => self.keep_reading(&tables, &mut last_reading).await,
                    Job::Sweeping | Job::ByLeader => {
                        self.sweep_all(&tables, job, &mut rounds).await
                    }
                    _ if !tables.has_leases => Pause::Idle,
                    Job::Ending => self.end_leases(&tables).await,
                    Job::Draining => self.drain_leases(&tables).await,
                    Job::Showing => self.keep_presence(&tables).await,
                    Job::Hiding => self.hide_the_dead(&tables, &mut rounds).await,
                    Job::Clearing => self.clear_the_departed(&tables, &mut rounds).await,
                },
            };
            let pause = match pause {
                Pause::None => Duration::ZERO,
                Pause::Breath => began.elapsed().min(ROUND),
                Pause::Round => ROUND,
                Pause::Idle => IDLE_ROUND,
            };
            let _ = timeout(pause, self.0.leases.hurry[job as usize].notified()).await;
        }
    }

    fn hurry(&self, job: Job) {
        self.0.leases.hurry[job as usize].notify_one();
    }

    pub(super) fn lease_warnings(&self) -> Vec<String> {
        self.0.leases.setbacks.lock().warnings().chain(self.overdue_warning()).collect()
    }

    /// There is none while the node takes no writes.
    async fn outlook(&self) -> Option<(Outlook, MemberId, OriginId)> {
        self.admit(Gate::admits_writes).ok()?;
        self.0.engine.call(|it| (it.outlook(), it.member, it.origin)).await
    }
}
