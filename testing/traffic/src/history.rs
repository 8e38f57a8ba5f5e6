//! Every transaction that was made, kept once. It stands in for all the nodes' logs.

use std::ops::Range;
use std::sync::{RwLock, RwLockReadGuard};

use meshrow_core::author::Author;
use meshrow_core::control::{Control, MemberInfo};
use meshrow_core::engine::{Found, Want};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{Address, FleetId, MemberId, Micros, OriginId, SECOND, TxnId};
use meshrow_core::txn::Txn;

use super::scenario::Script;

/// The wall clock when a run begins, so that stamps are as long as real ones.
pub const EPOCH: Micros = 1_800_000_000 * SECOND;
/// About what a node of 4M rows holds.
const SNAPSHOT_BYTES: u64 = 900 << 20;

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
    /// What every node holds at the start.
    pub founded: FleetState,
    origins: Vec<RwLock<Vec<Entry>>>,
}

impl History {
    pub fn new(script: &Script) -> Self {
        let nodes = script.place_of.len();
        let origins = (0..2 * nodes).map(|_| RwLock::default()).collect();
        let mut history = Self { founded: FleetState::default(), origins };
        let author = |node| Author::new(origin(node, false));
        history.found(author(0).found(
            EPOCH - SECOND,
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
        history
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

    /// The script's writes that were made: a node that is down makes none.
    pub fn writes(&self) -> Vec<usize> {
        let of = |origin| {
            self.log(OriginId(SCATTER.wrapping_mul(origin)))
                .iter()
                .filter_map(|e| e.1)
                .collect::<Vec<_>>()
        };
        (0..self.origins.len() as u64).flat_map(of).collect()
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

    pub fn serve(&self, wants: &[Want], budget: usize) -> Found {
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
        Found::Txns { txns, remaining_bytes, snapshot_bytes: SNAPSHOT_BYTES }
    }

    fn log(&self, origin: OriginId) -> RwLockReadGuard<'_, Vec<Entry>> {
        self.origins[origin.0.wrapping_mul(GATHER) as usize].read().expect("no thread has panicked")
    }
}
