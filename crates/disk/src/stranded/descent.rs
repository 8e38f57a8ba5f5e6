//! Finds out how far a log that was set aside shares the fleet's schema.

use std::collections::{HashMap, HashSet};

use meshrow_core::control::Control;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::txn::Txn;
use meshrow_log::Reader;
use meshrow_schema::Change;

use super::{Basis, keep_logged};
use crate::directory::identity::Identity;
use crate::{Directory, Error};

/// What an old log shows of the schemas that it was written under.
pub struct Descent {
    log: Reader,
    /// Transactions that the fleet lacks, whose whole past is known and has only the fleet's schema
    /// changes.
    shared: HashSet<HlcTimestamp>,
    /// Up to this version, the node's catalogs were the fleet's.
    pub shared_version: u64,
    /// It has a schema change that the fleet is not known to have made.
    pub has_own_schema: bool,
}

impl Descent {
    /// The `identity` that was set aside with the log stands in for what the log has lost.
    pub fn of(log: Reader, identity: Option<&Identity>, fleet: &FleetState) -> Self {
        let witness = identity.filter(|it| it.shares_schema_with(fleet));
        let (mut shared, mut reached) = (HashSet::new(), HashMap::new());
        let (mut shared_version, mut has_own_schema) = (0, false);
        let records = log.intact_with_standing().filter(|(is_given_up, _)| !is_given_up);
        for txn in records.filter_map(|(_, it)| Txn::decode(it.ok()?.payload).ok()) {
            let (id, is_held) = (txn.id(), fleet.has_record_of(txn.stamp()));
            if let Some(Control::Decree { number, decree }) = txn.control()
                && let Some((change, _)) = decree.schema_change()
            {
                if !fleet.was_decreed(*number, decree).unwrap_or(is_held) {
                    has_own_schema = true;
                    continue;
                }
                let made = Change::decode(change).map_or(0, |it| it.base + 1);
                shared_version = made.max(shared_version);
            }
            let last = reached.entry(id.origin).or_insert_with(|| fleet.version(id.origin));
            let is_known = |dep: &HlcTimestamp| {
                fleet.has_record_of(*dep)
                    || shared.contains(dep)
                    || witness.is_some() && dep.time <= fleet.forgotten()
            };
            if is_held {
                *last = id.version.max(*last);
            } else if witness.is_some_and(|it| it.held(id))
                || id.version == *last + 1 && txn.deps().iter().all(is_known)
            {
                *last = id.version;
                shared.insert(txn.stamp());
            }
        }
        Self { log, shared, shared_version, has_own_schema }
    }

    /// Strands the transactions whose ids surely mean what they do in `live`, the fleet's basis.
    pub fn keep_shared(
        &self,
        dir: &Directory,
        live: &Basis,
        fleet: &FleetState,
    ) -> Result<(), Error> {
        keep_logged(dir, (live, fleet), self.log.intact(), |txn| self.shared.contains(&txn.stamp()))
            .map(drop)
    }
}
