//! A reply's body, of which any [mapped] part leaves only as confirmed copies.
//!
//! hyper would queue hundreds of kilobytes of those for each stream. So a body hands over one piece's
//! worth, and then waits until that has left.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures_util::task::AtomicWaker;
use hyper::body::{Frame, SizeHint};
use meshrow_core::mapped;
use meshrow_store::budget::{self, Sending};

/// About what a frame takes in a queue, besides its bytes.
const FRAME_OVERHEAD: usize = 512;

pub(super) fn body(inner: Body) -> Body {
    Body::new(Confirmed { inner, rest: Bytes::new(), queued: Weak::new(), queued_bytes: 0 })
}

pub(super) fn take_piece(bytes: &mut Bytes) -> Result<Bytes, mapped::Damaged> {
    mapped::take_piece(bytes, budget::piece_bytes())
        .inspect_err(|error| tracing::error!("a reply is cut short: {error}"))
}

struct Confirmed {
    inner: Body,
    /// Of its last frame.
    rest: Bytes,
    queued: Weak<Queued>,
    /// What it has handed over since it last had nothing queued.
    queued_bytes: usize,
}

/// Each of a body's frames holds this until it has been sent.
struct Queued {
    body: AtomicWaker,
    _sending: Sending,
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.body.wake();
    }
}

impl Confirmed {
    fn follow(&mut self, piece: Bytes) -> Bytes {
        if self.is_end_stream() {
            return piece;
        }
        let queued = self.queued.upgrade().unwrap_or_else(|| {
            let queued = Arc::new(Queued { body: AtomicWaker::new(), _sending: Sending::begin() });
            (self.queued, self.queued_bytes) = (Arc::downgrade(&queued), 0);
            queued
        });
        self.queued_bytes += piece.len() + FRAME_OVERHEAD;
        budget::attached(piece, queued)
    }
}

impl HttpBody for Confirmed {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.queued_bytes >= budget::piece_bytes()
            && let Some(queued) = self.queued.upgrade()
        {
            queued.body.register(cx.waker());
            return Poll::Pending;
        }
        while self.rest.is_empty() {
            let frame = ready!(Pin::new(&mut self.inner).poll_frame(cx)?);
            match frame.map(Frame::into_data) {
                Some(Ok(data)) => self.rest = data,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
        }
        let piece = take_piece(&mut self.rest).map_err(axum::Error::new)?;
        Poll::Ready(Some(Ok(Frame::data(self.follow(piece)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let (mut hint, rest) = (self.inner.size_hint(), self.rest.len() as u64);
        hint.upper().into_iter().for_each(|upper| hint.set_upper(upper + rest));
        hint.set_lower(hint.lower() + rest);
        hint
    }
}
