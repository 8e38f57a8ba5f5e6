//! Carries out the timed faults, and undoes them at the end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use super::Run;
use crate::fleet::Fleet;
use crate::options::{Action, Fault, Who};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// A fault that was carried out.
pub(crate) struct Done {
    pub at: Duration,
    pub action: Action,
    pub nodes: Vec<String>,
}

#[derive(Default)]
struct Damage {
    /// Nodes that are down, each with the action that brings it back.
    down: BTreeMap<usize, Action>,
    partitioned: bool,
}

pub(crate) struct Injector {
    fleet: Arc<Fleet>,
    faults: Vec<Fault>,
    damage: Mutex<Damage>,
}

impl Injector {
    pub fn new(fleet: Arc<Fleet>, mut faults: Vec<Fault>) -> Result<Self> {
        ensure!(
            faults.is_empty() || fleet.stand_in.is_some(),
            "--fault needs a stand-in fleet (--dir or --nodes)"
        );
        for fault in &faults {
            let Who::Named(names) = &fault.who else { continue };
            for name in names {
                ensure!(
                    !named(&fleet, name).is_empty(),
                    "--fault: no node or region is called `{name}`"
                );
            }
        }
        faults.sort_by(|a, b| a.at.total_cmp(&b.at));
        Ok(Self { fleet, faults, damage: Mutex::default() })
    }

    /// Returns after the run's end, with the fleet whole again.
    pub(super) async fn follow(&self, run: &Run) -> Result<Vec<Done>> {
        let rng = &mut Rng::with_seed(!run.seed);
        let mut done = Vec::new();
        for Fault { at, action, who } in &self.faults {
            sleep_until(run.start + run.options.offset(*at)).await;
            let nodes = self.choose(*action, who, &run.observers, rng).await?;
            let names = nodes.iter().map(|&node| self.fleet.name(node).to_owned()).collect();
            done.push(Done { at: run.now(), action: *action, nodes: names });
            self.act(*action, &nodes).await?;
        }
        sleep_until(run.start + run.end()).await;
        self.undo().await?;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while let Some(member) = self.fleet.members.iter().find(|member| member.uptime().is_none())
        {
            ensure!(Instant::now() < deadline, "{} did not come back", member.host.name);
            sleep(Duration::from_millis(20)).await;
        }
        Ok(done)
    }

    pub async fn undo(&self) -> Result<()> {
        if self.damage.lock().await.partitioned {
            self.act(Action::Heal, &[]).await?;
        }
        for action in [Action::Resume, Action::Start] {
            self.act(action, &self.needing(action).await).await?;
        }
        Ok(())
    }

    async fn needing(&self, action: Action) -> Vec<usize> {
        let damage = self.damage.lock().await;
        damage.down.iter().filter(|(_, cure)| **cure == action).map(|(&node, _)| node).collect()
    }

    async fn choose(
        &self,
        action: Action,
        who: &Who,
        observers: &[usize],
        rng: &mut Rng,
    ) -> Result<Vec<usize>> {
        let fleet = &self.fleet;
        let percent = match who {
            Who::Affected => return Ok(self.needing(action).await),
            Who::Named(names) => {
                return Ok(names.iter().flat_map(|name| named(fleet, name)).collect());
            }
            Who::Percent(percent) => percent,
        };
        let count = (fleet.members.len() as f64 * percent / 100.0).ceil() as usize;
        let is_up = |&node: &usize| fleet.members[node].uptime().is_some();
        let mut nodes: Vec<usize> = (0..fleet.members.len()).filter(is_up).collect();
        rng.shuffle(&mut nodes);
        if matches!(action, Action::Kill | Action::Pause) {
            // Lag is about live nodes, so the observed ones go last.
            nodes.sort_by_key(|node| observers.contains(node));
        }
        nodes.truncate(count);
        Ok(nodes)
    }

    pub async fn act(&self, action: Action, nodes: &[usize]) -> Result<()> {
        if nodes.is_empty() && action != Action::Heal {
            return Ok(());
        }
        let stand_in = self.fleet.stand_in.clone().context("this fleet takes no faults")?;
        let mut damage = self.damage.lock().await;
        match action {
            Action::Kill | Action::Pause => {
                let cure = if action == Action::Kill { Action::Start } else { Action::Resume };
                for &node in nodes {
                    self.fleet.members[node].mark_down();
                    damage.down.insert(node, cure);
                }
            }
            Action::Start | Action::Resume => damage.down.retain(|node, _| !nodes.contains(node)),
            Action::Partition | Action::PartitionOneWay => damage.partitioned = true,
            Action::Heal => damage.partitioned = false,
        }
        let names: Vec<_> = nodes.iter().map(|&node| self.fleet.name(node).to_owned()).collect();
        let acted = spawn_blocking(move || stand_in.act(action, &names)).await?;
        acted.with_context(|| format!("the fleet could not {action}"))?;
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

fn named(fleet: &Fleet, name: &str) -> Vec<usize> {
    let hosts = fleet.members.iter().map(|member| &member.host).enumerate();
    hosts
        .filter(|(_, host)| host.name == name || host.region == name)
        .map(|(node, _)| node)
        .collect()
}
