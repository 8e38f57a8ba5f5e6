//! Replies to writes that carried an `Idempotency-Key`.
//!
//! A reply is the note of its transaction's log record, so the two are saved or lost together.
//! It is looked up in a table that is local to the node, and which replay refills.
//! The transaction carries a hash of the key, so a disk that was rolled back learns from its peers
//! which keys it has used. A key that is in no table runs only if the node's [`memory`] reaches back to it.

pub mod clock;
pub mod leaving;
pub mod listed;
pub mod memory;
pub mod released;

use std::io;

use meshrow_core::control::MigrationKey;
use meshrow_core::fleet_state::{FleetState, KeyMemory, Unjudged};
use meshrow_core::ids::{HlcTimestamp, Micros, TxnId};
use meshrow_core::rows::Value;
use meshrow_core::token::{Position, Token};
use meshrow_model::{ApiError, Code};
use meshrow_store::{Database, OwnQueue, Statements, budget};
use rusqlite::{Connection, OptionalExtension, Row, types};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{Error, Written};

/// A node remembers at least this many of its latest keys.
pub const REPLIES_KEPT: i64 = 200_000;
/// The older ones go together, with about one key in so many.
const DROP_EVERY: u64 = 128;
/// A note over this size is large.
const SMALL_BYTES: usize = 512;
/// Once this much of newer large notes has come, a large note loses its position, and its results if they are large. The
/// key stays, so that a late retry still does not run.
const LARGE_BYTES_KEPT: i64 = 32 << 20;
pub const MAX_KEY_BYTES: usize = 255;
const REPLAY_PREFIX: &str = "meshrow-stranded-";
const REGAINED_PREFIX: &str = "meshrow-regained-";

const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS _meshrow_replies (
        number INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, note BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS _meshrow_namesakes (
        number INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, note BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS _meshrow_large_replies (
        total INTEGER PRIMARY KEY, number INTEGER NOT NULL, cut BLOB NOT NULL)";

const REPLIES: OwnQueue = OwnQueue {
    table: "_meshrow_replies",
    add: "INSERT OR REPLACE INTO _meshrow_replies (key, note) VALUES (?, ?)",
};

/// The keys of other members with this node's name. Each may be this node on another disk, or another
/// node, whose keys must push out none of this one's. Those of migrations come here when the fleet state drops them.
const NAMESAKES: OwnQueue = OwnQueue {
    table: "_meshrow_namesakes",
    add: "INSERT OR REPLACE INTO _meshrow_namesakes (key, note) VALUES (?, ?)",
};
/// The low half of the fingerprint of such a key.
const OF_NAMESAKE: u64 = 1;

/// An idempotency key, with a hash of the statements that it was sent with.
#[derive(Debug, Serialize, Deserialize)]
pub struct Key {
    text: String,
    fingerprint: u128,
    /// The tokens that the request passed.
    #[serde(skip)]
    after: Vec<Token>,
}

#[derive(Serialize, Deserialize)]
struct Note<K> {
    key: K,
    txn: Option<TxnId>,
    token: HlcTimestamp,
    /// As JSON, which is the only form that results have. Empty once they are no longer kept.
    results: String,
}

/// What follows a note: the rest of its token. Notes of version 0.1.0 have none.
#[derive(Serialize, Deserialize)]
struct Coverage {
    changed: bool,
    found: Found,
}

#[derive(Serialize, Deserialize)]
enum Found {
    Nothing,
    Position(Position),
    /// Too large to keep. The node's present position covers it.
    Cut,
}

fn decode(bytes: &[u8]) -> Result<(Note<Key>, Coverage), Error> {
    let (note, rest) = postcard::take_from_bytes(bytes)?;
    let released = Coverage { changed: true, found: Found::Nothing };
    Ok((note, if rest.is_empty() { released } else { postcard::from_bytes(rest)? }))
}

fn fingerprint(statements: impl Serialize) -> Result<u128, ApiError> {
    let json = serde_json::to_vec(&statements);
    json.map(|json| xxh3_128(&json)).map_err(|error| ApiError::new(Code::BadRequest, error))
}

impl Key {
    pub fn new(text: String, statements: &Statements) -> Result<Self, ApiError> {
        Ok(Self { text, fingerprint: fingerprint(statements.given())?, after: Vec::new() })
    }

    pub fn of_client(text: String, statements: &Statements) -> Result<Self, ApiError> {
        check_form(&text)?;
        Self::new(text, statements)
    }

    pub fn with_after(self, after: &[Token]) -> Self {
        Self { after: after.to_vec(), ..self }
    }

    /// It ends the note, and tells a true repeat from one that passes other tokens.
    fn hash_of_after(&self) -> [u8; 8] {
        xxh3_64(String::from_iter(self.after.iter().map(|it| format!("{it},"))).as_bytes())
            .to_le_bytes()
    }

    /// What its transaction carries.
    pub fn tag(&self) -> u64 {
        tag_of(&self.text)
    }

    /// The key under which a write with this tag is kept, if it came back from a peer.
    fn of_regained(tag: u64) -> Self {
        Self::marker(format!("{REGAINED_PREFIX}{tag:016x}"))
    }

    fn marker(text: String) -> Self {
        Self { text, fingerprint: 0, after: Vec::new() }
    }

    /// A time that the key which it is, or stands for, was not made after. Zero if that carries none.
    fn latest_time(&self) -> Micros {
        match self.text.starts_with(REGAINED_PREFIX) {
            true => (self.fingerprint >> 64) as Micros,
            false => memory::time_of_key(&self.text).unwrap_or(0),
        }
    }

    /// Refuses it, unless the node can prove that it has never run. It has no earlier reply.
    pub fn check_new(
        &self,
        memory: Option<&KeyMemory>,
        time: Option<Micros>,
        fleet_state: &FleetState,
    ) -> Result<(), ApiError> {
        let Some(memory) = memory else { return Ok(()) };
        let verdict = memory.judge(memory::time_of_key(&self.text), time, fleet_state);
        verdict.map_err(|why| memory::refusal(&self.text, why))
    }

    /// Says `false` only if there is no [earlier reply](Self::earlier_reply), which is quicker to tell.
    pub fn may_be_used(&self, db: &mut Database) -> Result<bool, Error> {
        let regained = Self::of_regained(self.tag());
        Ok(db.may_have(&REPLIES, &self.text)?
            || db.may_have(&REPLIES, &regained.text)?
            || db.may_have(&NAMESAKES, &regained.text)?)
    }

    /// The answer for a request with this key, and these `statements`, if the key may have been used.
    pub fn earlier_reply(
        &self,
        statements: Option<&Statements>,
        db: &Database,
        fleet_state: &FleetState,
    ) -> Result<Option<Result<Written, ApiError>>, Error> {
        if statements.is_some() && !self.has_room_for_reply(db)? {
            let error = format!(
                "a write with the Idempotency-Key {:?} has run already, and the node is too near \
                 its memory budget to repeat the reply: send it again with the same key",
                self.text
            );
            return Ok(Some(Err(ApiError::new(Code::Overloaded, error))));
        }
        let mut find =
            db.connection().prepare_cached("SELECT note FROM _meshrow_replies WHERE key = ?")?;
        let found = find.query_row([&self.text], |row| row.get::<_, Vec<u8>>(0)).optional()?;
        if found.is_none() && !is_used(db.connection(), &self.text)? {
            return Ok(None);
        }
        let bytes = found.unwrap_or_default();
        if bytes.is_empty() {
            let error = format!(
                "a write with the Idempotency-Key {:?} has been committed already, and its reply \
                 was lost when this node's files were damaged or rolled back, or is no longer kept",
                self.text
            );
            return Ok(Some(Err(ApiError::new(Code::Conflict, error))));
        }
        let (Note { key, txn, token, results }, Coverage { changed, found }) = decode(&bytes)?;
        if let Err(error) = self.check_repeats(&key, statements, db) {
            return Ok(Some(Err(error)));
        }
        let is_cut = results.is_empty();
        let results = serde_json::from_str(if is_cut { "[]" } else { &results });
        let results = results.map_err(io::Error::from)?;
        let (is_kept, found) = match found {
            Found::Nothing => (fleet_state.has_record_of(token), None),
            Found::Cut => (fleet_state.has_record_of(token), Some(fleet_state.position())),
            Found::Position(found) if changed => (fleet_state.has_record_of(token), Some(found)),
            Found::Position(found) => (fleet_state.covers(&found.clone().into()), Some(found)),
        };
        // The first token covers only what the first request passed.
        let is_wider = !self.after.is_empty() && !bytes.ends_with(&self.hash_of_after());
        if is_wider && !self.after.iter().all(|it| fleet_state.covers(it)) {
            let error = "this node started again, and lacks what `after` names";
            return Ok(Some(Err(ApiError::new(Code::NotReady, error))));
        }
        let found = if is_wider { Some(fleet_state.position()) } else { found };
        let found = found.map(crate::Found::new);
        let mut written = Written { results, txn, token, changed, bytes: 0, found, repeated: true };
        if !is_kept
            && (fleet_state.is_replayed(token)
                || released::is_replayed(token, true, db, fleet_state)?)
        {
            // The node's position covers the replay.
            let found = Some(crate::Found::new(fleet_state.position()));
            written = Written { txn: None, changed: false, found, ..written };
        } else if !is_kept {
            let error = format!(
                "the write with the Idempotency-Key {:?} is not part of the fleet's history, \
                 because this node started again as a new member: see `meshrow stranded list`, \
                 or send it with a new key. If it was read from a damaged file and replayed by \
                 force, look first at what has arrived of it",
                self.text
            );
            return Ok(Some(Err(ApiError::new(Code::Conflict, error))));
        }
        if is_cut {
            let error = format!(
                "the write with the Idempotency-Key {:?} has been committed already, and its reply \
                 was too large to keep this long, or had rows that a restored backup lacks",
                self.text
            );
            let token = changed.then(|| written.print_token());
            return Ok(Some(Err(ApiError { token, ..ApiError::new(Code::Conflict, error) })));
        }
        Ok(Some(Ok(written)))
    }

    /// A saved reply is loaded, parsed and printed again. However long it is, an idle node has the room.
    fn has_room_for_reply(&self, db: &Database) -> Result<bool, Error> {
        let sql = "SELECT length(note) FROM _meshrow_replies WHERE key = ?";
        let mut find = db.connection().prepare_cached(sql)?;
        let bytes = find.query_row([&self.text], |row| row.get::<_, u32>(0)).optional()?;
        let bytes = (bytes.unwrap_or(0) as usize).min(budget::memory() / 32);
        Ok(budget::reserve_to_encode(bytes).is_ok())
    }

    /// Refuses statements that are not those which the key was `saved` with, by any release.
    fn check_repeats(
        &self,
        saved: &Self,
        statements: Option<&Statements>,
        db: &Database,
    ) -> Result<(), ApiError> {
        let as_released = || statements.map(|it| fingerprint(it.as_released(db.catalog())?));
        if saved.fingerprint == self.fingerprint
            || Some(saved.fingerprint) == as_released().transpose()?
        {
            return Ok(());
        }
        let error = format!(
            "the Idempotency-Key {:?} was already used for different statements; \
             use a new key for each write",
            self.text
        );
        Err(ApiError::new(Code::Conflict, error))
    }

    /// The note that goes into the log with the transaction.
    pub fn note(&self, written: &Written) -> Result<Vec<u8>, Error> {
        let results = serde_json::to_string(&written.results).map_err(io::Error::from)?;
        let note = Note { key: self, txn: written.txn, token: written.token, results };
        let found = written.client_token().found.map_or(Found::Nothing, Found::Position);
        let mut bytes = postcard::to_stdvec(&(note, Coverage { changed: written.changed, found }))?;
        if !self.after.is_empty() {
            bytes.extend(self.hash_of_after());
        }
        Ok(bytes)
    }
}

/// What a node's replies say of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recalled {
    Used,
    Perhaps(Unjudged),
    Never,
}

/// The `judge` is asked about a key that is not there, with the time that it carries.
pub fn recall(
    file: &Connection,
    key: &str,
    judge: impl FnOnce(&KeyMemory, Option<Micros>) -> Result<(), Unjudged>,
) -> Result<Recalled, Error> {
    if is_used(file, key)? {
        return Ok(Recalled::Used);
    }
    let doubt = memory::load(file)?.and_then(|it| judge(&it, memory::time_of_key(key)).err());
    Ok(doubt.map_or(Recalled::Never, Recalled::Perhaps))
}

/// Whether the key has a reply, or a marker in place of one.
fn is_used(file: &Connection, key: &str) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM _meshrow_replies WHERE key = ?1
               UNION ALL SELECT 1 FROM _meshrow_replies WHERE key = ?2
               UNION ALL SELECT 1 FROM _meshrow_namesakes WHERE key = ?2";
    Ok(file.prepare_cached(sql)?.exists([key, &Key::of_regained(tag_of(key)).text])?)
}

/// What a key's transaction carries, and the name by which the fleet remembers a migration's key.
pub fn tag_of(key: &str) -> u64 {
    xxh3_64(key.as_bytes())
}

/// What the fleet remembers of a migration's idempotency key.
pub fn migration_key(text: &str, ddl: &[String]) -> Result<MigrationKey, ApiError> {
    check_form(text)?;
    let statements = postcard::to_stdvec(ddl).map_err(Error::from)?;
    Ok(MigrationKey { name: tag_of(text), statements: xxh3_64(&statements) })
}

/// Refuses a key that is too long, or would pass for one of those that the node makes itself.
pub fn check_form(key: &str) -> Result<(), ApiError> {
    let error = match [REPLAY_PREFIX, REGAINED_PREFIX].into_iter().find(|it| key.starts_with(it)) {
        Some(prefix) => format!("an Idempotency-Key must not begin with {prefix:?}"),
        None if (1..=MAX_KEY_BYTES).contains(&key.len()) => return Ok(()),
        None => format!("an Idempotency-Key must have 1 to {MAX_KEY_BYTES} bytes"),
    };
    Err(ApiError::new(Code::BadRequest, error))
}

pub fn create_table(db: &mut Database) -> Result<(), Error> {
    Ok(db.connection().execute_batch(TABLES)?)
}

/// Keeps a log record's note, if it has one, in the open batch. Gives the node's memory if that changed.
pub fn save(db: &mut Database, note: &[u8]) -> Result<Option<KeyMemory>, Error> {
    if note.is_empty() {
        return Ok(None);
    }
    let (key, rest) = postcard::take_from_bytes::<Key>(note)?;
    if key.text == memory::NOTED {
        let earlier = memory::load(db.connection())?.unwrap_or_default();
        let memory = postcard::from_bytes::<KeyMemory>(rest)?.after(&earlier);
        return memory::store(db, &memory).map(|()| Some(memory));
    }
    if key.text.is_empty() && key.fingerprint != 0 {
        // The first start of a member under 0.5.0 took over the keys that the fleet listed.
        return Ok(None);
    }
    let is_namesakes =
        key.text.starts_with(REGAINED_PREFIX) && key.fingerprint as u64 == OF_NAMESAKE;
    let (queue, is_due) =
        (if is_namesakes { &NAMESAKES } else { &REPLIES }, key.tag().is_multiple_of(DROP_EVERY));
    db.push(queue, vec![key.text.into(), Value::Blob(note.to_vec())])?;
    if note.len() > SMALL_BYTES {
        make_room_for(db, note)?;
    }
    if is_due { drop_oldest(db) } else { Ok(None) }
}

/// Drops the keys beyond the latest. The node's memory ends after each of them, in the same batch.
fn drop_oldest(db: &mut Database) -> Result<Option<KeyMemory>, Error> {
    macro_rules! oldest {
        ($verb:literal) => {
            [oldest!($verb, "_meshrow_replies"), oldest!($verb, "_meshrow_namesakes")]
        };
        ($verb:literal, $table:literal) => {
            concat!(
                $verb,
                " FROM ",
                $table,
                " WHERE number <= (SELECT max(number) FROM ",
                $table,
                ") - ?"
            )
        };
    }
    // A disk of 0.5.0 has no memory until it has started.
    let Some(mut memory) = memory::load(db.connection())? else { return Ok(None) };
    for (select, delete) in oldest!("SELECT note").into_iter().zip(oldest!("DELETE")) {
        let time_in = |row: &Row| {
            let key = postcard::take_from_bytes::<Key>(row.get_ref(0)?.as_blob()?);
            Ok(key.map_or(0, |(key, _)| key.latest_time()))
        };
        for time in db.connection().prepare_cached(select)?.query_map([REPLIES_KEPT], time_in)? {
            memory.drop_before(time? + 1);
        }
        db.execute(delete, vec![REPLIES_KEPT.into()])?;
    }
    memory::store(db, &memory).map(|()| Some(memory))
}

/// Gives a rebuilt file, in its open batch, the replies of sound tables that were set aside.
pub fn restore(db: &mut Database, old: &Connection) -> Result<(), Error> {
    let Ok(mut select) = old.prepare("SELECT key, note FROM _meshrow_replies ORDER BY number DESC")
    else {
        return Ok(());
    };
    for (key, note) in
        select.query_map([], |row| <(String, _)>::try_from(row))?.map_while(Result::ok)
    {
        db.execute(
            "INSERT OR IGNORE INTO _meshrow_replies
             VALUES (coalesce((SELECT min(number) FROM _meshrow_replies), 1) - 1, ?, ?)",
            vec![key.into(), Value::Blob(shortened(note))],
        )?;
    }
    Ok(())
}

/// A large note without its position, and without its results if they are large.
fn shortened(note: Vec<u8>) -> Vec<u8> {
    let cut = |(whole, Coverage { changed, found }): (Note<Key>, _)| {
        let found = if matches!(found, Found::Nothing) { found } else { Found::Cut };
        // In a large fleet it is often just the position that makes a note large.
        let results = Some(whole.results).filter(|it| it.len() <= SMALL_BYTES).unwrap_or_default();
        postcard::to_stdvec(&(Note { results, ..whole }, Coverage { changed, found })).ok()
    };
    (note.len() > SMALL_BYTES).then(|| decode(&note).ok().and_then(cut)).flatten().unwrap_or(note)
}

/// Lists the newest note as large, under the total size of all such notes so far, and cuts down
/// those that it pushes out.
fn make_room_for(db: &mut Database, note: &[u8]) -> Result<(), Error> {
    db.execute(
        "INSERT INTO _meshrow_large_replies
         VALUES (coalesce((SELECT max(total) FROM _meshrow_large_replies), 0) + ?,
                 (SELECT max(number) FROM _meshrow_replies), ?)",
        vec![(note.len() as i64).into(), Value::Blob(shortened(note.to_vec()))],
    )?;
    for sql in [
        "REPLACE INTO _meshrow_replies
         SELECT number, key, cut FROM _meshrow_large_replies CROSS JOIN _meshrow_replies USING (number)
         WHERE total <= (SELECT max(total) FROM _meshrow_large_replies) - ?",
        "DELETE FROM _meshrow_large_replies
         WHERE total <= (SELECT max(total) FROM _meshrow_large_replies) - ?",
    ] {
        db.execute(sql, vec![LARGE_BYTES_KEPT.into()])?;
    }
    Ok(())
}

pub fn forget_all(conn: &Connection) -> Result<(), Error> {
    memory::store_in(conn, Some(&KeyMemory::default()))?;
    conn.execute_batch("DELETE FROM _meshrow_namesakes")?;
    Ok(conn.execute_batch("DELETE FROM _meshrow_replies; DELETE FROM _meshrow_large_replies")?)
}

/// Gives a staged file this node's replies in place of its donor's.
pub fn copy(from: &Connection, to: &mut Database) -> Result<(), Error> {
    let txn = to.connection().unchecked_transaction()?;
    forget_all(&txn)?;
    memory::store_in(&txn, memory::load(from)?.as_ref())?;
    for table in ["_meshrow_replies", "_meshrow_large_replies", "_meshrow_namesakes"] {
        let mut select = from.prepare(&format!("SELECT * FROM {table}"))?;
        let mut insert = txn.prepare(&format!("INSERT INTO {table} VALUES (?, ?, ?)"))?;
        for row in select.query_map([], |row| <(i64, types::Value, Vec<u8>)>::try_from(row))? {
            insert.execute(row?)?;
        }
    }
    Ok(txn.commit()?)
}
