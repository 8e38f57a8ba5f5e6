//! The effects that take each row from what it is to what it should be, and the list of what they
//! leave alone.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::mapped::Watch;
use meshrow_core::rows::{Effect, EffectReader, EffectWriter, Op, TableId, Value};
use meshrow_model::{self as model, ApiError, Code, LeftAlone, TableChanges};
use meshrow_schema::{Catalog, Table};
use meshrow_store::{Caller, Spool};

use super::undoing::{Aim, Undoing};
use super::{Cells, Host, MAX_UNDO_BYTES, Rows, row_id};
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

/// What is planned for one row.
#[derive(Clone, Copy)]
struct Verdict {
    /// Of the target's first effect on it.
    place: usize,
    table: TableId,
    op: Option<Op>,
    is_left: bool,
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
}

impl Plan {
    /// Plans every row. This blocks.
    pub fn new(
        undoing: &mut Undoing,
        host: &impl Host,
        (skip, has_gaps): (u64, bool),
    ) -> Result<(Self, Round), ApiError> {
        let first = |row| undoing.places.of(row).next();
        let mut places = Vec::from_iter(undoing.places.rows().filter_map(first));
        places.sort_unstable();
        let unplanned = |&place| Verdict { place, table: 0, op: None, is_left: false };
        let (verdicts, listed) = (places.iter().map(unplanned).collect(), BTreeMap::new());
        let dir = host.scratch();
        let mut plan = Self { dir, has_gaps, verdicts, bytes: 0, skip, listed, listed_bytes: 0 };
        let round = plan.round(undoing, host, &places)?;
        Ok((plan, round))
    }

    /// Plans again the rows that have been written since they were planned. This blocks.
    pub fn amend(&mut self, undoing: &mut Undoing, host: &impl Host) -> Result<Round, ApiError> {
        let touched = undoing.touched.replace(Default::default()).unwrap_or_default();
        let mut places =
            Vec::from_iter(touched.iter().filter_map(|it| undoing.places.of(it).next()));
        places.sort_unstable();
        self.round(undoing, host, &places)
    }

    fn round(
        &mut self,
        undoing: &mut Undoing,
        host: &impl Host,
        places: &[usize],
    ) -> Result<Round, ApiError> {
        let (catalog, effects) = (undoing.catalog.clone(), undoing.effects.clone());
        let _watches = [Watch::over(&effects), Watch::over(&undoing.target.old)];
        let (mut out, mut writer) = (Spool::new(self.dir.clone()), EffectWriter::default());
        let (mut keys, mut count) = (Vec::new(), 0);
        let mut plan_row = |place: usize, rows: &mut dyn Rows| {
            let mut reader = EffectReader::new(&effects[place..]);
            let Effect { table, key, .. } = reader.read().map_err(unreadable)?.expect("it has one");
            let table = catalog.table_by_id(*table).expect("only these tables have places");
            let now = rows.read(table, key)?;
            let aim = undoing.aim((&row_id(table, key), table), (&now, rows), self.has_gaps)?;
            keys.extend(undoing.touched.is_some().then(|| (table.id, key.clone())));
            let is_left = aim.left.is_some();
            self.list(place, (table, key), &aim);
            let effect = difference(table, now, aim.row);
            let at = self.verdicts.partition_point(|it| it.place < place);
            let op = effect.as_ref().map(|it| it.op);
            self.verdicts[at] = Verdict { place, table: table.id, op, is_left };
            let Some(effect) = effect else { return Ok(()) };
            count += 1;
            out.append(|out| writer.write(effect, out)).map_err(unreadable)?;
            check_size(self.bytes + out.len())
        };
        for lot in places.chunks(ROWS_PER_READ) {
            host.with_rows(&mut |rows| lot.iter().try_for_each(|place| plan_row(*place, rows)))?;
        }
        self.bytes += out.len();
        let effects = out.finish().map_err(unreadable)?;
        meshrow_store::check_leases(&catalog, &effects)?;
        Ok(Round { keys, effects, count })
    }

    fn list(&mut self, place: usize, (table, key): (&Table, &[Value]), aim: &Aim) {
        self.listed.remove(&place);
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
            self.listed.insert(place, left);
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
