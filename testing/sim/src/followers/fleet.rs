//! The members: the real fleet state and merge rule, with gossip and consensus reduced to their outcomes.

use std::collections::BTreeMap;

use meshrow_core::author::Author;
use meshrow_core::control::{Candidate, Control, Decree, MemberInfo};
use meshrow_core::fleet_state::{FleetState, Verdict};
use meshrow_core::follow::{Batch, Touched};
use meshrow_core::ids::{FleetId, HlcTimestamp, MemberId, Micros, OriginId};
use meshrow_core::rows::{self, Effect, Op, Tables, Value};
use meshrow_core::txn::Txn;

use super::table::{COLUMNS, MapTable};
use super::{Source, TABLES};

const KEYS: i64 = 48;

pub struct Member {
    pub id: MemberId,
    pub source: Source,
    /// Its disk is gone for good.
    pub is_lost: bool,
    pub skew: i64,
    author: Author,
    pub fleet_state: FleetState,
    pub tables: Tables,
    pub log: Vec<Txn>,
    /// How much of the log has gone into batches, and the outline there.
    published: (usize, FleetState),
}

/// Every transaction of rows, and when it was made.
pub type Writes = BTreeMap<HlcTimestamp, (Micros, Vec<Effect>)>;

fn info(id: MemberId) -> MemberInfo {
    let address = ([127, 0, 0, 1], id.0 as u16).into();
    MemberInfo { name: format!("n{}", id.0), region: String::new(), address, http: String::new() }
}

pub fn found(size: u64, rng: &mut fastrand::Rng) -> Vec<Member> {
    let mut members = Vec::<Member>::new();
    for id in (1..=size).map(MemberId) {
        let origin = OriginId(rng.u64(1..));
        let (fleet_state, tables, log, published) = Default::default();
        let (source, author) = (Source::new(rng), Author::new(origin));
        let mut member = Member {
            id,
            source,
            is_lost: false,
            skew: 0,
            author,
            fleet_state,
            tables,
            log,
            published,
        };
        if let Some(first) = members.first_mut() {
            let candidate =
                Candidate { member: id, member_info: info(id), origin, has_data: false };
            first.decree(Decree::Admit(Vec::from_iter(first.fleet_state.admission(&candidate))), 1);
            member.learn(&first.log);
            member.control(Control::Start { member: id, member_info: info(id) }, 1);
        } else {
            member.commit(member.author.clone().found(1, FleetId(9), id, info(id)));
        }
        members.iter_mut().for_each(|it| it.learn(&member.log));
        members.push(member);
    }
    members
}

impl Member {
    fn commit(&mut self, txn: Txn) {
        self.fleet_state.apply(&txn);
        let effects = rows::decode(txn.rows()).expect("they were encoded here");
        effects.iter().for_each(|effect| self.tables.merge(txn.stamp(), effect));
        self.log.push(txn);
    }

    pub fn learn(&mut self, log: &[Txn]) {
        for txn in log {
            if self.fleet_state.check(txn) == Verdict::Ready {
                self.commit(txn.clone());
            }
        }
    }

    pub fn control(&mut self, control: Control, now: Micros) -> bool {
        let txn =
            self.author.control(&self.fleet_state, now.saturating_add_signed(self.skew), control);
        txn.map(|txn| self.commit(txn)).is_some()
    }

    pub fn decree(&mut self, decree: Decree, now: Micros) -> bool {
        let number = self.fleet_state.decree_number() + 1;
        self.fleet_state.allows(&decree) && self.control(Control::Decree { number, decree }, now)
    }

    pub fn restart(&mut self, now: Micros, rng: &mut fastrand::Rng) {
        self.author = Author::new(OriginId(rng.u64(1..)));
        self.control(Control::Start { member: self.id, member_info: info(self.id) }, now);
        self.source.is_up = true;
        self.cut(rng);
    }

    pub fn write(&mut self, now: Micros, rng: &mut fastrand::Rng, writes: &mut Writes) {
        let Ok(stamp) =
            self.author.next_stamp(&self.fleet_state, now.saturating_add_signed(self.skew))
        else {
            return;
        };
        let keys = (0..rng.usize(1..6))
            .map(|_| (rng.u32(1..=TABLES), vec![Value::Integer(rng.i64(0..KEYS))]));
        let (mut effects, mut causes) = (Vec::new(), Vec::new());
        for key in std::collections::BTreeSet::from_iter(keys) {
            let cell = |column, rng: &mut fastrand::Rng| (column, Value::Integer(rng.i64(0..1000)));
            let (op, cells) = match (self.tables.rows.contains_key(&key), rng.u8(..4)) {
                (true, 0) => (Op::Delete, Vec::new()),
                (true, 1 | 2) => (Op::Update, vec![cell(COLUMNS[rng.usize(..2)], rng)]),
                _ => (Op::Insert, COLUMNS.map(|it| cell(it, rng)).into()),
            };
            causes.extend(self.tables.inserted_at(&key).filter(|_| op == Op::Update));
            let knew =
                if op == Op::Update { Default::default() } else { self.tables.knew(&key, stamp) };
            effects.push(Effect { knew, ..Effect::new(key.0, op, key.1, cells) });
        }
        let txn = self.author.rows(
            &self.fleet_state,
            stamp,
            &causes,
            rows::encode(effects.clone()).into(),
        );
        writes.insert(stamp, (now, effects));
        self.commit(txn);
    }

    /// As after a restart, a snapshot or a schema change.
    pub fn cut(&mut self, rng: &mut fastrand::Rng) {
        self.published = (self.log.len(), self.fleet_state.outline());
        self.source.begin_epoch(self.log.len() as u64, rng);
    }

    /// One batch for all its commits since the last.
    pub fn publish(&mut self) {
        let (from, outline) = &mut self.published;
        let mut touched = Touched::default();
        self.log[*from..]
            .iter()
            .for_each(|txn| touched.add(txn.rows()).expect("they were encoded here"));
        if std::mem::replace(from, self.log.len()) < self.log.len() {
            let section = |table| {
                (table, touched.section(&mut MapTable::new(&mut self.tables.rows, table)).unwrap())
            };
            let (sections, advance) = (
                Vec::from_iter(touched.tables().map(section)),
                self.fleet_state.advance_since(outline),
            );
            outline.advance(&advance);
            self.source.ring.push(Batch::new(*from as u64, &sections, &advance));
        }
    }
}
