//! Reads from SQLite what a statement did, and carries permanent ids across it.

use rusqlite::Connection;

use crate::change::Step;
use crate::{
    Catalog, Column, Error, Generated, Index, KeyPart, Table, View, defaults, is_reserved,
};

/// Updates the entry of the table that `step`, which has just run, created, altered or dropped.
pub(crate) fn follow_step(
    conn: &Connection,
    catalog: &mut Catalog,
    step: &Step,
) -> Result<(), Error> {
    let before = step.before.as_deref().and_then(|name| {
        catalog.tables.iter().position(|table| table.name.eq_ignore_ascii_case(name))
    });
    match (before, step.after.as_deref()) {
        (None, None) => {}
        (Some(at), None) => drop(catalog.tables.remove(at)),
        (Some(at), Some(name)) => {
            let old = &catalog.tables[at];
            let mut new = read_table(conn, name, old.id, Some(old))?;
            for (column, was) in new.columns.iter_mut().zip(&old.columns) {
                if step.redefines() && column.default != was.default {
                    column.first_default.get_or_insert_with(|| defaults::as_expression(old, was));
                }
            }
            catalog.tables[at] = new;
        }
        (None, Some(name)) => {
            catalog.last_table_id += 1;
            catalog.tables.push(read_table(conn, name, catalog.last_table_id, None)?);
        }
    }
    Ok(())
}

/// Rereads indexes and views, which renames and drops change without naming them.
pub(crate) fn refresh_statements(conn: &Connection, catalog: &mut Catalog) -> Result<(), Error> {
    catalog.indexes.clear();
    catalog.views.clear();
    let mut objects = conn.prepare(
        "SELECT type = 'view', name, tbl_name, sql FROM main.sqlite_schema
         WHERE type IN ('index', 'view') AND sql IS NOT NULL ORDER BY rowid",
    )?;
    let mut rows = objects.query([])?;
    while let Some(row) = rows.next()? {
        let (name, table, sql): (String, String, String) = (row.get(1)?, row.get(2)?, row.get(3)?);
        if is_reserved(&table) {
            continue;
        }
        if row.get(0)? {
            catalog.views.push(View { name, sql });
        } else {
            let sql = crate::declared_index(crate::computed::resumed(&sql).unwrap_or(sql));
            catalog.indexes.push(Index { name, table, sql });
        }
    }
    Ok(())
}

/// Describes a table, keeping the column ids of `old`, which is one statement behind it.
pub(crate) fn read_table(
    conn: &Connection,
    name: &str,
    id: u32,
    old: Option<&Table>,
) -> Result<Table, Error> {
    let (name, sql): (String, String) = conn.query_row(
        "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table' AND name = ?1 COLLATE NOCASE",
        [name],
        |row| Ok((row.get(0)?, row.get(1)?)),
    )?;
    let strict = crate::syntax::is_strict(&sql);
    let mut columns = read_columns(conn, &name)?;
    let next_column_id = assign_ids(&mut columns, old);
    let key = read_key(conn, &name, &columns)?;
    Ok(Table { id, name, columns, key, strict, sql, next_column_id })
}

fn read_columns(conn: &Connection, table: &str) -> rusqlite::Result<Vec<Column>> {
    let sql =
        r#"SELECT name, type, "notnull", dflt_value, hidden FROM pragma_table_xinfo(?1, 'main')"#;
    conn.prepare(sql)?
        .query_map([table], |row| {
            Ok(Column {
                id: 0,
                name: row.get(0)?,
                declared_type: row.get(1)?,
                not_null: row.get(2)?,
                default: row.get(3)?,
                first_default: None,
                generated: match row.get(4)? {
                    2 => Some(Generated::Virtual),
                    3 => Some(Generated::Stored),
                    _ => None,
                },
            })
        })?
        .collect()
}

/// One statement renames a column in place, or adds or drops one and leaves the others' names.
fn assign_ids(columns: &mut [Column], old: Option<&Table>) -> u32 {
    let mut next = old.map_or(0, |old| old.next_column_id);
    let count = columns.len();
    for (at, column) in columns.iter_mut().enumerate() {
        let same = old.and_then(|old| match old.columns.len() == count {
            true => old.columns.get(at),
            false => old.column(&column.name),
        });
        column.id = same.map_or(next, |same| same.id);
        column.first_default = same.and_then(|same| same.first_default.clone());
        next += u32::from(same.is_none());
    }
    next
}

fn read_key(conn: &Connection, table: &str, columns: &[Column]) -> rusqlite::Result<Vec<KeyPart>> {
    let sql = r#"SELECT cid, upper(coll), "desc" FROM pragma_index_xinfo(?1, 'main') WHERE key"#;
    conn.prepare(sql)?
        .query_map([table], |row| {
            Ok(KeyPart {
                column: columns[row.get::<_, u32>(0)? as usize].id,
                collation: row.get(1)?,
                descending: row.get(2)?,
            })
        })?
        .collect()
}
