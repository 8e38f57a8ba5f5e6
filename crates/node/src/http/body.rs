//! Reads a request's JSON within the limits on size and memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use meshrow_api::{ApiError, Code};
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

pub(super) const MAX_TRANSACTION_BYTES: usize = 256 << 20;
pub(super) const MAX_OTHER_BYTES: usize = 16 << 20;
/// The bytes of all large requests in progress.
const BUDGET_BYTES: usize = 2 * MAX_TRANSACTION_BYTES;
/// A request up to this size is outside the budget, and is parsed on the thread that read it.
const SMALL_BYTES: usize = 64 << 10;
const STALL_TIME: Duration = Duration::from_secs(30);
/// How long a refused body is still read, so that its sender sees the reply and not a reset.
const LINGER_TIME: Duration = Duration::from_secs(5);

/// The memory that large requests share.
#[derive(Clone)]
pub(super) struct Budget(Arc<Semaphore>);

/// A request's part of the [`Budget`]. Keep it until the request is done.
#[derive(Default)]
pub(super) struct Share(Vec<OwnedSemaphorePermit>);

impl Default for Budget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl Budget {
    /// Reads and parses a body. `expected` describes it in errors.
    pub async fn json<T: DeserializeOwned + Send + 'static>(
        &self,
        mut body: Body,
        limit: usize,
        expected: &'static str,
    ) -> Result<(T, Share), ApiError> {
        let mut share = Share::default();
        let bytes = self.read(&mut body, limit, &mut share).await.inspect_err(|_| linger(body))?;
        let parsed = if bytes.len() <= SMALL_BYTES {
            parse(&bytes, expected)
        } else {
            crate::node::unblock(move || parse(&bytes, expected)).await
        };
        Ok((parsed?, share))
    }

    async fn read(
        &self,
        body: &mut Body,
        limit: usize,
        share: &mut Share,
    ) -> Result<Bytes, ApiError> {
        let mut whole = Vec::new();
        loop {
            if whole.len() as u64 + body.size_hint().lower() > limit as u64 {
                let message = format!("the request is over the limit of {} MiB", limit >> 20);
                return Err(ApiError::new(Code::TooLarge, message));
            }
            let Some(chunk) = next_chunk(body).await? else { return Ok(whole.into()) };
            if whole.is_empty() && chunk.len() <= SMALL_BYTES && body.is_end_stream() {
                return Ok(chunk);
            }
            if whole.len() + chunk.len() > SMALL_BYTES {
                let permit = self.0.clone().try_acquire_many_owned(chunk.len() as u32);
                share.0.push(permit.map_err(|_| {
                    ApiError::new(Code::Overloaded, "too many large requests are in progress")
                })?);
            }
            whole.extend_from_slice(&chunk);
        }
    }
}

async fn next_chunk(body: &mut Body) -> Result<Option<Bytes>, ApiError> {
    match timeout(STALL_TIME, body.frame()).await {
        Ok(None) => Ok(None),
        Ok(Some(Ok(frame))) => Ok(Some(frame.into_data().unwrap_or_default())),
        Ok(Some(Err(error))) => {
            Err(ApiError::new(Code::BadRequest, format!("the request was cut short: {error}")))
        }
        Err(_) => Err(ApiError::new(Code::Timeout, "the request's body stopped arriving")),
    }
}

fn linger(mut body: Body) {
    tokio::spawn(timeout(
        LINGER_TIME,
        async move { while let Some(Ok(_)) = body.frame().await {} },
    ));
}

fn parse<T: DeserializeOwned>(bytes: &[u8], expected: &str) -> Result<T, ApiError> {
    let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    serde_json::from_slice(json).map_err(|error| {
        ApiError::new(Code::BadRequest, format!("the body must be {expected} in JSON: {error}"))
    })
}
