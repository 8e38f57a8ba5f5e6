//! What a node says about itself and its fleet.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Counters, Member, Members, Peer, Region, Relay, Status};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::overlay;
use meshrow_core::transfer::Progress;
use meshrow_net::Transport;

use super::member_warnings::{self, Limits};
use super::{Node, troubles};
use crate::Caller;
use crate::host::Running;
use crate::lag::LagMeter;
use crate::usage::process_counters;

/// How long status waits for the engine, before it makes do with what that last said.
const ENGINE_PATIENCE: Duration = Duration::from_secs(3);

const WITHHELD: &str =
    "there is a warning about rows, which only a token that reads every table can see";

/// Status must answer though the disk does not.
const SCHEMA_PATIENCE: Duration = Duration::from_millis(500);

/// What the engine last told status, and when.
#[derive(Default)]
pub(super) struct LastView(parking_lot::Mutex<Option<(Status, prometheus::Histogram, Instant)>>);

impl Node {
    /// Works in every state. What only the engine knows is empty while there is none.
    pub async fn status(&self, caller: &Caller) -> Status {
        let fleet = match self.follower_view() {
            Some(view) => view,
            None => self.with_troubles(self.engine_view().await).await,
        };
        let (config, health, disk) = (&self.0.config, self.verdict().await, self.0.disk.stats());
        let links = self.0.transport.as_ref().map(Transport::counters).unwrap_or_default();
        let schema = tokio::time::timeout(SCHEMA_PATIENCE, self.latest_schema()).await;
        let loose_indexes = schema.ok().and_then(Result::ok).map(|it| it.catalog().loose_indexes());
        // These warnings may name tables and keys.
        let of_rows = |warning| if caller.reads_all() { warning } else { WITHHELD.to_owned() };
        Status {
            name: config.name.clone(),
            region: config.region.clone(),
            state: health.state,
            reason: health.reason,
            version: env!("CARGO_PKG_VERSION").into(),
            db_path: self.0.disk.db_path().display().to_string(),
            pid: std::process::id(),
            uptime_seconds: self.0.started.elapsed().as_secs_f64(),
            markers: disk.tombstones,
            lost_inserts: disk.lost_inserts,
            stranded: disk.stranded,
            subscriptions: self.0.live.count() as u64,
            followers: self.0.followers.upstream.streams() as u64,
            leases: self.lease_count(),
            expiry_overdue_seconds: self.overdue_seconds(),
            snapshot: disk.catch_up.map(snapshot_status),
            diverged: !disk.refused.is_empty(),
            warnings: (self.estranged_warning().into_iter())
                .chain(self.0.transport.iter().flat_map(Transport::narrow_paths))
                .chain(self.stalled_vote())
                .chain(self.0.reload_warning.lock().clone())
                .chain(self.certificate_warning())
                .chain(disk.refused.into_iter().map(of_rows))
                .chain(disk.snapshot_error)
                .chain(stranded_warning(disk.stranded))
                .chain(disk.unsalvaged)
                .chain(disk.held_read)
                .chain(disk.stalls)
                .chain(disk.log_damage)
                .chain(disk.uncomputable.into_iter().map(of_rows))
                .chain(loose_indexes.into_iter().flatten().map(of_rows))
                .chain(self.lease_warnings().into_iter().map(of_rows))
                .chain(self.0.dns.warning().map(of_rows))
                .chain(fleet.warnings)
                .collect(),
            rows_per_second: self.rows_per_second(disk.rows_applied),
            backlog: fleet.backlog.max(disk.queued),
            counters: Counters {
                peer_bytes_in: links.bytes_in + links.datagram_bytes_in,
                peer_bytes_out: links.bytes_out + links.datagram_bytes_out,
                peer_bytes_queued: links.bytes_queued,
                peer_frames_in: links.frames_in,
                peer_frames_out: links.frames_out,
                datagrams_in: links.datagrams_in,
                datagrams_out: links.datagrams_out,
                frames_diverted: links.frames_diverted,
                udp_peers: links.udp_peers,
                tcp_only_peers: links.tcp_only_peers,
                rows_applied: disk.rows_applied,
                rows_through_sql: meshrow_store::rows_through_sql(),
                writes_evaluated: disk.evaluated,
                writes_run_again: disk.run_again,
                db_bytes: disk.db_bytes,
                piece_bytes_in: disk.piece_bytes_in,
                snapshots_made: disk.snapshots_made,
                snapshots_installed: disk.snapshots_installed,
                snapshot_bytes_out: disk.snapshot_bytes_out,
                snapshot_bytes_forwarded: disk.snapshot_bytes_forwarded,
                rows_mended: disk.rows_mended,
                pushes: fleet.counters.pushes,
                duplicate_pushes: fleet.counters.duplicate_pushes,
                ..process_counters()
            },
            ..fleet
        }
    }

    async fn with_troubles(&self, mut status: Status) -> Status {
        status.behind = status.behind.map(|it| self.0.troubles.explain(it));
        let troubles = self.peers_troubles(!status.is_stale()).await;
        status.knows_troubles = troubles.is_some() || status.peers.is_empty();
        let mut troubles = troubles.unwrap_or_default();
        for peer in &mut status.peers {
            peer.down_seconds = (!peer.alive).then(|| self.0.troubles.down_seconds(&peer.address));
            peer.trouble = troubles.remove(&peer.address).or(peer.trouble.take());
            let behind = peer.trouble.as_ref().and_then(|it| it.behind);
            peer.behind = behind.map_or(0, |it| it.transactions);
        }
        status
    }

    async fn engine_view(&self) -> Status {
        let region = self.0.config.region.clone();
        let limits = Limits::of(&self.0.config);
        let view = self.0.engine.inspect(move |running| {
            (fleet_status(running, region, limits), running.lag.histogram.clone(), Instant::now())
        });
        let answer = tokio::time::timeout(ENGINE_PATIENCE, view).await;
        let mut last = self.0.last_view.0.lock();
        let is_current = answer.map(|view| *last = view).is_ok();
        let Some((status, _, at)) = &*last else { return Status::default() };
        let mut status = status.clone();
        if !is_current {
            let age = at.elapsed();
            status.view_age_seconds = Some(age.as_secs_f64());
            status.stale_seconds = status.stale_seconds.map(|stale| stale + age.as_secs_f64());
            status.warnings.push(format!(
                "this node's engine does not answer, so its view of the fleet is {} s old",
                age.as_secs()
            ));
        }
        status
    }

    /// That of the engine which last answered [`status`](Self::status).
    pub(crate) fn lag_histogram(&self) -> Option<prometheus::Histogram> {
        let of_follower = self.0.follower.as_ref().map(|it| it.lag.histogram());
        of_follower.or_else(|| Some(self.0.last_view.0.lock().as_ref()?.1.clone()))
    }

    pub async fn members(&self) -> Result<Members, ApiError> {
        self.readers()?;
        let mut members = self.0.engine.inspect(members).await.ok_or_else(|| self.not_ready())?;
        members.sort_by(|a, b| by_name(&a.name).cmp(&by_name(&b.name)));
        Ok(Members { members })
    }
}

fn snapshot_status(catch_up: meshrow_disk::CatchUp) -> meshrow_api::Snapshot {
    let (done_bytes, total_bytes) = match catch_up.progress {
        Progress::Looking => (0, 0),
        Progress::Fetching { done, total, .. } => (done, total),
        Progress::Installing { total } => (total, total),
    };
    let seconds_left = catch_up.time_left().map(|left| left.as_secs_f64());
    meshrow_api::Snapshot { progress: catch_up.to_string(), done_bytes, total_bytes, seconds_left }
}

/// Sorts `n9` before `n10`.
pub(super) fn by_name(name: &str) -> (&str, usize, &str) {
    (name.trim_end_matches(|c: char| c.is_ascii_digit()), name.len(), name)
}

fn overloaded_links_warning(regions: &[String], own: &str) -> Option<String> {
    let named = match regions {
        [] => return None,
        [a, b, c, rest @ ..] if !rest.is_empty() => {
            format!("{a}, {b}, {c} and {} more", rest.len())
        }
        all => all.join(", "),
    };
    Some(format!(
        "the link into {own} from {named} cannot carry the writes, so they arrive late; give it more room, or write less"
    ))
}

fn peers(running: &Running) -> Vec<Peer> {
    let (fleet_state, liveness) = (running.engine.fleet_state(), running.liveness());
    // Of the members that have had one address, the last to join is there now.
    let mut members: Vec<_> = fleet_state.members().collect();
    members.sort_by_key(|(_, it)| it.joined);
    let members: HashMap<_, _> =
        members.into_iter().map(|it| (it.1.member_info.address, it)).collect();
    let peers = running.engine.peers().into_iter().map(|peer| {
        let member = members.get(&peer.addr);
        Peer {
            name: member.map(|(_, it)| it.member_info.name.clone()).unwrap_or_default(),
            http: member.map(|(_, it)| it.member_info.http.clone()).unwrap_or_default(),
            region: peer.region,
            address: peer.addr.to_string(),
            alive: peer.alive && member.is_none_or(|(id, _)| liveness.get(id) != Some(&false)),
            trouble: member.is_none_or(|(_, it)| it.started.is_none()).then(troubles::of_joiner),
            ..Peer::default()
        }
    });
    peers.collect()
}

fn fleet_status(running: &Running, region: String, limits: Limits) -> Status {
    let (fleet_state, status) = (running.engine.fleet_state(), running.engine.status());
    let of_old_disks = member_warnings::of_old_disks(fleet_state, &status, limits);
    let old_disk_warnings = of_old_disks.len() as u64;
    let warnings = [
        running.clock_warnings(),
        member_warnings::of_voters(fleet_state, &status, limits),
        Vec::from_iter(member_warnings::of_silent(fleet_state)),
        Vec::from_iter(member_warnings::of_term(fleet_state, &status)),
        of_old_disks,
        Vec::from_iter(overloaded_links_warning(&status.overloaded_links, &region)),
        fork_warning(running),
        Vec::from_iter(running.engine.needs_operator().then(|| OLD_VOTES.to_owned())),
        Vec::from_iter(running.engine.awaits_proof().then(|| UNPROVEN.to_owned())),
    ]
    .concat();
    let mut peers = peers(running);
    peers.sort_by(|a, b| by_name(&a.name).cmp(&by_name(&b.name)));
    let holders = status.holding_back.iter().filter_map(|(id, _)| fleet_state.member(*id));
    Status {
        warnings,
        old_disk_warnings,
        leader: member_warnings::leader(fleet_state),
        has_forked: running.engine.other_side().next().is_some(),
        fleet: fleet_state.fleet().to_string(),
        member: running.member.to_string(),
        origin: running.origin.to_string(),
        relay: status.relay.map(|relay| match relay {
            overlay::Relay::Main => Relay::Main,
            overlay::Relay::Spare => Relay::Spare,
        }),
        holdings: holdings(fleet_state),
        decree: fleet_state.decree_number(),
        format: fleet_state.format(),
        stale_seconds: running.staleness().map(|stale| stale.as_secs_f64()),
        prune_point: fleet_state.prune_point(),
        pruning_held_by: holders.map(|member| member.member_info.name.clone()).collect(),
        backlog: status.behind,
        behind: troubles::behind(running),
        regions: regions(region, &peers, [&running.lag, &running.report_lag]),
        peers,
        lag: running.lag.history(),
        report_lag: running.report_lag.history().pop(),
        counters: Counters {
            pushes: status.pushes,
            duplicate_pushes: status.duplicate_pushes,
            ..Counters::default()
        },
        ..Status::default()
    }
}

const UNPROVEN: &str = "this node's disk could be an old image, as could those of all the peers that it has reached since its machine booted, so it counts as no copy of a strict write; let it reach the rest of the fleet, or start an empty node in the place of each voter that is gone for good";

const OLD_VOTES: &str = "this voter's disk could be an old image, and no other voter can vouch for it, so joins, schema changes and pruning wait; if the fleet has no members but those listed here, start this node once with --trust-disk, and otherwise let it reach them";

/// Names the other side's members by their ids, since they may have been retired here already.
fn fork_warning(running: &Running) -> Vec<String> {
    let ids: Vec<_> = running.engine.other_side().map(|(id, _)| id.to_string()).collect();
    let warning = format!(
        "the fleet has forked; to keep this node's side, run `meshrow member retire {} --force` here, and to keep the other, follow the warning there",
        ids.join(" ")
    );
    Vec::from_iter((!ids.is_empty()).then_some(warning))
}

fn regions(own: String, peers: &[Peer], meters: [&LagMeter; 2]) -> Vec<Region> {
    let mut regions = BTreeMap::from([(own, (1, 1))]);
    for peer in peers {
        let (nodes, up) = regions.entry(peer.region.clone()).or_default();
        (*nodes, *up) = (*nodes + 1, *up + u64::from(peer.alive));
    }
    let region = |(name, (nodes, up)): (String, _)| {
        // Of two from one window, the last counts, which is that of writes.
        let means = meters.iter().rev().filter_map(|it| it.mean_ms_from(&name));
        let (lag_ms, lag_at) = means.max_by_key(|(_, at)| *at).filter(|_| up > 0).unzip();
        Region { name, nodes, up, lag_ms, lag_at }
    };
    regions.into_iter().map(region).collect()
}

fn holdings(fleet_state: &FleetState) -> String {
    let mut hasher = DefaultHasher::new();
    fleet_state.decree_number().hash(&mut hasher);
    fleet_state
        .origins()
        .iter()
        .for_each(|(origin, held)| (origin, held.version).hash(&mut hasher));
    format!("{:016x}", hasher.finish())
}

fn members(running: &Running) -> Vec<Member> {
    let (fleet_state, status) = (running.engine.fleet_state(), running.engine.status());
    let (alive, liveness) = (running.engine.running_members(), running.liveness());
    let holding: HashSet<_> = status.holding_back.iter().map(|(id, _)| *id).collect();
    let members = fleet_state.members().map(|(id, member)| Member {
        id: id.to_string(),
        name: member.member_info.name.clone(),
        region: member.member_info.region.clone(),
        address: member.member_info.address.to_string(),
        voter: fleet_state.voters().contains(&id),
        alive: alive.contains(&id) && liveness.get(&id) != Some(&false),
        last_report: fleet_state.last_heard(member),
        holds_pruning: holding.contains(&id),
        leaving: fleet_state.is_leaving(id),
        suspended: fleet_state.is_suspended(id),
    });
    members.collect()
}

fn stranded_warning(stranded: u64) -> Option<String> {
    let stranded = (stranded > 0).then(|| meshrow_api::words::count(stranded, "transaction"))?;
    Some(format!("the fleet lacks {stranded} that this node held: see `meshrow stranded list`"))
}
