//! Says when the figures show the test bed, and not the nodes.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::stats::{Percentiles, millis};
use super::table::figure;
use crate::drive::History;
use crate::drive::reads::Log;
use crate::drive::writes::Record;
use crate::machine::Reading;

/// The driver counts once its p99 lateness is over this, and over this share of the requests' p99.
const LATE_MS: f32 = 1.0;
const LATE_SHARE: f32 = 0.25;
/// Past this it has not offered the rate, however slow the nodes were too.
const BEHIND_MS: f32 = 100.0;
/// A single delay counts from this length on.
const STALL_MS: f32 = 20.0;
/// Something shared counts once it is this busy over as many readings, which are a second apart.
const BUSY_SHARE: f64 = 0.9;
const BUSY_READINGS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Part {
    Driver,
    Disk,
    Cores,
}

#[derive(Debug, Serialize)]
pub(crate) struct Bottleneck {
    what: Part,
    detail: String,
}

impl Bottleneck {
    pub fn all(history: &History, during: &Range<Duration>) -> Vec<Self> {
        let since_due = |time: fn(&Record) -> Duration| {
            let plain = history
                .writes
                .iter()
                .filter(|it| !it.write.strict && during.contains(&it.write.due));
            Percentiles::of(
                plain.map(|record| millis(time(record).saturating_sub(record.write.due))),
            )
        };
        let in_writes = late("writes", since_due(|it| it.started), since_due(|it| it.ended));
        let driver = in_writes.into_iter().chain(Self::in_reads(&history.reads, during));
        driver.chain(in_machine(&history.machine, during)).collect()
    }

    pub fn in_reads(log: &Log, during: &Range<Duration>) -> Option<Self> {
        let (lateness, time) = (log.lateness_in(during), log.latency_in(during));
        late("reads", lateness, time).or_else(|| stalled(lateness?.max, time?.max))
    }
}

fn late(
    requests: &str,
    lateness: Option<Percentiles>,
    time: Option<Percentiles>,
) -> Option<Bottleneck> {
    let (late, time) = (lateness?.p99, time?.p99);
    let detail = format!(
        "the driver sent {requests} {} ms late at p99, of the {} ms that they took",
        figure(late),
        figure(time)
    );
    (late > (time * LATE_SHARE).clamp(LATE_MS, BEHIND_MS))
        .then_some(Bottleneck { what: Part::Driver, detail })
}

/// The longest read has a target of its own.
fn stalled(late: f32, longest: f32) -> Option<Bottleneck> {
    let detail = format!(
        "the driver sent one read {} ms late, and the longest took {} ms",
        figure(late),
        figure(longest)
    );
    (late > STALL_MS.max(longest / 2.0)).then_some(Bottleneck { what: Part::Driver, detail })
}

fn in_machine(readings: &[Reading], during: &Range<Duration>) -> impl Iterator<Item = Bottleneck> {
    let readings: Vec<_> = readings.iter().filter(|it| during.contains(&it.at)).collect();
    let busy = |what, name: &str, secs: fn(&Reading) -> Option<f64>| {
        let share = |window: &[&Reading]| {
            let (first, last) = (window.first()?, window.last()?);
            // Readings that were themselves late may be too close for the kernel's counters.
            let span = Some((last.at - first.at).as_secs_f64()).filter(|&span| span >= 1.0)?;
            Some((secs(last)? - secs(first)?) / span)
        };
        let most = readings.windows(BUSY_READINGS).filter_map(share).reduce(f64::max)?.min(1.0);
        let detail = format!("the nodes share {name} up to {:.0}% busy", most * 100.0);
        (most >= BUSY_SHARE).then_some(Bottleneck { what, detail })
    };
    let disk = busy(Part::Disk, "a disk that was", |it| it.disk_secs);
    disk.into_iter().chain(busy(Part::Cores, "cores that were", |it| it.cores_secs))
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.detail)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_driver_is_named_when_its_lateness_shapes_a_figure() {
        let is_named = |lateness, time| {
            late("", Percentiles::of([lateness]), Percentiles::of([time])).is_some()
        };
        assert!(is_named(3.0, 5.0) && is_named(500.0, 9000.0));
        assert!(!is_named(0.5, 0.6) && !is_named(3.0, 50.0));
        assert!(
            stalled(60.0, 70.0).is_some() && stalled(60.0, 900.0).or(stalled(5.0, 6.0)).is_none()
        );
    }

    #[test]
    fn a_shared_disk_is_named_only_for_the_time_when_it_was_full() {
        let reading = |(at, disk)| Reading {
            at: Duration::from_secs(at),
            cores_secs: Some(at as f64 / 2.0),
            disk_secs: Some(disk),
        };
        let readings: Vec<_> = (0..).zip([0.0, 0.3, 0.6, 0.9, 1.86, 2.82]).map(reading).collect();
        let named = |secs| -> Vec<_> {
            in_machine(&readings, &(Duration::ZERO..Duration::from_secs(secs)))
                .map(|it| it.detail)
                .collect()
        };
        assert_eq!(named(6), ["the nodes share a disk that was up to 96% busy"]);
        assert!(named(4).is_empty());
    }
}
