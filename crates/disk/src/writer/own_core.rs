//! When the writer is saturated, keeps the threads that feed it off its core.
//!
//! Those wake thousands of times a second. On two cores, whenever two of them want to run, Linux
//! lets one preempt the writer. It does not migrate the writer when the other core falls idle a
//! moment later. The writer then waits a quarter of the time, although the node uses only three
//! quarters of its CPU.
//!
//! The writer itself is not pinned. The threads that answer reads leave its core only while they
//! have little to do and it is never idle. `journal/sustained-rate.md` has the figures.

use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// Besides the main thread, which runs the engine.
const FEEDERS: [&str; 5] = ["writing clients", "publisher", "checkpoint", "flush", "history"];
const READERS: &str = "clients";
/// Readers count as feeders once they take less than the first part of a core, and up to the second.
const LIGHT_READS: (f32, f32) = (0.2, 0.3);
/// ...and only while the writer wants to run for this part of the time, since reads then wait longer.
const NEVER_IDLE: f32 = 0.9;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Going through the threads takes 0.2 ms.
const LOOKS_FOR_NEW_THREADS: u32 = 10;
/// With more cores, a thread that wakes finds an idle one.
const MOST_CORES: u32 = 4;
/// The writer gets its core once it wants to run for the first part of its time, and keeps it down to the second.
const DEMAND: (f32, f32) = (0.8, 0.6);

pub(super) struct OwnCore {
    looked_at: Instant,
    /// How long the writer had run or waited for a core by then.
    demand: Duration,
    /// How long its batches have taken since.
    in_batches: Duration,
    /// The cores that the others were given.
    others: Option<CpuSet>,
    looks: u32,
    /// Each reader, with how long it had run at the last look.
    readers: Vec<(Pid, Duration)>,
    readers_too: bool,
}

impl OwnCore {
    /// It must stay on the writer's thread.
    pub fn new() -> Self {
        Self {
            looked_at: Instant::now(),
            demand: demand().unwrap_or_default(),
            in_batches: Duration::ZERO,
            others: None,
            looks: 0,
            readers: Vec::new(),
            readers_too: false,
        }
    }

    /// When [`review`](Self::review) must be called even if the writer has nothing to do.
    pub fn next_review(&self) -> Option<Instant> {
        self.others.map(|_| self.looked_at + LOOK_EVERY)
    }

    pub fn count_batch(&mut self, took: Duration) {
        self.in_batches += took;
    }

    pub fn review(&mut self) {
        let period = self.looked_at.elapsed();
        if period >= LOOK_EVERY {
            self.looked_at += period;
            let before = std::mem::replace(&mut self.demand, demand().unwrap_or_default());
            self.set(self.demand.saturating_sub(before).div_duration_f32(period), period);
        }
    }

    /// Whether the readers have had little to do in the `period` since the last look.
    fn were_reads_light(&mut self, period: Duration) -> bool {
        let ran = self.readers.iter_mut().map(|(id, before)| {
            let now = run_time(*id);
            now.saturating_sub(std::mem::replace(before, now))
        });
        let most = if self.readers_too { LIGHT_READS.1 } else { LIGHT_READS.0 };
        ran.sum::<Duration>().div_duration_f32(period) < most
    }

    /// The writer wanted to run for this part of the `period`. A refusal only costs time.
    fn set(&mut self, demand: f32, period: Duration) {
        let idle = 1.0 - std::mem::take(&mut self.in_batches).div_duration_f32(period).min(1.0);
        // Linux counts what a virtual machine's host takes neither as running nor as waiting. So the
        // time that batches lose in other ways is left out, up to half of all.
        let own_time = (demand + idle).clamp(0.5, 1.0);
        let is_wanted =
            demand / own_time >= if self.others.is_some() { DEMAND.1 } else { DEMAND.0 };
        if !is_wanted && self.others.is_none() {
            return;
        }
        let Ok(all) = sched_getaffinity(None) else { return };
        let mut others = all;
        if is_wanted && (2..=MOST_CORES).contains(&all.count()) {
            others.unset(sched_getcpu());
        }
        let given = self.others.unwrap_or(all);
        self.looks = (self.looks + 1) % LOOKS_FOR_NEW_THREADS;
        let readers_too =
            given != all && others != all && self.were_reads_light(period) && demand >= NEVER_IDLE;
        let is_done =
            (given, self.readers_too) == (others, readers_too) && (others == all || self.looks > 0);
        if is_done || confine(all, given, others, readers_too).map(|it| self.readers = it).is_ok() {
            (self.others, self.readers_too) = ((others != all).then_some(others), readers_too);
        }
    }
}

impl Drop for OwnCore {
    fn drop(&mut self) {
        self.set(0.0, LOOK_EVERY);
    }
}

fn demand() -> Option<Duration> {
    Some(times_of("thread-self")?.iter().sum())
}

fn run_time(thread: Pid) -> Duration {
    times_of(&format!("self/task/{}", thread.as_raw_nonzero())).unwrap_or_default()[0]
}

/// How long a thread has run, and how long it has waited for a core.
fn times_of(thread: &str) -> Option<[Duration; 2]> {
    let counts = fs::read_to_string(format!("/proc/{thread}/schedstat")).ok()?;
    let mut times =
        counts.split(' ').map_while(|nanos| nanos.parse().ok().map(Duration::from_nanos));
    Some([times.next()?, times.next()?])
}

/// Gives the feeders the `others` of `all` cores, and lists the readers. Any thread that a feeder has
/// started since they were `given` theirs gets all. One that an operator has put elsewhere stays there.
fn confine(
    all: CpuSet,
    given: CpuSet,
    others: CpuSet,
    readers_too: bool,
) -> io::Result<Vec<(Pid, Duration)>> {
    let mut readers = Vec::new();
    for task in fs::read_dir("/proc/self/task")?.flatten() {
        let id = task.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
        let has = id.and_then(|id| sched_getaffinity(Some(id)).ok());
        let Some(has) = has.filter(|has| [all, given].contains(has)) else { continue };
        let name = fs::read_to_string(task.path().join("comm")).unwrap_or_default();
        let reader = id.filter(|_| name.trim() == READERS);
        readers.extend(reader.map(|id| (id, run_time(id))));
        let is_confined = id == Some(getpid())
            || FEEDERS.contains(&name.trim())
            || readers_too && reader.is_some();
        let wanted = if is_confined { others } else { all };
        if has != wanted {
            // It may have ended.
            let _ = sched_setaffinity(id, &wanted);
        }
    }
    Ok(readers)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn only_feeders_and_idle_readers_leave_the_writers_core_and_they_get_it_back() {
        let (machine, mut two) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        (0..CpuSet::MAX_CPU).filter(|it| machine.is_set(*it)).take(2).for_each(|it| two.set(it));
        sched_setaffinity(None, &two).unwrap();
        let threads = ["checkpoint", "clients"].map(|name| {
            let ((tell, told), (stop, stopped)) = (mpsc::channel(), mpsc::channel::<()>());
            let work = move || tell.send(rustix::thread::gettid()).map(|()| stopped.recv());
            thread::Builder::new().name(name.into()).spawn(work).unwrap();
            (told.recv().unwrap(), stop)
        });
        let cores = || threads.each_ref().map(|it| sched_getaffinity(Some(it.0)).unwrap().count());
        let mut own = OwnCore::new();
        own.set(1.0, LOOK_EVERY);
        assert_eq!(cores(), [1, two.count()]);
        own.set(0.85, Duration::MAX);
        assert_eq!(cores(), [1, two.count()]);
        own.set(1.0, Duration::MAX);
        assert_eq!(cores(), [1, 1]);
        // A thread's time is counted when it sleeps.
        thread::sleep(LOOK_EVERY);
        own.readers.push((rustix::thread::gettid(), Duration::ZERO));
        own.set(1.0, run_time(rustix::thread::gettid()));
        assert_eq!(cores(), [1, two.count()]);
        own.set(1.0, Duration::MAX);
        thread::sleep(LOOK_EVERY);
        own.demand = Duration::MAX;
        own.review();
        assert_eq!((cores(), own.next_review()), ([two.count(); 2], None));

        let gets_core = |demand, in_batches| {
            let mut own = OwnCore::new();
            own.count_batch(LOOK_EVERY.mul_f32(in_batches));
            own.set(demand, LOOK_EVERY);
            cores()[0] < two.count()
        };
        assert_eq!(gets_core(0.5, 0.95), two.count() == 2, "the host takes half of its time");
        assert!(!gets_core(0.5, 0.6), "it is often idle");
        assert!(!gets_core(0.2, 1.0), "it mostly waits for its disk");
    }
}
