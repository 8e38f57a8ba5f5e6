//! Conversions between clients' values and rusqlite's.

use meshrow_model::{self as model, Value};
use rusqlite::types::{Value as SqlValue, ValueRef};

/// Copies a value out of SQLite. Bytes of text that are not UTF-8 become U+FFFD.
pub fn from_sqlite(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => number.into(),
        ValueRef::Real(number) => number.into(),
        ValueRef::Text(bytes) if let Ok(text) = str::from_utf8(bytes) => text.into(),
        ValueRef::Text(bytes) => String::from_utf8_lossy(bytes).into_owned().into(),
        ValueRef::Blob(bytes) => bytes.into(),
    }
}

/// Hands a value over to SQLite.
pub fn into_sqlite(value: Value) -> SqlValue {
    match value {
        Value::Null => SqlValue::Null,
        Value::Integer(number) => number.into(),
        Value::Real(number) => number.into(),
        Value::Text(text) => text.into(),
        Value::Blob(bytes) => bytes.into(),
    }
}

/// Lends a value to SQLite, without a copy.
#[inline]
pub fn as_sqlite(value: model::ValueRef<'_>) -> ValueRef<'_> {
    match value {
        model::ValueRef::Null => ValueRef::Null,
        model::ValueRef::Integer(number) => ValueRef::Integer(number),
        model::ValueRef::Real(number) => ValueRef::Real(number),
        model::ValueRef::Text(text) => ValueRef::Text(text.as_bytes()),
        model::ValueRef::Blob(bytes) => ValueRef::Blob(bytes),
    }
}
