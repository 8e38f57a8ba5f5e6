//! Batches that another thread is to sync.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use meshrow_core::ids::TxnId;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::tail::Tail;
use crate::{Error, Names, Position};

#[derive(Debug)]
pub(crate) struct Shared {
    tail: Mutex<Tail>,
    /// It falls only under that lock.
    flights: AtomicUsize,
    landed: Condvar,
}

impl Shared {
    pub fn new(tail: Tail) -> Self {
        Self { tail: Mutex::new(tail), flights: AtomicUsize::new(0), landed: Condvar::new() }
    }

    pub fn has_flights(&self) -> bool {
        self.flights.load(SeqCst) > 0
    }

    pub fn await_landing(&self) -> MutexGuard<'_, Tail> {
        let mut tail = self.tail.lock();
        self.landed.wait_while(&mut tail, |_| self.has_flights());
        tail
    }
}

/// A batch's records, in memory.
#[derive(Debug, Default)]
pub(crate) struct Waiting {
    /// Each with its position, and the places of its payload and of its note's end.
    records: Vec<(TxnId, Position, Range<usize>, usize)>,
    bodies: Vec<u8>,
    pub begins_segment: bool,
}

impl Waiting {
    pub fn bytes(&self) -> usize {
        self.bodies.len()
    }

    pub fn push(&mut self, id: TxnId, at: Position, payload: &[&[u8]], note: &[u8]) {
        let start = self.bytes();
        payload.iter().for_each(|part| self.bodies.extend_from_slice(part));
        let payload = start..self.bytes();
        self.bodies.extend_from_slice(note);
        self.records.push((id, at, payload, self.bodies.len()));
    }

    pub fn append_to(&self, tail: &mut Tail) -> Result<(), Error> {
        for (id, at, payload, end) in self.records.iter().cloned() {
            let (note, payload) = (&self.bodies[payload.end..end], &self.bodies[payload]);
            assert_eq!(
                tail.append(id, &[payload], note)?,
                at,
                "a record lies where it was said to"
            );
        }
        Ok(())
    }
}

/// A batch that has been [handed over](crate::Log::hand_over). If it is dropped before its sync, the log
/// takes no more writes.
#[derive(Debug)]
#[must_use]
pub struct Flight {
    shared: Arc<Shared>,
    waiting: Waiting,
    is_synced: bool,
}

/// A sync that has failed.
#[derive(Debug)]
pub struct Unsynced {
    pub error: Error,
    /// Otherwise the next `open` may find any prefix of its batches.
    pub is_gone: bool,
}

impl Flight {
    pub(crate) fn new(shared: &Arc<Shared>, waiting: Waiting) -> Self {
        shared.flights.fetch_add(1, SeqCst);
        Self { shared: shared.clone(), waiting, is_synced: false }
    }

    /// Whether it can share a sync with the batch before it.
    pub fn may_join(&self) -> bool {
        !self.waiting.begins_segment
    }

    /// Gives it up, and says whether it is surely gone.
    pub fn discard(self) -> bool {
        self.shared.tail.lock().abandon()
    }

    /// Makes the oldest batches that are in flight durable, and shows them to readers. They must be in
    /// order, and all but the first must be able to join it.
    pub fn sync(mut flights: Vec<Self>) -> Result<Names, Unsynced> {
        let shared = flights.first().expect("there is a batch to sync").shared.clone();
        let mut tail = shared.tail.lock();
        let appended = flights.iter().try_for_each(|it| it.waiting.append_to(&mut tail));
        let synced = appended.and_then(|()| tail.sync()).map(|()| Names::of(&tail));
        flights.iter_mut().for_each(|it| it.is_synced = synced.is_ok());
        synced.map_err(|error| Unsynced { error, is_gone: tail.abandon() })
    }
}

impl Drop for Flight {
    fn drop(&mut self) {
        let mut tail = self.shared.tail.lock();
        if !self.is_synced {
            tail.abandon();
        }
        self.shared.flights.fetch_sub(1, SeqCst);
        self.shared.landed.notify_all();
    }
}
