//! Everything that was written and decreed, and what tables must therefore contain.
//!
//! Each transaction with rows begins and ends by writing its serial number to two witness rows of
//! its origin. So the tables alone say which transactions a node holds, and the checks need not
//! take the fleet state's word for it.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use meshrow_core::control::{Admission, Decree, Move};
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId, TxnId};
use meshrow_core::rows::{Effect, Knew, Op, Row, RowKey, Tables, Value, oracle};

use crate::network::Host;
use crate::schema::{Schema, WITNESSES};

/// How many transactions with rows a node holds of each origin.
pub type Holdings = BTreeMap<OriginId, usize>;

/// Which of an origin's two witness rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    First,
    Last,
}

fn witness_key(origin: OriginId, end: End) -> Vec<Value> {
    vec![Value::Integer(origin.0 as i64), Value::Integer(end as i64)]
}

pub fn witness(origin: OriginId, end: End, serial: usize) -> Effect {
    let cells = vec![(0, Value::Integer(serial as i64))];
    Effect::new(WITNESSES, Op::Insert, witness_key(origin, end), cells)
}

pub fn holdings(tables: &Tables, end: End) -> Holdings {
    let witnesses = tables.rows.iter().take_while(|((table, _), _)| *table == WITNESSES);
    let read = |((_, key), row): (&RowKey, &Row)| match (&key[..], row.get(&0)?) {
        (&[Value::Integer(origin), Value::Integer(at)], &Value::Integer(serial)) => {
            (at == end as i64).then_some((OriginId(origin as u64), serial as usize))
        }
        _ => None,
    };
    witnesses.filter_map(read).collect()
}

/// How many of one origin's transactions the tables hold.
pub fn held_of(tables: &Tables, origin: OriginId) -> usize {
    match tables.rows.get(&(WITNESSES, witness_key(origin, End::First))).and_then(|row| row.get(&0))
    {
        Some(&Value::Integer(serial)) => serial as usize,
        _ => 0,
    }
}

/// An origin of which `held` has less than `wanted`.
pub fn lacking(held: &Holdings, wanted: &Holdings) -> Option<String> {
    wanted.iter().find_map(|(origin, wanted)| {
        let held = held.get(origin).copied().unwrap_or(0);
        (held < *wanted).then(|| format!("it holds {held} of {wanted} writes of origin {origin}"))
    })
}

/// Lowers `floor` to what `held` has too.
pub fn intersect(floor: &mut Holdings, held: &Holdings) {
    for (origin, count) in floor {
        *count = held.get(origin).copied().unwrap_or(0).min(*count);
    }
}

/// A transaction with rows that reached its origin's disk.
#[derive(Clone, Debug)]
pub struct Write {
    pub id: TxnId,
    pub stamp: HlcTimestamp,
    /// Its place among its origin's writes, from 1.
    pub serial: usize,
    /// They say what [`History::knew`] gave, which may differ from what the node sent.
    pub effects: Vec<Effect>,
    pub lineage: u64,
    pub acknowledged: bool,
    /// The other disks that have held it.
    pub copies: Vec<Copy>,
    /// How many of `copies` there were when it was confirmed as strict.
    pub confirmed: Option<usize>,
}

#[derive(Clone, Debug)]
pub struct Copy {
    pub host: usize,
    pub lineage: u64,
}

/// A decree, and what it left on the first node that applied it.
#[derive(Clone, Debug)]
pub struct Passed {
    /// The digest of the decrees before it.
    pub after: u64,
    pub decree: Decree,
    pub schema: Schema,
    pub voters: Vec<MemberId>,
    /// An operator was using force at the time.
    pub forced: bool,
    pub number: u64,
    /// The voters have lost it in the one way that they cannot detect.
    pub forgotten: bool,
}

/// A disk's saved vote for a decree.
#[derive(Debug)]
pub struct Acceptance {
    pub number: u64,
    pub decree: Decree,
    pub host: Host,
    pub member: MemberId,
    pub lineage: u64,
}

#[derive(Debug, Default)]
pub struct History {
    pub is_beyond_model: bool,
    /// The disks that were expelled inside the fault model, before any retirement or force.
    pub cast_out_unasked: BTreeSet<u64>,
    /// A disk has moved to another address.
    pub has_moves: bool,
    /// A machine has lost its disk, or run on another.
    pub has_other_disks: bool,
    pub acceptances: Vec<Acceptance>,
    pub claims: crate::world::claims::Claims,
    pub spread: crate::world::spread::Spread,
    pub leaves: crate::world::leaving::Leaves,
    pub wellness: crate::world::silence::Wellness,
    pub pasts: crate::world::vouching::Pasts,
    pub tokens: crate::world::tokens::Tokens,
    pub writes: BTreeMap<HlcTimestamp, Write>,
    /// By the digest of the sequence that each one ends.
    pub decrees: BTreeMap<u64, Passed>,
    /// The decree numbers that force used twice.
    pub forks: BTreeSet<u64>,
    /// Schema changes whose clients were told that nothing changed.
    pub refused: Vec<Decree>,
    pub retired: BTreeSet<MemberId>,
    /// Members that an operator has asked to retire.
    pub dismissed: BTreeSet<MemberId>,
    /// Disks that were destroyed, rolled back, or replaced by a snapshot.
    pub lost: BTreeSet<u64>,
    /// Those of them that were replaced though nobody had retired their members or vouched for them.
    pub refused_disks: BTreeSet<u64>,
    /// For each admitted member, what each disk held then, by lineage.
    pub admissions: BTreeMap<(MemberId, u64), BTreeMap<u64, Holdings>>,
    /// Members whose disk's clone has started in their name.
    pub usurped: BTreeSet<MemberId>,
    /// Those starts.
    pub clones: Vec<(MemberId, HlcTimestamp)>,
    /// Members with a run that was ended by something other than a power cut.
    pub restarted: BTreeSet<MemberId>,
    /// Each origin's member, and the time of its first transaction.
    pub starts: BTreeMap<OriginId, (MemberId, Micros)>,
}

impl Passed {
    fn admissions(&self) -> &[Admission] {
        if let Decree::Admit(batch) = &self.decree { batch } else { &[] }
    }
}

impl Write {
    pub fn is_in(&self, held: &Holdings) -> bool {
        held.get(&self.id.origin).is_some_and(|count| self.serial <= *count)
    }
}

impl History {
    fn effects<'a>(
        &'a self,
        held: &'a Holdings,
    ) -> impl Iterator<Item = (HlcTimestamp, &'a Effect)> {
        let writes = self.writes.values().filter(|write| write.is_in(held));
        writes.flat_map(|write| write.effects.iter().map(|effect| (write.stamp, effect)))
    }

    /// The rows that the conflict rule makes of the held transactions.
    pub fn replay(&self, held: &Holdings, schema: &Schema) -> BTreeMap<RowKey, Row> {
        let fit = |(stamp, effect): (_, &Effect)| Some((stamp, schema.fit(effect.clone())?));
        let effects: Vec<_> = self.effects(held).filter_map(fit).collect();
        oracle::rows(effects.iter().map(|(stamp, effect)| (*stamp, effect)))
    }

    /// The newest delete of a row that a node knows of, whatever it has pruned, when its
    /// transaction at `stamp` has had the `earlier` effects.
    pub fn knew(
        &self,
        held: &Holdings,
        row: &RowKey,
        stamp: HlcTimestamp,
        earlier: &[Effect],
    ) -> Knew {
        let effects = self.effects(held).chain(earlier.iter().map(|effect| (stamp, effect)));
        oracle::knew(stamp, effects.filter(|(_, it)| it.table == row.0 && it.key == row.1))
    }

    /// Lowers `floor` to what the seals among the decrees up to `digest` have not left out.
    pub fn drop_sealed_off(&self, floor: &mut Holdings, digest: u64) {
        for write in self.writes.values() {
            if write.is_in(floor) && self.is_left_out(write.stamp, digest) {
                floor.insert(write.id.origin, write.serial - 1);
            }
        }
    }

    pub fn moves(&self) -> impl Iterator<Item = &Move> {
        self.decrees.values().flat_map(|it| match &it.decree {
            Decree::Move(batch) => &batch[..],
            _ => &[],
        })
    }

    /// Whether the last of the decrees up to `digest` that admitted or replaced a member was its move.
    pub fn has_left_by_move(&self, member: MemberId, digest: u64) -> bool {
        let is_named =
            |it: &Admission| it.candidate.member == member || it.replaces.contains(&member);
        let last = self.decrees_to(digest).find_map(|passed| match &passed.decree {
            Decree::Move(batch) if batch.iter().any(|it| it.from == member) => Some(true),
            Decree::Admit(batch) if batch.iter().any(is_named) => Some(false),
            _ => None,
        });
        last == Some(true)
    }

    /// The decrees up to `digest`, newest first.
    pub fn decrees_to(&self, digest: u64) -> impl Iterator<Item = &Passed> {
        successors(self.decrees.get(&digest), |next| self.decrees.get(&next.after))
    }

    /// The time up to which those decrees have sealed the past.
    pub fn sealed_to(&self, digest: u64) -> Micros {
        let point = |passed: &Passed| match &passed.decree {
            Decree::Seal(seal) => Some(seal.point),
            _ => None,
        };
        self.decrees_to(digest).find_map(point).unwrap_or(0)
    }

    /// The members whose writes are `held` or whom those decrees admit, less any that was ever
    /// retired or replaced.
    pub fn surely_members(&self, held: &Holdings, digest: u64) -> BTreeSet<MemberId> {
        let authors = held.keys().filter_map(|origin| Some(self.starts.get(origin)?.0));
        let admitted = self.decrees_to(digest).flat_map(Passed::admissions);
        let is_replaced = |id: &MemberId| {
            self.decrees.values().flat_map(Passed::admissions).any(|it| it.replaces.contains(id))
                || self.moves().any(|it| it.from == *id)
        };
        let known = authors.chain(admitted.map(|it| it.candidate.member));
        known.filter(|id| !self.retired.contains(id) && !is_replaced(id)).collect()
    }

    /// It goes by the decrees' text alone, not by any node's fleet state.
    fn is_left_out(&self, stamp: HlcTimestamp, digest: u64) -> bool {
        let Some(&(member, started)) = self.starts.get(&stamp.origin) else { return false };
        let decrees: Vec<_> = self.decrees_to(digest).collect();
        let (mut retired, mut born) = (false, false);
        for passed in decrees.into_iter().rev() {
            match &passed.decree {
                Decree::Seal(seal) => {
                    if let Some(end) = seal.ends.iter().find(|end| end.origin == stamp.origin) {
                        return end.time < stamp.time;
                    }
                    born |= seal.born.iter().any(|first| first.origin == stamp.origin);
                    if retired || started <= seal.point && !born {
                        return true;
                    }
                }
                other => retired |= other.retirees().contains(&member),
            }
        }
        false
    }
}
