//! Blocks that the disk failed to take, and that the kernel has since dropped from its cache.
//!
//! Reading one may fail until it is written again, and under a map that ends the process. After a
//! reboot the same block reads as zeros. The write-ahead log, its index and the journals are made to
//! outlive that, so a start gives them those zeros itself.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{Advice, fadvise};

const READ_BYTES: usize = 1 << 20;

/// Fills each block that cannot be read with zeros.
pub(super) fn blank_unreadable(file: &File, name: &str) -> io::Result<()> {
    if unreadable(file, READ_BYTES)?.is_empty() {
        return Ok(());
    }
    let metadata = file.metadata()?;
    let zeros = vec![0; metadata.blksize() as usize];
    // Reading ahead makes sound blocks fail together with their neighbours.
    fadvise(file, 0, None, Advice::Random)?;
    fadvise(file, 0, None, Advice::DontNeed)?;
    let lost = unreadable(file, zeros.len())?;
    fadvise(file, 0, None, Advice::Normal)?;
    tracing::warn!(blocks = lost.len(), "the disk has lost part of {name}");
    lost.into_iter().try_for_each(|at| file.write_all_at(&zeros, at))?;
    file.set_len(metadata.len())
}

/// The offsets of the parts, each of `step` bytes, that the disk fails to give.
fn unreadable(file: &File, step: usize) -> io::Result<Vec<u64>> {
    let (mut part, mut offsets) = (vec![0; step], Vec::new());
    for at in (0..file.metadata()?.len()).step_by(step) {
        match file.read_exact_at(&mut part, at) {
            Err(error) if error.raw_os_error() == Some(libc::EIO) => offsets.push(at),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => {}
        }
    }
    Ok(offsets)
}
