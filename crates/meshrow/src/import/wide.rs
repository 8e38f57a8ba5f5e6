//! A row of a linearizable table can grow past what one write may carry. It is then sent in several.

use anyhow::{Context, Result, ensure};
use meshrow_client::api::Value;
use meshrow_store::MAX_FORWARDED_BYTES;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, params_from_iter};

use super::source::Table;
use super::trial::insert_into;

/// What a write takes besides its columns.
const OVERHEAD: usize = 512;
/// A blob up to this size is sent as digits.
const DIGITS_BYTES: usize = 4 << 10;

/// A short blob is sent as digits, and a column is named up to three times.
fn size_of_column(table: &Table, row: &[ValueRef], at: usize) -> usize {
    let bytes = row[at].as_bytes().map_or(8, <[u8]>::len);
    bytes + bytes.min(DIGITS_BYTES) + 3 * table.columns[at].len() + 2 * size_of::<Value>()
}

/// The columns, by their places, that the row's insert leaves to an update each. Most rows have none.
pub fn late_columns(
    table: &Table,
    target: &meshrow_schema::Table,
    row: &[ValueRef],
) -> Result<Vec<usize>> {
    let size = |at: &usize| size_of_column(table, row, *at);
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

/// The row as it is inserted. A late column is NULL until its update, or as short as may be. If the table's
/// checks refuse that, it has as much of its value's start as fits.
pub fn first_form<'a>(
    table: &Table,
    target: &meshrow_schema::Table,
    row: &[ValueRef<'a>],
    late: &[usize],
) -> Result<Vec<ValueRef<'a>>> {
    let mut first = row.to_vec();
    for &at in late {
        first[at] = match row[at] {
            _ if target.column(&table.columns[at]).is_some_and(|it| !it.not_null) => ValueRef::Null,
            ValueRef::Blob(_) => ValueRef::Blob(b""),
            // Unlike empty text, this is JSON too.
            _ => ValueRef::Text(b"{}"),
        };
    }
    let conn = Connection::open_in_memory()?;
    conn.execute_batch(&target.sql)?;
    let insert = insert_into(&target.name, &table.columns);
    if conn.execute(&insert, params_from_iter(&first)).is_ok() {
        return Ok(first);
    }
    let used: usize = (0..row.len()).map(|at| size_of_column(table, &first, at)).sum();
    let share = MAX_FORWARDED_BYTES.saturating_sub(OVERHEAD + used) / late.len();
    let share = share - (share / 2).min(DIGITS_BYTES);
    for &at in late {
        first[at] = match row[at] {
            ValueRef::Blob(bytes) => ValueRef::Blob(&bytes[..share.min(bytes.len())]),
            ValueRef::Text(bytes) => {
                let end = str::from_utf8(bytes).map_or(share, |it| it.floor_char_boundary(share));
                ValueRef::Text(&bytes[..end.min(bytes.len())])
            }
            other => other,
        };
    }
    Ok(first)
}
