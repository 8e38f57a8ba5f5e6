//! Removes the [marks](super::mark) of nodes that are gone, since nothing else does.
//!
//! Losing all of a node's marks has the effect of a boot, which is safe. Losing only some is not. So each
//! fleet has a *roster* of its marks and their directories, and they go together once none of those is left.

use std::ffi::OsStr;
use std::fs::{self, DirEntry, File};
use std::io::{Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use meshrow_core::ids::FleetId;

use super::mark::{SHARED_MEMORY, open, prefix};
use crate::directory::identity;

const ROSTER: &str = "roster";
/// How long a mark stays after its last use, and how long if its fleet has no directory left. One may
/// only be unmounted, or in a container that is restarting.
const UNUSED_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);
const DESERTED_LIFE: Duration = Duration::from_secs(3600);

fn roster_of(fleet: FleetId) -> PathBuf {
    format!("{SHARED_MEMORY}/{}{fleet}.{ROSTER}", prefix()).into()
}

/// Pairs of a mark's path and its directory, each ended by a zero byte.
fn read_roster(mut file: &File) -> Vec<[PathBuf; 2]> {
    let mut bytes = Vec::new();
    let _ = file.read_to_end(&mut bytes);
    let paths = bytes.split(|byte| *byte == 0).map(|it| OsStr::from_bytes(it).into());
    Vec::from_iter(paths).as_chunks().0.to_vec()
}

/// Adds a mark to its fleet's roster, and the `earlier` ones of its node, which must not outlast it.
pub(super) fn enrol(fleet: FleetId, dir: &Path, mark: &PathBuf, earlier: &[PathBuf]) {
    let Ok(mut file) = open(&roster_of(fleet), true) else { return };
    let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::APPEND);
    let listed = read_roster(&file);
    for entry in earlier.iter().chain([mark]).map(|it| [it.clone(), dir.into()]) {
        if !listed.contains(&entry) {
            let [mark, dir] = entry.each_ref().map(|it| it.as_os_str().as_bytes());
            let _ = file.write_all(&[mark, dir, &[]].join(&0));
        }
    }
}

/// Removes this user's old marks that no process holds, and the links that lead to no mark.
/// The `starting` fleet has a directory, even if its roster does not name that yet.
pub(super) fn remove(starting: FleetId) {
    let (entries, prefix) = (fs::read_dir(SHARED_MEMORY).into_iter().flatten().flatten(), prefix());
    let own = entries.filter(|it| it.file_name().as_bytes().starts_with(prefix.as_bytes()));
    let (links, files): (Vec<_>, Vec<_>) =
        own.partition(|it| it.file_type().is_ok_and(|it| it.is_symlink()));
    for path in files.iter().map(DirEntry::path) {
        if path.extension().is_some_and(|it| it == ROSTER) {
            if path != roster_of(starting) {
                remove_if_deserted(&path);
            }
        } else if is_unused(&path, UNUSED_LIFE) {
            let _ = fs::remove_file(path);
        }
    }
    for link in links.iter().map(DirEntry::path).filter(|link| !link.exists()) {
        let _ = fs::remove_file(link);
    }
}

fn remove_if_deserted(roster: &PathBuf) {
    let Some(Ok(file)) = is_unused(roster, DESERTED_LIFE).then(|| open(roster, false)) else {
        return;
    };
    let listed = read_roster(&file);
    let is_gone = |[mark, dir]: &[PathBuf; 2]| {
        matches!(dir.join(identity::FILE).try_exists(), Ok(false))
            && (!mark.exists() || is_unused(mark, DESERTED_LIFE))
    };
    if listed.iter().all(is_gone) {
        let marks = listed.iter().map(|[mark, _]| mark).filter(|it| it.starts_with(SHARED_MEMORY));
        marks.chain([roster]).for_each(|path| _ = fs::remove_file(path));
    }
}

fn is_unused(path: &Path, life: Duration) -> bool {
    let age = path.symlink_metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
    matches!(age, Ok(Ok(age)) if age >= life)
        && open(path, false).is_ok_and(|it| it.try_lock().is_ok())
}
