//! Gathers what bears on the rows of one transaction, and says what each row should be.
//!
//! A row is rewound by the old values of the target, and of older transactions whose undo those values
//! may not show. The standing writes of a *window* are then merged over it again. That is exact if the
//! window has every write that the rewound transactions did not see, and with any write to a row all
//! later ones. [`Undoing::needs`] asks for no more, since history further back may be gone.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::rows::{ColumnId, DecodeError, Effect, EffectReader, Op, put_alone};
use meshrow_core::txn::Undo;
use meshrow_model::{ApiError, Code};
use meshrow_schema::{Catalog, Fit, Table};
use meshrow_store::{OldRows, Spool};

use super::kept::{self, Own};
use super::places::{Memory, Places};
use super::rewound::{Finding, Rewound};
use super::trail::{Trail, Writes};
use super::{Cells, RowId, Rows, Seen, Sieve, for_each_row};
use crate::{Entry, Held, Role, Span, Spans, unreadable};

/// Stands for the stamp of the undo that is being planned, which is later than all that it is shown.
const LAST: HlcTimestamp = HlcTimestamp { time: Micros::MAX, origin: OriginId(0) };
/// About what a trail takes for an effect, besides its values.
const EFFECT_BYTES: usize = 256;

pub(super) struct Undoing {
    pub catalog: Arc<Catalog>,
    /// The target's effects, each encoded alone.
    pub effects: Bytes,
    pub places: Places,
    pub memory: Memory,
    span: Span,
    /// Whether the target is to stand.
    stands: bool,
    pub target: Rewound,
    /// The older ones, each with what it found of the target's rows.
    older: BTreeMap<HlcTimestamp, (Rewound, HashMap<RowId, Finding>)>,
    /// Every undo that it has been shown.
    undos: BTreeMap<HlcTimestamp, Undo>,
    /// The stamp of each transaction's latest.
    latest: HashMap<HlcTimestamp, HlcTimestamp>,
    /// See [`Trail::add`].
    bounds: Vec<HlcTimestamp>,
    /// The targets of those undos that wrote some of the rows.
    related: BTreeSet<HlcTimestamp>,
    /// The window has all that is later than this.
    floor: Micros,
    trails: HashMap<RowId, Trail>,
    /// The trails were made before it knew all undos and rewound transactions.
    is_stale: bool,
    /// The rows that have been written since they were planned, once there is a plan.
    pub touched: Option<HashSet<RowId>>,
    /// What the target changed that the schema no longer has.
    pub misfit: Option<String>,
    /// A later undo from before format 6, which wrote some of the rows.
    pub early_undo: Option<HlcTimestamp>,
}

/// What one row should be.
pub(super) struct Aim {
    pub row: Option<Cells>,
    /// Some columns, or none for the whole row, that another transaction decides.
    pub left: Option<(Vec<ColumnId>, Option<HlcTimestamp>)>,
    /// A standing write that would be lost by it.
    pub loses: Option<HlcTimestamp>,
}

impl Undoing {
    pub fn new(
        entry: &Entry,
        stands: bool,
        catalog: Arc<Catalog>,
        dir: Arc<Path>,
    ) -> Result<Self, ApiError> {
        let Some(old) = entry.before.clone() else {
            let error = format!(
                "the old values of {} were not kept: they were too large for its node's history, or \
                 it is a replay of a stranded write",
                entry.stamp
            );
            return Err(ApiError::new(Code::TokenExpired, error));
        };
        let (mut spool, mut memory) = (Spool::new(dir), Memory::default());
        let (held, mut effects, mut count) =
            (entry.source.held.clone(), EffectReader::new(&entry.rows), 0);
        while effects.read().map_err(unreadable)?.is_some() {
            count += 1;
        }
        let target = Rewound::new(entry.stamp, (held, old), &catalog, &mut memory)?;
        let places = Places::new((count, &mut memory), |add| {
            for_each_row(&catalog, &entry.rows, |row, _, effect| {
                add(row, spool.len())?;
                spool.append(|out| put_alone(out, effect)).map_err(unreadable)
            })
        })?;
        Ok(Self {
            misfit: misfit(entry, &target.old, &catalog)?,
            catalog,
            effects: spool.finish().map_err(unreadable)?,
            places,
            memory,
            span: entry.span(),
            stands,
            target,
            older: BTreeMap::new(),
            undos: BTreeMap::new(),
            latest: HashMap::default(),
            bounds: vec![entry.stamp],
            related: BTreeSet::new(),
            floor: entry.stamp.time - 1,
            trails: HashMap::default(),
            is_stale: false,
            touched: None,
            early_undo: None,
        })
    }

    pub fn sieve(&self) -> Sieve {
        Sieve::of(self.places.rows())
    }

    fn rewound(&self) -> impl Iterator<Item = &Rewound> {
        [&self.target].into_iter().chain(self.older.values().map(|it| &it.0))
    }

    pub fn undos(&self) -> impl Iterator<Item = HlcTimestamp> {
        self.undos.keys().copied()
    }

    /// The latest undo of a transaction, with its stamp.
    pub fn latest_undo(&self, of: HlcTimestamp) -> Option<(HlcTimestamp, Undo)> {
        self.latest.get(&of).map(|stamp| (*stamp, self.undos[stamp]))
    }

    /// The rows whose updates came too late if this `undo` has deleted them, each with the latest of those.
    pub fn updated_after(&self, undo: HlcTimestamp) -> impl Iterator<Item = (RowId, HlcTimestamp)> {
        // What follows another undo of these rows is late for that one.
        let next = self.undos.iter().find(|it| *it.0 > undo && self.related.contains(&it.1.target));
        let times = undo..next.map_or(LAST, |it| *it.0);
        self.trails.iter().filter_map(move |(row, trail)| {
            Some((*row, trail.standing.last_update(&times, self.target.stamp)?))
        })
    }

    /// Whether the target has an effect that its undo would answer with a delete.
    pub fn may_delete(&self) -> bool {
        let op = if self.stands { Op::Delete } else { Op::Insert };
        let mut ops = self.places.firsts().filter_map(|at| {
            Some(EffectReader::new(&self.effects[at as usize..]).read().ok()??.op)
        });
        ops.any(|it| it == op)
    }

    /// The transactions that some old values may show otherwise than they now stand.
    fn changed_since(&self) -> impl Iterator<Item = HlcTimestamp> {
        let is_missed = |(stamp, undo): &(&HlcTimestamp, &Undo)| {
            self.rewound().any(|it| undo.target < it.stamp && !it.held.covers(**stamp))
        };
        let targets = self.undos.iter().filter(is_missed).map(|(_, undo)| undo.target);
        targets.filter(|it| *it != self.target.stamp)
    }

    /// Those of `writes` that it must be shown. This grows with what it is shown, and with a plan.
    pub fn needs(&self, writes: &Spans) -> Spans {
        let mut needed = writes.between(self.floor, Micros::MAX);
        self.rewound().for_each(|it| needed.extend(it.held.lacked_of(writes).iter()));
        needed.extend(self.changed_since().map(Span::of));
        needed.without(&Spans::from_iter([self.span]))
    }

    /// The transactions whose old values it needs too.
    pub fn to_recall(&self) -> impl Iterator<Item = HlcTimestamp> {
        self.changed_since().filter(|it| self.related.contains(it) && !self.older.contains_key(it))
    }

    pub fn recall(&mut self, stamp: HlcTimestamp, held: Held, old: Bytes) -> Result<(), ApiError> {
        let rewound = Rewound::new(stamp, (held.into(), old), &self.catalog, &mut self.memory)?;
        self.older.insert(stamp, (rewound, HashMap::default()));
        (self.floor, self.is_stale) = (self.floor.min(stamp.time - 1), true);
        Ok(())
    }

    /// Forgets the writes if they must all be shown again, and says whether it did.
    pub fn start_afresh(&mut self) -> bool {
        if self.is_stale {
            self.trails.clear();
        }
        std::mem::take(&mut self.is_stale)
    }

    pub fn floor(&self) -> Micros {
        self.floor
    }

    /// Shows it some effects of a transaction. Showing them twice does no harm.
    pub fn show(&mut self, Seen { stamp, role, effects }: &Seen) -> Result<(), ApiError> {
        let stamp = *stamp;
        if let Role::Undo(undo) = *role {
            if self.undos.insert(stamp, undo).is_none() {
                let latest = self.latest.entry(undo.target).or_default();
                *latest = stamp.max(*latest);
                self.bounds.extend([undo.target, stamp]);
                self.bounds.sort();
                self.is_stale |= !self.trails.is_empty();
            }
            return Ok(());
        }
        if stamp == self.target.stamp {
            return Ok(());
        }
        let (undo, is_seen) =
            (self.latest_undo(stamp), self.rewound().all(|it| it.held.covers(stamp)));
        let mut is_related = false;
        for_each_row(&self.catalog, effects, |row, table, effect| {
            if self.places.of(&row).next().is_none() {
                return Ok(());
            }
            is_related = true;
            if !self.trails.contains_key(&row) {
                // A full map doubles.
                let more =
                    if self.trails.len() < self.trails.capacity() { 0 } else { self.trails.len() };
                self.memory.take(3 * more * size_of::<(RowId, Trail)>() + EFFECT_BYTES)?;
            }
            let trail = self.trails.entry(row).or_default();
            match undo.is_none_or(|it| it.1.stands) {
                true => trail.add(stamp, (table, effect), &self.bounds),
                false => trail.add_undone(stamp, effect),
            }
            if let Some((_, findings)) = self.older.get_mut(&stamp) {
                findings.insert(row, Finding::then(findings.get(&row).copied(), effect.op));
            }
            self.touched.iter_mut().for_each(|rows| _ = rows.insert(row));
            // It has the values already, and may have dropped older ones for them.
            self.memory.take(0)
        })?;
        if is_related {
            self.related.extend(undo.map(|_| stamp));
            if !is_seen {
                // It may have lost to a write that the old values do show.
                self.floor = self.floor.min(stamp.time - 1);
            }
            if *role == Role::EarlyUndo && stamp > self.target.stamp {
                self.early_undo = Some(stamp);
            }
        }
        Ok(())
    }

    /// What a row should be, if it is `now` so. With `has_gaps`, a value that the known writes do not
    /// explain is taken for an edit. The answer holds only if this leaves the floor as it was.
    pub fn aim(
        &mut self,
        row: (&RowId, &Table),
        (now, rows): (&Option<Cells>, &mut dyn Rows),
        has_gaps: bool,
    ) -> Result<Aim, ApiError> {
        let read = |at| Ok(EffectReader::new(&self.effects[at..]).read()?.cloned());
        let own = self.places.of(row.0).filter_map(|at| read(at).transpose());
        let own: Vec<_> =
            own.collect::<Result<_, _>>().map_err(|it: DecodeError| unreadable(it))?;
        let finding = own.iter().fold(None, |so_far, it| Some(Finding::then(so_far, it.op)));
        let found = self.target.rewind(row, finding.expect("it wrote the row"), now.clone())?;
        let mut base = found.clone();
        for (older, findings) in self.older.values().rev() {
            if let Some(finding) = findings.get(row.0) {
                base = older.rewind(row, *finding, base)?;
            }
        }
        let mut aim =
            self.merge(row, (&own, (!self.stands).then_some(LAST)), (&found, &base), rows)?;
        if has_gaps {
            let undone_at = self.latest_undo(self.target.stamp).filter(|it| !it.1.stands);
            let explained =
                self.merge(row, (&own, undone_at.map(|it| it.0)), (&found, &base), rows)?;
            aim = aim.sparing(now, &explained.row);
        }
        let own = Own { stamp: self.target.stamp, effects: &own, stands: self.stands };
        let loses = self.trails.get(row.0).zip(now.as_ref()).and_then(|(trail, now)| {
            kept::endangered(&trail.standing, own, (now, aim.row.as_ref()))
        });
        Ok(Aim { loses, ..aim })
    }

    /// Merges the window's writes over `base`, with the target's `own` unless it is undone. What
    /// the target `found` only tells what to list as left alone.
    fn merge(
        &mut self,
        (id, table): (&RowId, &Table),
        (own, undone_at): (&[Effect], Option<HlcTimestamp>),
        (found, base): (&Option<Cells>, &Option<Cells>),
        rows: &mut dyn Rows,
    ) -> Result<Aim, ApiError> {
        let (target, mut trail) =
            (self.target.stamp, self.trails.get(id).cloned().unwrap_or_default());
        own.iter().for_each(|effect| match undone_at {
            None => trail.add(target, (table, effect), &self.bounds),
            Some(_) => trail.add_undone(target, effect),
        });
        let undo_of = |it| undone_at.filter(|_| it == target).unwrap_or_else(|| self.latest[&it]);
        let (writes, spared) = trail.counting(table, undo_of);
        let mut complete = |row: Option<Cells>| row.map(|it| rows.completed(table, it)).transpose();
        let (updated, winner) = (complete(writes.over(base.clone()))?, writes.winner());
        let row = match writes.events.is_empty() {
            true => updated.clone(),
            false => complete(winner.map(|it| writes.after(it)))?,
        };
        if let Some(insert) = winner.filter(|_| row != updated)
            && self.rewound().all(|it| it.stamp != insert.stamp)
        {
            // It may have lost to a delete that it missed.
            self.floor = self.floor.min(insert.beats_until());
        }
        let last_event = writes.events.last().map(|it| it.stamp).filter(|it| *it != target);
        let whole = spared.iter().find(|it| it.0 == target).map(|it| it.1);
        let since = winner.map(|it| it.stamp).unwrap_or_default();
        let expected = complete(found.clone().map(|it| writes.updated(it, since)))?;
        let was_missed = |it| !self.target.held.covers(it) && row != expected;
        let left = match whole.or(last_event.filter(|it| *it > target || was_missed(*it))) {
            Some(by) => Some((Vec::new(), Some(by))),
            None if row.is_some() => edited_columns((&writes, since), (target, own), found),
            None => None,
        };
        Ok(Aim { row, left, loses: None })
    }
}

/// The target's columns that keep another transaction's update, and the latest of those.
fn edited_columns(
    (writes, since): (&Writes, HlcTimestamp),
    (target, own): (HlcTimestamp, &[Effect]),
    found: &Option<Cells>,
) -> Option<(Vec<ColumnId>, Option<HlcTimestamp>)> {
    let is_own = |id| own.iter().any(|it| it.op != Op::Update || it.columns().any(|it| it == id));
    let edits = writes.shown(since).filter(|(id, stamp, value)| {
        let is_new = || found.as_ref().and_then(|it| it.get(id)) != Some(value);
        is_own(*id) && (*stamp > target || *stamp < target && is_new())
    });
    let (mut columns, stamps): (Vec<_>, Vec<_>) = edits.map(|it| (it.0, it.1)).unzip();
    columns.sort_unstable();
    stamps.into_iter().max().map(|by| (columns, Some(by)))
}

impl Aim {
    /// Leaves the whole row alone, `by` reason of that write.
    pub fn as_it_is(now: &Option<Cells>, by: Option<HlcTimestamp>) -> Self {
        Self { row: now.clone(), left: Some((Vec::new(), by)), loses: None }
    }

    /// Leaves as it is `now` whatever differs from the row that the known writes have `explained`.
    fn sparing(self, now: &Option<Cells>, explained: &Option<Cells>) -> Self {
        match (self.row, now, explained) {
            (row, ..) if now == explained => Self { row, ..self },
            (Some(mut row), Some(now), Some(explained)) => {
                let (mut columns, by) = self.left.unwrap_or_default();
                for (id, value) in now.iter().filter(|it| explained.get(it.0) != Some(it.1)) {
                    columns.extend(
                        (row.insert(*id, value.clone()).as_ref() != Some(value)).then_some(*id),
                    );
                }
                let left = (by.is_some() || !columns.is_empty()).then_some((columns, by));
                Self { row: Some(row), left, loses: None }
            }
            _ => Self::as_it_is(now, None),
        }
    }
}

fn misfit(entry: &Entry, old: &[u8], catalog: &Catalog) -> Result<Option<String>, ApiError> {
    let mut effects = EffectReader::new(&entry.rows);
    while let Some(effect) = effects.read().map_err(unreadable)? {
        if catalog.table_by_id(effect.table).is_none() {
            return Ok(Some("a table that it changed has been dropped".into()));
        }
    }
    for old in OldRows::new(old) {
        let old = old.map_err(unreadable)?;
        match catalog.fit(old.table, old.cells.iter().map(|cell| cell.0)) {
            Fit::Whole(_) | Fit::Dropped => {}
            Fit::Part(Table { name, .. }, _) => {
                return Ok(Some(format!("a column of {name} that it changed has been dropped")));
            }
            Fit::Unknown => return Err(unreadable("it is of another schema than this node's")),
        }
    }
    Ok(None)
}
