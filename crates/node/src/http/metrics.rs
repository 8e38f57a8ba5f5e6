//! `GET /metrics`, in Prometheus's text format.

use meshrow_api::{Behind, Cause, Peer, State, Status, TableChanges};
use prometheus::{Counter, Gauge, GaugeVec, Histogram, IntCounterVec, Registry, TextEncoder, opts};

pub(super) fn render(
    status: &Status,
    lag: Option<Histogram>,
    written: &[(String, TableChanges)],
) -> prometheus::Result<String> {
    let registry = Registry::new();
    for (name, help, value) in gauges(status) {
        let gauge = Gauge::new(format!("meshrow_{name}"), help)?;
        gauge.set(value);
        registry.register(Box::new(gauge))?;
    }
    for (name, help, value) in counters(status) {
        let counter = Counter::new(format!("meshrow_{name}_total"), help)?;
        counter.inc_by(value);
        registry.register(Box::new(counter))?;
    }
    for gauges in behind(status)? {
        registry.register(Box::new(gauges))?;
    }
    if let Some(lag) = lag {
        registry.register(Box::new(lag))?;
    }
    let rows = opts!("meshrow_rows_written_total", "Row changes made by this node's clients");
    let rows = IntCounterVec::new(rows, &["client", "table", "op"])?;
    for (client, TableChanges { table, inserted, updated, deleted }) in written {
        for (op, count) in [("insert", inserted), ("update", updated), ("delete", deleted)] {
            rows.with_label_values(&[client, table.as_deref().unwrap_or(""), op]).inc_by(*count);
        }
    }
    registry.register(Box::new(rows))?;
    crate::requests::register(&registry)?;
    TextEncoder::new().encode_to_string(&registry.gather())
}

/// Every node has the same peers, so each names only the worst.
const MOST_PEERS_BEHIND: usize = 10;

fn behind(status: &Status) -> prometheus::Result<[GaugeVec; 2]> {
    let own =
        opts!("meshrow_behind_seconds", "For how long it has lacked a write that a peer holds");
    let of_peers = opts!("meshrow_peer_behind_seconds", "The same for the peers furthest behind");
    let (own, of_peers) =
        (GaugeVec::new(own, &["cause"])?, GaugeVec::new(of_peers, &["peer", "cause"])?);
    let worst = Vec::from_iter(status.complaints().into_iter().take(MOST_PEERS_BEHIND));
    for (cause, name) in Cause::ALL {
        let seconds = |it: Option<Behind>| Some(it.filter(|it| it.cause == cause)?.seconds as f64);
        own.with_label_values(&[name]).set(seconds(status.behind).unwrap_or(0.));
        for (peer, _) in &worst {
            if let Some(seconds) = seconds(peer.trouble.as_ref().and_then(|it| it.behind)) {
                of_peers.with_label_values(&[peer.label(), name]).set(seconds);
            }
        }
    }
    if !status.peers.iter().any(Peer::is_behind) {
        // So that a query of it gives 0, and not nothing.
        of_peers.with_label_values(&["", ""]).set(0.);
    }
    Ok([own, of_peers])
}

type Metric = (&'static str, &'static str, f64);

fn gauges(status: &Status) -> [Metric; 28] {
    let up = status.peers.iter().filter(|peer| peer.alive).count();
    let count = |is: fn(&Peer) -> bool| status.peers.iter().filter(|it| is(it)).count() as f64;
    let snapshot = status.snapshot.clone().unwrap_or_default();
    let following = status.following.clone().unwrap_or_default();
    [
        ("ready", "1 if /v1/health gives 200", status.state.is_healthy().into()),
        (
            "stale_seconds",
            "Time since it last held all that most voters did",
            status.stale_seconds.unwrap_or(f64::INFINITY),
        ),
        (
            "stalled",
            "1 if its engine or its writer makes no progress",
            (status.state == State::Stalled).into(),
        ),
        (
            "old_disk_warnings",
            "Warnings that a replaced disk has yet to be retired",
            status.old_disk_warnings as f64,
        ),
        ("leases", "Leases that it holds", status.leases as f64),
        (
            "expiry_overdue_seconds",
            "Time since the earliest deadline of a row that is still here",
            status.expiry_overdue_seconds as f64,
        ),
        ("warnings", "Conditions that need an operator", status.warnings.len() as f64),
        (
            "diverged",
            "1 if it refuses a table whose rows differ from its peers'",
            status.diverged.into(),
        ),
        ("peers_up", "Other nodes that answer", up as f64),
        ("peers_down", "Other nodes that do not answer", (status.peers.len() - up) as f64),
        ("peers_behind", "Other nodes that say that they are behind", count(Peer::is_behind)),
        ("peers_unready", "Other nodes that are known to fail health", count(Peer::is_unready)),
        (
            "tcp_only_peers",
            "Connected peers that UDP does not reach",
            status.counters.tcp_only_peers as f64,
        ),
        ("backlog_transactions", "Transactions known of but not applied", status.backlog as f64),
        ("markers", "Delete markers held", status.markers as f64),
        ("pruning_holders", "Members that pruning waits for", status.pruning_held_by.len() as f64),
        ("prune_point_seconds", "The prune point, as Unix time", status.prune_point as f64 / 1e6),
        ("stranded_transactions", "Writes that only this node has", status.stranded as f64),
        ("subscriptions", "Live queries being followed", status.subscriptions as f64),
        ("followers", "Followers that it sends its changes to", status.followers as f64),
        ("following", "1 if it has an upstream", following.upstream.is_some().into()),
        ("follower_paused", "1 if it is a follower that is paused", following.paused.into()),
        ("follower_delay_seconds", "A follower's --delay", following.delay_seconds),
        ("catch_up_done_bytes", "Received of the snapshot on its way", snapshot.done_bytes as f64),
        ("catch_up_total_bytes", "Size of the snapshot on its way", snapshot.total_bytes as f64),
        ("decree", "The number of the last decree applied", status.decree as f64),
        ("database_bytes", "Size of the SQLite file", status.counters.db_bytes as f64),
        ("memory_bytes", "Memory besides the page cache", status.counters.rss_anon_bytes as f64),
    ]
}

fn counters(status: &Status) -> [Metric; 21] {
    let (totals, following) = (&status.counters, status.following.clone().unwrap_or_default());
    [
        ("cpu_seconds", "CPU time", totals.cpu_micros as f64 / 1e6),
        (
            "rows_through_sql",
            "Merged row changes that were written through SQL",
            totals.rows_through_sql as f64,
        ),
        (
            "writes_evaluated",
            "Writes that were worked out for a busy writer",
            totals.writes_evaluated as f64,
        ),
        (
            "writes_run_again",
            "Such writes that the writer ran again",
            totals.writes_run_again as f64,
        ),
        ("rows_applied", "Row changes applied, local and peers'", totals.rows_applied as f64),
        ("rows_mended", "Rows that `meshrow choose` has replaced", totals.rows_mended as f64),
        (
            "lost_inserts",
            "Inserts that lost to a delete unknown to them",
            status.lost_inserts as f64,
        ),
        ("peer_received_bytes", "Bytes received from peers", totals.peer_bytes_in as f64),
        ("peer_sent_bytes", "Bytes sent to peers", totals.peer_bytes_out as f64),
        ("peer_received_frames", "Frames received from peers", totals.peer_frames_in as f64),
        ("peer_sent_frames", "Frames sent to peers", totals.peer_frames_out as f64),
        ("sent_datagrams", "Datagrams sent to peers", totals.datagrams_out as f64),
        ("diverted_frames", "Frames that took TCP in place of UDP", totals.frames_diverted as f64),
        ("pushes", "Transactions, or pieces of one, pushed to this node", totals.pushes as f64),
        ("duplicate_pushes", "Pushes that were not the first", totals.duplicate_pushes as f64),
        ("follower_received_bytes", "Bytes received from upstreams", following.bytes_in as f64),
        (
            "follower_comparisons",
            "Comparisons with an upstream's rows",
            following.comparisons as f64,
        ),
        (
            "follower_setbacks",
            "Times that it has gone back to older rows",
            following.setbacks as f64,
        ),
        ("disk_written_bytes", "Bytes written to disk", totals.disk_write_bytes as f64),
        ("snapshots_made", "Snapshots made for peers", totals.snapshots_made as f64),
        ("snapshots_installed", "Snapshots installed", totals.snapshots_installed as f64),
    ]
}
