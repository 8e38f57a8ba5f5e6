//! Keeps a member's [`Mark`] in shared memory, which outlives the process and not a boot.
//!
//! The process that runs the member holds a lock on the file, so a clone on the same machine gets no
//! assurance from its original's mark. Without the file a start only has to wait for peers.
//!
//! A node can run as one member after another, as on an empty mount point or a copy. So links stand
//! for the node, and lead to the file of whichever member last started there.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

use meshrow_core::control::Card;
use meshrow_core::council::Vote;
use meshrow_core::ids::{MemberId, OriginId};
use meshrow_core::ledger::Ledger;
use meshrow_core::replica::mark::{Assurance, Mark};
use rustix::process::geteuid;
use xxhash_rust::xxh3::xxh3_64;

use crate::Directory;

/// Where this user's processes keep a member's mark. Removing it has the effect of a boot.
fn mark_path(member: MemberId) -> PathBuf {
    format!("/dev/shm/meshrow-{}-{member}", geteuid().as_raw()).into()
}

/// A node is known by its fleet and name, with either its peer address or its directory's path.
fn node_paths(dir: &Path, card: &Card, ledger: &Ledger) -> [PathBuf; 2] {
    let (user, fleet) = (geteuid().as_raw(), ledger.fleet());
    let path = |place: &str| {
        let node = xxh3_64(format!("{}\0{place}", card.name).as_bytes());
        format!("/dev/shm/meshrow-{user}-{fleet}-{node:016x}").into()
    };
    [path(&card.address.to_string()), path(&dir.to_string_lossy())]
}

#[derive(Default)]
pub struct MarkFile {
    dir: PathBuf,
    member: MemberId,
    origin: OriginId,
    file: Option<File>,
    is_locked: bool,
    mark: Option<Mark>,
    /// What the node had shown on another directory when this run began.
    pub elsewhere: Option<Mark>,
    /// Whether this run has started, and linked its node's names to the file.
    is_named: bool,
}

impl MarkFile {
    /// Says what is known of the member's disk, and follows the run `origin` from now on.
    pub fn begin(
        &mut self,
        dir: &Directory,
        member: MemberId,
        origin: OriginId,
        ledger: &Ledger,
    ) -> Assurance {
        if self.member != member {
            let path = mark_path(member);
            let file = open(&path, true).inspect_err(|error| {
                tracing::warn!(%error, "cannot use {path:?}, so each start will wait for peers");
            });
            let file = file.ok();
            let is_locked = file.as_ref().is_some_and(|file| file.try_lock().is_ok());
            let mark = file.as_ref().filter(|_| is_locked).and_then(read);
            let dir = dir.path().to_owned();
            *self = Self { dir, member, file, is_locked, mark, ..Self::default() };
        }
        (self.origin, self.is_named) = (origin, false);
        self.elsewhere = elsewhere(dir, member, ledger);
        self.mark.clone().map_or(Assurance::None, Assurance::Mark)
    }

    /// The disk has synced all of `ledger`.
    pub fn advance(&mut self, ledger: &Ledger) {
        let Some(mark) = Mark::of(ledger, self.origin, self.mark.as_ref()) else { return };
        self.mark = Some(mark);
        self.write();
        if self.file.is_some() && !std::mem::replace(&mut self.is_named, true) {
            let card = ledger.member(self.member).map(|me| &me.card);
            for name in card.into_iter().flat_map(|it| node_paths(&self.dir, it, ledger)) {
                let _ = fs::remove_file(&name);
                let _ = symlink(mark_path(self.member), name);
            }
        }
    }

    /// The disk has synced this vote.
    pub fn note_vote(&mut self, vote: &Vote) {
        let Some(mark) = &mut self.mark else { return };
        mark.note_vote(vote);
        self.write();
    }

    fn write(&mut self) {
        let Some(file) = &self.file else { return };
        self.is_locked = self.is_locked || file.try_lock().is_ok();
        let bytes = postcard::to_stdvec(&self.mark).expect("a mark always encodes");
        if file.write_all_at(&bytes, 0).is_err() {
            // No mark is safe, and an older one is not.
            let _ = file.set_len(0);
        }
    }
}

/// What the member's mark says, whoever holds it, together with [`MarkFile::elsewhere`].
pub fn peek(dir: &Directory, member: MemberId, ledger: &Ledger) -> Assurance {
    let Some(own) = read_path(&mark_path(member)) else { return Assurance::None };
    Assurance::Mark(elsewhere(dir, member, ledger).iter().fold(own, Mark::and))
}

/// The marks of the other members that last ran as the directory's node.
fn elsewhere(dir: &Directory, member: MemberId, ledger: &Ledger) -> Option<Mark> {
    let links = dir.node.iter().flat_map(|card| node_paths(dir.path(), card, ledger));
    let files = links.filter_map(|link| follow(&link)).filter(|it| *it != mark_path(member));
    files.filter_map(|file| read_path(&file)).reduce(|all, it| all.and(&it))
}

/// Marks the disk of a fleet's founder, so that its first start need not listen for other members.
pub fn note_founding(dir: &Directory, member: MemberId, ledger: &Ledger) {
    for origin in ledger.origins().keys() {
        let mut file = MarkFile::default();
        file.begin(dir, member, *origin, ledger);
        file.advance(ledger);
    }
}

/// Every user can make files there, so one that is not this user's own is refused.
fn open(path: &Path, create: bool) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(create).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let file = options.open(path)?;
    let is_own = file.metadata()?.uid() == geteuid().as_raw();
    if is_own { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

/// Where a link of this user's own leads.
fn follow(link: &Path) -> Option<PathBuf> {
    link.symlink_metadata().ok().filter(|it| it.uid() == geteuid().as_raw())?;
    link.read_link().ok()
}

fn read_path(path: &Path) -> Option<Mark> {
    read(&open(path, false).ok()?)
}

/// What follows a mark is left from a longer one.
fn read(mut file: &File) -> Option<Mark> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).ok()?;
    postcard::from_bytes(&bytes).ok()?
}
