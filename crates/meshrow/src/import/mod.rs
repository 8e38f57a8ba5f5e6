//! `meshrow import`

mod source;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use meshrow_client::api::words::count;
use meshrow_client::{Client, Statement, WriteOptions};
use meshrow_schema::{Catalog, quote};

use self::source::{Batch, Source};
use crate::schema::live_schema;
use crate::target::Target;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
const MAX_TRIES: u32 = 300;

#[derive(clap::Args)]
pub struct Args {
    /// A SQLite file, such as a Corrosion node's. It is only read
    file: PathBuf,
    /// Import only these tables, with their indexes (repeatable)
    #[arg(long = "table", value_name = "NAME")]
    tables: Vec<String>,
    /// Allow tables that have rows, and overwrite those with the same key
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let source = Source::open(&args.file, &args.tables);
    let source = source.with_context(|| format!("cannot read {}", args.file.display()))?;
    args.target.run(async |client| {
        let live = live_schema(&client).await?;
        if !args.replace {
            check_empty(&client, &source, &live).await?;
        }
        create_missing(&client, &source, &live).await?;
        let total = source.tables.iter().map(|table| table.rows).sum();
        let bar =
            meshrow_progress::stage(format!("Importing {}", count(total, "row")), Some(total));
        let verb = if args.replace { "REPLACE" } else { "INSERT" };
        for table in &source.tables {
            bar.set_message(table.name.clone());
            let columns: Vec<_> = table.columns.iter().map(|name| quote(name)).collect();
            let head = format!("{verb} INTO {} ({})", quote(&table.name), columns.join(", "));
            let copy = source.for_each_batch(table, async |batch| {
                let rows = batch.rows;
                insert(&client, &head, batch).await?;
                bar.inc(rows);
                Ok(())
            });
            copy.await.with_context(|| {
                let (name, done) = (&table.name, bar.position());
                format!("stopped in {name} after {done} rows in all; go on with --replace")
            })?;
        }
        drop(bar);
        if !source.left_out.is_empty() {
            eprintln!("Left out as replication's bookkeeping: {}", source.left_out.join(", "));
        }
        println!(
            "Imported {} into {}",
            count(total, "row"),
            count(source.tables.len() as u64, "table")
        );
        Ok(())
    })
}

async fn check_empty(client: &Client, source: &Source, live: &Catalog) -> anyhow::Result<()> {
    for table in source.tables.iter().filter(|table| live.table(&table.name).is_some()) {
        let sql = format!("SELECT 1 FROM {} LIMIT 1", quote(&table.name));
        let row = client.query(sql.as_str()).await?.next().await?;
        ensure!(row.is_none(), "{} has rows already: pass --replace to add to them", table.name);
    }
    Ok(())
}

/// A table that the fleet has already is left as it is, with its own indexes.
async fn create_missing(client: &Client, source: &Source, live: &Catalog) -> anyhow::Result<()> {
    let has_view = |name: &str| live.views.iter().any(|view| view.name.eq_ignore_ascii_case(name));
    let missing =
        source.objects.iter().filter(|it| live.table(&it.table).is_none() && !has_view(&it.table));
    let ddl: Vec<_> = missing.map(|object| &object.sql).collect();
    if !ddl.is_empty() {
        let advice = "nothing was imported. Create the table yourself in a form that replicates, \
                      or leave it out with --table";
        client.migrate(&ddl).await.context(advice)?;
    }
    Ok(())
}

async fn insert(client: &Client, head: &str, batch: Batch) -> anyhow::Result<()> {
    let statements = [Statement::new(format!("{head} VALUES {}", batch.tuples), batch.params)];
    let options = WriteOptions { strict: Some(false), ..WriteOptions::default() };
    let mut tries = 0;
    loop {
        tries += 1;
        match client.execute_with(&statements, &options).await {
            Err(error) if error.is_retryable() && tries < MAX_TRIES => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            outcome => return Ok(outcome.map(drop)?),
        }
    }
}
