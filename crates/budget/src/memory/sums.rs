//! Checksums for a nameless file that takes what overflows memory. They stay in memory.

use std::io;

/// A page of the database, so that most writes cover whole blocks.
const BLOCK: usize = 2048;
/// A read is checked this much at a time.
const STEP: usize = 32 * BLOCK;

/// Fills a buffer from the file, at an offset.
pub(crate) trait Read: Fn(&mut [u8], u64) -> io::Result<()> {}
impl<F: Fn(&mut [u8], u64) -> io::Result<()>> Read for F {}

#[derive(Debug, Default)]
pub(crate) struct Sums {
    /// The CRC-32 of each block. The last may be short.
    blocks: Vec<u32>,
    len: u64,
}

impl Sums {
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Has `write` put `bytes` in the file at `at`. A block that this changes in part is read first.
    pub fn write(
        &mut self,
        (bytes, at): (&[u8], u64),
        read: impl Read,
        write: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let (old, new) = bytes.split_at(bytes.len().min(self.len.saturating_sub(at) as usize));
        let (mut changed, mut done) = (Vec::new(), 0);
        while done < old.len() {
            let (block, within) = place(at + done as u64);
            let part = &old[done..old.len().min(done + BLOCK - within)];
            let whole = &mut [0; BLOCK][..self.len_of(block)];
            if part.len() < whole.len() {
                self.read(whole, (block * BLOCK) as u64, &read)?;
            }
            whole[within..][..part.len()].copy_from_slice(part);
            changed.push((block, crc32fast::hash(whole)));
            done += part.len();
        }
        write()?;
        changed.into_iter().for_each(|(block, sum)| self.blocks[block] = sum);
        if !new.is_empty() {
            self.extend_to(at);
            self.append(new);
        }
        Ok(())
    }

    fn append(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (block, within) = place(self.len);
            let (part, rest) = bytes.split_at(bytes.len().min(BLOCK - within));
            self.blocks.resize(block + 1, 0);
            let mut hasher = crc32fast::Hasher::new_with_initial(self.blocks[block]);
            hasher.update(part);
            self.blocks[block] = hasher.finalize();
            (self.len, bytes) = (self.len + part.len() as u64, rest);
        }
    }

    /// A hole reads as zeros.
    fn extend_to(&mut self, len: u64) {
        while self.len < len {
            self.append(&[0; BLOCK][..BLOCK.min((len - self.len) as usize)]);
        }
    }

    /// Call it before the file is given this length.
    pub fn set_len(&mut self, len: u64, read: impl Read) -> io::Result<()> {
        if len < self.len {
            let (block, within) = place(len);
            let (kept, start) = (&mut [0; BLOCK][..within], (block * BLOCK) as u64);
            self.read(kept, start, read)?;
            self.blocks.truncate(block);
            self.len = start;
            self.append(kept);
        }
        self.extend_to(len);
        Ok(())
    }

    /// Fills `out` from `at`, with bytes that are as they were written.
    pub fn read(&self, out: &mut [u8], at: u64, read: impl Read) -> io::Result<()> {
        if !out.is_empty() && at + out.len() as u64 > self.len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut whole = Vec::new();
        for (at, out) in (at..).step_by(STEP).zip(out.chunks_mut(STEP)) {
            let (block, within) = place(at);
            let end = self.len.min((at + out.len() as u64).next_multiple_of(BLOCK as u64));
            let start = (block * BLOCK) as u64;
            whole.resize((end - start) as usize, 0);
            read(&mut whole, start)?;
            self.check_from(block, &whole)?;
            out.copy_from_slice(&whole[within..][..out.len()]);
        }
        Ok(())
    }

    /// Checks all of the file's bytes.
    pub fn check(&self, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() as u64 == self.len { self.check_from(0, bytes) } else { Err(damaged()) }
    }

    fn check_from(&self, first: usize, bytes: &[u8]) -> io::Result<()> {
        let mut pairs = bytes.chunks(BLOCK).zip(&self.blocks[first..]);
        pairs.all(|(block, sum)| crc32fast::hash(block) == *sum).then_some(()).ok_or_else(damaged)
    }

    fn len_of(&self, block: usize) -> usize {
        BLOCK.min(self.len as usize - block * BLOCK)
    }
}

/// The block of an offset, and the offset within it.
fn place(at: u64) -> (usize, usize) {
    (at as usize / BLOCK, at as usize % BLOCK)
}

pub(crate) fn damaged() -> io::Error {
    let why = "a temporary file does not match its checksum, so the disk may be failing";
    tracing::error!("{why}");
    io::Error::other(why)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn any_writes_read_back_and_a_flipped_bit_is_never_read_or_built_on() {
        for seed in 0..200 {
            let (mut rng, file) = (fastrand::Rng::with_seed(seed), RefCell::new(Vec::new()));
            let read = |out: &mut [u8], at: u64| {
                out.copy_from_slice(&file.borrow()[at as usize..][..out.len()]);
                Ok(())
            };
            let mut sums = Sums::default();
            for _ in 0..30 {
                let unit = [1, BLOCK][rng.usize(..2)];
                let at = rng.usize(..(file.borrow().len() + 5000) / unit) * unit;
                if rng.u8(..8) == 0 {
                    sums.set_len(at as u64, read).unwrap();
                    file.borrow_mut().resize(at, 0);
                }
                let mut bytes =
                    vec![0; rng.usize(1..=if seed % 9 == 0 { 99_000 } else { 6000 } / unit) * unit];
                rng.fill(&mut bytes);
                let write = || {
                    let (mut file, end) = (file.borrow_mut(), at + bytes.len());
                    let len = end.max(file.len());
                    file.resize(len, 0);
                    file[at..end].copy_from_slice(&bytes);
                    Ok(())
                };
                sums.write((&bytes, at as u64), read, write).unwrap();
                let from = rng.usize(..file.borrow().len());
                let mut out = vec![0; rng.usize(..=file.borrow().len() - from)];
                sums.read(&mut out, from as u64, read).unwrap();
                assert!(out == file.borrow()[from..][..out.len()]);
            }
            sums.check(&file.borrow()).unwrap();
            let at = rng.usize(..file.borrow().len() - 1);
            file.borrow_mut()[at] ^= 1 << rng.u8(..8);
            assert!(sums.check(&file.borrow()).is_err());
            assert!(sums.read(&mut [0], at as u64, read).is_err());
            assert!(sums.write((&[0], at as u64 ^ 1), read, || Ok(())).is_err());
        }
    }
}
