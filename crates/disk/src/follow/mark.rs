//! A follower's high-water mark. Like [a member's](crate::client::shown::mark), it outlasts the
//! process but not the boot, and so shows whether the directory has been rolled back or replaced.

use std::fs::File;
use std::io::Read;

use meshrow_core::ids::MemberId;
use xxhash_rust::xxh3::xxh3_64;

use crate::Directory;
use crate::client::shown::mark::{BOOT_ID, is_gone, mark_path, open, open_at_start, write_or_void};

/// The random id of a copy's life, and how many batches and comparisons it has synced.
pub(super) type Count = (u64, u64);

pub(super) struct Mark {
    file: Option<File>,
    /// What this node may have shown since the boot.
    shown: Option<Count>,
}

/// Stands for a follower wherever a member has its id. It is the same for whatever is put at its path.
pub(super) fn id(dir: &Directory) -> MemberId {
    MemberId(xxh3_64(dir.path().as_os_str().as_encoded_bytes()))
}

impl Mark {
    pub fn open(dir: &Directory) -> Self {
        let file = open_at_start(id(dir)).filter(|it| it.try_lock().is_ok());
        Self { shown: file.as_ref().and_then(read), file }
    }

    /// Puts the file back, if a cleaner has removed it.
    pub fn tend(&mut self, dir: &Directory) {
        if is_gone(self.file.as_ref()) {
            self.file = open(&mark_path(id(dir)), true).ok().filter(|it| it.try_lock().is_ok());
            self.shown.take().into_iter().for_each(|count| self.set(count));
        }
    }

    /// Whether a copy has all that this node has shown. `None` if nothing is known of that.
    pub fn is_reached_by(&self, (copy, count): Count) -> Option<bool> {
        self.shown.map(|shown| shown.0 == copy && shown.1 <= count)
    }

    /// Call it before the node shows that much.
    pub fn set(&mut self, count: Count) {
        if self.shown.replace(count) != Some(count)
            && let Some(file) = &self.file
        {
            let bytes = [&count.0.to_le_bytes()[..], &count.1.to_le_bytes(), &BOOT_ID].concat();
            write_or_void(file, &bytes, 0);
        }
    }
}

fn read(mut file: &File) -> Option<Count> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).ok()?;
    let [copy, count] = bytes.strip_suffix(&BOOT_ID[..])?.as_chunks().0 else { return None };
    Some((u64::from_le_bytes(*copy), u64::from_le_bytes(*count)))
}
