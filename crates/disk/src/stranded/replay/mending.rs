//! A forced replay of writes of which a damaged copy has been replayed already.
//!
//! It mends that copy's values and adds what that lacked. But the writes have had their turn, so
//! it leaves alone whatever has been written since. A copy mends nothing if it is damaged too, or
//! lacks a later write that the other had. Where the two differ, either may then be right, so that row
//! stays listed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{ColumnId, Effect, EffectWriter, Op, Value};
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_schema::Catalog;
use meshrow_store::Database;

use super::record::as_damaged;
use crate::Error;
use crate::coverage::Coverage;
use crate::stranded::rivals::{for_each_row, logged, row_in};

const UNKNOWN: &str = "a damaged copy of it has been replayed, and this node no longer knows what \
    has been written since; compare its rows by hand, then discard it";
const DISPUTED: &str =
    "a damaged copy of it has been replayed, and a row differs there, which may be right or newer";

/// What has become of the rows of such writes.
#[derive(Default)]
pub struct Mending {
    catalog: Arc<Catalog>,
    /// By a hash of the row's key.
    rows: HashMap<u64, Row>,
    /// The writes that are listed, or have left the list as replayed.
    own: HashSet<HlcTimestamp>,
    /// The stamps of their replays, which are not the fleet's changes.
    replays: HashSet<HlcTimestamp>,
    /// For each write, the stamp of its damaged copy's replay, once the log has shown that.
    firsts: HashMap<HlcTimestamp, Option<HlcTimestamp>>,
    /// The time of the latest write that those replays took, and that this node lacks.
    lacked: Micros,
    coverage: Coverage,
    read_to: Position,
    /// The log has every change after this time that the node held when it was read.
    complete_after: Micros,
    /// The node then held every change up to this time.
    settled: Micros,
}

#[derive(Default)]
struct Row {
    /// The writes to it whose damaged copies were replayed.
    writes: Vec<HlcTimestamp>,
    /// The latest insert or delete in the log.
    replaced: HlcTimestamp,
    /// The latest update of each column there.
    assigned: HashMap<ColumnId, HlcTimestamp>,
    /// What this node's copies make of it, and whether any of those is damaged too.
    own: Image,
    is_damaged: bool,
    /// What the copies that were replayed made of it.
    replayed: Image,
}

/// What some effects leave of a row, as far as they say.
#[derive(Default)]
struct Image {
    exists: Option<bool>,
    cells: HashMap<ColumnId, Value>,
}

impl Image {
    fn add(&mut self, effect: &Effect) {
        if effect.op != Op::Update {
            *self = Self { exists: Some(effect.op == Op::Insert), cells: HashMap::new() };
        }
        self.cells.extend(effect.cells.iter().cloned());
    }

    fn contradicts(&self, other: &Self) -> bool {
        let differs = |(id, own): (_, &Value)| {
            other.cells.get(id).is_some_and(|it| it.as_ref().identity() != own.as_ref().identity())
        };
        self.exists.zip(other.exists).is_some_and(|(a, b)| a != b) || self.cells.iter().any(differs)
    }
}

impl Mending {
    pub fn new(catalog: Arc<Catalog>, own: HashSet<HlcTimestamp>) -> Self {
        Self { catalog, own, ..Self::default() }
    }

    /// Notes an effect of a write whose damaged copy was replayed. Call it for all, oldest first, before the
    /// log is read.
    pub fn watch(&mut self, (written, is_sound): (HlcTimestamp, bool), effect: &Effect) {
        let Some(row) = row_in(&self.catalog, effect) else { return };
        self.firsts.insert(written, None);
        let row = self.rows.entry(row).or_default();
        row.writes.push(written);
        row.is_damaged |= !is_sound;
        row.own.add(effect);
    }

    /// The rows on which this copy cannot overrule the other, each with the reason to leave it out.
    pub fn disputes(&self) -> impl Iterator<Item = (u64, String)> {
        let is_disputed = |row: &Row| {
            (row.is_damaged || row.writes[0].time < self.lacked)
                && row.own.contradicts(&row.replayed)
        };
        self.rows.iter().filter(move |it| is_disputed(it.1)).map(|it| (*it.0, DISPUTED.into()))
    }

    /// Reads on, through all that `fleet` holds. The log ended at `end` with that fleet state.
    pub fn read(&mut self, log: &Reader, end: Position, fleet: &FleetState) -> Result<(), Error> {
        for txn in logged(log, self.read_to, end, fleet) {
            self.note_replays(&txn);
            let (stamp, effects) = self.coverage.note(&txn);
            let is_replay = self.replays.contains(&stamp);
            for_each_row(&self.catalog, effects, |row, effect| {
                match self.rows.get_mut(&row) {
                    Some(row) if is_replay => row.replayed.add(effect),
                    Some(row) if effect.op == Op::Update => {
                        for column in effect.columns() {
                            let latest = row.assigned.entry(column).or_default();
                            *latest = stamp.max(*latest);
                        }
                    }
                    Some(row) => row.replaced = stamp.max(row.replaced),
                    None => {}
                }
                Ok(())
            })?;
        }
        let gaps = self.coverage.complete_after(fleet);
        self.complete_after = gaps.iter().map(|it| it.time).max().unwrap_or(0);
        (self.read_to, self.settled) = (end, fleet.report().settled.max(fleet.prune_point()));
        Ok(())
    }

    fn note_replays(&mut self, txn: &Txn) {
        let Some(named_first) = txn.replayed().next() else { return };
        // The replay of one transaction names it first.
        if self.own.contains(&named_first.end()) {
            self.replays.insert(txn.stamp());
            return;
        }
        for (write, first) in self.firsts.iter_mut().filter(|it| it.1.is_none()) {
            let name = as_damaged(*write);
            if txn.replayed().any(|span| span.covers(name)) {
                *first = Some(txn.stamp());
                self.replays.insert(txn.stamp());
            }
        }
        if self.replays.contains(&txn.stamp()) {
            // A list's mark, and the spans of whole origins, begin at 1.
            let times = HashSet::<_>::from_iter(self.own.iter().map(|it| it.time));
            let lacked = txn.replayed().filter(|it| it.first > 1 && !times.contains(&it.last));
            self.lacked = lacked.map(|it| it.last).fold(self.lacked, Micros::max);
        }
    }

    /// Notes that the transaction at `stamp` replays some of the list.
    pub fn note_replay(&mut self, stamp: HlcTimestamp) {
        self.replays.insert(stamp);
    }

    /// Takes out of the `effects` what would overwrite a later write, or says why it cannot.
    pub fn trim(
        &self,
        db: &mut Database,
        (written, effects): (HlcTimestamp, &mut Bytes),
    ) -> Result<Option<&'static str>, Error> {
        let pruned = db.pruned();
        // What came after the log was read may have been pruned already.
        let known_after =
            if pruned > self.settled { pruned } else { pruned.min(self.complete_after) };
        let (mut writer, mut rest, mut is_known) = (EffectWriter::default(), Vec::new(), true);
        for_each_row(&db.catalog().clone(), effects, |row, effect| {
            // A damaged copy also stood for the earlier writes to its rows, which it had overwritten.
            let row = self.rows.get(&row).filter(|it| it.writes.iter().any(|it| *it >= written));
            let effect = match row.map(|row| (row, self.first_replay_of(row))) {
                None => Some(effect.clone()),
                Some((row, Some(first))) if first.time >= known_after => {
                    self.part_unchanged(db, (row, first), effect)?
                }
                Some(_) => {
                    is_known = false;
                    None
                }
            };
            effect.into_iter().for_each(|it| writer.write(it, &mut rest));
            Ok(())
        })?;
        *effects = rest.into();
        Ok((!is_known).then_some(UNKNOWN))
    }

    /// Nothing if the log lacks any of the row's damaged replays.
    fn first_replay_of(&self, row: &Row) -> Option<HlcTimestamp> {
        row.writes.iter().map(|write| self.firsts[write]).min()?
    }

    /// The part of an effect that nothing has overwritten since the `first` replay.
    fn part_unchanged(
        &self,
        db: &mut Database,
        (row, first): (&Row, HlcTimestamp),
        effect: &Effect,
    ) -> Result<Option<Effect>, Error> {
        let (_, versions) = db.inspect(effect.table, &effect.key)?;
        let is_later = |stamp: &HlcTimestamp| *stamp > first && !self.replays.contains(stamp);
        if [row.replaced, versions.life.since, versions.life.deleted].iter().any(is_later) {
            return Ok(None);
        }
        let assigned = row.assigned.iter().map(|(id, at)| (*id, *at)).chain(versions.assigned);
        let changed = Vec::from_iter(assigned.filter(|it| is_later(&it.1)).map(|it| it.0));
        let mut effect = effect.clone();
        if changed.is_empty() {
            return Ok(Some(effect));
        }
        // An insert would replace the whole row. A delete has no cells, so nothing is left of it.
        effect.op = Op::Update;
        effect.cells.retain(|(id, _)| !changed.contains(id));
        Ok((!effect.cells.is_empty()).then_some(effect))
    }
}
