//! Who is in trouble and why, in the words that the commands and the status page share.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::words::{size, span};
use crate::{Peer, State, Status};

/// What a node that is behind, or fails health, says of itself.
///
/// Peers send this and its parts by position, so add fields only with a new message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trouble {
    pub state: State,
    /// Why the state is not `ready`.
    pub reason: Option<String>,
    pub behind: Option<Behind>,
}

/// A node has lacked a transaction for some seconds, though it knows that a peer holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Behind {
    /// Since it learnt of the oldest that it lacks.
    pub seconds: u64,
    pub transactions: u64,
    /// Of those that have arrived, and wait to be applied.
    pub waiting_bytes: u64,
    pub cause: Cause,
}

/// What the oldest transaction that a node lacks is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Link,
    Dependency,
    LargeTransaction,
    /// For none of the four reasons that follow.
    Writer,
    /// The writer's own work.
    Cpu,
    Core,
    Sync,
    ColdPages,
    Snapshot,
}

impl Cause {
    /// Each, with its name in JSON.
    pub const ALL: [(Self, &str); 9] = [
        (Self::Link, "link"),
        (Self::Dependency, "dependency"),
        (Self::LargeTransaction, "large_transaction"),
        (Self::Writer, "writer"),
        (Self::Cpu, "cpu"),
        (Self::Core, "core"),
        (Self::Sync, "sync"),
        (Self::ColdPages, "cold_pages"),
        (Self::Snapshot, "snapshot"),
    ];
}

impl fmt::Display for Behind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = match self.cause {
            Cause::Link => "writes are slow to arrive over its links",
            Cause::Dependency => "writes wait for an earlier one that has not arrived",
            Cause::LargeTransaction => "a large transaction is still arriving",
            Cause::Writer => "its writer is slow to apply what has arrived",
            Cause::Cpu => "its writer has more work than it can do",
            Cause::Core => "its writer waits for a core",
            Cause::Sync => "its writer waits for the disk to save",
            Cause::ColdPages => "its writer waits for pages that are not in memory",
            Cause::Snapshot => "it is getting a snapshot",
        };
        let waiting = Some(self.waiting_bytes).filter(|it| *it >= 1_000_000);
        let waiting = waiting.map(|it| format!(" with {} waiting", size(it))).unwrap_or_default();
        write!(f, "{} behind{waiting}, since {cause}", span(self.seconds))
    }
}

impl Peer {
    /// Whether it is up, and says that it has lacked a transaction for some seconds.
    pub fn is_behind(&self) -> bool {
        self.alive && self.trouble.as_ref().is_some_and(|it| it.behind.is_some())
    }

    /// For how long it has lacked a transaction, by its own word. Zero unless it is behind.
    pub fn seconds_behind(&self) -> u64 {
        self.trouble.as_ref().and_then(|it| it.behind).map_or(0, |it| it.seconds)
    }

    /// Whether it is known to fail health.
    pub fn is_unready(&self) -> bool {
        self.trouble.as_ref().is_some_and(|it| !it.state.is_healthy())
    }

    /// What is wrong with it, if anything.
    pub fn complaint(&self) -> Option<String> {
        let down = self.down_seconds.map(|it| format!("out of reach for {}", span(it)));
        let unready = self.trouble.as_ref().filter(|_| self.is_unready()).map(|it| {
            let reason = it.reason.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
            it.state.name().replace('_', " ") + &reason
        });
        let behind = self.trouble.as_ref().and_then(|it| it.behind).map(|it| it.to_string());
        let parts: Vec<_> = [down, unready, behind].into_iter().flatten().collect();
        (!parts.is_empty()).then(|| parts.join("; "))
    }
}

impl Status {
    /// The peers that something is wrong with, each with its complaint. Those that answer come
    /// first, and of those the furthest behind.
    pub fn complaints(&self) -> Vec<(&Peer, String)> {
        let mut all: Vec<_> =
            self.peers.iter().filter_map(|it| Some((it, it.complaint()?))).collect();
        all.sort_by_key(|(it, _)| std::cmp::Reverse((it.alive, it.seconds_behind())));
        all
    }

    /// Which writes the node may lack, unless it is up to date with all its peers.
    pub fn shortfall(&self) -> Option<String> {
        let stale = self.stale_seconds.map(|it| it.ceil() as u64);
        let is_stale = self.is_stale() || self.state == State::Alone;
        let down = self.peers.iter().filter_map(|it| it.down_seconds).max();
        Some(match (self.behind, stale) {
            (Some(behind), stale) => {
                let most = stale.filter(|it| is_stale && *it > behind.seconds).map(span);
                let most = most.map(|it| format!(", and may lack writes of the last {it}"));
                format!("is {behind}{}", most.unwrap_or_default())
            }
            (_, Some(stale)) if is_stale => {
                format!("may lack other nodes' writes of the last {}", span(stale))
            }
            (_, None) if is_stale => "may lack other nodes' writes since before it started".into(),
            _ => format!(
                "may lack writes of the nodes that it cannot reach, from the last {}",
                span(down?)
            ),
        })
    }

    /// The latest p99 in milliseconds, if that has stayed above the level at which the shipped alert
    /// fires.
    pub fn high_lag_ms(&self) -> Option<u64> {
        const HIGH_MS: u64 = 1000;
        const WITHIN_SECONDS: u64 = 30;
        let last @ [first, _, newest] = self.lag.last_chunk()?;
        let is_high = last.iter().all(|it| it.p99_ms > HIGH_MS);
        (is_high && crate::words::seconds_since(first.at) < WITHIN_SECONDS).then_some(newest.p99_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use crate::{Lag, Status};

    #[test]
    fn only_a_lag_that_stays_high_and_is_recent_counts() {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        let high = |at, lags: [u64; 3]| {
            let lag = lags.map(|p99_ms| Lag { at, p99_ms, ..Lag::default() }).into();
            Status { lag, ..Status::default() }.high_lag_ms()
        };
        assert_eq!(high(now, [1200, 1400, 1300]), Some(1300));
        assert_eq!(high(now, [90, 90, 5000]), None);
        assert_eq!(high(now - 60_000_000, [1300; 3]), None);
    }
}
