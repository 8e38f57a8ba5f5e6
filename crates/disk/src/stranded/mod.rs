//! Writes that this node held and the fleet lacks, kept in `stranded.db` until an operator replays
//! or discards them.
//!
//! They are taken whole from the log. For those that the log no longer has, the SQLite file's
//! versions give the changes that nothing has overwritten since.

mod bases;
mod basis;
pub mod cuts;
mod descent;
pub mod describe;
mod differences;
mod discard;
mod earlier;
pub mod given_up;
pub(crate) mod replay;
pub mod retries;
mod rivals;
pub mod salvaged;

use std::collections::HashSet;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::SystemTime;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::rows::{self, Effect, EffectReader};
use meshrow_core::txn::Txn;
use meshrow_log::{Cut, Log, Reader, Record};
use meshrow_model::StrandedTransaction;
use meshrow_schema::Catalog;
use rusqlite::{Connection, ErrorCode, Row};

pub use self::basis::Basis;
pub use self::descent::Descent;
pub use self::differences::keep_differences;
pub use self::earlier::{disown, infer_basis};
pub use self::replay::Replay;
use self::replay::{record, remains};
use crate::recovery::set_aside;
use crate::snapshot::Context;
use crate::threads::shared::Shared;
use crate::{Directory, Error, random_id};

const FILE: &str = "stranded.db";
/// Begins the name of such a file that was found damaged when more was to be kept.
const DAMAGED: &str = "stranded-damaged-";
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS effects (
        time INTEGER NOT NULL, origin INTEGER NOT NULL, sql TEXT NOT NULL, effect BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS whole (
        time INTEGER, origin INTEGER, PRIMARY KEY (time, origin)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS settled (
        time INTEGER, origin INTEGER, is_discarded INTEGER NOT NULL,
        PRIMARY KEY (time, origin)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS held (origin INTEGER PRIMARY KEY, time INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS held_unproven (origin INTEGER PRIMARY KEY, time INTEGER);
    CREATE TABLE IF NOT EXISTS carried (
        time INTEGER, origin INTEGER, of INTEGER, first INTEGER, last INTEGER,
        PRIMARY KEY (time, origin, of, first)) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS effects_by_stamp ON effects (time, origin)";
const RESCUE: &str = "read what you can from its column `sql`, then delete it and restart the node";
/// A listing shows this many transactions, and this many row changes of each.
const LISTED: i64 = 10_000;
const SHOWN: i64 = 10;

fn path(shared: &Shared) -> PathBuf {
    shared.db_path.with_file_name(FILE)
}

/// SQLite takes a file that has lost all its contents for a new one.
fn is_emptied(path: &Path) -> Result<bool, Error> {
    Ok(path.metadata()?.len() < 512)
}

/// The file appears with its tables, so that no crash or full disk leaves an empty one.
fn create(path: &Path) -> Result<(), Error> {
    let dir = path.parent().unwrap_or(path);
    let draft =
        tempfile::Builder::new().permissions(Permissions::from_mode(0o644)).tempfile_in(dir)?;
    Connection::open(&draft).and_then(|it| it.execute_batch(SCHEMA)).map_err(plain)?;
    match draft.persist_noclobber(path) {
        Err(failure) if !path.exists() => Err(failure.error.into()),
        _ => Ok(meshrow_log::sync_dir(dir)?),
    }
}

fn damaged() -> Error {
    Error::Storage(format!("{FILE} is damaged: {RESCUE}"))
}

fn open(path: &Path) -> Result<Connection, Error> {
    if !path.exists() {
        create(path)?;
    } else if is_emptied(path)? {
        return Err(damaged());
    }
    let mut conn = Connection::open(path).map_err(plain)?;
    // A commit removes the journal. Unless that is synced too, a power cut rolls the commit back.
    conn.execute_batch("PRAGMA synchronous = EXTRA").map_err(plain)?;
    conn.execute_batch(SCHEMA).map_err(plain)?;
    if !conn.column_exists(None, "effects", "crc").map_err(plain)? {
        conn.execute_batch("ALTER TABLE effects ADD COLUMN crc INTEGER").map_err(plain)?;
    }
    conn.execute_batch(retries::SCHEMA).map_err(plain)?;
    conn.execute_batch(remains::SCHEMA).map_err(plain)?;
    bases::prepare(&mut conn).map_err(plain)?;
    Ok(conn)
}

fn crc((time, origin): (i64, i64), effect: &[u8]) -> u32 {
    crc32fast::hash(&[&time.to_le_bytes(), &origin.to_le_bytes(), effect].concat())
}

/// Whether the file's structure is sound, and each effect matches its checksum. Those that an older
/// release kept have none.
fn is_sound(path: &Path) -> Result<bool, Error> {
    if is_emptied(path)? {
        return Ok(false);
    }
    let check = || {
        let conn = Connection::open(path)?;
        if conn.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0))? != "ok" {
            return Ok(false);
        }
        if !conn.column_exists(None, "effects", "crc")? {
            return Ok(true);
        }
        let mut select = conn.prepare("SELECT time, origin, effect, crc FROM effects")?;
        let matches = |row: &Row| {
            let (time, origin, effect, kept): (_, _, Vec<u8>, Option<u32>) = row.try_into()?;
            Ok(kept.is_none_or(|kept| kept == crc((time, origin), &effect)))
        };
        select.query_map([], matches)?.try_fold(true, |all, one| Ok(all && one?))
    };
    check().or_else(|error: rusqlite::Error| match error.sqlite_error_code() {
        None | Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => Ok(false),
        Some(_) => Err(plain(error)),
    })
}

/// A fault of this file must not pass for damage to the node's own.
fn plain(error: rusqlite::Error) -> Error {
    Error::Storage(format!("{FILE}: {error}"))
}

fn columns(stamp: HlcTimestamp) -> (i64, i64) {
    (stamp.time.cast_signed(), stamp.origin.0.cast_signed())
}

fn stamp_of(row: &Row) -> rusqlite::Result<HlcTimestamp> {
    let word = |at| row.get(at).map(i64::cast_unsigned);
    Ok(HlcTimestamp { time: word(0)?, origin: OriginId(word(1)?) })
}

/// The oldest transactions, or all of them for a `limit` of -1.
fn stamps(conn: &Connection, limit: i64) -> rusqlite::Result<Vec<HlcTimestamp>> {
    let sql = "SELECT DISTINCT time, origin FROM effects ORDER BY 1, 2 LIMIT ?";
    conn.prepare_cached(sql)?.query_map([limit], stamp_of)?.collect()
}

type Add<'a> = &'a mut dyn FnMut(HlcTimestamp, &Effect) -> Result<(), Error>;

/// Durably keeps the effects that `find` adds, except those of transactions that are kept already, or
/// that an operator has settled. `are_whole` says that it adds all the effects of each.
fn keep(
    dir: &Directory,
    basis: &Basis,
    are_whole: bool,
    find: impl FnOnce(Add) -> Result<(), Error>,
) -> Result<(), Error> {
    let path = dir.path().join(FILE);
    if path.exists() && !is_sound(&path)? {
        // It must not keep the node from starting again.
        let kept = dir.path().join(format!("{DAMAGED}{:016x}.db", random_id()?));
        std::fs::rename(&path, &kept)?;
        tracing::warn!("{FILE} is damaged, and is kept as {}", kept.display());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        give_up_until(dir, now.as_micros() as Micros)?;
    }
    let mut conn = open(&path)?;
    let txn = conn.transaction().map_err(plain)?;
    let earlier = "SELECT time, origin FROM effects UNION SELECT time, origin FROM settled";
    let earlier = txn.prepare(earlier).and_then(|mut it| it.query_map([], stamp_of)?.collect());
    let earlier: HashSet<_> = earlier.map_err(plain)?;
    txn.execute_batch(bases::FORGET_UNUSED).map_err(plain)?;
    // Effects come in key order, so a sort at the end is far cheaper than keeping the index up.
    txn.execute_batch("DROP INDEX effects_by_stamp").map_err(plain)?;
    let checksum = bases::add(&txn, basis)?;
    let mut assign = txn.prepare(bases::ASSIGN).map_err(plain)?;
    let mut insert = txn.prepare("INSERT INTO effects VALUES (?, ?, ?, ?, ?)").map_err(plain)?;
    let mut mark = txn.prepare("INSERT OR IGNORE INTO whole VALUES (?, ?)").map_err(plain)?;
    let mut last = None;
    find(&mut |stamp, effect| {
        if earlier.contains(&stamp) {
            return Ok(());
        }
        let ((time, origin), sql) = (columns(stamp), describe::effect(&basis.catalog, effect));
        if last.replace(stamp) != Some(stamp) {
            assign.execute((time, origin, checksum)).map_err(plain)?;
            if are_whole {
                mark.execute((time, origin)).map_err(plain)?;
            }
        }
        let effect = rows::encode([effect.clone()]);
        let crc = crc((time, origin), &effect);
        insert.execute((time, origin, sql, effect, crc)).map(drop).map_err(plain)
    })?;
    drop((assign, insert, mark));
    txn.execute_batch(SCHEMA).map_err(plain)?;
    txn.commit().map_err(plain)
}

/// Keeps what a node holds and `fleet` does not, before its state is replaced.
pub fn keep_from_replica(
    dir: &Directory,
    (file, log, own): (&Connection, &Reader, &FleetState),
    fleet: &FleetState,
) -> Result<(), Error> {
    let catalog = Catalog::load(file).map_err(meshrow_store::Error::from)?;
    let basis = Basis::new(catalog, own);
    // The log may still have transactions that were stranded, and dealt with, the time before.
    let is_stranded = |txn: &Txn| own.contains(txn.id()) && !fleet.has_record_of(txn.stamp());
    keep_logged(dir, (&basis, own), log.intact(), is_stranded)?;
    keep_from_file(dir, file, &basis, fleet)?;
    note_origins(dir, own, fleet)?;
    let Some(pruned) = set_aside::keep_if_pruned_apart(dir, (file, own), fleet)? else {
        return Ok(());
    };
    // Keyed writes are all listed from the first that the log still has.
    let mut keyed = log.intact().flatten().filter(|record| !record.note.is_empty());
    let first =
        keyed.find_map(|record| Txn::decode(record.payload).ok().filter(|it| it.tag().is_some()));
    give_up_until(dir, first.map_or(pruned, |txn| pruned.min(txn.stamp().time - 1)))
}

/// Notes whose writes have been kept, since later ones may have overwritten all of an origin's. Call it
/// after the log's are kept: it also notes what the replays that are not among those stood for.
pub fn note_origins(dir: &Directory, own: &FleetState, fleet: &FleetState) -> Result<(), Error> {
    let mut conn = open(&dir.path().join(FILE))?;
    let txn = conn.transaction().map_err(plain)?;
    for (&origin, held) in own.origins() {
        if !fleet.has_record_of(HlcTimestamp { time: held.time, origin }) {
            let sql = "REPLACE INTO held (time, origin) VALUES (?, ?)";
            txn.execute(sql, columns(HlcTimestamp { time: held.time, origin })).map_err(plain)?;
        }
    }
    let mut findings = retries::Findings::default();
    findings.note_runs(own);
    findings.save(&txn).map_err(plain)?;
    let unlogged = own.replayed_beyond(fleet, &record::all_carried(&txn).map_err(plain)?);
    record::carry(&txn, HlcTimestamp::default(), &unlogged).map_err(plain)?;
    txn.commit().map_err(plain)
}

/// Notes whose writes a damaged file may have had, though later ones have overwritten them. If its `own` fleet
/// state cannot be read, that may be any origin's.
pub fn note_unproven_origins(
    dir: &Directory,
    own: Option<&FleetState>,
    fleet: &FleetState,
) -> Result<(), Error> {
    let mut conn = open(&dir.path().join(FILE))?;
    let txn = conn.transaction().map_err(plain)?;
    for (origin, time) in own.unwrap_or(fleet).write_times() {
        let last = HlcTimestamp { time: if own.is_some() { time } else { 0 }, origin };
        if own.is_none() || !fleet.has_record_of(last) {
            let sql = "REPLACE INTO held_unproven (time, origin) VALUES (?, ?)";
            txn.execute(sql, columns(last)).map_err(plain)?;
        }
    }
    txn.commit().map_err(plain)
}

fn give_up_until(dir: &Directory, time: Micros) -> Result<(), Error> {
    give_up(&open(&dir.path().join(FILE))?, time)
}

/// No replay can bring back the writes up to `time` that are not listed, so their retries are refused
/// like those of discarded ones.
fn give_up(conn: &Connection, time: Micros) -> Result<(), Error> {
    conn.execute("REPLACE INTO settled VALUES (?, 0, true)", [time.cast_signed()])
        .map_err(plain)?;
    Ok(())
}

/// Notes that files which were set aside may have had writes that could not be listed.
pub fn give_up_unlisted(dir: &Directory, fleet: &FleetState) -> Result<(), Error> {
    let latest = "SELECT coalesce(max(time), 0) FROM effects";
    let listed = open(&dir.path().join(FILE))?.query_row(latest, [], |row| row.get(0));
    let times = fleet.origins().values().map(|it| it.time);
    give_up_until(dir, times.fold(listed.map(i64::cast_unsigned).map_err(plain)?, Micros::max))
}

pub fn keep_from_file(
    dir: &Directory,
    file: &Connection,
    basis: &Basis,
    fleet: &FleetState,
) -> Result<(), Error> {
    keep(dir, basis, false, |add| {
        let add = |stamp, effect: &Effect| {
            add(stamp, effect).map_err(|error| meshrow_store::Error::Storage(error.to_string()))
        };
        let is_stranded = |stamp| !fleet.has_record_of(stamp);
        Ok(match basis.is_unproven {
            true => meshrow_store::for_each_readable(file, &basis.catalog, is_stranded, add),
            false => meshrow_store::for_each_remembered(file, is_stranded, add),
        }?)
    })
}

/// Gives false if the log is damaged, having kept what could be read.
pub fn keep_from_log(
    dir: &Directory,
    path: &Path,
    basis: &Basis,
    fleet: &FleetState,
) -> Result<bool, Error> {
    let Some((log, findings)) = Log::open(path, meshrow_log::Options::default())? else {
        return Ok(true);
    };
    let cuts = Cut::list(path);
    let cut_off = cuts.iter().filter(|cut| cut.is_new()).flat_map(Cut::records).flatten();
    let records = log.reader().intact().chain(cut_off.map(Ok));
    let is_stranded = |txn: &Txn| !fleet.has_record_of(txn.stamp());
    let is_read = keep_logged(dir, (basis, fleet), records, is_stranded)?;
    Stranded::note_seen(dir, (Some(log.reader()), None), fleet)?;
    Ok(is_read && findings.damage.is_empty() && cuts.is_empty())
}

/// Says whether every record could be read. The fleet state has the runs whose starts the log may lack.
fn keep_logged(
    dir: &Directory,
    (basis, runs): (&Basis, &FleetState),
    records: impl Iterator<Item = Result<Record, meshrow_log::Error>>,
    is_stranded: impl Fn(&Txn) -> bool,
) -> Result<bool, Error> {
    let (mut whole, mut replays, mut findings) = (true, Vec::new(), retries::Findings::default());
    findings.note_runs(runs);
    keep(dir, basis, true, |add| {
        for record in records {
            let txn = record.ok().and_then(|record| Txn::decode(record.payload).ok());
            whole &= txn.is_some();
            let Some(txn) = txn.filter(&is_stranded) else { continue };
            findings.note_stranded(&txn);
            if !txn.rows().is_empty() && txn.replayed().next().is_some() {
                replays.push((txn.stamp(), Vec::from_iter(txn.replayed())));
            }
            let mut effects = EffectReader::new(txn.rows());
            while let Ok(Some(effect)) = effects.read() {
                add(txn.stamp(), effect)?;
            }
        }
        Ok(())
    })?;
    let mut conn = open(&dir.path().join(FILE))?;
    let txn = conn.transaction().map_err(plain)?;
    for (replay, spans) in replays {
        record::carry(&txn, replay, &spans).map_err(plain)?;
    }
    findings.save(&txn).map_err(plain)?;
    txn.commit().map_err(plain).map(|()| whole)
}

/// Whether [`salvage`] has anything to look at.
pub fn awaits_salvage(dir: &Directory) -> bool {
    dir.path().join(FILE).exists() || set_aside::folders(dir).is_ok_and(|states| !states.is_empty())
}

/// Once the node has caught up, takes what the fleet lacks from files that were set aside.
pub fn salvage(context: &Context) {
    let (dir, shared) = (context.dir, &context.run.shared);
    let fleet = shared.committed.lock().fleet_state.clone();
    // No replay may take a part of the list for all of it.
    let turn = shared.stranded.lock();
    set_aside::salvage(dir, &fleet);
    drop(turn);
    count(dir, shared);
}

/// Tells the operator of stranded transactions, and of files that may hold more.
pub fn count(dir: &Directory, shared: &Shared) {
    let counted = Stranded::open(shared).map(drop);
    let set_aside = set_aside::folders(dir).is_ok_and(|states| !states.is_empty());
    let mut stats = shared.stats.lock();
    stats.unsalvaged = match counted {
        Err(error) => Some(format!("the stranded transactions cannot be counted: {error}")),
        Ok(()) if set_aside => {
            Some("the files in set-aside/ may hold writes that the fleet lacks".into())
        }
        Ok(()) => warning_of_damaged(dir).or_else(|| cuts::warning(dir)),
    };
    if stats.stranded > 0 {
        tracing::warn!("{} transactions are stranded: see `meshrow stranded list`", stats.stranded);
    }
}

fn warning_of_damaged(dir: &Directory) -> Option<String> {
    let mut names =
        dir.path().read_dir().ok()?.flatten().filter_map(|it| it.file_name().into_string().ok());
    let name = names.find(|it| it.starts_with(DAMAGED))?;
    Some(format!("{name} has stranded writes that no replay can take: {RESCUE}"))
}

/// Why a transaction is stranded no longer.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// It has reached the fleet as it is.
    Arrived,
    Replayed,
    Discarded,
}

/// The stranded transactions of a running node.
pub struct Stranded<'a> {
    shared: &'a Shared,
    conn: Connection,
    _turn: parking_lot::MutexGuard<'a, ()>,
}

impl<'a> Stranded<'a> {
    /// Opens the file, if there is one, and refuses it if it is damaged. A node that answers clients
    /// also forgets what has reached the fleet by another way, or was discarded. Any other may be about to give up the
    /// state that its fleet state is of.
    pub fn open(shared: &'a Shared) -> Result<Option<Self>, Error> {
        let turn = shared.stranded.lock();
        if !path(shared).exists() {
            return Ok(None);
        }
        if !is_sound(&path(shared))? {
            return Err(damaged());
        }
        let stranded = Self { shared, conn: open(&path(shared))?, _turn: turn };
        // In this order, a transaction that has just been kept never meets the fleet state that it
        // left.
        let mut arrived = stamps(&stranded.conn, -1).map_err(plain)?;
        let is_ready = shared.is_ready.load(SeqCst);
        let fleet = shared.committed.lock().fleet_state.clone();
        arrived.retain(|stamp| is_ready && fleet.has_record_of(*stamp));
        stranded.forget(&arrived, Fate::Arrived).map_err(plain)?;
        if is_ready {
            stranded.follow_discards(&fleet).map_err(plain)?;
        }
        Ok(Some(stranded))
    }

    fn forget(&self, stamps: &[HlcTimestamp], fate: Fate) -> rusqlite::Result<()> {
        let txn = self.conn.unchecked_transaction()?;
        for stamp in stamps {
            // The log may have it for a long time yet, and a salvage would find it there.
            if fate != Fate::Arrived {
                let (time, origin) = columns(*stamp);
                let mut settle = txn.prepare_cached("REPLACE INTO settled VALUES (?, ?, ?)")?;
                settle.execute((time, origin, fate == Fate::Discarded))?;
            }
            remains::forget(&txn, *stamp, fate == Fate::Replayed)?;
            for table in ["whole", "keyless"] {
                let sql = format!("DELETE FROM {table} WHERE time = ? AND origin = ?");
                txn.prepare_cached(&sql)?.execute(columns(*stamp))?;
            }
        }
        let count = "SELECT count(*) FROM (SELECT DISTINCT time, origin FROM effects)";
        let left = txn.query_row(count, [], |row| row.get(0).map(i64::cast_unsigned))?;
        txn.commit()?;
        self.shared.stats.lock().stranded = left;
        Ok(())
    }

    /// The oldest of them.
    pub fn list(&self) -> Result<Vec<StrandedTransaction>, Error> {
        let describe = |stamp| {
            let (time, origin) = columns(stamp);
            let of_stamp = "FROM effects WHERE time = ? AND origin = ?";
            let sizes = format!("SELECT count(*), sum(length(effect)) {of_stamp}");
            let (rows, bytes): (i64, i64) = self
                .conn
                .prepare_cached(&sizes)?
                .query_row([time, origin], |row| row.try_into())?;
            let mut shown = self.conn.prepare_cached(&format!("SELECT sql {of_stamp} LIMIT ?"))?;
            let changes = shown.query_map([time, origin, SHOWN], |row| row.get(0))?;
            Ok(StrandedTransaction {
                token: stamp.to_string(),
                time: stamp.time,
                bytes: bytes.cast_unsigned(),
                rows: rows.cast_unsigned(),
                changes: changes.collect::<Result<_, _>>()?,
            })
        };
        let stamps = stamps(&self.conn, LISTED);
        stamps.and_then(|stamps| stamps.into_iter().map(describe).collect()).map_err(plain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_connection_syncs_the_removal_of_its_journal() {
        const EXTRA: i64 = 3;
        let temp = tempfile::tempdir().unwrap();
        for file in ["new", "existing"] {
            let conn = open(&temp.path().join(FILE)).unwrap();
            let level = conn.pragma_query_value(None, "synchronous", |row| row.get(0));
            assert_eq!(level, Ok(EXTRA), "{file}");
        }
    }
}
