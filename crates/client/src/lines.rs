//! Reads a reply that has one JSON value a line.

use std::time::Duration;

use bytes::BytesMut;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Error;

/// A longer time might not fit in an `Instant`.
const LONGEST_PATIENCE: Duration = Duration::from_secs(1 << 30);

/// The outcome of an attempt to open a stream, unless none is under way. It is safe to cancel this.
pub(crate) async fn joined<T: 'static>(opening: &mut JoinSet<T>) -> Option<T> {
    match opening.join_next().await? {
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        outcome => outcome.ok(),
    }
}

#[derive(Debug)]
pub(crate) struct Lines {
    response: reqwest::Response,
    buffer: BytesMut,
    /// How much of the buffer is known to hold no newline.
    scanned: usize,
    /// How long the node may stay silent.
    patience: Duration,
    /// When that runs out, while more is awaited. It outlasts a call that is cancelled.
    deadline: Option<Instant>,
}

impl Lines {
    pub fn new(response: reqwest::Response, patience: Duration) -> Self {
        Self { response, buffer: BytesMut::new(), scanned: 0, patience, deadline: None }
    }

    pub fn url(&self) -> &reqwest::Url {
        self.response.url()
    }

    /// The next value. The caller knows which value is last, so an end before that is an error.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        loop {
            if let Some(at) = self.buffer[self.scanned..].iter().position(|&byte| byte == b'\n') {
                let line = self.buffer.split_to(std::mem::take(&mut self.scanned) + at + 1);
                if line.trim_ascii().is_empty() {
                    continue;
                }
                return serde_json::from_slice(&line).map_err(|it| Error::reply(self.url(), it));
            }
            self.scanned = self.buffer.len();
            let now = Instant::now();
            let deadline = *self.deadline.get_or_insert(now + self.patience.min(LONGEST_PATIENCE));
            let chunk = tokio::time::timeout_at(deadline, self.response.chunk()).await;
            self.deadline = None;
            match chunk {
                Ok(Ok(Some(chunk))) => self.buffer.extend_from_slice(&chunk),
                Ok(Ok(None)) => return Err(Error::interrupted(self.url(), "it was cut short")),
                Ok(Err(error)) => return Err(Error::transport(self.url(), &error)),
                Err(_) => return Err(Error::interrupted(self.url(), "the node went silent")),
            }
        }
    }

    /// Reads to the end of the reply, so that its connection can serve another request.
    pub async fn finish(&mut self) {
        let _ = tokio::time::timeout(self.patience, self.response.chunk()).await;
    }
}
