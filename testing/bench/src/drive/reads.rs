//! Sends reads and checks each answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use meshrow_net::shaping::FineTimer;
use meshrow_workload::{Query, Value};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::{Run, pace};
use crate::check::Problems;
use crate::http::{self, Endpoint, Route};
use crate::report::Percentiles;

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
        self.due_in(during, &self.latency_ms)
    }

    pub fn lateness_in(&self, during: &Range<Duration>) -> Option<Percentiles> {
        self.due_in(during, &self.lateness_ms)
    }

    fn due_in(&self, during: &Range<Duration>, times: &[f32]) -> Option<Percentiles> {
        let reads = self.due.iter().zip(times);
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
pub(crate) async fn open_loop(run: Arc<Run>) -> Result<Log> {
    let count = run.readers().len();
    let rate = run.options.read_rate * count as f64;
    let lanes = pace::lanes(rate, LANE_RATE)? as u64;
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
    for (due, query) in run.data.reads(seed, rate).take_while(|read| read.0 <= run.end()) {
        timer.sleep_until(run.start + due).await?;
        let (shared, (node, http)) = (run.clone(), nodes[rng.usize(..count)].clone());
        sent.spawn(async move {
            let started = shared.now();
            let _slot = shared.fleet.members[node].read_slots.acquire().await;
            send(&shared, node, &http, &query, due, started).await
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
            let reads = run.data.point_reads(run.seed.wrapping_add(number.into()));
            let mut log = Log::default();
            sleep_until(run.start).await;
            for query in reads {
                let (due, node) = (run.now(), run.observers[0]);
                if due >= run.end() {
                    break;
                }
                let record =
                    send(&run, node, &run.fleet.members[node].http, &query, due, due).await;
                if record.is_none() {
                    sleep_until(run.start + due + Duration::from_millis(10)).await;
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
    query: &Query,
    due: Duration,
    started: Duration,
) -> Option<Record> {
    let member = &run.fleet.members[node];
    let uptime = member.uptime()?;
    let reply = http.send(Route::Query, http::json(&query.statement)).await;
    let ended = run.now();
    let rows = reply.and_then(|reply| http::rows(&reply.ok()?));
    let verdict = rows.map(|rows| query.check(&rows.into_iter().map(cells).collect::<Vec<_>>()));
    if member.uptime() != Some(uptime) && !matches!(verdict, Ok(Err(_))) {
        return None;
    }
    let problem = verdict.unwrap_or_else(|error| Err(format!("{error:#}"))).err();
    let problem = problem.map(|problem| format!("a read on {}: {problem}", member.host.name));
    Some(Record { due, started, ended, problem })
}

fn cells(row: Vec<meshrow_api::Value>) -> Vec<Value> {
    let cell = |value| match value {
        meshrow_api::Value::Null => Value::Null,
        meshrow_api::Value::Integer(integer) => Value::Integer(integer),
        meshrow_api::Value::Real(real) => Value::Real(real),
        meshrow_api::Value::Text(text) => Value::Text(text),
        meshrow_api::Value::Blob(blob) => Value::Blob(blob),
    };
    row.into_iter().map(cell).collect()
}
