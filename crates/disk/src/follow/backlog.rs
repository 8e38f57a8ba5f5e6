//! What a follower has received and has yet to show. With a delay it waits in nameless files, which
//! no restart needs.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::Batch;
use meshrow_store::budget;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::draft::Draft;
use crate::Error;

/// The stream is not read while this much waits in memory.
const MEMORY_BYTES: usize = 16 << 20;
const FILE_BYTES: u64 = 64 << 20;

/// Something to show.
pub struct Item(pub(super) Content);

pub(super) enum Content {
    Batches(Vec<Batch>, Option<OwnedSemaphorePermit>),
    Spilled(Spilled),
    /// With its outline, and whether it lacks something that the follower has shown.
    Draft(Box<(Draft, FleetState, bool)>),
}

pub(super) struct Spilled {
    file: Arc<File>,
    offset: u64,
    len: usize,
    crc: u32,
}

impl Item {
    /// `None` for a draft, which is shown by itself.
    pub(super) fn bytes(&self) -> Option<usize> {
        match &self.0 {
            Content::Batches(batches, _) => Some(bytes_of(batches)),
            Content::Spilled(spilled) => Some(spilled.len),
            Content::Draft(_) => None,
        }
    }
}

fn bytes_of(batches: &[Batch]) -> usize {
    batches.iter().map(|it| it.body().len()).sum()
}

impl Spilled {
    pub fn read(&self) -> Result<Vec<Batch>, Error> {
        let mut bytes = vec![0; self.len];
        self.file.read_exact_at(&mut bytes, self.offset)?;
        let bodies = postcard::from_bytes::<Vec<Bytes>>(&bytes).ok();
        let bodies = bodies.filter(|_| crc32fast::hash(&bytes) == self.crc);
        let batches =
            bodies.and_then(|it| it.into_iter().map(|it| Batch::from_body(0, it).ok()).collect());
        batches.ok_or_else(|| Error::Storage("delayed changes were damaged on the disk".into()))
    }
}

pub struct Backlog {
    room: Arc<Semaphore>,
    /// Present if there is a delay.
    scratch: Option<PathBuf>,
    /// The file that is being filled, and its length.
    file: Option<(Arc<File>, u64)>,
}

impl Backlog {
    pub(super) fn new(scratch: Option<PathBuf>) -> Self {
        Self { room: Arc::new(Semaphore::new(MEMORY_BYTES)), scratch, file: None }
    }

    /// Waits while too much is waiting.
    pub async fn hold(&mut self, batches: Vec<Batch>) -> Result<Item, Error> {
        let Some(scratch) = &self.scratch else {
            let bytes = (bytes_of(&batches) + size_of_val(&batches[..])).min(MEMORY_BYTES);
            let room = self.room.clone().acquire_many_owned(bytes as u32).await.ok();
            return Ok(Item(Content::Batches(batches, room)));
        };
        let bytes = postcard::to_stdvec(&Vec::from_iter(batches.iter().map(Batch::body)))?;
        let (file, offset) = match self.file.take().filter(|it| it.1 < FILE_BYTES) {
            Some(open) => open,
            None => (Arc::new(tempfile::tempfile_in(scratch)?), 0),
        };
        // The file and the log must still have room for what is shown.
        if budget::free_disk(scratch) < bytes.len() as u64 + 2 * FILE_BYTES {
            return Err(Error::Storage("the disk has no room for more delayed changes".into()));
        }
        file.write_all_at(&bytes, offset)?;
        self.file = Some((file.clone(), offset + bytes.len() as u64));
        let (len, crc) = (bytes.len(), crc32fast::hash(&bytes));
        Ok(Item(Content::Spilled(Spilled { file, offset, len, crc })))
    }
}
