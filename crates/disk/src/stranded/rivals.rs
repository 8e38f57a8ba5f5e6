//! Finds out whether a stranded transaction might overwrite a newer value or revive a row.
//!
//! The tables' versions show what the fleet has changed since the node last pruned. For the time
//! before that, the log shows it as far back as it is complete. Beyond both, anything might have
//! changed.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Effect, EffectReader, EffectWriter, Knew, Life, Op, RowVersions};
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_schema::Catalog;
use meshrow_store::{Database, key_bytes};
use xxhash_rust::xxh3::xxh3_64;

use super::replay::seen::Seen;
use crate::Error;
use crate::client::replies::released::tag_of_replay;
use crate::coverage::Coverage;

const OVERWRITES: &str = "the fleet has changed one of its rows since";
const REVIVES: &str = "the fleet has deleted a row that it inserts";
const LOST: &str =
    "a row that it inserts was deleted by another stranded transaction, unseen by it";
const MISSES: &str = "a row that it updates was deleted, or its insert was skipped";
const UNKNOWN: &str = "this node no longer knows what the fleet has changed since";
const OVERTAKEN: &str = "a later transaction on one of its rows has been replayed";

/// What the fleet has done to the rows of the stranded transactions.
#[derive(Default)]
pub struct Rivals {
    catalog: Arc<Catalog>,
    seen: Seen,
    /// By a hash of the row's key.
    rows: HashMap<u64, Changes>,
    coverage: Coverage,
    read_to: Position,
    /// For each origin, the log has every change after this one that the node held when it was read.
    complete_after: Vec<HlcTimestamp>,
    /// The node then held every change up to this time.
    settled: Micros,
    /// Replays, which are not the fleet's changes, each with the stamp that it first had.
    replays: HashMap<HlcTimestamp, HlcTimestamp>,
    /// The transactions that have left the list as replayed, by the tags that 0.5.0 gave their replays.
    tags: HashMap<u64, HlcTimestamp>,
    /// The transactions that are watched.
    listed: HashSet<HlcTimestamp>,
    /// Their inserts that lose in a merge of them all, by transaction and row.
    losers: HashSet<(HlcTimestamp, u64)>,
}

#[derive(Default)]
struct Changes {
    /// The latest of each origin.
    changed: Vec<HlcTimestamp>,
    deleted: HlcTimestamp,
    /// The latest stamp that a replay of it first had.
    replayed: HlcTimestamp,
    /// The same, of those that deleted it.
    replayed_delete: HlcTimestamp,
    /// What a merge of the listed transactions makes of it.
    merged: Life,
    /// That merge lacks a transaction which was replayed before.
    has_unlisted_replay: bool,
}

impl Rivals {
    pub fn new(catalog: Arc<Catalog>, seen: Seen, replayed: &[HlcTimestamp]) -> Self {
        let tags = replayed.iter().map(|it| (tag_of_replay(*it), *it)).collect();
        Self { catalog, seen, tags, ..Self::default() }
    }

    /// Notes the rows of stranded effects. Call it for all, oldest first, before the log is read.
    pub fn watch(&mut self, written: HlcTimestamp, effects: &[u8]) -> Result<(), Error> {
        self.listed.insert(written);
        for_each_row(&self.catalog, effects, |row, effect| {
            let (changes, mut versions) =
                (self.rows.entry(row).or_default(), RowVersions::default());
            versions.life = changes.merged;
            let Ok(_) = versions.merge(written, effect, 0, |_| Ok::<_, Infallible>(None));
            changes.merged = versions.life;
            if may_lose(effect) && versions.life.since != written {
                self.losers.insert((written, row));
            }
            Ok(())
        })
    }

    /// Reads on, through all that `fleet_state` holds. The log ended at `end` with that fleet
    /// state.
    pub fn read(
        &mut self,
        log: &Reader,
        end: Position,
        fleet_state: &FleetState,
    ) -> Result<(), Error> {
        for txn in logged(log, self.read_to, end, fleet_state) {
            // The replay of one transaction names it first.
            let tag = txn.tag().or_else(|| Some(tag_of_replay(txn.replayed().next()?.end())));
            if let Some(&written) = tag.and_then(|it| self.tags.get(&it)) {
                self.note_replay(txn.stamp(), written);
            }
            let (stamp, effects) = self.coverage.note(&txn);
            self.note(stamp, effects)?;
        }
        self.complete_after = self.coverage.complete_after(fleet_state);
        (self.read_to, self.settled) =
            (end, fleet_state.report().settled.max(fleet_state.prune_point()));
        Ok(())
    }

    fn note(&mut self, stamp: HlcTimestamp, effects: &[u8]) -> Result<(), Error> {
        let replayed = self.replays.get(&stamp).copied();
        for_each_row(&self.catalog, effects, |row, effect| {
            if let Some(changes) = self.rows.get_mut(&row) {
                if let Some(written) = replayed {
                    changes.replayed = changes.replayed.max(written);
                    changes.has_unlisted_replay |= !self.listed.contains(&written);
                    if effect.op == Op::Delete {
                        changes.replayed_delete = changes.replayed_delete.max(written);
                    }
                    return Ok(());
                }
                match changes.changed.iter_mut().find(|it| it.origin == stamp.origin) {
                    Some(latest) => *latest = stamp.max(*latest),
                    None => changes.changed.push(stamp),
                }
                if effect.op == Op::Delete {
                    changes.deleted = changes.deleted.max(stamp);
                }
            }
            Ok(())
        })
    }

    /// Says why the effects written at `written` should not be replayed now, if so. `firsts` has
    /// the first of their transactions from each origin. Inserts that had lost to a replayed delete
    /// are taken out of the effects, as a merge leaves them out.
    pub fn objection(
        &self,
        db: &mut Database,
        (written, effects): (HlcTimestamp, &mut Bytes),
        firsts: &[HlcTimestamp],
    ) -> Result<Option<&'static str>, Error> {
        let pruned = db.pruned();
        let is_unseen = |stamp| firsts.iter().any(|it| !self.seen.covers(*it, stamp));
        let unknown = || {
            self.complete_after.iter().map(|it| HlcTimestamp { time: it.time.min(pruned), ..*it })
        };
        // What came after the log was read may have been pruned already.
        let known_after = match pruned > self.settled {
            true => pruned,
            false => unknown().map(|it| it.time).max().unwrap_or(0),
        };
        let (lacks_unseen, none) = (unknown().any(is_unseen), Changes::default());
        let (mut objection, live, mut own_deletes) = (None, db.catalog().clone(), HashSet::new());
        let (mut own_inserts, mut missed) = (HashSet::new(), HashSet::new());
        let mut lost = HashSet::new();
        for_each_row(&live, effects, |row, effect| {
            if objection.is_some() {
                return Ok(());
            }
            let logged = self.rows.get(&row).unwrap_or(&none);
            let (now, versions) = db.inspect(effect.table, &effect.key)?;
            let is_rival = |stamp: &HlcTimestamp| !self.replays.contains_key(stamp);
            let mut changed =
                versions.stamps().filter(is_rival).chain(logged.changed.iter().copied());
            let is_changed = changed.any(|stamp| stamp > written || is_unseen(stamp));
            let deleted = Some(versions.life.deleted).filter(is_rival).unwrap_or_default();
            let deleted = deleted.max(logged.deleted);
            // The time up to which its author knew of this key's deletes.
            let knew = match effect.knew {
                Knew::Delete(tombstone) if effect.op == Op::Insert => tombstone.time,
                Knew::Nothing { pruned } if effect.op == Op::Insert => pruned,
                // A fleet of format 1 says this of every insert.
                Knew::Own if effect.op == Op::Insert && !own_deletes.contains(&row) => 0,
                _ => written.time,
            };
            // The log shows no replay since it was last read, and the versions none that is pruned.
            let first_had = |stamp| self.replays.get(&stamp).copied().unwrap_or_default();
            let replayed = versions.stamps().map(first_had).fold(logged.replayed, Ord::max);
            let replayed_delete = first_had(versions.life.deleted).max(logged.replayed_delete);
            let missed_delete = may_lose(effect) && replayed_delete.time > knew;
            lost.extend((missed_delete && self.losers.contains(&(written, row))).then_some(row));
            own_deletes.extend((effect.op == Op::Delete).then_some(row));
            own_inserts.extend((effect.op == Op::Insert).then_some(row));
            if effect.op == Op::Update {
                missed.extend((now.is_none() && !own_inserts.contains(&row)).then_some(row));
            } else {
                // This leaves nothing of an earlier update, which so needs no row.
                missed.remove(&row);
            }
            objection = match () {
                () if effect.op == Op::Insert && deleted.time > knew => Some(REVIVES),
                () if is_changed => Some(OVERWRITES),
                () if lacks_unseen || known_after > knew.min(written.time) => Some(UNKNOWN),
                () if replayed.max(replayed_delete) > written => Some(OVERTAKEN),
                () => (missed_delete && logged.has_unlisted_replay).then_some(LOST),
            };
            Ok(())
        })?;
        if objection.is_none() && !lost.is_empty() {
            let (mut writer, mut rest) = (EffectWriter::default(), Vec::new());
            for_each_row(&live, effects, |row, effect| {
                if !(may_lose(effect) && lost.contains(&row)) {
                    writer.write(effect.clone(), &mut rest);
                }
                Ok(())
            })?;
            *effects = rest.into();
        }
        Ok(objection.or((!missed.is_empty()).then_some(MISSES)))
    }

    /// Notes that the transaction at `stamp` is the one from `written` again.
    pub fn note_replay(&mut self, stamp: HlcTimestamp, written: HlcTimestamp) {
        self.replays.insert(stamp, written);
    }
}

/// Whether it is an insert that a delete can beat, if its author had not seen that.
fn may_lose(effect: &Effect) -> bool {
    effect.op == Op::Insert && effect.knew != Knew::Own
}

/// The transactions in a part of the log that `fleet` holds. What cannot be read is a gap like any other.
pub(super) fn logged(
    log: &Reader,
    from: Position,
    end: Position,
    fleet: &FleetState,
) -> impl Iterator<Item = Txn> {
    let records = log.history(from.max(log.start())).into_iter().flatten().map_while(Result::ok);
    let records = records.take_while(move |(at, _)| *at <= end);
    records.filter_map(|it| Txn::decode(it.1.payload).ok()).filter(|txn| fleet.contains(txn.id()))
}

/// A hash of the key of an effect's row, if its table exists.
pub(super) fn row_in(catalog: &Catalog, effect: &Effect) -> Option<u64> {
    Some(xxh3_64(&key_bytes(catalog.table_by_id(effect.table)?, &effect.key)))
}

/// Gives each effect on a table that exists, with a hash of its row's key.
pub(super) fn for_each_row(
    catalog: &Catalog,
    effects: &[u8],
    mut visit: impl FnMut(u64, &Effect) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut effects = EffectReader::new(effects);
    while let Some(effect) = effects.read().map_err(std::io::Error::other)? {
        if let Some(row) = row_in(catalog, effect) {
            visit(row, effect)?;
        }
    }
    Ok(())
}
