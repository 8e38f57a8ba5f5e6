//! Traffic counts.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Totals since the transport started. Bytes are TCP payload: frames, framing, tags and handshakes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize)]
pub struct Counters {
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub frames_in: u64,
    pub frames_out: u64,
    /// Frames refused by a full queue, or discarded from the queue of an unreachable peer.
    pub frames_dropped: u64,
    /// Batches of frames sent. Each is one write.
    pub writes: u64,
    /// Outgoing connections that completed the handshake.
    pub dials: u64,
    /// Incoming connections that did not.
    pub refused: u64,
    /// Connections open now, in and out.
    pub connections: u64,
}

#[derive(Default)]
pub(crate) struct Tally {
    pub bytes_in: Count,
    pub bytes_out: Count,
    pub frames_in: Count,
    pub frames_out: Count,
    pub frames_dropped: Count,
    pub writes: Count,
    pub dials: Count,
    pub refused: Count,
    pub connections: Count,
}

impl Tally {
    pub fn read(&self) -> Counters {
        Counters {
            bytes_in: self.bytes_in.get(),
            bytes_out: self.bytes_out.get(),
            frames_in: self.frames_in.get(),
            frames_out: self.frames_out.get(),
            frames_dropped: self.frames_dropped.get(),
            writes: self.writes.get(),
            dials: self.dials.get(),
            refused: self.refused.get(),
            connections: self.connections.get(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Count(AtomicU64);

impl Count {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    /// Counts one for as long as the guard lives.
    pub fn hold(&self) -> Held<'_> {
        self.add(1);
        Held(self)
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

pub(crate) struct Held<'a>(&'a Count);

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}
