//! Three nodes in three regions. Thousands of connections write to one, while a peer's writes are timed.
//!
//! First they all wait, since the third node is paused. Then each writes as fast as it is confirmed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meshrow_client::{Client, QueryOptions, Statement};
use serde_json::json;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, sleep_until};

use crate::http::Connection;
use crate::{Args, Stage, Times};

const SCHEMA: [&str; 2] = [
    "CREATE TABLE events (id INTEGER PRIMARY KEY, sender INTEGER)",
    "CREATE TABLE marks (id INTEGER PRIMARY KEY)",
];
const PROBE_GAP: Duration = Duration::from_millis(10);
const RETRY_GAP: Duration = Duration::from_millis(200);
/// The writers begin over the first of these times, and the probes after the second.
const WARM_UP: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(2));

pub async fn run(args: &Args) -> Result<()> {
    let stage = Stage::new(args, 3, 3)?;
    stage.clients[0].migrate(&SCHEMA).await?;
    let token = stage.clients[0].execute(&["INSERT INTO marks VALUES (0)".into()]).await?.token;
    stage.clients[0].wait(&token).await?;
    let mut written = 0;
    for (writers, is_stuck) in [(0, false), (args.clients, true), (args.clients, false)] {
        let mut connections = Vec::new();
        for _ in 0..writers {
            connections.push(Connection::to(&stage.nodes[0]).await?);
        }
        if is_stuck {
            block_in_place(|| stage.fleet.pause(&stage.nodes[2].name))?;
        }
        let (began, time) = (Instant::now(), Duration::from_secs(args.seconds));
        let (until, mut crowd) = (began + WARM_UP.1 + time, JoinSet::new());
        for connection in connections {
            crowd.spawn(write(connection, began + WARM_UP.0.mul_f64(fastrand::f64()), until));
        }
        sleep(WARM_UP.1).await;
        let (engine, mut probes) = (engine_time(&stage)?, JoinSet::new());
        while Instant::now() < until {
            probes.spawn(probe(stage.clients[1].clone(), stage.clients[0].clone()));
            sleep(PROBE_GAP).await;
        }
        let busy = 100.0 * (engine_time(&stage)? - engine).div_duration_f64(time);
        let lags = Times(probes.join_all().await.into_iter().collect::<Result<_>>()?);
        if is_stuck {
            block_in_place(|| stage.fleet.resume(&stage.nodes[2].name))?;
        }
        let acks = crowd.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
        written += acks.len() as i64;
        let (count, acks, state) = (acks.len(), Times(acks), if is_stuck { "wait" } else { "run" });
        println!(
            "{writers} strict writers {state}: lag {lags}; engine {busy:.0}%; {count} took {acks}"
        );
    }
    for node in &stage.clients {
        let count = node.query("SELECT count(*) FROM events").await?.collect().await?;
        ensure!(count == [[written.into()]], "{written} were confirmed, and a node has {count:?}");
    }
    Ok(())
}

/// Gives the time that each write took.
async fn write(mut node: Connection, from: Instant, until: Instant) -> Result<Vec<Duration>> {
    sleep_until(from.into()).await;
    let mut times = Vec::new();
    while let Some(began) = Some(Instant::now()).filter(|now| *now < until) {
        let insert = json!([["INSERT INTO events VALUES (?, 0)", [fastrand::i64(1..)]]]);
        while let Err(error) = node.post("/v1/transactions?strict=true&timeout=60", &insert).await {
            ensure!(error.to_string().contains("nothing was written"), error);
            sleep(RETRY_GAP).await;
        }
        times.push(began.elapsed());
    }
    Ok(times)
}

/// From a write's acknowledgement on the `peer` until the `node` shows it.
async fn probe(peer: Client, node: Client) -> Result<Duration> {
    let id = fastrand::i64(1..);
    let written =
        peer.execute(&[Statement::new("INSERT INTO marks VALUES (?)", [id.into()])]).await?;
    let (began, after) = (Instant::now(), QueryOptions::after(written.token));
    let read = Statement::new("SELECT id FROM marks WHERE id = ?", [id.into()]);
    ensure!(node.query_with(read, &after).await?.collect().await?.len() == 1, "a write is missing");
    Ok(began.elapsed())
}

/// The engine has its process's first thread.
fn engine_time(stage: &Stage) -> Result<Duration> {
    let pid = stage.nodes[0].pid.context("the node has stopped")?;
    let figures = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/schedstat"))?;
    Ok(Duration::from_nanos(figures.split(' ').next().unwrap_or_default().parse()?))
}
