//! Sends reads and checks each answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use meshrow_api::Value;
use meshrow_workload::{Read, ReadKind, Reads};
use tokio::time::sleep_until;

use super::{Run, pace};
use crate::check::Problems;
use crate::http::{self, Route};
use crate::report::Percentiles;

/// Where a resolved hostname's rows have their service's id and status.
const SERVICE_COLUMN: usize = 4;
const STATUS_COLUMN: usize = 9;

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
pub(crate) async fn open_loop(run: Arc<Run>) -> Result<Log> {
    let (generator, sender) = (run.clone(), run.clone());
    let mut finished = pace::open_loop(
        run.start,
        move |schedule| generate(&generator, &schedule),
        move |(node, read)| {
            let run = sender.clone();
            async move {
                let started = run.now();
                let _slot = run.fleet.members[node].read_slots.acquire().await;
                send(&run, node, &read, started).await
            }
        },
    );
    let mut log = Log::default();
    while let Some(record) = finished.recv().await {
        log.add(&run, record);
    }
    Ok(log)
}

fn generate(run: &Run, schedule: &pace::Schedule<(usize, Read)>) {
    let count = run.options.read_nodes.unwrap_or(usize::MAX).min(run.observers.len());
    let mut rng = fastrand::Rng::with_seed(run.seed);
    let reads = Reads::new(&run.data, run.seed, run.options.read_rate * count as f64);
    for read in reads.take_while(|read| read.due <= run.end()) {
        if schedule.send((read.due, (run.observers[rng.usize(..count)], read))).is_err() {
            return;
        }
    }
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
                let record = send(&run, run.observers[0], &read, read.due).await;
                if record.is_none() {
                    sleep_until(run.start + read.due + Duration::from_millis(10)).await;
                }
                log.add(&run, record);
            }
            log
        })
    };
    let mut total = Log::default();
    for log in try_join_all((0..run.options.point_reads).map(connection)).await? {
        total.latency_ms.extend(log.latency_ms);
        total.problems.absorb(log.problems);
    }
    Ok(total)
}

/// `None` where a fault had the node down and no wrong answer came.
async fn send(run: &Run, node: usize, read: &Read, started: Duration) -> Option<Record> {
    let member = &run.fleet.members[node];
    let uptime = member.uptime()?;
    let reply = member.http.send(Route::Query, http::json(&read.statement())).await;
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
