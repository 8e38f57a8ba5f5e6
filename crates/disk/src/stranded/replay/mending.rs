//! A forced replay of writes of which a damaged copy has been replayed already.
//!
//! The writes have had their turn, so one rule goes for each cell, by who has written it since that first replay:
//!
//! - What a client wrote is newer, and stays.
//! - What another replay wrote may be right or newer, so a row that differs from it stays listed. Only a sound
//!   copy overrules that, and only if that replay was of a damaged copy with no write that this one lacks.
//! - Any other cell is written.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::control::Span;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{ColumnId, Effect, EffectWriter, Op, Value};
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_schema::Catalog;
use meshrow_store::Database;

use super::record::{as_damaged, as_taken};
use crate::Error;
use crate::coverage::Coverage;
use crate::stranded::rivals::{for_each_row, logged, row_in};

const UNKNOWN: &str = "a damaged copy of it has been replayed, and this node no longer knows what \
    has been written since; compare its rows by hand, then discard it";
const DISPUTED: &str =
    "another copy of it has been replayed, and a row differs there, which may be right or newer";

/// What has become of the rows of such writes.
#[derive(Default)]
pub struct Mending {
    catalog: Arc<Catalog>,
    /// By a hash of the row's key.
    rows: HashMap<u64, Row>,
    /// The writes that are listed, or have left the list as replayed.
    own: HashSet<HlcTimestamp>,
    /// The latest of those from each origin.
    ends: Vec<HlcTimestamp>,
    /// The stamps of all replays. Unlike a client's write, one may bring old values.
    replays: HashSet<HlcTimestamp>,
    /// For each write, the stamp of its damaged copy's replay, once the log has shown that.
    firsts: HashMap<HlcTimestamp, Option<HlcTimestamp>>,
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
    /// A replay that this copy cannot overrule has made something else of it.
    is_disputed: bool,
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

    /// Whether it ends with this very value in a column.
    fn ends_with(&self, column: ColumnId, value: &Value) -> bool {
        self.cells
            .get(&column)
            .is_some_and(|it| it.as_ref().identity() == value.as_ref().identity())
    }

    fn contradicts(&self, other: &Self) -> bool {
        let differs =
            |(id, it): (&ColumnId, _)| self.cells.contains_key(id) && !self.ends_with(*id, it);
        self.exists.zip(other.exists).is_some_and(|(a, b)| a != b)
            || other.cells.iter().any(differs)
    }
}

impl Mending {
    pub fn new(catalog: Arc<Catalog>, own: HashSet<HlcTimestamp>) -> Self {
        let ends = Span::around(&Vec::from_iter(own.iter().copied()));
        Self { catalog, own, ends: ends.iter().map(Span::end).collect(), ..Self::default() }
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
        self.rows.iter().filter(|it| it.1.is_disputed).map(|it| (*it.0, DISPUTED.into()))
    }

    /// Reads on, through all that `fleet` holds. The log ended at `end` with that fleet state.
    pub fn read(&mut self, log: &Reader, end: Position, fleet: &FleetState) -> Result<(), Error> {
        for txn in logged(log, self.read_to, end, fleet) {
            let (stamp, effects) = self.coverage.note(&txn);
            if txn.replayed().next().is_some() {
                self.read_replay(&txn)?;
                continue;
            }
            for_each_row(&self.catalog, effects, |row, effect| {
                match self.rows.get_mut(&row) {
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

    fn read_replay(&mut self, txn: &Txn) -> Result<(), Error> {
        let spans = Vec::from_iter(txn.replayed());
        self.replays.insert(txn.stamp());
        // The replay of one transaction names it first.
        if self.own.contains(&spans[0].end()) {
            return Ok(());
        }
        // No span is named twice, so this finds no later copy's replay.
        for (write, first) in self.firsts.iter_mut().filter(|it| it.1.is_none()) {
            let name = as_damaged(*write);
            *first = spans.iter().any(|it| it.covers(name)).then_some(txn.stamp());
        }
        let mut images = HashMap::<_, Image>::new();
        for_each_row(&self.catalog, txn.rows(), |row, effect| {
            if self.rows.contains_key(&row) {
                images.entry(row).or_default().add(effect);
            }
            Ok(())
        })?;
        let is_lesser = !images.is_empty() && self.is_of_lesser_copy(&spans);
        for (row, image) in images {
            self.rows.entry(row).and_modify(|row| {
                row.is_disputed |= (row.is_damaged || !is_lesser) && row.own.contradicts(&image);
            });
        }
        Ok(())
    }

    /// Whether a replay's `spans` prove that it was of a damaged copy, and took no write that this one lacks.
    fn is_of_lesser_copy(&self, spans: &[Span]) -> bool {
        let reaches = |end: HlcTimestamp, it: &Span| end.origin == it.origin && end.time >= it.last;
        let is_taken =
            |it: &Span| self.ends.iter().any(|end| reaches(as_taken(*end, spans[0]), it));
        let is_sound = |it: &Span| self.ends.iter().any(|end| reaches(*end, it));
        // The first is the list's mark.
        let mut writes = spans[1..].iter().filter(|it| it.first == it.last);
        writes.clone().any(is_taken) && writes.all(|it| is_taken(it) || is_sound(it))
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

    /// The part of an effect that no client has overwritten since the `first` replay, and that takes nothing
    /// away from what the row should end with. The transaction that would put that back may stay listed.
    fn part_unchanged(
        &self,
        db: &mut Database,
        (row, first): (&Row, HlcTimestamp),
        effect: &Effect,
    ) -> Result<Option<Effect>, Error> {
        let (values, versions) = db.inspect(effect.table, &effect.key)?;
        let is_later = |stamp: &HlcTimestamp| *stamp > first && !self.replays.contains(stamp);
        let is_replaced =
            [row.replaced, versions.life.since, versions.life.deleted].iter().any(is_later);
        let is_reversed = match values {
            Some(_) => row.own.exists == Some(true) && effect.op == Op::Delete,
            None => row.own.exists == Some(false),
        };
        if is_replaced || is_reversed {
            return Ok(None);
        }
        let assigned = row.assigned.iter().map(|(id, at)| (*id, *at)).chain(versions.assigned);
        let mut kept = Vec::from_iter(assigned.filter(|it| is_later(&it.1)).map(|it| it.0));
        let columns = db.catalog().table_by_id(effect.table).into_iter().flat_map(|it| &it.columns);
        let cells = columns.filter(|it| it.generated.is_none()).zip(values.iter().flatten());
        kept.extend(
            cells.filter(|(column, it)| row.own.ends_with(column.id, it)).map(|it| it.0.id),
        );
        let mut effect = effect.clone();
        if kept.is_empty() {
            return Ok(Some(effect));
        }
        // An insert would replace the whole row. A delete has no cells, so nothing is left of it.
        effect.op = Op::Update;
        effect.cells.retain(|(id, _)| !kept.contains(id));
        Ok((!effect.cells.is_empty()).then_some(effect))
    }
}
