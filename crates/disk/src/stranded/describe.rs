//! Shows a row change as SQL, for people to read. Long values are cut short.

use meshrow_core::rows::{Effect, Op, Value};
use meshrow_schema::Catalog;

const LONGEST_TEXT: usize = 200;
const LONGEST_BLOB: usize = 32;

pub fn effect(catalog: &Catalog, effect: &Effect) -> String {
    let Some(table) = catalog.table_by_id(effect.table) else {
        let values = effect.key.iter().chain(effect.cells.iter().map(|(_, value)| value));
        let values = values.map(literal).collect::<Vec<_>>().join(", ");
        return format!("-- {:?} in a table that is dropped or unknown: {values}", effect.op);
    };
    let key = table.key_columns().map(|column| &column.name).zip(&effect.key);
    let cells = effect.cells.iter().filter(|(id, _)| effect.op == Op::Update || !table.is_key(*id));
    let cells = cells.filter_map(|(id, value)| Some((&table.column_by_id(*id)?.name, value)));
    let equal = |(name, value): (&String, &Value)| format!("{name} = {}", literal(value));
    let name = &table.name;
    if effect.op == Op::Insert {
        let (names, values): (Vec<_>, Vec<_>) =
            key.chain(cells).map(|(name, value)| (name.as_str(), literal(value))).unzip();
        return format!("INSERT INTO {name} ({}) VALUES ({})", names.join(", "), values.join(", "));
    }
    let filter = key.map(equal).collect::<Vec<_>>().join(" AND ");
    if effect.op == Op::Delete {
        return format!("DELETE FROM {name} WHERE {filter}");
    }
    format!("UPDATE {name} SET {} WHERE {filter}", cells.map(equal).collect::<Vec<_>>().join(", "))
}

pub fn literal(value: &Value) -> String {
    let more = |bytes: &[u8], longest| if bytes.len() > longest { "…" } else { "" };
    match value {
        Value::Null => "NULL".into(),
        Value::Integer(number) => number.to_string(),
        Value::Real(number) => format!("{number:?}"),
        Value::Text(text) => {
            let start = String::from_utf8_lossy(&text[..text.len().min(LONGEST_TEXT)]);
            format!("'{}{}'", start.replace('\'', "''"), more(text, LONGEST_TEXT))
        }
        Value::Blob(blob) => {
            let hex = const_hex::display(&blob[..blob.len().min(LONGEST_BLOB)]);
            format!("x'{hex}{}'", more(blob, LONGEST_BLOB))
        }
    }
}
