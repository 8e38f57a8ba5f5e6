//! Tells the writer which time to stamp by.

use super::{Action, Engine, Now};
use crate::ids::Micros;
use crate::overlay::Clocks;

impl Engine {
    pub fn clocks(&self) -> &Clocks {
        self.overlay.clocks()
    }

    pub(super) fn read_clock(&mut self, now: Now) {
        self.overlay.clocks_mut().read_own(now.steady, now.wall);
        self.set_clock(now.steady);
    }

    /// The writer goes by the steady clock, so no jump of the wall clock reaches a stamp unjudged.
    pub(super) fn set_clock(&mut self, now: Micros) {
        let (clocks, ledger) = (self.overlay.clocks_mut(), &self.durable);
        clocks.follow(now, ledger.clock(), ledger.members().any(|it| it.0 != self.member));
        if clocks.timeline() != self.timeline {
            self.timeline = clocks.timeline();
            self.out.act(Action::SetClock(self.timeline));
        }
    }
}
