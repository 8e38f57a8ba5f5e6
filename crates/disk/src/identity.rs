//! The `identity` file: which member a directory is, and how to tell it from a copy.
//!
//! A copy or a restored backup may lack what the member has shown to readers, written, or voted,
//! so it must not take the member's place. No tool can copy a file's inode number and birth time,
//! so the file records those of itself and of the others. It is written anew from time to time,
//! which also exposes a backup that was poured into the existing files.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use meshrow_core::ids::{FleetId, MemberId};
use meshrow_log::Position;
use serde::{Deserialize, Serialize};

use crate::directory::if_there;
use crate::replica::Replica;
use crate::{Directory, Error};

const FILE: &str = "identity";
/// The format of the directory as a whole.
const FORMAT: u32 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    pub member: MemberId,
    /// Zero until the member has learned it.
    fleet: FleetId,
    log: u64,
    /// The SQLite file had durably applied the log this far.
    durable: Position,
    files: Files,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Files {
    identity: FileId,
    db: FileId,
    log: FileId,
}

/// Device numbers are left out, because they change between boots.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FileId {
    inode: u64,
    /// In nanoseconds, where the file system records it.
    born: Option<u64>,
}

impl From<Metadata> for FileId {
    fn from(metadata: Metadata) -> Self {
        let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self { inode: metadata.ino(), born: born.map(|since| since.as_nanos() as u64) }
    }
}

impl Files {
    /// Only looks at the SQLite file: opening and closing it would drop SQLite's locks.
    fn of(dir: &Directory, identity: Metadata) -> io::Result<Self> {
        let (db, log) = (fs::metadata(dir.db_path())?, fs::metadata(dir.log_path())?);
        Ok(Self { identity: identity.into(), db: db.into(), log: log.into() })
    }
}

impl Identity {
    /// Gives `None` if the file is missing or unreadable as an identity.
    pub fn load(dir: &Directory) -> Result<Option<Self>, Error> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        let Some(text) = if_there(fs::read(dir.path().join(FILE)))? else { return Ok(None) };
        match serde_json::from_slice(&text) {
            Ok(Versioned { format }) if format > FORMAT => Err(Error::NewerFormat(format)),
            _ => Ok(serde_json::from_slice(&text).ok()),
        }
    }

    /// Records that the directory, as it is now, is `member`. Makes the replica durable first.
    pub fn save(dir: &Directory, member: MemberId, replica: &mut Replica) -> Result<(), Error> {
        replica.settle()?;
        let draft = dir.scratch().join(FILE);
        let mut file = File::create(&draft)?;
        let identity = Self {
            format: FORMAT,
            member,
            fleet: replica.ledger.fleet(),
            log: replica.log.id(),
            durable: replica.applied(),
            files: Files::of(dir, file.metadata()?)?,
        };
        file.write_all(&serde_json::to_vec_pretty(&identity).map_err(io::Error::from)?)?;
        file.sync_all()?;
        fs::rename(draft, dir.path().join(FILE))?;
        Ok(meshrow_log::sync_dir(dir.path())?)
    }

    /// Whether the directory has held a fleet's data.
    pub fn has_fleet(&self) -> bool {
        self.fleet != FleetId::default()
    }

    /// Why the files are not those that this identity was written for, if they are not. `applied`
    /// is how far the SQLite file had applied the log before recovery.
    pub fn mismatch(
        &self,
        dir: &Directory,
        log_id: u64,
        applied: Position,
    ) -> io::Result<Option<&'static str>> {
        let files = Files::of(dir, fs::metadata(dir.path().join(FILE))?)?;
        Ok(if files != self.files || log_id != self.log {
            Some("the directory's files were copied, restored or replaced")
        } else if applied < self.durable {
            Some("data.db is older than it was")
        } else {
            None
        })
    }
}
