//! What makes a row of one result the same row in the next, and how values are stored.

use meshrow_core::rows::{TableId, Value};
use meshrow_store::{key_bytes_under, owned};
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::ValueRef;
use xxhash_rust::xxh3::xxh3_128;

/// [`of_anchor`] in SQL.
pub const ANCHOR_FUNCTION: &str = "_meshrow_anchor";
/// Adds a hash of its other arguments to an identity.
pub const EXTEND_FUNCTION: &str = "_meshrow_extend";
/// So much of a row's cells leads its identity, so that rows which come in order are stored in order.
const LEADING_BYTES: usize = 24;

pub fn install(conn: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_DIRECTONLY;
    conn.create_scalar_function(ANCHOR_FUNCTION, -1, flags, |call| {
        let values: Vec<_> = (2..call.len()).map(|at| owned(call.get_raw(at))).collect();
        Ok(of_anchor(call.get::<u32>(0)? as usize, call.get_raw(1).as_str()?, &values))
    })?;
    conn.create_scalar_function(EXTEND_FUNCTION, -1, flags, |call| {
        let mut others = Vec::new();
        pack(&mut others, (1..call.len()).map(|at| call.get_raw(at)));
        Ok(extended(call.get(0)?, &others))
    })
}

/// Starts the identity of every row of one anchor. `collations` are separated by spaces.
pub fn of_anchor(part: usize, collations: &str, values: &[Value]) -> Vec<u8> {
    closed(key_bytes_under(part as TableId, values, collations.split(' ')))
}

/// Keeps a key's spelling from being the start of another's: none goes on from a whole key with a zero.
pub fn closed(mut spelling: Vec<u8>) -> Vec<u8> {
    spelling.push(0);
    spelling
}

/// For a row of a part that has no anchor.
pub fn of_cells(part: usize, json: &[u8]) -> Vec<u8> {
    extended([&[part as u8], &json[..json.len().min(LEADING_BYTES)]].concat(), json)
}

/// The byte before the hash keeps it within the range that `identity` starts.
pub fn extended(mut identity: Vec<u8>, more: &[u8]) -> Vec<u8> {
    identity.push(1);
    identity.extend(xxh3_128(more).to_be_bytes());
    identity
}

/// Replaces `out` with the values, exactly.
pub fn pack<'a>(out: &mut Vec<u8>, values: impl Iterator<Item = ValueRef<'a>>) {
    out.clear();
    for value in values {
        let (tag, word, bytes) = match value {
            ValueRef::Null => (0, 0, &[][..]),
            ValueRef::Integer(number) => (1, number.cast_unsigned(), &[][..]),
            ValueRef::Real(number) => (2, number.to_bits(), &[][..]),
            ValueRef::Text(bytes) => (3, bytes.len() as u64, bytes),
            ValueRef::Blob(bytes) => (4, bytes.len() as u64, bytes),
        };
        out.push(tag);
        meshrow_core::rows::put_varint(out, word);
        out.extend_from_slice(bytes);
    }
}

pub fn unpack(mut packed: &[u8]) -> impl Iterator<Item = ValueRef<'_>> {
    std::iter::from_fn(move || {
        let (tag, word) =
            (*packed.split_off_first()?, meshrow_core::rows::take_varint(&mut packed)?);
        Some(match tag {
            0 => ValueRef::Null,
            1 => ValueRef::Integer(word.cast_signed()),
            2 => ValueRef::Real(f64::from_bits(word)),
            3 => ValueRef::Text(packed.split_off(..word as usize)?),
            _ => ValueRef::Blob(packed.split_off(..word as usize)?),
        })
    })
}
