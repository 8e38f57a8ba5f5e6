//! The bytes in which two versions of a page differ.
//!
//! A patch holds new bytes, not a difference to compute with. So patches applied in order give the
//! last version whatever mix of the earlier ones a torn page holds.

use meshrow_core::rows::{put_varint, take_varint};

const WORD: usize = 8;
/// Pages are compared in blocks first, since most are unchanged, and then in words.
const BLOCK: usize = 16 * WORD;

/// Appends runs of words: how many to skip, how many follow, and those words. They cover every word
/// in which any of `older` differs from `new`. With no older versions they cover the whole page.
pub(super) fn diff(older: &[&[u8]], new: &[u8], out: &mut Vec<u8>) {
    let (words, mut written) = (new.as_chunks::<WORD>().0, 0);
    let mut put = |run: std::ops::Range<usize>| {
        if !run.is_empty() {
            put_varint(out, (run.start - written) as u64);
            put_varint(out, run.len() as u64);
            written = run.end;
            out.extend_from_slice(words[run].as_flattened());
        }
    };
    if older.is_empty() {
        return put(0..words.len());
    }
    let mut run = 0..0;
    for (block, new) in new.as_chunks::<BLOCK>().0.iter().enumerate() {
        let each = older.iter().map(|old| changed_words(&old.as_chunks().0[block], new));
        let mut changed = each.fold(0, |all, changed| all | changed);
        while changed != 0 {
            let at = block * BLOCK / WORD + changed.trailing_zeros() as usize;
            if at != run.end {
                put(std::mem::replace(&mut run, at..at));
            }
            run.end = at + 1;
            changed &= changed - 1;
        }
    }
    put(run);
}

/// A bit for each word that differs.
fn changed_words(old: &[u8; BLOCK], new: &[u8; BLOCK]) -> u16 {
    let words = |block: &[u8; BLOCK], at: usize| u64::from_ne_bytes(block.as_chunks().0[at]);
    let differences: [u64; BLOCK / WORD] =
        std::array::from_fn(|at| words(old, at) ^ words(new, at));
    if differences.iter().fold(0, |any, bits| any | bits) == 0 {
        return 0;
    }
    differences.iter().rev().fold(0, |mask, bits| mask << 1 | u16::from(*bits != 0))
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
    fn patches_in_order_mend_any_mix_of_a_page_s_versions() {
        for seed in 0..500 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut versions, mut patches) = (vec![vec![0; 512]], Vec::new());
            for _ in 0..5 {
                let (first, mut patch) = (versions.len() - 1, Vec::new());
                for _ in 0..rng.usize(1..4) {
                    let mut next = versions[versions.len() - 1].clone();
                    (0..rng.usize(..40)).for_each(|_| next[rng.usize(..512)] = rng.u8(..2));
                    versions.push(next);
                }
                let mut older: Vec<_> = versions[first..].iter().map(Vec::as_slice).collect();
                let new = older.pop().unwrap();
                diff(if rng.u8(..20) == 0 { &[] } else { &older }, new, &mut patch);
                patches.push(patch);
            }
            let mut torn: Vec<_> = (0..512).map(|at| rng.choice(&versions).unwrap()[at]).collect();
            patches.iter().for_each(|patch| apply(patch, &mut torn).unwrap());
            assert_eq!(Some(torn), versions.pop(), "seed {seed}");
        }
    }
}
