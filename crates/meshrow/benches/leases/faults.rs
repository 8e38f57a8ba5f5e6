//! Agents, bans and a stream of writes on nine nodes, while machines, links and one clock fail.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use meshrow_client::{Client, Code, Statement};
use meshrow_fleet::Cut;
use parking_lot::Mutex;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::record::{Agent, Fault, Kind, Record, Sight};
use crate::{BAN, REGISTER, Stage, now, small_write};

const NODES: usize = 9;
const AGENTS: usize = 8;

#[derive(Default)]
struct Run {
    record: Mutex<Record>,
    is_over: AtomicBool,
}

async fn pause(seconds: f64) {
    sleep(Duration::from_secs_f64(seconds)).await
}

/// One agent after another. Each renews for a while, as late as four fifths of its TTL, and then dies.
async fn agents(run: Arc<Run>, host: usize, node: Client, mut rng: fastrand::Rng) {
    while !run.is_over.load(Relaxed) {
        let (ttl, dies) = (rng.u64(2..=5), now() + rng.f64() * 90.0);
        let register = async {
            let lease = node.lease(ttl).await?;
            lease.renew().await?;
            let sent = now();
            node.execute(&[Statement::new(REGISTER, ["s".into(), lease.id().into()])]).await?;
            anyhow::Ok((lease, sent))
        };
        let Ok(Ok((lease, sent))) = timeout(Duration::from_secs(1), register).await else {
            pause(0.3).await;
            continue;
        };
        let mut agent = Agent { host, ttl: ttl as f64, acknowledged: sent, ..Agent::default() };
        let pace = ttl as f64 * [0.33, 0.8][rng.usize(..2)];
        while now() < dies && !run.is_over.load(Relaxed) {
            let outcome = lease.renew().await;
            agent.last_tried = now();
            match outcome {
                Ok(()) => agent.acknowledged = now(),
                Err(error) if error.code() == Some(Code::LeaseGone) => {
                    agent.was_refused = true;
                    break;
                }
                Err(_) => {
                    pause(0.1).await;
                    continue;
                }
            }
            pause(pace).await;
        }
        run.record.lock().agents.insert(lease.id().into(), agent);
    }
}

/// Bans, renewals of bans and small writes, about 200 transactions a second.
async fn writes(run: Arc<Run>, node: Client, mut rng: fastrand::Rng) {
    while !run.is_over.load(Relaxed) {
        let (ip, deadline) = (format!("{}", rng.u8(..20)), now() + rng.f64() * 4.0);
        let statements = match rng.u8(..40) {
            0 => [Statement::new(BAN, [ip.into(), deadline.into()])],
            _ => small_write(rng.i64(0..1000)),
        };
        let _ = timeout(Duration::from_secs(1), node.execute(&statements)).await;
        pause(0.005).await;
    }
}

async fn watch(run: Arc<Run>, host: usize, node: Client) {
    const ROWS: &str =
        "SELECT lease, lease IN (SELECT id FROM meshrow_live_leases), NULL FROM instances
        UNION ALL SELECT ip, NULL, CAST(1000 * unixepoch(expires, 'subsec') AS INTEGER) FROM bans";
    while !run.is_over.load(Relaxed) {
        let (sent, rows) = (now(), async { node.query(ROWS).await?.collect().await });
        if let Ok(Ok(rows)) = timeout(Duration::from_secs(1), rows).await {
            run.record.lock().sights.entry(host).or_default().push(Sight::new(sent, now(), &rows));
        }
        pause(0.1).await;
    }
}

pub async fn run(seed: u64, seconds: f64) -> Result<()> {
    let (Stage { fleet, nodes, .. }, run) = (&Stage::up(NODES, 3).await?, Arc::new(Run::default()));
    let (mut rng, mut tasks) = (fastrand::Rng::with_seed(seed), Vec::new());
    for (host, node) in nodes.iter().enumerate() {
        tasks.extend(
            (0..AGENTS).map(|_| tokio::spawn(agents(run.clone(), host, node.clone(), rng.fork()))),
        );
        tasks.push(tokio::spawn(writes(run.clone(), node.clone(), rng.fork())));
        tasks.push(tokio::spawn(watch(run.clone(), host, node.clone())));
    }
    let (end, wrong) = (now() + seconds, format!("n{}", rng.usize(..NODES)));
    while now() < end {
        pause(7.0 + rng.f64()).await;
        let (host, kind) = (rng.usize(..NODES), Kind::ALL[rng.usize(..Kind::ALL.len())]);
        let hosts = Vec::from_iter(
            (0..NODES).filter(|it| *it == host || kind == Kind::CutRegion && it % 3 == host % 3),
        );
        let names = Vec::from_iter(hosts.iter().map(|it| format!("n{it}")));
        let (list, skew) = (names.join(","), [0, 0, 7_200_000, -7_200_000][rng.usize(..4)]);
        block_in_place(|| fleet.skew(&wrong, skew))?;
        let began = now();
        block_in_place(|| match kind {
            Kind::Kill => fleet.kill(&list),
            Kind::Stop => fleet.stop(&list),
            Kind::Pause => fleet.pause(&list),
            Kind::Cut | Kind::CutRegion => fleet.partition(&list),
            Kind::Mute => fleet.cut(Cut { from: names, to: Vec::new(), one_way: true }),
        })?;
        pause(if rng.u8(..3) == 0 { rng.f64() * 6.0 } else { 13.0 }).await;
        let ended = now();
        block_in_place(|| match kind {
            Kind::Kill | Kind::Stop => fleet.start(&list),
            Kind::Pause => fleet.resume(&list),
            Kind::Cut | Kind::CutRegion | Kind::Mute => fleet.heal(),
        })?;
        run.record.lock().faults.push(Fault { kind, hosts, began, ended, over: now() });
    }
    pause(12.0).await;
    run.is_over.store(true, Relaxed);
    futures_util::future::try_join_all(tasks).await?;
    pause(8.0).await;
    let left = "SELECT (SELECT count(*) FROM instances) + (SELECT count(*) FROM meshrow_leases) + count(*) FROM bans";
    ensure!(crate::number(&nodes[0], left).await? == 0, "rows are left over");
    ensure!(nodes[0].verify().await?.identical, "the copies differ");
    run.record.lock().check()
}
