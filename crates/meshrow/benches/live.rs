//! Measures how soon subscriptions' events follow a write's visibility, on a node under the Larkspan
//! workload, and checks the folded streams.
//!
//! `cargo bench --bench live -- NODE_URL WRITER_URL SECONDS [KEYED_SUBSCRIPTIONS [KIND...]]`, while
//! `meshrow bench` drives the fleet and ends after this has measured.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use meshrow_client::api::ChangeKind;
use meshrow_client::{Client, QueryOptions, Statement, Update, Value};
use tokio::time::sleep;

/// Probes write a column of their own, since `meshrow bench` checks the values of all the others.
const SCHEMA: [&str; 3] = [
    "ALTER TABLE health ADD COLUMN probe TEXT",
    "ALTER TABLE services ADD COLUMN probe TEXT",
    "CREATE VIEW backends AS SELECT hostname, path_prefix, service_id, address, port, probe \
        FROM routes JOIN services ON id = service_id",
];
/// Queries over whole tables, by kind. Like the keyed one, each ends in a probe's column.
const LARGE: [(&str, &str); 7] = [
    ("table", "SELECT service_id, check_name, status, latency_ms, checked_at, probe FROM health"),
    (
        "join",
        "SELECT hostname, path_prefix, address, port, probe FROM routes JOIN services ON id = service_id",
    ),
    // Bulk edits assign `priority`, so each of them changes 5,000 rows of this one.
    (
        "edited join",
        "SELECT hostname, path_prefix, priority, address, probe FROM routes JOIN services ON id = service_id",
    ),
    (
        "anti-join",
        "SELECT hostname, path_prefix, address, probe FROM routes r JOIN services ON id = service_id \
        WHERE NOT EXISTS (SELECT 1 FROM health WHERE service_id = r.service_id AND status = 'critical')",
    ),
    ("view", "SELECT hostname, address, port, probe FROM backends"),
    (
        "union",
        "SELECT hostname, service_id, NULL FROM routes UNION ALL SELECT id, address, probe FROM services",
    ),
    ("total", "SELECT status, count(*), avg(latency_ms), max(probe) FROM health GROUP BY status"),
];
/// The kind "crowd" adds 500 of these, each of which runs again at nearly every commit.
const LIGHT: &str = "SELECT count(*), ? FROM (SELECT status FROM health LIMIT 10000)";
const KEYED: &str = "SELECT r.path_prefix, s.address, s.port, s.weight, h.check_name, h.status, \
    h.latency_ms, h.probe FROM routes r JOIN services s ON s.id = r.service_id \
    JOIN health h ON h.service_id = s.id WHERE r.hostname = ?";
/// The hosts that changed last, which are mostly those that change most.
const BUSY_HOSTS: &str = "SELECT DISTINCT hostname FROM routes JOIN \
    (SELECT service_id, checked_at FROM health ORDER BY checked_at DESC LIMIT 8 * ?1) \
    USING (service_id) ORDER BY checked_at DESC LIMIT ?1";
const PROBES: [&str; 2] = [
    "UPDATE health SET probe = ? WHERE service_id = (SELECT service_id FROM routes WHERE hostname = ? LIMIT 1)",
    "UPDATE services SET probe = ? WHERE id = (SELECT service_id FROM routes WHERE hostname = ? LIMIT 1)",
];
const PROBE_GAP: Duration = Duration::from_millis(20);

/// What one subscription has shown.
#[derive(Default)]
struct Seen {
    /// A hash of each row, by its id.
    rows: HashMap<u64, u64>,
    probes: BTreeMap<String, Instant>,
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
        while let Ok(update) = subscription.next().await.inspect_err(|error| eprintln!("{error}")) {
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
    let statements = PROBES.map(|sql| Statement::new(sql, [mark.clone().into(), host.clone()]));
    let written = writer.execute(&statements).await?;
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
        bail!("give NODE_URL WRITER_URL SECONDS [KEYED_SUBSCRIPTIONS [KIND...]]");
    };
    let (node, writer, state) = (Client::new(node)?, Client::new(writer)?, RandomState::new());
    let count: i64 = rest.first().map_or(Ok(1000), |count| count.parse())?;
    if node.query("SELECT probe FROM health LIMIT 0").await.is_err() {
        node.migrate(&SCHEMA).await?;
    }
    let hosts = writer.query(Statement::new(BUSY_HOSTS, [count.into()])).await?.collect().await?;

    let start = async |name: &str, statements: Vec<Statement>| {
        let started = Instant::now();
        let all: Vec<_> =
            statements.into_iter().map(|it| watch(&node, it, state.clone())).collect();
        while all.iter().any(|watched| watched.seen.lock().unwrap().resets == 0) {
            anyhow::ensure!(started.elapsed().as_secs() < 120, "{name} did not begin");
            sleep(PROBE_GAP).await;
        }
        let rows: usize = all.iter().map(|watched| watched.seen.lock().unwrap().rows.len()).sum();
        println!("{name}: {rows} rows in {:.1?}", started.elapsed());
        Ok(all)
    };
    let keyed =
        start("keyed", hosts.iter().map(|host| Statement::new(KEYED, host.clone())).collect())
            .await?;
    let crowd = (0..500_i64).filter(|_| rest.iter().any(|kind| kind == "crowd"));
    let _crowd =
        start("crowd", crowd.map(|it| Statement::new(LIGHT, [it.into()])).collect()).await?;
    let kinds = LARGE.iter().filter(|it| rest.len() < 2 || rest.iter().any(|kind| kind == it.0));
    let large = try_join_all(kinds.map(async |(kind, sql)| {
        anyhow::Ok((*kind, start(kind, vec![(*sql).into()]).await?.remove(0)))
    }));
    let large = large.await?;
    println!("all are ready");
    sleep(Duration::from_secs(3)).await;

    let (started, mut probes) = (Instant::now(), Vec::new());
    println!("probing");
    while started.elapsed().as_secs() < seconds.parse()? {
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_micros();
        let (index, mark) = (probes.len() % hosts.len(), format!("probe {now}"));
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
    let mut delays = BTreeMap::<_, Vec<_>>::new();
    for (index, mark, visible) in probes {
        let visible = visible.await??;
        for (kind, watched) in
            large.iter().map(|(kind, it)| (*kind, it)).chain([("keyed", &keyed[index])])
        {
            let seen = &watched.seen.lock().unwrap().probes;
            // A total shows only the latest mark of a step.
            let at =
                seen.range(mark.clone()..).next().filter(|it| *it.0 == mark || kind == "total");
            // A mark on a failing service shows when that recovers, after later marks have.
            let is_late = |at: &Instant| {
                kind == "anti-join" && seen.range(mark.clone()..).any(|it| it.1 < at)
            };
            let at = at.filter(|(_, at)| !is_late(at));
            delays.entry(kind).or_default().push(at.map(|(_, at)| *at - visible));
        }
    }
    delays.into_iter().for_each(|(kind, delays)| report(kind, delays));
    let all: Vec<_> = large.iter().map(|(_, watched)| watched).chain(&keyed).collect();
    let total = |count: fn(&Seen) -> usize| -> usize {
        all.iter().map(|watched| count(&watched.seen.lock().unwrap())).sum()
    };
    let (changes, restarts) = (total(|it| it.changes), total(|it| it.resets - 1));
    let memory = node.status().await?.counters.rss_anon_bytes >> 20;
    println!("{changes} changes; {restarts} started over; node memory {memory} MiB");

    let (deadline, mut before) = (Instant::now() + Duration::from_secs(180), 0);
    while std::mem::replace(&mut before, total(|it| it.changes)) != before {
        anyhow::ensure!(Instant::now() < deadline, "the writes did not stop");
        sleep(Duration::from_secs(2)).await;
    }
    for some in all.chunks(LARGE.len()) {
        let equal =
            try_join_all(some.iter().map(|watched| matches(&node, watched, &state))).await?;
        if let Some((watched, _)) = some.iter().zip(equal).find(|(_, is_equal)| !is_equal) {
            bail!("{:?} differs from a fresh query", watched.statement);
        }
    }
    println!("once the writes stopped, every folded stream equalled a fresh query");
    Ok(())
}
