//! The donor's side: packs chunks of the SQLite file, as it was at one moment, when they are due.
//!
//! It copies nothing to the disk that the log syncs on, and holds no read open.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Instant;

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::Address;
use meshrow_core::mapped;
use meshrow_core::transfer::{CHUNK_BYTES, ImageId, Manifest, Message, Route};
use meshrow_store::{Blanked, PageSnapshot};

use super::chunk_spool::Packer;
use super::moment::Moment;
use super::spare::Spare;
use super::{Context, Input};
use crate::Error;
use crate::client::replies::leaving::without_replies;
use crate::directory::backup::JOURNAL_MODE;

/// How much of the log goes along, so that the receiver can serve peers that are a little behind.
const RECENT_LOG: usize = 4 << 20;
/// How many chunks are packed beyond the furthest that has been sent.
const AHEAD: u64 = 16;
/// How many of the last are remembered. A receiver that is further behind has its own packed again.
const REMEMBERED: usize = 96;

/// Whom to send which chunk, or else a probe.
pub type Order = (Address, Option<u64>, Route);

/// An image before compression.
struct Plain {
    id: ImageId,
    pages: Arc<PageSnapshot>,
    blanked: Blanked,
    tail: Vec<u8>,
}

impl Plain {
    fn pack(&self, packer: &mut Packer, buffer: &mut Vec<u8>, index: u64) -> io::Result<Bytes> {
        let (start, db_bytes) = (index * CHUNK_BYTES as u64, self.blanked.bytes());
        buffer.resize(db_bytes.saturating_sub(start).min(CHUNK_BYTES as u64) as usize, 0);
        self.blanked.read(start, buffer)?;
        if index == 0 {
            // A joiner's image is of a shadow, which has no write-ahead log. A node's file must have one.
            buffer[JOURNAL_MODE].fill(2);
        }
        let tail = self.tail.get(start.saturating_sub(db_bytes) as usize..).unwrap_or_default();
        buffer.extend_from_slice(&tail[..tail.len().min(CHUNK_BYTES - buffer.len())]);
        packer.pack(self.id, index, buffer)
    }
}

/// Makes an image, and carries out orders for its chunks until their sender is dropped.
pub fn serve(
    context: &Context,
    (id, with_log): (ImageId, bool),
    orders: &Receiver<Order>,
) -> Result<(), Error> {
    let began = Instant::now();
    let (plain, manifest) = begin(context, id, with_log)?;
    let (pages, chunks, megabytes) =
        (plain.pages.clone(), manifest.chunks(), manifest.total_bytes / 1_000_000);
    tracing::info!("made snapshot {id:016x} of {megabytes} MB in {:.1?}", began.elapsed());
    context.run.tell_snapshots(Input::Made(Box::new(manifest)));

    let state = || Ok((Packer::new()?, Vec::new()));
    let mut packing =
        Spare::start(state, move |(packer, buffer), index| plain.pack(packer, buffer, index))?;
    let (mut last, mut packed, mut wanted) = (VecDeque::<Bytes>::new(), 0, AHEAD);
    loop {
        let order = match orders.try_recv() {
            Err(TryRecvError::Empty) if packed < wanted.min(chunks) => {
                let chunk = packing.run(packed..chunks)?;
                context.run.tell_snapshots(Input::Packed(id, chunk.len()));
                last.drain(..(last.len() + 1).saturating_sub(REMEMBERED));
                last.push_back(chunk);
                packed += 1;
                continue;
            }
            order => order.or_else(|_| orders.recv()),
        };
        let Ok((to, index, route)) = order else { return Ok(()) };
        let Some(index) = index else {
            context.send(to, &Message::Probe(route));
            continue;
        };
        wanted = wanted.max(index + 1 + AHEAD);
        let remembered = (index + last.len() as u64).checked_sub(packed);
        let chunk = match remembered.and_then(|at| last.get(at as usize)) {
            Some(chunk) => chunk.clone(),
            None => packing.run(index..index + 1)?,
        };
        let client = route.ahead.last().copied().unwrap_or(to);
        context.send(to, &Message::Chunk { image: id, index, data: chunk, route });
        if index + 1 == chunks {
            let (took, aside) = (began.elapsed(), pages.bytes_aside() / 1_000_000);
            tracing::info!(
                "sent {client} all of the snapshot by {took:.1?}; {aside} MB have changed"
            );
        }
    }
}

fn begin(context: &Context, id: ImageId, with_log: bool) -> Result<(Plain, Manifest), Error> {
    let Moment { pages, fleet_state, .. } = Moment::take(context.run)?;
    let blanked = match with_log {
        true => Blanked::new(pages.clone())?,
        false => without_replies(pages.clone(), &context.dir.scratch())?,
    };
    // A log without rows hides nothing, and lets its holder prove that it has missed none.
    let has_tail = with_log || !fleet_state.has_had_rows();
    let tail = if has_tail { recent_log(context.log, &fleet_state) } else { Vec::new() };
    let (db_bytes, total_bytes) = (blanked.bytes(), blanked.bytes() + tail.len() as u64);
    Ok((
        Plain { id, pages, blanked, tail },
        Manifest::of_pages(id, fleet_state, db_bytes, total_bytes),
    ))
}

/// The newest encoded transactions that `fleet_state` holds, in log order, each after its length.
pub fn recent_log(log: &meshrow_log::Reader, fleet_state: &FleetState) -> Vec<u8> {
    let (mut txns, mut bytes) = (VecDeque::<Bytes>::new(), 0);
    let records = log.recent(RECENT_LOG as u64).map_while(Result::ok).map(|(_, record)| record);
    for record in records.filter(|record| fleet_state.contains(record.id)) {
        bytes += record.payload.len();
        txns.push_back(record.payload);
        while bytes > RECENT_LOG {
            bytes -= txns.pop_front().map_or(bytes, |oldest| oldest.len());
        }
    }
    let mut tail = Vec::with_capacity(bytes + 4 * txns.len());
    for txn in txns {
        tail.extend_from_slice(&(txn.len() as u32).to_le_bytes());
        tail.extend_from_slice(&txn);
        mapped::confirm(&txn);
    }
    tail
}
