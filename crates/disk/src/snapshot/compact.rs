//! Gives back the space of deleted rows: the node installs a packed copy of its own file, just as
//! it would a snapshot.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, Instant};

use meshrow_model::Compacted;
use meshrow_store::budget::free_disk;
use meshrow_store::{Commit, Database, Durability, StagedFile};
use rusqlite::Connection;

use super::check_room;
use super::moment::Moment;
use crate::large::{Ready, Staged, Unlogged};
use crate::writer::Writer;
use crate::writer::command::{CutWal, GiveBackRoom, Look, ShowCompacted};
use crate::{Error, Run};

/// How long to wait for the checkpoint that cuts the file. After that a later one does.
const CUT_TIME: Duration = Duration::from_secs(60);
/// The same, if reads are in its way. They may go on overlapping for ever.
const READS_TIME: Duration = Duration::from_secs(10);
const CUT_PAUSE: Duration = Duration::from_millis(20);
/// A longer WAL is left to the checkpoint thread, so that writes need not wait for it. With pages
/// of 4 KiB, that thread begins just below this length.
const SHORT_WAL: u64 = 24 << 20;
/// Each snapshot spoils a copy, and the end of a partition may bring a few in a row.
const TRIES: usize = 8;
/// SQLite's instructions between looks at the disk.
const STEPS: i32 = 1000;

impl Run {
    /// Rewrites the file without its unused space, while writes go on. This blocks.
    pub fn compact(&self) -> Result<Compacted, Error> {
        let length = || self.shared.db_path.metadata().map(|file| file.len());
        let before_bytes = length()?;
        for _ in 0..TRIES {
            if self.install_packed_copy()? {
                self.await_cut()?;
                return Ok(Compacted { before_bytes, after_bytes: length()? });
            }
        }
        let why = "the node keeps taking rows from peers' files; try again once it has caught up";
        Err(Error::Storage(why.into()))
    }

    /// Gives false if the node took rows from a peer's file meanwhile, since the copy lacks those.
    fn install_packed_copy(&self) -> Result<bool, Error> {
        let began = Unlogged::so_far(&self.shared);
        let Err(error) = self.pack_and_install(began) else { return Ok(true) };
        // The writer counts those rows a moment after they have spoilt the copy.
        let is_spoilt = self.ask(Look).map(|it| it.unlogged.rows != began.rows);
        if matches!(is_spoilt, Ok(true)) { Ok(false) } else { Err(error) }
    }

    fn pack_and_install(&self, began: Unlogged) -> Result<(), Error> {
        let scratch = self.shared.scratch();
        let _no_trimming = self.shared.trimming.read();
        let Moment { pages, fleet_state, position } = Moment::take(self)?;
        let file = StagedFile::create(&scratch)?;
        file.expect_pages_of(pages.page_bytes() as usize);
        let mut original = meshrow_store::shadow(pages, &scratch)?;
        pack(&mut original, &scratch, file.path())?;
        // Its pages go through the WAL and the page journal.
        let needed = 2 * file.path().metadata()?.len();
        let mut db = Database::open_scratch(file.path())?;
        db.order_schema_like(&{ original })?;
        self.make_room(&self.shared.db_path, needed);
        check_room(&self.shared.db_path, needed)?;
        // Or it could undo a build that ends meanwhile.
        db.build_indexes()?;
        let staged = Staged { db, _file: Some(file), donor: fleet_state, position };
        let _alone = self.shared.rearranging.write();
        let ready = staged.approach(&self.link(), Durability::Synced, || true)?;
        self.ask(ShowCompacted(ready, began))?
    }

    /// If the disk at `path` lacks these bytes, has the WAL and the page journal give back theirs. A large write or a
    /// recovery leaves them long, and only further commits would end that. This blocks.
    pub(super) fn make_room(&self, path: &Path, bytes: u64) {
        let began = Instant::now();
        while check_room(path, bytes).is_err()
            && began.elapsed() < CUT_TIME
            && self.ask(GiveBackRoom(began.elapsed())).is_ok_and(|is_done| !is_done)
        {
            std::thread::sleep(CUT_PAUSE);
        }
    }

    fn await_cut(&self) -> Result<(), Error> {
        let began = Instant::now();
        while !self.ask(CutWal(began.elapsed()))? && began.elapsed() < CUT_TIME {
            std::thread::sleep(CUT_PAUSE);
        }
        Ok(())
    }
}

/// Nobody knows the copy's size beforehand, so it stops once it has taken half of the free disk.
fn pack(from: &mut Connection, scratch: &Path, to: &Path) -> Result<(), Error> {
    let (dir, least) = (scratch.to_owned(), free_disk(scratch) / 2);
    from.progress_handler(STEPS, Some(move || free_disk(&dir) < least))?;
    // The shadow's own file layer would keep the copy to itself. This one notes its checksums.
    let escaped: String = to.as_os_str().as_bytes().iter().map(|it| format!("%{it:02x}")).collect();
    let packed = from.execute("VACUUM INTO ?", [format!("file:{escaped}?vfs=meshrow")]);
    packed.map(drop).map_err(|error| match error.sqlite_error_code() {
        Some(rusqlite::ErrorCode::OperationInterrupted) => Error::Storage(format!(
            "the copy needs over {} MiB, half of the free disk",
            least >> 20
        )),
        _ => error.into(),
    })
}

/// The outer error is the live file's, and the inner only the copy's.
pub fn take_over(
    writer: &mut Writer,
    ready: Ready,
    began: Unlogged,
) -> Result<Result<(), Error>, Error> {
    if Unlogged::so_far(writer.shared).rows != began.rows {
        return Ok(Err(Error::Storage("the node took rows from a peer's file meanwhile".into())));
    }
    let began = Instant::now();
    // The rows are the same, and only their pages differ.
    let shown = writer.rearrange(ready, Commit { schema: true, ..Commit::default() })?;
    Ok(shown
        .inspect(|()| tracing::info!("compacted data.db; writes waited {:.1?}", began.elapsed())))
}

/// Takes checkpoints a step further, and says whether the file and its WAL have been cut, or reads prevent it.
pub fn cut(writer: &mut Writer, waited: Duration) -> Result<bool, Error> {
    let db = &mut writer.replica.db;
    db.tend()?;
    let is_cut = match db.usage()?.wal < SHORT_WAL {
        true => db.cut_wal()?,
        false => db.look_at_held_read().map(|()| false)?,
    };
    Ok(is_cut || is_held(db, waited))
}

/// The same, until the page journal has ended too.
pub fn give_back_room(writer: &mut Writer, waited: Duration) -> Result<bool, Error> {
    let are_patches_gone = writer.replica.db.hurry_patches()?;
    Ok(cut(writer, waited)? && are_patches_gone || is_held(&writer.replica.db, waited))
}

fn is_held(db: &Database, waited: Duration) -> bool {
    waited > READS_TIME && db.wal_held_for() > Some(READS_TIME)
}
