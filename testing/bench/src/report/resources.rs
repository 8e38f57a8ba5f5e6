//! What the run cost each node that stayed up.

use meshrow_api::Counters;
use serde::Serialize;

use super::stats::Spread;
use crate::Scenario;
use crate::drive::Run;
use crate::fleet::System;
use crate::usage::Usage;

#[derive(Debug, Serialize)]
pub(crate) struct Resources {
    /// On the nodes that were not observed; on all, if every node was.
    pub cpu_us_per_row: Option<Spread>,
    /// This also pays for the reads and the queries that watch for lag.
    pub observed_cpu_us_per_row: Option<Spread>,
    /// On the reading nodes, in a run without writes.
    pub cpu_us_per_read: Option<Spread>,
    pub cpu_cores: Option<Spread>,
    /// The highest sample of anonymous memory.
    pub memory_mb: Option<Spread>,
    pub peer_bytes_in_per_row: Option<Spread>,
    pub peer_mbit_out: Option<Spread>,
    pub peer_frames_out_per_sec: Option<Spread>,
    pub disk_bytes_per_row: Option<Spread>,
    /// Of all row changes, those that a node merged through SQL and not by editing pages.
    pub share_through_sql: Option<Spread>,
    pub file_mb: Option<Spread>,
    pub driver_cpu_cores: Option<f32>,
    /// For a run in which the first node has a part of its own.
    pub first_node: Costs,
}

#[derive(Debug, Serialize)]
pub(crate) struct Costs {
    cpu_us_per_row: Option<f32>,
    disk_bytes_per_row: Option<f32>,
}

impl Resources {
    pub fn new(run: &Run, usage: &[Usage], row_changes: usize, reads: usize) -> Option<Self> {
        let (first, last) = (usage.first()?, usage.last()?);
        // Indexes and restarts leave a row change in the bad hour no cost that means anything.
        let rows =
            if run.options.scenario == Scenario::BadHour { f64::NAN } else { row_changes as f64 };
        let secs = (last.at - first.at).as_secs_f64();
        let readers = if row_changes == 0 { run.readers() } else { &[] };
        let all: Vec<usize> = (0..run.fleet.members.len()).collect();
        let mut quiet: Vec<usize> =
            all.iter().copied().filter(|n| !run.observers.contains(n)).collect();
        if quiet.is_empty() {
            quiet.clone_from(&all);
        }
        let on_wire: &[usize] = if run.fleet.system == System::Meshrow { &all } else { &[] };

        let growth =
            |from: Option<Counters>, to: Option<Counters>, counter: fn(Counters) -> u64| {
                Some(counter(to?).checked_sub(counter(from?))? as f64)
            };
        let each = |nodes: &[usize], counter, divisor: f64| {
            let grown =
                nodes.iter().filter_map(|&n| growth(first.nodes[n], last.nodes[n], counter));
            Spread::of(grown.map(|grown| grown / divisor))
        };
        let peak_mb = |node: &usize| {
            let samples = usage.iter().filter_map(|sample| sample.nodes[*node]);
            Some(samples.map(|counters| counters.rss_anon_bytes).max()? as f64 / 1e6)
        };
        let cpu: fn(Counters) -> u64 = |counters| counters.cpu_micros;
        let of_first =
            |counter| growth(first.nodes[0], last.nodes[0], counter).map(|it| (it / rows) as f32);
        Some(Self {
            first_node: Costs {
                cpu_us_per_row: of_first(cpu),
                disk_bytes_per_row: of_first(|c| c.disk_write_bytes),
            },
            cpu_us_per_row: each(&quiet, cpu, rows),
            observed_cpu_us_per_row: each(&run.observers, cpu, rows),
            cpu_us_per_read: each(readers, cpu, reads as f64 / readers.len() as f64),
            cpu_cores: each(&quiet, cpu, secs * 1e6),
            memory_mb: Spread::of(all.iter().filter_map(peak_mb)),
            peer_bytes_in_per_row: each(on_wire, |c| c.peer_bytes_in, rows),
            peer_mbit_out: each(on_wire, |c| c.peer_bytes_out, secs * 1e6 / 8.0),
            peer_frames_out_per_sec: each(on_wire, |c| c.peer_frames_out, secs),
            disk_bytes_per_row: each(&all, |c| c.disk_write_bytes, rows),
            share_through_sql: each(on_wire, |c| c.rows_through_sql, rows),
            file_mb: Spread::of(last.nodes.iter().flatten().map(|c| c.db_bytes as f64 / 1e6)),
            driver_cpu_cores: growth(first.driver, last.driver, cpu)
                .map(|us| (us / secs / 1e6) as f32),
        })
    }
}
