//! Tokens: what a reply gives its client, so that any node can wait until it has caught up with
//! that reply.
//!
//! A token names transactions and not the node that issued it, so it outlives that node.

use std::fmt;
use std::str::FromStr;

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{Micros, Stamp};
use crate::rows::{put_varint, take_varint};

/// Stands for the stamp in a token that names no write.
const NO_WRITE: &str = "at";
/// The bits of an encoded age that hold its power of four.
const SCALE_BITS: u32 = 4;

/// What a statement changed, and what it may have found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Token {
    pub write: Option<Stamp>,
    pub found: Option<Position>,
}

/// A compressed version vector: all the row changes and the schema that a node had applied at one
/// moment. A [`Ledger`](crate::ledger::Ledger) makes one, and tells whether it has reached one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Position {
    /// The prune point. It stands for all the transactions up to that time.
    pub(crate) floor: Micros,
    pub(crate) schema_number: u64,
    /// The fleet's id and the entries' whole ids, combined by exclusive or.
    pub(crate) check: u64,
    /// How many low bits each entry's id has lost.
    pub(crate) shift: u32,
    /// No entry is later. Their times are encoded as ages from this one.
    pub(crate) top: Micros,
    /// For each origin with rows after `floor`, its shortened id and a time that only a holder of
    /// those rows has reached. They are in the order of their ids.
    pub(crate) entries: Vec<(u64, Micros)>,
}

/// Text that is not a token.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a token: pass the `token` of a reply as it is")]
pub struct BadToken(String);

impl BadToken {
    pub(crate) fn new(text: &str) -> Self {
        Self(text.chars().take(80).collect())
    }
}

impl Position {
    /// Whether it names no unsealed row change.
    pub fn is_sealed(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(32 + 4 * self.entries.len());
        out.extend(self.check.to_le_bytes());
        let head = [self.floor, self.top - self.floor, self.schema_number, self.shift.into()];
        for number in head.into_iter().chain([self.entries.len() as u64]) {
            put_varint(&mut out, number);
        }
        let mut last = 0;
        for &(id, time) in &self.entries {
            let age = self.top - time;
            let scale = (age.trailing_zeros() / 2).min((1 << SCALE_BITS) - 1);
            put_varint(&mut out, id - std::mem::replace(&mut last, id));
            put_varint(&mut out, age >> (2 * scale) << SCALE_BITS | u64::from(scale));
        }
        out
    }

    /// Reads all of `input`, or gives `None` if [`encode`](Self::encode) did not write it.
    pub fn decode(mut input: &[u8]) -> Option<Self> {
        let input = &mut input;
        let check = u64::from_le_bytes(input.split_off(..8)?.try_into().ok()?);
        let floor = take_varint(input)?;
        let top = floor.checked_add(take_varint(input)?)?;
        let schema_number = take_varint(input)?;
        let shift = u32::try_from(take_varint(input)?).ok().filter(|shift| *shift < u64::BITS)?;
        let (mut id, mut entries) = (0_u64, Vec::new());
        for _ in 0..take_varint(input)? {
            id = id.checked_add(take_varint(input)?).filter(|id| *id <= u64::MAX >> shift)?;
            let age = take_varint(input)?;
            let unit = 1 << (2 * (age % (1 << SCALE_BITS)));
            entries.push((id, top.checked_sub((age >> SCALE_BITS).checked_mul(unit)?)?));
        }
        input.is_empty().then_some(Self { floor, schema_number, check, shift, top, entries })
    }

    /// The time after `before`, and up to `time`, whose age from `top` is shortest to encode.
    pub(crate) fn roundest(top: Micros, before: Micros, time: Micros) -> Micros {
        let (least, most) = (top - time, top - before - 1);
        // They agree above this bit, so it is the highest that can end a number between them.
        let differing = (least.saturating_sub(1) ^ most).checked_ilog2().unwrap_or(0);
        if least == 0 { time } else { top - (most >> differing << differing) }
    }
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

impl From<Stamp> for Token {
    fn from(write: Stamp) -> Self {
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
        self.found
            .iter()
            .try_for_each(|found| write!(f, ".{}", BASE64_URL_SAFE_NO_PAD.encode(found.encode())))
    }
}

impl FromStr for Token {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let Some((write, found)) = text.split_once('.') else {
            return text.parse::<Stamp>().map(Self::from);
        };
        let write = (write != NO_WRITE).then(|| write.parse()).transpose()?;
        let found = BASE64_URL_SAFE_NO_PAD.decode(found).ok().and_then(|it| Position::decode(&it));
        Ok(Self { write, found: Some(found.ok_or_else(|| BadToken::new(text))?) })
    }
}
