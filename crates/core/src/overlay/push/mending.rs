//! Mends loss inside a region. Batches are numbered, a receiver asks at once for a number that was
//! skipped, and an empty batch follows the last of a run so that its loss shows too.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use super::message::{Batch, Beat, DATAGRAM_BATCH_BYTES, Duty, is_large, size};
use super::timing::TAIL_MARGIN;
use crate::ids::{MILLI, Micros, SECOND};

/// How many batches a sender keeps for each receiver. A longer gap is an outage, and left to repair.
const KEPT: u16 = 16;
/// So is an older one.
const WORTH_MENDING: Micros = 500 * MILLI;
/// The empty batch follows this late while none has been lost for [`LOSSY`]. Sooner, it would wake
/// the nodes of a half-busy fleet twice for most batches.
const CALM_TAIL: Micros = 40 * MILLI;
const LOSSY: Micros = 600 * SECOND;
/// How many times a receiver asks for one. Repair fetches what is still missing.
const TRIES: u8 = 3;

#[derive(Default)]
struct Sending {
    numbered: u16,
    recent: VecDeque<(Micros, Duty, Batch)>,
    /// The beat of the last batch, until an empty one has followed it.
    open: Option<Beat>,
}

#[derive(Default)]
struct Receiving {
    newest: u16,
    /// Each with how many times it has been asked for.
    missing: Vec<(u16, u8)>,
}

#[derive(Default)]
pub struct Mending {
    sending: BTreeMap<SocketAddr, Sending>,
    receiving: BTreeMap<SocketAddr, Receiving>,
    tails_at: Option<Micros>,
    lossy_until: Micros,
}

impl Mending {
    /// The duty with which a batch goes down to a node. One that goes by TCP needs no number.
    pub fn duty(
        &mut self,
        now: Micros,
        to: SocketAddr,
        (beat, rest): (Beat, Vec<SocketAddr>),
        batch: &Batch,
    ) -> Duty {
        if is_large(batch) || size(batch) > DATAGRAM_BATCH_BYTES {
            return Duty::Down { beat, number: None, rest };
        }
        let stream = self.sending.entry(to).or_default();
        stream.numbered = stream.numbered.wrapping_add(1);
        let duty = Duty::Down { beat, number: Some(stream.numbered), rest };
        if stream.recent.len() == usize::from(KEPT) {
            stream.recent.pop_front();
        }
        stream.recent.push_back((now, duty.clone(), batch.clone()));
        stream.open = (!batch.is_empty()).then_some(beat);
        if !batch.is_empty() {
            let prompt = Micros::from(beat.tick_millis) * MILLI + TAIL_MARGIN;
            self.tails_at = Some(now + if now < self.lossy_until { prompt } else { CALM_TAIL });
        }
        duty
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.tails_at
    }

    /// The receivers that are due an empty batch.
    pub fn take_tails(&mut self, now: Micros) -> Vec<(SocketAddr, Beat)> {
        if self.tails_at.take_if(|due| *due <= now).is_none() {
            return Vec::new();
        }
        self.sending.iter().filter_map(|(to, stream)| Some((*to, stream.open?))).collect()
    }

    /// Notes a batch's arrival, and returns the numbers to ask its sender for.
    pub fn on_batch(&mut self, from: SocketAddr, number: u16) -> Vec<u16> {
        let stream = self.receiving.entry(from).or_default();
        if let Some(place) = stream.missing.iter().position(|(missing, _)| *missing == number) {
            stream.missing.remove(place);
            return Vec::new();
        }
        if stream.newest.wrapping_sub(number) < KEPT {
            return Vec::new();
        }
        // A longer jump means that one of the two restarted, or stood still.
        let step = number.wrapping_sub(stream.newest);
        let skipped = (1..step).filter(|_| step <= KEPT);
        stream.missing.extend(skipped.map(|ahead| (stream.newest.wrapping_add(ahead), 0)));
        stream.newest = number;
        stream.missing.retain_mut(|(_, tries)| {
            *tries += 1;
            *tries <= TRIES
        });
        stream.missing.iter().map(|(missing, _)| *missing).collect()
    }

    /// A batch that a node has missed, if it is still kept.
    pub fn recall(&mut self, now: Micros, to: SocketAddr, number: u16) -> Option<(Duty, Batch)> {
        self.lossy_until = now + LOSSY;
        let stream = self.sending.get(&to)?;
        let back = stream.numbered.wrapping_sub(number).into();
        let (sent, duty, batch) = stream.recent.iter().nth_back(back)?;
        (now < sent + WORTH_MENDING).then(|| (duty.clone(), batch.clone()))
    }

    pub fn retain(&mut self, keep: impl Fn(SocketAddr) -> bool) {
        self.sending.retain(|addr, _| keep(*addr));
        self.receiving.retain(|addr, _| keep(*addr));
    }
}
