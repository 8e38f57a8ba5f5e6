//! Does a stream of jobs on several threads, and takes what they yield in the jobs' order.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use parking_lot::Mutex;

use crate::Error;

/// The queues count yields, so a thread that gives a larger one waits until it has been taken.
const MOST_QUEUED_BYTES: usize = 1 << 20;

/// `None` ends a job, so that one whose thread has failed is not taken for done. Dropping the
/// sender tells the thread that the yield has been taken.
type Yield<T> = Option<(T, Option<SyncSender<()>>)>;
type Outlet<T> = SyncSender<Yield<T>>;

/// Where the threads get their jobs.
pub struct Jobs<'a, J, T> {
    /// It is absent once the jobs have ended.
    source: Mutex<Option<Source<'a, J, T>>>,
    /// How many yields of one job may wait.
    ahead: usize,
}

struct Source<'a, J, T> {
    next: Box<dyn FnMut() -> Result<Option<J>, Error> + Send + 'a>,
    queue: SyncSender<Receiver<Yield<T>>>,
}

impl<J, T> Jobs<'_, J, T> {
    /// Does jobs until none is left, or wanted. `give` takes a yield after its size in bytes, and says
    /// `false` if the rest is not.
    pub fn work(
        &self,
        mut work: impl FnMut(J, &dyn Fn(usize, T) -> bool) -> Result<(), Error>,
    ) -> Result<(), Error> {
        while let Some((job, out)) = self.take()? {
            let is_wanted = std::cell::Cell::new(true);
            let done = work(job, &|bytes, it| {
                let (held, taken) =
                    (bytes > MOST_QUEUED_BYTES).then(|| mpsc::sync_channel(0)).unzip();
                is_wanted.set(out.send(Some((it, held))).is_ok());
                let _ = taken.map(|taken| taken.recv());
                is_wanted.get()
            });
            if !is_wanted.get() || done.map(|()| out.send(None))?.is_err() {
                break;
            }
        }
        Ok(())
    }

    fn take(&self) -> Result<Option<(J, Outlet<T>)>, Error> {
        let mut slot = self.source.lock();
        // It goes back only after a job, so nobody reads on from a failure.
        let Some(mut source) = slot.take() else { return Ok(None) };
        let Some(job) = (source.next)()? else { return Ok(None) };
        let (out, yields) = mpsc::sync_channel(self.ahead + 1);
        if source.queue.send(yields).is_err() {
            return Ok(None);
        }
        *slot = Some(source);
        Ok(Some((job, out)))
    }
}

/// Ends the jobs when a thread does, for whatever reason.
struct Shift<'j, 'a, J, T>(&'j Jobs<'a, J, T>);

impl<J, T> Drop for Shift<'_, '_, J, T> {
    fn drop(&mut self) {
        self.0.source.lock().take();
    }
}

pub struct Crew {
    pub name: &'static str,
    pub threads: usize,
    /// How many jobs may be begun and not yet taken.
    pub jobs_ahead: usize,
    /// How many yields of each may wait.
    pub yields_ahead: usize,
}

impl Crew {
    /// Each thread calls `worker`, which must [do jobs](Jobs::work). The caller's thread runs `take`. It succeeds
    /// only if every job was done, and all that it yielded was taken.
    pub fn run<'a, J, T: Send>(
        self,
        next: impl FnMut() -> Result<Option<J>, Error> + Send + 'a,
        worker: impl Fn(&Jobs<'a, J, T>) -> Result<(), Error> + Sync,
        mut take: impl FnMut(T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (queue, begun) = mpsc::sync_channel(self.jobs_ahead);
        let source = Mutex::new(Some(Source { next: Box::new(next), queue }));
        let jobs = &Jobs { source, ahead: self.yields_ahead };
        thread::scope(|scope| {
            // Dropping it stops the threads, also if not all of them could start.
            let begun = begun;
            let start = |_| {
                let thread = thread::Builder::new().name(self.name.into());
                let thread = thread.stack_size(meshrow_store::budget::STACK_BYTES);
                thread.spawn_scoped(scope, || worker(Shift(jobs).0))
            };
            let threads = (0..self.threads.max(1)).map(start).collect::<Result<Vec<_>, _>>()?;
            let taken = begun.into_iter().try_for_each(|yields| {
                while let Some((it, _held)) = yields.recv().map_err(|_| met_a_bug())? {
                    take(it)?;
                }
                Ok(())
            });
            let ends = Vec::from_iter(threads.into_iter().map(|it| it.join()));
            ends.into_iter().try_for_each(|it| it.map_err(|_| met_a_bug())?).and(taken)
        })
    }
}

pub fn met_a_bug() -> Error {
    Error::Storage("the merge met a bug".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Fault {
        None,
        Source,
        Start,
        Work,
        Panic,
        Take,
    }

    /// Job `n` yields `n % 7` times.
    fn run(threads: usize, fault: Fault) -> Result<Vec<(u32, u32)>, Error> {
        let check = |kind, job| match fault == kind && job == 50 {
            true => Err(Error::Storage(format!("{kind:?}"))),
            false => Ok(()),
        };
        let (mut jobs, mut taken) = (0..200, Vec::new());
        Crew { name: "test", threads, jobs_ahead: 3, yields_ahead: 2 }.run(
            || jobs.next().map(|job| check(Fault::Source, job).map(|()| job)).transpose(),
            |jobs| {
                check(Fault::Start, 50)?;
                jobs.work(|job, give| {
                    check(Fault::Panic, job).unwrap();
                    (0..job % 7).for_each(|step| {
                        _ = give(job as usize % 3 * MOST_QUEUED_BYTES, (job, step))
                    });
                    check(Fault::Work, job)
                })
            },
            |it| check(Fault::Take, it.0).map(|()| taken.push(it)),
        )?;
        Ok(taken)
    }

    #[test]
    fn each_thread_holds_one_large_yield_at_most() {
        use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
        let (mut jobs, held, most) = (0..200, AtomicUsize::new(0), AtomicUsize::new(0));
        let work = |_, give: &dyn Fn(usize, ()) -> bool| {
            for _ in 0..5 {
                most.fetch_max(held.fetch_add(1, SeqCst) + 1, SeqCst);
                give(MOST_QUEUED_BYTES + 1, ());
            }
            Ok(())
        };
        let take = |()| {
            held.fetch_sub(1, SeqCst);
            Ok(())
        };
        let crew = Crew { name: "test", threads: 3, jobs_ahead: 8, yields_ahead: 8 };
        crew.run(|| Ok(jobs.next()), |jobs| jobs.work(work), take).unwrap();
        assert!(most.into_inner() <= 3);
    }

    #[test]
    fn yields_come_in_order_and_any_failure_fails_the_whole() {
        let all = Vec::from_iter((0..200).flat_map(|job| (0..job % 7).map(move |it| (job, it))));
        for threads in [1, 2, 5] {
            assert_eq!(run(threads, Fault::None).unwrap(), all);
            for fault in [Fault::Source, Fault::Start, Fault::Work, Fault::Take] {
                let error = run(threads, fault).unwrap_err().to_string();
                assert!(error.contains(&format!("{fault:?}")), "{error}");
            }
            assert!(run(threads, Fault::Panic).is_err());
        }
    }
}
