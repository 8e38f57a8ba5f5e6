//! Reads out what one file has and another lacks, and merges that stream of changes.

use std::io::{self, Read, Write};
use std::sync::atomic::AtomicBool;
use std::sync::mpsc;
use std::thread;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_store::{
    ChangeReader, Database, END_OF_CHANGES, Frozen, Judge, Merge, Part, Stretches,
};

use super::changes::{ChunkReader, ChunkWriter};
use super::chunk_spool::ChunkSpool;
use super::in_order::{Crew, met_a_bug};
use super::load::cores;
use crate::{Directory, Error};

/// How many parts' verdicts may wait to be written. Each has about 1 MB.
const VERDICTS_AHEAD: usize = 8;
/// A stretch of narrow rows has about five parts, of 128 KiB each.
const PARTS_AHEAD: usize = 8;
/// More would only wait for the one thread that writes the verdicts.
const MOST_THREADS: usize = 3;

/// For reading changes out, and as many again for judging them. A node may do both at once.
fn threads() -> usize {
    (cores() / 2).clamp(1, MOST_THREADS)
}

/// Writes the file's changes that are `wanted`. Other threads read them out, while this one feeds `out`.
pub fn read_out(
    file: &Frozen,
    wanted: impl Fn(HlcTimestamp) -> bool + Sync,
    out: &mut impl Write,
) -> Result<(), Error> {
    let (stretches, open, threads) = (Stretches::of(file)?, file.opener(), threads());
    let mut numbers = 0..stretches.count();
    Crew { name: "snapshot-read", threads, jobs_ahead: threads, yields_ahead: PARTS_AHEAD }.run(
        || Ok(numbers.next()),
        |jobs| {
            let file = open()?;
            let mut reader = ChangeReader::new(&file, &stretches)?;
            jobs.work(|stretch, give| {
                let unwanted = || io::Error::from(io::ErrorKind::BrokenPipe).into();
                let send =
                    |part: Vec<u8>| give(part.len(), part).then_some(()).ok_or_else(unwanted);
                Ok(reader.read(&file, stretch, &wanted, send)?)
            })
        },
        |part| Ok(out.write_all(&part)?),
    )?;
    Ok(out.write_all(&END_OF_CHANGES)?)
}

/// Merges the changes into a file that holds `held`, and gives a shadow of it that has them. Other threads
/// judge them against the file as it was, while this one writes.
pub fn merge(
    mut changes: impl Read + Send,
    mut file: Database,
    held: &FleetState,
) -> Result<Database, Error> {
    file.make_room_to_merge()?;
    let (original, mut db) = file.freeze()?;
    super::memory::give_back();
    let (held, open, threads) = (held.times(), original.opener(), threads());
    let (lacks, mut merge) = (|stamp| !held.holds(stamp), Merge::begin(&mut db)?);
    Crew { name: "snapshot-judge", threads, jobs_ahead: VERDICTS_AHEAD, yields_ahead: 1 }.run(
        || Ok(Part::read(&mut changes)?),
        |jobs| {
            let file = open()?;
            let mut judge = Judge::new(&file)?;
            jobs.work(|part, give| {
                give(part.bytes(), judge.settle_part(&file, &part, lacks)?);
                Ok(())
            })
        },
        |verdicts| Ok(merge.carry_out(&mut db, &verdicts)?),
    )?;
    super::memory::give_back();
    merge.finish(&mut db)?;
    Ok(db)
}

/// Reads what `file` has and `other` lacks on a thread of its own, which goes on to the end
/// whenever `take` begins to take it.
pub fn with_changes_of<T>(
    dir: &Directory,
    file: Frozen,
    other: &FleetState,
    cancel: &AtomicBool,
    take: impl FnOnce(ChunkReader) -> Result<T, Error>,
) -> Result<T, Error> {
    let chunk_spool = &ChunkSpool::new(&dir.scratch())?;
    thread::scope(|scope| {
        let (shelved, arrivals) = mpsc::channel();
        let thread = thread::Builder::new().name("snapshot-make".into());
        let thread = thread.stack_size(meshrow_store::budget::STACK_BYTES);
        let reading = thread.spawn_scoped(scope, move || {
            let mut out = ChunkWriter::new(0, chunk_spool, cancel, |_, _| _ = shelved.send(()))?;
            read_out(&file, |stamp| !other.holds(stamp), &mut out)?;
            super::memory::give_back();
            Ok::<_, Error>(out.finish().map(drop)?)
        })?;
        let taken = take(ChunkReader::new(0, chunk_spool, cancel, arrivals)?);
        reading.join().map_err(|_| met_a_bug())?.and(taken)
    })
}
