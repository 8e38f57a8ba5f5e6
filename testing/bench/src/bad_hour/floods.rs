//! The phases whose trouble is many writes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use meshrow_workload::{Traffic, WriteConfig};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Cause, LEAD, ORIGIN, Scene, Trouble};
use crate::Action;
use crate::catch_up::PATIENCE;
use crate::drive::faults::main_relays;
use crate::drive::pace;
use crate::drive::stream::{Prepared, Source, Stream};
use crate::drive::writes::{self, Client, Manner, Record};

/// The client in a retry loop has this many connections, and its transaction this many rows.
const RETRY_CONNECTIONS: usize = 32;
const RETRY_ROWS: usize = 100;

impl Scene<'_> {
    pub async fn calm(&self) -> Result<Trouble> {
        self.converge(Vec::new(), self.usual_end()).await
    }

    pub async fn burst(&self) -> Result<Trouble> {
        self.converge(self.flood(Traffic::Usual, self.usual_end()).await?, self.usual_end()).await
    }

    /// Each connection sends the same transaction again as soon as it has any reply.
    pub async fn retries(&self) -> Result<Trouble> {
        let (run, at, end) = (self.run.clone(), self.at, self.usual_end());
        let start_micros = run.start_micros + at.as_micros() as i64;
        let config = WriteConfig { start_micros, ..self.config(Traffic::Edits(RETRY_ROWS)) };
        let mut write = run.data.writes(config).next().context("the workload has no writes")?;
        (write.node, write.strict) = (ORIGIN, false);
        let prepared = Prepared::new(&run, Source::Heavy, write, false);
        let client = Client::new(&run, self.watch, 1);
        let tries = pace::on_own_thread(move || async move {
            sleep_until(run.start + at).await;
            let connection = async |_| {
                let mut tries = Vec::new();
                while tries.is_empty() || run.now() < end {
                    let mut prepared = prepared.clone();
                    prepared.write.due = run.now();
                    tries.push(client.send(prepared, Manner::Hasty).await);
                }
                tries
            };
            Ok(join_all((0..RETRY_CONNECTIONS).map(connection)).await)
        });
        self.converge(tries.await?.into_iter().flatten().collect(), end).await
    }

    /// The node dies halfway through a burst, and is started again at its end.
    pub async fn death(&self) -> Result<Trouble> {
        let (run, fleet, end) = (self.run, &self.run.fleet, self.usual_end());
        let killed = (self.at + end) / 2;
        let outage = async {
            // A busy node would take half of the burst with it, and a lone reader all of the reads.
            let mut nodes = fleet.all();
            let is_busy = |node| run.data.busy_nodes().iter().any(|&it| run.writer_for(it) == node);
            nodes.retain(|&node| !is_busy(node) && run.readers() != [node]);
            let victim = main_relays(fleet, &nodes).await.pop().or(nodes.pop()).unwrap_or(ORIGIN);
            sleep_until(run.start + killed).await;
            self.faults.act(Action::Kill, &[victim]).await?;
            sleep_until(run.start + end).await;
            self.faults.act(Action::Start, &[victim]).await?;
            while fleet.members[victim].uptime().is_none() {
                ensure!(run.now() < end + PATIENCE, "{} did not come back", fleet.name(victim));
                sleep(Duration::from_millis(10)).await;
            }
            Ok(victim)
        };
        let (writes, victim) = tokio::try_join!(self.flood(Traffic::Usual, end), outage)?;
        let trouble = self.converge(writes, end).await?;
        Ok(Trouble { excuse: Cause::Dead(victim).during(killed..run.now()), ..trouble })
    }

    /// The sides meet again once they have acknowledged all of the gap.
    pub async fn split(mut self) -> Result<Trouble> {
        let (run, fleet) = (self.run, &self.run.fleet);
        let (count, regions) = (usize::from(run.options.sides), fleet.regions());
        let side_of = |node: usize| {
            let region = regions.iter().position(|&it| it == fleet.members[node].host.region);
            region.filter(|_| regions.len() >= count).unwrap_or(node) % count
        };
        let sides: Vec<_> = fleet.all().into_iter().map(side_of).collect();
        let cut = self.at;
        sleep_until(run.start + cut).await;
        for side in 1..count {
            let nodes: Vec<_> =
                fleet.all().into_iter().filter(|&node| sides[node] == side).collect();
            self.faults.act(Action::Partition, &nodes).await?;
        }
        self.at = run.now() + LEAD;
        let end = self.at + Duration::from_secs_f64(run.options.gap as f64 / self.peak_rate);
        let writes = self.flood(Traffic::Conflicts, end).await?;
        self.faults.act(Action::Heal, &[]).await?;
        let healed = run.now();
        let excuse = Cause::Cut(sides).during(cut..healed);
        Ok(Trouble { excuse, ..self.converge(writes, healed).await? })
    }

    pub(super) fn usual_end(&self) -> Duration {
        self.at + Duration::from_secs_f64(self.run.options.phase_secs)
    }

    fn config(&self, traffic: Traffic) -> WriteConfig {
        WriteConfig { traffic, ..WriteConfig::new(self.seed, self.peak_rate) }
    }

    async fn flood(&self, traffic: Traffic, end: Duration) -> Result<Vec<Record>> {
        let stream = Stream::new(self.run, Source::Heavy, self.at..end, self.config(traffic));
        writes::drive(self.run, self.watch, stream).await
    }

    /// Waits until every node holds all that has been acknowledged, and times that from `since`.
    pub(super) async fn converge(&self, writes: Vec<Record>, since: Duration) -> Result<Trouble> {
        sleep_until(self.run.start + since).await;
        self.run.fleet.settle(Instant::now() + PATIENCE).await?;
        let converge = self.run.now() - since;
        let committed = || writes.iter().filter(|record| record.outcome.is_committed());
        let rows = committed().map(|record| record.rows() as u64).sum();
        let work = committed().map(|record| record.ended).fold(self.at, Duration::max) - self.at;
        Ok(Trouble { rows, work, converge, writes, ..Trouble::default() })
    }
}
