//! Frames in UDP datagrams, which may be lost or overtaken and never hold each other up.
//!
//! A session belongs to a live connection: its key is sent in that handshake, and it ends with that
//! connection. So a peer's death or restart is noticed as it always is, and there is always a way
//! round for what the session cannot take.
//!
//! A receiver [reports](report) which datagrams are missing and how long they queue. A lost one is
//! sent again, for a second at most. From the same reports the sender [tells](gauge) a lossy path,
//! where it adds copies, from a full one, where it sends less.
//!
//! On a lossy path the live lane takes the session too, in a [tunnel].
//!
//! A frame takes the live connection instead in these cases:
//!
//! - New path: Until a probe is answered.
//! - Blocked path: After 16 probes in a row go unanswered. Probes go on, with gaps that double
//!   from 0.2 to 25 s.
//! - Long frame: Over 4,800 bytes, or over 75 KiB on a lossy path.
//! - Full window: At most 128 KiB may be unreported. On a lossy path that is 512, and there or on a
//!   full one the frame waits instead. For a queue of under 50 ms, it waits half a round trip at most.
//!
//! A frame goes both ways while a report is overdue, which it is after 1.5 round trips and 100 ms.
//! On a lossy path that takes six unanswered probes.
//!
//! A sender asks for a report after a quarter of its window, after 32 datagrams and 0.5 s, and with
//! its first frame after 3 s. On a lossy or full path it asks every 20 ms. It sends a probe when a
//! report is overdue, and otherwise every 25 s, so that firewalls remember the flow. That last kind
//! has no padding, unless a frame of over 500 bytes has gone since the probe before.

mod gauge;
mod kept;
mod packet;
mod parts;
mod receiving;
mod report;
mod sending;
mod socket;
#[cfg(test)]
mod tests;
mod tunnel;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    future::pending,
    io,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, Mutex, atomic::AtomicU64},
    time::Duration,
};

use bytes::Bytes;
use tokio::{sync::Notify, time::Instant};

use self::{
    packet::{Header, Kind},
    receiving::Receiving,
    sending::Sending,
};
pub(crate) use self::{
    sending::{Fate, Offer, Sounding, Tunnel},
    socket::Buffers,
};
use crate::{
    Address, Lane,
    counters::Tally,
    lock,
    shaping::{FineTimer, Path},
};

/// The largest frame that goes in datagrams on a sound path. It takes one for each 1,200 bytes.
pub const MAX_DATAGRAM_FRAME: usize = parts::FEW_PARTS * parts::PART;
/// Probes that fall due within this time share a wake-up.
const PROBE_GRAIN: Duration = Duration::from_millis(50);
/// The wait for room in a full socket, and the most datagrams that may wait.
const FULL_PAUSE: Duration = Duration::from_micros(500);
const MOST_WAITING: usize = 8192;

type Addressed = (SocketAddr, Vec<u8>);

pub(crate) struct Datagrams {
    /// Gets what comes from this region, and sends everything.
    pub urgent: Arc<UdpSocket>,
    /// Gets the rest.
    pub patient: UdpSocket,
    state: Mutex<State>,
    /// Tells [`Self::keep_time`] that something is due sooner.
    sooner: Notify,
    tally: Arc<Tally>,
}

#[derive(Default)]
struct State {
    outgoing: HashMap<u16, Outgoing>,
    by_address: HashMap<Address, u16>,
    incoming: HashMap<u16, Incoming>,
    prefix: Vec<u8>,
    /// See [`Datagrams::take_soundness`].
    soundness: BTreeMap<Address, bool>,
    queue: Queue,
    probes_at: Option<Instant>,
    /// When sessions have repeats or waiting frames to send.
    alarms: BTreeSet<(Instant, u16)>,
    /// When [`Datagrams::keep_time`] wakes next.
    alarm: Option<Instant>,
}

struct Outgoing {
    to: Address,
    /// Where its connection found that peer.
    socket: SocketAddr,
    end: Sending,
    path: Option<Path>,
    was_used: bool,
    /// Its entry in [`State::alarms`].
    alarm: Option<Instant>,
}

struct Incoming {
    from: Address,
    /// Where reports go until this node has dialled that peer itself.
    socket: SocketAddr,
    end: Receiving,
    /// When the tunnel's last frame is due. Only link shaping could make the next one due sooner.
    live_due: Instant,
    path: Option<Path>,
}

/// Encrypted datagrams that have not left yet.
#[derive(Default)]
struct Queue {
    ready: Vec<Addressed>,
    /// Held back by link shaping or a full socket.
    later: BTreeMap<Instant, Vec<Addressed>>,
}

/// One end of a session, which is forgotten when this is dropped.
pub(crate) struct Session<'a> {
    datagrams: &'a Datagrams,
    pub id: u16,
    /// At the listener's end, its reader must count here the frames that it has passed on from TCP.
    pub streamed: Arc<AtomicU64>,
    is_outgoing: bool,
}

impl Datagrams {
    pub fn bind(addr: SocketAddr, tally: Arc<Tally>) -> io::Result<Datagrams> {
        let [urgent, patient] = socket::bind(addr).or_else(|error| {
            tracing::warn!(%addr, %error, "cannot use the peer port for UDP, so peers will use TCP");
            socket::bind(SocketAddr::new(addr.ip(), 0))
        })?;
        let (state, sooner) = (Mutex::default(), Notify::new());
        Ok(Datagrams { urgent: Arc::new(urgent), patient, state, sooner, tally })
    }

    pub fn set_prefix(&self, prefix: Vec<u8>) {
        lock(&self.state).prefix = prefix;
    }

    pub fn offer(&self) -> io::Result<Offer> {
        Ok(Offer { key: crate::secret::random()?, prefix: lock(&self.state).prefix.clone() })
    }

    /// Takes up a dialler's offer.
    pub fn accept(
        &self,
        (from, socket): (Address, SocketAddr),
        offer: &Offer,
        path: Option<Path>,
    ) -> Option<Session<'_>> {
        let incoming = &mut lock(&self.state).incoming;
        let id = free_id(incoming)?;
        let now = Instant::now();
        let end = Receiving::new(offer, now);
        let streamed = end.tunnel.streamed.clone();
        incoming.insert(id, Incoming { from, socket, end, path, live_due: now });
        Some(Session { datagrams: self, id, streamed, is_outgoing: false })
    }

    /// Starts probing a listener that took up the offer under the name `peer_id`.
    pub fn start(
        &self,
        (to, socket): (Address, SocketAddr),
        offer: Offer,
        peer_id: u16,
        is_far: bool,
        path: Option<Path>,
    ) -> Option<Session<'_>> {
        let (state, now) = (&mut *lock(&self.state), Instant::now());
        let id = free_id(&state.outgoing)?;
        let end = Sending::new(offer, id, peer_id, is_far, now);
        state.outgoing.insert(id, Outgoing { to, socket, end, path, was_used: false, alarm: None });
        state.drive(id, now, &self.tally, |session| session.end.probe(now));
        state.by_address.insert(to, id);
        self.flush_in(state);
        Some(Session { datagrams: self, id, streamed: Arc::default(), is_outgoing: true })
    }

    /// Offers a frame to its peer's session. What is encrypted leaves at the next [`Self::flush`].
    pub fn send(&self, to: Address, lane: Lane, frame: &Bytes) -> Fate {
        let (state, now) = (&mut *lock(&self.state), Instant::now());
        let Some(&id) = state.by_address.get(&to) else { return Fate::Diverted };
        let fate = state.drive(id, now, &self.tally, |session| {
            let fate = session.end.send(frame, lane, now);
            session.was_used |= fate != Fate::Diverted;
            fate
        });
        self.tally.frames_out.add(matches!(fate, Some(Fate::Taken | Fate::Doubted)).into());
        fate.unwrap_or(Fate::Diverted)
    }

    /// Keeps reports on a path coming while it is called, and gives the latest.
    pub fn sound(&self, to: Address, is_paced: bool) -> Option<Sounding> {
        let (state, now) = (&mut *lock(&self.state), Instant::now());
        let sounding = state.drive(*state.by_address.get(&to)?, now, &self.tally, |session| {
            session.was_used = true;
            session.end.window.wander.is_paced = is_paced;
            session.end.sound(now)
        });
        self.flush_in(state);
        sounding.flatten()
    }

    pub fn tunnel(&self, to: Address) -> Tunnel {
        lock(&self.state).session_with(to).map(|it| it.end.tunnel()).unwrap_or_default()
    }

    /// Sends the text of a live record, which follows so many frames on TCP, through the tunnel.
    pub fn send_record(&self, to: Address, text: &[u8], streamed: u64) {
        let (state, now) = (&mut *lock(&self.state), Instant::now());
        let id = *state.by_address.get(&to).expect("a session lasts as long as its connection");
        state.drive(id, now, &self.tally, |session| {
            session.was_used = true;
            session.end.send_record(text, streamed, now);
        });
        self.flush_in(state);
    }

    pub fn has_session(&self, to: Address) -> bool {
        lock(&self.state).by_address.contains_key(&to)
    }

    /// Whether the path to this peer works, but loses many packets.
    pub fn is_lossy(&self, to: Address) -> bool {
        let is_lossy = |it: &mut Outgoing| it.end.window.is_open() && it.end.gauge.is_lossy();
        lock(&self.state).session_with(to).is_some_and(is_lossy)
    }

    /// The far paths on which there is news since the last call, and whether each is clear.
    pub fn take_soundness(&self) -> BTreeMap<Address, bool> {
        std::mem::take(&mut lock(&self.state).soundness)
    }

    pub fn flush(&self) {
        self.flush_in(&mut lock(&self.state));
    }

    /// Whether the session with this peer sent frames since the last call.
    pub fn take_used(&self, to: Address) -> bool {
        lock(&self.state).session_with(to).is_some_and(|it| std::mem::take(&mut it.was_used))
    }

    pub fn needs_new_key(&self, to: Address) -> bool {
        lock(&self.state).session_with(to).is_some_and(|it| it.end.is_worn_out())
    }

    /// How many outgoing sessions carry datagrams, and how many get no answer.
    pub fn paths(&self) -> (u64, u64) {
        let outgoing = &lock(&self.state).outgoing;
        let open = outgoing.values().filter(|session| session.end.window.is_open()).count();
        (open as u64, (outgoing.len() - open) as u64)
    }

    /// Reads once, and passes on each frame with the time when it is due and its sender. Returns
    /// whether more may wait.
    pub fn read(
        &self,
        socket: &UdpSocket,
        buffers: &mut Buffers,
        mut deliver: impl FnMut(Instant, Address, Bytes, Lane),
    ) -> bool {
        let state = &mut *lock(&self.state);
        let more = buffers.read(socket, |packet, age| {
            // The age was measured just now, and this thread may have been held up since the last packet.
            let now = Instant::now();
            if state.receive(packet, now, age, &self.tally, &mut deliver).is_none() {
                self.tally.datagrams_refused.add(1);
            }
            self.tally.datagrams_in.add(1);
            self.tally.datagram_bytes_in.add(packet.len());
        });
        self.flush_in(state);
        more
    }

    /// Sends probes and held datagrams as they fall due. It ends only with the runtime.
    pub async fn keep_time(self: Arc<Self>, timer: FineTimer) {
        loop {
            let alarm = self.send_due();
            let due = async {
                match alarm {
                    Some(alarm) => timer.sleep_until(alarm).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                () = self.sooner.notified() => {}
                slept = due => if slept.is_err() { return },
            }
        }
    }

    fn send_due(&self) -> Option<Instant> {
        let (state, now) = (&mut *lock(&self.state), Instant::now());
        while let Some(first) = state.queue.later.first_entry().filter(|it| *it.key() <= now) {
            state.queue.ready.append(&mut first.remove());
        }
        while let Some((_, id)) = state.alarms.first().copied().filter(|(at, _)| *at <= now) {
            state.alarms.pop_first();
            state.drive(id, now, &self.tally, |session| {
                session.alarm = None;
                session.end.send_due(now);
            });
        }
        if state.probes_at.take_if(|at| *at <= now).is_some() {
            for id in Vec::from_iter(state.outgoing.keys().copied()) {
                state.drive(id, now, &self.tally, |Outgoing { end, .. }| {
                    if end.window.probe_at() <= now {
                        end.probe(now);
                    }
                });
            }
            state.probes_at = state.probes_at.map(|at| at.max(now + PROBE_GRAIN));
        }
        self.write(&mut state.queue);
        state.alarm = state.next_due();
        state.alarm
    }

    fn flush_in(&self, state: &mut State) {
        self.write(&mut state.queue);
        let alarm = earlier(state.alarm, state.next_due());
        if std::mem::replace(&mut state.alarm, alarm) != alarm {
            self.sooner.notify_one();
        }
    }

    fn write(&self, Queue { ready, later }: &mut Queue) {
        if ready.is_empty() {
            return;
        }
        self.tally.datagram_writes.add(1);
        ready.drain(..socket::send(&self.urgent, ready));
        if !ready.is_empty() {
            ready.truncate(MOST_WAITING.saturating_sub(later.values().map(Vec::len).sum()));
            later.entry(Instant::now() + FULL_PAUSE).or_default().append(ready);
        }
    }
}

impl State {
    fn session_with(&mut self, to: Address) -> Option<&mut Outgoing> {
        self.outgoing.get_mut(self.by_address.get(&to)?)
    }

    /// Lets a session act, and then queues its datagrams and sets its alarms.
    fn drive<T>(
        &mut self,
        id: u16,
        now: Instant,
        tally: &Tally,
        act: impl FnOnce(&mut Outgoing) -> T,
    ) -> Option<T> {
        let session = self.outgoing.get_mut(&id)?;
        let _span = tracing::trace_span!("path", peer = %session.to).entered();
        let outcome = act(session);
        let Outgoing { to, socket, end, path, alarm, .. } = session;
        self.soundness.extend(end.is_clear.take().map(|is_clear| (*to, is_clear)));
        for packet in end.out.drain(..) {
            self.queue.push(*socket, packet, path.as_ref(), now, tally);
        }
        self.probes_at = earlier(self.probes_at, Some(end.window.probe_at()));
        let due = end.due();
        if let Some(set) = alarm.take_if(|set| due != Some(*set)) {
            self.alarms.remove(&(set, id));
        }
        if alarm.is_none() {
            *alarm = due;
            self.alarms.extend(due.map(|due| (due, id)));
        }
        Some(outcome)
    }

    fn next_due(&self) -> Option<Instant> {
        let held = self.queue.later.keys().next().copied();
        earlier(earlier(self.probes_at, held), self.alarms.first().map(|(at, _)| *at))
    }

    /// Gives `None` for a datagram that is not of a session, or came before.
    fn receive(
        &mut self,
        packet: &mut [u8],
        now: Instant,
        age: Duration,
        tally: &Tally,
        deliver: &mut impl FnMut(Instant, Address, Bytes, Lane),
    ) -> Option<()> {
        let header = Header::read(packet)?;
        if header.kind == Kind::Report {
            let take = |session: &mut Outgoing| session.end.on_report(header, packet, now);
            return self.drive(header.session, now, tally, take)?;
        }
        let Incoming { from, socket, end, path, live_due } =
            self.incoming.get_mut(&header.session)?;
        let really_came = now.checked_sub(age).unwrap_or(now);
        let came = path.as_ref().map_or(Some(really_came), |it| it.arrival(packet.len(), now, age));
        let Some(came) = came else { return Some(()) };
        let (opened, due) = (end.open(header, packet, came)?, came.max(now));
        if let Some(report) = opened.report {
            let leaves =
                path.as_ref().map_or(Some(now), |path| path.answer(report.len(), now, due));
            let dialled = self.by_address.get(from).and_then(|id| self.outgoing.get(id));
            self.queue.hold(dialled.map_or(*socket, |it| it.socket), report, leaves, now, tally);
        }
        if let Some(frame) = opened.frame {
            tally.frames_in.add(1);
            deliver(due, *from, frame, Lane::Datagram);
        }
        for frame in opened.live {
            tally.frames_in.add(1);
            *live_due = due.max(*live_due);
            deliver(*live_due, *from, frame, Lane::Live);
        }
        Some(())
    }
}

impl Queue {
    fn push(
        &mut self,
        to: SocketAddr,
        packet: Vec<u8>,
        path: Option<&Path>,
        now: Instant,
        tally: &Tally,
    ) {
        let leaves = path.map_or(Some(now), |path| path.departure(packet.len(), now));
        self.hold(to, packet, leaves, now, tally);
    }

    /// A datagram that never leaves is one that link shaping loses.
    fn hold(
        &mut self,
        to: SocketAddr,
        packet: Vec<u8>,
        leaves: Option<Instant>,
        now: Instant,
        tally: &Tally,
    ) {
        tally.datagrams_out.add(1);
        tally.datagram_bytes_out.add(packet.len());
        match leaves {
            Some(at) if at <= now => self.ready.push((to, packet)),
            Some(at) => self.later.entry(at).or_default().push((to, packet)),
            None => {}
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        let state = &mut *lock(&self.datagrams.state);
        if !self.is_outgoing {
            state.incoming.remove(&self.id);
        } else if let Some(session) = state.outgoing.remove(&self.id) {
            state.by_address.remove(&session.to);
            state.soundness.remove(&session.to);
            session.alarm.into_iter().for_each(|at| _ = state.alarms.remove(&(at, self.id)));
        }
    }
}

/// It starts anywhere, so that datagrams for a node's last run seldom name a session of this one.
fn free_id<T>(sessions: &HashMap<u16, T>) -> Option<u16> {
    let start = fastrand::u16(..);
    (0..=u16::MAX).map(|step| start.wrapping_add(step)).find(|id| !sessions.contains_key(id))
}

fn earlier(a: Option<Instant>, b: Option<Instant>) -> Option<Instant> {
    a.into_iter().chain(b).min()
}
