//! The statistics for the status page and the metrics that are slow to compute.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::TableChanges;
use meshrow_store::{Caller, ReadKind, Readers};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Node, Urgency, unblock};

/// The rate of row changes is taken over the time that this many samples span.
const SAMPLES: usize = 4;
const SAMPLE_EVERY: Duration = Duration::from_secs(2);
/// How long a page or a scrape waits for a look at the file, which a hung disk would never give.
const PATIENCE: Duration = Duration::from_millis(500);
/// Sizes serve this many times as long as it took to find them.
const SIZES_SERVE: u32 = 200;

#[derive(Default)]
pub(super) struct Figures {
    rows_applied: Mutex<VecDeque<(Instant, u64)>>,
    sizes: Mutex<Option<Sizes>>,
    measuring: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone)]
pub(crate) struct Sizes {
    /// The caller may not read every table.
    pub is_limited: bool,
    pub tables: Vec<TableSize>,
    pub at: Instant,
    took: Duration,
}

#[derive(Clone)]
pub(crate) struct TableSize {
    pub name: String,
    pub rows: u64,
    /// With its indexes.
    pub bytes: u64,
}

impl Node {
    /// Runs for as long as the node does.
    pub(crate) async fn sample_rate(self) {
        loop {
            let sample = (Instant::now(), self.0.disk.stats().rows_applied);
            self.0.figures.rows_applied.lock().push_front(sample);
            self.0.figures.rows_applied.lock().truncate(SAMPLES);
            tokio::time::sleep(SAMPLE_EVERY).await;
        }
    }

    /// The recent rate, given the total by now.
    pub(super) fn rows_per_second(&self, rows_applied: u64) -> f64 {
        let oldest = self.0.figures.rows_applied.lock().back().copied();
        oldest.map_or(0., |(at, rows)| {
            rows_applied.saturating_sub(rows) as f64 / at.elapsed().max(SAMPLE_EVERY).as_secs_f64()
        })
    }

    /// The latest that are known, of the tables that the caller may read.
    pub(crate) async fn table_sizes(&self, caller: &Caller) -> Option<Sizes> {
        let (readers, figures) = (self.readers().ok()?, &self.0.figures);
        let is_due =
            figures.sizes.lock().as_ref().is_none_or(|it| it.at.elapsed() > it.took * SIZES_SERVE);
        if is_due && let Ok(turn) = figures.measuring.clone().try_lock_owned() {
            let node = self.clone();
            let measuring = self.unblock_as(Urgency::Bulk, move || {
                let _turn = turn;
                let sizes = measure(&readers)?;
                Ok(node.0.figures.sizes.lock().replace(sizes))
            });
            let _ = timeout(PATIENCE, measuring).await;
        }
        let mut sizes = figures.sizes.lock().clone()?;
        sizes.tables.retain(|table| caller.may_read(&table.name));
        Some(Sizes { is_limited: !caller.reads_all(), ..sizes })
    }

    /// What each token has written on this node. Tables that the caller may not read have no name.
    pub(crate) async fn rows_written(&self, caller: &Caller) -> Vec<(String, TableChanges)> {
        let readers = self.readers();
        let Ok(Ok(schema)) = timeout(PATIENCE, unblock(|| Ok(readers?.schema()?))).await else {
            return Vec::new();
        };
        let mut written = self.0.disk.history().written(schema.catalog());
        written.iter_mut().for_each(|(_, it)| _ = it.table.take_if(|name| !caller.may_read(name)));
        written
    }
}

fn measure(readers: &Readers) -> meshrow_store::Result<Sizes> {
    let (began, schema) = (Instant::now(), readers.schema()?);
    // Every cell of a table without row ids is a row.
    let tree = |name: &str| {
        let _lease = readers.lease(ReadKind::Firm);
        let sql = "SELECT ncell, pgsize FROM dbstat('main', 1) WHERE name = ?";
        readers.with(|conn| Ok(conn.query_row(sql, [name], |row| <(i64, i64)>::try_from(row))?))
    };
    let mut tables = Vec::new();
    for table in &schema.catalog().tables {
        let (rows, mut bytes) = tree(&table.name)?;
        for index in schema.catalog().indexes.iter().filter(|it| it.table == table.name) {
            bytes += tree(&index.name)?.1;
        }
        tables.push(TableSize { name: table.name.clone(), rows: rows as u64, bytes: bytes as u64 });
    }
    tables.sort_by_key(|table| std::cmp::Reverse(table.bytes));
    Ok(Sizes { is_limited: false, tables, at: Instant::now(), took: began.elapsed() })
}
