//! Opens connections that a node will keep.
//!
//! A node that has no room refuses a new connection, and closes those that have never sent a byte. So
//! each asks for the node's health before it carries a request. Requests meanwhile wait for a
//! connection that is open, and that wait counts.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use hyper::Uri;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::{OnceCell, Semaphore, watch};
use tokio::time::sleep;
use tower_service::Service;

const PAUSE: Duration = Duration::from_millis(250);
/// A minute's worth.
const TRIES: u32 = 240;
/// A late driver has many requests to send at once. If it dialled for each, it would grow later still.
const DIALS_AT_ONCE: usize = 8;

tokio::task_local! {
    /// It is closed when the request ends.
    static REQUEST: watch::Receiver<()>;
}

/// Dials one node.
#[derive(Clone)]
pub(crate) struct Connector {
    addresses: Arc<OnceCell<Vec<SocketAddr>>>,
    dials: Arc<Semaphore>,
}

impl Connector {
    pub fn new() -> Self {
        Self { addresses: Arc::default(), dials: Arc::new(Semaphore::new(DIALS_AT_ONCE)) }
    }

    async fn connect(self, uri: Uri) -> io::Result<TokioIo<TcpStream>> {
        let _dial = self.dials.acquire().await;
        let name = format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80));
        let look_up = async || lookup_host(name).await.map(Vec::from_iter);
        let addresses = self.addresses.get_or_try_init(look_up).await?;
        for _ in 0..TRIES {
            let mut stream = TcpStream::connect(&addresses[..]).await?;
            stream.set_nodelay(true)?;
            if is_kept(&mut stream, &uri).await.unwrap_or(false) {
                return Ok(TokioIo::new(stream));
            }
            drop(stream);
            sleep(PAUSE).await;
        }
        Err(io::Error::other("the node has no room for another connection"))
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (connector, mut request) = (self.clone(), REQUEST.get());
        Box::pin(async move {
            let unwanted = async {
                let _ = request.changed().await;
                sleep(PAUSE).await;
            };
            tokio::select! {
                stream = connector.connect(uri) => stream,
                () = unwanted => Err(io::Error::other("the request has ended")),
            }
        })
    }
}

/// Every request must be sent through this. One that finds no idle connection begins a new one, and
/// takes whichever comes first. The attempt ends soon after the request, or a full node would leave
/// the driver with one for each request that it has served.
pub(crate) async fn as_request<T>(work: impl Future<Output = T>) -> T {
    let (_lasts, request) = watch::channel(());
    REQUEST.scope(request, work).await
}

async fn is_kept(stream: &mut TcpStream, uri: &Uri) -> io::Result<bool> {
    let host = uri.authority().map_or("", |it| it.as_str());
    stream
        .write_all(format!("HEAD /v1/health HTTP/1.1\r\nhost: {host}\r\n\r\n").as_bytes())
        .await?;
    let mut head = Vec::with_capacity(512);
    while !head.ends_with(b"\r\n\r\n") {
        if stream.read_buf(&mut head).await? == 0 {
            return Ok(false);
        }
    }
    Ok(!String::from_utf8_lossy(&head).to_ascii_lowercase().contains("\nconnection: close"))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::http::Endpoint;

    async fn answer(stream: &mut TcpStream) {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(stream.read_u8().await.unwrap());
        }
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await.unwrap();
    }

    #[tokio::test]
    async fn an_attempt_ends_once_its_request_has_gone_over_another_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = Endpoint::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let full_node = async {
            let (mut served, _) = listener.accept().await.unwrap();
            let (ignored, _) = listener.accept().await.unwrap();
            // The connection's own question, and both requests.
            for _ in 0..3 {
                answer(&mut served).await;
            }
            ignored
        };
        let (first, second, mut ignored) =
            tokio::join!(node.is_healthy(), node.is_healthy(), full_node);
        assert!(first && second);
        let mut heard = Vec::new();
        let closed = tokio::time::timeout(Duration::from_secs(30), ignored.read_to_end(&mut heard));
        closed.await.expect("the attempt goes on").unwrap();
    }
}
