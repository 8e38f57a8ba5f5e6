//! Reads one value of a CSV or JSON file for a column.
//!
//! A value that would mean something else in the column's type is left as it is written, so that
//! [`changes`](super::changes) finds it, as it does in a SQLite file.

use anyhow::{Result, anyhow, ensure};
use meshrow_client::api::Value;
use meshrow_pg::{CsvField, column_type};
use meshrow_schema::{Affinity, Column, Table};
use meshrow_values::{Type, Zone, is_regular};
use rusqlite::Connection;

use super::changes::show;
use crate::cell::{Cell, NotUtf8};
use crate::output::{as_number, needs_quotes, unmarked};
use crate::terminal::remark;

/// A shorter list of small numbers may be SQLite's binary JSON by chance: `[12]` is that of `{}`.
const PLAIN_DOCUMENT_BYTES: usize = 8;

/// What a file as a whole says about its values.
#[derive(Clone, Copy, Default)]
pub struct Style {
    /// `meshrow query` could have printed it.
    pub is_export: bool,
    /// Its header has no quotes, so those of a value say that it is text.
    pub quotes_only_text: bool,
    /// Tabs separate its values. Many such files have no quoting at all.
    pub has_tabs: bool,
    /// Its rows end as those of `--format csv` do if a marked formula is in quotes.
    pub has_quoted_marks: bool,
}

pub struct Cells<'t> {
    pub column: &'t Column,
    kind: Option<Type>,
    affinity: Affinity,
    /// A constraint holds it to its type's one form.
    is_held: bool,
    /// The user has passed `--convert`.
    converts: bool,
    /// The file gives it a list of bytes that is plainly binary JSON.
    has_binary_json: bool,
    has_remarked: bool,
}

impl<'t> Cells<'t> {
    pub fn new(table: &Table, column: &'t Column, converts: bool) -> Self {
        let kind = column_type(&column.declared_type);
        Self {
            column,
            kind: kind.map(|it| if it.is_json() { Type::Json } else { it }),
            affinity: table.affinity(column),
            is_held: table.regular_columns().iter().any(|it| it.0.id == column.id),
            converts,
            has_binary_json: false,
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
        match NotUtf8::of_csv(&field.text).filter(|_| !field.is_quoted) {
            Some(text) => Ok(Cell::NotUtf8(text)),
            None => self.plain_of_csv(field, style).map(Cell::Plain),
        }
    }

    fn plain_of_csv(&mut self, field: &CsvField, style: Style) -> Result<Value> {
        let (text, is_text) = (field.text.as_str(), field.is_quoted && style.quotes_only_text);
        let is_plain = self.kind.is_none_or(|kind| kind == Type::Text);
        if let Some(kind) = self.kind.filter(|it| it.is_number() || it.has_one_form())
            && text.trim_ascii().is_empty()
        {
            if !style.is_export || self.converts || !kind.is_number() {
                return Ok(Value::Null);
            }
            self.remark_once("Keeping empty text, which --convert would make NULL");
            return Ok(text.into());
        }
        if style.has_tabs && is_text && is_plain && !needs_quotes(text) {
            let advice = "If the quotes are part of the value, save the file as CSV";
            return self.doubt(&format!("\"{text}\"").into(), text.into(), advice);
        }
        let may_have_marks = style.is_export || style.has_quoted_marks;
        if let Some(meant) = unmarked(field, style.has_quoted_marks).filter(|_| may_have_marks) {
            let advice = "If the ' only guards a spreadsheet, export with --format raw-csv";
            return self.doubt(&meant.into(), self.of_text(text)?, advice);
        }
        match (blob(text), self.kind) {
            (Some(bytes), Some(Type::Bytes)) if is_text && style.is_export => {
                self.doubt(&text.into(), bytes?, "If it is text, import it from JSON")
            }
            (Some(bytes), Some(Type::Bytes)) => bytes,
            (Some(Ok(bytes)), Some(Type::Text)) if style.is_export && !is_text => {
                self.doubt(&text.into(), bytes, "If it is text, put it in quotes")
            }
            (Some(Ok(bytes)), kind) if kind != Some(Type::Text) && !field.is_quoted => Ok(bytes),
            _ => {
                let value = self.of_text(text)?;
                if is_text && matches!(value, Value::Real(real) if real.is_infinite()) {
                    return self.doubt(&text.into(), value, "If it is text, import it from JSON");
                }
                let is_open = value.as_str().is_some() && self.affinity != Affinity::Text;
                Ok(as_number(text).filter(|_| is_open && !is_text).unwrap_or(value))
            }
        }
    }

    /// Looks at a value before any is [read](Self::of_json).
    pub fn preview_json(&mut self, raw: &str, conn: &Connection) -> Result<()> {
        if self.kind == Some(Type::Json)
            && !self.has_binary_json
            && let Some(bytes) = byte_list(raw).filter(|it| it.len() >= PLAIN_DOCUMENT_BYTES)
        {
            self.has_binary_json = is_binary_json(&bytes, conn)?;
        }
        Ok(())
    }

    pub fn of_json(&mut self, raw: &str, style: Style, conn: &Connection) -> Result<Cell> {
        match NotUtf8::of_json(raw) {
            Some(text) => Ok(Cell::NotUtf8(text)),
            None => self.plain_of_json(raw, style, conn).map(Cell::Plain),
        }
    }

    /// An export's value is read as a parameter over HTTP is. Any other is held to its column's type.
    fn plain_of_json(&mut self, raw: &str, style: Style, conn: &Connection) -> Result<Value> {
        if let Some(bytes) = byte_list(raw) {
            let advice = "If it is a blob, move it with meshrow dump";
            return match self.kind {
                Some(Type::Json) if style.is_export || self.has_binary_json => {
                    match is_binary_json(&bytes, conn)? {
                        true => Ok(bytes.into()),
                        false if style.is_export => self.doubt(&bytes.into(), raw.into(), advice),
                        false => Ok(raw.into()),
                    }
                }
                kind if style.is_export || kind == Some(Type::Bytes) => Ok(bytes.into()),
                None => {
                    self.doubt(&raw.into(), bytes.into(), "If it is a list, put it in a string")
                }
                Some(_) => self.of_text(raw),
            };
        }
        match (raw.as_bytes()[0], self.kind) {
            (b'n', _) => Ok(Value::Null),
            _ if style.is_export => Ok(serde_json::from_str(raw)?),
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
