//! The threads that serve clients.
//!
//! Threads that share their work wake each other for almost every request, which costs more than
//! a point read does. So each is a runtime of its own. A new connection gets the thread that has the
//! fewest, so that reads seldom wait for each other.
//!
//! Writes wait for one writer anyway, which would have to wake every such thread after each commit.
//! So connections that only write gather on as few threads as can carry them.

mod habit;

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

pub use self::habit::bring_along;
use self::habit::{HABIT, Habit, Trend};
pub(crate) use self::habit::{Socket, note_read, note_write};
use crate::{Vital, prompt};

/// A thread's load is the part of this time for which it was busy.
const LOAD_PERIOD: Duration = Duration::from_millis(20);
/// A thread for writers gives connections away above the second load. It takes them below the first.
const LOAD: (f32, f32) = (0.3, 0.4);
/// The connections that may leave such a thread before its load is measured again.
const LEAVERS: u32 = 4;
const MOST_FOR_WRITERS: usize = 8;

pub(crate) struct ClientThreads {
    most: usize,
    /// It also accepts the connections.
    pub first: Handle,
    /// Its blocking threads give way to all others. A thread cannot take that back without privilege,
    /// so they are a pool of their own.
    pub bulk: Handle,
    _bulk_runtime: Runtime,
    /// Each with a token, of which each of its connections holds a clone.
    started: Mutex<Vec<(Runtime, Arc<()>)>>,
    for_writers: Mutex<Vec<WritersThread>>,
}

struct WritersThread {
    runtime: Runtime,
    measured_at: Instant,
    busy: Duration,
    load: f32,
    may_leave: u32,
}

/// Where a connection is served.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    LeastUsed,
    Writers(usize),
}

type Connection = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Unlike a current-thread runtime, this one allows `block_in_place`.
fn start_one(name: &str) -> io::Result<Runtime> {
    // Tokio panics if it gets no thread for the worker, and that must not reach the caller's task.
    std::thread::scope(|scope| {
        let building = std::thread::Builder::new().spawn_scoped(scope, || build_one(name))?;
        building.join().unwrap_or_else(|_| Err(io::Error::other("no thread can be started")))
    })
}

fn build_one(name: &str) -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    // Only the worker parks. The same pool's other threads do slow work, and stay ordinary.
    builder.on_thread_park(|| prompt::set(true));
    builder.thread_stack_size(meshrow_store::budget::STACK_BYTES);
    builder.worker_threads(1).thread_name(name).enable_all().build()
}

/// Lets each other thread have about three times this one's share of a core that both want. A lower
/// priority would starve it on a busy machine.
pub(crate) fn give_way() {
    // Elsewhere the call concerns the whole process.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(5);
}

/// Runs `work` while another thread serves this one's clients. If Tokio cannot start that thread it
/// serves them no more, and they may include the listeners.
pub fn block_in_place<T>(work: impl FnOnce() -> T) -> T {
    let handover = Vital("a thread that serves clients");
    tokio::task::block_in_place(|| {
        drop(handover);
        work()
    })
}

impl ClientThreads {
    pub fn start(most: usize) -> io::Result<Self> {
        let runtime = start_one("clients")?;
        let first = runtime.handle().clone();
        let started = Mutex::new(vec![(runtime, Arc::default())]);
        let mut builder = Builder::new_current_thread();
        builder.thread_stack_size(meshrow_store::budget::STACK_BYTES);
        let runtime = builder.thread_name("slow reads").on_thread_start(give_way).build()?;
        let (bulk, for_writers) = (runtime.handle().clone(), Mutex::default());
        Ok(Self { most, first, bulk, _bulk_runtime: runtime, started, for_writers })
    }

    /// Serves a connection, on whichever threads suit it.
    pub fn attend<F: Future<Output = ()> + Send>(
        self: &Arc<Self>,
        stream: TcpStream,
        serve: impl FnOnce(TcpStream) -> F + Send + 'static,
    ) -> JoinHandle<()> {
        let (detached, habit) = (stream.into_std(), Arc::<Mutex<Habit>>::default());
        let connection = Box::pin(HABIT.scope(habit.clone(), async move {
            match detached.and_then(TcpStream::from_std) {
                Ok(stream) => serve(stream).await,
                Err(error) => tracing::warn!(%error, "cannot serve a client"),
            }
        }));
        let (threads, (home, token)) = (self.clone(), self.least_used());
        home.spawn(async move {
            let mut moving =
                threads.clone().stay(connection, Place::LeastUsed, habit.clone()).await;
            drop(token);
            while let Some((connection, place)) = moving {
                habit.lock().is_socket_behind = true;
                let (thread, _token) = threads.at(place);
                let stay = threads.clone().stay(connection, place, habit.clone());
                moving = thread.spawn(stay).await.ok().flatten();
            }
        })
    }

    /// Serves a connection on this thread until it ends, or gives it back with a better place.
    async fn stay(
        self: Arc<Self>,
        mut connection: Connection,
        place: Place,
        habit: Arc<Mutex<Habit>>,
    ) -> Option<(Connection, Place)> {
        let better = poll_fn(|cx| {
            if connection.as_mut().poll(cx).is_ready() {
                return Poll::Ready(None);
            }
            let better = match habit.lock().review(place != Place::LeastUsed) {
                Some(Trend::Writes) => self.for_writer(place),
                Some(Trend::Reads) => Place::LeastUsed,
                None => place,
            };
            if better == place { Poll::Pending } else { Poll::Ready(Some(better)) }
        });
        better.await.map(|better| (connection, better))
    }

    fn at(&self, place: Place) -> (Handle, Arc<()>) {
        let for_writers = |at| self.for_writers.lock().get(at).map(WritersThread::handle);
        let thread = if let Place::Writers(at) = place { for_writers(at) } else { None };
        thread.map_or_else(|| self.least_used(), |thread| (thread, Arc::default()))
    }

    fn least_used(&self) -> (Handle, Arc<()>) {
        let mut started = self.started.lock();
        let all_busy = started.iter().all(|(_, token)| Arc::strong_count(token) > 1);
        if all_busy && (1..self.most).contains(&started.len()) {
            // Without another thread, the client shares one.
            started.extend(start_one("clients").map(|runtime| (runtime, Arc::default())));
        }
        let least = started.iter().min_by_key(|(_, token)| Arc::strong_count(token));
        least.map_or_else(
            || (self.first.clone(), Arc::default()),
            |(runtime, token)| (runtime.handle().clone(), token.clone()),
        )
    }

    /// The place for a connection that only writes: the first of the writers' threads that has room.
    fn for_writer(&self, place: Place) -> Place {
        let (mut threads, now) = (self.for_writers.lock(), Instant::now());
        threads.iter_mut().for_each(|thread| thread.measure(now));
        let own = if let Place::Writers(at) = place { threads.get(at) } else { None };
        if own.is_some_and(|own| own.may_leave == 0) {
            return place;
        }
        // A thread that can carry its connections gives them only to one that can carry them all.
        let bearable = own.map(|own| own.load).filter(|load| *load < LOAD.1);
        let has_room = |thread: &WritersThread| thread.load + bearable.unwrap_or(0.0) < LOAD.0;
        let better = match (threads.iter().position(has_room), place) {
            (Some(at), Place::Writers(own)) if bearable.is_some() => at.min(own),
            (Some(at), _) => at,
            (None, _)
                if bearable.is_some() || threads.len() >= MOST_FOR_WRITERS.min(self.most / 2) =>
            {
                return place;
            }
            (None, _) => {
                let Ok(runtime) = start_one("writing clients") else { return place };
                let (busy, load, may_leave) = Default::default();
                threads.push(WritersThread { runtime, measured_at: now, busy, load, may_leave });
                threads.len() - 1
            }
        };
        if let Place::Writers(own) = place
            && let Some(own) = threads.get_mut(own).filter(|_| own != better)
        {
            own.may_leave -= 1;
        }
        Place::Writers(better)
    }
}

impl WritersThread {
    fn handle(&self) -> Handle {
        self.runtime.handle().clone()
    }

    fn measure(&mut self, now: Instant) {
        let period = now.saturating_duration_since(self.measured_at);
        if period >= LOAD_PERIOD {
            let busy = self.runtime.metrics().worker_total_busy_duration(0);
            self.load = busy.saturating_sub(self.busy).div_duration_f32(period);
            (self.measured_at, self.busy, self.may_leave) = (now, busy, LEAVERS);
        }
    }
}
