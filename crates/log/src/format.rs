//! The bytes of a segment's header and of a record's header. All numbers are little-endian.
//!
//! `log/` holds segments of about 8 MiB, each named by its *position*: the count of log bytes
//! before it, in hexadecimal. Checksums are CRC-32.
//!
//! | Segment header | Bytes |
//! |---|---|
//! | `MESHLOG\n` | 8 |
//! | Format, 1. A node refuses a higher one. | 4 |
//! | The log's random id, which `data.db` also records | 8 |
//! | The segment's position | 8 |
//! | Checksum of the above | 4 |
//!
//! On a full disk a new segment is an empty file until its first batch. The log's id then comes from
//! another segment or from `log/synced`, as it does if a header is damaged.
//!
//! | Record | Bytes |
//! |---|---|
//! | Checksum of the log's id, the record's position and the next six fields | 4 |
//! | Length of the payload, and of the note | 4 + 4 |
//! | Checksum of payload and note | 4 |
//! | The offset up to which the segment was synced when this was written | 4 |
//! | Origin and version | 8 + 8 |
//! | Payload: the transaction, as peers get it | |
//! | Note: the reply to an `Idempotency-Key`, which peers never get | |
//!
//! Zeros follow the last batch up to a multiple of 4,096 bytes. Then comes its *parity*, which the
//! next batch writes over, and up to 1 MiB of zeros.
//!
//! The parity has these fields, each with its bytes:
//!
//! - Checksum of `parity`, the log's id, this position and the next three fields: 4.
//! - The offsets at which the batch starts and ends: 4 + 4.
//! - The sum, over its parts of 4 KiB blocks, of the XXH3-64 of each part's checksum, seeded with
//!   the block's number: 8.
//! - The XOR of the batch's consecutive runs of 4,096 bytes: Up to 4,096.
//!
//! A last batch with one wrong block is mended from that. Any other bad record is a torn write, and
//! is cut off with all after it, unless the parity, a later record or `log/synced` says that the
//! log was synced past it, or one flipped bit explains it and lost bytes do not. Then it is damage:
//! it is reported and never served. `log/synced` has the log's id, the synced position and their
//! checksum, in 8 + 8 + 4 bytes. It is written after each sync, and is not synced itself.
//!
//! What is cut off goes into `log/START-OFFSET.cut`, which is laid out like its segment, with a
//! hole in place of the records that stay. Recovery removes it if the member's mark proves that it
//! was never acknowledged, and otherwise changes its ending to `.lost`. Recovery also drops a start
//! at the log's end that has lost the report of the same batch.
//!
//! An empty file `log/given-up-ID-POSITION` says that the node gave up its state for the fleet's at
//! that position of that log. No repair applies an earlier record.

use bytes::{Buf, BufMut};
use meshrow_core::ids::{OriginId, TxnId};

use crate::{Error, Position};

const MAGIC: &[u8; 8] = b"MESHLOG\n";
const VERSION: u32 = 1;

/// What a file system writes, or loses, together.
pub const BLOCK: usize = 4096;
pub const SEGMENT_HEADER: u64 = 32;
pub const RECORD_HEADER: usize = 36;
/// The most bytes that a record's payload and note may have together.
pub const MAX_RECORD: usize = 1 << 30;

pub fn encode_segment_header(log_id: u64, start: Position) -> Vec<u8> {
    let mut out = MAGIC.to_vec();
    out.put_u32_le(VERSION);
    out.put_u64_le(log_id);
    out.put_u64_le(start);
    out.put_u32_le(crc32fast::hash(&out));
    out
}

/// Checks the header of the segment that begins at `start`, and returns its log's id.
pub fn decode_segment_header(bytes: &[u8], start: Position) -> Result<u64, Error> {
    let intact = bytes.len() == SEGMENT_HEADER as usize
        && bytes.starts_with(MAGIC)
        && bytes[28..] == crc32fast::hash(&bytes[..28]).to_le_bytes();
    if !intact {
        return Err(Error::Damaged(start));
    }
    let mut fields = &bytes[MAGIC.len()..];
    match (fields.get_u32_le(), fields.get_u64_le(), fields.get_u64_le()) {
        (version, ..) if version > VERSION => Err(Error::NewerFormat(version)),
        (_, log_id, written) if written == start => Ok(log_id),
        _ => Err(Error::Damaged(start)),
    }
}

#[derive(Clone, Copy, Debug)]
pub struct RecordHeader {
    pub id: TxnId,
    pub payload_len: u32,
    pub note_len: u32,
    pub body_crc: u32,
    /// The offset up to which the segment was synced when this record was written. It proves
    /// that a bad record before that offset is damage and not a torn write.
    pub synced: u32,
}

impl RecordHeader {
    pub fn body_len(&self) -> usize {
        self.payload_len as usize + self.note_len as usize
    }

    pub fn record_len(&self) -> u64 {
        (RECORD_HEADER + self.body_len()) as u64
    }

    pub fn encode(&self, log_id: u64, at: Position) -> [u8; RECORD_HEADER] {
        let mut bytes = [0; RECORD_HEADER];
        let mut fields = &mut bytes[4..];
        fields.put_u32_le(self.payload_len);
        fields.put_u32_le(self.note_len);
        fields.put_u32_le(self.body_crc);
        fields.put_u32_le(self.synced);
        fields.put_u64_le(self.id.origin.0);
        fields.put_u64_le(self.id.version);
        let crc = header_crc(&bytes[4..], log_id, at);
        bytes[..4].copy_from_slice(&crc.to_le_bytes());
        bytes
    }

    /// Reads the header at the front of `bytes`, if an intact one is there.
    pub fn decode(bytes: &[u8], log_id: u64, at: Position) -> Option<Self> {
        let (crc, body) = bytes.get(..RECORD_HEADER)?.split_at(4);
        let mut fields = body;
        let header = Self {
            payload_len: fields.get_u32_le(),
            note_len: fields.get_u32_le(),
            body_crc: fields.get_u32_le(),
            synced: fields.get_u32_le(),
            id: TxnId { origin: OriginId(fields.get_u64_le()), version: fields.get_u64_le() },
        };
        let intact = u64::from(header.synced) >= SEGMENT_HEADER
            && header.body_len() <= MAX_RECORD
            && crc == header_crc(body, log_id, at).to_le_bytes();
        intact.then_some(header)
    }
}

/// The log's id and the position are part of the sum, so that neither stale blocks nor a user's
/// blob that holds a log can pass for a record.
fn header_crc(fields: &[u8], log_id: u64, at: Position) -> u32 {
    crc_of([&log_id.to_le_bytes(), &at.to_le_bytes(), fields])
}

/// How far from the end of `bytes`, in bits, a single flipped bit would explain why their checksum
/// is not `crc`.
pub fn flipped_bit(bytes: &[u8], crc: u32) -> Option<usize> {
    const POLYNOMIAL: u32 = 0xedb8_8320;
    let difference = crc32fast::hash(bytes) ^ crc;
    let shift = |effect: &u32| Some((effect >> 1) ^ (POLYNOMIAL * (effect & 1)));
    let effects = std::iter::successors(Some(POLYNOMIAL), shift);
    effects.take(8 * bytes.len()).position(|effect| effect == difference)
}

pub fn crc_of<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    parts.into_iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}
