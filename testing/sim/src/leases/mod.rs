//! Leases and expiry, on a fleet of real engines.
//!
//! Each host runs the real holder and janitor, on what its engine says. Their tables are a model: a
//! transaction on them travels with an empty write of the [`World`], and a host has it once it holds
//! that write. No key is used twice, so a host's rows are the inserts that it has, less the deletes.

mod check;
mod faults;
mod host;

use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::ids::{HlcTimestamp, MILLI, Micros, SECOND};
use meshrow_core::lease::{LeaseId, Presence};

use self::host::Process;
use crate::network::Host;
use crate::world::{Counts, Settings, World};

const STEP: Micros = 100 * MILLI;
const REGION: usize = 3;

/// The name of the check that failed, and what it found.
pub type Broken = String;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    /// It stands for the lease's rows too, which come and go with it.
    Lease(LeaseId),
    Presence(Presence),
    /// Its deadline, and a serial number.
    Ban(Micros, u64),
}

#[derive(Clone, Debug, Default)]
struct Change {
    inserts: Vec<Key>,
    deletes: Vec<Key>,
}

/// One host's rows.
#[derive(Default)]
struct Tables {
    rows: BTreeSet<Key>,
    deleted: BTreeSet<Key>,
    /// Places in the list of all changes.
    awaited: Vec<usize>,
}

struct Agent {
    host: Host,
    started: Micros,
    ttl: u64,
    /// Its time between renewals, which may be the whole TTL.
    pace: Micros,
    lease: Option<LeaseId>,
    /// When its node last acknowledged the lease.
    renewed: Option<Micros>,
    died: Option<Micros>,
    /// A renewal that it sent while its node was paused has yet to be read.
    has_sent: bool,
}

pub struct Fleet {
    pub world: World,
    rng: fastrand::Rng,
    changes: Vec<(HlcTimestamp, Change)>,
    tables: Vec<Tables>,
    processes: Vec<Option<Process>>,
    agents: Vec<Agent>,
    /// Hosts on one side reach each other.
    sides: Vec<usize>,
    /// When a host last failed or returned, or the network was cut or healed.
    last_fault: Micros,
    /// When each host last began to answer after a start, a long pause or a time alone, and when it last answered.
    presence: Vec<(Micros, Micros)>,
    /// The first of those, as it was when each presence row was made.
    born: BTreeMap<Presence, Micros>,
    /// When two hosts were last on different sides.
    apart: BTreeMap<(Host, Host), Micros>,
    /// Whether each host served each agent at the last step.
    served: BTreeSet<(Host, usize)>,
    /// The only faults are long cuts, through which no row may blink.
    has_only_cuts: bool,
    serial: u64,
    counts: Counts,
}

impl Fleet {
    /// A settled fleet with three hosts in each region.
    pub fn new(seed: u64, regions: usize) -> Result<Self, Broken> {
        let regions = meshrow_geo::regions()[..regions].iter().flat_map(|it| [it; REGION]);
        let trace = std::env::var("MESHROW_SIM_TRACE").map_or(0, |it| it.parse().unwrap_or(1));
        let settings = Settings { inflates_small_writes: false, trace, ..Settings::default() };
        let mut world = World::new(seed, settings, regions);
        world.run(30 * SECOND).map_err(|it| it.to_string())?;
        Ok(Self {
            rng: fastrand::Rng::with_seed(seed),
            changes: Vec::new(),
            tables: world.hosts().map(|_| Tables::default()).collect(),
            processes: world.hosts().map(|_| None).collect(),
            agents: Vec::new(),
            sides: world.hosts().map(|_| 0).collect(),
            last_fault: 0,
            presence: world.hosts().map(|_| (0, 0)).collect(),
            born: BTreeMap::new(),
            apart: BTreeMap::new(),
            served: BTreeSet::new(),
            has_only_cuts: false,
            serial: 0,
            counts: Counts::new(),
            world,
        })
    }

    /// Starts an agent, and gives its number.
    pub fn spawn(&mut self, host: Host) -> usize {
        let ttl = self.rng.u64(2..=6);
        let pace = ttl * SECOND / self.rng.choice([1, 2, 3]).expect("there are three");
        self.spawn_with(host, ttl, pace)
    }

    /// The same, for one with a TTL of so many seconds that renews at this pace.
    pub fn spawn_with(&mut self, host: Host, ttl: u64, pace: Micros) -> usize {
        let (lease, renewed, died) = Default::default();
        self.agents.push(Agent {
            host,
            started: self.world.now(),
            ttl,
            pace,
            lease,
            renewed,
            died,
            has_sent: false,
        });
        self.agents.len() - 1
    }

    /// Whether a host's `meshrow_live_leases` has an agent's lease.
    pub fn serves(&self, host: Host, agent: usize) -> bool {
        self.agents[agent].lease.is_some_and(|lease| {
            self.tables[host].rows.contains(&Key::Lease(lease))
                && self.tables[host].presences().any(|it| it.member == lease.holder)
        })
    }

    pub fn run(&mut self, time: Micros) -> Result<(), Broken> {
        (0..time / STEP).try_for_each(|_| self.step())
    }

    fn step(&mut self) -> Result<(), Broken> {
        self.world.run(STEP).map_err(|it| it.to_string())?;
        for host in self.answering() {
            self.work(host)?;
        }
        self.check()
    }

    fn answering(&self) -> Vec<Host> {
        self.world.hosts().filter(|host| self.world.answers(*host)).collect()
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

impl Tables {
    fn presences(&self) -> impl Iterator<Item = Presence> {
        self.rows.iter().filter_map(|it| if let Key::Presence(it) = it { Some(*it) } else { None })
    }

    fn leases(&self) -> impl Iterator<Item = LeaseId> {
        self.rows.iter().filter_map(|it| if let Key::Lease(it) = it { Some(*it) } else { None })
    }

    /// The bans whose deadline is this time or earlier, oldest first.
    fn bans_until(&self, time: Micros) -> impl Iterator<Item = Key> {
        self.rows.range(Key::Ban(0, 0)..=Key::Ban(time, u64::MAX)).copied()
    }
}

/// Plays one random history, and says how often it reached each kind of event.
pub fn run(seed: u64) -> Result<Counts, Broken> {
    // With over 13 members, a node pings only a few.
    let mut fleet = Fleet::new(seed, [3, 5][seed as usize % 2])?;
    fleet.play_faults()?;
    fleet.check_the_end()?;
    Ok(fleet.counts)
}
