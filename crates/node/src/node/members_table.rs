//! Keeps the `meshrow_members` table current.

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
        let (ledger, liveness) = (running.engine.ledger(), running.engine.liveness(staleness));
        let rows = ledger.members().map(|(id, member)| MemberRow {
            name: member.card.name.clone(),
            region: member.card.region.clone(),
            address: member.card.address.to_string(),
            id: id.to_string(),
            voter: ledger.voters().contains(&id),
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
