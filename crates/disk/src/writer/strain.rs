//! Decides whether clients' threads evaluate their statements for the writer.
//!
//! That costs the node more in all, since a row is then found twice. So they do it only while the writer is short
//! of time. `journal/evaluation.md` has the figures.

use std::time::Duration;

use meshrow_core::threshold::{Path, Threshold};

/// A factor for the load at which they begin. They end at half of that.
const SCALE: Threshold<f32> = Path::Sorting.at(1.0, 0.0);
const PERIOD: Threshold<Duration> = Path::Sorting.at(Duration::from_millis(20), Duration::ZERO);

/// A writer whose batches have fewer rows counts as that much less busy. Its time goes to commits, or to
/// [staying awake](super::lone_client), and its clients would only wait longer.
const FULL_BATCH_ROWS: f32 = 500.0;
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
    /// When the period began, with the writer's CPU time and its count of rows then.
    began: (Duration, Duration, u64),
    batches: u32,
    is_strained: bool,
}

impl Strain {
    pub fn new(from: f32) -> Self {
        Self { from: from * SCALE.get(), began: Default::default(), batches: 0, is_strained: false }
    }

    /// Gives the decision, if it has changed. `totals` gives the writer's CPU time and rows so far.
    pub fn after_batch(
        &mut self,
        now: Duration,
        totals: impl FnOnce() -> (Duration, u64),
    ) -> Option<bool> {
        self.batches += 1;
        let period = Some(now - self.began.0).filter(|it| *it > PERIOD.get())?;
        let ((cpu, rows), (_, cpu_before, rows_before)) = (totals(), self.began);
        self.began = (now, cpu, rows);
        let load = cpu.saturating_sub(cpu_before).div_duration_f32(period);
        let size =
            rows.saturating_sub(rows_before) as f32 / std::mem::take(&mut self.batches) as f32;
        let least = if self.is_strained { self.from / 2.0 } else { self.from };
        let is_strained = load.min(size / FULL_BATCH_ROWS) >= least;
        (std::mem::replace(&mut self.is_strained, is_strained) != is_strained)
            .then_some(is_strained)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn help_begins_at_a_high_load_of_large_batches_and_goes_on_until_either_is_low() {
        let (mut strain, mut now, mut totals) =
            (Strain::new(0.6), Duration::ZERO, (Duration::ZERO, 0));
        let periods = [(50, 999), (99, 128), (70, 999), (40, 200), (20, 999), (70, 999), (99, 16)];
        let decisions = periods.map(|(busy, rows)| {
            now += Duration::from_millis(100);
            totals = (totals.0 + Duration::from_millis(busy), totals.1 + rows);
            strain.after_batch(now, || totals)
        });
        assert_eq!(decisions, [None, None, Some(true), None, Some(false), Some(true), Some(false)]);
    }
}
