//! Makes a received image the node's state.
//!
//! The slow part, merging in what only this node holds, happens in the staged file while the node
//! runs on. The writer then adds the last moments' transactions and copies the staged pages over
//! the live file in one synced SQLite transaction. A crash before that commit leaves the old state.

use std::sync::atomic::AtomicBool;
use std::sync::mpsc::Receiver;
use std::thread;

use meshrow_core::control::{Control, Decree};
use meshrow_core::engine::Event;
use meshrow_core::ids::MemberId;
use meshrow_core::ledger::{Install, Ledger};
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_store::Database;
use rusqlite::Connection;

use super::difference::Difference;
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

/// An image that is still on its way.
pub struct Awaited<'a> {
    pub donor: Ledger,
    pub whole: Receiver<Received>,
    pub cancel: &'a AtomicBool,
}

impl Awaited<'_> {
    fn wait(&self) -> Result<Received, Error> {
        self.whole.recv().map_err(|_| Error::Storage("the transfer was given up".into()))
    }
}

/// Installs an image in place of an outcast's state.
pub fn replace_with(context: &Context, donor: Ledger, image: Received) -> Result<(), Error> {
    let db = Database::open_scratch(image.staged.path())?;
    let staged = Staged { db, _file: image.staged, donor, position: 0 };
    context.run.on_writer(move |writer| replace(writer, staged, &image.recent))?
}

/// Merges an image with this node's state. The work on this node's side begins at once.
pub fn merge_with(context: &Context, image: Awaited) -> Result<(), Error> {
    let Context { run, log, .. } = context;
    // The log must keep what the node takes from here on.
    let _no_trimming = run.shared.trimming.read();
    let local = run.on_writer(|writer| writer.replica.freeze())?;
    merged_ledger(&local.ledger, &image.donor, run.member)?;
    let position = local.position;
    let (db, file, recent) = match starts_from_local(&local.ledger, &image.donor) {
        true => merge_into_local(context, local, &image)?,
        false => merge_into_image(context, local, &image)?,
    };
    let mut staged = Staged { db, _file: file, donor: image.donor, position };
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

/// A merge starts from the file with the newer schema, or else from the one that leaves less to
/// merge. The other must not have pruned anything that it alone holds.
fn starts_from_local(local: &Ledger, donor: &Ledger) -> bool {
    let lead = |a: &Ledger, b: &Ledger| (a.schema_number(), a.lead_over(b));
    !local.is_empty()
        && local.prune_point() == donor.prune_point()
        && lead(local, donor) > lead(donor, local)
}

type Merged = (Database, ScratchFile, Vec<Txn>);

fn merge_into_image(context: &Context, local: Frozen, image: &Awaited) -> Result<Merged, Error> {
    let Frozen { conn, ledger, .. } = local;
    thread::scope(|scope| {
        let ours = Difference::read(scope, context.dir, conn, &ledger, &image.donor, image.cancel)?;
        let Received { staged, recent } = image.wait()?;
        let mut db = Database::open_scratch(staged.path())?;
        ours.merge_into(&mut db)?;
        // Replies that come later are in the log, and repeating some does no harm.
        replies::copy(&context.run.on_writer(|writer| writer.replica.freeze())?.conn, &mut db)?;
        Ok((db, staged, recent))
    })
}

fn merge_into_local(context: &Context, local: Frozen, image: &Awaited) -> Result<Merged, Error> {
    let (Frozen { conn, ledger, .. }, file) = (local, ScratchFile::new(context.dir)?);
    meshrow_store::copy_to_file(&conn, file.path(), image.cancel)?;
    drop(conn);
    let mut db = Database::open_scratch(file.path())?;
    let Received { staged, recent } = image.wait()?;
    let conn = Connection::open(staged.path())?;
    thread::scope(|scope| {
        Difference::read(scope, context.dir, conn, &image.donor, &ledger, image.cancel)?
            .merge_into(&mut db)
    })?;
    Ok((db, file, recent))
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
    replica.install(&staged.db, ledger, recent)?;
    announce(writer)?;
    // Freeing a large file's pages takes a while, and the writer has better things to do.
    std::thread::spawn(move || drop(staged));
    Ok(Ok(()))
}

pub(super) fn announce(writer: &mut Writer) -> Result<(), Error> {
    Identity::save(writer.dir, writer.member, &mut writer.replica)?;
    writer.shared.stats.lock().snapshots_installed += 1;
    writer.publish_state();
    writer.shared.emit(writer.origin, Event::Installed(Box::new(writer.replica.ledger.clone())));
    Ok(())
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
    writer.shared.stats.lock().snapshots_installed += 1;
    writer.restart = true;
    Ok(Ok(()))
}
