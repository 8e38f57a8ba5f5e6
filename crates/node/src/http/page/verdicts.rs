//! One verdict on this node and one on its fleet, and what needs attention.

use maud::{Markup, html};
use meshrow_api::words::count;
use meshrow_api::{Following, Peer, State, Status};

/// A longer list would push the rest off the screen.
const MAX_NAMES: usize = 40;

const MAX_COMPLAINTS: usize = 10;

type Verdict = (&'static str, String);

pub(super) fn verdicts(status: &Status) -> Markup {
    let first = match &status.following {
        Some(following) => ("This follower", of_link(following)),
        None => ("The fleet", of_fleet(status)),
    };
    html! {
        div.verdicts {
            @for (subject, (tone, text)) in [first, ("This node", of_node(status))] {
                p.note.(tone) { b { (subject) } (text) }
            }
        }
        (complaints(status))
    }
}

fn complaints(status: &Status) -> Markup {
    let (up, down): (Vec<_>, Vec<_>) = status.complaints().into_iter().partition(|it| it.0.alive);
    let named = |(peer, complaint): &(&Peer, String)| format!("{} ({complaint})", peer.label());
    let down = Vec::from_iter(down.iter().map(named));
    let (shown, rest) = up.split_at(up.len().min(MAX_COMPLAINTS));
    let rest = Vec::from_iter(rest.iter().map(|(peer, _)| peer.label().to_owned()));
    html! {
        @if !down.is_empty() { p.note.bad { b { "Down or cut off" } (listed(&down)) } }
        @for (peer, complaint) in shown { p.note.slow { b { (peer.label()) } (complaint) } }
        @if !rest.is_empty() { p.note.slow { b { "Also behind or not ready" } (listed(&rest)) } }
    }
}

pub(super) fn notes(status: &Status) -> Markup {
    html! {
        @if !status.pruning_held_by.is_empty() {
            p.note.slow { b { "Holding back pruning" } (listed(&status.pruning_held_by)) }
        }
        @for warning in &status.warnings { p.note.slow { (without_force(warning, status)) } }
        @if let Some(snapshot) = &status.snapshot {
            p.note.slow {
                b { "Catching up" } (snapshot.progress)
                progress value=(snapshot.done_bytes) max=(snapshot.total_bytes.max(1)) {}
            }
        }
    }
}

pub(super) fn tone_of(status: &Status) -> &'static str {
    of_node(status).0
}

fn of_node(status: &Status) -> Verdict {
    let (tone, what) = match status.state {
        State::Starting | State::CatchingUp => ("slow", "Does not answer clients yet".into()),
        State::ReadOnly => ("bad", "Takes no writes".into()),
        State::Stalled => ("bad", "Has stalled".into()),
        State::Stopping => ("bad", "Is stopping".into()),
        _ if status.view_age_seconds.is_some() => {
            ("bad", "Its engine does not answer, so it exchanges no writes".into())
        }
        _ if let Some(shortfall) = status.shortfall() => {
            ("slow", format!("Answers clients, but {shortfall}"))
        }
        _ if let Some(ms) = status.high_lag_ms() => (
            "slow",
            format!("Answers clients, but writes take up to {} to reach it", super::millis(ms)),
        ),
        _ if !status.warnings.is_empty() => (
            "slow",
            format!(
                "Is up to date with most voters, and has {}",
                count(status.warnings.len() as u64, "warning")
            ),
        ),
        _ => ("good", "Answers clients, and is up to date with most voters".into()),
    };
    let reason =
        status.reason.as_ref().map(|reason| format!(": {}", without_force(reason, status)));
    (tone, what + &reason.unwrap_or_default())
}

fn of_link(following: &Following) -> Verdict {
    let tone = match following.upstream {
        _ if following.paused => "slow",
        Some(_) => "good",
        None => "bad",
    };
    (tone, format!("It {}", following.activity()))
}

fn of_fleet(status: &Status) -> Verdict {
    let nodes = 1 + status.peers.len();
    let down = status.peers.iter().filter(|peer| !peer.alive).count();
    let behind = status.peers.iter().filter(|peer| peer.is_behind()).count()
        + usize::from(status.behind.is_some());
    let unready = status.peers.iter().filter(|peer| peer.is_unready()).count()
        + usize::from(!status.state.is_healthy());
    let cut_off = status.regions.iter().filter(|it| it.up == 0 && !it.name.is_empty());
    let cut_off = Vec::from_iter(cut_off.map(|it| it.name.clone()));
    match () {
        () if status.view_age_seconds.is_some()
            || status.state == State::Starting
            || status.member.is_empty() =>
        {
            ("slow", "This node cannot tell just now".into())
        }
        () if !cut_off.is_empty() => (
            "bad",
            format!(
                "No node answers in {}. In all, {down} of {nodes} cannot be reached from here",
                listed(&cut_off)
            ),
        ),
        () if down > 0 => ("bad", format!("{down} of {nodes} nodes cannot be reached from here")),
        () if status.has_forked => ("bad", "Has forked, and this page shows only one side".into()),
        () if unready > 0 => {
            ("slow", format!("Has {unready} of {nodes} nodes not ready for clients"))
        }
        () if behind > 0 => {
            ("slow", format!("All nodes answer their peers, with {behind} of {nodes} behind"))
        }
        () if status.is_stale() => {
            ("slow", "No node is known to be down, but this view is stale".into())
        }
        () if !status.knows_troubles => (
            "slow",
            "No node is known to be down, but this one cannot tell if any is behind".into(),
        ),
        () if nodes == 1 => ("good", "Has only this node".into()),
        () => ("good", format!("All {nodes} nodes answer their peers")),
    }
}

fn listed(names: &[String]) -> String {
    let more = (names.len() > MAX_NAMES).then(|| format!(" and {} more", names.len() - MAX_NAMES));
    names[..names.len().min(MAX_NAMES)].join(", ") + &more.unwrap_or_default()
}

/// A warning is a cause, a semicolon and a remedy. A partition looks like lost nodes, and force would
/// then fork the fleet, so the page does not put that remedy in front of a hurried reader.
fn without_force(warning: &str, status: &Status) -> String {
    match warning.split_once("; ") {
        Some((cause, remedy))
            if remedy.contains("--force") && status.peers.iter().any(|it| !it.alive) =>
        {
            format!("{cause}; first check the network and the nodes that do not answer")
        }
        _ => warning.to_owned(),
    }
}
