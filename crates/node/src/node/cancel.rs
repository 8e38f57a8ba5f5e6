//! Cancels a commit at its client's request, at the points where nothing can have been written yet.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use meshrow_api::{ApiError, Code};
use meshrow_store::{Script, timed_out};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::time::{sleep, timeout};

use crate::activity::CANCELLED;

/// How often a script that the writer had taken up is looked for in its queue again.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The means to stop one script. By default there are none, and its client waits to the end.
#[derive(Default)]
pub(super) struct Cancel<'a>(Option<Means<'a>>);

struct Means<'a> {
    /// Once it has resolved, it stays so.
    request: Pin<Box<Notified<'a>>>,
    stop: Arc<AtomicBool>,
    is_taken: Arc<AtomicBool>,
}

impl<'a> Cancel<'a> {
    pub fn new(requests: &'a Notify, script: &Script) -> Self {
        let (stop, is_taken) = (script.cancel.clone(), script.is_taken.clone());
        Self(Some(Means { request: Box::pin(requests.notified()), stop, is_taken }))
    }

    /// Waits for `work`, which is dropped at the client's request.
    pub async fn unless<T>(&mut self, work: impl Future<Output = T>) -> Result<T, ApiError> {
        let Some(means) = &mut self.0 else { return Ok(work.await) };
        tokio::select! {
            biased;
            () = &mut means.request => {
                means.stop.store(true, SeqCst);
                Err(ApiError::new(Code::Timeout, CANCELLED))
            }
            outcome = work => Ok(outcome),
        }
    }

    /// The same, and it is also dropped after `limit`.
    pub async fn within<T>(
        &mut self,
        limit: Option<Duration>,
        work: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        tokio::select! {
            biased;
            outcome = self.unless(work) => outcome,
            () = async { sleep(limit.unwrap_or_default()).await }, if limit.is_some() => Err(timed_out()),
        }
    }

    /// Waits for the writer's answer. At the client's request, or after `limit`, the script is
    /// withdrawn if it still waits. One that runs is stopped, and only the answer tells whether in time.
    pub async fn answer<T>(
        &mut self,
        answer: impl Future<Output = Result<T, ApiError>>,
        limit: Option<Duration>,
    ) -> Result<T, ApiError> {
        let mut answer = pin!(answer);
        let Some(Means { stop, is_taken, .. }) = &self.0 else { return answer.await };
        let (stop, is_taken) = (stop.clone(), is_taken.clone());
        let why = match self.within(limit, &mut answer).await {
            Ok(answer) => return answer,
            Err(why) => why,
        };
        stop.store(true, SeqCst);
        while is_taken.swap(true, SeqCst) {
            match timeout(LOOK_EVERY, &mut answer).await {
                Ok(Err(stopped)) if stopped.code == Code::Timeout => break,
                Ok(answer) => return answer,
                Err(_) => {}
            }
        }
        Err(why)
    }
}
