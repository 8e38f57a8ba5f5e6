//! The bytes of a transaction's effects.
//!
//! Every node receives every effect, so they are small: an effect names its table and columns
//! only when they differ from the previous effect's, and a value may refer to the previous
//! effect's value in the same place.
//!
//! A transaction's rows are a run of effects. Counts, ids and lengths are LEB128.
//!
//! An effect starts with `table id × 4 + kind` (1 insert, 2 update, 3 delete), the number of key
//! values, the number of cells and each cell's column id. A single 0 stands for all of that when it
//! equals the previous effect's. The key's values follow, then the cells'. Each value starts with a
//! tag byte:
//!
//! - 0: `NULL`.
//! - 1: the previous effect's value in this place: only after a 0, and for values of up to 256
//!   bytes.
//! - 2: a real: 8 bytes, little-endian.
//! - 3: a real that is a whole number of hundredths: that number, zigzag LEB128.
//! - 4, 5: text, a blob: length and bytes.
//! - 6: text ending in lower-case hex digits: the rest as in 4, then the digits as in 5, two to a
//!   byte.
//! - 8 to 15: an integer: zigzag, in 1 to 8 little-endian bytes.
//! - 16 to 127: the integers 0 to 111.
//! - 128 to 255: text of 0 to 127 bytes, which follow.
//!
//! One of these may come before an effect. It says which delete of their key the inserts and
//! deletes from there on knew of, until the next. The first holds at the start, and always in a
//! fleet of format 1.
//!
//! | First byte | Then | The newest delete that they knew of |
//! |---|---|---|
//! | 4 | | One in their own transaction |
//! | 8 | A stamp: time and origin, 8 little-endian bytes each | That one |
//! | 12 | A time, LEB128 | None after that time, up to which their node had pruned |

use std::ops::Range;

use super::stored::{put_stamp, take_stamp};
use super::{
    ColumnId, Effect, EffectRef, Knew, LongValue, Op, TableId, Value, ValueRef, put_varint,
    take_varint,
};
use crate::mapped::Watch;

const SAME_SHAPE: u64 = 0;
// No shape starts with one of these. Each holds for all inserts and deletes up to the next.
const KNEW_OWN: u8 = 4;
const KNEW_DELETE: u8 = 8;
const KNEW_NOTHING: u8 = 12;
/// SQLite's own limit on a table's columns.
const MAX_COLUMNS: u64 = 2000;

const NULL: u8 = 0;
const REPEAT: u8 = 1;
const REAL: u8 = 2;
/// A real that is a whole number of hundredths.
const CENTS: u8 = 3;
const LONG_TEXT: u8 = 4;
const BLOB: u8 = 5;
/// Text that ends in lower-case hex digits, as ids and hashes do, packed two to a byte.
const HEX_TEXT: u8 = 6;
/// This and the next seven: a zigzag integer in one to eight bytes.
const INTEGER: u8 = 8;
/// This and the next 111: the integers from zero.
const SMALL_INTEGER: u8 = 16;
/// This and up: text of up to 127 bytes.
const SHORT_TEXT: u8 = 128;

/// Shorter runs of hex digits do not pay for their two lengths.
const MIN_HEX_PAIRS: usize = 4;
pub(super) static HEX_PAIRS: [[u8; 2]; 256] = {
    let (digits, mut pairs, mut byte) = (b"0123456789abcdef", [[0; 2]; 256], 0);
    while byte < pairs.len() {
        pairs[byte] = [digits[byte >> 4], digits[byte & 15]];
        byte += 1;
    }
    pairs
};
/// Longer values are never repeats, so that a few bytes cannot stand for gigabytes.
const MAX_REPEAT_BYTES: usize = 256;
const LONG_BYTES: usize = 1 << 20;

/// Bytes that no [`EffectWriter`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a transaction's row changes are malformed")]
pub struct DecodeError;

/// Encodes one transaction's effects.
pub fn encode(effects: impl IntoIterator<Item = Effect>) -> Vec<u8> {
    let (mut writer, mut out) = (EffectWriter::default(), Vec::new());
    effects.into_iter().for_each(|effect| writer.write(effect, &mut out));
    out
}

/// Decodes a whole transaction. [`EffectReader`] does so in bounded memory.
pub fn decode(bytes: &[u8]) -> Result<Vec<Effect>, DecodeError> {
    let (mut reader, mut effects) = (EffectReader::new(bytes), Vec::new());
    while let Some(effect) = reader.read()? {
        effects.push(effect.clone());
    }
    Ok(effects)
}

/// Encodes one transaction's effects, one at a time.
#[derive(Default)]
pub struct EffectWriter {
    previous: Effect,
    started: bool,
    knew: Knew,
}

impl EffectWriter {
    /// Goes on with another transaction, in the same buffers.
    pub fn restart(&mut self) {
        (self.started, self.knew) = (false, Knew::Own);
    }

    pub fn write(&mut self, mut effect: Effect, out: &mut Vec<u8>) {
        self.write_around(&mut effect, out, |out, long| out.extend_from_slice(long));
    }

    /// Like [`write`](Self::write), but leaves it to `put_long` to add the bytes of a value of
    /// megabytes, which it need not copy. It leaves an earlier effect in `effect`, whose memory can
    /// serve for the next.
    pub fn write_around(
        &mut self,
        effect: &mut Effect,
        out: &mut Vec<u8>,
        mut put_long: impl FnMut(&mut Vec<u8>, &[u8]),
    ) {
        if effect.op != Op::Update && effect.knew != self.knew {
            self.knew = effect.knew;
            put_knew(out, effect.knew);
        }
        let previous = Some(&self.previous).filter(|it| self.started && same_shape(it, effect));
        match previous {
            Some(_) => put_varint(out, SAME_SHAPE),
            None => put_shape(out, effect),
        }
        let mut earlier = previous.into_iter().flat_map(values);
        let Effect { key, cells, .. } = effect;
        for value in key.iter_mut().chain(cells.iter_mut().map(|(_, value)| value)) {
            let is_repeat = earlier.next() == Some(value) && may_repeat(value);
            let tag = if matches!(value, Value::Text(_)) { LONG_TEXT } else { BLOB };
            match value {
                _ if is_repeat => out.push(REPEAT),
                Value::Text(bytes) | Value::Blob(bytes) if bytes.len() > LONG_BYTES => {
                    out.push(tag);
                    put_varint(out, bytes.len() as u64);
                    put_long(out, bytes);
                    // What is kept of it must still be too long to repeat.
                    *bytes = vec![0; MAX_REPEAT_BYTES + 1];
                }
                _ => put_value(out, value),
            }
        }
        drop(earlier);
        std::mem::swap(&mut self.previous, effect);
        self.started = true;
    }
}

/// Encodes effects that have no key, and keeps none of their values.
#[derive(Default)]
pub struct KeylessWriter {
    previous: Option<(TableId, Op)>,
    columns: Vec<ColumnId>,
    knew: Knew,
}

impl KeylessWriter {
    pub fn write(&mut self, table: TableId, effect: EffectRef, out: &mut Vec<u8>) {
        let (EffectRef { op, knew, cells }, columns) = (effect, effect.cells.iter().map(|it| it.0));
        if op != Op::Update && knew != self.knew {
            self.knew = knew;
            put_knew(out, knew);
        }
        if self.previous == Some((table, op)) && columns.clone().eq(self.columns.iter().copied()) {
            put_varint(out, SAME_SHAPE);
        } else {
            self.previous = Some((table, op));
            self.columns.clear();
            self.columns.extend(columns.clone());
            put_shape_of(out, (table, op), 0, columns);
        }
        cells.iter().for_each(|(_, value)| put_value_ref(out, *value));
    }
}

/// Decodes one transaction's effects, one at a time, reusing its buffers.
///
/// The input may be [mapped](crate::mapped), so drop the reader before anything that it gave is
/// committed or sent.
#[derive(Default)]
pub struct EffectReader<'a> {
    watch: Watch,
    input: &'a [u8],
    len: usize,
    /// One for each op, since those of one op are much alike and so can reuse each other's memory.
    effects: [Effect; 3],
    op: Op,
    knew: Knew,
    started: bool,
}

impl<'a> EffectReader<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let mut reader = Self::default();
        reader.restart(input);
        reader
    }

    /// Goes on with another transaction, in the same buffers.
    pub fn restart(&mut self, input: &'a [u8]) {
        (self.input, self.len, self.knew, self.started) = (input, input.len(), Knew::Own, false);
        self.watch = Watch::over(input);
        self.watch.set_read(0);
    }

    /// The same, for one that lives longer or less long.
    pub fn reused(self, input: &[u8]) -> EffectReader<'_> {
        EffectReader { effects: self.effects, ..EffectReader::new(input) }
    }

    pub fn read(&mut self) -> Result<Option<&Effect>, DecodeError> {
        Ok(self.read_with_body()?.map(|(effect, _)| &*effect))
    }

    /// Also says where the effect is in the input, less what [`put_knew`] wrote before it. The
    /// caller may change the effect's `knew`.
    pub fn read_with_body(&mut self) -> Result<Option<(&mut Effect, Range<usize>)>, DecodeError> {
        self.read_by(|_, input, value| take_value(input, value))
    }

    /// Like [`read`](Self::read), but copies no long value. It lists each in `long`, with its place
    /// among the key's and then the cells' values, and leaves a null there. The effect is confirmed.
    pub fn read_around(
        &mut self,
        long: &mut Vec<(usize, LongValue<'a>)>,
    ) -> Result<Option<&Effect>, DecodeError> {
        long.clear();
        let read = self.read_by(|at, input, value| {
            let Some(found) = take_long(input) else { return take_value(input, value) };
            long.push((at, found));
            *value = Value::Null;
            Some(())
        });
        let is_there = read?.is_some();
        self.watch.confirm();
        Ok(is_there.then(|| &self.effects[self.op as usize]))
    }

    #[inline]
    fn read_by(
        &mut self,
        take: impl FnMut(usize, &mut &'a [u8], &mut Value) -> Option<()>,
    ) -> Result<Option<(&mut Effect, Range<usize>)>, DecodeError> {
        let Some(&first) = self.input.first() else { return Ok(None) };
        // If it fails, the cause may be anywhere.
        self.watch.set_read(self.len);
        if let KNEW_OWN | KNEW_DELETE | KNEW_NOTHING = first {
            self.knew = take_knew(&mut self.input).ok_or(DecodeError)?;
        }
        let start = self.len - self.input.len();
        self.advance(take).ok_or(DecodeError)?;
        self.watch.set_read(self.len - self.input.len());
        let effect = &mut self.effects[self.op as usize];
        effect.knew = if self.op == Op::Update { Knew::Own } else { self.knew };
        Ok(Some((effect, start..self.len - self.input.len())))
    }

    fn advance(
        &mut self,
        mut take: impl FnMut(usize, &mut &'a [u8], &mut Value) -> Option<()>,
    ) -> Option<()> {
        let head = take_varint(&mut self.input)?;
        let repeats = head == SAME_SHAPE && self.started;
        if !repeats {
            self.op = take_shape(&mut self.input, head, &mut self.effects)?;
        }
        self.started = true;
        let Effect { key, cells, .. } = &mut self.effects[self.op as usize];
        for (at, value) in
            key.iter_mut().chain(cells.iter_mut().map(|(_, value)| value)).enumerate()
        {
            if repeats && self.input.first() == Some(&REPEAT) && may_repeat(value) {
                self.input = &self.input[1..];
            } else {
                take(at, &mut self.input, value)?;
            }
        }
        Some(())
    }
}

/// Encodes a transaction of this one effect.
pub fn put_alone(out: &mut Vec<u8>, effect: &Effect) {
    if effect.op != Op::Update {
        put_knew(out, effect.knew);
    }
    put_shape(out, effect);
    values(effect).for_each(|value| put_value(out, value));
}

/// Says what the inserts and deletes from here on knew. An effect must follow.
pub fn put_knew(out: &mut Vec<u8>, knew: Knew) {
    match knew {
        Knew::Own => out.push(KNEW_OWN),
        Knew::Delete(stamp) => {
            out.push(KNEW_DELETE);
            put_stamp(out, stamp);
        }
        Knew::Nothing { pruned } => {
            out.push(KNEW_NOTHING);
            put_varint(out, pruned);
        }
    }
}

fn take_knew(input: &mut &[u8]) -> Option<Knew> {
    Some(match *input.split_off_first()? {
        KNEW_DELETE => Knew::Delete(take_stamp(input)?),
        KNEW_NOTHING => Knew::Nothing { pruned: take_varint(input)? },
        _ => Knew::Own,
    })
}

fn values(effect: &Effect) -> impl Iterator<Item = &Value> {
    effect.key.iter().chain(effect.cells.iter().map(|(_, value)| value))
}

fn may_repeat(value: &Value) -> bool {
    value.as_ref().identity().2.len() <= MAX_REPEAT_BYTES
}

fn same_shape(a: &Effect, b: &Effect) -> bool {
    (a.table, a.op, a.key.len()) == (b.table, b.op, b.key.len())
        && a.cells.iter().map(|cell| cell.0).eq(b.cells.iter().map(|cell| cell.0))
}

fn put_shape(out: &mut Vec<u8>, effect: &Effect) {
    let columns = effect.cells.iter().map(|cell| cell.0);
    put_shape_of(out, (effect.table, effect.op), effect.key.len(), columns);
}

fn put_shape_of(
    out: &mut Vec<u8>,
    (table, op): (TableId, Op),
    key_len: usize,
    columns: impl ExactSizeIterator<Item = ColumnId>,
) {
    let op = match op {
        Op::Insert => 1,
        Op::Update => 2,
        Op::Delete => 3,
    };
    put_varint(out, u64::from(table) << 2 | op);
    put_varint(out, key_len as u64);
    put_varint(out, columns.len() as u64);
    columns.for_each(|column| put_varint(out, u64::from(column)));
}

/// Gives the shape to the effect for its op, and says which that is.
fn take_shape(input: &mut &[u8], head: u64, effects: &mut [Effect; 3]) -> Option<Op> {
    let op = match head & 3 {
        1 => Op::Insert,
        2 => Op::Update,
        3 => Op::Delete,
        _ => return None,
    };
    let effect = &mut effects[op as usize];
    effect.op = op;
    effect.table = (head >> 2).try_into().ok()?;
    let mut count = || take_varint(input).filter(|count| *count <= MAX_COLUMNS);
    effect.key.resize(count()? as usize, Value::Null);
    effect.cells.resize(count()? as usize, (0, Value::Null));
    for (column, _) in &mut effect.cells {
        *column = take_varint(input)?.try_into().ok()?;
    }
    Some(op)
}

fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63).cast_unsigned()
}

fn unzigzag(bits: u64) -> i64 {
    (bits >> 1).cast_signed() ^ -(bits & 1).cast_signed()
}

fn from_cents(cents: i64) -> f64 {
    cents as f64 / 100.0
}

pub(super) fn put_value(out: &mut Vec<u8>, value: &Value) {
    put_value_ref(out, value.as_ref());
}

#[inline]
fn put_value_ref(out: &mut Vec<u8>, value: ValueRef) {
    match value {
        ValueRef::Null => out.push(NULL),
        ValueRef::Integer(number @ 0..112) => out.push(SMALL_INTEGER + number as u8),
        ValueRef::Integer(number) => {
            let bits = zigzag(number);
            let len = 8 - bits.leading_zeros() as usize / 8;
            out.push(INTEGER + len as u8 - 1);
            out.extend_from_slice(&bits.to_le_bytes()[..len]);
        }
        ValueRef::Real(number) => {
            let cents = (number * 100.0).round() as i64;
            if cents.unsigned_abs() < 1 << 48 && from_cents(cents).to_bits() == number.to_bits() {
                out.push(CENTS);
                put_varint(out, zigzag(cents));
            } else {
                out.push(REAL);
                out.extend_from_slice(&number.to_le_bytes());
            }
        }
        ValueRef::Text(text) => put_text(out, text),
        ValueRef::Blob(bytes) => put_bytes(out, BLOB, bytes),
    }
}

fn put_bytes(out: &mut Vec<u8>, tag: u8, bytes: &[u8]) {
    out.push(tag);
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

fn put_text(out: &mut Vec<u8>, text: &[u8]) {
    // Digits and letters come at random, so neither this nor `nibble` may branch between them.
    let is_hex = |byte: &&u8| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(b'a') < 6);
    let pairs = text.iter().rev().take_while(is_hex).count() / 2;
    if pairs >= MIN_HEX_PAIRS {
        let (prefix, digits) = text.split_at(text.len() - 2 * pairs);
        let nibble = |digit: u8| (digit & 15) + 9 * (digit >> 6);
        put_bytes(out, HEX_TEXT, prefix);
        put_varint(out, pairs as u64);
        out.extend(digits.chunks_exact(2).map(|pair| nibble(pair[0]) << 4 | nibble(pair[1])));
    } else if text.len() < 128 {
        out.push(SHORT_TEXT + text.len() as u8);
        out.extend_from_slice(text);
    } else {
        put_bytes(out, LONG_TEXT, text);
    }
}

fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len: usize = take_varint(input)?.try_into().ok()?;
    input.split_off(..len)
}

/// Takes the next value only if it is too long to repeat.
fn take_long<'a>(input: &mut &'a [u8]) -> Option<LongValue<'a>> {
    let (&tag @ (LONG_TEXT | BLOB | HEX_TEXT), mut rest) = input.split_first()? else {
        return None;
    };
    let bytes = take_bytes(&mut rest)?;
    let packed = if tag == HEX_TEXT { take_bytes(&mut rest)? } else { &[] };
    let value = LongValue { is_text: tag != BLOB, bytes, packed };
    (value.len() > MAX_REPEAT_BYTES).then_some(value).inspect(|_| *input = rest)
}

/// Copies `bytes` into the allocation of the value that they replace.
#[inline(always)]
fn refill(value: &mut Value, bytes: &[u8]) -> Vec<u8> {
    let mut buffer = value.take_buffer();
    buffer.extend_from_slice(bytes);
    buffer
}

#[inline(always)]
pub(super) fn take_value(input: &mut &[u8], value: &mut Value) -> Option<()> {
    *value = match *input.split_off_first()? {
        NULL => Value::Null,
        REAL => {
            let number = f64::from_le_bytes(input.split_off(..8)?.try_into().ok()?);
            // SQLite has no NaN: it would store NULL.
            (!number.is_nan()).then_some(Value::Real(number))?
        }
        CENTS => Value::Real(from_cents(unzigzag(take_varint(input)?))),
        LONG_TEXT => Value::Text(refill(value, take_bytes(input)?)),
        BLOB => Value::Blob(refill(value, take_bytes(input)?)),
        HEX_TEXT => {
            let mut text = refill(value, take_bytes(input)?);
            let packed = take_bytes(input)?;
            let prefix = text.len();
            text.resize(prefix + 2 * packed.len(), 0);
            for (pair, byte) in text[prefix..].as_chunks_mut().0.iter_mut().zip(packed) {
                *pair = HEX_PAIRS[usize::from(*byte)];
            }
            Value::Text(text)
        }
        tag @ INTEGER..SMALL_INTEGER => {
            let bytes = input.split_off(..usize::from(tag - INTEGER) + 1)?;
            let short = || bytes.iter().rfold(0, |bits, byte| bits << 8 | u64::from(*byte));
            Value::Integer(unzigzag(bytes.try_into().map_or_else(|_| short(), u64::from_le_bytes)))
        }
        tag @ SMALL_INTEGER..SHORT_TEXT => Value::Integer(i64::from(tag - SMALL_INTEGER)),
        tag @ SHORT_TEXT.. => {
            Value::Text(refill(value, input.split_off(..usize::from(tag - SHORT_TEXT))?))
        }
        _ => return None,
    };
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{HlcTimestamp, OriginId};

    fn random_value(rng: &mut fastrand::Rng) -> Value {
        let len = [0, 3, 9, 127, 128, 300][rng.usize(..6)];
        match rng.u8(..8) {
            0 => Value::Null,
            1 => Value::Integer(rng.i64(..) >> rng.u8(..64)),
            2 => Value::Integer([i64::MIN, i64::MAX, 0, 111, 112, -1][rng.usize(..6)]),
            3 => Value::Real(f64::from(rng.i32(..)) / [1.0, 100.0, 7.0][rng.usize(..3)]),
            4 => Value::Real([-0.0, 0.0, f64::INFINITY, f64::MIN, 1e-320][rng.usize(..5)]),
            5 => Value::Text((0..len).map(|_| b"0123456789abcdefg"[rng.usize(..17)]).collect()),
            6 => Value::Text((0..len).map(|_| rng.u8(..)).collect()),
            _ => Value::Blob(vec![7; len]),
        }
    }

    fn random_effects(rng: &mut fastrand::Rng) -> Vec<Effect> {
        let effect = |_| {
            let op = [Op::Insert, Op::Update, Op::Delete][rng.usize(..3)];
            let tombstone = HlcTimestamp { time: rng.u64(..2), origin: OriginId(u64::MAX) };
            let knew = [
                Knew::Own,
                Knew::Delete(tombstone),
                Knew::Nothing { pruned: tombstone.time << 50 },
            ];
            Effect {
                table: [0, u32::MAX][rng.usize(..2)],
                op,
                key: vec![random_value(rng)],
                cells: (0..rng.u32(1..3)).map(|column| (column, random_value(rng))).collect(),
                knew: if op == Op::Update { Knew::Own } else { knew[rng.usize(..3)] },
            }
        };
        (0..30).map(effect).collect()
    }

    #[test]
    fn effects_come_back_bit_for_bit() {
        for seed in 0..2000 {
            let effects = random_effects(&mut fastrand::Rng::with_seed(seed));
            assert_eq!(decode(&encode(effects.clone())), Ok(effects), "seed {seed}");
        }
    }

    #[test]
    fn values_of_megabytes_come_back_beside_short_ones() {
        let long = vec![0; LONG_BYTES + 1];
        let values = [&long[..], &long, &long[..=MAX_REPEAT_BYTES], &long, &[]];
        let effects = values.map(|bytes| Effect {
            key: vec![Value::Text(bytes.into())],
            cells: vec![(1, Value::Blob(bytes.into())), (2, 7.into())],
            ..Effect::default()
        });
        assert!(decode(&encode(effects.clone())).unwrap() == effects);
    }

    #[test]
    fn damaged_bytes_decode_or_fail_without_a_panic() {
        let mut refused = 0;
        for seed in 0..5000 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let mut bytes = encode(random_effects(rng));
            bytes.truncate(rng.usize(1..=bytes.len()));
            let at = rng.usize(..bytes.len());
            bytes[at] = rng.u8(..);
            refused += usize::from(decode(&bytes).is_err());
        }
        assert!(refused > 2500);
    }

    #[test]
    fn a_further_row_of_a_report_costs_only_what_differs() {
        let report = |check: &str, latency: f64| Effect {
            table: 4,
            op: Op::Update,
            key: vec!["svc-0123456789abcdef".into(), check.into()],
            cells: vec![(3, "passing".into()), (4, latency.into()), (6, 1_799_150_060.into())],
            knew: Knew::Own,
        };
        assert_eq!(encode([report("http", 12.5)]).len(), 42);
        assert_eq!(encode([report("http", 12.5), report("tcp", 3.25)]).len(), 42 + 11);
    }
}
