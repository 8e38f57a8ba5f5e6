//! 100,000 leases, and a million rows that expire together.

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
    while number(node, sql).await? != wanted {
        sleep(Duration::from_millis(50)).await;
    }
    Ok(now())
}

async fn register(node: &Client, count: usize) -> Result<Vec<Lease>> {
    let mut leases = Vec::new();
    for at in 0..count {
        let lease = node.lease(TTL).await?;
        node.execute(&[Statement::new(REGISTER, [format!("s{at}").into(), lease.id().into()])])
            .await?;
        leases.push(lease);
    }
    Ok(leases)
}

pub async fn renewals() -> Result<()> {
    let Stage { fleet, nodes, .. } = &Stage::up(5, 5).await?;
    let (began, each) = (now(), LEASES / CONNECTIONS / nodes.len());
    let clients = nodes.iter().flat_map(|node| [node; CONNECTIONS]);
    let groups = try_join_all(clients.map(|node| register(node, each))).await?;
    println!("{LEASES} leases were registered in {:.1} s", now() - began);
    let healthy = "SELECT count(*) FROM healthy";
    time_of(&nodes[0], healthy, LEASES as i64).await?;
    let before = try_join_all(nodes.iter().map(rows_applied)).await?;
    let renewers = groups.into_iter().map(|leases| {
        tokio::spawn(async move {
            let (mut turns, mut times) =
                (interval(Duration::from_secs(TTL / 6) / each as u32), Vec::new());
            for lease in leases.iter().cycle().take(8 * each) {
                turns.tick().await;
                let sent = now();
                lease.renew().await?;
                times.push(now() - sent);
            }
            anyhow::Ok(times)
        })
    });
    let began = now();
    let times = try_join_all(renewers).await?.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let (last, after) = (now(), try_join_all(nodes.iter().map(rows_applied)).await?);
    println!("renewals for {:.0} s: {}", last - began, spread(times));
    ensure!(before == after, "renewals wrote rows: {before:?}, then {after:?}");
    ensure!(number(&nodes[0], healthy).await? == LEASES as i64, "leases were lost");
    println!("they wrote no row, and every lease stands");
    fleet.pause("n4")?;
    let hidden = time_of(&nodes[0], "SELECT count(*) FROM meshrow_presence", 4).await?;
    println!("a paused node's {} leases were hidden after {:.1} s", LEASES / 5, hidden - last);
    let ended = time_of(&nodes[0], "SELECT EXISTS (SELECT 1 FROM meshrow_live_leases)", 0).await?;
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
    let deadline = now().floor() + 40.0;
    let fill = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50000)
        INSERT INTO bans SELECT hex(randomblob(8)), datetime(?, 'unixepoch') FROM n";
    for _ in 0..BANS / 50_000 {
        nodes[0]
            .wait(&nodes[0].execute(&[Statement::new(fill, [deadline.into()])]).await?.token)
            .await?;
    }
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
