//! Turns a statement's rows into `DataRow` messages, and settles its columns' types.
//!
//! A SQLite column can hold any kind of value. The whole result is encoded before it is described,
//! so in text format a column's type widens to fit what it holds. Once a type is promised, by a
//! description or by binary format, a value that does not fit is an error.

use std::borrow::Cow;
use std::io::Write;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use meshrow_api::{ApiError, Code, Value, ValueRef};
use meshrow_core::mapped;
use meshrow_store::{Column, RowSink, Spool, budget};
use meshrow_values::{
    Array, Interval, Zone, is_regular, numeric_to_binary, opaque_to_binary, print_float,
    time_to_binary,
};

use crate::error::{Error, RESULT_CHANGED, Result, state};
use crate::types::{Field, Type, by_affinity};

/// The largest integer up to which a real holds every one.
const EXACT_IN_REAL: u64 = 1 << 53;
/// About what an element of an array takes in binary, however short its text.
const BINARY_ELEMENT_BYTES: usize = 8;

/// How a client wants a result.
#[derive(Clone, Debug, Default)]
pub(crate) struct Layout {
    /// The columns that preparing the statement found, if it was prepared.
    pub expected: Option<Arc<[Field]>>,
    /// The client has been told those columns.
    pub announced: bool,
    /// Format codes: none for all text, one for all columns, or one for each.
    pub formats: Vec<i16>,
    /// The expected types are PostgreSQL's own, and not guesses.
    pub is_exact: bool,
    pub zone: Zone,
}

/// Whether format codes say that the value at `index` is binary.
pub(crate) fn is_binary(formats: &[i16], index: usize) -> bool {
    formats.get(if formats.len() == 1 { 0 } else { index }) == Some(&1)
}

/// A statement's result, ready to send.
#[derive(Debug, Default)]
pub(crate) struct Rows {
    /// Empty if the statement returns no rows.
    pub fields: Vec<Field>,
    pub messages: Bytes,
    pub count: u64,
}

impl Rows {
    /// Removes up to `limit` rows from the front.
    pub fn take(&mut self, limit: u64) -> (Bytes, u64) {
        if limit >= self.count {
            return (std::mem::take(&mut self.messages), std::mem::take(&mut self.count));
        }
        let next = |at: usize, _| {
            let length = [1, 2, 3, 4].map(|offset| self.messages[at + offset]);
            at + 1 + u32::from_be_bytes(length) as usize
        };
        let end = (0..limit).fold(0, next);
        mapped::confirm(self.messages.get(..end).unwrap_or(&self.messages));
        self.count -= limit;
        (self.messages.split_to(end), limit)
    }
}

struct Slot {
    field: Field,
    binary: bool,
    /// The type may still widen.
    open: bool,
    /// The type if no value shows one.
    fallback: Option<Type>,
    /// It has held an integer that a real cannot.
    large: bool,
}

pub(crate) struct RowWriter {
    layout: Layout,
    spool: Spool,
    slots: Vec<Slot>,
    count: u64,
    /// The client's failure. It waits for [`finish`](Self::finish), which can give its SQLSTATE.
    failure: Option<Error>,
}

impl RowWriter {
    pub fn new(layout: Layout, spool: Spool) -> Self {
        Self { layout, spool, slots: Vec::new(), count: 0, failure: None }
    }

    /// Encodes rows that are already in memory.
    pub fn write_all(mut self, columns: &[impl AsRef<str>], rows: &[Vec<Value>]) -> Result<Rows> {
        let column = |name| Column { name, declared_type: None };
        self.columns(&columns.iter().map(AsRef::as_ref).map(column).collect::<Vec<_>>())?;
        for row in rows {
            self.row(&row.iter().map(Value::as_ref).collect::<Vec<_>>())?;
        }
        self.finish()
    }

    /// Encodes rows that have been encoded as text.
    pub fn write_again(mut self, rows: Rows) -> Result<Rows> {
        let (Rows { fields, messages, .. }, zone) = (&rows, Zone::default());
        let columns = fields.iter().map(|it| Column { name: &it.name, declared_type: None });
        self.columns(&Vec::from_iter(columns))?;
        let (mut rest, _watch) = (&messages[..], mapped::Watch::over(messages));
        // A message has its type, its length and its number of cells, and each cell its length.
        while let Some(head) = rest.split_off(..7) {
            // The row has been encoded once, which doubles a blob.
            let _room = budget::reserve_to_encode((&head[1..]).get_u32() as usize / 2)?;
            let value = |field: &Field| {
                let length = usize::try_from(rest.get_i32()).ok();
                let Some(text) = length.and_then(|it| rest.split_off(..it)) else {
                    return Ok(Value::Null);
                };
                match field.kind.unwrap_or(Type::Text) {
                    kind if kind.is_reference() => {
                        Err(Error::unsupported("a binary FETCH of OIDs"))
                    }
                    kind => Ok(meshrow_values::parse(&String::from_utf8_lossy(text), kind, &zone)?),
                }
            };
            let row = fields.iter().map(value).collect::<Result<Vec<_>>>()?;
            self.row(&Vec::from_iter(row.iter().map(Value::as_ref)))?;
        }
        self.finish()
    }

    pub fn finish(self) -> Result<Rows> {
        if let Some(failure) = self.failure {
            return Err(failure);
        }
        let field = |it: Slot| Field { kind: it.field.kind.or(it.fallback), ..it.field };
        let fields = self.slots.into_iter().map(field).collect();
        Ok(Rows { fields, messages: self.spool.finish().map_err(spool_failed)?, count: self.count })
    }
}

pub(crate) fn result_changed() -> Error {
    Error::new(state::NOT_SUPPORTED, RESULT_CHANGED)
}

pub(crate) fn spool_failed(error: std::io::Error) -> ApiError {
    error.downcast().unwrap_or_else(|error| {
        ApiError::new(Code::Overloaded, format!("cannot keep so much data on disk: {error}"))
    })
}

impl RowSink for RowWriter {
    fn columns(&mut self, columns: &[Column<'_>]) -> Result<(), ApiError> {
        let Layout { expected, announced, formats, is_exact, .. } = &self.layout;
        let expected = expected.as_deref().filter(|fields| {
            fields.iter().map(|it| it.name.as_str()).eq(columns.iter().map(|it| it.name))
        });
        if *announced && expected.is_none() {
            self.failure = Some(result_changed());
        }
        let slot = |(at, column): (usize, &Column)| {
            let known = match expected {
                Some(fields) => fields[at].kind,
                None => column.declared_type.and_then(by_affinity),
            };
            let binary = is_binary(formats, at);
            let kind = match known {
                _ if *announced => known.or(Some(Type::Text)),
                _ if binary || *is_exact => known,
                Some(kind) if !kind.is_number() && kind != Type::Text => known,
                // The values know best: a NUMERIC column may hold only integers.
                _ => None,
            };
            let field = Field { name: column.name.to_owned(), kind };
            Slot { field, binary, open: !announced && !binary, fallback: known, large: false }
        };
        self.slots = columns.iter().enumerate().map(slot).collect();
        Ok(())
    }

    fn row(&mut self, cells: &[ValueRef<'_>]) -> Result<(), ApiError> {
        if self.failure.is_some() {
            return Ok(());
        }
        self.count += 1;
        let encode = |out: &mut Vec<u8>| {
            out.push(b'D');
            sized(out, 4, |out| {
                out.extend((cells.len() as u16).to_be_bytes());
                for (slot, &cell) in self.slots.iter_mut().zip(cells) {
                    if let Err(failure) = slot.write(cell, &self.layout, out) {
                        self.failure = Some(failure);
                    }
                }
            });
        };
        self.spool.append(encode).map_err(spool_failed)
    }
}

/// Writes what `body` writes, after its length plus `extra`.
fn sized(out: &mut Vec<u8>, extra: usize, body: impl FnOnce(&mut Vec<u8>)) {
    out.extend([0; 4]);
    let start = out.len();
    body(out);
    let length = (out.len() - start + extra) as u32;
    out[start - 4..start].copy_from_slice(&length.to_be_bytes());
}

impl Slot {
    fn write(&mut self, value: ValueRef, layout: &Layout, out: &mut Vec<u8>) -> Result<()> {
        let Some(own) = Type::of_value(value) else {
            out.extend((-1i32).to_be_bytes());
            return Ok(());
        };
        let mut kind = *self.field.kind.get_or_insert(own);
        self.large |= matches!(value, ValueRef::Integer(it) if it.unsigned_abs() > EXACT_IN_REAL);
        let value = match fit(value, kind) {
            Some(value) => value,
            None if self.open && !matches!(kind, Type::Int2 | Type::Int4) => {
                let reals = kind.is_integer() && own == Type::Float8 && !self.large;
                kind = if reals { Type::Float8 } else { Type::Text };
                self.field.kind = Some(kind);
                value
            }
            None => return Err(self.mismatch(kind, own)),
        };
        let _room = match (value, kind) {
            (ValueRef::Text(text), Type::Array(_)) if self.binary => {
                let elements = memchr::memchr_iter(b',', text.as_bytes()).count();
                Some(budget::reserve_to_encode(BINARY_ELEMENT_BYTES * elements)?)
            }
            _ => None,
        };
        sized(out, 0, |out| match (value, self.binary) {
            // It comes as its OID and its name.
            (ValueRef::Text(both), _) if kind.is_reference() => {
                let (oid, name) = both.split_once(' ').unwrap_or_default();
                let oid = oid.parse::<u32>().unwrap_or_default().to_be_bytes();
                out.extend(if self.binary { &oid } else { name.as_bytes() });
            }
            (ValueRef::Text(text), false) if kind == Type::Timestamptz => {
                out.extend(layout.zone.print(text).as_deref().unwrap_or(text).as_bytes());
            }
            (ValueRef::Real(it), false) if layout.is_exact && kind.is_float() => {
                out.extend(print_float(it, kind).as_bytes());
            }
            _ => encode(value, kind, self.binary, out),
        });
        Ok(())
    }

    fn mismatch(&self, kind: Type, own: Type) -> Error {
        let (name, kind, own) = (&self.field.name, kind.name(), own.name());
        let message = format!(
            "column \"{name}\" is sent as {kind}, but holds a {own} value that does not fit: \
             CAST it to the type that you want"
        );
        Error::new(state::TYPE_MISMATCH, message)
    }
}

/// `value` in the form that `kind` encodes, if nothing is lost that way.
fn fit(value: ValueRef, kind: Type) -> Option<ValueRef> {
    match (kind, value) {
        (Type::Float4, ValueRef::Real(it)) if it.is_finite() && (it as f32).is_infinite() => None,
        (Type::Bool, ValueRef::Integer(0 | 1))
        | (Type::Int2, ValueRef::Integer(-0x8000..0x8000))
        | (Type::Int4, ValueRef::Integer(-0x8000_0000..0x8000_0000))
        | (Type::WideInt4 | Type::Int8 | Type::Oid, ValueRef::Integer(_))
        | (Type::Float4 | Type::Float8, ValueRef::Real(_))
        | (Type::Numeric | Type::Interval | Type::Jsonb, ValueRef::Text(_))
        | (Type::Bytes, ValueRef::Blob(_))
        | (Type::Json, ValueRef::Text(_) | ValueRef::Integer(_) | ValueRef::Real(_))
        | (Type::Text, _) => Some(value),
        (Type::Float8, ValueRef::Integer(it)) if it.unsigned_abs() <= EXACT_IN_REAL => {
            Some(ValueRef::Real(it as f64))
        }
        (_, ValueRef::Text(_)) if kind.is_text() || kind.is_reference() => Some(value),
        (_, ValueRef::Text(text))
            if kind != Type::Bool && kind.has_one_form() || kind.is_opaque() =>
        {
            is_regular(text, kind).then_some(value)
        }
        (Type::Bytes, ValueRef::Text(text)) => Some(ValueRef::Blob(text.as_bytes())),
        _ => None,
    }
}

/// The binary format of a value that SQLite holds as text.
fn binary_text(text: &str, kind: Type) -> Cow<'_, [u8]> {
    let encoded = match kind {
        Type::Numeric => numeric_to_binary(text),
        Type::Char if text.is_empty() => Some(vec![0]),
        Type::Jsonb => Some([&[1], text.as_bytes()].concat()),
        Type::Uuid => {
            u128::from_str_radix(&text.replace('-', ""), 16).ok().map(|it| it.to_be_bytes().into())
        }
        Type::Interval => text.parse().ok().map(Interval::to_bytes),
        _ if kind.is_time() => time_to_binary(text, kind),
        _ if kind.element().is_some() => binary_array(text, kind),
        _ if kind.is_opaque() => opaque_to_binary(text, kind),
        _ => None,
    };
    encoded.map_or(text.as_bytes().into(), Cow::Owned)
}

fn binary_array(text: &str, kind: Type) -> Option<Vec<u8>> {
    let (element, mut out, mut has_null) = (kind.element()?, Vec::new(), false);
    let put = |value: Value| match value.as_ref() {
        ValueRef::Null => {
            has_null = true;
            out.extend((-1i32).to_be_bytes());
        }
        value => sized(&mut out, 0, |out| encode(value, element, true, out)),
    };
    let is_array = matches!(kind, Type::Array(_));
    let lengths = if is_array {
        Array::visit(text, element, &Zone::default(), put).ok()?
    } else {
        let Array { lengths, elements } = Array::of(text, kind).ok()?;
        elements.into_iter().for_each(put);
        lengths
    };
    let head = [lengths.len() as u32, has_null.into(), element.oid()];
    let bounds = lengths.iter().flat_map(|&it| [it as u32, is_array.into()]);
    out.splice(..0, head.into_iter().chain(bounds).flat_map(u32::to_be_bytes));
    Some(out)
}

fn encode(value: ValueRef, kind: Type, binary: bool, out: &mut Vec<u8>) {
    const HEX: &[u8; 16] = b"0123456789abcdef";
    match (value, kind, binary) {
        (ValueRef::Null, ..) => {}
        (ValueRef::Text(text), _, true) => out.extend(binary_text(text, kind).as_ref()),
        (ValueRef::Text(text), ..) => out.extend(text.as_bytes()),
        (ValueRef::Integer(it), Type::Bool, true) => out.push(it as u8),
        (ValueRef::Integer(it), Type::Bool, false) => out.push(if it == 0 { b'f' } else { b't' }),
        (ValueRef::Integer(it), _, true) if kind.is_integer() || kind == Type::Oid => {
            out.extend(&it.to_be_bytes()[8 - kind.size() as usize..]);
        }
        (ValueRef::Real(it), Type::Float4, true) => out.extend((it as f32).to_be_bytes()),
        (ValueRef::Integer(it), ..) => drop(write!(out, "{it}")),
        (ValueRef::Real(it), Type::Float8, true) => out.extend(it.to_be_bytes()),
        (ValueRef::Real(f64::INFINITY), ..) => out.extend(b"Infinity"),
        (ValueRef::Real(f64::NEG_INFINITY), ..) => out.extend(b"-Infinity"),
        (ValueRef::Real(it), ..) => drop(write!(out, "{it:?}")),
        (ValueRef::Blob(bytes), Type::Bytes, true) => out.extend(bytes),
        (ValueRef::Blob(bytes), ..) => {
            out.extend(b"\\x");
            let digits = |&it: &u8| [HEX[usize::from(it >> 4)], HEX[usize::from(it & 15)]];
            out.extend(bytes.iter().flat_map(digits));
        }
    }
}
