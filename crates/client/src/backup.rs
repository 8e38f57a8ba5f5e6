//! Downloads a backup.

use std::time::Duration;

use bytes::Bytes;
use reqwest::Response;

use crate::Error;

/// The longest pause in a download.
const PATIENCE: Duration = Duration::from_secs(60);

/// A backup on its way: the bytes of one SQLite file.
#[derive(Debug)]
pub struct Backup {
    response: Response,
    total_bytes: u64,
}

impl Backup {
    pub(crate) fn new(response: Response) -> Result<Self, Error> {
        let missing = || Error::reply(response.url(), "a backup without a length");
        Ok(Self { total_bytes: response.content_length().ok_or_else(missing)?, response })
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The next bytes, or `None` once all have come.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        match tokio::time::timeout(PATIENCE, self.response.chunk()).await {
            Ok(chunk) => chunk.map_err(|error| Error::transport(self.response.url(), &error)),
            Err(_) => Err(Error::interrupted(self.response.url(), "the download stalled")),
        }
    }
}
