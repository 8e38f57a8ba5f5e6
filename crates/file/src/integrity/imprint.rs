//! The imprint in the first page's header.
//!
//! Each commit ends with the first page, whose imprint sums up every page. So the file proves by itself
//! that it is exactly one commit, whoever checkpointed it. The imprint also marks the file read-only for
//! any other SQLite, or unreadable while it is hidden. The node's own connections are shown the page without it.
//!
//! The imprint uses these bytes of the header:
//!
//! - 18: 3, which makes SQLite treat the file as read-only.
//! - 19: 3 while the node rebuilds the file or replaces its tables, which makes SQLite refuse it.
//!   Otherwise 1, or 2 before the fleet's format 4.
//! - 72 to 79: The digest, big-endian.
//! - 80 to 83: A count of commits, big-endian, which wraps.
//! - 84 to 91: Filler that leaves the page's checksum in the WAL as it would be with no imprint.
//!
//! A page's checksum is the low 32 bits of its XXH3-64, or 1 if those are 0. The digest is a sum,
//! modulo 2^64, of XXH3-64 hashes:
//!
//! - For each page from 2 to the header's page count, SQLite's lock-byte page aside: that of its
//!   little-endian checksum, seeded with its number.
//! - That of page 1 after its first 100 bytes.
//! - That of those 100, with zeros for the digest, the filler, and bytes 24 to 27, 40 to 43 and 92
//!   to 99, which SQLite's backup call changes.
//!
//! From the fleet's format 4 on, an open file cannot be read without its WAL. Its own copy of page
//! 1 has 4 in byte 19, and the complement of byte 92 in byte 24. A file that was not closed may
//! lack the database's last page, if that is all zeros.
//! Every hash takes a 1 or 4 in byte 19 for 2, and undoes that complement. A closed file's WAL has
//! one byte.
//!
//! `data.db-checksums` has each page's checksum, little-endian, from page 1 on. It is written
//! whenever a page journal is removed, and believed only if it adds up to the imprint with the
//! remaining journals' hashes.
//!
//! A file with zeros in bytes 72 to 83 has no imprint. Such are backups, snapshots and the files of
//! version 0.1.0. A node imprints one when it opens it, and drops any statistics that `ANALYZE` has
//! left in it.

use std::ops::Range;

use meshrow_pages::header::{self, MAGIC};
pub(crate) use meshrow_pages::header::{BYTES as HEADER_BYTES, PAGE_COUNT};
use meshrow_pages::wal::by_pairs;
use xxhash_rust::xxh3::xxh3_64;

/// SQLite only reads a file whose write version is over 2, and refuses one whose read version is.
const WRITE_VERSION: usize = header::VERSIONS.start;
const READ_VERSION: usize = WRITE_VERSION + 1;
pub(crate) const WAL_MODE: u8 = 2;
pub(crate) const UNKNOWN_VERSION: u8 = 3;
/// The read versions of a [guarded](crate::durable::second_names) file, in place of [`WAL_MODE`]. With the
/// first, SQLite uses a write-ahead log only if it finds one. It refuses the second, which no frame has.
pub(crate) const STANDS_ALONE: u8 = 1;
const NEEDS_WAL: u8 = 4;
/// The first bytes of SQLite's count of changes, and of its copy of that.
const CHANGES: usize = header::CHANGES.start;
const CHANGES_COPY: usize = header::CHANGES_COPY.start;
/// These three fill the bytes that SQLite's header keeps for expansion.
const DIGEST: Range<usize> = 72..80;
const COMMITS: Range<usize> = 80..84;
pub(crate) const FILLER: Range<usize> = 84..92;
/// Counters that SQLite's backup call changes in a copy.
const COUNTERS: [Range<usize>; 3] =
    [header::CHANGES, header::SCHEMA_COOKIE, CHANGES_COPY..HEADER_BYTES];

/// No other page begins so, in a file of under 2 TB.
pub fn is_first_page(page: &[u8]) -> bool {
    page.starts_with(MAGIC)
}

/// The page size of a database that has a write-ahead log.
pub(crate) fn page_size_in_wal_mode(header: &[u8]) -> Option<usize> {
    let size = usize::from(u16::from_be_bytes([header[16], header[17]]));
    let is_valid = is_first_page(header) && size >= 512 && size.is_power_of_two();
    (is_valid && (header[READ_VERSION] == WAL_MODE || is_hidden(header) || is_guarded(header)))
        .then_some(size)
}

/// The database's length in pages.
pub fn pages(first: &[u8]) -> u32 {
    number(first, PAGE_COUNT) as u32
}

/// The same, unless SQLite would go by the length of the file.
pub(crate) fn believed_pages(first: &[u8]) -> Option<u32> {
    let is_current = first[CHANGES..CHANGES + 4] == first[CHANGES_COPY..CHANGES_COPY + 4];
    Some(pages(first)).filter(|pages| is_current && *pages > 0)
}

/// SQLite's own count of changes.
pub(crate) fn changes(first: &[u8]) -> u32 {
    number(first, CHANGES..CHANGES + 4) as u32
}

/// Also sets the copy, without which SQLite would not believe the database's length.
pub(crate) fn set_changes(first: &mut [u8], count: u32) {
    for at in [CHANGES, CHANGES_COPY] {
        first[at..at + 4].copy_from_slice(&count.to_be_bytes());
    }
}

/// A count that grows by one with each commit, and wraps.
pub(crate) fn commits(first: &[u8]) -> u32 {
    number(first, COMMITS) as u32
}

pub(crate) fn is_imprinted(header: &[u8]) -> bool {
    header[DIGEST.start..COMMITS.end].iter().any(|byte| *byte != 0)
}

pub(crate) fn is_hidden(header: &[u8]) -> bool {
    header[READ_VERSION] == UNKNOWN_VERSION
}

/// Makes SQLite refuse the file. The imprint no longer matches.
pub(crate) fn hide(header: &mut [u8]) {
    header[READ_VERSION] = UNKNOWN_VERSION;
    header[CHANGES] = !header[CHANGES_COPY];
}

/// Whether a node had the file open, so that its log may have later commits.
pub(crate) fn needs_wal(header: &[u8]) -> bool {
    header[READ_VERSION] == NEEDS_WAL
}

pub(crate) fn is_guarded(header: &[u8]) -> bool {
    is_imprinted(header) && [STANDS_ALONE, NEEDS_WAL].contains(&header[READ_VERSION])
}

/// Says in an imprinted file's own header whether SQLite may read it without its log. The imprint still
/// matches. The count of changes makes connections without a log read the header again.
pub(crate) fn set_needs_wal(header: &mut [u8], needs_wal: bool) {
    if !is_hidden(header) {
        header[READ_VERSION] = if needs_wal { NEEDS_WAL } else { STANDS_ALONE };
        header[CHANGES] = if needs_wal { !header[CHANGES_COPY] } else { header[CHANGES_COPY] };
    }
}

/// An imprinted first page without what [`set_needs_wal`] has done to it, wholly or in part.
pub(crate) fn unguarded(first: &[u8]) -> Vec<u8> {
    let mut first = first.to_vec();
    unguard(&mut first);
    first
}

fn unguard(header: &mut [u8]) {
    if is_guarded(header) {
        header[READ_VERSION] = WAL_MODE;
    }
    if header[CHANGES] == !header[CHANGES_COPY] {
        header[CHANGES] = header[CHANGES_COPY];
    }
}

/// Whether the imprint is that of a database whose other pages have this total.
pub(crate) fn matches(first: &[u8], total: u64) -> bool {
    number(first, DIGEST) == digest(first, total)
}

/// SQLite has summed the page for its frame already. The filler keeps that sum as it was, which two
/// words can do whatever came before the page, because the sum is linear.
pub(crate) fn put(first: &mut [u8], total: u64, commits: u32, read_version: u8) {
    let sum = |first: &[u8]| {
        let pairs = first[..FILLER.start + 4].as_chunks().0.as_chunks().0.iter();
        by_pairs([0, 0], pairs.map(|pair| pair.map(u32::from_ne_bytes)))
    };
    let before = sum(first);
    let last = u32::from_ne_bytes(std::array::from_fn(|at| first[FILLER.start + 4 + at]));
    first[WRITE_VERSION] = UNKNOWN_VERSION;
    first[READ_VERSION] = read_version;
    first[COMMITS].copy_from_slice(&commits.to_be_bytes());
    let digest = digest(first, total);
    first[DIGEST].copy_from_slice(&digest.to_be_bytes());
    first[FILLER].fill(0);
    let after = sum(first);
    let [a, b] = [0, 1].map(|at| before[at].wrapping_sub(after[at]));
    first[FILLER].copy_from_slice([b, last.wrapping_add(a)].map(u32::to_ne_bytes).as_flattened());
}

/// Makes it an ordinary database's header.
pub(crate) fn remove(header: &mut [u8]) {
    unguard(header);
    if is_hidden(header) {
        header[READ_VERSION] = WAL_MODE;
    }
    header[WRITE_VERSION] = header[READ_VERSION];
    header[DIGEST.start..FILLER.end].fill(0);
}

fn digest(first: &[u8], total: u64) -> u64 {
    let mut header = [0; HEADER_BYTES];
    header.copy_from_slice(&first[..HEADER_BYTES]);
    unguard(&mut header);
    COUNTERS.into_iter().chain([DIGEST, FILLER]).for_each(|range| header[range].fill(0));
    total.wrapping_add(xxh3_64(&header)).wrapping_add(xxh3_64(&first[HEADER_BYTES..]))
}

fn number(bytes: &[u8], range: Range<usize>) -> u64 {
    bytes[range].iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}
