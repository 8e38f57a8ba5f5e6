//! Sends a subscription's lines over HTTP/1.1 without hyper, whose buffers take 18 KiB for each connection.
//!
//! hyper sends only the head. The connection goes back to it, or to the shortcut, when the stream ends.

use std::convert::Infallible;
use std::task::Poll;

use axum::body::{Body, HttpBody};
use axum::http::{Method, Request};
use axum::response::Response;
use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

use super::shortcut;
use super::wire::{Stream, Wire};

/// Marks a good reply that may last for days. Its route has read all of a `POST`'s body.
#[derive(Clone, Copy)]
pub(super) struct Endless;

/// Whether nothing of the request can be left unread after such a reply, and the connection will stay.
pub(super) fn suits(request: &Request<impl HttpBody>) -> bool {
    let is_bare = request.method() == Method::GET && request.body().is_end_stream();
    shortcut::is_plain(request) && (request.method() == Method::POST || is_bare)
}

/// If the reply is [`Endless`], passes its body to `taker` once hyper has the head.
pub(super) fn divert(reply: Response, taker: oneshot::Sender<Body>) -> Response {
    if reply.extensions().get::<Endless>().is_none() {
        return reply;
    }
    reply.map(|body| {
        let mut handover = Some((taker, body));
        Body::from_stream(futures_util::stream::poll_fn(move |_| {
            handover.take().into_iter().for_each(|(taker, body)| drop(taker.send(body)));
            Poll::<Option<Result<Bytes, Infallible>>>::Pending
        }))
    })
}

/// Gives `None` if the connection must close: the client has gone, or the body has broken off.
pub(super) async fn send(wire: &mut Wire<'_, impl Stream>, mut body: Body) -> Option<()> {
    loop {
        let frame = tokio::select! {
            biased;
            frame = body.frame() => frame,
            () = hang_up(wire) => return None,
        };
        let is_last = frame.is_none();
        let data = frame.transpose().ok()?.and_then(|it| it.into_data().ok()).unwrap_or_default();
        if is_last || !data.is_empty() {
            let length = format!("{:x}\r\n", data.len());
            let mut chunk = Buf::chain(length.as_bytes(), data).chain(&b"\r\n"[..]);
            wire.stream.write_all_buf(&mut chunk).await.ok()?;
            wire.stream.flush().await.ok()?;
        }
        if is_last {
            return Some(());
        }
    }
}

/// The start of a further request is kept for later, and then nothing more is read.
async fn hang_up(wire: &mut Wire<'_, impl Stream>) {
    if wire.unread.is_empty() {
        let Ok(byte) = wire.stream.read_u8().await else { return };
        wire.put_back(&[byte]);
    }
    std::future::pending().await
}
