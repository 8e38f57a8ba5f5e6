//! Lets one other thread write frames past the end of the write-ahead log, while commits go on.
//!
//! The writer may overwrite those frames whenever it likes. It waits only if it has caught up with
//! the very frames that the other thread is writing.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use parking_lot::{Mutex, MutexGuard};

/// The other thread begins this far past the writer, and twice as far each time that it is overtaken.
/// What the writer has not used of that by the end is filled with frames that say nothing.
const FIRST_LEAD: u32 = 256;
const LONGEST_LEAD: u32 = 8192;

/// How far the writer and that thread have each come in one database's log.
#[derive(Default)]
pub struct Ahead {
    is_taken: AtomicBool,
    /// The writer has touched no frame from this one on.
    claimed: AtomicU32,
    /// The other thread is done with all frames before this one.
    written: AtomicU32,
    /// The number of the [`Turn`] that may write. It is locked while that does.
    turn: Mutex<u64>,
}

/// The right to write ahead.
pub(super) struct Turn {
    number: u64,
    lead: u32,
    /// The frames that it has written since it was last overtaken.
    pub frames: std::ops::Range<u32>,
}

impl Ahead {
    /// The writer must call this before it writes any byte of a frame that comes before `end`.
    pub fn claim(&self, end: u32) {
        if self.is_taken() {
            self.claimed.fetch_max(end, SeqCst);
            if end > self.written.load(SeqCst) {
                drop(self.turn.lock());
            }
        }
    }

    pub fn is_taken(&self) -> bool {
        self.is_taken.load(SeqCst)
    }

    pub(super) fn claimed(&self) -> u32 {
        self.claimed.load(SeqCst)
    }

    /// Call it on the writer's thread, between transactions, when the log has this many frames and cannot
    /// start over. It ends any other turn.
    pub(super) fn take(&self, frames: u32) -> Turn {
        let mut turn = self.turn.lock();
        *turn += 1;
        self.claimed.store(frames, SeqCst);
        self.written.store(frames, SeqCst);
        self.is_taken.store(true, SeqCst);
        Turn { number: *turn, lead: FIRST_LEAD, frames: frames..frames }
    }

    /// Ends this turn, or else whichever is under way.
    pub(super) fn end(&self, which: Option<&Turn>) {
        let mut turn = self.turn.lock();
        if which.is_none_or(|it| it.number == *turn) {
            *turn += 1;
            self.is_taken.store(false, SeqCst);
        }
    }

    /// Fails if the turn has been ended.
    pub(super) fn lock(&self, turn: &Turn) -> io::Result<MutexGuard<'_, u64>> {
        let ended = || io::Error::other("the file was closed, or ran out of room, meanwhile");
        Some(self.turn.lock()).filter(|current| **current == turn.number).ok_or_else(ended)
    }

    /// Has `write` put `count` frames at the number that it is given. They follow the turn's others,
    /// unless the writer has overwritten all of those.
    pub(super) fn append(
        &self,
        turn: &mut Turn,
        count: u32,
        write: impl FnOnce(u32) -> io::Result<()>,
    ) -> io::Result<()> {
        let _alone = self.lock(turn)?;
        let claimed = self.claimed();
        if claimed >= turn.frames.end {
            turn.frames = claimed + turn.lead..claimed + turn.lead;
            turn.lead = LONGEST_LEAD.min(2 * turn.lead);
            self.written.store(turn.frames.end, SeqCst);
        }
        write(turn.frames.end)?;
        turn.frames.end += count;
        self.written.store(turn.frames.end, SeqCst);
        Ok(())
    }
}
