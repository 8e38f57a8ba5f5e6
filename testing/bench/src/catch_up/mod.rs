//! The catch-up scenarios: some nodes are away while a gap is written, and come back during a
//! run of the workload.

mod gap;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use meshrow_api::{Counters, Members};
use meshrow_workload::Workload;
use tokio::time::{Instant, sleep, sleep_until};

use crate::check::Sample;
use crate::drive::Run;
use crate::drive::faults::Injector;
use crate::fleet::Fleet;
use crate::http::Route;
use crate::{Action, Options, Scenario};

/// Larkspan has 60 regions, so one of them makes this part of the writes.
const REGIONS: u64 = 60;
const MOST_VOTERS: usize = 7;
const MEMORY_EVERY: Duration = Duration::from_millis(250);
/// A fleet that takes longer has no use for figures.
pub(crate) const PATIENCE: Duration = Duration::from_secs(600);

/// Who leaves and who stays.
#[derive(Clone)]
pub(crate) struct Sides {
    pub away: Vec<usize>,
    pub home: Vec<usize>,
    /// Whether those away are cut off and running, or else stopped.
    pub cut_off: bool,
}

/// A table's position, and a row's number in it.
pub(crate) type RowId = (u8, u32);

/// What was written before the run, while the nodes were apart.
#[derive(Default)]
pub(crate) struct Gap {
    pub took: Duration,
    /// For each side of a cut, its nodes and the rows that the other side replaced.
    unseen: Vec<(Vec<usize>, HashSet<RowId>)>,
    /// An earlier run wrote it, so any row may be among those.
    unknown: bool,
}

impl Gap {
    /// Whether `node` may have edited a row that had been replaced behind its back.
    pub fn replaced_unseen(&self, row: RowId, node: usize) -> bool {
        self.unknown
            || self.unseen.iter().any(|(nodes, rows)| nodes.contains(&node) && rows.contains(&row))
    }
}

/// What was seen from the return on.
pub(crate) struct Return {
    pub at: Duration,
    /// For each node, how long until it answered with all that was written before the return.
    pub caught_up: Vec<Duration>,
    pub before: Vec<Counters>,
    pub after: Vec<Counters>,
    /// Each node's most memory.
    pub peak_bytes: Vec<u64>,
}

impl Sides {
    /// `None` for a scenario in which nobody leaves.
    pub fn of(fleet: &Fleet, options: &Options) -> Result<Option<Self>> {
        let (count, regions) = (fleet.members.len(), fleet.regions());
        let region = |node: usize| fleet.members[node].host.region.as_str();
        let in_last = |last: usize, node| regions[regions.len() - last..].contains(&region(node));
        let is_away = |&node: &usize| match options.scenario {
            Scenario::Region => in_last(1, node),
            Scenario::Halves if regions.len() > 1 => in_last(regions.len() / 2, node),
            Scenario::Halves => node >= count.div_ceil(2),
            _ => node + usize::from(options.away) >= count,
        };
        let cut_off = match options.scenario {
            Scenario::Workload | Scenario::Load | Scenario::Reads | Scenario::BadHour => {
                return Ok(None);
            }
            Scenario::Empty | Scenario::Behind => false,
            Scenario::Region | Scenario::Halves => true,
        };
        let (away, home): (Vec<_>, Vec<_>) = (0..count).partition(is_away);
        ensure!(
            fleet.stand_in.is_some() || options.only_gap || options.start_at.is_some(),
            "this scenario needs a stand-in fleet (--dir or --nodes), or --start-at if you bring the nodes back"
        );
        ensure!(!away.is_empty() && !home.is_empty(), "this scenario needs more nodes or regions");
        Ok(Some(Self { away, home, cut_off }))
    }

    /// Sends the nodes away and writes the gap.
    pub async fn part(
        &self,
        fleet: &Arc<Fleet>,
        faults: &Injector,
        data: &Arc<dyn Workload>,
        options: &Options,
        seed: u64,
    ) -> Result<Gap> {
        if options.scenario == Scenario::Empty && fleet.stand_in.is_some() {
            await_voters(fleet, self.home[0]).await?;
        }
        faults.act(if self.cut_off { Action::Partition } else { Action::Kill }, &self.away).await?;
        if options.skip_gap && !self.cut_off {
            // A kept fleet starts with a cut, so that those who are behind stay so.
            faults.act(Action::Heal, &[]).await?;
        }
        let away_rows = match options.scenario {
            _ if options.skip_gap => return Ok(Gap { unknown: true, ..Gap::default() }),
            Scenario::Empty => {
                faults.act(Action::Wipe, &self.away).await?;
                return Ok(Gap::default());
            }
            Scenario::Region => options.away_gap.unwrap_or(options.gap / REGIONS),
            Scenario::Halves => options.away_gap.unwrap_or(options.gap / 2),
            _ => 0,
        };
        let started = Instant::now();
        let bar = crate::progress::stage("Writing the gap".into(), Some(options.gap));
        let batch_rows = options.gap_batch.get();
        let side =
            |nodes, rows, seed| gap::Side { fleet, data, nodes, rows, batch_rows, seed, bar: &bar };
        let home = side(&self.home, options.gap - away_rows, seed ^ 1 << 62);
        let away = side(&self.away, away_rows, seed ^ 1 << 63);
        let (by_home, by_away) = tokio::try_join!(home.write(!self.cut_off), away.write(false))?;
        let unseen = vec![(self.away.clone(), by_home), (self.home.clone(), by_away)];
        let unseen = if self.cut_off { unseen } else { Vec::new() };
        Ok(Gap { took: started.elapsed(), unseen, unknown: false })
    }

    /// What each side holds before the return. Nodes that are stopped have nothing of their own.
    pub async fn sample(&self, fleet: &Fleet, data: &dyn Workload) -> Result<[Sample; 2]> {
        let other = if self.cut_off { &self.away } else { &self.home };
        let [home, other] = [&self.home, other].map(|it| Sample::take(&fleet.members[it[0]], data));
        Ok(tokio::try_join!(home, other)?.into())
    }

    /// Brings the nodes back at the set time, and follows them until all have caught up.
    pub async fn reunite(&self, run: &Run, faults: &Injector) -> Result<Return> {
        let fleet = &run.fleet;
        sleep_until(run.start + run.options.offset(run.options.back_at)).await;
        let marks = fleet.mark_all(&fleet.running()).await?;
        let before = counters(fleet).await;
        let (at, back) = (run.now(), Instant::now());
        match self.cut_off {
            true => faults.act(Action::Heal, &[]).await?,
            false => faults.act(Action::Start, &self.away).await?,
        }
        let all = fleet.all();
        let caught_up = fleet.time_until_held(&all, &marks, back, PATIENCE);
        let mut peak_bytes = vec![0; fleet.members.len()];
        let caught_up = tokio::select! {
            caught_up = caught_up => caught_up.context("the nodes did not catch up")?,
            never = watch_memory(fleet, &mut peak_bytes) => never,
        };
        Ok(Return { at, caught_up, before, after: counters(fleet).await, peak_bytes })
    }
}

/// The last node of a new fleet answers a moment before it gets its seat. Until then the nodes to
/// be emptied may be half of the voters, whose loss needs force.
async fn await_voters(fleet: &Fleet, node: usize) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let reply = fleet.members[node].http.send(Route::Members, Default::default()).await?;
        let Members { members } = serde_json::from_slice(&reply.ok()?)?;
        let seats = fleet.members.len().min(MOST_VOTERS);
        if seats <= 2 || members.iter().filter(|member| member.voter).count() >= seats {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "the fleet has not seated its voters");
        sleep(Duration::from_millis(50)).await;
    }
}

/// Zeros for a node that is down.
async fn counters(fleet: &Fleet) -> Vec<Counters> {
    let statuses = join_all(fleet.members.iter().map(|member| member.http.status())).await;
    statuses
        .into_iter()
        .map(|it| it.ok().flatten().map(|it| it.counters).unwrap_or_default())
        .collect()
}

async fn watch_memory(fleet: &Fleet, peaks: &mut [u64]) -> ! {
    loop {
        for (peak, counters) in peaks.iter_mut().zip(counters(fleet).await) {
            *peak = counters.rss_anon_bytes.max(*peak);
        }
        sleep(MEMORY_EVERY).await;
    }
}
