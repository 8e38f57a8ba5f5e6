//! The hashes of the idempotency keys that the whole fleet has used last.
//!
//! A disk that was rolled back further than its peers' logs reach takes a snapshot, and never sees the
//! transactions that it had lost. So every node keeps this list, and every snapshot carries it.

use std::collections::HashSet;
use std::io::{self, Read, Write};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::MemberId;
use meshrow_core::rows::Value;
use meshrow_core::txn::Txn;
use meshrow_store::{Database, OwnQueue};
use rusqlite::Connection;

use super::Key;
use crate::Error;

const KEPT: i64 = 1_000_000;
/// The most entries in one row of the table.
const ROW: usize = 1024;
/// Each row has some entries, under the count of all so far.
pub(super) const TABLE: &str =
    "CREATE TABLE IF NOT EXISTS _meshrow_keys (total INTEGER PRIMARY KEY, entries BLOB NOT NULL)";
const KEYS: OwnQueue = OwnQueue {
    table: "_meshrow_keys",
    add: "INSERT INTO _meshrow_keys
          VALUES (coalesce((SELECT max(total) FROM _meshrow_keys), 0) + ?, ?)",
    trim: "DELETE FROM _meshrow_keys WHERE total <= (SELECT max(total) FROM _meshrow_keys) - ?",
    kept: KEPT,
};

/// The low half of a member's id, and the [tag](Key::tag) of a key that it used.
type Entry = [u8; 12];

/// Oldest first.
#[derive(Clone, Default)]
pub struct UsedKeys(Vec<Entry>);

fn prefix(member: MemberId) -> [u8; 4] {
    (member.0 as u32).to_le_bytes()
}

impl UsedKeys {
    /// Adds the key of a transaction that `fleet_state` is about to apply, if it has one.
    pub fn note(&mut self, fleet_state: &FleetState, txn: &Txn) {
        if let Some(tag) = txn.tag()
            && let Some(origin) = fleet_state.origins().get(&txn.id().origin)
        {
            let mut entry = Entry::default();
            entry[..4].copy_from_slice(&prefix(origin.member));
            entry[4..].copy_from_slice(&tag.to_le_bytes());
            self.0.push(entry);
        }
    }

    /// Moves them to the end of the file's list, in the open batch.
    pub fn save(&mut self, db: &mut Database) -> meshrow_store::Result<()> {
        for row in std::mem::take(&mut self.0).chunks(ROW) {
            db.push(&KEYS, row.len() as i64, vec![Value::Blob(row.concat())])?;
        }
        Ok(())
    }

    /// A file of an earlier release has none.
    pub fn of(file: &Connection) -> Result<Self, Error> {
        match file.table_exists(None, "_meshrow_keys")? {
            true => Self::after(file, 0),
            false => Ok(Self::default()),
        }
    }

    /// Gives a donor's file the list of the `live` one, and returns what only the donor's had.
    pub fn swap_in(live: &Connection, donors: &mut Database) -> Result<Self, Error> {
        let lacked = Self::of(donors.connection())?.without(&Self::of(live)?);
        let txn = donors.connection().unchecked_transaction()?;
        txn.execute_batch(&format!("{TABLE}; DELETE FROM _meshrow_keys"))?;
        let mut select = live.prepare("SELECT * FROM _meshrow_keys")?;
        for row in select.query_map([], |row| <(i64, Vec<u8>)>::try_from(row))? {
            txn.prepare_cached("INSERT INTO _meshrow_keys VALUES (?, ?)")?.execute(row?)?;
        }
        txn.commit()?;
        Ok(lacked)
    }

    /// What `file` has added since `copy` took its list.
    pub fn since_copy(file: &Connection, copy: &Connection) -> Result<Self, Error> {
        let total = "SELECT coalesce(max(total), 0) FROM _meshrow_keys";
        Self::after(file, copy.query_row(total, [], |row| row.get(0))?)
    }

    fn after(file: &Connection, total: i64) -> Result<Self, Error> {
        let mut select = file.prepare("SELECT entries FROM _meshrow_keys WHERE total > ?")?;
        let mut entries = Vec::new();
        for row in select.query_map([total], |row| row.get::<_, Vec<u8>>(0))? {
            entries.extend_from_slice(row?.as_chunks().0);
        }
        Ok(Self(entries))
    }

    pub fn without(mut self, other: &Self) -> Self {
        let known = HashSet::<_>::from_iter(&other.0);
        self.0.retain(|entry| !known.contains(entry));
        self
    }

    /// Keeps those of `member` with its replies, in the open batch, so that no repeat runs.
    pub fn regain(&self, member: MemberId, db: &mut Database) -> Result<(), Error> {
        let own =
            self.0.iter().filter_map(|entry| entry.strip_prefix(&prefix(member))?.first_chunk());
        for tag in own {
            let key = Key::of_regained(u64::from_le_bytes(*tag));
            super::save(db, &postcard::to_stdvec(&key)?)?;
        }
        Ok(())
    }

    pub fn write_to(&self, image: &mut impl Write) -> io::Result<()> {
        image.write_all(&(self.0.len() as u32).to_le_bytes())?;
        image.write_all(self.0.as_flattened())
    }

    pub fn read_from(image: &mut impl Read) -> io::Result<Self> {
        let mut count = [0; 4];
        image.read_exact(&mut count)?;
        let count = u32::from_le_bytes(count) as usize;
        if count > KEPT as usize + ROW {
            return Err(io::Error::other("the snapshot lists too many idempotency keys"));
        }
        let mut entries = vec![Entry::default(); count];
        image.read_exact(entries.as_flattened_mut())?;
        Ok(Self(entries))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_keeps_its_latest_entries_and_still_fits_an_image() {
        let temp = tempfile::tempdir().unwrap();
        let mut db = Database::open(&temp.path().join("data.db")).unwrap();
        crate::client::replies::create_table(&mut db).unwrap();
        let entry = |number: u128| *number.to_le_bytes().first_chunk().unwrap();
        let all: Vec<Entry> = (0..KEPT as u128 + 5000).map(entry).collect();
        db.begin().and_then(|()| UsedKeys(all.clone()).save(&mut db)).unwrap();
        db.commit().unwrap();
        let mut image = Vec::new();
        UsedKeys::of(db.connection()).unwrap().write_to(&mut image).unwrap();
        let UsedKeys(kept) = UsedKeys::read_from(&mut &image[..]).unwrap();
        assert!(all.ends_with(&kept) && kept.len() >= KEPT as usize);
    }
}
