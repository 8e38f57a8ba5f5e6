//! The SQLite file, the log and the fleet state, kept in step.
//!
//! Each SQLite commit records how far it has applied the log. The fleet state is too large to save
//! that often, so it is saved now and then with its own position, and the log supplies the rest.

use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::{FleetState, KeyMemory};
use meshrow_core::txn::Txn;
use meshrow_log::{Flight, Log, Position};
use meshrow_store::{Commit, Database, DirectInstall, Ended};
use rusqlite::Connection;

use crate::Error;
use crate::client::replies;
use crate::directory::fleet_state_tail::FleetStateTail;
use crate::directory::saved_fleet_state::SavedFleetState;
use crate::integrity::audit::displaced;
use crate::large::Ready;
use crate::large::peer::Prepared;

pub const APPLIED: &str = "applied";
const FLEET_STATE: &str = "ledger";
/// A commit saves the fleet state after this much log, since a full disk can give up only the log
/// that comes before.
const SAVE_BYTES: u64 = 4 << 20;

/// What a SQLite file says about its log.
#[derive(Debug, Default)]
pub struct Bookmarks {
    pub applied: Position,
    pub saved: SavedFleetState,
}

impl Bookmarks {
    /// Gives `None` for a file that has never been tied to a log.
    pub fn read(db: &Database) -> Result<Option<Self>, Error> {
        Self::from_meta(|key| db.meta(key))
    }

    pub fn from_meta(
        meta: impl Fn(&str) -> meshrow_store::Result<Option<Vec<u8>>>,
    ) -> Result<Option<Self>, Error> {
        let (Some(applied), Some(saved)) = (meta(APPLIED)?, meta(FLEET_STATE)?) else {
            return Ok(None);
        };
        let (applied, saved) = (postcard::from_bytes(&applied)?, SavedFleetState::decode(&saved)?);
        Ok(Some(Self { applied, saved }))
    }

    /// Says in the open transaction that `db` holds exactly `fleet_state`, and all of `log`.
    pub fn write(db: &mut Database, log: &Log, fleet_state: &FleetState) -> Result<(), Error> {
        Self::write_at(db, log.id(), log.end(), fleet_state)
    }

    pub fn write_at(
        db: &mut Database,
        log_id: u64,
        position: Position,
        fleet_state: &FleetState,
    ) -> Result<(), Error> {
        let saved = SavedFleetState { log_id, position, fleet_state };
        // Every decree and every snapshot ends here.
        if fleet_state.has_format_6() {
            db.tidy_schema(meshrow_schema::Guarding::Format6)?;
        } else if fleet_state.has_format_5() {
            db.tidy_schema(meshrow_schema::Guarding::Format5)?;
        } else if fleet_state.has_format_4() {
            db.tidy_schema(meshrow_schema::Guarding::Format4)?;
        }
        replies::listed::retire(db, fleet_state)?;
        FleetStateTail::clear(db)?;
        db.put_meta(FLEET_STATE, &saved.encode()?)?;
        Ok(db.put_meta(APPLIED, &postcard::to_stdvec(&position)?)?)
    }

    /// Makes a donor's file, which holds exactly `fleet_state`, this node's own for good.
    pub fn claim(db: &mut Database, log: &Log, fleet_state: &FleetState) -> Result<(), Error> {
        replies::create_table(db)?;
        db.begin()?;
        replies::forget_all(db.connection())?;
        Self::write(db, log, fleet_state)?;
        db.commit()?;
        Ok(db.make_durable()?)
    }
}

pub struct Replica {
    pub db: Database,
    pub log: Log,
    /// Includes the open batch.
    pub fleet_state: FleetState,
    applied: Position,
    saved: Position,
    /// Whether the next commit saves the fleet state.
    save: bool,
    tail: FleetStateTail,
    /// What the file has, with the open batch.
    pub key_memory: Option<KeyMemory>,
    /// A large transaction that waits for its batch.
    pub prepared: Option<Prepared>,
}

impl Replica {
    /// `bookmarks` are the SQLite file's.
    pub fn new(mut db: Database, log: Log, bookmarks: Bookmarks) -> Result<Self, Error> {
        db.set_lanes(meshrow_store::usual_lanes());
        let Bookmarks { applied, saved } = bookmarks;
        // The tail starts anew, and so must start at a saved fleet state.
        let (save, tail) = (saved.position != log.end(), FleetStateTail::default());
        Ok(Self {
            key_memory: replies::memory::load(db.connection())?,
            db,
            log,
            fleet_state: saved.fleet_state,
            applied,
            saved: saved.position,
            save,
            tail,
            prepared: None,
        })
    }

    /// Joins a SQLite file that holds exactly `fleet_state` to a new log.
    pub fn tie(mut db: Database, log: Log, fleet_state: FleetState) -> Result<Self, Error> {
        db.begin()?;
        Bookmarks::write(&mut db, &log, &fleet_state)?;
        db.commit()?;
        let saved = SavedFleetState { log_id: log.id(), position: log.end(), fleet_state };
        Self::new(db, log, Bookmarks { applied: saved.position, saved })
    }

    pub fn applied(&self) -> Position {
        self.applied
    }

    /// Where the log takes over from the saved fleet state.
    pub fn saved(&self) -> Position {
        self.saved
    }

    pub fn begin(&mut self) -> Result<(), Error> {
        // The only member has no peer to rebuild its file from.
        let mut members = self.fleet_state.members();
        self.db.sync_commits(members.next().is_some() && members.next().is_none())?;
        if self.fleet_state.has_format_4() {
            self.db.guard_second_names()?;
            self.db.allow_packed_versions();
        }
        self.db.assume_pruned(self.fleet_state.prune_point())?;
        Ok(self.db.begin()?)
    }

    /// Does to the tables what a ready transaction asks, and returns its count of row changes.
    pub fn carry_out(&mut self, txn: &Txn) -> Result<u64, meshrow_store::Error> {
        carry_out(&mut self.db, &self.fleet_state, txn)
    }

    /// Adds a transaction that was carried out to the log's batch and to the fleet state.
    pub fn record(&mut self, txn: &Txn, note: &[u8]) -> Result<(), Error> {
        let id = txn.id();
        assert_eq!(
            id.version - 1,
            self.fleet_state.version(id.origin),
            "an origin's order has no gaps"
        );
        self.log.append(id, &txn.encoded(), note)?;
        self.tail.add(txn);
        // With this, the saved fleet state always has the file's own schema and prune point.
        self.save |= self.fleet_state.apply(txn).is_some();
        Ok(())
    }

    /// Keeps a log record's note, if it has one, in the open batch.
    pub fn save_note(&mut self, note: &[u8]) -> Result<(), Error> {
        if let Some(memory) = replies::save(&mut self.db, note)? {
            self.key_memory = Some(memory);
        }
        Ok(())
    }

    /// Makes the batch durable. Meanwhile it does all of the commit that shows nothing.
    pub fn sync(&mut self) -> Result<(), Error> {
        let (log, finish) = self.finishing();
        log.sync_with(finish)
    }

    /// Ends the batch, and leaves its sync and its commit to another thread.
    pub fn hand_over(&mut self) -> Result<(Flight, Ended), Error> {
        self.finishing().1()?;
        let ended = self.end_at(self.log.end())?;
        Ok((self.log.hand_over(), ended))
    }

    /// The log, and the work that writes the rest of the batch's pages.
    fn finishing(&mut self) -> (&mut Log, impl FnOnce() -> Result<(), Error>) {
        let Self { db, log, fleet_state, applied, saved, save, tail, .. } = self;
        let (id, end) = (log.id(), log.end());
        *save |= end - *saved > SAVE_BYTES;
        let finish = move || {
            if *save {
                Bookmarks::write_at(db, id, end, fleet_state)?;
            } else if end != *applied {
                tail.write(db, (id, *saved), *applied..end)?;
                db.put_meta(APPLIED, &postcard::to_stdvec(&end)?)?;
            }
            Ok(db.write_ahead()?)
        };
        (log, finish)
    }

    /// Shows the batch to readers. The log must be synced.
    pub fn commit(&mut self) -> Result<(), Error> {
        let position = self.log.end();
        assert_eq!(self.log.reader().end(), position, "a batch is shown only once it is synced");
        if !self.db.is_written_ahead() {
            self.sync()?;
        }
        self.commit_at(position)
    }

    /// Commits a batch that has applied the log up to `position`, and saves the fleet state.
    pub fn commit_with_fleet_state(&mut self, position: Position) -> Result<(), Error> {
        Bookmarks::write_at(&mut self.db, self.log.id(), position, &self.fleet_state)?;
        self.save = true;
        self.commit_at(position)?;
        // The tail is not told of what is replayed, so the commit of the rest must save the fleet
        // state too.
        self.save = position != self.log.end();
        Ok(())
    }

    fn commit_at(&mut self, position: Position) -> Result<(), Error> {
        Ok(self.end_at(position)?.show()?)
    }

    fn end_at(&mut self, position: Position) -> Result<Ended, Error> {
        assert!(position >= self.applied, "the tables never go back");
        let ended = self.db.end()?;
        self.applied = position;
        self.tail.end_batch();
        if std::mem::take(&mut self.save) {
            self.saved = position;
        }
        Ok(ended)
    }

    /// Like [`commit`](Self::commit), for a shadow that holds all of the log.
    pub fn commit_prepared(&mut self, mut ready: Ready, news: Commit) -> Result<(), Error> {
        let (position, shadow) = (self.log.end(), &mut ready.staged.db);
        assert_eq!(self.log.reader().end(), position, "a batch is shown only once it is synced");
        shadow.begin()?;
        Bookmarks::write(shadow, &self.log, &self.fleet_state)?;
        shadow.commit()?;
        ready.show(&mut self.db, news)?;
        self.key_memory = replies::memory::load(self.db.connection())?;
        self.tail.end_batch();
        (self.applied, self.saved, self.save) = (position, position, false);
        Ok(())
    }

    /// Saves the fleet state, between batches.
    pub fn save_fleet_state(&mut self) -> Result<(), Error> {
        if self.saved == self.log.end() {
            return Ok(());
        }
        self.save = true;
        self.begin()?;
        self.commit()
    }

    /// Opens a read that another thread can keep while the writer goes on.
    pub fn freeze(&mut self) -> Result<Connection, Error> {
        self.save_fleet_state()?;
        let conn = meshrow_store::open_to_read(self.db.path())?;
        conn.execute_batch("BEGIN")?;
        meshrow_store::read_meta(&conn, APPLIED)?;
        Ok(conn)
    }

    /// Ties a staged file, which holds exactly `fleet_state`, to this log as it is now. It first keeps
    /// any disputed rows that the file lacks.
    pub fn prepare(&self, staged: &mut Database, fleet_state: &FleetState) -> Result<(), Error> {
        displaced::keep_disputed((&self.db, &self.fleet_state), staged)?;
        staged.begin()?;
        Bookmarks::write(staged, &self.log, fleet_state)?;
        Ok(staged.commit()?)
    }

    /// Makes a prepared file the live one. `recent` are transactions that it holds, which go into
    /// the log only to be served.
    pub fn install(
        &mut self,
        ready: Ready,
        fleet_state: FleetState,
        recent: &[Txn],
    ) -> Result<(), Error> {
        ready.show(&mut self.db, Commit::of_anything())?;
        self.carry_on(fleet_state, recent)
    }

    /// Does the same for a node that has never held anything. Until its second commit the file
    /// names the donor's log, which recovery puts right.
    pub fn adopt(
        &mut self,
        direct_install: DirectInstall,
        fleet_state: FleetState,
        recent: &[Txn],
    ) -> Result<(), Error> {
        self.db.commit_direct_install(direct_install)?;
        Bookmarks::claim(&mut self.db, &self.log, &fleet_state)?;
        self.carry_on(fleet_state, recent)
    }

    fn carry_on(&mut self, fleet_state: FleetState, recent: &[Txn]) -> Result<(), Error> {
        self.key_memory = replies::memory::load(self.db.connection())?;
        (self.fleet_state, self.applied, self.saved) =
            (fleet_state, self.log.end(), self.log.end());
        for txn in recent.iter().filter(|txn| self.fleet_state.contains(txn.id())) {
            if self.log.reader().last_version(txn.id().origin) < Some(txn.id().version) {
                self.log.append(txn.id(), &txn.encoded(), &[])?;
            }
        }
        self.log.sync()?;
        self.save_fleet_state()
    }

    /// Removes the log's segments that end at or before `position`. Call it after `settle`.
    pub fn trim(&mut self, position: Position) -> Result<(), Error> {
        assert!(position <= self.saved, "the log is never cut past the saved ledger");
        Ok(self.log.trim(position)?)
    }

    /// Makes the SQLite file stand without any of the log so far, even after a power cut.
    pub fn settle(&mut self) -> Result<(), Error> {
        self.save_fleet_state()?;
        Ok(self.db.make_durable()?)
    }
}

/// See [`Replica::carry_out`].
pub fn carry_out(
    db: &mut Database,
    fleet_state: &FleetState,
    txn: &Txn,
) -> Result<u64, meshrow_store::Error> {
    match txn.control() {
        None => db.apply_rows(txn.stamp(), txn.rows()),
        Some(Control::Decree { number, decree }) if *number > fleet_state.decree_number() => {
            note_locks(db, fleet_state, txn);
            carry_out_decree(db, decree)
        }
        Some(_) => Ok(0),
    }
}

/// A migration's rows have a stamp from before the vote, and their locks do not travel with them.
pub fn note_locks(db: &mut Database, fleet_state: &FleetState, txn: &Txn) {
    if let Some(Control::Decree { decree, .. }) = txn.control()
        && matches!(decree.schema_change(), Some((_, Some(rows))) if !rows.effects.is_empty())
    {
        db.note_all_locked(txn.stamp().time.max(fleet_state.clock() + 1));
    }
}

/// Makes a decree's schema change and its row changes, both or neither, and counts the rows. It
/// does nothing unless the change is the next to this file's schema.
pub fn carry_out_decree(db: &mut Database, decree: &Decree) -> Result<u64, meshrow_store::Error> {
    let Some((change, rows)) = decree.schema_change() else { return Ok(0) };
    let is_next = db.apply_schema(change)?;
    let Some(rows) = rows.filter(|_| is_next) else { return Ok(0) };
    let applied = db.apply_rows(rows.stamp, &rows.effects);
    if matches!(applied, Err(meshrow_store::Error::Unappliable(_))) {
        db.retract(1)?;
    }
    applied
}
