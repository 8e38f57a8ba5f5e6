//! Lanes: threads that each time, send and check a share of the requests.
//!
//! A request that is handed from thread to thread waits for a core each time, which would count as
//! the node's.

use std::thread;

use anyhow::{Result, anyhow};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

/// How many lanes a rate needs, up to one for each of the driver's cores.
pub(super) fn lanes(rate: f64, lane_rate: f64) -> Result<usize> {
    Ok(((rate / lane_rate).ceil() as usize).min(thread::available_parallelism()?.get()))
}

/// Runs a future on a runtime that has one thread and nothing else to do. Dropping the result
/// stops it.
pub(crate) async fn on_own_thread<T: Send + 'static, F: Future<Output = Result<T>>>(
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
