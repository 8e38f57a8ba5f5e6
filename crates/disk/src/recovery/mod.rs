//! Brings a directory back into step after a stop, a crash or a power cut, and decides whether it
//! is still the same member. [`meshrow_core::replica::recovery`] says how the files fit together.

pub(crate) mod founding;
pub(crate) mod full;
pub(crate) mod rebuild;
pub(crate) mod set_aside;

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::MemberId;
use meshrow_core::replica::recovery::{self, Bookmark, Entry, LogExtent, Pairing, Replayed};
use meshrow_core::txn::Txn;
use meshrow_log::{Cut, Log, Options, Position};
use meshrow_store::{Database, PageScan};
use rusqlite::{Connection, OpenFlags};

use crate::client::replies;
use crate::client::shown::mark;
use crate::directory::identity::Identity;
use crate::directory::remove_if_there;
use crate::writer::replica::{Bookmarks, Replica};
use crate::{Directory, Error, Exclusion, Rebuilding, random_id, stranded};

pub const IF_ALONE: &str =
    "(if no other member is left, stop it and run `meshrow init --from-existing`)";

/// A slow cloud disk reads this much in a second.
const READ_AT_START_BYTES: u64 = 128 << 20;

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
    if let Some(identity) = Identity::load(dir)?.filter(Identity::has_fleet)
        && !set_aside::has_files_of(dir, &identity)?
    {
        return Ok(false);
    }
    check_usable(dir)?;
    let look = || {
        let bookmarks = Bookmarks::read(&Database::open(&dir.db_path())?)?.unwrap_or_default();
        let log = Log::open(&dir.log_path(), Options::default())?;
        let records = log.and_then(|(log, _)| log.reader().recent(u64::MAX).next());
        Ok(bookmarks.saved.fleet_state.is_empty() && records.is_none())
    };
    match look() {
        Err(Error::Damaged(_)) => Ok(false),
        other => other,
    }
}

pub fn recover_in_place(dir: &Directory, options: &Options) -> Result<Recovered, Error> {
    recover_with(dir, options, PageScan::All)
}

/// The same for a start with no sign of trouble. It leaves most of a large file to the scrub.
pub fn recover_quickly(dir: &Directory, options: &Options) -> Result<Recovered, Error> {
    let is_large = dir.db_path().metadata().is_ok_and(|it| it.len() > READ_AT_START_BYTES);
    recover_with(dir, options, if is_large { PageScan::Recent } else { PageScan::All })
}

/// Gives the tables all of the log, and decides nothing. Also gives where the log is damaged.
fn catch_up(
    dir: &Directory,
    options: &Options,
    scan: PageScan,
    identity: Option<&Identity>,
) -> Result<(Replica, Option<Position>), Error> {
    dir.sync_files()?;
    // Version 0.5.0 kept a second copy of the replies.
    remove_if_there(&dir.path().join("replies.db"))?;
    let (mut replica, damage) = pair(dir, options, scan)?;
    if set_aside::awaits_replay(dir)?.is_some() || replica.applied() == 0 {
        // The file may be older than what the node has shown.
        replica.db.set_hidden(true)?;
    }
    replay(dir, options, &mut replica, identity.map(|it| it.member))?;
    Ok((replica, damage))
}

fn recover_with(dir: &Directory, options: &Options, scan: PageScan) -> Result<Recovered, Error> {
    let identity = Identity::load(dir)?;
    let (mut replica, damage) = catch_up(dir, options, scan, identity.as_ref())?;
    let doubt = match &identity {
        Some(identity) => identity.mismatch(dir.path(), replica.log.id(), &replica.fleet_state)?,
        None => {
            (!replica.fleet_state.is_empty()).then_some("the identity file is missing or damaged")
        }
    };
    let kept = identity.filter(|_| doubt.is_none()).map(|identity| identity.member);
    let member = kept.unwrap_or(MemberId(random_id()?));
    let is_member = replica.fleet_state.member(member).is_some();
    let rebuilding = set_aside::awaits_replay(dir)?.filter(|_| !is_member);
    let is_latest =
        is_member && mark::peek(dir, member, &replica.fleet_state).covers(&replica.fleet_state);
    let is_out =
        replica.fleet_state.is_leaving(member) || Exclusion::read(dir.path(), member).is_some();
    replica.db.set_hidden(!is_latest || is_out)?;
    replica.db.admit_readers()?;
    stranded::cuts::judge(dir, &mut replica, member, is_latest)?;
    Identity::save(dir, member, &mut replica)?;
    stranded::given_up::by_fleet_state(dir, &replica.log, &replica.fleet_state)?;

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
fn pair(
    dir: &Directory,
    options: &Options,
    scan: PageScan,
) -> Result<(Replica, Option<Position>), Error> {
    let mut db = Database::open_with(&dir.db_path(), scan)?;
    db.fill_emptied_indexes()?;
    replies::create_table(&mut db)?;
    let bookmarks = Bookmarks::read(&db)?;
    if bookmarks.is_none() {
        stranded::given_up::by_identity(dir, options)?;
    }
    let (log, findings) = Log::open(&dir.log_path(), options.clone())?.unzip();
    let is_new = Identity::load(dir)?.is_some_and(|identity| !identity.has_fleet());
    let extent = log.as_ref().map(|log| LogExtent {
        id: log.id(),
        start: log.reader().start(),
        end: log.end(),
        is_unused: is_new && log.reader().intact().next().is_none(),
    });
    let bookmark = bookmarks.as_ref().map(|Bookmarks { applied, saved }| Bookmark {
        log_id: saved.log_id,
        saved: saved.position,
        applied: *applied,
    });
    let pairing = recovery::pair(bookmark, extent).map_err(|why| Error::Damaged(why.into()))?;
    let bookmarks = bookmarks.unwrap_or_default();
    let log = match log {
        Some(log) => log,
        None => Log::create(&dir.log_path(), random_id()?, options.clone())?,
    };
    if pairing == Pairing::Continued {
        let damage = findings.and_then(|findings| findings.damage.first().copied());
        return Ok((Replica::new(db, log, bookmarks)?, damage));
    }
    if pairing == Pairing::Unclaimed {
        Bookmarks::claim(&mut db, &log, &bookmarks.saved.fleet_state)?;
    }
    Ok((Replica::tie(db, log, bookmarks.saved.fleet_state)?, None))
}

/// Brings the fleet state, and then the tables, up to the end of the log.
///
/// If that is a start of `member` without the report that was written with it, their sync never
/// ended. The start is then dropped too, since alone it would void the member's earlier reports.
fn replay(
    dir: &Directory,
    options: &Options,
    replica: &mut Replica,
    member: Option<MemberId>,
) -> Result<(), Error> {
    let (log_id, saved, applied) = (replica.log.id(), replica.saved(), replica.applied());
    let entries = replica.log.reader().replay(saved)?.map(|record| {
        let (end, record) = record?;
        let txn = Txn::decode(record.payload).map_err(|why| Replica::broken(&why.to_string()))?;
        Ok(Entry { end, txn, note: record.note })
    });
    let (end, mut before, mut start) = (replica.log.end(), saved, None);
    let entries = entries.filter_map(|entry: Result<Entry<Bytes>, Error>| match entry {
        Ok(last) if last.end == end && end > applied && last.txn.id().version == 1 => {
            start = Some(last);
            None
        }
        other => Some(other.inspect(|entry| before = entry.end)),
    });
    replica.begin()?;
    recovery::replay(replica, Bookmark { log_id, saved, applied }, entries)?;
    match (start, member) {
        (Some(start), Some(member))
            if replica.fleet_state.comes_with_report(member, &start.txn) =>
        {
            Cut::drop_from(&dir.log_path(), before)?;
            let reopened = Log::open(&dir.log_path(), options.clone())?;
            replica.log = reopened.ok_or_else(|| Replica::broken("it is missing"))?.0;
        }
        (Some(start), _) => {
            let rest = Bookmark { log_id, saved: before, applied: replica.applied() };
            recovery::replay(replica, rest, [Ok(start)])?;
        }
        (None, _) => {}
    }
    replica.commit()
}

impl Replayed for Replica {
    type Note = Bytes;
    type Error = Error;

    fn broken(why: &str) -> Error {
        Error::Damaged(format!("the log does not continue data.db: {why}"))
    }

    fn fleet_state(&mut self) -> &mut FleetState {
        &mut self.fleet_state
    }

    fn apply(&mut self, txn: &Txn, note: &Bytes) -> Result<(), Error> {
        match self.carry_out(txn) {
            Err(meshrow_store::Error::Unappliable(why)) => return Err(Self::broken(&why)),
            other => other?,
        };
        self.save_note(note)
    }

    fn commit(&mut self, position: Position) -> Result<(), Error> {
        // A file without a saved fleet state would be taken for an empty one after a crash.
        self.commit_with_fleet_state(position)?;
        self.begin()
    }

    fn settle(&mut self, position: Position) -> Result<(), Error> {
        self.commit_with_fleet_state(position)?;
        Ok(self.db.make_durable()?)
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::author::Author;
    use meshrow_core::control::{Control, MemberInfo, Report};
    use meshrow_core::fleet_state::FleetState;
    use meshrow_core::ids::{FleetId, OriginId};

    use super::*;
    use crate::directory::fleet_state_tail::FleetStateTail;

    #[test]
    fn the_file_says_all_that_it_holds_after_a_replay_of_several_commits() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, options) = (Directory::lock(&temp).unwrap(), Options::default());
        let (mut replica, _) = pair(&dir, &options, PageScan::All).unwrap();
        let address = ([127, 0, 0, 1], 1).into();
        let member_info =
            MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
        let (mut author, mut fleet_state) = (Author::new(OriginId(1)), FleetState::default());
        let first = author.clone().found(5, FleetId(1), MemberId(2), member_info);
        fleet_state.apply(&first);
        let stamp = author.next_stamp(&fleet_state, 6).unwrap();
        let second = author.rows(&fleet_state, stamp, &[], Default::default());
        // Replay commits after the second record, which is a repeat.
        let filler = vec![0; 8 << 20];
        for (txn, note) in [(&first, &[][..]), (&first, &filler), (&second, &[])] {
            replica.log.append(txn.id(), &txn.encoded(), note).unwrap();
        }
        replica.log.sync().unwrap();
        drop(replica);

        let (mut replica, _) = pair(&dir, &options, PageScan::All).unwrap();
        replay(&dir, &options, &mut replica, None).unwrap();
        let bookmarks = Bookmarks::read(&replica.db).unwrap().unwrap();
        let saved = bookmarks.saved.fleet_state.clone();
        let told = FleetStateTail::read(&replica.db, bookmarks).unwrap_or(saved);
        assert!(told.contains(second.id()));
    }

    #[test]
    fn the_tables_alone_give_the_fleet_state_after_each_commit_and_commits_share_entries() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, options) = (Directory::lock(&temp).unwrap(), Options::default());
        let address = ([127, 0, 0, 1], 1).into();
        let member_info =
            MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
        dir.found(member_info, 5).unwrap();
        let Recovered { mut replica, .. } = recover(&dir, &options).unwrap();
        let mut author = Author::new(*replica.fleet_state.origins().keys().next().unwrap());
        for commit in 1..100 {
            replica.begin().unwrap();
            for _ in 0..if commit % 25 == 0 { 60 } else { commit % 3 } {
                let stamp = author.next_stamp(&replica.fleet_state, 6).unwrap();
                let rows = author.rows(&replica.fleet_state, stamp, &[], "rows".into());
                replica.record(&rows, &[]).unwrap();
            }
            replica.sync().and_then(|()| replica.commit()).unwrap();
            if commit == 10 || commit == 11 {
                replica.save_fleet_state().unwrap();
                continue;
            }
            let bookmarks = Bookmarks::read(&replica.db).unwrap().unwrap();
            let saved = bookmarks.saved.fleet_state.clone();
            let told = FleetStateTail::read(&replica.db, bookmarks).unwrap_or(saved);
            assert_eq!(told, replica.fleet_state, "commit {commit}");
        }
        let count = "SELECT count(*) FROM _meshrow_meta WHERE key GLOB 'tail/*'";
        let entries: i64 = replica.db.connection().query_row(count, [], |it| it.get(0)).unwrap();
        assert!(entries < 15, "{entries}");
    }

    #[test]
    fn a_start_is_dropped_if_a_power_cut_took_the_report_that_was_written_with_it() {
        for (has_rows, has_report, is_kept) in
            [(true, false, false), (true, true, true), (false, false, true)]
        {
            let temp = tempfile::tempdir().unwrap();
            let (dir, options) = (Directory::lock(&temp).unwrap(), Options::default());
            let address = ([127, 0, 0, 1], 1).into();
            let member_info =
                MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
            dir.found(member_info.clone(), 5).unwrap();
            let Recovered { mut replica, member, .. } = recover(&dir, &options).unwrap();
            let mut earlier = Author::new(*replica.fleet_state.origins().keys().next().unwrap());
            let report = || Control::Report(Report::default());
            replica.begin().unwrap();
            if has_rows {
                let stamp = earlier.next_stamp(&replica.fleet_state, 6).unwrap();
                let rows =
                    earlier.rows(&replica.fleet_state, stamp, &[], Bytes::from_static(b"rows"));
                replica.record(&rows, &[]).unwrap();
            }
            replica.sync().and_then(|()| replica.commit()).unwrap();

            let mut author = Author::new(OriginId(1));
            let drafts =
                [Control::Start { member, member_info }].into_iter().chain(has_report.then(report));
            for draft in drafts {
                let txn = author.control(&replica.fleet_state, 7, draft).unwrap();
                replica.record(&txn, &[]).unwrap();
            }
            replica.log.sync().unwrap();
            drop(replica);
            for _ in 0..2 {
                let again = recover_in_place(&dir, &options).unwrap();
                assert_eq!((again.member, again.warning), (member, None));
                assert_eq!(again.replica.fleet_state.version(OriginId(1)) > 0, is_kept);
                assert_eq!(again.replica.log.reader().last_version(OriginId(1)).is_some(), is_kept);
            }
        }
    }
}
