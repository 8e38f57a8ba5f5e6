//! Starting on a full disk. Recovery has to write, so until it can, the node answers reads from
//! the file as it was found.

use std::io::{self, Write};
use std::time::Duration;

use meshrow_log::Log;
use meshrow_store::{Readers, read_meta};

use crate::identity::Identity;
use crate::replica::Bookmarks;
use crate::shared::Shared;
use crate::{Directory, Error, Notice, supervisor};

const RETRY: Duration = Duration::from_secs(1);

/// Returns once the disk would take `bytes` more, or is stopped.
pub fn await_room(dir: &Directory, shared: &Shared, bytes: u64) {
    let Err(error) = probe(dir, bytes) else { return };
    let mut reason = format!("the disk does not take {} MiB more: {error}", bytes >> 20);
    let readers = as_found(dir).inspect_err(|why| reason += &format!("; {why}")).ok();
    supervisor::announce_failure(shared, reason);
    if let Some(readers) = &readers {
        shared.announce(None, Notice::AsFound(readers.clone()));
    }
    while !shared.is_stopping() && probe(dir, bytes).is_err() {
        supervisor::pause(shared, RETRY);
    }
    readers.inspect(Readers::withdraw);
}

fn probe(dir: &Directory, bytes: u64) -> io::Result<()> {
    let (mut file, block) = (tempfile::tempfile_in(dir.scratch())?, vec![0; 1 << 20]);
    (0..bytes >> 20).try_for_each(|_| file.write_all(&block))
}

/// Readers of the file, if it is an intact member's and holds all that the member ever showed.
fn as_found(dir: &Directory) -> Result<Readers, Error> {
    let refuse = |why| Error::Storage(format!("reads must wait too, since {why}"));
    let no_member = || refuse("this directory has yet to join the fleet");
    let identity = Identity::load(dir)?.ok_or_else(no_member)?;
    let (log_id, log_end) = Log::peek(&dir.log_path())?.ok_or_else(no_member)?;
    let readers = Readers::as_found(&dir.db_path())?;
    let bookmarks = readers.with(|conn| Ok(Bookmarks::from_meta(|key| read_meta(conn, key))))??;
    let Bookmarks { applied, saved } = bookmarks.ok_or_else(no_member)?;
    saved.ledger.member(identity.member).and_then(|me| me.started).ok_or_else(no_member)?;
    if let Some(why) = identity.mismatch(dir, log_id, &saved.ledger)? {
        return Err(refuse(why));
    }
    if (saved.log_id, applied) != (log_id, log_end) {
        return Err(refuse("the log has writes that data.db lacks"));
    }
    Ok(readers)
}
