//! Reads the values of a `Bind` message.

use meshrow_api::Value;
use meshrow_values::{
    Array, Interval, MAX_DIMENSIONS, Zone, numeric_from_binary, opaque_from_binary, parse,
    time_from_binary,
};

use crate::error::{Error, Result, fail, state};
use crate::types::{Type, UNKNOWN_OID};

/// What is known of one parameter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Parameter {
    /// It has this type of PostgreSQL's, under this OID.
    Exact(Type, u32),
    /// An array of this type, which SQLite gets as JSON.
    List(Type, u32),
    /// The client gave its type, and it becomes the nearest of SQLite's values.
    Declared(u32),
    /// Its place in a statement of SQLite's dialect gives its type.
    Inferred(Type),
    Unknown,
}

impl Parameter {
    /// For the OID that a client gives, in a statement of PostgreSQL's dialect.
    pub fn in_postgres(oid: u32) -> Self {
        match (Type::of_oid(oid), Type::of_array_oid(oid)) {
            (_, Some(kind)) => Self::List(kind, oid),
            (Some(kind), _) => Self::Exact(kind, oid),
            _ if oid == 0 || oid == UNKNOWN_OID => Self::Unknown,
            _ => Self::Declared(oid),
        }
    }

    pub fn oid(self) -> u32 {
        match self {
            Self::Exact(_, oid) | Self::List(_, oid) | Self::Declared(oid) => oid,
            Self::Inferred(kind) => kind.oid(),
            Self::Unknown => Type::Text.oid(),
        }
    }

    /// Whether these bytes are text that PostgreSQL refuses, since it has a NUL character.
    pub fn has_nul(self, bytes: &[u8], binary: bool) -> bool {
        let is_text = match self {
            Self::Exact(kind, _) => !binary || matches!(kind, Type::Text | Type::Name),
            Self::List(..) => !binary,
            _ => false,
        };
        is_text && memchr::memchr(0, bytes).is_some()
    }

    /// `announced` says that the client has been told [`oid`](Self::oid).
    pub fn decode(self, bytes: &[u8], binary: bool, announced: bool, zone: &Zone) -> Result<Value> {
        match (self, binary) {
            (Self::Exact(kind, _), true) => from_binary(kind, bytes),
            (Self::Exact(kind, _), false) => Ok(parse(utf8(bytes)?, kind, zone)?),
            (Self::List(kind, _), true) => Ok(as_json(binary_list(bytes, kind)?.1)),
            (Self::List(kind, _), false) => Ok(as_json(text_list(utf8(bytes)?, kind, zone)?)),
            // Nothing but raw bytes is sent in binary without a type.
            (Self::Unknown, true) if !announced => Ok(bytes.into()),
            (_, true) => sqlite_from_binary(self.oid(), bytes),
            // SQLite compares and stores integers and reals alike, and so no digits are lost.
            (Self::Inferred(Type::Int8 | Type::Float8), false) => number(utf8(bytes)?),
            (_, false) => sqlite_from_text(self.oid(), utf8(bytes)?, zone),
        }
    }
}

fn utf8(bytes: &[u8]) -> Result<&str> {
    std::str::from_utf8(bytes)
        .map_err(|_| Error::new(state::BAD_ENCODING, "invalid byte sequence for encoding \"UTF8\""))
}

fn real(number: f64) -> Result<Value> {
    if number.is_nan() {
        fail!(NOT_SUPPORTED, "SQLite has no NaN, and would store NULL");
    }
    Ok(number.into())
}

fn number(text: &str) -> Result<Value> {
    let digits = text.trim();
    if let Ok(integer) = digits.parse::<i64>() {
        return Ok(integer.into());
    }
    let Ok(parsed) = digits.parse::<f64>() else {
        fail!(BAD_TEXT, "invalid input syntax for type number: \"{text}\"");
    };
    // JavaScript prints large reals as bare digits. Other long integers would lose digits.
    if digits.bytes().skip(1).all(|it| it.is_ascii_digit()) && parsed.to_string() != digits {
        return Err(Error::new("22003", format!("{digits} does not fit a 64-bit integer")));
    }
    real(parsed)
}

fn sqlite_from_text(oid: u32, text: &str, zone: &Zone) -> Result<Value> {
    Ok(match Type::of_oid(oid) {
        Some(Type::Numeric) => number(text)?,
        Some(kind) if kind.is_integer() => parse(text, Type::Int8, zone)?,
        Some(kind) if kind.is_float() => parse(text, Type::Float8, zone)?,
        Some(kind @ (Type::Bool | Type::Bytes | Type::Oid)) => parse(text, kind, zone)?,
        Some(kind @ Type::Timestamptz) => parse(text, kind, zone).unwrap_or_else(|_| text.into()),
        _ => text.into(),
    })
}

fn sqlite_from_binary(oid: u32, bytes: &[u8]) -> Result<Value> {
    match Type::of_oid(oid) {
        Some(Type::Numeric) => number(&from_binary(Type::Numeric, bytes)?.to_string()),
        Some(Type::Json | Type::Jsonb) => Ok(utf8(without_version(bytes))?.into()),
        Some(kind) => from_binary(kind, bytes),
        None if let Some(kind) = Type::of_array_oid(oid) => array_text(bytes, kind),
        None => fail!(NOT_SUPPORTED, "SQLite has nothing like the type with OID {oid}: send text"),
    }
}

/// Binary `jsonb` starts with its version.
fn without_version(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix(&[1]).unwrap_or(bytes)
}

fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    let wrong = |_| format!("a binary value has {} bytes, where its type has {N}", bytes.len());
    bytes.try_into().map_err(|error| Error::new(state::BAD_BINARY, wrong(error)))
}

fn from_binary(kind: Type, bytes: &[u8]) -> Result<Value> {
    let zone = Zone::default();
    Ok(match kind {
        Type::Bool => (exactly(bytes)? != [0]).into(),
        Type::Int2 => i64::from(i16::from_be_bytes(exactly(bytes)?)).into(),
        Type::Int4 => i32::from_be_bytes(exactly(bytes)?).into(),
        Type::WideInt4 | Type::Int8 => i64::from_be_bytes(exactly(bytes)?).into(),
        Type::Float4 => real(f32::from_be_bytes(exactly(bytes)?).into())?,
        Type::Float8 => real(f64::from_be_bytes(exactly(bytes)?))?,
        Type::Numeric => numeric_from_binary(bytes)?,
        Type::Bytes => bytes.into(),
        Type::Oid | Type::RegClass | Type::RegType | Type::RegNamespace => {
            u32::from_be_bytes(exactly(bytes)?).into()
        }
        Type::Char => parse(utf8(bytes)?.trim_end_matches('\0'), kind, &zone)?,
        Type::Time | Type::Inet | Type::Cidr | Type::MacAddress => {
            match opaque_from_binary(bytes, kind) {
                Some(text) => parse(&text, kind, &zone)?,
                None => fail!(BAD_BINARY, "a binary value is no {} that is supported", kind.name()),
            }
        }
        Type::Array(&element) => array_text(bytes, element)?,
        Type::Int2Vector | Type::OidVector => return Err(Error::unsupported("a binary vector")),
        Type::Text | Type::Name | Type::Json => parse(utf8(bytes)?, kind, &zone)?,
        Type::Jsonb => parse(utf8(without_version(bytes))?, kind, &zone)?,
        Type::Uuid => meshrow_values::normalise(&exactly::<16>(bytes)?[..].into(), kind)?,
        Type::Date => time_from_binary(i32::from_be_bytes(exactly(bytes)?).into(), kind)?,
        Type::Timestamp | Type::Timestamptz => {
            time_from_binary(i64::from_be_bytes(exactly(bytes)?), kind)?
        }
        Type::Interval => Interval::from_bytes(exactly(bytes)?).to_string().into(),
    })
}

/// Each element as text, so that no number is changed on the way.
fn as_json(elements: Vec<Value>) -> Value {
    let text = |element: Value| (element != Value::Null).then(|| element.to_string());
    serde_json::Value::from_iter(elements.into_iter().map(text)).to_string().into()
}

/// Reads an array such as `{1,"a b",NULL}`.
pub(crate) fn text_list(text: &str, kind: Type, zone: &Zone) -> Result<Vec<Value>> {
    meshrow_store::budget::check(text.len() * size_of::<Value>())?;
    Ok(Array::parse(text, kind, zone)?.elements)
}

/// A binary array as PostgreSQL prints it.
fn array_text(bytes: &[u8], kind: Type) -> Result<Value> {
    let (bounds, elements) = binary_list(bytes, kind)?;
    let numbers: Vec<_> = bounds.as_chunks().0.iter().map(|it| i32::from_be_bytes(*it)).collect();
    let lengths = numbers.iter().step_by(2).map(|&length| length as usize);
    let count = lengths.clone().try_fold(usize::from(!bounds.is_empty()), usize::checked_mul);
    if count != Some(elements.len()) || lengths.len() > MAX_DIMENSIONS {
        fail!(BAD_BINARY, "a binary array is malformed");
    }
    if kind.array().is_none() || numbers.iter().skip(1).step_by(2).any(|&first| first != 1) {
        fail!(NOT_SUPPORTED, "this binary array of {} is not supported: send text", kind.name());
    }
    Ok(Array { lengths: lengths.collect(), elements }.print(kind)?.into())
}

/// Gives the length and the first index of each dimension, and the elements, each of which follows its length.
fn binary_list(bytes: &[u8], kind: Type) -> Result<(&[u8], Vec<Value>)> {
    let malformed = || Error::new(state::BAD_BINARY, "a binary array is malformed");
    let (dimensions, _) = bytes.split_first_chunk().ok_or_else(malformed)?;
    let header = 12 + 8 * u32::from_be_bytes(*dimensions) as usize;
    let (mut rest, mut elements) = (bytes.get(header..).ok_or_else(malformed)?, Vec::new());
    meshrow_store::budget::check(rest.len() / 2 * size_of::<Value>())?;
    while !rest.is_empty() {
        let (length, after) = rest.split_first_chunk().ok_or_else(malformed)?;
        let length = usize::try_from(i32::from_be_bytes(*length)).ok();
        let (element, after) = after.split_at_checked(length.unwrap_or(0)).ok_or_else(malformed)?;
        elements.push(length.map_or(Ok(Value::Null), |_| from_binary(kind, element))?);
        rest = after;
    }
    Ok((&bytes[12..header], elements))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_is_not_of_its_type_is_refused() {
        let decode = |kind, text: &str| {
            Parameter::Inferred(kind).decode(text.as_bytes(), false, false, &Zone::default())
        };
        assert_eq!(decode(Type::Float8, "9007199254740993"), Ok(9007199254740993i64.into()));
        assert_eq!(decode(Type::Int8, " 1.5"), Ok(1.5.into()));
        assert_eq!(decode(Type::Bytes, r"a\\\001"), Ok(vec![b'a', b'\\', 1].into()));
        for (kind, text) in [
            (Type::Int8, "true"),
            (Type::Int8, ""),
            (Type::Int8, "18446744073709551615"),
            (Type::Float8, "NaN"),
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
        let decode = |parameter: Parameter, bytes: &[u8]| {
            parameter.decode(bytes, true, true, &Zone::default())
        };
        let parameters =
            (0..4000).flat_map(|it| [Parameter::Declared(it), Parameter::in_postgres(it)]);
        let refused = parameters.flat_map(|parameter| {
            [0, 0x7f, 0xff].into_iter().flat_map(move |byte| {
                (0..18).filter(move |&length| decode(parameter, &vec![byte; length]).is_err())
            })
        });
        assert!(refused.count() > 0);
        let numeric = Parameter::Declared(Type::Numeric.oid());
        let minus_12_5 = [0, 2, 0, 0, 0x40, 0, 0, 1, 0, 12, 0x13, 0x88];
        assert_eq!(decode(numeric, &minus_12_5), Ok((-12.5).into()));
        assert_eq!(decode(numeric, &[0, 1, 0, 1, 0, 0, 0, 0, 0, 7]), Ok(70000.into()));
    }
}
