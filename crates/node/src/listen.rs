//! The listening socket of a client interface, and which connections there is room for.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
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
/// While the node is full, a connection that has sent nothing for this long gives up its place.
const SILENCE: Duration = Duration::from_millis(250);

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
    /// Changes whenever silent connections must leave.
    crowded: watch::Sender<()>,
}

/// A connection, for [`Node::attend`](crate::Node::attend).
pub struct Arrival {
    pub(crate) stream: TcpStream,
    pub(crate) ticket: Ticket,
}

pub(crate) enum Ticket {
    Admitted(watch::Receiver<()>),
    Refused(ApiError, OwnedSemaphorePermit),
}

impl Default for Lobby {
    fn default() -> Self {
        Self { refusals: Arc::new(Semaphore::new(MAX_REFUSALS)), crowded: Default::default() }
    }
}

impl Lobby {
    /// Closes the connections that have sent nothing yet.
    pub fn clear(&self) {
        self.crowded.send_replace(());
    }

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
        self.clear();
        let message = format!(
            "too many connections: this node takes them only while under {ceiling} of its files \
             and sockets are open"
        );
        Arrival {
            stream,
            ticket: Ticket::Refused(ApiError::new(Code::Overloaded, message), permit),
        }
    }
}

impl Ticket {
    pub(crate) async fn serve<F: Future<Output = ()>>(
        self,
        stream: TcpStream,
        serve: impl FnOnce(TcpStream, Option<ApiError>) -> F,
    ) {
        let (refusal, permit, crowded) = match self {
            Self::Admitted(crowded) => (None, None, Some(crowded)),
            Self::Refused(refusal, permit) => (Some(refusal), Some(permit), None),
        };
        let must_leave = async {
            sleep(SILENCE).await;
            if let Some(mut crowded) = crowded {
                let _ = crowded.changed().await;
            } else if let Some(permit) = &permit {
                let crowding = async {
                    while permit.semaphore().available_permits() >= MAX_REFUSALS - FEW_REFUSALS {
                        sleep(SILENCE).await;
                    }
                };
                let _ = timeout(REFUSAL_TIME, crowding).await;
            }
        };
        let mut first = [0];
        tokio::select! {
            biased;
            _ = stream.peek(&mut first) => {}
            () = must_leave => return,
        }
        let served = serve(stream, refusal);
        match permit {
            Some(_permit) => drop(timeout(REFUSAL_TIME, served).await),
            None => served.await,
        }
    }
}
