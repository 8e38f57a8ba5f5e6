//! Every route's reply passes through here, so that those which nobody reads leave room for small requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::{Request, Version};
use meshrow_api::{ApiError, Code};
use meshrow_store::budget::{self, LONG_REPLY_BYTES};

use super::routes::{QUERIES, TRANSACTIONS};
use super::{confirmed, guard, reply};
use crate::Node;

/// This many short replies, unread on one connection, count as a long one.
const FEW: usize = 32;
/// A short reply of this size or more also counts by its bytes.
const WEIGHED_BYTES: usize = LONG_REPLY_BYTES / FEW;
/// Once those take one part in this many of the budget, no connection adds to a long reply's worth of them.
const WEIGHED_PART: usize = 8;
/// The memory budget for each open stream. A stalled one takes about half of that.
const BUDGET_FOR_STREAM: usize = 16 << 10;

static STREAMS: AtomicUsize = AtomicUsize::new(0);
static WEIGHED: AtomicUsize = AtomicUsize::new(0);

/// One connection's part of [`WEIGHED`]. Each unread reply of HTTP/2 holds a clone, unless it is a stream.
#[derive(Clone, Default)]
pub(super) struct Outbox(Arc<AtomicUsize>);

/// Counts a reply until the last of it has been sent.
struct Unread {
    outbox: Outbox,
    bytes: usize,
}

impl Drop for Unread {
    fn drop(&mut self) {
        self.outbox.0.fetch_sub(self.bytes, Relaxed);
        WEIGHED.fetch_sub(self.bytes, Relaxed);
    }
}

/// For the reply to one request.
pub(super) struct Slot {
    /// Only then may it be refused after its route has run.
    only_reads: bool,
    /// Absent if the route writes to a spool by itself.
    node: Option<Node>,
    outbox: Option<Outbox>,
}

impl Outbox {
    pub fn slot_for<B>(&self, request: &Request<B>, node: &Node) -> Slot {
        Slot {
            only_reads: guard::only_reads(request),
            node: (![QUERIES, TRANSACTIONS].contains(&request.uri().path())).then(|| node.clone()),
            outbox: (request.version() == Version::HTTP_2).then(|| self.clone()),
        }
    }

    /// Fails if this connection must read some of its short replies before it gets more.
    fn check_weight(&self) -> Result<(), ApiError> {
        let own = self.0.load(Relaxed);
        // It leaves half as much as it holds, so a few stalled connections cannot take the whole share.
        if own < LONG_REPLY_BYTES
            || WEIGHED.load(Relaxed) + own / 2 < budget::memory() / WEIGHED_PART
        {
            return Ok(());
        }
        let message =
            "this connection has replies unread, and the node has no memory budget for more";
        Err(ApiError::new(Code::Overloaded, message))
    }

    /// A write's reply cannot be refused, so the write is, before it runs.
    pub fn refusal_of_write<B>(&self, request: &Request<B>) -> Option<Response> {
        let error = self.check_weight().err().filter(|_| request.uri().path() == TRANSACTIONS)?;
        Some(reply::of_write(Err(error)))
    }

    fn follow(self, reply: Bytes) -> Bytes {
        let bytes = reply.len();
        if !is_weighed(bytes) {
            return budget::attached(reply, self);
        }
        self.0.fetch_add(bytes, Relaxed);
        WEIGHED.fetch_add(bytes, Relaxed);
        budget::attached(reply, Unread { outbox: self, bytes })
    }
}

fn is_weighed(bytes: usize) -> bool {
    (WEIGHED_BYTES..LONG_REPLY_BYTES).contains(&bytes)
}

impl Slot {
    pub async fn fill(self, reply: Response) -> Result<Response, ApiError> {
        let (head, mut body) = reply.into_parts();
        let length = body.size_hint().exact();
        let is_long = length.is_none_or(|it| it >= LONG_REPLY_BYTES as u64);
        let is_behind = self.outbox.as_ref().is_some_and(|it| Arc::strong_count(&it.0) > FEW);
        if self.only_reads && (is_long || is_behind) {
            budget::check_long_reply()?;
        }
        if self.only_reads && length.is_some_and(|it| is_weighed(it as usize)) {
            self.outbox.as_ref().map_or(Ok(()), Outbox::check_weight)?;
        }
        if length.is_none() && self.only_reads {
            let place = Place::take()?;
            body = Body::new(body.map_err(move |error| {
                let _kept = &place;
                error
            }));
        }
        if let Some(node) = self.node.filter(|_| is_long && length.is_some()) {
            let whole = body.collect().await.map_err(|it| ApiError::new(Code::Internal, it))?;
            // On this thread, so that a crowd of replies cannot queue up on the heap.
            body = node.spool().park(whole.to_bytes()).into();
        }
        if let Some(outbox) = self.outbox.filter(|_| length.is_some()) {
            let whole = body.collect().await.map_err(|it| ApiError::new(Code::Internal, it))?;
            body = outbox.follow(whole.to_bytes()).into();
        }
        Ok(Response::from_parts(head, confirmed::body(body)))
    }
}

/// Counts an open stream. The limit on sockets does not bound those of HTTP/2.
struct Place;

impl Place {
    fn take() -> Result<Self, ApiError> {
        let (others, place) = (STREAMS.fetch_add(1, Relaxed), Self);
        if others < budget::memory() / BUDGET_FOR_STREAM {
            return Ok(place);
        }
        let message = format!("this node has {others} listeners, and no memory budget for more");
        Err(ApiError::new(Code::Overloaded, message))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        STREAMS.fetch_sub(1, Relaxed);
    }
}
