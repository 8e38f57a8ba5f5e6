//! The initial rows, and which node runs which service.
//!
//! A service is known by its *slot*, which is also its Zipf rank. A deploy gives a slot a new
//! service id; its hostname, app and node stay. Ids and hostnames are hashes of the slot, so hot
//! rows are scattered over the key space.

use std::ops::Range;

use fastrand::Rng;

use crate::random::{scatter, zipf_weight};
use crate::values::{self, CHECKS};
use crate::{Statement, Table, Value};

/// A *unit* is 9 services, 12 routes, 1 certificate and 18 health rows: the full size's ratios.
pub(crate) const UNIT_ROWS: u64 = 40;
const SERVICES_PER_APP: u32 = 6;
/// Keeps a load statement under SQLite's smallest usual limit on parameters, 999.
const ROWS_PER_INSERT: usize = 100;
pub(crate) const DAY_MICROS: i64 = 86_400_000_000;
/// 2026-01-01 in microseconds. Initial rows are older.
pub(crate) const EPOCH_MICROS: i64 = 1_767_225_600_000_000;

/// A node of the fleet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub region: String,
}

impl Host {
    /// `n0`, `n1`… dealt out over `regions` in turn.
    pub fn numbered(count: usize, regions: &[&str]) -> Vec<Self> {
        let host = |(i, region): (usize, &&str)| Self {
            name: format!("n{i}"),
            region: (*region).to_owned(),
        };
        (0..count).zip(regions.iter().cycle()).map(host).collect()
    }
}

/// One transaction of the initial load.
#[derive(Clone, Debug)]
pub struct Batch(pub(crate) Range<u32>);

impl Batch {
    /// A load of `total` rows, cut into transactions of about `rows`.
    pub fn all(total: u64, rows: u64) -> impl Iterator<Item = Self> {
        let units = units(total);
        let step = (rows / UNIT_ROWS).clamp(1, u64::from(units)) as u32;
        (0..units).step_by(step as usize).map(move |first| Self(first..units.min(first + step)))
    }

    pub fn rows(&self) -> u64 {
        self.0.len() as u64 * UNIT_ROWS
    }
}

/// Separates the random streams of the things that share a number.
#[derive(Clone, Copy)]
enum Stream {
    Id = 1,
    Hostname,
    App,
    Row,
    Placement,
}

/// Which 5% of the nodes make half of the writes.
#[derive(Clone, Debug)]
pub(crate) struct Placement {
    /// Node numbers, the busy ones first.
    nodes: Vec<usize>,
    busy: usize,
}

impl Placement {
    pub fn new(seed: u64, count: usize) -> Self {
        let mut nodes: Vec<usize> = (0..count).collect();
        Rng::with_seed(hash(seed, Stream::Placement, 0)).shuffle(&mut nodes);
        Self { nodes, busy: count.div_ceil(20) }
    }

    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    pub fn busy_nodes(&self) -> &[usize] {
        &self.nodes[..self.busy]
    }

    /// Any node, and half of the time a busy one.
    pub fn any(&self, rng: &mut Rng) -> usize {
        let (busy, quiet) = self.nodes.split_at(self.busy);
        let among = if quiet.is_empty() || rng.bool() { busy } else { quiet };
        values::pick(rng, among)
    }
}

#[derive(Clone, Debug)]
pub struct Dataset {
    seed: u64,
    units: u32,
    hosts: Vec<Host>,
    pub(crate) placement: Placement,
    /// Slots below this one run on the busy nodes; the others are dealt out over all nodes.
    head: u32,
}

impl Dataset {
    /// The most rows that 32-bit row numbers allow.
    pub const MAX_ROWS: u64 = 4_000_000_000;

    /// About `rows` rows (the nearest multiple of 40) for a fleet of `hosts`, which is not empty.
    pub fn new(seed: u64, rows: u64, hosts: Vec<Host>) -> Self {
        assert!(!hosts.is_empty(), "a fleet has at least one node");
        let (units, placement) = (units(rows), Placement::new(seed, hosts.len()));
        let head = head_slots(units * 9, placement.busy as f64 / hosts.len() as f64);
        Self { seed, units, hosts, placement, head }
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    pub fn hosts(&self) -> &[Host] {
        &self.hosts
    }

    pub fn rows(&self) -> u64 {
        u64::from(self.units) * UNIT_ROWS
    }

    /// Rows in a table. No write changes this.
    pub fn count(&self, table: Table) -> u32 {
        self.units * rows_per_unit(table)
    }

    /// The 5% of nodes that make half of the writes.
    pub fn busy_nodes(&self) -> &[usize] {
        self.placement.busy_nodes()
    }

    /// The initial load, cut into transactions of about `rows` rows that may run in any order.
    pub fn load(&self, rows: u64) -> impl Iterator<Item = Batch> + use<> {
        Batch::all(self.rows(), rows)
    }

    pub fn load_statements(&self, batch: Batch) -> Vec<Statement> {
        let mut statements = Vec::new();
        for table in Table::ALL {
            let per_unit = rows_per_unit(table);
            let end = batch.0.end * per_unit;
            for first in (batch.0.start * per_unit..end).step_by(ROWS_PER_INSERT) {
                let rows = (first..end).take(ROWS_PER_INSERT);
                statements.push(table.insert(rows.map(|row| self.row(table, row))));
            }
        }
        statements
    }

    /// An initial row, with values in the order of [`Table::columns`].
    pub fn row(&self, table: Table, row: u32) -> Vec<Value> {
        let rng = &mut self.rng(Stream::Row, (table as u64) << 32 | u64::from(row));
        let at = EPOCH_MICROS - rng.i64(1..60 * DAY_MICROS);
        match table {
            Table::Services => self.service(rng, row, self.first_id(row), at),
            Table::Health => health(rng, row, self.first_id(row / 2), at),
            Table::Routes => {
                let mut values = self.route_key(row);
                let priority = if rng.u8(..5) == 0 { rng.i64(1..100) } else { 0 };
                let options = if rng.u8(..10) == 0 { values::options(rng) } else { Value::Null };
                let service = service_id(self.first_id(route_slot(row)));
                values.extend([service, priority.into(), options, at.into()]);
                values
            }
            Table::Certificates => {
                let [chain, issuer, not_after] = values::certificate(rng, at);
                vec![self.certificate_hostname(row).into(), chain, issuer, not_after, at.into()]
            }
        }
    }

    /// A query for the rows that now have the given numbers. Each result row is a position in
    /// `rows`, then the table's columns.
    pub fn lookup(&self, table: Table, rows: &[u32]) -> Statement {
        const ROOT: &str = "routes r ON r.hostname = j.value ->> 0 AND r.path_prefix = '/'";
        let join = match table {
            Table::Services => format!("{ROOT} CROSS JOIN services t ON t.id = r.service_id"),
            Table::Health => format!(
                "{ROOT} CROSS JOIN health t \
                 ON t.service_id = r.service_id AND t.check_name = j.value ->> 1"
            ),
            Table::Routes => {
                "routes t ON t.hostname = j.value ->> 0 AND t.path_prefix = j.value ->> 1".into()
            }
            Table::Certificates => "certificates t ON t.hostname = j.value ->> 0".into(),
        };
        let sql = format!("SELECT j.key, t.* FROM json_each(?) j CROSS JOIN {join}");
        Statement::new(sql, [self.lookup_keys(table, rows.iter().copied())])
    }

    /// A JSON array with, for each row, its hostname and what tells it from others under that.
    pub(crate) fn lookup_keys(&self, table: Table, rows: impl Iterator<Item = u32>) -> Value {
        let key = |row| {
            let (hostname, part) = match table {
                Table::Services => (self.hostname(row), ""),
                Table::Health => (self.hostname(row / 2), check_name(row)),
                Table::Routes => (self.hostname(route_slot(row)), route_path(row)),
                Table::Certificates => (self.certificate_hostname(row), ""),
            };
            format!(r#"["{hostname}","{part}"]"#)
        };
        format!("[{}]", rows.map(key).collect::<Vec<_>>().join(",")).into()
    }

    /// The node that runs a slot's service.
    pub(crate) fn owner(&self, slot: u32) -> usize {
        let among = if slot < self.head { self.placement.busy } else { self.hosts.len() };
        self.placement.nodes[slot as usize % among]
    }

    pub(crate) fn first_id(&self, slot: u32) -> u64 {
        hash(self.seed, Stream::Id, slot.into())
    }

    /// Unique for every slot, those past the last included.
    pub(crate) fn hostname(&self, slot: u32) -> String {
        let rng = &mut self.rng(Stream::Hostname, slot.into());
        let domain =
            values::pick(rng, &["larkspan.app", "larkspan.app", "example.com", "edge.dev"]);
        format!("{}-{}-{:x}.{domain}", values::word(rng), values::word(rng), unique(slot))
    }

    pub(crate) fn certificate_hostname(&self, certificate: u32) -> String {
        self.hostname(certificate * 9)
    }

    pub(crate) fn apps(&self) -> u32 {
        self.count(Table::Services).div_ceil(SERVICES_PER_APP)
    }

    pub(crate) fn app_name(&self, app: u32) -> String {
        format!("{}-{:x}", values::word(&mut self.rng(Stream::App, app.into())), unique(app))
    }

    pub(crate) fn app_size(&self, app: u32) -> u32 {
        (self.count(Table::Services) - app).div_ceil(self.apps())
    }

    pub(crate) fn route_key(&self, route: u32) -> Vec<Value> {
        vec![self.hostname(route_slot(route)).into(), route_path(route).into()]
    }

    pub(crate) fn service(&self, rng: &mut Rng, slot: u32, id: u64, at: i64) -> Vec<Value> {
        let host = &self.hosts[self.owner(slot)];
        vec![
            service_id(id),
            self.app_name(slot % self.apps()).into(),
            host.name.as_str().into(),
            host.region.as_str().into(),
            values::address(rng),
            values::port(rng),
            100.into(),
            values::meta(rng),
            at.into(),
        ]
    }

    fn rng(&self, stream: Stream, number: u64) -> Rng {
        Rng::with_seed(hash(self.seed, stream, number))
    }
}

pub(crate) fn service_id(id: u64) -> Value {
    format!("svc-{id:016x}").into()
}

pub(crate) fn check_name(row: u32) -> &'static str {
    CHECKS[row as usize % 2]
}

pub(crate) fn health_key(row: u32, id: u64) -> Vec<Value> {
    vec![service_id(id), check_name(row).into()]
}

pub(crate) fn health(rng: &mut Rng, row: u32, id: u64, at: i64) -> Vec<Value> {
    let mut values = health_key(row, id);
    values.extend([values::status(rng), values::latency(rng), values::detail(rng), at.into()]);
    values
}

/// Every slot has the route `/`, and the middle one of every three also has `/api`.
pub(crate) fn slot_routes(slot: u32) -> Range<u32> {
    let (offset, count) = [(0, 1), (1, 2), (3, 1)][slot as usize % 3];
    let first = slot / 3 * 4 + offset;
    first..first + count
}

fn route_slot(route: u32) -> u32 {
    route / 4 * 3 + [0, 1, 1, 2][route as usize % 4]
}

fn route_path(route: u32) -> &'static str {
    if route % 4 == 2 { "/api" } else { "/" }
}

pub(crate) fn units(rows: u64) -> u32 {
    ((rows.min(Dataset::MAX_ROWS) + UNIT_ROWS / 2) / UNIT_ROWS).max(1) as u32
}

fn rows_per_unit(table: Table) -> u32 {
    match table {
        Table::Services => 9,
        Table::Routes => 12,
        Table::Certificates => 1,
        Table::Health => 18,
    }
}

fn hash(seed: u64, stream: Stream, number: u64) -> u64 {
    scatter(scatter(seed) ^ ((stream as u64) << 56) ^ number)
}

/// A bijection, so that names made from different numbers differ.
pub(crate) fn unique(number: u32) -> u32 {
    number.wrapping_add(1).wrapping_mul(0x9e37_79b1)
}

/// How many of the hottest slots the busy nodes need, on top of their even share of the rest, to
/// make half of the writes.
fn head_slots(slots: u32, busy_share: f64) -> u32 {
    if busy_share >= 0.5 {
        return 0;
    }
    let total: f64 = (0..slots).map(zipf_weight).sum();
    let mut wanted = total * (0.5 - busy_share) / (1.0 - busy_share);
    let last = (0..slots).find(|&slot| {
        wanted -= zipf_weight(slot);
        wanted <= 0.0
    });
    last.map_or(slots, |slot| slot + 1)
}
