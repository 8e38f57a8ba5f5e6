//! Finds reads that began on a closed file, without its write-ahead log. No checkpoint waits for those.
//!
//! Such a read holds the same lock as any idle connection, so only its process's open files tell them
//! apart. Those of another user or another container cannot be seen. They are waited for too, if they
//! hold no lock on the log's index, and may have come through a hard link or a mount of the file alone.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{major, minor};

use super::lockout;
use super::places::Place;
use crate::file::BUSY_WAIT;
use crate::{Error, Result};

const PAUSE: Duration = Duration::from_millis(10);

type FileId = (u64, u64);

fn id(file: Metadata) -> FileId {
    (file.dev(), file.ino())
}

/// Fails unless they end soon. No new one may be able to begin. `companions` are the log and its index.
pub(super) fn await_reads<'a>(
    main: &File,
    companions: impl Iterator<Item = &'a File>,
) -> Result<()> {
    let companions = companions.map(|it| it.metadata().map(id)).collect::<io::Result<Vec<_>>>()?;
    await_unseen(main, &companions)?;
    let (main, started) = (id(main.metadata()?), Instant::now());
    let is_reading = |pid: &u32| {
        let files = open_files(*pid);
        files.iter().any(|(link, info)| is_locked(info) && target(link) == Some(main))
            && !files.iter().filter_map(|(link, _)| target(link)).any(|it| companions.contains(&it))
    };
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = processes.filter_map(|it| it.file_name().to_str()?.parse().ok());
    let mut readers = Vec::from_iter(pids.filter(is_reading));
    while let Some(pid) = readers.first() {
        if started.elapsed() > BUSY_WAIT {
            return Err(Error::Storage(format!(
                "another program (process {pid}) is reading data.db without this node's \
                 data.db-wal, and must close the file"
            )));
        }
        std::thread::sleep(PAUSE);
        readers.retain(is_reading);
    }
    Ok(())
}

fn await_unseen(main: &File, companions: &[(u64, u64)]) -> Result<()> {
    let (place, started) = (Place::of(main), Instant::now());
    loop {
        let mut unseen = holders(main, companions)?;
        unseen.retain(|pid| is_unseen(*pid));
        let has_mount = |pid: &&u32| place.as_ref().is_some_and(|it| it.is_mounted_by(**pid));
        let why = if let Some(pid) = unseen.iter().find(has_mount) {
            format!(
                "another user's program (process {pid}) has data.db mounted by itself, and may be \
                 reading it: close that program's connection, and mount the whole directory"
            )
        } else if !unseen.is_empty() && main.metadata()?.nlink() > 1 {
            "data.db has a hard link, and a program of another user or container may be reading \
             through it: close that program's connection, and remove the link"
                .into()
        } else {
            return Ok(());
        };
        if started.elapsed() > BUSY_WAIT {
            return Err(Error::Storage(why));
        }
        std::thread::sleep(PAUSE);
    }
}

/// The processes with a lock on the file, and none on its companions. Asking the file names only one,
/// and the list omits other containers.
fn holders(file: &File, companions: &[(u64, u64)]) -> Result<Vec<u32>> {
    let list = fs::read_to_string("/proc/locks").unwrap_or_default();
    let listed = |&(device, inode): &(u64, u64)| -> Vec<u32> {
        let name = format!(" {:02x}:{:02x}:{inode} ", major(device), minor(device));
        list.lines()
            .filter_map(|it| it.split_once(&name)?.0.rsplit(' ').next()?.parse().ok())
            .collect()
    };
    let with_wal = Vec::from_iter(companions.iter().flat_map(listed));
    let all = listed(&id(file.metadata()?)).into_iter().chain(lockout::holder(file)?);
    Ok(all.filter(|pid| *pid == 0 || !with_wal.contains(pid)).collect())
}

fn is_unseen(pid: u32) -> bool {
    pid != std::process::id() && open_files(pid).is_empty()
}

/// For each of a process's open files, the link to it and the path of its description.
fn open_files(pid: u32) -> Vec<(PathBuf, PathBuf)> {
    let process = PathBuf::from(format!("/proc/{pid}"));
    let all = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
    let files = all.filter(|it| it.path().read_link().is_ok_and(|name| name.is_absolute()));
    files.map(|it| (it.path(), process.join("fdinfo").join(it.file_name()))).collect()
}

fn target(link: &Path) -> Option<FileId> {
    link.metadata().ok().map(id)
}

/// `/proc/locks` would be quicker, but it skips entries while other locks come and go.
fn is_locked(description: &Path) -> bool {
    fs::read_to_string(description).is_ok_and(|it| it.contains("\nlock:"))
}
