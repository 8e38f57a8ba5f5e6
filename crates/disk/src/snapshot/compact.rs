//! Gives back the space of deleted rows: the node installs a packed copy of its own file, just as
//! it would a snapshot.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, Instant};

use meshrow_api::Compacted;
use meshrow_store::Database;
use meshrow_store::budget::free_disk;
use rusqlite::Connection;

use super::check_room;
use super::install::Staged;
use super::moment::Moment;
use crate::writer::Writer;
use crate::{Error, Run};
use meshrow_store::StagedFile;

/// How long to wait for the checkpoint that cuts the file. After that a later one does.
const CUT_TIME: Duration = Duration::from_secs(60);
const CUT_PAUSE: Duration = Duration::from_millis(20);
/// A longer WAL is left to the checkpoint thread, so that writes need not wait for it.
const SHORT_WAL: u64 = 16 << 20;
/// SQLite's instructions between looks at the disk.
const STEPS: i32 = 1000;

impl Run {
    /// Rewrites the file without its unused space, while writes go on. This blocks.
    pub fn compact(&self) -> Result<Compacted, Error> {
        let length = || self.shared.db_path.metadata().map(|file| file.len());
        let (scratch, before_bytes) = (self.shared.scratch(), length()?);
        let no_trimming = self.shared.trimming.read();
        let (log, changes) =
            self.on_writer(|it| Ok((it.replica.log.reader().clone(), unlogged(it))))?;
        let Moment { pages, fleet_state, position } = Moment::take(self)?;
        let file = StagedFile::create(&scratch)?;
        file.expect_pages_of(pages.page_bytes() as usize);
        let mut original = meshrow_store::fork(pages, &scratch)?;
        pack(&mut original, &scratch, file.path())?;
        // Its pages go through the WAL and the page journal.
        check_room(&self.shared.db_path, 2 * file.path().metadata()?.len())?;
        let mut db = Database::open_scratch(file.path())?;
        db.order_schema_like(&{ original })?;
        let mut staged = Staged {
            db,
            _file: Some(file),
            donor: fleet_state,
            position,
            keys: Default::default(),
        };
        staged.draw_level(&log)?;
        self.on_writer(move |writer| take_over(writer, staged, changes))??;
        drop(no_trimming);

        let began = Instant::now();
        while !self.on_writer(cut)? && began.elapsed() < CUT_TIME {
            std::thread::sleep(CUT_PAUSE);
        }
        Ok(Compacted { before_bytes, after_bytes: length()? })
    }
}

/// Counts the changes to the file that its log does not have.
fn unlogged(writer: &Writer) -> u64 {
    let stats = writer.shared.stats.lock();
    stats.snapshots_installed + stats.rows_mended
}

/// Nobody knows the copy's size beforehand, so it stops once it has taken half of the free disk.
fn pack(from: &mut Connection, scratch: &Path, to: &Path) -> Result<(), Error> {
    let (dir, least) = (scratch.to_owned(), free_disk(scratch) / 2);
    from.progress_handler(STEPS, Some(move || free_disk(&dir) < least))?;
    // The fork's own file layer would keep the copy to itself. This one notes its checksums.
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
fn take_over(
    writer: &mut Writer,
    mut staged: Staged,
    changes: u64,
) -> Result<Result<(), Error>, Error> {
    if unlogged(writer) != changes {
        return Ok(Err(Error::Storage("the node took rows from a peer's file meanwhile".into())));
    }
    let (replica, began) = (&mut writer.replica, Instant::now());
    let fleet_state = replica.fleet_state.clone();
    let prepared =
        staged.follow_to_end(replica).and_then(|()| replica.prepare(&mut staged.db, &fleet_state));
    if prepared.is_ok() {
        replica.install(&staged.db, fleet_state, &[])?;
        writer.publish_state();
        tracing::info!("compacted data.db; writes waited {:.1?}", began.elapsed());
        std::thread::spawn(move || drop(staged));
    }
    Ok(prepared)
}

/// Takes checkpoints a step further, and says whether the file and its WAL have been cut.
fn cut(writer: &mut Writer) -> Result<bool, Error> {
    let db = &mut writer.replica.db;
    db.tend()?;
    Ok(db.usage()?.wal < SHORT_WAL && db.cut_wal()?)
}
