//! The status page. It is plain HTML with no outside assets, and a script only keeps it current.

mod chart;
mod verdicts;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use meshrow_api::words::{ago, seconds_since, size, span};
use meshrow_api::{Peer, Region, Status};

use crate::node::Sizes;

/// Lets the page load nothing but itself and its script, and no other site frame it.
pub(super) const POLICY: &str = "default-src 'none'; script-src 'self'; connect-src 'self'; \
                                 style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'";
pub(super) const SCRIPT: &str = include_str!("refresh.js");
/// In a larger fleet, a node is a dot.
const MAX_NAMED_PEERS: usize = 60;
/// A region's lag is shown with its age from then on.
const OLD_LAG_SECONDS: u64 = 20;
const MAX_TABLES: usize = 50;

pub(super) fn render(status: &Status, sizes: Option<&Sizes>) -> String {
    let role = if status.following.is_some() { "Follower " } else { "Member " };
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                link rel="icon" href="data:,";
                title { (status.name) " · Meshrow" }
                style { (PreEscaped(include_str!("style.css"))) }
                script type="module" src="refresh.js" {}
                noscript { meta http-equiv="refresh" content="5"; }
            }
            body {
                header #heading { (heading(status)) }
                section #verdicts { (verdicts::verdicts(status)) }
                section #notes { (verdicts::notes(status)) }
                dl #figures { (figures(status)) }
                section #lag { h2 { "Lag into this node" } (chart::lag(&status.lag)) }
                @if status.following.is_none() {
                    section #regions {
                        h2 { "Regions" small { (status.regions.len()) " in all, with the mean lag from each to this node" } }
                        div.regions { @for region in &status.regions { (tile(region, status)) } }
                    }
                }
                section #tables { @if let Some(sizes) = sizes { (tables(sizes)) } }
                footer #footer {
                    @if status.format > 0 { (role) (status.member) " of fleet " (status.fleet) " · " }
                    "Give commands " code { (url()) } " · "
                    a href="v1/status" { "JSON" } " · " a href="metrics" { "metrics" }
                }
            }
        }
    };
    page.into_string()
}

/// The flag that sends a command to this node. Only the script knows how the reader reaches it.
fn url() -> Markup {
    html! { "--url " span.url { "URL" } }
}

fn millis(ms: u64) -> String {
    match ms {
        ..1000 => format!("{ms} ms"),
        1000..10_000 => format!("{} s", (ms / 100) as f64 / 10.),
        _ => span(ms / 1000),
    }
}

fn heading(status: &Status) -> Markup {
    html! {
        h1 { (status.name) }
        span.badge.(verdicts::tone_of(status)) { (status.state.name().replace('_', " ")) }
        small {
            @if !status.region.is_empty() { (status.region) " · " }
            "Meshrow " (status.version) " · up " (span(status.uptime_seconds as u64))
        }
    }
}

fn figures(status: &Status) -> Markup {
    let up = 1 + status.peers.iter().filter(|peer| peer.alive).count();
    let stale = status.stale_seconds.map(|stale| span(stale.ceil() as u64));
    let (lag_label, lag) = match (status.is_stale(), status.lag.last(), status.report_lag) {
        (true, ..) => {
            ("lag".into(), stale.as_ref().map_or("unknown".into(), |it| format!("up to {it}")))
        }
        _ if let Some(behind) = status.behind => {
            ("lag".into(), format!("over {}", span(behind.seconds)))
        }
        (_, Some(lag), _) => (format!("p99 lag, {}", ago(lag.at)), millis(lag.p99_ms)),
        (_, _, Some(lag)) => (format!("idle lag, {}", ago(lag.at)), millis(lag.p99_ms)),
        _ => ("p99 lag".into(), "–".into()),
    };
    let places = usize::from(status.rows_per_second > 0. && status.rows_per_second < 10.);
    let behind = stale.unwrap_or_else(|| "unknown".into());
    let mut figures = vec![
        ("nodes up", format!("{up} of {}", 1 + status.peers.len())),
        (lag_label.as_str(), lag),
        ("behind most voters by up to", behind.clone()),
        ("row changes a second", format!("{:.places$}", status.rows_per_second)),
        ("backlog", status.backlog.to_string()),
        ("delete markers", status.markers.to_string()),
        (
            "pruned up to",
            if status.prune_point == 0 { "–".into() } else { ago(status.prune_point) },
        ),
        ("database", size(status.counters.db_bytes)),
    ];
    if let Some(following) = &status.following {
        figures = vec![
            ("behind most voters by up to", behind),
            ("received", size(following.bytes_in)),
            ("comparisons", following.comparisons.to_string()),
            ("database", size(status.counters.db_bytes)),
        ];
    }
    figures.extend((status.followers > 0).then(|| ("followers", status.followers.to_string())));
    html! { @for (label, figure) in figures { div { dt { (label) } dd { (figure) } } } }
}

fn tile(region: &Region, status: &Status) -> Markup {
    let look = |peer: &Peer| match peer.complaint() {
        Some(complaint) => (if peer.alive { "slow" } else { "bad" }, complaint),
        None => ("good", "up".into()),
    };
    let old_lag_at = region.lag_at.filter(|at| seconds_since(*at) >= OLD_LAG_SECONDS);
    let is_named = status.peers.len() <= MAX_NAMED_PEERS;
    // A peer may have said anything.
    let is_web = |url: &&String| url.starts_with("http://") || url.starts_with("https://");
    html! {
        div.region.bad[region.up == 0] {
            b { @if region.name.is_empty() { "no region" } @else { (region.name) } }
            small {
                @if let Some(ms) = region.lag_ms { (millis(ms.round() as u64)) }
                @if let Some(at) = old_lag_at { ", " (ago(at)) }
            }
            div {
                @if region.name == status.region {
                    span title={ (status.name) ": this node" } { i.me {} @if is_named { (status.name) } }
                }
                @for peer in status.peers.iter().filter(|peer| peer.region == region.name) {
                    @let (tone, state) = look(peer);
                    a href=[Some(&peer.http).filter(is_web)] title={ (peer.label()) ": " (state) } {
                        i.(tone) {} @if is_named { (peer.label()) }
                    }
                }
            }
        }
    }
}

fn tables(Sizes { tables, at, is_limited, .. }: &Sizes) -> Markup {
    // It is meant to be pasted into a shell.
    let is_plain = |name: &&str| name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
    let example = tables.iter().map(|it| &*it.name).find(is_plain).unwrap_or("name");
    html! {
        h2 { "Tables" small { "as of " (span(at.elapsed().as_secs())) " ago" } }
        @if tables.is_empty() && *is_limited {
            p { small { "This token cannot see any table." } }
        } @else if tables.is_empty() {
            p { small { "None to show. Create one with " code { "meshrow exec " (url()) " 'CREATE TABLE …'" } } }
        } @else {
            table {
                tr { th { "name" } th { "rows" } th { "with indexes" } }
                @for it in tables.iter().take(MAX_TABLES) { tr { td { (it.name) } td { (it.rows) } td { (size(it.bytes)) } } }
            }
            p { small {
                @if tables.len() > MAX_TABLES { "These are the largest of " (tables.len()) ". " }
                @if *is_limited { "This token sees only the tables that it may read. " }
                "Read one with " code { "meshrow query " (url()) " 'SELECT * FROM \"" (example) "\" LIMIT 10'" }
                ", and see who wrote to it with " code { "meshrow history " (url()) " --table " (example) }
            } }
        }
    }
}
