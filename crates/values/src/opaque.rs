//! Types that can only be stored and shown. A value is checked, and stored as PostgreSQL prints it.

use std::net::IpAddr;

use crate::{Array, Error, Result, Type, Zone, parse, text, time};

/// A declared type of this sort.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Opaque {
    Time,
    Inet,
    Cidr,
    MacAddress,
    Array(Type),
}

impl Opaque {
    /// `name` is in lower case and has no size. An array's ends with ` []`.
    pub fn called(name: &str) -> Option<Self> {
        Some(match name {
            "time" | "time without time zone" => Self::Time,
            "inet" => Self::Inet,
            "cidr" => Self::Cidr,
            "macaddr" => Self::MacAddress,
            _ => {
                let element = Type::called(name.strip_suffix(" []")?.trim_end_matches(" []"));
                // Its text would depend on the reader's time zone.
                Self::Array(element.filter(|&it| it != Type::Timestamptz)?)
            }
        })
    }

    /// `size` is the number after the type's name.
    pub(crate) fn stored(self, given: &str, size: Option<i64>) -> Result<String> {
        let unlike = |example: &str| {
            Error::unsupported(format_args!("the value \"{given:.80}\", unlike {example},"))
        };
        match self {
            Self::Time => time_of_day(given.trim_ascii(), size).ok_or_else(|| unlike("09:30:00")),
            Self::Inet => address(given, false).ok_or_else(|| unlike("10.0.0.1 or 10.0.0.1/24")),
            Self::Cidr => address(given, true).ok_or_else(|| unlike("10.0.0.0/24")),
            Self::MacAddress => mac_address(given).ok_or_else(|| unlike("08:00:2b:01:02:03")),
            Self::Array(kind) => {
                let mut array = Array::parse(given, kind, &Zone::default())?;
                for element in &mut array.elements {
                    *element = match element.as_str().zip(size) {
                        Some((it, size)) if kind == Type::Text => {
                            text::fit(it, size, false)?.into()
                        }
                        Some((it, size)) => {
                            time::print(time::round(time::stored_time(it)?, size)?).into()
                        }
                        None => continue,
                    };
                }
                array.print(kind)
            }
        }
    }
}

fn time_of_day(text: &str, places: Option<i64>) -> Option<String> {
    const DAY: &str = "2000-01-01 ";
    let whole = parse(&format!("{DAY}{text}"), Type::Timestamp, &Zone::default()).ok()?;
    let whole = time::round(time::stored_time(whole.as_str()?).ok()?, places.unwrap_or(6)).ok()?;
    time::print(whole).strip_prefix(DAY).filter(|_| text.contains(':')).map(str::to_owned)
}

fn address(text: &str, is_network: bool) -> Option<String> {
    let (host, prefix) = text.split_once('/').map_or((text, None), |it| (it.0, Some(it.1)));
    let host: IpAddr = host.parse().ok()?;
    let (bits, width) = match host {
        IpAddr::V4(it) => (it.to_bits().into(), 32),
        // PostgreSQL prints the end of these as an address of version 4.
        IpAddr::V6(it) if (1 << 16..1 << 32).contains(&it.to_bits()) => return None,
        IpAddr::V6(it) => (it.to_bits(), 128),
    };
    let prefix = prefix
        .map_or(Some(width), |it| it.parse().ok().filter(|own: &u32| own.to_string() == it))?;
    let free = width.checked_sub(prefix)?;
    match is_network {
        true => (u128::trailing_zeros(bits) >= free).then(|| format!("{host}/{prefix}")),
        false if free == 0 => Some(host.to_string()),
        false => Some(format!("{host}/{prefix}")),
    }
}

fn mac_address(text: &str) -> Option<String> {
    let parts: Vec<_> = text.split(if text.contains('-') { '-' } else { ':' }).collect();
    let is_byte = |it: &&str| it.len() == 2 && it.bytes().all(|it| it.is_ascii_hexdigit());
    (parts.len() == 6 && parts.iter().all(is_byte)).then(|| parts.join(":").to_ascii_lowercase())
}
