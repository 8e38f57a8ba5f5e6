//! The first member of a new fleet.

use meshrow_core::author::Author;
use meshrow_core::control::MemberInfo;
use meshrow_core::fleet_state::{FleetState, KeyMemory};
use meshrow_core::ids::{FleetId, MemberId, Micros, OriginId};
use meshrow_core::txn::Txn;
use meshrow_log::{Log, Options};
use meshrow_schema::{OUTCOMES, quote};
use meshrow_store::Database;

use crate::client::replies;
use crate::client::shown::mark;
use crate::directory::identity::Identity;
use crate::directory::if_there;
use crate::recovery::Recovered;
use crate::recovery::{rebuild, set_aside};
use crate::writer::replica::Replica;
use crate::{Directory, Error, random_id, recovery, stranded};

impl Directory {
    /// Founds a new fleet, with this empty directory as its only member. `wall` is the time.
    pub fn found(&self, member_info: MemberInfo, wall: Micros) -> Result<(), Error> {
        if !self.is_empty()? {
            return Err(Error::NotEmpty(self.path().to_owned()));
        }
        let recovered = recovery::recover(self, &Options::default())?;
        let mut replica = recovered.replica;
        replica.begin()?;
        let note =
            replies::memory::note_of(&KeyMemory::whole(recovered.member, &member_info.name))?;
        replica.record(&first_txn(recovered.member, member_info, wall)?, &note)?;
        replica.save_note(&note)?;
        replica.sync()?;
        replica.commit()?;
        self.save_founder(recovered.member, &mut replica)
    }

    /// Founds a new fleet with the tables that this directory holds, for when no other member of
    /// its old fleet is left. Members of the old fleet cannot join the new one.
    pub fn found_from_existing(&self, member_info: MemberInfo, wall: Micros) -> Result<(), Error> {
        let has_begun = self.is_founding()?;
        self.drop_spare_log()?;
        if recovery::holds_nothing(self)? && !set_aside::take_back(self)? {
            return Err(Error::NoData(self.path().to_owned()));
        }
        let options = Options::default();
        let recovered = match recovery::recover_in_place(self, &options) {
            Err(Error::Damaged(why)) if rebuild::set_log_aside(self, &options, &why)? => {
                tracing::warn!("{why}; the log's writes that data.db cannot take will be stranded");
                recovery::recover_in_place(self, &options)
            }
            other => other,
        };
        let mut db = match recovered {
            Ok(Recovered { mut replica, .. }) => {
                set_aside::replay(self, &mut replica)?;
                set_aside::salvage(self, &replica.fleet_state);
                replica.db
            }
            Err(Error::Damaged(why)) => self.open_without_log(&why)?,
            Err(error) => return Err(error),
        };
        if !has_begun {
            self.begin_founding()?;
        }
        stranded::disown(self)?;
        forget_history(&mut db)?;
        // The log begins after the first transaction, so that a joiner cannot take it for the
        // whole history, and asks for a snapshot.
        let (member, mut fleet_state) = (MemberId(random_id()?), FleetState::default());
        let mut memory = KeyMemory::whole(member, &member_info.name);
        // The tables may have the writes of the old fleet's keys.
        memory.drop_before(wall);
        replies::memory::store_in(db.connection(), Some(&memory))?;
        fleet_state.apply(&first_txn(member, member_info, wall)?);
        let log = Log::create(&self.log_path(), random_id()?, Options::default())?;
        self.save_founder(member, &mut Replica::tie(db, log, fleet_state)?)?;
        self.end_stages()
    }

    fn save_founder(&self, member: MemberId, replica: &mut Replica) -> Result<(), Error> {
        Identity::save(self, member, replica)?;
        mark::note_founding(self, member, &replica.fleet_state);
        Ok(())
    }

    fn open_without_log(&self, why: &str) -> Result<Database, Error> {
        let open = || {
            let mut db = Database::open(&self.db_path())?;
            db.check_and_reindex().map(|_| db)
        };
        let mut db = match open() {
            Ok(db) if db.catalog().version > 0 => db,
            Ok(_) | Err(meshrow_store::Error::Damaged(_)) => {
                return Err(Error::Damaged(format!(
                    "{why}, and data.db cannot be used by itself; restore a backup here with \
                     `meshrow restore FILE --new-fleet`"
                )));
            }
            Err(error) => return Err(error.into()),
        };
        let unused = self.path().join(format!("unused-log-{:016x}", random_id()?));
        if if_there(meshrow_log::move_log(&self.log_path(), &unused))?.is_some() {
            tracing::warn!(
                "{why}; using data.db alone, and keeping the log as {}",
                unused.display()
            );
        }
        replies::create_table(&mut db)?;
        Ok(db)
    }
}

fn first_txn(member: MemberId, member_info: MemberInfo, wall: Micros) -> Result<Txn, Error> {
    Ok(Author::new(OriginId(random_id()?)).found(wall, FleetId(random_id()?), member, member_info))
}

/// Versions, tombstones, saved replies and outcomes all name origins that the new fleet does not have.
/// Leases name its members.
fn forget_history(db: &mut Database) -> Result<(), Error> {
    replies::forget_all(db.connection())?;
    db.connection().execute_batch(
        "DROP TABLE IF EXISTS _meshrow_keys; DROP TABLE IF EXISTS _meshrow_older_keys",
    )?;
    if db.catalog().table(OUTCOMES).is_some_and(|it| it.is_linearizable()) {
        db.connection().execute(&format!("DELETE FROM {OUTCOMES}"), [])?;
    }
    for table in &db.catalog().tables {
        if table.is_for_leases() || table.lease_column().is_some() {
            db.connection().execute(&format!("DELETE FROM {}", quote(&table.name)), [])?;
        }
    }
    Ok(db.forget_versions()?)
}
