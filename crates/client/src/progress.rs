//! How far the reader of a subscription has come, for other tasks to ask.

use std::time::{Duration, Instant};

use meshrow_api::Code;
use tokio::sync::watch;

use crate::{Client, Error};

/// A node sends a boundary every 5 s, so a stream that has had none for this long is not current.
const SILENCE: Duration = Duration::from_secs(7);

/// A boundary in a subscription's stream.
#[derive(Clone, Debug)]
pub(crate) struct Place {
    /// The subscription's id. It is empty until there has been a result.
    pub stream: String,
    pub change_id: u64,
    behind: Option<Duration>,
    came: Instant,
    /// The connection that brought it has ended.
    pub is_cut: bool,
}

impl Place {
    pub fn new(stream: String, change_id: u64, behind: Option<Duration>) -> Self {
        Self { stream, change_id, behind, came: Instant::now(), is_cut: false }
    }
}

impl Default for Place {
    fn default() -> Self {
        Self { is_cut: true, ..Self::new(String::new(), 0, None) }
    }
}

/// Follows what the reader of a [`Subscription`](crate::Subscription) has applied. A step counts as
/// applied once the reader asks for the next.
#[derive(Clone, Debug)]
pub struct Progress {
    pub(crate) client: Client,
    pub(crate) applied: watch::Receiver<Place>,
}

impl Progress {
    /// Waits until the reader has applied all that `token` covers, also if that left the result as
    /// it was. It fails if the node cannot be asked, or does not get the write within 10 s.
    pub async fn passed(&self, token: &str) -> Result<(), Error> {
        let (mut applied, mut stream) = (self.applied.clone(), String::new());
        let dropped = |_| Error::Query("the subscription was dropped".into());
        loop {
            let other = applied.wait_for(|place| place.stream != stream).await;
            stream = other.map_err(dropped)?.stream.clone();
            let change_id = match self.client.stream_position(&stream, token).await {
                // The reader will start over, on a stream with another id.
                Err(error) if matches!(error.code(), Some(Code::NotFound | Code::StartOver)) => {
                    continue;
                }
                position => position?,
            };
            let moved =
                applied.wait_for(|it| it.stream != stream || it.change_id >= change_id).await;
            if moved.map_err(dropped)?.stream == stream {
                return Ok(());
            }
        }
    }

    /// The time since the reader was known to equal its node, unless it is current. It is not
    /// before its first result, nor while the node says so, is silent or cannot be reached.
    pub fn behind(&self) -> Option<Duration> {
        let Place { behind, came, is_cut, .. } = *self.applied.borrow();
        let is_current = behind.is_none() && !is_cut && came.elapsed() < SILENCE;
        (!is_current).then(|| behind.unwrap_or_default() + came.elapsed())
    }
}
