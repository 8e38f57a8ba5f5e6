//! What a node does when its files are damaged: it keeps whichever of them is sound.

use meshrow_core::fleet_state::{FleetState, Verdict};
use meshrow_core::txn::Txn;
use meshrow_log::{Log, Options};
use meshrow_store::Database;

use crate::directory::fleet_state_tail::FleetStateTail;
use crate::directory::identity::Identity;
use crate::recovery::set_aside::{self, Files};
use crate::recovery::{IF_ALONE, Recovered, recover_in_place};
use crate::writer::replica::Bookmarks;
use crate::{Directory, Error, stranded};

/// Opens a directory in which a running node met damage. The files stay if it cannot be found again.
pub fn recheck(dir: &Directory, options: &Options, reason: &str) -> Result<Recovered, Error> {
    let mut recovered = recover_in_place(dir, options)?;
    let finding = match recovered.replica.db.check_and_reindex()? {
        Some(fault) => format!("{fault}, so the indexes were built again"),
        None => format!("{reason}, but the files are sound when they are read again"),
    };
    recovered.warning.get_or_insert(finding);
    Ok(recovered)
}

/// Opens a directory that failed with [`Error::Damaged`].
pub fn rebuild(dir: &Directory, options: &Options, reason: &str) -> Result<Recovered, Error> {
    let replaced = meshrow_store::replace_spare_pages(&dir.db_path())?;
    if holds(save_fleet_state_from_its_tail(dir, options))? || replaced > 0 {
        match recover_in_place(dir, options) {
            Err(Error::Damaged(_)) => {}
            Ok(mut recovered) if replaced > 0 => {
                recovered.warning.get_or_insert(format!(
                    "damaged pages of data.db were replaced ({replaced} in all). They held no rows, \
                     but the disk may be failing"
                ));
                return Ok(recovered);
            }
            other => return other,
        }
    }
    let mut files = if holds(log_has_everything(dir, options))? {
        Files::Tables
    } else if holds(tables_stand_alone(dir, options))? {
        Files::Log
    } else {
        Files::Both
    };
    if files == Files::Both {
        stranded::given_up::by_identity(dir, options)?;
    }
    dir.drop_spare_log()?;
    let folder = set_aside::put(dir, files, reason)?;
    let recovered = match recover_in_place(dir, options) {
        Err(Error::Damaged(_)) if files != Files::Both => {
            let rest = if files == Files::Log { Files::Tables } else { Files::Log };
            set_aside::move_aside(dir, rest, &folder)?;
            set_aside::discard_live_files(dir)?;
            files = Files::Both;
            recover_in_place(dir, options)?
        }
        other => other?,
    };
    let place = folder.display();
    let outcome = match files {
        Files::Tables => {
            set_aside::remove(&folder)?;
            "data.db was built again from the log".into()
        }
        Files::Log => format!(
            "the log was moved to {place}, and this node keeps its tables and joins as a new \
             member {IF_ALONE}"
        ),
        Files::Both => format!(
            "the files were moved to {place}, and this node rebuilds them from its peers {IF_ALONE}"
        ),
    };
    Ok(Recovered { warning: Some(format!("{reason}; {outcome}")), ..recovered })
}

/// Sets the log aside if the tables can do without it, and says whether it did.
pub fn set_log_aside(dir: &Directory, options: &Options, reason: &str) -> Result<bool, Error> {
    holds(save_fleet_state_from_its_tail(dir, options))?;
    let stands_alone = holds(tables_stand_alone(dir, options))?;
    if stands_alone {
        dir.drop_spare_log()?;
        set_aside::put(dir, Files::Log, reason)?;
    }
    Ok(stands_alone)
}

/// Makes the tables do without the log that they have applied. Says whether that changed anything.
fn save_fleet_state_from_its_tail(dir: &Directory, options: &Options) -> Result<bool, Error> {
    let Some((log, _)) = Log::open(&dir.log_path(), options.clone())? else { return Ok(false) };
    let mut db = Database::open(&dir.db_path())?;
    let is_behind = |it: &Bookmarks| it.saved.log_id == log.id() && it.saved.position < it.applied;
    let Some(bookmarks) = Bookmarks::read(&db)?.filter(is_behind) else { return Ok(false) };
    let applied = bookmarks.applied;
    let Some(fleet_state) = FleetStateTail::read(&db, bookmarks) else { return Ok(false) };
    db.begin()?;
    Bookmarks::write_at(&mut db, log.id(), applied, &fleet_state)?;
    db.commit()?;
    Ok(db.make_durable().map(|()| true)?)
}

/// Takes damage for a no.
fn holds(answer: Result<bool, Error>) -> Result<bool, Error> {
    if matches!(answer, Err(Error::Damaged(_))) { Ok(false) } else { answer }
}

/// Whether the log is whole from the fleet's first transaction to all that this member held, and no more.
fn log_has_everything(dir: &Directory, options: &Options) -> Result<bool, Error> {
    let (Some(identity), Some((log, _))) =
        (Identity::load(dir)?, Log::open(&dir.log_path(), options.clone())?)
    else {
        return Ok(false);
    };
    let mut fleet_state = FleetState::default();
    for record in log.reader().replay(0)? {
        match Txn::decode(record?.1.payload) {
            Ok(txn) if fleet_state.check(&txn) == Verdict::Ready => _ = fleet_state.apply(&txn),
            _ => return Ok(false),
        }
    }
    Ok(!fleet_state.is_empty() && identity.mismatch(dir.path(), log.id(), &fleet_state)?.is_none())
}

/// Whether the tables are sound and this directory's, and the fleet state in them says all that
/// they hold.
fn tables_stand_alone(dir: &Directory, options: &Options) -> Result<bool, Error> {
    let mut db = Database::open(&dir.db_path())?;
    let Some(Bookmarks { applied, saved }) = Bookmarks::read(&db)? else { return Ok(false) };
    let is_strange = match Log::open(&dir.log_path(), options.clone()) {
        Ok(log) => log.is_some_and(|(log, _)| log.id() != saved.log_id),
        Err(meshrow_log::Error::Damaged(_)) => false,
        Err(error) => return Err(error.into()),
    };
    if is_strange || applied != saved.position || saved.fleet_state.is_empty() {
        return Ok(false);
    }
    db.check_and_reindex()?;
    Ok(true)
}
