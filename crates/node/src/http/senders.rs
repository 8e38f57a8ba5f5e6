//! Sends followers their streams over HTTP/1.1, on threads that give way to all others.
//!
//! Each commit costs each stream a system call. Waking a task for it, and passing through hyper, costs
//! more again, and reads would wait behind a thousand of those. So once hyper has sent the reply's head,
//! the connection goes to a thread that does nothing but go round its sockets. Each gets all that has
//! come since its last turn, so a round costs about the same at any rate of commits.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use meshrow_disk::follow::Stream;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::{mpsc, oneshot, watch};

use crate::threads::give_way;
use crate::{Caller, Listed, Vital};

/// Another thread is started once each has this many streams.
const STREAMS_FOR_THREAD: usize = 32;
const LAST_CHUNK: &[u8] = b"0\r\n\r\n";

/// A stream whose reply has begun.
pub(super) struct Handover {
    pub stream: Stream,
    pub caller: Caller,
    pub is_cancelled: Arc<AtomicBool>,
    pub _listed: Listed,
}

/// Where a route leaves a [`Handover`] for its connection. A request of HTTP/2 has none.
#[derive(Clone, Default)]
pub(super) struct Takeover(pub Arc<Mutex<Option<Handover>>>);

/// Clones share the threads, which end with the last.
#[derive(Clone, Default)]
pub(super) struct Senders(Arc<Mutex<Vec<Thread>>>);

struct Thread {
    arrivals: mpsc::UnboundedSender<Line>,
    /// Each of its lines has a clone.
    token: Arc<()>,
}

struct Line {
    socket: Box<dyn AsyncWrite + Send + Unpin>,
    handover: Handover,
    unsent: VecDeque<Bytes>,
    is_flushed: bool,
    is_last: bool,
    /// Its connection's task has the other end, and either ends with the other.
    owner: oneshot::Sender<()>,
    _token: Arc<()>,
}

impl Senders {
    /// Resolves once the stream has ended. Dropping the future ends it.
    pub async fn send(&self, socket: impl AsyncWrite + Send + Unpin + 'static, handover: Handover) {
        let (owner, ended) = oneshot::channel();
        {
            let mut threads = self.0.lock();
            // A quarter of the cores stay free, so that the node's own work seldom waits for one.
            let most = std::thread::available_parallelism().map_or(1, |it| it.get() * 3 / 4).max(1);
            let load = |it: &Thread| Arc::strong_count(&it.token);
            if threads.len() < most && threads.iter().all(|it| load(it) > STREAMS_FOR_THREAD) {
                threads.extend(Thread::start(handover.stream.news()));
            }
            let Some(thread) = threads.iter().min_by_key(|it| load(it)) else { return };
            let _ = thread.arrivals.send(Line {
                socket: Box::new(socket),
                handover,
                unsent: VecDeque::new(),
                is_flushed: true,
                is_last: false,
                owner,
                _token: thread.token.clone(),
            });
        }
        let _ = ended.await;
    }
}

impl Thread {
    fn start(news: watch::Receiver<()>) -> io::Result<Self> {
        let (arrivals, arrived) = mpsc::unbounded_channel();
        let runtime = tokio::runtime::Builder::new_current_thread();
        std::thread::Builder::new().name("streams".into()).spawn(move || {
            let _vital = Vital("a thread that sends to followers");
            give_way();
            let runtime = { runtime }.build().expect("it needs no driver");
            runtime.block_on(tokio::task::unconstrained(go_round(arrived, news)));
        })?;
        Ok(Self { arrivals, token: Arc::default() })
    }
}

/// Beats are news too, so it sees within one that a line is to end.
async fn go_round(mut arrived: mpsc::UnboundedReceiver<Line>, mut news: watch::Receiver<()>) {
    let mut lines = Vec::new();
    loop {
        news.mark_unchanged();
        let mut changed = pin!(news.changed());
        let turn = poll_fn(|cx| {
            while let Poll::Ready(line) = arrived.poll_recv(cx) {
                let Some(line) = line else { return Poll::Ready(false) };
                lines.push(line);
            }
            let mut has_more = false;
            lines.retain_mut(|line| match line.take_turn(cx) {
                Poll::Ready(None) => false,
                Poll::Ready(Some(more)) => {
                    has_more |= more;
                    true
                }
                Poll::Pending => true,
            });
            match has_more {
                true => Poll::Ready(true),
                false if lines.is_empty() => Poll::Pending,
                false => changed.as_mut().poll(cx).map(|it| it.is_ok()),
            }
        });
        if !turn.await {
            return;
        }
    }
}

impl Line {
    /// Sends one chunk at most, and says whether more is waiting. `None` once the line is to close.
    fn take_turn(&mut self, cx: &mut Context) -> Poll<Option<bool>> {
        let Handover { caller, is_cancelled, .. } = &self.handover;
        let is_left = self.owner.poll_closed(cx).is_ready();
        if is_left || caller.is_removed() || is_cancelled.load(Relaxed) {
            return Poll::Ready(None);
        }
        if ready!(self.flush(cx)).is_err() || self.is_last {
            return Poll::Ready(None);
        }
        let Some(pieces) = self.handover.stream.take() else {
            (self.unsent, self.is_flushed, self.is_last) =
                ([LAST_CHUNK.into()].into(), false, true);
            return self.flush(cx).map(|_| None);
        };
        let bytes: usize = pieces.iter().map(Bytes::len).sum();
        if bytes > 0 {
            self.unsent.push_back(format!("{bytes:x}\r\n").into());
            self.unsent.extend(pieces);
            self.unsent.push_back(Bytes::from_static(b"\r\n"));
            self.is_flushed = false;
        }
        self.flush(cx).map(|sent| sent.ok().map(|()| bytes >= meshrow_core::follow::READ_BYTES))
    }

    fn flush(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            let mut parts = [IoSlice::new(&[]); 8];
            let count = parts.iter_mut().zip(&self.unsent).map(|(to, it)| *to = IoSlice::new(it));
            let count = count.count();
            let socket = Pin::new(&mut self.socket);
            let mut sent = ready!(socket.poll_write_vectored(cx, &parts[..count]))?;
            if sent == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            while let Some(whole) = self.unsent.pop_front_if(|it| it.len() <= sent) {
                sent -= whole.len();
            }
            self.unsent.front_mut().into_iter().for_each(|it| it.advance(sent));
        }
        if !self.is_flushed {
            ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }
}
