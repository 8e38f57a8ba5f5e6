//! The files and threads for [`meshrow_core::replica::install`], which decides.
//!
//! The draft is a staged file, or a fork of the live one. The writer copies its pages over the live
//! file in one synced SQLite transaction, so a crash before that commit leaves the old state.

use std::io::{self, Read};
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use meshrow_core::control::Decree;
use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::MemberId;
use meshrow_core::replica::install::{self, Direction, Draft, Failure, Handover};
use meshrow_core::transfer::Manifest;
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_store::budget::free_disk;
use meshrow_store::{Database, StagedFile};

use super::changes::{self, ChunkReader};
use super::difference::{self, with_changes_of};
use super::moment::{self, Moment};
use super::receive::Received;
use super::{Context, chunk_spool, memory};
use crate::identity::Identity;
use crate::replica::{Replica, carry_out_decree};
use crate::replies::used::UsedKeys;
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
    pub donor: FleetState,
    /// It holds the donor's transactions and this node's log up to here.
    pub position: Position,
    /// The keys in the donor's list that the live file's lacked.
    pub keys: UsedKeys,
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

/// Installs an image in place of an expelled node's state.
pub fn replace_with(context: &Context, donor: FleetState, image: Received) -> Result<(), Error> {
    let mut db = Database::open_scratch(image.staged.path())?;
    // This node's own state is about to go, and it answers nobody meanwhile.
    meshrow_store::check_structure(db.connection())?;
    replies::create_table(&mut db)?;
    let own = UsedKeys::of(&context.run.on_writer(|writer| writer.replica.freeze())?)?;
    let keys = UsedKeys::of(db.connection())?.without(&own);
    let staged = Staged { db, _file: Some(image.staged), donor, position: 0, keys };
    context.run.on_writer(move |writer| replace(writer, staged, &image.recent))?
}

/// Merges an image of pages with this node's state. The work on this node's side begins at once.
pub fn merge_with(context: &Context, image: Awaited) -> Result<(), Error> {
    // The log must keep what the node takes from here on.
    let _no_trimming = context.run.shared.trimming.read();
    let local = Moment::take(context.run)?;
    let direction = install::direction(&local.fleet_state, &image.manifest, context.run.member);
    let (staged, recent) = if let Direction::IntoImage { has_own } = direction.map_err(refused)? {
        merge_into_image(context, local, &image, has_own)?
    } else {
        let Moment { pages, fleet_state, .. } = local;
        drop(pages);
        let Received { staged, recent } = image.wait()?;
        let file = staged.connect()?;
        file.execute_batch("BEGIN")?;
        let keys = UsedKeys::of(&file)?;
        let merge = |theirs: ChunkReader| merge_into_local(context, &image.manifest, keys, theirs);
        (with_changes_of(context.dir, file, &fleet_state, image.cancel, merge)?, recent)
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
    let keys = manifest.fleet_state.has_format_4().then(|| UsedKeys::read_from(&mut image));
    let keys = keys.transpose()?.unwrap_or_default();
    let staged = merge_into_local(context, &manifest, keys, &mut image)?;
    // The transfer must end before the install does.
    io::copy(&mut image, &mut io::sink())?;
    staged.finish(context, manifest, recent)
}

fn refused(why: &str) -> Error {
    Error::Storage(why.into())
}

fn merge_into_image(
    context: &Context,
    local: Moment,
    image: &Awaited,
    has_own: bool,
) -> Result<(Staged, Vec<Txn>), Error> {
    let (Moment { pages, position, .. }, donor) = (local, &image.manifest.fleet_state);
    let open = |ours: Option<ChunkReader>| {
        let Received { staged, recent } = image.wait()?;
        let mut db = Database::open_scratch(staged.path())?;
        ours.map(|ours| difference::merge(ours, &mut db, donor, None)).transpose()?;
        // Replies that come later are in the log, and repeating some does no harm.
        let live = context.run.on_writer(|writer| writer.replica.freeze())?;
        replies::copy(&live, &mut db)?;
        let keys = UsedKeys::swap_in(&live, &mut db)?;
        Ok((Staged { db, _file: Some(staged), donor: donor.clone(), position, keys }, recent))
    };
    if !has_own {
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
    keys: UsedKeys,
    changes: impl Read + Send,
) -> Result<Staged, Error> {
    let (scratch, began) = (context.dir.scratch(), Instant::now());
    // The pages that change, all of them again in the WAL, and the growth of the live file.
    chunk_spool::check_room(&scratch, context.run.shared.stats.lock().db_bytes * 5 / 2)?;
    context.run.on_writer(|writer| {
        writer.replica.db.make_room_to_merge()?;
        memory::give_back();
        Ok(())
    })?;
    let Moment { pages, fleet_state, position } = Moment::take(context.run)?;
    install::merged_fleet_state(&fleet_state, image, context.run.member).map_err(refused)?;
    let original = moment::read(pages.clone(), context.dir)?;
    let mut db = Database::fork(pages, &scratch)?;
    difference::merge(changes, &mut db, &fleet_state, Some(original))?;
    tracing::info!("merged a snapshot into this node's rows in {:.1?}", began.elapsed());
    let keys = keys.without(&UsedKeys::of(db.connection())?);
    Ok(Staged { db, _file: None, donor: image.fleet_state.clone(), position, keys })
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

    /// Takes the last of what the live file has, while the writer waits.
    pub fn follow_to_end(&mut self, live: &Replica) -> Result<(), Error> {
        self.follow(live.log.reader())?;
        let mut later = UsedKeys::since_copy(live.db.connection(), self.db.connection())?;
        self.db.begin()?;
        later.save(&mut self.db)?;
        self.keys.clone().save(&mut self.db)?;
        Ok(self.db.commit()?)
    }

    /// Applies what the node has logged since.
    fn follow(&mut self, log: &Reader) -> Result<(), Error> {
        self.db.begin()?;
        for (count, record) in log.replay(self.position)?.enumerate() {
            let (end, record) = record?;
            let txn = Txn::decode(record.payload).map_err(|e| Error::Storage(e.to_string()))?;
            install::follow(&mut Tables(&mut self.db), &self.donor, &txn)?;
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

struct Tables<'a>(&'a mut Database);

impl Draft for Tables<'_> {
    type Error = meshrow_store::Error;

    fn apply_rows(&mut self, txn: &Txn) -> Result<(), Self::Error> {
        self.0.apply_rows(txn.stamp(), txn.rows()).map(drop)
    }

    fn apply_decree(&mut self, _: u64, decree: &Decree) -> Result<(), Self::Error> {
        carry_out_decree(self.0, decree).map(drop)
    }
}

struct Files<'a, 'w> {
    writer: &'a mut Writer<'w>,
    staged: Staged,
    /// The donor's latest transactions, which go into the log only to be served.
    recent: &'a [Txn],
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
        self.staged.follow_to_end(&self.writer.replica)
    }

    fn keep_stranded(&mut self, donor: &FleetState) -> Result<(), Error> {
        let (dir, replica) = (self.writer.dir, &mut self.writer.replica);
        let local = replica.freeze()?;
        stranded::keep_from_replica(
            dir,
            (&local, replica.log.reader(), &replica.fleet_state),
            donor,
        )?;
        replies::copy(&local, &mut self.staged.db)
    }

    fn label(&mut self, fleet_state: &FleetState) -> Result<(), Error> {
        let replica = &self.writer.replica;
        let lacked = self.recent.iter().filter(|txn| !replica.fleet_state.contains(txn.id()));
        self.staged.db.begin()?;
        self.staged.keys.regain(self.writer.member, &mut self.staged.db)?;
        // A donor of an earlier release has only these.
        for note in
            lacked.filter_map(|txn| replies::note_of_regained(fleet_state, self.writer.member, txn))
        {
            replies::save(&mut self.staged.db, &note)?;
        }
        crate::audit::copy::mark(&mut self.staged.db)?;
        self.staged.db.commit()?;
        replica.prepare(&mut self.staged.db, fleet_state)?;
        // This is the last step whose failure costs only the snapshot. The page journal will get the
        // draft's room.
        let file = &self.writer.shared.db_path;
        let enough = free_disk(file).saturating_sub(chunk_spool::RESERVE);
        let needed = replica.db.room_to_replace_with(&self.staged.db, enough)?;
        Ok(chunk_spool::check_room(file, needed)?)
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
        self.writer.replica.install(&self.staged.db, fleet_state, self.recent)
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

fn go_live(
    writer: &mut Writer,
    staged: Staged,
    image: &Manifest,
    recent: &[Txn],
) -> Result<Result<(), Error>, Error> {
    let mut files = Files { writer, staged, recent };
    if let Err(failure) = install::finish_merge(&mut files, image) {
        return by_damage(failure);
    }
    let Files { writer, staged, .. } = files;
    announce(writer)?;
    // Freeing a large file's pages takes a while, and the writer has better things to do.
    std::thread::spawn(move || drop(staged));
    Ok(Ok(()))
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
fn replace(
    writer: &mut Writer,
    staged: Staged,
    recent: &[Txn],
) -> Result<Result<(), Error>, Error> {
    let donor = staged.donor.clone();
    if let Err(failure) = install::replace(&mut Files { writer, staged, recent }, &donor) {
        return by_damage(failure);
    }
    writer.shared.stats.lock().snapshots_installed += 1;
    Ok(Ok(()))
}
