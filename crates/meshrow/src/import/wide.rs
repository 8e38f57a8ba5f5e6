//! A row of a linearizable table can grow past what one write may carry. It is then sent in several.

use anyhow::{Context, Result, ensure};
use meshrow_client::api::Value;
use meshrow_store::MAX_FORWARDED_BYTES;
use rusqlite::types::ValueRef;

use super::source::Table;

/// What a write takes besides its columns.
const OVERHEAD: usize = 512;

/// The columns, by their places, that the row's insert leaves to an update each. Most rows have none.
pub fn late_columns(
    table: &Table,
    target: &meshrow_schema::Table,
    row: &[ValueRef],
) -> Result<Vec<usize>> {
    // A short blob is sent as digits, and a column is named up to three times.
    let size = |at: &usize| {
        let bytes = row[*at].as_bytes().map_or(8, <[u8]>::len);
        bytes + bytes.min(4 << 10) + 3 * table.columns[*at].len() + 2 * size_of::<Value>()
    };
    let mut rest = OVERHEAD + (0..row.len()).map(|at| size(&at)).sum::<usize>();
    if !target.is_linearizable() || rest <= MAX_FORWARDED_BYTES {
        return Ok(Vec::new());
    }
    let key = key_places(table, target)?;
    let (mut others, mut late) =
        (Vec::from_iter((0..row.len()).filter(|it| !key.contains(it))), Vec::new());
    others.sort_by_key(size);
    let room = MAX_FORWARDED_BYTES.saturating_sub(OVERHEAD + key.iter().map(size).sum::<usize>());
    while rest > MAX_FORWARDED_BYTES {
        let at = others.pop().context("a row's key is too long for a linearizable table")?;
        let (name, bytes) = (&table.columns[at], row[at].as_bytes().map_or(8, <[u8]>::len));
        ensure!(
            bytes <= room,
            "column {name} holds {bytes} bytes, and a write to this linearizable table has room for \
             {room}. Shorten that value"
        );
        rest -= bytes;
        late.push(at);
    }
    Ok(late)
}

/// Where the file has the columns of the fleet's key.
pub fn key_places(table: &Table, target: &meshrow_schema::Table) -> Result<Vec<usize>> {
    let place = |name: &str| table.columns.iter().position(|it| it.eq_ignore_ascii_case(name));
    let places = target.key_columns().map(|it| place(&it.name)).collect::<Option<_>>();
    places.context(
        "a row is too long for one write to a linearizable table, so the file needs its key",
    )
}

/// The row as it is inserted. A late column is NULL until its update, or as short as may be.
pub fn first_form<'a>(
    table: &Table,
    target: &meshrow_schema::Table,
    row: &[ValueRef<'a>],
    late: &[usize],
) -> Vec<ValueRef<'a>> {
    let mut first = row.to_vec();
    for &at in late {
        first[at] = match row[at] {
            _ if target.column(&table.columns[at]).is_some_and(|it| !it.not_null) => ValueRef::Null,
            ValueRef::Blob(_) => ValueRef::Blob(b""),
            // Unlike empty text, this is JSON too.
            _ => ValueRef::Text(b"{}"),
        };
    }
    first
}
