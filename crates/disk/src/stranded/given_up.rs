//! Upgrades the stranded writes of earlier releases.
//!
//! Those recorded neither where in the log a node discarded its state, nor which stranded writes an
//! operator had dealt with. This adds both, so that no repair applies or lists those writes again.

use std::collections::{HashMap, HashSet};

use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::txn::Txn;
use meshrow_log::{Log, Options, Position};

use super::{FILE, columns, is_sound, open, plain};
use crate::directory::identity::Identity;
use crate::{Directory, Error};

/// The transactions that can be read, each with the position after it.
fn logged(log: &Log) -> impl Iterator<Item = (Position, Txn)> {
    let records = log.reader().readable();
    records.filter_map(|(end, record)| Some((end, Txn::decode(record.payload).ok()?)))
}

/// A record that a settled replica lacks is of a state that the node gave up.
pub fn by_fleet_state(dir: &Directory, log: &Log, fleet_state: &FleetState) -> Result<(), Error> {
    let is_lacked = |txn: &Txn| !fleet_state.holds(txn.stamp());
    let beyond = log.reader().last_beyond(|origin| fleet_state.version(origin));
    let ends = beyond.filter(|it| Txn::decode(it.1.payload.clone()).is_ok_and(|it| is_lacked(&it)));
    let floor = ends.map(|it| it.0).max().unwrap_or(0);
    if floor <= log.reader().floor() {
        return Ok(());
    }
    let before = logged(log).take_while(|it| it.0 <= floor).map(|it| it.1);
    note(
        dir,
        log,
        floor,
        before.filter(|it| it.control().is_none() && is_lacked(it)).map(|it| it.stamp()),
    )
}

/// For a directory that has lost its tables. What it gave up came before its member's first start,
/// and neither its identity nor a seal covers that. If no `stranded.db` shows that it has given up
/// anything, only what one of those shows to be left out counts.
pub fn by_identity(dir: &Directory, options: &Options) -> Result<(), Error> {
    let has_stranded = dir.path().join(FILE).exists();
    let Some(identity) = Identity::load(dir)? else { return Ok(()) };
    let log = match Log::open(&dir.log_path(), options.clone()) {
        Ok(Some((log, _))) if identity.is_of_log(log.id()) => log,
        Ok(_) | Err(meshrow_log::Error::Damaged(_)) => return Ok(()),
        Err(error) => return Err(error.into()),
    };
    let (mut closed, mut started, mut last_held) = (HashMap::new(), None, 0);
    // An identity of 0.1.0 covers nothing, so a later start must not pass for the first.
    let mut can_judge = identity.lists_origins() || log.reader().start() == 0;
    for (end, txn) in logged(&log) {
        match txn.control() {
            Some(Control::Join { member, .. }) => can_judge |= *member == identity.member,
            Some(Control::Start { member, .. }) if can_judge && *member == identity.member => {
                started.get_or_insert(end);
            }
            Some(Control::Decree { decree: Decree::Seal(seal), .. }) => {
                closed.extend(seal.ends.iter().map(|it| (it.origin, it.time)));
            }
            _ => {}
        }
        if identity.held(txn.id()) || !identity.lists_origins() {
            last_held = end;
        }
    }
    // The identity may be older than the log's last records.
    let judged = started.unwrap_or(0).min(last_held);
    let (mut floor, mut sure) = (0, Vec::new());
    for (end, txn) in logged(&log).take_while(|it| it.0 < judged) {
        let (stamp, sealed_to) = (txn.stamp(), closed.get(&txn.id().origin));
        if !identity.held(txn.id()) && sealed_to.is_none_or(|time| *time < stamp.time) {
            // Any other may be the fleet's after all, and is stranded if the fleet lacks it.
            let is_sure = sealed_to.is_some() || identity.is_open(stamp.origin);
            if is_sure || has_stranded {
                floor = end;
            }
            sure.extend((is_sure && txn.control().is_none()).then_some(stamp));
        }
    }
    note(dir, &log, floor, sure.into_iter())
}

/// Gives the log up to `floor`. Those `stranded` transactions that are no longer listed were settled.
fn note(
    dir: &Directory,
    log: &Log,
    floor: Position,
    stranded: impl Iterator<Item = HlcTimestamp>,
) -> Result<(), Error> {
    if floor <= log.reader().floor() {
        return Ok(());
    }
    let path = dir.path().join(FILE);
    if path.exists() && is_sound(&path)? {
        settle(&mut open(&path)?, stranded).map_err(plain)?;
    }
    Ok(log.give_up_to(floor)?)
}

/// While others of its origin are listed, one that is not may only have been overwritten by them.
fn settle(
    conn: &mut rusqlite::Connection,
    stamps: impl Iterator<Item = HlcTimestamp>,
) -> rusqlite::Result<()> {
    let txn = conn.transaction()?;
    let listed = super::stamps(&txn, -1)?;
    let origins = HashSet::<_>::from_iter(listed.iter().map(|it| it.origin));
    let listed = HashSet::<_>::from_iter(listed);
    for stamp in stamps.filter(|it| !listed.contains(it)) {
        let ((time, origin), is_discarded) = (columns(stamp), !origins.contains(&stamp.origin));
        let mut insert = txn.prepare_cached("INSERT OR IGNORE INTO settled VALUES (?, ?, ?)")?;
        insert.execute((time, origin, is_discarded))?;
    }
    txn.commit()
}
