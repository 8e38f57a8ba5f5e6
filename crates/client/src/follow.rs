//! Calls that concern followers.

use std::time::Duration;

use bytes::Bytes;
use meshrow_api::Status;
use reqwest::Response;

use crate::client::SLOW;
use crate::{Client, Error};

/// An upstream's reply to a follower, as it arrives.
#[derive(Debug)]
pub struct UpstreamReply {
    response: Response,
    patience: Duration,
}

impl UpstreamReply {
    /// The next part, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let part = tokio::time::timeout(self.patience, self.response.chunk()).await;
        let url = self.response.url();
        part.map_err(|_| Error::interrupted(url, format!("nothing came in {:?}", self.patience)))?
            .map_err(|error| Error::transport(url, &error))
    }

    pub async fn whole(mut self) -> Result<Vec<u8>, Error> {
        let mut whole = Vec::new();
        while let Some(part) = self.next().await? {
            whole.extend_from_slice(&part);
        }
        Ok(whole)
    }
}

impl Client {
    /// Makes a follower show no further change until it is resumed, even after a boot.
    pub async fn pause_following(&self) -> Result<Status, Error> {
        self.tell_follower("pause").await
    }

    /// Takes a paused follower straight to its upstream's present rows.
    pub async fn resume_following(&self) -> Result<Status, Error> {
        self.tell_follower("resume").await
    }

    /// Lets a follower take an upstream's rows once, though those lack writes that it has shown.
    pub async fn rewind_following(&self) -> Result<Status, Error> {
        self.tell_follower("rewind").await
    }

    async fn tell_follower(&self, order: &str) -> Result<Status, Error> {
        self.call(self.http.post(self.url(&["follow", order], &[])), SLOW).await
    }

    /// Sends a request of the followers' own protocol. It fails after a silence as long as `patience`.
    pub async fn ask_upstream(
        &self,
        request: Vec<u8>,
        patience: Duration,
    ) -> Result<UpstreamReply, Error> {
        let request = self.http.post(self.url(&["follow"], &[])).body(request);
        Ok(UpstreamReply { response: self.send(request, patience).await?, patience })
    }
}
