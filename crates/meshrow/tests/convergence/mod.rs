//! The promise that copies match within 30 s, once faults have healed and writes have paused.

use std::time::{Duration, Instant};

pub const CONVERGE_SECONDS: u64 = 30;

/// Waits for something that the promise covers. An answer that comes late is a failure too.
#[allow(dead_code, reason = "some suites hand the limit to a command instead")]
#[track_caller]
pub fn converges(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    loop {
        let has_converged = holds();
        let took = started.elapsed();
        assert!(took.as_secs() < CONVERGE_SECONDS, "it took over {took:.0?} until {what}");
        if has_converged {
            return;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
