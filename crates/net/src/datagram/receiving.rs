//! The listener's end of a session. It passes each frame on once, and reports on the path.

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    packet::{Cipher, Header, Kind, Seen, Stamp},
    parts::{Label, Parts},
    report::Watch,
    sending::Offer,
};

pub(super) struct Receiving {
    cipher: Cipher,
    prefix: Vec<u8>,
    seen: Seen,
    parts: Parts,
    watch: Watch,
    /// The dialler's name for the session, from its last request.
    peer_id: u16,
    /// Its first probe had a stamp, so all of its datagrams do.
    is_stamped: bool,
}

/// What a datagram held.
pub(super) struct Opened {
    pub frame: Option<Bytes>,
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
            watch: Watch::new(now),
            peer_id: 0,
            is_stamped: false,
        }
    }

    /// Gives `None` for a forgery or a replay.
    pub fn open(&mut self, header: Header, packet: &mut [u8], came: Instant) -> Option<Opened> {
        let header = header.near(self.seen.highest);
        let mut text = self.cipher.open(header, packet)?;
        // 0.5.0 sends its copies under one number, and expects each to be counted.
        let skipped = header.number.saturating_sub(self.seen.highest + 1);
        let is_fresh = self.seen.insert(header.number);
        if is_fresh || !self.is_stamped {
            self.watch.count();
        }
        if !is_fresh {
            return None;
        }
        let (mut reports, mut is_new) = (header.kind != Kind::Frame, header.kind != Kind::Probe);
        if reports {
            let (id, rest) = text.split_first_chunk()?;
            (self.peer_id, text) = (u16::from_be_bytes(*id), rest);
        }
        self.is_stamped |= header.kind == Kind::Probe && Stamp::read(text).is_some();
        if self.is_stamped {
            let stamp;
            (stamp, text) = Stamp::read(text)?;
            reports |= self.watch.on_stamp(stamp.millis, skipped, came);
            if let Some(back) = stamp.back {
                is_new &= self.seen.insert(header.number.checked_sub(back.into())?);
            }
        }
        let report = reports.then(|| {
            let answer =
                Header { patient: true, kind: Kind::Report, session: self.peer_id, ..header };
            self.cipher.seal(answer, &[], &self.watch.report(header.number, &self.seen))
        });
        let prefix = if header.shortened { &self.prefix[..] } else { &[] };
        let whole = |body: &[u8]| [prefix, body].concat().into();
        let frame = match header.is_part {
            _ if !is_new => None,
            true => Label::read(text, self.is_stamped, header.number)
                .and_then(|(label, part)| self.parts.add(header.number, label, part))
                .map(|body| whole(&body)),
            false => Some(whole(text)),
        };
        Some(Opened { frame, report })
    }
}
