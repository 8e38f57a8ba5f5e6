//! Writes a database as a script that any SQLite from 3.40 on reads back to the same values.

use std::io::Write;

use anyhow::{Context, Result};
use meshrow_schema::{Catalog, Column, Loadable, Table, quote};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

/// An `INSERT` ends at either size. One of many rows loads faster.
const STATEMENT: (usize, usize) = (200, 64 << 10);

/// Gives notes on what only Meshrow gets back.
pub fn write(
    file: &Connection,
    catalog: &Catalog,
    out: &mut impl Write,
    on_table: impl Fn(),
) -> Result<Vec<String>> {
    let mut schema = Loadable::new(file, catalog);
    writeln!(
        out,
        "-- A dump by Meshrow. Load it with `meshrow import FILE` or `sqlite3 -bail NEW.db < FILE`."
    )?;
    // The rows have passed their checks, which would take most of the time of loading them.
    writeln!(out, "PRAGMA ignore_check_constraints = ON;\nBEGIN;")?;
    for table in &catalog.tables {
        let stopped = || format!("it stopped in {}", table.name);
        let (sql, columns) = schema.table(table).with_context(stopped)?;
        writeln!(out, "\n{sql};")?;
        insert(file, table, &columns, out).with_context(stopped)?;
        for index in catalog.indexes.iter().filter(|it| it.table == table.name) {
            writeln!(out, "{};", schema.index(index, table).with_context(stopped)?)?;
        }
        on_table();
    }
    for view in &catalog.views {
        writeln!(out, "\n{};", schema.view(view)?)?;
    }
    writeln!(out, "\nCOMMIT;\nPRAGMA ignore_check_constraints = OFF;")?;
    Ok(schema.notes)
}

fn insert(
    file: &Connection,
    table: &Table,
    columns: &[&Column],
    out: &mut impl Write,
) -> Result<()> {
    let columns = Vec::from_iter(columns.iter().map(|it| quote(&it.name)));
    let (name, list) = (quote(&table.name), columns.join(", "));
    let mut select = file.prepare(&format!("SELECT {list} FROM {name} NOT INDEXED"))?;
    let (mut rows, mut tuples, mut count) = (select.query([])?, Vec::new(), 0);
    loop {
        let row = rows.next()?;
        if let Some(row) = row {
            tuples.extend(if count == 0 { &b"\n("[..] } else { b",\n(" });
            for at in 0..columns.len() {
                literal(row.get_ref_unwrap(at), &mut tuples)?;
                tuples.push(if at + 1 == columns.len() { b')' } else { b',' });
            }
            count += 1;
        }
        if count > 0 && (row.is_none() || count >= STATEMENT.0 || tuples.len() >= STATEMENT.1) {
            write!(out, "INSERT INTO {name} ({list}) VALUES")?;
            out.write_all(&tuples)?;
            writeln!(out, ";")?;
            (count, _) = (0, tuples.clear());
        }
        if row.is_none() {
            return Ok(());
        }
    }
}

fn literal(value: ValueRef, out: &mut Vec<u8>) -> std::io::Result<()> {
    match value {
        ValueRef::Null => out.write_all(b"NULL"),
        ValueRef::Integer(number) => write!(out, "{number}"),
        ValueRef::Real(number) => real(number, out),
        ValueRef::Blob(bytes) => blob(bytes, out),
        // No value has a line ending in it, so an editor that changes those changes no value.
        ValueRef::Text(bytes) => match str::from_utf8(bytes) {
            Ok(text) if !bytes.iter().any(|&it| it < b' ' || it == b'\'') => {
                write!(out, "'{text}'")
            }
            Ok(text) if !bytes.iter().any(|&it| it < b' ') => {
                write!(out, "'{}'", text.replace('\'', "''"))
            }
            Ok(text) if !bytes.iter().any(|&it| it < b' ' && it != b'\n' || it == b'\\') => {
                let text = text.replace('\'', "''").replace('\n', "\\n");
                write!(out, "replace('{text}','\\n',char(10))")
            }
            _ => write!(out, "CAST(")
                .and_then(|()| blob(bytes, out))
                .and_then(|()| write!(out, " AS TEXT)")),
        },
    }
}

fn blob(bytes: &[u8], out: &mut Vec<u8>) -> std::io::Result<()> {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    out.extend(b"X'");
    out.extend(
        bytes.iter().flat_map(|&it| [DIGITS[usize::from(it >> 4)], DIGITS[usize::from(it & 15)]]),
    );
    out.write_all(b"'")
}

/// SQLite does not always round a decimal to the nearest real. The shortest digits may be close to a
/// tie, 17 never are, and for a large exponent even those are not enough.
fn real(number: f64, out: &mut Vec<u8>) -> std::io::Result<()> {
    if number.is_infinite() {
        return write!(out, "{}9e999", if number < 0.0 { "-" } else { "" });
    }
    if number.abs() < 1e9 && (number * 64.0).fract() == 0.0 {
        return write!(out, "{number:?}");
    }
    if (1e-30..1e30).contains(&number.abs()) {
        return write!(out, "{number:.16e}");
    }
    // Powers of two multiply and divide exactly.
    const STEP: i64 = 1 << 60;
    let (mut rest, mut steps) = (number, 0_i32);
    while rest.abs() >= 1e30 {
        (rest, steps) = (rest / STEP as f64, steps + 1);
    }
    while rest.abs() < 1e-30 {
        (rest, steps) = (rest * STEP as f64, steps - 1);
    }
    write!(out, "{rest:.16e}")?;
    (0..steps.abs()).try_for_each(|_| write!(out, "{}{STEP}", if steps < 0 { '/' } else { '*' }))
}
