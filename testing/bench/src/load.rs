//! Puts the schema and the initial rows on a fleet, or finds those of an earlier run.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use meshrow_workload::{Batch, Host, Shape, Statement, TableInfo, Value, Workload};
use tokio::task::block_in_place;
use tokio::time::Instant;

use crate::catch_up::PATIENCE;
use crate::fleet::{Fleet, System, unix_micros};
use crate::report::LoadFigures;
use crate::{Options, Scenario, progress};

/// The driver's own tables: marks that ride in sampled writes, and a row for the load and each run.
const DRIVER_TABLES: [&str; 2] = [
    "CREATE TABLE bench_marks (\n    id   INTEGER NOT NULL PRIMARY KEY,\n    node INTEGER\n)",
    "CREATE TABLE bench_history (\n    id        INTEGER NOT NULL PRIMARY KEY,\n    \
     data_seed INTEGER,\n    data_rows INTEGER\n)",
];
const LOADS_IN_FLIGHT: usize = 12;
const ROWS_PER_INSERT: usize = 100;
const SCHEMA_TIMEOUT: Duration = Duration::from_secs(60);
/// A fleet that spreads the load more slowly than this is taken to be stuck.
const SLOWEST_ROWS_PER_SEC: f64 = 1000.0;

pub(crate) struct Loaded {
    pub data: Arc<dyn Workload>,
    pub shape: Shape,
    /// How many runs, the load included, the data has been through.
    pub earlier_runs: u64,
    pub figures: Option<LoadFigures>,
}

/// The schema as a file for Corrosion, which needs a default on every `NOT NULL` column.
pub fn portable_schema(shape: Shape) -> String {
    let with_default = |line: &str| {
        let default = match line.split_whitespace().nth(1) {
            _ if line.contains("DEFAULT") || line.contains("PRIMARY KEY") => {
                return line.to_owned();
            }
            _ if line.contains("CHECK") => "'passing'",
            Some("INTEGER") => "0",
            Some("BLOB") => "x''",
            _ => "''",
        };
        line.replace("NOT NULL", &format!("NOT NULL DEFAULT {default}"))
    };
    let portable =
        |ddl: String| ddl.lines().map(with_default).collect::<Vec<_>>().join("\n") + ";\n";
    let data = shape.workload(0, 0, Host::numbered(1, &[""]));
    all_statements(&*data).into_iter().map(portable).collect()
}

fn all_statements(data: &dyn Workload) -> Vec<String> {
    data.tables().iter().flat_map(TableInfo::create).chain(DRIVER_TABLES.map(Into::into)).collect()
}

pub(crate) async fn prepare(fleet: &Arc<Fleet>, options: &Options, seed: u32) -> Result<Loaded> {
    let sql = "SELECT data_seed, data_rows FROM bench_history ORDER BY id";
    let runs = fleet.members[0].http.integers(&Statement::new(sql, [])).await;
    let only_reads = options.scenario == Scenario::Reads;
    if options.skip_load || only_reads {
        let runs = runs.context("--skip-load needs the data of an earlier run")?;
        let [data_seed, rows, ..] = runs[..] else {
            bail!("--skip-load needs the data of an earlier run, and no load has finished here");
        };
        let shape = Shape::from_code((data_seed >> 32) as u32);
        let data = shape.workload((data_seed as u32).into(), rows as u64, fleet.hosts());
        if !only_reads {
            record_run(fleet, data_seed, rows).await?;
        }
        if !only_reads && !options.skip_gap && !options.only_gap {
            wait_for_rows(fleet, &*data, options).await?;
        }
        return Ok(Loaded { data, shape, earlier_runs: runs.len() as u64 / 2, figures: None });
    }
    let shape = options.shape;
    let data = shape.workload(seed.into(), options.rows, fleet.hosts());
    match runs {
        Ok(runs) => {
            ensure!(runs.is_empty(), "the fleet holds an earlier run's data: add --skip-load")
        }
        Err(_) => create_schema(fleet, &*data, !options.load_sorted).await?,
    }
    let none = vec![0; data.tables().len()];
    let empty = fleet.until_all(&count_rows(&*data), &none, Instant::now()).await;
    empty.context("the workload's tables are not empty; start from an empty fleet")?;

    let started = Instant::now();
    if options.load_sorted {
        let batches = block_in_place(|| sorted_batches(&*data, options.load_batch as usize));
        insert_rows(fleet, &data, batches.into_iter()).await?;
        create_indexes(fleet, &*data).await?;
    } else {
        let batches = Batch::all(data.rows(), options.load_batch);
        insert_rows(fleet, &data, batches.map(Part::Mixed)).await?;
    }
    let acknowledged_secs = started.elapsed().as_secs_f64();
    record_run(fleet, i64::from(shape.code()) << 32 | i64::from(seed), data.rows() as i64).await?;
    wait_for_rows(fleet, &*data, options).await?;
    let figures =
        LoadFigures { acknowledged_secs, everywhere_secs: started.elapsed().as_secs_f64() };
    Ok(Loaded { data, shape, earlier_runs: 0, figures: Some(figures) })
}

/// Counts each of the workload's tables.
pub(crate) fn count_rows(data: &dyn Workload) -> Statement {
    let count = |table: &TableInfo| format!("(SELECT count(*) FROM {})", table.name);
    let counts: Vec<_> = data.tables().iter().map(count).collect();
    Statement::new(format!("SELECT {}", counts.join(", ")), [])
}

pub(crate) fn expected_counts(data: &dyn Workload) -> Vec<i64> {
    data.tables().iter().map(|table| table.rows.into()).collect()
}

async fn create_schema(fleet: &Fleet, data: &dyn Workload, with_indexes: bool) -> Result<()> {
    ensure!(
        fleet.system == System::Meshrow,
        "the nodes lack the schema and take none over HTTP: \
         start them with the file that `meshrow bench --print-schema` prints"
    );
    let mut ddl = all_statements(data);
    ddl.retain(|sql| with_indexes || !sql.starts_with("CREATE INDEX"));
    fleet.members[0].http.migrate(&ddl).await.context("the schema was refused")?;
    let probe = Statement::new("SELECT count(*) FROM bench_history", []);
    let spread = fleet.until_all(&probe, &[0], Instant::now() + SCHEMA_TIMEOUT).await;
    spread.context("the schema did not reach every node")
}

/// One transaction of the load.
enum Part {
    Mixed(Batch),
    /// A table's number, and those of some of its rows.
    Sorted(usize, Vec<u32>),
}

impl Part {
    /// Also gives the count of rows.
    fn statements(self, data: &dyn Workload) -> (u64, Vec<Statement>) {
        match self {
            Self::Mixed(batch) => (batch.rows(), data.load_statements(batch)),
            Self::Sorted(table, rows) => {
                let TableInfo { name, columns, .. } = &data.tables()[table];
                let insert = |rows: &[u32]| {
                    Statement::insert(
                        name,
                        columns,
                        rows.iter().map(|it| data.loaded_row(table, *it)),
                    )
                };
                (rows.len() as u64, rows.chunks(ROWS_PER_INSERT).map(insert).collect())
            }
        }
    }
}

fn sorted_batches(data: &dyn Workload, batch_rows: usize) -> Vec<Part> {
    let sort = |number: usize, table: &TableInfo| {
        let mut rows = Vec::from_iter(0..table.rows);
        rows.sort_by_cached_key(|row| sort_key(&data.loaded_row(number, *row)[..table.key_len]));
        Vec::from_iter(rows.chunks(batch_rows.max(1)).map(|it| Part::Sorted(number, it.to_vec())))
    };
    let tables = data.tables();
    std::thread::scope(|scope| {
        let each = tables.iter().enumerate();
        let threads: Vec<_> =
            each.map(|(at, table)| scope.spawn(move || sort(at, table))).collect();
        threads.into_iter().flat_map(|it| it.join().expect("sorting cannot fail")).collect()
    })
}

/// Near enough to SQLite's order, which here decides only the speed.
fn sort_key(key: &[Value]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for value in key {
        match value {
            Value::Integer(number) => bytes.extend((number ^ i64::MIN).to_be_bytes()),
            Value::Text(text) => bytes.extend(text.as_bytes()),
            Value::Blob(blob) => bytes.extend(blob),
            _ => {}
        }
        bytes.push(0);
    }
    bytes
}

async fn create_indexes(fleet: &Fleet, data: &dyn Workload) -> Result<()> {
    let of_table = |it: &TableInfo| it.create().into_iter().skip(1);
    let ddl: Vec<_> = data.tables().iter().flat_map(of_table).collect();
    if ddl.is_empty() {
        return Ok(());
    }
    fleet.members[0].http.migrate(&ddl).await.context("the indexes were refused")?;
    for TableInfo { name, indexes, .. } in data.tables() {
        for index in indexes {
            let (filter, index) = (index.filter.as_deref().unwrap_or("1"), index.name(&name));
            let probe = format!("SELECT 1 FROM {name} INDEXED BY {index} WHERE {filter} LIMIT 0");
            fleet.until_all(&Statement::new(probe, []), &[], Instant::now() + PATIENCE).await?;
        }
    }
    Ok(())
}

async fn insert_rows(
    fleet: &Arc<Fleet>,
    data: &Arc<dyn Workload>,
    parts: impl Iterator<Item = Part>,
) -> Result<()> {
    let bar = progress::stage(format!("Loading {} rows", data.rows()), Some(data.rows()));
    let insert = |(number, part): (usize, Part)| {
        let (fleet, data, bar) = (fleet.clone(), data.clone(), bar.clone());
        tokio::spawn(async move {
            let (member, (rows, statements)) =
                (&fleet.members[number % fleet.members.len()], part.statements(&*data));
            let inserted = member.http.execute(&statements).await;
            bar.inc(rows);
            inserted.with_context(|| format!("the load failed on {}", member.host.name))
        })
    };
    let inserts = stream::iter(parts.enumerate()).map(insert);
    inserts.buffer_unordered(LOADS_IN_FLIGHT).map(|joined| joined?).try_collect().await
}

/// The upper half of `data_seed` is the shape's code.
async fn record_run(fleet: &Fleet, data_seed: i64, rows: i64) -> Result<()> {
    let sql = "INSERT INTO bench_history (id, data_seed, data_rows) VALUES (?, ?, ?)";
    let params = [unix_micros(), data_seed, rows].map(Into::into);
    fleet.members[0].http.execute(&[Statement::new(sql, params)]).await
}

async fn wait_for_rows(fleet: &Fleet, data: &dyn Workload, options: &Options) -> Result<()> {
    let _bar = progress::stage("Waiting for every node to hold the data".into(), None);
    let patience = options.settle + data.rows() as f64 / SLOWEST_ROWS_PER_SEC;
    let deadline = Instant::now() + Duration::from_secs_f64(patience);
    let spread = async {
        fleet.settle(deadline).await?;
        fleet.until_all(&count_rows(data), &expected_counts(data), deadline).await
    };
    spread.await.context("the data did not reach every node")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_portable_schema_gives_every_required_column_a_default() {
        let schema = portable_schema(Shape::Larkspan);
        assert_eq!(schema.matches("CREATE TABLE").count(), 6);
        for line in schema.lines().filter(|line| line.contains("NOT NULL")) {
            assert!(line.contains("PRIMARY KEY") || line.matches("DEFAULT").count() == 1, "{line}");
        }
    }
}
