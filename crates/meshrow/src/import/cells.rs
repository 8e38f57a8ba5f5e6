//! Reads one value of a CSV or JSON file for a column.
//!
//! A value that would mean something else in the column's type is left as it is written, so that
//! [`changes`](super::changes) finds it, as it does in a SQLite file.

use anyhow::{Result, anyhow, ensure};
use meshrow_client::api::Value;
use meshrow_pg::{CsvField, column_type};
use meshrow_schema::{Affinity, Column, Table};
use meshrow_values::{MAX_DIMENSIONS, Type, Zone, is_regular};
use rusqlite::Connection;
use serde_json::value::RawValue;

use super::changes::show;
use crate::cell::{Cell, NotUtf8};
use crate::output::{as_number, needs_quotes, unmarked};
use crate::terminal::remark;

/// A shorter list of small numbers may be SQLite's binary JSON by chance: `[12]` is that of `{}`.
const PLAIN_DOCUMENT_BYTES: usize = 8;

/// What wrote a file.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Writer {
    /// meshrow query, with --format json or raw-csv
    Query,
    /// COPY in its text format, where \N is NULL and a backslash begins an escape
    Copy,
    /// Any other program. Lists are lists, and backslashes and apostrophes are text
    Other,
}

/// What a file as a whole says about its values.
#[derive(Clone, Copy, Default)]
pub struct Style {
    /// Known by the user's word, or by the file's mark.
    pub writer: Option<Writer>,
    /// The writer is unknown, and could be `meshrow query`.
    pub may_be_export: bool,
    /// Its header has no quotes, so those of a value say that it is text.
    pub quotes_only_text: bool,
    /// Tabs separate its values. Many such files have no quoting at all.
    pub has_tabs: bool,
}

pub struct Cells<'t> {
    pub column: &'t Column,
    kind: Option<Type>,
    affinity: Affinity,
    /// A constraint holds it to its type's one form.
    is_held: bool,
    /// The user has passed `--convert`.
    converts: bool,
    has_remarked: bool,
}

impl<'t> Cells<'t> {
    pub fn holds_any_text(&self) -> bool {
        // A type that is not known here may be an enum's, or another name for text.
        !self.is_held
            && (self.affinity == Affinity::Text
                || matches!(self.kind, None | Some(Type::Name | Type::Text)))
    }

    pub fn new(table: &Table, column: &'t Column, converts: bool) -> Self {
        let kind = column_type(&column.declared_type);
        Self {
            column,
            kind: kind.map(|it| if it.is_json() { Type::Json } else { it }),
            affinity: table.affinity(column),
            is_held: table.regular_columns().iter().any(|it| it.0.id == column.id),
            converts,
            has_remarked: false,
        }
    }

    /// Whether `--format raw-csv` could have printed this for the column.
    pub fn may_be_exported(&self, field: &CsvField) -> bool {
        let (text, is_number) = (&field.text, as_number(&field.text).is_some());
        match self.kind {
            Some(Type::Bool) if self.is_held => is_number && !field.is_quoted,
            Some(kind) if self.is_held => is_regular(text, kind) && !field.is_quoted,
            _ if field.is_quoted && is_number && !text.ends_with("inf") => {
                matches!(self.affinity, Affinity::Text | Affinity::None)
            }
            _ if field.is_quoted => needs_quotes(text),
            Some(kind) if kind.is_number() => is_number || blob(text).is_some(),
            _ => true,
        }
    }

    pub fn of_csv(&mut self, field: &CsvField, style: Style) -> Result<Cell> {
        if style.writer == Some(Writer::Copy) {
            let bytes = blob(&field.text).filter(|_| self.kind == Some(Type::Bytes));
            return bytes.unwrap_or_else(|| self.of_csv_text(&field.text)).map(Cell::Plain);
        }
        match NotUtf8::of_csv(&field.text).filter(|_| !field.is_quoted) {
            Some(text) => Ok(Cell::NotUtf8(text)),
            None => self.plain_of_csv(field, style).map(Cell::Plain),
        }
    }

    fn plain_of_csv(&mut self, field: &CsvField, style: Style) -> Result<Value> {
        let (text, is_text) = (field.text.as_str(), field.is_quoted && style.quotes_only_text);
        let is_export = style.may_be_export || style.writer == Some(Writer::Query);
        let is_plain = self.kind.is_none_or(|kind| kind == Type::Text);
        if let Some(kind) = self.kind.filter(|it| it.is_number() || it.has_one_form())
            && text.trim_ascii().is_empty()
        {
            if !is_export || self.converts || !kind.is_number() {
                return Ok(Value::Null);
            }
            self.remark_once("Keeping empty text, which --convert would make NULL");
            return Ok(text.into());
        }
        if style.has_tabs && is_text && is_plain && !needs_quotes(text) {
            let advice = "If the quotes are part of the value, save the file as CSV";
            return self.doubt(&format!("\"{text}\"").into(), text.into(), advice);
        }
        if let Some(meant) = unmarked(field).filter(|_| style.may_be_export) {
            let advice = "If the ' only guards a spreadsheet, export with --format raw-csv, and \
                          import that with --written-by query";
            return self.doubt(&meant.into(), self.of_text(text)?, advice);
        }
        match (blob(text), self.kind) {
            (Some(bytes), Some(Type::Bytes)) if is_text && is_export => {
                self.doubt(&text.into(), bytes?, "If it is text, import it from JSON")
            }
            (Some(bytes), Some(Type::Bytes)) => bytes,
            (Some(Ok(bytes)), Some(Type::Text)) if is_export && !is_text => {
                self.doubt(&text.into(), bytes, "If it is text, put it in quotes")
            }
            (Some(Ok(bytes)), kind) if kind != Some(Type::Text) && !field.is_quoted => Ok(bytes),
            _ => {
                let value = self.of_csv_text(text)?;
                if is_text && matches!(value, Value::Real(real) if real.is_infinite()) {
                    return self.doubt(&text.into(), value, "If it is text, import it from JSON");
                }
                let is_open = value.as_str().is_some() && self.affinity != Affinity::Text;
                Ok(as_number(text).filter(|_| is_open && !is_text).unwrap_or(value))
            }
        }
    }

    pub fn of_json(&mut self, raw: &str, style: Style, conn: &Connection) -> Result<Cell> {
        match NotUtf8::of_json(raw) {
            Some(text) => Ok(Cell::NotUtf8(text)),
            None => self.plain_of_json(raw, style, conn).map(Cell::Plain),
        }
    }

    /// An export's value is read as a parameter over HTTP is. Any other is held to its column's type.
    fn plain_of_json(&mut self, raw: &str, style: Style, conn: &Connection) -> Result<Value> {
        let (bytes, is_json) = (byte_list(raw), self.kind == Some(Type::Json));
        let is_document = match &bytes {
            Some(bytes) if is_json => is_binary_json(bytes, conn)?,
            _ => false,
        };
        if style.writer == Some(Writer::Query) {
            return match bytes {
                Some(bytes) if is_json && !is_document => self.doubt(
                    &bytes.into(),
                    raw.into(),
                    "If it is a blob, move it with meshrow dump",
                ),
                _ => Ok(serde_json::from_str(raw)?),
            };
        }
        const ADVICE: &str =
            "Pass --written-by query if meshrow query printed the file, or else --written-by other";
        match (bytes, self.kind) {
            (Some(bytes), Some(Type::Bytes)) => Ok(bytes.into()),
            (Some(_), None) if style.writer.is_some() => Ok(raw.into()),
            (Some(bytes), None) => self.doubt(&raw.into(), bytes.into(), ADVICE),
            (Some(bytes), Some(kind)) if kind.element().is_none() => {
                let is_long = style.writer.is_none() && bytes.len() >= PLAIN_DOCUMENT_BYTES;
                let may_be_blob = match is_json {
                    true => is_document && (style.may_be_export || is_long),
                    false => style.may_be_export,
                };
                let list = self.of_text(raw)?;
                if may_be_blob { self.doubt(&bytes.into(), list, ADVICE) } else { Ok(list) }
            }
            _ => match self.of_json_value(raw)? {
                value @ (Value::Blob(_) | Value::Real(f64::INFINITY | f64::NEG_INFINITY))
                    if style.may_be_export && raw.starts_with('"') =>
                {
                    self.doubt(&serde_json::from_str(raw)?, value, ADVICE)
                }
                value => Ok(value),
            },
        }
    }

    fn of_json_value(&mut self, raw: &str) -> Result<Value> {
        match (raw.as_bytes()[0], self.kind) {
            (b'n', _) => Ok(Value::Null),
            (b'[', Some(Type::Array(element))) => {
                parse(&array_literal(raw, *element, 1)?, Type::Array(element))
            }
            (b'"', kind) => {
                let text: String = serde_json::from_str(raw)?;
                let bytes = blob(&text).filter(|_| kind == Some(Type::Bytes));
                bytes.unwrap_or_else(|| self.of_text(&text))
            }
            (_, None | Some(Type::Bytes)) => match serde_json::from_str(raw)? {
                real @ Value::Real(_) if !is_same_number(raw, &real) => {
                    self.doubt(&raw.into(), real, "To keep its digits, put it in a string")
                }
                value => Ok(value),
            },
            (b't' | b'f', Some(kind)) if kind.is_number() => Ok(serde_json::from_str(raw)?),
            _ => self.of_text(raw),
        }
    }

    /// A spreadsheet may write a thousand as `1.000`.
    fn of_csv_text(&self, text: &str) -> Result<Value> {
        let parts = text.trim_ascii().trim_start_matches('-').split_once('.');
        let is_grouped =
            parts.is_some_and(|(head, tail)| tail == "000" && head.len() <= 3 && head != "0");
        ensure!(
            !is_grouped || !self.kind.is_some_and(Type::is_integer),
            "the point in \"{text}\" may separate thousands. Write the number without one"
        );
        self.of_text(text)
    }

    /// Refuses text that is not of the column's type.
    fn of_text(&self, text: &str) -> Result<Value> {
        let is_free = |kind| {
            matches!(kind, Type::Text | Type::Bytes)
                || !self.is_held && matches!(kind, Type::Timestamp | Type::Date)
        };
        let Some(kind) = self.kind.filter(|&kind| !is_free(kind)) else { return Ok(text.into()) };
        // This is how JSON spells an infinity.
        if kind.is_float() && ["9e999", "-9e999"].contains(&text) {
            return Ok(Value::Real(text.parse()?));
        }
        // SQLite keeps it even in a column of integers or booleans, as after `round(-0.3)`.
        if text == "-0.0" && (kind.is_number() || kind == Type::Bool) {
            return Ok(Value::Real(-0.0));
        }
        let whole = kind.is_integer().then(|| without_fraction(text)).flatten();
        let text = whole.as_deref().unwrap_or(text);
        let value = parse(text, kind)?;
        let is_same = kind == Type::Bool || kind.is_number() && is_same_number(text, &value);
        Ok(if is_same { value } else { text.into() })
    }

    /// For a value that may be meant as either. Only `--convert` takes it, for the second.
    fn doubt(&mut self, first: &Value, second: Value, advice: &str) -> Result<Value> {
        let [from, to] = [first, &second].map(show);
        ensure!(
            self.converts,
            "{from} would become {to}. {advice}. To accept that, pass --convert"
        );
        self.remark_once(&format!("Converting values such as {from} to {to}"));
        Ok(second)
    }

    fn remark_once(&mut self, text: &str) {
        if !std::mem::replace(&mut self.has_remarked, true) {
            remark(format!("{text}, in column {}", self.column.name));
        }
    }
}

fn parse(text: &str, kind: Type) -> Result<Value> {
    meshrow_values::parse(text, kind, &Zone::default()).map_err(|error| anyhow!(error.message))
}

/// The digits of a whole number that was written as a real, such as `1200.0` or `1.2e3`. From twelve
/// digits on, an exponent means that a spreadsheet has rounded it.
fn without_fraction(text: &str) -> Option<String> {
    let text = text.trim_ascii();
    if text.contains(['e', 'E']) {
        let real = text.parse().ok().filter(|it: &f64| it.fract() == 0.0 && it.abs() < 1e11)?;
        return is_same_number(text, &Value::Real(real)).then(|| format!("{real:.0}"));
    }
    let (whole, fraction) = text.split_once('.')?;
    fraction.bytes().all(|it| it == b'0').then(|| whole.to_owned())
}

/// A JSON list, spelt as an array is for PostgreSQL.
fn array_literal(raw: &str, element: Type, depth: usize) -> Result<String> {
    ensure!(depth <= MAX_DIMENSIONS, "an array has at most {MAX_DIMENSIONS} dimensions");
    let spell = |item: &RawValue| {
        let text = match item.get().as_bytes()[0] {
            b'n' => return Ok("NULL".to_owned()),
            _ if element.is_json() => item.get().to_owned(),
            b'[' => return array_literal(item.get(), element, depth + 1),
            b'"' => serde_json::from_str(item.get())?,
            _ => item.get().to_owned(),
        };
        Ok(format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\"")))
    };
    let items = serde_json::from_str::<Vec<&RawValue>>(raw)?.into_iter().map(spell);
    Ok(format!("{{{}}}", items.collect::<Result<Vec<_>>>()?.join(",")))
}

/// Reads `x'00ff'` and `\x00ff`, as `meshrow query` prints a blob. Nothing for other text.
fn blob(text: &str) -> Option<Result<Value>> {
    let quoted = || text.strip_prefix(['x', 'X'])?.strip_prefix('\'')?.strip_suffix('\'');
    let digits = text.strip_prefix("\\x").or_else(quoted)?;
    Some(parse(&format!("\\x{digits}"), Type::Bytes))
}

fn byte_list(raw: &str) -> Option<Vec<u8>> {
    raw.starts_with('[').then(|| serde_json::from_str(raw).ok())?
}

fn is_binary_json(bytes: &[u8], conn: &Connection) -> Result<bool> {
    Ok(conn.prepare_cached("SELECT json_valid(?, 8)")?.query_row([bytes], |row| row.get(0))?)
}

/// Whether the number says all that its text does. `007` and `+49` may be a code and a phone's prefix.
fn is_same_number(text: &str, number: &Value) -> bool {
    let text = text.trim_ascii();
    let is_padded =
        matches!(text.trim_start_matches(['+', '-']).as_bytes(), [b'0', b'0'..=b'9', ..]);
    let integer = text.parse::<i64>().ok();
    if is_padded || integer.is_some() && text.starts_with('+') {
        return false;
    }
    let digits = |text: &str| {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.replace(|it: char| !it.is_ascii_digit(), "").trim_matches('0').to_owned()
    };
    match (number, integer) {
        (Value::Integer(_), _) => true,
        (Value::Real(real), Some(integer)) => *real as i128 == i128::from(integer),
        (Value::Real(real), None) => {
            let given = digits(text);
            let places = given.len().clamp(1, 1000) - 1;
            given == digits(&format!("{real:e}")) || given == digits(&format!("{real:.places$e}"))
        }
        _ => false,
    }
}
