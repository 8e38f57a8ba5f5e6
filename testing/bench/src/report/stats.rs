//! Exact percentiles of recorded values.

use std::time::Duration;

use serde::Serialize;

pub(super) fn millis(duration: Duration) -> f32 {
    duration.as_secs_f32() * 1e3
}

/// By nearest rank. An infinite value is `null` in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct Percentiles {
    pub count: usize,
    pub p50: f32,
    pub p99: f32,
    pub p999: f32,
    pub max: f32,
}

impl Percentiles {
    pub fn of(values: impl IntoIterator<Item = f32>) -> Option<Self> {
        let mut values: Vec<f32> = values.into_iter().collect();
        values.sort_unstable_by(f32::total_cmp);
        let (count, max) = (values.len(), *values.last()?);
        let at = |thousandths: usize| values[(count * thousandths).div_ceil(1000) - 1];
        Some(Self { count, p50: at(500), p99: at(990), p999: at(999), max })
    }
}

/// One figure across nodes.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Spread {
    pub median: f32,
    pub max: f32,
}

impl Spread {
    pub fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let finite = values.into_iter().filter(|value| value.is_finite());
        let all = Percentiles::of(finite.map(|value| value as f32))?;
        Some(Self { median: all.p50, max: all.max })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_go_by_nearest_rank() {
        let expected =
            Percentiles { count: 1000, p50: 500.0, p99: 990.0, p999: 999.0, max: 1000.0 };
        assert_eq!(Percentiles::of((1..=1000).rev().map(|n| n as f32)), Some(expected));
        assert_eq!(Percentiles::of([]), None);
    }

    #[test]
    fn two_in_a_hundred_that_never_arrive_make_the_p99_infinite() {
        let lag = Percentiles::of([1.0; 98].into_iter().chain([f32::INFINITY; 2])).unwrap();
        assert_eq!((lag.p50, lag.p99), (1.0, f32::INFINITY));
    }
}
