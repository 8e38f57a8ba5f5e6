//! The file descriptors that clients may take.
//!
//! A new descriptor gets the lowest free number. So while clients keep only numbers under a
//! ceiling, all the numbers above it are left to storage and peers, and nothing needs counting.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};

use meshrow_model::ApiError;
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};

use super::heap;
use super::statement::Refusal;

/// Memory of the budget for each connection: its buffers, in the process and in the kernel.
const CONNECTION_BYTES: usize = 256 << 10;

fn limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Clients' sockets must have numbers under this.
pub fn socket_ceiling() -> usize {
    (limit() / 2).min(heap::memory() / CONNECTION_BYTES)
}

fn file_ceiling() -> usize {
    limit() / 4 * 3
}

/// In a crowd, moves a file that waits for its client to a number that no socket could have, if one is free.
pub(super) fn above_sockets(file: File) -> File {
    let ceiling = socket_ceiling();
    if (file.as_raw_fd() as usize) < ceiling / 4 {
        return file;
    }
    let moved = fcntl_dupfd_cloexec(&file, ceiling as i32).ok();
    moved.filter(|it| (it.as_raw_fd() as usize) < file_ceiling()).map_or(file, File::from)
}

pub(super) fn may_open() -> bool {
    let lowest_free = std::io::stderr().as_fd().try_clone_to_owned();
    lowest_free.is_ok_and(|free| (free.as_raw_fd() as usize) < file_ceiling())
}

/// Fails unless a few files may be opened for a client.
pub fn check_files() -> Result<(), ApiError> {
    if may_open() { Ok(()) } else { Err(Refusal::Files.into()) }
}
