//! What the fleet's verbs print.

use std::io::Write;

use anyhow::Result;
use meshrow_fleet::{Bottleneck, Cut, Fleet, LinksFile, Node, NodeState, Outcome, Verb};

pub fn list(fleet: &Fleet, json: bool) -> Result<()> {
    let manifest = fleet.manifest()?;
    if json {
        return print(&(serde_json::to_string_pretty(&manifest)? + "\n"));
    }
    let nodes = [manifest.nodes, manifest.followers].concat();
    let answers = meshrow_fleet::health(&nodes)?.into_iter();
    let states: Vec<_> = answers
        .map(|answer| answer.map_or_else(|reason| reason, |state| state.name().into()))
        .collect();
    let links = fleet.links()?;
    let table = table(nodes.iter().zip(states.iter().map(String::as_str)));
    print(&format!("{table}\n{}{}{}", conditions(&links), cuts(&links), clocks(&links)))
}

pub fn outcome(fleet: &Fleet, verb: &Verb, outcome: &Outcome) -> Result<()> {
    let line = |node: &Node| match (outcome.waiting.get(&node.name), node.state) {
        (Some(reason), _) => format!("{} runs but does not answer yet: {reason}\n", node.name),
        (None, NodeState::Running) => format!("{} is running at {}\n", node.name, node.http),
        (None, NodeState::Paused) => format!("{} is paused\n", node.name),
        (None, NodeState::Stopped) => format!("{} is stopped\n", node.name),
    };
    print(&match verb {
        Verb::Cut(_) | Verb::Heal => cuts(&fleet.links()?),
        Verb::Links(_) | Verb::Bottleneck(_) => conditions(&fleet.links()?),
        Verb::Skew { .. } => clocks(&fleet.links()?),
        _ => outcome.nodes.iter().map(line).collect(),
    })
}

/// One line for each node, ending in a note.
pub fn table<'a>(rows: impl Iterator<Item = (&'a Node, &'a str)>) -> String {
    let line = |name: &str, region: &str, http: &str, pid: &str, note: &str| {
        format!("{name:<6}{region:<8}{http:<24}{pid:<9}{note}").trim_end().to_owned() + "\n"
    };
    let rows = rows.map(|(node, note)| {
        line(
            &node.name,
            &node.region,
            &node.http,
            &node.pid.map_or("-".into(), |pid| pid.to_string()),
            note,
        )
    });
    std::iter::once(line("node", "region", "http", "pid", "")).chain(rows).collect()
}

fn conditions(links: &LinksFile) -> String {
    let cap = |mbit: f64| if mbit == 0.0 { "no cap".into() } else { format!("{mbit} Mbit/s") };
    let LinksFile { delay_scale, jitter_ms, loss_percent, .. } = links;
    let (link, wan) = (cap(links.link_mbit), cap(links.wan_mbit));
    let line = |Bottleneck { at, mbit, queue_ms, loss_percent }: &Bottleneck| {
        format!("Bottleneck at {at}: {}, queue {queue_ms} ms, loss {loss_percent}%.\n", cap(*mbit))
    };
    let bottlenecks: String = links.bottlenecks.iter().map(line).collect();
    format!(
        "Links: delays x{delay_scale}, {link}; between regions {wan}, jitter {jitter_ms} ms, loss {loss_percent}%.\n{bottlenecks}"
    )
}

fn cuts(links: &LinksFile) -> String {
    let side =
        |names: &[String]| if names.is_empty() { "the rest".into() } else { names.join(",") };
    let line = |cut: &Cut| match cut.one_way {
        true => {
            format!("Partition: nothing passes from {} to {}.\n", side(&cut.from), side(&cut.to))
        }
        false => format!(
            "Partition: nothing passes between {} and {}.\n",
            side(&cut.from),
            side(&cut.to)
        ),
    };
    if links.cuts.is_empty() {
        "No partitions.\n".into()
    } else {
        links.cuts.iter().map(line).collect()
    }
}

fn clocks(links: &LinksFile) -> String {
    let line =
        |(name, ms): (&String, &i64)| format!("Clock of {name}: {:+} s.\n", *ms as f64 / 1000.0);
    let offsets = &links.clock_offset_ms;
    if offsets.is_empty() {
        "No clock is skewed.\n".into()
    } else {
        offsets.iter().map(line).collect()
    }
}

fn print(text: &str) -> Result<()> {
    Ok(crate::terminal::Out.write_all(text.as_bytes())?)
}
