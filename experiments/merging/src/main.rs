//! Merges what one `data.db` holds into a copy of another, in several ways.
//!
//!     cargo run --release -- OURS.db THEIRS.db WORK_DIR WAY...
//!
//! The files are copies from two stopped nodes that were cut off from each other.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use meshrow_core::ids::Stamp;
use meshrow_core::ledger::Ledger;
use meshrow_core::rows::encode;
use meshrow_store::{Database, Judge, Merge, copy_to_file, digest, fork, read_meta};
use meshrow_store::{for_each_remembered, write_changes};
use rusqlite::Connection;

fn main() -> Result<()> {
    meshrow_store::configure();
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [ours, theirs, work, ways @ ..] = &args[..] else {
        bail!("usage: OURS.db THEIRS.db WORK_DIR effects|keys|pipeline|fork...");
    };
    for file in [ours, theirs] {
        // This brings an older format up to date.
        Database::open_scratch(file.as_ref())?;
    }
    let saved = read_meta(&read(ours)?, "ledger")?.context("the file has no ledger")?;
    let (_, _, held): (u64, u64, Ledger) = postcard::from_bytes(&saved)?;
    let lacks = |stamp| !held.holds(stamp);

    let (started, mut stream) = (Instant::now(), Vec::new());
    write_changes(&read(theirs)?, lacks, &mut stream)?;
    let (took, plain) = (started.elapsed(), stream.len() / 1_000_000);
    let packed = stream.chunks(256 << 10).map(|chunk| zstd::bulk::compress(chunk, 1));
    let packed = packed.map(|chunk| chunk.map_or(0, |it| it.len())).sum::<usize>() / 1_000_000;
    println!("changes: {plain} MB, {packed} MB compressed, written in {took:.1?}");

    let mut first = None;
    for way in ways {
        let dir = tempfile::tempdir_in(work)?;
        let (staged, started) = (dir.path().join("staged.db"), Instant::now());
        let live = (way == "fork").then(|| Database::open(ours.as_ref())).transpose()?;
        let (mut db, original) = if let Some(live) = &live {
            let still = live.still(dir.path())?.finish()?;
            let original = fork(still.clone(), dir.path())?;
            original.execute_batch("BEGIN")?;
            (Database::fork(still, dir.path())?, original)
        } else {
            copy_to_file(&read(ours)?, &staged, &AtomicBool::new(false))?;
            (Database::open_scratch(&staged)?, read(ours)?)
        };
        let (copied, started) = (started.elapsed(), Instant::now());
        match way.as_str() {
            "effects" => by_effects(&mut db, &read(theirs)?, lacks)?,
            "keys" => by_keys(&mut db, &stream, lacks)?,
            "pipeline" | "fork" => by_pipeline(&mut db, original, &stream, lacks)?,
            _ => bail!("there is no way called {way}"),
        }
        println!("{way}: ready in {copied:.1?}, merged in {:.1?}", started.elapsed());
        let merged = digest(db.connection())?;
        ensure!(*first.get_or_insert(merged.clone()) == merged, "the ways differ");
    }
    Ok(())
}

fn read(path: impl AsRef<Path>) -> Result<Connection> {
    let conn = Connection::open(path)?;
    conn.execute_batch("BEGIN")?;
    read_meta(&conn, "applied")?;
    Ok(conn)
}

/// Each remembered effect is merged as a peer's transaction would be.
fn by_effects(db: &mut Database, theirs: &Connection, lacks: impl Fn(Stamp) -> bool) -> Result<()> {
    let mut count = 0;
    db.begin()?;
    for_each_remembered(theirs, lacks, |stamp, effect| {
        db.apply_rows(stamp, &encode([effect.clone()]).into())?;
        count += 1;
        if count % 100_000 == 0 { db.commit().and_then(|()| db.begin()) } else { Ok(()) }
    })?;
    Ok(db.commit()?)
}

/// Each key is settled once, and one thread both judges and writes.
fn by_keys(db: &mut Database, mut stream: &[u8], lacks: impl Fn(Stamp) -> bool) -> Result<()> {
    let (mut merge, mut judge) = (Merge::begin(db)?, Judge::new(db.connection())?);
    while let Some(verdicts) = judge.next(db.connection(), &mut stream, &lacks)? {
        merge.carry_out(db, &verdicts)?;
    }
    Ok(merge.finish(db)?)
}

/// A second thread judges against the original file.
fn by_pipeline(
    db: &mut Database,
    ours: Connection,
    mut stream: &[u8],
    lacks: impl Fn(Stamp) -> bool + Send,
) -> Result<()> {
    let (out, settled) = sync_channel(16);
    thread::scope(|scope| {
        let judging = scope.spawn(move || {
            let mut judge = Judge::new(&ours)?;
            while let Some(verdicts) = judge.next(&ours, &mut stream, &lacks)? {
                out.send(verdicts)?;
            }
            anyhow::Ok(())
        });
        let (mut merge, started) = (Merge::begin(db)?, Instant::now());
        settled.into_iter().try_for_each(|verdicts| merge.carry_out(db, &verdicts))?;
        judging.join().expect("the judge panicked")?;
        println!("rows and versions took {:.1?}", started.elapsed());
        Ok(merge.finish(db)?)
    })
}
