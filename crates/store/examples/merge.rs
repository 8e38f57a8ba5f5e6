//! Times each step of merging one stopped node's changes into another's file.
//!
//! `merge OURS THEIRS` takes two copies of `data.db`, and changes the first. It merges the writes of
//! every origin that only the second remembers.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use foldhash::HashSet;
use meshrow_store::{Database, Frozen, Judge, Merge, Result, write_changes};
use rustix::time::{ClockId, clock_gettime};

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn timed<T>(step: &str, work: impl FnOnce() -> T) -> T {
    let (began, before) = (Instant::now(), cpu());
    let outcome = work();
    println!("{step}: {:.2?} of CPU in {:.2?}", cpu() - before, began.elapsed());
    outcome
}

fn main() -> Result<()> {
    meshrow_store::configure();
    meshrow_store::set_direct_apply(true);
    let paths: Vec<_> = std::env::args().skip(1).map(PathBuf::from).collect();
    let [ours, theirs] = &paths[..] else { panic!("usage: merge OURS THEIRS") };
    let dir = ours.parent().unwrap_or(Path::new("."));
    let (mut ours, mut theirs) = (Database::open(ours)?, Database::open(theirs)?);
    let mut shared = HashSet::default();
    let note = |stamp: meshrow_core::ids::HlcTimestamp| {
        shared.insert(stamp.origin);
        false
    };
    write_changes(ours.connection(), note, &mut std::io::sink())?;
    let lacks = |stamp: meshrow_core::ids::HlcTimestamp| !shared.contains(&stamp.origin);

    let (donor, mut stream) = (Frozen::of(theirs.still(dir)?.finish()?, dir)?, Vec::new());
    timed("read", || write_changes(&donor, lacks, &mut stream))?;
    println!("{} MB of changes", stream.len() / 1_000_000);

    let still = ours.still(dir)?.finish()?;
    let (original, mut draft) = timed("shadow", || {
        let mut draft = Database::shadow(still, dir)?;
        draft.make_room_to_merge().and_then(|()| draft.freeze())
    })?;
    let mut judge = Judge::new(&original)?;
    let (mut merge, mut input) = (Merge::begin(&mut draft)?, &stream[..]);
    let (began, mut writing) = (cpu(), Duration::ZERO);
    while let Some(verdicts) = judge.next(&original, &mut input, lacks)? {
        let before = cpu();
        merge.carry_out(&mut draft, &verdicts)?;
        writing += cpu() - before;
    }
    println!("judge: {:.2?} of CPU\nwrite: {writing:.2?} of CPU", cpu() - began - writing);
    timed("index", || merge.finish(&mut draft))?;
    timed("install", || ours.replace_with(&draft))
}
