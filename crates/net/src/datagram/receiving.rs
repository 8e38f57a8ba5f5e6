//! The listener's end of a session. It passes each frame on once, and reports on the path.

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    packet::{Cipher, Header, Kind, Seen, Stamp},
    parts::{Label, Parts},
    report::Watch,
    sending::Offer,
    tunnel::Exit,
};

pub(super) struct Receiving {
    cipher: Cipher,
    prefix: Vec<u8>,
    seen: Seen,
    parts: Parts,
    pub tunnel: Exit,
    watch: Watch,
    /// The dialler's name for the session, from its last request.
    peer_id: u16,
}

/// What a datagram held.
#[derive(Default)]
pub(super) struct Opened {
    pub frame: Option<Bytes>,
    /// Frames of the live lane, in order.
    pub live: Vec<Bytes>,
    /// The datagram to send back.
    pub report: Option<Vec<u8>>,
}

impl Receiving {
    pub fn new(offer: &Offer, now: Instant) -> Receiving {
        Receiving {
            cipher: Cipher::new(&offer.key),
            prefix: offer.prefix.clone(),
            seen: Seen::default(),
            parts: Parts::default(),
            tunnel: Exit::default(),
            watch: Watch::new(now),
            peer_id: 0,
        }
    }

    /// Gives `None` for a forgery or a replay.
    pub fn open(&mut self, header: Header, packet: &mut [u8], came: Instant) -> Option<Opened> {
        let header = header.near(self.seen.highest);
        let mut text = self.cipher.open(header, packet)?;
        let mut asker = None;
        if header.kind != Kind::Frame {
            let (id, rest) = text.split_first_chunk()?;
            (asker, text) = (Some(u16::from_be_bytes(*id)), rest);
        }
        let (stamp, mut text) = Stamp::read(text)?;
        let mut label = None;
        if header.is_part {
            let read = Label::read(text)?;
            (label, text) = (Some(read.0), read.1);
        }
        if label.is_some_and(|label| label.is_chunk() && !self.tunnel.is_ready_for(label)) {
            return Some(Opened::default());
        }
        let skipped = header.number.saturating_sub(self.seen.highest + 1);
        if !self.seen.insert(header.number) {
            return None;
        }
        self.watch.count();
        self.peer_id = asker.unwrap_or(self.peer_id);
        let is_troubled = self.watch.on_stamp(stamp.millis, skipped, came);
        let first = stamp.back.and_then(|back| header.number.checked_sub(back.into()));
        let is_new = header.kind != Kind::Probe && first.is_none_or(|it| self.seen.insert(it));
        let reports = asker.is_some() || is_troubled;
        let report = reports.then(|| {
            let answer =
                Header { patient: true, kind: Kind::Report, session: self.peer_id, ..header };
            self.cipher.encrypt(answer, &[], &self.watch.report(header.number, &self.seen))
        });
        let prefix = if header.shortened { &self.prefix[..] } else { &[] };
        let whole = |body: &[u8]| [prefix, body].concat().into();
        let mut opened = Opened { report, ..Opened::default() };
        match label {
            Some(label) if label.is_chunk() => opened.live = self.tunnel.add(label, text),
            _ if !is_new => {}
            Some(label) => {
                opened.frame = self.parts.add(header.number, label, text).map(|body| whole(&body));
            }
            None => opened.frame = Some(whole(text)),
        }
        Some(opened)
    }
}
