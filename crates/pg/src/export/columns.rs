//! Finds a type of PostgreSQL's that holds every value of a column, and writes the values in it.
//!
//! SQLite lets any column hold any value, so the declared type is only the first choice.

use std::io::Write;

use meshrow_api::Value;
use meshrow_values::{Zone, is_regular, parse};
use rusqlite::types::ValueRef;

use crate::catalog::type_name;
use crate::translate::{Described, MODIFIER_OFFSET};
use crate::types::{CHAR_OID, Type};

/// The largest integer up to which a real holds every one.
const EXACT_IN_REAL: u64 = 1 << 53;
/// Those that PostgreSQL takes for a `varchar` or a `char`.
const LENGTHS: std::ops::RangeInclusive<i64> = 1..=10 << 20;

/// What a column's values have been so far.
#[derive(Default)]
pub(super) struct Survey {
    /// The type that it was declared with, while all values fit that.
    declared: Option<(Type, Described)>,
    was_declared: bool,
    is_key: bool,
    /// A constraint holds its values to that type.
    is_held: bool,
    has_integer: bool,
    has_long_integer: bool,
    has_real: bool,
    has_text: bool,
    /// Text with a NUL, or that is not UTF-8.
    has_odd_text: bool,
    has_blob: bool,
    has_end_space: bool,
    /// In bytes.
    pub longest: usize,
}

fn plain_text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok().filter(|_| !bytes.contains(&0))
}

impl Survey {
    pub fn new(declared: Option<Described>, is_regular: bool, is_key: bool) -> Self {
        let was_declared = declared.is_some();
        // The constraint allows more places than a `TIMESTAMP(3)` has.
        let is_held = is_regular && declared.as_ref().is_some_and(|it| it.modifier < 0);
        let declared = declared.and_then(|it| Some((Type::of_oid(it.oid)?, it)));
        let declared = declared.filter(|(kind, it)| {
            kind.element().unwrap_or(*kind) != Type::Text
                || it.modifier < 0
                || LENGTHS.contains(&(it.modifier - MODIFIER_OFFSET))
        });
        Self { declared, was_declared, is_key, is_held, ..Self::default() }
    }

    pub fn note(&mut self, value: ValueRef) {
        match value {
            ValueRef::Null => return,
            _ if self.is_held => return self.longest = 16,
            ValueRef::Integer(number) => {
                self.has_integer = true;
                self.has_long_integer |= number.unsigned_abs() > EXACT_IN_REAL;
            }
            ValueRef::Real(_) => self.has_real = true,
            ValueRef::Text(text) => {
                self.has_text = true;
                self.has_odd_text |= plain_text(text).is_none();
            }
            ValueRef::Blob(_) => self.has_blob = true,
        }
        self.longest = self.longest.max(value.as_bytes().map_or(8, <[u8]>::len));
        // PostgreSQL would store an address, say, in its own spelling, and take two such keys for one.
        let is_respelt = |kind: Type| {
            (self.is_key || kind.is_opaque())
                && value.as_str().is_ok_and(|it| !is_regular(it, kind))
        };
        self.declared.take_if(|(kind, described)| {
            !fits(value, *kind, described) || *kind != Type::Text && is_respelt(*kind)
        });
        self.has_end_space |= value.as_bytes().is_ok_and(|it| it.ends_with(b" "));
    }

    pub fn kind(&self) -> Type {
        match self {
            Self { declared: Some((kind, _)), .. } => *kind,
            _ if self.has_blob || self.has_odd_text => Type::Bytes,
            _ if self.has_text => Type::Text,
            _ if self.has_real && self.has_long_integer => Type::Numeric,
            _ if self.has_real => Type::Float8,
            _ if self.has_integer => Type::Int8,
            _ => Type::Text,
        }
    }

    pub fn type_name(&self) -> String {
        let declared = self.declared.as_ref().and_then(|(_, it)| type_name(it));
        declared.unwrap_or_else(|| self.kind().name().to_owned())
    }

    pub fn is_as_declared(&self) -> bool {
        self.declared.is_some()
    }

    pub fn is_mixed(&self) -> bool {
        [self.has_integer, self.has_real, self.has_text, self.has_blob]
            .iter()
            .filter(|it| **it)
            .count()
            > 1
    }

    /// Whether PostgreSQL takes each value for what SQLite does.
    pub fn keeps_meaning(&self) -> bool {
        let is_padded =
            self.has_end_space && self.declared.as_ref().is_some_and(|it| it.1.oid == CHAR_OID);
        self.kind() != Type::Numeric
            && !is_padded
            && (self.is_as_declared() || !self.is_mixed() && !self.has_odd_text)
    }

    /// Whether PostgreSQL is sure to tell apart the values that SQLite does.
    pub fn keeps_apart(&self) -> bool {
        let is_plain = |kind: Type| kind.is_number() || matches!(kind, Type::Text | Type::Bytes);
        self.is_held || is_plain(self.kind()) && self.keeps_meaning() && !self.is_mixed()
    }

    /// Why it does not have the type that one would expect.
    pub fn surprise(&self) -> Option<&'static str> {
        match () {
            () if self.is_as_declared() => None,
            () if self.has_odd_text => Some("it holds text that has a NUL or is not UTF-8"),
            () if self.is_mixed() => Some("it holds values of several types"),
            () => self.was_declared.then_some("it holds values that its own type would not keep"),
        }
    }

    /// A constant for this column, if it has its type.
    pub fn literal(&self, value: &Value) -> Option<String> {
        let value = match value {
            Value::Null => return Some("NULL".to_owned()),
            other => meshrow_values::as_sqlite(other.as_ref()),
        };
        let (kind, mut text) = (self.kind(), Vec::new());
        let plain = Described { name: String::new(), oid: kind.oid(), modifier: -1 };
        let described = self.declared.as_ref().map_or(&plain, |it| &it.1);
        let is_converted = kind == Type::Text && matches!(value, ValueRef::Integer(_))
            || kind == Type::Bytes && matches!(value, ValueRef::Text(_));
        (is_converted || fits(value, kind, described)).then_some(())?;
        print(value, kind, &mut text);
        Some(meshrow_schema::quote_text(str::from_utf8(&text).ok()?))
    }
}

fn fits(value: ValueRef, kind: Type, described: &Described) -> bool {
    match (value, kind) {
        (ValueRef::Integer(0 | 1), Type::Bool) | (ValueRef::Blob(_), Type::Bytes) => true,
        (ValueRef::Integer(number), Type::Int2) => i16::try_from(number).is_ok(),
        (ValueRef::Integer(number), Type::Int4) => i32::try_from(number).is_ok(),
        (ValueRef::Integer(number), Type::Float8) => number.unsigned_abs() <= EXACT_IN_REAL,
        (ValueRef::Integer(number), Type::Float4) => number.unsigned_abs() <= 1 << 24,
        (ValueRef::Integer(_), Type::Int8 | Type::Json | Type::Jsonb) => true,
        (ValueRef::Real(number), Type::Float4) => f64::from(number as f32) == number,
        (ValueRef::Real(_), Type::Float8) => true,
        (ValueRef::Real(number), Type::Json | Type::Jsonb) => number.is_finite(),
        (ValueRef::Text(text), _) => {
            plain_text(text).is_some_and(|it| text_fits(it, kind, described))
        }
        _ => false,
    }
}

fn text_fits(text: &str, kind: Type, &Described { oid, modifier, .. }: &Described) -> bool {
    let length = || text.chars().count() as i64 + MODIFIER_OFFSET;
    let places = || text.split_once('.').map_or(0, |(_, fraction)| fraction.len() as i64);
    match kind {
        Type::Text if oid == CHAR_OID => length() == modifier,
        Type::Text => modifier < 0 || length() <= modifier,
        Type::Time | Type::Timestamp | Type::Timestamptz => {
            is_regular(text, kind) && (modifier < 0 || places() <= modifier)
        }
        Type::Uuid | Type::Date => is_regular(text, kind),
        // Of two members with one key, it keeps the one that SQLite does not read.
        Type::Jsonb => parse(text, kind, &Zone::default())
            .is_ok_and(|kept| kept.as_str().map_or(0, members) == members(text)),
        _ => (kind.is_json() || kind.is_opaque()) && parse(text, kind, &Zone::default()).is_ok(),
    }
}

/// How many members all the objects in a valid JSON text have.
fn members(json: &str) -> usize {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let is_colon = |&byte: &u8| {
        is_quoted ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        byte == b':' && !is_quoted
    };
    json.bytes().filter(is_colon).count()
}

/// The text that PostgreSQL reads as this value, which is not NULL.
fn print(value: ValueRef, kind: Type, out: &mut Vec<u8>) {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    match value {
        ValueRef::Null => {}
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) if kind == Type::Bytes => {
            out.extend(b"\\x");
            let digits = |&it: &u8| [DIGITS[usize::from(it >> 4)], DIGITS[usize::from(it & 15)]];
            out.extend(bytes.iter().flat_map(digits));
        }
        _ if kind == Type::Bytes => {
            let mut digits = Vec::new();
            print(value, Type::Text, &mut digits);
            print(ValueRef::Blob(&digits), kind, out);
        }
        ValueRef::Text(text) | ValueRef::Blob(text) => {
            out.extend(text);
            out.extend(if kind == Type::Timestamptz { &b"+00"[..] } else { b"" });
        }
        ValueRef::Integer(number) => drop(write!(out, "{number}")),
        // A boolean's constraint lets -0.0 pass.
        ValueRef::Real(0.0) if kind == Type::Bool => out.push(b'0'),
        ValueRef::Real(f64::INFINITY) => out.extend(b"Infinity"),
        ValueRef::Real(f64::NEG_INFINITY) => out.extend(b"-Infinity"),
        ValueRef::Real(number) if kind == Type::Float4 => drop(write!(out, "{:?}", number as f32)),
        ValueRef::Real(number) => drop(write!(out, "{number:?}")),
    }
}

/// Bounds on the bytes that a row takes in PostgreSQL, once its long values have been moved out of it.
#[derive(Default)]
pub(super) struct RowSize {
    least: usize,
    most: usize,
    columns: usize,
    has_null: bool,
}

impl RowSize {
    /// `printed` is the length of the value's [field](write_field).
    pub fn add(&mut self, value: ValueRef, kind: Type, printed: usize) {
        /// A longer value is compressed, or gives way to a pointer.
        const LONGEST: usize = 24;
        let length = match value {
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes.len(),
            _ if kind == Type::Bytes => printed.saturating_sub(3) / 2,
            _ => printed,
        };
        let exact = |size, alignment| [(size, alignment); 2];
        let at_least = |size| [(size, 1), (LONGEST, 4)];
        let [least, most] = match kind {
            _ if value == ValueRef::Null => exact(0, 1),
            Type::Bool => exact(1, 1),
            Type::Int2 => exact(2, 2),
            Type::Int4 | Type::Float4 | Type::Date => exact(4, 4),
            Type::Int8 | Type::Float8 | Type::Time | Type::Timestamp | Type::Timestamptz => {
                exact(8, 8)
            }
            Type::Uuid => exact(16, 1),
            Type::MacAddress => exact(6, 4),
            Type::Text | Type::Bytes | Type::Json if length < LONGEST => exact(length + 1, 1),
            Type::Text | Type::Bytes | Type::Json => at_least(13),
            Type::Inet | Type::Cidr => at_least(7),
            Type::Numeric => at_least(3),
            _ => at_least(5),
        };
        self.least = self.least.next_multiple_of(least.1) + least.0;
        self.most = self.most.next_multiple_of(most.1) + most.0;
        self.columns += 1;
        self.has_null |= value == ValueRef::Null;
    }

    /// Nothing if only loading the row can show it.
    pub fn fits(&self) -> Option<bool> {
        const PAGE: usize = 8160;
        let nulls = if self.has_null { self.columns.div_ceil(8) } else { 0 };
        let room = PAGE - (23 + nulls).next_multiple_of(8);
        (self.most <= room || self.least > room).then_some(self.most <= room)
    }
}

/// Adds one field of `COPY`'s text format.
pub(super) fn write_field(value: ValueRef, kind: Type, line: &mut Vec<u8>) {
    let (start, is_special) = (line.len(), |byte: &u8| *byte < b' ' || *byte == b'\\');
    match value {
        ValueRef::Null => return line.extend(b"\\N"),
        // Its only special character is its first.
        _ if kind == Type::Bytes => {
            line.push(b'\\');
            return print(value, kind, line);
        }
        _ => print(value, kind, line),
    }
    let Some(first) = line[start..].iter().position(is_special) else { return };
    for byte in line.split_off(start + first) {
        match byte {
            8..=13 => line.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
            b'\\' => line.extend(b"\\\\"),
            ..b' ' => drop(write!(line, "\\{byte:03o}")),
            _ => line.push(byte),
        }
    }
}
