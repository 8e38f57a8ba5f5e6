//! Makes the kernel's writeback leave room for the log's syncs.
//!
//! Linux writes a file's old changes back all at once. On a disk that has a cap on operations, each sync
//! then waits behind as many of those as the kernel has queued. It shortens that queue only when it
//! sees reads wait, and a node whose files are cached reads nothing. So while syncs are slow, a thread
//! reads one block from the disk now and then. `journal/capped-disk.md` has the figures.

use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError, TrySendError};
use std::thread;
use std::time::{Duration, Instant};

use crate::format::BLOCK;

const SLOW_SYNC: Duration = Duration::from_millis(5);
/// The kernel goes by the quickest read of each tenth of a second.
const READ_EVERY: Duration = Duration::from_millis(50);
/// Syncs are quick while the brake works, so it must outlast them.
const HOLD: Duration = Duration::from_secs(3);

/// Dropping it ends the thread.
#[derive(Debug, Default)]
pub(crate) struct Brake {
    thread: Option<SyncSender<()>>,
    last_slow: Option<Instant>,
}

#[repr(align(4096))]
struct Block([u8; BLOCK]);

impl Brake {
    pub fn is_on(&self) -> bool {
        self.last_slow.is_some_and(|at| at.elapsed() < HOLD)
    }

    /// Notes how long a sync of the log in `dir` took.
    pub fn note(&mut self, took: Duration, dir: &Path) {
        let is_over = |it: &SyncSender<()>| it.try_send(()) == Err(TrySendError::Disconnected(()));
        if took < SLOW_SYNC {
            return;
        }
        self.last_slow = Some(Instant::now());
        if self.thread.as_ref().is_none_or(is_over) {
            let ((news, slow_syncs), dir) = (mpsc::sync_channel(1), dir.to_owned());
            // Without it, syncs are only slower.
            let work = move || _ = read_while_slow(&dir, &slow_syncs);
            self.thread =
                thread::Builder::new().name("brake".into()).spawn(work).ok().map(|_| news);
        }
    }
}

fn read_while_slow(dir: &Path, slow_syncs: &Receiver<()>) -> io::Result<()> {
    // A direct read of the log itself would lock out its writer.
    let (mut file, mut block) = (tempfile::tempfile_in(dir)?, Block([1; BLOCK]));
    #[cfg(target_os = "linux")]
    rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT)?;
    file.write_all(&block.0)?;
    let mut last_slow = Instant::now();
    while last_slow.elapsed() < HOLD {
        file.read_exact_at(&mut block.0, 0)?;
        thread::sleep(READ_EVERY);
        match slow_syncs.try_recv() {
            Ok(()) => last_slow = Instant::now(),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => break,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_reads_only_after_a_slow_sync_and_leaves_no_file() {
        let (dir, mut brake) = (tempfile::tempdir().unwrap(), Brake::default());
        brake.note(SLOW_SYNC / 2, dir.path());
        assert!(brake.thread.is_none());
        brake.note(SLOW_SYNC, dir.path());
        assert!(brake.thread.is_some());

        let (news, slow_syncs) = mpsc::sync_channel(1);
        news.send(()).map(|()| drop(news)).unwrap();
        let read = read_while_slow(dir.path(), &slow_syncs);
        // Some file systems, which have no disk to share, refuse direct reads.
        assert!(
            read.as_ref().err().is_none_or(|it| it.kind() == io::ErrorKind::InvalidInput),
            "{read:?}"
        );
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    }
}
