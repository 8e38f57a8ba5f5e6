//! Reads datagrams, and the live connections from other regions.
//!
//! A relay gets a thousand small frames a second from other regions, and waking for a frame costs
//! several times as much as reading it. So those sockets are not registered with Tokio. They have a
//! poll set of their own, and the caller decides whether they may wake it.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    future::pending,
    io,
    net::{TcpStream, UdpSocket},
    os::fd::OwnedFd,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use rustix::{
    buffer::spare_capacity,
    event::{
        Timespec,
        epoll::{self, CreateFlags, EventData, EventFlags},
    },
};
use tokio::{
    io::{Interest, unix::AsyncFd},
    sync::oneshot,
    time::{Instant, sleep_until},
};

use crate::{
    Address, Event, Lane,
    counters::Tally,
    datagram::{Buffers, Datagrams},
    handshake::Hello,
    inbox::LANE_LIMIT,
    kernel, lock,
    outbox::FRAME_OVERHEAD,
    record::{Decoder, READ_SIZE},
    shaping::{FineTimer, Path},
};

/// The most sockets that one look reads.
const SOCKETS_A_LOOK: usize = 256;
/// The most times that one look reads a UDP socket, so that a flood cannot hold the thread.
const READS_A_LOOK: usize = 16;
/// Stands for the UDP socket in the poll set, where the connections have their streams' ids.
const DATAGRAMS: u64 = 0;
const NO_WAIT: Option<&Timespec> = Some(&Timespec { tv_sec: 0, tv_nsec: 0 });

/// The connections, by their stream. A new one replaces the last at once, which keeps frames in order.
pub(crate) struct Sockets {
    poll: OwnedFd,
    connections: Mutex<HashMap<u64, Connection>>,
}

struct Connection {
    socket: TcpStream,
    decoder: Decoder,
    /// The frames that it has brought.
    streamed: Arc<AtomicU64>,
    from: Address,
    shaped: Option<Path>,
    read_at: Instant,
    last_due: Instant,
    ended: oneshot::Sender<io::Result<()>>,
}

/// Closes a connection whose task has ended.
struct Tenancy<'a>(&'a Sockets, u64);

impl Drop for Tenancy<'_> {
    fn drop(&mut self) {
        let mut connections = lock(&self.0.connections);
        if connections.get(&self.1).is_some_and(|connection| connection.ended.is_closed()) {
            connections.remove(&self.1);
        }
    }
}

impl Sockets {
    /// Keeps a connection in the set until it ends, is replaced, or is silent for `patience`.
    pub async fn keep(
        &self,
        socket: TcpStream,
        (decoder, streamed): (Decoder, Arc<AtomicU64>),
        hello: &Hello,
        shaped: Option<Path>,
        patience: Duration,
    ) -> io::Result<()> {
        if shaped.is_some() {
            kernel::have_stamped(&socket)?;
        }
        let (id, from, now) = (hello.stream, hello.advertised, Instant::now());
        let _tenancy = Tenancy(self, id);
        let (ended, mut end) = oneshot::channel();
        {
            let mut connections = lock(&self.connections);
            let last_due = connections.remove(&id).map_or(now, |replaced| replaced.last_due);
            epoll::add(&self.poll, &socket, EventData::new_u64(id), EventFlags::IN)?;
            let new = Connection {
                socket,
                decoder,
                streamed,
                from,
                shaped,
                read_at: now,
                last_due,
                ended,
            };
            connections.insert(id, new);
        }
        loop {
            let read_at = lock(&self.connections).get(&id).map(|connection| connection.read_at);
            let give_up = read_at.unwrap_or_else(Instant::now) + patience;
            if give_up <= Instant::now() {
                return Err(io::ErrorKind::TimedOut.into());
            }
            tokio::select! {
                biased;
                result = &mut end => return result.unwrap_or(Ok(())),
                () = sleep_until(give_up) => {}
            }
        }
    }
}

/// When it is due, its place in the order of reading, its sender, its bytes and its lane.
type HeldFrame = (Instant, u64, Address, Bytes, Lane);

/// Frames that were read, until they are due. Only link shaping makes that later than at once.
#[derive(Default)]
struct Held {
    frames: BinaryHeap<Reverse<HeldFrame>>,
    count: u64,
    bytes: usize,
}

pub(crate) struct Reader {
    sockets: Arc<Sockets>,
    datagrams: Arc<Datagrams>,
    /// Datagrams from this node's own region, which always wake it.
    near: AsyncFd<Arc<UdpSocket>>,
    buffers: Buffers,
    /// A poll set with only the sockets' set in it, as a one-shot. It is all that the runtime sees.
    bell: AsyncFd<OwnedFd>,
    armed: bool,
    /// The sockets were read since the caller last found nothing.
    looked: bool,
    ready: Vec<epoll::Event>,
    decoded: Vec<Bytes>,
    held: Held,
    timer: FineTimer,
    tally: Arc<Tally>,
}

#[allow(unsafe_code)]
pub(crate) fn open(
    datagrams: Arc<Datagrams>,
    tally: Arc<Tally>,
) -> io::Result<(Arc<Sockets>, Reader)> {
    let (poll, bell) = (epoll::create(CreateFlags::CLOEXEC)?, epoll::create(CreateFlags::CLOEXEC)?);
    epoll::add(&bell, &poll, EventData::new_u64(0), EventFlags::ONESHOT)?;
    epoll::add(&poll, &datagrams.patient, EventData::new_u64(DATAGRAMS), EventFlags::IN)?;
    let sockets = Arc::new(Sockets { poll, connections: Mutex::default() });
    let reader = Reader {
        sockets: sockets.clone(),
        // SAFETY: the `AsyncFd` owns the `OwnedFd`, which stays open and is never replaced.
        bell: unsafe { AsyncFd::register_with_interest(bell, Interest::READABLE) }?,
        // SAFETY: the same holds for the socket.
        near: unsafe {
            AsyncFd::register_with_interest(datagrams.urgent.clone(), Interest::READABLE)
        }?,
        datagrams,
        buffers: Buffers::default(),
        armed: false,
        looked: false,
        ready: Vec::with_capacity(SOCKETS_A_LOOK),
        decoded: Vec::new(),
        held: Held::default(),
        timer: FineTimer::new()?,
        tally,
    };
    Ok((sockets, reader))
}

impl Reader {
    /// The next frame that is due.
    pub fn next(&mut self) -> Option<Event> {
        if !self.looked && self.held.has_room() {
            // `WouldBlock` makes the runtime forget that the socket was readable.
            let _ = self.near.try_io(Interest::READABLE, |socket| {
                let more = self.held.read(&self.datagrams, socket, &mut self.buffers);
                if more { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
            });
            if !self.is_bell_silent() {
                self.look();
            }
        }
        let event = self.held.pop(Instant::now());
        self.looked = event.is_some() && !self.held.frames.is_empty();
        event
    }

    /// Returns when [`Self::next`] may have a frame. Safe to cancel.
    pub async fn wait(&mut self) -> io::Result<()> {
        let has_room = self.held.has_room();
        if has_room && !self.armed {
            let once = EventFlags::IN | EventFlags::ONESHOT;
            epoll::modify(&self.bell, &self.sockets.poll, EventData::new_u64(0), once)?;
            self.armed = true;
        }
        let due = async {
            match self.held.frames.peek() {
                Some(Reverse((due, ..))) => self.timer.sleep_until(*due).await,
                None => pending().await,
            }
        };
        tokio::select! {
            biased;
            near = self.near.readable(), if has_room => near.map(drop),
            rung = self.bell.readable(), if has_room => rung.map(drop),
            due = due => due,
        }
    }

    /// Like [`Self::wait`], but only for a datagram from this region.
    pub async fn wait_near(&self) -> io::Result<()> {
        if self.held.has_room() { self.near.readable().await.map(drop) } else { pending().await }
    }

    /// Whether the sockets are known to have nothing. A bell that has rung must be armed again.
    fn is_bell_silent(&mut self) -> bool {
        if self.armed {
            // `WouldBlock` makes the runtime forget that the bell was readable.
            let _ = self.bell.try_io(Interest::READABLE, |bell| {
                self.ready.clear();
                self.armed = epoll::wait(bell, spare_capacity(&mut self.ready), NO_WAIT)? == 0;
                Err::<(), _>(io::ErrorKind::WouldBlock.into())
            });
        }
        self.armed
    }

    fn look(&mut self) {
        self.ready.clear();
        // An interrupted look finds nothing, and the bell rings again.
        let _ = epoll::wait(&self.sockets.poll, spare_capacity(&mut self.ready), NO_WAIT);
        let mut connections = lock(&self.sockets.connections);
        for id in self.ready.iter().map(|event| event.data.u64()) {
            if id == DATAGRAMS {
                self.held.read(&self.datagrams, &self.datagrams.patient, &mut self.buffers);
            }
            let Some(connection) = connections.get_mut(&id) else { continue };
            let end = connection.drain(&mut self.decoded, &mut self.held, &self.tally);
            if let Some(end) = end
                && let Some(connection) = connections.remove(&id)
            {
                let _ = connection.ended.send(end);
            }
        }
    }
}

impl Connection {
    /// Reads all that has come, as far as there is room. Returns how the connection ended, if it did.
    fn drain(
        &mut self,
        frames: &mut Vec<Bytes>,
        held: &mut Held,
        tally: &Tally,
    ) -> Option<io::Result<()>> {
        let mut length = READ_SIZE;
        while length == READ_SIZE && held.has_room() {
            let mut age = Duration::ZERO;
            let read = self.decoder.read(frames, |buffer| {
                (length, age) = kernel::read(&self.socket, buffer)?;
                Ok(length)
            });
            match read {
                Ok(0) => return Some(Ok(())),
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => {
                    frames.clear();
                    return Some(Err(error));
                }
            }
            tally.bytes_in.add(length);
            tally.frames_in.add(frames.len());
            self.streamed.fetch_add(frames.len() as u64, Relaxed);
            self.read_at = Instant::now();
            let shaped = self.shaped.as_ref().map(|path| path.due(length, self.read_at, age));
            self.last_due = self.last_due.max(shaped.unwrap_or(self.read_at));
            frames
                .drain(..)
                .for_each(|frame| held.push(self.last_due, self.from, frame, Lane::Live));
        }
        None
    }
}

impl Held {
    fn has_room(&self) -> bool {
        self.bytes < LANE_LIMIT
    }

    /// Returns whether more datagrams may wait.
    fn read(&mut self, datagrams: &Datagrams, socket: &UdpSocket, buffers: &mut Buffers) -> bool {
        (0..READS_A_LOOK).all(|_| {
            datagrams
                .read(socket, buffers, |due, from, frame, lane| self.push(due, from, frame, lane))
        })
    }

    fn push(&mut self, due: Instant, from: Address, frame: Bytes, lane: Lane) {
        self.count += 1;
        self.bytes += frame.len() + FRAME_OVERHEAD;
        self.frames.push(Reverse((due, self.count, from, frame, lane)));
    }

    fn pop(&mut self, now: Instant) -> Option<Event> {
        self.frames.peek().filter(|Reverse((due, ..))| *due <= now)?;
        let Reverse((_, _, from, bytes, lane)) = self.frames.pop()?;
        self.bytes -= bytes.len() + FRAME_OVERHEAD;
        Some(Event::Frame { from, lane, bytes })
    }
}
