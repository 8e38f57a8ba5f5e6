//! Disconnects programs that still have a deleted `data.db` open, and would read it for ever.
//!
//! SQLite never looks at the path again once it has opened a file in WAL mode, so a connection can
//! be reached only through the deleted files themselves. Their last names are in `/proc`, where a
//! process sees those of its own user, and root sees all. `journal/file-safety.md` has the argument.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use super::fence::{disconnect_readers, spoil_index};
use super::wal::beside;
use crate::{file, seal};

/// Makes every read fail on connections to files that once were at `path`, which must be canonical.
/// The file that is there now, if any, must be closed.
pub fn disconnect_orphans(path: &Path) {
    let own_program = fs::read_link("/proc/self/exe").ok();
    for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let is_process = process.file_name().as_encoded_bytes().iter().all(u8::is_ascii_digit);
        // Another node sees to its own files.
        if is_process && fs::read_link(process.path().join("exe")).ok() != own_program {
            // Most are other users', and any may end meanwhile.
            if disconnect(&process.path(), path).is_ok_and(|had_any| had_any) {
                let pid = process.file_name();
                tracing::warn!(?pid, "a program has a deleted data.db open, so its reads now fail");
            }
        }
    }
}

/// Says whether the process had any such connection.
fn disconnect(process: &Path, path: &Path) -> io::Result<bool> {
    let links = fs::read_dir(process.join("fd"))?.flatten().map(|entry| entry.path());
    let links = links.filter_map(|link| Some((fs::read_link(&link).ok()?, link)));
    let links: Vec<_> = links.filter(|(name, _)| name.parent() == path.parent()).collect();
    if links.is_empty() {
        return Ok(false);
    }
    let named = |suffix| {
        let name = beside(path, suffix);
        links.iter().filter(move |(it, _)| *it == name).map(|(_, link)| link)
    };
    let is_foreign =
        |link: &PathBuf| header(&File::open(link).ok()?).map(|it| file::is_foreign(&it));
    let mut databases = named(" (deleted)").chain(named("")).filter_map(is_foreign).peekable();
    if databases.peek().is_some() && databases.all(|it| it) || !means_same_folder(process, path)? {
        return Ok(false);
    }
    let deleted = |suffix| {
        named(suffix)
            .filter_map(|link| open_if_deleted(link, &beside(path, suffix)))
            .collect::<Vec<_>>()
    };
    let (files, indexes) = (deleted(" (deleted)"), deleted("-shm (deleted)"));
    indexes.iter().try_for_each(spoil_index)?;
    // A connection that has yet to read has no index, and would take the new file's.
    files.iter().try_for_each(hide)?;
    if !files.is_empty() && indexes.is_empty() && named("-shm").next().is_some() {
        disconnect_readers(path)?;
    }
    Ok(!files.is_empty() || !indexes.is_empty())
}

/// In another container the same path may be another folder.
fn means_same_folder(process: &Path, path: &Path) -> io::Result<bool> {
    let folder = path.parent().unwrap_or(path);
    let theirs = process.join("root").join(folder.strip_prefix("/").unwrap_or(folder));
    let id = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino()));
    Ok(id(&process.join("ns/mnt"))? == id(Path::new("/proc/self/ns/mnt"))?
        || id(&theirs)? == id(folder)?)
}

/// The process may have used the descriptor's number again, so this checks what it has opened.
fn open_if_deleted(link: &Path, name: &Path) -> Option<File> {
    let file = File::options().read(true).write(true).open(link).ok()?;
    let own = format!("/proc/self/fd/{}", file.as_raw_fd());
    let is_deleted = file.metadata().is_ok_and(|it| it.is_file() && it.nlink() == 0);
    (is_deleted && fs::read_link(own).ok()? == name).then_some(file)
}

fn header(file: &File) -> Option<[u8; seal::HEADER_BYTES]> {
    let mut header = [0; seal::HEADER_BYTES];
    (file.read_exact_at(&mut header, 0).is_ok() && seal::is_first_page(&header)).then_some(header)
}

fn hide(file: &File) -> io::Result<()> {
    let Some(mut header) = header(file) else { return Ok(()) };
    seal::hide(&mut header);
    file.write_all_at(&header, 0)
}
