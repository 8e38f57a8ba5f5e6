//! Every route's reply passes through here, so that those which nobody reads leave room for small requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::body::{Body, HttpBody};
use axum::response::Response;
use http_body_util::BodyExt;
use hyper::{Request, Version};
use meshrow_api::{ApiError, Code};
use meshrow_store::budget::{self, LONG_REPLY_BYTES};

use super::routes::{QUERIES, TRANSACTIONS};
use super::{confirmed, guard};
use crate::Node;

/// This many short replies, unread on one connection, count as a long one.
const FEW: usize = 32;
/// The memory budget for each open stream. A stalled one takes about half of that.
const BUDGET_FOR_STREAM: usize = 16 << 10;

static STREAMS: AtomicUsize = AtomicUsize::new(0);

/// One connection's. Each unread reply of HTTP/2 holds a clone, unless it is a stream.
#[derive(Clone, Default)]
pub(super) struct Outbox(Arc<()>);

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
            body = budget::attached(whole.to_bytes(), outbox).into();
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
