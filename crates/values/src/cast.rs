//! Reads text as a value of a type, and turns values of one type into another.

use std::borrow::Cow;
use std::num::IntErrorKind;

use bigdecimal::BigDecimal;
use meshrow_model::Value;

use crate::error::{BAD_ARGUMENT, MISMATCH};
use crate::json::{self, Jsonb};
use crate::regular::is_plainly_regular;
use crate::{Array, Error, Interval, Result, Type, Zone, numeric, opaque, time};

/// A boolean in any of PostgreSQL's spellings.
pub fn parse_bool(text: &str) -> Option<bool> {
    let text = text.trim_ascii().to_ascii_lowercase();
    let starts = |words: [&str; 4]| words.iter().any(|word| word.starts_with(&text));
    let (yes, no) = (starts(["true", "yes", "on", "1"]), starts(["false", "no", "off", "0"]));
    (yes != no).then_some(yes)
}

/// Reads a literal, or a parameter in text format.
pub fn parse(text: &str, kind: Type, zone: &Zone) -> Result<Value> {
    let invalid = || Error::invalid(kind.name(), text);
    match kind {
        Type::Uuid | Type::Timestamp | Type::Jsonb if is_plainly_regular(text, kind) => {
            Ok(text.into())
        }
        Type::Bool => parse_bool(text).map(Value::from).ok_or_else(invalid),
        Type::Int2 | Type::Int4 | Type::WideInt4 | Type::Int8 => {
            match text.trim_ascii().parse::<i64>().map_err(|error| *error.kind()) {
                Err(IntErrorKind::Empty | IntErrorKind::InvalidDigit) => Err(invalid()),
                number => numeric::integer(number.ok(), kind),
            }
        }
        Type::Numeric => numeric::print(&numeric::parse(text)?),
        Type::Float4 | Type::Float8 => {
            let digits = text.trim_ascii();
            if digits.contains(['x', 'X']) && digits.contains('0') {
                return Err(Error::unsupported("a float in hexadecimal"));
            }
            let number = match kind {
                Type::Float4 => digits.parse::<f32>().map(f64::from),
                _ => digits.parse(),
            };
            let is_finite = digits.contains(|it: char| it.is_ascii_digit());
            numeric::float(number.map_err(|_| invalid())?, kind, is_finite)
        }
        Type::Text => Ok(text.into()),
        Type::Bytes => bytea(text).map(Value::Blob).ok_or_else(invalid),
        Type::Json => json::checked(text).map(|_| text.into()),
        Type::Jsonb => Ok(Jsonb::parse(text)?.print().into()),
        Type::Uuid => uuid(text).map(Value::Text).ok_or_else(invalid),
        Type::Date | Type::Timestamp | Type::Timestamptz => {
            Ok(time::store(time::parse(text, kind, zone)?, kind))
        }
        Type::Interval => Ok(text.parse::<Interval>()?.to_string().into()),
        Type::Oid => match parse(text, Type::Int8, zone).map_err(|_| invalid())?.as_i64() {
            Some(number @ -0x8000_0000..=0xffff_ffff) => Ok((number as u32).into()),
            _ => Err(Error::out_of_range("OID")),
        },
        // Only the catalog can look it up.
        Type::RegClass | Type::RegType | Type::RegNamespace => Ok(text.into()),
        Type::Char => text
            .get(..text.len().min(1))
            .map(Value::from)
            .ok_or_else(|| Error::unsupported("a \"char\" outside ASCII")),
        Type::Name => Ok(text[..text.floor_char_boundary(63)].into()),
        Type::Time | Type::Inet | Type::Cidr | Type::MacAddress => {
            opaque::parse_opaque(text, kind).map(Value::Text)
        }
        Type::Int2Vector | Type::OidVector => {
            let numbers = Array::of(text, kind)?.elements;
            Ok(Vec::from_iter(numbers.iter().map(Value::to_string)).join(" ").into())
        }
        Type::Array(&element) => crate::array::respell(text, element).map(Value::Text),
    }
}

/// Reads `\x00ff`, or the older form with `\\` and octal escapes.
fn bytea(text: &str) -> Option<Vec<u8>> {
    let digits = |digits: &[u8], radix| {
        let value = |sum: u32, &digit: &u8| Some(sum * radix + char::from(digit).to_digit(radix)?);
        u8::try_from(digits.iter().try_fold(0, value)?).ok()
    };
    if let Some(hex) = text.strip_prefix("\\x") {
        let mut bytes = vec![0; hex.len() / 2];
        if const_hex::decode_to_slice(hex, &mut bytes).is_ok() {
            return Some(bytes);
        }
        let pairs = hex.split_ascii_whitespace().flat_map(|run| run.as_bytes().chunks(2));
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

/// 32 digits, perhaps in braces, with or without a hyphen after any group of four.
fn uuid(text: &str) -> Option<String> {
    let bare = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(text);
    let is_run = |run: &str| !run.is_empty() && run.len().is_multiple_of(4);
    let hex = bare.replace('-', "").to_ascii_lowercase();
    (hex.len() == 32 && bare.split('-').all(is_run) && hex.bytes().all(|it| it.is_ascii_hexdigit()))
        .then(|| [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-"))
}

/// The fewest digits that read back the same, laid out as PostgreSQL does.
pub fn print_float(number: f64, kind: Type) -> String {
    if number.is_infinite() {
        return if number > 0.0 { "Infinity" } else { "-Infinity" }.to_owned();
    }
    // Only one decimal of so few digits reads back the same.
    if kind == Type::Float8
        && (1e-4..1e15).contains(&number.abs())
        && let Some(plain) = Some(number.to_string()).filter(|it| it.len() <= 15)
    {
        return plain;
    }
    let (shortest, longest) = match kind {
        Type::Float4 => (format!("{:e}", number as f32), 6),
        _ => (format!("{number:e}"), 15),
    };
    // Of two that are as short and as near, PostgreSQL takes the even one, and Rust the greater.
    let places = shortest
        .split(['.', 'e'])
        .rev()
        .nth(1)
        .filter(|_| shortest.contains('.'))
        .map_or(0, str::len);
    let rounded = |places: usize| format!("{number:.places$e}");
    let reads_back = |text: &String| parse(text, kind, &Zone::default()) == Ok(number.into());
    let even = Some(rounded(places)).filter(|it| *it != shortest && reads_back(it));
    let mut scientific = even.unwrap_or(shortest);
    // It also takes none that reads back only because a tie goes to the even float.
    let is_tie = |text: &String| is_halfway(text, number, kind);
    if is_tie(&scientific) {
        let mut longer = (places + 1..17).map(rounded);
        scientific = longer.find(|it| reads_back(it) && !is_tie(it)).unwrap_or(scientific);
    }
    let (digits, exponent) = scientific.split_once('e').unwrap_or_default();
    match exponent.parse::<i32>() {
        Ok(exponent) if !(-4..longest).contains(&exponent) => format!("{digits}e{exponent:+03}"),
        _ => match scientific.parse::<BigDecimal>() {
            Ok(exact) if number != 0.0 => exact.to_plain_string(),
            _ => digits.to_owned(),
        },
    }
}

/// Whether a short decimal lies just between a float and its neighbour, as only a large integer can.
fn is_halfway(text: &str, number: f64, kind: Type) -> bool {
    let neighbours = match (kind, number as f32) {
        _ if number.abs() < 1e7 => return false,
        (Type::Float4, single) => [single.next_down(), single.next_up()].map(f64::from),
        _ => [number.next_down(), number.next_up()],
    };
    let exact = |float: f64| BigDecimal::try_from(float).ok();
    let twice = text.parse::<BigDecimal>().unwrap_or_default().double();
    twice.is_integer()
        && neighbours
            .iter()
            .filter_map(|it| Some(exact(*it)? + exact(number)?))
            .any(|it| it == twice)
}

/// The error for a stored value that is not of its column's type.
pub(crate) fn mismatch(value: &Value, wanted: &str) -> Error {
    let shown = match value {
        Value::Blob(_) => "a blob".to_owned(),
        other => format!("\"{:.200}\"", other.to_string()),
    };
    let message = format!(
        "a column holds {shown} in place of a {wanted} value: `meshrow schema irregular` lists \
         such values, and SET meshrow.dialect = sqlite reads them as they are"
    );
    Error::new(MISMATCH, message)
}

/// The one stored form of a value that a column of this type was given, or has long held.
pub fn normalise(value: &Value, kind: Type) -> Result<Value> {
    let normal = match value {
        Value::Null => Ok(Value::Null),
        Value::Text(text) => parse(text, kind, &Zone::default()),
        Value::Real(number) if kind == Type::Float4 => from_float(*number, Type::Float8, kind),
        Value::Integer(_) | Value::Real(_) => parse(&value.to_string(), kind, &Zone::default()),
        Value::Blob(bytes) if kind == Type::Uuid => {
            parse(&hexadecimal(bytes), kind, &Zone::default())
        }
        Value::Blob(_) => Err(Error::invalid(kind.name(), "a blob")),
    };
    normal.map_err(|error| if kind.is_json() { error } else { mismatch(value, kind.name()) })
}

/// Whether text is already in the one form of its type.
pub fn is_regular(text: &str, kind: Type) -> bool {
    is_plainly_regular(text, kind)
        || parse(text, kind, &Zone::default()).is_ok_and(|normal| normal.as_str() == Some(text))
}

fn hexadecimal(bytes: &[u8]) -> String {
    let digit = |nibble: u8| char::from_digit(nibble.into(), 16).unwrap_or_default();
    bytes.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]).collect()
}

pub(crate) fn real(value: &Value) -> Result<f64> {
    match *value {
        Value::Real(number) => Ok(number),
        Value::Integer(number) => Ok(number as f64),
        _ => Err(mismatch(value, "double precision")),
    }
}

/// The text that casting to `text` gives.
fn print<'a>(value: &'a Value, kind: Type, zone: &Zone) -> Result<Cow<'a, str>> {
    Ok(match (kind, value) {
        (Type::Bool, _) => if *value == Value::Integer(0) { "false" } else { "true" }.into(),
        (Type::Timestamptz, Value::Text(text)) => zone.print(text)?.into(),
        (Type::Inet, Value::Text(text)) if !text.contains('/') => {
            format!("{text}/{}", if text.contains(':') { 128 } else { 32 }).into()
        }
        (Type::Bytes, Value::Text(text)) => format!("\\x{}", hexadecimal(text.as_bytes())).into(),
        (_, Value::Blob(bytes)) => format!("\\x{}", hexadecimal(bytes)).into(),
        (_, Value::Real(number)) => print_float(*number, kind).into(),
        (_, Value::Text(text)) => text.into(),
        (_, other) => other.to_string().into(),
    })
}

/// The caller has checked that PostgreSQL has a cast from the one type to the other.
pub fn cast(value: &Value, from: Type, to: Type, zone: &Zone) -> Result<Value> {
    match value {
        Value::Null => Ok(Value::Null),
        &Value::Integer(number) if from.is_integer() || from == Type::Bool => match to {
            Type::Bool => Ok((number != 0).into()),
            Type::Float8 => Ok((number as f64).into()),
            Type::Oid if from == Type::Int8 && number < 0 => Err(Error::out_of_range("OID")),
            _ if to.is_integer() => numeric::integer(Some(number), to),
            _ => parse(&print(value, from, zone)?, to, zone),
        },
        &Value::Integer(oid) if from == Type::Oid && to == Type::Int4 => Ok((oid as i32).into()),
        _ if from.is_integer() && to != Type::Text => Err(mismatch(value, from.name())),
        _ if from.is_float() && to.is_number() => from_float(real(value)?, from, to),
        Value::Text(text) if from == Type::Numeric && to.is_integer() => {
            numeric::to_integer(&numeric::parse(text)?, to)
        }
        Value::Text(text) if from.is_time() && to.is_time() => {
            let time = time::stored_time(text)?;
            let time = match (from == Type::Timestamptz, to == Type::Timestamptz) {
                (true, false) => zone.local(time)?,
                (false, true) => zone.utc(time)?,
                _ => time,
            };
            Ok(time::store(time, to))
        }
        Value::Text(text) if from == Type::Jsonb && (to.is_number() || to == Type::Bool) => {
            match (json::type_name(text)?, to) {
                ("boolean", Type::Bool) => parse(text, to, zone),
                ("number", _) if to.is_number() => cast(value, Type::Numeric, to, zone),
                (other, _) => {
                    let message = format!("cannot cast jsonb {other} to type {}", to.name());
                    Err(Error::new(BAD_ARGUMENT, message))
                }
            }
        }
        _ => parse(&print(value, from, zone)?, to, zone),
    }
}

fn from_float(number: f64, from: Type, to: Type) -> Result<Value> {
    match to {
        Type::Float4 | Type::Float8 => numeric::float(number, to, number.is_finite()),
        Type::Numeric => {
            let places = if from == Type::Float4 { 5 } else { 14 };
            numeric::print(&numeric::parse(&format!("{number:.places$e}"))?.normalized())
        }
        _ => numeric::integer(i64::try_from(number.round_ties_even() as i128).ok(), to),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_to_write_a_value_gives_its_one_form() {
        let uuid = "95988287-2436-4587-8564-51e415501559";
        for (kind, written, stored) in [
            (Type::Timestamptz, "2027-01-05 09:00:00+09", "2027-01-05 00:00:00"),
            (Type::Timestamptz, "2027-01-05T09:00:00.250-0330", "2027-01-05 12:30:00.25"),
            (Type::Timestamptz, "2027-1-5 24:00 Europe/Paris", "2027-01-05 23:00:00"),
            (Type::Timestamp, " 2027-01-05T09:00:00.0000004+09:00", "2027-01-05 09:00:00"),
            (Type::Date, "2027-01-05 +09", "2027-01-05"),
            (Type::Uuid, "9598828724364587856451e415501559", uuid),
            (Type::Uuid, "{95988287-2436-4587-8564-51E415501559}", uuid),
        ] {
            assert_eq!(normalise(&written.into(), kind), Ok(stored.into()), "{written}");
            assert!(is_regular(stored, kind) && !is_regular(written, kind));
        }
    }

    #[test]
    fn floats_print_as_in_postgresql() {
        for text in ["999999999999990.2", "-0", "0", "1200", "0.0001", "1e-05", "-1.5e+15", "0.1"] {
            assert_eq!(print_float(text.parse().unwrap(), Type::Float8), text);
        }
        assert_eq!(print_float(1e23, Type::Float8), "9.999999999999999e+22");
        assert_eq!(print_float(3e10_f32.into(), Type::Float4), "3.0000001e+10");
    }

    #[test]
    fn no_text_makes_a_parser_panic() {
        let pieces =
            ["2027-01-05", "9999-12-31", " ", "T", "23:59:60", ".", "+", "-", "é", "1", ":"];
        let pieces = [&pieces[..], &["e9", "days", "9223372036854775807", "\\x", "GMT"]].concat();
        let mut accepted = 0;
        for number in 0..pieces.len().pow(4) {
            let text: String = (0..4).map(|at| pieces[number >> (4 * at) & 15]).collect();
            for kind in [Type::Timestamptz, Type::Interval, Type::Numeric, Type::Bytes, Type::Jsonb]
            {
                accepted += usize::from(parse(&text, kind, &Zone::default()).is_ok());
            }
        }
        assert!(accepted > 1000);
    }
}
