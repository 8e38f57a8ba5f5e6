//! Judges rows by the node's own log, which has the latest writes under checksums of their own.
//!
//! A node takes a peer's row if its log shows that very row to be right. What the log says about the
//! node's own row becomes its [testimony](super::testimony).

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use meshrow_core::ids::{Address, HlcTimestamp, OriginId};
use meshrow_core::rows::{ColumnId, Effect, EffectReader, Knew, Op, RowVersions, Value, Write};
use meshrow_core::txn::Txn;
use meshrow_schema::{Catalog, Table};
use meshrow_store::key_bytes;

use super::Audit;
use super::message::{Key, Subject, size};
use super::shown::{Shown, hash, show_within};
use super::testimony::Testimony;
use crate::Error;
use crate::coverage::Coverage;

/// The least rest before the log is read in a tie. A member that would break the tie may only be restarting.
pub const LOG_REST: Duration = Duration::from_secs(10);
/// The rest is also this many times as long as the last reading took.
pub const REST_FACTOR: u32 = 20;
/// While it reads, it turns to peers' questions this often, and for this long.
const TURN: Duration = Duration::from_millis(50);
const PAUSE: Duration = Duration::from_millis(5);
/// About the most bytes of changes that it gathers.
const MAX_BYTES: usize = 32 << 20;

/// What the log proves of a row: each value that it has, in its place, or that there is no row.
type Proved = Option<Vec<Option<Value>>>;

/// This node's row as the log was read, and what that proves of it.
pub struct Reading(Shown, Proved);

impl Reading {
    /// Gives the peer's row, whole, if the log bears it out against this node's.
    pub fn bears_out(&self, own: &Shown, theirs: &Shown) -> Option<Shown> {
        let Self(now, proved) = self;
        let rest = now.row.as_deref().or(theirs.row.as_deref()).unwrap_or_default();
        let fill = |(at, value): (usize, &Option<Value>)| {
            value.as_ref().or(rest.get(at)).cloned().unwrap_or(Value::Null)
        };
        let row = proved.as_ref().map(|it| Vec::from_iter(it.iter().enumerate().map(fill)));
        let is_right = now.hash == own.hash && row.as_deref().map(hash) == theirs.hash;
        is_right.then(|| Shown { row, ..theirs.clone() })
    }
}

/// One row's changes, in the log's order.
type Changes = Vec<(HlcTimestamp, Effect)>;

impl Audit<'_> {
    /// Reads the log because `peer` differs over these rows.
    pub(super) fn read_log_for(
        &mut self,
        peer: Address,
        subject: Subject,
        keys: Vec<Key>,
    ) -> Result<(), Error> {
        let catalog = self.readers.with(|conn| Ok(Catalog::load(conn)?))?;
        let Some(table) = catalog.table_by_id(subject.table).filter(|_| self.is_active()) else {
            return Ok(());
        };
        let unread = self.keys_where(subject, keys, |own| own.testimony.is_none())?;
        if unread.is_empty() {
            return Ok(());
        }
        self.read_log(subject, &unread)?;
        // Its first pass has yet to choose a panel, and will come to these rows.
        if self.peers.is_empty() {
            self.place.hurry();
            return Ok(());
        }
        let wrong = self.keys_where(subject, unread, Shown::is_refuted)?;
        let settled = self.settle(peer, (subject, &table.name), wrong)?;
        settled.and_then(|it| it.dispute).into_iter().for_each(|it| self.add_dispute(it));
        Ok(())
    }

    fn keys_where(
        &mut self,
        subject: Subject,
        keys: Vec<Key>,
        test: fn(&Shown) -> bool,
    ) -> Result<Vec<Key>, Error> {
        let (own, _) = self.beside(subject, &keys, Vec::new())?.unwrap_or_default();
        Ok(keys.into_iter().zip(own).filter(|it| test(&it.1)).map(|it| it.0).collect())
    }

    /// Notes a finding for each key, and gives those of which the log proves something.
    pub(super) fn read_log(
        &mut self,
        subject: Subject,
        keys: &[Key],
    ) -> Result<BTreeMap<Key, Reading>, Error> {
        let (asked, mut readings) = (keys.to_vec(), BTreeMap::new());
        let (now, catalog, fleet_state, log) = self.run.on_writer(move |writer| {
            let it = &mut writer.replica;
            let (now, log) = (
                show_within(it, subject, &asked, Some(MAX_BYTES)),
                it.log.reader().recent(u64::MAX),
            );
            Ok((now, it.db.catalog().clone(), it.fleet_state.clone(), log))
        })?;
        let (Some(now), Some(table)) = (now, catalog.table_by_id(subject.table)) else {
            return Ok(readings);
        };
        let mut rows = HashMap::<_, Changes>::new();
        rows.extend(keys.iter().map(|key| (key_bytes(table, key), Vec::new())));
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
                return Ok(readings);
            }
        }
        let forgotten = HlcTimestamp { time: fleet_state.forgotten(), origin: OriginId(u64::MAX) };
        let from = coverage.complete_after(&fleet_state).into_iter().fold(forgotten, Ord::max);
        let key_columns = Vec::from_iter(table.key.iter().map(|part| part.column));
        for (key, now) in keys.iter().zip(now) {
            let changes = rows.get(&key_bytes(table, key));
            let prove =
                |has_row| written(&key_columns, changes?, from, has_row, now.versions.as_ref());
            let proved = prove(now.hash.is_some()).map(|row| row.map(|it| in_order(table, it)));
            let testimony = proved.as_ref().filter(|_| now.is_whole()).map(|proved| {
                Testimony::new(now.row.as_deref(), proved.as_deref(), prove(false).is_some())
            });
            self.findings.note(subject, key.clone(), now.hash, testimony.unwrap_or_default());
            readings.extend(proved.map(|proved| (key.clone(), Reading(now, proved))));
        }
        Ok(readings)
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

fn in_order(table: &Table, mut cells: Cells) -> Vec<Option<Value>> {
    let stored = table.columns.iter().filter(|column| column.generated.is_none());
    stored.map(|column| cells.remove(&column.id)).collect()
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

    #[test]
    #[should_panic(expected = "the log does not speak for the row")]
    fn known_issue_that_an_insert_near_the_logs_start_counts_for_nothing_once_it_is_pruned() {
        let insert = (7, Op::Insert, Knew::Nothing { pruned: 2 });
        assert!(value(&[insert], 5, true).is_some(), "the log does not speak for the row");
    }
}
