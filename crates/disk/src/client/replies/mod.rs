//! Replies to writes that carried an `Idempotency-Key`.
//!
//! A reply is the note of its transaction's log record, so the two are saved or lost together.
//! It is looked up in a table that is local to the node, and which replay refills.
//! The transaction carries a hash of the key, so a disk that was rolled back learns from its peers
//! which keys it has used.

mod older;
pub mod spare;
pub mod used;

use std::collections::HashSet;
use std::io;

use meshrow_core::control::{Control, MigrationKey};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, TxnId};
use meshrow_core::rows::Value;
use meshrow_core::token::{Position, Token};
use meshrow_core::txn::Txn;
use meshrow_model::{ApiError, Code};
use meshrow_store::{Database, OwnQueue, Statements, budget};
use rusqlite::{Connection, OptionalExtension, types};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{Error, Written};

/// A node remembers this many of its latest keys. A count, unlike an age, needs no right clock.
pub const REPLIES_KEPT: i64 = 200_000;
/// A note over this size is large.
const SMALL_BYTES: usize = 512;
/// Once this much of newer large notes has come, a large note loses its position, and its results if they are large. The
/// key stays, so that a late retry still does not run.
const LARGE_BYTES_KEPT: i64 = 32 << 20;
pub const MAX_KEY_BYTES: usize = 255;
const REPLAY_PREFIX: &str = "meshrow-stranded-";
const REPLAYS_PREFIX: &str = "meshrow-stranded-until-";
const REGAINED_PREFIX: &str = "meshrow-regained-";
const UNJUDGED: &str = "this node's disk has lost idempotency keys that the fleet no longer remembers, \
    so it cannot tell a new key from one that it has used; look whether such a write is there, and \
    if not send it to another node. To mend this node, run `meshrow member leave` on it, and start it \
    with an empty directory";

const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS _meshrow_replies (
        number INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, note BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS _meshrow_namesakes (
        number INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, note BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS _meshrow_large_replies (
        total INTEGER PRIMARY KEY, number INTEGER NOT NULL, cut BLOB NOT NULL)";

const REPLIES: OwnQueue = OwnQueue {
    table: "_meshrow_replies",
    add: "INSERT OR REPLACE INTO _meshrow_replies (key, note) VALUES (?2, ?3)",
    trim: "DELETE FROM _meshrow_replies
           WHERE number <= (SELECT max(number) FROM _meshrow_replies) - ?",
    kept: REPLIES_KEPT,
};

/// The keys of other members with this node's name. Each may be this node on another disk, or another
/// node, whose keys must push out none of this one's. It stays empty until format 5, since version 0.4.0
/// would keep a donor's.
const NAMESAKES: OwnQueue = OwnQueue {
    table: "_meshrow_namesakes",
    add: "INSERT OR REPLACE INTO _meshrow_namesakes (key, note) VALUES (?2, ?3)",
    trim: "DELETE FROM _meshrow_namesakes
           WHERE number <= (SELECT max(number) FROM _meshrow_namesakes) - ?",
    kept: REPLIES_KEPT,
};
/// The fingerprint of such a key.
const OF_NAMESAKE: u128 = 1;
/// Stands among those keys in a copied directory. Its note says which name the replies belong to.
/// It is empty, as no client's key can be.
const COPY_OF: &str = "";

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
        check_length(&text)?;
        Ok(Self { text, fingerprint: fingerprint(statements.given())?, after: Vec::new() })
    }

    /// Refuses a key that would pass for one of those that the node makes itself.
    pub fn of_client(text: String, statements: &Statements) -> Result<Self, ApiError> {
        if let Some(prefix) =
            [REPLAY_PREFIX, REGAINED_PREFIX].into_iter().find(|it| text.starts_with(it))
        {
            let error = format!("an Idempotency-Key must not begin with {prefix:?}");
            return Err(ApiError::new(Code::BadRequest, error));
        }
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

    /// The key under which a stranded transaction is written again.
    pub fn of_replay(stranded: HlcTimestamp) -> Result<Self, ApiError> {
        Self::new(format!("{REPLAY_PREFIX}{stranded}"), &Vec::new().into())
    }

    /// The key which says that every stranded write after the one time, and up to the other, has been
    /// written again. That includes those that were never listed, since later ones overwrote them.
    /// `first` tells this replay from any other.
    pub fn of_replays(
        first: HlcTimestamp,
        (after, until): (Micros, Micros),
    ) -> Result<Self, ApiError> {
        Self::new(format!("{REPLAYS_PREFIX}{until:016x}-{first}-{after:016x}"), &Vec::new().into())
    }

    /// What its transaction carries.
    pub fn tag(&self) -> u64 {
        xxh3_64(self.text.as_bytes())
    }

    /// The key under which a write with this tag is kept, if it came back from a peer.
    fn of_regained(tag: u64) -> Self {
        Self { text: format!("{REGAINED_PREFIX}{tag:016x}"), fingerprint: 0, after: Vec::new() }
    }

    fn of_namesake(tag: u64) -> Self {
        Self { fingerprint: OF_NAMESAKE, ..Self::of_regained(tag) }
    }

    /// Whether a peer has brought a write with this key, of this member or a namesake.
    fn is_regained(&self, db: &Database) -> Result<bool, Error> {
        let sql = "SELECT 1 FROM _meshrow_replies WHERE key = ?1
                   UNION ALL SELECT 1 FROM _meshrow_namesakes WHERE key = ?1";
        Ok(db.connection().prepare_cached(sql)?.exists([Self::of_regained(self.tag()).text])?)
    }

    /// Stands among the replies for the keys that a rolled-back disk could not regain, and is kept as long
    /// as they would be. No client can send it.
    fn of_forgotten() -> Self {
        Self { text: String::new(), fingerprint: 0, after: Vec::new() }
    }

    /// Stands for all that the fleet's list has of the node with this name. No client can send it either.
    fn of_inherited(name: &str) -> Self {
        Self { fingerprint: 1 << 32 | u128::from(used::owner_named(name)), ..Self::of_forgotten() }
    }

    fn inherits_from(&self) -> Option<u32> {
        (self.text.is_empty() && self.fingerprint != 0).then_some(self.fingerprint as u32)
    }

    /// The keys under which this key's write, which had this stamp, may have been written again.
    fn of_its_replay(&self, db: &Database, stamp: HlcTimestamp) -> Result<Vec<Self>, Error> {
        let mut keys = Vec::from_iter(Self::of_replay(stamp));
        if !self.text.starts_with(REPLAY_PREFIX) {
            let sql = "SELECT key FROM _meshrow_replies
                       WHERE key > ?1 || ?2 AND key < ?1 || 'g' AND substr(key, -16) < ?2";
            let (mut find, time) = (db.connection().prepare(sql)?, format!("{:016x}", stamp.time));
            for text in find.query_map([REPLAYS_PREFIX, &time], |row| row.get(0))? {
                keys.extend(Self::new(text?, &Vec::new().into()));
            }
        }
        Ok(keys)
    }

    /// Says `false` only if there is no [earlier reply](Self::earlier_reply), which is quicker to tell.
    pub fn may_be_used(&self, db: &mut Database) -> Result<bool, Error> {
        let regained = Self::of_regained(self.tag());
        Ok(db.may_have(&REPLIES, &self.text)?
            || db.may_have(&REPLIES, &regained.text)?
            || db.may_have(&NAMESAKES, &regained.text)?
            || db.may_have(&REPLIES, &Self::of_forgotten().text)?)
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
        if found.is_none() && !self.is_regained(db)? {
            // A replay is also checked against the rows, and no other node could take it.
            if self.text.starts_with(REPLAY_PREFIX) || !find.exists([Self::of_forgotten().text])? {
                return Ok(None);
            }
            let error = format!(
                "the write with the Idempotency-Key {:?} was not run now: {UNJUDGED}",
                self.text
            );
            return Ok(Some(Err(ApiError::new(Code::Conflict, error))));
        }
        let bytes = found.unwrap_or_default();
        if bytes.is_empty() {
            let error = format!(
                "a write with the Idempotency-Key {:?} has been committed already, and its reply \
                 was lost when this node's files were damaged or rolled back",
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
        let written = Written { results, txn, token, changed, bytes: 0, found, repeated: true };
        if !is_kept {
            for key in self.of_its_replay(db, token)? {
                if let Some(Ok(replayed)) = key.earlier_reply(None, db, fleet_state)? {
                    let passed = (!self.after.is_empty()).then(|| fleet_state.position());
                    let found = passed.map(crate::Found::new).or(replayed.found);
                    return Ok(Some(Ok(Written { results: written.results, found, ..replayed })));
                }
            }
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
                 was too large to keep this long",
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

    /// Whether a write with this key is part of the fleet's history, even if its reply is lost.
    pub fn has_taken_effect(&self, db: &Database, fleet_state: &FleetState) -> Result<bool, Error> {
        let lost = "SELECT 1 FROM _meshrow_replies WHERE key = ? AND length(note) = 0";
        let is_lost =
            db.connection().prepare_cached(lost)?.exists([&self.text])? || self.is_regained(db)?;
        Ok(is_lost || matches!(self.earlier_reply(None, db, fleet_state)?, Some(Ok(_))))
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

/// The note for a keyed write of `member`'s node that its disk has lost, and now gets from a peer. A
/// member's first start has one too, which takes over the keys that the node used as other members.
pub fn note_of_regained(fleet_state: &FleetState, member: MemberId, txn: &Txn) -> Option<Vec<u8>> {
    if let Some(Control::Start { member: starter, member_info }) = txn.control() {
        // Until format 5 the list has no names, and version 0.4.0 may yet replay the note as a reply.
        let is_first =
            *starter == member && !fleet_state.has_started(member) && fleet_state.has_format_5();
        return is_first
            .then(|| postcard::to_stdvec(&Key::of_inherited(&member_info.name)).ok())?;
    }
    let (tag, author) = (txn.tag()?, fleet_state.origins().get(&txn.id().origin)?.member);
    // A member with its name may be this node on another disk, even if nothing has replaced it.
    let is_former =
        || fleet_state.name_of(author).is_some_and(|it| fleet_state.name_of(member) == Some(it));
    let key = match () {
        () if author == member => Key::of_regained(tag),
        () if !is_former() => return None,
        () if fleet_state.has_format_5() => Key::of_namesake(tag),
        () if has_ended(fleet_state, author) => Key::of_regained(tag),
        () => return None,
    };
    postcard::to_stdvec(&key).ok()
}

fn has_ended(fleet_state: &FleetState, member: MemberId) -> bool {
    fleet_state.is_replaced(member) || fleet_state.is_retired(member)
}

/// Whether [saving](save) the note reads the fleet's list, which must then have every key so far.
pub fn inherits(note: &[u8]) -> bool {
    // Only such a note, and one other, begins with an empty text.
    note.first() == Some(&0)
        && postcard::from_bytes::<Key>(note).is_ok_and(|key| key.inherits_from().is_some())
}

fn known_tags(db: &Database, queue: &OwnQueue) -> Result<HashSet<u64>, Error> {
    let tag = |text: String| {
        let regained =
            text.strip_prefix(REGAINED_PREFIX).and_then(|it| u64::from_str_radix(it, 16).ok());
        regained.unwrap_or_else(|| Key { text, ..Key::of_forgotten() }.tag())
    };
    let mut select = db.connection().prepare(&format!("SELECT key FROM {}", queue.table))?;
    Ok(select.query_map([], |row| row.get(0).map(tag))?.collect::<Result<_, _>>()?)
}

/// What the fleet remembers of a migration's idempotency key.
pub fn migration_key(text: &str, ddl: &[String]) -> Result<MigrationKey, ApiError> {
    check_length(text)?;
    let statements = postcard::to_stdvec(ddl).map_err(Error::from)?;
    Ok(MigrationKey { name: xxh3_64(text.as_bytes()), statements: xxh3_64(&statements) })
}

fn check_length(key: &str) -> Result<(), ApiError> {
    if (1..=MAX_KEY_BYTES).contains(&key.len()) {
        return Ok(());
    }
    let error = format!("an Idempotency-Key must have 1 to {MAX_KEY_BYTES} bytes");
    Err(ApiError::new(Code::BadRequest, error))
}

/// If a log record with this note is a stranded transaction that was written again: the stamp that
/// it first had, or the default one if it stands for several.
pub fn replayed_by(note: &[u8]) -> Option<HlcTimestamp> {
    let (key, _) = postcard::take_from_bytes::<Key>(note).ok()?;
    Some(key.text.strip_prefix(REPLAY_PREFIX)?.parse().unwrap_or_default())
}

/// The stamps of the keyed writes that `fleet_state` lacks.
pub fn lacked_by(fleet_state: &FleetState, db: &Database) -> Result<Vec<HlcTimestamp>, Error> {
    let mut select = db.connection().prepare("SELECT note FROM _meshrow_replies")?;
    let mut lacked = Vec::new();
    for note in select.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
        // A key whose reply was lost has no stamp.
        let stamp = decode(&note?).ok().map(|(note, _)| note.token);
        lacked.extend(stamp.filter(|it| !fleet_state.has_record_of(*it)));
    }
    Ok(lacked)
}

pub fn create_table(db: &mut Database) -> Result<(), Error> {
    db.connection().execute_batch(TABLES)?;
    Ok(db.connection().execute_batch(used::TABLE)?)
}

/// Keeps a log record's note, if it has one, in the open batch.
pub fn save(db: &mut Database, note: &[u8]) -> Result<(), Error> {
    if note.is_empty() {
        return Ok(());
    }
    let key = postcard::take_from_bytes::<Key>(note)?.0;
    if let Some(owner) = key.inherits_from() {
        // With no reply to push out, they can go where no namesake pushes them out.
        let has_own = db.connection().prepare("SELECT 1 FROM _meshrow_replies")?.exists([])?;
        let key_of = if has_own { Key::of_namesake } else { Key::of_regained };
        let list = used::UsedKeys::of(db.connection())?;
        let owners = list.with_former(vec![owner]);
        // A disk with no keys of its own is a new node's, or every replaced disk would refuse all keys.
        // But a copy says whose it is.
        let is_own = take_copy_of(db)?.map_or(has_own, |it| owners.contains(&it));
        let lacks_some = is_own && list.leaves_unjudged(&owners, db)?;
        list.hand_to(&owners, key_of, db)?;
        return if lacks_some { refuse_unknown_keys(db) } else { Ok(()) };
    }
    if key.fingerprint == OF_NAMESAKE {
        return Ok(db.push(&NAMESAKES, 1, vec![key.text.into(), Value::Blob(Vec::new())])?);
    }
    db.push(&REPLIES, 1, vec![key.text.into(), Value::Blob(note.to_vec())])?;
    if note.len() > SMALL_BYTES { make_room_for(db, note) } else { Ok(()) }
}

/// Tells the next member's first start that the directory was a node's with this `name`, in the open batch.
pub fn note_copy_of(db: &mut Database, name: &str) -> Result<(), Error> {
    let owner = Value::Blob(used::owner_named(name).to_le_bytes().into());
    Ok(db.push(&NAMESAKES, 1, vec![COPY_OF.to_owned().into(), owner])?)
}

/// Gives that name once, in the open batch.
fn take_copy_of(db: &mut Database) -> Result<Option<used::Owner>, Error> {
    let sql = "SELECT note FROM _meshrow_namesakes WHERE key = ? AND length(note) = 4";
    let owner = db.connection().query_row(sql, [COPY_OF], |row| row.get(0)).optional()?;
    if owner.is_some() {
        db.push(&NAMESAKES, 1, vec![COPY_OF.to_owned().into(), Value::Blob(Vec::new())])?;
    }
    Ok(owner.map(used::Owner::from_le_bytes))
}

/// In the open batch.
fn refuse_unknown_keys(db: &mut Database) -> Result<(), Error> {
    tracing::warn!("{UNJUDGED}");
    save(db, &postcard::to_stdvec(&Key::of_forgotten())?)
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
    conn.execute_batch("DELETE FROM _meshrow_namesakes")?;
    Ok(conn.execute_batch("DELETE FROM _meshrow_replies; DELETE FROM _meshrow_large_replies")?)
}

/// Gives a staged file this node's replies in place of its donor's.
pub fn copy(from: &Connection, to: &mut Database) -> Result<(), Error> {
    let txn = to.connection().unchecked_transaction()?;
    forget_all(&txn)?;
    for table in ["_meshrow_replies", "_meshrow_large_replies", "_meshrow_namesakes"] {
        let mut select = from.prepare(&format!("SELECT * FROM {table}"))?;
        let mut insert = txn.prepare(&format!("INSERT INTO {table} VALUES (?, ?, ?)"))?;
        for row in select.query_map([], |row| <(i64, types::Value, Vec<u8>)>::try_from(row))? {
            insert.execute(row?)?;
        }
    }
    Ok(txn.commit()?)
}

#[cfg(test)]
mod tests;
