//! The parity of the last batch, from which any one lost block of that batch is made again.
//!
//! Only a later record proves that a batch was synced. So after a power cut, a last batch that has
//! since lost a block would look just like one that was never finished. Its parity goes into the
//! next free block, in the same write and the same sync, and the next batch writes over it.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::format::{BLOCK, crc_of};
use crate::segment::{Segment, read_up_to};

const HEADER: usize = 20;

/// Of the bytes from `start` to `end` of a segment.
#[derive(Debug)]
pub struct Parity {
    pub start: u64,
    pub end: u64,
    /// The XOR of every `BLOCK`th byte, from each of the first `BLOCK`. A block has one byte of each.
    columns: Vec<u8>,
    /// The sum of the finished blocks' [`share`]s, which shows which block is the wrong one.
    sum: u64,
    /// Of the block that `end` is in.
    open: crc32fast::Hasher,
}

fn share(offset: u64, crc: u32) -> u64 {
    xxh3_64_with_seed(&crc.to_le_bytes(), offset / BLOCK as u64)
}

fn xor(into: &mut [u8], bytes: &[u8]) {
    into.iter_mut().zip(bytes).for_each(|(into, byte)| *into ^= byte);
}

impl Parity {
    pub fn new(start: u64) -> Self {
        Self { start, end: start, columns: Vec::new(), sum: 0, open: crc32fast::Hasher::new() }
    }

    /// Takes the batch's next bytes.
    pub fn add(&mut self, mut bytes: &[u8]) {
        let len = (self.end - self.start) as usize + bytes.len();
        self.columns.resize(len.min(BLOCK), 0);
        while !bytes.is_empty() {
            let (column, within) = (self.column(self.end), self.end as usize % BLOCK);
            let (part, rest) = bytes.split_at(bytes.len().min(BLOCK - column.max(within)));
            xor(&mut self.columns[column..], part);
            self.open.update(part);
            if within + part.len() == BLOCK {
                let crc = std::mem::take(&mut self.open).finalize();
                self.sum = self.sum.wrapping_add(share(self.end, crc));
            }
            (self.end, bytes) = (self.end + part.len() as u64, rest);
        }
    }

    fn column(&self, offset: u64) -> usize {
        (offset - self.start) as usize % BLOCK
    }

    fn total(&self) -> u64 {
        match self.end.is_multiple_of(BLOCK as u64) {
            true => self.sum,
            false => self.sum.wrapping_add(share(self.end, self.open.clone().finalize())),
        }
    }

    /// Where it may lie in the file, and what is left of earlier batches' parity.
    pub fn place(&self) -> Range<u64> {
        let at = self.end.next_multiple_of(BLOCK as u64);
        at..at + (HEADER + BLOCK) as u64
    }

    /// Appends what follows the batch in the file: zeros up to the next block, and the parity.
    pub fn encode(&self, segment: &Segment, out: &mut Vec<u8>) {
        let at = self.place().start;
        out.put_bytes(0, (at - self.end) as usize);
        let mut fields = Vec::with_capacity(HEADER);
        fields.put_u32_le(self.start as u32);
        fields.put_u32_le(self.end as u32);
        fields.put_u64_le(self.total());
        out.put_u32_le(header_crc(segment, at, &fields));
        out.put_slice(&fields);
        out.put_slice(&self.columns);
    }

    /// Finds the segment's last parity, and mends its batch if just one block of that is wrong.
    /// That may also finish a torn batch, which does no harm.
    pub fn mend(segment: &Segment) -> io::Result<Option<Self>> {
        let Some(saved) = Self::find(segment)? else { return Ok(None) };
        let mut found = Self::new(saved.start);
        saved.for_each_block(segment, |_, block| found.add(block))?;
        let total = found.total();
        if total == saved.sum {
            return Ok(Some(saved));
        }
        xor(&mut found.columns, &saved.columns);
        let mut mended = None;
        saved.for_each_block(segment, |offset, block| {
            let others = total.wrapping_sub(share(offset, crc32fast::hash(block)));
            let (before, from) = found.columns.split_at(saved.column(offset));
            xor(block, &[from, before].concat());
            if others.wrapping_add(share(offset, crc32fast::hash(block))) == saved.sum {
                mended = Some((offset, block.to_vec()));
            }
        })?;
        if let Some((offset, block)) = mended {
            tracing::warn!(
                "made the log's block at {} again from its parity",
                segment.start + offset
            );
            segment.file.write_all_at(&block, offset)?;
        }
        Ok(Some(saved))
    }

    /// Its `sum` is that of the whole batch.
    fn find(segment: &Segment) -> io::Result<Option<Self>> {
        let blocks = segment.file.metadata()?.len().min(u32::MAX.into()).div_ceil(BLOCK as u64);
        for at in (1..blocks).rev().map(|block| block * BLOCK as u64) {
            let mut header = [0; HEADER];
            read_up_to(&segment.file, &mut header, at)?;
            let mut fields = &header[..];
            if fields.get_u32_le() != header_crc(segment, at, fields) {
                continue;
            }
            let (start, end) = (u64::from(fields.get_u32_le()), u64::from(fields.get_u32_le()));
            if start < end && end.next_multiple_of(BLOCK as u64) == at {
                let mut columns = vec![0; BLOCK.min((end - start) as usize)];
                read_up_to(&segment.file, &mut columns, at + HEADER as u64)?;
                return Ok(Some(Self {
                    end,
                    columns,
                    sum: fields.get_u64_le(),
                    ..Self::new(start)
                }));
            }
        }
        Ok(None)
    }

    /// Visits the batch's part of each block, as the file has it.
    fn for_each_block(
        &self,
        segment: &Segment,
        mut visit: impl FnMut(u64, &mut [u8]),
    ) -> io::Result<()> {
        let (mut offset, mut buffer) = (self.start, [0; BLOCK]);
        while offset < self.end {
            let next = self.end.min((offset + 1).next_multiple_of(BLOCK as u64));
            let block = &mut buffer[..(next - offset) as usize];
            segment.file.read_exact_at(block, offset)?;
            visit(offset, block);
            offset = next;
        }
        Ok(())
    }
}

fn header_crc(segment: &Segment, at: u64, fields: &[u8]) -> u32 {
    crc_of([
        b"parity",
        &segment.log_id.to_le_bytes()[..],
        &(segment.start + at).to_le_bytes(),
        fields,
    ])
}
