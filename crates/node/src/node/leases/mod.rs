//! Leases, and rows that expire. [`meshrow_core::lease`] decides, and these modules read and write.

mod holding;
mod janitor;
mod requests;
mod tables;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use meshrow_api::{ApiError, Code};
use meshrow_core::ids::{MemberId, OriginId};
use meshrow_core::lease::Outlook;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::holding::Holding;
use self::tables::Tables;
use super::Node;
use crate::gate::Gate;

/// The time between two looks at the tables.
const ROUND: Duration = Duration::from_millis(200);
/// The same while the schema has no such table.
const IDLE_ROUND: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Leases {
    /// Present once this run has read its leases.
    holding: Arc<Mutex<Option<Holding>>>,
    has_read: Notify,
    /// Begins the holder's next round at once.
    hurry: Notify,
    /// For the schema with this number.
    tables: Mutex<Option<(u64, Arc<Tables>)>>,
    /// By job.
    overdue_seconds: [AtomicU64; 3],
    /// Why each job's rounds fail, while they do.
    troubles: Mutex<[Option<String>; 3]>,
}

#[derive(Clone, Copy, PartialEq)]
enum Job {
    Holder,
    Janitor,
    /// Sweeps linearizable tables. It may wait for a leader, and must hold up nothing else.
    ByLeader,
}

impl Node {
    /// Runs until the node stops. It must run on a thread that serves clients, since a lease's timer
    /// is to stand still whenever that does.
    pub(crate) async fn tend_leases(self) {
        self.judge_leased_rows();
        tokio::select! {
            () = self.time_leases() => {}
            () = self.hold_leases() => {}
            () = self.be_janitor(Job::Janitor) => {}
            () = self.be_janitor(Job::ByLeader) => {}
            () = self.stopping() => {}
        }
    }

    pub(super) fn lease_warnings(&self) -> Vec<String> {
        let troubles = self.0.leases.troubles.lock().clone();
        troubles.into_iter().flatten().chain(self.overdue_warning()).collect()
    }

    async fn outlook(&self) -> Result<(Outlook, MemberId, OriginId), ApiError> {
        self.admit(Gate::admits_writes)?;
        let look = self.0.engine.call(|it| (it.outlook(), it.member, it.origin));
        look.await.ok_or_else(|| self.not_ready())
    }

    /// Takes a round's outcome, which says whether it found any table, and gives the time until the next.
    fn end_round(&self, job: Job, outcome: Result<bool, ApiError>) -> Duration {
        let mut trouble = None;
        if let Err(error) = &outcome {
            // The schema may have changed.
            *self.0.leases.tables.lock() = None;
            let is_passing = matches!(
                error.code,
                Code::Conflict | Code::Overloaded | Code::NoMajority | Code::UnknownOutcome
            ) || self.admit(Gate::admits_writes).is_err();
            let what = match job {
                Job::Holder => "keep its leases",
                Job::Janitor | Job::ByLeader => "delete the rows that have ended",
            };
            trouble = (!is_passing).then(|| format!("this node cannot {what}: {error}"));
        }
        let known = &mut self.0.leases.troubles.lock()[job as usize];
        trouble.iter().filter(|_| known.is_none()).for_each(|it| tracing::warn!("{it}"));
        *known = trouble;
        if outcome == Ok(false) { IDLE_ROUND } else { ROUND }
    }
}
