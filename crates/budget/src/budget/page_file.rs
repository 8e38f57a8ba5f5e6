//! Numbered blocks of one size, of which only the newest take memory.
#![allow(unsafe_code)]

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::{io, slice};

use memmap2::{MmapOptions, MmapRaw};
use meshrow_core::threshold::{self, Threshold};

use super::descriptors;
use super::disk::{Claim, check_growth};
use super::overwrites_in_place;
use super::statement::{Refusal, is_confined, refuse};

/// New blocks go to the file when they take this much.
const TAIL_BYTES: Threshold<usize> = threshold::Path::Spilling.at(1 << 20, 1);
/// The file is mapped in parts of this size, so that no block ever moves.
const MAP_BYTES: usize = 64 << 20;

/// The others are in a nameless file, and each read of those is checked. What a client's SQL adds counts
/// against the room for clients' temporary files.
pub struct PageFile {
    dir: Arc<Path>,
    file: Option<File>,
    /// Whether a write to a map can never find the disk full.
    writes_to_maps: bool,
    maps: Vec<MmapRaw>,
    /// Of each block in the file.
    sums: Vec<u32>,
    tail: Vec<u8>,
    claim: Claim,
}

fn sum(block: &[u8]) -> u32 {
    twox_hash::XxHash3_64::oneshot(block) as u32
}

impl PageFile {
    pub fn new(dir: Arc<Path>) -> Self {
        let (file, writes_to_maps, maps, sums, tail, claim) = Default::default();
        Self { dir, file, writes_to_maps, maps, sums, tail, claim }
    }

    pub fn clear(&mut self) {
        self.tail.clear();
        *self = Self { tail: std::mem::take(&mut self.tail), ..Self::new(self.dir.clone()) };
    }

    /// Adds a block, and gives its number.
    pub fn push(&mut self, block: &[u8]) -> io::Result<u32> {
        if self.tail.len() >= TAIL_BYTES.get() {
            self.write_tail(block.len())?;
        }
        self.tail.extend_from_slice(block);
        Ok((self.sums.len() + self.tail.len() / block.len() - 1) as u32)
    }

    fn write_tail(&mut self, size: usize) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None if is_confined() && !descriptors::may_open() => {
                return Err(refuse(Refusal::Files).into());
            }
            None => {
                self.writes_to_maps = overwrites_in_place(&self.dir);
                self.file.insert(tempfile::tempfile_in(&self.dir)?)
            }
        };
        let at = self.sums.len() * size;
        match is_confined() {
            true => {
                self.claim.cover((at + self.tail.len()) as u64, || rustix::fs::fstatvfs(file))?
            }
            false => check_growth(file)?,
        }
        if at == self.maps.len() * MAP_BYTES {
            self.maps.push(MmapOptions::new().offset(at as u64).len(MAP_BYTES).map_raw(file)?);
        }
        file.write_all_at(&self.tail, at as u64)?;
        self.sums.extend(self.tail.chunks(size).map(sum));
        self.tail.clear();
        Ok(())
    }

    fn address(&self, at: usize) -> *mut u8 {
        self.maps[at / MAP_BYTES].as_mut_ptr().wrapping_add(at % MAP_BYTES)
    }

    pub fn get(&self, number: u32, size: usize) -> io::Result<&[u8]> {
        let Some(expected) = self.sums.get(number as usize) else {
            return Ok(&self.tail[(number as usize - self.sums.len()) * size..][..size]);
        };
        // SAFETY: the block is inside the file and one map. The file has no name, and only `set` changes it.
        let block = unsafe { slice::from_raw_parts(self.address(number as usize * size), size) };
        (sum(block) == *expected).then_some(block).ok_or_else(crate::memory::sums::damaged)
    }

    pub fn set(&mut self, number: u32, block: &[u8]) -> io::Result<()> {
        let (number, size) = (number as usize, block.len());
        match self.file.as_ref().filter(|_| number < self.sums.len()) {
            None => self.tail[(number - self.sums.len()) * size..][..size].copy_from_slice(block),
            // SAFETY: as in `get`.
            Some(_) if self.writes_to_maps => unsafe {
                self.address(number * size).copy_from_nonoverlapping(block.as_ptr(), size)
            },
            Some(file) => file.write_all_at(block, (number * size) as u64)?,
        }
        self.sums.get_mut(number).into_iter().for_each(|it| *it = sum(block));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_come_back_as_last_set_unless_a_bit_has_flipped() {
        const SIZE: usize = 2048;
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let (mut blocks, mut model) = (PageFile::new(dir.path().into()), Vec::new());
        for number in 0..(MAP_BYTES / SIZE) as u32 + 2000 {
            model.push(rng.u8(..));
            assert_eq!(blocks.push(&[model[number as usize]; SIZE]).unwrap(), number);
            let other = rng.u32(..=number);
            (model[other as usize], blocks.writes_to_maps) = (rng.u8(..), rng.bool());
            blocks.set(other, &[model[other as usize]; SIZE]).unwrap();
        }
        assert!((0..).zip(&model).all(|(at, it)| blocks.get(at, SIZE).unwrap() == [*it; SIZE]));
        blocks.file.as_ref().unwrap().write_all_at(&[model[1] ^ 1], SIZE as u64 + 9).unwrap();
        assert!(blocks.get(0, SIZE).is_ok() && blocks.get(1, SIZE).is_err());
    }
}
