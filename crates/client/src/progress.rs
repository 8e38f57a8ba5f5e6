//! How far the reader of a subscription has come, for other tasks to ask.

use std::time::{Duration, Instant};

use meshrow_api::Code;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::{Client, Error};

/// A node sends a boundary every 5 s, so a stream that has had none for this long is not current.
const SILENCE: Duration = Duration::from_secs(7);

/// A reader that lags by less than this counts as current, as it does for a node.
const BEHIND: Duration = Duration::from_secs(1);
/// For how long a stream that goes on is sought among the nodes behind a balancer.
const SEARCH: Duration = Duration::from_secs(10);
const SEARCH_PAUSE: Duration = Duration::from_millis(20);
/// Two machines' clocks may run apart by one part in this many.
const DRIFT: u32 = 2000;

/// Tells how long a stream's lines have waited on their way, with no need for clocks that agree.
#[derive(Debug)]
pub(crate) struct NodeClock {
    /// A moment here, and the least that the node's time since the reply began was then.
    known: (Instant, Duration),
}

impl NodeClock {
    /// Call it when the reply's head has come.
    pub fn start() -> Self {
        Self { known: (Instant::now(), Duration::ZERO) }
    }

    /// The age of a line that is read now, and that the node `sent` so long after the reply began.
    pub fn delay(&mut self, sent: Duration) -> Duration {
        let (now, (then, time)) = (Instant::now(), self.known);
        let passed = now - then;
        let time = time.saturating_add(passed - passed / DRIFT).max(sent);
        self.known = (now, time);
        time - sent
    }
}

/// A boundary in a subscription's stream.
#[derive(Clone, Debug)]
pub(crate) struct Place {
    /// The subscription's id. It is empty until there has been a result.
    pub stream: String,
    pub change_id: u64,
    /// How long before it `came` it was known to equal its node.
    age: Duration,
    came: Instant,
    /// When the node sent the next step, once that has come.
    outdated: Option<Instant>,
    /// The connection that brought it has ended.
    pub is_cut: bool,
}

impl Place {
    /// The node said that it was `behind`, and it then took `delay` to be read.
    pub fn new(stream: String, change_id: u64, behind: Option<Duration>, delay: Duration) -> Self {
        let (age, came) = (behind.unwrap_or_default().saturating_add(delay), Instant::now());
        Self { stream, change_id, age, came, outdated: None, is_cut: false }
    }

    /// Notes that the next step has been read, after this `delay`.
    pub fn note_next(&mut self, delay: Duration) {
        self.outdated = Instant::now().checked_sub(delay);
    }
}

impl Default for Place {
    fn default() -> Self {
        Self { is_cut: true, ..Self::new(String::new(), 0, None, Duration::ZERO) }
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
    /// it was. It fails if the subscription's node cannot be asked, or does not get the write within
    /// 10 s. Behind a balancer, it looks for that node for about as long.
    pub async fn passed(&self, token: &str) -> Result<(), Error> {
        let (mut applied, mut stream) = (self.applied.clone(), String::new());
        let dropped = |_| Error::Query("the subscription was dropped".into());
        loop {
            let other = applied.wait_for(|place| place.stream != stream).await;
            stream = other.map_err(dropped)?.stream.clone();
            let Some(change_id) = self.position(&stream, token).await? else { continue };
            let moved =
                applied.wait_for(|it| it.stream != stream || it.change_id >= change_id).await;
            if moved.map_err(dropped)?.stream == stream {
                return Ok(());
            }
        }
    }

    /// Where `stream` passes `token`, unless the reader has left it or is about to.
    async fn position(&self, stream: &str, token: &str) -> Result<Option<u64>, Error> {
        let (mut missed, mut pause) = (None::<Instant>, Duration::ZERO);
        loop {
            let error = match self.client.stream_position(stream, token, missed.is_some()).await {
                // Either the stream has ended, or another node has answered.
                Err(error) if matches!(error.code(), Some(Code::NotFound | Code::StartOver)) => {
                    error
                }
                position => return position.map(Some),
            };
            let since = *missed.get_or_insert_with(Instant::now);
            let mut applied = self.applied.clone();
            if timeout(pause, applied.wait_for(|place| place.stream != stream)).await.is_ok() {
                return Ok(None);
            }
            // The stream still brings boundaries, so no other will take its place.
            if applied.borrow().came >= since + SEARCH {
                return Err(error);
            }
            pause = if since.elapsed() < SEARCH { SEARCH_PAUSE } else { SEARCH / 10 };
        }
    }

    /// The time since the reader was known to equal its node, unless it is current. It is not
    /// before its first result, while it lags by a second or more, nor while the node is silent or
    /// cannot be reached.
    pub fn behind(&self) -> Option<Duration> {
        let Place { age, came, outdated, is_cut, .. } = *self.applied.borrow();
        let lags = age >= BEHIND || outdated.is_some_and(|since| since.elapsed() >= BEHIND);
        let is_current = !lags && !is_cut && came.elapsed() < SILENCE;
        (!is_current).then(|| age.saturating_add(came.elapsed()))
    }
}
