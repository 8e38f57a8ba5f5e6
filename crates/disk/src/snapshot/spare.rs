//! Runs a job at idle priority, and falls back to normal priority if that starves it.
//!
//! A thread in Linux's idle class yields at once to any other, whereas a niced one keeps the core
//! for milliseconds. But it starves on a busy machine, and cannot raise its own priority. So the
//! caller waits for it only while it keeps a minimum rate, and otherwise does the job itself.
//!
//! The kernel wakes other threads on a core that runs only idle work, and seldom moves that work to
//! a free core. So there are two idle threads, each with its next job queued.
//!
//! Idle time is not always free. A virtual machine that never idles hits its host's quota, and is
//! paused for tens of milliseconds. So a job that had to share the only core is followed by a
//! pause.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::time::ClockId;

use super::load::{cores, cpu_time};

const THREADS: usize = 2;
const JOBS_EACH: usize = 4;
/// The least pace. A job takes about a millisecond, so this is an eighth of a machine's only
/// core, or half of one among several.
const EACH_JOB: [Duration; 2] = [Duration::from_millis(8), Duration::from_millis(2)];
/// How far the idle thread may fall behind that, as when the node applies a large transaction.
const SLACK: Duration = Duration::from_millis(400);
/// How long the caller then works by itself.
const ALONE: Duration = Duration::from_secs(2);
/// Rests never slow the jobs below this pace, at which 4M rows take 20 s.
const RESTED_JOB: Duration = Duration::from_micros(6500);
/// How much rest may be owed, or saved up for.
const MOST_REST: Duration = Duration::from_millis(50);

/// The reply also says for how long other threads had the core.
type Reply<T> = (T, Duration);
type Job<T> = (u64, mpsc::Sender<Reply<T>>);

pub struct Spare<T> {
    here: Box<dyn FnMut(u64) -> T>,
    threads: Vec<mpsc::Sender<Job<T>>>,
    /// The jobs that they have been given.
    given: BTreeMap<u64, mpsc::Receiver<Reply<T>>>,
    slack: Duration,
    alone_until: Instant,
    /// With more cores, one busy thread leaves the machine idle enough.
    rest: Option<Rest>,
}

#[derive(Default)]
struct Rest {
    owed: Duration,
    affordable: Duration,
}

impl Rest {
    /// How long to rest after a job that `took` so long, of which others had the core for `lost`.
    fn after(&mut self, took: Duration, lost: Duration) -> Duration {
        self.owed = MOST_REST.min(self.owed + lost * 3 / 2);
        self.affordable = MOST_REST.min((self.affordable + RESTED_JOB).saturating_sub(took));
        let rest = self.owed.min(self.affordable);
        if rest < Duration::from_millis(1) {
            return Duration::ZERO;
        }
        (self.owed, self.affordable) = (self.owed - rest, self.affordable - rest);
        rest
    }
}

fn thread_time() -> Duration {
    cpu_time(ClockId::ThreadCPUTime)
}

impl<T: Send + 'static> Spare<T> {
    /// `work` takes a job's number, and a state of which each thread has its own. A job may be done
    /// twice.
    pub fn start<S: Send + 'static>(
        mut state: impl FnMut() -> io::Result<S>,
        work: impl Fn(&mut S, u64) -> T + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (work, mut ours) = (Arc::new(work), state()?);
        let spawn = |_| {
            let (work, mut state, (jobs, queue)) =
                (work.clone(), state()?, mpsc::channel::<Job<T>>());
            // Nobody joins it, since it may be starving.
            thread::Builder::new().name("snapshot-pack".into()).spawn(move || {
                become_idle();
                for (job, reply) in queue {
                    let (began, used) = (Instant::now(), thread_time());
                    let outcome = work(&mut state, job);
                    let lost = began.elapsed().saturating_sub(thread_time() - used);
                    let _ = reply.send((outcome, lost));
                }
            })?;
            Ok(jobs)
        };
        let threads = (0..cores().min(THREADS)).map(spawn).collect::<io::Result<_>>()?;
        let here = Box::new(move |job| work(&mut ours, job));
        let (given, rest) = (BTreeMap::new(), (cores() == 1).then(Rest::default));
        Ok(Self { here, threads, given, slack: SLACK, alone_until: Instant::now(), rest })
    }

    /// Gives the outcome of the first of these jobs. It may begin a few more, which must be asked for
    /// in turn.
    pub fn run(&mut self, jobs: Range<u64>) -> T {
        let (began, job) = (Instant::now(), jobs.start);
        if began >= self.alone_until {
            let at_once = if self.rest.is_some() { 1 } else { JOBS_EACH * self.threads.len() };
            for job in jobs.take(at_once) {
                self.given.entry(job).or_insert_with(|| {
                    // A channel for each reply, since an idle thread may lose the core with its lock held.
                    let (reply, done) = mpsc::channel();
                    let _ = self.threads[job as usize % self.threads.len()].send((job, reply));
                    done
                });
            }
            let each = EACH_JOB[usize::from(self.rest.is_none())];
            let (done, allowed) = (self.given.remove(&job), self.slack + each);
            if let Some(Ok((outcome, lost))) = done.map(|done| done.recv_timeout(allowed)) {
                self.slack = SLACK.min(allowed.saturating_sub(began.elapsed()));
                let rest = self.rest.as_mut().map(|rest| rest.after(began.elapsed(), lost));
                thread::sleep(rest.unwrap_or_default());
                return outcome;
            }
            (self.slack, self.alone_until) = (SLACK, Instant::now() + ALONE);
            self.given.clear();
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
    fn rests_follow_only_a_shared_core_and_keep_the_pace() {
        let ms = Duration::from_millis;
        let rests = |took, lost| {
            let mut rest = Rest::default();
            (0..1000).map(|_| rest.after(ms(took), ms(lost))).sum::<Duration>()
        };
        assert_eq!(
            [rests(1, 0), rests(2, 1), rests(5, 4), rests(9, 8)],
            [0, 1500, 1500, 0].map(ms)
        );
    }

    #[test]
    fn the_caller_does_a_job_that_the_idle_thread_never_finishes() {
        let (_never, stuck) = mpsc::channel::<()>();
        let work = |stuck: &mut Option<mpsc::Receiver<()>>, job| {
            stuck.as_ref().map(mpsc::Receiver::recv);
            job * 2
        };
        let mut states = [None, Some(stuck)].into_iter();
        let mut spare = Spare::start(|| Ok(states.next().flatten()), work).unwrap();
        assert_eq!([1, 2, 3].map(|job| spare.run(job..4)), [2, 4, 6]);
    }
}
