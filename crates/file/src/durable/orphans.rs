//! Disconnects programs that still have a deleted `data.db` open, and would read it for ever.
//!
//! SQLite never looks at the path again once it has opened a file in WAL mode, so a connection can
//! be reached only through the deleted files themselves. Their last names are in `/proc`, where a
//! process sees those of its own user, and root sees all. `journal/file-safety.md` has the argument.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use super::lockout::{disconnect_readers, spoil_index};
use super::places::{Mounts, Place};
use super::wal::WAL_HEADER;
use crate::file;
use crate::integrity::imprint;

/// Makes every read fail on connections to files that once were at `path`, by whatever path and mounts
/// they were opened. The file that is there now, if any, must be closed.
pub fn disconnect_orphans(path: &Path) {
    let Some(search) = Search::new(path) else { return };
    let own_program = fs::read_link("/proc/self/exe").ok();
    for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let pid = process.file_name();
        let is_process = pid.as_encoded_bytes().iter().all(u8::is_ascii_digit);
        // Another node sees to its own files.
        if is_process && fs::read_link(process.path().join("exe")).ok() != own_program {
            let found = "a program has a deleted data.db open";
            match search.disconnect(&process.path()) {
                Ok(false) => {}
                Ok(true) => tracing::warn!(?pid, "{found}, so its reads now fail"),
                Err(error) => {
                    tracing::error!(?pid, %error, "{found}, and reads old rows until it opens the new one");
                }
            }
        }
    }
}

struct Search<'a> {
    path: &'a Path,
    folder: File,
    own_mounts: Mounts,
    /// Of the database, its log and its index.
    places: [Place; 3],
}

/// Another process's descriptor.
struct Descriptor {
    link: PathBuf,
    inode: u64,
    is_deleted: bool,
}

impl<'a> Search<'a> {
    fn new(path: &'a Path) -> Option<Self> {
        let (folder, name) = (File::open(path.parent()?).ok()?, path.file_name()?.to_str()?);
        let own_mounts = Mounts::of(Path::new("/proc/thread-self"))?;
        let place = own_mounts.place(&folder.as_raw_fd().to_string(), &own_mounts)?;
        let places = ["", "-wal", "-shm"].map(|suffix| place.join(&format!("{name}{suffix}")));
        Some(Self { path, folder, own_mounts, places })
    }

    /// Says whether the process had any such connection.
    fn disconnect(&self, process: &Path) -> io::Result<bool> {
        // Most are other users', and any may end meanwhile.
        let Some([databases, logs, indexes]) = self.descriptors(process) else { return Ok(false) };
        let headers: Vec<_> = databases.iter().filter_map(|it| header(&it.open()?)).collect();
        if !headers.is_empty() && headers.iter().all(|header| file::is_foreign(header)) {
            return Ok(false);
        }
        let (files, deleted_indexes) =
            (self.open_deleted(&databases)?, self.open_deleted(&indexes)?);
        deleted_indexes.iter().try_for_each(spoil_index)?;
        // A connection that has yet to read has no index, and would take the new file's.
        files.iter().try_for_each(hide)?;
        if !files.is_empty() {
            // One that may not write may keep an index in its own memory, until the log starts over.
            for log in self.open_deleted(&logs)? {
                log.write_all_at(&[0; WAL_HEADER], 0)?;
            }
            if indexes.iter().any(|it| !it.is_deleted) && deleted_indexes.is_empty() {
                disconnect_readers(self.path)?;
            }
        }
        Ok(!files.is_empty() || !deleted_indexes.is_empty())
    }

    /// The process's descriptors at each of the places, if it has any deleted file open.
    fn descriptors(&self, process: &Path) -> Option<[Vec<Descriptor>; 3]> {
        let links = fs::read_dir(process.join("fd")).ok()?.flatten().map(|entry| entry.path());
        let named = links.filter_map(|link| Some((fs::read_link(&link).ok()?, link)));
        let named: Vec<_> = named.filter(|(name, _)| name.is_absolute()).collect();
        named.iter().find(|(name, _)| name.to_string_lossy().ends_with(" (deleted)"))?;
        let (mounts, mut found) = (Mounts::of(process)?, <[Vec<_>; 3]>::default());
        for (_, link) in named {
            let place = || mounts.place(link.file_name()?.to_str()?, &self.own_mounts);
            let kind = |place| self.places.iter().position(|it| *it == place);
            // The process may use the descriptor's number again at any time.
            if let Some(at) = place().and_then(kind)
                && let Ok(file) = link.metadata()
                && place().and_then(kind) == Some(at)
            {
                found[at].push(Descriptor {
                    link,
                    inode: file.ino(),
                    is_deleted: file.nlink() == 0,
                });
            }
        }
        Some(found)
    }

    /// Opens them for writing. A file that still has a name anywhere is never written to.
    fn open_deleted(&self, descriptors: &[Descriptor]) -> io::Result<Vec<File>> {
        let writable = |file: File| {
            let link = format!("/proc/self/fd/{}", file.as_raw_fd());
            match File::options().read(true).write(true).open(link) {
                Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                    open_through(&self.folder, &file)
                }
                opened => opened,
            }
        };
        descriptors
            .iter()
            .filter(|it| it.is_deleted)
            .filter_map(Descriptor::open)
            .map(writable)
            .collect()
    }
}

impl Descriptor {
    /// Gives `None` if the process has closed it.
    fn open(&self) -> Option<File> {
        let file =
            File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&self.link).ok()?;
        let now = file.metadata().ok().filter(fs::Metadata::is_file)?;
        ((now.ino(), now.nlink() == 0) == (self.inode, self.is_deleted)).then_some(file)
    }
}

/// Opens `file` again for writing, through the node's own mount of its file system. That takes the
/// capability `CAP_DAC_READ_SEARCH`.
#[allow(unsafe_code)]
fn open_through(folder: &File, file: &File) -> io::Result<File> {
    const HANDLE_BYTES: usize = 128;
    // A handle's length, its type, and room for its bytes.
    let (mut handle, mut mount) = ([0u32; 2 + HANDLE_BYTES / 4], 0i32);
    handle[0] = HANDLE_BYTES as u32;
    let checked = |code| if code < 0 { Err(io::Error::last_os_error()) } else { Ok(code as i32) };
    // SAFETY: both descriptors are open, the handle has the room that it says, and the new descriptor
    // has no other owner.
    unsafe {
        let (from, handle, flags) = (file.as_raw_fd(), handle.as_mut_ptr(), libc::AT_EMPTY_PATH);
        checked(libc::syscall(
            libc::SYS_name_to_handle_at,
            from,
            c"".as_ptr(),
            handle,
            &raw mut mount,
            flags,
        ))?;
        let flags = libc::O_RDWR | libc::O_CLOEXEC;
        let opened = libc::syscall(libc::SYS_open_by_handle_at, folder.as_raw_fd(), handle, flags);
        checked(opened).map(|it| std::os::fd::FromRawFd::from_raw_fd(it))
    }
}

fn header(file: &File) -> Option<[u8; imprint::HEADER_BYTES]> {
    let mut header = [0; imprint::HEADER_BYTES];
    (file.read_exact_at(&mut header, 0).is_ok() && imprint::is_first_page(&header))
        .then_some(header)
}

fn hide(file: &File) -> io::Result<()> {
    let Some(mut header) = header(file) else { return Ok(()) };
    imprint::hide(&mut header);
    file.write_all_at(&header, 0)
}
