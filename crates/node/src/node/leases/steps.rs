//! The steps of the node's own jobs. Each concerns one table or member, and fails by itself.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, Statement, WriteReply};

use super::Node;
use super::tables::{Tables, Turn};
use crate::gate::Gate;

/// A step that has failed is not tried again for this long, and for this many times as long as it took.
const REST: (Duration, u32) = (Duration::from_secs(1), 4);
/// A failure is forgotten once the step has not been wanted for this long, as when its table has gone.
const MEMORY: Duration = Duration::from_secs(15);
/// A node that is too busy for a step gives a warning after this long.
const PATIENCE: Duration = Duration::from_secs(5);

/// The steps that have lately failed, by what they do.
#[derive(Default)]
pub(super) struct Setbacks(BTreeMap<String, Setback>);

struct Setback {
    /// The most rows that the step may take.
    batch: u64,
    rests_until: Instant,
    /// Present until it works again, with the time of the first failure.
    failure: Option<(ApiError, Instant)>,
    is_warned_of: bool,
}

/// The outcome of deletes that each take a limited number of rows.
pub(super) struct Deleted {
    pub reply: WriteReply,
    /// For each statement, whether it may have left rows.
    pub has_more: Vec<bool>,
}

impl Setbacks {
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let current = self.0.iter().filter(|(_, it)| it.is_warned_of && it.is_recent());
        current.filter_map(|(what, it)| Some(warning(what, &it.failure.as_ref()?.0)))
    }

    /// Gives the step's batch, or its last error while it rests.
    fn begin(&mut self, what: &str, most: u64) -> Result<u64, ApiError> {
        self.0.retain(|_, it| it.is_recent());
        match self.0.get(what) {
            Some(Setback { failure: Some((error, _)), rests_until, .. })
                if Instant::now() < *rests_until =>
            {
                Err(error.clone())
            }
            known => Ok(known.map_or(most, |it| it.batch.min(most))),
        }
    }

    fn succeeded(&mut self, what: &str) {
        if let Some(setback) = self.0.get_mut(what) {
            (setback.failure, setback.is_warned_of) = (None, false);
        }
    }

    /// Says whether to try again at once, with fewer rows.
    fn failed(&mut self, what: &str, (batch, began): (u64, Instant), error: &ApiError) -> bool {
        let now = Instant::now();
        let new = || Setback { batch, rests_until: now, failure: None, is_warned_of: false };
        let setback = self.0.entry(what.into()).or_insert_with(new);
        setback.rests_until = now;
        if batch > 1 && matches!(error.code, Code::TooLarge | Code::Timeout) {
            setback.batch = batch / 2;
            return error.code == Code::TooLarge;
        }
        let since = setback.failure.take().map_or(now, |it| it.1);
        setback.failure = Some((error.clone(), since));
        let is_lasting = match error.code {
            // The schema has just changed, or other warnings tell of the voters.
            Code::Conflict | Code::NoMajority | Code::UnknownOutcome => false,
            Code::Overloaded => now >= since + PATIENCE,
            _ => {
                setback.rests_until += REST.0 + REST.1 * (now - began);
                true
            }
        };
        if is_lasting && !setback.is_warned_of {
            tracing::warn!("{}", warning(what, error));
        }
        setback.is_warned_of = is_lasting;
        false
    }
}

impl Setback {
    fn is_recent(&self) -> bool {
        Instant::now() < self.rests_until + MEMORY
    }
}

fn warning(what: &str, error: &ApiError) -> String {
    format!("this node cannot {what}: {error}")
}

impl Node {
    /// Runs `work` for at `most` so many rows, and halves that while it is too large. `what` names the
    /// step in status if it keeps failing, so a caller need only go on to its next.
    pub(super) async fn try_step<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        what: &str,
        most: u64,
        work: impl Fn(u64) -> F,
    ) -> Result<T, ApiError> {
        let setbacks = &self.0.leases.setbacks;
        loop {
            let (batch, began) = (setbacks.lock().begin(what, most)?, Instant::now());
            let error = match work(batch).await {
                Err(error) => error,
                done => {
                    setbacks.lock().succeeded(what);
                    return done;
                }
            };
            // The schema may have changed.
            *self.0.leases.tables.lock() = None;
            let is_closed = self.admit(Gate::admits_writes).is_err();
            if is_closed || !setbacks.lock().failed(what, (batch, began), &error) {
                return Err(error);
            }
        }
    }

    /// A step of one transaction, for which `statements` also gives the most rows that each deletes.
    pub(super) async fn delete(
        &self,
        what: &str,
        (tables, turn, most): (&Tables, Turn, u64),
        statements: impl Fn(u64) -> (Vec<Statement>, u64) + Sync,
    ) -> Result<Deleted, ApiError> {
        let work = |batch| {
            let (statements, each) = statements(batch);
            async move {
                let reply = self.tend((tables, turn), statements).await?;
                let has_more = reply.results.iter().map(|it| it.rows_affected >= each).collect();
                Ok(Deleted { reply, has_more })
            }
        };
        self.try_step(what, most, work).await
    }
}
