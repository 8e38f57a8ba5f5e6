//! The node's two clocks, and what it tells operators about wrong ones.

use std::time::{Duration, Instant, SystemTime};

use meshrow_api::words::span;
use meshrow_core::engine::{Engine, Now};
use meshrow_core::ids::{Micros, SECOND};
use meshrow_core::overlay::ClockWarning;
use meshrow_net::Links;

/// Stands for "never", and keeps sums with an `Instant` from overflowing.
const FAR: Micros = Micros::MAX >> 16;

#[derive(Clone)]
pub(crate) struct Clock {
    started: Instant,
    /// A stand-in fleet can skew the wall clock.
    links: Option<Links>,
}

impl Clock {
    pub fn new(links: Option<Links>) -> Self {
        Self { started: Instant::now(), links }
    }

    pub fn wall(&self) -> Micros {
        let now = self.links.as_ref().map_or_else(SystemTime::now, Links::now);
        now.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_micros() as Micros)
    }

    pub fn steady(&self) -> Micros {
        self.started.elapsed().as_micros() as Micros
    }

    pub fn now(&self) -> Now {
        Now { steady: self.steady(), wall: self.wall() }
    }

    /// The moment at which the steady clock shows `steady`.
    pub fn instant(&self, steady: Micros) -> Instant {
        self.started + Duration::from_micros(steady.min(FAR))
    }
}

/// What is wrong with the clocks that the engine can see.
pub(crate) fn warnings(engine: &Engine, steady: Micros) -> Vec<String> {
    let about = |micros: u64| span((micros + SECOND / 2) / SECOND);
    let off = |error: i64| {
        format!("{} {}", about(error.unsigned_abs()), if error > 0 { "ahead of" } else { "behind" })
    };
    let describe = |warning| match warning {
        ClockWarning::Overruled(error) => {
            format!("this machine's clock is {} its peers', so the node goes by theirs", off(error))
        }
        ClockWarning::Unconfirmed(error) => format!(
            "this machine's clock is {} the last time that the node knew, and no peer confirms \
             it, so the node counts on from that time",
            off(error)
        ),
        ClockWarning::Peer(address, error) => {
            let member =
                engine.fleet_state().members().find(|(_, it)| it.member_info.address == address);
            let name = member.map_or(address.to_string(), |(_, it)| it.member_info.name.clone());
            format!("the clock of {name} is {} this node's", off(error))
        }
        ClockWarning::StampsAhead(lead) => format!(
            "stamps are {} ahead of this node's clock, because some clock is or was wrong; they \
             run at half speed until it has caught up",
            about(lead)
        ),
    };
    engine.clocks().warnings(steady).into_iter().map(describe).collect()
}
