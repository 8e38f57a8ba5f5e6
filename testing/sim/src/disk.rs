//! What survives a machine's crash: the model of a data directory.

use std::collections::{BTreeSet, VecDeque};

use meshrow_core::consensus::Vote;
use meshrow_core::control::{Control, Decree};
use meshrow_core::engine::{Found, Want};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, NodeKey};
use meshrow_core::rows::{self, Tables};
use meshrow_core::txn::Txn;

use crate::file::File;
use crate::history::Holdings;
use crate::network::Host;
use crate::schema::{Change, Schema};

#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub member: MemberId,
    /// Its node's key, with the name and the host that last used it.
    pub key: Option<(NodeKey, Host, Host)>,
    pub fleet_state: FleetState,
    pub tables: Tables,
    pub schema: Schema,
    pub log: VecDeque<Txn>,
    pub file: File,
    pub vote: Option<Vote>,
    /// What it has accepted of a leader.
    pub bundles: Vec<std::sync::Arc<meshrow_core::term::Bundle>>,
    pub stranded: BTreeSet<HlcTimestamp>,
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
    /// It is such a disk, and the fleet has yet to make it its member's sound one.
    pub is_image: bool,
    /// A run has begun with no mark that covers it, and none has answered since.
    pub is_unvouched: bool,
    /// It was put in another machine than its member's.
    pub is_clone: bool,
    /// Its latest run has stopped cleanly.
    pub has_stopped: bool,
    /// A run has begun without a mark, since an operator last vouched for it.
    pub has_booted: bool,
    /// One of those did not follow a clean stop.
    pub has_lost_power: bool,
}

impl Disk {
    /// Logs and applies a transaction that the fleet state finds ready.
    pub fn commit(&mut self, txn: &Txn, log_limit: usize) {
        self.carry_out(txn);
        self.fleet_state.apply(txn);
        self.note_logged(txn);
        self.append([txn.clone()], log_limit);
    }

    pub(crate) fn carry_out(&mut self, txn: &Txn) {
        match txn.control() {
            None => self.merge_rows(txn.stamp(), txn.rows()),
            Some(Control::Decree { number, decree }) => self.carry_out_decree(*number, decree),
            Some(_) => {}
        }
    }

    /// Does nothing if the fleet state has the decree.
    pub(crate) fn carry_out_decree(&mut self, number: u64, decree: &Decree) {
        if number > self.fleet_state.decree_number()
            && let Some((change, rows)) = decree.schema_change()
            && let Ok((_, change)) = postcard::from_bytes::<(u64, Change)>(change)
        {
            self.schema.apply(change);
            self.schema.trim(&mut self.tables);
            rows.into_iter().for_each(|rows| self.merge_rows(rows.stamp, &rows.effects));
        }
    }

    pub(crate) fn merge_rows(&mut self, stamp: HlcTimestamp, effects: &[u8]) {
        let effects = rows::decode(effects).unwrap_or_default();
        for effect in effects.into_iter().filter_map(|effect| self.schema.fit(effect)) {
            self.tables.merge(stamp, &effect);
        }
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
}
