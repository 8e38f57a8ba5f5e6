//! Joins the parts of a frame that took several datagrams. They have consecutive numbers.

use std::collections::BTreeMap;

/// The most of a frame that one datagram holds.
pub(super) const PART: usize = 1200;
/// A frame is lost with any of its parts, so it may have only a few.
pub(super) const MOST_PARTS: usize = 4;
/// Frames that may wait for parts. The oldest gives way.
const MOST_FRAMES: usize = 16;

/// The byte that each part starts with.
pub(super) fn label(index: usize, count: usize) -> u8 {
    (index << 4 | count) as u8
}

/// Unfinished frames, by the number of their first datagram.
#[derive(Default)]
pub(super) struct Parts(BTreeMap<u64, [Vec<u8>; MOST_PARTS]>);

impl Parts {
    /// Takes a labelled part, and returns the frame if that was its last.
    pub fn add(&mut self, number: u64, text: &[u8]) -> Option<Vec<u8>> {
        let (label, part) = text.split_first()?;
        let (first, count) = (number.checked_sub(u64::from(label >> 4))?, usize::from(label & 15));
        if self.0.len() > MOST_FRAMES {
            self.0.pop_first();
        }
        let parts = self.0.entry(first).or_default().get_mut(..count)?;
        *parts.get_mut(usize::from(label >> 4))? = part.to_vec();
        let frame = parts.iter().all(|part| !part.is_empty()).then(|| parts.concat())?;
        self.0.remove(&first);
        Some(frame)
    }
}
