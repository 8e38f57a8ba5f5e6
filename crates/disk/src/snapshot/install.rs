//! Makes a received image the node's state.
//!
//! The slow part, merging in what only this node holds, happens in the staged file while the node
//! runs on. The writer then adds the last moments' transactions and copies the staged pages over
//! the live file in one synced SQLite transaction. A crash before that commit leaves the old state.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use meshrow_core::control::{Control, Decree};
use meshrow_core::engine::Event;
use meshrow_core::ids::MemberId;
use meshrow_core::ledger::{Install, Ledger};
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_store::Database;
use rusqlite::Connection;

use super::receive::Received;
use super::{Context, ScratchFile};
use crate::identity::Identity;
use crate::replica::Frozen;
use crate::writer::Writer;
use crate::{Error, random_id, replies, stranded};

/// The writer takes over once the staged file is within this much log of the live one.
const HANDOVER: u64 = 64 << 10;
const MAX_ROUNDS: usize = 8;

/// A file on its way to becoming the live one.
struct Staged {
    db: Database,
    _file: ScratchFile,
    donor: Ledger,
    /// It holds the donor's transactions and this node's log up to here.
    position: Position,
}

pub fn install(
    context: &Context,
    image: Received,
    outcast: bool,
    cancel: &AtomicBool,
) -> Result<(), Error> {
    let Context { run, log, .. } = context;
    let Received { manifest, staged, recent } = image;
    if outcast {
        let db = Database::open_scratch(staged.path())?;
        let staged = Staged { db, _file: staged, donor: manifest.ledger, position: 0 };
        return run.on_writer(move |writer| replace(writer, staged, &recent))?;
    }
    let local = run.on_writer(|writer| writer.replica.freeze())?;
    merged_ledger(&local.ledger, &manifest.ledger, run.member)?;
    let mut staged = merge(context, local, staged, manifest.ledger, cancel)?;
    for _ in 0..MAX_ROUNDS {
        if log.end() - staged.position > HANDOVER {
            staged.follow(log)?;
        }
    }
    run.on_writer(move |writer| go_live(writer, staged, &recent))?
}

fn merged_ledger(local: &Ledger, donor: &Ledger, me: MemberId) -> Result<Ledger, Error> {
    match local.plan_install(donor, me, false) {
        Install::Merge(ledger) => Ok(*ledger),
        Install::Replace => Err(Error::Storage("this node's state can no longer be kept".into())),
        Install::Refuse(why) => Err(Error::Storage(why.into())),
    }
}

/// Starts from the side with the newer schema, and merges in what only the other side holds.
fn merge(
    context: &Context,
    local: Frozen,
    image: ScratchFile,
    donor: Ledger,
    cancel: &AtomicBool,
) -> Result<Staged, Error> {
    let (mut db, file);
    if local.ledger.schema_number() > donor.schema_number() {
        file = ScratchFile::new(context.dir)?;
        meshrow_store::copy_to_file(&local.conn, file.path(), cancel)?;
        db = Database::open_scratch(file.path())?;
        absorb(&mut db, &local.ledger, &Connection::open(image.path())?, &donor, cancel)?;
    } else {
        file = image;
        db = Database::open_scratch(file.path())?;
        absorb(&mut db, &donor, &local.conn, &local.ledger, cancel)?;
        replies::copy(&local.conn, &mut db)?;
    }
    Ok(Staged { db, _file: file, donor, position: local.position })
}

/// Merges into `db`, which holds `held`, the cells and markers that only `other` holds.
fn absorb(
    db: &mut Database,
    held: &Ledger,
    other: &Connection,
    other_held: &Ledger,
    cancel: &AtomicBool,
) -> Result<(), Error> {
    if !other_held.is_ahead_anywhere(held) {
        return Ok(());
    }
    db.begin()?;
    meshrow_store::for_each_remembered(
        other,
        |stamp| !held.holds(stamp),
        |stamp, effect| match cancel.load(Relaxed) {
            true => Err(meshrow_store::Error::Storage("the node is stopping".into())),
            false => db.apply_effect(stamp, effect),
        },
    )?;
    Ok(db.commit()?)
}

impl Staged {
    /// Applies what the node has logged since.
    fn follow(&mut self, log: &Reader) -> Result<(), Error> {
        self.db.begin()?;
        for (count, record) in log.replay(self.position)?.enumerate() {
            let (end, record) = record?;
            let txn = Txn::decode(record.payload).map_err(|e| Error::Storage(e.to_string()))?;
            match txn.control() {
                None if !self.donor.contains(txn.id()) => {
                    self.db.apply_rows(txn.stamp(), txn.rows())?;
                }
                // It does nothing unless it is the next change to this file's schema.
                Some(Control::Decree { decree: Decree::Schema { change, .. }, .. }) => {
                    self.db.apply_schema(change)?;
                }
                _ => {}
            }
            replies::save(&mut self.db, &record.note)?;
            self.position = end;
            if count % 4096 == 4095 {
                self.db.commit()?;
                self.db.begin()?;
            }
        }
        Ok(self.db.commit()?)
    }
}

/// The outer error is the live file's, and the inner only the snapshot's.
fn go_live(
    writer: &mut Writer,
    mut staged: Staged,
    recent: &[Txn],
) -> Result<Result<(), Error>, Error> {
    let replica = &mut writer.replica;
    let prepared =
        merged_ledger(&replica.ledger, &staged.donor, writer.member).and_then(|ledger| {
            staged.follow(replica.log.reader())?;
            replica.prepare(&mut staged.db, &ledger)?;
            Ok(ledger)
        });
    let ledger = match prepared {
        Ok(ledger) => ledger,
        Err(error) => return Ok(Err(error)),
    };
    replica.install(&staged.db, ledger.clone(), recent)?;
    Identity::save(writer.dir, writer.member, replica)?;
    writer.publish_state();
    writer.shared.emit(writer.origin, Event::Installed(Box::new(ledger)));
    // Freeing a large file's pages takes a while, and the writer has better things to do.
    std::thread::spawn(move || drop(staged));
    Ok(Ok(()))
}

/// Takes the donor's state as it is, and ends the run. The node is an outcast, so it answers
/// nobody meanwhile.
fn replace(
    writer: &mut Writer,
    mut staged: Staged,
    recent: &[Txn],
) -> Result<Result<(), Error>, Error> {
    let replica = &mut writer.replica;
    if let Install::Refuse(why) = replica.ledger.plan_install(&staged.donor, writer.member, true) {
        return Ok(Err(Error::Storage(why.into())));
    }
    let local = replica.freeze()?;
    let prepared = stranded::keep_from_file(writer.dir, &local.conn, &staged.donor)
        .and_then(|()| replies::copy(&local.conn, &mut staged.db))
        .and_then(|()| replica.prepare(&mut staged.db, &staged.donor));
    if prepared.is_err() {
        return Ok(prepared);
    }
    drop(local);
    // First, so that no crash can leave the old member with the new state.
    writer.member = MemberId(random_id()?);
    Identity::save(writer.dir, writer.member, replica)?;
    replica.install(&staged.db, staged.donor, recent)?;
    writer.restart = true;
    Ok(Ok(()))
}
