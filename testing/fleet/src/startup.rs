//! Starts nodes and waits for them to answer.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};

use crate::{NodeState, probe, supervisor::Supervisor};

/// Empty nodes that may be joining at once, for each node that already answers.
const JOINERS_PER_NODE: usize = 8;
/// Joining is bound by round trips, but past this the machine's cores are.
const MAX_JOINERS: usize = 128;
const POLL: Duration = Duration::from_millis(40);
const REPORT_EVERY: Duration = Duration::from_secs(2);
const REASONS_SHOWN: usize = 5;

/// Nodes that do not answer yet, by number, each with its reason.
pub(crate) type Waiting = BTreeMap<usize, String>;

/// Starts all nodes with data together, since they wait for each other, and lets empty ones join in waves.
/// A follower starts once its first upstream answers, since it would stay with another.
pub(crate) fn bring_up(supervisor: &Supervisor) -> Result<()> {
    let (mut first, mut joiners): (Vec<_>, Vec<_>) = supervisor.with(|roster| {
        Ok(roster.layout().members().into_iter().partition(|&index| roster.has_data(index)))
    })?;
    if first.is_empty() {
        first.push(joiners.remove(0));
    }
    let upstream_of = supervisor.with(|roster| {
        let followers = roster.layout().followers().into_iter();
        Ok(BTreeMap::from_iter(followers.map(|it| (it, roster.layout().upstreams(it)[0]))))
    })?;
    joiners.extend(upstream_of.keys());
    let (total, options) = (first.len() + joiners.len(), &supervisor.options);
    let mut waiting = spawn(supervisor, &first)?;
    let (mut answering, mut progressed, mut reported) = (0, Instant::now(), Instant::now());
    while answering < total {
        thread::sleep(POLL);
        let before = waiting.len();
        poll(supervisor, &mut waiting)?;
        if waiting.len() < before {
            (answering, progressed) = (answering + before - waiting.len(), Instant::now());
        }
        let room = (answering * JOINERS_PER_NODE).min(MAX_JOINERS).saturating_sub(waiting.len());
        let answers = |node: &usize| !waiting.contains_key(node) && !joiners.contains(node);
        let free =
            joiners.iter().take(room).take_while(|it| upstream_of.get(it).is_none_or(answers));
        let wave: Vec<_> = joiners.drain(..free.count()).collect();
        waiting.extend(spawn(supervisor, &wave)?);
        if progressed.elapsed() > options.patience {
            bail!("only {answering} of {total} nodes answer:\n{}", reasons(supervisor, &waiting)?);
        }
        if reported.elapsed() > REPORT_EVERY {
            (options.notify)(&format!("{answering} of {total} nodes answer"));
            reported = Instant::now();
        }
    }
    supervisor.change(|roster| {
        roster.publish();
        Ok(())
    })
}

/// Starts those that are stopped, and waits until all answer or `wait` is over.
pub(crate) fn start(supervisor: &Supervisor, indices: &[usize], wait: Duration) -> Result<Waiting> {
    let started = Instant::now();
    let mut waiting = spawn(supervisor, indices)?;
    loop {
        poll(supervisor, &mut waiting)?;
        if waiting.is_empty() || started.elapsed() >= wait {
            return Ok(waiting);
        }
        thread::sleep(POLL);
    }
}

fn spawn(supervisor: &Supervisor, indices: &[usize]) -> Result<Waiting> {
    // A few at a time, so that an interrupt does not wait for hundreds.
    for batch in indices.chunks(32) {
        supervisor.change(|roster| roster.spawn(batch))?;
    }
    Ok(indices.iter().map(|&index| (index, "starting".into())).collect())
}

/// Asks each waiting node once. Fails if one has ended.
fn poll(supervisor: &Supervisor, waiting: &mut Waiting) -> Result<()> {
    let indices: Vec<_> = waiting.keys().copied().collect();
    let answers = probe::health(&supervisor.with(|roster| Ok(roster.nodes(&indices)))?)?;
    supervisor.with(|roster| {
        for (index, answer) in indices.into_iter().zip(answers) {
            let node = roster.node(index);
            if node.state == NodeState::Stopped {
                bail!(
                    roster
                        .exit(index)
                        .unwrap_or_else(|| format!("{} was stopped before it answered", node.name))
                );
            } else if let Err(reason) = answer {
                waiting.insert(index, reason);
            } else {
                waiting.remove(&index);
                roster.mark_answered(index);
            }
        }
        Ok(())
    })
}

fn reasons(supervisor: &Supervisor, waiting: &Waiting) -> Result<String> {
    supervisor.with(|roster| {
        let lines = waiting.iter().take(REASONS_SHOWN).map(|(&index, reason)| {
            let node = roster.node(index);
            format!("  {}: {reason} (see {})", node.name, node.log.display())
        });
        Ok(lines.collect::<Vec<_>>().join("\n"))
    })
}
