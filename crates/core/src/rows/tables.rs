//! The merge rule over plain maps: a replica without SQLite.

use std::collections::BTreeMap;
use std::convert::Infallible;

use super::{ColumnId, Effect, Knew, Op, RowVersions, TableId, Value, Write};
use crate::ids::{HlcTimestamp, Micros};

pub type RowKey = (TableId, Vec<Value>);
pub type Row = BTreeMap<ColumnId, Value>;

/// Rows and their versions, in memory. Keys are equal only when identical.
#[derive(Clone, Debug, Default)]
pub struct Tables {
    pub rows: BTreeMap<RowKey, Row>,
    pub versions: BTreeMap<RowKey, RowVersions>,
    /// Versions up to this time may have been forgotten.
    pub pruned: Micros,
}

impl Tables {
    pub fn merge(&mut self, stamp: HlcTimestamp, effect: &Effect) {
        let key = (effect.table, effect.key.clone());
        let row = self.rows.get(&key);
        let versions = self.versions.entry(key.clone());
        let versions = versions.or_insert_with(|| RowVersions::forgotten(row.is_some()));
        let read = |column| Ok::<_, Infallible>(row.and_then(|row| row.get(&column)).cloned());
        let Ok(write) = versions.merge(stamp, effect, self.pruned, read);
        let cells = effect.cells.iter().cloned();
        match write {
            Write::Nothing => {}
            Write::Whole if effect.op == Op::Insert => drop(self.rows.insert(key, cells.collect())),
            Write::Whole => self.rows.entry(key).or_default().extend(cells),
            Write::Only(cells) => self.rows.entry(key).or_default().extend(cells),
            Write::Under(newer) => drop(self.rows.insert(key, cells.chain(newer).collect())),
            Write::Remove => drop(self.rows.remove(&key)),
        }
    }

    /// What an insert or delete of this key says in a transaction at `stamp`.
    pub fn knew(&self, key: &RowKey, stamp: HlcTimestamp) -> Knew {
        self.versions.get(key).map(|it| it.life).unwrap_or_default().knew(stamp, self.pruned)
    }

    /// The insert that an update of this key must wait for, if it is still remembered.
    pub fn inserted_at(&self, key: &RowKey) -> Option<HlcTimestamp> {
        let life = self.versions.get(key)?.life;
        (life.live && life.since != HlcTimestamp::default()).then_some(life.since)
    }

    /// Forgets every key's versions whose newest time is at or below `point`, and gives the number
    /// of tombstones that went.
    pub fn prune(&mut self, point: Micros) -> usize {
        let before = self.tombstones();
        self.pruned = self.pruned.max(point);
        self.versions.retain(|_, versions| versions.newest() > point);
        before - self.tombstones()
    }

    pub fn tombstones(&self) -> usize {
        self.versions.values().filter(|versions| versions.is_tombstone()).count()
    }

    /// Merges in what another replica remembers and this one does not hold, as a node does with
    /// its own changes when it takes a snapshot.
    pub fn absorb(&mut self, other: &Self, mut held: impl FnMut(HlcTimestamp) -> bool) {
        for (key, versions) in &other.versions {
            let cells = other.rows.get(key).into_iter().flatten();
            let row = Vec::from_iter(cells.map(|(column, value)| (*column, value.as_ref())));
            for (stamp, effect) in versions.effects(key.0, &key.1, &row, other.pruned) {
                if !held(stamp) {
                    self.merge(stamp, &effect);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::OriginId;
    use crate::rows::oracle;

    fn random_txn(rng: &mut fastrand::Rng) -> Vec<Effect> {
        let effect = |_| {
            let op = [Op::Insert, Op::Update, Op::Update, Op::Delete][rng.usize(..4)];
            let columns = match op {
                Op::Insert => 0..3,
                Op::Update => rng.u32(..2)..rng.u32(2..4),
                Op::Delete => 0..0,
            };
            let cells = columns.map(|column| (column, rng.i64(..).into())).collect();
            Effect::new(1, op, vec![rng.i64(0..2).into()], cells)
        };
        (0..3).map(effect).collect()
    }

    fn merged<'a>(txns: impl IntoIterator<Item = &'a (HlcTimestamp, Vec<Effect>)>) -> Tables {
        let mut tables = Tables::default();
        for (stamp, effects) in txns {
            effects.iter().for_each(|effect| tables.merge(*stamp, effect));
        }
        tables
    }

    #[test]
    fn effects_of_format_1_in_any_order_or_from_two_replicas_equal_stamp_order() {
        for seed in 0..20_000 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let stamp = |time| HlcTimestamp { time, origin: OriginId(7) };
            let mut txns: Vec<_> = (1..7).map(|time| (stamp(time), random_txn(rng))).collect();
            let history = txns.iter().flat_map(|(at, effects)| effects.iter().map(|it| (*at, it)));
            let expected = oracle::rows(history);

            txns.extend_from_within(..rng.usize(..6));
            rng.shuffle(&mut txns);
            let tables = merged(&txns);
            assert_eq!(tables.rows, expected, "seed {seed}");
            for versions in tables.versions.values() {
                let mut bytes = Vec::new();
                versions.encode(&mut bytes);
                assert_eq!(RowVersions::decode(&bytes).as_ref(), Some(versions));
            }

            let (ours, theirs) = txns.split_at(rng.usize(..6));
            let mut snapshot = merged(theirs);
            snapshot.absorb(&merged(ours), |stamp| theirs.iter().any(|txn| txn.0 == stamp));
            assert_eq!(snapshot.rows, expected, "seed {seed}");
        }
    }

    /// A node, and each effect that it holds as it was sent and as the oracle is told of it.
    #[derive(Clone, Default)]
    struct Replica {
        tables: Tables,
        held: BTreeMap<HlcTimestamp, (Effect, Effect)>,
    }

    impl Replica {
        fn history(&self) -> impl Iterator<Item = (HlcTimestamp, &Effect)> + Clone {
            self.held.iter().map(|(at, (_, told))| (*at, told))
        }

        /// Changes the one row, with a clock that is ahead by a random amount.
        fn write(&mut self, origin: OriginId, rng: &mut fastrand::Rng) {
            let latest = self.held.last_key_value().map_or(0, |(at, _)| at.time);
            let stamp = HlcTimestamp { time: latest + rng.u64(1..9), origin };
            let key = (1, vec![Value::Integer(0)]);
            let (op, columns) = match (self.tables.rows.contains_key(&key), rng.u32(..3)) {
                (false, _) => (Op::Insert, 0..2),
                (true, 2) => (Op::Delete, 0..0),
                (true, column) => (Op::Update, column..column + 1),
            };
            let cells = columns.map(|column| (column, rng.i64(..).into())).collect();
            let mut sent = Effect::new(key.0, op, key.1.clone(), cells);
            let mut told = sent.clone();
            if op != Op::Update {
                sent.knew = self.tables.knew(&key, stamp);
                told.knew = oracle::knew(stamp, self.history());
            }
            self.take(stamp, &(sent, told));
        }

        fn take(&mut self, stamp: HlcTimestamp, effect: &(Effect, Effect)) {
            if self.held.insert(stamp, effect.clone()).is_none() {
                self.tables.merge(stamp, &effect.0);
            }
        }
    }

    #[test]
    fn nodes_that_write_apart_and_meet_in_any_order_show_what_the_oracle_does() {
        for seed in 0..20_000 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let mut nodes = vec![Replica::default(); 3];
            for _ in 0..16 {
                let (at, from) = (rng.usize(..3), rng.usize(..3));
                let (theirs, node) = (nodes[from].held.clone(), &mut nodes[at]);
                match rng.u8(..3) {
                    0 => theirs.iter().for_each(|(stamp, effect)| node.take(*stamp, effect)),
                    _ => node.write(OriginId(at as u64), rng),
                }
                assert_eq!(node.tables.rows, oracle::rows(node.history()), "seed {seed}");
            }
        }
    }
}
