//! `displaced-TIME.sql`: what rows held before an operator chose another node's, as the SQL that
//! puts them back.

use std::fmt::Write as _;
use std::fs::File;
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};

use meshrow_core::ids::{Micros, SECOND};
use meshrow_core::rows::Value;
use meshrow_schema::{Table, quote, quote_text};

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
        let stored = table.columns.iter().filter(|column| column.generated.is_none());
        let names = Vec::from_iter(stored.map(|column| quote(&column.name))).join(", ");
        let values = Vec::from_iter(row.iter().map(exact)).join(", ");
        let _ = write!(lines, " INSERT INTO {name} ({names}) VALUES ({values});");
    }
    lines.push('\n');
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
