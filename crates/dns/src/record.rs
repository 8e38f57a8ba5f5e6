//! One row as a record.

use std::error::Error;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use domain::base::scan::Symbol;
use domain::base::{Name, Rtype, ToName};
use meshrow_model::Value;

const TYPES: [(&str, Rtype); 4] =
    [("A", Rtype::A), ("AAAA", Rtype::AAAA), ("SRV", Rtype::SRV), ("TXT", Rtype::TXT)];
/// With the longest name, such a record still fits in one message.
const MOST_DATA_BYTES: usize = 65_000;
/// An error quotes this many characters of a name.
const SHOWN: usize = 100;

/// The [`path`] of its name, a zero, its type, its data and its TTL. So records sort by name, with
/// the names below one straight after it, and then by type.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record(Arc<[u8]>);

impl std::borrow::Borrow<[u8]> for Record {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

/// A name's labels from the root down, in lower case, each after its length.
pub(crate) fn path(name: &impl ToName) -> Vec<u8> {
    let mut path = Vec::with_capacity(usize::from(name.compose_len()) + 2);
    for label in name.iter_labels().rev().skip(1) {
        path.push(label.len() as u8);
        path.extend(label.iter().map(|it| it.to_ascii_lowercase()));
    }
    path
}

impl Record {
    /// Reads a row of [`QUERY`](crate::QUERY), or says what is wrong with it.
    pub fn of(row: &[Value]) -> Result<Self, String> {
        let [Value::Text(name), kind, value, ttl] = row else {
            return Err("a name is not text".into());
        };
        Self::named(name.trim(), kind, value, ttl)
            .map_err(|why| format!("{:?} {why}", String::from_iter(name.chars().take(SHOWN))))
    }

    fn named(name: &str, kind: &Value, value: &Value, ttl: &Value) -> Result<Self, String> {
        let name = Name::vec_from_str(name).map_err(|error| format!("is no name ({error})"))?;
        let is_named = |it: &&(&str, _)| {
            kind.as_str().is_some_and(|kind| kind.trim().eq_ignore_ascii_case(it.0))
        };
        let (word, kind) =
            TYPES.iter().find(is_named).ok_or("has a type other than A, AAAA, SRV or TXT")?;
        let ttl = ttl.as_i64().or_else(|| ttl.as_str()?.trim().parse().ok());
        let ttl = ttl.filter(|it| (0..=i32::MAX.into()).contains(it));
        let ttl = ttl.ok_or("needs a ttl from 0 to 2147483647 seconds")? as u32;
        let data =
            value.as_str().ok_or("it is not text".into()).and_then(|it| data(*kind, it.trim()));
        let data = data.map_err(|why| format!("has a bad value for {word}: {why}"))?;
        let parts =
            [&path(&name), &[0][..], &kind.to_int().to_be_bytes(), &data, &ttl.to_be_bytes()];
        Ok(Self(parts.concat().into()))
    }

    pub(crate) fn starts_with(&self, prefix: &[u8]) -> bool {
        self.0.starts_with(prefix)
    }

    /// Its type, data and TTL, given the length of its name's path.
    pub(crate) fn parts(&self, path_bytes: usize) -> (Rtype, &[u8], u32) {
        let (kind, rest) = self.0[path_bytes + 1..].split_first_chunk().expect("it has a type");
        let (data, ttl) = rest.split_last_chunk().expect("it has a TTL");
        (Rtype::from_int(u16::from_be_bytes(*kind)), data, u32::from_be_bytes(*ttl))
    }
}

/// Reads a value as a zone file spells it. The library's reader of such files panics on some lines.
fn data(kind: Rtype, value: &str) -> Result<Vec<u8>, Box<dyn Error>> {
    match kind {
        Rtype::A => Ok(value.parse::<Ipv4Addr>()?.octets().into()),
        Rtype::AAAA => Ok(value.parse::<Ipv6Addr>()?.octets().into()),
        Rtype::SRV => {
            let [priority, weight, port, target] = Vec::from_iter(value.split_whitespace())[..]
            else {
                return Err("it needs a priority, a weight, a port and a target".into());
            };
            let mut data = Vec::new();
            for number in [priority, weight, port] {
                data.extend(number.parse::<u16>()?.to_be_bytes());
            }
            Ok([&data, Name::vec_from_str(target)?.as_slice()].concat())
        }
        _ => texts(value),
    }
}

/// Each word or quoted text is one string, which follows its length.
fn texts(value: &str) -> Result<Vec<u8>, Box<dyn Error>> {
    let (mut chars, mut strings) = (value.chars(), Vec::<Vec<u8>>::new());
    let (mut is_quoted, mut is_open) = (false, false);
    while let Some(symbol) = Symbol::from_chars(&mut chars)? {
        let bytes = match symbol {
            Symbol::Char('"') => {
                (is_quoted, is_open) = (!is_quoted, !is_quoted);
                strings.extend(is_open.then(Vec::new));
                continue;
            }
            Symbol::Char(';' | '(' | ')') if !is_quoted => {
                return Err("a semicolon or a parenthesis must be within quotes".into());
            }
            Symbol::Char(it) if it.is_ascii_whitespace() && !is_quoted => {
                is_open = false;
                continue;
            }
            Symbol::Char(it) => it.to_string().into_bytes(),
            Symbol::SimpleEscape(byte) | Symbol::DecimalEscape(byte) => vec![byte],
        };
        match strings.last_mut().filter(|_| is_open) {
            Some(string) => string.extend(bytes),
            None => strings.push(bytes),
        }
        is_open = true;
    }
    if is_quoted || strings.is_empty() {
        return Err("it is empty, or a quote is not closed".into());
    }
    let mut data = Vec::new();
    for string in strings {
        data.push(u8::try_from(string.len()).map_err(|_| "a string has over 255 bytes")?);
        data.extend(string);
    }
    if data.len() > MOST_DATA_BYTES {
        return Err(format!("it has over {MOST_DATA_BYTES} bytes").into());
    }
    Ok(data)
}
