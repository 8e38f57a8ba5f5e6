//! The virtual network: when a frame arrives, how often, or that it does not.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use meshrow_core::engine::Lane;
use meshrow_core::ids::{Micros, SECOND};

/// A thin link drops a frame that would wait for longer than this.
const LONGEST_QUEUE: Micros = 8 * SECOND;

/// A machine's index.
pub type Host = usize;

/// What happens to frames on links that are not cut. The default is a clean network.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The share of frames that are held back, so that later ones pass them.
    pub reordering: f64,
    /// The longest that a held or duplicated frame is late.
    pub lateness: Micros,
}

/// The fate of one frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Cut,
    Lost,
    Arrives(Micros),
    /// Arrives out of its turn.
    Late(Micros),
    Twice(Micros, Micros),
}

/// Names a cut, so that overlapping ones heal separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CutId(u64);

#[derive(Debug)]
struct Cut {
    from: BTreeSet<Host>,
    to: BTreeSet<Host>,
    both_ways: bool,
}

/// One direction of a host's link. Live frames wait only for live ones.
#[derive(Debug)]
struct ThinLink {
    bytes_per_second: u64,
    /// The longest that a datagram may wait.
    datagram_queue: Micros,
    live_until: Micros,
    busy_until: Micros,
}

impl ThinLink {
    fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, datagram_queue: LONGEST_QUEUE, live_until: 0, busy_until: 0 }
    }

    /// When a frame that reaches the link at `due` has passed it, unless it is dropped.
    fn pass(&mut self, lane: Lane, bytes: usize, due: Micros) -> Option<Micros> {
        let time = bytes as u64 * SECOND / self.bytes_per_second;
        let ahead = if lane != Lane::Bulk { self.live_until } else { self.busy_until };
        let is_datagram = matches!(lane, Lane::Datagram | Lane::Spare);
        if ahead > due + if is_datagram { self.datagram_queue } else { LONGEST_QUEUE } {
            return None;
        }
        self.busy_until = self.busy_until.max(due) + time;
        if lane != Lane::Bulk {
            self.live_until = self.live_until.max(due) + time;
        }
        Some(ahead.max(due) + time)
    }
}

#[derive(Debug)]
pub struct Network {
    pub weather: Weather,
    /// No message about a snapshot arrives.
    pub loses_snapshots: bool,
    rng: fastrand::Rng,
    cuts: BTreeMap<CutId, Cut>,
    cuts_made: u64,
    thin: BTreeMap<Host, ThinLink>,
    uplinks: BTreeMap<Host, ThinLink>,
    /// The hosts behind each shared link, and its directions: out and in.
    shared: Vec<(BTreeSet<Host>, [ThinLink; 2])>,
    /// The bytes that each narrowed uplink has carried.
    pub carried: BTreeMap<Host, usize>,
    /// The bytes that have been sent into cuts, where a real transport would queue them.
    pub sent_into_cuts: usize,
    /// When set, each host and each other that it sends to are kept here, even across a cut.
    pub dials: Option<BTreeSet<(Host, Host)>>,
    /// The last arrival on each connection. Its order must not leak into a run.
    last_arrival: HashMap<(Host, Host, u8), Micros>,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        Self {
            weather: Weather::default(),
            loses_snapshots: false,
            rng: fastrand::Rng::with_seed(seed),
            cuts: BTreeMap::new(),
            cuts_made: 0,
            thin: BTreeMap::new(),
            uplinks: BTreeMap::new(),
            shared: Vec::new(),
            carried: BTreeMap::new(),
            sent_into_cuts: 0,
            dials: None,
            last_arrival: HashMap::new(),
        }
    }

    /// Drops frames from `from` to `to`, and the reverse if `both_ways`.
    pub fn cut(&mut self, from: BTreeSet<Host>, to: BTreeSet<Host>, both_ways: bool) -> CutId {
        self.cuts_made += 1;
        self.cuts.insert(CutId(self.cuts_made), Cut { from, to, both_ways });
        CutId(self.cuts_made)
    }

    pub fn heal(&mut self, cut: CutId) {
        self.cuts.remove(&cut);
    }

    /// Holds up all that `from` sends to `to`, and delivers it at `until`.
    pub fn stall(&mut self, from: Host, to: Host, until: Micros) {
        for lane in [Lane::Live, Lane::Bulk, Lane::Datagram, Lane::Spare] {
            self.last_arrival.insert((from, to, lane as u8), until);
        }
    }

    /// Limits what a host receives.
    pub fn narrow(&mut self, host: Host, bytes_per_second: u64) {
        self.thin.insert(host, ThinLink::new(bytes_per_second));
    }

    /// Limits what a host sends to other regions.
    pub fn narrow_uplink(&mut self, host: Host, bytes_per_second: u64) {
        self.uplinks.insert(host, ThinLink::new(bytes_per_second));
    }

    /// When a frame for another region has left its sender. Gives `None` as [`Self::queue`] does.
    pub fn depart(&mut self, from: Host, lane: Lane, bytes: usize, now: Micros) -> Option<Micros> {
        let Some(link) = self.uplinks.get_mut(&from) else { return Some(now) };
        link.pass(lane, bytes, now).inspect(|_| *self.carried.entry(from).or_default() += bytes)
    }

    /// Puts some hosts behind one link to all others, which drops a datagram that would wait for `queue`.
    pub fn share_link(&mut self, hosts: BTreeSet<Host>, bytes_per_second: u64, queue: Micros) {
        let way = |()| ThinLink { datagram_queue: queue, ..ThinLink::new(bytes_per_second) };
        self.shared.push((hosts, [(); 2].map(way)));
    }

    pub fn widen(&mut self, host: Host) {
        self.shared.retain(|(hosts, _)| !hosts.contains(&host));
        self.thin.remove(&host);
    }

    /// When a frame that reaches the link of `to` at `due` has passed it. Gives `None` if so much
    /// waits that the sender's transport would drop the frame.
    pub fn queue(
        &mut self,
        (from, to): (Host, Host),
        lane: Lane,
        bytes: usize,
        mut due: Micros,
    ) -> Option<Micros> {
        for (hosts, ways) in &mut self.shared {
            if hosts.contains(&from) != hosts.contains(&to) {
                due = ways[usize::from(hosts.contains(&to))].pass(lane, bytes, due)?;
            }
        }
        self.thin.get_mut(&to).map_or(Some(due), |link| link.pass(lane, bytes, due))
    }

    /// Ends every cut, widens every link and clears the weather.
    pub fn heal_all(&mut self) {
        self.thin.clear();
        self.uplinks.clear();
        self.shared.clear();
        self.cuts.clear();
        self.weather = Weather::default();
    }

    /// Whether a thin link delays frames, or frames that one delayed are still a second away.
    pub fn is_congested(&self, now: Micros) -> bool {
        !(self.thin.is_empty() && self.uplinks.is_empty() && self.shared.is_empty())
            || self.last_arrival.values().any(|at| *at > now + SECOND)
    }

    /// The hosts that frames of `host` have reached, or will reach, after `time`.
    pub fn reached_since(&self, host: Host, time: Micros) -> BTreeSet<Host> {
        let recent = self.last_arrival.iter().filter(|(link, at)| link.0 == host && **at > time);
        recent.map(|(link, _)| link.1).collect()
    }

    pub fn cuts(&self) -> usize {
        self.cuts.len()
    }

    pub fn is_cut(&self, from: Host, to: Host) -> bool {
        self.cuts.values().any(|cut| {
            let spans = |a, b| cut.from.contains(a) && cut.to.contains(b);
            spans(&from, &to) || (cut.both_ways && spans(&to, &from))
        })
    }

    /// Decides the fate of a frame that would arrive at `due` on an idle link. Frames on one lane
    /// of one link keep their order, as on TCP, unless the weather reorders them.
    pub fn route(&mut self, from: Host, to: Host, lane: u8, due: Micros) -> Fate {
        if let Some(dials) = &mut self.dials {
            dials.insert((from, to));
        }
        if self.is_cut(from, to) {
            return Fate::Cut;
        }
        let Weather { loss, duplication, reordering, lateness } = self.weather;
        let draw = self.rng.f64();
        if draw < loss {
            return Fate::Lost;
        }
        if draw < loss + reordering {
            return Fate::Late(due + self.rng.u64(..=lateness));
        }
        let last = self.last_arrival.entry((from, to, lane)).or_default();
        *last = due.max(*last);
        if draw < loss + reordering + duplication {
            return Fate::Twice(*last, *last + self.rng.u64(..=lateness));
        }
        Fate::Arrives(*last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_cuts_heal_separately_and_a_one_way_cut_lets_replies_through() {
        let mut network = Network::new(0);
        let wide = network.cut([0].into(), [1, 2].into(), true);
        network.cut([0].into(), [1].into(), false);
        network.heal(wide);
        assert_eq!(network.route(0, 1, 0, 5), Fate::Cut);
        assert_eq!(network.route(1, 0, 0, 5), Fate::Arrives(5));
        assert_eq!(network.route(0, 2, 0, 5), Fate::Arrives(5));
    }

    #[test]
    fn a_lane_keeps_its_order_and_does_not_hold_up_another() {
        let mut network = Network::new(0);
        assert_eq!(network.route(0, 1, 1, 90), Fate::Arrives(90));
        assert_eq!(network.route(0, 1, 1, 20), Fate::Arrives(90));
        assert_eq!(network.route(0, 1, 0, 20), Fate::Arrives(20));
    }
}
