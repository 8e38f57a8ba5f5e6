//! Measures the store alone, without log or network, as it applies a workload.
//!
//!     cargo run --release -p meshrow-store --example apply -- DIR/data.db --load
//!
//! A run changes the rows, so measure each on a fresh copy of a loaded file.

mod meter;
mod traffic;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use meshrow_core::ids::{HlcTimestamp, OriginId, SECOND};
use meshrow_core::writer::SORTED_BYTES;
use meshrow_store::Database;
use meshrow_workload::Shape;

use crate::meter::{Meter, percentiles};
use crate::traffic::{Data, Keys, START, Txn};

#[derive(Parser)]
struct Args {
    file: PathBuf,
    /// Create the file, which takes as much memory, and stop.
    #[arg(long)]
    load: bool,
    /// As `meshrow bench` has it.
    #[arg(long, default_value = "larkspan")]
    shape: Shape,
    #[arg(long, default_value = "zipf")]
    keys: Keys,
    #[arg(long, default_value_t = 4_000_000)]
    rows: u64,
    #[arg(long, default_value_t = fastrand::u64(..))]
    seed: u64,
    /// Row changes a second.
    #[arg(long, default_value_t = 6000.0)]
    rate: f64,
    /// Seconds of traffic to apply before measuring, as fast as they go.
    #[arg(long, default_value_t = 30)]
    warm_up: u64,
    /// Seconds of traffic to measure.
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Milliseconds of traffic in one commit.
    #[arg(long, default_value_t = 5)]
    batch: u128,
    /// Seconds by which the prune point trails.
    #[arg(long, default_value_t = 60)]
    prune_lag: u64,
    /// Threads that merge each batch.
    #[arg(long, default_value_t = meshrow_store::usual_lanes())]
    lanes: usize,
    /// Wait for each batch to be due.
    #[arg(long)]
    paced: bool,
    /// Apply a batch's transactions in turn, however large it is.
    #[arg(long)]
    one_by_one: bool,
    /// First make this many tombstones, as while a member is away. It implies --never-prune.
    #[arg(long, default_value_t = 0)]
    tombstones: u64,
    #[arg(long)]
    never_prune: bool,
    /// Keep versions as a fleet does before format 4.
    #[arg(long)]
    unpacked: bool,
    /// Time this schema change afterwards.
    #[arg(long)]
    ddl: Vec<String>,
    /// End as a crash would, leaving the next run to recover.
    #[arg(long)]
    crash: bool,
}

fn main() -> Result<()> {
    meshrow_store::configure();
    let args = Args::parse();
    let (data, started) = (Data::new(args.shape, args.rows), Instant::now());
    let mut db = if args.load { Database::open_scratch } else { Database::open }(&args.file)?;
    println!("opened in {:.2?}", started.elapsed());
    if args.load { load(&mut db, &data) } else { run(&mut db, &data, &args) }?;
    for ddl in &args.ddl {
        let (change, started) = (meshrow_schema::plan(db.catalog(), &[ddl])?, Instant::now());
        db.begin()?;
        db.apply_schema(&change.encode())?;
        db.commit()?;
        println!("{ddl}: {:.2?}", started.elapsed());
    }
    let size = "SELECT page_count * page_size / 1e6, freelist_count * page_size / 1e6 \
                FROM pragma_page_count, pragma_page_size, pragma_freelist_count";
    let (file, free): (f64, f64) = db.connection().query_row(size, [], |row| row.try_into())?;
    println!("file {file:.0} MB ({free:.0} free), {} markers", db.tombstones());
    if args.crash {
        std::process::exit(0);
    }
    Ok(())
}

fn load(db: &mut Database, data: &Data) -> Result<()> {
    let schema = meshrow_schema::plan(db.catalog(), &data.schema())?;
    db.connection().execute_batch("PRAGMA cache_size = -16000000")?;
    db.begin()?;
    db.apply_schema(&schema.encode())?;
    let (made, txns) = std::sync::mpsc::sync_channel(64);
    std::thread::scope(|scope| {
        scope.spawn(move || data.load().try_for_each(|rows| made.send(rows)));
        txns.into_iter().zip(1..).try_for_each(|(rows, time)| {
            db.apply_rows(HlcTimestamp { time, origin: OriginId(0) }, &rows)?;
            db.prune_step(time, usize::MAX).map(drop)
        })
    })?;
    db.commit()?;
    db.begin()?;
    db.prune_step(SECOND, usize::MAX)?;
    Ok(db.commit()?)
}

fn run(db: &mut Database, data: &Data, args: &Args) -> Result<()> {
    db.set_lanes(args.lanes);
    if !args.unpacked {
        db.allow_packed_versions();
    }
    let mut deploys = traffic::deletes(args.tombstones).peekable();
    while deploys.peek().is_some() {
        db.begin()?;
        for (stamp, rows) in deploys.by_ref().take(1000) {
            db.apply_rows(stamp, &rows)?;
        }
        db.commit()?;
    }
    let writes = data.writes(args.keys, args.seed, args.rate);
    let txns: Vec<_> =
        writes.take_while(|t| t.due.as_secs() < args.warm_up + args.seconds).collect();
    let (warm_up, measured) =
        txns.split_at(txns.partition_point(|t| t.due.as_secs() < args.warm_up));
    apply(db, warm_up, args, false)?;
    let meter = Meter::start();
    let (rows, times) = apply(db, measured, args, args.paced)?;
    if rows > 0 {
        println!("seed {}: {}; batches {}", args.seed, meter.report(rows), percentiles(times));
    }
    Ok(())
}

/// Gives the rows applied and the time of each batch.
fn apply(
    db: &mut Database,
    txns: &[Txn],
    args: &Args,
    paced: bool,
) -> Result<(u64, Vec<Duration>)> {
    let (started, mut rows, mut times) = (Instant::now(), 0, Vec::new());
    for batch in
        txns.chunk_by(|a, b| a.due.as_millis() / args.batch == b.due.as_millis() / args.batch)
    {
        if paced {
            std::thread::sleep((batch[0].due - txns[0].due).saturating_sub(started.elapsed()));
        }
        let began = Instant::now();
        db.begin()?;
        if args.one_by_one || batch.iter().map(|txn| txn.rows.len()).sum::<usize>() < SORTED_BYTES {
            for txn in batch {
                rows += db.apply_rows(txn.stamp, &txn.rows)?;
            }
        } else {
            let txns: Vec<_> = batch.iter().map(|txn| (txn.stamp, &txn.rows)).collect();
            rows += db.apply_together(&txns)?.iter().sum::<u64>();
        }
        if args.tombstones == 0 && !args.never_prune {
            // The point moves every ten seconds, as seals do.
            db.prune_step(
                START + batch[0].due.as_secs() / 10 * 10 * SECOND - args.prune_lag * SECOND,
                1000,
            )?;
        }
        db.commit()?;
        times.push(began.elapsed());
    }
    Ok((rows, times))
}
