//! A subscription's recent changes, and the listeners that follow them at their own pace.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshrow_api::{ApiError, Code, QueryEvent};
use meshrow_store::Feed;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::error::{Result as Worked, start_over};
use crate::lines::{Lines, line};
use crate::room::Share;

/// How long a listener that asked for boundaries goes without a line.
const HEARTBEAT: Duration = Duration::from_secs(5);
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

/// Where a listener starts, and what it is sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Start {
    /// The last change that it has. Without one, it first gets the whole result.
    pub from: Option<u64>,
    /// Leaves the rows out of that result.
    pub skip_rows: bool,
    /// Marks each point at which the changes so far make up whole transactions.
    pub boundaries: bool,
}

pub(crate) struct Stream {
    pub id: Id,
    pub hash: u128,
    log: watch::Sender<Log>,
    joining: Mutex<Vec<Joiner>>,
}

/// A listener that waits for its first lines.
pub(crate) struct Joiner {
    pub wants_rows: bool,
    /// Takes those lines, and the last change that they include.
    pub reply: oneshot::Sender<(Vec<Bytes>, u64)>,
}

struct Log {
    chunks: VecDeque<Chunk>,
    /// The id of the last change.
    last: u64,
    share: Share,
    ended: Option<ApiError>,
}

/// The changes between two boundaries.
struct Chunk {
    /// The id of the change before its first.
    after: u64,
    /// One line for each change, and then the boundary's.
    lines: Bytes,
    boundary_len: usize,
    weight: usize,
}

impl Stream {
    pub fn new(hash: u128, share: Share) -> Self {
        // Ids start at a random number, so that an id from another life of the same query, or from
        // another node, is never taken for one of these. They stay exact as JavaScript's numbers.
        let last = fastrand::u64(1 << 32..1 << 52);
        let log = Log { chunks: VecDeque::new(), last, share, ended: None };
        let (log, joining) = (watch::Sender::new(log), Mutex::default());
        Self { id: Id(fastrand::u128(..)), hash, log, joining }
    }

    pub fn listener(self: &Arc<Self>, start: Start) -> Listener {
        let (stream, log) = (self.clone(), self.log.subscribe());
        Listener { stream, log, start, ready: VecDeque::new(), last: 0, done: false }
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

    /// Appends changes and a boundary, and keeps up to `keep` bytes of the latest.
    pub fn publish(&self, changes: Lines, keep: usize) -> Worked<()> {
        let after = self.last_id();
        let last = after + changes.count;
        let boundary = line(&QueryEvent::Boundary { change_id: last });
        let lines = changes.finish(&boundary)?;
        // One large chunk, which is on disk, must not push out those that listeners are about to read.
        let weight = (lines.len() + CHUNK_OVERHEAD).min(keep / 4);
        self.log.send_if_modified(|log| {
            if log.ended.is_some() {
                return false;
            }
            log.chunks.push_back(Chunk { after, lines, boundary_len: boundary.len(), weight });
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
    }

    pub fn has_ended(&self) -> bool {
        self.log.borrow().ended.is_some()
    }
}

impl Log {
    /// The lines from the change after `last` to the next boundary, and the id there.
    fn after(&self, last: u64, boundaries: bool) -> Result<Option<(Bytes, u64)>, ApiError> {
        if last == self.last {
            return Ok(None);
        }
        let next = self.chunks.partition_point(|chunk| chunk.after <= last);
        if next == 0 || last > self.last {
            return Err(start_over(format!("this subscription lacks the changes after {last}")));
        }
        let Chunk { after, lines, boundary_len, .. } = &self.chunks[next - 1];
        let seen = lines.split_inclusive(|byte| *byte == b'\n').take((last - after) as usize);
        let end = lines.len() - if boundaries { 0 } else { *boundary_len };
        let lines = lines.slice(seen.map(<[u8]>::len).sum::<usize>()..end);
        Ok(Some((lines, self.chunks.get(next).map_or(self.last, |chunk| chunk.after))))
    }
}

/// One client's place in a subscription.
pub struct Listener {
    stream: Arc<Stream>,
    log: watch::Receiver<Log>,
    start: Start,
    ready: VecDeque<Bytes>,
    /// The last change that it has been given, or that is in `ready`.
    last: u64,
    done: bool,
}

impl Listener {
    pub fn id(&self) -> Id {
        self.stream.id
    }

    /// Equal for subscriptions to the same statement and parameters.
    pub fn hash(&self) -> String {
        format!("{:032x}", self.stream.hash)
    }

    pub(crate) async fn begin(mut self, feed: &Feed) -> Result<Self, ApiError> {
        if let Some(from) = self.start.from {
            self.log.borrow().after(from, false)?;
            self.last = from;
            return Ok(self);
        }
        let (reply, first_lines) = oneshot::channel();
        self.stream.joining.lock().push(Joiner { wants_rows: !self.start.skip_rows, reply });
        feed.call();
        let ended = async |log: &mut watch::Receiver<Log>| {
            let log = log.wait_for(|log| log.ended.is_some()).await;
            log.ok().and_then(|log| log.ended.clone()).unwrap_or_else(|| start_over("it ended"))
        };
        let (lines, last) = tokio::select! {
            biased;
            Ok(first) = first_lines => first,
            error = ended(&mut self.log) => return Err(error),
        };
        (self.ready, self.last) = (lines.into(), last);
        Ok(self)
    }

    /// The next whole lines. The last is always an `error` that says to start over.
    pub async fn next(&mut self) -> Option<Bytes> {
        if self.done || !self.ready.is_empty() {
            return self.ready.pop_front();
        }
        loop {
            let (next, ended) = {
                let log = self.log.borrow_and_update();
                (log.after(self.last, self.start.boundaries), log.ended.clone())
            };
            match (next, ended) {
                (Ok(Some((lines, last))), _) => {
                    self.last = last;
                    return Some(lines);
                }
                (Err(error), _) | (_, Some(error)) => {
                    self.done = true;
                    let error =
                        if error.code == Code::StartOver { error } else { start_over(error) };
                    return Some(line(&QueryEvent::Error(error.error)));
                }
                (Ok(None), None) => {}
            }
            tokio::select! {
                _ = self.log.changed() => {}
                () = tokio::time::sleep(HEARTBEAT), if self.start.boundaries => {
                    return Some(line(&QueryEvent::Boundary { change_id: self.last }));
                }
            }
        }
    }
}
