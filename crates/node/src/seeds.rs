//! Seeds: addresses or DNS names through which a node finds its fleet.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meshrow_core::ids::Address;
use meshrow_net::Names;
use serde::Deserialize;
use tokio::time::sleep;

const DEFAULT_PORT: u16 = 7481;
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// A host, by address or name, and its peer port.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Seed {
    host: String,
    port: u16,
}

impl FromStr for Seed {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        if let Ok(addr) = text.parse::<SocketAddr>() {
            return Ok(Self { host: addr.ip().to_string(), port: addr.port() });
        }
        if let Ok(ip) = text.parse::<IpAddr>() {
            return Ok(Self { host: ip.to_string(), port: DEFAULT_PORT });
        }
        let (host, port) = match text.split_once(':') {
            Some((host, port)) => (host, port.parse().ok()),
            None => (text, Some(DEFAULT_PORT)),
        };
        let is_name = host.contains(|c: char| c.is_ascii_alphabetic())
            && host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
        match port {
            Some(port) if is_name => Ok(Self { host: host.to_owned(), port }),
            _ => Err(format!("{text:?} is not a seed: write HOST:PORT, with the node's peer port")),
        }
    }
}

impl TryFrom<String> for Seed {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl Seed {
    /// The seed's address, unless it is a name.
    pub(crate) fn address(&self) -> Option<Address> {
        Some(SocketAddr::new(self.host.parse().ok()?, self.port).into())
    }
}

/// Looks the names up again and again, and reports every seed's addresses when they change.
///
/// No name waits for another. One that fails keeps its last answer, so a DNS outage takes no seed away.
pub(crate) async fn follow(seeds: Vec<Seed>, mut report: impl FnMut(Vec<Address>)) {
    let (fixed, names): (Vec<_>, Vec<_>) = seeds.iter().partition(|seed| seed.address().is_some());
    let fixed: BTreeSet<_> = fixed.into_iter().filter_map(Seed::address).collect();
    let mut answers = HashMap::new();
    let mut reported = fixed.clone();
    let resolver = Names::default();
    let look_up = async |name: Seed, pause| {
        sleep(pause).await;
        (resolver.look_up(&name.host, name.port).await, name, pause)
    };
    let mut lookups: FuturesUnordered<_> =
        names.into_iter().map(|name| look_up(name.clone(), Duration::ZERO)).collect();
    while let Some((answer, name, pause)) = lookups.next().await {
        match answer {
            Ok(sockets) => drop(answers.insert(name.clone(), sockets)),
            Err(error) => tracing::warn!(seed = name.host, %error, "cannot look up a seed"),
        }
        let found = answers.values().flatten().copied().map(Address::Ip);
        let current: BTreeSet<_> = found.chain(fixed.iter().copied()).collect();
        if current != reported {
            report(current.iter().copied().collect());
            reported = current;
        }
        lookups.push(look_up(name, (pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_is_an_address_or_a_name_with_an_optional_port() {
        for (text, host, port) in [
            ("10.0.0.1:9", "10.0.0.1", 9),
            ("[::1]:9", "::1", 9),
            ("::1", "::1", DEFAULT_PORT),
            (" db-1.internal", "db-1.internal", DEFAULT_PORT),
        ] {
            assert_eq!(text.parse(), Ok(Seed { host: host.into(), port }));
        }
        for text in ["", "7481", ":7481", "http://db:7481", "db:70000", "a b:1"] {
            assert!(text.parse::<Seed>().is_err(), "{text}");
        }
    }

    #[tokio::test]
    async fn a_name_is_reported_beside_the_fixed_seeds() {
        let seeds = ["localhost:9", "127.0.0.2:8"].map(|text| text.parse().unwrap());
        let (sender, mut reports) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(follow(seeds.into(), move |addresses| sender.send(addresses).unwrap()));
        let addresses = reports.recv().await.unwrap();
        assert!(addresses.contains(&"127.0.0.2:8".parse().unwrap()));
        assert!(addresses.iter().any(
            |addr| matches!(addr, Address::Ip(it) if it.port() == 9 && it.ip().is_loopback())
        ));
    }
}
