//! The HTTP interface: HTTP/1.1 and HTTP/2, with or without TLS.

mod activity;
mod body;
mod confirmed;
mod connection;
mod endless;
mod follow;
mod guard;
mod history;
mod leases;
mod live;
mod metrics;
mod ndjson;
mod outbox;
mod page;
mod params;
mod queues;
mod removal;
mod reply;
mod routes;
mod senders;
mod shortcut;
mod unheeded;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use meshrow_store::budget::TLS_BUFFER_BYTES;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use self::connection::Connection;
use self::queues::Queues;
use crate::threads::Socket;
use crate::{Access, Node, Vital};

/// How long requests in progress get to finish at shutdown.
const DRAIN_TIME: Duration = Duration::from_secs(5);
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);

/// Serves clients until the node stops.
pub(crate) async fn serve(listener: TcpListener, node: Node) {
    let _vital = Vital("the HTTP listener");
    let router = routes::router(node.clone());
    let (queues, senders) = (Queues::open(), senders::Senders::default());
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
        let (queues, is_stopping) = (queues.clone(), is_stopping.subscribe());
        let senders = senders.clone();
        node.attend(arrival, move |stream, full| async move {
            let connection = Connection::new(own, (router, senders), queues.ends(&stream), full);
            let stream = Socket::new(stream);
            let Some(tls) = tls else { return connection.attend(stream, is_stopping).await };
            // Unboxed, this would more than double the memory of a connection without TLS.
            let with_tls = Box::pin(async move {
                if let Ok(Ok(mut stream)) = timeout(HANDSHAKE_TIME, tls.accept(stream)).await {
                    stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES));
                    connection.attend(stream, is_stopping).await;
                }
            });
            with_tls.await;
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
