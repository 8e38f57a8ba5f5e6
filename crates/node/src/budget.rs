//! Finds how much memory and how many descriptors the process has, for [`meshrow_store::budget`].

use anyhow::{Context, Result, ensure};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// Storage and replication need most of this by themselves.
const LEAST_MIB: usize = 256;
/// The largest transaction fits in this. More would only be taken from the kernel's cache.
const MAX_DEFAULT_BYTES: u64 = 4 << 30;
/// As many connections as the default budget allows. The kernel takes eight bytes for each.
const EXPECTED_FILES: u64 = 16_384;

/// The memory budget in bytes, given the setting. It also tells the store what the machine has.
pub(crate) fn memory(mebibytes: Option<usize>) -> Result<usize> {
    let available = available().inspect(|bytes| meshrow_store::set_machine_memory(*bytes));
    let Some(mebibytes) = mebibytes else {
        return Ok((available?.min(MAX_DEFAULT_BYTES) as usize).max(LEAST_MIB << 20));
    };
    ensure!(mebibytes >= LEAST_MIB, "`memory-mb` must be at least {LEAST_MIB}");
    Ok(mebibytes.saturating_mul(1 << 20))
}

fn available() -> Result<u64> {
    let (mut system, pid) = (
        System::new().context("cannot tell how much memory there is: set `memory-mb`")?,
        Pid::from_u32(std::process::id()),
    );
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let (this, nothing) = (ProcessesToUpdate::Some(&[pid]), ProcessRefreshKind::nothing());
    system.refresh_processes_specifics(this, false, nothing);
    let group = system.process(pid).and_then(|process| process.cgroup_limits());
    Ok(group.map_or(system.total_memory(), |group| group.total_memory))
}

/// Raises the limit on open files as far as the process may, and has the kernel make room for many.
///
/// Call it before any thread is started. From then on, each doubling of the kernel's table takes tens of
/// milliseconds, on the thread that accepts connections and on any that opens a file.
pub fn make_room_for_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // After a refusal, clients get their share of the lower limit.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let _ = fcntl_dupfd_cloexec(std::io::stderr(), limit.min(EXPECTED_FILES) as i32 - 1);
}
