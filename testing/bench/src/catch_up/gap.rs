//! Writes hours of the workload on some of the nodes, as fast as they take it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use meshrow_progress::ProgressBar;
use meshrow_workload::{Workload, Write, WriteConfig, WriteKind};
use tokio::time::Instant;

use super::{PATIENCE, RowId};
use crate::fleet::{Fleet, unix_micros};

/// The transactions in flight have about this many row changes, within these bounds on their number.
const ROWS_IN_FLIGHT: usize = 8000;
const IN_FLIGHT: (usize, usize) = (8, 384);
/// The stream's own pace only sets its timestamps, which must all lie in the past.
const NOMINAL_RATE: f64 = 6000.0;

pub(super) struct Side<'a> {
    pub fleet: &'a Arc<Fleet>,
    pub data: &'a Arc<dyn Workload>,
    pub nodes: &'a [usize],
    pub rows: u64,
    /// A node's writes are joined into transactions of at least this many row changes.
    pub batch_rows: usize,
    pub seed: u64,
    pub bar: &'a ProgressBar,
}

impl Side<'_> {
    /// Returns once all of the side's nodes hold the writes. With `for_all`, they also make the
    /// writes of the other nodes, so that a small fleet touches as many rows as a large one.
    /// Gives the rows that were replaced under new keys.
    pub async fn write(&self, for_all: bool) -> Result<HashSet<RowId>> {
        let mut deployed = HashSet::new();
        if self.rows == 0 {
            return Ok(deployed);
        }
        let send = |(node, writes): (usize, Vec<Write>)| {
            let deploys = writes.iter().filter(|write| write.kind() == WriteKind::Deploy);
            let changes = deploys.flat_map(|write| self.data.assigned(write));
            deployed.extend(changes.filter(|it| it.replaces).map(|it| (it.table as u8, it.row)));
            let (fleet, data, bar) = (self.fleet.clone(), self.data.clone(), self.bar.clone());
            tokio::spawn(async move {
                let statements: Vec<_> = writes.iter().flat_map(|w| data.statements(w)).collect();
                let sent = fleet.members[node].http.execute(&statements).await;
                bar.inc(writes.iter().map(|write| write.rows() as u64).sum());
                sent.with_context(|| format!("writing the gap failed on {}", fleet.name(node)))
            })
        };
        let in_flight = (ROWS_IN_FLIGHT / self.batch_rows).clamp(IN_FLIGHT.0, IN_FLIGHT.1);
        let sends = stream::iter(self.batches(for_all)).map(send).buffer_unordered(in_flight);
        sends.map(|joined| joined?).try_collect::<()>().await?;
        let marks = self.fleet.mark_all(self.nodes).await?;
        let deadline = Instant::now() + PATIENCE;
        self.fleet.until_each(self.nodes, &marks.query, &[marks.count], deadline).await?;
        Ok(deployed)
    }

    fn batches(&self, for_all: bool) -> impl Iterator<Item = (usize, Vec<Write>)> {
        let everyone = self.fleet.members.len();
        let span = Duration::from_secs_f64(self.rows as f64 * everyone as f64 * 4.0 / NOMINAL_RATE);
        let start_micros = unix_micros() - span.as_micros() as i64;
        let config = WriteConfig { start_micros, ..WriteConfig::new(self.seed, NOMINAL_RATE) };
        let mut writes = self.data.writes(config);
        let (mut open, mut left) = (vec![(0, Vec::new()); everyone], self.rows);
        let mut turns = self.nodes.iter().cycle();
        std::iter::from_fn(move || {
            while left > 0 {
                let write = writes.next()?;
                let node = match self.nodes.contains(&write.node) {
                    false if !for_all => continue,
                    // Only a deploy needs its owner, who may be the slowest writer by far.
                    _ if write.kind() != WriteKind::Deploy => *turns.next()?,
                    true => write.node,
                    false => self.nodes[write.node % self.nodes.len()],
                };
                left = left.saturating_sub(write.rows() as u64);
                open[node].0 += write.rows();
                open[node].1.push(write);
                if open[node].0 >= self.batch_rows {
                    return Some((node, std::mem::take(&mut open[node]).1));
                }
            }
            let node = open.iter().position(|(rows, _)| *rows > 0)?;
            Some((node, std::mem::take(&mut open[node]).1))
        })
    }
}
