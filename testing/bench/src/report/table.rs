//! The report as text for people.

use std::fmt::{Display, Formatter, Result};

use super::lag::Lag;
use super::resources::Resources;
use super::stats::Percentiles;
use super::{Figures, Report};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { system, nodes, regions, shape, rows, seed, .. } = self;
        writeln!(
            f,
            "{system:?}: {nodes} nodes in {regions} regions, {rows} rows, shape {shape}, seed {seed}"
        )?;
        let passed: Vec<_> = self.checks.iter().filter(|c| c.passed).map(|c| c.name).collect();
        if !passed.is_empty() {
            writeln!(f, "Checks passed: {}", passed.join(", "))?;
        }
        for check in self.checks.iter().filter(|check| !check.passed) {
            writeln!(f, "FAILED {} (problems: {})", check.name, check.problems.count)?;
            check.problems.examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        match &self.figures {
            Some(figures) => write!(f, "{figures}"),
            None => writeln!(f, "A run that fails a check has no figures."),
        }
    }
}

impl Display for Figures {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        self.summary(f)?;
        match self.settle_secs {
            Some(secs) => writeln!(f, "Identical {secs:.1} s after the end")?,
            None if self.reads.is_none() => return Ok(()),
            None => {}
        }
        let [p50, p99, p999, max, count] = ["p50", "p99", "p99.9", "max", "count"];
        writeln!(f, "\n{:<36}{p50:>9}{p99:>9}{p999:>9}{max:>9}{count:>10}", "Milliseconds")?;
        self.lag.iter().try_for_each(|lag| lag_rows(f, lag))?;
        if let Some(writes) = &self.writes {
            times(f, "Acknowledgement", writes.plain_ack_ms)?;
            times(f, "Acknowledgement, strict", writes.strict_ack_ms)?;
        }
        times(f, "Read", self.reads.as_ref().map(|reads| reads.ms))?;
        times(f, "Point read, closed loop", self.point_reads.as_ref().map(|reads| reads.ms))?;
        times(f, "Driver's lateness", self.driver_lateness_ms)?;
        self.resources.iter().try_for_each(|resources| resource_rows(f, resources))?;
        self.lag.iter().try_for_each(|lag| lag_by_second(f, lag))?;
        self.untouched.iter().try_for_each(|untouched| write!(f, "{untouched}"))?;
        self.catch_up.iter().try_for_each(|catch_up| write!(f, "{catch_up}"))?;
        match &self.bad_hour {
            Some(bad_hour) => write!(f, "{bad_hour}"),
            None => self.bottlenecks.iter().try_for_each(|it| writeln!(f, "Bottleneck: {it}")),
        }
    }
}

impl Figures {
    fn summary(&self, f: &mut Formatter<'_>) -> Result {
        if let Some(load) = &self.load {
            let (acknowledged, everywhere) = (load.acknowledged_secs, load.everywhere_secs);
            writeln!(f, "Loaded in {acknowledged:.1} s, on every node after {everywhere:.1} s")?;
        }
        if let Some(writes) = &self.writes {
            write!(
                f,
                "{:.0} row changes a second; {} writes acknowledged",
                writes.rows_per_sec, writes.acknowledged
            )?;
            let others = [
                (writes.unconfirmed, "unconfirmed"),
                (writes.refused, "refused"),
                (writes.unknown, "without a reply"),
                (writes.skipped, "skipped on nodes that were down"),
            ];
            for (count, what) in others.into_iter().filter(|(count, _)| *count > 0) {
                write!(f, ", {count} {what}")?;
            }
            writeln!(f)?;
        }
        for (reads, what) in [(&self.reads, "reads"), (&self.point_reads, "point reads")] {
            reads
                .iter()
                .try_for_each(|reads| writeln!(f, "{:.0} {what} a second", reads.per_sec))?;
        }
        for burst in self.lag.iter().flat_map(|lag| &lag.bursts) {
            writeln!(
                f,
                "Burst at {} s drained {:.1} s after its end",
                burst.burst.at, burst.drained_secs
            )?;
        }
        Ok(())
    }
}

fn lag_rows(f: &mut Formatter<'_>, lag: &Lag) -> Result {
    times(f, "Lag", Some(lag.ms))?;
    times(f, "  floor of the same pairs", lag.floor_ms)?;
    times(f, "  above each pair's floor", lag.above_floor_ms)?;
    for band in &lag.above_floor_by_distance {
        times(f, &format!("    {}", band.distance), Some(band.ms))?;
    }
    if let Some(worst) = lag.nodes.first() {
        times(f, &format!("  worst node, {} in {}", worst.name, worst.region), Some(worst.ms))?;
    }
    times(f, "  bulk edits", lag.bulk_ms)?;
    for burst in &lag.bursts {
        times(f, &format!("  burst at {} s", burst.burst.at), burst.ms)?;
    }
    for fault in &lag.faults {
        times(f, &format!("  10 s after {} at {:.0} s", fault.action, fault.at), fault.ms)?;
        times(f, "    above each pair's floor", fault.above_floor_ms)?;
    }
    Ok(())
}

fn resource_rows(f: &mut Formatter<'_>, resources: &Resources) -> Result {
    let rows = [
        ("CPU for a row change, µs", resources.cpu_us_per_row),
        ("  on observed nodes", resources.observed_cpu_us_per_row),
        ("CPU for a read, µs", resources.cpu_us_per_read),
        ("CPU, cores", resources.cpu_cores),
        ("Memory, MB", resources.memory_mb),
        ("Bytes from peers for a row change", resources.peer_bytes_in_per_row),
        ("Sent to peers, Mbit/s", resources.peer_mbit_out),
        ("Frames sent a second", resources.peer_frames_out_per_sec),
        ("Bytes to disk for a row change", resources.disk_bytes_per_row),
        ("Share merged through SQL", resources.share_through_sql),
        ("Data file, MB", resources.file_mb),
    ];
    if rows.iter().any(|(_, spread)| spread.is_some()) {
        writeln!(f, "\n{:<36}{:>9}{:>9}", "Each node", "median", "max")?;
    }
    for (title, spread) in rows.into_iter().filter_map(|(title, spread)| Some((title, spread?))) {
        writeln!(f, "{title:<36}{:>9}{:>9}", figure(spread.median), figure(spread.max))?;
    }
    Ok(())
}

fn lag_by_second(f: &mut Formatter<'_>, lag: &Lag) -> Result {
    writeln!(f, "\nLag p99 in each second, ms")?;
    for (line, seconds) in lag.seconds.chunks(10).enumerate() {
        write!(f, "{:>5} s", line * 10)?;
        for second in seconds {
            write!(f, "{:>7}", second.map_or("-".to_owned(), |lag| figure(lag.p99)))?;
        }
        writeln!(f)?;
    }
    Ok(())
}

pub(super) fn times(f: &mut Formatter<'_>, title: &str, times: Option<Percentiles>) -> Result {
    let Some(Percentiles { count, p50, p99, p999, max }) = times else { return Ok(()) };
    let [p50, p99, p999, max] = [p50, p99, p999, max].map(figure);
    writeln!(f, "{title:<36}{p50:>9}{p99:>9}{p999:>9}{max:>9}{count:>10}")
}

/// About three significant digits.
pub(crate) fn figure(value: f32) -> String {
    let decimals = [100.0, 10.0, 0.1].into_iter().filter(|&limit| value.abs() < limit).count();
    format!("{value:.decimals$}")
}
