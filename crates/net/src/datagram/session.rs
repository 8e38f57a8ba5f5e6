//! The two ends of a session: datagrams that go one way under one key, and the reports on them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{
    packet::{Cipher, HEADER, Header, Kind, MAX_PACKET, Seen, TAG},
    parts::{PART, Parts, label},
    window::{Booking, Window},
};

/// A key is replaced after this many datagrams, well inside the limit of AES-GCM.
const KEY_LIFE: u64 = 1 << 27;
/// A request for a report starts with the sender's own name for the session.
const ASK: usize = 2;
const IP_AND_UDP: usize = 28;

/// What a dialler tells the listener, inside the handshake.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub key: [u8; 32],
    /// The bytes that the dialler's frames usually start with, and that are then not sent.
    pub prefix: Vec<u8>,
}

pub(super) struct Sending {
    pub window: Window,
    /// The name that reports bring back.
    own_id: u16,
    peer_id: u16,
    is_far: bool,
    cipher: Cipher,
    prefix: Vec<u8>,
    next: u64,
}

impl Sending {
    pub fn new(offer: Offer, own_id: u16, peer_id: u16, is_far: bool, now: Instant) -> Sending {
        let (window, cipher) = (Window::new(now), Cipher::new(&offer.key));
        Sending { window, own_id, peer_id, is_far, cipher, prefix: offer.prefix, next: 0 }
    }

    pub fn is_worn_out(&self) -> bool {
        self.next >= KEY_LIFE
    }

    /// The frame's datagrams and whether to send them twice, if the window has room for them.
    pub fn seal(&mut self, frame: &[u8], now: Instant) -> Option<(Vec<Vec<u8>>, bool)> {
        let rest = frame.strip_prefix(&self.prefix[..]);
        let body = rest.unwrap_or(frame);
        let count = body.len().div_ceil(PART).max(1);
        let bytes = body.len() + count * (IP_AND_UDP + HEADER + TAG);
        let Booking { asks, twice } =
            self.window.book(self.next + count as u64 - 1, count, bytes, now)?;
        let packet = |index| {
            let kind = if asks && index + 1 == count { Kind::Ask } else { Kind::Frame };
            let part = &body[index * PART..body.len().min((index + 1) * PART)];
            self.packet(kind, rest.is_some(), (count > 1).then(|| label(index, count)), part)
        };
        Some(((0..count).map(packet).collect(), twice))
    }

    /// A probe shows that the path is open, and a full one that it takes the largest datagram.
    pub fn probe(&mut self, now: Instant) -> Vec<u8> {
        let is_full = self.window.needs_full_probe();
        self.window.probe(self.next, now);
        let padding = [0; MAX_PACKET - HEADER - ASK - TAG];
        self.packet(Kind::Probe, false, None, if is_full { &padding } else { &[] })
    }

    pub fn on_report(&mut self, header: Header, packet: &mut [u8], now: Instant) -> Option<()> {
        let header = header.near(self.next);
        let received = u32::from_be_bytes(*self.cipher.open(header, packet)?.first_chunk()?);
        self.window.on_report(header.number, received, now);
        Some(())
    }

    fn packet(&mut self, kind: Kind, shortened: bool, label: Option<u8>, body: &[u8]) -> Vec<u8> {
        let (number, session) = (self.next, self.peer_id);
        self.next += 1;
        let header = Header {
            patient: self.is_far,
            shortened,
            kind,
            is_part: label.is_some(),
            number,
            session,
        };
        let [high, low] = self.own_id.to_be_bytes();
        let head = [high, low, label.unwrap_or(0)];
        let start = if kind == Kind::Frame { ASK } else { 0 };
        self.cipher.seal(header, &head[start..ASK + usize::from(header.is_part)], body)
    }
}

pub(super) struct Receiving {
    cipher: Cipher,
    prefix: Vec<u8>,
    seen: Seen,
    parts: Parts,
    received: u32,
}

/// What a datagram held.
pub(super) struct Opened {
    pub frame: Option<Bytes>,
    /// The datagram to send back.
    pub report: Option<Vec<u8>>,
}

impl Receiving {
    pub fn new(offer: &Offer) -> Receiving {
        let (cipher, prefix) = (Cipher::new(&offer.key), offer.prefix.clone());
        Receiving { cipher, prefix, seen: Seen::default(), parts: Parts::default(), received: 0 }
    }

    /// Gives `None` for a forgery or a replay.
    pub fn open(&mut self, header: Header, packet: &mut [u8]) -> Option<Opened> {
        let header = header.near(self.seen.highest);
        let mut text = self.cipher.open(header, packet)?;
        self.received = self.received.wrapping_add(1);
        if !self.seen.insert(header.number) {
            return None;
        }
        let mut report = None;
        if header.kind != Kind::Frame {
            let (session, rest) = text.split_first_chunk::<ASK>()?;
            let (kind, session) = (Kind::Report, u16::from_be_bytes(*session));
            let header = Header { patient: true, kind, session, ..header };
            report = Some(self.cipher.seal(header, &[], &self.received.to_be_bytes()));
            text = rest;
        }
        let prefix = if header.shortened { &self.prefix[..] } else { &[] };
        let whole = |body: &[u8]| [prefix, body].concat().into();
        let frame = match header.kind {
            Kind::Probe => None,
            _ if header.is_part => self.parts.add(header.number, text).map(|body| whole(&body)),
            _ => Some(whole(text)),
        };
        Some(Opened { frame, report })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_DATAGRAM_FRAME;

    fn open(receiving: &mut Receiving, mut packet: Vec<u8>) -> Option<Opened> {
        receiving.open(Header::read(&packet)?, &mut packet)
    }

    #[test]
    fn frames_pass_once_each_after_a_probe_is_answered() {
        let (offer, now) = (Offer { key: [7; 32], prefix: b"from me: ".to_vec() }, Instant::now());
        let mut receiving = Receiving::new(&offer);
        let mut sending = Sending::new(offer, 1, 2, false, now);
        assert_eq!(sending.seal(b"early", now), None);
        let probe = sending.probe(now);
        assert_eq!(probe.len(), MAX_PACKET);
        let mut report = open(&mut receiving, probe.clone()).unwrap().report.unwrap();
        assert!(open(&mut receiving, probe).is_none(), "a second answer would repeat a nonce");
        sending.on_report(Header::read(&report).unwrap(), &mut report, now).unwrap();

        let large: Vec<_> = (0..MAX_DATAGRAM_FRAME).map(|it| (it % 251) as u8).collect();
        let frames = [&b"from me: hello"[..], b"from another", b""].into_iter();
        let frames: Vec<_> = frames
            .chain([1200, 1201, 2400, 4799, 4800].repeat(5).into_iter().map(|it| &large[..it]))
            .collect();
        let packets: Vec<_> = frames.iter().map(|it| sending.seal(it, now).unwrap().0).collect();
        assert_eq!(packets[0][0].len(), "hello".len() + 21);
        for (frame, mut packets) in frames.iter().zip(packets).rev() {
            fastrand::shuffle(&mut packets);
            while let Some(packet) = packets.pop() {
                assert!(packet.len() <= MAX_PACKET);
                let opened = open(&mut receiving, packet.clone()).unwrap().frame;
                assert_eq!(opened.as_deref(), packets.is_empty().then_some(*frame));
                assert!(open(&mut receiving, packet).is_none());
            }
        }
    }
}
