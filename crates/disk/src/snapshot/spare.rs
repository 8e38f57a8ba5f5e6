//! Does a job in time that no other thread wants, unless there is too little of that.
//!
//! A thread of Linux's idle class gives way at once to any other, where a merely nice one keeps the
//! core for milliseconds. But it starves on a busy machine, and may not raise its own priority
//! again. So the caller waits for it only while it keeps a least pace, and otherwise does the job.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

/// The least pace. A job takes about a millisecond, so this is an eighth of a core.
const EACH_JOB: Duration = Duration::from_millis(8);
/// How far the idle thread may fall behind that, as when the node applies a large transaction.
const SLACK: Duration = Duration::from_millis(400);
/// How long the caller then works by itself.
const ALONE: Duration = Duration::from_secs(2);

type Job<T> = (u64, mpsc::Sender<T>);

pub struct Spare<T> {
    here: Box<dyn FnMut(u64) -> T>,
    jobs: mpsc::Sender<Job<T>>,
    slack: Duration,
    alone_until: Instant,
}

impl<T: Send + 'static> Spare<T> {
    /// `work` takes a job's number, and a state of which each thread has its own. A job may be done
    /// twice.
    pub fn start<S: Send + 'static>(
        [mut ours, mut theirs]: [S; 2],
        work: impl Fn(&mut S, u64) -> T + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (work, (jobs, queue)) = (Arc::new(work), mpsc::channel::<Job<T>>());
        let shared = work.clone();
        // Nobody joins it, since it may be starving.
        thread::Builder::new().name("snapshot-pack".into()).spawn(move || {
            become_idle();
            for (job, reply) in queue {
                let _ = reply.send(shared(&mut theirs, job));
            }
        })?;
        let here = Box::new(move |job| work(&mut ours, job));
        Ok(Self { here, jobs, slack: SLACK, alone_until: Instant::now() })
    }

    pub fn run(&mut self, job: u64) -> T {
        let began = Instant::now();
        if began >= self.alone_until {
            // A channel for each reply, since the idle thread may lose the core with its lock held.
            let ((reply, done), allowed) = (mpsc::channel(), self.slack + EACH_JOB);
            let _ = self.jobs.send((job, reply));
            if let Ok(outcome) = done.recv_timeout(allowed) {
                self.slack = SLACK.min(allowed.saturating_sub(began.elapsed()));
                return outcome;
            }
            (self.slack, self.alone_until) = (SLACK, Instant::now() + ALONE);
        }
        (self.here)(job)
    }
}

#[allow(unsafe_code)]
fn become_idle() {
    // SAFETY: the call reads the one struct, for which zeros are valid, and concerns this thread.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_caller_does_a_job_that_the_idle_thread_never_finishes() {
        let (_never, stuck) = mpsc::channel::<()>();
        let work = |stuck: &mut Option<mpsc::Receiver<()>>, job| {
            stuck.as_ref().map(mpsc::Receiver::recv);
            job * 2
        };
        let mut spare = Spare::start([None, Some(stuck)], work).unwrap();
        assert_eq!([1, 2, 3].map(|job| spare.run(job)), [2, 4, 6]);
    }
}
