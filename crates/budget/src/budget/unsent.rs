//! The memory that waits for slow clients, on any route.
//!
//! A long reply waits on the heap only while all such replies fit one [share](Waiting) of the budget, and
//! otherwise in a file. From there it leaves in [pieces](Sending), which shrink as more clients wait for
//! one. If those clients' connections still fill the heap, [no more are taken](check_long_reply).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use meshrow_model::ApiError;

use super::heap;

/// A reply under this size is part of what its connection costs.
pub const LONG_REPLY_BYTES: usize = 32 << 10;
/// What TLS may hold for a client that does not read.
pub const TLS_BUFFER_BYTES: usize = 32 << 10;
/// Pieces may take one part in this many of the budget. Those that were cut before a crowd came keep their
/// size, so they can take a few times that.
const PIECES_PART: usize = 64;
const PIECE_BYTES: (usize, usize) = (2 << 10, 64 << 10);
/// This lies between the percentage that subscriptions may fill and the one at which small work stops.
const LONG_REPLIES_UNTIL: usize = 55;

static REPLIES: Share = Share { part: 16, taken: AtomicUsize::new(0) };
/// Subscriptions keep their recent steps even if every listener is prompt, so those would leave replies no room.
static STEPS: Share = Share { part: 8, taken: AtomicUsize::new(0) };
static SENDING: AtomicUsize = AtomicUsize::new(0);

/// Fails unless there is room for a reply that its client may leave unread.
pub fn check_long_reply() -> Result<(), ApiError> {
    let has_room = heap::used() <= heap::memory() / 100 * LONG_REPLIES_UNTIL;
    if has_room { Ok(()) } else { Err(heap::shortage(0)) }
}

struct Share {
    /// It is one part in this many of the budget.
    part: usize,
    taken: AtomicUsize,
}

/// Some bytes of a share, until this is dropped.
pub(crate) struct Waiting {
    share: &'static Share,
    bytes: usize,
}

impl Waiting {
    pub fn reply() -> Self {
        Self { share: &REPLIES, bytes: 0 }
    }

    pub fn step() -> Self {
        Self { share: &STEPS, bytes: 0 }
    }

    /// Makes it cover `bytes`, if there is room.
    pub fn cover(&mut self, bytes: usize) -> bool {
        let more = bytes.next_multiple_of(LONG_REPLY_BYTES).saturating_sub(self.bytes);
        let add = |all| Some(all + more).filter(|all| *all <= heap::memory() / self.share.part);
        let fits = more == 0 || self.share.taken.fetch_update(Relaxed, Relaxed, add).is_ok();
        self.bytes += if fits { more } else { 0 };
        fits
    }

    /// Lasts as long as these bytes do.
    pub fn attach(self, bytes: Bytes) -> Bytes {
        if self.bytes == 0 { bytes } else { attached(bytes, self) }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.share.taken.fetch_sub(self.bytes, Relaxed);
        }
    }
}

/// The same bytes, which keep `tally` until the last of them is dropped.
pub fn attached(bytes: Bytes, tally: impl Send + 'static) -> Bytes {
    struct Both<T>(Bytes, T);
    impl<T> AsRef<[u8]> for Both<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Both(bytes, tally))
}

/// Counts a client that has yet to take a piece of its reply, until this is dropped.
#[must_use]
pub struct Sending(());

impl Sending {
    pub fn begin() -> Self {
        SENDING.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        SENDING.fetch_sub(1, Relaxed);
    }
}

/// How much of a reply to copy for a client, before waiting until it has taken that.
pub fn piece_bytes() -> usize {
    let even = heap::memory() / PIECES_PART / SENDING.load(Relaxed).max(1);
    1 << even.clamp(PIECE_BYTES.0, PIECE_BYTES.1).ilog2()
}
