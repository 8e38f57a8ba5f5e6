//! Retransmits lost datagrams, hop by hop. Batches are numbered, and a receiver that sees a gap
//! asks for the missing batch at once.

use std::collections::VecDeque;

use super::message::{Batch, Duty};
use crate::ids::{Micros, SECOND};

/// A longer gap is an outage, and left to repair.
const LONGEST_GAP: u16 = 16;
/// So is an older batch, or one that this many others have followed.
const WORTH_MENDING: Micros = SECOND;
const KEPT: u16 = 512;
/// How many times a receiver asks for one. Repair fetches what is still missing.
const TRIES: u8 = 3;

struct Sent {
    number: u16,
    at: Micros,
    again_at: Option<Micros>,
    is_missed: bool,
    duty: Duty,
    batch: Batch,
}

/// What was lately sent to one peer.
#[derive(Default)]
pub struct Sending {
    numbered: u16,
    recent: VecDeque<Sent>,
}

impl Sending {
    /// Keeps a batch, and returns its number, which is never zero.
    pub fn keep(&mut self, now: Micros, duty: Duty, batch: Batch) -> u16 {
        self.numbered = self.numbered.wrapping_add(1).max(1);
        while self.recent.pop_front_if(|sent| sent.at + WORTH_MENDING <= now).is_some() {}
        if self.recent.len() == usize::from(KEPT) {
            self.recent.pop_front();
        }
        self.recent.push_back(Sent {
            number: self.numbered,
            at: now,
            again_at: None,
            is_missed: false,
            duty,
            batch,
        });
        self.numbered
    }

    /// Whether the peer has not asked for this batch before.
    pub fn is_news(&self, number: u16) -> bool {
        self.recent.iter().rfind(|sent| sent.number == number).is_some_and(|it| !it.is_missed)
    }

    pub fn sent_at(&self, number: u16) -> Option<Micros> {
        self.recent.iter().rfind(|sent| sent.number == number).map(|sent| sent.at)
    }

    /// A batch that the peer has missed, unless it is gone or is already on its way again.
    pub fn recall(
        &mut self,
        now: Micros,
        number: u16,
        round_trip: Micros,
    ) -> Option<(Duty, Batch)> {
        let sent = self.recent.iter_mut().rfind(|sent| sent.number == number)?;
        sent.is_missed = true;
        let is_on_its_way = sent.again_at.is_some_and(|at| now < at + round_trip);
        (now < sent.at + WORTH_MENDING && !is_on_its_way).then(|| {
            sent.again_at = Some(now);
            (sent.duty.clone(), sent.batch.clone())
        })
    }
}

/// What has come from one peer.
#[derive(Default)]
pub struct Receiving {
    newest: u16,
    /// Each with how many times it has been asked for.
    missing: Vec<(u16, u8)>,
}

impl Receiving {
    /// Notes a batch's arrival, and returns the numbers to ask its sender for.
    pub fn on_batch(&mut self, number: u16) -> Vec<u16> {
        self.missing.retain(|(missing, _)| *missing != number);
        if self.newest != 0 && self.newest.wrapping_sub(number) < KEPT {
            return Vec::new();
        }
        // A longer jump means that one of the two restarted, or stood still.
        let step = number.wrapping_sub(self.newest);
        let skipped =
            (1..if step <= LONGEST_GAP { step } else { 0 }).map(|it| self.newest.wrapping_add(it));
        self.missing.extend(skipped.filter(|number| *number != 0).map(|number| (number, 0)));
        self.newest = number;
        self.missing.retain_mut(|(_, tries)| {
            *tries += 1;
            *tries <= TRIES
        });
        self.missing.iter().map(|(missing, _)| *missing).collect()
    }
}
