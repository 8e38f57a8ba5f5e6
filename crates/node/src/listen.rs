//! The listening socket of a client interface, and which connections there is room for.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use meshrow_api::{ApiError, Code};
use meshrow_store::budget;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};

const BACKLOG: u32 = 4096;
/// A client that takes nothing of what waits for it for this long is cut off, which frees its reply.
#[cfg(target_os = "linux")]
const STALL_MILLIS: u32 = 15 * 60 * 1000;
/// Keeps a lack of file descriptors from spinning the accept loop.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Connections that are being refused at one time. Further ones wait in the kernel's queue.
const MAX_REFUSALS: usize = 64;
/// While no more than this many are, a refused client that is slow to speak keeps its turn.
const FEW_REFUSALS: usize = 8;
/// How long a refused client has to send its request, which may be large, and hear why.
const REFUSAL_TIME: Duration = Duration::from_secs(5);
/// So many at a time may take longer, if they are still sending it.
const MAX_SLOW_REFUSALS: usize = 16;
/// While the node is full, a connection that has sent nothing for this long gives up its place.
const SILENCE: Duration = Duration::from_millis(250);
/// So does one that has not shown a right to it this long after its first byte.
const INTRODUCTION: Duration = Duration::from_millis(750);
/// What a connection reads before its task must yield. HTTP/2 takes up all the requests that it can
/// read before the node hears of the first, and they take many times their size.
const TURN_BYTES: usize = 32 << 10;

tokio::task_local! {
    static VISIT: Visit;
}

/// How the connection that is being served stands.
#[derive(Default)]
struct Visit {
    keeps_place: Cell<bool>,
    is_dismissed: Cell<bool>,
    asks_for_time: Cell<bool>,
    read_in_turn: Cell<usize>,
}

/// Lets the connection that is being served stay when the node is full. Call it once its client has
/// shown an access token, or has logged in or sent a request's whole head where none is needed.
pub fn keep_place() {
    let _ = VISIT.try_with(|visit| visit.keeps_place.set(true));
}

/// Closes the connection that is being served, as soon as its task yields.
pub(crate) fn dismiss() {
    let _ = VISIT.try_with(|visit| visit.is_dismissed.set(true));
}

/// Lets a connection that the node has no room for finish the request that it has begun.
pub(crate) fn ask_for_time() {
    let _ = VISIT.try_with(|visit| visit.asks_for_time.set(true));
}

/// Whether the connection has called [`keep_place`].
pub(crate) fn keeps_place() -> bool {
    VISIT.try_with(|visit| visit.keeps_place.get()).unwrap_or(true)
}

/// Counts what the connection has just read, and says whether it may read more before it yields.
pub(crate) fn may_read_after(bytes: usize) -> bool {
    let read = |visit: &Visit| {
        visit.read_in_turn.update(|read| read + bytes);
        visit.read_in_turn.get() < TURN_BYTES
    };
    VISIT.try_with(read).unwrap_or(true)
}

/// Listens on `runtime`. Accepted connections inherit the options set here.
pub(crate) fn for_clients(address: SocketAddr, runtime: &Handle) -> io::Result<TcpListener> {
    let _inside = runtime.enter();
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.set_keepalive(true)?;
    #[cfg(target_os = "linux")]
    rustix::net::sockopt::set_tcp_user_timeout(&socket, STALL_MILLIS)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Lets in the connections of all client interfaces.
pub(crate) struct Lobby {
    refusals: Arc<Semaphore>,
    slow_refusals: Arc<Semaphore>,
    /// Changes whenever connections that have no right to their place must leave.
    crowded: watch::Sender<()>,
}

/// A connection, for [`Node::attend`](crate::Node::attend).
pub struct Arrival {
    pub(crate) stream: TcpStream,
    pub(crate) ticket: Ticket,
}

pub(crate) enum Ticket {
    Admitted(watch::Receiver<()>),
    Refused { refusal: ApiError, permit: OwnedSemaphorePermit, slow_refusals: Arc<Semaphore> },
}

impl Default for Lobby {
    fn default() -> Self {
        Self {
            refusals: Arc::new(Semaphore::new(MAX_REFUSALS)),
            slow_refusals: Arc::new(Semaphore::new(MAX_SLOW_REFUSALS)),
            crowded: Default::default(),
        }
    }
}

impl Lobby {
    pub async fn accept(&self, listener: &TcpListener) -> Arrival {
        let permit = self.refusals.clone().acquire_owned().await.expect("it is never closed");
        let stream = loop {
            match listener.accept().await {
                Ok((stream, _)) => break stream,
                Err(error) => tracing::warn!(%error, "cannot accept a client"),
            }
            sleep(ACCEPT_PAUSE).await;
        };
        let ceiling = budget::socket_ceiling();
        if (stream.as_raw_fd() as usize) < ceiling {
            return Arrival { stream, ticket: Ticket::Admitted(self.crowded.subscribe()) };
        }
        self.crowded.send_replace(());
        let message = format!(
            "too many connections: this node takes them only while under {ceiling} of its files \
             and sockets are open"
        );
        let refusal = ApiError::new(Code::Overloaded, message);
        let slow_refusals = self.slow_refusals.clone();
        Arrival { stream, ticket: Ticket::Refused { refusal, permit, slow_refusals } }
    }
}

impl Ticket {
    /// Serves the connection once its client has spoken, unless it must make room first.
    pub(crate) async fn serve<F: Future<Output = ()>>(
        self,
        stream: TcpStream,
        stopping: impl Future<Output = ()>,
        serve: impl FnOnce(TcpStream, Option<ApiError>) -> F,
    ) {
        match self {
            Self::Admitted(mut crowded) => {
                if speaks(&stream, crowded.changed(), stopping).await {
                    give_way(pin!(serve(stream, None)), crowded.changed()).await;
                }
            }
            Self::Refused { refusal, permit, slow_refusals } => {
                let refusals = permit.semaphore().clone();
                let crowded = timeout(REFUSAL_TIME, many_are_refused(&refusals));
                if speaks(&stream, crowded, stopping).await {
                    let refusing = async {
                        tokio::select! {
                            biased;
                            () = serve(stream, Some(refusal)) => {}
                            () = time_is_up(permit, &slow_refusals) => {}
                        }
                    };
                    give_way(Box::pin(refusing), many_are_refused(&refusals)).await;
                }
            }
        }
    }
}

/// A refused client that is given more time hands back its `permit`, so it holds up no other.
async fn time_is_up(permit: OwnedSemaphorePermit, slow_refusals: &Semaphore) {
    sleep(REFUSAL_TIME).await;
    if VISIT.with(|visit| visit.asks_for_time.get())
        && let Ok(_place) = slow_refusals.try_acquire()
    {
        drop(permit);
        std::future::pending().await
    }
}

/// Whether the client sends something within [`SILENCE`], or else before either future resolves.
async fn speaks(stream: &TcpStream, crowded: impl Future, stopping: impl Future) -> bool {
    let must_leave = async {
        sleep(SILENCE).await;
        tokio::select! {
            _ = crowded => {}
            _ = stopping => {}
        }
    };
    let mut first = [0];
    tokio::select! {
        biased;
        _ = stream.peek(&mut first) => true,
        () = must_leave => false,
    }
}

/// Runs `serving` to its end, unless it has not called [`keep_place`] when `crowded` resolves.
async fn give_way(mut serving: impl Future<Output = ()> + Unpin, crowded: impl Future) {
    let mut must_leave = pin!(async {
        sleep(INTRODUCTION).await;
        crowded.await;
    });
    let either = poll_fn(|cx| {
        let has_ended = Pin::new(&mut serving).poll(cx).is_ready();
        VISIT.with(|visit| {
            visit.read_in_turn.set(0);
            match (has_ended || visit.is_dismissed.get(), visit.keeps_place.get()) {
                (true, _) => Poll::Ready(()),
                (_, true) => Poll::Pending,
                _ => must_leave.as_mut().poll(cx),
            }
        })
    });
    VISIT.scope(Visit::default(), either).await;
}

async fn many_are_refused(refusals: &Semaphore) {
    while MAX_REFUSALS - refusals.available_permits() <= FEW_REFUSALS {
        sleep(SILENCE).await;
    }
}
