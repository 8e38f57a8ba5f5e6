//! `meshrow status`

use meshrow_client::api::words::{ago, count, size, span};
use meshrow_client::api::{Relay, Status};

use crate::output::{print_json, printable};
use crate::target::Target;
use crate::terminal::say;

/// More names than this would hide the rest of the page.
const MAX_NAMES: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Print the node's whole reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.target.run(async |client| {
        let status = client.status().await?;
        if args.json {
            return print_json(&status);
        }
        for (label, text) in describe(&status) {
            say(format!("{label:<9} {}", printable(&text.into())))?;
        }
        Ok(())
    })
}

fn describe(status: &Status) -> Vec<(&'static str, String)> {
    let Status { name, region, counters, peers, .. } = status;
    let place = if region.is_empty() { String::new() } else { format!(" in {region}") };
    let reason = status.reason.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
    let silent: Vec<_> = peers.iter().filter(|it| !it.alive).map(|it| it.name.clone()).collect();
    let (version, uptime) = (&status.version, span(status.uptime_seconds as u64));
    let (received, sent) = (size(counters.peer_bytes_in), size(counters.peer_bytes_out));
    let held_by = names("; held back by", &status.pruning_held_by);
    let pruned = match status.prune_point {
        0 => "none pruned yet".to_owned(),
        point => format!("pruned up to {}", ago(point)),
    };
    let complaints = status.complaints();
    let behind: Vec<_> =
        peers.iter().filter(|it| it.is_behind()).map(|it| it.name.clone()).collect();
    let behind = match status.knows_troubles {
        true => names("; behind:", &behind),
        false => "; it cannot tell if any is behind".into(),
    };
    let troubled = status.regions.iter().filter(|it| it.up < it.nodes);
    let troubled: Vec<_> =
        troubled.map(|it| format!("{} ({} of {} up)", it.name, it.up, it.nodes)).collect();
    let lag = match status.lag.last() {
        _ if status.is_stale() => "unknown, since other nodes' writes may not be arriving".into(),
        Some(lag) => format!("p50 {} ms, p99 {} ms, {}", lag.p50_ms, lag.p99_ms, ago(lag.at)),
        None => "no other node's write has arrived lately".into(),
    };
    let relay = match status.relay {
        Some(Relay::Main) => "its region's main relay",
        Some(Relay::Spare) => "a spare relay of its region",
        None => "no",
    };
    let stale = status.stale_seconds.map_or("unknown".into(), |it| format!("{it:.1} s at most"));
    let mut lines = vec![
        ("node", format!("{name}{place}, version {version}, pid {}, up {uptime}", status.pid)),
        ("state", format!("{}{reason}", status.state.name())),
        ("database", format!("{} ({})", status.db_path, size(counters.db_bytes))),
        ("member", format!("{} of fleet {}", status.member, status.fleet)),
        (
            "peers",
            format!("{} up{}{}", peers.len() - silent.len(), names("; silent:", &silent), behind),
        ),
        ("regions", format!("{}{}", status.regions.len(), names("; short of nodes:", &troubled))),
        ("relay", relay.into()),
        ("lag", lag),
        ("stale", stale.clone()),
        ("backlog", count(status.backlog, "transaction")),
        ("markers", format!("{}, {pruned}{held_by}", status.markers)),
        ("traffic", format!("{received} in, {sent} out, {} rows applied", counters.rows_applied)),
        ("memory", size(counters.rss_anon_bytes)),
    ];
    lines.extend(
        status.leader.iter().map(|it| ("leader", format!("{it}, for linearizable tables"))),
    );
    if let Some(following) = &status.following {
        let of_all = ["node", "state", "database", "memory"];
        lines.retain(|(label, _)| of_all.contains(label));
        let (received, compared) =
            (size(following.bytes_in), count(following.comparisons, "comparison"));
        lines.extend([
            ("follower", format!("of fleet {}; it {}", status.fleet, following.activity())),
            ("stale", stale),
            ("traffic", format!("{received} in, {compared}")),
        ]);
    }
    if status.followers > 0 {
        lines.push(("followers", status.followers.to_string()));
    }
    lines.extend(status.shortfall().map(|it| ("behind", format!("this node {it}"))));
    let worst = complaints.iter().take(MAX_NAMES);
    lines.extend(worst.map(|(peer, complaint)| ("peer", format!("{}: {complaint}", peer.label()))));
    if complaints.len() > MAX_NAMES {
        lines.push(("peer", format!("and {} more, in --json", complaints.len() - MAX_NAMES)));
    }
    lines.extend(status.snapshot.iter().map(|it| ("snapshot", it.progress.clone())));
    lines.extend(status.warnings.iter().map(|it| ("warning", it.clone())));
    if status.lost_inserts > 0 {
        let lost = count(status.lost_inserts, "insert");
        lines.push(("conflicts", format!("{lost} lost to a delete that the writer had not seen")));
    }
    lines
}

fn names(label: &str, names: &[String]) -> String {
    match names.len() {
        0 => String::new(),
        1..=MAX_NAMES => format!("{label} {}", names.join(", ")),
        all => format!("{label} {} and {} more", names[..MAX_NAMES].join(", "), all - MAX_NAMES),
    }
}
