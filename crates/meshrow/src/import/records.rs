//! Puts the rows of a CSV or JSON file into a private SQLite file, typed as a table of the fleet is.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use encoding_rs::UTF_8;
use meshrow_client::api::Value;
use meshrow_pg::{Csv, column_type};
use meshrow_schema::{Column, Table, quote};
use meshrow_values::{Type, Zone, as_sqlite};
use rusqlite::{Connection, ErrorCode, params_from_iter};
use serde_json::value::RawValue;

const EXTENSIONS: [&str; 5] = ["csv", "tsv", "json", "jsonl", "ndjson"];

type Object<'a> = std::collections::BTreeMap<String, &'a RawValue>;

pub fn has_extension(path: &Path) -> bool {
    path.extension().is_some_and(|own| EXTENSIONS.iter().any(|it| own.eq_ignore_ascii_case(it)))
}

/// No database starts as text, however it is damaged or cut.
pub fn is_text(path: &Path) -> Result<bool> {
    let mut start = Vec::new();
    File::open(path)?.take(4096).read_to_end(&mut start)?;
    let (text, ..) = UTF_8.decode(&start);
    Ok(!text.is_empty() && !text.contains('\0'))
}

pub fn stage(text: String, table: &Table, replaces: bool, database: &Path) -> Result<()> {
    let conn = super::script::open(database)?;
    conn.execute_batch("BEGIN")?;
    let _bar = meshrow_progress::stage("Reading the file".into(), None);
    match text.trim_start().as_bytes() {
        [b'[', ..] => {
            let items: Vec<&RawValue> = serde_json::from_str(&text)?;
            stage_objects(&conn, table, replaces, || {
                items.iter().map(|it| serde_json::from_str(it.get()))
            })?;
        }
        [b'{', ..] => {
            stage_objects(&conn, table, replaces, || {
                serde_json::Deserializer::from_str(&text).into_iter()
            })?;
        }
        _ => stage_csv(&conn, table, Csv::new(text, |name| table.column(name).is_some()))?,
    }
    Ok(conn.execute_batch("COMMIT")?)
}

fn stage_csv(conn: &Connection, table: &Table, csv: Csv) -> Result<()> {
    let columns = csv.names.iter().map(|name| column(table, name)).collect::<Result<Vec<_>>>();
    let columns = columns.context("its first line must name the columns")?;
    create(conn, table, &columns)?;
    let is_blob = |column: &Column| kind(column) == Some(Type::Bytes);
    let kinds = Vec::from_iter(columns.iter().map(|it| kind(it).filter(|_| !is_blob(it))));
    let unread = Vec::from_iter(columns.iter().map(|it| (is_local_time(it), is_blob(it))));
    let sql = insert(table, &columns);
    csv.read(&kinds, |(line, mut values)| {
        for (value, unread) in values.iter_mut().zip(&unread) {
            match (value.as_str(), unread) {
                (Some(time), (true, _)) if time.trim().is_empty() => *value = Value::Null,
                (Some(text), (_, true)) => {
                    *value = blob(text).with_context(|| format!("line {line}"))?
                }
                _ => {}
            }
        }
        add(conn, &sql, &values).with_context(|| format!("line {line}"))
    })
}

/// Takes `x'00ff'`, as `meshrow query` prints a blob, and PostgreSQL's forms.
fn blob(text: &str) -> Result<Value> {
    let digits =
        text.strip_prefix(['x', 'X']).and_then(|it| it.strip_prefix('\'')?.strip_suffix('\''));
    parse(&digits.map_or_else(|| text.to_owned(), |it| format!("\\x{it}")), Type::Bytes)
}

fn parse(text: &str, kind: Type) -> Result<Value> {
    meshrow_values::parse(text, kind, &Zone::default()).map_err(|error| anyhow!(error.message))
}

/// A column that only some of the objects have gets its default in the others.
fn stage_objects<'a, I: Iterator<Item = serde_json::Result<Object<'a>>>>(
    conn: &Connection,
    table: &Table,
    replaces: bool,
    objects: impl Fn() -> I,
) -> Result<()> {
    let each = |take: &mut dyn FnMut(Object) -> Result<()>| {
        (1_u64..).zip(objects()).try_for_each(|(number, object)| {
            object.map_err(Into::into).and_then(&mut *take).with_context(|| format!("row {number}"))
        })
    };
    let mut known = std::collections::BTreeMap::new();
    each(&mut |object| {
        object.into_keys().try_for_each(|name| {
            let column = column(table, &name)?;
            known.entry(name).or_insert_with(|| (column, kind(column)));
            Ok(())
        })
    })?;
    let is_given = |column: &&Column| known.values().any(|it| it.0.id == column.id);
    let given = Vec::from_iter(table.columns.iter().filter(is_given));
    create(conn, table, &given)?;
    each(&mut |object| {
        let columns = Vec::from_iter(object.keys().map(|name| known[name].0));
        ensure!(!columns.is_empty(), "it has no values");
        check_distinct(&columns)?;
        let lacks = |it: &&&Column| replaces && columns.iter().all(|own| own.id != it.id);
        if let Some(Column { name, .. }) = given.iter().find(lacks) {
            bail!(
                "it lacks {name}, which other rows have, so --replace would reset that value. Give \
                 every row the same keys"
            );
        }
        let value = |(name, raw): (&String, &&RawValue)| {
            from_json(raw.get(), known[name].1).with_context(|| format!("column {name}"))
        };
        add(conn, &insert(table, &columns), &object.iter().map(value).collect::<Result<Vec<_>>>()?)
    })
}

/// Reads a value as a parameter over HTTP is read, and then holds it to its column's type.
fn from_json(raw: &str, kind: Option<Type>) -> Result<Value> {
    let text = match (raw.as_bytes()[0], kind) {
        (b'"', Some(_)) => serde_json::from_str(raw)?,
        (b'n', _) | (_, None | Some(Type::Bytes)) => return Ok(serde_json::from_str(raw)?),
        (b't' | b'f', Some(kind)) if kind.is_number() => return Ok(serde_json::from_str(raw)?),
        _ => raw.to_owned(),
    };
    parse(&text, kind.unwrap_or(Type::Text))
}

fn column<'t>(table: &'t Table, name: &str) -> Result<&'t Column> {
    table.column(name).with_context(|| {
        let names = Vec::from_iter(table.columns.iter().map(|it| it.name.as_str())).join(", ");
        let name = String::from_iter(name.chars().take(80));
        format!("{} has no column {name:?}. It has {names}", table.name)
    })
}

fn check_distinct(columns: &[&Column]) -> Result<()> {
    let is_repeat = |at: &usize| columns[..*at].iter().any(|it| it.id == columns[*at].id);
    let Some(at) = (0..columns.len()).find(is_repeat) else { return Ok(()) };
    bail!("it has column {} twice", columns[at].name)
}

/// Such a value stays as it is written, so that the import can tell whether it would lose a zone.
fn is_local_time(column: &Column) -> bool {
    matches!(column_type(&column.declared_type), Some(Type::Timestamp | Type::Date))
}

/// The type that a column's values are read as.
fn kind(column: &Column) -> Option<Type> {
    let kind = column_type(&column.declared_type).filter(|_| !is_local_time(column))?;
    Some(if kind.is_json() { Type::Json } else { kind })
}

/// A column gets its type only if SQLite would change no value for it. Others are judged later.
fn create(conn: &Connection, table: &Table, columns: &[&Column]) -> Result<()> {
    ensure!(!columns.is_empty(), "it has no rows");
    check_distinct(columns)?;
    let define = |column: &&Column| {
        let is_exact = kind(column).is_some_and(|it| ![Type::Json, Type::Numeric].contains(&it));
        let declared = if is_exact { column.declared_type.as_str() } else { "" };
        let default = column.default.as_deref().unwrap_or("NULL");
        let is_word = meshrow_schema::lexer::tokens(default).count() == 1;
        let default = if is_word { default.to_owned() } else { format!("({default})") };
        format!("{} {declared} DEFAULT {default}", quote(&column.name))
    };
    let part = |(column, part): (&Column, &meshrow_schema::KeyPart)| {
        let is_given = columns.iter().any(|it| it.id == column.id);
        is_given.then(|| format!("{} COLLATE {}", quote(&column.name), part.collation))
    };
    let key: Option<Vec<_>> = table.key_columns().zip(&table.key).map(part).collect();
    let key = key.map(|parts| format!("PRIMARY KEY ({})", parts.join(", ")));
    let options = if key.is_some() { "WITHOUT ROWID" } else { "" };
    let items = Vec::from_iter(columns.iter().map(define).chain(key)).join(", ");
    Ok(conn.execute_batch(&format!("CREATE TABLE {} ({items}) {options}", quote(&table.name)))?)
}

fn insert(table: &Table, columns: &[&Column]) -> String {
    let names = Vec::from_iter(columns.iter().map(|it| quote(&it.name))).join(", ");
    let values = vec!["?"; columns.len()].join(", ");
    format!("INSERT INTO {} ({names}) VALUES ({values})", quote(&table.name))
}

fn add(conn: &Connection, sql: &str, values: &[Value]) -> Result<()> {
    match conn
        .prepare_cached(sql)?
        .execute(params_from_iter(values.iter().map(|it| as_sqlite(it.as_ref()))))
    {
        Err(rusqlite::Error::SqliteFailure(code, Some(message)))
            if code.code == ErrorCode::ConstraintViolation =>
        {
            let is_repeat = message.starts_with("UNIQUE");
            bail!(if is_repeat { "an earlier row has the same key" } else { "its key is missing" })
        }
        outcome => Ok(outcome.map(drop)?),
    }
}
