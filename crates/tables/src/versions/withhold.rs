//! Takes the values that no row shows out of a copy's versions.

use std::borrow::Cow;

use meshrow_core::rows::RowVersions;
use rusqlite::Connection;

use super::blocks::{Blocks, Cursor};
use super::open::put_entry;
use super::recent::entry;
use super::{damaged, spilled};
use crate::Result;

/// Edits every entry in place, even one that a later one has replaced. Whatever has these versions open is
/// of no more use.
pub fn withhold_hidden(conn: &Connection) -> Result<()> {
    in_queue(conn)?;
    in_runs(conn)
}

/// The same versions [without](RowVersions::withhold) hidden values.
fn withheld(encoded: &[u8]) -> Cow<'_, [u8]> {
    let mut versions = RowVersions::decode(encoded).unwrap_or_default();
    if !versions.withhold() {
        return encoded.into();
    }
    let mut edited = Vec::new();
    versions.encode(&mut edited);
    edited.into()
}

fn in_queue(conn: &Connection) -> Result<()> {
    let mut select = conn.prepare("SELECT id, entries FROM _meshrow_recent ORDER BY id")?;
    let mut changed = Vec::new();
    for chunk in select.query_map([], |row| <(i64, Vec<u8>)>::try_from(row))? {
        let ((id, bytes), mut edited, mut offset) = (chunk?, Vec::new(), 0);
        while (offset as usize) < bytes.len() {
            let (key, versions, next) = entry(&bytes, offset).ok_or_else(damaged)?;
            put_entry(&mut edited, key, &withheld(versions));
            offset = next;
        }
        changed.extend((edited != bytes).then_some((edited, id)));
    }
    let mut update = conn.prepare("UPDATE _meshrow_recent SET entries = ? WHERE id = ?")?;
    Ok(changed.into_iter().try_for_each(|chunk| update.execute(chunk).map(drop))?)
}

fn in_runs(conn: &Connection) -> Result<()> {
    let mut blocks = Blocks::open(conn)?;
    for run in spilled::read_runs(conn)? {
        let mut cursor = Cursor::new(run.named());
        cursor.load(&mut blocks, &[])?;
        while let Some((key, versions)) = cursor.entry() {
            if *withheld(versions) == *versions {
                cursor.advance(&mut blocks)?;
            } else {
                let key = key.to_vec();
                cursor.load(&mut blocks, &key)?;
                blocks.rewrite(&mut cursor, |_, versions| Some(withheld(versions)))?;
            }
        }
    }
    Ok(())
}
