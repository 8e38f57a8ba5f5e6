//! Measures what a thread does, which unlike wall time does not grow while others have its core.
#![allow(unsafe_code)]

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// What each wait for the disk or a lock counts as. A lookup by key may meet a few cold pages, and
/// a scan of a cold file meets many while it uses hardly any CPU.
const FOR_A_SLEEP: Duration = Duration::from_micros(100);

/// The CPU time that this thread has used.
pub fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Gives a function that tells any thread how much CPU time this one has used from now on.
pub fn cpu_stopwatch() -> impl Fn() -> Duration + Sync {
    let (mut clock, began) = (0, cpu_time());
    // SAFETY: the call only fills in the number.
    unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock) };
    move || {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call only fills in the time, or fails if the thread has ended.
        unsafe { libc::clock_gettime(clock, &raw mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32).saturating_sub(began)
    }
}

/// How often this thread has given up its core to wait for something.
fn sleeps() -> u32 {
    // SAFETY: a zeroed `rusage` is valid, and the call only fills it in.
    unsafe {
        let mut usage = std::mem::zeroed::<libc::rusage>();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_nvcsw as u32
    }
}

/// An amount of work that the thread which made it may do.
pub struct Quota {
    limit: Duration,
    began: Instant,
    cpu_time: Duration,
    /// Counted only once the limit has passed by the clock, which saves most reads a system call.
    sleeps: Option<u32>,
}

impl Quota {
    pub fn begin(limit: Duration) -> Self {
        Self { limit, began: Instant::now(), cpu_time: cpu_time(), sleeps: None }
    }

    /// Whether it is used up, or would be after `further` work.
    pub fn is_spent(&mut self, further: Duration) -> bool {
        if self.began.elapsed() + further <= self.limit {
            return false;
        }
        let now = sleeps();
        let slept = now.wrapping_sub(*self.sleeps.get_or_insert(now));
        cpu_time().saturating_sub(self.cpu_time) + FOR_A_SLEEP * slept + further > self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_millis(50);

    #[test]
    fn time_off_the_core_is_no_work() {
        let mut quota = Quota::begin(LIMIT);
        std::thread::sleep(2 * LIMIT);
        assert!(!quota.is_spent(Duration::ZERO));
        assert!(quota.is_spent(LIMIT));
        let until = cpu_time() + LIMIT;
        while cpu_time() < until {}
        assert!(quota.is_spent(Duration::ZERO));
    }

    #[test]
    fn many_short_waits_are_work() {
        let mut quota = Quota { began: Instant::now() - LIMIT, ..Quota::begin(LIMIT) };
        assert!(!quota.is_spent(Duration::ZERO));
        (0..600).for_each(|_| std::thread::sleep(FOR_A_SLEEP));
        assert!(quota.is_spent(Duration::ZERO));
    }
}
