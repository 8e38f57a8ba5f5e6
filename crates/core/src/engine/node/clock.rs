//! Tells the writer which time to stamp by.

use crate::control::Control;
use crate::engine::node::Node;
use crate::engine::{Action, Now};
use crate::ids::Micros;
use crate::overlay::Clocks;
use crate::timeline::AGREEMENT;

impl Node {
    pub fn clocks(&self) -> &Clocks {
        self.overlay.clocks()
    }

    pub fn read_clock(&mut self, now: Now) {
        self.overlay.clocks_mut().read_own(now.steady, now.wall);
        self.set_clock(now.steady);
    }

    /// Keeps the fleet state's level the fleet's, for nodes that restart with no peer to ask.
    pub fn record_level(&mut self, now: Micros) {
        let Some(level_at) = self.clocks().confirmed_level(now) else { return };
        let time = self.clocks().wall(now);
        let differs = level_at.max(time).abs_diff(self.durable.level_at().max(time)) > AGREEMENT;
        let is_news = std::mem::replace(&mut self.level_at, level_at) != level_at;
        if is_news && differs {
            self.out.act(Action::Author(Control::Level(level_at)));
        }
    }

    /// The writer goes by the steady clock, so no jump of the wall clock reaches a stamp unjudged.
    pub fn set_clock(&mut self, now: Micros) {
        let (clocks, fleet_state) = (self.overlay.clocks_mut(), &self.durable);
        let has_peers = fleet_state.members().any(|it| it.0 != self.member);
        clocks.follow(now, (fleet_state.clock(), fleet_state.level_at()), has_peers);
        if clocks.timeline() != self.timeline {
            self.timeline = clocks.timeline();
            self.out.act(Action::SetClock(self.timeline));
        }
    }

    /// Tells its clocks what the fleet knows of its machines. A voter also tells the fleet, if that names no two
    /// members, or two that have come to share a machine.
    pub fn review_machines(&mut self, now: Micros) {
        let (held, me) = (&self.durable, self.member_info.address);
        let apart = held.members_apart().into_iter().flatten();
        self.overlay.clocks_mut().elsewhere = apart.filter(|it| *it != me).collect();
        let (clocks, own) = (self.clocks(), self.clocks().machine);
        // Older words may be outdated, and two voters would then replace each other's record for ever.
        let machine = |it| if it == me { Some(own) } else { clocks.lately_named(now, it) };
        let is_due = held.members_apart().is_none_or(|pair| {
            let [one, other] = pair.map(machine);
            one.is_some() && one == other
        });
        if is_due && held.has_format_7() && self.has_voice() && held.voters().contains(&self.member)
        {
            let is_at = |peer| held.answerable().find(|(_, it)| it.member_info.address == peer);
            let other =
                clocks.peers_elsewhere().filter(|it| machine(*it).is_some()).find_map(is_at);
            if let Some((other, _)) = other {
                self.out.act(Action::Author(Control::Apart(other)));
            }
        }
    }
}
