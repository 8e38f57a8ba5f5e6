//! What a connection has been doing, and keeping its socket with the thread that serves it.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::listen::{keeps_place, may_read_after};

/// A connection's place is looked at after this many writes with no read between them.
const STREAK: u32 = 8;
/// That number doubles with each read that ends a stay with the writers, this many times at most.
const DOUBLINGS: u32 = 8;

tokio::task_local! {
    pub(super) static HABIT: Arc<Mutex<Habit>>;
}

#[derive(Default)]
pub(super) struct Habit {
    writes: u32,
    returns: u32,
    has_read: bool,
    /// It has moved, and the thread that it left still waits for its socket's events.
    pub is_socket_behind: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Trend {
    Writes,
    Reads,
}

impl Habit {
    /// Says when the connection may be better off on another thread.
    pub fn review(&mut self, is_with_writers: bool) -> Option<Trend> {
        if std::mem::take(&mut self.has_read) {
            self.writes = 0;
            self.returns = DOUBLINGS.min(self.returns + u32::from(is_with_writers));
            return is_with_writers.then_some(Trend::Reads);
        }
        let is_streak = self.writes >= STREAK << self.returns;
        is_streak.then(|| self.writes = 0).map(|()| Trend::Writes)
    }
}

/// Counts a write for the connection that is being served. Requests of HTTP/2 are not counted.
pub(crate) fn note_write() {
    let _ = HABIT.try_with(|habit| habit.lock().writes += 1);
}

pub(crate) fn note_read() {
    let _ = HABIT.try_with(|habit| habit.lock().has_read = true);
}

/// Has the present thread wait for this client's socket, if its connection has moved here. Call it
/// when no read or write of the socket is pending. Without it the old thread passes each event on.
pub fn bring_along(socket: &mut TcpStream) {
    if HABIT.try_with(|habit| std::mem::take(&mut habit.lock().is_socket_behind)) == Ok(true)
        && let Ok(copy) = socket.as_fd().try_clone_to_owned()
        && let Ok(copy) = TcpStream::from_std(copy.into())
    {
        // The copy only stands in. The socket keeps its number, which is one of those for clients.
        if let Ok(own) = std::mem::replace(socket, copy).into_std().and_then(TcpStream::from_std) {
            *socket = own;
        }
    }
}

/// A socket that calls [`bring_along`] itself. A connection that has moved is polled afresh, so
/// nothing is pending at its first read or write.
pub(crate) struct Socket {
    stream: TcpStream,
    /// Its last write had to wait.
    is_backed_up: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, is_backed_up: false }
    }

    fn wrote(mut self: Pin<&mut Self>, cx: &Context, polled: Polled<usize>) -> Polled<usize> {
        if std::mem::replace(&mut self.is_backed_up, polled.is_pending()) && polled.is_ready() {
            // A read may have been put off.
            cx.waker().wake_by_ref();
        }
        polled
    }

    fn here(self: Pin<&mut Self>) -> Pin<&mut TcpStream> {
        let socket = &mut self.get_mut().stream;
        bring_along(socket);
        Pin::new(socket)
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Polled<()> {
        // A client without a token gets no more replies queued while it takes none.
        if self.is_backed_up && !keeps_place() {
            return Poll::Pending;
        }
        if !may_read_after(0) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let polled = self.here().poll_read(cx, buffer);
        may_read_after(buffer.filled().len() - before);
        polled
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        let polled = self.as_mut().here().poll_write(cx, bytes);
        self.wrote(cx, polled)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Polled<usize> {
        let polled = self.as_mut().here().poll_write_vectored(cx, parts);
        self.wrote(cx, polled)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often a connection moves, if it reads once after each `writes` of 100,000 writes.
    fn moves(writes: u32) -> u32 {
        let (mut habit, mut is_with_writers, mut moves) = (Habit::default(), false, 0);
        for request in 1..100_000 {
            habit.has_read = request % (writes + 1) == 0;
            habit.writes += u32::from(!habit.has_read);
            if let Some(trend) = habit.review(is_with_writers) {
                moves += u32::from(is_with_writers != (trend == Trend::Writes));
                is_with_writers = trend == Trend::Writes;
            }
        }
        moves
    }

    #[test]
    fn a_connection_that_both_reads_and_writes_soon_stops_moving() {
        assert_eq!([0, 7, 8, 100, 200_000].map(moves), [0, 0, 2, 8, 1]);
    }
}
