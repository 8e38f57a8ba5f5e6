//! One client's connection: which of its requests are let in, who answers them, and how it ends.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Router};
use futures_util::future::Either;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::{CONNECTION, EXPECT, HeaderValue};
use hyper::server::conn::{http1, http2};
use hyper::service::{Service, service_fn};
use hyper::{Method, Request, Version};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use meshrow_api::ApiError;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

use super::follow::FOLLOW;
use super::outbox::Outbox;
use super::queues::Ends;
use super::routes::{self, App};
use super::senders::{Senders, Takeover};
use super::shortcut::{self, Shortcut};
use super::unheeded::Unheeded;
use super::wire::{Stream, Wire};
use super::{DRAIN_TIME, body, endless, guard, removal, reply};
use crate::{Node, RequestKind, keep_place, listen, record};

/// The most that a connection of HTTP/1 reads at once, and the limit on any request's head.
const BUFFER_BYTES: usize = 128 << 10;
/// How long after its first byte a connection has to complete the head of a request.
const FIRST_HEAD_TIME: Duration = Duration::from_secs(30);
/// Each subscription holds a stream of HTTP/2 open, and a client's requests past this wait.
const MAX_STREAMS: u32 = 16_384;
/// How a connection of HTTP/2 begins.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub(super) struct Connection {
    pub node: Node,
    pub users: removal::Users,
    routes: TowerToHyperService<Router>,
    senders: Senders,
    takeover: Takeover,
    ends: Option<Ends>,
    /// Why the node has no room for it, if so.
    full: Option<ApiError>,
    unheeded: Arc<Unheeded>,
    outbox: Outbox,
    has_asked: AtomicBool,
    /// Its task is polled right after this is set, so nothing needs waking.
    is_closing: AtomicBool,
    /// Present if the last request suits the shortcut. It is set once all of a good reply is taken.
    is_answered: Mutex<Option<Arc<AtomicBool>>>,
    /// Gets the body of the last request's reply, if that is [endless].
    endless: Mutex<Option<oneshot::Receiver<Body>>>,
}

/// Sets its flag when it is dropped.
struct Done(Arc<AtomicBool>);

impl Drop for Done {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Connection {
    pub fn new(
        node: Node,
        (router, senders): (Router, Senders),
        ends: Option<Ends>,
        full: Option<ApiError>,
    ) -> Self {
        let (users, unheeded, outbox, has_asked, is_closing, is_answered) = Default::default();
        let routes = TowerToHyperService::new(router);
        Self {
            node,
            users,
            routes,
            senders,
            takeover: Takeover::default(),
            ends,
            full,
            unheeded,
            outbox,
            has_asked,
            is_closing,
            is_answered,
            endless: Mutex::default(),
        }
    }

    pub fn address(&self) -> Option<std::net::SocketAddr> {
        self.ends.as_ref().map(|ends| ends.client)
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing.load(Relaxed)
    }

    pub async fn attend(self, stream: impl Stream, mut is_stopping: watch::Receiver<bool>) {
        let never_asks = async {
            sleep(FIRST_HEAD_TIME).await;
            if self.has_asked.load(Relaxed) {
                std::future::pending().await
            }
        };
        let mut serving = pin!(self.serve(stream));
        // The set polls this only once it is woken. Each request would take a lock that all connections share.
        let mut may_finish = FuturesUnordered::from_iter([async {
            tokio::select! {
                () = never_asks => false,
                _ = is_stopping.wait_for(|is_stopping| *is_stopping || self.users.are_removed()) => true,
            }
        }]);
        let may_finish = tokio::select! {
            biased;
            // A client that hangs up is no fault of the node's.
            _ = serving.as_mut() => None,
            may_finish = may_finish.next() => may_finish,
        };
        if may_finish != Some(true) {
            return;
        }
        self.is_closing.store(true, Relaxed);
        let time = if self.users.are_removed() { DRAIN_TIME } else { Duration::MAX };
        let _ = timeout(time, serving).await;
    }

    /// Waits for more from the client, unless it has gone or the connection is to close.
    pub async fn hear(&self, wire: &mut Wire<'_, impl Stream>) -> Option<()> {
        let mut read = pin!(wire.read_more());
        poll_fn(|cx| match self.is_closing() {
            true => Poll::Ready(None),
            false => read.as_mut().poll(cx).map(|is_there| is_there.then_some(())),
        })
        .await
    }

    async fn serve(&self, stream: impl Stream) -> Option<()> {
        let is_flushed = AtomicBool::new(false);
        let mut wire = Wire::new(stream, &is_flushed);
        while wire.unread.len() < PREFACE.len() && PREFACE.starts_with(&wire.unread) {
            self.hear(&mut wire).await?;
        }
        if wire.unread.starts_with(PREFACE) {
            return Box::pin(self.serve_http2(wire)).await;
        }
        let mut shortcut = Shortcut::new(self);
        loop {
            let body;
            (wire, body) = Box::pin(self.serve_http1(wire, &is_flushed)).await?;
            let handover = self.takeover.0.lock().take();
            if let Some(handover) = handover {
                Box::pin(self.senders.send(wire.stream, handover)).await;
                return None;
            }
            if let Some(body) = body {
                endless::send(&mut wire, body).await?;
            }
            Box::pin(shortcut.serve(&mut wire)).await?;
        }
    }

    async fn serve_http2(&self, wire: Wire<'_, impl Stream>) -> Option<()> {
        let mut builder = http2::Builder::new(TokioExecutor::new());
        builder.timer(TokioTimer::new()).max_concurrent_streams(MAX_STREAMS);
        builder.max_header_list_size(BUFFER_BYTES as u32);
        let service = service_fn(|request| self.answer(request));
        let mut serving = pin!(builder.serve_connection(TokioIo::new(wire), service));
        let mut is_told = false;
        poll_fn(|cx| {
            if self.is_closing() && !std::mem::replace(&mut is_told, true) {
                serving.as_mut().graceful_shutdown();
            }
            serving.as_mut().poll(cx).map(|_| None)
        })
        .await
    }

    /// Gives the wire back once it has sent the whole answer to a request that suits the shortcut, with no
    /// further one begun. Or else once it has sent the head of an [endless] reply, with that reply's body.
    /// Or that of a follower's stream, which has left its [`Takeover`].
    async fn serve_http1<'a, S: Stream>(
        &self,
        wire: Wire<'a, S>,
        is_flushed: &AtomicBool,
    ) -> Option<(Wire<'a, S>, Option<Body>)> {
        let mut builder = http1::Builder::new();
        // Pooled connections may idle for as long as they like. TCP keep-alive finds the dead ones.
        builder.header_read_timeout(None).max_buf_size(BUFFER_BYTES);
        builder.keep_alive(self.full.is_none());
        let service = service_fn(|request| self.answer(request));
        let mut serving = builder.serve_connection(TokioIo::new(wire), service);
        let mut is_told = false;
        let body = poll_fn(|cx| {
            if self.is_closing() && !std::mem::replace(&mut is_told, true) {
                Pin::new(&mut serving).graceful_shutdown();
            }
            if serving.poll_unpin(cx).is_ready() {
                return Poll::Ready(None);
            }
            if !is_flushed.load(Relaxed) {
                return Poll::Pending;
            }
            let body = self.endless.lock().as_mut().and_then(|it| it.try_recv().ok());
            let is_idle =
                !is_told && self.is_answered.lock().take_if(|it| it.load(Relaxed)).is_some();
            let is_free = is_idle || body.is_some() || self.takeover.0.lock().is_some();
            if is_free { Poll::Ready(Some(body)) } else { Poll::Pending }
        })
        .await?;
        let parts = serving.into_parts();
        let mut wire = parts.io.into_inner();
        wire.put_back(&parts.read_buf);
        Some((wire, body))
    }

    fn answer(
        &self,
        request: Request<Incoming>,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<> {
        self.has_asked.store(true, Relaxed);
        let (kind, began) = (RequestKind::of_path(request.uri().path()), Instant::now());
        let (access, is_public) = (self.node.access(), guard::is_public(&request));
        let on_wrong_token = || record::failed_login("http", self.address(), None);
        let (user, refusal) = match guard::admit(&access, &request, on_wrong_token) {
            Ok(user) => (user.inspect(|user| self.users.add(user)), None),
            Err(refusal) => (None, Some(*refusal)),
        };
        let caller = Extension(user.as_ref().map(|it| it.caller.clone()).unwrap_or_default());
        if access.is_open() || refusal.is_none() && !is_public {
            keep_place();
        }
        let is_answered = shortcut::body_bytes(&request).map(|_| Arc::default());
        self.is_answered.lock().clone_from(&is_answered);
        // Writes are spared the channel.
        let may_last = is_answered.is_none() && endless::suits(&request);
        let (taker, endless) = may_last.then(oneshot::channel).unzip();
        *self.endless.lock() = endless;
        let refusal = refusal.or_else(|| guard::lack_of_room(self.full.as_ref(), &request));
        let refusal = refusal.or_else(|| self.outbox.refusal_of_write(&request));
        let mut tally = (is_public || refusal.is_some()).then(|| self.unheeded.count());
        let (slot, unheeded) = (self.outbox.slot_for(&request, &self.node), self.unheeded.clone());
        let awaits_word = request.headers().contains_key(EXPECT) && !request.body().is_end_stream();
        let is_withheld =
            (refusal.is_none() && awaits_word).then(|| Arc::new(AtomicBool::new(true)));
        let mut request =
            request.map(|it| body::Lingering::new(it, tally.clone(), is_withheld.clone()));
        let routed = match refusal {
            // The router would add a tenth to a small write's cost.
            None if request.uri().path() == routes::TRANSACTIONS
                && request.method() == Method::POST =>
            {
                let app = State(App { node: self.node.clone() });
                let write = routes::transact(app, caller, request.map(Body::new));
                Ok(Either::Left(Box::pin(write).map(Ok)))
            }
            None => {
                if !is_public {
                    request.extensions_mut().insert(caller.0);
                }
                if let Some(ends) = &self.ends {
                    request.extensions_mut().insert(ends.clone());
                }
                if request.version() == Version::HTTP_11 && request.uri().path() == FOLLOW {
                    request.extensions_mut().insert(self.takeover.clone());
                }
                Ok(Either::Right(self.routes.call(request)))
            }
            Some(refusal) => {
                // A connection of HTTP/2 would outlast this request, and be refused for ever.
                if request.version() != Version::HTTP_2 {
                    listen::ask_for_time();
                }
                Err(refusal)
            }
        };
        let user = user.map(|user| (self.node.clone(), user));
        async move {
            let mut reply = match routed {
                Ok(reply) => match slot.fill(reply.await?).await {
                    Ok(reply) => removal::bound(reply, user),
                    Err(error) => {
                        tally = Some(unheeded.count());
                        reply::last_failure(&error)
                    }
                },
                Err(refusal) => refusal,
            };
            // hyper closes a connection whose body it has not asked for, and would not say so.
            if is_withheld.is_some_and(|it| it.load(Relaxed)) {
                reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            let error = Some(reply.status()).filter(|status| !status.is_success());
            kind.inspect(|kind| kind.count(began, error.as_ref().map(|it| it.as_str())));
            // Only a good answer shows that all of its request has been read.
            Ok(match (tally, is_answered.filter(|_| error.is_none()).map(Done)) {
                (Some(tally), _) => Box::pin(tally.follow(reply)).await,
                (None, Some(done)) => reply.map(|body| {
                    Body::new(body.map_err(move |error| {
                        let _kept = &done;
                        error
                    }))
                }),
                (None, None) => taker.into_iter().fold(reply, endless::divert),
            })
        }
    }
}
