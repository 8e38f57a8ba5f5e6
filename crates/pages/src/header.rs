//! The fields of the file's header, with which the first page begins.

use std::ops::Range;

pub const BYTES: usize = 100;
pub const MAGIC: &[u8] = b"SQLite format 3\0";
pub const PAGE_SIZE: Range<usize> = 16..18;
/// Those needed to write and to read. Both are 2 in a file with a write-ahead log, and otherwise 1.
pub const VERSIONS: Range<usize> = 18..20;
/// How many bytes at the end of each page SQLite leaves alone.
pub const RESERVED: Range<usize> = 20..21;
/// A connection without a log drops its cache when this count changes.
pub const CHANGES: Range<usize> = 24..28;
pub const PAGE_COUNT: Range<usize> = 28..32;
pub const FIRST_TRUNK: Range<usize> = 32..36;
pub const FREE_PAGES: Range<usize> = 36..40;
/// Connections read the schema again when this changes.
pub const SCHEMA_COOKIE: Range<usize> = 40..44;
/// Zero unless the file has pointer maps.
pub const AUTO_VACUUM: Range<usize> = 52..56;
pub const USER_VERSION: Range<usize> = 60..64;
pub const APPLICATION_ID: Range<usize> = 68..72;
/// SQLite believes [`PAGE_COUNT`] only if this equals [`CHANGES`].
pub const CHANGES_COPY: Range<usize> = 92..96;

#[inline]
pub fn get(first: &[u8], field: Range<usize>) -> u32 {
    first[field].iter().fold(0, |number, byte| number << 8 | u32::from(*byte))
}

/// Sets a field of four bytes.
#[inline]
pub fn set(first: &mut [u8], field: Range<usize>, value: u32) {
    first[field].copy_from_slice(&value.to_be_bytes());
}
