//! The bytes in which two versions of a page differ.
//!
//! A patch holds the new bytes themselves, so it is idempotent. Applying a page's patches in order
//! gives its last version, whatever mix of earlier versions a torn page holds.

use std::ops::{BitOr, Range};

use meshrow_core::rows::{put_varint, take_varint};

const WORD: usize = 8;
/// Pages are compared in blocks, whose words each have a bit in one mask. No page is smaller.
const BLOCK: usize = 64 * WORD;

/// Masks are kept only for pages of the usual size.
const MASK_BLOCKS: usize = 4;

/// Hashing more words one at a time takes longer than hashing the whole page.
const MOST_HASHED_WORDS: usize = 40;

/// A bit for each word of a page.
#[derive(Clone, Copy, Default)]
pub struct Mask([u64; MASK_BLOCKS]);

impl Mask {
    /// The words that differ, if a patch of just those would do.
    pub fn between(old: &[u8], new: &[u8]) -> Option<Self> {
        (new.len() == MASK_BLOCKS * BLOCK && can_build_on(old)).then(|| {
            let (mut mask, blocks) =
                (Self::default(), old.as_chunks().0.iter().zip(new.as_chunks().0));
            for (bits, (old, new)) in mask.0.iter_mut().zip(blocks) {
                *bits = changed_words(old, new);
            }
            mask
        })
    }

    /// The bytes from its first word to its last.
    pub fn span(self) -> Range<usize> {
        let blocks =
            || self.0.into_iter().zip(0..MASK_BLOCKS as u32).filter(|(bits, _)| *bits != 0);
        let start = blocks().next().map_or(0, |(bits, at)| 64 * at + bits.trailing_zeros());
        let end = blocks().next_back().map_or(0, |(bits, at)| 64 * (at + 1) - bits.leading_zeros());
        start as usize * WORD..end as usize * WORD
    }

    /// The bytes of each run of its words.
    pub fn runs(self) -> impl Iterator<Item = Range<usize>> {
        (0..).step_by(BLOCK).zip(self.0).flat_map(|(start, mut bits)| {
            std::iter::from_fn(move || {
                let first = (bits != 0).then(|| bits.trailing_zeros())?;
                let end = first + (bits >> first).trailing_ones();
                bits &= u64::MAX.unbounded_shl(end);
                Some(start + first as usize * WORD..start + end as usize * WORD)
            })
        })
    }

    /// A hash of at least these words of a page, given a way to have that of the whole.
    pub fn hash(self, page: &[u8], whole: impl FnOnce() -> u64) -> u64 {
        let (mut hash, mut count) = (1u64, 0);
        for (block, mut bits) in page.as_chunks::<WORD>().0.as_chunks::<64>().0.iter().zip(self.0) {
            while bits != 0 {
                if count == MOST_HASHED_WORDS {
                    return whole();
                }
                let word = u64::from_ne_bytes(block[bits.trailing_zeros() as usize]);
                hash = (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
                (bits, count) = (bits & (bits - 1), count + 1);
            }
        }
        hash
    }

    /// Like [`diff`], for these words.
    pub fn patch(self, new: &[u8], out: &mut Vec<u8>) {
        put_runs(self.0.into_iter(), new, out);
    }
}

impl BitOr for Mask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|block| self.0[block] | other.0[block]))
    }
}

/// A page that was never written reads as zeros, but the disk may hold anything there.
pub(super) fn can_build_on(old: &[u8]) -> bool {
    old.iter().any(|byte| *byte != 0)
}

/// Appends runs of words: how many to skip, how many follow, and those words. They cover every word
/// in which any of `older` differs from `new`. With no older versions they cover the whole page.
pub(super) fn diff(older: &[&[u8]], new: &[u8], out: &mut Vec<u8>) {
    let changed = new.as_chunks::<BLOCK>().0.iter().enumerate().map(|(block, new)| {
        let each = older.iter().map(|old| changed_words(&old.as_chunks().0[block], new));
        each.reduce(u64::bitor).unwrap_or(u64::MAX)
    });
    put_runs(changed, new, out);
}

fn put_runs(blocks: impl Iterator<Item = u64>, new: &[u8], out: &mut Vec<u8>) {
    let (words, mut written) = (new.as_chunks::<WORD>().0, 0);
    let mut put = |run: Range<usize>| {
        if !run.is_empty() {
            put_varint(out, (run.start - written) as u64);
            put_varint(out, run.len() as u64);
            written = run.end;
            out.extend_from_slice(words[run].as_flattened());
        }
    };
    let mut run = 0..0;
    for (block, mut changed) in blocks.enumerate() {
        while changed != 0 {
            let first = changed.trailing_zeros();
            let len = (changed >> first).trailing_ones();
            let at = block * BLOCK / WORD + first as usize;
            if at != run.end {
                put(std::mem::replace(&mut run, at..at));
            }
            run.end = at + len as usize;
            changed &= u64::MAX.unbounded_shl(first + len);
        }
    }
    put(run);
}

/// A bit for each word that differs.
#[allow(unsafe_code)]
fn changed_words(old: &[u8; BLOCK], new: &[u8; BLOCK]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has the instructions.
        return unsafe { changed_words_avx2(old, new) };
    }
    changed_words_anywhere(old, new)
}

fn changed_words_anywhere(old: &[u8; BLOCK], new: &[u8; BLOCK]) -> u64 {
    let words = old.as_chunks::<WORD>().0.iter().zip(new.as_chunks::<WORD>().0);
    words.rev().fold(0, |mask, (old, new)| mask << 1 | u64::from(old != new))
}

/// It has no branch to mispredict, which the processor would otherwise do at each change.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[allow(unsafe_code)]
fn changed_words_avx2(old: &[u8; BLOCK], new: &[u8; BLOCK]) -> u64 {
    use std::arch::x86_64::{
        _mm256_castsi256_pd, _mm256_cmpeq_epi64, _mm256_loadu_si256, _mm256_movemask_pd,
    };
    // SAFETY: the load takes 32 bytes, at any alignment.
    let load = |bytes: &[u8; 32]| unsafe { _mm256_loadu_si256(bytes.as_ptr().cast()) };
    let mut same = 0;
    for (at, (old, new)) in old.as_chunks().0.iter().zip(new.as_chunks().0).enumerate() {
        let four =
            _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(load(old), load(new))));
        same |= (four as u64) << (4 * at);
    }
    !same
}

/// Gives `None` if the patch does not fit the page.
pub(super) fn apply(mut patch: &[u8], mut page: &mut [u8]) -> Option<()> {
    while !patch.is_empty() {
        let mut bytes = || (take_varint(&mut patch)? as usize).checked_mul(WORD);
        let (skip, len) = (bytes()?, bytes()?);
        page.split_off_mut(..skip)?;
        page.split_off_mut(..len)?.copy_from_slice(patch.split_off(..len)?);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_processor_finds_the_same_words_changed() {
        for at in 0..BLOCK {
            let (old, mut new) = ([0; BLOCK], [0; BLOCK]);
            new[at] = 1;
            let found = [changed_words, changed_words_anywhere].map(|find| find(&old, &new));
            assert_eq!(found, [1 << (at / WORD); 2]);
        }
    }

    #[test]
    fn patches_in_order_mend_any_mix_of_a_page_s_versions() {
        for seed in 0..500 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut versions, mut patches) = (vec![vec![0; 1024]], Vec::new());
            for _ in 0..5 {
                let (first, mut patch) = (versions.len() - 1, Vec::new());
                for _ in 0..rng.usize(1..4) {
                    let mut next = versions[versions.len() - 1].clone();
                    (0..rng.usize(..40)).for_each(|_| next[rng.usize(..1024)] = rng.u8(..2));
                    versions.push(next);
                }
                let mut older: Vec<_> = versions[first..].iter().map(Vec::as_slice).collect();
                let new = older.pop().unwrap();
                diff(if rng.u8(..20) == 0 { &[] } else { &older }, new, &mut patch);
                patches.push(patch);
            }
            let mut torn: Vec<_> = (0..1024).map(|at| rng.choice(&versions).unwrap()[at]).collect();
            patches.iter().for_each(|patch| apply(patch, &mut torn).unwrap());
            assert_eq!(Some(torn), versions.pop(), "seed {seed}");
        }
    }
}
