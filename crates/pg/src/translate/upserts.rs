//! Makes an upsert fail if it meets a row that it has already written, as PostgreSQL does.

use meshrow_schema::{Column, KeyPart, Table, quote};

/// A key's value in the form in which equal ones are the same.
fn folded(value: &str, part: &KeyPart) -> String {
    match &*part.collation {
        "NOCASE" => format!("iif(typeof({value}) = 'text', lower({value}), {value})"),
        "RTRIM" => format!("iif(typeof({value}) = 'text', rtrim({value}), {value})"),
        _ => value.to_owned(),
    }
}

/// The query `rows`, failing at a key that it has given before. Under a condition that counts only
/// for a new key, since the first may have left a stored row alone. The query's columns are for
/// `given`, and `name` names each by its place.
pub(super) fn without_repeats(
    rows: String,
    name: fn(usize) -> String,
    (table, given): (&Table, &[&Column]),
    has_condition: bool,
) -> String {
    let (mut key, mut tests) = (String::new(), Vec::new());
    for (part, column) in table.key.iter().zip(table.key_columns()) {
        let default = column.default.as_deref().unwrap_or("NULL");
        let value = match given.iter().position(|it| it.id == column.id) {
            Some(at) => format!("\"#rows\".{}", name(at)),
            None if default.to_ascii_lowercase().contains("random") => return rows,
            None => format!("({default})"),
        };
        key += &format!(", {}", folded(&value, part));
        tests.push(format!("\"#k\".{} = {value} COLLATE {}", quote(&column.name), part.collation));
    }
    let (table, tests) = (quote(&table.name), tests.join(" AND "));
    let writes = match has_condition {
        true => format!("NOT EXISTS (SELECT 1 FROM {table} AS \"#k\" WHERE {tests})"),
        false => "1".to_owned(),
    };
    // The limit keeps SQLite from computing a value again for the test.
    format!(
        "SELECT * FROM (SELECT * FROM ({rows}) LIMIT -1 OFFSET 0) AS \"#rows\" \
         WHERE pg_once(0, {writes}{key}) >= 0"
    )
}

/// The condition of `DO UPDATE`, failing at a row for which it has held before.
pub(super) fn holding_once(condition: &str, table: &Table) -> String {
    let value = |(part, column): (&KeyPart, &Column)| {
        folded(&format!("{}.{}", quote(&table.name), quote(&column.name)), part)
    };
    let key: Vec<_> = table.key.iter().zip(table.key_columns()).map(value).collect();
    format!("pg_once(0, {condition} IS TRUE, {})", key.join(", "))
}
