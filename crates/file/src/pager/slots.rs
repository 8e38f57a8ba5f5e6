//! Memory for pages, which stay where they are as more are taken.

use std::ptr::NonNull;

const CHUNK_BYTES: usize = 256 << 10;
/// This many chunks are always kept for the next batch.
const KEPT_CHUNKS: usize = 2;

#[repr(C, align(64))]
struct Chunk([u8; CHUNK_BYTES]);

pub(super) struct Slots {
    page_size: usize,
    chunks: Vec<NonNull<Chunk>>,
    /// The bytes in use, and the most that were since the last `shrink`.
    used: usize,
    peak: usize,
}

impl Slots {
    pub fn new(page_size: usize) -> Self {
        assert!(CHUNK_BYTES.is_multiple_of(page_size), "a page's size is a power of two");
        Self { page_size, chunks: Vec::new(), used: 0, peak: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.used
    }

    /// A page's worth of any bytes, which is the caller's until the next `clear`.
    pub fn take(&mut self) -> *mut u8 {
        let (chunk, at) = (self.used / CHUNK_BYTES, self.used % CHUNK_BYTES);
        if chunk == self.chunks.len() {
            // SAFETY: zeros are a valid chunk.
            self.chunks.push(Box::leak(unsafe { Box::<Chunk>::new_zeroed().assume_init() }).into());
        }
        self.used += self.page_size;
        self.chunks[chunk].as_ptr().cast::<u8>().wrapping_add(at)
    }

    pub fn clear(&mut self) {
        self.peak = self.peak.max(std::mem::take(&mut self.used));
    }

    /// Frees half of what the last batch did not need, so that a burst allocates little.
    pub fn shrink(&mut self) {
        let needed = std::mem::take(&mut self.peak).max(self.used).div_ceil(CHUNK_BYTES);
        self.keep(needed.midpoint(self.chunks.len()).max(KEPT_CHUNKS));
    }

    fn keep(&mut self, chunks: usize) {
        for chunk in self.chunks.drain(chunks.min(self.chunks.len())..) {
            // SAFETY: `take` leaked it, and none of its slots is in use.
            drop(unsafe { Box::from_raw(chunk.as_ptr()) });
        }
    }
}

impl Drop for Slots {
    fn drop(&mut self) {
        self.keep(0);
    }
}
