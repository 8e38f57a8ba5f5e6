//! Keeps the `meshrow_members` table current.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::MemberId;
use meshrow_core::overlay::Peer;
use meshrow_store::{MemberRow, set_members};

use super::{Node, unblock};
use crate::follower::encode_members;
use crate::host::Running;

const REFRESH: Duration = Duration::from_secs(1);
/// The pace until the first full verdict, for which health may wait.
const FIRST_REFRESH: Duration = Duration::from_millis(200);
/// What an engine said of the living counts for this long while it says nothing more.
const PATIENCE: Duration = Duration::from_secs(5);
/// In the data directory. It has a line with the id of each member that is known to be dead.
const DEAD_FILE: &str = "dead-members";

/// What the engine says of the members.
#[derive(Clone, Default)]
pub(crate) struct Sighting {
    rows: Vec<MemberRow>,
    dead: BTreeSet<MemberId>,
    has_judged_all: bool,
    peers: Vec<Peer>,
}

/// When the table last had a verdict on every member.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Judged {
    #[default]
    Never,
    Until(Instant),
    Now,
}

impl Sighting {
    pub fn of(running: &Running) -> Self {
        let judged = Self::by(running.engine.fleet_state(), running.member, &running.liveness());
        let (has_judged_all, peers) = (running.has_judged_members(), running.engine.peers());
        Self { has_judged_all, peers, ..judged }
    }

    /// Without an engine, `liveness` is empty.
    pub fn by(fleet_state: &FleetState, me: MemberId, liveness: &BTreeMap<MemberId, bool>) -> Self {
        // A join by name must find one row. So a member that is alive hides one that may not be, and
        // otherwise the last to start hides the others.
        let mut members: Vec<_> = fleet_state.members().collect();
        let rank = |id| liveness.get(&id).map_or(1, |is_alive| 2 * u8::from(*is_alive));
        members.sort_by_key(|(id, member)| (*id == me, rank(*id), member.started));
        let by_name: BTreeMap<_, _> =
            members.into_iter().map(|it| (&it.1.member_info.name, it)).collect();
        let rows = by_name.into_values().map(|(id, member)| MemberRow {
            name: member.member_info.name.clone(),
            region: member.member_info.region.clone(),
            address: member.member_info.address.to_string(),
            id: id.to_string(),
            voter: fleet_state.voters().contains(&id),
            alive: liveness.get(&id).copied(),
            is_self: id == me,
            rtt_ms: None,
        });
        let dead = liveness.iter().filter(|(_, is_alive)| !**is_alive).map(|(id, _)| *id);
        Self { rows: rows.collect(), dead: dead.collect(), ..Self::default() }
    }

    fn forget_the_living(&mut self) {
        self.rows.iter_mut().for_each(|row| _ = row.alive.take_if(|is_alive| *is_alive));
        self.has_judged_all = false;
    }
}

impl Node {
    pub(crate) fn show_member_rows(&self, rows: Vec<MemberRow>) {
        if set_members(rows) {
            self.0.live.members_changed();
            self.0.followers.upstream.set_members(encode_members(&meshrow_store::members()));
        }
    }

    pub(crate) fn show_members(&self, mut sighting: Sighting) {
        let distances = self.0.distances.lock();
        for row in &mut sighting.rows {
            row.rtt_ms = if row.is_self { Some(0) } else { distances.millis(&row.region) };
        }
        drop(distances);
        self.show_member_rows(sighting.rows);
        let mut judged = self.0.judged.lock();
        if sighting.has_judged_all {
            *judged = Judged::Now;
        } else if *judged == Judged::Now {
            *judged = Judged::Until(Instant::now());
        }
    }

    /// Whether the table has had a verdict on every member within this time.
    pub(super) fn has_judged_members(&self, within: Duration) -> bool {
        match *self.0.judged.lock() {
            Judged::Never => false,
            Judged::Until(then) => then.elapsed() <= within,
            Judged::Now => true,
        }
    }

    /// The members that were last known to be dead. Without the file, they are found out again.
    pub(crate) fn saved_deaths(&self) -> BTreeSet<MemberId> {
        let text = fs::read_to_string(self.0.config.dir.join(DEAD_FILE)).unwrap_or_default();
        text.lines().filter_map(|line| line.parse().ok()).collect()
    }

    /// Runs until the node stops.
    pub(crate) async fn follow_members(self) {
        let (mut sighting, mut saved) = (Sighting::default(), self.saved_deaths());
        loop {
            match tokio::time::timeout(PATIENCE, self.0.engine.inspect(Sighting::of)).await {
                Ok(Some(latest)) => sighting = latest,
                _ => sighting.forget_the_living(),
            }
            let pinged = self.0.distances.lock().survey(&std::mem::take(&mut sighting.peers));
            // Until an engine has spoken, the table keeps what the disk said.
            if !sighting.rows.is_empty() {
                self.show_members(sighting.clone());
            }
            if !pinged.is_empty() {
                let ping = self.0.engine.call(move |running| running.ping(&pinged));
                let _ = tokio::time::timeout(PATIENCE, ping).await;
            }
            if sighting.dead != saved && !sighting.rows.is_empty() {
                let (path, dead) = (self.0.config.dir.join(DEAD_FILE), sighting.dead.clone());
                if let Ok(Ok(())) = unblock(move || Ok(save(&path, &dead))).await {
                    saved.clone_from(&sighting.dead);
                }
            }
            let pace = if self.has_judged_members(Duration::MAX) { REFRESH } else { FIRST_REFRESH };
            tokio::select! {
                () = tokio::time::sleep(pace) => {}
                () = self.stopping() => return,
            }
        }
    }
}

/// It need not outlast a power cut, so nothing is synced.
fn save(path: &Path, dead: &BTreeSet<MemberId>) -> io::Result<()> {
    fs::write(path, dead.iter().map(|id| id.to_string() + "\n").collect::<String>())
}
