//! A node with the real fleet state, author, schedule and merge, and with its files in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use fastrand::Rng;
use meshrow_core::author::Author;
use meshrow_core::control::{Control, Decree, MemberInfo};
use meshrow_core::fleet_state::{FleetState, Verdict};
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use meshrow_core::rows::{self, Effect, Op, Row, Tables, Value, oracle, put_varint};
use meshrow_core::txn::{Txn, Undo};
use meshrow_core::writer::{self, Replication, Schedule, Storage, run_batch};
use meshrow_history::undo::Cells;
use meshrow_history::{Entry, Held, Role, Source};
use meshrow_schema::{Catalog, Table};

/// What a row has in a column that was added after it was written.
pub const DEFAULT: Value = Value::Integer(-7);

/// The one table gains `c`, loses `b` and gains `d`.
pub static CATALOGS: LazyLock<[Arc<Catalog>; 4]> = LazyLock::new(|| {
    ["kab", "kabc", "kac", "kacd"].map(|names| {
        let mut catalog =
            Catalog::from_ddl(&["CREATE TABLE t (k INT PRIMARY KEY, a, b, c, d)"]).unwrap();
        catalog.tables[0].columns.retain(|it| names.contains(&it.name));
        catalog.into()
    })
});

/// A row as a table shows it.
pub fn shown(table: &Table, key: &Value, row: &Row) -> Cells {
    let value = |id| if table.is_key(id) { key } else { row.get(&id).unwrap_or(&DEFAULT) }.clone();
    table.columns.iter().map(|it| (it.id, value(it.id))).collect()
}

/// A client's transaction: for each key, what it does if that has a row. Otherwise it inserts one.
pub struct Write {
    pub steps: Vec<(i64, &'static str)>,
    pub since: Duration,
}

impl writer::Write for Write {
    fn size(&self) -> usize {
        0
    }

    fn since(&self) -> Duration {
        self.since
    }
}

pub struct Node {
    pub member: MemberId,
    pub origins: Vec<OriginId>,
    pub author: Author,
    pub fleet_state: FleetState,
    /// The same with all that the schedule has been given.
    admitted: FleetState,
    pub schedule: Schedule<Write>,
    pub tables: Tables,
    pub catalog: usize,
    /// All that it has applied, in that order.
    pub held: Vec<Txn>,
    /// Those that have left its log.
    pub trimmed: BTreeSet<HlcTimestamp>,
    pub history: BTreeMap<HlcTimestamp, Entry>,
    /// Its clients' effects, which say what they truly knew.
    pub told: BTreeMap<HlcTimestamp, Vec<Effect>>,
    /// What history is told that it holds, which lags.
    sample: Arc<Held>,
    pub wall: Micros,
    pub now: Duration,
    pub rng: Rng,
}

impl Node {
    pub fn new(member: MemberId, mut rng: Rng) -> Self {
        let origin = OriginId(rng.u64(1..));
        Self {
            member,
            origins: vec![origin],
            author: Author::new(origin),
            fleet_state: FleetState::default(),
            admitted: FleetState::default(),
            schedule: Schedule::default(),
            tables: Tables::default(),
            catalog: 0,
            held: Vec::new(),
            trimmed: BTreeSet::new(),
            history: BTreeMap::new(),
            told: BTreeMap::new(),
            sample: Arc::default(),
            wall: 1,
            now: Duration::ZERO,
            rng,
        }
    }

    pub fn info(&self) -> MemberInfo {
        let (region, http) = Default::default();
        let address = ([127, 0, 0, 1], self.member.0 as u16).into();
        MemberInfo { name: self.member.to_string(), region, address, http }
    }

    pub fn origin(&self) -> OriginId {
        *self.origins.last().unwrap()
    }

    pub fn table(&self) -> &'static Table {
        &CATALOGS[self.catalog].tables[0]
    }

    pub fn row(&self, key: &[Value]) -> Option<Cells> {
        let row = self.tables.rows.get(&(self.table().id, key.to_vec()))?;
        Some(shown(self.table(), &key[0], row))
    }

    pub fn work(&mut self) {
        while self.schedule.has_next(self.now) {
            let Ok(_) = run_batch(self).map_err(|it| it.error);
        }
    }

    /// Says whether it was written at once.
    pub fn publish(&mut self, control: Control) -> bool {
        let before = self.fleet_state.version(self.origin());
        self.schedule.push_replication(Replication::Author(control));
        self.work();
        self.fleet_state.version(self.origin()) > before
    }

    pub fn start(&mut self) {
        assert!(self.publish(Control::Start { member: self.member, member_info: self.info() }));
    }

    /// All that is in memory is lost.
    pub fn crash(&mut self) {
        self.origins.push(OriginId(self.rng.u64(1..)));
        (self.author, self.schedule) = (Author::new(self.origin()), Schedule::default());
        self.admitted = self.fleet_state.clone();
        self.start();
    }

    /// Gives the schedule a peer's transaction, if it is ready.
    pub fn offer(&mut self, txn: &Txn) -> bool {
        let is_ready = self.admitted.check(txn) == Verdict::Ready;
        if is_ready {
            self.admitted.apply(txn);
            self.schedule.push_replication(Replication::Apply(txn.clone()));
        }
        is_ready
    }

    /// Commits effects of its own.
    pub fn commit(
        &mut self,
        stamp: HlcTimestamp,
        mut effects: Vec<Effect>,
        undo: Option<(Undo, &[HlcTimestamp])>,
    ) -> Txn {
        let (mut old, mut told) = (Vec::new(), Vec::<Effect>::new());
        let mut deps = Vec::from(undo.map_or(&[][..], |it| it.1));
        let held = self.held.iter().flat_map(|txn| {
            rows::decode(txn.rows()).unwrap().into_iter().map(|it| (txn.stamp(), it))
        });
        let held = Vec::from_iter(held);
        for effect in &mut effects {
            let key = (effect.table, effect.key.clone());
            if effect.op != Op::Insert {
                let mut row = self.row(&effect.key).expect("it changes a row that is there");
                let is_replaced =
                    |id| effect.op == Op::Delete || effect.columns().any(|it| it == id);
                row.retain(|id, _| self.table().is_key(*id) || is_replaced(*id));
                put_old(&mut old, effect.table, &row);
            }
            let known =
                held.iter().map(|it| (it.0, &it.1)).chain(told.iter().map(|it| (stamp, it)));
            let knew = oracle::knew(stamp, known.filter(|it| it.1.key == effect.key));
            told.push(Effect { knew, ..effect.clone() });
            match effect.op {
                Op::Update => deps.extend(self.tables.inserted_at(&key).filter(|it| *it != stamp)),
                _ => effect.knew = self.tables.knew(&key, stamp),
            }
            self.tables.merge(stamp, effect);
        }
        deps.extend(self.author.seal_for(&self.fleet_state, self.tables.pruned));
        let txn = self.author.rows(&self.fleet_state, stamp, &deps, rows::encode(effects).into());
        if self.rng.bool() {
            self.sample = Held::of(&self.fleet_state).into();
        }
        let role = undo.map_or(Role::Write, |it| Role::Undo(it.0));
        let source = Source { held: self.sample.clone(), role, ..Source::default() };
        let previous = self.fleet_state.origins()[&stamp.origin].wrote.time;
        let (rows, before) = (txn.rows().clone(), Some(old.into()));
        self.history.insert(stamp, Entry { stamp, previous, source, rows, before });
        self.told.extend(undo.is_none().then_some((stamp, told)));
        let txn = if let Some((head, _)) = undo { txn.with_undo(head) } else { txn };
        assert_eq!(self.fleet_state.check(&txn), Verdict::Ready);
        let Ok(()) = self.record(&txn);
        txn
    }

    fn effects_of(&mut self, (key, letters): (i64, &str)) -> Vec<Effect> {
        let (table, key) = (self.table(), vec![key.into()]);
        let letters = if self.row(&key).is_some() { letters } else { "i" };
        let columns =
            Vec::from_iter(table.columns.iter().map(|it| it.id).filter(|it| !table.is_key(*it)));
        let effect = |letter| {
            // Few values, so that later writes often repeat one.
            let value = Value::Integer(if self.rng.bool() {
                self.rng.i64(0..2)
            } else {
                self.rng.i64(2..1000)
            });
            let (op, columns) = match letter {
                'i' => (Op::Insert, &columns[..]),
                'd' => (Op::Delete, &[][..]),
                'a' => (Op::Update, &columns[..1]),
                'z' => (Op::Update, &columns[columns.len() - 1..]),
                _ => (Op::Update, &columns[..]),
            };
            Effect::new(
                table.id,
                op,
                key.clone(),
                columns.iter().map(|it| (*it, value.clone())).collect(),
            )
        };
        letters.chars().map(effect).collect()
    }
}

/// As [`meshrow_store::OldRows`] reads it.
fn put_old(out: &mut Vec<u8>, table: u32, row: &Cells) {
    put_varint(out, table.into());
    for (column, value) in row {
        let Value::Integer(number) = value else { unreachable!("all values are integers") };
        out.extend([*column as u8 + 1, 8 << 2].into_iter().chain(number.to_le_bytes()));
    }
    out.push(0);
}

impl Storage for Node {
    type Write = Write;
    type Reply = ();
    type Error = Infallible;

    fn now(&self) -> Duration {
        self.now
    }

    fn schedule<T>(&mut self, with: impl FnOnce(&mut Schedule<Write>) -> T) -> T {
        with(&mut self.schedule)
    }

    fn fleet_state(&self) -> &FleetState {
        &self.fleet_state
    }

    fn apply(&mut self, txn: &Txn) -> Result<bool, Infallible> {
        rows::decode(txn.rows()).unwrap().iter().for_each(|it| self.tables.merge(txn.stamp(), it));
        Ok(true)
    }

    fn record(&mut self, txn: &Txn) -> Result<(), Infallible> {
        self.catalog +=
            usize::from(matches!(self.fleet_state.apply(txn), Some(Decree::Schema { .. })));
        if self.admitted.check(txn) == Verdict::Ready {
            self.admitted.apply(txn);
        }
        self.held.push(txn.clone());
        Ok(())
    }

    fn author(&mut self, draft: Control) -> Option<Txn> {
        self.author.control(&self.fleet_state, self.wall, draft)
    }

    fn write(&mut self, write: Write, _: &mut Vec<()>) -> Result<Option<Txn>, Infallible> {
        let Ok(stamp) = self.author.next_stamp(&self.fleet_state, self.wall) else {
            return Ok(None);
        };
        let effects = write.steps.into_iter().flat_map(|it| self.effects_of(it)).collect();
        Ok(Some(Node::commit(self, stamp, effects, None)))
    }

    fn begin(&mut self) -> Result<(), Infallible> {
        Ok(())
    }

    fn apply_together(&mut self, _: &[Txn]) -> Result<bool, Infallible> {
        Ok(false)
    }

    fn retract(&mut self, _: usize) -> Result<(), Infallible> {
        unreachable!("nothing is applied together")
    }

    fn is_large(&self, _: &Txn) -> bool {
        false
    }

    fn prepare(&mut self, _: &Txn) {}

    fn begin_prepared(&mut self, _: bool) -> bool {
        false
    }

    fn sync(&mut self) -> Result<(), Infallible> {
        Ok(())
    }

    fn abandon(&mut self) -> bool {
        true
    }

    fn commit(&mut self, _: &[Txn]) -> Result<(), Infallible> {
        Ok(())
    }
}
