//! Accepts connections and reads their frames.

use std::{
    collections::{HashMap, VecDeque},
    future::poll_fn,
    io,
    net::SocketAddr,
    pin::{Pin, pin},
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf},
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Address, Lane, Shared,
    handshake::{self, Hello},
    lock, narrow,
    record::Decoder,
    trust::Proof,
};

/// Handshakes in progress. Past this the oldest is dropped, so that silent sockets cannot lock peers out.
const MAX_HANDSHAKES: usize = 1024;
/// The pause after `accept` fails, as it does when file descriptors run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Dropping this ends the work of whoever holds the receiver.
type Lease = oneshot::Sender<()>;

/// The newest connection of each stream. An older one must stop, or its late frames would arrive out of order.
type Streams = Mutex<HashMap<u64, Lease>>;

/// Silent sockets must not take the descriptors that storage needs either.
fn most_handshakes() -> usize {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    files.map_or(MAX_HANDSHAKES, |files| MAX_HANDSHAKES.min(files as usize / 8))
}

pub(crate) async fn accept_forever(listener: TcpListener, shared: Arc<Shared>) {
    let streams = Arc::new(Streams::default());
    let mut connections = JoinSet::new();
    let mut handshakes = VecDeque::<Lease>::new();
    let most = most_handshakes();
    let places = Arc::new(Semaphore::new(most));
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(_) = connections.join_next() => continue,
        };
        match accepted {
            Ok((stream, remote)) => {
                handshakes.retain(|lease| !lease.is_closed());
                if handshakes.len() >= most {
                    handshakes.pop_front();
                }
                let (lease, evicted) = oneshot::channel();
                handshakes.push_back(lease);
                // An evicted socket stays open until its task has run.
                let place = places.clone().acquire_owned().await.expect("it is never closed");
                connections.spawn(serve(
                    shared.clone(),
                    streams.clone(),
                    place,
                    stream,
                    remote,
                    evicted,
                ));
            }
            Err(error) => {
                shared.log_limit.warn("cannot accept a peer's connection", shared.bound, &error);
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn serve(
    shared: Arc<Shared>,
    streams: Arc<Streams>,
    place: OwnedSemaphorePermit,
    mut stream: TcpStream,
    remote: SocketAddr,
    evicted: oneshot::Receiver<()>,
) {
    // Boxed, so that the handshake's state is freed and does not stay part of the task.
    let Some((decoder, hello, proof)) =
        Box::pin(admit(&shared, &mut stream, remote, evicted)).await
    else {
        return shared.tally.refused.add(1);
    };
    drop(place);
    if hello.lane == Lane::Datagram {
        return narrow::witness(&shared, stream, hello.advertised).await;
    }
    let _open = shared.tally.connections.hold();
    let (lease, replaced) = oneshot::channel();
    lock(&streams).insert(hello.stream, lease);
    lock(&shared.peer_keys).insert(hello.stream, (hello.advertised, proof.key));
    tokio::select! {
        biased;
        _ = replaced => return,
        () = shared.distrusts(&proof) => {}
        result = read_frames(&shared, stream, decoder, &hello) => match result {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                shared.log_limit.warn("closed a peer's connection", remote, &error);
            }
            result => tracing::debug!(peer = %hello.advertised, ?result, "incoming connection ended"),
        },
    }
    let mut streams = lock(&streams);
    if streams.get(&hello.stream).is_some_and(Lease::is_closed) {
        streams.remove(&hello.stream);
        lock(&shared.peer_keys).remove(&hello.stream);
    }
}

async fn admit(
    shared: &Shared,
    stream: &mut TcpStream,
    remote: SocketAddr,
    evicted: oneshot::Receiver<()>,
) -> Option<(Decoder, Hello, Proof)> {
    let result = tokio::select! {
        result = timeout(shared.timeouts.handshake, handshake::respond(stream, shared)) => result.ok()?,
        _ = evicted => return None,
    };
    match result {
        Ok((cipher, mut hello, proof)) => {
            if let Address::Ip(socket) = &mut hello.advertised
                && socket.ip().is_unspecified()
            {
                socket.set_ip(remote.ip().to_canonical());
            }
            Some((Decoder::new(cipher), hello, proof))
        }
        Err(error) => {
            if let Some(heading) = error.heading() {
                shared.log_limit.warn(
                    heading,
                    remote,
                    &format_args!("refused its connection: {error}"),
                );
            }
            None
        }
    }
}

async fn read_frames(
    shared: &Shared,
    mut stream: TcpStream,
    mut decoder: Decoder,
    hello: &Hello,
) -> io::Result<()> {
    let patience = 2 * shared.timeouts.idle;
    let path = || shared.path_to(&hello.identity);
    let offer = hello.datagrams.as_ref();
    let socket = match hello.advertised {
        Address::Ip(socket) => socket,
        Address::Name(_, port) => SocketAddr::new(stream.peer_addr()?.ip(), port),
    };
    let session =
        offer.and_then(|offer| shared.datagrams.accept((hello.advertised, socket), offer, path()));
    if let Some(session) = &session {
        // A dialler that has gone may still have left frames to read.
        let _ = stream.write_all(&session.id.to_be_bytes()).await;
    }
    let (path, streamed) =
        (path(), session.as_ref().map(|it| it.streamed.clone()).unwrap_or_default());
    if shared.identity.is_far(&hello.identity, hello.lane) {
        return shared
            .far
            .keep(stream.into_std()?, (decoder, streamed), hello, path, patience)
            .await;
    }
    let mut silence = pin!(sleep(patience));
    loop {
        let mut frames = Vec::new();
        let length = tokio::select! {
            biased;
            length = poll_fn(|cx| poll_frames(cx, &mut stream, &mut decoder, &mut frames)) => length?,
            () = &mut silence => return Err(io::ErrorKind::TimedOut.into()),
        };
        if length == 0 {
            return Ok(());
        }
        shared.tally.bytes_in.add(length);
        shared.tally.frames_in.add(frames.len());
        if let Some(path) = &path {
            path.pace_incoming(hello.lane, length).await;
        }
        for frame in frames {
            shared.inbox.deliver(hello.advertised, hello.lane, frame).await;
            streamed.fetch_add(1, Relaxed);
        }
        hello.lane.give_way().await;
        silence.as_mut().reset(Instant::now() + patience);
    }
}

/// Reads once and decodes. Unlike `try_read`, `poll_read` knows from a short read that the socket is drained,
/// which saves a system call for each frame.
fn poll_frames(
    cx: &mut Context<'_>,
    stream: &mut TcpStream,
    decoder: &mut Decoder,
    frames: &mut Vec<Bytes>,
) -> Poll<io::Result<usize>> {
    let read = decoder.read(frames, |buffer| {
        let mut input = ReadBuf::new(buffer);
        match Pin::new(stream).poll_read(cx, &mut input) {
            Poll::Ready(outcome) => outcome.map(|()| input.filled().len()),
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    });
    match read {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
        read => Poll::Ready(read),
    }
}
