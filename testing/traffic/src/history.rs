//! Every transaction that was made, kept once. It stands in for all the nodes' logs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{OnceLock, RwLock, RwLockReadGuard};

use meshrow_core::author::Author;
use meshrow_core::control::{Control, MemberInfo};
use meshrow_core::engine::{Found, Want};
use meshrow_core::fleet_state::{Base, FleetState};
use meshrow_core::ids::{Address, FleetId, MemberId, Micros, OriginId, SECOND, TxnId};
use meshrow_core::transfer::ImageId;
use meshrow_core::txn::Txn;

use super::node::Node;
use super::scenario::{Scenario, Script};
use super::snapshots::{self, Size};
use super::{World, gap};

/// The wall clock when a run begins, so that stamps are as long as real ones.
pub const EPOCH: Micros = 1_800_000_000 * SECOND;

/// Origins' numbers times this are their ids, which shorten in tokens as random ones do.
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
/// Its inverse, which gives the numbers back.
const GATHER: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(SCATTER.wrapping_mul(GATHER) == 1);

pub fn address(node: usize) -> Address {
    ([127, 0, (node / 256) as u8, node as u8], 7481).into()
}

pub fn node_at(address: Address) -> usize {
    let Address::Ip(std::net::SocketAddr::V4(address)) = address else {
        unreachable!("all addresses are IPv4")
    };
    address.ip().to_bits() as usize & 0xffff
}

pub fn member(node: usize) -> MemberId {
    MemberId(node as u64 + 1)
}

/// A node's origin before its restart, or after.
pub fn origin(node: usize, restarted: bool) -> OriginId {
    OriginId((2 * node as u64 + u64::from(restarted)).wrapping_mul(SCATTER))
}

pub fn member_info(script: &Script, node: usize) -> MemberInfo {
    let (name, region) = (format!("n{node}"), script.label(node).into());
    MemberInfo { name, region, address: address(node), http: String::new() }
}

/// A transaction, and its place among the script's writes if a client made it.
type Entry = (Txn, Option<usize>);

pub struct History {
    /// What each side holds at the start.
    pub apart: Vec<FleetState>,
    /// Each origin's last transaction of the gap.
    gap_ends: Vec<TxnId>,
    /// The same of those that there were when the sides met.
    at_turn: OnceLock<Vec<TxnId>>,
    rows_per_txn: u64,
    /// Whether each side's logs reach back to the gap's start.
    is_logged: Vec<bool>,
    founded: FleetState,
    origins: Vec<RwLock<Vec<Entry>>>,
    images: RwLock<BTreeMap<ImageId, Size>>,
}

impl History {
    pub fn new(script: &Script) -> Self {
        let nodes = script.place_of.len();
        let origins = (0..2 * nodes).map(|_| RwLock::default()).collect();
        let (apart, gap_ends, at_turn, is_logged, founded, images) = Default::default();
        let rows_per_txn = script.gap.rows_per_txn;
        let mut history =
            Self { apart, gap_ends, at_turn, rows_per_txn, is_logged, founded, origins, images };
        let author = |node| Author::new(origin(node, false));
        history.found(author(0).found(
            EPOCH - SECOND - script.gap.span,
            FleetId(1),
            member(0),
            member_info(script, 0),
        ));
        for node in 1..nodes {
            let (member, member_info) = (member(node), member_info(script, node));
            let join = Control::Join { member, member_info: member_info.clone() };
            for (by, control) in [(0, join), (node, Control::Start { member, member_info })] {
                let txn = author(by).control(&history.founded, 0, control);
                history.found(txn.expect("a new member can join and start"));
            }
        }
        (0..script.sides()).for_each(|side| history.write_gap(side, script));
        history
    }

    fn write_gap(&mut self, side: usize, script: &Script) {
        let (mut held, mut txns) = (self.founded.clone(), 0);
        let counts = script.gap.txns.iter().copied().enumerate();
        for (node, count) in counts.filter(|it| script.side_of(it.0) == side && it.1 > 0) {
            let origin = origin(node, false);
            for step in 0..count {
                let time =
                    EPOCH - script.gap.span + script.gap.span * step / count + node as Micros;
                let id = TxnId { origin, version: held.version(origin) + 1 };
                let txn = Txn::of_rows(id, time, Vec::new(), script.gap.effects.clone());
                held.apply(&txn);
                self.record(txn, None);
            }
            self.gap_ends.push(TxnId { origin, version: held.version(origin) });
            txns += count;
        }
        let file_bytes = gap::file_bytes(script.setup.rows, txns * script.gap.rows_per_txn);
        self.is_logged.push(txns * script.gap.effects.len() as u64 <= gap::log_bytes(file_bytes));
        self.apart.push(held);
    }

    /// Call it when the sides meet.
    pub fn end_gap(&self) {
        self.at_turn.get_or_init(|| {
            let last = |origin| self.log(OriginId(SCATTER.wrapping_mul(origin))).last().cloned();
            (0..self.origins.len() as u64).filter_map(last).map(|entry| entry.0.id()).collect()
        });
    }

    /// Whether a node holds all that was written before that.
    pub fn is_gap_in(&self, held: &FleetState, script: &Script) -> bool {
        let is_written_live = script.setup.scenario == Scenario::Outage;
        let ends = if is_written_live { self.at_turn.get() } else { Some(&self.gap_ends) };
        ends.is_some_and(|ends| ends.iter().all(|end| held.contains(*end)))
    }

    /// How many of the gap's row changes a node holds.
    pub fn gap_rows_in(&self, held: &FleetState) -> u64 {
        let txns = |end: &TxnId| {
            held.version(end.origin).min(end.version) - self.founded.version(end.origin)
        };
        self.gap_ends.iter().map(txns).sum::<u64>() * self.rows_per_txn
    }

    /// The row changes that `held` has beyond `base`.
    pub fn rows_beyond(&self, held: &FleetState, base: &Base, script: &Script) -> u64 {
        let of = |origin: &OriginId| -> u64 {
            let log = self.log(*origin);
            let newest_first = log[..held.version(*origin) as usize].iter().rev();
            let beyond = newest_first.take_while(|entry| !base.holds(entry.0.stamp()));
            beyond.map(|entry| rows_of(entry, script)).sum()
        };
        held.origins().keys().map(of).sum()
    }

    /// The script's writes that `new` holds and `old` does not.
    pub fn writes_between(&self, old: &FleetState, new: &FleetState) -> Vec<usize> {
        let of = |origin: &OriginId| -> Vec<_> {
            let versions = old.version(*origin) as usize..new.version(*origin) as usize;
            self.log(*origin)[versions].iter().filter_map(|entry| entry.1).collect()
        };
        new.origins().keys().flat_map(of).collect()
    }

    pub fn rows(&self, id: TxnId, script: &Script) -> u64 {
        rows_of(&self.log(id.origin)[id.version as usize - 1], script)
    }

    pub fn add_image(&self, image: ImageId, size: Size) {
        self.images.write().expect("no thread has panicked").insert(image, size);
    }

    pub fn image(&self, image: ImageId) -> Size {
        self.images.read().expect("no thread has panicked")[&image]
    }

    fn found(&mut self, txn: Txn) {
        self.founded.apply(&txn);
        self.record(txn, None);
    }

    pub fn record(&self, txn: Txn, write: Option<usize>) {
        let log = &self.origins[txn.id().origin.0.wrapping_mul(GATHER) as usize];
        log.write().expect("no thread has panicked").push((txn, write));
    }

    pub fn txn(&self, id: TxnId) -> Txn {
        self.log(id.origin)[id.version as usize - 1].0.clone()
    }

    pub fn write(&self, id: TxnId) -> Option<usize> {
        self.log(id.origin)[id.version as usize - 1].1
    }

    /// The encoded size of the transactions that were made during a span of the run.
    pub fn bytes_between(&self, span: Range<Micros>) -> usize {
        let within = |txn: &&Txn| span.contains(&txn.stamp().time.wrapping_sub(EPOCH));
        let of = |origin| -> usize {
            self.log(OriginId(SCATTER.wrapping_mul(origin)))
                .iter()
                .map(|e| &e.0)
                .filter(within)
                .map(Txn::encoded_len)
                .sum()
        };
        (0..self.origins.len() as u64).map(of).sum()
    }

    pub fn serve(&self, node: &Node, wants: &[Want], budget: usize, world: &World) -> Found {
        // What a snapshot brought is in no log.
        let is_gone = |want: &Want| {
            let side = world.script.side_of(want.origin.0.wrapping_mul(GATHER) as usize / 2);
            let is_merged = want.after < node.merged.get(&want.origin).copied().unwrap_or(0);
            match self.log(want.origin)[want.after as usize].0.stamp().time {
                ..EPOCH => is_merged || !self.is_logged[side],
                // It brings some log along, but less than a burst makes.
                _ => is_merged && world.script.sides() == 1,
            }
        };
        if wants.iter().any(is_gone) {
            return Found::Gone;
        }
        let mut txns = Vec::new();
        for want in wants {
            let log = self.log(want.origin);
            txns.extend(log[want.after as usize..want.until as usize].iter().map(|e| e.0.clone()));
        }
        txns.sort_by_key(Txn::stamp);
        let mut bytes = 0;
        let fits = |txn: &&Txn| {
            let before = bytes;
            bytes += txn.encoded_len();
            before < budget
        };
        let rest = txns.split_off(txns.iter().take_while(fits).count());
        let remaining_bytes = rest.iter().map(|txn| txn.encoded_len() as u64).sum();
        let snapshot_bytes = snapshots::file_bytes(node.engine.fleet_state(), world);
        Found::Txns { txns, remaining_bytes, snapshot_bytes }
    }

    fn log(&self, origin: OriginId) -> RwLockReadGuard<'_, Vec<Entry>> {
        self.origins[origin.0.wrapping_mul(GATHER) as usize].read().expect("no thread has panicked")
    }
}

fn rows_of((txn, write): &Entry, script: &Script) -> u64 {
    let of_gap = if txn.control().is_none() { script.gap.rows_per_txn } else { 0 };
    write.map_or(of_gap, |write| script.writes[write].rows)
}
