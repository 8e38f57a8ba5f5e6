//! Sorts more pairs of bytes than fit in memory.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

/// A pair is stored as its key's length, its value's, and then both.
const HEADER: usize = 8;
const BUFFER_BYTES: usize = 128 << 10;

#[derive(Clone, Debug)]
pub struct Sorting {
    /// How many bytes are sorted at a time.
    pub memory: usize,
    /// Where the rest waits, in a file with no name.
    pub dir: PathBuf,
}

/// Keys are compared byte by byte, and pairs with equal keys keep their order.
pub struct Sorter {
    sorting: Sorting,
    pairs: Vec<u8>,
    items: Vec<Item>,
    file: Option<Arc<File>>,
    runs: Vec<Run>,
}

/// Writes a run, and takes the checksum of each block.
struct Summing<'a> {
    file: &'a File,
    len: usize,
    sums: Vec<u32>,
}

impl Write for Summing<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (block, room) = (self.len / BUFFER_BYTES, BUFFER_BYTES - self.len % BUFFER_BYTES);
        let part = &bytes[..bytes.len().min(room)];
        self.file.write_all(part)?;
        self.sums.resize(block + 1, 0);
        let mut hasher = crc32fast::Hasher::new_with_initial(self.sums[block]);
        hasher.update(part);
        (self.sums[block], self.len) = (hasher.finalize(), self.len + part.len());
        Ok(part.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Item {
    /// The key's first bytes, which settle most comparisons without a cache miss.
    prefix: [u64; 3],
    at: usize,
}

fn lengths(pair: &[u8]) -> [usize; 2] {
    [0, 1].map(|at| u32::from_ne_bytes(pair.as_chunks().0[at]) as usize)
}

fn split(pair: &[u8]) -> (&[u8], &[u8]) {
    let [key, value] = lengths(pair);
    pair[HEADER..][..key + value].split_at(key)
}

impl Sorter {
    pub fn new(sorting: Sorting) -> Self {
        Self { sorting, pairs: Vec::new(), items: Vec::new(), file: None, runs: Vec::new() }
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        let len = |part: &[u8]| u32::try_from(part.len()).map_err(io::Error::other);
        let header = [len(key)?, len(value)?].map(u32::to_ne_bytes);
        if self.pairs.len() + size_of_val(&self.items[..]) > self.sorting.memory {
            self.spill()?;
        }
        let mut prefix = [[0; 8]; 3];
        prefix.as_flattened_mut().iter_mut().zip(key).for_each(|(to, from)| *to = *from);
        self.items.push(Item { prefix: prefix.map(u64::from_be_bytes), at: self.pairs.len() });
        [header.as_flattened(), key, value].iter().for_each(|it| self.pairs.extend_from_slice(it));
        Ok(())
    }

    fn sort(&mut self) {
        let rest = |item: &Item| (split(&self.pairs[item.at..]).0, item.at);
        self.items
            .sort_unstable_by(|a, b| a.prefix.cmp(&b.prefix).then_with(|| rest(a).cmp(&rest(b))));
    }

    fn spill(&mut self) -> io::Result<()> {
        self.sort();
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.sorting.dir)?.into()),
        };
        let mut out =
            BufWriter::with_capacity(BUFFER_BYTES, Summing { file, len: 0, sums: Vec::new() });
        for Item { at, .. } in self.items.drain(..) {
            let [key, value] = lengths(&self.pairs[at..]);
            out.write_all(&self.pairs[at..][..HEADER + key + value])?;
        }
        let start = self.runs.last().map_or(0, |run| run.left.end);
        let Summing { len, sums, .. } = out.into_inner()?;
        let (left, sums) = (start..start + len as u64, sums.into_iter());
        self.runs.push(Run { file: file.clone(), left, sums });
        self.pairs.clear();
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<Sorted> {
        if self.runs.is_empty() {
            self.sort();
            return Ok(Sorted(Source::Memory(self.pairs, self.items.into_iter())));
        }
        self.spill()?;
        let mut heads = BinaryHeap::new();
        let mut runs = Vec::new();
        for (run, source) in self.runs.into_iter().enumerate() {
            let mut head = Head { key: Vec::new(), run, value: Vec::new() };
            runs.push(BufReader::with_capacity(BUFFER_BYTES, source));
            heads.extend(head.advance(&mut runs)?.then_some(Reverse(head)));
        }
        Ok(Sorted(Source::Runs { runs, heads, has_begun: false }))
    }
}

/// A sorted part of the file. Each read must have room for a whole block, which is checked.
struct Run {
    file: Arc<File>,
    left: Range<u64>,
    sums: std::vec::IntoIter<u32>,
}

impl Read for Run {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let len = BUFFER_BYTES.min((self.left.end - self.left.start) as usize);
        self.file.read_exact_at(&mut out[..len], self.left.start)?;
        if len > 0 && self.sums.next() != Some(crc32fast::hash(&out[..len])) {
            let why = "a temporary file does not match its checksum, so the disk may be failing";
            return Err(io::Error::other(why));
        }
        self.left.start += len as u64;
        Ok(len)
    }
}

/// The first pair of a run that has not been passed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Head {
    key: Vec<u8>,
    run: usize,
    value: Vec<u8>,
}

impl Head {
    fn advance(&mut self, runs: &mut [BufReader<Run>]) -> io::Result<bool> {
        let (run, mut header) = (&mut runs[self.run], [0; HEADER]);
        if run.fill_buf()?.is_empty() {
            return Ok(false);
        }
        run.read_exact(&mut header)?;
        for (part, len) in [&mut self.key, &mut self.value].into_iter().zip(lengths(&header)) {
            part.resize(len, 0);
            run.read_exact(part)?;
        }
        Ok(true)
    }
}

pub struct Sorted(Source);

enum Source {
    Memory(Vec<u8>, std::vec::IntoIter<Item>),
    Runs { runs: Vec<BufReader<Run>>, heads: BinaryHeap<Reverse<Head>>, has_begun: bool },
}

impl Sorted {
    /// The next key and its value.
    // An iterator could not lend them.
    #[allow(clippy::should_implement_trait)]
    pub fn next(&mut self) -> io::Result<Option<(&[u8], &[u8])>> {
        match &mut self.0 {
            Source::Memory(pairs, items) => Ok(items.next().map(|item| split(&pairs[item.at..]))),
            Source::Runs { runs, heads, has_begun } => {
                if std::mem::replace(has_begun, true)
                    && let Some(mut least) = heads.peek_mut()
                    && !least.0.advance(runs)?
                {
                    PeekMut::pop(least);
                }
                Ok(heads.peek().map(|Reverse(head)| (&head.key[..], &head.value[..])))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_in_a_run_is_an_error() {
        let mut sorter = Sorter::new(Sorting { memory: 1 << 20, dir: std::env::temp_dir() });
        (0..30_000_u32).for_each(|at| sorter.push(&at.to_be_bytes(), &[6; 88]).unwrap());
        sorter.file.as_ref().unwrap().write_all_at(&[7], 300_050).unwrap();
        let mut sorted = sorter.finish().unwrap();
        while let Ok(pair) = sorted.next() {
            assert_eq!(pair.unwrap().1, [6; 88]);
        }
    }

    #[test]
    fn pairs_come_out_by_key_and_then_as_they_went_in_however_little_memory_there_is() {
        let mut rng = fastrand::Rng::with_seed(0);
        for (count, memory) in [(0, 0), (50, 0), (5000, 10_000), (5000, usize::MAX)] {
            let mut sorter = Sorter::new(Sorting { memory, dir: std::env::temp_dir() });
            let mut key = || Vec::from_iter((0..rng.u8(..40)).map(|_| rng.u8(..20) / 19));
            let mut pairs = Vec::from_iter((0..count).map(|at: u32| (key(), at.to_le_bytes())));
            pairs.iter().for_each(|(key, value)| sorter.push(key, value).unwrap());
            pairs.sort_by(|a, b| a.0.cmp(&b.0));
            let mut sorted = sorter.finish().unwrap();
            for (key, value) in &pairs {
                assert_eq!(sorted.next().unwrap(), Some((&key[..], &value[..])));
            }
            assert_eq!(sorted.next().unwrap(), None);
        }
    }
}
