//! At what time of day this node gave a stamp.
//!
//! That is the stamp's own time, unless a wrong clock had moved stamps ahead. They then run at half
//! speed until the time of day is level with them: see [`meshrow_core::timeline`].

use meshrow_core::ids::Micros;
use serde::{Deserialize, Serialize};

/// The times in which this node's stamps were ahead, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Leads(Vec<Lead>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lead {
    from: Micros,
    level_at: Micros,
}

impl Leads {
    /// Notes that from `now` on, stamps are ahead until `level_at`. Gives whether that is news.
    pub fn note(&mut self, now: Micros, level_at: Micros) -> bool {
        let count = self.0.len();
        if level_at <= now {
            // A lead that ends early was worked out by a clock that was slow.
            self.0.retain(|it| it.level_at <= now);
        } else if self.0.last().is_none_or(|it| it.level_at != level_at) {
            self.0.push(Lead { from: now, level_at });
        }
        self.0.len() != count
    }

    pub fn forget_until(&mut self, time: Micros) {
        self.0.retain(|it| it.level_at > time);
    }

    /// A stamp that came from this node's own fast clock counts as given when that was put right.
    pub fn time_of(&self, stamp: Micros) -> Micros {
        self.0.iter().fold(stamp, |time, lead| {
            match stamp.saturating_sub(lead.level_at.saturating_sub(stamp)) {
                during if during >= lead.from => during,
                _ => time.min(lead.from),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::ids::SECOND;
    use meshrow_core::timeline::Timeline;

    use super::*;

    #[test]
    fn a_stamp_tells_its_time_of_day_before_during_and_after_leaps() {
        let (mut leads, mut timeline, mut given) = (Leads::default(), Timeline::default(), vec![]);
        for second in 1000..2000 {
            let now = second * SECOND;
            if [1100, 1150, 1700].contains(&second) {
                timeline.overtake(timeline.stamp_time(now) + 100 * SECOND, now);
            }
            leads.note(now, timeline.level_at);
            given.push((timeline.stamp_time(now), now));
        }
        given.into_iter().for_each(|(stamp, time)| assert_eq!(leads.time_of(stamp), time));
    }

    #[test]
    fn a_clock_that_was_slow_for_a_while_ages_no_stamp() {
        let mut leads = Leads::default();
        leads.note(100, 1900);
        leads.note(1010, 0);
        assert_eq!([900, 1005].map(|stamp| leads.time_of(stamp)), [900, 1005]);
    }
}
