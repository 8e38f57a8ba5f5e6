//! Brings a stale `data.db` up to a donor's in two ways, over a paced in-process link.
//!
//!     cargo run --release -- STALE.db DONOR.db WORK_DIR MBIT...
//!
//! The stale node must have been a stopped member all along, so that the donor has pruned nothing
//! that it lacks. The donor may be running. Neither file is changed.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meshrow_core::ids::Stamp;
use meshrow_core::ledger::Ledger;
use meshrow_core::rows::{EffectReader, EffectWriter};
use meshrow_store::{Database, copy_to_file, digest, for_each_remembered, read_meta};
use rusqlite::{Connection, OpenFlags};

const CHUNK: usize = 256 << 10;
static GO_ON: AtomicBool = AtomicBool::new(false);

type Chunk = Vec<u8>;

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [stale, donor, work, links @ ..] = &args[..] else {
        bail!("usage: STALE.db DONOR.db WORK_DIR MBIT...");
    };
    let work = tempfile::tempdir_in(work)?;
    let frozen = work.path().join("donor.db");
    copy_to_file(&read(donor.as_ref())?, &frozen, &GO_ON)?;
    let expected = digest(&read(&frozen)?)?;
    println!("way    Mbit/s      MB  total s  writers wait s");
    for mbit in links {
        for by_rows in [false, true] {
            let dir = tempfile::tempdir_in(work.path())?;
            let live = dir.path().join("data.db");
            copy_to_file(&read(stale.as_ref())?, &live, &GO_ON)?;
            let mut db = Database::open(&live)?;
            let started = Instant::now();
            let (bytes, wait) = transfer(&mut db, &frozen, dir.path(), mbit.parse()?, by_rows)?;
            let (way, total) = (if by_rows { "rows" } else { "pages" }, started.elapsed());
            let [total, wait] = [total, wait].map(|time| time.as_secs_f64());
            println!("{way:<6} {mbit:>6} {:>7.1} {total:>8.1} {wait:>15.1}", bytes as f64 / 1e6);
            ensure!(digest(db.connection())? == expected, "the result differs from the donor");
        }
    }
    Ok(())
}

fn read(path: &Path) -> Result<Connection> {
    let conn = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    conn.execute_batch("BEGIN")?;
    read_meta(&conn, "applied")?;
    Ok(conn)
}

/// Gives the bytes sent, and how long the live file's writer was busy.
fn transfer(
    db: &mut Database,
    donor: &Path,
    dir: &Path,
    mbit: f64,
    by_rows: bool,
) -> Result<(usize, Duration)> {
    let saved = db.meta("ledger")?.context("the stale file has no ledger")?;
    let (_, _, held): (u64, u64, Ledger) = postcard::from_bytes(&saved)?;
    let ((out, on_link), (arrive, arrived)) = (sync_channel(64), sync_channel(64));
    thread::scope(|scope| {
        let sender = scope.spawn(move || match by_rows {
            true => send_rows(&read(donor)?, &held, &out),
            false => send_pages(&read(donor)?, dir, &out),
        });
        let link = scope.spawn(move || carry(on_link, &arrive, mbit));
        let wait = if by_rows { take_rows(db, arrived) } else { take_pages(db, dir, arrived) }?;
        sender.join().expect("the sender panicked")?;
        Ok((link.join().expect("the link panicked"), wait))
    })
}

fn carry(chunks: Receiver<Chunk>, to: &SyncSender<Chunk>, mbit: f64) -> usize {
    let (mut bytes, mut free_at) = (0, Instant::now());
    for chunk in chunks {
        bytes += chunk.len();
        free_at = free_at.max(Instant::now() - Duration::from_millis(3))
            + Duration::from_secs_f64(chunk.len() as f64 * 8e-6 / mbit);
        thread::sleep(free_at.saturating_duration_since(Instant::now()));
        let _ = to.send(chunk);
    }
    bytes
}

fn send_pages(donor: &Connection, dir: &Path, out: &SyncSender<Chunk>) -> Result<()> {
    let image = dir.join("image.db");
    copy_to_file(donor, &image, &GO_ON)?;
    let (file, mut plain) = (File::open(&image)?, Vec::new());
    std::fs::remove_file(image)?;
    while (&file).take(CHUNK as u64).read_to_end(&mut plain)? > 0 {
        out.send(zstd::bulk::compress(&plain, 1)?)?;
        plain.clear();
    }
    Ok(())
}

fn take_pages(db: &mut Database, dir: &Path, chunks: Receiver<Chunk>) -> Result<Duration> {
    let staged = dir.join("staged.db");
    let mut file = File::create(&staged)?;
    for chunk in chunks {
        file.write_all(&zstd::decode_all(&chunk[..])?)?;
    }
    let (staged, started) = (Database::open_scratch(&staged)?, Instant::now());
    db.replace_with(&staged)?;
    Ok(started.elapsed())
}

/// A chunk is the effects' stamps, then the effects.
fn send_rows(donor: &Connection, held: &Ledger, out: &SyncSender<Chunk>) -> Result<()> {
    let pack = |stamps: &[Stamp], effects: &[u8]| -> Result<()> {
        let plain = [&postcard::to_stdvec(stamps)?, effects].concat();
        Ok(out.send(zstd::bulk::compress(&plain, 1)?)?)
    };
    let (mut stamps, mut effects, mut writer) = (Vec::new(), Vec::new(), EffectWriter::default());
    for_each_remembered(
        donor,
        |stamp| !held.holds(stamp),
        |stamp, effect| {
            stamps.push(stamp);
            writer.write(effect.clone(), &mut effects);
            if effects.len() >= CHUNK {
                pack(&stamps, &effects).map_err(|e| meshrow_store::Error::Storage(e.to_string()))?;
                (stamps, effects, writer) = Default::default();
            }
            Ok(())
        },
    )?;
    pack(&stamps, &effects)
}

/// No reader may see part of a transaction, so all of the rows go in as one. They are gathered
/// first, or the writer would also wait for the link.
fn take_rows(db: &mut Database, chunks: Receiver<Chunk>) -> Result<Duration> {
    let chunks: Vec<_> = chunks.into_iter().collect();
    let started = Instant::now();
    db.begin()?;
    for chunk in chunks {
        let plain = zstd::decode_all(&chunk[..])?;
        let (stamps, effects) = postcard::take_from_bytes::<Vec<Stamp>>(&plain)?;
        let mut effects = EffectReader::new(effects);
        for stamp in stamps {
            let effect = effects.read()?.context("a stamp has no effect")?.clone();
            db.apply_rows(stamp, &meshrow_core::rows::encode([effect]).into())?;
        }
    }
    db.commit()?;
    db.make_durable()?;
    Ok(started.elapsed())
}
