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
mod unheeded;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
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
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use self::unheeded::Unheeded;
use crate::threads::Socket;
use crate::{Node, Vital, keep_place};

/// How long requests in progress get to finish at shutdown.
const DRAIN_TIME: Duration = Duration::from_secs(5);
/// The most that a connection of HTTP/1 reads at once, and the limit on any request's head.
const BUFFER_BYTES: usize = 128 << 10;
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// How long after its first byte a connection has to complete the head of a request.
const FIRST_HEAD_TIME: Duration = Duration::from_secs(30);
/// Each subscription holds a stream of HTTP/2 open, and a client's requests past this wait.
const MAX_STREAMS: u32 = 16_384;

/// Serves clients until the node stops.
pub(crate) async fn serve(listener: TcpListener, node: Node) {
    let _vital = Vital("the HTTP listener");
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
            let stream = Socket::new(stream);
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
    let (unheeded, has_asked) = (Arc::<Unheeded>::default(), AtomicBool::new(false));
    let service = service_fn(|request: Request<Incoming>| {
        has_asked.store(true, Relaxed);
        let (access, is_public) = (&node.config().access, guard::is_public(&request));
        let refusal = guard::refusal(access, &request);
        if access.is_open() || refusal.is_none() && !is_public {
            keep_place();
        }
        let refusal = refusal.or_else(|| guard::lack_of_room(full.as_ref(), &request));
        let tally = (is_public || refusal.is_some()).then(|| unheeded.count());
        let routed = match refusal {
            None => Ok(routes.call(request)),
            Some(refusal) => {
                body::linger(Body::new(request.into_body()), tally.clone());
                Err(refusal)
            }
        };
        async {
            let reply = match routed {
                Ok(reply) => reply.await?,
                Err(refusal) => refusal,
            };
            Ok::<_, std::convert::Infallible>(match tally {
                Some(tally) => Box::pin(tally.follow(reply)).await,
                None => reply,
            })
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    // Pooled connections may idle for as long as they like. TCP keep-alive finds the dead ones.
    builder.http1().header_read_timeout(None).max_buf_size(BUFFER_BYTES).keep_alive(keep_alive);
    builder.http2().timer(TokioTimer::new()).max_concurrent_streams(MAX_STREAMS);
    builder.http2().max_header_list_size(BUFFER_BYTES as u32);
    let never_asks = async {
        sleep(FIRST_HEAD_TIME).await;
        if has_asked.load(Relaxed) {
            std::future::pending().await
        }
    };
    tokio::select! {
        biased;
        // A client that hangs up is no fault of the node's.
        _ = watcher.watch(builder.serve_connection(TokioIo::new(stream), service)) => {}
        () = never_asks => {}
    }
}
