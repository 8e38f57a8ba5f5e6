//! Decides whether clients' threads evaluate their statements for the writer.
//!
//! That costs the node more in all, since a row is then found twice. So they do it only while the writer is short
//! of time. `journal/evaluation.md` has the figures.

use std::time::Duration;

use meshrow_core::threshold::{Path, Threshold};

/// A factor for the load at which they begin. They end at half of that.
const SCALE: Threshold<f32> = Path::Sorting.at(1.0, 0.0);
const PERIOD: Threshold<Duration> = Path::Sorting.at(Duration::from_millis(20), Duration::ZERO);

/// With fewer cores, the clients' threads would take the writer's.
const LEAST_CORES: usize = 3;

/// The load from which they begin on this machine.
pub fn usual_load() -> f32 {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    if cores < LEAST_CORES { f32::MAX } else { 0.5 }
}

pub struct Strain {
    /// See [`Options::evaluate_from`](crate::Options::evaluate_from).
    from: f32,
    /// When the period began, and the writer's CPU time then.
    began: (Duration, Duration),
    is_strained: bool,
}

impl Strain {
    pub fn new(from: f32) -> Self {
        Self { from: from * SCALE.get(), began: Default::default(), is_strained: false }
    }

    /// Gives the decision, if it has changed.
    pub fn after_batch(
        &mut self,
        now: Duration,
        cpu_time: impl FnOnce() -> Duration,
    ) -> Option<bool> {
        let period = Some(now - self.began.0).filter(|it| *it > PERIOD.get())?;
        let (_, before) = std::mem::replace(&mut self.began, (now, cpu_time()));
        let least = if self.is_strained { self.from / 2.0 } else { self.from };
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
        let (mut strain, mut now, mut cpu) = (Strain::new(0.6), Duration::ZERO, Duration::ZERO);
        let decisions = [50, 70, 40, 20, 50].map(|busy| {
            (now, cpu) = (now + Duration::from_millis(100), cpu + Duration::from_millis(busy));
            strain.after_batch(now, || cpu)
        });
        assert_eq!(decisions, [None, Some(true), None, Some(false), None]);
    }
}
