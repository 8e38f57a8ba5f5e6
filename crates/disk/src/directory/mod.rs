//! The data directory's lock and layout.
//!
//! The files are laid out as follows:
//!
//! - `identity`: JSON: the directory's `format` (its fleet's, and at least 2; a node refuses one
//!   that it does not understand), the member, fleet and log ids, how many decrees and open
//!   origins' transactions the member held, the last version of each such origin, the file's own
//!   inode number, any birth time and generation, and last `crc`, the CRC-32 of the text before
//!   that field. Format 1 has no counts, versions or `crc`.
//! - `identity.spare`: The same bytes. It is read only if `identity` is there and damaged.
//! - `log/owner`: The directory's path, if `log/` is a link or on another disk.
//! - `log/reserve`: Room on the log's own disk, which the node gives up once that is full.
//! - `log.spare/`: Hard links to the log's files, while a node runs and after a crash.
//! - `key`: The 32 bytes of the node's private X25519 key, then its name and its peer address on
//!   two lines. A node makes a new key unless one of those is its own.
//! - `vote`: The member id and its vote on the next decree in postcard; how far a boot has put its
//!   votes in doubt, whether its last run stopped cleanly, and whether it was behind its mark;
//!   whether its runs are proven, unproven or from a known image; what its mark says of the vote
//!   before and after this save; then a CRC-32. Earlier releases wrote less.
//! - `bundles`: What a voter has accepted of linearizable writes. See `term::acceptor`.
//! - `undecided`: For each of this node's migrations whose outcome it has yet to learn, the number
//!   of the schema that it changes, in postcard, then a CRC-32. A file that fails that check stands
//!   for one on any schema.
//! - `refused`: The id of each table that the audit has made the node refuse, with the reason and
//!   the key of a row that differs, in postcard, then a CRC-32. A file that fails that check stands
//!   for every table.
//! - `clock-booted`, `clock-leapt`, `clock-lost`: Empty. One is there while the node cannot believe its clock.
//! - `follower`, `paused`: Empty. They are there in a follower's directory, and while it is paused.
//! - `restoring`: JSON: the stage that an unfinished restore has reached.
//! - `stranded.db`: SQLite. Table `effects` has a row for each stranded row change: its stamp, the
//!   change as SQL, the encoded effect, and the CRC-32 of stamp and effect. Table `basis_of` gives
//!   each stamp the XXH3-64 of a row in `basis_texts`. That row is JSON, with the fleet, the schema
//!   and the latest decree under which the change was kept, and whether it came from a damaged
//!   file. 0.3.0 had a table `bases` and a column `basis` of `effects`, which a start converts.
//!   0.1.0 and 0.2.0 kept no basis, so a start gives one that is marked as inferred to each
//!   transaction that fits its schema. Table `whole` has the stamps of the transactions that came
//!   whole from the log, and table `settled` those that were replayed or discarded. There, an
//!   origin of 0 gives a time up to which no replay covers unlisted writes. Table `held` has how far
//!   the node held each stranded origin, and table `carried` the spans that each stranded replay
//!   named, under a stamp of 0 if the log had lost it. 0.5.0 noted its replays in table `replays`.
//!
//! A backup is the pages of a `data.db` with no imprint, marked as having no WAL. Then come the 16
//! bytes `Meshrow backup\n\0`, and the XXH3-128 of the pages, little-endian. Backups of formats 2
//! and 3 have neither.

pub(crate) mod backup;
pub(crate) mod exclusion;
pub(crate) mod fleet_state_tail;
pub(crate) mod identity;
mod log_owner;
mod restore;
pub(crate) mod saved_fleet_state;
pub(crate) mod vote;

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use meshrow_core::control::MemberInfo;
use meshrow_store::StagedFile;
use meshrow_store::budget::free_disk;
use tempfile::TempDir;

use crate::directory::identity::Identity;
use crate::recovery::set_aside;
use crate::{Error, recovery};

pub(crate) const DB: &str = "data.db";
const FOLLOWER: &str = "follower";
const LOCK: &str = "lock";
const SCRATCH: &str = "tmp";
/// The start of the name of a [`Directory::scratch_folder`].
const SCRATCH_FOLDER: &str = ".meshrow-";
pub(crate) const LOG: &str = "log";
pub(crate) const SPARE_LOG: &str = "log.spare";
/// In the order in which they are moved. The SQLite file goes after its WAL, which is thus never
/// left beside another one, and before its lockout.
pub(crate) const DB_FILES: [&str; 5] =
    ["data.db-patches", "data.db-checksums", "data.db-wal", DB, "data.db-journal"];

/// A data directory that only this process may use.
#[derive(Debug)]
pub struct Directory {
    path: PathBuf,
    lock: File,
    log_lock: Option<File>,
    /// The node that runs on it now, which may not be the one that last did.
    pub(crate) node: Option<MemberInfo>,
    /// The thread that last began to write the identity file anew.
    pub(crate) identity_refresh: parking_lot::Mutex<Option<std::thread::JoinHandle<()>>>,
}

impl Drop for Directory {
    /// Closing the file is not enough while a child process that was just forked shares it.
    fn drop(&mut self) {
        self.identity_refresh.get_mut().take().map(std::thread::JoinHandle::join);
        self.log_lock.iter().chain([&self.lock]).for_each(|lock| _ = lock.unlock());
    }
}

impl Directory {
    /// Locks the directory, creating it if need be.
    pub fn lock(path: impl AsRef<Path>) -> Result<Self, Error> {
        let dir = Self::lock_any(path)?;
        if dir.path.join(FOLLOWER).try_exists()? {
            Err(Error::OfFollower(dir.path.clone()))
        } else {
            Ok(dir)
        }
    }

    /// The same for a follower. No member can use the directory afterwards.
    pub fn lock_for_follower(path: impl AsRef<Path>) -> Result<Self, Error> {
        let dir = Self::lock_any(path)?;
        if !dir.path.join(FOLLOWER).try_exists()? {
            if Identity::load(&dir)?.is_some() || !dir.is_empty()? {
                return Err(Error::OfMember(dir.path.clone()));
            }
            File::create(dir.path.join(FOLLOWER))?;
            meshrow_log::sync_dir(&dir.path)?;
        }
        Ok(dir)
    }

    fn lock_any(path: impl AsRef<Path>) -> Result<Self, Error> {
        let unusable = |source| Error::Unusable { path: path.as_ref().to_owned(), source };
        create_private(path.as_ref()).map_err(unusable)?;
        let path = fs::canonicalize(&path).map_err(unusable)?;
        let lock =
            File::options().create(true).append(true).open(path.join(LOCK)).map_err(unusable)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::Locked(path)),
            Err(TryLockError::Error(source)) => return Err(unusable(source)),
        }
        let mut dir =
            Self { path, lock, log_lock: None, node: None, identity_refresh: Default::default() };
        dir.log_lock = log_owner::claim(&dir.path)?;
        Identity::load(&dir)?;
        dir.mend_log().map_err(unusable)?;
        remove_leftovers(&dir.scratch()).map_err(unusable)?;
        dir.path.parent().map(meshrow_log::sync_dir);
        meshrow_store::disconnect_orphans(&dir.db_path());
        Ok(dir)
    }

    /// Undoes a removal of the closed log's files. A log that was removed together with the tables or
    /// the identity stays so: that is a wipe.
    pub(crate) fn mend_log(&self) -> io::Result<()> {
        let spare = self.path.join(SPARE_LOG);
        if [SPARE_LOG, DB, identity::FILE].iter().all(|name| self.path.join(name).exists())
            && meshrow_log::put_back(&spare, &self.log_path())?
        {
            return Ok(());
        }
        self.drop_spare_log()
    }

    /// Call it once the tables are synced, or before the log is moved or replaced.
    pub(crate) fn drop_spare_log(&self) -> io::Result<()> {
        remove_if_there(&self.path.join(SPARE_LOG))
    }

    /// Says which node is about to run on it, so that it is held to all that this node has shown.
    pub fn assign_to(&mut self, node: MemberInfo) {
        self.node = Some(node);
    }

    /// Fails if the directory at the path is no longer the one that was locked.
    pub(crate) fn check_in_place(&self) -> Result<(), Error> {
        let why = "the data directory was removed, moved or replaced while the node ran, so start the \
                   node again";
        match meshrow_store::has_lost_name(&self.lock, &self.path.join(LOCK)) {
            true => Err(Error::Storage(why.into())),
            false => Ok(()),
        }
    }

    /// Whoever copied the directory here may not have synced it, and new writes build on all of it.
    pub(crate) fn sync_files(&self) -> io::Result<()> {
        for folder in [self.log_path(), self.path.join(DB_FILES[0]), self.path.clone()] {
            let Some(entries) = if_there(folder.read_dir())? else { continue };
            for entry in entries {
                let path = entry?.path();
                // Closing one of these would drop SQLite's locks. Opening the database syncs it.
                let is_locked = [DB, "data.db-shm"].iter().any(|name| path.ends_with(name));
                // What cannot be opened is not the node's, or fails where it is needed.
                if !is_locked
                    && path.is_file()
                    && let Ok(file) = File::open(path)
                {
                    file.sync_all()?;
                }
            }
            meshrow_log::sync_dir(&folder)?;
        }
        Ok(())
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

    /// The free bytes of the log's disk, if that is not the one that has the tables.
    pub(crate) fn free_on_log_disk(&self) -> Option<u64> {
        let (device, log) =
            (|path: &Path| path.metadata().ok().map(|it| it.dev()), self.log_path());
        (device(&log)? != device(&self.path)?).then(|| free_disk(&log))
    }

    /// For files that no restart needs.
    pub fn scratch(&self) -> PathBuf {
        scratch_in(&self.path)
    }

    /// A folder in [`scratch`](Self::scratch), which goes when it is dropped, or after a crash.
    pub(crate) fn scratch_folder(&self) -> io::Result<TempDir> {
        folder_in(&self.scratch())
    }

    /// Whether the directory has never held any of a fleet's data.
    pub fn is_empty(&self) -> Result<bool, Error> {
        self.check_finished()?;
        Ok(set_aside::folders(self)?.is_empty() && recovery::holds_nothing(self)?)
    }
}

/// A new directory is closed to all but its owner and its group, since its files hold every row.
fn create_private(path: &Path) -> io::Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    DirBuilder::new().recursive(true).mode(0o750).create(path)?;
    if path.metadata()?.permissions().mode() & 0o001 != 0 {
        let path = path.display();
        tracing::warn!("any user of this machine can read every row: run `chmod o= {path}`");
    }
    Ok(())
}

pub(crate) fn folder_in(scratch: &Path) -> io::Result<TempDir> {
    tempfile::Builder::new().prefix(SCRATCH_FOLDER).tempdir_in(scratch)
}

/// Makes the folder again if it was removed. If that fails, so does whatever uses it.
pub(crate) fn scratch_in(dir: &Path) -> PathBuf {
    let scratch = dir.join(SCRATCH);
    let _ = fs::create_dir(&scratch);
    scratch
}

/// Removes what a crashed node left, and nothing else: the directory may yet turn out to be another
/// program's, and an operator may keep a backup there.
fn remove_leftovers(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    for entry in dir.read_dir()? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name.starts_with(SCRATCH_FOLDER) || StagedFile::has_made(&name) {
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
        }
    }
    Ok(())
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
