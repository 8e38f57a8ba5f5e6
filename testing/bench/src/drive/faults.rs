//! Carries out the timed faults, and undoes them at the end. On separate machines someone else
//! does that at the same times, and this only keeps track.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::future::{OptionFuture, join_all};
use meshrow_api::Relay;
use meshrow_fleet::Verb;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use super::Run;
use crate::fleet::Fleet;
use crate::options::{Action, Fault, Options, Who};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// A fault that was carried out.
pub(crate) struct Done {
    pub at: Duration,
    pub action: Action,
    pub nodes: Vec<usize>,
    /// How many of them were relays just before, where the fault chose a share.
    pub relays: Option<usize>,
    /// Where it brought nodes back: how long each took to hold what the others had written.
    pub caught_up: Option<Vec<Duration>>,
}

#[derive(Default)]
struct Damage {
    /// Nodes that are down, each with the action that brings it back.
    down: BTreeMap<usize, Action>,
    cut_off: BTreeSet<usize>,
    has_bad_links: bool,
}

pub(crate) struct Injector {
    fleet: Arc<Fleet>,
    faults: Vec<Fault>,
    damage: Mutex<Damage>,
}

impl Injector {
    pub fn new(fleet: Arc<Fleet>, options: &Options) -> Result<Self> {
        let (mut faults, by_others) = (options.fault.clone(), fleet.stand_in.is_none());
        for fault in &faults {
            ensure!(
                !by_others || options.start_at.is_some(),
                "--fault needs a stand-in fleet (--dir or --nodes), or --start-at if you carry it out"
            );
            match &fault.who {
                Who::Named(names) => drop(fleet.all_named(names).context("--fault")?),
                Who::Percent(_) => {
                    ensure!(!by_others, "name the nodes of a --fault that you carry out")
                }
                Who::Affected => {}
            }
        }
        faults.sort_by(|a, b| a.at.total_cmp(&b.at));
        Ok(Self { fleet, faults, damage: Mutex::default() })
    }

    /// Returns after the run's end, with the fleet whole again, or else a node that did not come back.
    pub(super) async fn follow(&self, run: &Run) -> Result<(Vec<Done>, Option<usize>)> {
        let rng = &mut Rng::with_seed(!run.seed);
        let (mut done, mut returns) = (Vec::new(), Vec::new());
        for Fault { at, action, who } in &self.faults {
            sleep_until(run.start + run.options.offset(*at)).await;
            let (nodes, relays) = self.choose(*action, who, &run.observers, rng).await?;
            let comes_back = matches!(action, Action::Start | Action::Resume | Action::Heal);
            returns.push(comes_back.then(|| {
                // After a cut, those who stayed have something to catch up on too.
                let others = if *action == Action::Heal { &run.observers[..] } else { &[] };
                let (fleet, running) = (self.fleet.clone(), self.fleet.running());
                tokio::spawn(time_return(fleet, running, [&nodes, others].concat()))
            }));
            let at = run.now();
            self.act(*action, &nodes).await?;
            done.push(Done { at, action: *action, nodes, relays, caught_up: None });
        }
        run.ended().await;
        self.undo().await?;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while let Some(node) = self.fleet.members.iter().position(|it| it.uptime().is_none()) {
            if Instant::now() >= deadline {
                return Ok((done, Some(node)));
            }
            sleep(Duration::from_millis(20)).await;
        }
        for (done, timing) in done.iter_mut().zip(returns) {
            // A later fault may have taken a node that it needed.
            done.caught_up = OptionFuture::from(timing).await.transpose()?.and_then(Result::ok);
        }
        Ok((done, None))
    }

    pub async fn undo(&self) -> Result<()> {
        let has_bad_links = self.damage.lock().await.has_bad_links;
        if has_bad_links || !self.needing(Action::Heal).await.is_empty() {
            self.act(Action::Heal, &[]).await?;
        }
        for action in [Action::Resume, Action::Start] {
            self.act(action, &self.needing(action).await).await?;
        }
        Ok(())
    }

    async fn needing(&self, action: Action) -> Vec<usize> {
        let damage = self.damage.lock().await;
        if action == Action::Heal {
            return damage.cut_off.iter().copied().collect();
        }
        damage.down.iter().filter(|(_, cure)| **cure == action).map(|(&node, _)| node).collect()
    }

    /// The nodes, and for a share how many of them are relays.
    async fn choose(
        &self,
        action: Action,
        who: &Who,
        observers: &[usize],
        rng: &mut Rng,
    ) -> Result<(Vec<usize>, Option<usize>)> {
        let fleet = &self.fleet;
        let percent = match who {
            Who::Affected => return Ok((self.needing(action).await, None)),
            Who::Named(names) => return Ok((fleet.all_named(names)?, None)),
            Who::Percent(percent) => percent,
        };
        let count = (fleet.members.len() as f64 * percent / 100.0).ceil() as usize;
        let mut nodes = fleet.running();
        rng.shuffle(&mut nodes);
        let mut relays = main_relays(fleet, &nodes).await;
        if matches!(action, Action::Kill | Action::Wipe | Action::Pause) {
            let first: Vec<_> = relays.iter().filter(|node| !observers.contains(node)).collect();
            let first = &first[..first.len().min(count.div_ceil(2))];
            nodes.sort_by_key(|node| !first.contains(&node));
            // Lag is about live nodes, so the observed ones go last.
            nodes.sort_by_key(|node| observers.contains(node));
        }
        nodes.truncate(count);
        relays.retain(|relay| nodes.contains(relay));
        Ok((nodes, Some(relays.len())))
    }

    /// Makes links bad until the next [`Action::Heal`].
    pub async fn spoil_links(&self, fault: Verb) -> Result<()> {
        let stand_in = self.fleet.stand_in.clone().context("only a stand-in fleet takes faults")?;
        self.damage.lock().await.has_bad_links = true;
        spawn_blocking(move || stand_in.run(fault)).await?
    }

    pub async fn act(&self, action: Action, nodes: &[usize]) -> Result<()> {
        if nodes.is_empty() && action != Action::Heal {
            return Ok(());
        }
        let mut damage = self.damage.lock().await;
        match action {
            Action::Kill | Action::Wipe | Action::Pause => {
                let cure = if action == Action::Pause { Action::Resume } else { Action::Start };
                for &node in nodes {
                    self.fleet.members[node].mark_down();
                    damage.down.insert(node, cure);
                }
            }
            Action::Start | Action::Resume => damage.down.retain(|node, _| !nodes.contains(node)),
            Action::Partition | Action::PartitionOneWay => damage.cut_off.extend(nodes),
            Action::Heal => (damage.cut_off, damage.has_bad_links) = Default::default(),
        }
        if let Some(stand_in) = self.fleet.stand_in.clone() {
            let names: Vec<_> = nodes.iter().map(|&node| self.fleet.name(node).into()).collect();
            let acted = spawn_blocking(move || stand_in.act(action, &names)).await?;
            acted.with_context(|| format!("the fleet could not {action}"))?;
        }
        if matches!(action, Action::Start | Action::Resume) {
            for &node in nodes {
                tokio::spawn(await_recovery(self.fleet.clone(), node));
            }
        }
        Ok(())
    }
}

/// A node's clients come back when it says that it is healthy.
async fn await_recovery(fleet: Arc<Fleet>, node: usize) {
    while !fleet.members[node].http.is_healthy().await {
        sleep(Duration::from_millis(50)).await;
    }
    fleet.members[node].mark_up();
}

/// How long each of `nodes` takes to hold all that the `running` have written by now.
async fn time_return(
    fleet: Arc<Fleet>,
    running: Vec<usize>,
    nodes: Vec<usize>,
) -> Result<Vec<Duration>> {
    let back = Instant::now();
    let marks = fleet.mark_all(&running).await?;
    fleet.time_until_held(&nodes, &marks, back, RECOVERY_TIMEOUT).await
}

/// Those of `nodes` that say they are their region's main relay, in the same order.
pub(crate) async fn main_relays(fleet: &Fleet, nodes: &[usize]) -> Vec<usize> {
    let ask = async |&node: &usize| {
        let status = fleet.members[node].http.status().await.ok()??;
        (status.relay == Some(Relay::Main)).then_some(node)
    };
    join_all(nodes.iter().map(ask)).await.into_iter().flatten().collect()
}
