//! Whole files at a time, for snapshots.

use std::fs::File;
use std::io;

/// For a file that is thrown away after any failure.
pub const UNSAFE_AND_FAST: &str =
    "PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF; PRAGMA cache_size = -16384;";

/// Sends a growing file to the disk as it is written. Many dirty pages would make the kernel hold
/// up every writer, and a sync of the log wait behind them.
#[derive(Default)]
pub struct WriteBehind {
    started: u64,
}

impl WriteBehind {
    const STEP: u64 = 4 << 20;
    /// How many steps may be on their way.
    const DEPTH: u64 = 4;

    /// Call it when the file has been written up to `len`.
    pub fn follow(&mut self, file: &File, len: u64) -> io::Result<()> {
        while self.started + Self::STEP <= len {
            write_out(file, self.started, Self::STEP, false)?;
            if let Some(earlier) = self.started.checked_sub(Self::DEPTH * Self::STEP) {
                write_out(file, earlier, Self::STEP, true)?;
            }
            self.started += Self::STEP;
        }
        Ok(())
    }
}

/// Starts to write a range's dirty pages, and perhaps waits for them. That is no sync.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(crate) fn write_out(file: &File, offset: u64, len: u64, wait: bool) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    // With only one of these the kernel would skip pages that it is already writing.
    let waits = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let flags = libc::SYNC_FILE_RANGE_WRITE | (waits * u32::from(wait));
    // SAFETY: the call takes no pointers, and the descriptor is open.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, len as i64, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn write_out(_: &File, _: u64, _: u64, _: bool) -> io::Result<()> {
    Ok(())
}
