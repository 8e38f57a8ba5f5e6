//! Works out the inverse of a transaction, on the node that made it.
//!
//! An [`Undoing`] is first shown the transaction's *rivals*: the writes to its rows that its statements
//! did not see. They come from this node's log, and beyond that from the members' histories. It then
//! makes a [`Plan`], whose statements change a row only if it still has the values that were judged.

mod edits;
mod judge;
mod losers;
mod plan;
mod rivals;
mod search;
mod unaware;

use std::collections::hash_map::Entry::{Occupied, Vacant};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::mapped::Watch;
use meshrow_core::rows::{Effect, EffectReader, Op, Value, ValueRef};
use meshrow_model::{ApiError, Code};
use meshrow_schema::{Catalog, Fit, Table};
use meshrow_store::{Caller, OldRow, OldRows, Readers, Schema, key_bytes};

pub use self::edits::Edit;
use self::judge::{Cells, Change, Left, Verdict};
use self::losers::Losers;
pub(crate) use self::plan::MAX_UNDO_BYTES;
pub use self::plan::{Plan, max_undo_bytes};
use self::rivals::{Event, Rivals};
pub use self::search::{Found, Search, Sieve};
use crate::{Entry, Held, Spans, unreadable};

/// Rows are compared with the tables this many at a time, so that no read stays open for long.
const ROWS_PER_READ: usize = 2000;

/// A hash of a table's id and a key.
type RowId = [u64; 2];

fn row_id(table: &Table, key: &[Value]) -> RowId {
    let hash = xxhash_rust::xxh3::xxh3_128(&key_bytes(table, key));
    [hash as u64, (hash >> 64) as u64]
}

/// Visits each effect on a table that exists.
fn for_each_row<'c>(
    catalog: &'c Catalog,
    effects: &[u8],
    mut visit: impl FnMut(RowId, &'c Table, &Effect) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    let mut effects = EffectReader::new(effects);
    while let Some(effect) = effects.read().map_err(unreadable)? {
        if let Some(table) = catalog.table_by_id(effect.table) {
            visit(row_id(table, &effect.key), table, effect)?;
        }
    }
    Ok(())
}

/// What a follow-up gives as the transaction that it undoes. It puts back what an undo has overwritten,
/// and `previous` is that undo or its last follow-up. No transaction has this stamp.
pub fn follow_up_to(previous: HlcTimestamp) -> HlcTimestamp {
    HlcTimestamp { origin: OriginId(0), ..previous }
}

/// Whether a transaction that gives this as its target is a follow-up.
pub(crate) fn is_follow_up(undoes: HlcTimestamp) -> bool {
    undoes == follow_up_to(undoes)
}

/// Each of these undos whose target is later than `stamp`, and that target. The two cancel out.
pub fn pairs_since(
    stamp: HlcTimestamp,
    undos: &[(HlcTimestamp, HlcTimestamp)],
) -> impl Iterator<Item = [HlcTimestamp; 2]> {
    undos.iter().filter(move |it| it.1 > stamp && !is_follow_up(it.1)).map(|&pair| pair.into())
}

/// Of these undos, each with what it undid, those that have not been undone themselves.
pub fn standing(mut undos: Vec<(HlcTimestamp, HlcTimestamp)>) -> Vec<(HlcTimestamp, HlcTimestamp)> {
    undos.sort_by(|a, b| b.cmp(a));
    let mut undone = HashSet::default();
    undos.retain(|(undo, target)| !undone.contains(undo) && undone.insert(*target));
    undos
}

/// One row of the transaction.
#[derive(Clone, Copy, Default)]
struct Slot {
    effects: u32,
    /// Its first effect was an insert.
    is_new: bool,
    /// Some effect was an insert or a delete.
    has_events: bool,
    /// Where its first old values are.
    before: Option<u32>,
}

/// What each of a row's effects replaced, in order.
fn old_rows<'a>(
    before: &'a [u8],
    slot: Slot,
    repeats: Option<&'a Vec<u32>>,
) -> impl Iterator<Item = OldRow<'a>> {
    let places = slot.before.into_iter().chain(repeats.into_iter().flatten().copied());
    places.filter_map(|at| OldRows::new(&before[at as usize..]).next()?.ok())
}

/// A transaction that is about to be undone.
pub struct Undoing {
    entry: Entry,
    before: Bytes,
    schema: Arc<Schema>,
    rows: HashMap<RowId, Slot>,
    /// Where the further old values are of each row that it changed more than once.
    repeats: HashMap<RowId, Vec<u32>>,
    /// These are no rivals. At first they are itself, and the later transactions that cancel out.
    pub ignored: HashSet<HlcTimestamp>,
    /// The later follow-ups, and the undos that they mend. Together those only repeat what others
    /// wrote, so they are no rivals in a row that it merely updated.
    pub put_backs: HashSet<HlcTimestamp>,
    rivals: HashMap<RowId, Rivals>,
    earliest_rival: Micros,
    only_gives_way: bool,
    /// See [`Self::giving_way`] for these two.
    cancelled: HashSet<HlcTimestamp>,
    undone: Option<Bytes>,
    /// When each row was last inserted by a cancelled transaction before this one.
    births: HashMap<RowId, HlcTimestamp>,
    /// The inserts and deletes of those transactions. They hide no rival's write, but they have had
    /// their part in whether it took effect.
    cancelled_events: HashMap<RowId, Vec<Event>>,
    /// See [`Self::for_losers`].
    losers: Option<Losers>,
    /// Its cancelled follow-ups, with what the node held when it planned each. The rivals that one
    /// knew were put back and then taken back on purpose, so in its rows they do not count again.
    pub undone_follow_ups: HashMap<HlcTimestamp, Held>,
    /// The last of those that wrote each row.
    settled: HashMap<RowId, HlcTimestamp>,
    /// Those of its [doubts](Self::doubts) that a member has settled: whether the update was made to
    /// the row that the insert made.
    pub known_edits: HashMap<Edit, bool>,
    /// What it changed that the schema no longer has.
    pub misfit: Option<String>,
}

impl Undoing {
    /// `undos` are the [`standing`] ones since the transaction, with their follow-ups.
    pub fn new(
        entry: Entry,
        schema: Arc<Schema>,
        caller: &Caller,
        undos: &[(HlcTimestamp, HlcTimestamp)],
    ) -> Result<Self, ApiError> {
        let Some(before) = entry.before.clone() else {
            let error = format!(
                "the old values of {} were not kept: they were too large for its node's history, or \
                 it is a replay of a stranded write",
                entry.stamp
            );
            return Err(ApiError::new(Code::TokenExpired, error));
        };
        let (catalog, mut misfit) = (schema.catalog(), None);
        for changes in entry.describe(catalog, Caller::unlimited(), |_| {})?.tables {
            match changes.table {
                Some(name) => caller.check_write(&name)?,
                None => misfit = Some("a table that it changed has been dropped".to_owned()),
            }
        }
        let (mut rows, mut repeats) = <(HashMap<_, Slot>, HashMap<_, Vec<_>>)>::default();
        for_each_row(catalog, &entry.rows, |row, _, effect| {
            let first = Slot { is_new: effect.op == Op::Insert, ..Slot::default() };
            let slot = rows.entry(row).or_insert(first);
            slot.effects += 1;
            slot.has_events |= effect.op != Op::Update;
            Ok(())
        })?;
        let _watch = Watch::over(&before);
        for old in OldRows::new(&before) {
            let old = old.map_err(unreadable)?;
            let table = match catalog.fit(old.table, old.cells.iter().map(|cell| cell.0)) {
                Fit::Whole(table) => table,
                Fit::Part(table, _) => {
                    misfit.get_or_insert_with(|| {
                        format!("a column of {} that it changed has been dropped", table.name)
                    });
                    table
                }
                Fit::Dropped => continue,
                Fit::Unknown => return Err(unreadable("it is of another schema than this node's")),
            };
            let cell =
                |id| old.cells.iter().find(|cell| cell.0 == id).map(|cell| cell.1.to_value());
            let key = Vec::from_iter(table.key.iter().filter_map(|part| cell(part.column)));
            let (row, at) = (row_id(table, &key), old.offset as u32);
            match rows.get_mut(&row) {
                Some(slot @ Slot { before: None, .. }) => slot.before = Some(at),
                Some(_) => repeats.entry(row).or_default().push(at),
                None => {}
            }
        }
        let ignored = pairs_since(entry.stamp, undos).flatten().chain([entry.stamp]).collect();
        let mended = HashSet::from_iter(undos.iter().map(|it| it.1).filter(|it| is_follow_up(*it)));
        let put_backs = undos
            .iter()
            .filter(|(undo, target)| is_follow_up(*target) || mended.contains(&follow_up_to(*undo)))
            .map(|it| it.0)
            .filter(|it| *it > entry.stamp)
            .collect();
        let (rivals, earliest_rival) = (HashMap::default(), entry.stamp.time);
        Ok(Self {
            entry,
            before,
            schema,
            rows,
            repeats,
            ignored,
            put_backs,
            rivals,
            earliest_rival,
            only_gives_way: false,
            cancelled: HashSet::default(),
            undone: None,
            births: HashMap::default(),
            cancelled_events: HashMap::default(),
            losers: None,
            undone_follow_ups: HashMap::default(),
            settled: HashMap::default(),
            known_edits: HashMap::default(),
            misfit,
        })
    }

    /// For an undo that was planned when the node `held` this much. The plan then only puts back what
    /// others have written in the meantime, and that undo has overwritten.
    ///
    /// The `cancelled` transactions have been taken back, or took others back, so they hide no
    /// rival's write. If the undo's old values were not kept, `undone` is asked for the effects that
    /// it took back, since the rows that it deleted were as those had inserted them.
    pub fn giving_way(
        mut entry: Entry,
        schema: Arc<Schema>,
        (held, cancelled): (Held, &[HlcTimestamp]),
        undone: impl FnOnce() -> Option<Bytes>,
    ) -> Result<Self, ApiError> {
        let undone = entry.before.is_none().then(|| undone().unwrap_or_default());
        entry.before.get_or_insert_default();
        entry.source.held = Arc::new(held);
        let undoing = Self::new(entry, schema, Caller::unlimited(), &[])?;
        let cancelled = cancelled.iter().copied().collect();
        Ok(Self { only_gives_way: true, cancelled, undone, ..undoing })
    }

    /// The rows with rivals that these effects inserted.
    fn inserted_by(&self, effects: &[u8]) -> Result<HashMap<RowId, Cells>, ApiError> {
        let mut changes = HashMap::default();
        for_each_row(self.schema.catalog(), effects, |row, table, effect| {
            if effect.op == Op::Insert && self.rivals.contains_key(&row) {
                meshrow_store::budget::check(0)?;
                changes.insert(row, Change::finding(table, effect, None));
            }
            changes.entry(row).and_modify(|it| it.follow(self.entry.stamp, effect));
            Ok(())
        })?;
        Ok(changes.into_iter().filter_map(|(row, it)| Some((row, it.after?))).collect())
    }

    /// Those of `writes` that it must be shown. This grows once, if it is shown a rival that is
    /// older than the transaction: that rival may have lost to a write which the transaction did see.
    /// It grows further for an unseen insert, which may have lost to a still older delete.
    pub fn needs(&self, writes: &Spans) -> Spans {
        if let Some(losers) = self.losers.as_ref().filter(|it| it.rows.is_empty()) {
            return losers.unknown_of(writes);
        }
        let mut needed = self.entry.source.held.lacked_of(writes);
        let doubts = self.rivals.iter().filter_map(|(row, it)| self.unseen_insert(row, it));
        let after = doubts.fold(self.earliest_rival - 1, Micros::min);
        needed.extend(writes.between(after, Micros::MAX).iter());
        needed
    }

    /// If the undo would put back values of a rival's insert, the time up to which that knew of deletes.
    fn unseen_insert(&self, row: &RowId, rivals: &Rivals) -> Option<Micros> {
        let outcome = rivals.outcome(&self.entry.source.held);
        let insert = outcome.event.filter(|it| it.op == Op::Insert)?;
        let slot = self.rows[row];
        let mut found = old_rows(&self.before, slot, self.repeats.get(row)).flat_map(|it| it.cells);
        let differs = |(id, old): (_, ValueRef)| {
            outcome.cell(id).is_some_and(|it| it.value != old.to_value())
        };
        (self.only_gives_way || slot.is_new || found.any(differs)).then(|| insert.knew_until())
    }

    /// Shows it some effects of a transaction. Showing them twice does no harm.
    pub fn show(&mut self, stamp: HlcTimestamp, effects: &[u8]) -> Result<(), ApiError> {
        if self.ignored.contains(&stamp) {
            return self.note_spared(stamp, effects);
        }
        let is_put_back = self.put_backs.contains(&stamp);
        for_each_row(self.schema.catalog(), effects, |row, table, effect| {
            if self.rows.get(&row).is_none_or(|it| is_put_back && !it.has_events) {
                return Ok(());
            }
            if let Some(losers) = &mut self.losers
                && !losers.note(row, stamp, effect.op)
                && !losers.rows.contains(&row)
            {
                return Ok(());
            }
            meshrow_store::budget::check(0)?;
            let is_cancelled = self.cancelled.contains(&stamp);
            if is_cancelled && effect.op != Op::Update && stamp < self.entry.stamp {
                let events = self.cancelled_events.entry(row).or_default();
                events.retain(|it| (it.stamp, it.op) != (stamp, effect.op));
                events.reserve_exact(1);
                events.push(Event { stamp, op: effect.op, knew: effect.knew });
            }
            if !is_cancelled {
                self.rivals.entry(row).or_default().add(stamp, (table, effect), self.entry.stamp);
                if !self.entry.source.held.covers(stamp) {
                    self.earliest_rival = self.earliest_rival.min(stamp.time);
                }
            } else if self.undone_follow_ups.contains_key(&stamp) {
                let last = self.settled.entry(row).or_default();
                *last = stamp.max(*last);
            } else if effect.op == Op::Insert && stamp < self.entry.stamp {
                let born = self.births.entry(row).or_default();
                *born = stamp.max(*born);
            }
            Ok(())
        })
    }

    /// Judges every row. The first `skip` that are left alone are only counted. This blocks.
    pub fn plan(mut self, readers: &Readers, skip: u64) -> Result<Plan, ApiError> {
        let mut plan = Plan::new(self.schema.clone(), readers.dir().into(), skip);
        let (mut open, mut whole) = (HashMap::<_, Change>::default(), Vec::new());
        let (stamp, none) = (self.entry.stamp, Rivals::default());
        let inserted = self.undone.as_ref().map(|it| self.inserted_by(it)).transpose()?;
        let is_follow_up = self.entry.source.undoes.is_some_and(is_follow_up);
        let edited = self.edited_again();
        let mut judge = |changes: &mut Vec<(RowId, Change)>| {
            readers.with(|conn| {
                let mut tables = judge::Tables::new(conn);
                for (row, mut change) in changes.drain(..) {
                    let rivals = self.rivals.get(&row).unwrap_or(&none);
                    let settled = self.settled.get(&row).map(|by| &self.undone_follow_ups[by]);
                    let held = settled.unwrap_or(&self.entry.source.held);
                    let (mut outcome, now) = (rivals.outcome(held), tables.read(&change)?);
                    change.complete(&mut outcome, &mut tables)?;
                    let has_raced = |other| !held.covers(other);
                    let earlier = self.cancelled_events.get(&row).map_or(&[][..], |it| it);
                    let events = [earlier, &change.events].concat();
                    let mut verdict =
                        match (rivals.overruled_by(stamp, &events), self.only_gives_way) {
                            (Some(_), true) => Verdict::default(),
                            (Some(by), false) => change.overruled(by),
                            (None, true) => {
                                // A follow-up deletes only for a rival, whose delete beats updates.
                                // An undo deletes only what its target inserted, and an update from
                                // before that was made to an earlier row.
                                let born = self.entry.source.undoes;
                                let revives = |update| !is_follow_up && Some(update) > born;
                                let edit = edited.get(&row).filter(|_| now.is_some());
                                let mut verdict = change.give_way(
                                    (stamp, has_raced),
                                    (&outcome, revives),
                                    (now.as_ref(), edit.is_some()),
                                );
                                let whole =
                                    edit.map(|&by| Left { by: Some(by), ..Left::default() });
                                verdict.left = whole.or(verdict.left);
                                verdict
                            }
                            (None, false) => {
                                // An edit of an updated cell may have lost to an ignored transaction.
                                let losers =
                                    self.losers.as_ref().filter(|_| change.events.is_empty());
                                change.judge(
                                    losers.map_or(stamp, |it| it.latest),
                                    &outcome,
                                    now.as_ref(),
                                )
                            }
                        };
                    if let Some(losers) = &self.losers {
                        verdict = verdict.for_losers(&outcome);
                        verdict.left.take_if(|_| losers.spared.contains(&row));
                    }
                    if matches!(verdict.write, Some((Op::Insert, _)))
                        && outcome.by(Op::Insert).is_none()
                        && inserted.as_ref().is_some_and(|it| !it.contains_key(&row))
                    {
                        let error = "the rows that it deleted were too large to keep";
                        let error = ApiError::new(Code::TokenExpired, error);
                        return Err(meshrow_store::Error::Client(error));
                    }
                    if self.only_gives_way && matches!(verdict.write, Some((Op::Delete, _))) {
                        // The row goes with the updates that were made to old copies of it.
                        change.after = now;
                    }
                    plan.add(&change, verdict)?;
                }
                Ok(())
            })
        };
        let (mut bytes, _watch) = (0, Watch::over(&self.before));
        for_each_row(self.schema.catalog(), &self.entry.rows, |row, table, effect| {
            if self.only_gives_way && !self.rivals.contains_key(&row)
                || self.losers.as_ref().is_some_and(|it| !it.rows.contains(&row))
            {
                return Ok(());
            }
            let slot = self.rows.get_mut(&row).expect("every row has been counted");
            let mut change = match open.entry(row) {
                Occupied(change) => change.remove(),
                Vacant(_) if inserted.is_some() && effect.op != Op::Insert => {
                    let found = inserted.as_ref().and_then(|it| it.get(&row)).cloned();
                    Change::finding(table, effect, Some(found.unwrap_or_default()))
                }
                Vacant(_) => {
                    let old = old_rows(&self.before, *slot, self.repeats.get(&row));
                    Change::new(table, effect, old)
                        .ok_or_else(|| unreadable("a row's old values are missing"))?
                }
            };
            change.follow(stamp, effect);
            slot.effects -= 1;
            if slot.effects > 0 {
                meshrow_store::budget::check(0)?;
                open.insert(row, change);
                return Ok(());
            }
            bytes += change.size();
            whole.push((row, change));
            if whole.len() == ROWS_PER_READ || bytes > 4 << 20 {
                judge(&mut whole)?;
                bytes = 0;
            }
            Ok(())
        })?;
        judge(&mut whole)?;
        Ok(plan)
    }
}
