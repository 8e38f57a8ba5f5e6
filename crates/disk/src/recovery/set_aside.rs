//! `set-aside/`: a quarantine for damaged files, and what a node salvages from them.
//!
//! A node that has lost its tables catches up as an empty one. Before it joins, it applies the
//! transactions that only its old log has. If it then holds all that it held before, it is the same
//! member again. Otherwise it joins as a copy of its old directory would, and the writes that it
//! could not apply are stranded.

use std::collections::HashMap;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use meshrow_core::fleet_state::{FleetState, KeyMemory, Verdict};
use meshrow_core::ids::{MemberId, Micros, TxnId};
use meshrow_core::txn::Txn;
use meshrow_log::{Log, Options};
use meshrow_schema::Catalog;
use rusqlite::Connection;

use crate::client::replies;
use crate::directory::fleet_state_tail::FleetStateTail;
use crate::directory::identity::{self, Identity};
use crate::directory::{DB, DB_FILES, LOG, if_there, remove_if_there};
use crate::stranded::{Basis, Descent};
use crate::writer::replica::{Bookmarks, Replica};
use crate::{Directory, Error, Rebuilding, stranded};

const FOLDER: &str = "set-aside";
/// The way from a folder to the directory's log.
const LIVE_LOG: &str = "../../log";
/// Says why the files were set aside.
const REASON: &str = "reason";
/// Marks a folder whose log has been applied.
const REPLAYED: &str = "replayed";
/// Marks a folder that may hold more than was taken from it, and is left for the operator.
const SALVAGED: &str = "salvaged";
/// Applying commits after this many bytes, to bound the open transaction.
const BATCH_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Files {
    Tables,
    Log,
    Both,
}

/// The folders that have been filled, oldest first.
pub fn folders(dir: &Directory) -> io::Result<Vec<PathBuf>> {
    let entries = if_there(dir.path().join(FOLDER).read_dir())?.into_iter().flatten();
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

/// The members whose files are set aside in the directory at this path, or were salvaged there.
pub fn members(dir: &Path) -> Vec<MemberId> {
    let folders = dir.join(FOLDER).read_dir().into_iter().flatten().flatten();
    let kept = folders.filter_map(|it| Some(Identity::load_from(&it.path()).ok()??.member));
    kept.chain(stranded::salvaged::members(dir).unwrap_or_default()).collect()
}

/// Whether the last folder has this identity's log. A node that is killed just after the move has yet
/// to write the identity of its new files.
pub fn has_files_of(dir: &Directory, identity: &Identity) -> Result<bool, Error> {
    let Some(folder) = folders(dir)?.pop().filter(|it| it.join(LOG).exists()) else {
        return Ok(false);
    };
    Ok(Identity::load_from(&folder)?.is_some_and(|it| it.shares_log_with(identity)))
}

fn new_folder(dir: &Directory) -> io::Result<PathBuf> {
    let last = folders(dir)?.pop();
    let number = last.and_then(|path| path.file_name()?.to_str()?.parse::<u32>().ok());
    let folder = dir.path().join(FOLDER).join(format!("{:04}", number.unwrap_or(0) + 1));
    fs::create_dir_all(&folder).map(|()| folder)
}

/// Moves files out of the way, and gives their folder.
pub fn put(dir: &Directory, files: Files, reason: &str) -> io::Result<PathBuf> {
    let folder = prepare(dir, reason)?;
    move_aside(dir, files, &folder).map(|()| folder)
}

/// Makes a folder for files that are about to be moved aside.
pub fn prepare(dir: &Directory, reason: &str) -> io::Result<PathBuf> {
    let folder = new_folder(dir)?;
    // A full disk costs only the explanation, and the member's id.
    let _ = fs::write(folder.join(REASON), reason);
    let _ = Identity::renew(dir);
    // The link keeps the inode number, by which a copy is told from the original.
    let _ = fs::hard_link(dir.path().join(identity::FILE), folder.join(identity::FILE));
    let _ = fs::copy(dir.path().join(identity::SPARE), folder.join(identity::SPARE));
    meshrow_log::sync_dir(&dir.path().join(FOLDER))?;
    Ok(folder)
}

/// A log that is a link or a mount point stays on its own disk, since this one may have no room for it.
/// It goes on from where an earlier call stopped.
pub fn move_aside(dir: &Directory, files: Files, folder: &Path) -> io::Result<()> {
    let (log, moved) = (dir.log_path(), folder.join(LOG));
    let moves_log = files != Files::Tables && log.exists() && !moved.exists();
    if moves_log && (log.is_symlink() || fs::rename(&log, &moved).is_err()) {
        let place = tempfile::Builder::new().prefix("set-aside-").tempdir_in(&log)?.keep();
        fs::set_permissions(&place, log.metadata()?.permissions())?;
        meshrow_log::sync_dir(&log)?;
        symlink(Path::new(LIVE_LOG).join(place.file_name().unwrap_or_default()), moved)?;
    }
    move_files(files, dir.path(), folder)
}

/// Removes a folder, and its log wherever that is.
pub fn remove(folder: &Path) -> io::Result<()> {
    if let Some(log) = folder.join(LOG).read_link().ok().filter(|it| it.starts_with(LIVE_LOG)) {
        remove_if_there(&folder.join(log))?;
    }
    remove_if_there(folder)
}

/// Puts the last folder's files in the place of the directory's, which are discarded.
pub fn take_back(dir: &Directory) -> io::Result<bool> {
    let Some(folder) = folders(dir)?.pop() else { return Ok(false) };
    discard_live_files(dir)?;
    move_files(Files::Both, &folder, dir.path())?;
    remove(&folder)?;
    Ok(true)
}

pub fn discard_live_files(dir: &Directory) -> io::Result<()> {
    if_there(meshrow_log::remove_log(&dir.log_path()))?;
    move_files(Files::Tables, dir.path(), dir.scratch_folder()?.path())
}

pub fn move_files(files: Files, from: &Path, to: &Path) -> io::Result<()> {
    if files != Files::Log {
        meshrow_store::disconnect_readers(&from.join(DB))?;
    }
    if files != Files::Tables {
        if_there(meshrow_log::move_log(&from.join(LOG), &to.join(LOG)))?;
    }
    for name in DB_FILES.into_iter().filter(|_| files != Files::Log) {
        if_there(meshrow_log::move_path(&from.join(name), &to.join(name)))?;
    }
    meshrow_log::sync_dir(to)?;
    meshrow_log::sync_dir(from)
}

fn unreplayed(dir: &Directory) -> io::Result<Vec<PathBuf>> {
    let mut folders = folders(dir)?;
    folders.retain(|it| !it.join(REPLAYED).exists() && !it.join(SALVAGED).exists());
    Ok(folders)
}

/// Describes the first folder that [`replay`] has yet to look at.
pub fn awaits_replay(dir: &Directory) -> Result<Option<Rebuilding>, Error> {
    let Some(folder) = unreplayed(dir)?.into_iter().next() else { return Ok(None) };
    let fleet = Identity::load_from(&folder)?.filter(Identity::has_fleet).map(|it| it.fleet);
    let reason = fs::read_to_string(folder.join(REASON)).unwrap_or_default();
    Ok(Some(Rebuilding { reason, fleet }))
}

/// Applies, between batches, each transaction of the old logs that the replica can take next. It
/// also keeps their replies, so that a client's retry is still known.
///
/// Gives the member that the directory was, if it may be that member again.
pub fn replay(dir: &Directory, replica: &mut Replica) -> Result<Option<MemberId>, Error> {
    let mut former = None;
    for folder in unreplayed(dir)? {
        let whole_log = match Log::open(&folder.join(LOG), Options::default()) {
            Ok(Some((log, findings))) => {
                (replay_log(&log, replica)? && findings.damage.is_empty()).then(|| log.id())
            }
            Ok(None) | Err(meshrow_log::Error::Damaged(_)) => None,
            Err(error) => return Err(error.into()),
        };
        restore_replies(&folder, replica)?;
        former = former.or(member_of(&folder, whole_log, &replica.fleet_state)?);
        replica.settle()?;
        meshrow_log::replace_file(&folder.join(REPLAYED), &[])?;
    }
    Ok(former)
}

/// Nothing proves that these are all of them, so the node's memory of keys begins anew.
fn restore_replies(folder: &Path, replica: &mut Replica) -> Result<(), Error> {
    let path = folder.join(DB);
    replica.begin()?;
    if meshrow_store::repair(&path).is_ok()
        && let Ok(old) = meshrow_store::open_to_salvage(&path)
    {
        replies::restore(&mut replica.db, &old)?;
    }
    replica.save_note(&replies::memory::note_of(&KeyMemory::default())?)?;
    replica.commit()
}

/// The member whose files these were, if it is one still, and held no more than `fleet_state`. An
/// indispensable voter stays even if it has lost something, since nobody else could admit it as a
/// new member.
fn member_of(
    folder: &Path,
    whole_log: Option<u64>,
    fleet_state: &FleetState,
) -> Result<Option<MemberId>, Error> {
    let Some(identity) = Identity::load_from(folder)? else { return Ok(None) };
    let is_same = match whole_log {
        _ if fleet_state.is_indispensable(identity.member) => identity.is_original(folder)?,
        Some(log_id) => {
            identity.mismatch(folder, log_id, fleet_state)?.is_none()
                && identity.is_covered_by(fleet_state)
        }
        None => false,
    };
    Ok(Some(identity.member).filter(|id| is_same && fleet_state.member(*id).is_some()))
}

/// Says whether the replica then holds every record that was not given up.
fn replay_log(log: &Log, replica: &mut Replica) -> Result<bool, Error> {
    let (mut count, mut bytes, mut holds_all) = (0, 0, true);
    replica.begin()?;
    for (is_given_up, record) in log.reader().intact_with_standing() {
        holds_all &= record.is_ok();
        let Ok(record) = record else { continue };
        bytes += record.note.len();
        let is_wanted = !is_given_up && !replica.fleet_state.contains(record.id);
        let txn = Some(record.payload).filter(|_| is_wanted);
        let txn = txn.and_then(|payload| Txn::decode(payload).ok());
        if let Some(txn) = txn.filter(|txn| replica.fleet_state.check(txn) == Verdict::Ready) {
            match replica.carry_out(&txn) {
                Err(meshrow_store::Error::Unappliable(_)) => {}
                Err(error) => return Err(error.into()),
                Ok(_) => {
                    replica.record(&txn, &record.note)?;
                    (count, bytes) = (count + 1, bytes + txn.encoded_len());
                }
            }
        }
        // The retry of one that will be stranded must not run either.
        replica.save_note(&record.note)?;
        holds_all &= is_given_up || replica.fleet_state.contains(record.id);
        if bytes > BATCH_BYTES {
            replica.sync().and_then(|()| replica.commit()).and_then(|()| replica.begin())?;
            bytes = 0;
        }
    }
    replica.sync().and_then(|()| replica.commit())?;
    tracing::info!("took {count} transactions from the log that was set aside");
    Ok(holds_all)
}

/// Strands what the old files hold and `fleet` lacks, and removes those that surely hold no more.
pub fn salvage(dir: &Directory, fleet: &FleetState) {
    let folders = folders(dir).unwrap_or_default();
    for folder in folders.iter().filter(|folder| !folder.join(SALVAGED).exists()) {
        let tidied = match salvage_folder(dir, folder, fleet) {
            Ok(true) => remove(folder),
            Err(Error::Storage(why)) => Err(io::Error::other(why)),
            _ => {
                tracing::warn!(
                    "{} may hold writes that the fleet lacks, so it is kept",
                    folder.display()
                );
                let noted = stranded::give_up_unlisted(dir, fleet).map_err(io::Error::other);
                noted.and_then(|()| fs::write(folder.join(SALVAGED), ""))
            }
        };
        if let Err(error) = tidied {
            tracing::warn!("cannot salvage {} until the next start: {error}", folder.display());
        }
    }
}

/// Says whether all that the folder holds is then in the fleet, or stranded.
fn salvage_folder(dir: &Directory, folder: &Path, fleet: &FleetState) -> Result<bool, Error> {
    let live = Catalog::load(&meshrow_store::open_to_read(&dir.db_path())?);
    let mut live = Basis::new(live.map_err(meshrow_store::Error::from)?, fleet);
    let identity = Identity::load_from(folder)?.filter(Identity::has_fleet);
    if let Some(identity) = &identity {
        live.fleet = identity.fleet;
    }
    let old = OldTables::open(&folder.join(DB));
    let newer = old.as_ref().ok().and_then(Option::as_ref).map(|old| &old.basis);
    let newer = newer.filter(|old| old.catalog.version > live.catalog.version);
    let forked = basis_of_fork(dir, (folder, identity.as_ref()), &live, fleet)?;
    // The log goes first, because it has whole transactions.
    let log = folder.join(LOG);
    if let (None, Some((_, descent))) = (newer, &forked) {
        descent.keep_shared(dir, &live, fleet)?;
    }
    let basis = newer.or(forked.as_ref().map(|it| &it.0)).unwrap_or(&live);
    let is_log_whole = stranded::keep_from_log(dir, &log, basis, fleet);
    let is_file_whole = old.and_then(|old| match old {
        Some(old) => old.strand(dir, fleet),
        None => log_follows_on(&folder.join(LOG), identity.as_ref(), fleet),
    });
    let lacks_nothing = identity.as_ref().is_some_and(|it| it.is_covered_by(fleet));
    if matches!(is_file_whole, Err(Error::Damaged(_)))
        && !(lacks_nothing && matches!(is_log_whole, Ok(true)))
    {
        strand_unproven(dir, &folder.join(DB), live, fleet)?;
    }
    match (is_log_whole, is_file_whole) {
        (Err(error @ Error::Storage(_)), _) | (_, Err(error @ Error::Storage(_))) => Err(error),
        (log, file) => {
            // Without the note, a replay only waits until that member is retired.
            let _ = identity.map(|it| stranded::salvaged::note(dir.path(), it.member));
            Ok(log? && file?)
        }
    }
}

/// The schema of a folder whose ids may mean other things than the fleet's, and what its log shows.
/// If its catalog is lost, no write fits that schema.
fn basis_of_fork(
    dir: &Directory,
    (folder, identity): (&Path, Option<&Identity>),
    live: &Basis,
    fleet: &FleetState,
) -> Result<Option<(Basis, Descent)>, Error> {
    let Ok(Some((_, log))) = Log::peek(&folder.join(LOG)) else { return Ok(None) };
    let descent = Descent::of(log, identity, fleet);
    let conn = meshrow_store::open_to_salvage(&folder.join(DB)).ok();
    let catalog = match conn.map(|it| catalog_of_damaged(dir, &it)).transpose()?.flatten() {
        // A power cut may have taken the log's last schema changes from the file.
        Some((catalog, follows)) => {
            let follows = follows || catalog.version <= descent.shared_version;
            (!follows || descent.has_own_schema).then_some(catalog)
        }
        None => Some(Catalog::default()),
    };
    Ok(catalog.map(|catalog| (Basis { catalog, decree: None, ..*live }, descent)))
}

/// Also says whether the present schema follows from it. Only then do their ids mean the same.
fn catalog_of_damaged(
    dir: &Directory,
    conn: &Connection,
) -> Result<Option<(Catalog, bool)>, Error> {
    let own = Catalog::load(conn).ok().filter(|it| it.version > 0);
    let Some(catalog) = own.or_else(|| meshrow_store::SchemaHistory::retrace(conn)) else {
        return Ok(None);
    };
    let present = meshrow_store::open_to_read(&dir.db_path())?;
    let follows = meshrow_store::SchemaHistory::agree_on(catalog.version, [conn, &present]);
    Ok(Some((catalog, follows)))
}

/// Whether a log goes on from where `fleet` ends. If not, only its tables had the writes in between.
fn log_follows_on(
    path: &Path,
    identity: Option<&Identity>,
    fleet: &FleetState,
) -> Result<bool, Error> {
    let Some((log, _)) = Log::open(path, Options::default())? else { return Ok(true) };
    let mut reached = HashMap::new();
    for (is_given_up, record) in log.reader().intact_with_standing() {
        let Some(id) = record.ok().filter(|_| !is_given_up).map(|it| it.id) else { continue };
        let last = reached.entry(id.origin).or_insert_with(|| fleet.version(id.origin));
        if id.version > *last + 1 {
            return Ok(false);
        }
        *last = id.version.max(*last);
    }
    let lacks_next = |(origin, _)| {
        let next = TxnId { origin, version: fleet.version(origin) + 1 };
        !reached.contains_key(&origin) && identity.is_some_and(|it| it.held(next))
    };
    Ok(!fleet.write_times().any(lacks_next))
}

/// Strands what can still be read of a damaged file.
fn strand_unproven(
    dir: &Directory,
    path: &Path,
    live: Basis,
    fleet: &FleetState,
) -> Result<(), Error> {
    let Ok(conn) = meshrow_store::open_to_salvage(path) else { return Ok(()) };
    let Some((catalog, follows)) = catalog_of_damaged(dir, &conn)? else { return Ok(()) };
    let basis =
        Basis { catalog, decree: live.decree.filter(|_| follows), is_unproven: true, ..live };
    stranded::keep_from_file(dir, &conn, &basis, fleet)?;
    let meta = |key: &str| meshrow_store::read_meta(&conn, key);
    let own = Bookmarks::from_meta(meta).ok().flatten().and_then(|it| {
        match it.applied == it.saved.position {
            true => Some(it.saved.fleet_state),
            false => FleetStateTail::read_with(path, meta, it),
        }
    });
    stranded::note_unproven_origins(dir, own.as_ref(), fleet)?;
    let has_versions = meshrow_store::for_each_remembered(&conn, |_| false, |_, _| Ok(())).is_ok();
    let bookmarks = Bookmarks::from_meta(meta);
    let (false, true, Ok(Some(Bookmarks { saved, .. }))) = (has_versions, follows, bookmarks)
    else {
        return Ok(());
    };
    let present = meshrow_store::open_to_read(&dir.db_path())?;
    present.execute_batch("BEGIN")?;
    let pruned = pruned_to((&present, fleet))?;
    stranded::keep_differences(
        dir,
        (&conn, &saved.fleet_state),
        (&present, fleet),
        (&basis, pruned),
    )
}

/// Whether the rows whose versions a file has forgotten are surely in `fleet`.
fn has_pruned_only_what_is_in(
    fleet: &FleetState,
    (file, own): (&Connection, &FleetState),
) -> Result<bool, Error> {
    Ok(fleet.holds_writes_of(own, pruned_to((file, own))?))
}

fn pruned_to((file, own): (&Connection, &FleetState)) -> Result<Micros, Error> {
    Ok(own.prune_point().max(meshrow_store::pruned_in(file)?))
}

/// Keeps a copy of tables that are about to be replaced, if they may have rows that `fleet` lacks
/// and that cannot be stranded. Gives the time up to which they may.
pub fn keep_if_pruned_apart(
    dir: &Directory,
    (file, own): (&Connection, &FleetState),
    fleet: &FleetState,
) -> Result<Option<Micros>, Error> {
    if has_pruned_only_what_is_in(fleet, (file, own))? {
        return Ok(None);
    }
    let draft = dir.scratch_folder()?;
    file.backup("main", draft.path().join(DB), None::<fn(_)>)?;
    let reason = "this node had pruned writes that the fleet lacks, as on one side of a fork";
    meshrow_log::replace_file(&draft.path().join(REASON), reason.as_bytes())?;
    meshrow_log::replace_file(&draft.path().join(SALVAGED), &[])?;
    let folder = new_folder(dir)?;
    meshrow_log::move_path(draft.path(), &folder)?;
    meshrow_log::sync_dir(&dir.path().join(FOLDER))?;
    tracing::warn!("{reason}, so its tables are kept in {}", folder.display());
    meshrow_log::sync_dir(dir.path())?;
    pruned_to((file, own)).map(Some)
}

/// A SQLite file that was set aside.
struct OldTables {
    conn: Connection,
    basis: Basis,
    fleet_state: FleetState,
}

impl OldTables {
    /// Gives `None` if there is no file, or it never had a table.
    fn open(path: &Path) -> Result<Option<Self>, Error> {
        if !path.exists() {
            return Ok(None);
        }
        meshrow_store::repair(path)?;
        let conn = meshrow_store::open_to_read(path)?;
        let catalog = Catalog::load(&conn).map_err(meshrow_store::Error::from)?;
        if catalog.version == 0 {
            return Ok(None);
        }
        let bookmarks = Bookmarks::from_meta(|key| meshrow_store::read_meta(&conn, key))?;
        let Bookmarks { applied, saved } = bookmarks.unwrap_or_default();
        let mut basis = Basis::new(catalog, &saved.fleet_state);
        // The tables may have applied decrees since the fleet state was saved.
        basis.decree.take_if(|_| applied != saved.position);
        Ok(Some(Self { conn, basis, fleet_state: saved.fleet_state }))
    }

    /// Says whether that was all.
    fn strand(self, dir: &Directory, fleet: &FleetState) -> Result<bool, Error> {
        stranded::keep_from_file(dir, &self.conn, &self.basis, fleet)?;
        stranded::note_origins(dir, &self.fleet_state, fleet)?;
        stranded::Stranded::note_seen(dir, (None, Some(&self.fleet_state)), fleet)?;
        has_pruned_only_what_is_in(fleet, (&self.conn, &self.fleet_state))
    }
}
