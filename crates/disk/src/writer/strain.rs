//! Decides whether clients' threads evaluate their statements for the writer.
//!
//! That costs the node more in all, since a row is then found twice. So they do it only while the writer is short
//! of time. `journal/evaluation.md` has the figures.

use std::time::Duration;

use meshrow_core::threshold::{Path, Threshold};

/// They begin once the writer uses the first part of its time, and end below the second.
const LOAD: Threshold<(f32, f32)> = Path::Sorting.at((0.6, 0.3), (0.0, 0.0));
const PERIOD: Threshold<Duration> = Path::Sorting.at(Duration::from_millis(20), Duration::ZERO);

#[derive(Default)]
pub struct Strain {
    /// When the period began, and the writer's CPU time then.
    began: (Duration, Duration),
    is_strained: bool,
}

impl Strain {
    /// Gives the decision, if it has changed.
    pub fn after_batch(
        &mut self,
        now: Duration,
        cpu_time: impl FnOnce() -> Duration,
    ) -> Option<bool> {
        let period = Some(now - self.began.0).filter(|it| *it > PERIOD.get())?;
        let (_, before) = std::mem::replace(&mut self.began, (now, cpu_time()));
        let least = if self.is_strained { LOAD.get().1 } else { LOAD.get().0 };
        let is_strained = self.began.1.saturating_sub(before).div_duration_f32(period) >= least;
        (std::mem::replace(&mut self.is_strained, is_strained) != is_strained)
            .then_some(is_strained)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn help_begins_at_a_high_load_and_goes_on_until_it_is_low() {
        let (mut strain, mut now, mut cpu) = (Strain::default(), Duration::ZERO, Duration::ZERO);
        let decisions = [50, 70, 40, 20, 50].map(|busy| {
            (now, cpu) = (now + Duration::from_millis(100), cpu + Duration::from_millis(busy));
            strain.after_batch(now, || cpu)
        });
        assert_eq!(decisions, [None, Some(true), None, Some(false), None]);
    }
}
