//! The chunks of the image that a node fetches. They come in any order, and are stored in order.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::stream::MAX_AHEAD;
use super::{ImageId, Manifest, Message, Output};
use crate::ids::Micros;

pub struct Download {
    pub image: ImageId,
    pub chunks: u64,
    pub total_bytes: u64,
    pub have: u64,
    /// The compressed size of those.
    pub bytes: u64,
    /// The host has the chunks up to here already.
    pub kept: u64,
    pub began: Micros,
    pub bad_chunks: u32,
    /// Whether the present source has given a chunk.
    pub has_gained: bool,
    /// The serials that the source has yet to be told of.
    pub got: Vec<u64>,
    /// Chunks that wait for an earlier one.
    early: BTreeMap<u64, Bytes>,
    early_bytes: usize,
}

impl Download {
    pub fn new(now: Micros, offer: &Manifest, kept: u64) -> Self {
        Self {
            image: offer.id,
            chunks: offer.chunks(),
            total_bytes: offer.total_bytes,
            have: 0,
            bytes: 0,
            kept,
            began: now,
            bad_chunks: 0,
            has_gained: false,
            got: Vec::new(),
            early: BTreeMap::new(),
            early_bytes: 0,
        }
    }

    pub fn on_chunk(&mut self, index: u64, data: Bytes) {
        let has_room = index == self.have || self.early_bytes + data.len() <= MAX_AHEAD as usize;
        if has_room && (self.have.max(self.kept)..self.chunks).contains(&index) {
            self.early_bytes += data.len();
            self.early_bytes -= self.early.insert(index, data).map_or(0, |twin| twin.len());
        }
    }

    /// The next chunk, if it has come.
    pub fn next_store(&mut self) -> Option<Output> {
        let data = self.early.remove(&self.have)?;
        self.early_bytes -= data.len();
        Some(Output::Store { image: self.image, index: self.have, data })
    }

    pub fn receipt(&mut self) -> Message {
        let (image, have) = (self.image, self.have.max(self.kept));
        Message::Fetch { image, have, got: std::mem::take(&mut self.got) }
    }
}
