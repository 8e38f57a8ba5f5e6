//! The effects that take each row from what it is to what it should be, and the list of what they
//! leave alone.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::mapped::Watch;
use meshrow_core::rows::{self, Effect, EffectReader, EffectWriter, Op, TableId, Value};
use meshrow_model::{self as model, ApiError, Code, LeftAlone, TableChanges};
use meshrow_schema::leases::LEASES;
use meshrow_schema::{Catalog, Table};
use meshrow_store::{Caller, Spool};

use super::undoing::{Aim, Undoing};
use super::{Cells, Host, MAX_UNDO_BYTES, RowId, Rows, row_id};
use crate::tally::Tally;
use crate::{shown, unreadable};

/// The most rows that it lists as left alone,
pub const MAX_LISTED: usize = 10_000;
/// and about the most bytes of their keys and names.
const MAX_LISTED_BYTES: usize = 1 << 20;
/// Rows are compared with the tables this many at a time, so that no read stays open for long.
const ROWS_PER_READ: usize = 2000;

/// The effects for some rows.
pub struct Round {
    /// In a round after the first, the rows whose earlier effects these replace.
    pub keys: Vec<(TableId, Vec<Value>)>,
    pub effects: Bytes,
    pub count: u64,
}

/// Why a row does not become what it would be without the undone transactions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Hindrance {
    /// That would lose a standing write.
    Write,
    /// Only its lease's holder may insert it.
    OthersLease,
    EndedLease,
    /// The undo has deleted it, and then heard of an update.
    LateUpdate,
}

/// What is planned for one row.
#[derive(Clone, Copy)]
struct Verdict {
    /// Of the target's first effect on it.
    place: u32,
    table: TableId,
    op: Option<Op>,
    is_left: bool,
    hindrance: Option<Hindrance>,
}

pub(super) struct Plan {
    dir: Arc<Path>,
    has_gaps: bool,
    /// In order of place.
    verdicts: Vec<Verdict>,
    bytes: usize,
    /// How many more of the rows that are left alone it does not list.
    skip: u64,
    listed: BTreeMap<usize, LeftAlone>,
    listed_bytes: usize,
    /// How many rows have each, and the name of one.
    hindered: BTreeMap<Hindrance, (u64, String)>,
}

impl Plan {
    /// Plans every row. This blocks.
    pub fn new(
        undoing: &mut Undoing,
        host: &impl Host,
        (skip, has_gaps): (u64, bool),
    ) -> Result<(Self, Round), ApiError> {
        let mut plan = Self::blank(undoing, host, (skip, has_gaps))?;
        let round = plan.round(undoing, host, 0..plan.verdicts.len())?;
        Ok((plan, round))
    }

    /// It changes nothing, and lists the updates that came too late for an earlier `undo`. This blocks.
    pub fn after(
        undo: HlcTimestamp,
        undoing: &mut Undoing,
        host: &impl Host,
        skip: u64,
    ) -> Result<Self, ApiError> {
        let mut plan = Self::blank(undoing, host, (skip, false))?;
        let mut updated = Vec::from_iter(undoing.updated_after(undo));
        updated.sort_by_cached_key(|it| plan.find(undoing, &it.0));
        for lot in updated.chunks(ROWS_PER_READ) {
            host.with_rows(&mut |rows| {
                for (row, by) in lot {
                    if let Some((_, table, key)) = plan.locate(undoing, row)
                        && rows.read(table, &key)?.is_none()
                    {
                        plan.list_late(undoing, row, *by);
                    }
                }
                Ok(())
            })?;
        }
        Ok(plan)
    }

    fn blank(
        undoing: &mut Undoing,
        host: &impl Host,
        (skip, has_gaps): (u64, bool),
    ) -> Result<Self, ApiError> {
        let count = undoing.places.firsts().count();
        undoing.memory.take(count * size_of::<Verdict>())?;
        let unplanned =
            |place| Verdict { place, table: 0, op: None, is_left: false, hindrance: None };
        let mut verdicts = Vec::with_capacity(count);
        verdicts.extend(undoing.places.firsts().map(unplanned));
        verdicts.sort_unstable_by_key(|it| it.place);
        let (dir, (bytes, listed, listed_bytes, hindered)) = (host.scratch(), Default::default());
        Ok(Self { dir, has_gaps, verdicts, bytes, skip, listed, listed_bytes, hindered })
    }

    /// Plans again the rows that have been written since they were planned. This blocks.
    pub fn amend(&mut self, undoing: &mut Undoing, host: &impl Host) -> Result<Round, ApiError> {
        let touched = undoing.touched.replace(Default::default()).unwrap_or_default();
        let mut which = Vec::from_iter(touched.iter().filter_map(|it| self.find(undoing, it)));
        which.sort_unstable();
        self.round(undoing, host, which.into_iter())
    }

    /// Which of the verdicts is a row's.
    fn find(&self, undoing: &Undoing, row: &RowId) -> Option<usize> {
        let place = undoing.places.of(row).next()?;
        Some(self.verdicts.partition_point(|it| (it.place as usize) < place))
    }

    fn round(
        &mut self,
        undoing: &mut Undoing,
        host: &impl Host,
        mut which: impl ExactSizeIterator<Item = usize>,
    ) -> Result<Round, ApiError> {
        let (catalog, effects) = (undoing.catalog.clone(), undoing.effects.clone());
        let _watches = [Watch::over(&effects), Watch::over(&undoing.target.old)];
        let (mut out, mut writer) = (Spool::new(self.dir.clone()), EffectWriter::default());
        let (mut keys, mut count, mut leases) = (Vec::new(), 0, Leases::default());
        let mut plan_row = |at: usize, rows: &mut dyn Rows| {
            let mut reader = EffectReader::new(&effects[self.verdicts[at].place as usize..]);
            let Effect { table, key, .. } = reader.read().map_err(unreadable)?.expect("it has one");
            let table = catalog.table_by_id(*table).expect("only these tables have places");
            let now = rows.read(table, key)?;
            let aim = undoing.aim((&row_id(table, key), table), (&now, rows), self.has_gaps)?;
            keys.extend(undoing.touched.is_some().then(|| (table.id, key.clone())));
            let hindrance = match (&now, &aim.row) {
                (None, Some(row)) => leases.hindrance(&catalog, (table, row), rows)?,
                _ => aim.loses.map(|_| Hindrance::Write),
            };
            let aim = if hindrance.is_some() { Aim::as_it_is(&now, aim.loses) } else { aim };
            self.list(at, (table, key), &aim, hindrance);
            let effect = difference(table, now, aim.row);
            self.verdicts[at].op = effect.as_ref().map(|it| it.op);
            let Some(effect) = effect else { return Ok(()) };
            count += 1;
            out.append(|out| writer.write(effect, out)).map_err(unreadable)?;
            check_size(self.bytes + out.len())
        };
        while which.len() > 0 {
            let mut lot = which.by_ref().take(ROWS_PER_READ);
            host.with_rows(&mut |rows| lot.try_for_each(|at| plan_row(at, rows)))?;
        }
        self.bytes += out.len();
        let effects = out.finish().map_err(unreadable)?;
        meshrow_store::check_leases(&catalog, &effects)?;
        Ok(Round { keys, effects, count })
    }

    pub fn has_deletes(&self) -> bool {
        self.verdicts.iter().any(|it| it.op == Some(Op::Delete))
    }

    pub fn deletes(&self, undoing: &Undoing, row: &RowId) -> bool {
        self.find(undoing, row).is_some_and(|at| self.verdicts[at].op == Some(Op::Delete))
    }

    /// Lists a row that it has deleted, and that was updated `by` a node which had yet to hear of that.
    pub fn list_late(&mut self, undoing: &Undoing, row: &RowId, by: HlcTimestamp) {
        if let Some((at, table, key)) = self.locate(undoing, row) {
            self.list(
                at,
                (table, &key),
                &Aim::as_it_is(&None, Some(by)),
                Some(Hindrance::LateUpdate),
            );
        }
    }

    /// A row's verdict, table and key.
    fn locate<'u>(
        &self,
        undoing: &'u Undoing,
        row: &RowId,
    ) -> Option<(usize, &'u Table, Vec<Value>)> {
        let at = self.find(undoing, row)?;
        let mut reader = EffectReader::new(&undoing.effects[self.verdicts[at].place as usize..]);
        let Effect { table, key, .. } = reader.read().ok()??;
        Some((at, undoing.catalog.table_by_id(*table)?, key.clone()))
    }

    /// Names the rows that have this hindrance, if there are any.
    pub fn hindered_by(&self, hindrance: Hindrance) -> Option<String> {
        match self.hindered.get(&hindrance)? {
            (0, _) => None,
            (1, name) => Some(name.clone()),
            (count, name) => Some(format!("{name} and {} more", count - 1)),
        }
    }

    fn list(
        &mut self,
        at: usize,
        (table, key): (&Table, &[Value]),
        aim: &Aim,
        hindrance: Option<Hindrance>,
    ) {
        let verdict = &mut self.verdicts[at];
        (verdict.table, verdict.is_left) = (table.id, aim.left.is_some());
        if let Some(earlier) = std::mem::replace(&mut verdict.hindrance, hindrance) {
            self.hindered.entry(earlier).and_modify(|it| it.0 -= 1);
        }
        if let Some(hindrance) = hindrance {
            let (count, name) = self.hindered.entry(hindrance).or_default();
            if *count == 0 {
                let key = Vec::from_iter(key.iter().map(|it| shown(it).to_string())).join(", ");
                *name = format!("row ({key:.100}) of {}", table.name);
            }
            *count += 1;
        }
        self.listed.remove(&at);
        let Some((columns, by)) = &aim.left else { return };
        if self.skip > 0 {
            self.skip -= 1;
        } else if self.listed.len() < MAX_LISTED && self.listed_bytes < MAX_LISTED_BYTES {
            let columns = columns.iter().filter_map(|id| table.column_by_id(*id));
            let left = LeftAlone {
                table: table.name.clone(),
                key: key.iter().map(shown).collect(),
                columns: columns.map(|it| it.name.clone()).collect(),
                written_by: by.map(|stamp| stamp.to_string()),
            };
            let sizes =
                left.key.iter().map(model::Value::size).chain(left.columns.iter().map(String::len));
            self.listed_bytes += sizes.sum::<usize>();
            self.listed.insert(at, left);
        }
    }

    /// The rows that it changes, how many it leaves alone in whole or in part, and a list of those.
    pub fn summary(self, catalog: &Catalog) -> (Vec<TableChanges>, u64, Vec<LeftAlone>) {
        let mut tally = Tally::default();
        for Verdict { table, op, .. } in &self.verdicts {
            op.iter().for_each(|op| tally.add(*table, *op, 1));
        }
        let left_rows = self.verdicts.iter().filter(|it| it.is_left).count() as u64;
        (tally.named(catalog, Caller::unlimited()), left_rows, self.listed.into_values().collect())
    }
}

/// What is known of each lease whose rows the undo would insert.
#[derive(Default)]
struct Leases(BTreeMap<Value, Option<Hindrance>>);

impl Leases {
    /// Why this node may not insert a row.
    fn hindrance(
        &mut self,
        catalog: &Catalog,
        (table, row): (&Table, &Cells),
        rows: &mut dyn Rows,
    ) -> Result<Option<Hindrance>, ApiError> {
        let Some(lease) = table.lease_column().map(|it| &row[&it.id]) else { return Ok(None) };
        if let Some(known) = self.0.get(lease) {
            return Ok(*known);
        }
        let record = catalog.table(LEASES).map(|it| rows.read(it, std::slice::from_ref(lease)));
        let insert = rows::encode(difference(table, None, Some(row.clone())));
        let check = |_| meshrow_store::check_leases(catalog, &insert).map_err(ApiError::from);
        let hindrance = match record.transpose()?.flatten().map(check) {
            None => Some(Hindrance::EndedLease),
            Some(Err(error)) if error.code == Code::Constraint => Some(Hindrance::OthersLease),
            Some(held) => held.map(|()| None)?,
        };
        self.0.insert(lease.clone(), hindrance);
        Ok(hindrance)
    }
}

fn check_size(bytes: usize) -> Result<(), ApiError> {
    let most = MAX_UNDO_BYTES >> 20;
    let error = || format!("an undo may write {most} MiB, and this one is larger. Use a backup");
    (bytes <= MAX_UNDO_BYTES).then_some(()).ok_or_else(|| ApiError::new(Code::TooLarge, error()))
}

fn difference(table: &Table, now: Option<Cells>, aim: Option<Cells>) -> Option<Effect> {
    let any = now.as_ref().or(aim.as_ref()).filter(|_| now != aim)?;
    let key = table.key.iter().map(|part| any[&part.column].clone()).collect();
    let (op, cells) = match (now, aim) {
        (_, None) => (Op::Delete, Vec::new()),
        (None, Some(aim)) => {
            (Op::Insert, aim.into_iter().filter(|it| !table.is_key(it.0)).collect())
        }
        (Some(now), Some(aim)) => {
            (Op::Update, aim.into_iter().filter(|it| now.get(&it.0) != Some(&it.1)).collect())
        }
    };
    Some(Effect::new(table.id, op, key, cells))
}
