//! The data directory's lock and layout.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::identity::Identity;
use crate::{Error, recovery};

const DB: &str = "data.db";
pub(crate) const SCRATCH: &str = "tmp";
const LOG: &str = "log";
/// The SQLite file goes after its WAL, which is thus never left beside another one, and before its
/// fence.
const STATE: [&str; 5] = [LOG, "data.db-patches", "data.db-wal", DB, "data.db-journal"];

/// A data directory that only this process may use.
#[derive(Debug)]
pub struct Directory {
    path: PathBuf,
    lock: File,
    /// The thread that last began to write the identity file anew.
    pub(crate) identity_refresh: parking_lot::Mutex<Option<std::thread::JoinHandle<()>>>,
}

impl Drop for Directory {
    /// Closing the file is not enough while a child process that was just forked shares it.
    fn drop(&mut self) {
        self.identity_refresh.get_mut().take().map(std::thread::JoinHandle::join);
        let _ = self.lock.unlock();
    }
}

impl Directory {
    /// Locks the directory, creating it if need be.
    pub fn lock(path: impl AsRef<Path>) -> Result<Self, Error> {
        let unusable = |source| Error::Unusable { path: path.as_ref().to_owned(), source };
        fs::create_dir_all(&path).map_err(unusable)?;
        let path = fs::canonicalize(&path).map_err(unusable)?;
        let lock = File::create(path.join("lock")).map_err(unusable)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::Locked(path)),
            Err(TryLockError::Error(source)) => return Err(unusable(source)),
        }
        let dir = Self { path, lock, identity_refresh: Default::default() };
        Identity::load(&dir)?;
        make_empty(&dir.scratch()).map_err(unusable)?;
        dir.path.parent().map(meshrow_log::sync_dir);
        Ok(dir)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The SQLite file.
    pub fn db_path(&self) -> PathBuf {
        self.path.join(DB)
    }

    pub(crate) fn log_path(&self) -> PathBuf {
        self.path.join(LOG)
    }

    /// For files that no restart needs.
    pub fn scratch(&self) -> PathBuf {
        self.path.join(SCRATCH)
    }

    fn set_aside_path(&self) -> PathBuf {
        self.path.join("set-aside")
    }

    /// Whether the directory has never held any of a fleet's data.
    pub fn is_empty(&self) -> Result<bool, Error> {
        Ok(self.set_aside_states()?.is_empty() && recovery::holds_nothing(self)?)
    }

    /// Moves the SQLite file and the log out of the way, keeping them for what they may hold that
    /// the fleet lacks.
    pub(crate) fn set_aside(&self) -> io::Result<PathBuf> {
        let last = self.set_aside_states()?.pop();
        let number = last.and_then(|path| path.file_name()?.to_str()?.parse::<u32>().ok());
        let target = self.set_aside_path().join(format!("{:04}", number.unwrap_or(0) + 1));
        fs::create_dir_all(&target)?;
        meshrow_log::sync_dir(&self.set_aside_path())?;
        move_state(&self.path, &target)?;
        Ok(target)
    }

    /// Undoes the last `set_aside`, if there was one, discarding the files that came after it.
    pub(crate) fn take_back(&self) -> io::Result<bool> {
        let Some(state) = self.set_aside_states()?.pop() else { return Ok(false) };
        let discarded = tempfile::tempdir_in(self.scratch())?;
        move_state(&self.path, discarded.path())?;
        move_state(&state, &self.path)?;
        fs::remove_dir_all(state)?;
        Ok(true)
    }

    /// The folders that `set_aside` has filled, oldest first.
    pub(crate) fn set_aside_states(&self) -> io::Result<Vec<PathBuf>> {
        let Some(entries) = if_there(self.set_aside_path().read_dir())? else {
            return Ok(Vec::new());
        };
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.sort();
        Ok(paths)
    }
}

/// Keeps the folder itself, for which a full disk may have no room again.
fn make_empty(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    for entry in dir.read_dir()? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}

fn move_state(from: &Path, to: &Path) -> io::Result<()> {
    meshrow_store::disconnect_readers(&from.join(DB))?;
    for name in STATE {
        if_there(fs::rename(from.join(name), to.join(name)))?;
    }
    meshrow_log::sync_dir(to)?;
    meshrow_log::sync_dir(from)
}

/// Turns "not found" into `None`.
pub(crate) fn if_there<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

pub(crate) fn remove_if_there(dir: &Path) -> io::Result<()> {
    if_there(fs::remove_dir_all(dir)).map(drop)
}
