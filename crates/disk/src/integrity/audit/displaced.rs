//! `displaced-TIME.sql`: what rows held before an operator's choice or a snapshot put another node's
//! in their place, as the SQL that puts them back.

use std::fmt::Write as _;
use std::fs::File;
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, SECOND};
use meshrow_core::rows::{ColumnId, RowVersions, Value};
use meshrow_schema::{Column, Table, quote, quote_text};
use meshrow_store::{Database, refused};

use crate::Error;

/// About the most that the writer adds to the file at once.
pub const LOT_BYTES: usize = 8 << 20;

pub fn path(db_path: &Path, time: Micros) -> PathBuf {
    db_path.with_file_name(format!("displaced-{}.sql", time / SECOND))
}

/// Adds a line that makes `key` hold `row` again.
pub fn describe(lines: &mut String, table: &Table, key: &[Value], row: Option<&[Value]>) {
    let name = quote(&table.name);
    let equal = table.key_columns().zip(key);
    let equal = equal.map(|(column, value)| format!("{} = {}", quote(&column.name), exact(value)));
    let _ = write!(lines, "DELETE FROM {name} WHERE {};", Vec::from_iter(equal).join(" AND "));
    if let Some(row) = row {
        let (names, values) = (names(table), Vec::from_iter(row.iter().map(exact)).join(", "));
        let _ = write!(lines, " INSERT INTO {name} ({names}) VALUES ({values});");
    }
    lines.push('\n');
}

fn stored(table: &Table) -> impl Iterator<Item = &Column> {
    table.columns.iter().filter(|column| column.generated.is_none())
}

fn names(table: &Table) -> String {
    Vec::from_iter(stored(table).map(|column| quote(&column.name))).join(", ")
}

/// Keeps the rows of refused tables that `draft` has otherwise, before it takes the place of `live`, which
/// holds `held`. They may be the only right ones.
pub fn keep_disputed(
    (live, held): (&Database, &FleetState),
    draft: &mut Database,
) -> Result<(), Error> {
    let (catalog, file) = (live.catalog(), path(live.path(), held.clock()));
    let is_refused = |it: &&Table| refused::check_tables(catalog, |name| name == it.name).is_err();
    for table in catalog.tables.iter().filter(is_refused) {
        let Some(theirs) = draft.catalog().table_by_id(table.id) else { continue };
        let columns = Vec::from_iter(stored(theirs).map(|it| it.id));
        // The file is imported into the draft's schema, in which a name may have passed to another table or column.
        let mut shared = theirs.clone();
        shared.columns.retain(|it| stored(table).any(|own| own.id == it.id));
        let sql = format!("SELECT {} FROM main.{}", names(table), quote(&table.name));
        let mut select = live.connection().prepare(&sql)?;
        let (mut rows, mut lines, mut count) = (select.query([])?, String::new(), 0);
        while let Some(row) = rows.next()? {
            let cell =
                |(at, it): (usize, &Column)| Ok((it.id, meshrow_store::owned(row.get_ref(at)?)));
            let own = stored(table).enumerate().map(cell).collect::<rusqlite::Result<Vec<_>>>()?;
            let part = |it: &Column| own.iter().find(|cell| cell.0 == it.id).map(|it| it.1.clone());
            let key = Vec::from_iter(table.key_columns().filter_map(part));
            if let Some(row) = disputed(own, held, draft.inspect(table.id, &key)?, &columns) {
                let value = |it: &Column| Some(row.iter().find(|own| own.0 == it.id)?.1.clone());
                let row = Vec::from_iter(stored(&shared).filter_map(value));
                describe(&mut lines, &shared, &key, Some(&row));
                count += 1;
            }
            if lines.len() >= LOT_BYTES {
                keep(&file, &std::mem::take(&mut lines))?;
            }
        }
        if count > 0 {
            keep(&file, &lines)?;
            tracing::error!(
                "a snapshot replaces {count} rows of {}, which this node refuses. Its own may be \
                 the right ones, and are kept in {}",
                shared.name,
                file.display()
            );
        }
    }
    Ok(())
}

/// This node's row with the writes that it lacks, unless that is the draft's row, which has these `columns`.
/// A write whose stamp has been pruned cannot be told from damage.
fn disputed(
    mut own: Vec<(ColumnId, Value)>,
    held: &FleetState,
    (theirs, versions): (Option<Vec<Value>>, RowVersions),
    columns: &[ColumnId],
) -> Option<Vec<(ColumnId, Value)>> {
    let is_lacked = |stamp: HlcTimestamp| !held.holds(stamp);
    if is_lacked(versions.life.since) {
        return None;
    }
    let mut differs = theirs.is_none();
    for (column, value) in columns.iter().zip(theirs.into_iter().flatten()) {
        let Some((_, own)) = own.iter_mut().find(|it| it.0 == *column) else { continue };
        if versions.assigned.iter().any(|it| it.0 == *column && is_lacked(it.1)) {
            *own = value;
        } else {
            differs |= *own != value;
        }
    }
    differs.then_some(own)
}

/// Appends and syncs.
pub fn keep(path: &Path, lines: &str) -> io::Result<()> {
    let mut file = File::options().create(true).append(true).open(path)?;
    let length = file.metadata()?.len();
    if let Err(error) = file.write_all(lines.as_bytes()) {
        file.set_len(length)?;
        return Err(error);
    }
    file.sync_all()?;
    path.parent().map_or(Ok(()), meshrow_log::sync_dir)
}

/// A literal on one line that SQLite reads back as the same value.
fn exact(value: &Value) -> String {
    match value {
        Value::Null => "NULL".into(),
        Value::Integer(number) => number.to_string(),
        Value::Real(number) => format!("{number:?}").replace("inf", "9e999"),
        Value::Text(bytes) => match str::from_utf8(bytes) {
            Ok(text) if !text.contains(char::is_control) => quote_text(text),
            _ => format!("CAST(x'{}' AS TEXT)", const_hex::display(bytes)),
        },
        Value::Blob(bytes) => format!("x'{}'", const_hex::display(bytes)),
    }
}

#[cfg(test)]
mod tests {
    use rusqlite::Connection;

    use super::*;

    #[test]
    fn every_kind_of_value_reads_back_the_same() {
        let conn = Connection::open_in_memory().unwrap();
        let texts = [&b"it's; --"[..], b"two\r\nlines", b"nul\0", b"\xff"];
        let values = (texts.map(|text| Value::Text(text.into())).into_iter())
            .chain([0.1, 1.0, 5e-324, f64::MAX, f64::NEG_INFINITY].map(Value::Real))
            .chain([Value::Null, Value::Integer(i64::MIN), Value::Blob(vec![0, 255])]);
        for value in values {
            let read = conn.query_row(&format!("SELECT {}", exact(&value)), [], |row| {
                Ok(meshrow_store::owned(row.get_ref(0)?))
            });
            assert_eq!(read.unwrap(), value);
        }
    }
}
