//! Limits the replies that need neither an access token nor memory from the budget: refusals and health
//! checks.
//!
//! An HTTP/2 client could request thousands of them and read none, and each would hold a stream
//! open. Refusing further requests would only add more, so the connection is closed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::body::Body;
use axum::response::Response;
use http_body_util::BodyExt;
use meshrow_store::budget;

/// A connection may always have this many waiting.
const FEW: usize = 32;
/// The memory budget for each further one, which is 16 times what it takes.
const BUDGET_FOR_REPLY: usize = 32 << 10;

static WAITING: AtomicUsize = AtomicUsize::new(0);

/// One connection's count of such replies.
#[derive(Default)]
pub(super) struct Unheeded {
    waiting: AtomicUsize,
    /// Those that it has asked for since the node last had memory to spare.
    in_shortage: AtomicUsize,
}

/// Counts a reply until the last of it has been sent, and the last of its request read.
pub(super) struct Tally(Arc<Unheeded>);

impl Unheeded {
    pub fn count(self: &Arc<Self>) -> Arc<Tally> {
        let (own, all) = (self.waiting.fetch_add(1, Relaxed), WAITING.fetch_add(1, Relaxed));
        // A reply with no body cannot be followed, and a request's head takes memory too.
        let in_shortage = match budget::is_exhausted() {
            true => self.in_shortage.fetch_add(1, Relaxed),
            false => {
                self.in_shortage.store(0, Relaxed);
                0
            }
        };
        if own >= FEW && all >= budget::memory() / BUDGET_FOR_REPLY || in_shortage >= FEW {
            crate::listen::dismiss();
        }
        Arc::new(Tally(self.clone()))
    }
}

impl Tally {
    /// The reply's bytes outlive its body, in the connection's queue, so they carry the tally.
    pub async fn follow(self: Arc<Self>, reply: Response) -> Response {
        let (head, body) = reply.into_parts();
        let bytes = body.collect().await.unwrap_or_default().to_bytes();
        Response::from_parts(head, Body::from(budget::attached(bytes, self)))
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Relaxed);
        WAITING.fetch_sub(1, Relaxed);
    }
}
