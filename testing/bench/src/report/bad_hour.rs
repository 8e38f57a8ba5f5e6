//! Figures for each phase of the bad hour.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};

use serde::Serialize;

use super::bottlenecks::Bottleneck;
use super::lag::{Pairs, excess_of, lag_of};
use super::stats::{Percentiles, millis};
use super::table::figure;
use crate::bad_hour::PlayedPhase;
use crate::drive::lag::Sightings;
use crate::drive::stream::Source;
use crate::drive::{History, Run};
use crate::options::{Phase, spelt};

#[derive(Debug, Serialize)]
pub(crate) struct BadHourFigures(BTreeMap<Phase, PhaseFigures>);

#[derive(Debug, Serialize)]
struct PhaseFigures {
    at: f64,
    secs: f64,
    /// What the trouble changed or indexed, and how long it took until all of it was acknowledged.
    rows: u64,
    work_secs: f64,
    converge_secs: f64,
    /// The same statement's time in bare SQLite, and how many times that it took to converge.
    sqlite_secs: Option<f64>,
    times_sqlite: Option<f64>,
    small: SmallWrites,
    /// The small writes that could not have been quick.
    excused: SmallWrites,
    /// Of the sampled writes among all others, the trouble's own included.
    other_lag_ms: Option<Percentiles>,
    read_ms: Option<Percentiles>,
    bottlenecks: Vec<Bottleneck>,
}

#[derive(Debug, Serialize)]
struct SmallWrites {
    lag_ms: Option<Percentiles>,
    above_floor_ms: Option<Percentiles>,
    ack_ms: Option<Percentiles>,
}

impl BadHourFigures {
    pub fn new(
        run: &Run,
        phases: &[PlayedPhase],
        history: &History,
        sightings: &[Sightings],
    ) -> Self {
        let pairs = Pairs::seen_by(run, &history.writes, &Vec::from_iter(sightings));
        Self(
            phases
                .iter()
                .map(|it| (it.phase, PhaseFigures::new(run, it, history, &pairs)))
                .collect(),
        )
    }
}

impl PhaseFigures {
    fn new(run: &Run, played: &PlayedPhase, history: &History, pairs: &Pairs) -> Self {
        let PlayedPhase { during, trouble, .. } = played;
        let excuse = trouble.excuse.as_ref();
        let select = |small: bool, excused: bool| {
            pairs.due_in(during.clone()).iter().filter(move |pair| {
                let is_excused =
                    excuse.is_some_and(|it| it.covers_lag(pair.origin, pair.observer, pair.wait()));
                (pair.source == Source::Small) == small && is_excused == excused
            })
        };
        let small = |excused: bool| {
            let acknowledged = history.writes.iter().filter(|record| {
                let (node, due) = (record.write.node, record.write.due);
                let is_excused =
                    excuse.is_some_and(|it| it.covers_acknowledgement(node, due..record.ended));
                record.source == Source::Small
                    && record.outcome.is_committed()
                    && during.contains(&due)
                    && is_excused == excused
            });
            SmallWrites {
                lag_ms: lag_of(select(true, excused)),
                above_floor_ms: excess_of(select(true, excused)),
                ack_ms: Percentiles::of(
                    acknowledged.map(|it| millis(it.ended.saturating_sub(it.write.due))),
                ),
            }
        };
        Self {
            at: during.start.saturating_sub(run.measured_from()).as_secs_f64(),
            secs: (during.end - during.start).as_secs_f64(),
            rows: trouble.rows,
            work_secs: trouble.work.as_secs_f64(),
            converge_secs: trouble.converge.as_secs_f64(),
            sqlite_secs: trouble.in_sqlite.map(|it| it.as_secs_f64()),
            times_sqlite: trouble.in_sqlite.map(|it| trouble.converge.div_duration_f64(it)),
            small: small(false),
            excused: small(true),
            other_lag_ms: lag_of(select(false, false)),
            read_ms: history.reads.latency_in(during),
            bottlenecks: Bottleneck::all(history, during),
        }
    }
}

impl Display for BadHourFigures {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let mut line = |title: &str, cells: [&str; 10]| {
            write!(f, "\n{title:<8}")?;
            cells.iter().try_for_each(|cell| write!(f, "{cell:>9}"))
        };
        line(
            "",
            [
                "small", "writes'", "lag, ms", "ack", "excused", "reads,", "ms", "", "work",
                "converge",
            ],
        )?;
        line("Phase", ["p50", "p99", "max", "max", "p99", "p99", "max", "rows", "s", "s"])?;
        for (phase, it) in &self.0 {
            let shown = |times: Option<Percentiles>, pick: fn(Percentiles) -> f32| {
                times.map_or("-".to_owned(), |times| figure(pick(times)))
            };
            let cells = [
                shown(it.small.lag_ms, |ms| ms.p50),
                shown(it.small.lag_ms, |ms| ms.p99),
                shown(it.small.lag_ms, |ms| ms.max),
                shown(it.small.ack_ms, |ms| ms.max),
                shown(it.excused.lag_ms, |ms| ms.p99),
                shown(it.read_ms, |ms| ms.p99),
                shown(it.read_ms, |ms| ms.max),
                it.rows.to_string(),
                figure(it.work_secs as f32),
                figure(it.converge_secs as f32),
            ];
            line(&spelt(phase), cells.each_ref().map(String::as_str))?;
        }
        writeln!(f)?;
        for (phase, it) in self.0.iter().map(|(phase, it)| (spelt(phase), it)) {
            if let Some(secs) = it.sqlite_secs {
                writeln!(f, "The {phase} takes {} s in bare SQLite", figure(secs as f32))?;
            }
            it.bottlenecks.iter().try_for_each(|it| writeln!(f, "Bottleneck in {phase}: {it}"))?;
        }
        Ok(())
    }
}
