//! Keeps a member's high-water [`Mark`] in a shared-memory file, which survives a restart but not a
//! boot. Without that file, a starting node has to wait for its peers.
//!
//! - A mark counts only on a tmpfs, since any other file can be rolled back with the disk. It also
//!   names its boot, since a tmpfs can be saved and filled again.
//! - The running process locks the file, so a clone on the same machine cannot use the original's
//!   mark.
//! - One node can run as several members in turn, for example after a start on an empty mount
//!   point. So each node also has links that point to the file of its latest member.
//! - A full mark grows with the fleet. So most commits write only its recent part, which is stored
//!   separately.
//! - An acceptor's [`Custody`] of its bundles lies apart too, and only the holder of the lock writes it.
//! - A running node recreates the file if a cleaner removes it. A starting node removes marks that
//!   have been unused for a month, since nothing else cleans up after a node that is gone.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use meshrow_core::consensus::Vote;
use meshrow_core::control::MemberInfo;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MemberId, Micros, OriginId};
use meshrow_core::replica::mark::{Assurance, Mark};
use meshrow_core::term::{Bundle, Custody, Kept};
use meshrow_core::txn::Txn;
use rustix::process::geteuid;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Directory;
use crate::directory::vote::{self, MarkMove};

const SHARED_MEMORY: &str = "/dev/shm";
/// Where the custody lies, within one page.
const CUSTODY_AT: usize = RECENT_AT - 4096;
/// Where the recent part lies. It is within one page, so no kill can cut its write short.
const RECENT_AT: usize = 1 << 20;
/// Where the id of the boot lies, which ends the file.
const BOOT_AT: usize = RECENT_AT + 4096;
const UNUSED_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);

/// The kernel draws it anew at each boot.
pub(crate) static BOOT_ID: LazyLock<Vec<u8>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());

/// Begins the names of this user's marks and links.
fn prefix() -> String {
    format!("meshrow-{}-", geteuid().as_raw())
}

/// Where this user's processes keep a member's mark. Removing it has the effect of a boot.
pub(crate) fn mark_path(member: MemberId) -> PathBuf {
    format!("{SHARED_MEMORY}/{}{member}", prefix()).into()
}

/// A node is known by its fleet and name, with either its peer address or its directory's path.
fn node_paths(dir: &Path, member_info: &MemberInfo, fleet_state: &FleetState) -> [PathBuf; 2] {
    let (prefix, fleet) = (prefix(), fleet_state.fleet());
    let path = |place: &str| {
        let node = xxh3_64(format!("{}\0{place}", member_info.name).as_bytes());
        format!("{SHARED_MEMORY}/{prefix}{fleet}-{node:016x}").into()
    };
    [path(&member_info.address.to_string()), path(&dir.to_string_lossy())]
}

#[derive(Default)]
pub struct MarkFile {
    dir: PathBuf,
    member: MemberId,
    origin: OriginId,
    file: Option<File>,
    is_locked: bool,
    mark: Option<Mark>,
    custody: Custody,
    /// The whole mark that this run last wrote, if a recent part may follow that.
    whole: Option<Sign>,
    /// The machine's uptime when the mark was last moved.
    moved_at: Micros,
    /// What the node had shown on another directory when this run began.
    pub elsewhere: Option<Mark>,
    /// The files that say so.
    others: Vec<PathBuf>,
    /// The node's links, once this run has started.
    names: Option<[PathBuf; 2]>,
    /// The disk has not been rolled back since it last started. A new member has no mark to show that,
    /// but this process may have seen it under the member before.
    pub is_latest: bool,
}

/// What tells one mark in a file from another.
#[derive(Clone, Copy)]
struct Sign {
    /// Its first bytes, which name its run.
    head: [u8; 16],
    check: u64,
}

impl Sign {
    /// A clone on this machine writes to the same file.
    fn begins(&self, file: &File) -> bool {
        let mut head = [0; _];
        file.read_exact_at(&mut head, 0).is_ok() && head == self.head
    }
}

impl MarkFile {
    /// Says what is known of the member's disk, and follows the run `origin` from now on.
    pub fn begin(
        &mut self,
        dir: &Directory,
        member: MemberId,
        origin: OriginId,
        fleet_state: &FleetState,
    ) -> Assurance {
        let was_latest = self.is_latest || self.names.is_some();
        if self.member != member {
            let file = open_at_start(member);
            let is_locked = file.as_ref().is_some_and(|file| file.try_lock().is_ok());
            let mark = file.as_ref().filter(|_| is_locked).and_then(read);
            let moved_at = uptime().saturating_sub(mark.as_ref().map_or(0, |it| it.age));
            let custody = file.as_ref().filter(|_| is_locked).and_then(read_custody);
            let (dir, custody) = (dir.path().to_owned(), custody.unwrap_or_default());
            *self =
                Self { dir, member, file, is_locked, mark, custody, moved_at, ..Self::default() };
        }
        // A vote that was saved from just this mark is later than all that the member has said.
        if let (Some(mark), Ok(Some((before @ Some(_), after)))) =
            (&mut self.mark, vote::last_move(dir, member))
            && mark.vote() == before
        {
            mark.note_vote(after);
        }
        (self.origin, self.names, self.whole) = (origin, None, None);
        self.is_latest = self.mark.as_ref().map_or(was_latest, |it| it.is_reached_by(fleet_state));
        self.others = others(dir, member, fleet_state);
        self.elsewhere = read_all(&self.others);
        self.tend();
        self.mark.clone().map_or(Assurance::None, Assurance::Mark)
    }

    /// The disk has synced these transactions since the last call, and so all of `fleet_state`.
    pub fn advance_by(&mut self, fleet_state: &FleetState, txns: &[Txn]) {
        if let (Some(whole), Some(mark), Some(file)) = (self.whole, &mut self.mark, &self.file)
            && whole.begins(file)
            && mark.step(fleet_state, self.origin, txns)
        {
            debug_assert!(mark.is_reached_by(fleet_state));
            let recent = mark.recent();
            self.moved_at = uptime();
            self.whole = self.write_at(RECENT_AT, Some(&recent), whole.check).map(|_| whole);
        } else {
            self.advance(fleet_state);
        }
    }

    /// The disk has synced all of `fleet_state`.
    pub fn advance(&mut self, fleet_state: &FleetState) {
        let Some(mark) = Mark::of(fleet_state, self.origin, self.mark.as_ref()) else {
            self.whole = None;
            return;
        };
        (self.mark, self.moved_at) = (Some(mark), uptime());
        self.write();
        if self.names.is_none() {
            self.names = fleet_state
                .member(self.member)
                .map(|me| node_paths(&self.dir, &me.member_info, fleet_state));
            self.others.clear();
            if self.file.is_some() {
                self.names.iter().flatten().for_each(|name| _ = fs::remove_file(name));
                self.tend();
            }
        }
    }

    /// Puts back the file and the links, if something has removed them.
    pub fn tend(&mut self) {
        // These show that the member's own mark is too low, so they must not expire before it does.
        for file in self.others.iter().filter_map(|path| open(path, false).ok()) {
            let _ = file.set_modified(SystemTime::now());
        }
        // Before its start, the member's mark alone may say less than the node has shown.
        let Some(names) = self.names.clone() else { return };
        let path = mark_path(self.member);
        if is_gone(self.file.as_ref()) {
            (self.file, self.is_locked) = (open(&path, true).ok(), false);
            self.write();
            self.write_custody();
        }
        // This fails if the name is there, whichever member it leads to.
        names.iter().for_each(|name| _ = symlink(&path, name));
    }

    pub fn move_for(&self, vote: &Vote) -> MarkMove {
        (self.mark.as_ref().and_then(Mark::vote), vote.for_mark())
    }

    /// The disk has synced this vote.
    pub fn note_vote(&mut self, vote: &Vote) {
        let Some(mark) = &mut self.mark else { return };
        mark.note_vote(vote.for_mark());
        self.write();
    }

    /// Hands the `bundles` that were read from the disk to the run that has just begun.
    pub fn keep(&mut self, bundles: Vec<Arc<Bundle>>, held: &FleetState) -> Kept {
        let kept = self.custody.pass_to(self.origin, bundles, held.term(), |it| held.slot_of(it));
        self.write_custody();
        kept
    }

    /// The disk has synced every bundle up to this one.
    pub fn note_bundle(&mut self, bundle: &Bundle) {
        self.custody.note_saved(bundle);
        self.write_custody();
    }

    fn write_custody(&self) {
        let Some(file) = self.file.as_ref().filter(|_| self.is_locked) else { return };
        let mut bytes = postcard::to_stdvec(&self.custody).expect("it always encodes");
        bytes.extend(check_in_this_boot(&bytes));
        write_or_void(file, &bytes, CUSTODY_AT);
    }

    fn write(&mut self) {
        let Some(file) = &self.file else { return };
        self.is_locked = self.is_locked || file.try_lock().is_ok();
        self.whole = self.write_at(0, self.mark.as_ref(), 0).filter(|_| self.names.is_some());
        // Written first, it could come to vouch for another boot's mark.
        let _ = file.write_all_at(&BOOT_ID, BOOT_AT as u64);
    }

    /// Gives nothing if it fails, or if what it wrote reaches into the recent part's place.
    fn write_at(&self, at: usize, mark: Option<&Mark>, seed: u64) -> Option<Sign> {
        let file = self.file.as_ref()?;
        let mut bytes = postcard::to_stdvec(&mark).expect("a mark always encodes");
        let check = xxh3_64_with_seed(&bytes, self.moved_at ^ seed);
        bytes.extend([self.moved_at, check].map(u64::to_le_bytes).as_flattened());
        write_or_void(file, &bytes, at)?;
        (bytes.len() <= RECENT_AT).then_some(Sign { head: *bytes.first_chunk()?, check })
    }
}

/// What the member's mark says, whoever holds it, together with [`MarkFile::elsewhere`].
pub fn peek(dir: &Directory, member: MemberId, fleet_state: &FleetState) -> Assurance {
    let Some(own) = read_path(&mark_path(member)) else { return Assurance::None };
    Assurance::Mark(read_all(&others(dir, member, fleet_state)).iter().fold(own, Mark::and))
}

/// The marks of the other members that last ran as the directory's node.
fn others(dir: &Directory, member: MemberId, fleet_state: &FleetState) -> Vec<PathBuf> {
    let links =
        dir.node.iter().flat_map(|member_info| node_paths(dir.path(), member_info, fleet_state));
    links.filter_map(|link| follow(&link)).filter(|it| *it != mark_path(member)).collect()
}

fn read_all(files: &[PathBuf]) -> Option<Mark> {
    files.iter().filter_map(|file| read_path(file)).reduce(|all, it| all.and(&it))
}

/// The file of a member's or a follower's mark.
pub(crate) fn open_at_start(member: MemberId) -> Option<File> {
    remove_unused();
    let path = mark_path(member);
    let file = open(&path, true).inspect_err(|error| {
        tracing::warn!(%error, "cannot use {path:?}, so each start will wait for peers");
    });
    file.ok()
}

/// Whether the file must be made again.
pub(crate) fn is_gone(file: Option<&File>) -> bool {
    !file.is_some_and(|it| it.metadata().is_ok_and(|it| it.nlink() > 0))
}

/// Empties the file if the write fails. No mark is safe, and an older one is not.
pub(crate) fn write_or_void(file: &File, bytes: &[u8], at: usize) -> Option<()> {
    file.write_all_at(bytes, at as u64).inspect_err(|_| _ = file.set_len(0)).ok()
}

/// Removes this user's old marks that no process holds, and the links that lead to no mark.
fn remove_unused() {
    let (entries, prefix) = (fs::read_dir(SHARED_MEMORY).into_iter().flatten().flatten(), prefix());
    let own = entries.filter(|it| it.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()));
    let (links, files): (Vec<_>, Vec<_>) =
        own.partition(|it| it.file_type().is_ok_and(|it| it.is_symlink()));
    for entry in files {
        let age = entry.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
        if matches!(age, Ok(Ok(age)) if age >= UNUSED_LIFE)
            && let Ok(file) = open(&entry.path(), false)
            && file.try_lock().is_ok()
        {
            let _ = fs::remove_file(entry.path());
        }
    }
    for link in links.iter().map(fs::DirEntry::path).filter(|link| !link.exists()) {
        let _ = fs::remove_file(link);
    }
}

/// It counts on while the machine sleeps, and nobody can set it.
pub(crate) fn uptime() -> Micros {
    Duration::try_from(clock_gettime(ClockId::Boottime)).map_or(0, |it| it.as_micros() as Micros)
}

/// Marks the disk of a fleet's founder, so that its first start need not listen for other members.
pub fn note_founding(dir: &Directory, member: MemberId, fleet_state: &FleetState) {
    for origin in fleet_state.origins().keys() {
        let mut file = MarkFile::default();
        file.begin(dir, member, *origin, fleet_state);
        file.advance(fleet_state);
    }
}

/// Every user can make files there, so one that is not this user's own is refused.
pub(crate) fn open(path: &Path, create: bool) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(create).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let file = options.open(path)?;
    if rustix::fs::fstatfs(&file)?.f_type as u32 != libc::TMPFS_MAGIC as u32 {
        return Err(io::Error::other(format!("{SHARED_MEMORY} is not a tmpfs")));
    }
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

fn check_in_this_boot(bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64(&BOOT_ID)).to_le_bytes()
}

fn read_custody(file: &File) -> Option<Custody> {
    let mut page = vec![0; RECENT_AT - CUSTODY_AT];
    let length = file.read_at(&mut page, CUSTODY_AT as u64).ok()?;
    let (custody, rest) = postcard::take_from_bytes(&page[..length]).ok()?;
    rest.starts_with(&check_in_this_boot(&page[..length - rest.len()])).then_some(custody)
}

/// A recent part counts only if it was written for this whole mark.
fn read(mut file: &File) -> Option<Mark> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).ok()?;
    // Version 0.5.0 named no boot. A tmpfs starts empty, so it wrote its mark in this one.
    if bytes.get(BOOT_AT..).is_some_and(|boot| !boot.is_empty() && *boot != **BOOT_ID) {
        return None;
    }
    let (whole, check) = decode(&bytes, 0)?;
    Some(match check.and_then(|check| decode(bytes.get(RECENT_AT..)?, check)) {
        Some((recent, Some(_))) => whole.with_recent(recent),
        _ => whole,
    })
}

/// Also gives its checksum, if it has one. Earlier releases wrote none, and no uptime. What follows their
/// mark is left from a longer one.
fn decode(bytes: &[u8], seed: u64) -> Option<(Mark, Option<u64>)> {
    let (mark, rest) = postcard::take_from_bytes::<Option<Mark>>(bytes).ok()?;
    let (mut mark, encoded) = (mark?, &bytes[..bytes.len() - rest.len()]);
    if let [moved_at, check, ..] = *rest.as_chunks().0
        && let [moved_at, check] = [moved_at, check].map(u64::from_le_bytes)
        && check == xxh3_64_with_seed(encoded, moved_at ^ seed)
    {
        mark.age = uptime().saturating_sub(moved_at);
        return Some((mark, Some(check)));
    }
    Some((mark, None))
}

#[cfg(test)]
mod tests {
    use meshrow_core::author::Author;
    use meshrow_core::control::Control;
    use meshrow_core::ids::FleetId;

    use super::*;

    #[test]
    fn a_mark_keeps_its_age_through_a_run_that_never_starts_and_counts_after_an_upgrade() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, member) =
            (Directory::lock(&temp).unwrap(), MemberId(crate::random_id().unwrap()));
        let address = "127.0.0.1:1".parse().unwrap();
        let member_info =
            MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
        let mut fleet_state = FleetState::default();
        fleet_state.apply(&Author::new(OriginId(1)).found(
            5,
            FleetId(member.0),
            member,
            member_info,
        ));
        let begin = |origin| {
            let mut file = MarkFile::default();
            file.begin(&dir, member, OriginId(origin), &fleet_state);
            file
        };
        let (mut first, age) = (begin(1), uptime() / 2);
        first.advance(&fleet_state);
        first.moved_at -= age;
        first.write();
        drop(first);
        begin(2).note_vote(&Vote::default());
        assert!(begin(3).mark.unwrap().age >= age);
        // As version 0.5.0 left it.
        open(&mark_path(member), false).unwrap().set_len(BOOT_AT as u64).unwrap();
        assert!(begin(4).mark.is_some());
        fs::remove_file(mark_path(member)).unwrap();
    }

    #[test]
    fn a_kill_between_a_votes_save_and_the_marks_move_leaves_the_vote_vouched_for() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, member) =
            (Directory::lock(&temp).unwrap(), MemberId(crate::random_id().unwrap()));
        let address = "127.0.0.1:1".parse().unwrap();
        let info = MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
        let mut state = FleetState::default();
        state.apply(&Author::new(OriginId(1)).found(5, FleetId(member.0), member, info));
        let begin = || {
            let mut file = MarkFile::default();
            file.begin(&dir, member, OriginId(1), &state);
            file
        };
        let mut first = begin();
        first.advance(&state);
        first.mark.as_mut().unwrap().note_vote(Some(2));
        first.write();
        drop(first);
        // The mark's own vote, an older one, and the next.
        for (step, vouched) in [((1, 2), 2), ((0, 1), 2), ((2, 3), 3)] {
            vote::save(&dir, member, &Vote::default(), (Some(step.0), Some(step.1))).unwrap();
            assert_eq!(begin().mark.unwrap().vote(), Some(vouched));
        }
        fs::remove_file(mark_path(member)).unwrap();
    }

    #[test]
    fn the_file_always_asks_for_just_what_a_whole_mark_would_and_a_commit_writes_little_of_it() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, member) =
            (Directory::lock(&temp).unwrap(), MemberId(crate::random_id().unwrap()));
        let info = |port: u16| {
            let address = ([127, 0, 0, 1], port).into();
            MemberInfo { name: port.to_string(), region: "".into(), address, http: "".into() }
        };
        let (mut state, own) = (FleetState::default(), OriginId(1));
        state.apply(&Author::new(own).found(5, FleetId(member.0), member, info(1)));
        for id in 2..=400 {
            let (member, member_info) = (MemberId(id), info(id as u16));
            let join = Control::Join { member, member_info: member_info.clone() };
            state.apply(&Author::new(own).control(&state, 0, join).unwrap());
            let start = Control::Start { member, member_info };
            state.apply(&Author::new(OriginId(id)).control(&state, 0, start).unwrap());
        }
        let [mut file, mut clone] = [own, OriginId(2)].map(|origin| {
            let mut file = MarkFile::default();
            file.begin(&dir, member, origin, &state);
            file
        });
        let write = |state: &FleetState, origin| {
            let stamp = Author::new(origin).next_stamp(state, 0).unwrap();
            Author::new(origin).rows(state, stamp, &[], "rows".into())
        };
        let (mut rng, mut wholes) = (fastrand::Rng::with_seed(1), 0);
        // It is one write behind.
        let mut rival = state.clone();
        for round in 0..600 {
            let txn = write(&state, OriginId(rng.u64(1..400)));
            state.apply(&txn);
            match round % 200 {
                50 => clone.advance(&rival),
                100 => file.note_vote(&Vote::default()),
                _ => {}
            }
            let before = file.whole.map(|it| it.check);
            file.advance_by(&state, std::slice::from_ref(&txn));
            wholes += u32::from(file.whole.map(|it| it.check) != before);
            let mark = read_path(&mark_path(member)).unwrap();
            assert!(mark.is_reached_by(&state) && !mark.is_reached_by(&rival), "round {round}");
            // This one has as many transactions, but not the same.
            let mut other = rival.clone();
            other.apply(&write(&other, OriginId(400)));
            assert!(!mark.is_reached_by(&other), "round {round}");
            rival.apply(&txn);
        }
        assert!((4..20).contains(&wholes), "{wholes}");
        file.names.iter().flatten().for_each(|name| fs::remove_file(name).unwrap());
        fs::remove_file(mark_path(member)).unwrap();
    }
}
