//! A subscription's recent changes, and how current they are.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use bytes::Bytes;
use meshrow_api::ApiError;
use meshrow_core::mapped;
use meshrow_store::Caller;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::error::{Result as Worked, start_over};
use crate::lines::Lines;
use crate::room::Share;
use crate::watches::Slot;

/// About what a kept chunk costs besides its lines.
const CHUNK_OVERHEAD: usize = 128;
/// However little room there is, a listener may be this many chunks behind.
const LEAST_CHUNKS: usize = 4;

/// Names a subscription. It prints as a UUID, which Corrosion's clients require.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Id(u128);

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hex = format!("{:032x}", self.0);
        f.write_str(&[&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-"))
    }
}

impl FromStr for Id {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(&text.replace('-', ""), 16).map(Self)
    }
}

pub(crate) struct Stream {
    pub id: Id,
    /// Its first client. Its queries stay within that one's grants, through schema changes too.
    pub caller: Caller,
    pub hash: u128,
    pub log: watch::Sender<Log>,
    pub joining: Mutex<Vec<Joiner>>,
    /// When a listener last left it.
    pub left_at: Mutex<Instant>,
    pub has_own_lane: AtomicBool,
    /// Its lane's bell, and its slot there.
    pub bell: Mutex<Option<(Bell, Slot)>>,
}

/// Lists a lane's streams that have ended, or gained or lost a listener. It need not look at the others.
pub(crate) type Bell = Arc<Mutex<Vec<Slot>>>;

/// A listener that waits for its first lines.
pub(crate) struct Joiner {
    pub wants_rows: bool,
    pub reply: oneshot::Sender<Welcome>,
}

pub(crate) struct Welcome {
    /// The columns and the rows. A table's updates have none.
    pub result: Vec<Bytes>,
    pub seconds: f64,
    /// The last change that they include.
    pub last: u64,
}

pub(crate) struct Log {
    chunks: VecDeque<Chunk>,
    /// The id of the last change.
    pub last: u64,
    /// The changes include all that was committed before this.
    current_at: Instant,
    share: Share,
    /// Why a change can make a whole query run again, if it can.
    pub reruns: Option<String>,
    pub ended: Option<ApiError>,
}

/// The changes between two boundaries, one on each line.
struct Chunk {
    /// The id of the change before its first.
    after: u64,
    /// The log's `current_at` before this came.
    was_current_at: Instant,
    lines: Bytes,
    weight: usize,
}

impl Stream {
    pub fn new(caller: Caller, hash: u128, share: Share) -> Self {
        // Ids start at a random number, so that an id from another life of the same query, or from
        // another node, is never taken for one of these. They stay exact as JavaScript's numbers.
        let last = fastrand::u64(1 << 32..1 << 52);
        let log = Log {
            chunks: VecDeque::new(),
            last,
            current_at: Instant::now(),
            share,
            reruns: None,
            ended: None,
        };
        let (log, joining) = (watch::Sender::new(log), Mutex::default());
        let (left_at, has_own_lane) = (Mutex::new(Instant::now()), AtomicBool::new(false));
        let (id, bell) = (Id(fastrand::u128(..)), Mutex::default());
        Self { id, caller, hash, log, joining, left_at, has_own_lane, bell }
    }

    /// Between lanes nobody hears this, but a lane looks at each arrival.
    pub fn ring(&self) {
        self.bell.lock().iter().for_each(|(bell, slot)| bell.lock().push(*slot));
    }

    pub fn has_listeners(&self) -> bool {
        self.log.receiver_count() > 0
    }

    pub fn take_joiners(&self) -> Vec<Joiner> {
        std::mem::take(&mut self.joining.lock())
    }

    pub fn last_id(&self) -> u64 {
        self.log.borrow().last
    }

    /// Notes that no change is missing from what was committed before `moment`.
    pub fn set_current(&self, moment: Instant) {
        self.log.send_if_modified(|log| {
            log.current_at = moment.max(log.current_at);
            false
        });
    }

    pub fn set_reruns(&self, reason: Option<&str>) {
        self.log.send_if_modified(|log| {
            let differs = log.reruns.as_deref() != reason;
            if differs {
                log.reruns = reason.map(str::to_owned);
            }
            differs
        });
    }

    /// Appends the changes up to `moment`, and keeps up to `keep` bytes of the latest.
    pub fn publish(&self, changes: Lines, moment: Instant, keep: usize) -> Worked<()> {
        let after = self.last_id();
        let last = after + changes.count;
        let lines = changes.finish()?;
        // One large chunk, which is on disk, must not push out those that listeners are about to read.
        let weight = (lines.len() + CHUNK_OVERHEAD).min(keep / 4);
        self.log.send_if_modified(|log| {
            if log.ended.is_some() {
                return false;
            }
            let was_current_at = std::mem::replace(&mut log.current_at, moment);
            log.chunks.push_back(Chunk { after, was_current_at, lines, weight });
            log.last = last;
            log.share.want(keep);
            log.share.take(weight);
            while log.chunks.len() > LEAST_CHUNKS
                && log.share.is_exceeded()
                && let Some(old) = log.chunks.pop_front()
            {
                log.share.give_back(old.weight);
            }
            true
        });
        Ok(())
    }

    pub fn end(&self, error: ApiError) {
        self.log.send_modify(|log| {
            log.ended.get_or_insert(error);
        });
        self.ring();
    }

    pub fn has_ended(&self) -> bool {
        self.log.borrow().ended.is_some()
    }
}

impl Log {
    /// The lines from the change after `last` to the next boundary, and the id there.
    pub fn after(&self, last: u64) -> Result<Option<(Bytes, u64)>, ApiError> {
        if last == self.last {
            return Ok(None);
        }
        let next = self.chunks.partition_point(|chunk| chunk.after <= last);
        if next == 0 || last > self.last {
            return Err(start_over(format!("this subscription lacks the changes after {last}")));
        }
        let Chunk { after, lines, .. } = &self.chunks[next - 1];
        let seen = lines.split_inclusive(|byte| *byte == b'\n').take((last - after) as usize);
        let seen = seen.map(<[u8]>::len).sum::<usize>();
        mapped::confirm(&lines[..seen]);
        let lines = lines.slice(seen..);
        Ok(Some((lines, self.chunks.get(next).map_or(self.last, |chunk| chunk.after))))
    }

    /// The last moment at which the boundary after the change `last` was known to be the latest.
    pub fn current_at(&self, last: u64) -> Instant {
        let next = self.chunks.get(self.chunks.partition_point(|chunk| chunk.after < last));
        next.map_or(self.current_at, |chunk| chunk.was_current_at)
    }
}
