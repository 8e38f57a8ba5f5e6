//! One origin's transactions that are here and not yet with the writer.

use std::collections::BTreeMap;

use super::{MAX_WRITER_BYTES, Way};
use crate::control::Control;
use crate::ids::{Address, HlcTimestamp, Micros, TxnId};
use crate::txn::Txn;

/// About how much memory a waiting transaction takes besides its bytes.
pub const OVERHEAD_BYTES: usize = 256;

/// About how much memory a transaction takes. A large one's effects are in a file.
pub fn weight(txn: &Txn) -> usize {
    OVERHEAD_BYTES + txn.encoded_len().min(MAX_WRITER_BYTES)
}

#[derive(Debug)]
pub struct Queue {
    txns: BTreeMap<u64, (Txn, Way)>,
    /// The sum of their weights.
    pub bytes: usize,
    /// Versions up to this one are arrears.
    pub arrears_to: u64,
    /// Its arrears included old transactions. Then all count as arrears until the queue is empty, or
    /// the pushed ones behind them would reach the writer in one lump.
    pub is_backlog: bool,
    pub moved_at: Micros,
    /// Who sent the latest of them, and so is likely to hold what they wait for.
    pub source: Address,
}

impl Queue {
    pub fn new(now: Micros, source: Address) -> Self {
        Self {
            txns: BTreeMap::new(),
            bytes: 0,
            arrears_to: 0,
            is_backlog: false,
            moved_at: now,
            source,
        }
    }

    pub fn has(&self, id: TxnId) -> bool {
        self.txns.contains_key(&id.version)
    }

    pub fn get(&self, id: TxnId) -> Option<&Txn> {
        self.txns.get(&id.version).map(|(txn, _)| txn)
    }

    pub fn head(&self) -> Option<&Txn> {
        self.txns.values().next().map(|(txn, _)| txn)
    }

    /// How far the origin last reported hearing, between its start and any rows or gap.
    pub fn heard_before_rows(&self) -> Micros {
        let unbroken = self.txns.iter().zip(1..).take_while(|((version, _), due)| *version == due);
        let controls = unbroken.map_while(|((_, (txn, _)), _)| txn.control());
        controls.fold(0, |heard, it| if let Control::Report(it) = it { it.heard } else { heard })
    }

    pub fn is_head_live(&self) -> bool {
        self.txns.values().next().is_some_and(|(_, way)| matches!(way, Way::Pushed | Way::Overflow))
    }

    /// The newest transaction, unless it is the head.
    pub fn tail(&self) -> Option<HlcTimestamp> {
        self.txns.values().skip(1).next_back().map(|(txn, _)| txn.stamp())
    }

    /// The versions that it has above `after`, in order.
    pub fn versions(&self, after: u64) -> impl DoubleEndedIterator<Item = u64> {
        self.txns.range(after + 1..).map(|(version, _)| *version)
    }

    /// Its newest version, if it has every one from `first` on.
    pub fn unbroken_until(&self, first: u64) -> Option<u64> {
        let (oldest, newest) = (*self.txns.keys().next()?, *self.txns.keys().next_back()?);
        (oldest == first && newest - oldest == self.txns.len() as u64 - 1).then_some(newest)
    }

    /// Says whether the transaction is the new head.
    pub fn insert(&mut self, txn: Txn, way: Way) -> bool {
        let version = txn.id().version;
        if way == Way::Arrears {
            self.arrears_to = self.arrears_to.max(version);
        }
        self.bytes += weight(&txn);
        self.txns.insert(version, (txn, way));
        self.txns.keys().next() == Some(&version)
    }

    pub fn pop_head(&mut self, now: Micros) -> Option<(Txn, Way)> {
        self.moved_at = now;
        self.txns.pop_first().map(|(_, head)| head).inspect(|(txn, _)| self.bytes -= weight(txn))
    }

    pub fn pop_tail(&mut self) -> Option<(Txn, Way)> {
        self.txns.pop_last().map(|(_, tail)| tail).inspect(|(txn, _)| self.bytes -= weight(txn))
    }

    pub fn txns(&self) -> impl Iterator<Item = &Txn> {
        self.txns.values().map(|(txn, _)| txn)
    }

    pub fn into_txns(self) -> impl Iterator<Item = (Txn, Way)> {
        self.txns.into_values()
    }
}
