//! Joins the parts of a frame that took several datagrams.

use std::collections::VecDeque;

use super::packet::REPLAY_RANGE;

/// The most of a frame that one datagram holds.
pub(super) const PART: usize = 1200;
/// On a sound path, TCP carries a frame of more parts than this for less.
pub(super) const FEW_PARTS: usize = 4;
pub(super) const MOST_PARTS: usize = 64;
/// How many parts the unfinished frames may have in all. The oldest frame gives way.
const MOST_WAITING: usize = 512;

/// Which part of which frame a datagram holds.
#[derive(Clone, Copy)]
pub(super) struct Label {
    /// It counts the session's frames of several parts, and wraps.
    pub frame: u16,
    pub index: u8,
    pub count: u8,
}

impl Label {
    /// Whether it is that of a [chunk](super::tunnel).
    pub fn is_chunk(self) -> bool {
        self.count == 0
    }

    pub fn write(self, text: &mut Vec<u8>) {
        let [high, low] = self.frame.to_be_bytes();
        text.extend([high, low, self.index, self.count]);
    }

    /// The label at the start of a text, and the part.
    pub fn read(text: &[u8]) -> Option<(Label, &[u8])> {
        let (&[high, low, index, count], part) = text.split_first_chunk()?;
        Some((Label { frame: u16::from_be_bytes([high, low]), index, count }, part))
    }
}

struct Unfinished {
    frame: u16,
    /// The number of the first datagram of it that came.
    number: u64,
    parts: Vec<Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Parts(VecDeque<Unfinished>);

impl Parts {
    /// Takes a part, and returns the frame if that was its last.
    pub fn add(&mut self, number: u64, label: Label, part: &[u8]) -> Option<Vec<u8>> {
        // No part can come any more, and its label will be used again.
        self.0.retain(|it| number < it.number + 2 * REPLAY_RANGE);
        let count = Some(label.count.into()).filter(|count| *count <= MOST_PARTS)?;
        let at = self.0.iter().rposition(|it| it.frame == label.frame).unwrap_or_else(|| {
            while self.0.iter().map(|it| it.parts.len()).sum::<usize>() + count > MOST_WAITING {
                self.0.pop_front();
            }
            let parts = vec![Vec::new(); count];
            self.0.push_back(Unfinished { frame: label.frame, number, parts });
            self.0.len() - 1
        });
        let parts = &mut self.0[at].parts;
        *parts.get_mut(usize::from(label.index))? = part.to_vec();
        let frame = parts.iter().all(|part| !part.is_empty()).then(|| parts.concat())?;
        self.0.remove(at);
        Some(frame)
    }
}
