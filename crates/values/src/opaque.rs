//! Times of day and addresses. Each is stored as PostgreSQL prints it.

use std::net::IpAddr;

use crate::{Error, Result, Type, Zone, parse, time, time_from_binary, time_to_binary};

/// The day from which PostgreSQL counts.
const DAY: &str = "2000-01-01 ";
/// PostgreSQL's numbers for the two families of addresses.
const FAMILIES: (u8, u8) = (2, 3);

/// PostgreSQL has further spellings, so one that is not known here is refused.
pub(crate) fn parse_opaque(text: &str, kind: Type) -> Result<String> {
    let (stored, example) = match kind {
        Type::Time => (time_of_day(text.trim_ascii(), 6), "09:30:00"),
        Type::Inet => (address(text, false), "10.0.0.1 or 10.0.0.1/24"),
        Type::Cidr => (address(text, true), "10.0.0.0/24"),
        _ => (mac_address(text), "08:00:2b:01:02:03"),
    };
    let name = kind.name();
    stored.ok_or_else(|| {
        Error::unsupported(format_args!("the {name} \"{text:.80}\", unlike {example},"))
    })
}

pub(crate) fn time_of_day(text: &str, places: i64) -> Option<String> {
    let whole = parse(&format!("{DAY}{text}"), Type::Timestamp, &Zone::default()).ok()?;
    let whole = time::round(time::stored_time(whole.as_str()?).ok()?, places).ok()?;
    time::print(whole).strip_prefix(DAY).filter(|_| text.contains(':')).map(str::to_owned)
}

/// An address, and the length of its prefix.
fn split(text: &str) -> Option<(IpAddr, u8)> {
    let Some((host, prefix)) = text.split_once('/') else {
        return text.parse().ok().map(|host: IpAddr| (host, if host.is_ipv4() { 32 } else { 128 }));
    };
    host.parse().ok().zip(prefix.parse().ok().filter(|it: &u8| it.to_string() == prefix))
}

fn address(text: &str, is_network: bool) -> Option<String> {
    let (host, prefix) = split(text)?;
    let (bits, width) = match host {
        IpAddr::V4(it) => (it.to_bits().into(), 32_u8),
        // PostgreSQL prints the end of these as an address of version 4.
        IpAddr::V6(it) if (1 << 16..1 << 32).contains(&it.to_bits()) => return None,
        IpAddr::V6(it) => (it.to_bits(), 128),
    };
    let free = width.checked_sub(prefix)?;
    match is_network {
        true => (u128::trailing_zeros(bits) >= free.into()).then(|| format!("{host}/{prefix}")),
        false if free == 0 => Some(host.to_string()),
        false => Some(format!("{host}/{prefix}")),
    }
}

fn mac_address(text: &str) -> Option<String> {
    let parts: Vec<_> = text.splitn(7, if text.contains('-') { '-' } else { ':' }).collect();
    let is_byte = |it: &&str| it.len() == 2 && it.bytes().all(|it| it.is_ascii_hexdigit());
    (parts.len() == 6 && parts.iter().all(is_byte)).then(|| parts.join(":").to_ascii_lowercase())
}

/// The binary format of a stored time of day or address.
pub fn opaque_to_binary(text: &str, kind: Type) -> Option<Vec<u8>> {
    match kind {
        Type::Time => time_to_binary(&format!("{DAY}{text}"), Type::Timestamp),
        Type::MacAddress => text.split(':').map(|it| u8::from_str_radix(it, 16).ok()).collect(),
        _ => {
            let (host, prefix) = split(text)?;
            let (family, octets) = match host {
                IpAddr::V4(it) => (FAMILIES.0, it.octets().to_vec()),
                IpAddr::V6(it) => (FAMILIES.1, it.octets().to_vec()),
            };
            Some(
                [vec![family, prefix, (kind == Type::Cidr).into(), octets.len() as u8], octets]
                    .concat(),
            )
        }
    }
}

/// The text for that binary format, unless it is malformed.
pub fn opaque_from_binary(bytes: &[u8], kind: Type) -> Option<String> {
    match (kind, bytes) {
        (Type::Time, _) => {
            let whole =
                time_from_binary(i64::from_be_bytes(bytes.try_into().ok()?), Type::Timestamp);
            whole.ok()?.as_str()?.strip_prefix(DAY).map(str::to_owned)
        }
        (Type::MacAddress, _) => {
            Some(<[u8; 6]>::try_from(bytes).ok()?.map(|it| format!("{it:02x}")).join(":"))
        }
        (_, [family, prefix, _, _, octets @ ..]) => {
            let host: IpAddr = match *family {
                it if it == FAMILIES.0 => <[u8; 4]>::try_from(octets).ok()?.into(),
                it if it == FAMILIES.1 => <[u8; 16]>::try_from(octets).ok()?.into(),
                _ => return None,
            };
            Some(format!("{host}/{prefix}"))
        }
        _ => None,
    }
}
