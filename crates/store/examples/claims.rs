//! Times what a term's leader and every other node would do for a claim, in the store alone and on one
//! thread. `journal/linearizable.md` has the figures.
//!
//!     cargo run --release -p meshrow-store --example claims -- DIR

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_model::{Code, Statement};
use meshrow_store::{Database, Error, Limits};

const DDL: [&str; 4] = [
    "CREATE TABLE hosts (id TEXT PRIMARY KEY, name TEXT)",
    "CREATE INDEX names ON hosts (name)",
    "CREATE TABLE counters (id INTEGER PRIMARY KEY, n INTEGER)",
    "CREATE TABLE outcomes (key TEXT PRIMARY KEY, outcome TEXT)",
];
/// As at 10,000 claims a second, with a bundle every 5 ms.
const PER_BUNDLE: u64 = 50;
/// This many fill the tables, and as many again are timed.
const CLAIMS: u64 = 100_000;

/// Text that falls anywhere in an index.
fn scattered(kind: &str, number: u64) -> meshrow_model::Value {
    format!("{:016x}.{kind}.example", fastrand::Rng::with_seed(number).u64(..)).as_str().into()
}

fn claim(number: u64) -> Vec<Statement> {
    let values = [scattered("id", !number), scattered("name", number)];
    vec![Statement::new("INSERT INTO hosts VALUES (?, ?)", values)]
}

fn swap(number: u64) -> Vec<Statement> {
    let sql = "UPDATE counters SET n = n + 1 WHERE id = 1 AND n = ? RETURNING n";
    vec![Statement::new(sql, [number.cast_signed().into()]).expecting(1)]
}

/// A claim that also saves its outcome, and drops the oldest one.
fn keyed_claim(number: u64, key: fn(u64) -> meshrow_model::Value) -> Vec<Statement> {
    let save = Statement::new("INSERT INTO outcomes VALUES (?, '[1]')", [key(number)]);
    let drop = |old| Statement::new("DELETE FROM outcomes WHERE key = ?", [key(old)]).expecting(1);
    claim(number).into_iter().chain([save]).chain(number.checked_sub(CLAIMS).map(drop)).collect()
}

/// This thread's time on a core, which a busy machine disturbs less than the clock's.
fn busy() -> Result<Duration> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(text.split(' ').next().context("no time")?.parse()?))
}

fn open(path: &Path) -> Result<Database> {
    let mut db = Database::open(path)?;
    let change = meshrow_schema::plan(db.catalog(), &DDL)?.encode();
    db.begin()?;
    db.apply_schema(&change)?;
    db.commit()?;
    Ok(db)
}

fn measure(name: &str, parent: &Path, statements: &dyn Fn(u64) -> Vec<Statement>) -> Result<()> {
    let dir = tempfile::tempdir_in(parent)?;
    let (mut leader, mut peer) = (open(&dir.path().join("a"))?, open(&dir.path().join("b"))?);
    leader.begin()?;
    leader
        .connection()
        .execute_batch("DROP INDEX names; CREATE UNIQUE INDEX names ON hosts (name)")?;
    leader.commit()?;

    let mut stamps = (1..).map(|time| HlcTimestamp { time, origin: OriginId(1) });
    let (limits, mut bundles, mut began) = (Limits::default(), Vec::new(), busy()?);
    let mut run = |leader: &mut Database, statements: &[Statement]| {
        let stamp = stamps.next().expect("they never end");
        leader.run_local(statements, stamp, &limits).map(|local| (stamp, local.rows))
    };
    leader.begin()?;
    let first = ["INSERT INTO counters VALUES (1, 0)", "INSERT INTO hosts VALUES ('a', 'taken')"];
    let mut bundle = vec![run(&mut leader, &first.map(Statement::from))?];
    let second = run(&mut leader, &["INSERT INTO hosts VALUES ('b', 'taken')".into()]);
    ensure!(matches!(second, Err(Error::Client(it)) if it.code == Code::Constraint), "no UNIQUE");
    for number in 0..2 * CLAIMS {
        if number == CLAIMS {
            began = busy()?;
        }
        bundle.push(run(&mut leader, &statements(number))?);
        if (number + 1) % PER_BUNDLE == 0 {
            leader.commit()?;
            leader.begin()?;
            bundles.push(std::mem::take(&mut bundle));
        }
    }
    let on_leader = busy()? - began;

    let timed_from = bundles.len() / 2;
    for (at, bundle) in bundles.iter().enumerate() {
        if at == timed_from {
            began = busy()?;
        }
        peer.begin()?;
        bundle.iter().try_for_each(|(stamp, rows)| peer.apply_rows(*stamp, rows).map(drop))?;
        peer.commit()?;
    }
    let on_peer = busy()? - began;

    let sums = "SELECT (SELECT count(*) FROM hosts) + n FROM counters";
    let sum: i64 = peer.connection().query_row(sums, [], |row| row.get(0))?;
    ensure!(sum.cast_unsigned() == 2 * CLAIMS + 1, "the peer has {sum}");
    let bytes: usize = bundles[timed_from..].iter().flatten().map(|(_, rows)| rows.len()).sum();
    let [leader, peer] = [on_leader, on_peer].map(|it| it.as_secs_f64() * 1e6 / CLAIMS as f64);
    println!("| {name} | {leader:.1} | {peer:.1} | {} |", bytes as u64 / CLAIMS);
    Ok(())
}

fn main() -> Result<()> {
    meshrow_store::configure();
    let dir: PathBuf = std::env::args().nth(1).context("give a directory to work in")?.into();
    println!("| For each | Leader, µs | Peer, µs | Bytes |");
    measure("Compare-and-set of one row", &dir, &swap)?;
    measure("Claim", &dir, &claim)?;
    let rising = |number| format!("{number:036}").as_str().into();
    measure("Claim with a rising key", &dir, &|it| keyed_claim(it, rising))?;
    measure("Claim with a random key", &dir, &|it| keyed_claim(it, |it| scattered("key", it)))
}
