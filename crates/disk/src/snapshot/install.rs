//! Makes a received image the node's state.
//!
//! The slow part, merging in what only this node holds, happens in the staged file while the node
//! runs on. The writer then adds the last moments' transactions and copies the staged pages over
//! the live file in one synced SQLite transaction. A crash before that commit leaves the old state.

use std::io::{self, Read};
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use meshrow_core::control::Control;
use meshrow_core::engine::Event;
use meshrow_core::ids::MemberId;
use meshrow_core::ledger::{Install, Ledger};
use meshrow_core::transfer::Manifest;
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_store::{Database, StagedFile};
use rusqlite::Connection;

use super::changes::{self, ChunkReader};
use super::difference::{self, with_changes_of};
use super::moment::{self, Moment};
use super::receive::Received;
use super::{Context, memory, shelf};
use crate::identity::Identity;
use crate::replica::carry_out_decree;
use crate::writer::Writer;
use crate::{Error, random_id, replies, stranded};

/// The writer takes over once the staged file is within this much log of the live one.
const HANDOVER: u64 = 64 << 10;
const MAX_ROUNDS: usize = 8;

/// A file on its way to becoming the live one.
pub(super) struct Staged {
    pub db: Database,
    /// A fork of the live file has none.
    pub _file: Option<StagedFile>,
    pub donor: Ledger,
    /// It holds the donor's transactions and this node's log up to here.
    pub position: Position,
}

/// An image of pages that is still on its way.
pub struct Awaited<'a> {
    pub manifest: Manifest,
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
    // This node's own state is about to go, and it answers nobody meanwhile.
    meshrow_store::check_structure(db.connection())?;
    let staged = Staged { db, _file: Some(image.staged), donor, position: 0 };
    context.run.on_writer(move |writer| replace(writer, staged, &image.recent))?
}

/// Merges an image of pages with this node's state. The work on this node's side begins at once.
pub fn merge_with(context: &Context, image: Awaited) -> Result<(), Error> {
    // The log must keep what the node takes from here on.
    let _no_trimming = context.run.shared.trimming.read();
    let local = Moment::take(context.run)?;
    merged_ledger(&local.ledger, &image.manifest, context.run.member)?;
    let (staged, recent) = if starts_from_local(&local.ledger, &image.manifest.ledger) {
        let Moment { pages, ledger, .. } = local;
        drop(pages);
        let Received { staged, recent } = image.wait()?;
        let file = Connection::open(staged.path())?;
        file.execute_batch("BEGIN")?;
        let merge = |theirs: ChunkReader| merge_into_local(context, &image.manifest, theirs);
        (with_changes_of(context.dir, file, &ledger, image.cancel, merge)?, recent)
    } else {
        merge_into_image(context, local, &image)?
    };
    staged.finish(context, image.manifest, recent)
}

/// Merges an image of changes with this node's state, while it arrives.
pub fn merge_changes(
    context: &Context,
    manifest: Manifest,
    mut image: ChunkReader,
) -> Result<(), Error> {
    let _no_trimming = context.run.shared.trimming.read();
    let recent = changes::read_recent(&mut image)?;
    let staged = merge_into_local(context, &manifest, &mut image)?;
    // The transfer must end before the install does.
    io::copy(&mut image, &mut io::sink())?;
    staged.finish(context, manifest, recent)
}

fn merged_ledger(local: &Ledger, image: &Manifest, me: MemberId) -> Result<Ledger, Error> {
    match image.plan(local, me, false) {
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

fn merge_into_image(
    context: &Context,
    local: Moment,
    image: &Awaited,
) -> Result<(Staged, Vec<Txn>), Error> {
    let (Moment { pages, ledger, position }, donor) = (local, &image.manifest.ledger);
    let open = |ours: Option<ChunkReader>| {
        let Received { staged, recent } = image.wait()?;
        let mut db = Database::open_scratch(staged.path())?;
        ours.map(|ours| difference::merge(ours, &mut db, donor, None)).transpose()?;
        // Replies that come later are in the log, and repeating some does no harm.
        replies::copy(&context.run.on_writer(|writer| writer.replica.freeze())?, &mut db)?;
        Ok((Staged { db, _file: Some(staged), donor: donor.clone(), position }, recent))
    };
    if !ledger.is_ahead_anywhere(donor) {
        drop(pages);
        return open(None);
    }
    let conn = moment::read(pages, context.dir)?;
    with_changes_of(context.dir, conn, donor, image.cancel, |ours| open(Some(ours)))
}

/// Merges the donor's changes into a fork of the live file.
fn merge_into_local(
    context: &Context,
    image: &Manifest,
    changes: impl Read + Send,
) -> Result<Staged, Error> {
    let (scratch, began) = (context.dir.scratch(), Instant::now());
    // The pages that change, all of them again in the WAL, and the growth of the live file.
    shelf::check_room(&scratch, context.run.shared.stats.lock().db_bytes * 5 / 2)?;
    context.run.on_writer(|writer| {
        writer.replica.db.make_room_to_merge()?;
        memory::give_back();
        Ok(())
    })?;
    let Moment { pages, ledger, position } = Moment::take(context.run)?;
    merged_ledger(&ledger, image, context.run.member)?;
    let original = moment::read(pages.clone(), context.dir)?;
    let mut db = Database::fork(pages, &scratch)?;
    difference::merge(changes, &mut db, &ledger, Some(original))?;
    tracing::info!("merged a snapshot into this node's rows in {:.1?}", began.elapsed());
    Ok(Staged { db, _file: None, donor: image.ledger.clone(), position })
}

impl Staged {
    /// Draws level with the live file, and takes its place.
    fn finish(mut self, context: &Context, image: Manifest, recent: Vec<Txn>) -> Result<(), Error> {
        let (Context { run, log, .. }, began) = (context, Instant::now());
        self.draw_level(log)?;
        let followed = began.elapsed();
        run.on_writer(move |writer| go_live(writer, self, &image, &recent))??;
        let waited = began.elapsed() - followed;
        tracing::info!(
            "replayed the log on the snapshot in {followed:.1?}; writes waited {waited:.1?}"
        );
        Ok(())
    }

    /// Follows the log until little is left for the writer.
    pub fn draw_level(&mut self, log: &Reader) -> Result<(), Error> {
        for _ in 0..MAX_ROUNDS {
            if log.end() - self.position > HANDOVER {
                self.follow(log)?;
            }
        }
        Ok(())
    }

    /// Applies what the node has logged since.
    pub fn follow(&mut self, log: &Reader) -> Result<(), Error> {
        self.db.begin()?;
        for (count, record) in log.replay(self.position)?.enumerate() {
            let (end, record) = record?;
            let txn = Txn::decode(record.payload).map_err(|e| Error::Storage(e.to_string()))?;
            match txn.control() {
                None if !self.donor.contains(txn.id()) => {
                    self.db.apply_rows(txn.stamp(), txn.rows())?;
                }
                Some(Control::Decree { decree, .. }) => _ = carry_out_decree(&mut self.db, decree)?,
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
    image: &Manifest,
    recent: &[Txn],
) -> Result<Result<(), Error>, Error> {
    let replica = &mut writer.replica;
    let prepared = merged_ledger(&replica.ledger, image, writer.member).and_then(|ledger| {
        staged.follow(replica.log.reader())?;
        replica.prepare(&mut staged.db, &ledger)?;
        Ok(ledger)
    });
    let ledger = match prepared {
        Ok(ledger) => ledger,
        Err(error) => return Ok(Err(error)),
    };
    writer.shared.shown.set(&ledger);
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
    let prepared = stranded::keep_from_replica(
        writer.dir,
        (&local, replica.log.reader(), &replica.ledger),
        &staged.donor,
    )
    .and_then(|()| replies::copy(&local, &mut staged.db))
    .and_then(|()| replica.prepare(&mut staged.db, &staged.donor));
    if prepared.is_err() {
        return Ok(prepared);
    }
    drop(local);
    // First, so that no crash can leave the old member with the new state.
    writer.member = MemberId(random_id()?);
    Identity::save(writer.dir, writer.member, replica)?;
    // Until it has caught up, it may lack writes of its own that the fleet has.
    replica.db.set_hidden(true)?;
    replica.install(&staged.db, staged.donor, recent)?;
    writer.shared.stats.lock().snapshots_installed += 1;
    writer.restart = true;
    Ok(Ok(()))
}
