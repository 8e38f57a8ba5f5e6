//! A clock that also counts the time for which the machine stood still.
//!
//! The steady clock stops while a machine is suspended, or frozen by its hypervisor. After a suspend
//! the wall clock has leapt ahead of it. After a freeze only the peers' clocks have.

use std::collections::BTreeMap;

use crate::engine::Now;
use crate::ids::{MILLI, MemberId, Micros};
use crate::wire::freshness::PeerTime;

/// Clocks drift, and are not read at the same instant, so a smaller leap means nothing.
const LEAP: i64 = 100 * MILLI as i64;

#[derive(Debug, Default)]
pub struct Elapsed {
    /// What the steady clock has missed.
    missed: Micros,
    /// The wall clock less the steady one, when they were last read.
    wall_lead: Option<i64>,
    peers: BTreeMap<MemberId, Peer>,
}

#[derive(Debug)]
struct Peer {
    latest: PeerTime,
    /// The least and the most by which its clock then led this one.
    lead: (i64, i64),
    /// Its clock has kept pace with this one since it showed this time.
    in_step_since: Micros,
}

impl Elapsed {
    pub fn at(&self, now: Now) -> Micros {
        let leap = self.wall_lead.map_or(0, |lead| wall_lead(now).saturating_sub(lead));
        now.steady.saturating_add(self.missed).saturating_add_signed(if leap > LEAP {
            leap
        } else {
            0
        })
    }

    /// Like [`at`](Self::at), and a leap of the wall clock stays counted if that clock goes back.
    pub fn read(&mut self, now: Now) -> Micros {
        self.missed = self.at(now) - now.steady;
        self.wall_lead = Some(wall_lead(now));
        now.steady + self.missed
    }

    /// Takes in a peer's clock, which it read between `asked_at` and `now`. Returns for how long
    /// before that reading its clock is known not to have stopped.
    pub fn compare(
        &mut self,
        id: MemberId,
        theirs: PeerTime,
        asked_at: Micros,
        now: Micros,
    ) -> Micros {
        let lead_at = |time: Micros| theirs.steady.wrapping_sub(time) as i64;
        let (mut lead, mut in_step_since) = ((lead_at(now), lead_at(asked_at)), theirs.steady);
        if let Some(before) = self.peers.get(&id).filter(|it| it.latest.run == theirs.run) {
            if theirs.steady < before.latest.steady {
                return 0;
            }
            if lead.0.saturating_sub(before.lead.1) > LEAP {
                let missed = lead.1.saturating_sub(before.lead.0);
                self.missed = self.missed.saturating_add_signed(missed);
                lead = (lead.0.saturating_sub(missed), lead.1.saturating_sub(missed));
            } else if before.lead.0.saturating_sub(lead.1) <= LEAP {
                in_step_since = before.in_step_since;
            }
        }
        self.peers.insert(id, Peer { latest: theirs, lead, in_step_since });
        theirs.steady - in_step_since
    }

    pub fn keep_only(&mut self, is_member: impl Fn(MemberId) -> bool) {
        self.peers.retain(|id, _| is_member(*id));
    }
}

fn wall_lead(now: Now) -> i64 {
    now.wall.wrapping_sub(now.steady) as i64
}
