//! What is wrong with the links of some regions, in the scenarios that have bad ones.

use meshrow_core::ids::{MILLI, Micros};
use serde::{Deserialize, Serialize};

use super::links::DATAGRAM_LIFE;
use super::scenario::{Scenario, Script, Write};

/// What a transaction adds to its rows, so that one copy is a third of all that an open link carries.
pub(super) const WRAPPING: usize = 110;
/// A longer transaction is not a part of the steady writes.
const SMALL_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, clap::Parser, Serialize, Deserialize)]
#[serde(default)]
pub struct BadLinks {
    /// One region in this many has a bad link, beginning with the second
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(2..))]
    pub bad_one_in: u8,
    /// What a thin link carries each way, as a multiple of one copy of the steady writes
    #[arg(long, default_value_t = 1.3)]
    pub room: f64,
    /// Lag counts only from this many seconds after the fault
    #[arg(long, default_value_t = 0)]
    pub settle: u64,
    /// The longest that a packet waits for a thin link
    #[arg(long, default_value_t = 100)]
    pub queue_millis: Micros,
    /// The percentage of its packets that a lossy link loses
    #[arg(long, default_value_t = 20.0)]
    pub link_loss: f64,
    /// How long a flapping link is down, and then up
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    pub flap_millis: Micros,
}

impl Default for BadLinks {
    fn default() -> Self {
        clap::Parser::parse_from([""])
    }
}

impl Script {
    pub fn has_bad_link(&self, place: usize) -> bool {
        use Scenario::{Flapping, Lossy, Thin, ThinLoad};
        matches!(self.setup.scenario, Thin | ThinLoad | Lossy | Flapping)
            && place % usize::from(self.setup.bad_links.bad_one_in) == 1
    }

    fn has_thin_link(&self, place: usize) -> bool {
        matches!(self.setup.scenario, Scenario::Thin | Scenario::ThinLoad)
            && self.has_bad_link(place)
    }

    /// Whether a node's region is behind a thin link by now.
    pub fn is_thin(&self, node: usize, now: Micros) -> bool {
        now >= self.turn() && self.has_thin_link(self.place_of[node])
    }

    /// What a region's link carries from the fault on, out and in, if it is thin.
    pub fn link_mbit(&self, place: usize) -> Option<[f64; 2]> {
        let one_copy = |is_own: bool| {
            let counts = |it: &&Write| {
                self.measured().contains(&it.due)
                    && (self.place_of[it.node] == place) == is_own
                    && it.effects.len() < SMALL_BYTES
            };
            let bytes = self.writes.iter().filter(counts).map(|it| it.effects.len() + WRAPPING);
            bytes.sum::<usize>() as f64 * 8e-6 / self.setup.seconds as f64
        };
        self.has_thin_link(place).then(|| {
            let (out, into) = (one_copy(true) * (self.places() - 1) as f64, one_copy(false));
            [out.max(into), into].map(|mbit| mbit * self.setup.bad_links.room)
        })
    }

    /// The percentage of packets between two nodes that a bad link loses.
    pub fn link_loss(&self, from: usize, to: usize, now: Micros) -> f64 {
        let (a, b) = (self.place_of[from], self.place_of[to]);
        let is_lossy = self.setup.scenario == Scenario::Lossy && now >= self.turn() && a != b;
        let count = u8::from(self.has_bad_link(a)) + u8::from(self.has_bad_link(b));
        let passes = (1.0 - self.setup.bad_links.link_loss / 100.0).powi(count.into());
        if is_lossy { 100.0 * (1.0 - passes) } else { 0.0 }
    }

    /// The node that can reach only one other, and that other.
    pub fn half_cut(&self) -> [usize; 2] {
        [0, self.place_of.len() - 1]
    }

    pub fn is_partly_cut(&self, from: usize, to: usize, now: Micros) -> bool {
        let Some(age) = now.checked_sub(self.turn()) else { return false };
        let (a, b) = (self.place_of[from], self.place_of[to]);
        match self.setup.scenario {
            Scenario::Flapping => {
                let is_down = (age / (self.setup.bad_links.flap_millis * MILLI)).is_multiple_of(2);
                is_down && a.abs_diff(b) == 1 && self.has_bad_link(a.max(b))
            }
            Scenario::HalfCut => {
                let [lame, bridge] = self.half_cut();
                (from == lame || to == lame) && from != bridge && to != bridge
            }
            _ => false,
        }
    }

    /// When a link that is down will work again, if that is too soon for the transport to give up.
    pub fn blink_ends(&self, from: usize, to: usize, now: Micros) -> Option<Micros> {
        let span = self.setup.bad_links.flap_millis * MILLI;
        let blinks = self.setup.scenario == Scenario::Flapping && span < DATAGRAM_LIFE;
        (blinks && self.is_partly_cut(from, to, now))
            .then(|| now + span - (now - self.turn()) % span)
    }

    /// Whether a write has to cross a bad link to reach a node.
    pub fn crosses_bad_link(&self, write: &Write, node: usize) -> bool {
        let (a, b) = (self.place_of[write.node], self.place_of[node]);
        match self.setup.scenario {
            Scenario::Flapping => self.is_partly_cut(write.node, node, self.turn()),
            _ => a != b && (self.has_bad_link(a) || self.has_bad_link(b)),
        }
    }
}
