//! Measures a thread's own work. Unlike wall time, that does not grow while the thread waits for a
//! core.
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
    /// The thread's CPU time as it began, once that is needed.
    cpu_time: Option<Duration>,
    /// More than the whole limit had passed by the clock before that.
    has_gap: bool,
    /// Counted only once the limit has passed by the clock, which saves most reads a system call.
    sleeps: Option<u32>,
}

impl Quota {
    pub fn begin(limit: Duration) -> Self {
        Self { cpu_time: Some(cpu_time()), ..Self::begin_on_trust(limit) }
    }

    /// Makes no system call for work that ends within a quarter of the limit. Whatever comes before
    /// the first look after that counts as a quarter.
    pub fn begin_on_trust(limit: Duration) -> Self {
        Self { limit, began: Instant::now(), cpu_time: None, has_gap: false, sleeps: None }
    }

    pub fn began(&self) -> Instant {
        self.began
    }

    /// Whether it is used up, or would be after `further` work.
    pub fn is_spent(&mut self, now: Instant, further: Duration) -> bool {
        let (elapsed, trusted) = (now.saturating_duration_since(self.began), self.limit / 4);
        if self.cpu_time.is_none() && elapsed > trusted {
            self.cpu_time = Some(cpu_time().saturating_sub(trusted));
            self.has_gap = elapsed > self.limit;
        }
        if elapsed + further <= self.limit {
            return false;
        }
        let used = self.cpu_time.map_or(elapsed, |began| cpu_time().saturating_sub(began));
        let sleeps = sleeps();
        let slept = sleeps.wrapping_sub(*self.sleeps.get_or_insert(sleeps));
        used + FOR_A_SLEEP * slept + further > self.limit
    }

    /// Whether the work so far was within the limit. On trust, one long step cannot be told from a
    /// wait for a core, and that gives `None`.
    pub fn was_kept(&mut self) -> Option<bool> {
        let is_spent = self.is_spent(Instant::now(), Duration::ZERO);
        (is_spent || !self.has_gap).then_some(!is_spent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_millis(50);

    fn work_for(time: Duration) {
        let until = cpu_time() + time;
        while cpu_time() < until {}
    }

    #[test]
    fn time_off_the_core_is_no_work() {
        let mut quota = Quota::begin(LIMIT);
        std::thread::sleep(2 * LIMIT);
        assert_eq!(quota.was_kept(), Some(true));
        assert!(quota.is_spent(Instant::now(), LIMIT));
        work_for(LIMIT);
        assert_eq!(quota.was_kept(), Some(false));
    }

    #[test]
    fn many_short_waits_are_work() {
        let mut quota = Quota { began: Instant::now() - LIMIT, ..Quota::begin(LIMIT) };
        assert_eq!(quota.was_kept(), Some(true));
        (0..600).for_each(|_| std::thread::sleep(FOR_A_SLEEP));
        assert_eq!(quota.was_kept(), Some(false));
    }

    #[test]
    fn on_trust_a_long_step_gets_no_verdict_and_later_work_counts() {
        let mut quota = Quota::begin_on_trust(LIMIT);
        work_for(2 * LIMIT);
        assert_eq!(quota.was_kept(), None);
        work_for(LIMIT);
        assert_eq!(quota.was_kept(), Some(false));
    }
}
