//! Keeps the `meshrow_members` table current.

use std::collections::BTreeMap;
use std::time::Duration;

use meshrow_store::{MemberRow, set_members};

use super::Node;
use crate::host::Running;

const REFRESH: Duration = Duration::from_secs(1);
/// What an engine said counts for this long while it says nothing more.
const PATIENCE: Duration = Duration::from_secs(5);

/// What the engine says of the members.
pub(crate) struct Sighting(Vec<MemberRow>);

impl Sighting {
    pub fn of(running: &Running) -> Self {
        let staleness = running.staleness().map(|it| it.as_micros() as u64);
        let (fleet_state, liveness) =
            (running.engine.fleet_state(), running.engine.liveness(staleness));
        // A join by name must find one row. So a member that is alive hides one that may not be, and
        // otherwise the last to start hides the others.
        let mut members: Vec<_> = fleet_state.members().collect();
        let rank = |id| liveness.get(&id).map_or(1, |is_alive| 2 * u8::from(*is_alive));
        members.sort_by_key(|(id, member)| (rank(*id), member.started));
        let by_name: BTreeMap<_, _> =
            members.into_iter().map(|it| (&it.1.member_info.name, it)).collect();
        let rows = by_name.into_values().map(|(id, member)| MemberRow {
            name: member.member_info.name.clone(),
            region: member.member_info.region.clone(),
            address: member.member_info.address.to_string(),
            id: id.to_string(),
            voter: fleet_state.voters().contains(&id),
            alive: liveness.get(&id).copied(),
        });
        Self(rows.collect())
    }
}

impl Node {
    pub(crate) fn show_members(&self, Sighting(rows): Sighting) {
        if set_members(rows) {
            self.0.live.members_changed();
        }
    }

    /// Runs until the node stops.
    pub(crate) async fn follow_members(self) {
        let mut rows: Vec<MemberRow> = Vec::new();
        loop {
            match tokio::time::timeout(PATIENCE, self.0.engine.inspect(Sighting::of)).await {
                Ok(Some(sighting)) => rows = sighting.0,
                _ => rows.iter_mut().for_each(|row| row.alive = None),
            }
            self.show_members(Sighting(rows.clone()));
            tokio::select! {
                () = tokio::time::sleep(REFRESH) => {}
                () = self.stopping() => return,
            }
        }
    }
}
