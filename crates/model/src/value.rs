//! SQLite values in JSON, with nothing lost in either direction.

use std::fmt;

use serde::de::value::SeqAccessDeserializer;
use serde::de::{self, Error as _, SeqAccess, Visitor};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

/// A parameter or a result cell.
///
/// In JSON a blob is an array of bytes, a real always has a fraction or an exponent, and the
/// infinities are `9e999` and `-9e999`. When read, `true` and `false` become 1 and 0, and an
/// object or any other array becomes its JSON text.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Value {
    #[default]
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
}

/// A borrowed [`Value`], for writing JSON without a copy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ValueRef<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a str),
    Blob(&'a [u8]),
}

impl Value {
    pub fn as_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer(integer) => ValueRef::Integer(*integer),
            Self::Real(real) => ValueRef::Real(*real),
            Self::Text(text) => ValueRef::Text(text),
            Self::Blob(blob) => ValueRef::Blob(blob),
        }
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Text(text) => text.len(),
                Self::Blob(blob) => blob.len(),
                _ => 0,
            }
    }

    pub fn as_i64(&self) -> Option<i64> {
        if let Self::Integer(integer) = self { Some(*integer) } else { None }
    }

    pub fn as_str(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }

    /// Reads one well-formed JSON value.
    fn from_json(json: &str) -> Result<Self, String> {
        Ok(match json.as_bytes().first() {
            Some(b'n') | None => Self::Null,
            Some(b't') => Self::Integer(1),
            Some(b'f') => Self::Integer(0),
            Some(b'"') if !json.contains('\\') => json[1..json.len() - 1].into(),
            Some(b'"') => Self::Text(
                serde_json::from_str(json).map_err(|_| "a string has an unpaired surrogate")?,
            ),
            Some(b'[') => serde_json::from_str(json).map_or_else(|_| json.into(), Self::Blob),
            Some(b'{') => json.into(),
            Some(_) => Self::from_number(json)?,
        })
    }

    fn from_number(json: &str) -> Result<Self, String> {
        if let Ok(integer) = json.parse() {
            return Ok(Self::Integer(integer));
        }
        let real: f64 = json.parse().map_err(|_| format!("{json} is not a number"))?;
        if json.contains(['.', 'e', 'E']) {
            Ok(Self::Real(real))
        } else {
            Err(format!("{json} does not fit a 64-bit integer: send it as a string or a real"))
        }
    }
}

impl From<ValueRef<'_>> for Value {
    fn from(value: ValueRef<'_>) -> Self {
        match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(integer) => Self::Integer(integer),
            ValueRef::Real(real) => Self::Real(real),
            ValueRef::Text(text) => Self::Text(text.to_owned()),
            ValueRef::Blob(blob) => Self::Blob(blob.to_vec()),
        }
    }
}

macro_rules! value_from {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Value {
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}

value_from!(
    i64 => Integer, i32 => Integer, u32 => Integer, bool => Integer, f64 => Real,
    &str => Text, String => Text, &[u8] => Blob, Vec<u8> => Blob
);

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

/// Prints for people: text bare, and a blob as a SQL literal.
impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("NULL"),
            Self::Integer(integer) => write!(f, "{integer}"),
            Self::Real(real) => write!(f, "{real:?}"),
            Self::Text(text) => f.write_str(text),
            Self::Blob(blob) => {
                f.write_str("x'")?;
                blob.iter().try_for_each(|byte| write!(f, "{byte:02x}"))?;
                f.write_str("'")
            }
        }
    }
}

impl Serialize for ValueRef<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Null => serializer.serialize_unit(),
            Self::Integer(integer) => serializer.serialize_i64(integer),
            Self::Real(real) if real.is_infinite() => {
                let json = if real > 0.0 { "9e999" } else { "-9e999" };
                RawValue::from_string(json.into()).map_err(S::Error::custom)?.serialize(serializer)
            }
            Self::Real(real) => serializer.serialize_f64(real),
            Self::Text(text) => serializer.serialize_str(text),
            Self::Blob(blob) => serializer.serialize_bytes(blob),
        }
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_ref().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = Box::<RawValue>::deserialize(deserializer)?;
        Self::from_json(json.get()).map_err(D::Error::custom)
    }
}

/// Reads a value in one pass. It fails on those that depend on how their JSON is spelt: an object, an array that
/// is no blob, and a real that may have been an integer.
pub(crate) struct Plain(Value);

impl From<Plain> for Value {
    fn from(value: Plain) -> Self {
        value.0
    }
}

impl<'de> Deserialize<'de> for Plain {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(PlainVisitor).map(Self)
    }
}

struct PlainVisitor;

impl<'de> Visitor<'de> for PlainVisitor {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a plain value")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, truth: bool) -> Result<Value, E> {
        Ok(truth.into())
    }

    fn visit_i64<E>(self, integer: i64) -> Result<Value, E> {
        Ok(integer.into())
    }

    fn visit_u64<E: de::Error>(self, integer: u64) -> Result<Value, E> {
        integer.try_into().map(Value::Integer).map_err(E::custom)
    }

    fn visit_f64<E: de::Error>(self, real: f64) -> Result<Value, E> {
        let is_sure = real.abs() < i64::MAX as f64 && real.to_bits() != (-0.0_f64).to_bits();
        is_sure.then_some(real.into()).ok_or_else(|| E::custom("it may be an integer"))
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(text.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, bytes: A) -> Result<Value, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(bytes)).map(Value::Blob)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(json: &str) -> Value {
        serde_json::from_str(json).unwrap()
    }

    #[test]
    fn every_kind_of_value_survives_json() {
        let reals = [1.0, -0.0, 0.1 + 0.2, 5e-324, f64::MAX, 1e20, f64::INFINITY, -f64::INFINITY];
        let others = [
            Value::Null,
            i64::MIN.into(),
            i64::MAX.into(),
            "a\0\"\n\u{1F600}".into(),
            "[1]".into(),
            Vec::new().into(),
            vec![0, 255].into(),
        ];
        for value in reals.map(Value::Real).into_iter().chain(others) {
            let back = read(&serde_json::to_string(&value).unwrap());
            assert_eq!(format!("{back:?}"), format!("{value:?}"));
        }
    }

    #[test]
    fn a_value_that_is_read_in_one_pass_is_the_same() {
        let plain = r#"null true false 0 -7 0.0 1e2 0.1 5e-324 1e-999 9223372036854775807
                       -9223372036854775808 "" "a\"\u00e9\ud83d\ude00" [] [0,255]"#;
        let others = r#"-0 -0.0 9223372036854775808 -9223372036854775809 100000000000000000000
                        9e999 "\ud83d" [256] [1.0] [-0] ["1"] {} {"a":1}"#;
        let quickly = |json| serde_json::from_str::<Plain>(json).map(|it| format!("{:?}", it.0));
        for json in plain.split_whitespace() {
            assert_eq!(quickly(json).unwrap(), format!("{:?}", read(json)));
        }
        others.split_whitespace().for_each(|json| assert!(quickly(json).is_err(), "{json}"));
    }

    #[test]
    fn booleans_become_integers_and_structures_become_json_text() {
        assert_eq!(read("true"), Value::Integer(1));
        assert_eq!(read(r#"{"a": 1.50}"#), r#"{"a": 1.50}"#.into());
        assert_eq!(read("[1,256]"), "[1,256]".into());
    }

    #[test]
    fn an_integer_that_would_lose_digits_is_refused() {
        assert_eq!(read("1e20"), Value::Real(1e20));
        for long in ["18446744073709551615", "12345678901234567000", "-100000000000000000000"] {
            let error = serde_json::from_str::<Value>(long).unwrap_err();
            assert!(error.to_string().contains("does not fit"), "{error}");
        }
    }
}
