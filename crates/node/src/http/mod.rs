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
use axum::body::Body;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use meshrow_api::ApiError;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::Node;
use crate::threads::Socket;

/// How long requests in progress get to finish at shutdown.
const DRAIN_TIME: Duration = Duration::from_secs(5);
/// The most that a connection of HTTP/1 reads at once, which also limits a request's head.
const BUFFER_BYTES: usize = 128 << 10;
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
        let arrival = tokio::select! {
            arrival = node.accept(&listener) => arrival,
            () = node.stopping() => break,
        };
        let (own, router, tls) = (node.clone(), router.clone(), tls.clone());
        let watcher = connections.watcher();
        node.attend(arrival, move |stream, refusal| async move {
            let stream = Socket(stream);
            let Some(tls) = tls else { return attend(stream, own, router, watcher, refusal).await };
            if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIME, tls.accept(stream)).await {
                attend(stream, own, router, watcher, refusal).await;
            }
        });
    }
    drop(listener);
    if timeout(DRAIN_TIME, connections.shutdown()).await.is_err() {
        tracing::warn!("closing client connections that are still busy");
    }
}

async fn attend<S>(stream: S, node: Node, router: Router, watcher: Watcher, full: Option<ApiError>)
where
    S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
{
    let routes = TowerToHyperService::new(router);
    let keep_alive = full.is_none();
    let service = service_fn(move |request: Request<Incoming>| {
        let refusal = guard::refusal(&node.config().access, &request);
        let refusal = refusal.or_else(|| guard::lack_of_room(full.as_ref(), &request));
        let routed = match refusal {
            None => Ok(routes.call(request)),
            Some(refusal) => {
                body::linger(Body::new(request.into_body()));
                Err(refusal)
            }
        };
        async {
            match routed {
                Ok(reply) => reply.await,
                Err(refusal) => Ok(refusal),
            }
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    // Pooled connections may idle for as long as they like. TCP keep-alive finds the dead ones.
    builder.http1().header_read_timeout(None).max_buf_size(BUFFER_BYTES).keep_alive(keep_alive);
    builder.http2().timer(TokioTimer::new()).max_concurrent_streams(MAX_STREAMS);
    // A client that hangs up is no fault of the node's.
    let _ = watcher.watch(builder.serve_connection(TokioIo::new(stream), service)).await;
}
