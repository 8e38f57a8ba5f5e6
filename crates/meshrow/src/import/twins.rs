//! Finds a key of a CSV or JSON file that the fleet holds under another reading of the same text.
//!
//! `COPY` reads `7` as text for a column without a type, and respells an address. So a table that it
//! has filled would get each such row a second time from the same file.

use std::collections::HashMap;

use anyhow::{Result, bail};
use meshrow_client::Client;
use meshrow_client::api::Value;
use meshrow_pg::column_type;
use meshrow_schema::{Catalog, quote};
use meshrow_values::{Type, Zone, from_sqlite, parse};

use super::changes::show;
use super::records::Notation;
use super::source::Source;

pub async fn check(client: &Client, source: &Source, live: &Catalog) -> Result<()> {
    let (Some(notation), [table]) = (source.notation, &source.tables[..]) else { return Ok(()) };
    let Some(target) = live.table(&table.name) else { return Ok(()) };
    for column in target.key_columns().filter(|it| table.has(&it.name)) {
        let kind = column_type(&column.declared_type).unwrap_or(Type::Text);
        // These store every reading alike.
        if kind.is_number() || target.regular_columns().iter().any(|it| it.0.id == column.id) {
            continue;
        }
        let sql = format!("SELECT {} FROM {}", quote(&column.name), quote(&table.name));
        let twins = other_readings(source, &sql, kind, notation)?;
        if twins.is_empty() {
            continue;
        }
        let mut rows = client.query(sql.as_str()).await?;
        while let Some(row) = rows.next().await? {
            if let Some(own) = twins.get(&identity(&row[0])) {
                bail!(
                    "column {} is in the key, and the file has {} where the table has {}, so that \
                     row would be stored twice. Write such keys as meshrow query prints them with \
                     --format raw-csv or json. To add them as other rows, pass --convert",
                    column.name,
                    show(own),
                    show(&row[0])
                );
            }
        }
    }
    Ok(())
}

/// The values that `sql` finds in the file, each under the [`identity`] of what `COPY` would make of it.
/// A file that has both means two keys, so those are left out.
fn other_readings(
    source: &Source,
    sql: &str,
    kind: Type,
    notation: Notation,
) -> Result<HashMap<String, Value>> {
    let (mut twins, zone) = (HashMap::new(), Zone::default());
    let mut query = source.conn.prepare(sql)?;
    let read = |row: &rusqlite::Row| row.get_ref(0).map(from_sqlite);
    for own in query.query_map([], read)? {
        let own = own?;
        let text = match &own {
            Value::Text(text) => text.clone(),
            Value::Integer(_) | Value::Real(_) if notation == Notation::Csv => own.to_string(),
            _ => continue,
        };
        let other = parse(&text, kind, &zone).ok().filter(|it| *it != own);
        twins.extend(other.map(|it| (identity(&it), own)));
    }
    if !twins.is_empty() {
        for own in query.query_map([], read)? {
            twins.remove(&identity(&own?));
        }
    }
    Ok(twins)
}

/// Equal only for the same value of the same type.
fn identity(value: &Value) -> String {
    format!("{value:?}")
}
