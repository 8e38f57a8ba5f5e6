//! What survives a machine's crash: the model of a data directory.

use std::collections::{BTreeSet, VecDeque};

use meshrow_core::control::Decree;
use meshrow_core::council::Vote;
use meshrow_core::engine::{Found, Want};
use meshrow_core::ids::{MemberId, Stamp};
use meshrow_core::ledger::{Base, Ledger};
use meshrow_core::rows::{self, Tables};
use meshrow_core::txn::Txn;

use crate::history::Holdings;
use crate::schema::{Change, Schema};

#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub member: MemberId,
    pub ledger: Ledger,
    pub tables: Tables,
    pub schema: Schema,
    pub log: VecDeque<Txn>,
    pub vote: Option<Vote>,
    pub stranded: BTreeSet<Stamp>,
    pub past: Past,
}

/// What the checks know about a disk and its node does not.
#[derive(Clone, Debug, Default)]
pub struct Past {
    /// Changes whenever the machine's disk stops being the one that it was writing to.
    pub lineage: u64,
    /// All that readers were shown and writers were told.
    pub shown: Holdings,
    /// It has answered clients as this member.
    pub served: bool,
    /// It was rolled back or cloned beneath the file system, so it may have to give up its state.
    pub tampered: bool,
    /// It was put in another machine than its member's.
    pub is_clone: bool,
}

impl Disk {
    /// Logs and applies a transaction that the ledger finds ready.
    pub fn commit(&mut self, txn: &Txn, log_limit: usize) {
        let (mut stamp, mut effects) = (txn.stamp(), txn.rows());
        if let Some((change, rows)) = self.ledger.apply(txn).and_then(Decree::schema_change)
            && let Ok((_, change)) = postcard::from_bytes::<(u64, Change)>(change)
        {
            self.schema.apply(change);
            self.schema.trim(&mut self.tables);
            (stamp, effects) = rows.map_or((stamp, effects), |rows| (rows.stamp, &rows.effects));
        }
        let effects = rows::decode(effects).unwrap_or_default();
        for effect in effects.into_iter().filter_map(|effect| self.schema.fit(effect)) {
            self.tables.merge(stamp, &effect);
        }
        self.append([txn.clone()], log_limit);
    }

    pub fn append(&mut self, txns: impl IntoIterator<Item = Txn>, log_limit: usize) {
        self.log.extend(txns);
        self.log.drain(..self.log.len().saturating_sub(log_limit));
    }

    /// Answers a pull as the real log does: only if it has every wanted version.
    pub fn serve(&self, wants: &[Want], budget_bytes: usize) -> Found {
        let is_wanted = |txn: &&Txn| {
            let id = txn.id();
            wants
                .iter()
                .any(|w| w.origin == id.origin && w.after < id.version && id.version <= w.until)
        };
        let wanted: Vec<_> = self.log.iter().filter(is_wanted).collect();
        let count = wants.iter().map(|want| want.until - want.after).fold(0, u64::saturating_add);
        if (wanted.len() as u64) < count {
            return Found::Gone;
        }
        let (mut txns, mut bytes, mut remaining_bytes) = (Vec::new(), 0, 0);
        for txn in wanted {
            if bytes < budget_bytes {
                bytes += txn.encoded_len();
                txns.push(txn.clone());
            } else {
                remaining_bytes += txn.encoded_len() as u64;
            }
        }
        Found::Txns { txns, remaining_bytes, snapshot_bytes: 100 * self.tables.rows.len() as u64 }
    }

    /// Merges in what a donor remembers beyond `base`.
    pub fn merge_changes(&mut self, donor: &Self, base: &Base, merged: Ledger) {
        self.tables.absorb(&donor.tables, |stamp| base.holds(stamp) || self.ledger.holds(stamp));
        self.schema.trim(&mut self.tables);
        self.ledger = merged;
    }

    /// Takes a donor's state and merges in what only this disk holds.
    pub fn merge(&mut self, donor: &Self, merged: Ledger) {
        let mut tables = donor.tables.clone();
        tables.absorb(&self.tables, |stamp| donor.ledger.holds(stamp));
        if donor.ledger.schema_number() > self.ledger.schema_number() {
            self.schema = donor.schema.clone();
        }
        self.schema.trim(&mut tables);
        (self.tables, self.ledger) = (tables, merged);
    }
}
