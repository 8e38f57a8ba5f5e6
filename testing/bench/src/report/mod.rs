//! The result of a run. Figures are compared across versions, so fields are added and never changed.
//!
//! `T` below is `{count, p50, p99, p999, max}` in milliseconds, where `null` is infinite. `S` is
//! `{median, max}` across the nodes that stayed up. A part that the run could not measure is
//! `null`.
//!
//! The JSON has these fields:
//!
//! - `format`, `scenario`, `system`, `nodes`, `regions`, `rows`, `shape`, `seed`, `options`: What
//!   was run.
//! - `valid`, `checks`: The verdict, and `{name, passed, problems, examples}` for each check.
//! - `figures`: The fields below. In a failed run it is `null`, and `invalid_figures` has them for
//!   diagnosis.
//! - `.load`: `acknowledged_secs`, `everywhere_secs`.
//! - `.writes`: Counts `acknowledged`, `unconfirmed` (strict, committed, too few peers in time),
//!   `refused`, `unknown`, `skipped`, `bulk_edits`, `row_changes`; `rows_per_sec`; `plain_ack_ms`,
//!   `strict_ack_ms`: T.
//! - `.reads`, `.point_reads`: `per_sec`; `ms`: T; `p99_by_ten_secs`.
//! - `.lag`: `ms`, `floor_ms`, `above_floor_ms`, `bulk_ms`: T; `never_arrived`; `nodes`: `{name,
//!   region, ms}`, worst p99 first; `seconds`: a T for each second.
//! - `.lag.bursts`: `{at, secs, rate, ms, drained_secs}`.
//! - `.lag.above_floor_by_distance`: `{distance, ms}`: the excess of pairs in one region, and under
//!   20, 20 to 80 and over 80 ms apart.
//! - `.lag.faults`: `{at, action, nodes, relays, ms, above_floor_ms}`, where the times cover the
//!   writes due in the next 10 s.
//! - `.resources`: `cpu_us_per_row`, `cpu_cores` (unobserved nodes, if any),
//!   `observed_cpu_us_per_row`, `cpu_us_per_read`, `memory_mb`, `peer_bytes_in_per_row`,
//!   `peer_mbit_out`, `peer_frames_out_per_sec`, `disk_bytes_per_row`, `share_through_sql`,
//!   `file_mb`: S; `driver_cpu_cores`; `first_node`: `{cpu_us_per_row, disk_bytes_per_row}`.
//! - `.catch_up`: `away`, `gap_secs`; `away_secs`, `home_secs` (until caught up), `away_memory_mb`,
//!   `home_memory_mb`: S; `under_load`; `snapshots_made`, `snapshots_installed`, `snapshot_mb`;
//!   `usual` and `during`: `{lag_ms, above_floor_ms, read_ms}` among the nodes that stayed;
//!   `longest_ack_ms`.
//! - `.untouched`: Among nodes that no fault names: `seconds`, a T of lag for each; `phases`, one
//!   until the first fault or schema change and one after each, for 10 s or until it is over:
//!   `event`, `at`, `secs`; `took_secs` (until caught up): S; `lag_ms`, `floor_ms`,
//!   `above_floor_ms`, `read_ms`, `plain_ack_ms`, `strict_ack_ms`: T; `worst_node_p99_ms`;
//!   `resources`.
//! - `.bad_hour`: By phase: `at`, `secs`, `rows`, `work_secs`, `converge_secs`, `sqlite_secs`,
//!   `times_sqlite`; `small` and `excused`: `{lag_ms, above_floor_ms, ack_ms}`; `other_lag_ms`,
//!   `read_ms`: T; `bottlenecks`.
//! - `.bottlenecks`: `{what, detail}`, where `what` is `driver`, `disk` or `cores`.
//! - `.settle_secs`: From the run's end until the scan that found the nodes identical began.
//! - `.driver_lateness_ms`: T: how late the driver turned to requests. Every other time includes
//!   it.
//!
//! Resources come from `/v1/status`, from the end of the warm-up until the fleet has settled, so a
//! node that falls behind is charged for all of its work. Memory is the highest of samples taken
//! every 5 s.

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
