//! What nodes say to each other about snapshots.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ledger::Ledger;

/// An image is cut into chunks of this many bytes, each compressed alone.
pub const CHUNK_BYTES: usize = 256 << 10;

/// A random name for one image of one node at one moment.
pub type ImageId = u64;

/// An image is a SQLite file followed by the latest transactions of its maker's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub id: ImageId,
    /// What the file holds.
    pub ledger: Ledger,
    pub db_bytes: u64,
    pub total_bytes: u64,
}

impl Manifest {
    pub fn chunks(&self) -> u64 {
        self.total_bytes.div_ceil(CHUNK_BYTES as u64)
    }
}

/// What a node could do for a neighbour that needs a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Presence {
    /// It has another node's image, or the start of one.
    Fetching,
    /// It answers clients, and could make an image of itself.
    Ready,
    /// It has turned to a donor, and will soon have an image.
    Asking,
    /// It needs an image too, and has not decided where to get it.
    Looking,
    Nothing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub region: String,
    /// Whether the receiver is in another region.
    pub far: bool,
    /// Whether it wants the image that the receiver fetches, and not one of the receiver itself.
    pub relay: bool,
    /// It was sent elsewhere before, in vain.
    pub insist: bool,
    /// An image that is of no use to it.
    pub avoid: Option<ImageId>,
    /// An image of which it has this many chunks.
    pub resume: Option<(ImageId, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To the nodes of one's own region.
    Who,
    Here(Presence),
    /// Repeated until it gets an answer other than `Wait`.
    Ask(Ask),
    Offer(Box<Manifest>),
    /// There is nothing to send yet.
    Wait,
    /// Get it from these nodes, which got it here: `near` in the asker's region, `far` outside.
    Elsewhere {
        near: Vec<SocketAddr>,
        far: Vec<SocketAddr>,
    },
    No,
    /// The sender has stored `have` chunks. With `rewind`, any that were sent after those are lost.
    Fetch {
        image: ImageId,
        have: u64,
        rewind: bool,
    },
    Chunk {
        image: ImageId,
        index: u64,
        data: Bytes,
    },
    /// The sender wants no more of the image.
    Leave(ImageId),
}
