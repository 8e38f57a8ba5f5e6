//! Measures how soon subscriptions' events follow a write's visibility, on a node under the Larkspan
//! workload, and checks the folded streams.
//!
//! `cargo bench --bench live -- NODE_URL WRITER_URL SECONDS [KEYED_SUBSCRIPTIONS]`, while
//! `meshrow bench` drives the fleet and ends after this has measured.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use meshrow_client::api::ChangeKind;
use meshrow_client::{Client, QueryOptions, Statement, Update, Value};
use tokio::time::sleep;

/// Probes write a column of their own, since `meshrow bench` checks the values of all the others.
const ADD_PROBE: &str = "ALTER TABLE health ADD COLUMN probe TEXT";
/// Both queries end in that column.
const WHOLE: &str =
    "SELECT service_id, check_name, status, latency_ms, checked_at, probe FROM health";
const KEYED: &str = "SELECT r.path_prefix, s.address, s.port, s.weight, h.check_name, h.status, \
    h.latency_ms, h.probe FROM routes r JOIN services s ON s.id = r.service_id \
    JOIN health h ON h.service_id = s.id WHERE r.hostname = ?";
/// The hosts that changed last, which are mostly those that change most.
const BUSY_HOSTS: &str = "SELECT DISTINCT hostname FROM routes JOIN \
    (SELECT service_id, checked_at FROM health ORDER BY checked_at DESC LIMIT 8 * ?1) \
    USING (service_id) ORDER BY checked_at DESC LIMIT ?1";
const PROBE: &str = "UPDATE health SET probe = ? \
    WHERE service_id = (SELECT service_id FROM routes WHERE hostname = ? LIMIT 1)";
const PROBE_GAP: Duration = Duration::from_millis(20);

/// What one subscription has shown.
#[derive(Default)]
struct Seen {
    /// A hash of each row, by its id.
    rows: HashMap<u64, u64>,
    probes: HashMap<String, Instant>,
    resets: usize,
    changes: usize,
}

struct Watched {
    statement: Statement,
    seen: Arc<Mutex<Seen>>,
}

fn hash(state: &RandomState, cells: &[Value]) -> u64 {
    state.hash_one(serde_json::to_vec(cells).unwrap_or_default())
}

fn watch(node: &Client, statement: Statement, state: RandomState) -> Watched {
    let (mut subscription, seen) =
        (node.subscribe(statement.clone()), Arc::<Mutex<Seen>>::default());
    let watched = Watched { statement, seen: seen.clone() };
    tokio::spawn(async move {
        while let Ok(update) = subscription.next().await {
            let (now, mut seen) = (Instant::now(), seen.lock().unwrap());
            match update {
                Update::Reset { rows, .. } => {
                    seen.rows = rows.iter().map(|(id, cells)| (*id, hash(&state, cells))).collect();
                    seen.resets += 1;
                }
                Update::Changes(changes) => {
                    seen.changes += changes.len();
                    for change in changes {
                        let last = change.cells.last().and_then(Value::as_str);
                        if let Some(probe) = last.filter(|text| text.starts_with("probe")) {
                            seen.probes.entry(probe.to_owned()).or_insert(now);
                        }
                        match change.kind {
                            ChangeKind::Delete => seen.rows.remove(&change.row),
                            _ => seen.rows.insert(change.row, hash(&state, &change.cells)),
                        };
                    }
                }
                Update::Interrupted(cause) => eprintln!("interrupted: {cause}"),
            }
        }
    });
    watched
}

/// Writes a mark on `writer`, and gives the moment at which `node` could read it.
async fn probe(node: Client, writer: Client, mark: String, host: Value) -> Result<Instant> {
    let written = writer.execute(&[Statement::new(PROBE, [mark.into(), host])]).await?;
    node.query_with("SELECT 1", &QueryOptions::after(written.token)).await?.collect().await?;
    Ok(Instant::now())
}

fn report(name: &str, mut delays: Vec<Option<Duration>>) {
    let probes = delays.len();
    // A mark never shows if a concurrent deploy deleted its row first.
    delays.retain(Option::is_some);
    delays.sort();
    let at = |share: f64| delays[((delays.len() - 1) as f64 * share) as usize].unwrap_or_default();
    let (seen, p50, p99, max) = (delays.len(), at(0.5), at(0.99), at(1.0));
    println!("{name}: {seen} of {probes} probes seen; p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
}

async fn matches(node: &Client, watched: &Watched, state: &RandomState) -> Result<bool> {
    let (mut rows, mut sum) = (node.query(watched.statement.clone()).await?, 0_u64);
    while let Some(cells) = rows.next().await? {
        sum = sum.wrapping_add(hash(state, &cells));
    }
    Ok(watched.seen.lock().unwrap().rows.values().fold(0, |sum, row| row.wrapping_add(sum)) == sum)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let [node, writer, seconds, rest @ ..] = &args[..] else {
        bail!("give NODE_URL WRITER_URL SECONDS [KEYED_SUBSCRIPTIONS]");
    };
    let (node, writer, state) = (Client::new(node)?, Client::new(writer)?, RandomState::new());
    let count: i64 = rest.first().map_or(Ok(1000), |count| count.parse())?;
    if node.query("SELECT probe FROM health LIMIT 0").await.is_err() {
        node.migrate(&[ADD_PROBE]).await?;
    }
    let hosts = writer.query(Statement::new(BUSY_HOSTS, [count.into()])).await?.collect().await?;

    let started = Instant::now();
    let statements =
        hosts.iter().map(|host| Statement::new(KEYED, host.clone())).chain([WHOLE.into()]);
    let all: Vec<_> = statements.map(|statement| watch(&node, statement, state.clone())).collect();
    while all[..hosts.len()].iter().any(|watched| watched.seen.lock().unwrap().resets == 0) {
        sleep(PROBE_GAP).await;
    }
    println!("the keyed subscriptions were ready in {:.2?}", started.elapsed());
    while all.iter().any(|watched| watched.seen.lock().unwrap().resets == 0) {
        sleep(PROBE_GAP).await;
    }
    let whole = all.last().context("no subscription")?;
    let rows = whole.seen.lock().unwrap().rows.len();
    println!(
        "{} keyed subscriptions and one of {rows} rows began in {:.1?}",
        hosts.len(),
        started.elapsed()
    );
    sleep(Duration::from_secs(3)).await;

    let (started, mut probes) = (Instant::now(), Vec::new());
    while started.elapsed().as_secs() < seconds.parse()? {
        let (index, mark) =
            (probes.len() % hosts.len(), format!("probe {:x}", state.hash_one(probes.len())));
        let visible = tokio::spawn(probe(
            node.clone(),
            writer.clone(),
            mark.clone(),
            hosts[index][0].clone(),
        ));
        probes.push((index, mark, visible));
        sleep(PROBE_GAP).await;
    }
    sleep(Duration::from_secs(2)).await;
    let (mut keyed_delays, mut whole_delays) = (Vec::new(), Vec::new());
    for (index, mark, visible) in probes {
        let visible = visible.await??;
        for (watched, delays) in [(&all[index], &mut keyed_delays), (whole, &mut whole_delays)] {
            delays.push(watched.seen.lock().unwrap().probes.get(&mark).map(|at| *at - visible));
        }
    }
    report("keyed", keyed_delays);
    report("whole", whole_delays);
    let total = |of: &[Watched], count: fn(&Seen) -> usize| -> usize {
        of.iter().map(|watched| count(&watched.seen.lock().unwrap())).sum()
    };
    let (keyed, every) =
        (total(&all[..hosts.len()], |it| it.changes), total(&all, |it| it.changes));
    let restarts = total(&all, |it| it.resets - 1);
    let memory = node.status().await?.counters.rss_anon_bytes >> 20;
    println!(
        "changes: {keyed} keyed, {} whole; {restarts} started over; node memory {memory} MiB",
        every - keyed
    );

    let deadline = Instant::now() + Duration::from_secs(180);
    for watched in all.iter().rev() {
        loop {
            let before = whole.seen.lock().unwrap().changes;
            sleep(Duration::from_secs(if std::ptr::eq(watched, whole) { 3 } else { 0 })).await;
            if before == whole.seen.lock().unwrap().changes
                && matches(&node, watched, &state).await?
            {
                break;
            }
            anyhow::ensure!(
                Instant::now() < deadline,
                "{:?} differs from a fresh query",
                watched.statement
            );
        }
    }
    println!("once the writes stopped, every folded stream equalled a fresh query");
    Ok(())
}
