//! Opens the directory on a full disk.
//!
//! Recovery has to write, so the node first frees what space it can from its own files. Until
//! recovery succeeds, a fleet's only member serves reads from the file as it was found.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::MemberId;
use meshrow_core::replica::mark::Assurance;
use meshrow_core::txn::Txn;
use meshrow_log::{Log, RESERVE, Record, Replay};
use meshrow_store::budget::free_disk;
use meshrow_store::{PageScan, Readers, consolidate, read_meta};
use rustix::fs::{FallocateFlags, fallocate};

use crate::client::shown::mark;
use crate::directory::SPARE_LOG;
use crate::directory::identity::Identity;
use crate::threads::shared::Shared;
use crate::threads::supervisor;
use crate::writer::replica::Bookmarks;
use crate::{Directory, Error, Notice};

const RETRY: Duration = Duration::from_secs(1);
/// With less than this free, the log gives up all that the file has.
const LEAST_FREE: u64 = 16 << 20;
/// A read that kept the WAL from being emptied may have ended after this long. Reads pause during
/// each new try, so the tries get rarer.
const RECLAIM_AFTER: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));

/// Enough for a log that is cut as short as can be.
const RESERVE_BYTES: u64 = 12 << 20;

/// Holds room on the log's own disk, which has `free` bytes, and says whether it could afford to try.
/// The log shrinks as another program fills that disk, so in the end it has no other room to give back.
pub fn reserve_for_log(dir: &Directory, free: u64) -> bool {
    let is_affordable = free >= 3 * RESERVE_BYTES;
    let open = || File::options().create(true).append(true).open(dir.log_path().join(RESERVE));
    if is_affordable && let Ok(file) = open() {
        let _ = fallocate(file, FallocateFlags::KEEP_SIZE, 0, RESERVE_BYTES);
    }
    is_affordable
}

pub fn wal_bytes(dir: &Directory) -> u64 {
    dir.path().join("data.db-wal").metadata().map_or(0, |wal| wal.len())
}

/// If the disk is too full for recovery, gives back the room of the WAL, the page journal and the
/// log. The file must be closed. A failure is left for recovery to meet and report.
pub fn reclaim(dir: &Directory, shared: &Shared) {
    let is_log_short = free_disk(&dir.log_path()) < LEAST_FREE;
    // Recovery journals the WAL's pages, and the file may grow by as many.
    let tables_have_room = free_disk(dir.path()) >= LEAST_FREE + 2 * wal_bytes(dir);
    if !is_log_short && tables_have_room {
        return;
    }
    // Whatever it cannot remove only leaves less room.
    let _ = shared.history.tend();
    let work = || {
        dir.mend_log()?;
        if tables_have_room && let Some(identity) = Identity::load(dir)? {
            // The log's last segment can go only once the file has saved the fleet state at its end.
            super::catch_up(dir, &shared.options.log, PageScan::All, Some(&identity))?;
        }
        let is_empty = consolidate(&dir.db_path())?;
        let is_short = !is_empty || free_disk(&dir.log_path()) < LEAST_FREE;
        if is_short && trim_log(dir, shared)? && !is_empty {
            // The file may have lacked just that room to take the WAL's pages.
            consolidate(&dir.db_path())?;
        }
        Ok::<_, Error>(())
    };
    work().unwrap_or_else(|error| tracing::debug!("cannot make room on the disk: {error}"));
    if free_disk(&dir.log_path()) < RESERVE_BYTES {
        let _ = fs::remove_file(dir.log_path().join(RESERVE));
    }
}

/// Removes the segments that the file, which must be synced, has. Says whether there were any.
fn trim_log(dir: &Directory, shared: &Shared) -> Result<bool, Error> {
    let readers = Readers::as_found(&dir.db_path())?;
    let bookmarks = readers.with(|conn| Ok(Bookmarks::from_meta(|key| read_meta(conn, key))))??;
    let log = Log::open(&dir.log_path(), shared.options.log.clone())?;
    let (Some(Bookmarks { saved, .. }), Some((mut log, _))) = (bookmarks, log) else {
        return Ok(false);
    };
    if saved.log_id != log.id() || saved.position > log.end() {
        return Ok(false);
    }
    let spare = dir.path().join(SPARE_LOG);
    if spare.exists() {
        // A segment gives back its room only with its second name.
        log.keep_spare_in(spare);
    }
    let start = log.reader().start();
    log.trim(saved.position)?;
    if saved.position == log.end() && log.end() - log.reader().start() > LEAST_FREE / 16 {
        let end = log.close_segment()?;
        log.trim(end)?;
    }
    Ok(log.reader().start() > start)
}

/// Returns once the disk would take `bytes` more, or is stopped.
pub fn await_room(dir: &Directory, shared: &Shared, bytes: impl Fn() -> u64) {
    let mut patience = RECLAIM_AFTER.0;
    while !serve_until_room(dir, shared, bytes(), Instant::now() + patience) {
        reclaim(dir, shared);
        patience = RECLAIM_AFTER.1.min(2 * patience);
    }
}

/// Gives `false` at `give_up`, if the WAL still takes room that another try might give back.
fn serve_until_room(dir: &Directory, shared: &Shared, bytes: u64, give_up: Instant) -> bool {
    let Err(error) = probe(dir, bytes) else { return true };
    let mut reason = format!("the disk does not take {} MiB more: {error}", bytes >> 20);
    let found = as_found(dir).inspect_err(|why| reason += &format!("; {why}")).ok();
    supervisor::announce_failure(shared, reason);
    let readers = found.map(|(readers, fleet_state, member)| {
        shared.announce(None, Notice::AsFound(readers.clone(), fleet_state.into(), member));
        readers
    });
    let may_reclaim = wal_bytes(dir) > 1 && free_disk(dir.path()) < bytes;
    let is_over = loop {
        let is_over = shared.is_stopping() || probe(dir, bytes).is_ok();
        if is_over || may_reclaim && Instant::now() > give_up {
            break is_over;
        }
        supervisor::pause(shared, RETRY);
    };
    readers.inspect(Readers::withdraw);
    is_over
}

/// The log and the scratch folder may each be on another disk than the tables.
fn probe(dir: &Directory, bytes: u64) -> io::Result<()> {
    let write = |folder: &Path, bytes: u64| {
        let (mut file, block) = (tempfile::tempfile_in(folder)?, vec![0; 1 << 20]);
        (0..bytes >> 20).try_for_each(|_| file.write_all(&block))
    };
    write(dir.path(), bytes)?;
    let in_log = |error: io::Error| io::Error::new(error.kind(), format!("{error}, in log/"));
    match dir.free_on_log_disk() {
        Some(_) => write(&dir.log_path(), supervisor::ROOM as u64).map_err(in_log),
        None => Ok(()),
    }
}

/// Readers of the file, if it is an intact member's, and no write of the fleet can be missing from it.
fn as_found(dir: &Directory) -> Result<(Readers, FleetState, MemberId), Error> {
    let refuse = |why| Error::Storage(format!("reads must wait too, since {why}"));
    let no_member = || refuse("this directory has yet to join the fleet");
    let identity = Identity::load(dir)?.ok_or_else(no_member)?;
    let (log_id, log) = Log::peek(&dir.log_path())?.ok_or_else(no_member)?;
    let is_hidden = meshrow_store::is_hidden(&dir.db_path())?;
    let readers = Readers::as_found(&dir.db_path())?;
    let bookmarks = readers.with(|conn| Ok(Bookmarks::from_meta(|key| read_meta(conn, key))))??;
    let Bookmarks { applied, saved } = bookmarks.ok_or_else(no_member)?;
    saved.fleet_state.member(identity.member).and_then(|me| me.started).ok_or_else(no_member)?;
    if let Some(why) = identity.mismatch(dir.path(), log_id, &saved.fleet_state)? {
        return Err(refuse(why));
    }
    if saved.fleet_state.members().nth(1).is_some() {
        return Err(refuse("this node must first catch up with its peers"));
    }
    if matches!(mark::peek(dir, identity.member, &saved.fleet_state), Assurance::Mark(it) if !it.has_members_of(&saved.fleet_state))
    {
        return Err(refuse("this disk is from before other members joined"));
    }
    // A node makes these at any time, so a kill may fall between one's record and its commit.
    let is_maintenance = |(_, record): (_, Record)| {
        Txn::decode(record.payload).is_ok_and(|txn| {
            matches!(
                txn.control(),
                Some(
                    Control::Start { .. }
                        | Control::Report(_)
                        | Control::Decree { decree: Decree::Seal(_), .. }
                )
            )
        })
    };
    let has_all = |mut rest: Replay| rest.all(|record| record.is_ok_and(is_maintenance));
    if saved.log_id != log_id || !log.history(applied).is_ok_and(has_all) {
        return Err(refuse("the log has writes that data.db lacks"));
    }
    if is_hidden {
        return Err(refuse("the repair of data.db is not finished"));
    }
    Ok((readers, saved.fleet_state, identity.member))
}
