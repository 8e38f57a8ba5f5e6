//! Where peers reach a node.
//!
//! The protocol only compares addresses. The transport looks a name up each time it dials, so a
//! node that keeps its name keeps its address, whatever its IP address is.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{IpAddr, SocketAddr, SocketAddrV4, SocketAddrV6};
use std::str::FromStr;
use std::sync::{Mutex, PoisonError};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const MAX_NAME_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Address {
    Ip(SocketAddr),
    Name(HostName, u16),
}

/// A DNS name in lower case. Each one is stored once and never freed, so that addresses are `Copy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostName(&'static str);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a peer address: write an IP address or a DNS name, a colon and a port")]
pub struct BadAddress(String);

impl HostName {
    fn new(text: &str) -> Option<Self> {
        static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
        let is_label = |label: &str| {
            (1..=MAX_LABEL_BYTES).contains(&label.len())
                && label.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
        };
        let labels = text.strip_suffix('.').unwrap_or(text);
        // Without a letter it is a mistyped IP address.
        let is_name = labels.len() <= MAX_NAME_BYTES
            && labels.split('.').all(is_label)
            && labels.bytes().any(|it| it.is_ascii_alphabetic());
        is_name.then(|| {
            let text = text.to_ascii_lowercase();
            let mut names = NAMES.lock().unwrap_or_else(PoisonError::into_inner);
            let name = names.get(text.as_str()).copied().unwrap_or_else(|| text.leak());
            names.insert(name);
            Self(name)
        })
    }

    pub fn as_str(self) -> &'static str {
        self.0
    }
}

impl Address {
    pub fn port(self) -> u16 {
        match self {
            Self::Ip(socket) => socket.port(),
            Self::Name(_, port) => port,
        }
    }

    pub fn is_name(self) -> bool {
        matches!(self, Self::Name(..))
    }
}

impl From<SocketAddr> for Address {
    fn from(socket: SocketAddr) -> Self {
        Self::Ip(socket)
    }
}

impl<I: Into<IpAddr>> From<(I, u16)> for Address {
    fn from(socket: (I, u16)) -> Self {
        Self::Ip(socket.into())
    }
}

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let named = || {
            let (host, port) = text.split_once(':')?;
            let port = port.parse().ok()?;
            Some(Self::Name(HostName::new(host)?, port))
        };
        text.parse().ok().map(Self::Ip).or_else(named).ok_or_else(|| BadAddress(text.into()))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(socket) => socket.fmt(f),
            Self::Name(HostName(name), port) => f.pad(&format!("{name}:{port}")),
        }
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The binary form. Its first two variants are those of a `SocketAddr`, which older formats hold.
#[derive(Serialize, Deserialize)]
enum Encoded<N> {
    V4(SocketAddrV4),
    V6(SocketAddrV6),
    Name(N, u16),
}

impl Serialize for Address {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match *self {
            _ if serializer.is_human_readable() => return serializer.collect_str(self),
            Self::Ip(SocketAddr::V4(socket)) => Encoded::V4(socket),
            Self::Ip(SocketAddr::V6(socket)) => Encoded::V6(socket),
            Self::Name(HostName(name), port) => Encoded::Name(name, port),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Address {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?.parse().map_err(de::Error::custom);
        }
        match Encoded::<String>::deserialize(deserializer)? {
            Encoded::V4(socket) => Ok(Self::Ip(socket.into())),
            Encoded::V6(socket) => Ok(Self::Ip(socket.into())),
            Encoded::Name(text, port) => match HostName::new(&text) {
                Some(name) => Ok(Self::Name(name, port)),
                None => Err(de::Error::custom(BadAddress(text))),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ip_address_is_encoded_as_a_socket_address() {
        for text in ["10.1.2.3:7481", "[2001:db8::1]:9"] {
            let (socket, address): (SocketAddr, Address) =
                (text.parse().unwrap(), text.parse().unwrap());
            let bytes = postcard::to_stdvec(&socket).unwrap();
            assert_eq!(postcard::to_stdvec(&address).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(&bytes), Ok(address));
            assert_eq!(address.to_string(), text);
        }
    }

    #[test]
    fn a_name_is_the_same_in_any_case_and_after_encoding() {
        let address: Address = "DB-0.Fleet.test:7481".parse().unwrap();
        assert_eq!(address.to_string(), "db-0.fleet.test:7481");
        assert_eq!("db-0.fleet.test:7481".parse(), Ok(address));
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&address).unwrap()), Ok(address));
    }

    #[test]
    fn what_is_no_name_is_refused_in_text_and_from_a_peer() {
        let (long_label, long_name) = ("a".repeat(64), "a.".repeat(128));
        for host in ["", "a b", "a..b", "10.0.0", "http://db", "\x1b[2J", &long_label, &long_name] {
            assert!(format!("{host}:1").parse::<Address>().is_err(), "{host:?}");
            let bytes = postcard::to_stdvec(&Encoded::Name(host, 1)).unwrap();
            assert!(postcard::from_bytes::<Address>(&bytes).is_err(), "{host:?}");
        }
        for text in ["db", "db:", "db:70000"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
