//! The HTTP interface: HTTP/1.1 and HTTP/2, with or without TLS.

mod body;
mod guard;
mod history;
mod live;
mod metrics;
mod ndjson;
mod page;
mod params;
mod removal;
mod reply;
mod routes;
mod unheeded;

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use meshrow_api::ApiError;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use self::unheeded::Unheeded;
use crate::threads::Socket;
use crate::{Access, Node, RequestKind, Vital, keep_place};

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
    let mut reloads = node.reloads();
    let mut tls = acceptor(&node.access());
    // Each connection holds a receiver. It is woken by a reload too.
    let is_stopping = watch::Sender::new(false);
    loop {
        let arrival = tokio::select! {
            biased;
            () = node.stopping() => break,
            Ok(()) = reloads.changed() => {
                tls = acceptor(&node.access());
                is_stopping.send_replace(false);
                continue;
            }
            arrival = node.accept(&listener) => arrival,
        };
        let (own, router, tls) = (node.clone(), router.clone(), tls.clone());
        let is_stopping = is_stopping.subscribe();
        node.attend(arrival, move |stream, full| async move {
            let connection = Connection { from: stream.peer_addr().ok(), full, is_stopping };
            let stream = Socket::new(stream);
            let Some(tls) = tls else { return attend(stream, own, router, connection).await };
            if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIME, tls.accept(stream)).await {
                attend(stream, own, router, connection).await;
            }
        });
    }
    drop(listener);
    is_stopping.send_replace(true);
    if timeout(DRAIN_TIME, is_stopping.closed()).await.is_err() {
        tracing::warn!("closing client connections that are still busy");
    }
}

fn acceptor(access: &Access) -> Option<TlsAcceptor> {
    access.tls().map(|mut config| {
        Arc::make_mut(&mut config).alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        TlsAcceptor::from(config)
    })
}

struct Connection {
    from: Option<SocketAddr>,
    /// Why the node has no room for it, if so.
    full: Option<ApiError>,
    is_stopping: watch::Receiver<bool>,
}

async fn attend<S>(stream: S, node: Node, router: Router, connection: Connection)
where
    S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
{
    let Connection { from, full, mut is_stopping } = connection;
    let (routes, users) = (TowerToHyperService::new(router), removal::Users::default());
    let keep_alive = full.is_none();
    let (unheeded, has_asked) = (Arc::<Unheeded>::default(), AtomicBool::new(false));
    let service = service_fn(|mut request: Request<Incoming>| {
        has_asked.store(true, Relaxed);
        let (kind, began) = (RequestKind::of_path(request.uri().path()), Instant::now());
        let (access, is_public) = (node.access(), guard::is_public(&request));
        let (user, refusal) = match guard::admit(&access, &request, from) {
            Ok(user) => (user.inspect(|user| users.add(user)), None),
            Err(refusal) => (None, Some(*refusal)),
        };
        if !is_public {
            request
                .extensions_mut()
                .insert(user.as_ref().map(|it| it.caller.clone()).unwrap_or_default());
        }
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
        let user = user.map(|user| (node.clone(), user));
        async move {
            let reply = match routed {
                Ok(reply) => removal::bound(reply.await?, user),
                Err(refusal) => refusal,
            };
            let error = Some(reply.status()).filter(|status| !status.is_success());
            kind.inspect(|kind| kind.count(began, error.as_ref().map(|it| it.as_str())));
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
    let mut serving = pin!(builder.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        biased;
        // A client that hangs up is no fault of the node's.
        _ = serving.as_mut() => return,
        () = never_asks => return,
        _ = is_stopping.wait_for(|is_stopping| *is_stopping || users.are_removed()) => {}
    }
    serving.as_mut().graceful_shutdown();
    let _ = timeout(if users.are_removed() { DRAIN_TIME } else { Duration::MAX }, serving).await;
}
