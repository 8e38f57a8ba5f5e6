//! Syncs the file on a thread of its own, and then removes the journals before the current one.
//!
//! A cloud disk that is driven to its limit holds up every write, the log's too. So the file is
//! written a part at a time, with pauses.

use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::journal::Folder;
use super::wal::WAL_HEADER;
use crate::file::mapped::Mapped;

const STEP: u64 = 512 << 10;
/// It takes this part of the time in which the journals filled, and a minute at most.
const TIME_SHARE: f64 = 0.75;
const LONGEST: Duration = Duration::from_secs(60);

/// It goes at least this much faster than the next journal fills.
const LEAD: f64 = 1.25;

pub(super) struct Job {
    pub main: Mapped,
    pub wal: Mapped,
    pub folder: Folder,
    pub current: u64,
    pub page_size: u64,
    pub filled_in: Duration,
}

/// It hurries if it is dropped.
pub(super) struct Flush {
    thread: JoinHandle<io::Result<()>>,
    /// The part of the file that should be written by now.
    due: Sender<f64>,
}

impl Flush {
    pub fn start(job: Job) -> io::Result<Self> {
        let (due, told) = mpsc::channel();
        let thread = std::thread::Builder::new().name("flush".into()).spawn(move || {
            job.sync(&told)?;
            let pages = (job.main.file().metadata()?.len() / job.page_size) as u32;
            let checksums = job.main.checksums().of_file(pages);
            super::saved_checksums::save(&job.folder.saved_checksums(), &checksums);
            job.folder.remove_before(job.current)
        })?;
        Ok(Self { thread, due })
    }

    /// Makes it sync the rest at once.
    pub fn hurry(&self) {
        let _ = self.due.send(f64::INFINITY);
    }

    /// The next journal has so many `bytes`. The flush should end well before it has `most`.
    pub fn keep_ahead_of(&self, bytes: u64, most: u64) {
        match bytes < most {
            true => _ = self.due.send(LEAD * bytes as f64 / most as f64),
            false => self.hurry(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn join(self) -> io::Result<()> {
        self.thread.join().unwrap_or_else(|_| Err(io::Error::other("the flush panicked")))
    }
}

impl Job {
    fn sync(&self, told: &Receiver<f64>) -> io::Result<()> {
        let (main, len, began) = (&self.main, self.main.file().metadata()?.len(), Instant::now());
        let time = LONGEST.min(self.filled_in.mul_f64(TIME_SHARE));
        let mut due = 0.0;
        for offset in (0..len).step_by(STEP as usize) {
            let part = offset as f64 / len as f64;
            while due < f64::INFINITY {
                let at = if part < due { Duration::ZERO } else { time.mul_f64(part) };
                due = match told.recv_timeout(at.saturating_sub(began.elapsed())) {
                    Err(RecvTimeoutError::Timeout) => break,
                    news => news.unwrap_or(f64::INFINITY),
                };
            }
            if due == f64::INFINITY {
                return main.sync().and_then(|()| self.sync_wal_header());
            }
            main.synced(crate::file::copy::write_out(main.file(), offset, STEP, true))?;
        }
        // A whole sync would write, all at once, every page that has changed again since its step.
        main.sync_written_out()?;
        self.sync_wal_header()
    }

    /// So the disk has no log that only the older journals know. Its frames are in the current one, as far
    /// as anything relies on them.
    fn sync_wal_header(&self) -> io::Result<()> {
        let wal = &self.wal;
        wal.synced(crate::file::copy::write_out(wal.file(), 0, WAL_HEADER as u64, true))?;
        wal.sync_written_out()
    }
}
