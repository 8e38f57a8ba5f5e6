//! Reads the values of a `Bind` message.

use jiff::civil::{DateTime, date};
use jiff::{SignedDuration, Timestamp};
use meshrow_api::Value;

use crate::error::{Error, Result, fail, state};
use crate::types::{Type, oid, parse_bool};

/// PostgreSQL counts dates and times from here.
const EPOCH: DateTime = date(2000, 1, 1).at(0, 0, 0, 0);

/// What is known of one parameter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Parameter {
    /// The client gave its type.
    Declared(u32),
    /// Its place in the statement gives its type.
    Inferred(Type),
    Unknown,
}

impl Parameter {
    pub fn oid(self) -> u32 {
        match self {
            Self::Declared(oid) => oid,
            Self::Inferred(kind) => kind.oid(),
            Self::Unknown => oid::TEXT,
        }
    }

    /// `announced` says that the client has been told [`oid`](Self::oid).
    pub fn decode(self, bytes: &[u8], binary: bool, announced: bool) -> Result<Value> {
        match (self, binary) {
            // Nothing but raw bytes is sent in binary without a type.
            (Self::Unknown, true) if !announced => Ok(bytes.into()),
            (_, true) => from_binary(self.oid(), bytes),
            // SQLite compares and stores integers and reals alike, and so no digits are lost.
            (Self::Inferred(Type::Int | Type::Float), false) => number(utf8(bytes)?),
            (_, false) => from_text(self.oid(), utf8(bytes)?),
        }
    }
}

fn utf8(bytes: &[u8]) -> Result<&str> {
    std::str::from_utf8(bytes)
        .map_err(|_| Error::new(state::BAD_ENCODING, "invalid byte sequence for encoding \"UTF8\""))
}

fn invalid(kind: &str, text: &str) -> Error {
    Error::new(state::BAD_TEXT, format!("invalid input syntax for type {kind}: \"{text}\""))
}

fn real(number: f64) -> Result<Value> {
    if number.is_nan() {
        fail!(BAD_TEXT, "SQLite has no NaN, and would store NULL");
    }
    Ok(number.into())
}

fn number(text: &str) -> Result<Value> {
    let digits = text.trim();
    if let Ok(integer) = digits.parse::<i64>() {
        return Ok(integer.into());
    }
    let parsed: f64 = digits.parse().map_err(|_| invalid("number", text))?;
    // JavaScript prints large reals as bare digits. Other long integers would lose digits.
    if digits.bytes().skip(1).all(|it| it.is_ascii_digit()) && parsed.to_string() != digits {
        return Err(Error::new("22003", format!("{digits} does not fit a 64-bit integer")));
    }
    real(parsed)
}

fn from_text(oid: u32, text: &str) -> Result<Value> {
    match oid {
        oid::BOOL => parse_bool(text).map(Value::from).ok_or_else(|| invalid("boolean", text)),
        oid::INT2 | oid::INT4 | oid::INT8 | oid::OID => {
            text.trim().parse::<i64>().map(Value::from).map_err(|_| invalid("bigint", text))
        }
        oid::FLOAT4 | oid::FLOAT8 => real(text.trim().parse().map_err(|_| invalid("real", text))?),
        oid::NUMERIC => number(text),
        oid::BYTEA => bytea(text).map(Value::Blob).ok_or_else(|| invalid("bytea", text)),
        oid::TIMESTAMPTZ => Ok(match text.parse::<Timestamp>() {
            Ok(time) => timestamp(jiff::tz::Offset::UTC.to_datetime(time)),
            Err(_) => text.into(),
        }),
        _ => Ok(text.into()),
    }
}

/// Reads `\x00ff`, or the older form with `\\` and octal escapes.
fn bytea(text: &str) -> Option<Vec<u8>> {
    let digits = |digits: &[u8], radix| {
        let value = |sum: u32, &digit: &u8| Some(sum * radix + char::from(digit).to_digit(radix)?);
        u8::try_from(digits.iter().try_fold(0, value)?).ok()
    };
    if let Some(hex) = text.strip_prefix("\\x") {
        let pairs = hex.as_bytes().chunks(2);
        return pairs.map(|pair| digits(pair, 16).filter(|_| pair.len() == 2)).collect();
    }
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::new());
    while !rest.is_empty() {
        let (byte, length) = match rest {
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', ..] => (digits(rest.get(1..4)?, 8)?, 4),
            _ => (rest[0], 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
    Some(bytes)
}

fn from_binary(oid: u32, bytes: &[u8]) -> Result<Value> {
    fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
        let wrong = |_| format!("a binary value has {} bytes, where its type has {N}", bytes.len());
        bytes.try_into().map_err(|error| Error::new(state::BAD_BINARY, wrong(error)))
    }
    let after_epoch = |span: SignedDuration| {
        EPOCH.checked_add(span).map_err(|_| Error::new("22008", "the date is out of range"))
    };
    let micros = || after_epoch(SignedDuration::from_micros(i64::from_be_bytes(exactly(bytes)?)));
    Ok(match oid {
        oid::BOOL => (exactly(bytes)? != [0]).into(),
        oid::INT2 => i64::from(i16::from_be_bytes(exactly(bytes)?)).into(),
        oid::INT4 => i32::from_be_bytes(exactly(bytes)?).into(),
        oid::INT8 => i64::from_be_bytes(exactly(bytes)?).into(),
        oid::OID => u32::from_be_bytes(exactly(bytes)?).into(),
        oid::FLOAT4 => real(f32::from_be_bytes(exactly(bytes)?).into())?,
        oid::FLOAT8 => real(f64::from_be_bytes(exactly(bytes)?))?,
        oid::NUMERIC => number(&numeric(bytes)?)?,
        oid::BYTEA => bytes.into(),
        oid::TEXT | oid::VARCHAR | oid::BPCHAR | oid::NAME | oid::CHAR | oid::JSON => {
            utf8(bytes)?.into()
        }
        oid::JSONB => utf8(bytes.strip_prefix(&[1]).unwrap_or(bytes))?.into(),
        oid::UUID => {
            let hex = format!("{:032x}", u128::from_be_bytes(exactly(bytes)?));
            [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-").into()
        }
        oid::DATE => {
            let days = i64::from(i32::from_be_bytes(exactly(bytes)?));
            after_epoch(SignedDuration::from_hours(days * 24))?.date().to_string().into()
        }
        oid::TIME => format!("{}", micros()?.time()).into(),
        oid::TIMESTAMP | oid::TIMESTAMPTZ => timestamp(micros()?),
        _ => fail!(NOT_SUPPORTED, "SQLite has nothing like the type with OID {oid}: send text"),
    })
}

/// In the form of SQLite's `CURRENT_TIMESTAMP`, so that the two compare.
fn timestamp(time: DateTime) -> Value {
    format!("{} {}", time.date(), time.time()).into()
}

/// A `numeric` in decimal. Its digits come in groups of four, after a header of four words.
fn numeric(bytes: &[u8]) -> Result<String> {
    let words: Vec<_> =
        bytes.chunks_exact(2).map(|it| i16::from_be_bytes([it[0], it[1]])).collect();
    let [_, weight, sign @ (0 | 0x4000), _, groups @ ..] = &words[..] else {
        fail!(BAD_BINARY, "a numeric value is malformed, infinite or NaN");
    };
    let digits: String = groups.iter().map(|group| format!("{group:04}")).collect();
    let digits = digits.trim_start_matches('0');
    let sign = if *sign == 0 { "" } else { "-" };
    Ok(match usize::try_from(4 * (i32::from(*weight) + 1 - groups.len() as i32)) {
        _ if digits.is_empty() => "0".to_owned(),
        Ok(zeros) => format!("{sign}{digits}{}", "0".repeat(zeros)),
        Err(_) => format!("{sign}{digits}e{}", 4 * (i32::from(*weight) + 1 - groups.len() as i32)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_is_not_of_its_type_is_refused() {
        let decode =
            |kind, text: &str| Parameter::Inferred(kind).decode(text.as_bytes(), false, false);
        assert_eq!(decode(Type::Float, "9007199254740993"), Ok(9007199254740993i64.into()));
        assert_eq!(decode(Type::Int, " 1.5"), Ok(1.5.into()));
        assert_eq!(decode(Type::Bytes, r"a\\\001"), Ok(vec![b'a', b'\\', 1].into()));
        for (kind, text) in [
            (Type::Int, "true"),
            (Type::Int, ""),
            (Type::Int, "18446744073709551615"),
            (Type::Float, "NaN"),
            (Type::Bool, "2"),
            (Type::Bytes, r"\x0"),
            (Type::Bytes, r"\xé"),
            (Type::Bytes, r"\400"),
        ] {
            assert!(decode(kind, text).is_err(), "{text}");
        }
    }

    #[test]
    fn binary_values_of_any_length_give_a_value_or_an_error() {
        let refused = (0..4000).flat_map(|oid| {
            [0, 0x7f, 0xff].into_iter().flat_map(move |byte| {
                (0..18).filter(move |&length| from_binary(oid, &vec![byte; length]).is_err())
            })
        });
        assert!(refused.count() > 0);
        let minus_12_5 = [0, 2, 0, 0, 0x40, 0, 0, 1, 0, 12, 0x13, 0x88];
        assert_eq!(from_binary(oid::NUMERIC, &minus_12_5), Ok((-12.5).into()));
        assert_eq!(from_binary(oid::NUMERIC, &[0, 1, 0, 1, 0, 0, 0, 0, 0, 7]), Ok(70000.into()));
    }
}
