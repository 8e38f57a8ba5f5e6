//! Gathers a commit's frames into few writes.
//!
//! Others learn of frames only after the one that ends their commit has been written, so those
//! before it can wait. SQLite writes a frame's page and then its header. Any write that does not
//! follow that pattern goes straight out, after all that came before it.

use crate::durable::FRAME_HEADER;

/// The default file layer writes less than 128 KiB at a time, and a page can have 64.
const MAX_BYTES: usize = 60 << 10;

#[derive(Default)]
pub(super) struct Pending {
    bytes: Vec<u8>,
    at: i64,
    /// Where in `bytes` there is room for the header of the last page.
    gap: Option<usize>,
    /// Where the last header that went straight out ended.
    lone_header_end: i64,
}

impl Pending {
    pub fn write<E>(
        &mut self,
        bytes: &[u8],
        at: i64,
        out: impl Fn(&[u8], i64) -> Result<(), E> + Copy,
    ) -> Result<(), E> {
        let is_page = bytes.len() >= 512 && bytes.len().is_power_of_two();
        if is_page && at != self.lone_header_end {
            let start = at - FRAME_HEADER as i64;
            if self.gap.is_some() || start != self.at + self.bytes.len() as i64 {
                self.flush(out)?;
                self.at = start;
            }
            self.gap = Some(self.bytes.len());
            self.bytes.extend_from_slice(&[0; FRAME_HEADER]);
            self.bytes.extend_from_slice(bytes);
            return Ok(());
        }
        let fits = |gap: &mut usize| bytes.len() == FRAME_HEADER && at == self.at + *gap as i64;
        if let Some(gap) = self.gap.take_if(fits) {
            self.bytes[gap..][..FRAME_HEADER].copy_from_slice(bytes);
            let ends_commit = bytes[4..8] != [0; 4];
            return if ends_commit || self.bytes.len() >= MAX_BYTES {
                self.flush(out)
            } else {
                Ok(())
            };
        }
        self.flush(out)?;
        self.lone_header_end = at + bytes.len() as i64;
        out(bytes, at)
    }

    pub fn flush<E>(&mut self, out: impl Fn(&[u8], i64) -> Result<(), E>) -> Result<(), E> {
        let (len, whole) = (self.bytes.len(), self.gap.unwrap_or(self.bytes.len()));
        let mut parts =
            [0..whole, whole + FRAME_HEADER..len].into_iter().filter(|part| !part.is_empty());
        let result =
            parts.try_for_each(|part| out(&self.bytes[part.clone()], self.at + part.start as i64));
        self.clear();
        result
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.gap = None;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn the_file_is_whole_after_each_commit_whichever_half_of_a_frame_comes_first() {
        for (seed, page_first) in (0..200).flat_map(|seed| [(seed, true), (seed, false)]) {
            let (mut rng, mut pending) = (fastrand::Rng::with_seed(seed), Pending::default());
            let (mut expected, file) = (vec![0; 60_000], RefCell::new(vec![0; 60_000]));
            let out = |bytes: &[u8], at: i64| {
                file.borrow_mut()[at as usize..][..bytes.len()].copy_from_slice(bytes);
                Ok::<_, ()>(())
            };
            for frame in 0..100 {
                let (at, commits) = (32 + frame * 536, rng.u8(..9) == 0);
                let mut header = vec![rng.u8(1..); FRAME_HEADER];
                header[4..8].fill(commits.into());
                let mut writes = vec![(header, at), (vec![rng.u8(1..); 512], at + FRAME_HEADER)];
                if page_first {
                    writes.reverse();
                }
                if frame > 0 && rng.u8(..5) == 0 {
                    writes.insert(0, (vec![rng.u8(1..); 512], 56 + rng.usize(..frame) * 536));
                }
                for (bytes, at) in writes {
                    expected[at..][..bytes.len()].copy_from_slice(&bytes);
                    pending.write(&bytes, at as i64, out).unwrap();
                }
                assert!(!commits || *file.borrow() == expected, "seed {seed}, frame {frame}");
            }
        }
    }
}
