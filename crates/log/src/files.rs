//! File operations whose order matters after a power cut, and read-only mapping.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use bytes::Bytes;

/// Makes the creations, renames and removals in a directory durable.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// Gives `path` these contents durably. A crash leaves the old contents or the new.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("tmp");
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_dir(path.parent().unwrap_or(Path::new(".")))
}

/// Maps part of a file, so that large values cost page cache and no heap.
///
/// The range must lie in a file that only this process writes, and never change again.
#[allow(unsafe_code)]
pub fn map(file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
    if file.metadata()?.len() < offset + len as u64 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    // SAFETY: the range exists, and callers map only finished bytes of files in the locked data
    // directory, which are never rewritten or truncated. Unlinking keeps a mapping valid.
    let mapping = unsafe { memmap2::MmapOptions::new().offset(offset).len(len).map(file)? };
    Ok(Bytes::from_owner(mapping))
}
