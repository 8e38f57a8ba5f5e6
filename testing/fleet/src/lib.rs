//! A stand-in fleet: real node processes on one machine, with a wide-area network's delays between them.
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! use meshrow_fleet::{Fleet, Options};
//!
//! let fleet = Fleet::up(Options::new("target/release/meshrow", "my-fleet").size(6, 3))?;
//! println!("{}", fleet.node("n0")?.http);
//! fleet.partition("fra")?;
//! fleet.kill("n0,n3")?;
//! fleet.heal()?;
//! fleet.start("n0,n3")?;
//! # Ok(()) }
//! ```
//!
//! The process that calls [`Fleet::up`] is the supervisor: it owns the nodes, which end when it does. Every
//! verb reaches it through a socket in the fleet's directory, from that process or from another.

mod control;
mod cores;
mod files;
mod layout;
mod manifest;
mod network;
mod ports;
mod probe;
mod process;
mod relay;
mod startup;
mod supervisor;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};

pub use control::{Outcome, Verb};
pub use cores::Cores;
pub use files::own_disk;
pub use manifest::{Manifest, Node, NodeState};
pub use meshrow_net::shaping::{Bottleneck, Cut, LinksFile};
pub use network::LinkSettings;
pub use probe::health;

use crate::{files::Files, supervisor::Supervisor};

pub const DEFAULT_NODES: usize = 3;
pub const DEFAULT_PORT: u16 = 7480;
/// How long the methods of [`Fleet`] wait for a started node to answer.
const START_WAIT: Duration = Duration::from_secs(60);

/// What is `None` here stays as it was when the fleet last ran, or takes its default in a new fleet.
#[derive(Debug, Clone)]
pub struct Options {
    /// The `meshrow` program.
    pub binary: PathBuf,
    pub dir: PathBuf,
    pub nodes: Option<usize>,
    /// They are `f0`, `f1` and so on. Each follows the member with its number, and falls back on the next
    /// two. Once every member has one, each further one follows an earlier follower first.
    pub followers: Option<usize>,
    /// By default one for each node, up to 60.
    pub regions: Option<usize>,
    /// Node `i` takes three ports from `port + 3i`: HTTP, peers and PostgreSQL. 0 picks free ones.
    pub port: Option<u16>,
    /// Keeps the regions' delays but does not tell the nodes their regions.
    pub unlabelled: bool,
    pub links: LinkSettings,
    /// Added to each `meshrow node` command.
    pub node_args: Vec<String>,
    /// Also added to each follower's.
    pub follower_args: Vec<String>,
    /// Also added while the fleet comes up, and not when a node is started later.
    pub first_node_args: Vec<String>,
    /// The cores of each node in turn, from the first again if they run out. Empty pins none.
    pub pin: Vec<Cores>,
    /// Starting fails if no further node answers for this long.
    pub patience: Duration,
    /// Hears of progress, and of nodes that exit by themselves.
    pub notify: fn(&str),
}

impl Options {
    /// A fleet on free ports.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Options {
        Options {
            binary: binary.into(),
            dir: dir.into(),
            nodes: None,
            followers: None,
            regions: None,
            port: Some(0),
            unlabelled: false,
            links: LinkSettings::default(),
            node_args: Vec::new(),
            follower_args: Vec::new(),
            first_node_args: Vec::new(),
            pin: Vec::new(),
            patience: Duration::from_secs(120),
            notify: |_| (),
        }
    }

    pub fn size(self, nodes: usize, regions: usize) -> Options {
        Options { nodes: Some(nodes), regions: Some(regions), ..self }
    }
}

/// A handle on a running fleet. In its methods, `names` is a comma list of nodes or regions.
pub struct Fleet {
    files: Files,
    /// Present in the handle that started the fleet. Dropping that handle stops every node.
    supervisor: Option<Arc<Supervisor>>,
}

impl Fleet {
    /// Starts a new fleet, or resumes the one in the directory, and returns once every node answers.
    pub fn up(options: Options) -> Result<Fleet> {
        let fleet = Fleet::prepare(options)?;
        fleet.bring_up()?;
        Ok(fleet)
    }

    /// The first half of [`up`](Self::up): claims the directory and the ports, and starts no node.
    pub fn prepare(options: Options) -> Result<Fleet> {
        let files = Files::new(&options.dir)?;
        let supervisor = Supervisor::open(files.clone(), options)?;
        let fleet = Fleet { files, supervisor: Some(supervisor.clone()) };
        control::serve(&supervisor)?;
        Ok(fleet)
    }

    /// The second half of [`up`](Self::up). Another thread can end it with [`shut_down`](Self::shut_down).
    pub fn bring_up(&self) -> Result<()> {
        startup::bring_up(self.supervisor.as_ref().context("another process runs this fleet")?)
    }

    /// Stops every node, if this handle started them. Their data stays.
    pub fn shut_down(&self) {
        if let Some(supervisor) = &self.supervisor {
            supervisor.shut_down(|| control::close(&self.files));
        }
    }

    /// A handle on the fleet that another process runs in `dir`.
    pub fn attach(dir: impl AsRef<Path>) -> Result<Fleet> {
        let fleet = Fleet { files: Files::new(dir.as_ref())?, supervisor: None };
        fleet.nodes()?;
        Ok(fleet)
    }

    pub fn dir(&self) -> &Path {
        &self.files.dir
    }

    /// Every member as it is now, in order of number.
    pub fn nodes(&self) -> Result<Vec<Node>> {
        Ok(self.manifest()?.nodes)
    }

    /// The members and the followers.
    pub fn manifest(&self) -> Result<Manifest> {
        Ok(Manifest::of(self.run(Verb::List)?.nodes))
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        (self.run(Verb::List)?.nodes)
            .into_iter()
            .find(|node| node.name == name)
            .with_context(|| format!("no node is named `{name}`"))
    }

    /// Cuts these nodes from the rest, both ways, on top of earlier cuts.
    pub fn partition(&self, names: &str) -> Result<Outcome> {
        self.cut(Cut { from: split_names(names), ..Cut::default() })
    }

    pub fn cut(&self, cut: Cut) -> Result<Outcome> {
        self.run(Verb::Cut(cut))
    }

    /// Puts a region or a node behind one shared link, in place of any that it had.
    pub fn bottleneck(&self, link: Bottleneck) -> Result<Outcome> {
        self.run(Verb::Bottleneck(link))
    }

    /// Ends every cut and bottleneck.
    pub fn heal(&self) -> Result<Outcome> {
        self.run(Verb::Heal)
    }

    /// Sends SIGKILL, and returns once the processes are gone.
    pub fn kill(&self, names: &str) -> Result<Outcome> {
        self.run(Verb::Kill(names.into()))
    }

    /// Sends SIGTERM, and returns once the processes are gone.
    pub fn stop(&self, names: &str) -> Result<Outcome> {
        self.run(Verb::Stop(names.into()))
    }

    /// Starts those that are stopped. Any that does not answer within a minute is in [`Outcome::waiting`].
    pub fn start(&self, names: &str) -> Result<Outcome> {
        self.run(Verb::Start { names: names.into(), wait: START_WAIT })
    }

    pub fn pause(&self, names: &str) -> Result<Outcome> {
        self.run(Verb::Pause(names.into()))
    }

    pub fn resume(&self, names: &str) -> Result<Outcome> {
        self.run(Verb::Resume(names.into()))
    }

    /// Kills the nodes, empties their directories, and starts them as [`start`](Self::start) does.
    pub fn wipe(&self, names: &str) -> Result<Outcome> {
        self.run(Verb::Wipe { names: names.into(), wait: Some(START_WAIT) })
    }

    /// Adds empty nodes, in one region or dealt out over the fleet's, and waits as [`start`](Self::start) does.
    pub fn add(&self, count: usize, region: Option<&str>) -> Result<Outcome> {
        self.run(Verb::Add { count, region: region.map(String::from), wait: START_WAIT })
    }

    pub fn set_links(&self, settings: LinkSettings) -> Result<Outcome> {
        self.run(Verb::Links(settings))
    }

    /// Sets how far these nodes' wall clocks are ahead, or behind if negative.
    pub fn skew(&self, names: &str, offset_ms: i64) -> Result<Outcome> {
        self.run(Verb::Skew { names: names.into(), offset_ms })
    }

    /// The links file as it stands.
    pub fn links(&self) -> Result<LinksFile> {
        network::read(&self.files)
    }

    /// Carries out any verb. Its effect is in force when this returns.
    pub fn run(&self, verb: Verb) -> Result<Outcome> {
        control::ask(&self.files, &verb)
    }
}

impl Drop for Fleet {
    /// A test that fails gets the nodes' logs in its output.
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.run(Verb::List).unwrap_or_default().nodes {
                let log = std::fs::read_to_string(&node.log).unwrap_or_default();
                eprintln!("--- {}\n{log}", node.name);
            }
        }
        self.shut_down();
    }
}

/// The names in a comma list.
pub fn split_names(names: &str) -> Vec<String> {
    names.split(',').map(str::trim).filter(|name| !name.is_empty()).map(String::from).collect()
}
