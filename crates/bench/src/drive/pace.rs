//! Starts requests when they are due, whatever became of earlier ones.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Requests kept ready, so that building a large one makes no other late.
const LOOKAHEAD: usize = 2048;

/// Where a stream puts its requests, in order of due time.
pub(super) type Schedule<T> = SyncSender<(Duration, T)>;

/// Runs `request` for each item of `generate` at its due time, and yields the results as they
/// come. Both ends have a thread of their own: the runtime's timers tick only once a millisecond.
pub(super) fn open_loop<T, F>(
    start: Instant,
    generate: impl FnOnce(Schedule<T>) + Send + 'static,
    request: impl Fn(T) -> F + Send + 'static,
) -> UnboundedReceiver<F::Output>
where
    T: Send + 'static,
    F: Future<Output: Send> + Send + 'static,
{
    let (schedule, scheduled) = sync_channel(LOOKAHEAD);
    let (results, finished) = unbounded_channel();
    let runtime = Handle::current();
    thread::spawn(move || generate(schedule));
    thread::spawn(move || {
        for (due, item) in scheduled.iter().take_while(|_| !results.is_closed()) {
            thread::sleep((start + due).saturating_duration_since(Instant::now()));
            let (request, results) = (request(item), results.clone());
            runtime.spawn(async move {
                // Nobody listens once the run is interrupted.
                let _ = results.send(request.await);
            });
        }
    });
    finished
}

/// Runs a future on a runtime that has one thread and nothing else to do. Dropping the result
/// stops it.
pub(super) async fn on_own_thread<T: Send + 'static, F: Future<Output = Result<T>>>(
    work: impl FnOnce() -> F + Send + 'static,
) -> Result<T> {
    let (mut answer, answered) = oneshot::channel();
    thread::Builder::new().name("lane".into()).spawn(move || {
        let outcome = || {
            Builder::new_current_thread().enable_all().build()?.block_on(async {
                tokio::select! {
                    outcome = work() => outcome,
                    () = answer.closed() => Err(anyhow!("interrupted")),
                }
            })
        };
        let outcome = outcome();
        // Nobody listens once the run is interrupted.
        let _ = answer.send(outcome);
    })?;
    answered.await?
}
