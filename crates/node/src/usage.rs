//! What this process has used, as the operating system counts it.

use std::fs;

use meshrow_api::Counters;
use rustix::time::{ClockId, clock_gettime};

/// The counters that come from the operating system. Those it does not offer stay zero.
pub(crate) fn process_counters() -> Counters {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    Counters {
        cpu_micros: cpu.tv_sec as u64 * 1_000_000 + cpu.tv_nsec as u64 / 1_000,
        rss_anon_bytes: proc_field("/proc/self/status", "RssAnon:").unwrap_or(0) * 1024,
        disk_write_bytes: proc_field("/proc/self/io", "write_bytes:").unwrap_or(0),
        ..Counters::default()
    }
}

fn proc_field(path: &str, field: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    text.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next()?.parse().ok()
}
