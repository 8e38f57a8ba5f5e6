//! Loads 4M Larkspan rows into plain SQLite, and applies traffic under one of the designs in
//! `journal/versions.md` and `journal/durability.md`.
//!
//!     cargo run --release -- DIR --versions side-table --durable nothing

#[path = "../../../crates/store/examples/apply/meter.rs"]
mod meter;
mod replica;
#[allow(dead_code)]
#[path = "../../../crates/store/examples/apply/traffic.rs"]
mod traffic;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use rusqlite::Connection;

use crate::meter::{Meter, percentiles};
use crate::replica::{Replica, Versions};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Durable {
    /// The floor.
    Nothing,
    /// SQLite's own checkpoints, which sync its log and its file.
    File,
    /// The file is a cache. A compressed copy is synced once a run, and a power cut would restore
    /// that and replay the run.
    Snapshot,
}

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    #[arg(long)]
    versions: Versions,
    /// One run for each.
    #[arg(long, value_delimiter = ',')]
    durable: Vec<Durable>,
    #[arg(long, default_value_t = 2048)]
    page_size: u32,
    /// Of traffic in each run, at 6,000 rows a second and 20 ms to a commit.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let (data, path) = (traffic::dataset(4_000_000), args.dir.join("data.db"));
    let mut replica = Replica::new(Connection::open(&path)?, args.versions);
    replica.conn.execute_batch(&format!(
        "PRAGMA page_size = {}; PRAGMA journal_mode = OFF; PRAGMA cache_size = -2000000;
         PRAGMA ignore_check_constraints = ON; BEGIN",
        args.page_size
    ))?;
    replica.create()?;
    traffic::load(&data).try_for_each(|rows| replica.apply(None, &rows).map(drop))?;
    replica.conn.execute_batch("COMMIT")?;
    println!("loaded: {} MB", path.metadata()?.len() / 1_000_000);

    // A new connection, since the load has left a large hash table in the old one's cache.
    let mut replica = Replica::new(Connection::open(&path)?, args.versions);
    replica.conn.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 6000; PRAGMA cache_size = -4096;
         PRAGMA ignore_check_constraints = ON",
    )?;
    let mut writes = traffic::writes(&data, fastrand::u64(..), 6000.0);
    for (durable, run) in args.durable.into_iter().zip(1..) {
        let txns: Vec<_> =
            writes.by_ref().take_while(|t| t.due.as_secs() < run * args.seconds).collect();
        let sync = if durable == Durable::File { "NORMAL" } else { "OFF" };
        replica.conn.pragma_update(None, "synchronous", sync)?;
        std::process::Command::new("sync").arg(&path).status()?;
        let (meter, mut rows, mut times) = (Meter::start(), 0, Vec::new());
        for batch in txns.chunk_by(|a, b| a.due.as_millis() / 20 == b.due.as_millis() / 20) {
            let began = Instant::now();
            replica.conn.execute_batch("BEGIN")?;
            for txn in batch {
                rows += replica.apply(Some(txn.stamp), &txn.rows)?;
            }
            replica.conn.execute_batch("COMMIT")?;
            times.push(began.elapsed());
        }
        let snapshot = args.dir.join("snapshot.zst");
        if durable == Durable::Snapshot {
            take_snapshot(&replica.conn, &path, &snapshot)?;
        }
        println!("{durable:?}: {}; batches {}", meter.report(rows), percentiles(times));
        if durable == Durable::Snapshot {
            restore(&snapshot, &args.dir.join("restored.db"))?;
        }
    }
    println!("at the end: {} MB", path.metadata()?.len() / 1_000_000);
    Ok(())
}

/// A node would do this on another thread, holding checkpoints back meanwhile.
fn take_snapshot(conn: &Connection, path: &Path, snapshot: &Path) -> Result<()> {
    conn.query_row("PRAGMA wal_checkpoint(RESTART)", [], |_| Ok(()))?;
    let (began, out) = (Instant::now(), File::create(snapshot)?);
    zstd::stream::copy_encode(File::open(path)?, &out, 1)?;
    out.sync_all()?;
    println!("snapshot: {} MB in {:.2?}", out.metadata()?.len() / 1_000_000, began.elapsed());
    Ok(())
}

fn restore(snapshot: &Path, path: &Path) -> Result<()> {
    let began = Instant::now();
    zstd::stream::copy_decode(File::open(snapshot)?, File::create(path)?)?;
    println!("restored in {:.2?}, before any replay", began.elapsed());
    Ok([path, snapshot].into_iter().try_for_each(fs::remove_file)?)
}
