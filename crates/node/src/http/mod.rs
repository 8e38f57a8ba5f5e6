//! The HTTP interface: HTTP/1.1 and HTTP/2, with or without TLS.

mod body;
mod guard;
mod live;
mod metrics;
mod ndjson;
mod page;
mod params;
mod reply;
mod routes;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::Node;

/// How long requests in progress get to finish at shutdown.
const DRAIN_TIME: Duration = Duration::from_secs(5);
/// Keeps a lack of file descriptors from spinning the accept loop.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// Each subscription holds a stream of HTTP/2 open, and a client's requests past this wait.
const MAX_STREAMS: u32 = 16_384;

/// Serves clients until the node stops.
pub(crate) async fn serve(listener: TcpListener, node: Node) {
    let router = routes::router(node.clone());
    let tls = node.config().access.tls().map(|mut config| {
        Arc::make_mut(&mut config).alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        TlsAcceptor::from(config)
    });
    let connections = GracefulShutdown::new();
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = node.stopping() => break,
        };
        let Ok((stream, _)) =
            accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept a client"))
        else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let (own, router, tls) = (node.clone(), router.clone(), tls.clone());
        let watcher = connections.watcher();
        node.attend(stream, move |stream| async move {
            let Some(tls) = tls else { return attend(stream, own, router, watcher).await };
            if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIME, tls.accept(stream)).await {
                attend(stream, own, router, watcher).await;
            }
        });
    }
    drop(listener);
    if timeout(DRAIN_TIME, connections.shutdown()).await.is_err() {
        tracing::warn!("closing client connections that are still busy");
    }
}

async fn attend<S>(stream: S, node: Node, router: Router, watcher: Watcher)
where
    S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
{
    let routes = TowerToHyperService::new(router);
    let service = service_fn(move |request| {
        let refusal = guard::refusal(&node.config().access, &request);
        let routed = refusal.map_or_else(|| Ok(routes.call(request)), Err);
        async {
            match routed {
                Ok(reply) => reply.await,
                Err(refusal) => Ok(refusal),
            }
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    // Pooled connections may idle for as long as they like. TCP keep-alive finds the dead ones.
    builder.http1().header_read_timeout(None);
    builder.http2().timer(TokioTimer::new()).max_concurrent_streams(MAX_STREAMS);
    // A client that hangs up is no fault of the node's.
    let _ = watcher.watch(builder.serve_connection(TokioIo::new(stream), service)).await;
}
