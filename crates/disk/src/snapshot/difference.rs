//! Merges what one file has and another lacks, from a stream of its changes.

use std::io::Read;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc;
use std::thread::{self, Scope, ScopedJoinHandle};

use meshrow_core::fleet_state::FleetState;
use meshrow_store::{Database, Frozen, Judge, Merge};

use super::changes::{ChunkReader, ChunkWriter};
use super::chunk_spool::ChunkSpool;
use crate::{Directory, Error};

/// How many parts' verdicts may wait to be written. Each has about 1 MB.
const VERDICTS_AHEAD: usize = 8;

/// Merges the changes into a file that holds `held`, and gives a fork of it that has them. One thread
/// judges them against the file as it was, while this one writes.
pub fn merge(
    mut changes: impl Read + Send,
    mut file: Database,
    held: &FleetState,
) -> Result<Database, Error> {
    file.make_room_to_merge()?;
    let (original, mut db) = file.freeze()?;
    super::memory::give_back();
    let held = held.times();
    let (lacks, mut merge) = (|stamp| !held.holds(stamp), Merge::begin(&mut db)?);
    thread::scope(|scope| {
        let (out, settled) = mpsc::sync_channel(VERDICTS_AHEAD);
        let judging = spawn(scope, "snapshot-judge", move || {
            let mut judge = Judge::new(&original)?;
            while let Some(verdicts) = judge.next(&original, &mut changes, lacks)?
                && out.send(verdicts).is_ok()
            {}
            Ok(())
        })?;
        settled.into_iter().try_for_each(|verdicts| merge.carry_out(&mut db, &verdicts))?;
        join(judging)
    })?;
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
        let reading = spawn(scope, "snapshot-read", move || {
            let mut out = ChunkWriter::new(0, chunk_spool, cancel, |_, _| _ = shelved.send(()))?;
            meshrow_store::write_changes(&file, |stamp| !other.holds(stamp), &mut out)?;
            super::memory::give_back();
            Ok(out.finish().map(drop)?)
        })?;
        let taken = take(ChunkReader::new(0, chunk_spool, cancel, arrivals)?);
        join(reading).and(taken)
    })
}

type Work<'scope> = ScopedJoinHandle<'scope, Result<(), Error>>;

fn spawn<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> Result<(), Error> + Send + 'scope,
) -> Result<Work<'scope>, Error> {
    Ok(thread::Builder::new()
        .name(name.into())
        .stack_size(meshrow_store::budget::STACK_BYTES)
        .spawn_scoped(scope, work)?)
}

fn join(work: Work) -> Result<(), Error> {
    work.join().map_err(|_| Error::Storage("the merge met a bug".into()))?
}
