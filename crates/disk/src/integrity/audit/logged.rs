//! Breaks a tie by the node's own log, which has the latest writes under checksums of their own.
//!
//! A node takes a peer's row if its log shows that very row to be right. The log never counts for
//! the node's own row, since a write that was damaged on arrival is wrong in both.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{ColumnId, Effect, EffectReader, Knew, Op, RowVersions, Value, Write};
use meshrow_core::txn::Txn;
use meshrow_schema::Table;
use meshrow_store::key_bytes;

use super::Audit;
use super::message::{Key, Subject, size};
use super::shown::{Shown, hash, show};
use crate::Error;
use crate::coverage::Coverage;

/// The least rest before the log is read. A member that would break the tie may only be restarting.
pub const LOG_REST: Duration = Duration::from_secs(10);
/// The rest is also this many times as long as the last reading took.
const REST_FACTOR: u32 = 20;
/// While it reads, it turns to peers' questions this often, and for this long.
const TURN: Duration = Duration::from_millis(50);
const PAUSE: Duration = Duration::from_millis(5);
/// About the most bytes of changes that it gathers.
const MAX_BYTES: usize = 32 << 20;

/// A key, with what this node has there and what a peer has.
pub type Tie = (Key, Shown, Shown);

/// One row's changes, in the log's order.
type Changes = Vec<(HlcTimestamp, Effect)>;

impl Audit<'_> {
    /// Gives the peers' rows that the log bears out.
    pub(super) fn break_ties(
        &mut self,
        subject: Subject,
        ties: Vec<Tie>,
    ) -> Result<Vec<(Key, Shown)>, Error> {
        let began = Instant::now();
        if ties.is_empty() || began < self.log_is_due {
            return Ok(Vec::new());
        }
        let right = self.judge_by_log(subject, ties);
        self.log_is_due = Instant::now() + LOG_REST.max(REST_FACTOR * began.elapsed());
        Ok(right?.unwrap_or_default())
    }

    fn judge_by_log(
        &mut self,
        subject: Subject,
        ties: Vec<Tie>,
    ) -> Result<Option<Vec<(Key, Shown)>>, Error> {
        let keys = Vec::from_iter(ties.iter().map(|tie| tie.0.clone()));
        let (now, catalog, fleet_state, log) = self.run.on_writer(move |writer| {
            let it = &mut writer.replica;
            let (now, log) = (show(it, subject, &keys, true), it.log.reader().recent(u64::MAX));
            Ok((now, it.db.catalog().clone(), it.fleet_state.clone(), log))
        })?;
        let (Some(now), Some(table)) = (now, catalog.table_by_id(subject.table)) else {
            return Ok(None);
        };
        let mut rows = HashMap::<_, Changes>::new();
        rows.extend(ties.iter().map(|tie| (key_bytes(table, &tie.0), Vec::new())));
        let (mut coverage, mut bytes, mut turn) = (Coverage::default(), 0, Instant::now());
        // A part that cannot be read is a gap like any other.
        let txns = log.map_while(Result::ok).filter_map(|(_, it)| Txn::decode(it.payload).ok());
        for txn in txns.filter(|txn| fleet_state.contains(txn.id())) {
            let (stamp, effects) = coverage.note(&txn);
            let mut effects = EffectReader::new(effects);
            while let Some(effect) = effects.read().map_err(std::io::Error::other)? {
                if effect.table == table.id
                    && let key = key_bytes(table, &effect.key)
                    && let Some(changes) = rows.get_mut(&key)
                {
                    changes.push((stamp, effect.clone()));
                    bytes += weight(effect);
                    if bytes > MAX_BYTES {
                        bytes -= changes.iter().map(|it| weight(&it.1)).sum::<usize>();
                        rows.remove(&key);
                    }
                }
            }
            if turn.elapsed() >= TURN {
                self.listen(PAUSE, None);
                turn = Instant::now();
            }
            if self.stopped {
                return Ok(None);
            }
        }
        let forgotten = HlcTimestamp { time: fleet_state.forgotten(), origin: OriginId(u64::MAX) };
        let from = coverage.complete_after(&fleet_state).into_iter().fold(forgotten, Ord::max);
        let key_columns = Vec::from_iter(table.key.iter().map(|part| part.column));
        let judge = |((key, own, theirs), now): (Tie, Shown)| {
            let changes = rows.get(&key_bytes(table, &key))?;
            let rest = now.row.as_deref().or(theirs.row.as_deref());
            let kept = now.versions.as_ref();
            let row = written(&key_columns, changes, from, now.hash.is_some(), kept)?
                .map(|cells| fill(table, cells, rest));
            let is_right = now.hash == own.hash && row.as_deref().map(hash) == theirs.hash;
            is_right.then_some((key, Shown { row, ..theirs }))
        };
        Ok(Some(ties.into_iter().zip(now).filter_map(judge).collect()))
    }
}

fn weight(effect: &Effect) -> usize {
    size_of::<Effect>() + size(effect.key.iter().chain(effect.cells.iter().map(|cell| &cell.1)))
}

type Cells = BTreeMap<ColumnId, Value>;

/// What the changes prove, if none is missing `from` that stamp on: some of the row's cells, or that
/// there is no row. `kept` are the versions that the node has for it.
fn written(
    key_columns: &[ColumnId],
    changes: &Changes,
    from: HlcTimestamp,
    has_row: bool,
    kept: Option<&RowVersions>,
) -> Option<Option<Cells>> {
    let (mut versions, mut cells) = (RowVersions::forgotten(true), Cells::new());
    let mut may_have_lost = false;
    for (stamp, effect) in changes.iter().filter(|(stamp, _)| *stamp >= from) {
        let knew = match (effect.op, effect.knew) {
            (Op::Insert, Knew::Delete(tombstone)) => tombstone.time,
            (Op::Insert, Knew::Nothing { pruned }) => pruned,
            _ => stamp.time,
        };
        may_have_lost |= knew < from.time;
        let read = |column| Ok::<_, Infallible>(cells.get(&column).cloned());
        let Ok(write) = versions.merge(*stamp, effect, 0, read);
        if effect.op == Op::Insert && matches!(write, Write::Whole | Write::Under(_)) {
            cells = key_columns.iter().copied().zip(effect.key.clone()).collect();
        }
        match write {
            Write::Whole => cells.extend(effect.cells.clone()),
            Write::Under(newer) => cells.extend(effect.cells.iter().cloned().chain(newer)),
            Write::Only(some) => cells.extend(some),
            Write::Nothing | Write::Remove => {}
        }
    }
    // An insert may have lost to a delete that the log lacks, unless the versions name the same winner.
    let winner = |it: &RowVersions| (it.life.since, it.life.live);
    if may_have_lost && kept.map(winner) != Some(winner(&versions)) {
        return None;
    }
    // An update does not show that its row exists, since it may have crossed a delete.
    let is_known = versions.life.since.time > 0 || has_row && !cells.is_empty();
    is_known.then(|| versions.life.live.then_some(cells))
}

/// The row that has these cells, and is otherwise like `rest`.
fn fill(table: &Table, mut cells: Cells, rest: Option<&[Value]>) -> Vec<Value> {
    let stored = table.columns.iter().filter(|column| column.generated.is_none()).enumerate();
    let cells = stored.map(|(at, it)| cells.remove(&it.id).or_else(|| rest?.get(at).cloned()));
    cells.map(|value| value.unwrap_or(Value::Null)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each change sets column 1 to its time. The log is whole `from` that time on.
    fn value(changes: &[(u64, Op, Knew)], from: u64, has_row: bool) -> Option<Option<Value>> {
        let at = |time| HlcTimestamp { time, origin: OriginId(1) };
        let change = |&(time, op, knew): &(u64, Op, Knew)| {
            let cells = vec![(1, Value::Integer(time as i64))];
            (at(time), Effect { op, knew, cells, ..Effect::default() })
        };
        let row = written(&[], &changes.iter().map(change).collect(), at(from), has_row, None)?;
        Some(row.map(|cells| cells[&1].clone()))
    }

    #[test]
    fn an_update_proves_a_value_only_if_nothing_later_is_missing() {
        let updates = [(7, Op::Update, Knew::Own), (5, Op::Update, Knew::Own)];
        assert_eq!(value(&updates, 3, true), Some(Some(Value::Integer(7))));
        assert_eq!(value(&updates, 8, true), None);
        assert_eq!(value(&updates, 3, false), None, "it may have crossed a delete");
    }

    #[test]
    fn an_insert_that_may_have_lost_to_a_delete_proves_no_row() {
        let knew = Knew::Nothing { pruned: 2 };
        let (delete, insert) = ((4, Op::Delete, knew), (7, Op::Insert, knew));
        assert_eq!(value(&[insert], 2, false), Some(Some(Value::Integer(7))));
        assert_eq!(value(&[insert], 5, false), None);
        assert_eq!(value(&[delete, insert], 2, true), Some(None));
    }

    #[test]
    fn such_an_insert_counts_only_if_the_versions_say_that_it_won() {
        let at = |time| HlcTimestamp { time, origin: OriginId(1) };
        let insert = Effect { knew: Knew::Nothing { pruned: 2 }, ..Effect::default() };
        let changes = vec![(at(7), insert)];
        for (since, live, counts) in [(7, true, true), (4, true, false), (7, false, false)] {
            let mut kept = RowVersions::forgotten(true);
            (kept.life.since, kept.life.live) = (at(since), live);
            assert_eq!(written(&[], &changes, at(5), true, Some(&kept)).is_some(), counts);
        }
    }
}
