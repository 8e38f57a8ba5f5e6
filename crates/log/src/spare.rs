//! Second names for the files of a log that is being written, in a folder of their own.
//!
//! The log has the only synced copy of the latest writes. If its folder is removed, these hard links
//! still hold them after a power cut. They take no room. A log on another file system can have none.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use crate::files::sync_dir;
use crate::{floor, segment};

fn names_in(dir: &Path) -> io::Result<Vec<OsString>> {
    let mut names =
        dir.read_dir()?.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>()?;
    let is_wanted = |name: &str| name.ends_with(".log") || name.starts_with(floor::PREFIX);
    names.retain(|name| name.to_str().is_some_and(is_wanted));
    Ok(names)
}

/// Links the segments and the floors that only `from` has.
pub(crate) fn link(from: &Path, to: &Path) -> io::Result<()> {
    if !to.exists() {
        fs::create_dir(to).and_then(|()| sync_dir(to.parent().unwrap_or(to)))?;
    }
    for name in names_in(from)? {
        match fs::hard_link(from.join(&name), to.join(&name)) {
            // Another thread may be trimming.
            Err(it)
                if matches!(it.kind(), io::ErrorKind::AlreadyExists | io::ErrorKind::NotFound) => {}
            other => other?,
        }
    }
    sync_dir(to)
}

/// Gives the closed log in `dir` the files back that it has lost, unless another has taken its place.
/// Says whether `spare` then has second names of that log's files.
pub fn put_back(spare: &Path, dir: &Path) -> io::Result<bool> {
    let Some(newest) = segment::list(spare)?.pop() else { return Ok(false) };
    let id = |dir, start| segment::path(dir, start).metadata().ok().map(|it| (it.dev(), it.ino()));
    let left = if dir.exists() { segment::list(dir)? } else { Vec::new() };
    // A crash may have come before the last one got its second name.
    let is_same = left.iter().all(|&start| start > newest || id(dir, start) == id(spare, start));
    if !is_same || left.first().is_some_and(|oldest| *oldest > newest) {
        return Ok(false);
    }
    match link(spare, dir) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            crate::move_log(spare, dir).map(|()| false)
        }
        // A new folder takes room, and a new name for this one does not.
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
            ) && !dir.exists() =>
        {
            fs::rename(spare, dir)
                .and_then(|()| sync_dir(dir.parent().unwrap_or(dir)))
                .map(|()| false)
        }
        other => other.map(|()| true),
    }
}
