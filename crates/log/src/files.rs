//! File operations whose order matters after a power cut, and read-only mapping.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;

/// A file in the log's folder that belongs to the folder, and stays when the log is moved or removed.
pub const OWNER: &str = "owner";
/// Another such file. It only holds room on the disk.
pub const RESERVE: &str = "reserve";

/// Makes the creations, renames and removals in a directory durable.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// Gives `path` these contents durably. A crash leaves the old contents or the new.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("tmp");
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_dir(path.parent().unwrap_or(Path::new(".")))
}

/// Renames a file or a folder, or copies and removes it where the file system refuses that. It refuses
/// between two mounts, and overlayfs does for a folder of a lower layer. A crash leaves each file whole
/// in at least one of the two places.
pub fn move_path(from: &Path, to: &Path) -> io::Result<()> {
    match fs::rename(from, to) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {}
        renamed => return renamed,
    }
    let parent = to.parent().unwrap_or(to);
    if from.metadata()?.is_dir() {
        fs::create_dir_all(to).and_then(|()| sync_dir(parent))?;
        for entry in from.read_dir()? {
            let name = entry?.file_name();
            move_path(&from.join(&name), &to.join(&name))?;
        }
        return fs::remove_dir(from);
    }
    let draft = to.with_extension("tmp");
    fs::copy(from, &draft)?;
    File::open(&draft)?.sync_all()?;
    fs::rename(&draft, to).and_then(|()| sync_dir(parent))?;
    fs::remove_file(from)
}

/// Moves the log's files from the folder `from` to the folder `to`, which has no log. They are copied
/// only if they cannot be renamed. A crash leaves each in at least one of the two, and the log's end in `from`
/// unless `to` has all.
pub fn move_log(from: &Path, to: &Path) -> io::Result<()> {
    if from.symlink_metadata()?.is_dir() && !to.exists() && fs::rename(from, to).is_ok() {
        return Ok(());
    }
    let files = files_of_log(from)?;
    fs::create_dir_all(to)?;
    for file in &files {
        let moved = to.join(file.file_name().unwrap_or_default());
        if fs::rename(file, &moved).is_err() {
            fs::copy(file, &moved)?;
            File::open(moved)?.sync_all()?;
        }
    }
    sync_dir(to)?;
    sync_dir(to.parent().unwrap_or(to))?;
    remove_log(from)
}

/// Removes the log's files. Their folder stays, since it may be a link or a mount point.
pub fn remove_log(dir: &Path) -> io::Result<()> {
    files_of_log(dir)?.iter().try_for_each(fs::remove_file)?;
    sync_dir(dir)
}

/// The oldest segment comes first, so that what a removal leaves is always the end of the log.
fn files_of_log(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = dir.read_dir()?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
    files.retain(|path| path.is_file() && !path.ends_with(OWNER) && !path.ends_with(RESERVE));
    files.sort();
    Ok(files)
}

/// Sends a file to the disk from this offset on, and does not wait. The next sync reports any failure.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(crate) fn begin_writing_out(file: &File, from: u64) {
    use std::os::fd::AsRawFd;
    // SAFETY: the call takes no pointers, and the descriptor is open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), from as i64, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn begin_writing_out(_: &File, _: u64) {}

/// It does not ask for the file's times. Linux would then keep them exact, and each sync would write the inode.
#[cfg(target_os = "linux")]
pub(crate) fn count_names(file: &File) -> Option<u64> {
    use rustix::fs::{AtFlags, StatxFlags, statx};
    statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::NLINK).ok().map(|it| it.stx_nlink.into())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn count_names(file: &File) -> Option<u64> {
    rustix::fs::fstat(file).ok().map(|it| it.st_nlink.into())
}

/// Maps part of a file, so that large values cost page cache and no heap.
///
/// The range must lie in a file that only this process writes, and never change again. Check the
/// result, and read it as [`meshrow_core::mapped`] says.
#[allow(unsafe_code)]
pub fn map(file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
    if file.metadata()?.len() < offset + len as u64 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    // SAFETY: the range exists, and callers map only finished bytes of files in the locked data
    // directory, which are never rewritten or truncated. Unlinking keeps a mapping valid.
    let mapping = unsafe { memmap2::MmapOptions::new().offset(offset).len(len).map(file)? };
    Ok(meshrow_core::mapped::adopt(mapping))
}
