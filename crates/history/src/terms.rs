//! A leader keeps the bundles of its terms, as any node keeps its own transactions. They have no old values.

use std::collections::BTreeSet;

use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::txn::Txn;

use crate::{Entry, History, Role, Source};

/// A bundle's client is a list of names.
pub(crate) const BETWEEN_NAMES: &str = ", ";

impl History {
    /// Says whose transactions are in a bundle, before it is committed.
    pub fn note_writers(&self, bundle: HlcTimestamp, mut names: BTreeSet<String>) {
        names.remove("");
        if !names.is_empty() {
            self.writers.lock().insert(bundle, Vec::from_iter(names).join(BETWEEN_NAMES));
        }
    }

    /// Call it before a transaction is applied to `held`. Gives an entry to [add](Self::add), if it needs one.
    pub fn watch_terms(&self, txn: &Txn, held: &FleetState) -> Option<Entry> {
        let is_end = matches!(txn.control(), Some(Control::Decree { decree: Decree::Term(_), .. }));
        let term = held.term().filter(|it| is_end || it.id == txn.id().origin)?;
        let mut runs = self.runs.lock();
        runs.has(term.leader.origin).then_some(())?;
        let end = held.origins().get(&term.id).map_or((0, 0), |it| (it.wrote.time, it.time));
        if is_end || !runs.has(term.id) {
            runs.lead(term.id, end);
            drop(runs);
            self.save_runs_soon();
        }
        let (stamp, rows) = (txn.stamp(), Some(txn.rows()).filter(|it| !it.is_empty())?.clone());
        let mut writers = self.writers.lock();
        *writers = writers.split_off(&stamp);
        let (client, lag) = (writers.remove(&stamp), held.clock().saturating_sub(stamp.time));
        let (client, role) = (client.unwrap_or_default(), Role::Bundle(lag));
        let source = Source { client, role, ..Source::default() };
        Some(Entry { stamp, previous: end.0, source, rows, before: None })
    }
}
