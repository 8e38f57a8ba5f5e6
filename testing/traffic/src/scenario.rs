//! What is run: the fleet's shape, its writes, and what goes wrong when.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_core::rows::{self, Effect, Knew, Op, Value};
use meshrow_workload as workload;
use serde::{Deserialize, Serialize};
use workload::{Burst, ChangeKind, Dataset, Host, RowChange, WriteConfig, WriteKind, Writes};

use super::bad_links::BadLinks;
use super::gap::{CatchUp, Gap, ROWS_PER_TXN, SPAN, USUAL_ROWS_PER_TXN};

/// Writes begin here, once nodes have met.
const FIRST_WRITE: Micros = SECOND;
/// Figures count writes from here on, when connections are open.
const WARM: Micros = 5 * SECOND;
/// Whatever goes wrong does so this long into the measurement.
pub const CALM: Micros = 2 * SECOND;
const DRAIN: Micros = 6 * SECOND;
/// Of Larkspan's 900 nodes, fifty are one in this many.
const RETURNING: usize = 18;
/// How often a host lets a node run that it steals from, and for how long.
const TURN: (Micros, Micros) = (100 * MILLI, 40 * MILLI);
const BURST: Micros = 10 * SECOND;
const NEVER: Range<Micros> = Micros::MAX..Micros::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// Nothing goes wrong
    Steady,
    /// A bulk edit of 5,000 rows
    Bulk,
    /// A transaction of --large-mb
    Large,
    /// The same from the first region, while each region can reach only the one before and the one after
    Chain,
    /// Ten times the rate for 10 s
    Burst,
    /// One node makes every write
    HotOrigin,
    /// 5% of the nodes are killed
    Kill,
    /// 5% of the nodes freeze
    Freeze,
    /// A third of the nodes freeze
    FreezeThird,
    /// 5% of the nodes take ten times as long to apply a row, and are left out of the lag
    Slow,
    /// A burst that a quarter of the nodes are too slow for, and in whose second half 5% are down
    Starved,
    /// The same, but during the burst a fifth of the nodes stand still for 60 ms in every 100
    Stolen,
    /// 1% of the packets between regions are lost, besides `--loss`
    Loss,
    /// The first region vanishes
    LostRegion,
    /// The first two regions cannot reach each other
    Triangle,
    /// Some regions' links have only so much --room
    Thin,
    /// The same, while the first node commits --large-mb in transactions of 50 kB. Its own lag is left out
    ThinLoad,
    /// That load alone
    Load,
    /// Some regions' links have a --link-loss
    Lossy,
    /// The link from each of those regions to the one before it comes and goes
    Flapping,
    /// The first node can reach only the last, and is left out of the lag
    HalfCut,
    /// 5% of the nodes can send but not hear
    Deaf,
    /// Half the regions are cut from the rest for 5 s
    Partition,
    /// A node restarts every 100 ms, and is away for a second
    Rolling,
    /// One region has 200 nodes, and ten have one
    Uneven,
    /// No node has a region
    Unlabelled,
    /// One node in eighteen starts again after missing --gap row changes
    Behind,
    /// The last region comes back after making its share of --gap cut off
    Region,
    /// The fleet's --sides meet after each making its share of --gap
    Split,
    /// The last --away-regions come back after --away-secs, in which every node made its usual writes
    Outage,
}

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Setup {
    #[arg(long, value_enum, default_value = "steady")]
    pub scenario: Scenario,
    #[arg(long, default_value_t = 900, value_parser = clap::value_parser!(u16).range(2..))]
    pub nodes: u16,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u8).range(1..=150))]
    pub regions: u8,
    /// Row changes a second, across the fleet
    #[arg(long, default_value_t = 6000)]
    pub rate: u32,
    /// Rows in the dataset
    #[arg(long, default_value_t = 4_000_000)]
    pub rows: u64,
    /// How long to measure. A fault comes after two seconds, and lag counts from then on
    #[arg(long, default_value_t = 12)]
    pub seconds: u64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Row changes a second from a second before the fault, so that it comes at a peak
    #[arg(long)]
    #[serde(default)]
    pub peak: Option<u32>,
    /// The percentage of packets between regions that are lost
    #[arg(long, default_value_t = 0.0)]
    #[serde(default)]
    pub loss: f64,
    /// The percentage of packets inside a region that are lost
    #[arg(long, default_value_t = 0.0)]
    #[serde(default)]
    pub local_loss: f64,
    /// Waits a second: so many writers wait until the whole fleet has their write
    #[arg(long, default_value_t = 0)]
    #[serde(default)]
    pub waits: u64,
    /// Those wait with the short token of an insert, and not with all that their node had applied
    #[arg(long)]
    #[serde(default)]
    pub short_tokens: bool,
    /// Block datagrams, so that everything goes by TCP
    #[arg(long)]
    #[serde(default)]
    pub tcp: bool,
    /// What a writer's commit and sync take
    #[arg(long, default_value_t = 700)]
    pub commit_micros: Micros,
    /// What a writer takes for each row
    #[arg(long, default_value_t = 15)]
    pub row_micros: Micros,
    /// The engine thread's CPU for a datagram, sent or received. A TCP record takes three times that
    #[arg(long, default_value_t = 5)]
    #[serde(default)]
    pub packet_micros: Micros,
    /// Its CPU for a wake-up
    #[arg(long, default_value_t = 25)]
    #[serde(default)]
    pub wake_micros: Micros,
    #[command(flatten)]
    #[serde(flatten)]
    pub catch_up: CatchUp,
    #[command(flatten)]
    #[serde(flatten)]
    pub bad_links: BadLinks,
}

/// A client's transaction.
pub struct Write {
    pub due: Micros,
    pub node: usize,
    pub rows: u64,
    pub effects: Bytes,
    pub strict: bool,
    /// Its client waits until every member has it.
    pub awaited: bool,
    /// It updates a row that another node inserted, and so depends on that node.
    pub dependent: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ailment {
    Killed,
    Frozen,
    Deaf,
    Slow,
    /// All of its threads stand still for a part of each [`TURN`].
    Stolen,
    /// Its packets vanish both ways.
    Gone,
}

/// A whole run, known in advance, so that any place can tell what holds anywhere at any time.
pub struct Script {
    pub setup: Setup,
    pub place_of: Vec<usize>,
    pub writes: Vec<Write>,
    pub ailments: Vec<(Ailment, Range<Micros>)>,
    pub gap: Gap,
    delays: Vec<Vec<Micros>>,
}

impl Script {
    pub fn new(setup: &Setup) -> Self {
        let regions = &meshrow_geo::all_regions()[..usize::from(setup.regions)];
        let delay = |a: &meshrow_geo::Region, b| a.delay_to(b).as_micros() as Micros;
        let delays =
            regions.iter().map(|a| regions.iter().map(|b| delay(a, b)).collect()).collect();
        let (nodes, places) = (usize::from(setup.nodes), regions.len());
        let place = |node: usize| match setup.scenario {
            Scenario::Uneven if places > 11 && node >= 210 => 11 + node % (places - 11),
            Scenario::Uneven if places > 11 => node.saturating_sub(199),
            _ => node % places,
        };
        let (place_of, writes, ailments) = ((0..nodes).map(place).collect(), vec![], vec![]);
        let mut script =
            Self { setup: setup.clone(), place_of, writes, ailments, gap: Gap::default(), delays };
        script.writes = script.draw_writes();
        script.ailments = script.draw_ailments();
        script.gap = script.draw_gap();
        script
    }

    pub fn places(&self) -> usize {
        self.delays.len()
    }

    /// How many sides are apart when the run begins.
    pub fn sides(&self) -> usize {
        match self.setup.scenario {
            Scenario::Behind | Scenario::Region | Scenario::Outage => 2,
            Scenario::Split => self.setup.catch_up.sides.into(),
            _ => 1,
        }
    }

    pub fn side_of(&self, node: usize) -> usize {
        match self.setup.scenario {
            Scenario::Behind => usize::from(self.ailments[node].1 != NEVER),
            Scenario::Region => usize::from(self.place_of[node] + 1 == self.places()),
            Scenario::Outage => {
                usize::from(self.place_of[node] + self.setup.catch_up.away_regions >= self.places())
            }
            _ => self.place_of[node] * self.sides() / self.places(),
        }
    }

    /// When the trouble begins, or the sides meet.
    pub fn turn(&self) -> Micros {
        WARM + CALM
    }

    /// The span whose traffic is counted.
    pub fn measured(&self) -> Range<Micros> {
        WARM..WARM + self.setup.seconds * SECOND
    }

    /// The span whose writes' lag is counted.
    pub fn judged(&self) -> Range<Micros> {
        let calm = if self.setup.scenario == Scenario::Steady { 0 } else { CALM };
        WARM + calm + self.setup.bad_links.settle * SECOND..self.measured().end
    }

    pub fn end(&self) -> Micros {
        self.measured().end + DRAIN
    }

    pub fn delay(&self, from: usize, to: usize) -> Micros {
        self.delays[self.place_of[from]][self.place_of[to]]
    }

    pub fn shortest_crossing(&self) -> Micros {
        let from = |(place, delays): (usize, &Vec<Micros>)| delays[..place].iter().copied().min();
        self.delays.iter().enumerate().filter_map(from).min().unwrap_or(SECOND)
    }

    pub fn label(&self, node: usize) -> &'static str {
        match self.setup.scenario {
            Scenario::Unlabelled => "",
            _ => meshrow_geo::all_regions()[self.place_of[node]].name,
        }
    }

    pub fn ails(&self, node: usize, now: Micros) -> Option<Ailment> {
        let (ailment, during) = &self.ailments[node];
        during.contains(&now).then_some(*ailment)
    }

    /// When a thread of a node is done with so much work, if it wants to begin `now`.
    pub fn done_at(&self, node: usize, now: Micros, cpu: Micros) -> Micros {
        if self.ails(node, now) != Some(Ailment::Stolen) {
            return now + cpu;
        }
        let ((period, running), phase) = (TURN, (now + node as Micros * 7919) % TURN.0);
        let used = phase.min(running) + cpu;
        now - phase + used / running * period + used % running
    }

    /// Whether a write's lag at a node counts: the node is well when it is made, and a while after, and
    /// the write was not lost with its region. Nor does it count between sides that were apart, or if either
    /// node's host ever steals from it.
    pub fn counts_at(&self, node: usize, write: &Write) -> bool {
        let ill = &self.ailments[node].1;
        let is_left_out = match self.setup.scenario {
            Scenario::ThinLoad => write.node == 0,
            Scenario::HalfCut => [write.node, node].contains(&self.half_cut()[0]),
            _ => false,
        };
        node != write.node
            && !is_left_out
            && self.side_of(node) == self.side_of(write.node)
            && (self.setup.scenario != Scenario::Behind || self.side_of(node) == 0)
            && self.ails(write.node, write.due + 100 * MILLI) != Some(Ailment::Gone)
            && self.ailments[write.node].0 != Ailment::Stolen
            && self.ailments[node].0 != Ailment::Stolen
            && !(ill.start.saturating_sub(2 * SECOND)..ill.end.saturating_add(2 * SECOND))
                .contains(&write.due)
    }

    pub fn is_cut(&self, from: usize, to: usize, now: Micros) -> bool {
        let (a, b, since) = (self.place_of[from], self.place_of[to], WARM + CALM);
        matches!(self.ails(to, now), Some(Ailment::Deaf | Ailment::Gone))
            || self.ails(from, now) == Some(Ailment::Gone)
            || match self.setup.scenario {
                Scenario::Triangle => now >= since && a + b == 1,
                Scenario::Chain => now >= FIRST_WRITE && a.abs_diff(b) > 1,
                Scenario::Partition => (since..since + 5 * SECOND).contains(&now) && a % 2 != b % 2,
                Scenario::Region | Scenario::Split | Scenario::Outage => {
                    now < since && self.side_of(from) != self.side_of(to)
                }
                _ => self.is_partly_cut(from, to, now),
            }
    }

    /// The chance that a packet is lost.
    pub fn loss(&self, from: usize, to: usize, now: Micros) -> f64 {
        let Setup { scenario, loss, local_loss, .. } = self.setup;
        let (abroad, loss) =
            (self.place_of[from] != self.place_of[to], loss + self.link_loss(from, to, now));
        (if abroad { loss + f64::from(scenario == Scenario::Loss) } else { local_loss }) / 100.0
    }

    fn draw_ailments(&self) -> Vec<(Ailment, Range<Micros>)> {
        let (nodes, since) = (self.place_of.len(), WARM + CALM);
        let mut order: Vec<_> = (0..nodes).collect();
        fastrand::Rng::with_seed(self.setup.seed).shuffle(&mut order);
        let ailment = |(node, turn): (usize, usize)| {
            let one_in = |share| if turn * share < nodes { since..Micros::MAX } else { NEVER };
            let restart = since + turn as Micros * 100 * MILLI;
            match self.setup.scenario {
                Scenario::Kill => (Ailment::Killed, one_in(20)),
                Scenario::Freeze => (Ailment::Frozen, one_in(20)),
                Scenario::FreezeThird => (Ailment::Frozen, one_in(3)),
                Scenario::Slow => (Ailment::Slow, one_in(20)),
                Scenario::Starved | Scenario::Stolen if turn * 20 < nodes => {
                    (Ailment::Killed, since + 5 * SECOND..since + 10 * SECOND)
                }
                Scenario::Starved => (Ailment::Slow, one_in(3)),
                Scenario::Stolen if turn * 4 < nodes => (Ailment::Stolen, since..since + BURST),
                Scenario::Deaf => (Ailment::Deaf, one_in(20)),
                Scenario::LostRegion if self.place_of[node] == 0 => (Ailment::Gone, one_in(1)),
                Scenario::Rolling if restart < self.measured().end => {
                    (Ailment::Killed, restart..restart + SECOND)
                }
                Scenario::Behind if turn * RETURNING < nodes && node > 0 => {
                    (Ailment::Killed, 0..since)
                }
                _ => (Ailment::Killed, NEVER),
            }
        };
        order.into_iter().enumerate().map(ailment).collect()
    }

    /// Every node that ran made an equal share of the gap.
    fn draw_gap(&self) -> Gap {
        if self.sides() == 1 {
            return Gap::default();
        }
        if self.setup.scenario == Scenario::Outage {
            return self.draw_outage();
        }
        let (data, config) = (self.dataset(), WriteConfig::new(self.setup.seed, 6000.0));
        let changes = Writes::new(&data, config).flat_map(|write| write.changes(&data));
        let effects = rows::encode(changes.take(ROWS_PER_TXN as usize).map(effect)).into();
        let ran = || (0..self.place_of.len()).map(|node| u64::from(self.ails(node, 0).is_none()));
        let each = self.setup.catch_up.gap / ROWS_PER_TXN / ran().sum::<u64>();
        let txns = ran().map(|ran| ran * each).collect();
        Gap { effects, txns, rows_per_txn: ROWS_PER_TXN, span: SPAN }
    }

    /// The part of an outage that lies before the run. It is short enough for transactions of the usual size.
    fn draw_outage(&self) -> Gap {
        let Setup { seed, rate, catch_up, .. } = &self.setup;
        let span = (catch_up.away_secs * SECOND).saturating_sub(self.turn() - FIRST_WRITE);
        let (data, mut rows) = (self.dataset(), vec![0; self.place_of.len()]);
        let writes = || Writes::new(&data, WriteConfig::new(*seed, (*rate).into()));
        for write in writes().take_while(|write| write.due < Duration::from_micros(span)) {
            rows[write.node] += write.rows() as u64;
        }
        // The size of a row differs with its table, so this takes the transaction of the mean size.
        let changes = Vec::from_iter(writes().flat_map(|it| it.changes(&data)).take(5000));
        let lots = changes.chunks(USUAL_ROWS_PER_TXN as usize);
        let lots = Vec::from_iter(lots.map(|lot| rows::encode(lot.iter().cloned().map(effect))));
        let mean = lots.iter().map(Vec::len).sum::<usize>() / lots.len();
        let effects = lots.into_iter().min_by_key(|it| it.len().abs_diff(mean)).unwrap_or_default();
        let txns = rows.into_iter().map(|rows| rows / USUAL_ROWS_PER_TXN).collect();
        Gap { effects: effects.into(), txns, rows_per_txn: USUAL_ROWS_PER_TXN, span }
    }

    fn dataset(&self) -> Dataset {
        let host = |(node, place): (usize, &usize)| Host {
            name: format!("n{node}"),
            region: meshrow_geo::all_regions()[*place].name.into(),
        };
        Dataset::new(
            self.setup.seed,
            self.setup.rows,
            self.place_of.iter().enumerate().map(host).collect(),
        )
    }

    fn draw_writes(&self) -> Vec<Write> {
        let (Setup { scenario, rate, seed, .. }, data) = (self.setup.clone(), self.dataset());
        let mut config = WriteConfig::new(seed, rate.into());
        let trouble = Duration::from_micros(WARM + CALM - FIRST_WRITE);
        if matches!(scenario, Scenario::Burst | Scenario::Starved | Scenario::Stolen) {
            let during = trouble..trouble + Duration::from_micros(BURST);
            config.bursts.push(Burst { during, rows_per_sec: f64::from(rate) * 10.0 });
        }
        config.bursts.extend(self.setup.peak.map(|peak| Burst {
            during: trouble - Duration::from_secs(1)..Duration::from_micros(self.measured().end),
            rows_per_sec: peak.into(),
        }));
        config.extra_bulk_edits.extend((scenario == Scenario::Bulk).then_some(trouble));
        let write = |write: workload::Write| Write {
            due: FIRST_WRITE + write.due.as_micros() as Micros,
            node: if scenario == Scenario::HotOrigin { 0 } else { write.node },
            rows: write.rows() as u64,
            effects: rows::encode(write.changes(&data).into_iter().map(effect)).into(),
            strict: write.strict,
            awaited: false,
            dependent: write.kind() == WriteKind::Edit && write.at_micros % 3 == 0,
        };
        let all = Writes::new(&data, config).map(write);
        let mut writes: Vec<_> = all.take_while(|write| write.due < self.measured().end).collect();
        let mut begun = FIRST_WRITE * self.setup.waits / SECOND;
        for write in &mut writes {
            write.awaited = begun < write.due * self.setup.waits / SECOND;
            begun += u64::from(write.awaited);
        }
        if matches!(scenario, Scenario::Large | Scenario::Chain)
            && let Some(write) = writes.iter_mut().find(|write| write.due >= WARM + CALM)
        {
            write.node = if scenario == Scenario::Chain { 0 } else { write.node };
            // As many certificates as make that size.
            let megabytes = self.setup.catch_up.large_mb;
            write.rows = 650 * u64::from(megabytes);
            write.effects = vec![0; megabytes as usize * 1_000_000].into();
        }
        if matches!(scenario, Scenario::ThinLoad | Scenario::Load) {
            let effects = Bytes::from(vec![0; 50_000]);
            writes.extend((0..20 * u64::from(self.setup.catch_up.large_mb)).map(|at| Write {
                due: self.turn() + CALM + at * 3 * MILLI,
                node: 0,
                rows: 50,
                effects: effects.clone(),
                strict: false,
                awaited: false,
                dependent: false,
            }));
        }
        writes
    }
}

fn effect(change: RowChange) -> Effect {
    let value = |value| match value {
        workload::Value::Null => Value::Null,
        workload::Value::Integer(number) => Value::Integer(number),
        workload::Value::Real(number) => Value::Real(number),
        workload::Value::Text(text) => Value::Text(text.into()),
        workload::Value::Blob(bytes) => Value::Blob(bytes),
    };
    Effect {
        table: change.table as u32,
        op: match change.kind {
            ChangeKind::Insert => Op::Insert,
            ChangeKind::Update => Op::Update,
            ChangeKind::Delete => Op::Delete,
        },
        key: change.key.into_iter().map(value).collect(),
        cells: change
            .cells
            .into_iter()
            .map(|(column, cell)| (column as u32, value(cell)))
            .collect(),
        // A prune point of today takes as many bytes.
        knew: Knew::Nothing { pruned: 1 << 50 },
    }
}
