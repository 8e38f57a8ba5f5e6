//! The files and threads for [`meshrow_core::replica::install`], which decides.
//!
//! The draft is a staged file, or a shadow of the live one. It is [large work](crate::large), which
//! ends in one synced commit, so a crash before that commit leaves the old state.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::Crossing;
use meshrow_core::ids::MemberId;
use meshrow_core::replica::install::{self, Failure, Handover};
use meshrow_core::replica::sequel::Sequel;
use meshrow_core::transfer::Manifest;
use meshrow_core::txn::Txn;
use meshrow_store::{Arrived, Database, Durability, Frozen, Publication, SchemaHistory};

use super::changes::{self, ChunkReader};
use super::difference::{self, with_changes_of};
use super::head_start::HeadStart;
use super::moment::Moment;
use super::receive::Received;
use super::{Context, chunk_spool};
use crate::client::replies;
use crate::directory::identity::Identity;
use crate::follow::note_crossing;
use crate::large::{Ready, Staged};
use crate::writer::Writer;
use crate::writer::command::{Freeze, MergeSnapshot, ReplaceBySnapshot};
use crate::{Error, random_id, stranded};

/// How long a draft waits for the engine to begin its sequel.
const SEQUEL_PATIENCE: Duration = Duration::from_secs(1);
/// It takes about this much of that in one batch.
const SEQUEL_LOT_BYTES: usize = 2 << 20;
/// A draft that is kept back rests this long between its rounds.
const REST: Duration = Duration::from_millis(20);

/// An image of pages that is still on its way.
pub struct Awaited<'a> {
    pub manifest: Manifest,
    pub arrived: Option<Arrived>,
    pub whole: Receiver<Received>,
    pub cancel: &'a AtomicBool,
}

impl Awaited<'_> {
    fn wait(&self, mut meanwhile: impl FnMut()) -> Result<Received, Error> {
        loop {
            match self.whole.recv_timeout(REST) {
                Err(RecvTimeoutError::Timeout) => meanwhile(),
                whole => return whole.map_err(|_| refused("the transfer was given up")),
            }
        }
    }
}

/// Installs an image in place of an expelled node's state. It `gives_way` if an operator has ordered it to.
pub fn replace_with(
    context: &Context,
    donor: FleetState,
    image: Received,
    gives_way: bool,
) -> Result<(), Error> {
    let crossing = Crossing::between(&context.run.shared.committed.lock().fleet_state, &donor);
    note_crossing(context.dir, crossing.filter(|_| gives_way))?;
    let mut db = Database::open_scratch(image.staged.path())?;
    // This node's own state is about to go, and it answers nobody meanwhile.
    meshrow_store::check_structure(db.connection())?;
    replies::create_table(&mut db)?;
    let staged = Staged { db, _file: Some(image.staged), donor, position: 0 };
    let ready = staged.without_log(&context.run.link())?;
    context.run.ask(ReplaceBySnapshot(ready, image.recent))?
}

/// Merges an image of pages with this node's state. The work on this node's side begins at once.
pub fn merge_with(context: &Context, image: Awaited) -> Result<(), Error> {
    // The log must keep what the node takes from here on.
    let _no_trimming = context.run.shared.trimming.read();
    let local = Moment::take(context.run)?;
    let sequel = begin_sequel(context, &local.fleet_state, &image.manifest)?;
    let mut head_start = HeadStart::new(image.arrived.clone(), image.manifest.db_bytes);
    let (staged, recent) = merge_into_image(context, local, &image, &mut head_start)?;
    let begun = head_start.finish(&staged.db)?;
    staged.finish(context, image.manifest, recent, (sequel, begun))
}

/// Merges an image of changes with this node's state, while it arrives.
pub fn merge_changes(
    context: &Context,
    manifest: Manifest,
    mut image: ChunkReader,
) -> Result<(), Error> {
    let _no_trimming = context.run.shared.trimming.read();
    let (scratch, began) = (context.dir.scratch(), Instant::now());
    // The pages that change, all of them again in the WAL, and the growth of the live file.
    let needed = context.run.shared.stats.lock().db_bytes * 5 / 2;
    context.run.make_room(&scratch, needed);
    chunk_spool::check_room(&scratch, needed)?;
    let Moment { pages, fleet_state, position } = Moment::take(context.run)?;
    let sequel = begin_sequel(context, &fleet_state, &manifest)?;
    // The image's first chunks come slowly, on a new connection.
    let mut db = Database::shadow(pages, &scratch)?;
    db.make_room_to_merge()?;
    let recent = changes::read_recent(&mut image)?;
    if !manifest.fleet_state.has_format_6() {
        replies::listed::skip(&mut image)?;
    }
    db.follow_schema(&SchemaHistory::read_from(&mut image)?)?;
    let db = difference::merge(&mut image, db, &fleet_state)?;
    tracing::info!("merged a snapshot into this node's rows in {:.1?}", began.elapsed());
    let staged = Staged { db, _file: None, donor: manifest.fleet_state.clone(), position };
    // The transfer must end before the install does.
    io::copy(&mut image, &mut io::sink())?;
    staged.finish(context, manifest, recent, (sequel, None))
}

pub fn freeze(writer: &mut Writer) -> Result<rusqlite::Connection, Error> {
    writer.replica.freeze()
}

fn refused(why: &str) -> Error {
    Error::Storage(why.into())
}

/// Fails if a node that holds `local` cannot merge the image.
fn begin_sequel(context: &Context, local: &FleetState, image: &Manifest) -> Result<Sequel, Error> {
    let merged = install::merged_fleet_state(local, image, context.run.member).map_err(refused)?;
    Ok(Sequel::new(local, merged))
}

fn merge_into_image(
    context: &Context,
    local: Moment,
    image: &Awaited,
    head_start: &mut HeadStart,
) -> Result<(Staged, Vec<Txn>), Error> {
    let has_own = install::has_own(&local.fleet_state, &image.manifest);
    let (Moment { pages, position, .. }, donor) = (local, &image.manifest.fleet_state);
    let mut open = |ours: Option<(SchemaHistory, ChunkReader)>| {
        let Received { staged, recent } = image.wait(|| head_start.advance(context))?;
        let mut db =
            Database::shadow(staged.still(&context.dir.scratch())?, &context.dir.scratch())?;
        if let Some((schema, changes)) = ours {
            db.follow_schema(&schema)?;
            db = difference::merge(changes, db, donor)?;
            // Until now the pages that changed have had the room that was counted for the WAL.
            staged.yield_to(&*db.pages()?)?;
        }
        // Replies that come later are in the log, and repeating some does no harm.
        let live = context.run.ask(Freeze)?;
        replies::copy(&live, &mut db)?;
        Ok((Staged { db, _file: Some(staged), donor: donor.clone(), position }, recent))
    };
    if !has_own {
        drop(pages);
        return open(None);
    }
    let file = Frozen::of(pages, &context.dir.scratch())?;
    let schema = SchemaHistory::of(&file)?;
    with_changes_of(context.dir, file, donor, image.cancel, |ours| open(Some((schema, ours))))
}

impl Staged {
    /// Draws level with the live file, and takes its place.
    fn finish(
        mut self,
        context: &Context,
        image: Manifest,
        mut recent: Vec<Txn>,
        (mut sequel, begun): (Sequel, Option<Publication>),
    ) -> Result<(), Error> {
        let (run, began) = (context.run, Instant::now());
        // This node may have built one that the donor has not.
        self.db.build_indexes()?;
        run.shared.may_publish.store(false, Relaxed);
        let (sender, pushed) = mpsc::channel();
        *run.shared.sequel.lock() = Some(sender);
        run.emit(Event::Merged(Box::new(image.fleet_state.clone())));
        self.add_sequel(&mut sequel, pushed.recv_timeout(SEQUEL_PATIENCE).unwrap_or_default())?;
        let mut ready = self.approach_with(&run.link(), Durability::Synced, begun, || true)?;
        let mut news = Some(Event::Drafted);
        loop {
            ready.staged.add_sequel(&mut sequel, pushed.try_iter().flatten().collect())?;
            ready = ready.keep_level(context.log, || true)?;
            news.take().into_iter().for_each(|event| run.emit(event));
            if run.shared.may_publish.load(Relaxed)
                || !run.shared.queue.lock().is_running(run.origin)
            {
                break;
            }
            std::thread::sleep(REST);
        }
        let followed = began.elapsed();
        tracing::debug!("the snapshot took {} later transactions along", sequel.taken().len());
        recent.extend_from_slice(sequel.taken());
        run.ask(MergeSnapshot(ready, image, sequel, recent))??;
        let waited = began.elapsed() - followed;
        tracing::info!(
            "replayed the log on the snapshot in {followed:.1?}; writes waited {waited:.1?}"
        );
        Ok(())
    }

    fn add_sequel(&mut self, sequel: &mut Sequel, pushed: Vec<Txn>) -> Result<(), Error> {
        let due = sequel.take(pushed);
        let writes = due.iter().filter(|txn| txn.control().is_none());
        let rows = Vec::from_iter(writes.map(|txn| (txn.stamp(), txn.rows())));
        let mut bytes = 0;
        for lot in rows.split_inclusive(|(_, rows)| {
            bytes += rows.len();
            bytes >= SEQUEL_LOT_BYTES && std::mem::take(&mut bytes) > 0
        }) {
            self.db.begin()?;
            self.db.apply_together(lot)?;
            self.db.commit()?;
        }
        Ok(())
    }
}

struct Files<'a, 'w> {
    writer: &'a mut Writer<'w>,
    /// Present until the swap.
    ready: Option<Ready>,
    /// The donor's latest transactions, which go into the log only to be served.
    recent: &'a [Txn],
}

fn unswapped<T>(ready: Option<T>) -> T {
    ready.expect("the swap is the last step")
}

impl Handover for Files<'_, '_> {
    type Error = Error;

    fn member(&self) -> MemberId {
        self.writer.member
    }

    fn fleet_state(&self) -> &FleetState {
        &self.writer.replica.fleet_state
    }

    fn follow_log(&mut self) -> Result<(), Error> {
        unswapped(self.ready.as_mut()).follow_to_end(&self.writer.replica)
    }

    fn keep_stranded(&mut self, donor: &FleetState) -> Result<(), Error> {
        let (dir, replica) = (self.writer.dir, &mut self.writer.replica);
        let local = replica.freeze()?;
        stranded::keep_from_replica(
            dir,
            (&local, replica.log.reader(), &replica.fleet_state),
            donor,
        )?;
        let own = (Some(replica.log.reader()), Some(&replica.fleet_state));
        stranded::Stranded::note_seen(dir, own, donor)?;
        replies::copy(&local, &mut unswapped(self.ready.as_mut()).staged.db)
    }

    fn label(&mut self, fleet_state: &FleetState) -> Result<(), Error> {
        let (replica, ready) = (&self.writer.replica, unswapped(self.ready.as_mut()));
        let (Writer { witness, member, shared, .. }, db) = (&*self.writer, &mut ready.staged.db);
        db.begin()?;
        witness.note_snapshot(
            db,
            *member,
            (&replica.fleet_state, fleet_state),
            shared.time_of_day(),
        )?;
        db.commit()?;
        replica.prepare(db, fleet_state)?;
        ready.write_ahead()
    }

    fn become_new_member(&mut self) -> Result<(), Error> {
        let writer = &mut *self.writer;
        (writer.member, writer.restart) = (MemberId(random_id()?), true);
        Identity::save(writer.dir, writer.member, &mut writer.replica)?;
        // Its stranded writes are the operator's to replay or discard, and no repair may apply them.
        writer.replica.log.give_up()?;
        // Until it has caught up, it may lack writes of its own that the fleet has.
        Ok(writer.replica.db.set_hidden(true)?)
    }

    fn swap(&mut self, fleet_state: FleetState) -> Result<(), Error> {
        if !self.writer.restart {
            self.writer.shared.shown.set(&fleet_state);
        }
        self.writer.replica.install(unswapped(self.ready.take()), fleet_state, self.recent)
    }

    fn resume_as(&mut self, member: MemberId) -> Result<(), Error> {
        self.writer.member = member;
        Identity::save(self.writer.dir, member, &mut self.writer.replica)
    }
}

/// The outer error is the live file's, and the inner only the snapshot's.
fn by_damage(failure: Failure<Error>) -> Result<Result<(), Error>, Error> {
    match failure {
        Failure::Refused(why) => Ok(Err(refused(why))),
        Failure::Draft(error) => Ok(Err(error)),
        Failure::Live(error) => Err(error),
    }
}

pub fn go_live(
    writer: &mut Writer,
    ready: Ready,
    image: Manifest,
    sequel: Sequel,
    recent: Vec<Txn>,
) -> Result<Result<(), Error>, Error> {
    let (image, sequel, recent) = (&image, &sequel, &recent[..]);
    let mut files = Files { writer, ready: Some(ready), recent };
    if let Err(failure) = install::finish_merge(&mut files, image, sequel) {
        return by_damage(failure);
    }
    announce(writer).map(Ok)
}

pub(super) fn announce(writer: &mut Writer) -> Result<(), Error> {
    Identity::save(writer.dir, writer.member, &mut writer.replica)?;
    writer.shared.stats.lock().snapshots_installed += 1;
    writer.publish_state();
    writer
        .shared
        .emit(writer.origin, Event::Installed(Box::new(writer.replica.fleet_state.clone())));
    Ok(())
}

/// Ends the run, unless the snapshot is refused.
pub fn replace(
    writer: &mut Writer,
    ready: Ready,
    recent: Vec<Txn>,
) -> Result<Result<(), Error>, Error> {
    let donor = ready.staged.donor.clone();
    if let Err(failure) =
        install::replace(&mut Files { writer, ready: Some(ready), recent: &recent }, &donor)
    {
        return by_damage(failure);
    }
    writer.shared.refusals.lock().clear();
    writer.shared.stats.lock().snapshots_installed += 1;
    Ok(Ok(()))
}
