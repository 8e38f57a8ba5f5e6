//! The checksum of SQLite's write-ahead log, in the machine's own byte order.
//!
//! It is the recurrence t(n) = t(n-1) + t(n-2) + word(n). So a page adds the sum of its words times
//! Fibonacci numbers, which needs no chain of additions and does not depend on earlier frames.

/// Words are weighed in blocks of this many. No page is smaller.
const WORDS: usize = 128;

/// Fibonacci's numbers, from number `WORDS + 1` down to number 0.
const WEIGHTS: [u32; WORDS + 2] = {
    let (mut weights, mut at) = ([0u32; WORDS + 2], WORDS);
    weights[WORDS] = 1;
    while at > 0 {
        at -= 1;
        weights[at] = weights[at + 1].wrapping_add(weights[at + 2]);
    }
    weights
};

/// The checksum after `bytes`, whose length is a multiple of 8, if it was `sum` before them.
#[allow(unsafe_code)]
pub fn checksum(sum: [u32; 2], bytes: &[u8]) -> [u32; 2] {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn with_avx2(sum: [u32; 2], bytes: &[u8]) -> [u32; 2] {
            by_blocks(sum, bytes)
        }
        // SAFETY: the processor has the instructions.
        return unsafe { with_avx2(sum, bytes) };
    }
    by_blocks(sum, bytes)
}

#[inline(always)]
fn by_blocks(mut sum: [u32; 2], bytes: &[u8]) -> [u32; 2] {
    let (blocks, rest) = bytes.as_chunks::<4>().0.as_chunks::<WORDS>();
    for block in blocks {
        let [mut a, mut b] = past_zeros(sum);
        for at in 0..WORDS {
            let word = u32::from_ne_bytes(block[at]);
            a = a.wrapping_add(word.wrapping_mul(WEIGHTS[at + 2]));
            b = b.wrapping_add(word.wrapping_mul(WEIGHTS[at + 1]));
        }
        sum = [a, b];
    }
    by_pairs(sum, rest.as_chunks().0.iter().map(|pair| pair.map(u32::from_ne_bytes)))
}

/// The checksum as SQLite defines it.
pub fn by_pairs(sum: [u32; 2], pairs: impl Iterator<Item = [u32; 2]>) -> [u32; 2] {
    pairs.fold(sum, |[a, b], [x, y]| {
        let a = a.wrapping_add(x).wrapping_add(b);
        [a, b.wrapping_add(y).wrapping_add(a)]
    })
}

/// The checksum after a block of zeros.
#[inline(always)]
fn past_zeros([a, b]: [u32; 2]) -> [u32; 2] {
    let weigh =
        |at: usize| a.wrapping_mul(WEIGHTS[at + 1]).wrapping_add(b.wrapping_mul(WEIGHTS[at]));
    [weigh(1), weigh(0)]
}

/// What a page adds to the checksum, wherever it comes in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Term {
    sum: [u32; 2],
    blocks: u32,
}

impl Term {
    pub fn of(page: &[u8]) -> Self {
        Self { sum: checksum([0, 0], page), blocks: (page.len() / 4 / WORDS) as u32 }
    }

    /// The checksum after the page, if it was `sum` before.
    pub fn after(self, sum: [u32; 2]) -> [u32; 2] {
        let [a, b] = (0..self.blocks).fold(sum, |sum, _| past_zeros(sum));
        [a.wrapping_add(self.sum[0]), b.wrapping_add(self.sum[1])]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weighing_words_gives_the_checksum_that_sqlite_defines() {
        let mut rng = fastrand::Rng::with_seed(0);
        for len in [0, 8, 24, 512, 520, 2048, 65536] {
            let (mut bytes, before) = (vec![0; len], [rng.u32(..), rng.u32(..)]);
            rng.fill(&mut bytes);
            let pairs = bytes.as_chunks().0.as_chunks().0.iter();
            let expected = by_pairs(before, pairs.map(|pair| pair.map(u32::from_ne_bytes)));
            assert_eq!([checksum(before, &bytes), by_blocks(before, &bytes)], [expected; 2]);
            assert!(len % 512 != 0 || Term::of(&bytes).after(before) == expected);
        }
    }
}
