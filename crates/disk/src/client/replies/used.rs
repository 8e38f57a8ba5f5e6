//! The hashes of the idempotency keys that the whole fleet has used last.
//!
//! A disk that was rolled back further than its peers' logs reach takes a snapshot, and never sees the
//! transactions that it had lost. So every node keeps this list, and every snapshot carries it. If the
//! list does not reach back to all that the disk had lost, the node can judge no key that it does not know.

use std::collections::HashSet;
use std::io::{self, Read, Write};

use meshrow_core::control::{Control, Decree};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MemberId, Micros};
use meshrow_core::rows::Value;
use meshrow_core::txn::Txn;
use meshrow_store::{Database, OwnQueue};
use rusqlite::{Connection, OptionalExtension};
use xxhash_rust::xxh3::xxh3_64;

use super::Key;
use super::older::{self, OlderKeys};
use crate::Error;

const KEPT: i64 = 1_000_000;
/// The most entries in one row of the table.
const ROW: usize = 1024;
/// The key in `_meshrow_meta` of the latest [gap](UsedKeys::gap) that a snapshot has brought.
const GAP: &str = "keys_gap";
/// Each row has some entries, under the count of all so far. They are followed by a time that none of
/// all those is later than, unless version 0.4.0 wrote the row.
///
/// The second table has one row: the [`OlderKeys`], under the count up to which they have taken from the first.
pub(super) const TABLE: &str = "
    CREATE TABLE IF NOT EXISTS _meshrow_keys (total INTEGER PRIMARY KEY, entries BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS _meshrow_older_keys (total INTEGER PRIMARY KEY, entries BLOB NOT NULL)";
/// The older keys take this many at once, since they are written anew each time.
const TAKEN_AT_ONCE: i64 = KEPT / 4;
/// After saving this many, a writer looks whether that is due.
const LOOK_EVERY: i64 = 8 * ROW as i64;
const KEYS: OwnQueue = OwnQueue {
    table: "_meshrow_keys",
    add: "INSERT INTO _meshrow_keys
          VALUES (coalesce((SELECT max(total) FROM _meshrow_keys), 0) + ?, ?)",
    trim: "DELETE FROM _meshrow_keys WHERE total <= (SELECT max(total) FROM _meshrow_keys) - ?",
    kept: KEPT,
};

/// A node's [`Owner`], and the [tag](Key::tag) of a key that it used.
type Entry = [u8; 12];

#[derive(Clone, Default)]
pub struct UsedKeys {
    /// Oldest first.
    entries: Vec<Entry>,
    /// The time of the latest transaction that was [noted](Self::note).
    latest: Micros,
    /// Keys that were used up to this time may be missing.
    gap: Micros,
    older: OlderKeys,
    /// How many may be saved before the next [look](LOOK_EVERY).
    until_look: i64,
}

fn total_of(file: &Connection, table: &str) -> rusqlite::Result<i64> {
    file.query_row(&format!("SELECT coalesce(max(total), 0) FROM {table}"), [], |row| row.get(0))
}

fn saved_older(file: &Connection) -> meshrow_store::Result<OlderKeys> {
    let read = || file.query_row("SELECT entries FROM _meshrow_older_keys", [], |row| row.get(0));
    let has_table = file.table_exists(None, "_meshrow_older_keys")?;
    let bytes: Option<Vec<u8>> = if has_table { read().optional()? } else { None };
    let older = bytes.map_or(Ok(OlderKeys::default()), |it| postcard::from_bytes(&it));
    older.map_err(|error| meshrow_store::Error::Damaged(format!("the older keys: {error}")))
}

/// Adds `more` to the file's older keys in the open batch, and those that will soon leave its list.
fn add_older(db: &mut Database, mut more: OlderKeys) -> meshrow_store::Result<()> {
    let file = db.connection();
    let dropped = total_of(file, "_meshrow_keys")? - KEPT;
    // Version 0.4.0 keeps a donor's count when it swaps the list.
    let taken = Some(total_of(file, "_meshrow_older_keys")?);
    let mut taken = taken.filter(|it| *it <= dropped + TAKEN_AT_ONCE).unwrap_or(0);
    if taken < dropped + 4 * LOOK_EVERY {
        let mut select =
            file.prepare("SELECT entries FROM _meshrow_keys WHERE total > ? AND total <= ?")?;
        let rows = select.query_map([taken, dropped + TAKEN_AT_ONCE], |row| row.get(0))?;
        let rows = rows.collect::<Result<Vec<Vec<u8>>, _>>()?;
        more.add(OlderKeys::of(rows.iter().map(|it| it.as_chunks()).flat_map(
            |(entries, rest)| {
                entries
                    .iter()
                    .map(parts)
                    .map(|(owner, tag)| (owner, tag, time_in(rest).unwrap_or(0)))
            },
        )));
        taken = dropped + TAKEN_AT_ONCE;
    }
    if !more.is_empty() {
        let mut older = saved_older(file)?;
        older.add(more);
        let bytes = postcard::to_stdvec(&older).map_err(io::Error::other)?;
        db.execute("DELETE FROM _meshrow_older_keys", Vec::new())?;
        db.execute(
            "INSERT INTO _meshrow_older_keys VALUES (?, ?)",
            vec![taken.into(), Value::Blob(bytes)],
        )?;
    }
    Ok(())
}

fn time_in(bytes: &[u8]) -> Option<Micros> {
    bytes.try_into().ok().map(Micros::from_le_bytes)
}

fn saved_gap(file: &Connection) -> meshrow_store::Result<Micros> {
    Ok(meshrow_store::read_meta(file, GAP)?.and_then(|it| time_in(&it)).unwrap_or(0))
}

/// A hash of a node's name, which outlasts its members. Before format 5, the low half of its member's id.
pub(super) type Owner = u32;

pub(super) fn owner_named(name: &str) -> Owner {
    xxh3_64(name.as_bytes()) as Owner
}

/// The top of a tag that is no key's, but says that a member gave up the name in the tag's low half. Such
/// an entry outlasts the keys under that name. A key that looks like one only adds a name that nobody has.
///
/// Under a name, it says instead that the name's keys from before format 5 are under that member's id.
const RENAMED: u64 = 0xffff << 48;

fn parts(entry: &Entry) -> (Owner, u64) {
    let [a, b, c, d, tag @ ..] = *entry;
    (Owner::from_le_bytes([a, b, c, d]), u64::from_le_bytes(tag))
}

/// What the list gains by a transaction that `fleet_state` is about to apply.
fn listed_for(fleet_state: &FleetState, txn: &Txn) -> Option<(Owner, u64)> {
    let name_of = |member| fleet_state.name_of(member).filter(|_| fleet_state.has_format_5());
    if let Some(Control::Start { member, member_info }) = txn.control() {
        let former = name_of(*member).filter(|it| *it != member_info.name)?;
        let run = u64::from(txn.id().origin.0 as u16) << 32;
        return Some((member.0 as Owner, RENAMED | run | u64::from(owner_named(former))));
    }
    let (tag, member) = (txn.tag()?, fleet_state.origins().get(&txn.id().origin)?.member);
    Some((name_of(member).map_or(member.0 as Owner, owner_named), tag))
}

/// The entries that lead from each name to its earlier keys, if this transaction brings format 5.
fn links_for(fleet_state: &FleetState, txn: &Txn) -> impl Iterator<Item = (Owner, u64)> {
    let is_due = matches!(txn.control(), Some(Control::Decree { decree: Decree::Format(5..), .. }))
        && !fleet_state.has_format_5();
    let members = is_due.then(|| fleet_state.unretired()).into_iter().flatten();
    members.map(|(id, it)| (owner_named(&it.member_info.name), RENAMED | u64::from(id.0 as Owner)))
}

/// The other members that `member`'s node may have been, and of which `next` holds more than `held`.
fn late_namesakes(member: MemberId, held: &FleetState, next: &FleetState) -> Vec<MemberId> {
    let name_of = |id| next.name_of(id).or_else(|| held.name_of(id));
    let runs = held.origins().iter().chain(next.origins().iter());
    runs.filter(|(origin, _)| next.version(**origin) > held.version(**origin))
        .map(|(_, run)| run.member)
        .filter(|id| *id != member && (next.has_format_5() || super::has_ended(next, *id)))
        .filter(|id| name_of(*id).is_some_and(|it| name_of(member) == Some(it)))
        .collect()
}

impl UsedKeys {
    /// Adds the key of a transaction that `fleet_state` is about to apply, if it has one.
    pub fn note(&mut self, fleet_state: &FleetState, txn: &Txn) {
        for (owner, tag) in links_for(fleet_state, txn).chain(listed_for(fleet_state, txn)) {
            let mut entry = Entry::default();
            entry[..4].copy_from_slice(&owner.to_le_bytes());
            entry[4..].copy_from_slice(&tag.to_le_bytes());
            self.entries.push(entry);
            self.latest = self.latest.max(txn.stamp().time);
        }
    }

    /// Moves them to the end of the file's list, in the open batch. No key that either list was read
    /// with is later than `clock`.
    pub fn save(&mut self, db: &mut Database, clock: Micros) -> meshrow_store::Result<()> {
        let Self { entries, latest, gap, older, until_look } = std::mem::take(self);
        for row in entries.chunks(ROW) {
            let bytes = [row.as_flattened(), &clock.max(latest).to_le_bytes()].concat();
            db.push(&KEYS, row.len() as i64, vec![Value::Blob(bytes)])?;
        }
        // The list is cut only at the batch's end.
        self.until_look = until_look - entries.len() as i64;
        if self.until_look < 0 || !older.is_empty() {
            add_older(db, older)?;
            self.until_look = LOOK_EVERY;
        }
        if gap > 0 {
            let gap = saved_gap(db.connection())?.max(gap.min(clock));
            db.put_meta(GAP, &gap.to_le_bytes())?;
        }
        Ok(())
    }

    /// A file of an earlier release has none.
    pub fn of(file: &Connection) -> Result<Self, Error> {
        match file.table_exists(None, "_meshrow_keys")? {
            true => {
                let keys = Self::after(file, 0)?;
                Ok(Self { gap: keys.gap.max(saved_gap(file)?), older: saved_older(file)?, ..keys })
            }
            false => Ok(Self::default()),
        }
    }

    /// Gives a donor's file the list of the `live` one, and returns what only the donor's had.
    pub fn swap_in(live: &Connection, donors: &mut Database) -> Result<Self, Error> {
        let mut lacked = Self::of(donors.connection())?.without(&Self::of(live)?);
        lacked.gap = lacked.gap.max(saved_gap(live)?);
        let txn = donors.connection().unchecked_transaction()?;
        for table in ["_meshrow_keys", "_meshrow_older_keys"] {
            txn.execute_batch(&format!("{TABLE}; DELETE FROM {table}"))?;
            let mut select = live.prepare(&format!("SELECT * FROM {table}"))?;
            let mut insert = txn.prepare(&format!("INSERT INTO {table} VALUES (?, ?)"))?;
            for row in select.query_map([], |row| <(i64, Vec<u8>)>::try_from(row))? {
                insert.execute(row?)?;
            }
        }
        txn.commit()?;
        Ok(lacked)
    }

    /// What `file` has added since `copy` took its list.
    pub fn since_copy(file: &Connection, copy: &Connection) -> Result<Self, Error> {
        Self::after(file, total_of(copy, "_meshrow_keys")?)
    }

    fn after(file: &Connection, total: i64) -> Result<Self, Error> {
        let mut select = file.prepare("SELECT * FROM _meshrow_keys WHERE total > ?")?;
        let (mut entries, mut first_time, mut last_total) = (Vec::new(), None, total);
        for row in select.query_map([total], |row| <(i64, Vec<u8>)>::try_from(row))? {
            let (so_far, bytes) = row?;
            let (some, rest) = bytes.as_chunks();
            entries.extend_from_slice(some);
            (first_time, last_total) = (first_time.or(time_in(rest)), so_far);
        }
        let has_dropped = last_total - total > entries.len() as i64;
        let gap = if has_dropped { first_time.unwrap_or(Micros::MAX) } else { 0 };
        Ok(Self { entries, gap, ..Self::default() })
    }

    pub fn without(mut self, other: &Self) -> Self {
        let known = HashSet::<_>::from_iter(&other.entries);
        self.entries.retain(|entry| !known.contains(entry));
        drop(known);
        self.older.remove(other.older.keys());
        self.older.cut_short.retain(|it| !other.older.cut_short.contains(it));
        for listed in [&other.entries, &self.entries] {
            self.older.remove(listed.iter().map(parts));
        }
        self
    }

    /// Keeps those of `member` with its replies, in the open batch, so that no repeat runs. A
    /// snapshot takes its disk from `held` to `next`.
    pub fn regain(
        &self,
        member: MemberId,
        (held, next): (&FleetState, &FleetState),
        db: &mut Database,
    ) -> Result<(), Error> {
        let since = held.may_lack_writes_since(member, next);
        let namesakes = late_namesakes(member, held, next);
        // An intact disk lacks only keys that it has dropped for their age. But a fleet forgets which
        // runs a retired member had, so that one cannot know that it is intact.
        if since.is_none() && namesakes.is_empty() && !next.is_retired(member) {
            return Ok(());
        }
        let mut owners = self.owners_for(member, &[held, next]);
        owners.extend(namesakes.iter().map(|id| id.0 as Owner));
        let may_be_others = next.has_format_5() && (since.is_none() || !namesakes.is_empty());
        let key_of = if may_be_others { Key::of_namesake } else { Key::of_regained };
        // Before format 4, some nodes kept no list.
        if since.is_some_and(|since| since < self.gap || !held.has_format_4()) {
            super::refuse_unknown_keys(db)?;
            // That stands for the older keys too, and they could push it out of the replies.
            return Self { entries: self.entries.clone(), ..Self::default() }
                .hand_to(&owners, key_of, db);
        }
        self.hand_to(&owners, key_of, db)
    }

    /// What a member's keys may be listed under: its id, and each name that it has had.
    pub(super) fn owners_for(&self, member: MemberId, states: &[&FleetState]) -> Vec<Owner> {
        let id = member.0 as Owner;
        let names = states.iter().filter_map(|it| it.name_of(member)).map(owner_named);
        self.with_former(names.chain([id]).collect())
    }

    /// Adds what the keys of these owners were listed under before.
    pub(super) fn with_former(&self, mut owners: Vec<Owner>) -> Vec<Owner> {
        let links = self.tags_of(&owners).into_iter().filter(|tag| tag & RENAMED == RENAMED);
        owners.extend(links.map(|tag| tag as Owner));
        owners
    }

    /// Whether the fleet may have dropped some of these owners' latest keys that the node's own file
    /// lacks. Ask before the node takes the rest.
    ///
    /// A snapshot joins two lists, so keys can be missing in the middle too. But a dropped key is always
    /// followed by some among the older keys, and a disk from before the one lacks those as well.
    pub(super) fn leaves_unjudged(&self, owners: &[Owner], db: &Database) -> Result<bool, Error> {
        if !owners.iter().any(|it| self.older.cut_short.contains(it)) {
            return Ok(false);
        }
        let mut known = super::known_tags(db, &super::REPLIES)?;
        known.extend(super::known_tags(db, &super::NAMESAKES)?);
        let older = HashSet::<_>::from_iter(self.older.tags_of(owners));
        let mut tags = self.tags_of(owners);
        tags.retain(|tag| tag & RENAMED != RENAMED);
        let is_known = |at: usize| known.contains(&tags[at]);
        let may_follow_dropped =
            |at| !is_known(at) && (at == 0 || is_known(at - 1) && older.contains(&tags[at]));
        let first = (tags.len() + 1).saturating_sub(super::REPLIES_KEPT as usize);
        Ok(tags.is_empty() || (first..tags.len()).any(may_follow_dropped))
    }

    /// Oldest first.
    pub(super) fn tags_of(&self, owners: &[Owner]) -> Vec<u64> {
        let listed = self.entries.iter().map(parts).filter(|it| owners.contains(&it.0));
        let (all, mut seen) =
            (self.older.tags_of(owners).chain(listed.map(|it| it.1)), HashSet::new());
        all.filter(|tag| seen.insert(*tag)).collect()
    }

    /// Saves the keys of these owners, but for those that the node has, or has dropped.
    pub(super) fn hand_to(
        &self,
        owners: &[Owner],
        key_of: fn(u64) -> Key,
        db: &mut Database,
    ) -> Result<(), Error> {
        let tags = self.tags_of(owners);
        let (mut known, mut dropped) = (HashSet::new(), 0);
        for queue in [&super::REPLIES, &super::NAMESAKES] {
            let held = super::known_tags(db, queue)?;
            if held.len() >= super::REPLIES_KEPT as usize {
                dropped = dropped.max(tags.iter().position(|tag| held.contains(tag)).unwrap_or(0));
            }
            known.extend(held);
        }
        for tag in tags[dropped..].iter().filter(|tag| !known.contains(*tag)) {
            super::save(db, &postcard::to_stdvec(&key_of(*tag))?)?;
        }
        Ok(())
    }

    pub fn write_to(&self, image: &mut impl Write, has_format_5: bool) -> io::Result<()> {
        image.write_all(&(self.entries.len() as u32).to_le_bytes())?;
        image.write_all(self.entries.as_flattened())?;
        if has_format_5 {
            let older = postcard::to_stdvec(&self.older).map_err(io::Error::other)?;
            image.write_all([self.gap, older.len() as u64].map(u64::to_le_bytes).as_flattened())?;
            image.write_all(&older)?;
        }
        Ok(())
    }

    pub fn read_from(image: &mut impl Read, has_format_5: bool) -> io::Result<Self> {
        let mut count = [0; 4];
        image.read_exact(&mut count)?;
        let count = u32::from_le_bytes(count) as usize;
        if count > KEPT as usize + ROW {
            return Err(io::Error::other("the snapshot lists too many idempotency keys"));
        }
        let mut entries = vec![Entry::default(); count];
        image.read_exact(entries.as_flattened_mut())?;
        let mut gap = if count < KEPT as usize { 0 } else { Micros::MAX }.to_le_bytes();
        let mut older = OlderKeys::default();
        if has_format_5 {
            let (mut len, mut bytes) = ([0; 8], Vec::new());
            image.read_exact(&mut gap).and_then(|()| image.read_exact(&mut len))?;
            image.take(u64::from_le_bytes(len).min(older::MAX_BYTES)).read_to_end(&mut bytes)?;
            older = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        }
        Ok(Self { entries, gap: Micros::from_le_bytes(gap), older, ..Self::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file() -> (tempfile::TempDir, Database) {
        let temp = tempfile::tempdir().unwrap();
        let mut db = Database::open(&temp.path().join("data.db")).unwrap();
        crate::client::replies::create_table(&mut db).unwrap();
        (temp, db)
    }

    fn numbered(numbers: std::ops::Range<i64>) -> UsedKeys {
        let entry = |number| *i128::from(number).to_le_bytes().first_chunk().unwrap();
        UsedKeys { entries: numbers.map(entry).collect(), ..UsedKeys::default() }
    }

    fn save(mut keys: UsedKeys, db: &mut Database, clock: Micros) {
        db.begin().and_then(|()| keys.save(db, clock)).and_then(|()| db.commit()).unwrap();
    }

    fn sent_by(db: &Database, has_format_5: bool) -> UsedKeys {
        let mut image = Vec::new();
        UsedKeys::of(db.connection()).unwrap().write_to(&mut image, has_format_5).unwrap();
        UsedKeys::read_from(&mut &image[..], has_format_5).unwrap()
    }

    #[test]
    fn the_list_keeps_its_latest_entries_and_still_fits_an_image() {
        let ((_temp, mut db), all) = (file(), numbered(0..KEPT + 5000));
        save(all.clone(), &mut db, 1);
        let kept = sent_by(&db, true).entries;
        assert!(all.entries.ends_with(&kept) && kept.len() >= KEPT as usize);
    }

    #[test]
    fn a_quiet_nodes_keys_outlast_the_list_and_reach_those_that_take_a_snapshot() {
        let ((_temp, mut db), mut keys) = (file(), UsedKeys::default());
        let entry = |tag: u64| {
            let owner = if tag.is_multiple_of(10_000) { 0 } else { 1 + tag % 899 };
            *(u128::from(tag) << 32 | u128::from(owner)).to_le_bytes().first_chunk().unwrap()
        };
        for batch in 0..500 {
            keys.entries = (batch * 5000..).take(5000).map(entry).collect();
            db.begin().and_then(|()| keys.save(&mut db, batch)).and_then(|()| db.commit()).unwrap();
        }
        let ((_second, mut by_changes), (_third, mut by_pages)) = (file(), file());
        save(sent_by(&db, true).without(&UsedKeys::default()), &mut by_changes, 500);
        let lacked = UsedKeys::swap_in(by_changes.connection(), &mut by_pages).unwrap();
        save(lacked, &mut by_pages, 501);
        for file in [&db, &by_changes, &by_pages] {
            let all = Vec::from_iter((0..2_500_000).step_by(10_000));
            assert_eq!(sent_by(file, true).tags_of(&[0]), all);
        }
    }

    #[test]
    fn keys_may_be_missing_wherever_older_ones_that_the_node_lacks_begin() {
        use crate::client::replies;
        let entry = |tag: u64| *(u128::from(tag) << 32).to_le_bytes().first_chunk::<12>().unwrap();
        // The older keys are 0..100, and the list has the rest.
        for (known, end, is_unjudged) in [
            (0..200, 200, false),
            (0..100, 200, false),
            (0..50, 200, true),
            (50..200, 200, true),
            (0..50, 200_049, true),
            (0..50, 200_050, false),
            (50..200, 200_000, false),
        ] {
            let mut older = OlderKeys::of((0..100).map(|tag| (0, tag, 1)));
            older.cut_short.insert(0);
            let entries = (100..end).map(entry).collect();
            let (list, (_temp, mut db)) =
                (UsedKeys { entries, older, ..UsedKeys::default() }, file());
            db.begin().unwrap();
            for key in known.clone().map(Key::of_regained) {
                replies::save(&mut db, &postcard::to_stdvec(&key).unwrap()).unwrap();
            }
            db.commit().unwrap();
            assert_eq!(list.leaves_unjudged(&[0], &db).unwrap(), is_unjudged, "{known:?} of {end}");
        }
    }

    #[test]
    fn a_list_says_until_when_it_may_lack_keys_and_so_does_one_that_took_from_it() {
        let ((_temp, mut db), (_other, mut taker)) = (file(), file());
        save(numbered(0..10), &mut db, 100);
        save(numbered(10..20), &mut db, 200);
        assert_eq!([true, false].map(|it| sent_by(&db, it).gap), [0, 0]);
        save(numbered(20..KEPT + 10), &mut db, 300);
        assert_eq!([true, false].map(|it| sent_by(&db, it).gap), [200, Micros::MAX]);
        save(sent_by(&db, true), &mut taker, 400);
        assert_eq!(sent_by(&taker, true).gap, 200);
        let (_third, mut donors) = file();
        assert_eq!(UsedKeys::swap_in(taker.connection(), &mut donors).unwrap().gap, 200);
    }
}
