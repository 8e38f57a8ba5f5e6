//! Keeps the `meshrow_members` table current.

use std::time::Duration;

use meshrow_store::{MemberRow, set_members};

use super::Node;
use super::status::members;
use crate::host::Running;

const REFRESH: Duration = Duration::from_secs(1);
/// A node that is staler than this cannot tell whether its peers are down or it is cut off.
const KNOWS_WITHIN: Duration = Duration::from_secs(5);

pub(crate) fn member_rows(running: &Running) -> Vec<MemberRow> {
    let knows = running.staleness().is_some_and(|stale| stale <= KNOWS_WITHIN);
    let row = |meshrow_api::Member { name, region, address, id, voter, alive, .. }| MemberRow {
        name,
        region,
        address,
        id,
        voter,
        alive: knows.then_some(alive),
    };
    members(running).into_iter().map(row).collect()
}

impl Node {
    pub(crate) fn show_members(&self, rows: Vec<MemberRow>) {
        if set_members(rows) {
            self.0.live.members_changed();
        }
    }

    /// Runs until the node stops.
    pub(crate) async fn follow_members(self) {
        let mut rows = Vec::new();
        loop {
            match tokio::time::timeout(KNOWS_WITHIN, self.0.engine.inspect(member_rows)).await {
                Ok(Some(current)) => rows = current,
                _ => rows.iter_mut().for_each(|row| row.alive = None),
            }
            self.show_members(rows.clone());
            tokio::select! {
                () = tokio::time::sleep(REFRESH) => {}
                () = self.stopping() => return,
            }
        }
    }
}
