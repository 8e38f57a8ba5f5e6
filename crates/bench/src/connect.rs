//! Opens connections that a node will keep.
//!
//! After a stall the driver opens hundreds at once. A node that has no room refuses a new connection,
//! and closes those that have never sent a byte. So each asks for the node's health before it carries
//! a request. Requests meanwhile wait for a connection that is open, and that wait counts.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tower_service::Service;

const PAUSE: Duration = Duration::from_millis(250);
/// A minute's worth.
const TRIES: u32 = 240;

#[derive(Clone)]
pub(crate) struct Connector;

impl Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        Box::pin(async move {
            let mut tcp = HttpConnector::new();
            tcp.set_nodelay(true);
            for _ in 0..TRIES {
                let mut stream = tcp.call(uri.clone()).await.map_err(io::Error::other)?;
                if is_kept(stream.inner_mut(), &uri).await.unwrap_or(false) {
                    return Ok(stream);
                }
                drop(stream);
                sleep(PAUSE).await;
            }
            Err(io::Error::other("the node has no room for another connection"))
        })
    }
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
