//! `replies.db`: a second copy of the replies that have left the log.
//!
//! No peer has a node's idempotency keys. Without this copy, a node that rebuilds a damaged `data.db`
//! would run their retries again.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{FleetId, MemberId};
use meshrow_core::rows::Value;
use meshrow_store::Database;
use rusqlite::{Connection, ErrorCode, OptionalExtension, Row};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::used::UsedKeys;
use super::{Key, REPLIES, REPLIES_KEPT, known_tags, shortened};
use crate::Error;

const FILE: &str = "replies.db";
const SCHEMA: &str = "
    PRAGMA synchronous = EXTRA;
    CREATE TABLE IF NOT EXISTS replies (
        number INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, note BLOB NOT NULL,
        sum INTEGER NOT NULL)";

type Reply = (String, Vec<u8>);

/// A key means nothing in another fleet, so its checksum does not hold there.
fn sum(fleet: FleetId, (key, note): &Reply) -> i64 {
    xxh3_64_with_seed(note, xxh3_64_with_seed(key.as_bytes(), fleet.0)).cast_signed()
}

fn short_reply(row: &Row) -> rusqlite::Result<Reply> {
    Ok((row.get("key")?, shortened(row.get("note")?)))
}

/// Adds the replies that the copy lacks. Call it before the log is cut. A failure must not keep the
/// log growing, and the next call makes up for it.
pub fn refresh(db_path: &Path, fleet: FleetId) {
    let path = db_path.with_file_name(FILE);
    let work = || {
        let live = meshrow_store::open_to_read(db_path)?;
        live.execute_batch("BEGIN")?;
        if !live.prepare("SELECT 1 FROM _meshrow_replies")?.exists([])? {
            return Ok(());
        }
        let is_damage = |code| matches!(code, ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase);
        match copy(&live, &path, fleet) {
            // Unless the damage is the copy's own, this is about to be needed.
            Err(error) if error.sqlite_error_code().is_some_and(is_damage) => {
                live.query_row(
                    "SELECT total(length(note || key)) FROM _meshrow_replies",
                    [],
                    |_| Ok(()),
                )?;
                fs::remove_file(&path)?;
                copy(&live, &path, fleet)?
            }
            other => other?,
        }
        Ok::<_, Box<dyn std::error::Error>>(())
    };
    work().unwrap_or_else(|error| tracing::warn!(%error, "cannot bring {FILE} up to date"));
}

fn copy(live: &Connection, path: &Path, fleet: FleetId) -> rusqlite::Result<()> {
    let mut spare = Connection::open(path)?;
    spare.execute_batch(SCHEMA)?;
    let spare = spare.transaction()?;
    let mut newest_first = live.prepare("SELECT * FROM _meshrow_replies ORDER BY number DESC")?;
    let (mut rows, mut copied) = (newest_first.query([])?, i64::MIN);
    while let Some(row) = rows.next()? {
        let reply = short_reply(row)?;
        let mut find = spare.prepare_cached("SELECT sum FROM replies WHERE key = ?")?;
        if find.query_row([&reply.0], |row| row.get(0)).optional()? == Some(sum(fleet, &reply)) {
            copied = row.get("number")?;
            break;
        }
    }
    let mut newer =
        live.prepare("SELECT * FROM _meshrow_replies WHERE number > ? ORDER BY number")?;
    for reply in newer.query_map([copied], short_reply)? {
        let reply = reply?;
        let mut add =
            spare.prepare_cached("REPLACE INTO replies (key, note, sum) VALUES (?, ?, ?)")?;
        add.execute((&reply.0, &reply.1, sum(fleet, &reply)))?;
    }
    let forget = "DELETE FROM replies
                  WHERE number <= (SELECT number FROM replies ORDER BY number DESC LIMIT 1 OFFSET ?)";
    spare.execute(forget, [REPLIES_KEPT])?;
    spare.commit()
}

/// Tables that were set aside.
pub enum Old<'a> {
    Sound(&'a Connection),
    /// Any value may be wrong.
    Damaged(&'a Connection),
    Gone,
}

/// Gives a rebuilt file, in its open batch, the replies that its log no longer had.
pub fn restore(db: &mut Database, fleet: FleetId, old: Old) -> Result<(), Error> {
    if let Old::Sound(old) = old {
        add_older(db, old, "SELECT * FROM _meshrow_replies ORDER BY number DESC", short_reply)?;
    }
    let path = db.path().with_file_name(FILE);
    if let Some(spare) = path.exists().then(|| Connection::open(path).ok()).flatten() {
        add_older(db, &spare, "SELECT key, note, sum FROM replies ORDER BY number DESC", |row| {
            let reply = (row.get(0)?, row.get(1)?);
            let is_sound = row.get(2) == Ok(sum(fleet, &reply));
            is_sound.then_some(reply).ok_or(rusqlite::Error::QueryReturnedNoRows)
        })?;
    }
    let Old::Damaged(old) = old else { return Ok(()) };
    // Only the keys are taken, since nothing vouches for a reply.
    readable_keys(old).into_iter().try_for_each(|key| add_oldest(db, (key, Vec::new())))
}

/// Gives a rebuilt file, in its open batch, those of `member`'s latest keys that only the fleet's list
/// still has. They push out no reply.
pub fn restore_listed(db: &mut Database, held: &FleetState, member: MemberId) -> Result<(), Error> {
    let (list, known) = (UsedKeys::of(db.connection())?, known_tags(db, &REPLIES)?);
    let owners = list.owners_for(member, &[held]);
    if list.leaves_unjudged(&owners, db)? {
        super::refuse_unknown_keys(db)?;
    }
    let tags = list.tags_of(&owners);
    for tag in tags.iter().rev().take(REPLIES_KEPT as usize).filter(|it| !known.contains(it)) {
        let key = Key::of_regained(*tag);
        let note = postcard::to_stdvec(&key)?;
        add_oldest(db, (key.text, note))?;
    }
    Ok(())
}

/// A damaged file's keys, newest first. It has each three times, and a copy that the other two
/// outvote is left out: it would refuse a write that was never sent.
fn readable_keys(old: &Connection) -> Vec<String> {
    const IN_NOTE: usize = 2;
    let mut copies = BTreeMap::<i64, [Option<String>; 3]>::new();
    for (copy, column, order) in [
        (0, "key", "NOT INDEXED ORDER BY number DESC"),
        (0, "key", "NOT INDEXED ORDER BY number"),
        (1, "key", "ORDER BY key"),
        (IN_NOTE, "note", "ORDER BY number DESC"),
    ] {
        let sql = format!("SELECT number, {column} FROM _meshrow_replies {order}");
        let Ok(mut select) = old.prepare(&sql) else { continue };
        let mut rows = select.raw_query();
        while let Ok(Some(row)) = rows.next() {
            let in_note =
                |note: Vec<u8>| Some(postcard::take_from_bytes::<Key>(&note).ok()?.0.text);
            let key =
                if copy == IN_NOTE { row.get(1).ok().and_then(in_note) } else { row.get(1).ok() };
            if let (Ok(number), Some(_)) = (row.get(0), &key) {
                copies.entry(number).or_default()[copy] = key;
            }
        }
    }
    let believed = |[a, b, c]: [Option<String>; 3]| match () {
        () if a.is_some() && (a == b || a == c) => [a, None, None],
        () if b.is_some() && b == c => [b, None, None],
        () => [a, b, c],
    };
    copies.into_values().rev().flat_map(believed).flatten().collect()
}

/// Adds each reply that can be read, if its key is unknown, as older than all before it.
fn add_older(
    db: &mut Database,
    from: &Connection,
    sql: &str,
    read: impl Fn(&Row) -> rusqlite::Result<Reply>,
) -> Result<(), Error> {
    let Ok(mut select) = from.prepare(sql) else { return Ok(()) };
    let mut rows = select.raw_query();
    while let Ok(Some(row)) = rows.next() {
        read(row).map_or(Ok(()), |reply| add_oldest(db, reply))?;
    }
    Ok(())
}

fn add_oldest(db: &mut Database, (key, note): Reply) -> Result<(), Error> {
    db.execute(
        "INSERT OR IGNORE INTO _meshrow_replies
         VALUES (coalesce((SELECT min(number) FROM _meshrow_replies), 1) - 1, ?, ?)",
        vec![key.into(), Value::Blob(note)],
    )?;
    Ok(())
}
