//! A reply's body, of which any [mapped] part leaves only as confirmed copies.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use meshrow_core::mapped;

pub(super) fn body(inner: Body) -> Body {
    Body::new(Confirmed { inner, rest: Bytes::new() })
}

pub(super) fn take_piece(bytes: &mut Bytes) -> Result<Bytes, mapped::Damaged> {
    mapped::take_piece(bytes).inspect_err(|error| tracing::error!("a reply is cut short: {error}"))
}

struct Confirmed {
    inner: Body,
    /// Of its last frame.
    rest: Bytes,
}

impl HttpBody for Confirmed {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        while self.rest.is_empty() {
            let frame = ready!(Pin::new(&mut self.inner).poll_frame(cx)?);
            match frame.map(Frame::into_data) {
                Some(Ok(data)) => self.rest = data,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
        }
        Poll::Ready(Some(take_piece(&mut self.rest).map(Frame::data).map_err(axum::Error::new)))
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
