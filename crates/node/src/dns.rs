//! The DNS port. A live query keeps the zone current, and questions are answered from memory.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshrow_api::{ApiError, ChangeKind, Code, QueryEvent};
use meshrow_dns::{Record, Way, Zone};
use meshrow_live::Start;
use meshrow_store::budget;
use parking_lot::RwLock;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::runtime::{self, Handle};
use tokio::time::{sleep, timeout};

use crate::{Caller, Node, ReadOptions, listen};

/// How soon it asks for the rows again, after a refusal.
const RETRY: Duration = Duration::from_millis(100);
/// After a zone that was too large, it waits this many times as long as it took to find that.
const REST: u32 = 10;
/// But no longer than this, since the zone may have shrunk.
const LONGEST_REST: Duration = Duration::from_secs(5);
/// How much of the memory budget the records may take. Small requests are served until the node has 65%.
const ZONE_PERCENT: usize = 40;
/// How much they may take together with those that are about to replace them.
const CHANGING_PERCENT: usize = 60;
/// A connection that has not finished an exchange for this long is closed.
const IDLE: Duration = Duration::from_secs(10);
/// Room for a burst of some thousand questions, if the system allows it.
const SOCKET_BYTES: usize = 4 << 20;
/// One call takes up to this many datagrams.
const BATCH: usize = 16;

/// What the port answers from. Without a zone it has the reason, unless the node answers nobody.
pub(crate) struct Dns(RwLock<Result<Zone, Option<String>>>);

impl Default for Dns {
    fn default() -> Self {
        Self(RwLock::new(Err(None)))
    }
}

impl Dns {
    pub fn warning(&self) -> Option<String> {
        match &*self.0.read() {
            Ok(zone) => zone.skipped().map(|(count, why)| format!("DNS skips {count} of the rows of dns_records: {why}")),
            Err(why) => why.as_ref().map(|why| format!("DNS answers nothing, since it cannot read dns_records(name, type, value, ttl): {why}")),
        }
    }

    fn answer(&self, request: &[u8], way: Way) -> Option<Vec<u8>> {
        meshrow_dns::answer(self.0.read().as_ref().ok(), request, way)
    }

    /// Fails unless there is room for the zone, and for so many bytes of records that are to go into it.
    fn check_room(&self, coming: usize) -> Result<(), ApiError> {
        let [most, both] = [ZONE_PERCENT, CHANGING_PERCENT].map(|it| budget::memory() / 100 * it);
        let standing = self.0.read().as_ref().map_or(0, Zone::bytes);
        if standing.max(coming) <= most && standing + coming <= both {
            return Ok(());
        }
        let error = format!(
            "its records need over {} MiB, which is {ZONE_PERCENT}% of the memory budget. Delete \
             some, or raise --memory-mb",
            most >> 20
        );
        Err(ApiError::new(Code::TooLarge, error))
    }

    fn replace(&self, zone: Result<Zone, Option<String>>) {
        let old = std::mem::replace(&mut *self.0.write(), zone);
        if old.is_ok() {
            tokio::task::spawn_blocking(|| drop(old));
        }
    }
}

/// Opens the port for UDP and TCP. It is served until the node stops.
pub(crate) fn serve(node: &Node, address: SocketAddr, clients: &Handle) -> Result<()> {
    let open = || {
        let socket = std::net::UdpSocket::bind(address)?;
        let listener = listen::for_clients(socket.local_addr()?, clients)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BYTES)?;
        let runtime = runtime::Builder::new_current_thread().enable_io().build()?;
        let socket = {
            let _inside = runtime.enter();
            UdpSocket::from_std(socket)?
        };
        io::Result::Ok((socket, state, listener, runtime))
    };
    let (socket, state, listener, runtime) =
        open().with_context(|| format!("cannot listen for DNS on {address}"))?;
    let (own, connections, rows) = (node.clone(), node.clone(), node.clone());
    std::thread::Builder::new().name("dns".into()).spawn(move || {
        runtime.block_on(until_stop(&own, answer_datagrams(own.dns(), &socket, &state)));
    })?;
    clients.spawn(async move { until_stop(&connections, accept(&connections, listener)).await });
    clients.spawn(async move { until_stop(&rows, keep_current(&rows)).await });
    Ok(())
}

async fn until_stop(node: &Node, work: impl Future) {
    tokio::select! {
        _ = work => {}
        () = node.stopping() => {}
    }
}

/// While a subscription starts over, the last zone stands, unless the node has ceased to answer.
async fn keep_current(node: &Node) {
    loop {
        let began = Instant::now();
        if let Err(error) = follow(node).await {
            // A zone that stood has just made room, so the next try may fit.
            let is_hopeless = error.code == Code::TooLarge && node.dns().0.read().is_err();
            let rest = is_hopeless.then(|| LONGEST_REST.min(REST * began.elapsed()));
            let why = Some(error).filter(|it| it.code != Code::NotReady).map(|it| it.error);
            node.dns().replace(Err(why));
            sleep(RETRY + rest.unwrap_or_default()).await;
        }
    }
}

async fn follow(node: &Node) -> Result<(), ApiError> {
    node.readers()?;
    let start = Start { boundaries: true, ..Start::default() };
    let options = ReadOptions { caller: Caller::janitor(), ..ReadOptions::default() };
    let mut listener = node.subscribe(meshrow_dns::QUERY.into(), start, &options).await?;
    let (mut first, mut step, mut was_sound) = (Zone::default(), Vec::new(), true);
    let mut step_bytes = 0;
    while let Some(lines) = listener.next().await {
        for event in serde_json::Deserializer::from_slice(&lines).into_iter() {
            node.dns().check_room(first.bytes() + step_bytes)?;
            match event.map_err(|error| ApiError::new(Code::Internal, error.to_string()))? {
                QueryEvent::Row(row, cells) => first.set(row, Some(Record::of(&cells))),
                QueryEvent::EndOfQuery { .. } => node.dns().replace(Ok(std::mem::take(&mut first))),
                QueryEvent::Change(kind, row, cells, _) => {
                    let record = (kind != ChangeKind::Delete).then(|| Record::of(&cells));
                    step_bytes += Zone::bytes_for(&record);
                    step.push((row, record));
                }
                QueryEvent::Boundary { .. } if !step.is_empty() => {
                    step_bytes = 0;
                    if let Ok(zone) = &mut *node.dns().0.write() {
                        std::mem::take(&mut step)
                            .into_iter()
                            .for_each(|(row, record)| zone.set(row, record));
                    }
                    node.dns().check_room(0)?;
                }
                _ => {}
            }
        }
        let is_sound = node.dns().0.read().as_ref().map_or(true, |it| it.skipped().is_none());
        if std::mem::replace(&mut was_sound, is_sound) && !is_sound {
            // The reason quotes a row, which the log must not.
            tracing::warn!("DNS skips a bad row of dns_records: see `meshrow status`");
        }
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// Each reply leaves from the address that its question came to, since clients ignore any other.
async fn answer_datagrams(dns: &Dns, socket: &UdpSocket, state: &UdpSocketState) {
    let (mut room, mut notes) = (vec![0; BATCH << 16], [RecvMeta::default(); BATCH]);
    let mut buffers = Vec::from_iter(room.chunks_mut(1 << 16).map(IoSliceMut::new));
    loop {
        let received = socket
            .async_io(Interest::READABLE, || state.recv(socket.into(), &mut buffers, &mut notes));
        let count = received.await.unwrap_or(0);
        for (note, buffer) in notes[..count].iter().zip(&buffers) {
            let is_near = note.addr.ip().to_canonical().is_loopback();
            let way = if is_near { Way::LoopbackUdp } else { Way::Udp };
            for reply in
                buffer[..note.len].chunks(note.stride.max(1)).filter_map(|it| dns.answer(it, way))
            {
                let (destination, src_ip) = (note.addr, note.dst_ip);
                let reply = Transmit {
                    destination,
                    src_ip,
                    contents: &reply,
                    ecn: None,
                    segment_size: None,
                };
                // A client asks again.
                let _ = state.try_send(socket.into(), &reply);
            }
        }
        tokio::task::consume_budget().await;
    }
}

async fn accept(node: &Node, listener: TcpListener) {
    loop {
        let own = node.clone();
        node.attend(node.accept(&listener).await, async move |stream, refusal| {
            if refusal.is_none() {
                until_stop(&own, converse(own.dns(), stream)).await;
            }
        });
    }
}

/// It never keeps its place on a full node, since anyone may connect.
async fn converse(dns: &Dns, stream: TcpStream) {
    let mut stream = BufReader::with_capacity(512, stream);
    let mut exchange = async || {
        let mut request = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut request).await?;
        let reply = dns.answer(&request, Way::Tcp).ok_or(io::ErrorKind::InvalidData)?;
        stream.write_all(&[&(reply.len() as u16).to_be_bytes()[..], &reply].concat()).await
    };
    while let Ok(Ok(())) = timeout(IDLE, exchange()).await {}
}
