//! Measures how long a writer takes to learn that the whole fleet has its write.
//!
//! `cargo bench --bench waits -- FLEET_DIR WAITS_A_SECOND SECONDS`, beside `meshrow bench`. The nodes
//! of the stand-in fleet take turns to write and to wait.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use meshrow_client::{Client, Statement};
use meshrow_fleet::Fleet;

const TABLE: &str = "CREATE TABLE IF NOT EXISTS awaited (id INTEGER PRIMARY KEY, turn INTEGER)";
/// It reads before it writes, so its token covers all that its node has applied.
const WRITE: &str = "INSERT INTO awaited VALUES (?, ?) ON CONFLICT DO UPDATE SET turn = turn + 1";

/// The time of the wait, less the round trip to the farthest node.
async fn write_and_wait(node: Client, id: i64, round_trip: Duration) -> Result<Duration> {
    let written = node.execute(&[Statement::new(WRITE, [id.into(), 0.into()])]).await?;
    let started = Instant::now();
    node.wait(&written.token).await?;
    Ok(started.elapsed().saturating_sub(round_trip))
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let [dir, rate, seconds] = &args[..] else { bail!("give FLEET_DIR WAITS_A_SECOND SECONDS") };
    let (nodes, rate, seconds) =
        (Fleet::attach(dir)?.nodes()?, rate.parse::<u32>()?, seconds.parse::<u32>()?);
    let region = |name: &str| meshrow_geo::regions().iter().find(|region| region.name == name);
    let regions: Option<Vec<_>> = nodes.iter().map(|node| region(&node.region)).collect();
    let regions = regions.context("a node is in an unknown region")?;
    let clients =
        nodes.iter().map(|node| Client::new(&node.http)).collect::<Result<Vec<_>, _>>()?;
    clients[0].migrate(&[TABLE]).await?;
    let token = clients[0].execute(&["DELETE FROM awaited".into()]).await?.token;
    clients[0].wait(&token).await?;

    let (mut turns, mut waits) = (tokio::time::interval(Duration::from_secs(1) / rate), Vec::new());
    for at in (0..nodes.len()).cycle().take((rate * seconds) as usize) {
        turns.tick().await;
        let farthest = regions.iter().map(|to| regions[at].delay_to(to)).max().unwrap_or_default();
        waits.push(tokio::spawn(write_and_wait(clients[at].clone(), at as i64, 2 * farthest)));
    }
    let mut times = Vec::new();
    for wait in waits {
        times.push(wait.await??);
    }
    times.sort_unstable();
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize];
    let (count, p50, p99, max) = (times.len(), at(0.5), at(0.99), at(1.0));
    println!("{count} waits, over the round trip: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    Ok(())
}
