//! The disk that clients' temporary files may take: together, half of what would be free without them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use meshrow_core::mapped;
use meshrow_model::{ApiError, Code};
use rustix::fs::StatVfs;

use super::descriptors;
use super::statement::{Refusal, is_confined, refuse};
use crate::memory::sums::Sums;

const MAX_BYTES: u64 = 16 << 30;
/// Room is claimed in steps of this size. That also bounds how many replies are mapped at once.
const STEP_BYTES: u64 = 1 << 20;
const BLOCK_BYTES: u64 = 4 << 10;

static CLAIMED: AtomicU64 = AtomicU64::new(0);
/// The part of that which finished files will never fill. It counts against [`MAX_BYTES`], but not the disk.
static SLACK: AtomicU64 = AtomicU64::new(0);

/// One file's part of the room, until this is dropped.
#[derive(Debug, Default)]
pub struct Claim(u64);

impl Claim {
    /// Makes the claim cover `len` bytes on the file system that `look` describes.
    pub(super) fn cover(
        &mut self,
        len: u64,
        look: impl FnOnce() -> rustix::io::Result<StatVfs>,
    ) -> Result<(), Refusal> {
        if len <= self.0 {
            return Ok(());
        }
        let more = len.next_multiple_of(STEP_BYTES) - self.0;
        let room = free_bytes(look()).saturating_sub(more).saturating_add(SLACK.load(Relaxed));
        let add = |all: u64| Some(all + more).filter(|&all| all <= MAX_BYTES.min(room));
        // Judged now, since the others may have given their room back by the time of the reply.
        let short = |all| refuse(Refusal::Disk { is_crowded: all > 2 * len });
        CLAIMED.fetch_update(Relaxed, Relaxed, add).map_err(short)?;
        self.0 += more;
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        CLAIMED.fetch_sub(self.0, Relaxed);
    }
}

/// One finished file's part of [`SLACK`].
struct Slack(u64);

impl Slack {
    fn of(claim: &Claim, len: usize) -> Self {
        let bytes = claim.0.saturating_sub((len as u64).next_multiple_of(BLOCK_BYTES));
        SLACK.fetch_add(bytes, Relaxed);
        Self(bytes)
    }
}

impl Drop for Slack {
    fn drop(&mut self) {
        SLACK.fetch_sub(self.0, Relaxed);
    }
}

/// Watches what one transaction takes of the disk.
pub struct Appetite {
    dir: Arc<Path>,
    /// What was free at the first look.
    first: Option<u64>,
    /// The rows and the bytes of effects at which to look again.
    next: (u64, usize),
}

impl Appetite {
    /// Most transactions end before the first look.
    const STEP: (u64, usize) = (64, 256 << 10);

    pub fn new(dir: Arc<Path>) -> Self {
        Self { dir, first: None, next: Self::STEP }
    }

    /// Fails if the transaction could not be committed and checkpointed in three fifths of the
    /// disk that was free. The log and the file have yet to take a copy of its effects.
    pub fn check(&mut self, rows: u64, bytes: usize) -> Result<(), ApiError> {
        if rows < self.next.0 && bytes < self.next.1 {
            return Ok(());
        }
        self.next = (rows + Self::STEP.0, bytes + Self::STEP.1);
        let free = free_disk(&self.dir);
        let first = *self.first.get_or_insert(free.saturating_add(bytes as u64));
        if first.saturating_sub(free) + 2 * bytes as u64 <= first / 5 * 3 {
            return Ok(());
        }
        let message = format!(
            "the transaction would fill this node's disk, which has {} MiB free: split it up",
            first >> 20
        );
        Err(ApiError::new(Code::TooLarge, message))
    }
}

/// The bytes that may still be written to the disk that holds `path`.
pub fn free_disk(path: &Path) -> u64 {
    free_bytes(rustix::fs::statvfs(path))
}

/// Whether clients' files have under half of their room on the disk that holds `path`.
pub fn is_half_unclaimed(path: &Path) -> bool {
    CLAIMED.load(Relaxed) < MAX_BYTES.min(free_disk(path)) / 2
}

/// For one of the node's own scratch files, whose final size nobody knows. Fails once it has taken
/// more than it leaves, on a disk that is nearly full.
pub fn check_growth(file: &File) -> io::Result<()> {
    const RESERVE: u64 = 64 << 20;
    let free = free_bytes(rustix::fs::fstatvfs(file));
    if free >= RESERVE || free >= file.metadata()?.len() {
        return Ok(());
    }
    Err(too_full(free))
}

/// Fails unless the disk that holds `file` would take this many more bytes.
pub fn check_room(file: &File, bytes: u64) -> io::Result<()> {
    let free = free_bytes(rustix::fs::fstatvfs(file));
    if free >= bytes { Ok(()) } else { Err(too_full(free)) }
}

fn too_full(free: u64) -> io::Error {
    let message = format!("only {} MiB of the disk is still free", free >> 20);
    io::Error::new(io::ErrorKind::StorageFull, message)
}

/// If the disk cannot be asked, a write will say why.
fn free_bytes(disk: rustix::io::Result<StatVfs>) -> u64 {
    disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// The error for a file that may not grow. Another try helps only if others hold the room.
pub(super) fn shortage(is_crowded: bool) -> ApiError {
    let code = if is_crowded { Code::Overloaded } else { Code::TooLarge };
    let message = format!(
        "there is no room for more temporary files, which may take half of the free disk and at \
         most {} GiB",
        MAX_BYTES >> 30
    );
    ApiError::new(code, message)
}

/// A nameless file for a client's data, whose every read is checked. A write past the room fails with
/// [`QuotaExceeded`](io::ErrorKind::QuotaExceeded), around an [`ApiError`].
#[derive(Debug)]
pub struct ScratchFile {
    file: File,
    sums: Sums,
    claim: Claim,
    /// Whether the write in hand is a client's. The node's own are never refused.
    is_clients: fn() -> bool,
}

impl ScratchFile {
    pub fn new(dir: &Path) -> io::Result<Self> {
        Self::open(dir, || true).map(|it| Self { file: descriptors::above_sockets(it.file), ..it })
    }

    /// Its writes are a client's only inside [`confine`](super::confine).
    pub fn for_sql(dir: &Path) -> io::Result<Self> {
        Self::open(dir, is_confined)
    }

    pub(crate) fn unlimited(dir: &Path) -> io::Result<Self> {
        Self::open(dir, || false)
    }

    fn open(dir: &Path, is_clients: fn() -> bool) -> io::Result<Self> {
        if is_clients() && !descriptors::may_open() {
            return Err(refuse(Refusal::Files).into());
        }
        Ok(Self {
            file: tempfile::tempfile_in(dir)?,
            sums: Sums::default(),
            claim: Claim::default(),
            is_clients,
        })
    }

    pub fn write_all_at(&mut self, bytes: &[u8], at: u64) -> io::Result<()> {
        if (self.is_clients)() {
            self.claim.cover(at + bytes.len() as u64, || rustix::fs::fstatvfs(&self.file))?;
        }
        let read = |out: &mut [u8], at| self.file.read_exact_at(out, at);
        self.sums.write((bytes, at), read, || self.file.write_all_at(bytes, at))
    }

    pub fn read_exact_at(&self, out: &mut [u8], at: u64) -> io::Result<()> {
        self.sums.read(out, at, |out: &mut [u8], at| self.file.read_exact_at(out, at))
    }

    /// Maps the file and checks it. Read the result as [`mapped`] says.
    #[allow(unsafe_code)]
    pub(crate) fn into_map(self) -> io::Result<Bytes> {
        // SAFETY: the file has no name and this was its only writer, so it never changes again.
        let map = unsafe { memmap2::Mmap::map(&self.file) }?;
        let slack = Slack::of(&self.claim, map.len());
        let bytes = mapped::adopt(Finished { map, _slack: slack, _claim: self.claim });
        self.sums.check(&bytes).map(|()| bytes)
    }
}

struct Finished {
    map: memmap2::Mmap,
    _slack: Slack,
    _claim: Claim,
}

impl AsRef<[u8]> for Finished {
    fn as_ref(&self) -> &[u8] {
        &self.map
    }
}

/// The kind of file system, as `statfs` gives it.
pub const EXT4: u32 = 0xef53;
const XFS: u32 = 0x5846_5342;
const TMPFS: u32 = 0x0102_1994;

/// Whether changing the bytes of a file that nobody has copied needs no room. Where it does, as on Btrfs and ZFS, a write to a map
/// would end the process once the disk is full.
pub fn overwrites_in_place(path: &Path) -> bool {
    is_on(path, &[EXT4, XFS, TMPFS])
}

/// The same for a file that has a name. On XFS a copy shares its blocks, and may be made at any time.
pub fn always_overwrites_in_place(path: &Path) -> bool {
    is_on(path, &[EXT4, TMPFS])
}

fn is_on(path: &Path, kinds: &[u32]) -> bool {
    cfg!(target_os = "linux")
        && rustix::fs::statfs(path).is_ok_and(|it| kinds.contains(&(it.f_type as u32)))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::budget::{LONG_REPLY_BYTES, Waiting, confine};
    use crate::memory::spool::Spool;

    #[test]
    fn a_flipped_bit_in_a_scratch_file_is_neither_read_nor_mapped() {
        let dir = tempfile::tempdir().unwrap();
        let mut scratch = ScratchFile::unlimited(dir.path()).unwrap();
        scratch.write_all_at(&[6; 9000], 0).unwrap();
        scratch.file.write_all_at(&[7], 8500).unwrap();
        assert!(scratch.read_exact_at(&mut [0; 100], 0).is_ok());
        assert!(scratch.read_exact_at(&mut [0; 100], 8450).is_err());
        assert!(scratch.into_map().is_err());
    }

    /// Takes all that is left of a share, however large the budget is.
    fn fill(mut share: Waiting) -> Waiting {
        let sizes = (0..usize::BITS - 1).rev().map(|bit| 1 << bit);
        sizes.fold(0, |taken, more| if share.cover(taken + more) { taken + more } else { taken });
        share
    }

    /// Whether a statement's long output goes to a file. It must arrive whole either way.
    fn goes_to_file(mut spool: Spool) -> bool {
        let long = vec![7; 3 * LONG_REPLY_BYTES];
        let write = || long.chunks(1000).try_for_each(|row| spool.write_all(row));
        confine(write).unwrap().unwrap();
        let bytes = spool.finish().unwrap();
        assert!(bytes == long);
        mapped::is_mapped(&bytes)
    }

    #[test]
    fn a_reply_past_its_share_stays_in_memory_if_the_disk_refuses_it() {
        let (dir, _unread) = (tempfile::tempdir().unwrap(), fill(Waiting::reply()));
        assert!(goes_to_file(Spool::for_reply(dir.path().into())));
        CLAIMED.fetch_add(MAX_BYTES, Relaxed);
        let _others = Claim(MAX_BYTES);
        assert!(!goes_to_file(Spool::for_reply(dir.path().into())));
    }

    #[test]
    fn steps_past_their_share_leave_replies_theirs_and_half_of_the_disks_room() {
        let (dir, _kept) = (tempfile::tempdir().unwrap(), fill(Waiting::step()));
        let reply = || Spool::for_reply(dir.path().into());
        assert!(goes_to_file(reply().shared()) && !goes_to_file(reply()));
        CLAIMED.fetch_add(MAX_BYTES / 2, Relaxed);
        let _others = Claim(MAX_BYTES / 2);
        assert!(!goes_to_file(reply().shared()));
    }

    #[test]
    fn short_finished_files_take_only_their_size_of_the_disks_room() {
        let dir = tempfile::tempdir().unwrap();
        let fits = |mib: u64| {
            let disk = rustix::fs::statvfs(dir.path()).unwrap();
            let disk = StatVfs { f_bavail: 50, f_frsize: 1 << 20, ..disk };
            Claim::default().cover(mib << 20, || Ok(disk)).is_ok()
        };
        let files = Vec::from_iter((0..25).map(|_| {
            let mut file = ScratchFile::new(dir.path()).unwrap();
            file.write_all_at(&vec![7; 33_000], 0).unwrap();
            file.into_map().unwrap()
        }));
        assert!(fits(24) && !fits(25));
        drop(files);
        assert!(fits(25) && !fits(26));
    }

    #[test]
    fn a_reply_holds_its_room_until_its_bytes_are_dropped() {
        let dir = tempfile::tempdir().unwrap();
        let reply = |bytes: u64| {
            let mut spool = Spool::for_reply(dir.path().into());
            spool.write_all(&vec![0; bytes as usize]).and_then(|()| spool.finish())
        };
        let unread = reply(2 * STEP_BYTES).unwrap();
        assert_eq!(CLAIMED.load(Relaxed), 2 * STEP_BYTES);
        CLAIMED.fetch_add(MAX_BYTES, Relaxed);
        let others = Claim(MAX_BYTES);
        assert_eq!(reply(2 * STEP_BYTES).unwrap_err().kind(), io::ErrorKind::QuotaExceeded);
        assert_eq!(reply(100).unwrap().len(), 100);
        drop((unread, others));
        assert_eq!(CLAIMED.load(Relaxed), 0);
    }
}
