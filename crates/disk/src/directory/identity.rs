//! The `identity` file: which member a directory belongs to, and whether it is a copy.
//!
//! A copy or a restored backup may lack some of the member's writes and votes, so it must not run
//! as that member. No tool can copy a file's inode number and birth time, so the file records its
//! own.
//!
//! Under writes the file is replaced every few seconds. That detects a backup that was copied over
//! the existing files. It also records how much the member held, which detects older tables or an
//! older log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::UNIX_EPOCH;

use meshrow_core::fleet_state::{FORMAT, FleetState, OLDEST_LINKED_FORMAT};
use meshrow_core::ids::{FleetId, MemberId, OriginId, TxnId};
use serde::{Deserialize, Serialize};

use crate::directory::if_there;
use crate::writer::replica::Replica;
use crate::{Directory, Error};

pub const FILE: &str = "identity";
/// A copy, for when the file is there but damaged. It names the inode of the file, not its own.
pub const SPARE: &str = "identity.spare";
const DRAFT: &str = "identity.new";
/// The format that brought the checksum.
const CHECKED_FORMAT: u32 = 2;
/// Comes between the fields and their checksum.
const CRC_FIELD: &str = r#","crc":"#;

#[derive(Debug, Serialize, Deserialize)]
pub struct Identity {
    /// Its fleet's, so that a program which does not understand that refuses the directory. But it is
    /// none before [`OLDEST_LINKED_FORMAT`], since no earlier release reads all that this one writes.
    format: u32,
    pub member: MemberId,
    /// Zero until the member has learned it.
    pub fleet: FleetId,
    log: u64,
    /// See [`FleetState::extent`]. Format 1 does not have it.
    #[serde(default)]
    held: (u64, u64),
    /// The last transaction of each open origin. Format 1 does not have it.
    #[serde(default)]
    last: Vec<(OriginId, u64)>,
    /// The decree that made its schema and its latest, each with a short digest. 0.4.0 wrote none.
    #[serde(default)]
    decrees: Vec<(u64, u32)>,
    files: Files,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Files {
    identity: FileId,
}

/// Device numbers are left out, because they change between boots.
#[derive(Debug, Default, Serialize, Deserialize)]
struct FileId {
    inode: u64,
    /// In nanoseconds, where the file system records it.
    born: Option<u64>,
    /// Where it gives that. File systems soon use an inode number again, and either tells the uses apart.
    /// The second release takes a file for a copy if it finds `generation` beside a birth time.
    #[serde(default, rename = "inode_generation", alias = "generation")]
    generation: Option<u32>,
}

impl FileId {
    fn of(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let born = born.map(|since| since.as_nanos() as u64);
        Ok(Self { inode: metadata.ino(), born, generation: generation(file) })
    }

    /// Another kernel or container runtime may show birth times or generations that this one did not,
    /// or hide them. If neither can be compared, the file is like any that may be an old image.
    fn is_same_as(&self, recorded: &Self) -> bool {
        let by_birth = self.born.zip(recorded.born).map(|(now, then)| now == then);
        let by_generation = self.generation.zip(recorded.generation).map(|(now, then)| now == then);
        self.inode == recorded.inode && by_birth.or(by_generation).unwrap_or(true)
    }
}

#[allow(unsafe_code)]
fn generation(file: &File) -> Option<u32> {
    let mut words = [0u32; 2];
    // SAFETY: the descriptor is open, and the request writes at most eight bytes.
    let code = unsafe { libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETVERSION, &raw mut words) };
    (code == 0).then_some(words[0])
}

impl Directory {
    /// The member that it last ran as, if that can be read. Recovery may yet make it another.
    pub fn member(&self) -> Option<MemberId> {
        Some(Identity::load(self).ok()??.member)
    }
}

impl Identity {
    /// Gives `None` if the file is missing, or it and its spare are damaged.
    pub fn load(dir: &Directory) -> Result<Option<Self>, Error> {
        Self::load_from(dir.path())
    }

    pub fn load_from(folder: &Path) -> Result<Option<Self>, Error> {
        let Some(bytes) = if_there(fs::read(folder.join(FILE)))? else { return Ok(None) };
        match Self::decode(&bytes)? {
            None => Self::decode(&if_there(fs::read(folder.join(SPARE)))?.unwrap_or_default()),
            identity => Ok(identity),
        }
    }

    fn decode(bytes: &[u8]) -> Result<Option<Self>, Error> {
        #[derive(Deserialize)]
        struct Head {
            format: u32,
            crc: Option<u32>,
        }
        let text = String::from_utf8_lossy(bytes);
        let Ok(Head { format, crc }) = serde_json::from_str(&text) else { return Ok(None) };
        let computed =
            text.rsplit_once(CRC_FIELD).map(|(head, _)| crc32fast::hash(head.as_bytes()));
        if crc != computed || crc.is_none() && (CHECKED_FORMAT..=FORMAT).contains(&format) {
            return Ok(None);
        }
        if format > FORMAT {
            return Err(Error::NewerFormat(format));
        }
        Ok(serde_json::from_str(&text).ok())
    }

    /// Records that the directory, as it is now, is `member`. Makes the replica durable first.
    pub fn save(dir: &Directory, member: MemberId, replica: &mut Replica) -> Result<(), Error> {
        replica.settle()?;
        let mut refresh = dir.identity_refresh.lock();
        refresh.take().map(thread::JoinHandle::join);
        Ok(Self::of(member, replica.log.id(), &replica.fleet_state).write(dir.path())?)
    }

    /// Writes the file anew on another thread, so that no write waits for its syncs. The log must
    /// be synced. If this fails, the file that is there stays valid.
    pub fn refresh(dir: &Directory, member: MemberId, replica: &Replica) -> Result<(), Error> {
        let mut refresh = dir.identity_refresh.lock();
        if refresh.as_ref().is_none_or(thread::JoinHandle::is_finished) {
            let (identity, path) =
                (Self::of(member, replica.log.id(), &replica.fleet_state), dir.path().to_owned());
            *refresh = Some(thread::Builder::new().name(FILE.into()).spawn(move || {
                if let Err(error) = identity.write(&path) {
                    tracing::warn!(%error, "cannot rewrite the identity file");
                }
            })?);
        }
        Ok(())
    }

    /// Writes an original file anew, so that a hard link to it is an original too. To link a file of a
    /// lower layer, overlayfs would copy it.
    pub fn renew(dir: &Directory) -> Result<(), Error> {
        let mut refresh = dir.identity_refresh.lock();
        refresh.take().map(thread::JoinHandle::join);
        match Self::load(dir)? {
            Some(identity) if identity.is_original(dir.path())? => Ok(identity.write(dir.path())?),
            _ => Ok(()),
        }
    }

    fn of(member: MemberId, log: u64, fleet_state: &FleetState) -> Self {
        let (fleet, held) = (fleet_state.fleet(), fleet_state.extent());
        let last = fleet_state.origins().iter().map(|(id, it)| (*id, it.version)).collect();
        let format = fleet_state.format().max(OLDEST_LINKED_FORMAT);
        let numbers = [fleet_state.schema_number(), fleet_state.decree_number()].into_iter();
        let decrees = numbers.filter_map(|it| Some((it, fleet_state.short_digest(it)?))).collect();
        Self { format, member, fleet, log, held, last, decrees, files: Files::default() }
    }

    fn write(mut self, dir: &Path) -> io::Result<()> {
        let draft = dir.join(DRAFT);
        let mut file = File::create(&draft)?;
        self.files.identity = FileId::of(&file)?;
        let mut head = serde_json::to_string(&self)?;
        head.pop();
        let crc = crc32fast::hash(head.as_bytes());
        let text = format!("{head}{CRC_FIELD}{crc}}}\n");
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::write(dir.join(SPARE), text)?;
        fs::rename(draft, dir.join(FILE))?;
        meshrow_log::sync_dir(dir)
    }

    /// Whether the directory has held a fleet's data.
    pub fn has_fleet(&self) -> bool {
        self.fleet != FleetId::default()
    }

    /// Whether `fleet_state` has all that the member held. Its counts cannot tell, if it came from
    /// a peer.
    pub fn is_covered_by(&self, fleet_state: &FleetState) -> bool {
        self.last.iter().all(|&(origin, version)| fleet_state.contains(TxnId { origin, version }))
    }

    /// Whether each schema that the member had known is proven to be one of `fleet_state`'s.
    pub fn shares_schema_with(&self, fleet_state: &FleetState) -> bool {
        let is_shared = |&(number, line): &_| fleet_state.short_digest(number) == Some(line);
        self.fleet == fleet_state.fleet() && self.decrees.iter().any(is_shared)
    }

    /// Whether the member is known to have held this transaction of an open origin.
    pub fn held(&self, id: TxnId) -> bool {
        self.last.iter().any(|&(origin, version)| origin == id.origin && version >= id.version)
    }

    /// Whether it says how far each open origin was held.
    pub fn lists_origins(&self) -> bool {
        !self.last.is_empty()
    }

    pub fn is_open(&self, origin: OriginId) -> bool {
        self.last.iter().any(|it| it.0 == origin)
    }

    pub fn shares_log_with(&self, other: &Self) -> bool {
        self.is_of_log(other.log)
    }

    pub fn is_of_log(&self, id: u64) -> bool {
        self.log == id
    }

    /// Whether the file in `folder` is the one that was written, and no copy of it.
    pub fn is_original(&self, folder: &Path) -> io::Result<bool> {
        Ok(FileId::of(&File::open(folder.join(FILE))?)?.is_same_as(&self.files.identity))
    }

    /// Why the directory is not the one that this identity was written for, if it is not.
    /// `fleet_state` is what it holds once the log has been replayed.
    pub fn mismatch(
        &self,
        folder: &Path,
        log_id: u64,
        fleet_state: &FleetState,
    ) -> io::Result<Option<&'static str>> {
        Ok(if !self.is_original(folder)? || log_id != self.log {
            Some("the directory's files were copied, restored or replaced")
        } else if fleet_state.extent() < self.held {
            Some("data.db and the log hold less than they did")
        } else {
            None
        })
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::author::Author;
    use meshrow_core::control::MemberInfo;

    use super::*;

    #[test]
    fn a_file_stays_the_same_when_its_birth_time_appears_or_vanishes() {
        let id = |inode, born, generation| FileId { inode, born, generation };
        let seen = [
            id(1, Some(5), Some(9)),
            id(1, None, Some(9)),
            id(1, Some(5), None),
            id(1, None, None),
        ];
        assert!(seen.iter().all(|now| seen.iter().all(|then| now.is_same_as(then))));
        for copy in [id(2, None, None), id(1, Some(6), Some(9)), id(1, None, Some(8))] {
            assert!(!copy.is_same_as(&seen[0]) && !seen[0].is_same_as(&copy));
        }
    }

    #[test]
    fn a_fleet_state_with_as_many_transactions_need_not_have_the_same_ones() {
        let [ours, theirs] = [1, 2].map(|origin| {
            let address = ([127, 0, 0, 1], 1).into();
            let member_info =
                MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
            let mut fleet_state = FleetState::default();
            fleet_state.apply(&Author::new(OriginId(origin)).found(
                5,
                FleetId(1),
                MemberId(2),
                member_info,
            ));
            fleet_state
        });
        let identity = Identity::of(MemberId(2), 7, &ours);
        assert_eq!(ours.extent(), theirs.extent());
        assert!(identity.is_covered_by(&ours) && !identity.is_covered_by(&theirs));
    }
}
