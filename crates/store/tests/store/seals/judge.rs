//! What a key's row must be, going only by which writes had seen which.

use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{self, Effect, Op, Value, oracle};

#[derive(Clone, Copy, Debug)]
pub enum Edit {
    Upsert,
    Delete,
    UpsertAndDelete,
    /// The manual's way to assert that a row exists.
    Assert,
    SetA,
    UpsertAndSetB,
}

impl Edit {
    pub const ALL: [Self; 6] = [
        Self::Upsert,
        Self::Delete,
        Self::UpsertAndDelete,
        Self::Assert,
        Self::SetA,
        Self::UpsertAndSetB,
    ];

    pub fn sql(self, key: i64, value: i64) -> Vec<String> {
        let insert = format!("INSERT INTO t (k, a, b) VALUES ({key}, {value}, {value})");
        let upsert = format!("{insert} ON CONFLICT DO UPDATE SET a = {value}, b = {value}");
        let delete = format!("DELETE FROM t WHERE k = {key}");
        let set = |column| format!("UPDATE t SET {column} = {value} WHERE k = {key}");
        match self {
            Self::Upsert => vec![upsert],
            Self::Delete => vec![delete],
            Self::UpsertAndDelete => vec![upsert, delete],
            Self::Assert => vec![upsert, delete, insert],
            Self::SetA => vec![set("a")],
            Self::UpsertAndSetB => vec![upsert, set("b")],
        }
    }
}

/// A transaction on one key.
pub struct Write {
    stamp: HlcTimestamp,
    key: i64,
    /// What it writes in any cell. No other transaction writes it.
    value: i64,
    /// They say what [`oracle::knew`] gave.
    effects: Vec<Effect>,
    /// Itself, the writes of its key that its node held, and all that the inserts and deletes
    /// among those had seen.
    seen: BTreeSet<HlcTimestamp>,
}

type Writes = BTreeMap<HlcTimestamp, Write>;

fn of_key<'a>(all: &'a Writes, stamps: &BTreeSet<HlcTimestamp>, key: i64) -> Vec<&'a Write> {
    stamps.iter().map(|stamp| &all[stamp]).filter(|write| write.key == key).collect()
}

fn history<'a>(writes: &'a [&Write]) -> impl Iterator<Item = (HlcTimestamp, &'a Effect)> + Clone {
    writes.iter().flat_map(|write| write.effects.iter().map(|effect| (write.stamp, effect)))
}

fn known_through(writes: &[&Write]) -> BTreeSet<HlcTimestamp> {
    let telling = writes.iter().filter(|write| write.deletes() || write.creates());
    telling.flat_map(|write| write.seen.clone()).chain(writes.iter().map(|it| it.stamp)).collect()
}

impl Write {
    pub fn new(
        all: &Writes,
        held: &BTreeSet<HlcTimestamp>,
        stamp: HlcTimestamp,
        key: i64,
        value: i64,
        encoded: &[u8],
    ) -> Self {
        let (held, mut effects) = (of_key(all, held, key), Vec::new());
        for effect in rows::decode(encoded).unwrap() {
            let knew =
                oracle::knew(stamp, history(&held).chain(effects.iter().map(|it| (stamp, it))));
            effects.push(Effect { knew, ..effect });
        }
        let mut seen = known_through(&held);
        seen.insert(stamp);
        Self { stamp, key, value, effects, seen }
    }

    fn deletes(&self) -> bool {
        self.effects.iter().any(|effect| effect.op == Op::Delete)
    }

    /// Whether it leaves a row that it inserted.
    fn creates(&self) -> bool {
        self.effects.iter().rfind(|it| it.op != Op::Update).is_some_and(|it| it.op == Op::Insert)
    }

    fn saw(&self, other: &Self) -> bool {
        self.seen.contains(&other.stamp)
    }
}

fn replay<'a>(
    history: impl Iterator<Item = (HlcTimestamp, &'a Effect)> + Clone,
) -> Option<[i64; 2]> {
    let row = oracle::rows(history).pop_first()?.1;
    let mut numbers = row.values().map(|value| match value {
        Value::Integer(number) => *number,
        other => panic!("{other:?} is not a number"),
    });
    Some([numbers.next()?, numbers.next()?])
}

/// What is wrong with showing `row` for `key` on a node that holds `held`, if anything.
pub fn fault(
    all: &Writes,
    held: &BTreeSet<HlcTimestamp>,
    key: i64,
    row: Option<[i64; 2]>,
) -> Option<&'static str> {
    let held = of_key(all, held, key);
    let deletes: Vec<_> =
        of_key(all, &known_through(&held), key).into_iter().filter(|it| it.deletes()).collect();
    let creators: Vec<_> = held.iter().filter(|write| write.creates()).collect();
    let stamp_of = |value| held.iter().find(|write| write.value == value).map(|write| write.stamp);
    // A delete that it missed, whose own node had seen every delete that it had.
    let is_outdated = |insert: &Write| {
        let covers = |delete: &Write| deletes.iter().all(|it| !insert.saw(it) || delete.saw(it));
        held.iter().any(|delete| delete.deletes() && !insert.saw(delete) && covers(delete))
    };
    let is_overwritten_at_most = |insert: &Write| {
        row.is_some_and(|row| row.iter().all(|it| stamp_of(*it) >= Some(insert.stamp)))
    };
    let in_stamp_order: Vec<_> = history(&held)
        .map(|(at, it)| (at, Effect { knew: Default::default(), ..it.clone() }))
        .collect();

    if row.is_some() && creators.iter().all(|insert| is_outdated(insert)) {
        Some("only inserts that missed a delete are held, yet the row exists")
    } else if creators
        .iter()
        .any(|it| deletes.iter().all(|delete| it.saw(delete)) && !is_overwritten_at_most(it))
    {
        Some("an insert that knew of every delete was lost")
    } else if row.is_none()
        && !creators.is_empty()
        && deletes.iter().all(|delete| creators.iter().any(|it| it.saw(delete)))
    {
        Some("every delete was followed by an insert, yet the row is gone")
    } else if deletes.iter().all(|delete| held.iter().all(|it| it.saw(delete) || delete.saw(it)))
        && row != replay(in_stamp_order.iter().map(|(at, it)| (*at, it)))
    {
        Some("no write was concurrent with a delete, yet stamp order did not decide")
    } else {
        (row != replay(history(&held))).then_some("the manual's rule gives another row")
    }
}
