//! Keeps a member's [`Mark`] in shared memory, which outlives the process and not a boot.
//!
//! The process that runs the member holds a lock on the file, so a clone on the same machine gets no
//! assurance from its original's mark. Without the file a start only has to wait for peers.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use meshrow_core::ids::{MemberId, OriginId};
use meshrow_core::ledger::Ledger;
use meshrow_core::replica::mark::{Assurance, Mark};
use rustix::process::geteuid;

/// No mark is longer.
const BYTES: usize = 64;

/// Where this user's processes keep a member's mark. Removing it has the effect of a boot.
fn mark_path(member: MemberId) -> PathBuf {
    format!("/dev/shm/meshrow-{}-{member}", geteuid().as_raw()).into()
}

#[derive(Default)]
pub struct MarkFile {
    member: MemberId,
    origin: OriginId,
    file: Option<File>,
    is_locked: bool,
    mark: Option<Mark>,
}

impl MarkFile {
    /// Says what is known of the member's disk, and follows the run `origin` from now on.
    pub fn begin(&mut self, member: MemberId, origin: OriginId) -> Assurance {
        if self.member != member {
            let file = open(member, true).inspect_err(|error| {
                let path = mark_path(member);
                tracing::warn!(%error, "cannot use {path:?}, so each start will wait for peers");
            });
            let file = file.ok();
            let is_locked = file.as_ref().is_some_and(|file| file.try_lock().is_ok());
            let mark = file.as_ref().filter(|_| is_locked).and_then(read);
            *self = Self { member, origin, file, is_locked, mark };
        }
        self.origin = origin;
        self.mark.map_or(Assurance::None, Assurance::Mark)
    }

    /// The disk has synced all of `ledger`.
    pub fn advance(&mut self, ledger: &Ledger) {
        let Some(mark) = Mark::of(ledger, self.origin, self.mark) else { return };
        self.mark = Some(mark);
        let Some(file) = &self.file else { return };
        self.is_locked = self.is_locked || file.try_lock().is_ok();
        let mut bytes = [0; BYTES];
        postcard::to_slice(&Some(mark), &mut bytes).expect("a mark fits");
        // Only the first write needs room, so a failure leaves no older mark behind.
        let _ = file.write_all_at(&bytes, 0);
    }
}

/// What the mark says, whoever holds it.
pub fn peek(member: MemberId) -> Assurance {
    open(member, false).ok().as_ref().and_then(read).map_or(Assurance::None, Assurance::Mark)
}

/// Marks the disk of a fleet's founder, so that its first start need not listen for other members.
pub fn note_founding(member: MemberId, ledger: &Ledger) {
    for origin in ledger.origins().keys() {
        let mut file = MarkFile::default();
        file.begin(member, *origin);
        file.advance(ledger);
    }
}

/// Every user can make files there, so one that is not this user's own is refused.
fn open(member: MemberId, create: bool) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(create).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let file = options.open(mark_path(member))?;
    let is_own = file.metadata()?.uid() == geteuid().as_raw();
    if is_own { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

fn read(file: &File) -> Option<Mark> {
    let mut bytes = [0; BYTES];
    file.read_exact_at(&mut bytes, 0).ok()?;
    postcard::from_bytes(&bytes).ok()?
}
