//! JSON documents. `json` keeps its text as it was written, and `jsonb` has one way to print.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use bigdecimal::BigDecimal;
use meshrow_model::Value;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::{Error, Result, numeric};

/// Each level reads its text again.
const MAX_DEPTH: usize = 128;
/// In a document that is taken apart. Each takes about 100 bytes of memory.
const MAX_VALUES: usize = 500_000;
/// A number with an exponent may print as a thousand digits, so it counts as this many values.
const EXPONENT_VALUES: usize = 20;
/// What comparing two short values takes.
const COMPARISON_STEPS: u64 = 16;
/// A search in an array may be ahead of an even use of its steps by this part of them.
const HEAD_START: u64 = 8;

#[derive(PartialEq)]
pub(crate) enum Jsonb<'a> {
    /// `null`, `true` or `false`.
    Word(&'a str),
    Number(BigDecimal),
    String(Cow<'a, str>),
    Array(Vec<Self>),
    /// Shorter keys come first, so each follows its length.
    Object(BTreeMap<(usize, Cow<'a, str>), Self>),
}

fn invalid(text: &str) -> impl Fn(serde_json::Error) -> Error {
    move |_| Error::invalid("json", text)
}

/// Checks a document, and gives it without the white space around it.
pub(crate) fn checked(text: &str) -> Result<&str> {
    serde_json::from_str::<&RawValue>(text).map(RawValue::get).map_err(invalid(text))
}

/// The same, for a document that is about to be taken apart.
fn bounded(text: &str) -> Result<&str> {
    let (mut values, mut in_string, mut previous) = (0, false, 0);
    if text.len() * EXPONENT_VALUES <= MAX_VALUES {
        return checked(text);
    }
    for byte in text.bytes() {
        match (previous, byte) {
            (b'\\', _) => {
                previous = 0;
                continue;
            }
            (_, b'"') => in_string = !in_string,
            (_, b',' | b'[' | b'{') if !in_string => values += 1,
            (b'0'..=b'9', b'e' | b'E') if !in_string => values += EXPONENT_VALUES,
            _ => {}
        }
        previous = byte;
    }
    match values > MAX_VALUES {
        true => Err(Error::unsupported(format_args!("JSON of more than {MAX_VALUES} values"))),
        false => checked(text),
    }
}

fn elements(array: &str) -> Result<Vec<&RawValue>> {
    serde_json::from_str(array).map_err(invalid(array))
}

/// Gives `take` each member in turn. Of those with one key, the last counts.
fn for_members<'a>(object: &'a str, take: impl FnMut(Cow<'a, str>, &'a RawValue)) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Key<'a>(#[serde(borrow)] Cow<'a, str>);
    struct Members<F>(F);

    impl<'a, F: FnMut(Cow<'a, str>, &'a RawValue)> Visitor<'a> for Members<F> {
        type Value = ();

        fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
            out.write_str("an object")
        }

        fn visit_map<M: MapAccess<'a>>(mut self, mut map: M) -> Result<(), M::Error> {
            while let Some((Key(key), value)) = map.next_entry()? {
                self.0(key, value);
            }
            Ok(())
        }
    }
    let mut reader = serde_json::Deserializer::from_str(object);
    reader.deserialize_map(Members(take)).and_then(|()| reader.end()).map_err(invalid(object))
}

/// It must have been checked.
fn string(quoted: &str) -> Result<Cow<'_, str>> {
    let inside = quoted.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    if let Some(plain) = inside.filter(|it| !it.contains('\\')) {
        return Ok(plain.into());
    }
    let text: String = serde_json::from_str(quoted).map_err(invalid(quoted))?;
    if text.contains('\0') { Err(Error::invalid("text", quoted)) } else { Ok(text.into()) }
}

impl<'a> Jsonb<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        Self::read(bounded(text)?, 0)
    }

    fn read(text: &'a str, depth: usize) -> Result<Self> {
        if depth > MAX_DEPTH {
            return Err(Error::unsupported(format_args!("jsonb nested over {MAX_DEPTH} deep")));
        }
        let inner = |raw: &'a RawValue| Self::read(raw.get(), depth + 1);
        Ok(match text.as_bytes()[0] {
            b'[' => Self::Array(elements(text)?.into_iter().map(inner).collect::<Result<_>>()?),
            b'{' => {
                let mut members = BTreeMap::new();
                for_members(text, |key, raw| _ = members.insert((key.len(), key), raw))?;
                let member = |(key, raw)| Ok((key, inner(raw)?));
                Self::Object(members.into_iter().map(member).collect::<Result<_>>()?)
            }
            b'"' => Self::String(string(text)?),
            b'n' | b't' | b'f' => Self::Word(text),
            _ if let Ok(integer) = text.parse::<i64>() => Self::Number(integer.into()),
            _ => Self::Number(numeric::parse(text)?),
        })
    }

    pub fn print(&self) -> String {
        let mut out = Vec::with_capacity(128);
        self.write(&mut out);
        String::from_utf8(out).expect("it is made of text")
    }

    fn write(&self, out: &mut Vec<u8>) {
        let quote = |text: &str, out: &mut Vec<u8>| {
            serde_json::to_writer(out, text).expect("a list takes any bytes");
        };
        let separate = |at, out: &mut Vec<u8>| out.extend(if at > 0 { &b", "[..] } else { b"" });
        match self {
            Self::Word(word) => out.extend(word.as_bytes()),
            Self::Number(number) => out.extend(number.to_plain_string().as_bytes()),
            Self::String(text) => quote(text, out),
            Self::Array(items) => {
                out.push(b'[');
                for (at, item) in items.iter().enumerate() {
                    separate(at, out);
                    item.write(out);
                }
                out.push(b']');
            }
            Self::Object(members) => {
                out.push(b'{');
                for (at, ((_, key), value)) in members.iter().enumerate() {
                    separate(at, out);
                    quote(key, out);
                    out.extend(b": ");
                    value.write(out);
                }
                out.push(b'}');
            }
        }
    }

    /// The operator `@>`, unless it is on course to take more than `steps`. Only at the top may an
    /// array contain a bare value.
    pub fn contains(&self, part: &Self, is_top: bool, steps: &mut u64) -> Option<bool> {
        *steps = steps.checked_sub(part.steps_to_compare())?;
        match (self, part) {
            (Self::Object(own), Self::Object(wanted)) => {
                for (key, value) in wanted {
                    *steps = steps.checked_sub(COMPARISON_STEPS + key.0 as u64)?;
                    if !own.get(key).map_or(Some(false), |it| it.contains(value, false, steps))? {
                        return Some(false);
                    }
                }
                Some(true)
            }
            (Self::Array(own), Self::Array(wanted)) => {
                // Elements tend to come in the same order, so each search starts at the last match.
                let (mut at, given) = (0, *steps);
                'wanted: for (found, value) in (0..).zip(wanted) {
                    if given - *steps > given / HEAD_START + given / wanted.len() as u64 * found {
                        return None;
                    }
                    for next in (at..own.len()).chain(0..at) {
                        if own[next].contains(value, false, steps)? {
                            at = next;
                            continue 'wanted;
                        }
                    }
                    return Some(false);
                }
                Some(true)
            }
            (Self::Array(_), Self::Object(_)) => Some(false),
            (Self::Array(own), _) => Some(is_top && own.contains(part)),
            (Self::Number(own), Self::Number(wanted)) => {
                // One is first brought to the other's scale.
                let scales = own.fractional_digit_count().abs_diff(wanted.fractional_digit_count());
                *steps = steps.checked_sub(COMPARISON_STEPS * scales)?;
                Some(own == wanted)
            }
            _ => Some(self == part),
        }
    }

    fn steps_to_compare(&self) -> u64 {
        COMPARISON_STEPS + if let Self::String(text) = self { text.len() as u64 / 16 } else { 0 }
    }

    /// The operator `?`.
    pub fn has(&self, key: &str) -> bool {
        match self {
            Self::Object(members) => members.contains_key(&(key.len(), key.to_owned().into())),
            Self::Array(items) => items.contains(&Self::String(key.to_owned().into())),
            _ => *self == Self::String(key.to_owned().into()),
        }
    }
}

/// The operator `->`. A `jsonb` that is a bare value counts as an array of one.
pub(crate) fn get<'a>(text: &'a str, step: &Value, is_jsonb: bool) -> Result<Option<&'a str>> {
    let text = bounded(text)?;
    Ok(match (text.as_bytes()[0], step) {
        (b'{', Value::Text(wanted)) => {
            let mut found = None;
            for_members(text, |key, raw| found = (key == **wanted).then(|| raw.get()).or(found))?;
            found
        }
        (b'{', _) => None,
        (b'[', &Value::Integer(index)) => {
            let items = elements(text)?;
            let at = if index < 0 { index + items.len() as i64 } else { index };
            usize::try_from(at).ok().and_then(|at| items.get(at)).map(|raw| raw.get())
        }
        (_, Value::Integer(0 | -1)) if is_jsonb => Some(text),
        _ => None,
    })
}

/// The operator `#>`. In an array, a step is a number.
pub(crate) fn follow(text: &str, path: Vec<Option<String>>) -> Result<Option<&str>> {
    if path.len() > MAX_DEPTH {
        return Err(Error::unsupported(format_args!("a path of over {MAX_DEPTH} steps")));
    }
    let mut found = Some(bounded(text)?);
    for step in path {
        let (Some(text), Some(step)) = (found, step) else { return Ok(None) };
        let index = step.trim_ascii_start().parse::<i32>().ok().filter(|_| text.starts_with('['));
        found = get(text, &index.map_or_else(|| step.into(), Value::from), false)?;
    }
    Ok(found)
}

/// What `->>` gives for a value that `->` found.
pub(crate) fn as_text(text: &str) -> Result<Value> {
    match text {
        "null" => Ok(Value::Null),
        _ if text.starts_with('"') => string(text).map(|it| Value::Text(it.into())),
        _ => Ok(text.into()),
    }
}

pub(crate) fn type_name(text: &str) -> Result<&'static str> {
    Ok(match checked(text)?.as_bytes()[0] {
        b'{' => "object",
        b'[' => "array",
        b'"' => "string",
        b'n' => "null",
        b't' | b'f' => "boolean",
        _ => "number",
    })
}

pub(crate) fn array_length(text: &str) -> Result<usize> {
    elements(bounded(text)?).map(|items| items.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_is_given_up_early_only_if_its_steps_cannot_last() {
        let forwards = format!("{:?}", Vec::from_iter(0..1000));
        let backwards = format!("{:?}", Vec::from_iter((0..1000).rev()));
        let (whole, part) = (Jsonb::parse(&forwards).unwrap(), Jsonb::parse(&backwards).unwrap());
        let needed = 1000 * 1000 * COMPARISON_STEPS;
        assert_eq!(whole.contains(&part, true, &mut (needed + needed / 100)), Some(true));

        let given = needed / 10;
        let mut left = given;
        assert_eq!(whole.contains(&part, true, &mut left), None);
        assert!(given - left < given / 6, "it took {} of {given} steps", given - left);
    }

    #[test]
    fn a_search_that_starts_slowly_and_takes_a_tenth_of_its_steps_is_answered() {
        let whole = format!("{:?}", Vec::from_iter(0..1000));
        let newest_first = format!("{:?}", Vec::from_iter((990..1000).rev().chain(0..990)));
        let (whole, part) = (Jsonb::parse(&whole).unwrap(), Jsonb::parse(&newest_first).unwrap());
        let needed = 11 * 1000 * COMPARISON_STEPS;
        assert_eq!(whole.contains(&part, true, &mut (10 * needed)), Some(true));
    }
}
