//! A fleet of real engines on model hosts, driven by one event queue.

mod admission;
mod checks;
pub(crate) mod claims;
mod clients;
mod eviction;
mod faults;
mod forgetting;
mod host;
mod images;
mod install;
mod janitors;
pub(crate) mod leaving;
mod model;
mod moves;
mod previews;
pub(crate) mod silence;
pub(crate) mod spread;
mod stopping;
pub mod tokens;
mod transfer;
pub(crate) mod vouching;
mod writer;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;

use bytes::Bytes;
use meshrow_core::author::Author;
use meshrow_core::control::MemberInfo;
use meshrow_core::engine::{Event, REPLACED_GRACE, State};
use meshrow_core::fleet_state::{HeldTicket, Origin};
use meshrow_core::ids::{
    Address, FleetId, HlcTimestamp, MILLI, MemberId, Micros, OriginId, SECOND,
};
use meshrow_core::timeline::Doubt;
use meshrow_core::transfer::ImageId;
use meshrow_geo::Region;

pub use self::clients::{Mode, Outcome, Statement};
pub use self::faults::{Restore, Trip};
use self::host::Run;
use self::images::Marked;
use crate::disk::{Disk, Past};
use crate::history::History;
use crate::network::{Host, Network};
use crate::queue::Queue;
use crate::verdict::{Bug, Check, Violation};

/// The wall clock when a run begins.
const EPOCH: Micros = 1_800_000_000 * SECOND;

/// How often each fault and rare path was reached.
pub type Counts = BTreeMap<&'static str, u64>;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Transactions that a log keeps.
    pub log_limit: usize,
    /// The longest sync.
    pub sync: Micros,
    /// The longest that making and installing a snapshot take.
    pub transfer: Micros,
    /// How long a client waits for a decree.
    pub decree_timeout: Micros,
    pub log_travels_with_snapshot: bool,
    /// The first so many transactions in fragments are lost where they are staged. Otherwise one in
    /// fifty is.
    pub staging_failures: Option<u64>,
    /// Whether transactions in fragments are sent ahead as previews.
    pub previews: bool,
    /// Whether writers take one small transaction in 16 for a large one, which cannot pass another.
    pub inflates_small_writes: bool,
    /// Whether writers take up to a second to prepare one large transaction in 16.
    pub stalls_in_preparing: bool,
    /// A host whose writer takes this much longer to prepare each one.
    pub slow_preparer: Option<(Host, Micros)>,
    /// Whether nodes know their regions. The delays apply either way.
    pub named_regions: bool,
    /// How many of the first hosts are seeds.
    pub seeds: usize,
    pub replaced_grace: Micros,
    pub silence_limit: Option<Micros>,
    pub waits_for_voters: bool,
    /// Booted nodes skip their wait for most voters. The others must survive the runs that images then begin.
    pub takes_stale_word: bool,
    /// How many in a hundred of the crashes and restored disks take the machine's memory with them.
    pub reboots: u64,
    /// The operator vouches for every old or cloned disk, which the protocol must then survive.
    /// It gives way to `waits_for_voters`.
    pub trusts_images: bool,
    /// Every node runs with the operator's word for its disk.
    pub trusts_disks: bool,
    /// Nodes have keys, which an eviction needs.
    pub has_keys: bool,
    /// Peers may lie, so no promise is checked.
    pub hostile_peers: bool,
    pub bug: Option<Bug>,
    /// 1 prints faults, states and bookkeeping; 2 adds rows; 3 adds every frame.
    pub trace: u8,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            log_limit: 10_000,
            sync: 5 * MILLI,
            transfer: 500 * MILLI,
            decree_timeout: 6 * SECOND,
            log_travels_with_snapshot: true,
            staging_failures: None,
            previews: false,
            inflates_small_writes: true,
            stalls_in_preparing: true,
            slow_preparer: None,
            named_regions: true,
            seeds: usize::MAX,
            replaced_grace: REPLACED_GRACE,
            silence_limit: None,
            waits_for_voters: false,
            takes_stale_word: false,
            reboots: 0,
            trusts_images: true,
            trusts_disks: false,
            has_keys: false,
            hostile_peers: false,
            bug: None,
            trace: 0,
        }
    }
}

pub struct Machine {
    /// The host after which its node is named.
    pub name: Host,
    pub region: &'static Region,
    /// `None` once destroyed.
    pub disk: Option<Disk>,
    /// Its real disk, while the node runs on an empty mount point.
    unmounted: Option<Disk>,
    /// `None` while the node is not running.
    run: Option<Run>,
    /// What its memory says of each member that has run on it since it booted.
    marks: BTreeMap<MemberId, Marked>,
    custodies: BTreeMap<MemberId, meshrow_core::term::Custody>,
    /// The one of those that ran last.
    ran_last: MemberId,
    /// The operator vouches for its disk, until the node has started.
    pub is_trusted: bool,
    /// What its last run doubted of its clock.
    doubt: Doubt,
    /// The member that its disk was, until the next run begins.
    former_member: Option<MemberId>,
    ticket: Option<HeldTicket>,
    /// The operator gives it no ticket.
    pub is_outlaw: bool,
    /// How far its wall clock is ahead.
    pub skew: i64,
    /// Unless it is zero, hosts with the same one share their hardware, and so their clock.
    pub boot_id: u32,
    /// The bytes of transactions that its writer gets through in a second, if it is a slow one.
    pub writer_speed: Option<u64>,
    /// A peer's transaction that its writer fails to apply.
    pub unappliable: Option<HlcTimestamp>,
    pub trip: Option<Trip>,
    /// What a crash goes back to, when a planted bug skips a sync.
    unsynced: Option<Disk>,
}

/// Something due at one host.
enum Happening {
    Frame {
        from: Host,
        frame: Bytes,
    },
    Boot,
    /// It is dropped if the run has ended.
    InRun(OriginId, Step),
}

enum Step {
    Engine(Event),
    Tick(Micros),
    Sync,
    SaveBundle(std::sync::Arc<meshrow_core::term::Bundle>),
    Prepared,
    JoinAnew(Option<MemberId>),
    Prune,
    Left,
    Snapshots(transfer::Chore),
}

pub struct World {
    pub rng: fastrand::Rng,
    pub network: Network,
    pub machines: Vec<Machine>,
    pub history: History,
    pub counts: Counts,
    pub settings: Settings,
    /// The replies to decrees, by request.
    pub outcomes: BTreeMap<u64, Outcome>,
    /// The members that an operator is retiring by force, by request.
    forced_out: BTreeMap<u64, MemberId>,
    /// When set, every frame is kept here with its sender.
    pub tap: Option<Vec<(Host, Bytes)>>,
    /// When set, these messages are lost on every link.
    pub loses: Option<fn(&meshrow_core::wire::Message) -> bool>,
    /// The latest that the operator was given.
    ticket: Option<HeldTicket>,
    images: BTreeMap<ImageId, Rc<Disk>>,
    queue: Queue<(Host, Happening)>,
    serial: u64,
    violation: Option<Violation>,
}

macro_rules! trace {
    ($world:expr, $level:expr, $host:expr, $($text:tt)*) => {
        if $world.settings.trace >= $level {
            println!("{:10.6} n{} {}", $world.now() as f64 / 1e6, $host, format_args!($($text)*));
        }
    };
}
pub(crate) use trace;

pub fn address(host: Host) -> Address {
    (Ipv4Addr::from_bits(0x0a00_0000 + host as u32), 7481).into()
}

fn host_at(address: Address) -> Option<Host> {
    let Address::Ip(SocketAddr::V4(address)) = address else { return None };
    Some(address.ip().to_bits().checked_sub(0x0a00_0000)? as Host)
}

impl World {
    /// A fleet that host 0 has founded. The other hosts have empty disks. All are starting.
    pub fn new(
        seed: u64,
        settings: Settings,
        regions: impl IntoIterator<Item = &'static Region>,
    ) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut world = Self {
            network: Network::new(rng.u64(..)),
            rng,
            machines: Vec::new(),
            history: History::default(),
            counts: Counts::new(),
            settings,
            outcomes: BTreeMap::new(),
            forced_out: BTreeMap::new(),
            tap: None,
            loses: None,
            ticket: None,
            images: BTreeMap::new(),
            queue: Queue::default(),
            serial: 0,
            violation: None,
        };
        for region in regions {
            world.add_machine(region);
        }
        let (origin, fleet) = (OriginId(world.rng.u64(..)), FleetId(world.rng.u64(1..)));
        let found =
            Author::new(origin).found(EPOCH, fleet, world.disk(0).member, world.member_info(0));
        world.disk_mut(0).commit(&found, usize::MAX);
        world.move_mark(0, origin);
        world.hosts().for_each(|host| world.boot(host));
        world
    }

    /// Adds a machine with an empty disk, not yet running.
    pub fn add_machine(&mut self, region: &'static Region) -> Host {
        let disk = Some(self.empty_disk());
        self.machines.push(Machine {
            name: self.machines.len(),
            region,
            disk,
            unmounted: None,
            run: None,
            marks: BTreeMap::new(),
            custodies: BTreeMap::new(),
            ran_last: MemberId::default(),
            is_trusted: false,
            doubt: Doubt::None,
            former_member: None,
            ticket: None,
            is_outlaw: false,
            skew: 0,
            boot_id: 0,
            writer_speed: None,
            unappliable: None,
            trip: None,
            unsynced: None,
        });
        self.machines.len() - 1
    }

    pub fn now(&self) -> Micros {
        self.queue.now()
    }

    pub fn hosts(&self) -> std::ops::Range<Host> {
        0..self.machines.len()
    }

    /// The hosts that are not destroyed.
    pub fn living(&self) -> Vec<Host> {
        self.hosts().filter(|host| self.machines[*host].disk.is_some()).collect()
    }

    /// Panics if the machine is destroyed.
    pub fn disk(&self, host: Host) -> &Disk {
        self.machines[host].disk.as_ref().expect("a living machine")
    }

    fn disk_mut(&mut self, host: Host) -> &mut Disk {
        self.machines[host].disk.as_mut().expect("a living machine")
    }

    pub fn state(&self, host: Host) -> Option<State> {
        self.machines[host].run.as_ref().map(|run| run.state)
    }

    /// Whether a client gets answers from this host.
    pub fn answers(&self, host: Host) -> bool {
        self.machines[host]
            .run
            .as_ref()
            .is_some_and(|run| run.state == State::Ready && run.frozen.is_none())
    }

    pub fn run(&mut self, duration: Micros) -> Result<(), Violation> {
        let until = self.now() + duration;
        while self.violation.is_none()
            && let Some((host, happening)) = self.queue.next_until(until)
        {
            self.happen(host, happening);
        }
        self.violation.clone().map_or(Ok(()), Err)
    }

    /// Runs until `wrong` finds nothing, and fails `check` with what it found if that takes
    /// longer than `limit`.
    pub fn await_that(
        &mut self,
        check: Check,
        limit: Micros,
        wrong: impl Fn(&Self) -> Option<String>,
    ) -> Result<(), Violation> {
        let until = self.now() + limit;
        while let Some(detail) = wrong(self) {
            if self.now() >= until {
                self.violate(check, format!("after {} s, {detail}", limit / SECOND));
            }
            self.run(100 * MILLI)?;
        }
        self.run(0)
    }

    /// The first violation so far.
    pub fn violation(&self) -> Option<Violation> {
        self.violation.clone()
    }

    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    pub fn violate(&mut self, check: Check, detail: String) {
        if self.settings.hostile_peers && check != Check::Health {
            return;
        }
        let at = self.now();
        if self.violation.is_none() {
            self.living().into_iter().for_each(|host| self.trace_fleet_state(host));
        }
        self.violation.get_or_insert(Violation { check, at, detail });
    }

    fn trace_fleet_state(&self, host: Host) {
        let Disk { fleet_state, member, .. } = self.disk(host);
        let (state, number, point) =
            (self.state(host), fleet_state.decree_number(), fleet_state.prune_point());
        trace!(self, 1, host, "ends {state:?} as {member}, decree {number}, sealed {point}");
        for (origin, held) in fleet_state.origins() {
            let Origin { member, started, version, time, .. } = held;
            trace!(self, 1, host, "holds {origin} of {member} to v{version}, {started} to {time}");
        }
    }

    fn has_bug(&self, bug: Bug) -> bool {
        self.settings.bug == Some(bug)
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn empty_disk(&mut self) -> Disk {
        let past = Past { lineage: self.next_serial(), ..Past::default() };
        Disk { member: MemberId(self.rng.u64(..)), past, ..Disk::default() }
    }

    fn member_info(&self, host: Host) -> MemberInfo {
        let region = if self.settings.named_regions { self.machines[host].region.name } else { "" };
        MemberInfo {
            name: format!("n{}", self.machines[host].name),
            region: region.to_owned(),
            address: address(host),
            http: String::new(),
        }
    }

    fn wall(&self, host: Host) -> Micros {
        (EPOCH + self.now()).saturating_add_signed(self.machines[host].skew)
    }

    fn delay(&self, from: Host, to: Host) -> Micros {
        self.machines[from].region.delay_to(self.machines[to].region).as_micros() as Micros
    }
}
