//! Patches whose runs are compressed together.
//!
//! A bundle has the length of its heads, the heads, and then all its runs as one Zstandard frame. A head is a
//! patch without its runs. So a repair finds every page's last hash without unpacking anything.

use std::io;
use std::time::{Duration, Instant};

use meshrow_core::rows::{put_varint, take_varint};
use zstd::bulk::{Compressor, Decompressor};

/// A repair unpacks a whole bundle for any one page of it.
const FULL_BYTES: usize = 64 << 10;
const LEVEL: i32 = 1;
/// A sync is slow if it takes this long, and this long for each byte. Packing a byte takes about 3 ns.
const SLOW_SYNC: (Duration, Duration) = (Duration::from_millis(20), Duration::from_nanos(8));
/// Syncs may be quick only because of the packing, so that outlasts the slow ones.
const HOLD: Duration = Duration::from_secs(20);

/// When patches are compressed. That saves a third of wide rows' patches, and costs about 4 µs a row.
/// `journal/storm.md` has the figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Packing {
    /// For a file that 0.5.0 may have to repair.
    #[default]
    Never,
    /// For a while after the disk has been slow to take them.
    WhenSlow,
    /// For tests.
    Always,
}

/// The bundle being filled.
#[derive(Default)]
pub(super) struct Packer {
    compressor: Option<Compressor<'static>>,
    last_slow: Option<Instant>,
    pages: Option<(u32, u32)>,
    heads: Vec<u8>,
    runs: Vec<u8>,
}

impl Packer {
    pub fn on_synced(&mut self, bytes: u64, took: Duration) {
        if took >= SLOW_SYNC.0.max(SLOW_SYNC.1.mul_f64(bytes as f64)) {
            self.last_slow = Some(Instant::now());
        }
    }

    pub fn is_wanted(&self, packing: Packing) -> bool {
        let is_slow = self.last_slow.is_some_and(|at| at.elapsed() < HOLD);
        packing == Packing::Always || packing == Packing::WhenSlow && is_slow
    }

    /// Pages must come in order. Says whether the bundle is full. The first page is often wanted alone.
    pub fn add(&mut self, page: u32, hash: u64, runs: &[u8]) -> bool {
        put_head(&mut self.heads, page, hash, runs.len());
        self.runs.extend_from_slice(runs);
        self.pages = Some((self.pages.map_or(page, |it| it.0), page));
        page == 1 || self.runs.len() >= FULL_BYTES
    }

    /// Appends the bundle, unless it is empty. In the place of a patch's page and hash, it has its first page
    /// and its last.
    pub fn finish(&mut self, out: &mut Vec<u8>) -> io::Result<()> {
        let Some((first, last)) = self.pages.take() else { return Ok(()) };
        let compressor = match &mut self.compressor {
            Some(compressor) => compressor,
            none => none.insert(Compressor::new(LEVEL)?),
        };
        let (packed, mut length) = (compressor.compress(&self.runs)?, Vec::new());
        put_varint(&mut length, self.heads.len() as u64);
        let parts = [&length, &self.heads, &packed];
        put_head(out, first, last.into(), parts.iter().map(|it| it.len()).sum());
        parts.into_iter().for_each(|part| out.extend_from_slice(part));
        self.heads.clear();
        self.runs.clear();
        Ok(())
    }
}

pub(super) fn put_head(out: &mut Vec<u8>, page: u32, hash: u64, len: usize) {
    put_varint(out, page.into());
    out.extend_from_slice(&hash.to_le_bytes());
    put_varint(out, len as u64);
}

/// A page, its hash, and the length of its runs.
pub(super) fn take_head(input: &mut &[u8]) -> Option<(u32, u64, usize)> {
    let page = take_varint(input)?.try_into().ok()?;
    let hash = u64::from_le_bytes(input.split_off(..8)?.try_into().ok()?);
    Some((page, hash, take_varint(input)? as usize))
}

#[derive(Clone, Copy)]
pub(super) struct Bundle<'a> {
    heads: &'a [u8],
    packed: &'a [u8],
}

impl<'a> Bundle<'a> {
    pub fn read(mut bytes: &'a [u8]) -> Option<Self> {
        let len = take_varint(&mut bytes)? as usize;
        bytes.split_at_checked(len).map(|(heads, packed)| Self { heads, packed })
    }

    pub fn heads(mut self) -> impl Iterator<Item = (u32, u64, usize)> + 'a {
        std::iter::from_fn(move || take_head(&mut self.heads))
    }

    /// The runs of all its patches, one after another.
    pub fn unpack(self, decompressor: &mut Decompressor<'_>) -> io::Result<Vec<u8>> {
        let len = self.heads().map(|(.., len)| len).sum();
        let runs = decompressor.decompress(self.packed, len)?;
        (runs.len() == len).then_some(runs).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sync_that_is_slow_for_its_bytes_starts_the_packing() {
        let (mut packer, ms) = (Packer::default(), Duration::from_millis);
        packer.on_synced(1000, ms(10));
        packer.on_synced(100 << 20, ms(250));
        assert!(!packer.is_wanted(Packing::WhenSlow));
        packer.on_synced(2 << 20, ms(60));
        assert!(packer.is_wanted(Packing::WhenSlow) && !packer.is_wanted(Packing::Never));
    }
}
