//! The live lane inside a session, for a path on which TCP would wait seconds for each lost packet.
//!
//! The tunnel carries the text of the connection's records, each after its `u16` length, in *chunks*.
//! A chunk is a part whose count is 0. Its frame's name counts the chunks, and its index is the low
//! byte of how many frames TCP has carried. A chunk is sent until it arrives. One that overtakes a
//! frame on TCP is ignored, as if lost, so the lane stays in order.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    kept::Piece,
    parts::{Label, PART},
};
use crate::record::FrameReader;

/// A chunk leaves only if it is fewer than this many after the oldest that has not arrived. That
/// leaves half of the window to small writes.
pub(super) const SPAN: u16 = 52;

/// The chunks that have not gone yet.
#[derive(Default)]
pub(super) struct Entrance {
    next: u16,
    pub waiting: VecDeque<Piece>,
}

impl Entrance {
    pub fn push(&mut self, record: &[u8], streamed: u64, now: Instant) {
        let text = Bytes::from([&(record.len() as u16).to_be_bytes(), record].concat());
        for start in (0..text.len()).step_by(PART) {
            let label = Some(Label { frame: self.next, index: streamed as u8, count: 0 });
            let body = text.slice(start..text.len().min(start + PART));
            self.waiting.push_back(Piece { body, shortened: false, label, since: now });
            self.next = self.next.wrapping_add(1);
        }
    }
}

/// Puts chunks back in order, and makes frames of them.
#[derive(Default)]
pub(super) struct Exit {
    /// The frames that the connection's reader has passed on.
    pub streamed: Arc<AtomicU64>,
    next: u16,
    /// The chunks from that one on.
    early: VecDeque<Option<Vec<u8>>>,
    record: Vec<u8>,
    frames: FrameReader,
}

impl Exit {
    pub fn is_ready_for(&self, label: Label) -> bool {
        label.index == self.streamed.load(Relaxed) as u8
    }

    /// Takes a chunk, and returns the frames that it completes.
    pub fn add(&mut self, label: Label, chunk: &[u8]) -> Vec<Bytes> {
        let (ahead, mut frames) = (label.frame.wrapping_sub(self.next), Vec::new());
        if ahead < SPAN {
            self.early.resize(self.early.len().max(usize::from(ahead) + 1), None);
            self.early[usize::from(ahead)] = Some(chunk.to_vec());
        }
        while let Some(Some(chunk)) = self.early.pop_front_if(|chunk| chunk.is_some()) {
            self.next = self.next.wrapping_add(1);
            self.record.extend(chunk);
            let (length, text) = self.record.split_first_chunk().unwrap_or((&[0xff; 2], &[]));
            if text.len() >= u16::from_be_bytes(*length).into() {
                if let Err(error) = self.frames.feed(text, &mut frames) {
                    tracing::warn!(%error, "dropped part of what a peer sent in datagrams");
                }
                self.record = Vec::new();
            }
        }
        frames
    }
}
