//! Owns the node processes and keeps the fleet's files true.

use std::{
    fs::{self, File},
    process::Command,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meshrow_net::shaping::LinksFile;

use crate::{
    Cores, Manifest, Node, NodeState, Options,
    files::{Files, if_present},
    layout::Layout,
    network,
    ports::{Claim, loopback},
    process::{self, Process, Spawner},
    relay::Relay,
};

/// How long a node gets to end after SIGTERM.
pub(crate) const GRACE: Duration = Duration::from_secs(10);
const REAP_EVERY: Duration = Duration::from_millis(100);
const NEAR_SEEDS: usize = 2;
const FAR_SEEDS: usize = 3;
/// Settings that would make all nodes one node, or join them to some other fleet.
const WITHHELD_ENV: [&str; 6] = [
    "MESHROW_CONFIG",
    "MESHROW_FOLLOW",
    "MESHROW_SECRET",
    "MESHROW_SEEDS",
    "MESHROW_ADVERTISE",
    "MESHROW_REGION",
];

pub(crate) struct Supervisor {
    pub files: Files,
    pub options: Options,
    spawner: Spawner,
    state: Mutex<Option<State>>,
}

/// Gone once the fleet is shut down.
struct State {
    layout: Layout,
    slots: Vec<Slot>,
    /// Whether all nodes have answered, so that `fleet.json` may exist.
    published: bool,
    _lock: File,
}

struct Slot {
    process: Option<Process>,
    /// Whether this process has answered a health check.
    answered: bool,
    /// How the last process ended, if by itself.
    exit: Option<String>,
    /// A follower's ways to its upstreams.
    relays: Vec<Relay>,
    _ports: Claim,
}

/// The supervisor, locked. Verbs wait for nodes to answer without it, so they never hold each other up for long.
pub(crate) struct Roster<'a> {
    supervisor: &'a Supervisor,
    state: &'a mut State,
}

impl Supervisor {
    pub fn open(files: Files, options: Options) -> Result<Arc<Supervisor>> {
        meshrow_net::raise_open_file_limit();
        let allowed = Cores::allowed()?;
        for cores in &options.pin {
            ensure!(
                cores.0.is_subset(&allowed.0),
                "cannot pin a node to {cores}: this process may use only {allowed}"
            );
        }
        let lock = files.claim()?;
        // Scripts wait for this file to appear, so one left by a killed supervisor must go first.
        if_present(fs::remove_file(files.manifest()))?;
        let (layout, claims) = Layout::plan(&files, &options)?;
        network::edit(&files, |links| {
            links.cuts.clear();
            options.links.apply(links);
            place_nodes(&layout, links);
        })?;
        files.ensure_secret()?;
        layout.write(&files)?;
        let state = State {
            layout,
            slots: claims.into_iter().map(Slot::new).collect(),
            published: false,
            _lock: lock,
        };
        let supervisor = Arc::new(Supervisor {
            files,
            options,
            spawner: Spawner::new(),
            state: Mutex::new(Some(state)),
        });
        let reaper = supervisor.clone();
        thread::spawn(move || {
            while reaper.with(|_| Ok(())).is_ok() {
                thread::sleep(REAP_EVERY);
            }
        });
        Ok(supervisor)
    }

    /// Runs `work` on an up-to-date roster.
    pub fn with<T>(&self, work: impl FnOnce(&mut Roster) -> Result<T>) -> Result<T> {
        let mut state = self.lock();
        let mut roster = Roster {
            supervisor: self,
            state: state.as_mut().context("the fleet has been stopped")?,
        };
        roster.reap();
        work(&mut roster)
    }

    /// Like [`with`](Self::with), and rewrites `fleet.json` afterwards, even if `work` fails part way.
    pub fn change<T>(&self, work: impl FnOnce(&mut Roster) -> Result<T>) -> Result<T> {
        self.with(|roster| {
            let result = work(roster);
            roster.write_manifest().and(result)
        })
    }

    pub fn is_shut_down(&self) -> bool {
        self.lock().is_none()
    }

    /// Stops every node, runs `last` while the directory is still locked, and lets go of it.
    pub fn shut_down(&self, last: impl FnOnce()) {
        let mut guard = self.lock();
        if let Some(mut state) = guard.take() {
            let _ = fs::remove_file(self.files.manifest());
            process::end_all(
                state.slots.iter_mut().filter_map(|slot| slot.process.take()).collect(),
                Some(GRACE),
            );
            last();
        }
    }

    fn lock(&self) -> MutexGuard<'_, Option<State>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Slot {
    fn new(ports: Claim) -> Slot {
        Slot { process: None, answered: false, exit: None, relays: Vec::new(), _ports: ports }
    }

    fn state(&self) -> NodeState {
        match &self.process {
            None => NodeState::Stopped,
            Some(process) if process.is_paused() => NodeState::Paused,
            Some(_) => NodeState::Running,
        }
    }
}

impl Roster<'_> {
    pub fn layout(&self) -> &Layout {
        &self.state.layout
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.state.slots.len()).collect()
    }

    pub fn node(&self, index: usize) -> Node {
        let (seat, slot, files) =
            (&self.state.layout.seats[index], &self.state.slots[index], &self.supervisor.files);
        Node {
            name: seat.name.clone(),
            region: seat.region.clone(),
            http: format!("http://{}", loopback(seat.port)),
            pg: format!("postgresql://meshrow@{}/meshrow", loopback(seat.port + 2)),
            dir: files.data(&seat.name),
            pid: slot.process.as_ref().map(Process::pid),
            state: slot.state(),
            peer: loopback(seat.port + 1),
            log: files.log(&seat.name),
        }
    }

    pub fn nodes(&self, indices: &[usize]) -> Vec<Node> {
        indices.iter().map(|&index| self.node(index)).collect()
    }

    pub fn has_data(&self, index: usize) -> bool {
        self.supervisor.files.has_data(&self.state.layout.seats[index].name)
    }

    pub fn exit(&self, index: usize) -> Option<String> {
        self.state.slots[index].exit.clone()
    }

    pub fn mark_answered(&mut self, index: usize) {
        self.state.slots[index].answered = true;
    }

    pub fn publish(&mut self) {
        self.state.published = true;
    }

    /// Starts the stopped and resumes the paused. If no node of the fleet runs or has data, the first founds it.
    pub fn spawn(&mut self, indices: &[usize]) -> Result<()> {
        for &index in indices {
            if let Some(process) = &mut self.state.slots[index].process {
                process.resume();
                continue;
            }
            let (node, spawner) = (self.node(index), &self.supervisor.spawner);
            if !node.is_follower()
                && !(self.layout().members())
                    .into_iter()
                    .any(|other| self.state.slots[other].process.is_some() || self.has_data(other))
            {
                let status = spawner.spawn(self.command("init", &node), &node.log)?.wait()?;
                ensure!(
                    status.success(),
                    process::describe_exit("meshrow init", status, &node.log)
                );
            }
            let mut command = self.command("node", &node);
            if node.is_follower() {
                let State { layout, slots, .. } = &mut *self.state;
                let open = |upstream: usize| {
                    Relay::open(
                        &self.supervisor.files,
                        &layout.seats[index],
                        &layout.seats[upstream],
                    )
                };
                slots[index].relays =
                    layout.upstreams(index).into_iter().map(open).collect::<Result<_, _>>()?;
                slots[index]
                    .relays
                    .iter()
                    .for_each(|relay| _ = command.args(["--follow", &relay.url()]));
                command.args(&self.supervisor.options.follower_args);
            } else {
                command.arg("--links").arg(self.supervisor.files.links());
                for seed in self.seeds(index) {
                    command.args(["--seed", &self.node(seed).peer.to_string()]);
                }
            }
            command.args(&self.supervisor.options.node_args);
            if !self.state.published {
                command.args(&self.supervisor.options.first_node_args);
            }
            self.share_cores(index, &mut command);
            let slot = &mut self.state.slots[index];
            (slot.process, slot.answered, slot.exit) =
                (Some(spawner.spawn(command, &node.log)?), false, None);
        }
        Ok(())
    }

    /// Returns how many exited with 0.
    pub fn end(&mut self, indices: &[usize], grace: Option<Duration>) -> usize {
        process::end_all(
            indices.iter().filter_map(|&index| self.state.slots[index].process.take()).collect(),
            grace,
        )
    }

    /// Pauses or resumes those that are not stopped. Fails if all are.
    pub fn set_paused(&mut self, indices: &[usize], paused: bool) -> Result<()> {
        let mut found = false;
        for &index in indices {
            if let Some(process) = &mut self.state.slots[index].process {
                if paused {
                    process.pause()
                } else {
                    process.resume()
                }
                found = true;
            }
        }
        let names: Vec<_> = self.nodes(indices).into_iter().map(|node| node.name).collect();
        ensure!(found, "{0} is stopped; `meshrow fleet start {0}` starts it", names.join(","));
        Ok(())
    }

    /// Adds stopped, empty nodes and returns their numbers.
    pub fn grow(&mut self, count: usize, region: Option<&str>) -> Result<Vec<usize>> {
        let (files, mut layout) = (&self.supervisor.files, self.state.layout.clone());
        let claims = layout.grow(files, count, region)?;
        network::edit(files, |links| place_nodes(&layout, links))?;
        layout.write(files)?;
        let had = self.state.slots.len();
        self.state.layout = layout;
        self.state.slots.extend(claims.into_iter().map(Slot::new));
        Ok((had..had + count).collect())
    }

    fn command(&self, subcommand: &str, node: &Node) -> Command {
        let Supervisor { options, files, .. } = self.supervisor;
        let mut command = Command::new(&options.binary);
        command.arg(subcommand).arg("--dir").arg(&node.dir);
        if !node.is_follower() {
            command.arg("--secret-file").arg(files.secret());
        }
        command.args(["--name", &node.name, "--peer", &node.peer.to_string()]);
        command.args(["--http", node.http.trim_start_matches("http://")]);
        if !self.state.layout.unlabelled {
            command.args(["--region", &node.region]);
        }
        WITHHELD_ENV.iter().for_each(|name| _ = command.env_remove(name));
        command.env("MESHROW_PG", loopback(node.peer.port() + 1).to_string());
        command
    }

    fn share_cores(&self, index: usize, command: &mut Command) {
        if let Some(cores) = self.supervisor.options.pin.iter().cycle().nth(index) {
            return process::pin(command, cores.clone());
        }
        // Each node would otherwise size its thread pool as if it had the machine to itself.
        let share = thread::available_parallelism().map_or(1, usize::from) / self.state.slots.len();
        if share < 8 && std::env::var_os("MESHROW_CLIENT_THREADS").is_none() {
            command.env("MESHROW_CLIENT_THREADS", share.max(2).to_string());
        }
    }

    /// A few nodes of the same region, which a partition most likely leaves in reach, and a few from elsewhere.
    /// Those that answer come first; picking at random spreads the joiners over them.
    fn seeds(&self, index: usize) -> Vec<usize> {
        let State { layout, slots, published, .. } = &*self.state;
        let answers =
            |other: usize| slots[other].answered && slots[other].state() == NodeState::Running;
        // While the fleet first comes up, a node that has not answered yet is of no use to a joiner.
        let fresh_start =
            !published && !self.has_data(index) && layout.members().into_iter().any(answers);
        let mut others = layout.members();
        others.retain(|&other| other != index && (answers(other) || !fresh_start));
        fastrand::shuffle(&mut others);
        others.sort_by_key(|&other| !answers(other));
        let (near, far): (Vec<_>, Vec<_>) = others
            .into_iter()
            .partition(|&other| layout.seats[other].region == layout.seats[index].region);
        let far_count = FAR_SEEDS + NEAR_SEEDS.saturating_sub(near.len());
        near.into_iter().take(NEAR_SEEDS).chain(far.into_iter().take(far_count)).collect()
    }

    /// Notices nodes that ended by themselves. They stay stopped: a restart would hide a crash from a test.
    fn reap(&mut self) {
        let Supervisor { options, files, .. } = self.supervisor;
        let mut changed = false;
        for (slot, seat) in self.state.slots.iter_mut().zip(&self.state.layout.seats) {
            let Some(status) = slot.process.as_mut().and_then(Process::exit_status) else {
                continue;
            };
            let exit = process::describe_exit(&seat.name, status, &files.log(&seat.name));
            if self.state.published {
                (options.notify)(&exit);
            }
            (slot.process, slot.exit, changed) = (None, Some(exit), true);
        }
        if changed && let Err(error) = self.write_manifest() {
            (options.notify)(&format!("{error:#}"));
        }
    }

    fn write_manifest(&self) -> Result<()> {
        if !self.state.published {
            return Ok(());
        }
        Manifest::of(self.nodes(&self.all())).write(&self.supervisor.files)
    }
}

/// Nodes without region labels still get their regions' delays, through the links file.
fn place_nodes(layout: &Layout, links: &mut LinksFile) {
    if layout.unlabelled {
        links.places =
            layout.seats.iter().map(|seat| (seat.name.clone(), seat.region.clone())).collect();
    }
}
