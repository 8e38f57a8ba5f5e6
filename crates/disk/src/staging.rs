//! Joins the fragments of large transactions, which come in any order.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use meshrow_core::ids::TxnId;
use meshrow_core::txn::{Fragment, Txn};
use meshrow_store::budget::free_disk;
use parking_lot::Mutex;

/// A transaction is staged in memory if it is at most this long, and all such fit in the total.
const IN_MEMORY: usize = 1 << 20;
const ALL_IN_MEMORY: usize = 16 << 20;
/// A transaction takes the disk this many times: in the log, the WAL, the page journal and the file.
pub const COPIES: u64 = 4;

/// The addresses of each whole transaction that lies in its file, with its token.
static ON_DISK: Mutex<Vec<(Range<usize>, Weak<()>)>> = Mutex::new(Vec::new());

/// The token goes last, once the disk has the file's room back.
struct OnDisk {
    bytes: Bytes,
    _token: Arc<()>,
}

impl OnDisk {
    fn listed(bytes: Bytes) -> Bytes {
        let (token, start, mut list) = (Arc::new(()), bytes.as_ptr().addr(), ON_DISK.lock());
        list.retain(|(_, token)| token.strong_count() > 0);
        // It goes first, since another may have given up this address just now.
        list.insert(0, (start..start + bytes.len(), Arc::downgrade(&token)));
        Bytes::from_owner(Self { bytes, _token: token })
    }
}

impl AsRef<[u8]> for OnDisk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// If a transaction lies in the file that it was staged in, a token that lasts until every thread has
/// let go of that.
pub fn token_of(txn: &Txn) -> Option<Weak<()>> {
    let (address, list) = (txn.rows().as_ptr().addr(), ON_DISK.lock());
    let found = list.iter().find(|(at, token)| at.contains(&address) && token.strong_count() > 0);
    found.map(|(_, token)| token.clone())
}

enum Place {
    Memory(Vec<u8>),
    /// Unlinked, so that a crash leaves nothing behind.
    File(File),
}

struct Stage {
    /// `None` once anything has gone wrong.
    place: Option<Place>,
    total: u32,
    /// The length and the checksum of each fragment that has come.
    present: Vec<Option<(usize, u32)>>,
}

pub struct Staging {
    dir: PathBuf,
    stages: HashMap<TxnId, Stage>,
}

impl Staging {
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, stages: HashMap::new() }
    }

    pub fn stage(&mut self, fragment: &Fragment) {
        let mut stage = self.stages.remove(&fragment.id).unwrap_or_else(|| Stage {
            place: self.place(fragment.total as usize).ok(),
            total: fragment.total,
            present: vec![None; fragment.count() as usize],
        });
        if let Err(error) = stage.put(fragment) {
            tracing::debug!("cannot stage a piece of {:?}: {error}", fragment.id);
            stage.place = None;
        }
        self.stages.insert(fragment.id, stage);
    }

    fn place(&self, total: usize) -> io::Result<Place> {
        let in_memory = self.stages.values().map(|stage| match &stage.place {
            Some(Place::Memory(bytes)) => bytes.len(),
            _ => 0,
        });
        if total <= IN_MEMORY && total + in_memory.sum::<usize>() <= ALL_IN_MEMORY {
            return Ok(Place::Memory(vec![0; total]));
        }
        std::fs::create_dir_all(&self.dir)?;
        if !self.has_room_for(total as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        tempfile::tempfile_in(&self.dir).map(Place::File)
    }

    pub fn has_room_for(&self, total: u64) -> bool {
        free_disk(&self.dir) >= COPIES * total
    }

    /// The size of a transaction whose fragments were not kept, if there is still no room for it.
    pub fn too_large(&self, id: TxnId) -> Option<u64> {
        let lost = self.stages.get(&id).filter(|stage| stage.place.is_none())?;
        Some(lost.total.into()).filter(|total| !self.has_room_for(*total))
    }

    /// Gives a fragment back, if it was kept unharmed.
    pub fn fragment(&self, id: TxnId, index: u32) -> Option<Fragment> {
        let stage = self.stages.get(&id)?;
        let (len, crc) = (*stage.present.get(index as usize)?)?;
        let fragment = Fragment { id, index, total: stage.total, data: Bytes::new() };
        let mut data = vec![0; len];
        match stage.place.as_ref()? {
            Place::Memory(bytes) => data.copy_from_slice(&bytes[fragment.offset()..][..len]),
            Place::File(file) => file.read_exact_at(&mut data, fragment.offset() as u64).ok()?,
        }
        (crc32fast::hash(&data) == crc).then(|| Fragment { data: data.into(), ..fragment })
    }

    /// Gives the whole transaction, if every fragment was kept unharmed and they decode as `id`.
    pub fn assemble(&mut self, id: TxnId) -> Option<Txn> {
        let stage = self.stages.remove(&id)?;
        let bytes = match stage.place? {
            Place::Memory(bytes) => Bytes::from(bytes),
            Place::File(file) => {
                OnDisk::listed(meshrow_log::map(&file, 0, stage.total as usize).ok()?)
            }
        };
        let mut rest = &bytes[..];
        for fragment in stage.present {
            let (len, crc) = fragment?;
            if crc32fast::hash(rest.split_off(..len)?) != crc {
                tracing::error!(
                    "a peer's transaction was damaged on this disk, and is fetched again"
                );
                return None;
            }
        }
        Txn::decode(bytes).ok().filter(|txn| txn.id() == id)
    }

    pub fn discard(&mut self, id: TxnId) {
        self.stages.remove(&id);
    }
}

impl Stage {
    fn put(&mut self, fragment: &Fragment) -> io::Result<()> {
        let range = fragment.offset()..fragment.offset() + fragment.data.len();
        let fits = fragment.total == self.total && range.end <= self.total as usize;
        match (&mut self.place, self.present.get_mut(fragment.index as usize).filter(|_| fits)) {
            (Some(place), Some(present)) => {
                match place {
                    Place::Memory(bytes) => bytes[range].copy_from_slice(&fragment.data),
                    Place::File(file) => file.write_all_at(&fragment.data, range.start as u64)?,
                }
                *present = Some((fragment.data.len(), crc32fast::hash(&fragment.data)));
                Ok(())
            }
            _ => Err(io::Error::other("it does not fit with those before it")),
        }
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::ids::OriginId;

    use super::*;

    fn fragments_of(len: usize) -> (Txn, Vec<Fragment>) {
        let id = TxnId { origin: OriginId(1), version: 2 };
        let txn = Txn::of_rows(id, 9, vec![], (0..len).map(|i| (i % 251) as u8).collect());
        let mut fragments: Vec<_> = txn.fragments(0).collect();
        fastrand::Rng::with_seed(1).shuffle(&mut fragments);
        (txn, fragments)
    }

    #[test]
    fn fragments_in_any_order_and_twice_join_in_memory_or_in_a_file() {
        let dir = tempfile::tempdir().unwrap();
        let mut staging = Staging::new(dir.path().to_owned());
        for len in [200_000, 3 * IN_MEMORY] {
            let (txn, fragments) = fragments_of(len);
            fragments.iter().chain(&fragments[..2]).for_each(|fragment| staging.stage(fragment));
            assert!(
                fragments.iter().all(|it| staging.fragment(it.id, it.index).as_ref() == Some(it))
            );
            assert!(staging.assemble(txn.id()) == Some(txn));
        }
        assert!(staging.stages.is_empty());
    }

    #[test]
    fn a_file_s_token_lasts_as_long_as_any_part_of_its_transaction() {
        let ((txn, fragments), dir) = (fragments_of(3 * IN_MEMORY), tempfile::tempdir().unwrap());
        let mut staging = Staging::new(dir.path().to_owned());
        fragments.iter().for_each(|fragment| staging.stage(fragment));
        let staged = staging.assemble(txn.id()).unwrap();
        let (token, part) = (token_of(&staged).unwrap(), staged.rows().slice(..1));
        drop(staged);
        assert!(token.strong_count() > 0 && token_of(&txn).is_none());
        drop(part);
        assert_eq!(token.strong_count(), 0);
    }

    #[test]
    fn a_bit_that_flips_in_the_file_gives_no_transaction() {
        let ((txn, fragments), dir) = (fragments_of(3 * IN_MEMORY), tempfile::tempdir().unwrap());
        let mut staging = Staging::new(dir.path().to_owned());
        fragments.iter().for_each(|fragment| staging.stage(fragment));
        let Some(Place::File(file)) = &staging.stages[&txn.id()].place else { panic!() };
        // No byte of the transaction has this value.
        file.write_all_at(&[255], 2 * IN_MEMORY as u64).unwrap();
        let sound =
            fragments.iter().filter_map(|fragment| staging.fragment(fragment.id, fragment.index));
        assert_eq!(sound.count(), fragments.len() - 1);
        assert!(staging.assemble(txn.id()).is_none());
    }

    #[test]
    fn a_missing_fragment_a_foreign_fragment_or_a_failed_write_gives_no_transaction() {
        let (txn, fragments) = fragments_of(3 * IN_MEMORY);
        let dir = tempfile::tempdir().unwrap();
        let mut staging = Staging::new(dir.path().to_owned());
        fragments[1..].iter().for_each(|fragment| staging.stage(fragment));
        assert!(staging.assemble(txn.id()).is_none());

        fragments.iter().chain(&fragments_of(4 * IN_MEMORY).1[..1]).for_each(|p| staging.stage(p));
        assert!(staging.assemble(txn.id()).is_none());

        // A file in the folder's place makes every write fail.
        std::fs::remove_dir(dir.path()).and_then(|()| std::fs::write(dir.path(), "")).unwrap();
        fragments.iter().for_each(|fragment| staging.stage(fragment));
        assert!(staging.assemble(txn.id()).is_none());
    }
}
