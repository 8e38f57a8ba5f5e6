//! A client's socket and its read buffer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

const READ_BYTES: usize = 4 << 10;

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for S {}

pub(super) struct Wire<'a, S> {
    pub stream: S,
    pub unread: BytesMut,
    /// Whether a flush has ended since the last write began.
    is_flushed: &'a AtomicBool,
}

impl<'a, S: Stream> Wire<'a, S> {
    pub fn new(stream: S, is_flushed: &'a AtomicBool) -> Self {
        Self { stream, unread: BytesMut::new(), is_flushed }
    }

    /// Adds to what is unread, and says whether the client is still there. It is safe to drop this future.
    pub async fn read_more(&mut self) -> bool {
        self.unread.reserve(READ_BYTES);
        self.stream.read_buf(&mut self.unread).await.is_ok_and(|count| count > 0)
    }

    /// Takes back bytes that were read from it.
    pub fn put_back(&mut self, bytes: &[u8]) {
        self.unread = [bytes, &self.unread].concat().as_slice().into();
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl<S: Stream> AsyncRead for Wire<'_, S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Polled<()> {
        if self.unread.is_empty() {
            return Pin::new(&mut self.stream).poll_read(cx, buffer);
        }
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread[..count]);
        self.unread.advance(count);
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: Stream> AsyncWrite for Wire<'_, S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Polled<usize> {
        self.is_flushed.store(false, Relaxed);
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        let polled = Pin::new(&mut self.stream).poll_flush(cx);
        self.is_flushed.store(matches!(polled, Poll::Ready(Ok(()))), Relaxed);
        polled
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        self.is_flushed.store(false, Relaxed);
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
