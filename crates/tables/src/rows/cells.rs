//! Values as rusqlite has them, and as effects have them.

use meshrow_core::rows::{Value, ValueRef as Ours};
use rusqlite::types::ValueRef;

/// A value to bind to a statement.
#[inline]
pub fn bound(value: &Value) -> ValueRef<'_> {
    lent(value.as_ref())
}

/// The same for one that is borrowed already.
#[inline]
pub fn lent(value: Ours<'_>) -> ValueRef<'_> {
    match value {
        Ours::Null => ValueRef::Null,
        Ours::Integer(number) => ValueRef::Integer(number),
        Ours::Real(number) => ValueRef::Real(number),
        Ours::Text(bytes) => ValueRef::Text(bytes),
        Ours::Blob(bytes) => ValueRef::Blob(bytes),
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
pub fn borrowed(value: ValueRef<'_>) -> Ours<'_> {
    match value {
        ValueRef::Null => Ours::Null,
        ValueRef::Integer(number) => Ours::Integer(number),
        ValueRef::Real(number) => Ours::Real(number),
        ValueRef::Text(bytes) => Ours::Text(bytes),
        ValueRef::Blob(bytes) => Ours::Blob(bytes),
    }
}
