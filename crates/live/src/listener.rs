//! One client's place in a subscription, which it follows at its own pace.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshrow_api::{ApiError, Code, QueryEvent};
use meshrow_core::mapped;
use meshrow_store::{Feed, budget};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use crate::error::start_over;
use crate::lines::line;
use crate::stream::{Id, Joiner, Log, Stream};
use crate::unread::{Gauge, Unread};

/// How long a listener that asked for boundaries goes without a line.
const HEARTBEAT: Duration = Duration::from_secs(5);
/// A stream that has not been known to be current for this long is behind, and says so this often.
const BEHIND: Duration = Duration::from_secs(1);
/// Changes up to this size are sent in one piece with their boundary.
const JOINED_BYTES: usize = 16 << 10;

/// Gives a token that covers all that the listener may have seen, or fails if none ever will.
pub type Tokens = Box<dyn Fn() -> Result<Option<Arc<str>>, ApiError> + Send + Sync>;

/// Where a listener starts, and what it is sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Start {
    /// The last change that it has. Without one, it first gets the whole result.
    pub from: Option<u64>,
    /// Leaves the rows out of that result.
    pub skip_rows: bool,
    /// Marks each point at which the changes so far make up whole transactions.
    pub boundaries: bool,
    /// Refuses a subscription that is not incremental, and leaves one that ceases to be.
    pub incremental: bool,
}

pub struct Listener {
    stream: Arc<Stream>,
    log: watch::Receiver<Log>,
    /// Dropped after `log`, by which the stream counts its listeners.
    _leaving: Leaving,
    start: Start,
    tokens: Option<Tokens>,
    ready: VecDeque<Bytes>,
    /// The time that the first result took, until its end has been sent.
    result_seconds: Option<f64>,
    /// The last change that it has been given, or that is in `ready`.
    last: u64,
    said_behind: bool,
    unread: Unread,
    /// Since when it has had changes with no boundary after them.
    owed: Option<Instant>,
    /// When its reply began.
    began: Instant,
    done: bool,
}

/// Tells a stream that a listener has left.
struct Leaving(Arc<Stream>);

impl Drop for Leaving {
    fn drop(&mut self) {
        *self.0.left_at.lock() = Instant::now().into_std();
        self.0.ring();
    }
}

fn seconds(time: Duration) -> f64 {
    time.as_millis() as f64 / 1000.0
}

impl Listener {
    pub(crate) fn new(stream: &Arc<Stream>, start: Start) -> Self {
        stream.ring();
        Self {
            stream: stream.clone(),
            log: stream.log.subscribe(),
            _leaving: Leaving(stream.clone()),
            start,
            tokens: None,
            ready: VecDeque::new(),
            result_seconds: None,
            last: 0,
            said_behind: false,
            unread: Unread::default(),
            owed: None,
            began: Instant::now(),
            done: false,
        }
    }

    /// Puts a token on the end of the first result, and on each boundary.
    pub fn send_tokens(&mut self, tokens: Tokens) {
        self.tokens = Some(tokens);
    }

    /// Lets it see whether its client keeps up. One that does not gets fewer and larger steps, and
    /// `behind` counts the time for which it has left lines unread.
    pub fn watch_client(&mut self, gauge: Gauge) {
        self.unread.watch(gauge);
    }

    pub fn id(&self) -> Id {
        self.stream.id
    }

    /// Equal for subscriptions to the same statements and parameters.
    pub fn hash(&self) -> String {
        format!("{:032x}", self.stream.hash)
    }

    /// Whether a change costs only the work on the rows that it reaches.
    pub fn is_incremental(&self) -> bool {
        self.log.borrow().reruns.is_none()
    }

    pub(crate) fn last(&self) -> u64 {
        self.last
    }

    pub(crate) async fn begin(mut self, feed: &Feed) -> Result<Self, ApiError> {
        match self.start.from {
            Some(from) => self.last = self.log.borrow().after(from).map(|_| from)?,
            None => self.join(feed).await?,
        }
        self.began = Instant::now();
        let refusal = self.refusal(&self.log.borrow());
        refusal.map_or(Ok(self), Err)
    }

    async fn join(&mut self, feed: &Feed) -> Result<(), ApiError> {
        let (reply, welcome) = oneshot::channel();
        self.stream.joining.lock().push(Joiner { wants_rows: !self.start.skip_rows, reply });
        self.stream.ring();
        feed.call();
        let ended = async |log: &mut watch::Receiver<Log>| {
            let log = log.wait_for(|log| log.ended.is_some()).await;
            log.ok().and_then(|log| log.ended.clone()).unwrap_or_else(|| start_over("it ended"))
        };
        let welcome = tokio::select! {
            biased;
            Ok(welcome) = welcome => welcome,
            error = ended(&mut self.log) => return Err(error),
        };
        self.result_seconds = (!welcome.result.is_empty()).then_some(welcome.seconds);
        (self.ready, self.last) = (welcome.result.into(), welcome.last);
        Ok(())
    }

    fn refusal(&self, log: &Log) -> Option<ApiError> {
        let reason = log.reruns.as_ref().filter(|_| self.start.incremental)?;
        Some(ApiError::new(
            Code::BadRequest,
            format!("the subscription is not incremental: {reason}"),
        ))
    }

    /// The next whole lines. The last is always an `error` that says to start over.
    pub async fn next(&mut self) -> Option<Bytes> {
        if self.done {
            return None;
        }
        if let Some(rows) = self.ready.pop_front() {
            self.unread.look();
            self.unread.note_news();
            return Some(rows);
        }
        if let Some(time) = self.result_seconds.take() {
            self.unread.look();
            let (change_id, behind, sent) = (Some(self.last), self.say_behind(), self.sent());
            return Some(self.with_token(|token| QueryEvent::EndOfQuery {
                time,
                change_id,
                token,
                behind,
                sent,
            }));
        }
        let began = Instant::now();
        loop {
            if self.boundary_is_due() {
                return Some(self.boundary());
            }
            let (next, ended) = {
                let log = self.log.borrow_and_update();
                (log.after(self.last), log.ended.clone())
            };
            let ended = ended.or_else(|| self.refusal(&self.log.borrow()));
            match (next, ended) {
                (Ok(Some((lines, last))), _) => return Some(self.pass(lines, last)),
                (Err(_), _) | (_, Some(_)) if self.owed.is_some() => return Some(self.boundary()),
                (Err(error), _) | (_, Some(error)) => return Some(self.end(error)),
                (Ok(None), None) => {}
            }
            let due = self.owed.map(|since| since + BEHIND).min(self.unread.next_look());
            tokio::select! {
                biased;
                _ = self.log.changed() => {}
                () = tokio::time::sleep_until(due.unwrap_or(began)), if due.is_some() => {}
                () = tokio::time::sleep(BEHIND), if self.start.boundaries => {
                    self.unread.look();
                    if self.said_behind || self.behind().is_some() || began.elapsed() >= HEARTBEAT {
                        return Some(self.boundary());
                    }
                }
            }
        }
    }

    /// Moves on to the change `last`, and gives the lines that lead there.
    fn pass(&mut self, changes: Bytes, last: u64) -> Bytes {
        self.last = last;
        self.owed = self.owed.or(self.start.boundaries.then(Instant::now));
        let is_joined =
            changes.len() <= JOINED_BYTES.min(budget::piece_bytes()) && self.boundary_is_due();
        self.unread.note_news();
        match is_joined {
            true => [mapped::into_memory(changes), self.boundary()].concat().into(),
            false => changes,
        }
    }

    /// A line cannot be corrected once it is written. So a slow client gets a boundary only when it
    /// is about to read it, or when it is time to tell it that it is behind.
    fn boundary_is_due(&mut self) -> bool {
        self.owed.is_some_and(|since| self.unread.keeps_up() || since.elapsed() >= BEHIND)
    }

    fn boundary(&mut self) -> Bytes {
        self.owed = None;
        self.unread.note_boundary();
        let (change_id, behind, sent) = (self.last, self.say_behind(), self.sent());
        self.with_token(|token| QueryEvent::Boundary { change_id, token, behind, sent })
    }

    fn sent(&self) -> Option<f64> {
        Some(seconds(self.began.elapsed()))
    }

    fn say_behind(&mut self) -> Option<f64> {
        let behind = self.behind().map(seconds);
        self.said_behind = behind.is_some();
        behind
    }

    fn behind(&self) -> Option<Duration> {
        let age = self.log.borrow().current_at(self.last).elapsed();
        Some(age.max(self.unread.lag())).filter(|age| *age >= BEHIND)
    }

    fn with_token(&mut self, event: impl FnOnce(Option<String>) -> QueryEvent) -> Bytes {
        match self.tokens.as_ref().map_or(Ok(None), |token| token()) {
            Ok(token) => line(&event(token.as_deref().map(str::to_owned))),
            Err(error) => self.end(error),
        }
    }

    fn end(&mut self, error: ApiError) -> Bytes {
        self.done = true;
        let error = if error.code == Code::StartOver { error } else { start_over(error) };
        line(&QueryEvent::Error(error.error))
    }
}
