//! Keeps the node's [`KeyMemory`] in step with its replies.
//!
//! Each change is the note of the transaction that caused it, so recovery repeats it. A snapshot's
//! change is part of the file that it installs.

use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::{FleetState, KeyMemory, Unjudged};
use meshrow_core::ids::{MemberId, Micros, OriginId, SECOND};
use meshrow_core::txn::Txn;
use meshrow_model::{ApiError, Code, KEY_NOT_RUN};
use meshrow_schema::OUTCOMES;
use meshrow_store::{Database, SchemaHistory};
use rusqlite::Connection;
use uuid::{Uuid, Variant, Version};

use super::{Key, OF_NAMESAKE, REGAINED_PREFIX};
use crate::Error;
use crate::writer::replica::Replica;

/// Its key in `_meshrow_meta`.
const META: &str = "key_memory";
/// The key of its notes. Version 0.5.0 takes them for replies, and no client can send this key.
pub(super) const NOTED: &str = "meshrow-regained-memory";
/// In the refusal of a key that the next seal will let the node judge.
pub const AWAITS_SEAL: &str = "it has yet to hear from every member since its machine booted";

/// The time in a key that is a UUID of version 7, with its hyphens.
pub fn time_of_key(key: &str) -> Option<Micros> {
    let id = Some(key.trim_matches('"')).filter(|it| it.len() == 36)?.parse::<Uuid>().ok()?;
    let is_timed =
        id.get_variant() == Variant::RFC4122 && id.get_version() == Some(Version::SortRand);
    let (seconds, nanos) = id.get_timestamp().filter(|_| is_timed)?.to_unix();
    Some(seconds * SECOND + Micros::from(nanos / 1000))
}

/// A file of 0.5.0 or earlier has none, and neither has a new one.
pub fn load(file: &Connection) -> Result<Option<KeyMemory>, Error> {
    Ok(meshrow_store::read_meta(file, META)?.map(|it| postcard::from_bytes(&it)).transpose()?)
}

/// In the open batch.
pub fn store(db: &mut Database, memory: &KeyMemory) -> Result<(), Error> {
    Ok(db.put_meta(META, &postcard::to_stdvec(memory)?)?)
}

/// Outside a batch.
pub fn store_in(file: &Connection, memory: Option<&KeyMemory>) -> Result<(), Error> {
    file.execute("DELETE FROM _meshrow_meta WHERE key = ?", [META])?;
    if let Some(memory) = memory {
        let row = (META, postcard::to_stdvec(memory)?);
        file.execute("INSERT INTO _meshrow_meta (key, value) VALUES (?, ?)", row)?;
    }
    Ok(())
}

/// The note that makes this the node's memory.
pub fn note_of(memory: &KeyMemory) -> Result<Vec<u8>, Error> {
    Ok(postcard::to_stdvec(&(Key::marker(NOTED.into()), memory))?)
}

/// What the writer knows of its run, besides its replica.
#[derive(Clone, Copy)]
pub struct Witness {
    pub origin: OriginId,
    /// The disk's mark, or an operator, said that it had not been rolled back.
    pub is_latest: bool,
}

impl Witness {
    fn began(self, fleet_state: &FleetState) -> Option<Micros> {
        fleet_state.origins().get(&self.origin).map(|run| run.started)
    }

    /// The note for a transaction that no client of this run made, and that the replica is about to
    /// record. `now` gives the time of day.
    pub fn note_for(
        self,
        txn: &Txn,
        replica: &Replica,
        now: impl Fn() -> Micros,
    ) -> Result<Option<Vec<u8>>, Error> {
        let Replica { fleet_state, key_memory, .. } = replica;
        let Some(Control::Start { member, .. }) = txn.control() else {
            let key = regained(txn, replica).or_else(|| pushed_out(txn, fleet_state));
            return Ok(key.map(|key| postcard::to_stdvec(&key)).transpose()?);
        };
        let (mut memory, began) = (key_memory.clone(), self.began(fleet_state));
        if txn.id().origin == self.origin {
            let mut memory = with_released(memory, (*member, txn.stamp().time), replica)?;
            if !fleet_state.has_format_7() && fleet_state.next_key_to_go().is_some() {
                // 0.6.0 kept nothing of the migrations' keys that it dropped.
                memory.drop_before(now());
            }
            note_dropped_outcomes(&mut memory, (&replica.db, fleet_state), now())?;
            memory.start(txn, self.is_latest, now(), fleet_state);
            return note_of(&memory).map(Some);
        }
        let memory = memory.as_mut().filter(|it| it.is_displaced_by(txn, began, fleet_state));
        let Some(memory) = memory else { return Ok(None) };
        memory.lose_earlier(began, now().max(fleet_state.clock()).max(txn.stamp().time));
        note_of(memory).map(Some)
    }

    /// Notes in the open batch that the replica has another schema, if so. Before the run has begun, its start does that. The log
    /// has no such note, since its loss only makes the node more careful.
    pub fn note_schema(self, replica: &mut Replica, now: impl Fn() -> Micros) -> Result<(), Error> {
        let Replica { fleet_state, key_memory, .. } = &*replica;
        let outdated = key_memory.as_ref().filter(|it| !it.knows_schema(fleet_state));
        let Some(mut memory) = outdated.filter(|_| self.began(fleet_state).is_some()).cloned()
        else {
            return Ok(());
        };
        note_dropped_outcomes(&mut memory, (&replica.db, fleet_state), now())?;
        memory.note_schema(fleet_state, now().max(fleet_state.clock()));
        replica.save_note(&note_of(&memory)?)
    }

    /// Tells a staged file, in its open batch, that a snapshot takes its node from `held` to `next`.
    pub fn note_snapshot(
        self,
        db: &mut Database,
        member: MemberId,
        (held, next): (&FleetState, &FleetState),
        now: Micros,
    ) -> Result<(), Error> {
        let saved = load(db.connection())?;
        let mut memory = saved.unwrap_or_else(|| KeyMemory::inherited(member, held));
        let (began, before) = (self.began(held), memory.clone());
        if memory.is_passed_by(held, next, self.is_latest || began.is_some()) {
            memory.lose_earlier(began, now.max(next.clock()));
        }
        if next.next_key_to_go() != held.next_key_to_go() {
            // The node has not seen which migrations' keys were pushed out.
            memory.drop_before(now);
        }
        if next.schema_stamp() != held.schema_stamp() {
            note_dropped_outcomes(&mut memory, (db, held), now)?;
        }
        if began.is_some() {
            memory.note_schema(next, now.max(next.clock()));
        }
        if memory != before {
            store(db, &memory)?;
        }
        Ok(())
    }
}

/// Until format 7, a schema change of 0.6.0 drops the claims' outcomes if no linearizable table is left. The history of
/// the schema does not say when that was, so this is called at each change and each start.
fn note_dropped_outcomes(
    memory: &mut KeyMemory,
    (db, fleet_state): (&Database, &FleetState),
    now: Micros,
) -> Result<(), Error> {
    if fleet_state.has_format_7() {
        return Ok(());
    }
    let (names, present) = (SchemaHistory::names(db.connection())?, db.catalog().table(OUTCOMES));
    let tables = names.tables.iter().filter(|it| it.names().any(|it| it == OUTCOMES));
    if tables.count() > usize::from(present.is_some()) {
        memory.drop_before(now);
    }
    Ok(())
}

/// Stands for the key of a write that ran under this node's name, and that a peer has brought. Its
/// fingerprint has the write's time, and says whether another member made it.
pub fn regained(txn: &Txn, Replica { fleet_state, key_memory, .. }: &Replica) -> Option<Key> {
    let (tag, memory) = (txn.tag().filter(|_| txn.control().is_none())?, key_memory.as_ref()?);
    let author = fleet_state.origins().get(&txn.id().origin)?.member;
    let fingerprint = u128::from(txn.stamp().time) << 64 | u128::from(author != memory.member());
    memory.is_own(author, fleet_state).then(|| Key { fingerprint, ..Key::of_regained(tag) })
}

/// Stands for the key that a migration's decree pushes out of the fleet state.
fn pushed_out(txn: &Txn, fleet_state: &FleetState) -> Option<Key> {
    let Control::Decree { number, decree: Decree::Migration(migration) } = txn.control()? else {
        return None;
    };
    let is_new = *number > fleet_state.decree_number() && migration.key.is_some();
    let oldest = fleet_state.next_key_to_go().filter(|_| is_new)?;
    let fingerprint = u128::from(txn.stamp().time) << 64 | u128::from(OF_NAMESAKE);
    Some(Key { fingerprint, ..Key::of_regained(oldest.name) })
}

/// Adds what 0.5.0 or earlier may have done to the replies before this start. That can run on the disk
/// again until the fleet has format 6.
fn with_released(
    saved: Option<KeyMemory>,
    (member, start): (MemberId, Micros),
    Replica { db, fleet_state, .. }: &Replica,
) -> Result<KeyMemory, Error> {
    let mut memory = match saved {
        Some(memory) if fleet_state.has_format_6() => return Ok(memory),
        Some(memory) => memory,
        None => KeyMemory::inherited(member, fleet_state),
    };
    // It kept an empty key once it could judge none, and no time with a key that it regained.
    let sql = "SELECT EXISTS (SELECT 1 FROM _meshrow_replies WHERE key = ''),
                      ifnull((SELECT min(number) FROM _meshrow_replies), 1) > 1
                      OR EXISTS (SELECT 1 FROM _meshrow_namesakes)
                      OR EXISTS (SELECT 1 FROM _meshrow_replies WHERE key > ?1 AND key < ?1 || 'g')";
    let (has_lost, may_drop): (bool, bool) =
        db.connection().query_row(sql, [REGAINED_PREFIX], |row| row.try_into())?;
    memory.lose(if has_lost { start } else { 0 });
    memory.drop_before(if may_drop { start } else { 0 });
    Ok(memory)
}

/// The refusal of a key that the node does not know.
pub fn refusal(key: &str, why: Unjudged) -> ApiError {
    let seconds = |time: Micros| time as f64 / SECOND as f64;
    let cause = match why {
        Unjudged::Ahead(by) => {
            let error = format!(
                "the write with the Idempotency-Key {key:?} {KEY_NOT_RUN}: the time in that key is \
                 {:.3} s ahead of this node's. Correct the client's clock, or let this node hear its peers'",
                seconds(by)
            );
            return ApiError::new(Code::Conflict, error);
        }
        Unjudged::Lost(left) if time_of_key(key).is_none() => format!(
            "it has lost keys with a disk, or another node has its name. That holds for {:.0} more \
             minutes for any key that carries no time",
            (seconds(left) / 60.0).ceil()
        ),
        Unjudged::Lost(_) | Unjudged::TooOld => "that key is older than its memory".into(),
        Unjudged::Booted { .. } => {
            "that key is from before its machine booted, and its disk may be an old image".into()
        }
        Unjudged::Timeless => {
            "no peer has confirmed the time since its clock leapt, or its machine booted".into()
        }
        Unjudged::Doubted { .. } => AWAITS_SEAL.into(),
    };
    let error = format!(
        "the write with the Idempotency-Key {key:?} {KEY_NOT_RUN}. This node cannot tell whether \
         it has run before, since {cause}. If the write is neither there nor stranded, send it \
         with a new UUIDv7 as its key"
    );
    ApiError::new(Code::Conflict, error)
}
