//! A janitor's rounds: it hides dead members' leases, clears away retired members', and deletes
//! expired rows. Every node runs them, and most find that they are no janitor.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use meshrow_api::words::span;
use meshrow_api::{ApiError, Value};
use meshrow_core::lease::{Duty, Janitor, Sweep};
use meshrow_store::clock;
use meshrow_values::timestamp_of;
use tokio::time::sleep;

use super::tables::{self, Swept, Tables, lease_in, presence_in};
use super::{Job, Node};

/// How often the tables are searched for the rows of members that have gone.
const SEARCH_GAP: Duration = Duration::from_secs(2);
/// Rows that are this many seconds overdue draw a warning.
const LONG_OVERDUE: u64 = 300;

#[derive(Default)]
struct Rounds {
    janitor: Janitor,
    /// By table.
    sweeps: HashMap<u32, Sweep<Vec<Value>>>,
    is_on_duty: bool,
    searched: Option<Instant>,
    /// The last round has left rows that are due.
    has_more: bool,
}

impl Node {
    pub(super) async fn be_janitor(&self, job: Job) {
        let mut rounds = Rounds::default();
        loop {
            let began = Instant::now();
            let pause = self.end_round(job, self.janitors_round(job, &mut rounds).await);
            // A long sweep takes half of the time, here and so on each peer.
            let has_more = std::mem::take(&mut rounds.has_more);
            sleep(if has_more { began.elapsed().min(pause) } else { pause }).await;
        }
    }

    /// How long ago the earliest deadline of any row passed.
    pub(in crate::node) fn overdue_seconds(&self) -> u64 {
        self.0.leases.overdue_seconds.iter().map(|it| it.load(Relaxed)).max().unwrap_or(0)
    }

    pub(super) fn overdue_warning(&self) -> Option<String> {
        let overdue = Some(self.overdue_seconds()).filter(|it| *it >= LONG_OVERDUE)?;
        Some(format!(
            "a row is still here {} after its deadline. Rows expire only once two clocks, and most \
             that a voter hears, have passed it",
            span(overdue)
        ))
    }

    async fn janitors_round(&self, job: Job, rounds: &mut Rounds) -> Result<bool, ApiError> {
        let tables = self.swept_tables().await?;
        let expiring =
            tables.expiring.iter().filter(|it| it.is_linearizable == (job == Job::ByLeader));
        let (expiring, has_leases) =
            (Vec::from_iter(expiring), tables.has_leases && job == Job::Janitor);
        if !has_leases && expiring.is_empty() {
            self.0.leases.overdue_seconds[job as usize].store(0, Relaxed);
            return Ok(false);
        }
        // The rows are read first, so that the outlook is no older than they are.
        let (mut presences, mut holders) = (None, None);
        if rounds.is_on_duty && has_leases {
            let rows = self.look_up(tables::presences()).await?;
            let rows =
                presences.insert(Vec::from_iter(rows.iter().filter_map(|it| presence_in(it))));
            if rounds.searched.is_none_or(|at| at.elapsed() >= SEARCH_GAP) {
                let found = holders.insert(BTreeSet::from_iter(rows.iter().map(|it| it.member)));
                for query in tables.holders() {
                    let leases = self.look_up(query).await.unwrap_or_default();
                    found.extend(leases.iter().filter_map(|row| Some(lease_in(row)?.holder)));
                }
                rounds.searched = Some(Instant::now());
            }
        }
        let (outlook, ..) = self.outlook().await?;
        rounds.is_on_duty = outlook.duty.is_some();
        if let Some((duty, rows)) = outlook.duty.as_ref().zip(presences) {
            let verdicts = rounds.janitor.judge(outlook.now, duty, &rows);
            if !verdicts.doubted.is_empty() {
                self.0.engine.call(move |it| it.engine.doubt_deaths(&verdicts.doubted)).await;
            }
            if !verdicts.hidden.is_empty() {
                self.tend(&tables, verdicts.hidden.into_iter().map(tables::hide).collect()).await?;
            }
        }
        if let Some((duty, holders)) = outlook.duty.as_ref().zip(holders) {
            for member in rounds.janitor.departed(outlook.now, duty, &holders) {
                let results = self.tend(&tables, tables.clear(member)).await?.results;
                if results.iter().any(|it| it.rows_affected >= tables::BATCH) {
                    (rounds.has_more, rounds.searched) = (true, None);
                }
            }
        }
        rounds.sweeps.retain(|id, _| expiring.iter().any(|it| it.id == *id));
        let (mut overdue, mut outcome) = (0, Ok(true));
        for table in expiring {
            // One table's failure holds up no other.
            match self.sweep(rounds, (&tables, table), outlook.duty.as_ref()).await {
                Ok(seconds) => overdue = overdue.max(seconds),
                Err(error) => outcome = Err(error),
            }
        }
        self.0.leases.overdue_seconds[job as usize].store(overdue, Relaxed);
        outcome
    }

    /// Gives the seconds by which the table's oldest row is then overdue.
    async fn sweep(
        &self,
        rounds: &mut Rounds,
        (tables, table): (&Tables, &Swept),
        duty: Option<&Duty>,
    ) -> Result<u64, ApiError> {
        let mut oldest = self.look_up(table.oldest()).await?.pop();
        if let Some((duty, passed)) = duty.and_then(|it| Some((it, it.passed?))) {
            let passed = timestamp_of(SystemTime::UNIX_EPOCH + Duration::from_micros(passed));
            let expired = |row: &Option<Vec<Value>>| {
                row.clone().filter(|row| row[0].as_str() <= passed.as_str())
            };
            let sweep = rounds.sweeps.entry(table.id).or_default();
            if sweep.is_due(self.lease_time(), duty, expired(&oldest)) {
                self.tend(tables, vec![table.expire(passed.clone())]).await?;
                oldest = self.look_up(table.oldest()).await?.pop();
                sweep.swept(expired(&oldest));
                rounds.has_more |= expired(&oldest).is_some();
            }
        }
        let now = clock::time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let deadline = oldest.and_then(|row| row[1].as_i64()).unwrap_or(i64::MAX);
        Ok((now.as_secs() as i64).saturating_sub(deadline).max(0) as u64)
    }
}
