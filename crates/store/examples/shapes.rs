//! Times other shapes of data than Larkspan's, in the store alone: on the node that runs the SQL, on
//! a peer that applies its effects, and in plain SQLite with no syncs.
//!
//!     cargo run --release -p meshrow-store --example shapes -- DIR

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_model::Statement;
use meshrow_store::{Database, Limits, digest};
use rusqlite::Connection;

struct Shape {
    name: &'static str,
    columns: String,
    /// Fills the table, untimed.
    rows: u32,
    /// Run `times` times, with the number of the run as its parameter.
    sql: String,
    times: i64,
}

fn numbers(count: u32) -> String {
    format!("WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT {count})")
}

fn shapes() -> Vec<Shape> {
    let narrow = || "a DEFAULT 0, b DEFAULT 'some ordinary text of about forty bytes'".to_owned();
    let wide = || (0..200).map(|n| format!("c{n} DEFAULT {n}")).collect::<Vec<_>>().join(", ");
    let all: Vec<_> = (0..200).map(|n| format!("c{n} = ?1")).collect();
    let insert =
        |count| format!("{} INSERT INTO t (k) SELECT ?1 * {count} + i FROM n", numbers(count));
    let random = format!("{} INSERT INTO t (k, a) SELECT random(), ?1 FROM n", numbers(100_000));
    let hundred = "WHERE k >= ?1 * 100 AND k < ?1 * 100 + 100";
    let shape = |name, columns, rows, sql: &str, times| Shape {
        name,
        columns,
        rows,
        sql: sql.into(),
        times,
    };
    vec![
        shape(
            "1-row updates",
            narrow(),
            500_000,
            "UPDATE t SET a = 1 WHERE k = ?1 * 7919 % 500000",
            50_000,
        ),
        shape("100,000-row inserts, in order", narrow(), 0, &insert(100_000), 10),
        shape("100,000-row inserts, random", narrow(), 0, &random, 10),
        shape("100,000-row updates", narrow(), 100_000, "UPDATE t SET a = ?1", 10),
        shape("100-row deletes", narrow(), 500_000, &format!("DELETE FROM t {hundred}"), 5000),
        shape("200 columns, inserts", wide(), 0, &insert(100), 500),
        shape(
            "200 columns, 1 updated",
            wide(),
            50_000,
            &format!("UPDATE t SET c7 = 0 {hundred}"),
            500,
        ),
        shape(
            "200 columns, all updated",
            wide(),
            50_000,
            &format!("UPDATE t SET {} {hundred}", all.join(", ")),
            500,
        ),
        shape(
            "1 MB blobs, inserts",
            narrow(),
            0,
            "INSERT INTO t VALUES (?1, 0, randomblob(1e6))",
            200,
        ),
        shape(
            "1 MB blobs, other column updated",
            blob(),
            200,
            "UPDATE t SET a = 1 WHERE k = ?1",
            200,
        ),
    ]
}

fn blob() -> String {
    "a DEFAULT 2, b DEFAULT (randomblob(1e6))".into()
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    work().inspect(|_| *total += started.elapsed())
}

fn batch<T>(
    db: &mut Database,
    work: impl FnOnce(&mut Database) -> meshrow_store::Result<T>,
) -> Result<T> {
    db.begin()?;
    let result = work(db)?;
    db.commit()?;
    Ok(result)
}

fn measure(shape: &Shape, parent: &Path) -> Result<()> {
    let dir = tempfile::tempdir_in(parent)?;
    let ddl = format!("CREATE TABLE t (k INTEGER PRIMARY KEY, {})", shape.columns);
    let [mut origin, mut peer] =
        ["origin", "peer"].map(|name| Database::open(&dir.path().join(name)).expect(name));
    let change = meshrow_schema::plan(origin.catalog(), &[&ddl])?.encode();
    batch(&mut origin, |db| db.apply_schema(&change))?;
    batch(&mut peer, |db| db.apply_schema(&change))?;
    let plain = Connection::open(dir.path().join("plain"))?;
    plain.execute_batch(&format!("PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; {ddl}"))?;

    let fill = format!("{} INSERT INTO t (k) SELECT i + 0 * ?1 FROM n", numbers(shape.rows));
    let (mut times, mut rows) = ([Duration::ZERO; 3], 0);
    for (sql, run) in [(&fill, -1)].into_iter().chain((0..shape.times).map(|run| (&shape.sql, run)))
    {
        let stamp = HlcTimestamp { time: (run + 2) as u64, origin: OriginId(1) };
        let statements = [Statement::new(sql, [run.into()])];
        let write = |db: &mut Database| db.run_local(&statements, stamp, &Limits::default());
        let local = timed(&mut times[0], || batch(&mut origin, write))?;
        rows += timed(&mut times[1], || batch(&mut peer, |db| db.apply_rows(stamp, &local.rows)))?;
        timed(&mut times[2], || Ok(plain.prepare_cached(sql)?.execute([run])?))?;
        if run < 0 {
            (times, rows) = Default::default();
        }
    }
    assert_eq!(digest(origin.connection())?, digest(peer.connection())?);
    let [origin, peer, plain] = times.map(|time| time.as_secs_f64() * 1e6 / rows as f64);
    println!("| {} | {origin:.1} | {peer:.1} | {plain:.1} |", shape.name);
    Ok(())
}

fn main() -> Result<()> {
    meshrow_store::configure();
    let dir: PathBuf = std::env::args().nth(1).context("give a directory to work in")?.into();
    println!("| Microseconds a row | Origin | Peer | Plain SQLite |");
    shapes().iter().try_for_each(|shape| measure(shape, &dir))
}
