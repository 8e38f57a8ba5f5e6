//! Refuses an upsert that meets one row twice.

use std::collections::HashSet;
use std::sync::Mutex;

use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::ValueRef;

use crate::Error;
use crate::error::MANY_ROWS;

const TWICE: &str = "ON CONFLICT DO UPDATE command cannot affect row a second time: give each key \
    once in a statement";

/// `pg_once(0, writes, key…)` gives `writes`, and fails if an earlier call at the same place wrote
/// this key. SQLite keeps those keys with the constant 0 until the statement ends.
pub(crate) fn install(conn: &mut Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
    conn.create_scalar_function("pg_once", -1, flags, |call| {
        if call.len() < 2 {
            return Err(rusqlite::Error::InvalidParameterCount(call.len(), 2));
        }
        let writes: bool = call.get(1)?;
        let Some(key) = key_of(call) else { return Ok(writes) };
        let none = |_: ValueRef| Ok::<_, Error>(Mutex::<HashSet<Vec<u8>>>::default());
        let written = call.get_or_create_aux(0, none)?;
        let mut written = written.lock().expect("nothing panics under this lock");
        if written.contains(&key) {
            return Err(rusqlite::Error::UserFunctionError(Error::new(MANY_ROWS, TWICE).into()));
        }
        written.extend(writes.then_some(key));
        Ok(writes)
    })
}

/// The same bytes for keys that SQLite takes to be equal. A key with a NULL equals none.
fn key_of(call: &Context) -> Option<Vec<u8>> {
    let mut key = Vec::new();
    for at in 2..call.len() {
        let (kind, number, bytes) = match call.get_raw(at) {
            ValueRef::Null => return None,
            ValueRef::Integer(number) => (0, number, &[][..]),
            ValueRef::Real(real) if real as i64 as f64 == real => (0, real as i64, &[][..]),
            ValueRef::Real(real) => (1, real.to_bits() as i64, &[][..]),
            ValueRef::Text(bytes) => (2, bytes.len() as i64, bytes),
            ValueRef::Blob(bytes) => (3, bytes.len() as i64, bytes),
        };
        key.extend([kind].iter().chain(&number.to_le_bytes()).chain(bytes));
    }
    Some(key)
}
