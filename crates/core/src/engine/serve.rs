//! Answers peers' pulls from the log.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use super::inbox::MAX_ARREARS_BYTES;
use super::outbox::Outbox;
use super::{Action, Found, Lane, Want};
use crate::ids::OriginId;
use crate::ledger::Ledger;
use crate::txn::{PIECE_BYTES, Piece, Txn};
use crate::wire::{Left, Message, Pull, Pulled, Rest, Summary};

/// The most that one answer carries.
pub const MAX_PULL_BYTES: u32 = 4 << 20;
/// A longer answer begins with an empty part, which tells the asker at once that the rest is coming.
const PROMPT_BYTES: usize = 4 << 10;
/// Pulls beyond this many at once get an empty answer, and their senders go elsewhere.
const MAX_SERVING: usize = 128;

#[derive(Debug, Default)]
pub struct Server {
    serving: BTreeMap<u64, (SocketAddr, Pull)>,
    requests: u64,
    /// For each origin, the version after which the log may lack something: a pull for it found
    /// nothing, and none has been served since.
    gone: BTreeMap<OriginId, u64>,
}

impl Server {
    /// Whether a peer needs what the log may lack, and so a snapshot.
    pub fn falls_short_of(&self, peer: &Summary, held: &Ledger) -> bool {
        self.gone
            .iter()
            .any(|(origin, after)| !held.is_closed(*origin) && peer.version(*origin) <= *after)
    }

    pub fn on_pull(&mut self, from: SocketAddr, mut pull: Pull, held: &Ledger, out: &mut Outbox) {
        let clip = |want: Want| Want { until: want.until.min(held.version(want.origin)), ..want };
        pull.wants =
            pull.wants.drain(..).map(clip).filter(|want| want.after < want.until).collect();
        let wants = pull.wants.clone();
        if wants.is_empty() || self.serving.len() >= MAX_SERVING {
            return answer(from, pull.request, Vec::new(), Rest::Nothing, out);
        }
        if self.gone.len() > held.origins().len() {
            self.gone.retain(|origin, _| held.origins().contains_key(origin));
        }
        self.requests += 1;
        pull.budget_bytes = pull.budget_bytes.clamp(1, MAX_PULL_BYTES);
        let budget_bytes = pull.budget_bytes as usize;
        self.serving.insert(self.requests, (from, pull));
        out.act(Action::Serve { request: self.requests, wants, budget_bytes });
    }

    pub fn on_served(&mut self, request: u64, found: Found, out: &mut Outbox) {
        let Some((to, pull)) = self.serving.remove(&request) else { return };
        let request = pull.request;
        let Found::Txns { txns, remaining_bytes, snapshot_bytes } = found else {
            for want in &pull.wants {
                let after = self.gone.entry(want.origin).or_default();
                *after = want.after.max(*after);
            }
            return answer(to, request, Vec::new(), Rest::Gone, out);
        };
        for id in txns.iter().map(Txn::id) {
            if self.gone.get(&id.origin) == Some(&(id.version - 1)) {
                self.gone.remove(&id.origin);
            }
        }
        let resume: BTreeMap<_, _> = pull.resume.into_iter().collect();
        let mut all = txns.iter().flat_map(|txn| lacked_pieces(txn, resume.get(&txn.id())));
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while bytes < pull.budget_bytes as usize
            && let Some(piece) = all.next()
        {
            bytes += piece.data.len();
            pieces.push(piece);
        }
        let rest = if remaining_bytes > 0 || all.next().is_some() {
            Rest::More(Left { log_bytes: remaining_bytes, file_bytes: snapshot_bytes })
        } else {
            Rest::Nothing
        };
        answer(to, request, pieces, rest, out);
    }
}

/// All of a transaction's pieces, or those in `lacked`.
fn lacked_pieces(txn: &Txn, lacked: Option<&Vec<Range<u32>>>) -> impl Iterator<Item = Piece> {
    let all = lacked.is_none().then_some(0..u32::MAX);
    let ranges = all.into_iter().chain(lacked.into_iter().flatten().cloned());
    ranges.flat_map(|range| txn.pieces(range.start).take(range.len()))
}

fn answer(to: SocketAddr, request: u64, pieces: Vec<Piece>, rest: Rest, out: &mut Outbox) {
    let bytes: usize = pieces.iter().map(|piece| piece.data.len()).sum();
    let lane = if bytes > PIECE_BYTES { Lane::Bulk } else { Lane::Live };
    let is_long = bytes > MAX_ARREARS_BYTES;
    let mut send = |lane, pieces, rest| {
        out.send_on(lane, to, Message::Pulled(Pulled { request, pieces, is_long, rest }));
    };
    if bytes > PROMPT_BYTES {
        send(Lane::Live, Vec::new(), None);
    }
    let (mut part, mut part_bytes) = (Vec::new(), 0);
    for piece in pieces {
        if part_bytes + piece.data.len() > PIECE_BYTES {
            send(lane, std::mem::take(&mut part), None);
            part_bytes = 0;
        }
        part_bytes += piece.data.len();
        part.push(piece);
    }
    send(lane, part, Some(rest));
}
