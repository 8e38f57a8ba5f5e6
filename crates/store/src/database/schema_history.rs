//! The latest schema changes, kept in the file so that a peer which missed them can merge its changes.

use std::io::{self, Read, Write};

use meshrow_schema::{Catalog, Change, Names};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::Database;
use crate::{Error, Result, file};

const KEPT: u64 = 256;
/// Older changes are left out of a history once it is this long.
const ENOUGH_BYTES: usize = 4 << 20;

fn key(base: u64) -> String {
    format!("schema/{}", base % KEPT)
}

pub(super) fn note(conn: &Connection, change: &Change) -> Result<()> {
    Ok(conn.execute(file::PUT_META, (key(change.base), change.encode())).map(drop)?)
}

/// A file's version of the schema, and the changes that led there, newest first.
#[derive(Default, Serialize, Deserialize)]
pub struct SchemaHistory {
    version: u64,
    changes: Vec<Vec<u8>>,
}

impl SchemaHistory {
    pub fn of(conn: &Connection) -> Result<Self> {
        let (version, mut changes, mut bytes) = (Catalog::load(conn)?.version, Vec::new(), 0);
        for base in (0..version).rev() {
            let is_it = |it: &Vec<u8>| Change::decode(it).is_ok_and(|it| it.base == base);
            let found = file::read_meta(conn, &key(base))?.filter(is_it);
            let Some(change) = found.filter(|_| bytes < ENOUGH_BYTES) else { break };
            bytes += change.len();
            changes.push(change);
        }
        Ok(Self { version, changes })
    }

    /// What the tables of this file have been called, as far back as its history goes.
    pub fn names(conn: &Connection) -> Result<Names> {
        let changes = Self::of(conn)?.changes;
        let changes = changes.iter().map(|it| Change::decode(it));
        Ok(Names::new(&Catalog::load(conn)?, changes.collect::<Result<Vec<_>, _>>()?))
    }

    /// Makes the catalog of a damaged file again, if that still has every change that led to it.
    pub fn retrace(conn: &Connection) -> Option<Catalog> {
        let (copy, mut catalog) = (Connection::open_in_memory().ok()?, Catalog::default());
        while let Some(change) = file::read_meta(conn, &key(catalog.version)).ok()? {
            catalog = meshrow_schema::apply(&copy, &Change::decode(&change).ok()?).ok()?;
        }
        // Damage may have hidden the last changes.
        let columns = |conn: &Connection, table: &str| {
            let sql = "SELECT json_group_array(name) FROM pragma_table_info(?)";
            conn.query_row(sql, [table], |row| row.get::<_, String>(0)).ok()
        };
        let fits =
            catalog.tables.iter().all(|it| columns(conn, &it.name) == columns(&copy, &it.name));
        (fits && catalog.version > 0).then_some(catalog)
    }

    /// Whether both files came to this version by the very same change, which its nonce tells from any other.
    pub fn agree_on(version: u64, files: [&Connection; 2]) -> bool {
        let Some(base) = version.checked_sub(1) else { return false };
        let [one, other] = files.map(|it| file::read_meta(it, &key(base)).ok().flatten());
        one.is_some() && one == other
    }

    pub fn write_to(&self, out: &mut impl Write) -> io::Result<()> {
        let bytes = postcard::to_stdvec(self).map_err(io::Error::other)?;
        out.write_all(&(bytes.len() as u32).to_le_bytes())?;
        out.write_all(&bytes)
    }

    pub fn read_from(input: &mut impl Read) -> io::Result<Self> {
        let (mut len, mut bytes) = ([0; 4], Vec::new());
        input.read_exact(&mut len)?;
        input.take(u32::from_le_bytes(len).into()).read_to_end(&mut bytes)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}

impl Database {
    /// Makes the changes of another file of the fleet that this one has yet to, between batches.
    pub fn follow_schema(&mut self, history: &SchemaHistory) -> Result<()> {
        if self.catalog.version < history.version {
            self.begin()?;
            history.changes.iter().rev().try_for_each(|it| self.apply_schema(it).map(drop))?;
            self.commit()?;
        }
        match self.catalog.version < history.version {
            true => Err(Error::Storage("a schema change that it needs is no longer kept".into())),
            false => Ok(()),
        }
    }
}
