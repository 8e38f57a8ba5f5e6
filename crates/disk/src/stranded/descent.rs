//! Finds out how far a log that was set aside shares the fleet's schema.

use std::collections::{HashMap, HashSet};

use meshrow_core::control::Control;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, TxnId};
use meshrow_core::rows::EffectReader;
use meshrow_core::txn::Txn;
use meshrow_log::Reader;
use meshrow_schema::{Catalog, Change, Fit};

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
    /// The node had the fleet's present schema. Whatever it made of that, each of the fleet's ids then
    /// meant the same to it, since none is used twice.
    had_present_schema: bool,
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
        let had_present_schema = identity.is_some_and(|it| has_reported_schema(it, fleet));
        Self { log, shared, shared_version, has_own_schema, had_present_schema }
    }

    /// Strands the transactions whose ids surely mean what they do in `live`, the fleet's basis.
    pub fn keep_shared(
        &self,
        dir: &Directory,
        live: &Basis,
        fleet: &FleetState,
    ) -> Result<(), Error> {
        let is_shared = |txn: &Txn| self.shared.contains(&txn.stamp());
        keep_logged(dir, (live, fleet), self.log.intact(), is_shared)?;
        if self.had_present_schema {
            // It may have changed its schema since, so these need force and meet the constraints again.
            let basis = Basis { catalog: live.catalog.clone(), is_unproven: true, ..*live };
            let fits = |txn: &Txn| {
                !fleet.has_record_of(txn.stamp()) && has_only_ids_of(&live.catalog, txn)
            };
            keep_logged(dir, (&basis, fleet), self.log.intact(), fits)?;
        }
        Ok(())
    }
}

/// Whether the fleet holds a report by this very disk from after its last schema change.
fn has_reported_schema(identity: &Identity, fleet: &FleetState) -> bool {
    let member = fleet.member(identity.member).filter(|_| identity.fleet == fleet.fleet());
    let run =
        member.filter(|it| it.report().decree >= fleet.schema_number()).and_then(|it| it.started);
    run.is_some_and(|HlcTimestamp { origin, .. }| {
        identity.held(TxnId { origin, version: fleet.version(origin) })
    })
}

fn has_only_ids_of(catalog: &Catalog, txn: &Txn) -> bool {
    let mut effects = EffectReader::new(txn.rows());
    while let Ok(Some(effect)) = effects.read() {
        if catalog.fit(effect.table, effect.columns()) == Fit::Unknown {
            return false;
        }
    }
    true
}
