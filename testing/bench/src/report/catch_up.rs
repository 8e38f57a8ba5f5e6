//! Figures of a catch-up scenario.

use std::fmt::{Display, Formatter, Result};
use std::ops::Range;
use std::time::Duration;

use meshrow_api::Counters;
use serde::Serialize;

use super::lag::{Pairs, excess_of, lag_of};
use super::stats::{Percentiles, Spread, millis};
use super::table::times;
use crate::catch_up::{Return, Sides};
use crate::drive::lag::Sightings;
use crate::drive::{History, Run};

#[derive(Debug, Serialize)]
pub(crate) struct CatchUp {
    away: usize,
    gap_secs: f64,
    /// From the return until a node answered with all that was written before it.
    away_secs: Option<Spread>,
    home_secs: Option<Spread>,
    /// Whether the workload ran until the last node had caught up.
    under_load: bool,
    snapshots_made: u64,
    snapshots_installed: u64,
    snapshot_mb: f64,
    /// What each node got from its peers meanwhile.
    received_mb: Option<Spread>,
    away_memory_mb: Option<Spread>,
    home_memory_mb: Option<Spread>,
    /// Among the nodes that stayed: before the return, and from then until all had caught up.
    usual: Service,
    during: Service,
    /// The longest that a plain write waited, on any node, while nodes caught up.
    longest_ack_ms: f32,
}

#[derive(Debug, Serialize)]
struct Service {
    lag_ms: Option<Percentiles>,
    above_floor_ms: Option<Percentiles>,
    read_ms: Option<Percentiles>,
}

impl CatchUp {
    pub fn new(
        run: &Run,
        sides: &Sides,
        gap: Duration,
        back: &Return,
        history: &History,
        sightings: &[Sightings],
    ) -> Self {
        let during = back.at..back.at + back.caught_up.iter().copied().max().unwrap_or_default();
        let secs =
            |nodes: &[usize]| Spread::of(nodes.iter().map(|&n| back.caught_up[n].as_secs_f64()));
        let memory =
            |nodes: &[usize]| Spread::of(nodes.iter().map(|&n| back.peak_bytes[n] as f64 / 1e6));
        let grown = |counter: fn(&Counters) -> u64| -> u64 {
            let pairs = back.after.iter().zip(&back.before);
            pairs.map(|(after, before)| counter(after).saturating_sub(counter(before))).sum()
        };
        let pairs = Pairs::new(run, &history.writes, sightings);
        let service = |time: Range<Duration>| {
            let at_home =
                || pairs.due_in(time.clone()).iter().filter(|it| sides.home.contains(&it.origin));
            Service {
                lag_ms: lag_of(at_home()),
                above_floor_ms: excess_of(at_home()),
                read_ms: history.reads.latency_in(&time),
            }
        };
        let waits = history.writes.iter().filter(|record| {
            !record.write.strict
                && record.outcome.is_committed()
                && during.contains(&record.write.due)
        });
        Self {
            away: sides.away.len(),
            gap_secs: gap.as_secs_f64(),
            away_secs: secs(&sides.away),
            home_secs: secs(&sides.home),
            under_load: during.end <= run.end(),
            snapshots_made: grown(|counters| counters.snapshots_made),
            snapshots_installed: grown(|counters| counters.snapshots_installed),
            snapshot_mb: grown(|counters| counters.snapshot_bytes_out) as f64 / 1e6,
            received_mb: Spread::of(back.after.iter().zip(&back.before).map(|(after, before)| {
                after.peer_bytes_in.saturating_sub(before.peer_bytes_in) as f64 / 1e6
            })),
            away_memory_mb: memory(&sides.away),
            home_memory_mb: memory(&sides.home),
            longest_ack_ms: waits
                .map(|r| millis(r.ended.saturating_sub(r.write.due)))
                .fold(0.0, f32::max),
            usual: service(run.measured_from()..back.at),
            during: service(during),
        }
    }
}

impl Display for CatchUp {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { away, gap_secs, snapshots_made, snapshots_installed, snapshot_mb, .. } = self;
        writeln!(f, "\n{away} nodes came back after a gap written in {gap_secs:.0} s")?;
        if !self.under_load {
            writeln!(f, "The workload ended before they had caught up: raise --duration")?;
        }
        writeln!(
            f,
            "{snapshots_made} snapshots made, {snapshots_installed} installed, {snapshot_mb:.0} MB \
             sent; the longest write waited {:.0} ms",
            self.longest_ack_ms
        )?;
        writeln!(f, "{:<36}{:>9}{:>9}", "Each node", "median", "max")?;
        for (title, spread) in [
            ("Caught up, s: came back", self.away_secs),
            ("  stayed", self.home_secs),
            ("Most memory, MB: came back", self.away_memory_mb),
            ("  stayed", self.home_memory_mb),
        ] {
            let Some(Spread { median, max }) = spread else { continue };
            writeln!(f, "{title:<36}{median:>9.1}{max:>9.1}")?;
        }
        let [p50, p99, p999, max, count] = ["p50", "p99", "p99.9", "max", "count"];
        writeln!(f, "{:<36}{p50:>9}{p99:>9}{p999:>9}{max:>9}{count:>10}", "Nodes that stayed, ms")?;
        times(f, "Lag, before the return", self.usual.lag_ms)?;
        times(f, "  during catch-up", self.during.lag_ms)?;
        times(f, "    above each pair's floor", self.during.above_floor_ms)?;
        times(f, "Read, before the return", self.usual.read_ms)?;
        times(f, "  during catch-up", self.during.read_ms)
    }
}
