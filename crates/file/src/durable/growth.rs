//! Takes the disk's room for new pages when they are committed, and not when they are checkpointed.
//!
//! A checkpoint then needs no room, so a full disk can always get the write-ahead log's back.

use std::os::unix::fs::MetadataExt;

use rustix::fs::{FallocateFlags, fallocate};

use crate::file::mapped::Mapped;

/// Room is taken this far ahead, so that few commits have to ask for it.
const AHEAD_BYTES: u64 = 256 << 10;

/// What the file takes of the disk, with the room that is held for it.
pub(super) fn allocated(main: &Mapped) -> std::io::Result<u64> {
    Ok(main.file().metadata()?.blocks() * 512)
}

/// Takes the room for a database of this length. If there is none, the checkpoint will say so.
pub(super) fn reserve(main: &Mapped, bytes: u64) {
    // A checkpoint that ends by setting the file's length gives back what was held past it.
    if main.overwrites_in_place() && allocated(main).is_ok_and(|it| it < bytes + AHEAD_BYTES / 2) {
        let from = main.file().metadata().map_or(0, |it| it.len().min(bytes));
        let len = bytes + AHEAD_BYTES - from;
        let _ = fallocate(main.file(), FallocateFlags::KEEP_SIZE, from, len);
    }
}
