//! The HTTP interface: HTTP/1.1, and HTTP/2 without TLS for clients that assume it.

mod body;
mod ndjson;
mod params;
mod reply;
mod routes;

use std::time::Duration;

use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::Node;

/// How long requests in progress get to finish at shutdown.
const DRAIN_TIME: Duration = Duration::from_secs(5);
/// Keeps a lack of file descriptors from spinning the accept loop.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves clients until the node stops.
pub(crate) async fn serve(listener: TcpListener, node: Node) {
    let service = TowerToHyperService::new(routes::router(node.clone()));
    let mut builder = Builder::new(TokioExecutor::new());
    // Pooled connections may idle for as long as they like. TCP keep-alive finds the dead ones.
    builder.http1().header_read_timeout(None);
    builder.http2().timer(TokioTimer::new());
    let connections = GracefulShutdown::new();
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = node.stopping() => break,
        };
        match accepted {
            Ok((stream, _)) => {
                let connection = builder.serve_connection(TokioIo::new(stream), service.clone());
                tokio::spawn(connections.watch(connection.into_owned()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
    drop(listener);
    if timeout(DRAIN_TIME, connections.shutdown()).await.is_err() {
        tracing::warn!("closing client connections that are still busy");
    }
}
