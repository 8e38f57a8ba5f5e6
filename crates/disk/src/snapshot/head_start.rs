//! Writes an image's pages into the WAL while they arrive, so that little is left when the last has come.
//!
//! Meanwhile no checkpoint runs and other large work waits, so only a node that answers nobody does it.
//! It only saves time: after any failure the install writes the pages itself.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use meshrow_store::{Arrived, Database, Publication};

use super::{Context, chunk_spool};
use crate::Error;
use crate::writer::Writer;
use crate::writer::command::BeginEarlyPublication;

/// It begins once the rest of the image should take this long, and gives up after twice that.
const SPAN: Duration = Duration::from_secs(20);

pub struct HeadStart {
    /// Absent once it has given up.
    file: Option<Arrived>,
    db_bytes: u64,
    /// When the transfer began, and later the publication.
    since: Instant,
    publication: Option<Publication>,
}

impl HeadStart {
    pub fn new(file: Option<Arrived>, db_bytes: u64) -> Self {
        Self { file, db_bytes, since: Instant::now(), publication: None }
    }

    /// Call it often during the transfer.
    pub fn advance(&mut self, context: &Context) {
        match self.write(context) {
            Ok(true) => return,
            Ok(false) => {}
            Err(error) => tracing::debug!("cannot write a snapshot ahead as it arrives: {error}"),
        }
        (self.file, self.publication) = (None, None);
    }

    /// Says whether to go on.
    fn write(&mut self, context: &Context) -> Result<bool, Error> {
        let has_clients = context.run.shared.is_ready.load(Relaxed);
        let Some(file) = self.file.clone().filter(|_| !has_clients) else { return Ok(false) };
        if let Some(publication) = &mut self.publication {
            publication.write_arrived()?;
            return Ok(self.since.elapsed() < 2 * SPAN);
        }
        let (done, spent) = (file.bytes() as f64, self.since.elapsed().as_secs_f64());
        if (self.db_bytes as f64 - done) * spent < done * SPAN.as_secs_f64() {
            // Besides the usual room, each page that the merge changes needs a second frame.
            chunk_spool::check_room(&context.dir.scratch(), self.db_bytes.saturating_mul(9) / 2)?;
            self.publication = context.run.ask(BeginEarlyPublication(file))?;
            self.publication.iter().for_each(|_| self.since = Instant::now());
        }
        Ok(true)
    }

    /// `draft` must be a shadow of the staged file.
    pub fn finish(mut self, draft: &Database) -> Result<Option<Publication>, Error> {
        if let Some(publication) = &mut self.publication {
            publication.turn_to(draft.pages()?);
        }
        Ok(self.publication)
    }
}

pub fn begin(writer: &mut Writer, file: Arrived) -> Result<Option<Publication>, Error> {
    let live = &mut writer.replica.db;
    let may_begin = !writer.room.is_waiting() && !live.is_wal_ending();
    Ok(if may_begin { live.begin_early_publication(file)? } else { None })
}
