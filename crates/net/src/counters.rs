//! Traffic counts.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Totals since the transport started. Bytes are TCP payload: frames, framing, tags and handshakes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize)]
pub struct Counters {
    pub bytes_in: u64,
    pub bytes_out: u64,
    /// What waits to be sent now.
    pub bytes_queued: u64,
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
    pub datagrams_in: u64,
    pub datagrams_out: u64,
    /// UDP payload, probes and reports included.
    pub datagram_bytes_in: u64,
    pub datagram_bytes_out: u64,
    /// System calls that sent datagrams.
    pub datagram_writes: u64,
    /// Datagrams that were altered, came twice or belong to no session.
    pub datagrams_refused: u64,
    /// Frames that were meant for a datagram and went by TCP.
    pub frames_diverted: u64,
    /// Peers that get this node's datagrams now.
    pub udp_peers: u64,
    /// Connected peers that do not answer them.
    pub tcp_only_peers: u64,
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
    pub datagrams_in: Count,
    pub datagrams_out: Count,
    pub datagram_bytes_in: Count,
    pub datagram_bytes_out: Count,
    pub datagram_writes: Count,
    pub datagrams_refused: Count,
    pub frames_diverted: Count,
}

impl Tally {
    pub fn read(&self, (udp_peers, tcp_only_peers): (u64, u64), bytes_queued: u64) -> Counters {
        Counters {
            bytes_in: self.bytes_in.get(),
            bytes_out: self.bytes_out.get(),
            bytes_queued,
            frames_in: self.frames_in.get(),
            frames_out: self.frames_out.get(),
            frames_dropped: self.frames_dropped.get(),
            writes: self.writes.get(),
            dials: self.dials.get(),
            refused: self.refused.get(),
            connections: self.connections.get(),
            datagrams_in: self.datagrams_in.get(),
            datagrams_out: self.datagrams_out.get(),
            datagram_bytes_in: self.datagram_bytes_in.get(),
            datagram_bytes_out: self.datagram_bytes_out.get(),
            datagram_writes: self.datagram_writes.get(),
            datagrams_refused: self.datagrams_refused.get(),
            frames_diverted: self.frames_diverted.get(),
            udp_peers,
            tcp_only_peers,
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

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

pub(crate) struct Held<'a>(&'a Count);

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}
