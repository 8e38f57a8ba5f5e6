//! The file descriptors that clients may take.
//!
//! A new descriptor gets the lowest free number. So while clients keep only numbers under a
//! ceiling, all the numbers above it are left to storage and peers, and nothing needs counting.

use std::os::fd::{AsFd, AsRawFd};

use meshrow_model::ApiError;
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

pub(super) fn may_open() -> bool {
    let lowest_free = std::io::stderr().as_fd().try_clone_to_owned();
    lowest_free.is_ok_and(|free| (free.as_raw_fd() as usize) < limit() / 4 * 3)
}

/// Fails unless a few files may be opened for a client.
pub fn check_files() -> Result<(), ApiError> {
    if may_open() { Ok(()) } else { Err(Refusal::Files.into()) }
}
