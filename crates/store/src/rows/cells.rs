//! Values as rusqlite has them, and as effects have them.

use meshrow_core::rows::Value;
use rusqlite::types::ValueRef;

/// A value to bind to a statement.
pub fn bound(value: &Value) -> ValueRef<'_> {
    match value {
        Value::Null => ValueRef::Null,
        Value::Integer(number) => ValueRef::Integer(*number),
        Value::Real(number) => ValueRef::Real(*number),
        Value::Text(bytes) => ValueRef::Text(bytes),
        Value::Blob(bytes) => ValueRef::Blob(bytes),
    }
}

/// A copy of a value that SQLite gave.
pub fn owned(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => Value::Integer(number),
        ValueRef::Real(number) => Value::Real(number),
        ValueRef::Text(bytes) => Value::Text(bytes.to_vec()),
        ValueRef::Blob(bytes) => Value::Blob(bytes.to_vec()),
    }
}

/// The same with no copy.
#[inline]
pub(crate) fn borrowed(value: ValueRef<'_>) -> meshrow_core::rows::ValueRef<'_> {
    use meshrow_core::rows::ValueRef as Ours;
    match value {
        ValueRef::Null => Ours::Null,
        ValueRef::Integer(number) => Ours::Integer(number),
        ValueRef::Real(number) => Ours::Real(number),
        ValueRef::Text(bytes) => Ours::Text(bytes),
        ValueRef::Blob(bytes) => Ours::Blob(bytes),
    }
}
