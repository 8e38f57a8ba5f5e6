//! Puts the rows of a CSV or JSON file into a private SQLite file, whose columns convert nothing.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use meshrow_client::api::Value;
use meshrow_pg::{Csv, CsvField};
use meshrow_schema::{Column, Table, quote};
use rusqlite::{Connection, ErrorCode, params_from_iter};
use serde::de::{Deserialize, Deserializer, Error, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::cells::{Cells, Style, Writer};
use super::script::start_of;
use crate::cell::{Cell, NotUtf8};
use crate::output::EXPORT_END;
use crate::terminal::remark;

const HEADER_BYTES: usize = 256 << 10;
const EXTENSIONS: [&str; 5] = ["csv", "tsv", "json", "jsonl", "ndjson"];

type Object<'a> = BTreeMap<String, &'a RawValue>;

/// An object that has no name twice. A plain map would keep only the last value.
#[derive(Default)]
struct Row<'a>(Object<'a>);

impl<'a> Deserialize<'a> for Row<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'a> Visitor<'a> for Row<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, raw)) = map.next_entry::<String, _>()? {
            if self.0.contains_key(&name) {
                return Err(A::Error::custom(format!("it has column {name} twice")));
            }
            self.0.insert(name, raw);
        }
        Ok(self)
    }
}

pub fn has_extension(path: &Path) -> bool {
    path.extension().is_some_and(|own| EXTENSIONS.iter().any(|it| own.eq_ignore_ascii_case(it)))
}

/// No database starts as text, however it is damaged or cut.
pub fn is_text(path: &Path) -> Result<bool> {
    let text = start_of(path, 4 << 10)?;
    Ok(!text.is_empty() && !text.contains('\0'))
}

/// Whether the file begins with a line that names columns of the table, and so is no script.
pub fn has_header(path: &Path, table: &Table) -> Result<bool> {
    let text = start_of(path, HEADER_BYTES)?;
    let is_statement = text.lines().next().is_some_and(|line| line.contains(';'));
    let names = Csv::new(text, |name| table.column(name).is_some()).names;
    Ok(names.len() > usize::from(is_statement) && names.iter().all(|it| table.column(it).is_some()))
}

/// The table to fill, and the flags of the import.
#[derive(Clone, Copy)]
pub struct Filling<'t> {
    pub table: &'t Table,
    pub replaces: bool,
    pub converts: bool,
    pub writer: Option<Writer>,
}

impl<'t> Filling<'t> {
    fn cells(self, name: &str) -> Result<Cells<'t>> {
        Ok(Cells::new(self.table, column(self.table, name)?, self.converts))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Notation {
    Csv,
    Json,
}

pub fn stage(text: String, filling: Filling, database: &Path) -> Result<Notation> {
    let conn = super::script::open(database)?;
    conn.execute_batch("BEGIN")?;
    let _bar = meshrow_progress::stage("Reading the file".into(), None);
    let notation = match text.trim_start().as_bytes() {
        [b'[', ..] => {
            let items: Vec<&RawValue> = serde_json::from_str(&text)?;
            let is_marked = text.trim_end().ends_with(EXPORT_END);
            let writer = filling.writer.or(is_marked.then_some(Writer::Query));
            let may_be_export = writer.is_none() && has_layout_of_export(&text, &items);
            let style = Style { writer, may_be_export, ..Style::default() };
            stage_objects(&conn, filling, style, || {
                items.iter().map(|it| serde_json::from_str(it.get()))
            })?;
            Notation::Json
        }
        [b'{', ..] => {
            stage_objects(
                &conn,
                filling,
                Style { writer: filling.writer, ..Style::default() },
                || serde_json::Deserializer::from_str(&text).into_iter(),
            )?;
            Notation::Json
        }
        _ => {
            // The marker with which COPY may end its rows does not count.
            let has_backslash = text.trim_end().trim_end_matches("\n\\.").contains('\\');
            let csv = Csv::new(text, |it| filling.table.column(it).is_some());
            stage_csv(&conn, filling, csv, has_backslash)?;
            Notation::Csv
        }
    };
    conn.execute_batch("COMMIT")?;
    Ok(notation)
}

fn stage_csv(conn: &Connection, filling: Filling, mut csv: Csv, has_backslash: bool) -> Result<()> {
    let writer = filling.writer;
    if writer == Some(Writer::Copy) {
        csv = csv.with_escapes();
    } else if writer.is_none()
        && let Some(line) = csv.first_escape()
    {
        ensure!(
            filling.converts,
            "line {line} has a backslash, which may begin an escape of COPY's text format, such as \
             \\N for NULL. Pass --written-by copy to read escapes, or --written-by other to keep \
             backslashes"
        );
        remark(format!("Keeping backslashes as they are, as in line {line}"));
    }
    let cells = csv.names.iter().map(|name| filling.cells(name)).collect::<Result<Vec<_>>>();
    let mut cells = cells.context("its first line must name the columns")?;
    let columns = Vec::from_iter(cells.iter().map(|it| it.column));
    create(conn, filling.table, &columns)?;
    if writer.is_none()
        && !has_backslash
        && csv.delimiter() == b'\t'
        && let Some(line) = first_doubtful_blank(&csv, &cells)?
    {
        ensure!(
            filling.converts,
            "line {line} has an empty field, which is empty text in COPY's text format, and NULL in \
             any other. Pass --written-by copy for empty text, or --written-by other for NULL"
        );
        remark(format!("Taking empty fields for NULL, as in line {line}"));
    }
    let may_be_exported = |_, row: Vec<Option<CsvField>>| {
        Ok(row
            .iter()
            .zip(&cells)
            .all(|it| it.0.as_ref().is_none_or(|own| it.1.may_be_exported(own))))
    };
    let style = Style {
        writer,
        may_be_export: writer.is_none()
            && csv.delimiter() == b','
            && !csv.quotes_names
            && csv.read(may_be_exported)?,
        quotes_only_text: !csv.quotes_names,
        has_tabs: csv.delimiter() == b'\t' && writer != Some(Writer::Copy),
    };
    let sql = insert(filling.table, &columns);
    csv.read(|line, row| {
        ensure!(
            !style.has_tabs || !joins_rows(&row),
            "line {line}: quotes join lines that are whole rows by themselves. If the quotes are \
             part of the values, save the file as CSV"
        );
        let value = |(field, cells): (&Option<CsvField>, &mut Cells)| {
            let value =
                field.as_ref().map_or(Ok(Cell::Plain(Value::Null)), |it| cells.of_csv(it, style));
            value
                .map_err(|error| anyhow!("column {:?}: {error}, in line {line}", cells.column.name))
        };
        let values = row.iter().zip(&mut cells).map(value).collect::<Result<Vec<_>>>()?;
        let is_filler = values.len() > 1 && values.iter().all(|it| *it == Cell::Plain(Value::Null));
        if !is_filler {
            add(conn, &sql, &values).with_context(|| format!("line {line}"))?;
        }
        Ok(true)
    })?;
    Ok(())
}

/// The first line with an empty field, unless one shows that `COPY` did not write the file: it leaves
/// only text empty.
fn first_doubtful_blank(csv: &Csv, cells: &[Cells]) -> Result<Option<u64>> {
    let mut first = None;
    let may_be_copys = csv.read(|line, row| {
        let mut blanks = row.iter().zip(cells).filter(|it| it.0.is_none()).peekable();
        first = first.or(blanks.peek().map(|_| line));
        Ok(blanks.all(|it| it.1.holds_any_text()))
    })?;
    Ok(first.filter(|_| may_be_copys))
}

/// Whether a row spans lines that each have a tab for every column, as in a file with no quoting.
fn joins_rows(row: &[Option<CsvField>]) -> bool {
    let texts = || row.iter().map(|field| field.as_ref().map_or("", |it| &it.text));
    let is_row = |line: &str| line.is_empty() || line.matches('\t').count() + 1 >= row.len();
    texts().any(|text| text.contains(['\n', '\r']))
        && Vec::from_iter(texts()).join("\t").split(['\n', '\r']).all(is_row)
}

/// Whether an array is spelt as `meshrow query` printed one up to 0.5.0, with no [`EXPORT_END`]: a row
/// to a line, and no spaces but after a single row.
fn has_layout_of_export(text: &str, items: &[&RawValue]) -> bool {
    let end = if items.len() == 1 { " ]" } else { "]" };
    let is_printed = |(line, item): (&str, &&RawValue)| {
        let object: Object = serde_json::from_str(item.get()).ok()?;
        let mut length = 1;
        for (name, raw) in object {
            let plain = || serde_json::from_str(raw.get()).ok().map(Cell::Plain);
            let value = NotUtf8::of_json(raw.get()).map(Cell::NotUtf8).or_else(plain)?;
            (serde_json::to_string(&value).ok()? == raw.get()).then_some(())?;
            length += serde_json::to_string(&name).ok()?.len() + raw.get().len() + 2;
        }
        let row = line.strip_suffix(',').or_else(|| line.strip_suffix(end))?;
        (row == item.get() && length == item.get().len()).then_some(())
    };
    text.starts_with('[') && text[1..].lines().zip(items).all(|pair| is_printed(pair).is_some())
}

/// A column that only some of the objects have gets its default in the others.
fn stage_objects<'a, I: Iterator<Item = serde_json::Result<Row<'a>>>>(
    conn: &Connection,
    filling: Filling,
    style: Style,
    objects: impl Fn() -> I,
) -> Result<()> {
    let Filling { table, replaces, .. } = filling;
    let each = |take: &mut dyn FnMut(Object) -> Result<()>| {
        (1_u64..).zip(objects()).try_for_each(|(number, object)| {
            object
                .map_err(Into::into)
                .and_then(|row| take(row.0))
                .with_context(|| format!("row {number}"))
        })
    };
    let mut known = BTreeMap::new();
    each(&mut |object| {
        for name in object.into_keys() {
            if !known.contains_key(&name) {
                known.insert(name.clone(), filling.cells(&name)?);
            }
        }
        Ok(())
    })?;
    // An empty array is the export of an empty table.
    let is_empty = objects().next().is_none();
    let is_given = |it: &&Column| is_empty || known.values().any(|own| own.column.id == it.id);
    let given = Vec::from_iter(table.columns.iter().filter(is_given));
    create(conn, table, &given)?;
    each(&mut |object| {
        let columns = Vec::from_iter(object.keys().map(|name| known[name].column));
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
            let cells = known.get_mut(name).expect("each name has been seen");
            cells.of_json(raw.get(), style, conn).with_context(|| format!("column {name}"))
        };
        add(conn, &insert(table, &columns), &object.iter().map(value).collect::<Result<Vec<_>>>()?)
    })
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

fn create(conn: &Connection, table: &Table, columns: &[&Column]) -> Result<()> {
    ensure!(!columns.is_empty(), "it has no rows");
    check_distinct(columns)?;
    let define = |column: &&Column| {
        let default = column.default.as_deref().unwrap_or("NULL");
        let is_word = meshrow_schema::lexer::tokens(default).count() == 1;
        let default = if is_word { default.to_owned() } else { format!("({default})") };
        format!("{} DEFAULT {default}", quote(&column.name))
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

fn add(conn: &Connection, sql: &str, values: &[Cell]) -> Result<()> {
    match conn.prepare_cached(sql)?.execute(params_from_iter(values.iter().map(Cell::as_sqlite))) {
        Err(rusqlite::Error::SqliteFailure(code, Some(message)))
            if code.code == ErrorCode::ConstraintViolation =>
        {
            let is_repeat = message.starts_with("UNIQUE");
            bail!(if is_repeat { "an earlier row has the same key" } else { "its key is missing" })
        }
        outcome => Ok(outcome.map(drop)?),
    }
}
