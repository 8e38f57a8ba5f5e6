//! The status page. It is plain HTML that reloads itself, with no script and no outside assets.

mod chart;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use meshrow_api::words::{ago, size, span};
use meshrow_api::{Peer, Region, State, Status};

/// Lets the page load nothing, and no other site frame it.
pub(super) const POLICY: &str =
    "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'";
/// A longer list would push the regions off the screen.
const MAX_NAMES: usize = 40;

pub(super) fn render(status: &Status) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="refresh" content="5";
                link rel="icon" href="data:,";
                title { (status.name) " · Meshrow" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                (heading(status))
                (figures(status))
                (attention(status))
                section { h2 { "Lag into this node" } (chart::lag(&status.lag)) }
                section {
                    h2 { "Regions" small { "with the mean lag of their writes to this node" } }
                    div.regions { @for region in &status.regions { (tile(region, status)) } }
                }
                footer {
                    "Member " (status.member) " of fleet " (status.fleet) " · "
                    a href="v1/status" { "JSON" } " · " a href="metrics" { "metrics" }
                }
            }
        }
    };
    page.into_string()
}

fn heading(status: &Status) -> Markup {
    let tone = match status.state {
        State::Ready => "good",
        State::ReadOnly | State::Stalled | State::Stopping => "bad",
        _ => "slow",
    };
    html! {
        header {
            h1 { (status.name) }
            span.badge.(tone) { (status.state.name().replace('_', " ")) }
            small {
                @if !status.region.is_empty() { (status.region) " · " }
                "Meshrow " (status.version) " · up " (span(status.uptime_seconds as u64))
            }
        }
    }
}

fn figures(status: &Status) -> Markup {
    let up = 1 + status.peers.iter().filter(|peer| peer.alive).count();
    let (lag_label, lag) = match (status.is_stale(), status.stale_seconds, status.lag.last()) {
        (true, Some(stale), _) => ("lag".into(), format!("up to {}", span(stale as u64))),
        (true, None, _) => ("lag".into(), "unknown".into()),
        (false, _, Some(lag)) => {
            (format!("p99 lag, {}", ago(lag.at)), format!("{} ms", lag.p99_ms))
        }
        (false, _, None) => ("p99 lag".into(), "–".into()),
    };
    let figures = [
        ("nodes up", format!("{up} of {}", 1 + status.peers.len())),
        (lag_label.as_str(), lag),
        ("backlog", status.backlog.to_string()),
        ("delete markers", status.markers.to_string()),
        (
            "pruned up to",
            if status.prune_point == 0 { "–".into() } else { ago(status.prune_point) },
        ),
        ("database", size(status.counters.db_bytes)),
    ];
    html! { dl { @for (label, figure) in figures { div { dt { (label) } dd { (figure) } } } } }
}

fn attention(status: &Status) -> Markup {
    let down = status.peers.iter().filter(|peer| !peer.alive).map(|peer| peer.label().to_owned());
    let behind = status.peers.iter().filter(|peer| peer.is_behind());
    let behind = behind.map(|peer| format!("{} ({})", peer.label(), peer.behind));
    let lists = [
        ("bad", "Down or cut off", down.collect()),
        ("slow", "Behind, by transactions", behind.collect()),
        ("slow", "Holding back pruning", status.pruning_held_by.clone()),
    ];
    html! {
        @for problem in status.reason.iter().chain(&status.warnings) { p.note.bad { (problem) } }
        @if let Some(snapshot) = &status.snapshot {
            p.note.slow {
                b { "Catching up" } (snapshot.progress)
                progress value=(snapshot.done_bytes) max=(snapshot.total_bytes.max(1)) {}
            }
        }
        @for (tone, label, names) in lists.iter().filter(|list| !list.2.is_empty()) {
            p.note.(tone) {
                b { (label) } (names[..names.len().min(MAX_NAMES)].join(", "))
                @if names.len() > MAX_NAMES { " and " (names.len() - MAX_NAMES) " more" }
            }
        }
    }
}

fn tile(region: &Region, status: &Status) -> Markup {
    let look = |peer: &Peer| match peer {
        Peer { alive: false, .. } => ("bad", "down or cut off"),
        _ if peer.is_behind() => ("slow", "behind"),
        _ => ("good", "up"),
    };
    html! {
        div.region.bad[region.up == 0] {
            b { @if region.name.is_empty() { "no region" } @else { (region.name) } }
            small { @if let Some(ms) = region.lag_ms { (format!("{ms:.0} ms")) } }
            div {
                @if region.name == status.region { i.me title={ (status.name) ": this node" } {} }
                @for peer in status.peers.iter().filter(|peer| peer.region == region.name) {
                    @let (tone, state) = look(peer);
                    i.(tone) title={ (peer.label()) ": " (state) } {}
                }
            }
        }
    }
}
