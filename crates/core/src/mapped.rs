//! Checksums for bytes that are mapped from a file.
//!
//! Such bytes look like memory, but the kernel may read them from the disk again at any time. So a check
//! before they are used proves nothing. Whoever reads them must [`confirm`] them afterwards, before
//! anything that came of the read is saved or sent. [`EffectReader`](crate::rows::EffectReader) does that
//! by itself. Each function here also takes bytes that are in memory, and then does nothing.
//!
//! By the time that a mismatch is found, the bytes have been used. So the program stops, unless the
//! work is an [`attempt`], whose result can be thrown away.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, PoisonError, RwLock};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

const BLOCK: usize = 2048;

/// By the address of the first byte.
static MAPS: RwLock<BTreeMap<usize, Arc<Map>>> = RwLock::new(BTreeMap::new());
/// How many there are. Usually there are none, and then no lock is taken.
static COUNT: AtomicUsize = AtomicUsize::new(0);
static ON_DAMAGE: OnceLock<fn(usize) -> !> = OnceLock::new();

thread_local! {
    /// Present during an attempt.
    static MET_DAMAGE: Cell<Option<bool>> = const { Cell::new(None) };
}

#[derive(Debug, thiserror::Error)]
#[error("a file no longer matches its checksum, so this node's disk may be failing")]
pub struct Damaged;

struct Map {
    bytes: Bytes,
    /// The checksum of each block.
    sums: Vec<u32>,
}

/// Keeps a map listed.
struct Listed(Arc<Map>);

fn sum(block: &[u8]) -> u32 {
    xxh3_64(block) as u32
}

/// Sets what is called with the address of a damaged block. Without it, damage is a panic.
pub fn on_damage(stop: fn(usize) -> !) {
    ON_DAMAGE.get_or_init(|| stop);
}

/// Does work that has no lasting effect but its result. Damage does not stop it, and voids that result.
pub fn attempt<T>(work: impl FnOnce() -> T) -> Result<T, Damaged> {
    struct Outer(Option<bool>);
    impl Drop for Outer {
        fn drop(&mut self) {
            MET_DAMAGE.set(self.0);
        }
    }
    let (_outer, result) = (Outer(MET_DAMAGE.replace(Some(false))), work());
    if MET_DAMAGE.get() == Some(false) { Ok(result) } else { Err(Damaged) }
}

/// Takes the checksums of a new map. The caller must check the result against the file's own.
pub fn adopt(map: impl AsRef<[u8]> + Send + 'static) -> Bytes {
    let bytes = Bytes::from_owner(map);
    let map = Arc::new(Map { sums: bytes.chunks(BLOCK).map(sum).collect(), bytes });
    MAPS.write().unwrap_or_else(PoisonError::into_inner).insert(map.address(), map.clone());
    COUNT.fetch_add(1, Relaxed);
    Bytes::from_owner(Listed(map))
}

/// Checks that these bytes are as they were when they were mapped.
#[inline]
pub fn confirm(bytes: &[u8]) {
    drop(Watch::over(bytes));
}

/// The same bytes, in memory.
pub fn in_memory(bytes: &[u8]) -> Cow<'_, [u8]> {
    let watch = Watch::over(bytes);
    if watch.map.is_some() { bytes.to_vec().into() } else { bytes.into() }
}

/// The same, for shared bytes.
pub fn into_memory(bytes: Bytes) -> Bytes {
    if let Cow::Owned(copy) = in_memory(&bytes) { copy.into() } else { bytes }
}

/// Removes the first of these bytes and gives them in memory. It takes all, or up to `most` if they are mapped.
pub fn take_piece(bytes: &mut Bytes, most: usize) -> Result<Bytes, Damaged> {
    match is_mapped(bytes) {
        true => attempt(|| into_memory(bytes.split_to(bytes.len().min(most)))),
        false => Ok(std::mem::take(bytes)),
    }
}

pub fn is_mapped(bytes: &[u8]) -> bool {
    Map::of(bytes).is_some()
}

/// Confirms some bytes when it is dropped.
#[derive(Default)]
#[must_use]
pub struct Watch {
    map: Option<Arc<Map>>,
    /// Where in the map they begin.
    start: usize,
    /// Those of them that have yet to be confirmed.
    due: Range<usize>,
}

impl Watch {
    #[inline]
    pub fn over(bytes: &[u8]) -> Self {
        let map = Map::of(bytes);
        let start = map.as_ref().map_or(0, |map| bytes.as_ptr().addr() - map.address());
        Self { map, start, due: 0..bytes.len() }
    }

    /// Says that just the first `len` have been read.
    #[inline]
    pub fn set_read(&mut self, len: usize) {
        self.due.end = len;
    }

    /// Confirms those that were read since the last call.
    #[inline]
    pub fn confirm(&mut self) {
        if let Some(map) = self.map.as_ref().filter(|_| !self.due.is_empty()) {
            let from = std::mem::replace(&mut self.due.start, self.due.end);
            map.confirm(self.start + from..self.start + self.due.end);
        }
    }
}

impl Drop for Watch {
    #[inline]
    fn drop(&mut self) {
        self.confirm();
    }
}

impl Map {
    fn address(&self) -> usize {
        self.bytes.as_ptr().addr()
    }

    #[inline]
    fn of(bytes: &[u8]) -> Option<Arc<Self>> {
        if COUNT.load(Relaxed) == 0 || bytes.is_empty() {
            return None;
        }
        let maps = MAPS.read().unwrap_or_else(PoisonError::into_inner);
        let (_, map) = maps.range(..=bytes.as_ptr().addr()).next_back()?;
        map.bytes.as_ptr_range().contains(&bytes.as_ptr()).then(|| map.clone())
    }

    fn confirm(&self, range: Range<usize>) {
        let (first, end) = (range.start / BLOCK, range.end.div_ceil(BLOCK));
        let mut blocks = self.bytes[first * BLOCK..].chunks(BLOCK).zip(&self.sums[first..end]);
        if let Some((block, _)) = blocks.find(|(block, expected)| sum(block) != **expected) {
            if MET_DAMAGE.get().is_some() {
                return MET_DAMAGE.set(Some(true));
            }
            ON_DAMAGE.get().inspect(|stop| stop(block.as_ptr().addr()));
            panic!("{Damaged}");
        }
    }
}

impl AsRef<[u8]> for Listed {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        MAPS.write().unwrap_or_else(PoisonError::into_inner).remove(&self.0.address());
        COUNT.fetch_sub(1, Relaxed);
    }
}
