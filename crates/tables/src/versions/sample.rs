//! An even sample of a file's entries of versions.

use meshrow_core::rows::take_varint;
use rusqlite::Connection;

use super::UNDATED;
use super::blocks::{Cursor, copy_dated};
use super::packing::Words;
use super::spilled::read_runs;
use crate::Result;

/// About this many blocks or chunks are read of each table, and this many entries of each.
const ROWS: u64 = 200;
const ENTRIES: usize = 8;

/// Gives keys and their encoded versions, each with the number of entries that it stands for. A key
/// may have several entries, each with only a part of its versions.
pub(crate) fn sample(conn: &Connection, mut visit: impl FnMut(&[u8], &[u8], u64)) -> Result<()> {
    let words = Words::read(conn)?;
    let runs = Vec::from_iter(read_runs(conn)?.iter().map(|run| run.named()));
    for (table, run) in [("_meshrow_runs", "run"), ("_meshrow_recent", "NULL")] {
        let mut list = conn.prepare(&format!("SELECT rowid FROM {table}"))?;
        let ids: Vec<i64> = list.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
        let step = (ids.len() as u64).div_ceil(ROWS).max(1);
        let mut read =
            conn.prepare(&format!("SELECT {run}, entries FROM {table} WHERE rowid = ?"))?;
        for id in ids.into_iter().step_by(step as usize) {
            let (run, stored): (Option<i64>, Vec<u8>) =
                read.query_row([id], |row| row.try_into())?;
            let (named, mut bytes) = (runs.iter().find(|it| Some(it.0) == run), Vec::new());
            copy_dated(&stored, named.map_or(UNDATED, |it| it.1), &mut bytes)?;
            let entries = match run {
                Some(_) => Cursor::entries(bytes, &words)?,
                None => entries_of_chunk(&bytes),
            };
            for group in entries.chunks(entries.len().div_ceil(ENTRIES).max(1)) {
                visit(&group[0].0, &group[0].1, step * group.len() as u64);
            }
        }
    }
    Ok(())
}

fn entries_of_chunk(mut rest: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut part = || take_varint(&mut rest).and_then(|len| rest.split_off(..len as usize));
    std::iter::from_fn(|| Some((part()?.into(), part()?.into()))).collect()
}
