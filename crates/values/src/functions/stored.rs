//! Converts values to their stored forms, and refuses those that SQLite would silently change.

use meshrow_model::Value;
use rusqlite::Connection;

use crate::error::BAD_ARGUMENT;
use crate::{Error, Result, Type, Zone, normalise, parse};

/// The stored form of a value that a client gave.
pub(super) fn given(value: &Value, kind: Type) -> Result<Value> {
    normalise(value, kind).map_err(|_| Error::invalid(kind.name(), &value.to_string()))
}

/// What a stored time or UUID can be sorted against: one of its type, or the start of one, such as
/// `2027-01`.
pub fn time_bound(value: &Value, kind: Type) -> Result<Value> {
    const SHAPE: &str = "0000-00-00 00:00:00.000000";
    given(value, kind).or_else(|error| {
        if kind == Type::Uuid {
            return value.as_str().map(|text| uuid_bound(text).into()).ok_or(error);
        }
        let text = value.as_str().ok_or_else(|| error.clone())?.replacen('T', " ", 1);
        match text.len() {
            _ if !SHAPE.starts_with(&text.replace(|it: char| it.is_ascii_digit(), "0")) => {
                Err(error)
            }
            // SQLite would take a bare year for a number.
            1..=4 => Ok(format!("{text}-").into()),
            _ => Ok(text.into()),
        }
    })
}

/// The start of a UUID in its stored form, or any other text, such that SQLite takes it for no number.
fn uuid_bound(text: &str) -> String {
    let mut bound = text.to_owned();
    if text.bytes().all(|it| it.is_ascii_hexdigit() || it == b'-') {
        bound = text.replace('-', "").to_ascii_lowercase();
        for at in [8, 13, 18, 23] {
            if at < bound.len() {
                bound.insert(at, '-');
            }
        }
    }
    // This sorts before every character of a UUID.
    if bound.trim_ascii().parse::<f64>().is_ok() { bound + "!" } else { bound }
}

/// A time in the form that compares rightly with stored dates: its date alone, if it is a midnight.
pub(super) fn beside_date(value: &Value, is_bound: bool) -> Result<Value> {
    let time = match is_bound {
        true => time_bound(value, Type::Timestamp)?,
        false => normalise(value, Type::Timestamp).unwrap_or_else(|_| value.clone()),
    };
    Ok(time
        .as_str()
        .and_then(|text| text.strip_suffix(" 00:00:00"))
        .map_or(time.clone(), Into::into))
}

/// A value that a statement uses both as a value of `kind` and as it is written.
pub(super) fn unconverted(value: &Value, kind: Type) -> Result<Value> {
    let Some(stored) = normalise(value, kind).ok().filter(|stored| stored != value) else {
        return Ok(value.clone());
    };
    let message = format!(
        "the statement uses \"{:.200}\" both as text and as a {}. Give it in its stored form, which \
         is {stored}. To compare text, CAST the column AS TEXT",
        value.to_string(),
        kind.name()
    );
    Err(Error::new(BAD_ARGUMENT, message))
}

/// Whether a numeric column would read this as a real so large that neighbouring integers share it.
pub fn is_inexact_key(value: &Value) -> bool {
    let is_long = |real: f64| real.abs() >= (1_u64 << 53) as f64;
    match value {
        Value::Real(real) => is_long(*real),
        Value::Text(text) if text.contains(|it: char| it.is_ascii_digit()) => {
            let text = text.trim_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']);
            text.parse::<i64>().is_err() && text.parse().is_ok_and(is_long)
        }
        _ => false,
    }
}

/// Whether a blob is plainly a JSON object or array, as text or in SQLite's binary form. A short
/// list of numbers is one by chance: `[12]` is the binary form of `{}`.
pub(super) fn is_document(bytes: &[u8]) -> bool {
    const LEAST_BYTES: usize = 8;
    let test = "SELECT CASE WHEN json_valid(?1, 8) THEN json_type(?1)
                WHEN json_valid(CAST(?1 AS TEXT)) THEN json_type(CAST(?1 AS TEXT)) END
                IN ('object', 'array')";
    let ask = || Connection::open_in_memory()?.query_row(test, [bytes], |row| row.get(0));
    bytes.len() >= LEAST_BYTES && ask().unwrap_or(false)
}

/// Whether this is a number with more digits than a float is sure to keep.
pub fn is_long_number(text: &str) -> bool {
    text.len() > 15 && text.trim_ascii().parse::<f64>().is_ok()
}

/// Under a type that it does not know, SQLite makes a number of text that looks like one.
pub(super) fn storable_text(value: &Value) -> Result<Value> {
    match value.as_str().filter(|text| becomes_another_number(text)) {
        None => Ok(value.clone()),
        Some(text) => Err(Error::unsupported(format_args!(
            "storing {text:.200} in a column that is not declared TEXT, where SQLite would make \
             another number of it,"
        ))),
    }
}

/// Whether a column that converts digits would give this text back otherwise, as `1` for `001`.
pub fn becomes_another_number(text: &str) -> bool {
    let is_number = text.trim_ascii().parse::<f64>().is_ok() && text.contains(char::is_numeric);
    is_number && !text.parse::<i64>().is_ok_and(|integer| integer.to_string() == text)
}

/// A column declared `JSON` turns a bare number into one of SQLite's, which must print the same.
pub fn storable_json(text: &str) -> Result<Value> {
    let reads_back = match (text.parse::<i64>(), text.trim_ascii().parse::<f64>()) {
        (Ok(integer), _) => integer.to_string() == text,
        (_, Ok(real)) => {
            let stored = normalise(&real.into(), Type::Json);
            real.fract() != 0.0 && stored == parse(text, Type::Json, &Zone::default())
        }
        _ => true,
    };
    if reads_back {
        return Ok(text.into());
    }
    Err(Error::unsupported(format_args!(
        "storing the bare number {text:.200} as JSON, where SQLite would change its digits,"
    )))
}
