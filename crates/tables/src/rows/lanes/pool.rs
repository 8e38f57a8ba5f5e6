//! Threads that share out rounds of tasks.
//!
//! A round ends when its tasks do, so a thread that wakes late holds up nobody. Scoped pools such as Rayon's wait
//! for every thread that was asked, and the node's other threads often have its core.
#![allow(unsafe_code)]

use std::any::Any;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Between the rounds of one lot, a thread stays awake for up to this long. It gives way to any other that wants
/// its core. To wake it in a virtual machine can take longer than a whole round.
const MOST_AWAKE: Duration = Duration::from_millis(2);

/// It takes a lane's number.
type Job<'a> = &'a (dyn Fn(usize) + Sync);

#[derive(Default)]
pub(super) struct Pool {
    shared: Arc<Shared>,
    /// Lanes from 1 on. They start when they are first needed.
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    /// The count of rounds, and of the threads that are in the job. Both change only under the lock.
    rounds: AtomicU64,
    busy: AtomicUsize,
    /// Whether another round is about to come.
    is_at_work: AtomicBool,
    is_over: AtomicBool,
}

#[derive(Default)]
struct State {
    /// With the number of lanes that may join it.
    job: Option<(Job<'static>, usize)>,
    /// The thread that waits for it.
    caller: Option<Thread>,
    panic: Option<Box<dyn Any + Send>>,
}

impl Shared {
    /// Whoever makes it true must then unpark this thread.
    fn wait_until(&self, is_there: impl Fn() -> bool) {
        let began = Instant::now();
        while !is_there() {
            match self.is_at_work.load(Relaxed) && began.elapsed() < MOST_AWAKE {
                true => thread::yield_now(),
                false => thread::park(),
            }
        }
    }

    fn serve(&self, lane: usize) {
        let mut seen = 0;
        loop {
            self.wait_until(|| self.rounds.load(Relaxed) != seen || self.is_over.load(Relaxed));
            if self.is_over.load(Relaxed) {
                return;
            }
            let state = self.state.lock();
            seen = self.rounds.load(Relaxed);
            let Some((job, _)) = state.job.filter(|it| lane < it.1) else { continue };
            self.busy.fetch_add(1, Relaxed);
            drop(state);
            let panic = panic::catch_unwind(AssertUnwindSafe(|| job(lane))).err();
            let mut state = self.state.lock();
            state.panic = state.panic.take().or(panic);
            if self.busy.fetch_sub(1, Release) == 1 {
                state.caller.iter().for_each(Thread::unpark);
            }
        }
    }
}

impl Pool {
    /// Gives each task's result, in order. The caller works with the first of the `lanes`.
    pub fn run<L: Send, T: Send, R: Send>(
        &mut self,
        lanes: impl Iterator<Item = L>,
        tasks: impl Iterator<Item = T>,
        work: impl Fn(&mut L, T) -> R + Sync,
    ) -> Vec<R> {
        let lanes = Vec::from_iter(lanes.map(|it| Mutex::new(Some(it))));
        let tasks = Vec::from_iter(tasks.map(|it| Mutex::new((Some(it), None))));
        let count = lanes.len().min(tasks.len());
        self.share(count, &|number| {
            let Some(mut lane) = lanes[number].lock().take() else { return };
            // Its own tasks first, whose pages are likely to be in its cache.
            for at in (number..tasks.len()).step_by(count).chain((0..tasks.len()).rev()) {
                let task = tasks[at].lock().0.take();
                if let Some(result) = task.map(|task| work(&mut lane, task)) {
                    tasks[at].lock().1 = Some(result);
                }
            }
        });
        tasks
            .into_iter()
            .map(|it| it.into_inner().1.expect("the caller takes any task that is left"))
            .collect()
    }

    /// Lets the threads sleep, since no round will come for a while.
    pub fn rest(&self) {
        self.shared.is_at_work.store(false, Relaxed);
    }

    /// Runs the job as lane 0, and as each other that comes in time.
    fn share(&mut self, lanes: usize, job: Job<'_>) {
        if lanes <= 1 {
            return (0..lanes).for_each(job);
        }
        self.start(lanes);
        let shared = &*self.shared;
        // SAFETY: a thread uses the job only while it counts as busy, and becomes so only while the state has the
        // job. Even after a panic, this takes the job back and then waits until none is busy.
        let lasting = unsafe { std::mem::transmute::<Job<'_>, Job<'static>>(job) };
        let mut state = shared.state.lock();
        (state.job, state.caller) = (Some((lasting, lanes)), Some(thread::current()));
        shared.is_at_work.store(true, Relaxed);
        shared.rounds.fetch_add(1, Relaxed);
        drop(state);
        self.threads.iter().take(lanes - 1).for_each(|it| it.thread().unpark());
        let panic = panic::catch_unwind(AssertUnwindSafe(|| job(0))).err();
        shared.state.lock().job = None;
        shared.wait_until(|| shared.busy.load(Acquire) == 0);
        let panic = shared.state.lock().panic.take().or(panic);
        if let Some(panic) = panic {
            panic::resume_unwind(panic);
        }
    }

    /// If the system has no more threads, the others do that lane's tasks.
    fn start(&mut self, lanes: usize) {
        for lane in self.threads.len() + 1..lanes {
            let shared = self.shared.clone();
            match thread::Builder::new().name("lane".into()).spawn(move || shared.serve(lane)) {
                Ok(thread) => self.threads.push(thread),
                Err(error) => return tracing::debug!("a lane could not start: {error}"),
            }
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.is_over.store(true, Relaxed);
        self.threads.iter().for_each(|it| it.thread().unpark());
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn each_task_runs_once_and_a_panic_on_another_thread_reaches_the_caller() {
        let mut pool = Pool::default();
        for round in 0..500 {
            let (mut counts, tasks) = (vec![0; 1 + round % 7], round % 23);
            let squares = pool.run(counts.iter_mut(), 0..tasks, |count, task| {
                **count += 1;
                task * task
            });
            assert!(squares.into_iter().eq((0..tasks).map(|it| it * it)));
            assert_eq!(counts.iter().sum::<usize>(), tasks);
        }
        let both = Barrier::new(2);
        let fail = |lane: &mut usize, _| {
            both.wait();
            assert_eq!(*lane, 0);
        };
        assert!(panic::catch_unwind(AssertUnwindSafe(|| pool.run(0..2, 0..2, fail))).is_err());
        assert_eq!(pool.run(0..2, 0..3, |_, task| task), [0, 1, 2]);
    }
}
