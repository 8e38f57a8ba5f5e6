//! Sends reads and checks each answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use meshrow_api::Value;
use meshrow_net::shaping::FineTimer;
use meshrow_workload::{Read, ReadKind, Reads};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::{Run, pace};
use crate::check::Problems;
use crate::http::{self, Endpoint, Route};
use crate::report::Percentiles;

/// Where a resolved hostname's rows have their service's id and status.
const SERVICE_COLUMN: usize = 4;
const STATUS_COLUMN: usize = 9;
/// Reads a second that keep one thread about a tenth busy, so that few wait for it.
const LANE_RATE: f64 = 1500.0;

/// Times in milliseconds of the reads due after the warm-up, and problems from the whole run.
#[derive(Default)]
pub(crate) struct Log {
    pub due: Vec<Duration>,
    pub latency_ms: Vec<f32>,
    pub lateness_ms: Vec<f32>,
    pub problems: Problems,
}

struct Record {
    due: Duration,
    started: Duration,
    ended: Duration,
    problem: Option<String>,
}

impl Log {
    pub fn latency_in(&self, during: &Range<Duration>) -> Option<Percentiles> {
        let reads = self.due.iter().zip(&self.latency_ms);
        Percentiles::of(reads.filter(|read| during.contains(read.0)).map(|read| *read.1))
    }

    fn joined(logs: Vec<Self>) -> Self {
        let mut total = Self::default();
        for log in logs {
            total.due.extend(log.due);
            total.latency_ms.extend(log.latency_ms);
            total.lateness_ms.extend(log.lateness_ms);
            total.problems.absorb(log.problems);
        }
        total
    }

    fn add(&mut self, run: &Run, record: Option<Record>) {
        let Some(Record { due, started, ended, problem }) = record else { return };
        self.problems.extend(problem);
        if due >= run.measured_from() {
            self.due.push(due);
            self.latency_ms.push(ended.saturating_sub(due).as_secs_f32() * 1e3);
            self.lateness_ms.push(started.saturating_sub(due).as_secs_f32() * 1e3);
        }
    }
}

/// The workload's mix, on the observed nodes.
///
/// Each lane has its share of the reads, and one thread that times, sends and checks them. A read
/// that is handed from thread to thread waits for a core each time, which would count as the node's.
pub(crate) async fn open_loop(run: Arc<Run>) -> Result<Log> {
    let count = run.options.read_nodes.unwrap_or(usize::MAX).min(run.observers.len());
    let rate = run.options.read_rate * count as f64;
    let cores = std::thread::available_parallelism()?.get() as u64;
    let lanes = ((rate / LANE_RATE).ceil() as u64).min(cores);
    let lane = |number: u64| {
        let (run, seed) = (run.clone(), run.seed.wrapping_sub(number));
        pace::on_own_thread(move || lane(run, count, seed, rate / lanes as f64))
    };
    Ok(Log::joined(try_join_all((0..lanes).map(lane)).await?))
}

async fn lane(run: Arc<Run>, count: usize, seed: u64, rate: f64) -> Result<Log> {
    let separate = |&node: &usize| (node, Arc::new(run.fleet.members[node].http.separate()));
    let nodes: Vec<_> = run.observers[..count].iter().map(separate).collect();
    let (timer, mut rng) = (FineTimer::new()?, fastrand::Rng::with_seed(seed));
    let (mut log, mut sent) = (Log::default(), JoinSet::new());
    for read in Reads::new(&run.data, seed, rate).take_while(|read| read.due <= run.end()) {
        timer.sleep_until(run.start + read.due).await?;
        let (shared, (node, http)) = (run.clone(), nodes[rng.usize(..count)].clone());
        sent.spawn(async move {
            let started = shared.now();
            let _slot = shared.fleet.members[node].read_slots.acquire().await;
            send(&shared, node, &http, &read, started).await
        });
        while let Some(record) = sent.try_join_next() {
            log.add(&run, record?);
        }
    }
    sent.join_all().await.into_iter().for_each(|record| log.add(&run, record));
    Ok(log)
}

/// Point reads on the first observed node, each sent when its connection's last one is answered.
pub(super) async fn closed_loop(run: Arc<Run>) -> Result<Log> {
    let connection = |number: u16| {
        let run = run.clone();
        tokio::spawn(async move {
            let mut reads = Reads::new(&run.data, run.seed.wrapping_add(number.into()), 0.0);
            let mut log = Log::default();
            sleep_until(run.start).await;
            while run.now() < run.end() {
                let read = Read { due: run.now(), ..reads.point() };
                let node = run.observers[0];
                let record = send(&run, node, &run.fleet.members[node].http, &read, read.due).await;
                if record.is_none() {
                    sleep_until(run.start + read.due + Duration::from_millis(10)).await;
                }
                log.add(&run, record);
            }
            log
        })
    };
    Ok(Log::joined(try_join_all((0..run.options.point_reads).map(connection)).await?))
}

/// `None` where a fault had the node down and no wrong answer came.
async fn send(
    run: &Run,
    node: usize,
    http: &Endpoint,
    read: &Read,
    started: Duration,
) -> Option<Record> {
    let member = &run.fleet.members[node];
    let uptime = member.uptime()?;
    let reply = http.send(Route::Query, http::json(&read.statement())).await;
    let ended = run.now();
    let rows = reply.and_then(|reply| http::rows(&reply.ok()?));
    let verdict = rows.map(|rows| check(read, &rows));
    if member.uptime() != Some(uptime) && !matches!(verdict, Ok(Err(_))) {
        return None;
    }
    let problem = verdict
        .flatten()
        .err()
        .map(|error| format!("{:?} of {} on {}: {error:#}", read.kind, read.key, member.host.name));
    Some(Record { due: read.due, started, ended, problem })
}

/// No whole transaction changes an answer's size, so part of a deploy shows as a wrong one.
fn check(read: &Read, rows: &[Vec<Value>]) -> Result<()> {
    ensure!(rows.len() == read.rows, "{} rows in place of {}", rows.len(), read.rows);
    for row in rows {
        let text = |column: usize| row.get(column).and_then(Value::as_str);
        ensure!(text(0) == Some(&read.key), "a row of another key");
        let plausible = match read.kind {
            ReadKind::Resolve => {
                row.get(SERVICE_COLUMN) == rows[0].get(SERVICE_COLUMN)
                    && matches!(text(STATUS_COLUMN), Some("passing" | "warning" | "critical"))
            }
            ReadKind::Certificate => {
                matches!(row.get(1), Some(Value::Blob(chain)) if (1024..=2048).contains(&chain.len()))
            }
            ReadKind::AppServices | ReadKind::Point => {
                text(1).is_some_and(|id| id.starts_with("svc-"))
            }
        };
        ensure!(plausible, "a row that no whole write made");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_a_deploy_is_a_wrong_answer() {
        let row = |service: &str| {
            let mut row = vec![Value::Null; 10];
            (row[0], row[SERVICE_COLUMN], row[STATUS_COLUMN]) =
                ("h".into(), service.into(), "passing".into());
            row
        };
        let read = Read { due: Duration::ZERO, kind: ReadKind::Resolve, key: "h".into(), rows: 2 };
        assert!(check(&read, &[row("svc-1"), row("svc-1")]).is_ok());
        assert!(check(&read, &[row("svc-1"), row("svc-2")]).is_err());
        assert!(check(&read, &[row("svc-1")]).is_err());
        assert!(check(&read, &[]).is_err());
    }
}
