//! Ties a log that lies elsewhere to one directory.
//!
//! `log/` may be a link or a mount point, and a copy of the directory then leads to the same log. Two
//! nodes would write over each other's records, whether they ran together or in turn.

use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use meshrow_log::OWNER;

use super::{LOG, if_there};
use crate::Error;

/// Locks the log of the directory at `dir`, a canonical path, unless another directory has it.
pub(super) fn claim(dir: &Path) -> Result<Option<File>, Error> {
    let log = dir.join(LOG);
    let unusable = |source| Error::Unusable { path: log.clone(), source };
    let Some(folder) = if_there(File::open(&log)).map_err(unusable)? else { return Ok(None) };
    let shared = |with| Error::SharedLog { log: log.clone(), with };
    if let Some(other) = other_owner(dir).map_err(unusable)? {
        return Err(shared(other));
    }
    match folder.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Err(shared("a running node".into())),
        Err(TryLockError::Error(source)) => return Err(unusable(source)),
    }
    let (owner, name) = (log.join(OWNER), dir.as_os_str().as_bytes());
    let is_elsewhere = log.is_symlink() || place(&log).map(|it| it.0) != place(dir).map(|it| it.0);
    if is_elsewhere && fs::read(&owner).ok().as_deref() != Some(name) {
        match meshrow_log::replace_file(&owner, name) {
            // A node starts on a full disk too, and the lock holds meanwhile.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
            written => written.map_err(unusable)?,
        }
    }
    Ok(Some(folder))
}

/// The directory that last had the log, if that is another one and still leads to it. So a directory
/// that was only moved keeps its log.
fn other_owner(dir: &Path) -> io::Result<Option<String>> {
    let Some(name) = if_there(fs::read(dir.join(LOG).join(OWNER)))? else { return Ok(None) };
    let owner = Path::new(OsStr::from_bytes(&name));
    let has_it = place(owner) != place(dir) && place(&owner.join(LOG)) == place(&dir.join(LOG));
    Ok((has_it && owner.is_absolute()).then(|| owner.display().to_string()))
}

fn place(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}
