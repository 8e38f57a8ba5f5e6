//! Writes the changed pages of a file that does not fit in memory to the disk, steadily.
//!
//! They have to go there soon, to make room. Left to itself the kernel waits until it is short, and then writes
//! them all at once, which holds up both the log's syncs and the writer's reads.

use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::file::cold;
use crate::file::copy::write_out;
use crate::file::mapped::Mapped;

const PAUSE: Duration = Duration::from_millis(5);
/// It goes round the file in a step for each part of the cache of this size, so in 4 s for 400 MiB.
const CACHE_PER_STEP: u64 = 512 << 10;

/// Dropping it ends the thread.
pub(super) struct Trickle(Option<(Sender<()>, JoinHandle<()>)>);

impl Trickle {
    /// `None` if the file fits, or if there is no thread to be had.
    pub fn start(main: &Mapped, len: u64) -> Option<Self> {
        (len > cold::cache_bytes()).then_some(())?;
        let (main, (alive, end)) = (main.clone(), mpsc::channel());
        // The file's next sync reports any failure.
        let work = move || _ = go_round(&main, &end);
        let thread = thread::Builder::new().name("trickle".into()).spawn(work).ok()?;
        Some(Self(Some((alive, thread))))
    }
}

impl Drop for Trickle {
    fn drop(&mut self) {
        self.0.take().map(|(alive, thread)| (drop(alive), thread.join()));
    }
}

fn go_round(main: &Mapped, end: &Receiver<()>) -> io::Result<()> {
    let mut at = 0;
    while end.recv_timeout(PAUSE) == Err(RecvTimeoutError::Timeout) {
        let (len, cache) = (main.file().metadata()?.len(), cold::cache_bytes());
        if len > cache {
            let step = len.div_ceil(cache / CACHE_PER_STEP + 1);
            // A call that waited would take the report of a failure from a sync on another thread.
            write_out(main.file(), at, step, false)?;
            at = if at + step < len { at + step } else { 0 };
        }
    }
    Ok(())
}
