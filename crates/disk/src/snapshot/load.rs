//! How busy this process has lately been, so that an empty node can choose a quiet donor.

use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

pub const SAMPLE_EVERY: Duration = Duration::from_secs(3);

pub struct Load {
    since: Instant,
    used: Duration,
    cores: f64,
}

pub fn cores() -> usize {
    available_parallelism().map_or(1, usize::from)
}

pub fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

impl Load {
    pub fn new() -> Self {
        Self {
            since: Instant::now(),
            used: cpu_time(ClockId::ProcessCPUTime),
            cores: cores() as f64,
        }
    }

    /// The share of the machine that it took since the last sample, if the next is due.
    pub fn sample(&mut self) -> Option<f64> {
        let span = Some(self.since.elapsed()).filter(|span| *span >= SAMPLE_EVERY)?;
        let before = std::mem::replace(&mut self.used, cpu_time(ClockId::ProcessCPUTime));
        self.since = Instant::now();
        Some(self.used.saturating_sub(before).div_duration_f64(span) / self.cores)
    }
}
