//! Leases: rows that last only while their agent renews them.

use std::time::Duration;

use meshrow_api::{Code, LeaseReply, LeaseRequest, WriteReply};
use tokio::time::sleep;

use crate::client::PROMPT;
use crate::{Client, Error, Retry};

/// How soon a renewal that failed is tried again. Timers count as soon as the node answers.
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// A lease on one node. If it is neither renewed nor ended, its rows go after its TTL.
///
/// ```no_run
/// # async fn example(client: meshrow_client::Client) -> Result<(), meshrow_client::Error> {
/// use meshrow_client::Statement;
///
/// loop {
///     let lease = client.lease(10).await?;
///     let insert = "INSERT INTO instances (service, address, lease) VALUES ('shop', '10.0.0.7:80', ?)";
///     client.execute(&[Statement::new(insert, [lease.id().into()])]).await?;
///     lease.keep_alive().await?;
/// }
/// # }
/// ```
#[derive(Clone, Debug)]
pub struct Lease {
    client: Client,
    id: String,
    ttl: Duration,
}

impl Client {
    /// Takes a lease that lasts from 2 to 60 seconds after each renewal.
    pub async fn lease(&self, ttl_seconds: u64) -> Result<Lease, Error> {
        let request = self.http.post(self.url(&["leases"], &[]));
        let reply = self.call(request.json(&LeaseRequest { ttl: ttl_seconds }), PROMPT).await?;
        let LeaseReply { id, ttl, .. } = reply;
        Ok(Lease { client: self.clone(), id, ttl: Duration::from_secs(ttl) })
    }
}

impl Lease {
    /// The value for a leased table's lease column.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// Renews it once. The error has [`Code::LeaseGone`] if it has ended.
    pub async fn renew(&self) -> Result<(), Error> {
        let request = self.client.http.post(self.client.url(&["leases", &self.id, "renew"], &[]));
        self.client.call::<LeaseReply>(request, self.ttl / 4).await.map(drop)
    }

    /// Renews it three times a TTL, through any restart or outage of its node. It returns `Ok` once
    /// the lease has ended all the same, and an error if the node refuses this client.
    pub async fn keep_alive(&self) -> Result<(), Error> {
        self.keep_alive_and(|_| ()).await
    }

    /// [`keep_alive`](Self::keep_alive), which shows `watch` each renewal, and each failure that it rides out.
    pub async fn keep_alive_and(
        &self,
        mut watch: impl FnMut(Result<(), &Error>),
    ) -> Result<(), Error> {
        let mut retry = Retry::at_most(LONGEST_PAUSE);
        loop {
            match self.renew().await.map_err(|error| (error.code(), error)) {
                Ok(()) => {
                    watch(Ok(()));
                    retry = retry.after_answer();
                    sleep(self.ttl / 3).await;
                }
                Err((Some(Code::LeaseGone), _)) => return Ok(()),
                Err((Some(Code::Unauthorized | Code::Forbidden), error)) => return Err(error),
                // Giving up would cost the lease, so it is tried again whatever else has failed.
                Err((_, error)) => {
                    watch(Err(&error));
                    retry.pause().await;
                }
            }
        }
    }

    /// Ends it, and deletes its rows. It is no error if it has ended already.
    pub async fn end(&self) -> Result<(), Error> {
        let request = self.client.http.delete(self.client.url(&["leases", &self.id], &[]));
        match self.client.call::<WriteReply>(request, self.ttl).await {
            Err(error) if error.code() != Some(Code::LeaseGone) => Err(error),
            _ => Ok(()),
        }
    }
}
