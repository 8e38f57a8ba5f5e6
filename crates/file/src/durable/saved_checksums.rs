//! The pages' checksums in a file of their own.
//!
//! The imprint shows that some page is wrong, and these show which. So a start need not read the pages
//! that no journal names, and a [rescue](super::rescue) can leave out the wrong ones. Both believe
//! them only if they add up to the imprint.
//!
//! The file has each page's checksum, little-endian, from page 1 on.

use std::io::Write;
use std::path::Path;
use std::{fs, io};

use super::journal::{if_there, sync_parent};
use super::wal::beside;
use crate::integrity::checksums::Checksum;

/// Takes them from the first page on. A failure costs only the rescue and a quick start, so it stops nothing.
pub(super) fn save(path: &Path, checksums: &[Checksum]) {
    let bytes: Vec<_> = checksums.iter().flat_map(|it| it.to_le_bytes()).collect();
    // The first page's changes with each commit, and the imprint does without it.
    let is_saved = fs::read(path).is_ok_and(|saved| saved.get(4..) == bytes.get(4..));
    if bytes.is_empty() || is_saved {
        return;
    }
    let draft = beside(path, ".new");
    let write = || {
        let mut file = fs::File::create(&draft)?;
        file.write_all(&bytes)?;
        file.sync_data()?;
        fs::rename(&draft, path)?;
        sync_parent(path)
    };
    if let Err(error) = write() {
        tracing::warn!("cannot write {}: {error}", path.display());
        let _ = fs::remove_file(draft);
    }
}

/// Gives them by page number.
pub(super) fn load(path: &Path) -> io::Result<Vec<Checksum>> {
    let bytes = if_there(fs::read(path))?.unwrap_or_default();
    Ok([0].into_iter().chain(bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes)).collect())
}
