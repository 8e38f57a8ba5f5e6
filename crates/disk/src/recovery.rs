//! Brings a directory back into step after a stop, a crash or a power cut, and decides whether it
//! is still the same member.

use meshrow_core::ids::MemberId;
use meshrow_core::ledger::Verdict;
use meshrow_core::txn::Txn;
use meshrow_log::{Log, Options, Position, Record};
use meshrow_store::Database;
use rusqlite::{Connection, OpenFlags};

use crate::identity::Identity;
use crate::replica::{Bookmarks, Replica};
use crate::saved_ledger::SavedLedger;
use crate::{Directory, Error, Rebuilding, random_id, rebuild, replies, set_aside};

/// Replay commits after this much log, to bound the open transaction.
const REPLAY_BATCH: u64 = 4 << 20;

pub const IF_ALONE: &str =
    "(if no other member is left, stop it and run `meshrow init --from-existing`)";

pub struct Recovered {
    pub replica: Replica,
    pub member: MemberId,
    pub new_member: bool,
    pub warning: Option<String>,
    pub rebuilding: Option<Rebuilding>,
}

/// Opens the directory, setting its contents aside if they cannot be believed.
pub fn recover(dir: &Directory, options: &Options) -> Result<Recovered, Error> {
    match recover_in_place(dir, options) {
        Err(Error::Damaged(reason)) => rebuild::rebuild(dir, options, &reason),
        other => other,
    }
}

/// Whether no file shows any sign of a fleet. Changes nothing that holds data.
pub fn holds_nothing(dir: &Directory) -> Result<bool, Error> {
    if Identity::load(dir)?.is_some_and(|identity| identity.has_fleet()) {
        return Ok(false);
    }
    check_usable(dir)?;
    let look = || {
        let bookmarks = Bookmarks::read(&Database::open(&dir.db_path())?)?.unwrap_or_default();
        let log = Log::open(&dir.log_path(), Options::default())?;
        let records = log.and_then(|(log, _)| log.reader().recent(u64::MAX).next());
        Ok(bookmarks.saved.ledger.is_empty() && records.is_none())
    };
    match look() {
        Err(Error::Damaged(_)) => Ok(false),
        other => other,
    }
}

pub fn recover_in_place(dir: &Directory, options: &Options) -> Result<Recovered, Error> {
    let identity = Identity::load(dir)?;
    let (mut replica, damage) = pair(dir, options)?;
    let set_aside = set_aside::awaits_replay(dir)?;
    if set_aside.is_some() || replica.applied() == 0 {
        // The file may be older than what the node has shown.
        replica.db.set_hidden(true)?;
    }
    replay(&mut replica)?;

    let doubt = match &identity {
        Some(identity) => identity.mismatch(dir.path(), replica.log.id(), &replica.ledger)?,
        None => (!replica.ledger.is_empty()).then_some("the identity file is missing or damaged"),
    };
    let kept = identity.filter(|_| doubt.is_none()).map(|identity| identity.member);
    let member = kept.unwrap_or(MemberId(random_id()?));
    let is_member = replica.ledger.member(member).is_some();
    let rebuilding = set_aside.filter(|_| !is_member);
    if is_member || replica.ledger.is_empty() && rebuilding.is_none() {
        replica.db.set_hidden(false)?;
    }
    replica.db.admit_readers()?;
    Identity::save(dir, member, &mut replica)?;

    let doubt =
        doubt.map(|doubt| format!("{doubt}, so this node joins as a new member {IF_ALONE}"));
    let damage = damage.map(|at| format!("the log is damaged at {at}; that part is not served"));
    let (new_member, warning) = (kept.is_none(), doubt.or(damage));
    Ok(Recovered { replica, member, new_member, warning, rebuilding })
}

/// Refuses a SQLite file that is someone else's, before anything is written to it.
pub fn check_usable(dir: &Directory) -> Result<(), Error> {
    let foreign = "SELECT count(*) > 0 AND NOT total(name GLOB '_meshrow_*') FROM sqlite_schema
                   WHERE name NOT GLOB 'sqlite_stat*'";
    let is_foreign = Connection::open_with_flags(dir.db_path(), OpenFlags::SQLITE_OPEN_READ_ONLY)
        .and_then(|peek| peek.query_row(foreign, [], |row| row.get(0)));
    if is_foreign == Ok(true) { Err(Error::Foreign(dir.db_path())) } else { Ok(()) }
}

/// Opens the SQLite file and the log that continues it. Also gives where the log is damaged.
fn pair(dir: &Directory, options: &Options) -> Result<(Replica, Option<Position>), Error> {
    let mut db = Database::open(&dir.db_path())?;
    replies::create_table(&mut db)?;
    let bookmarks = Bookmarks::read(&db)?;
    let Some((log, findings)) = Log::open(&dir.log_path(), options.clone())? else {
        return Ok((with_new_log(dir, options, db, bookmarks.unwrap_or_default())?, None));
    };
    if findings.torn {
        tracing::info!("cut a half-written batch, never acknowledged, from the end of the log");
    }
    let saved = SavedLedger { log_id: log.id(), ..SavedLedger::default() };
    let bookmarks = bookmarks.unwrap_or(Bookmarks { applied: 0, saved });
    if bookmarks.saved.log_id != log.id() {
        let was_empty = log.reader().intact().next().is_none()
            && Identity::load(dir)?.is_some_and(|it| !it.has_fleet());
        if was_empty && bookmarks.applied == bookmarks.saved.position {
            // An empty node stopped just as its first snapshot was committed.
            Bookmarks::claim(&mut db, &log, &bookmarks.saved.ledger)?;
            return Ok((Replica::tie(db, log, bookmarks.saved.ledger)?, None));
        }
        return Err(Error::Damaged("data.db and the log come from different directories".into()));
    }
    if bookmarks.applied > log.end() {
        return Err(Error::Damaged("the log is older than data.db, or has lost its end".into()));
    }
    if bookmarks.saved.position < log.reader().start() {
        return Err(Error::Damaged("data.db is missing, or older than the log's start".into()));
    }
    Ok((Replica::new(db, log, bookmarks), findings.damage.first().copied()))
}

/// A SQLite file can do without its log only if its saved ledger describes all that it holds.
fn with_new_log(
    dir: &Directory,
    options: &Options,
    db: Database,
    bookmarks: Bookmarks,
) -> Result<Replica, Error> {
    if bookmarks.applied != bookmarks.saved.position {
        return Err(Error::Damaged("the log is missing".into()));
    }
    let log = Log::create(&dir.log_path(), random_id()?, options.clone())?;
    Replica::tie(db, log, bookmarks.saved.ledger)
}

/// Brings the ledger, and then the tables, up to the end of the log.
fn replay(replica: &mut Replica) -> Result<(), Error> {
    let (records, mut reached) = (replica.log.reader().replay(replica.saved())?, replica.saved());
    replica.begin()?;
    for record in records {
        if record.is_err() && reached >= replica.applied() {
            // The tables can then do without this log.
            replica.commit_with_ledger(reached)?;
            replica.db.make_durable()?;
        }
        let (end, record) = record?;
        reached = end;
        replay_record(replica, record, end > replica.applied())?;
        if end > replica.applied() + REPLAY_BATCH {
            // A file without a saved ledger would be taken for an empty one after a crash.
            replica.commit_with_ledger(end)?;
            replica.begin()?;
        }
    }
    replica.commit()
}

fn replay_record(replica: &mut Replica, record: Record, is_new: bool) -> Result<(), Error> {
    let broken = |why: &dyn std::fmt::Display| {
        Error::Damaged(format!("the log does not continue data.db: {why}"))
    };
    let txn = Txn::decode(record.payload).map_err(|error| broken(&error))?;
    match replica.ledger.check(&txn) {
        Verdict::Ready => {}
        Verdict::Held => return Ok(()),
        Verdict::Early | Verdict::Refused => return Err(broken(&"transactions are missing")),
    }
    if is_new {
        match replica.carry_out(&txn) {
            Err(meshrow_store::Error::Unappliable(why)) => return Err(broken(&why)),
            other => other?,
        };
        replies::save(&mut replica.db, &record.note)?;
    }
    replica.ledger.apply(&txn);
    Ok(())
}
