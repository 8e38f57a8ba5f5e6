//! Keeps the `meshrow_members` table current.
//!
//! To a node that is cut off, every peer looks dead. So a silent member is called dead only once this
//! node has been fresh at a later moment, which shows that it could still reach the voters.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use meshrow_store::{MemberRow, set_members};

use super::Node;
use super::status::members;
use crate::host::Running;

const REFRESH: Duration = Duration::from_secs(1);
/// A node that is staler than this cannot tell whether its peers are down or it is cut off.
const KNOWS_WITHIN: Duration = Duration::from_secs(5);
/// Fresh moments that are further apart than this may have had a cut between them.
const LONGEST_GAP: Duration = Duration::from_millis(2900);
/// The time that a node needs after a cut or a start to find its peers.
const RECOVERY: Duration = Duration::from_secs(3);

/// What the engine says of the members, each with whether it answers.
pub(crate) struct Sighting {
    rows: Vec<MemberRow>,
    stale: Option<Duration>,
}

impl Sighting {
    pub fn of(running: &Running) -> Self {
        let row = |meshrow_api::Member { name, region, address, id, voter, alive, .. }| MemberRow {
            name,
            region,
            address,
            id,
            voter,
            alive: Some(alive),
        };
        Self { rows: members(running).into_iter().map(row).collect(), stale: running.staleness() }
    }
}

#[derive(Default)]
struct Liveness {
    /// By id: what the table says, and since when the member has been silent if it is.
    members: HashMap<String, (Option<bool>, Option<Instant>)>,
    fresh_at: Option<Instant>,
    recovered_at: Option<Instant>,
}

impl Liveness {
    fn judge(&mut self, now: Instant, Sighting { mut rows, stale }: Sighting) -> Vec<MemberRow> {
        let fresh_at = stale.filter(|it| *it <= KNOWS_WITHIN).and_then(|it| now.checked_sub(it));
        let before = std::mem::replace(&mut self.fresh_at, fresh_at);
        if before.zip(fresh_at).is_none_or(|(before, at)| at > before + LONGEST_GAP) {
            self.recovered_at = Some(now + RECOVERY);
        }
        let known = std::mem::take(&mut self.members);
        for row in &mut rows {
            let (said, silent_since) = known.get(&row.id).copied().unwrap_or_default();
            let silent_since = (row.alive == Some(false)).then(|| silent_since.unwrap_or(now));
            row.alive = fresh_at.and(match silent_since {
                None => Some(true),
                Some(_) if fresh_at >= silent_since.max(self.recovered_at) => Some(false),
                Some(_) => said,
            });
            self.members.insert(row.id.clone(), (row.alive, silent_since));
        }
        rows
    }
}

impl Node {
    /// Fills the table for the first time.
    pub(crate) fn show_members(&self, sighting: Sighting) {
        self.set_members(Liveness::default().judge(Instant::now(), sighting));
    }

    fn set_members(&self, rows: Vec<MemberRow>) {
        if set_members(rows) {
            self.0.live.members_changed();
        }
    }

    /// Runs until the node stops.
    pub(crate) async fn follow_members(self) {
        let (mut liveness, mut rows) = (Liveness::default(), Vec::new());
        loop {
            let sighted = tokio::time::timeout(KNOWS_WITHIN, self.0.engine.inspect(Sighting::of));
            let sighting = sighted.await.ok().flatten().unwrap_or(Sighting { rows, stale: None });
            rows = liveness.judge(Instant::now(), sighting);
            self.set_members(rows.clone());
            tokio::select! {
                () = tokio::time::sleep(REFRESH) => {}
                () = self.stopping() => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the table says of a peer each second, given how stale the node is and whether the peer
    /// answers: `+` for alive, `-` for dead and `?` for unknown.
    fn verdicts(stale: &[u64], answers: &str) -> String {
        let (mut liveness, start) = (Liveness::default(), Instant::now() + 100 * REFRESH);
        let verdict = |(second, (stale, answers)): (u32, (&u64, char))| {
            let [name, region, address, id] = Default::default();
            let alive = Some(answers == '+');
            let rows = vec![MemberRow { name, region, address, id, voter: false, alive }];
            let sighting = Sighting { rows, stale: Some(Duration::from_secs(*stale)) };
            let alive = liveness.judge(start + second * REFRESH, sighting)[0].alive;
            alive.map_or('?', |alive| if alive { '+' } else { '-' })
        };
        (0..).zip(stale.iter().zip(answers.chars())).map(verdict).collect()
    }

    #[test]
    fn a_silent_member_is_dead_only_if_this_node_was_not_the_one_cut_off() {
        assert_eq!(verdicts(&[1; 9], "+++++---+"), "++++++--+");
        let long_cut = [1, 1, 1, 1, 2, 3, 4, 5, 6, 7, 1, 1, 1];
        assert_eq!(verdicts(&long_cut, "++++++------+"), "++++++++????+");
        assert_eq!(verdicts(&[1, 1, 1, 1, 2, 3, 4, 0, 1, 1], "++++++---+"), "++++++++++");
        assert_eq!(verdicts(&[1; 6], "------"), "????--");
    }
}
