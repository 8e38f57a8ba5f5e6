//! 100,000 leases, and a million rows that expire together.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use meshrow_client::{Client, Lease, QueryOptions, Statement};
use tokio::time::{interval, sleep};

use crate::{REGISTER, Stage, now, number, small_write, spread};

const TTL: u64 = 30;
const LEASES: usize = 100_000;
/// On each node.
const CONNECTIONS: usize = 50;
const BANS: i64 = 1_000_000;

async fn rows_applied(node: &Client) -> Result<u64> {
    Ok(node.status().await?.counters.rows_applied)
}

/// Waits until a query gives this number, and says when that was.
async fn time_of(node: &Client, sql: &str, wanted: i64) -> Result<f64> {
    let began = now();
    while number(node, sql).await? != wanted {
        ensure!(now() < began + 300.0, "{sql} never gave {wanted}");
        sleep(Duration::from_millis(100)).await;
    }
    Ok(now())
}

/// Registers some leases, and renews them three times a TTL until the `end`. Gives each renewal's start
/// and length.
async fn agents(node: Client, count: usize, end: Arc<OnceLock<f64>>) -> Result<Vec<(f64, f64)>> {
    let (mut due, mut times) = (VecDeque::<(f64, Lease)>::new(), Vec::new());
    while end.get().is_none_or(|end| now() < *end) {
        let sent = now();
        let lease = if let Some((_, lease)) = due.pop_front_if(|it| it.0 <= sent) {
            lease.renew().await?;
            times.push((sent, now() - sent));
            lease
        } else if due.len() < count {
            let lease = node.lease(TTL).await?;
            node.execute(&[Statement::new(REGISTER, ["shop".into(), lease.id().into()])]).await?;
            lease
        } else {
            sleep(Duration::from_secs_f64(due[0].0 - sent)).await;
            continue;
        };
        due.push_back((sent + TTL as f64 / 3.0, lease));
    }
    Ok(times)
}

pub async fn renewals() -> Result<()> {
    let Stage { fleet, nodes, .. } = &Stage::up(5, 5).await?;
    let (began, each, end) = (now(), LEASES / CONNECTIONS / nodes.len(), Arc::new(OnceLock::new()));
    let clients = nodes.iter().flat_map(|node| [node; CONNECTIONS]);
    let tasks =
        Vec::from_iter(clients.map(|it| tokio::spawn(agents(it.clone(), each, end.clone()))));
    for node in nodes {
        time_of(node, "SELECT count(*) FROM instances", LEASES as i64).await?;
    }
    println!("{LEASES} leases were registered in {:.1} s", now() - began);
    sleep(Duration::from_secs(2)).await;
    let (before, began) = (try_join_all(nodes.iter().map(rows_applied)).await?, now());
    let last = *end.get_or_init(|| began + TTL as f64 + 10.0);
    let times = try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let times = times.into_iter().filter(|it| it.0 > began).map(|it| it.1).collect();
    println!("renewals for {:.0} s: {}", last - began, spread(times));
    let after = try_join_all(nodes.iter().map(rows_applied)).await?;
    let healthy = "SELECT count(*) FROM healthy";
    ensure!(before == after, "renewals wrote rows: {before:?}, then {after:?}");
    ensure!(number(&nodes[0], healthy).await? == LEASES as i64, "leases were lost");
    println!("they wrote no row, and every lease stands");
    let paused = now();
    fleet.pause("n4")?;
    let hidden = time_of(&nodes[0], "SELECT count(*) FROM meshrow_presence", 4).await?;
    println!("a paused node's {} leases were hidden after {:.1} s", LEASES / 5, hidden - paused);
    let ended =
        time_of(&nodes[0], "SELECT count(*) FROM meshrow_leases", LEASES as i64 / 5).await?;
    println!(
        "the others had all ended {:.2} s after the last one's TTL",
        ended - last - TTL as f64
    );
    Ok(())
}

/// Writes 100 times a second on each node. Gives each write's start, and when the next node showed it.
async fn small_writes(nodes: Vec<Client>, until: impl Future) -> Result<Vec<(f64, f64)>> {
    let (mut turns, mut writes) =
        (interval(Duration::from_millis(10) / nodes.len() as u32), Vec::new());
    let write_all = async {
        for turn in 0.. {
            turns.tick().await;
            let [writer, reader] = [turn, turn + 1].map(|at| nodes[at % nodes.len()].clone());
            let sent = now();
            writes.push(tokio::spawn(async move {
                let token = writer.execute(&small_write(turn as i64 % 3000)).await?.token;
                reader.query_with("SELECT 1", &QueryOptions::after(token)).await?.collect().await?;
                anyhow::Ok((sent, now()))
            }));
        }
    };
    tokio::select! {
        () = write_all => {}
        _ = until => {}
    }
    try_join_all(writes).await?.into_iter().collect()
}

pub async fn expiry() -> Result<()> {
    let Stage { nodes, .. } = &Stage::up(3, 3).await?;
    let deadline = now().floor() + 45.0;
    let fill = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?)
        INSERT INTO bans SELECT hex(randomblob(8)), datetime(?, 'unixepoch') FROM n";
    let filled = nodes[0].execute(&[Statement::new(fill, [BANS.into(), deadline.into()])]).await?;
    nodes[0].wait(&filled.token).await?;
    ensure!(now() < deadline - 5.0, "the rows took too long to load");
    let (before, mut cleared) = (rows_applied(&nodes[0]).await?, Ok(Vec::new()));
    let empty = nodes.iter().map(|it| time_of(it, "SELECT EXISTS (SELECT 1 FROM bans)", 0));
    let writes = small_writes(nodes.clone(), async { cleared = try_join_all(empty).await }).await?;
    let deletes = rows_applied(&nodes[0]).await? - before - writes.len() as u64;
    let took = cleared?.into_iter().fold(0.0, f64::max) - deadline;
    println!("{BANS} rows were gone everywhere after {took:.1} s, by {deletes} deletes");
    let lags = |is_during| {
        spread(
            writes
                .iter()
                .filter(|it| (it.0 >= deadline) == is_during)
                .map(|it| it.1 - it.0)
                .collect(),
        )
    };
    println!("from a small write's request until the next region shows it:");
    println!("before: {}\nmeanwhile: {}", lags(false), lags(true));
    Ok(())
}
