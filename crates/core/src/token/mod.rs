//! Tokens: what a reply gives its client, so that any node can wait until it has caught up with
//! that reply.
//!
//! A token names transactions and not the node that issued it, so it outlives that node.
//!
//! A token is `ORIGIN-TIME`, `ORIGIN-TIME.POSITION` or `at.POSITION`. The first part is a write's
//! stamp in hexadecimal, and is all that 0.1.0 gave. A *position* is a compressed version vector,
//! in URL-safe base64. Its fields are packed lowest bit first, the numbers in exponential Golomb
//! codes:
//!
//! - Check: The fleet's id and the entries' whole origin ids, combined by exclusive or. So is the
//!   first digest of the schema's landmark, if it has one among the last 8,192 decrees.
//! - Schema, decree, lineage: The schema's decree number; how much later the latest seal's is; 32
//!   bits of the digest of the latest forced decree, or zero.
//! - Floor, top: The prune point, which stands for all before it; the latest entry's time.
//! - Shift, count: How many low bits each id has lost; the number of entries.
//! - Entries: For each origin with rows after the floor: the gap from the last shortened id, and an
//!   age from the top, as a power of two and an odd number. The age is any that falls between that
//!   origin's last write and its transaction before.

mod bits;

use std::fmt;
use std::str::FromStr;

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::bits::{BitReader, BitWriter};
pub use crate::ids::BadToken;
use crate::ids::{HlcTimestamp, Micros};

/// Stands for the stamp in a token that names no write.
const NO_WRITE: &str = "at";
/// The bits of an encoded age that hold its power of two. The highest power stands for zero.
const POWER_BITS: u32 = 6;
const ZERO_AGE: u32 = 63;
/// About how many bits a time since 1970 has.
const TIME_BITS: u32 = 51;

/// What a statement changed, and what it may have found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Token {
    pub write: Option<HlcTimestamp>,
    pub found: Option<Position>,
}

/// A compressed version vector: all the row changes and the schema that a node had applied at one
/// moment. A [`FleetState`](crate::fleet_state::FleetState) makes one, and tells whether it has
/// reached one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Position {
    /// The prune point. It stands for all the transactions up to that time.
    pub(crate) floor: Micros,
    pub(crate) schema_number: u64,
    /// The later of the decrees that made the floor and the schema.
    pub(crate) decree: u64,
    /// Differs between the two sides of a fork, whose seals and schemas have the same numbers.
    pub(crate) lineage: u32,
    /// The fleet's id, the entries' whole ids and perhaps a digest of the schema's decree, combined by
    /// exclusive or.
    pub(crate) check: u64,
    /// How many low bits each entry's id has lost.
    pub(crate) shift: u32,
    /// No entry is later. Their times are encoded as ages from this one.
    pub(crate) top: Micros,
    /// For each origin with rows after `floor`, its shortened id and a time that only a holder of
    /// those rows has reached. They are in the order of their ids.
    pub(crate) entries: Vec<(u64, Micros)>,
}

impl Position {
    /// Whether it names no unsealed row change.
    pub fn is_sealed(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = BitWriter::default();
        out.fixed(self.check, u64::BITS);
        out.golomb(self.schema_number, 8);
        out.golomb(self.decree - self.schema_number, 4);
        out.golomb(self.lineage.into(), 0);
        out.golomb(self.floor, TIME_BITS);
        out.golomb(self.top - self.floor, TIME_BITS / 2);
        out.fixed(self.shift.into(), POWER_BITS);
        out.golomb(self.entries.len() as u64, 2);
        let (mut last, order) = (0, gap_bits(self.shift, self.entries.len() as u64));
        for &(id, time) in &self.entries {
            out.golomb(id - std::mem::replace(&mut last, id), order);
            let age = self.top - time;
            let power = age.trailing_zeros().min(ZERO_AGE);
            out.fixed(power.into(), POWER_BITS);
            // What is left of the age is odd.
            out.golomb(age >> power >> 1, 0);
        }
        out.finish()
    }

    /// As it ends a token.
    pub fn print(&self) -> String {
        let mut text = ".".to_owned();
        BASE64_URL_SAFE_NO_PAD.encode_string(self.encode(), &mut text);
        text
    }

    /// Reads all of `input`, or gives `None` if [`encode`](Self::encode) did not write it.
    pub fn decode(input: &[u8]) -> Option<Self> {
        let mut input = BitReader::new(input);
        let (check, schema_number) = (input.fixed(u64::BITS)?, input.golomb(8)?);
        let decree = schema_number.checked_add(input.golomb(4)?)?;
        let lineage = input.golomb(0)?.try_into().ok()?;
        let floor = input.golomb(TIME_BITS)?;
        let top = floor.checked_add(input.golomb(TIME_BITS / 2)?)?;
        let (shift, count) = (input.fixed(POWER_BITS)? as u32, input.golomb(2)?);
        let (mut id, mut entries, order) = (0_u64, Vec::new(), gap_bits(shift, count));
        for _ in 0..count {
            id = id.checked_add(input.golomb(order)?).filter(|id| *id <= u64::MAX >> shift)?;
            let power = input.fixed(POWER_BITS)? as u32;
            let odd = input.golomb(0)?.checked_mul(2)? + 1;
            let age = if power == ZERO_AGE { 0 } else { odd.checked_mul(1 << power)? };
            entries.push((id, top.checked_sub(age)?));
        }
        let are_distinct = entries.is_sorted_by(|a, b| a.0 < b.0);
        (are_distinct && input.is_finished()).then_some(Self {
            floor,
            schema_number,
            decree,
            lineage,
            check,
            shift,
            top,
            entries,
        })
    }

    /// The time after `before`, and up to `time`, whose age from `top` is shortest to encode.
    pub(crate) fn roundest(top: Micros, before: Micros, time: Micros) -> Micros {
        let (least, most) = (top - time, top - before - 1);
        // They agree above this bit, so it is the highest that can end a number between them.
        let differing = (least.saturating_sub(1) ^ most).checked_ilog2().unwrap_or(0);
        if least == 0 { time } else { top - (most >> differing << differing) }
    }
}

/// About how many bits the gap between two of `count` random shortened ids has.
fn gap_bits(shift: u32, count: u64) -> u32 {
    (u64::BITS - 1 - shift).saturating_sub(count.max(1).ilog2())
}

impl From<Position> for Bytes {
    fn from(position: Position) -> Self {
        position.encode().into()
    }
}

impl TryFrom<Bytes> for Position {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Self, Self::Error> {
        Self::decode(&bytes).ok_or("a malformed position")
    }
}

impl Token {
    /// What to call it in a message. A position can be kilobytes long.
    pub fn describe(&self) -> String {
        match (self.write, &self.found) {
            (Some(write), None) => format!("write {write}"),
            (Some(write), Some(_)) => format!("write {write}, with all that it found,"),
            (None, _) => "what the token covers".into(),
        }
    }
}

impl From<HlcTimestamp> for Token {
    fn from(write: HlcTimestamp) -> Self {
        Self { write: Some(write), found: None }
    }
}

impl From<Position> for Token {
    fn from(found: Position) -> Self {
        Self { write: None, found: Some(found) }
    }
}

/// The write's stamp, and then a dot and the position in base64 if there is one.
impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.write {
            Some(write) => write!(f, "{write}")?,
            None => f.write_str(NO_WRITE)?,
        }
        self.found.iter().try_for_each(|found| f.write_str(&found.print()))
    }
}

impl FromStr for Token {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let Some((write, found)) = text.split_once('.') else {
            return text.parse::<HlcTimestamp>().map(Self::from);
        };
        let write = (write != NO_WRITE).then(|| write.parse()).transpose()?;
        let found = BASE64_URL_SAFE_NO_PAD.decode(found).ok().and_then(|it| Position::decode(&it));
        Ok(Self { write, found: Some(found.ok_or_else(|| BadToken::new(text))?) })
    }
}
