//! What a replay says that it stands for, so that no node replays or discards those writes again.
//!
//! The fleet state [keeps](FleetState::is_replayed) the spans that each replay names. A replay that is
//! stranded in its turn *carries* its spans, and whatever replays it names them again.

use std::collections::BTreeMap;

use meshrow_core::control::Span;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use rusqlite::{Connection, Params, Row};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use crate::stranded::{columns, stamp_of};

/// The most writes that one replay names singly, since the fleet keeps each span for good.
const MAX_SINGLE_SPANS: usize = 8192;
/// What was read from a damaged file does not stand for another node's sound copy. Nor does a write
/// of which the replay leaves out a row.
const IS_SOUND: &str = "
    SELECT NOT EXISTS (SELECT 1 FROM refused WHERE time = ?1 AND origin = ?2)
    AND (EXISTS (SELECT 1 FROM whole WHERE time = ?1 AND origin = ?2) OR NOT EXISTS (
        SELECT 1 FROM basis_of JOIN basis_texts ON checksum = basis
        WHERE time = ?1 AND origin = ?2 AND json_valid(text) AND text ->> 'is_unproven'))";
/// The effects of a write that its replay does not leave out.
const TAKEN: &str = "SELECT effect FROM effects WHERE time = ? AND origin = ?
    AND rowid NOT IN (SELECT effect FROM refused) ORDER BY rowid";

fn spans(conn: &Connection, sql: &str, params: impl Params) -> rusqlite::Result<Vec<Span>> {
    let read = |row: &Row| {
        let word = |at| row.get(at).map(i64::cast_unsigned);
        Ok(Span { origin: OriginId(word(0)?), first: word(1)?, last: word(2)? })
    };
    conn.prepare_cached(sql)?.query_map(params, read)?.collect()
}

/// Notes what a stranded replay stood for. The default stamp is for replays that the log had lost.
pub fn carry(conn: &Connection, replay: HlcTimestamp, spans: &[Span]) -> rusqlite::Result<()> {
    let (time, origin) = columns(replay);
    let mut insert = conn.prepare_cached("REPLACE INTO carried VALUES (?, ?, ?, ?, ?)")?;
    spans.iter().try_for_each(|span| {
        let [of, first, last] = [span.origin.0, span.first, span.last].map(u64::cast_signed);
        insert.execute([time, origin, of, first, last]).map(drop)
    })
}

pub fn carried_by(conn: &Connection, replay: HlcTimestamp) -> rusqlite::Result<Vec<Span>> {
    spans(
        conn,
        "SELECT of, first, last FROM carried WHERE time = ? AND origin = ?",
        columns(replay),
    )
}

/// Leaves out the replays that have been settled.
pub fn all_carried(conn: &Connection) -> rusqlite::Result<Vec<Span>> {
    let sql = "SELECT of, first, last FROM carried
               WHERE time = 0 OR (time, origin) NOT IN (SELECT time, origin FROM settled)";
    spans(conn, sql, [])
}

/// Call it once the whole list has been replayed, or any of it discarded.
pub fn forget_unlogged(conn: &Connection) -> rusqlite::Result<()> {
    conn.execute_batch("DELETE FROM carried WHERE time = 0")
}

/// Whether the fleet has a replay of this write, or of all that it replayed.
pub fn is_replayed(
    conn: &Connection,
    write: HlcTimestamp,
    fleet: &FleetState,
) -> rusqlite::Result<bool> {
    Ok(fleet.is_replayed(write) || are_replayed(&carried_by(conn, write)?, fleet))
}

pub fn are_replayed(carried: &[Span], fleet: &FleetState) -> bool {
    !carried.is_empty() && carried.iter().all(|it| fleet.is_replayed(it.end()))
}

/// Writes up to this time that are not listed may have been lost or discarded.
pub fn given_up(conn: &Connection) -> rusqlite::Result<Micros> {
    let sql = "SELECT coalesce(max(time), 0) FROM settled WHERE is_discarded";
    conn.query_row(sql, [], |row| row.get(0).map(i64::cast_unsigned))
}

/// Names one write. It reaches back to the one before, if that is known, so that the fleet can join them.
pub fn span_of(conn: &Connection, write: HlcTimestamp, given_up: Micros) -> rusqlite::Result<Span> {
    let sql = "SELECT max(
        coalesce((SELECT time FROM effects WHERE time < ?1 AND origin = ?2 ORDER BY time DESC), 0),
        coalesce((SELECT time FROM settled WHERE time < ?1 AND origin = ?2 ORDER BY time DESC), 0))";
    let before: i64 = conn.prepare_cached(sql)?.query_row(columns(write), |row| row.get(0))?;
    let before = Some(before.cast_unsigned()).filter(|it| *it > given_up);
    Ok(Span { first: before.map_or(write.time, |it| it + 1), ..Span::of(write) })
}

/// Names a list that is whole only together. No origin has that id. The stamps say what sound writes
/// have written. Any other list is named by the very effects that its replay takes.
pub fn mark_of(conn: &Connection, list: &[HlcTimestamp]) -> rusqlite::Result<Span> {
    let mut hash = hash_of_stamps(list, 0);
    if !damaged_of(conn, list)?.is_empty() {
        for &write in list {
            let mut select = conn.prepare_cached(TAKEN)?;
            for effect in select.query_map(columns(write), |row| row.get::<_, Vec<u8>>(0))? {
                hash.update(&effect?);
            }
            hash.update(&write.time.to_le_bytes());
        }
    }
    Ok(mark(&hash))
}

/// Whether the fleet has a replay of just this list. 0.6.0 named a damaged one by its stamps alone.
pub fn is_list_replayed(
    conn: &Connection,
    list: &[HlcTimestamp],
    fleet: &FleetState,
) -> rusqlite::Result<bool> {
    let released = mark(&hash_of_stamps(list, damaged_of(conn, list)?.len() as u64));
    Ok(fleet.is_any_replayed(released) || fleet.is_any_replayed(mark_of(conn, list)?))
}

fn hash_of_stamps(list: &[HlcTimestamp], seed: u64) -> Xxh3 {
    let mut hash = Xxh3::with_seed(seed);
    list.iter().flat_map(|it| [it.origin.0, it.time]).for_each(|it| hash.update(&it.to_le_bytes()));
    hash
}

fn mark(hash: &Xxh3) -> Span {
    Span { origin: OriginId(hash.digest()), first: 1, last: 1 }
}

fn damaged_of(conn: &Connection, list: &[HlcTimestamp]) -> rusqlite::Result<Vec<HlcTimestamp>> {
    let mut damaged = Vec::new();
    for &write in list {
        damaged.extend((!is_sound(conn, write)?).then_some(write));
    }
    Ok(damaged)
}

/// The name under which the fleet records that a damaged copy of a write may have been replayed.
pub fn as_damaged(write: HlcTimestamp) -> HlcTimestamp {
    let origin = OriginId(xxh3_64_with_seed(b"a damaged copy", write.origin.0));
    HlcTimestamp { origin, ..write }
}

/// The name under which the replay with this `mark` tells of its latest write from an origin. It is that
/// replay's alone, since no span is named twice.
pub fn as_taken(write: HlcTimestamp, mark: Span) -> HlcTimestamp {
    let origin = OriginId(xxh3_64_with_seed(&mark.origin.0.to_le_bytes(), write.origin.0));
    HlcTimestamp { origin, ..write }
}

/// What the replay of a `list` that is damaged in any part tells the replays of other copies.
///
/// It stands for every write that its node may have held, since a list has no entry for one that later ones
/// have overwritten. And it names the latest of each origin that it takes.
pub fn spans_of_damaged(
    conn: &Connection,
    list: &[HlcTimestamp],
    mark: Span,
) -> rusqlite::Result<Vec<Span>> {
    if damaged_of(conn, list)?.is_empty() {
        return Ok(Vec::new());
    }
    let mut select =
        conn.prepare("SELECT time, origin FROM held UNION SELECT time, origin FROM held_unproven")?;
    let mut held = select.query_map([], stamp_of)?.collect::<Result<Vec<_>, _>>()?;
    held.extend(list);
    let last = held.iter().map(|it| it.time).max().unwrap_or_default();
    // The time is 0 if the file's own record of that origin could not be read.
    let bounded =
        |it: HlcTimestamp| if it.time == 0 { HlcTimestamp { time: last, ..it } } else { it };
    let held = Span::around(&Vec::from_iter(held.into_iter().map(bounded).map(as_damaged)));
    let mut taken = Vec::new();
    for &write in list {
        let is_taken = conn.prepare_cached(TAKEN)?.exists(columns(write))?;
        taken.extend(is_taken.then(|| as_taken(write, mark)));
    }
    let latest = Span::around(&taken).into_iter().map(|it| Span::of(it.end()));
    Ok(held.into_iter().map(|it| Span { first: 1, ..it }).chain(latest).collect())
}

pub fn is_sound(conn: &Connection, write: HlcTimestamp) -> rusqlite::Result<bool> {
    conn.prepare_cached(IS_SOUND)?.query_row(columns(write), |row| row.get(0))
}

/// What has been replayed once all of this `list` has. That includes writes which were never listed,
/// since they changed no row or later ones overwrote them.
pub fn spans_of_all(conn: &Connection, list: &[HlcTimestamp]) -> rusqlite::Result<Vec<Span>> {
    let first = given_up(conn)? + 1;
    let sql = "SELECT max(time), origin FROM (
        SELECT time, origin FROM effects UNION ALL SELECT time, origin FROM settled
        UNION ALL SELECT time, origin FROM held) GROUP BY origin";
    let mut ends = BTreeMap::new();
    for end in conn.prepare(sql)?.query_map([], stamp_of)? {
        let end = end?;
        ends.extend((end.time >= first).then_some((end.origin, Span { first, ..Span::of(end) })));
    }
    let mut singles = Vec::new();
    for &write in list {
        if !is_sound(conn, write)? {
            ends.remove(&write.origin);
        } else if write.time < first && singles.len() < MAX_SINGLE_SPANS {
            singles.push(Span::of(write));
        }
    }
    Ok([ends.into_values().collect(), singles, all_carried(conn)?].concat())
}
