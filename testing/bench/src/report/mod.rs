//! The result of a run. Figures are compared across versions, so fields are added and never changed.

mod bad_hour;
mod bottlenecks;
mod catch_up;
mod lag;
mod phases;
mod resources;
mod stats;
mod table;

use std::time::Duration;

use meshrow_workload::{Shape, WriteKind};
use serde::Serialize;

pub(crate) use self::bad_hour::BadHourFigures;
use self::bottlenecks::Bottleneck;
pub(crate) use self::catch_up::CatchUp;
use self::lag::Lag;
use self::phases::Untouched;
use self::resources::Resources;
pub(crate) use self::stats::Percentiles;
use self::stats::millis;
pub(crate) use self::table::figure;
use crate::check::Check;
use crate::drive::lag::Sightings;
use crate::drive::reads::Log;
use crate::drive::writes::{Outcome, Record};
use crate::drive::{History, Run};
use crate::fleet::{Fleet, System};
use crate::load::Loaded;
use crate::{Options, Scenario};

/// The version of the JSON's layout.
const FORMAT: u32 = 1;

/// Serialises as the documented JSON, and displays as a table.
#[derive(Debug, Serialize)]
pub struct Report {
    format: u32,
    scenario: Scenario,
    system: System,
    nodes: usize,
    regions: usize,
    shape: Shape,
    rows: u64,
    seed: u32,
    options: Options,
    valid: bool,
    checks: Vec<Check>,
    figures: Option<Figures>,
    /// What was measured in a run that failed a check, for finding out why.
    invalid_figures: Option<Figures>,
}

impl Report {
    pub(crate) fn new(
        fleet: &Fleet,
        loaded: &Loaded,
        options: &Options,
        seed: u32,
        checks: Vec<Check>,
        figures: Figures,
    ) -> Self {
        let valid = checks.iter().all(|check| check.passed);
        let (figures, invalid_figures) =
            if valid { (Some(figures), None) } else { (None, Some(figures)) };
        Self {
            format: FORMAT,
            scenario: options.scenario,
            system: fleet.system,
            nodes: fleet.members.len(),
            regions: fleet.regions().len(),
            shape: loaded.shape,
            rows: loaded.data.rows(),
            seed,
            options: options.clone(),
            valid,
            checks,
            figures,
            invalid_figures,
        }
    }

    /// Whether every check passed.
    pub fn is_valid(&self) -> bool {
        self.valid
    }
}

/// A part is `None` where the run did nothing that it could measure.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Figures {
    pub load: Option<LoadFigures>,
    pub writes: Option<WriteFigures>,
    pub reads: Option<ReadFigures>,
    pub point_reads: Option<ReadFigures>,
    pub lag: Option<Lag>,
    pub resources: Option<Resources>,
    pub catch_up: Option<CatchUp>,
    pub bad_hour: Option<BadHourFigures>,
    pub untouched: Option<Untouched>,
    /// From the end of the run until the nodes were identical.
    pub settle_secs: Option<f64>,
    /// How long after their due times the driver turned to requests. Every other time includes it.
    pub driver_lateness_ms: Option<Percentiles>,
    /// What, besides the nodes, held the run back.
    pub bottlenecks: Vec<Bottleneck>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct LoadFigures {
    pub acknowledged_secs: f64,
    pub everywhere_secs: f64,
}

#[derive(Debug, Serialize)]
pub(crate) struct WriteFigures {
    acknowledged: usize,
    unconfirmed: usize,
    refused: usize,
    unknown: usize,
    skipped: usize,
    bulk_edits: usize,
    row_changes: usize,
    /// Over the run's duration, or until the last plain write was acknowledged if that was later.
    rows_per_sec: f64,
    plain_ack_ms: Option<Percentiles>,
    strict_ack_ms: Option<Percentiles>,
}

#[derive(Debug, Serialize)]
pub(crate) struct ReadFigures {
    per_sec: f64,
    ms: Percentiles,
    /// The p99 of the reads due in each ten seconds.
    p99_by_ten_secs: Vec<Option<f32>>,
}

impl Figures {
    pub fn of_reads(run: &Run, log: Log) -> Self {
        let reads = ReadFigures::new(run, &log);
        let bottlenecks =
            Bottleneck::in_reads(&log, &(run.measured_from()..run.end())).into_iter().collect();
        Self {
            reads,
            bottlenecks,
            driver_lateness_ms: Percentiles::of(log.lateness_ms),
            ..Self::default()
        }
    }

    pub fn of_workload(
        run: &Run,
        history: History,
        sightings: &[Sightings],
        settle: Duration,
    ) -> Self {
        let warmup =
            history.writes.partition_point(|record| record.write.due < run.measured_from());
        let measured = &history.writes[warmup..];
        let writes = WriteFigures::new(run, measured);
        let mut lateness = history.reads.lateness_ms.clone();
        lateness.extend(measured.iter().map(|r| millis(r.started.saturating_sub(r.write.due))));
        Self {
            load: None,
            catch_up: None,
            bad_hour: None,
            bottlenecks: Bottleneck::all(&history, &(run.measured_from()..run.end())),
            untouched: Untouched::new(run, &history, sightings),
            lag: Lag::new(run, measured, sightings, &history.faults),
            resources: Resources::new(
                run,
                &history.usage,
                writes.row_changes,
                history.reads.due.len(),
            ),
            writes: (!measured.is_empty()).then_some(writes),
            reads: ReadFigures::new(run, &history.reads),
            point_reads: ReadFigures::new(run, &history.point_reads),
            settle_secs: Some(settle.as_secs_f64()),
            driver_lateness_ms: Percentiles::of(lateness),
        }
    }
}

impl WriteFigures {
    fn new(run: &Run, records: &[Record]) -> Self {
        let count = |outcome| records.iter().filter(|record| record.outcome == outcome).count();
        let committed = || records.iter().filter(|record| record.outcome.is_committed());
        let timed =
            |strict| committed().filter(move |r| r.write.strict == strict && !r.interrupted);
        let acks = |strict| {
            Percentiles::of(timed(strict).map(|r| millis(r.ended.saturating_sub(r.write.due))))
        };
        let end = timed(false).map(|record| record.ended).fold(run.end(), Duration::max);
        let row_changes = committed().map(Record::rows).sum();
        Self {
            acknowledged: count(Outcome::Acknowledged),
            unconfirmed: count(Outcome::Unconfirmed),
            refused: count(Outcome::Refused),
            unknown: count(Outcome::Unknown),
            skipped: count(Outcome::Skipped),
            bulk_edits: committed().filter(|record| record.write.kind() == WriteKind::Bulk).count(),
            row_changes,
            rows_per_sec: row_changes as f64 / (end - run.measured_from()).as_secs_f64(),
            plain_ack_ms: acks(false),
            strict_ack_ms: acks(true),
        }
    }
}

impl ReadFigures {
    fn new(run: &Run, log: &Log) -> Option<Self> {
        let ms = Percentiles::of(log.latency_ms.iter().copied())?;
        let from = |tens: u32| run.options.offset(f64::from(tens * 10));
        let tens = 0..(run.measured_secs() / 10.0).ceil() as u32;
        let p99 = |ten| Some(log.latency_in(&(from(ten)..from(ten + 1)))?.p99);
        let per_sec = ms.count as f64 / run.measured_secs();
        Some(Self { per_sec, ms, p99_by_ten_secs: tens.map(p99).collect() })
    }
}
