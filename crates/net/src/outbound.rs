//! One task for each peer and lane: dials when it is wanted, writes frames, and dials again after a failure.

use std::{
    hash::BuildHasher, io, net::SocketAddr, os::fd::AsRawFd, pin::pin, sync::Arc, time::Duration,
};

use snow::TransportState;
use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, tcp::WriteHalf},
    sync::Notify,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    Address, Lane, PublicKey, Refusal, Shared,
    carrier::{Carrier, Way},
    datagram::Offer,
    governor::{Overseer, Valve},
    handshake::{self, Challenge, HandshakeError, Hello, Identity},
    kernel::{self, Connection},
    lock,
    outbox::{Batch, Route},
    record,
    shaping::{DelayLine, Path},
    socket_for,
    trust::Proof,
};

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A kept connection for which no frame waits backs off this many times as long.
const UNHURRIED: u32 = 3;
/// Unsent bytes that the kernel may hold. The rest waits in the outbox, where the caller can see it.
const KERNEL_BACKLOG: u32 = 128 << 10;
/// How long a connection is used if its address is not the one under which its listener answers.
/// A balancer may be there, which has better nodes to offer than this one.
const ALIAS_LIFE: Duration = Duration::from_secs(1);
/// How often a connection whose carrier is busy looks again.
const CARRIER_PAUSE: Duration = Duration::from_millis(5);
/// The most bytes of a listener's refusal.
const MAX_REFUSAL: u64 = 64;

pub(crate) async fn serve(shared: Arc<Shared>, route: Route, wake: Arc<Notify>) {
    let mut sender = Sender { shared: &shared, route, wake: &wake, path: None, unconfirmed: None };
    let (mut backoff, mut redial_at) = (FIRST_BACKOFF, Instant::now());
    loop {
        if sender.wait_until_wanted(redial_at).await {
            let started = Instant::now();
            if let Err(error) = sender.connect_and_send().await {
                sender.give_up(&error);
                // Sooner after a connection that lasted, or an attempt that has already waited long.
                backoff = if started.elapsed() > MAX_BACKOFF {
                    FIRST_BACKOFF
                } else {
                    MAX_BACKOFF.min(2 * backoff)
                };
                sleep(backoff.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
                redial_at = Instant::now() + UNHURRIED * backoff;
                continue;
            }
        }
        if shared.outbox.remove_if_empty(route) {
            return;
        }
    }
}

/// Dials the live connection to a peer, for the sake of its datagram session.
pub(crate) fn open_live(shared: &Arc<Shared>, to: Address) {
    let route = Route { to, lane: Lane::Live };
    shared.outbox.want(route).into_iter().for_each(|wake| shared.serve(route, wake));
}

/// Opens a connection for a [trial](crate::narrow). It names the lane that has none of its own.
pub(crate) async fn open_trial(
    shared: &Arc<Shared>,
    to: Address,
) -> Result<(TcpStream, TransportState), HandshakeError> {
    let (route, wake) = (Route { to, lane: Lane::Datagram }, &Notify::new());
    let sender = Sender { shared, route, wake, path: None, unconfirmed: None };
    let (stream, (cipher, ..)) = sender.dial(None, Challenge::default()).await?;
    Ok((stream, cipher))
}

type Dialled = Result<(TcpStream, (TransportState, Identity, Proof)), HandshakeError>;

struct Sender<'a> {
    shared: &'a Arc<Shared>,
    route: Route,
    wake: &'a Notify,
    /// The shaped path to the peer that last answered at this address.
    path: Option<Path>,
    /// The listener's key and when to look for it next, until it has called from this address.
    unconfirmed: Option<(PublicKey, Instant)>,
}

impl Sender<'_> {
    /// Waits for a frame, or until `redial_at` if the route is kept. Returns false after the idle time.
    async fn wait_until_wanted(&self, redial_at: Instant) -> bool {
        let (outbox, give_up) = (&self.shared.outbox, Instant::now() + self.shared.timeouts.idle);
        while !outbox.take_need(self.route) {
            let until = if outbox.is_kept(self.route) { redial_at } else { give_up };
            if timeout_at(until, self.wake.notified()).await.is_err() {
                return outbox.is_kept(self.route);
            }
        }
        true
    }

    /// Returns `Ok` once the connection has been idle for long enough to close, its key is worn out, its
    /// secret is withdrawn, or its address has turned out to be an alias.
    async fn connect_and_send(&mut self) -> Result<(), HandshakeError> {
        let offer = (self.route.lane == Lane::Live).then(|| self.shared.datagrams.offer());
        let offer = offer.transpose()?;
        let challenge = *crate::secret::random()?.first_chunk().expect("it has more bytes");
        // Boxed, so that the handshake's state is freed and does not stay part of the task.
        let (mut stream, cipher, peer, proof) =
            Box::pin(self.open(offer.clone(), challenge)).await?;
        let _open = self.shared.tally.connections.hold();
        let to = (self.route.to, stream.peer_addr()?);
        let (mut reader, writer) = stream.split();
        let is_paced =
            self.route.lane == Lane::Bulk && self.shared.identity.is_far(&peer, Lane::Live);
        let closed = async {
            let (shared, mut _session) = (self.shared, None);
            let id = reader.read_u16().await;
            if let Some(offer) = offer
                && let Ok(id) = id
            {
                let is_far = shared.identity.is_far(&peer, Lane::Live);
                _session = shared.datagrams.start(to, offer, id, is_far, shared.path_to(&peer));
            }
            // A listener says nothing more, unless it turns this node away.
            let mut rest = Vec::new();
            let error = id.and((&mut reader).take(MAX_REFUSAL).read_to_end(&mut rest).await).err();
            let error = error.unwrap_or_else(|| io::Error::other("it closed the connection"));
            if let Some(path) = &self.path {
                path.carry_reset(self.shared.timeouts.stall).await;
            }
            handshake::refusal_in(&rest, challenge).map_or(error.into(), HandshakeError::Refused)
        };
        tokio::select! {
            biased;
            () = self.shared.distrusts(&proof) => Ok(()),
            error = closed => Err(error),
            result = self.send(writer, cipher, is_paced) => Ok(result?),
        }
    }

    async fn open(
        &mut self,
        offer: Option<Offer>,
        challenge: Challenge,
    ) -> Result<(TcpStream, TransportState, Identity, Proof), HandshakeError> {
        let (started, patience) = (Instant::now(), self.shared.timeouts.connect);
        if let Some(path) = &self.path {
            path.carry_connect(patience).await?;
        }
        let (stream, (cipher, peer, proof)) = self.dial(offer, challenge).await?;
        self.unconfirmed = Some((proof.key, Instant::now() + ALIAS_LIFE));
        if let Some(path) = self.shared.path_to(&peer) {
            self.path.insert(path).carry_handshake(started, patience).await?;
        }
        self.shared.tally.dials.add(1);
        lock(&self.shared.refusal).take_if(|(peer, _)| *peer == self.route.to);
        Ok((stream, cipher, peer, proof))
    }

    /// A name is looked up each time, and its addresses are tried in turn.
    async fn dial(&self, datagrams: Option<Offer>, challenge: Challenge) -> Dialled {
        let sockets = match self.route.to {
            Address::Ip(socket) => vec![socket],
            Address::Name(name, port) => self.shared.names.look_up(name.as_str(), port).await?,
        };
        let mut error = HandshakeError::from(io::Error::other("its name has no address"));
        for socket in sockets {
            match self.dial_at(socket, datagrams.clone(), challenge).await {
                Ok(session) => return Ok(session),
                // What a listener said tells more than a failure of the network.
                Err(_) if error.heading().is_some() => {}
                Err(latest) => error = latest,
            }
        }
        Err(error)
    }

    async fn dial_at(
        &self,
        to: SocketAddr,
        datagrams: Option<Offer>,
        challenge: Challenge,
    ) -> Dialled {
        let (timeouts, secrets) = (self.shared.timeouts, self.shared.secrets());
        let hello = Hello {
            advertised: self.shared.advertised,
            lane: self.route.lane,
            stream: self.shared.stream_ids.hash_one(self.route),
            identity: self.shared.identity.clone(),
            datagrams,
        };
        for secret in secrets.iter() {
            let mut stream = self.connect_to(to).await?;
            let handshake = timeout(
                timeouts.handshake,
                handshake::initiate(&mut stream, self.shared, secret, &hello, challenge),
            );
            match handshake.await.map_err(io::Error::from)? {
                Err(HandshakeError::WrongSecret) => {}
                result => return result.map(|session| (stream, session)),
            }
        }
        Err(HandshakeError::WrongSecret)
    }

    async fn connect_to(&self, to: SocketAddr) -> io::Result<TcpStream> {
        let socket = socket_for(to)?;
        let options = SockRef::from(&socket);
        options.set_tcp_user_timeout(Some(self.shared.timeouts.stall))?;
        options.set_tcp_notsent_lowat(KERNEL_BACKLOG)?;
        let _ = kernel::retry_steadily(&socket);
        // The usual algorithms slow to some 70 KB/s at 1% loss across the world, and BBR does not.
        // A kernel that does not offer it keeps its default.
        let _ = options.set_tcp_congestion(b"bbr");
        let stream = timeout(self.shared.timeouts.connect, socket.connect(to)).await??;
        // Dialling a closed local port in the ephemeral range can connect the socket to itself.
        if stream.local_addr()? == to {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        Ok(stream)
    }

    async fn send(
        &self,
        writer: WriteHalf<'_>,
        cipher: TransportState,
        is_paced: bool,
    ) -> io::Result<()> {
        let valve = &Valve::default();
        let socket = Connection(writer.as_ref().as_raw_fd());
        let overseer = Overseer { shared: self.shared, to: self.route.to, valve, socket };
        let writing = async {
            let Some(path) = &self.path else {
                return self.pump(Sink::Socket(writer), cipher, &overseer).await;
            };
            let (line, carrier) =
                DelayLine::new(path, self.route.lane, writer, self.shared.timeouts.stall, valve)?;
            let pump = self.pump(Sink::Shaped(line), cipher, &overseer);
            tokio::try_join!(biased; pump, Box::pin(carrier)).map(drop)
        };
        tokio::select! {
            biased;
            result = writing => result,
            () = overseer.run(is_paced) => Ok(()),
        }
    }

    async fn pump(
        &self,
        mut sink: Sink<'_>,
        mut cipher: TransportState,
        overseer: &Overseer<'_>,
    ) -> io::Result<()> {
        let Shared { datagrams, outbox, tally, timeouts, .. } = &**self.shared;
        let mut idle = pin!(sleep(timeouts.idle));
        let (mut keepalive, mut unconfirmed) = (None, self.unconfirmed);
        let mut carrier = Carrier::default();
        loop {
            let is_held = loop {
                let (way, batch) = match keepalive.take() {
                    Some(batch) => (Way::Stream, batch),
                    None => {
                        let Some(way) = self.choose(&mut carrier, overseer)? else { break true };
                        let Some(batch) = outbox.take(self.route) else { break false };
                        carrier.is_in_frame = batch.is_unfinished;
                        (way, batch)
                    }
                };
                tally.frames_dropped.add(batch.dropped);
                tally.frames_out.add(batch.frames);
                if way == Way::Tunnel {
                    datagrams.send_record(self.route.to, &batch.plain, carrier.streamed);
                    continue;
                }
                carrier.streamed += batch.frames as u64;
                let record =
                    record::encrypt(&mut cipher, &{ batch.plain }).map_err(io::Error::other)?;
                tally.writes.add(1);
                tally.bytes_out.add(record.len());
                overseer.valve.wake.notify_one();
                match &mut sink {
                    Sink::Socket(writer) => writer.write_all(&record).await?,
                    Sink::Shaped(line) => line.push(record).await,
                }
                idle.as_mut().reset(Instant::now() + timeouts.idle);
                self.route.lane.give_way().await;
            };
            // Nothing rings when a carrier has room again, or when the tunnel stalls.
            let pause = if is_held { CARRIER_PAUSE } else { timeouts.stall / 4 };
            let is_watching = is_held
                || carrier.way == Way::Tunnel
                    && datagrams.tunnel(self.route.to).busy_since.is_some();
            if self.route.lane == Lane::Live && self.shared.datagrams.needs_new_key(self.route.to) {
                return Ok(());
            }
            if let Some((key, _)) = unconfirmed.take_if(|(_, at)| *at <= Instant::now()) {
                match self.is_own_address_of(key) {
                    Some(true) => {}
                    Some(false) => return Ok(()),
                    None => unconfirmed = Some((key, Instant::now() + ALIAS_LIFE)),
                }
            }
            tokio::select! {
                biased;
                () = self.wake.notified() => {}
                () = sleep(pause), if is_watching => {}
                () = &mut idle => match is_watching || self.is_still_needed() {
                    true => keepalive = Some(Batch::default()),
                    false => return Ok(()),
                },
            }
        }
    }

    fn choose(&self, carrier: &mut Carrier, overseer: &Overseer<'_>) -> io::Result<Option<Way>> {
        if self.route.lane != Lane::Live {
            return Ok(Some(Way::Stream));
        }
        let tunnel = self.shared.datagrams.tunnel(self.route.to);
        carrier.choose(tunnel, || !overseer.progress().1, self.shared.timeouts.stall)
    }

    /// Whether the node with this key calls from the address that was dialled, if it has called.
    fn is_own_address_of(&self, key: PublicKey) -> Option<bool> {
        let callers = lock(&self.shared.peer_keys);
        callers.values().filter(|it| it.1 == key).map(|it| it.0 == self.route.to).max()
    }

    /// Whether a connection that carried nothing for the idle time should stay.
    fn is_still_needed(&self) -> bool {
        let Shared { datagrams, outbox, .. } = &**self.shared;
        self.route.lane == Lane::Live
            && (datagrams.take_used(self.route.to) || outbox.is_kept(self.route))
    }

    fn give_up(&self, error: &HandshakeError) {
        let (shared, peer) = (self.shared, self.route.to);
        shared.tally.frames_dropped.add(shared.outbox.clear(self.route));
        match error.heading() {
            Some(heading) => {
                shared.log_limit.warn(
                    heading,
                    peer,
                    &format_args!("cannot connect to it: {error}"),
                );
                *lock(&shared.refusal) = Some((peer, error.to_string()));
            }
            None => shared.log_limit.warn("cannot reach a peer", peer, error),
        }
        match *error {
            // A verdict of these kinds is about the peer.
            HandshakeError::Refused(Refusal::Outdated | Refusal::LeftBehind) => {}
            HandshakeError::Refused(refusal) => *lock(&shared.verdict) = Some((peer, refusal)),
            HandshakeError::Distrusted(refusal) => _ = shared.note_refusal(peer, refusal),
            _ => {}
        }
        shared.narrow.on_error(peer, error);
        shared.inbox.report_unreachable(peer);
    }
}

enum Sink<'a> {
    Socket(WriteHalf<'a>),
    Shaped(DelayLine<'a>),
}
