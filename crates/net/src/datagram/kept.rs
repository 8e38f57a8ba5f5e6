//! The datagrams that may have to go again: as copies at once, or when a report shows them lost.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use tokio::time::Instant;

use super::{parts::Label, report::Report};
use crate::FRAME_LIFE;

/// The time between a datagram's copies, since losses often come together.
const COPY_GAP: Duration = Duration::from_millis(3);

/// What one datagram carries.
#[derive(Clone)]
pub(super) struct Piece {
    pub body: Bytes,
    /// The session's prefix was left off the frame.
    pub shortened: bool,
    pub label: Option<Label>,
    /// When its frame was handed over, or when a chunk first went.
    pub since: Instant,
}

impl Piece {
    pub fn is_stale(&self, now: Instant) -> bool {
        self.chunk().is_none() && now >= self.since + FRAME_LIFE
    }

    /// Its place in the tunnel, if it is a chunk.
    pub fn chunk(&self) -> Option<u16> {
        self.label.filter(|label| label.is_chunk()).map(|label| label.frame)
    }
}

struct Sent {
    piece: Piece,
    /// The numbers under which it first went, and last.
    first: u64,
    last: u64,
    /// How many more times it is to go before any report is heeded.
    owed: u8,
    tries: u8,
}

#[derive(Default)]
pub(super) struct Kept {
    /// In the order of their first numbers.
    sent: VecDeque<Sent>,
    /// When each of those that are owed goes next, and its first number.
    due: VecDeque<(Instant, u64)>,
}

impl Kept {
    pub fn is_empty(&self) -> bool {
        self.sent.is_empty()
    }

    pub fn oldest_chunk(&self) -> Option<&Piece> {
        self.sent.iter().map(|sent| &sent.piece).find(|piece| piece.chunk().is_some())
    }

    /// Keeps a piece that has just gone for the first of so many times.
    pub fn keep(&mut self, piece: Piece, number: u64, copies: u8, now: Instant) {
        self.forget_stale(now);
        self.sent.push_back(Sent {
            piece,
            first: number,
            last: number,
            owed: copies - 1,
            tries: 0,
        });
        self.due.extend((copies > 1).then_some((now + COPY_GAP, number)));
    }

    /// Forgets what has come. The oldest of the lost, up to `most`, are to go so many times more.
    /// Returns the most tries that one of those has had.
    pub fn on_report(
        &mut self,
        report: &Report,
        (mut most, copies): (u64, u8),
        now: Instant,
    ) -> u8 {
        let mut most_tries = 0;
        self.sent.retain_mut(|sent| {
            if sent.piece.is_stale(now) || report.has(sent.first) == Some(true) {
                return false;
            }
            if sent.owed > 0 || sent.last > report.number {
                return true;
            }
            let is_lost = !report.has(sent.last).unwrap_or(sent.piece.chunk().is_none());
            if is_lost && most > 0 {
                most -= 1;
                (sent.owed, sent.tries) = (copies, sent.tries.saturating_add(1));
                most_tries = most_tries.max(sent.tries);
                self.due.push_front((now, sent.first));
            }
            is_lost
        });
        // The oldest first, since the receiver may be holding the others for it.
        self.due.make_contiguous().sort_unstable();
        most_tries
    }

    /// Has the newest go once more. Nothing has followed it that could show a gap.
    pub fn chase(&mut self, now: Instant) {
        self.forget_stale(now);
        if let Some(sent) = self.sent.back_mut().filter(|sent| sent.owed == 0) {
            sent.owed = 1;
            self.due.push_front((now, sent.first));
        }
    }

    pub fn due(&self) -> Option<Instant> {
        self.due.front().map(|(at, _)| *at)
    }

    /// A piece that is to go now under this number, and its first number.
    pub fn take_due(&mut self, number: u64, now: Instant) -> Option<(Piece, u64)> {
        while let Some((_, first)) = self.due.pop_front_if(|(at, _)| *at <= now) {
            let Ok(at) = self.sent.binary_search_by_key(&first, |it| it.first) else { continue };
            let sent = &mut self.sent[at];
            (sent.owed, sent.last) = (sent.owed - 1, number);
            self.due.extend((sent.owed > 0).then_some((now + COPY_GAP, first)));
            return Some((sent.piece.clone(), first));
        }
        None
    }

    fn forget_stale(&mut self, now: Instant) {
        while self.sent.pop_front_if(|sent| sent.piece.is_stale(now)).is_some() {}
    }
}
