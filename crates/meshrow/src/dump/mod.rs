//! `meshrow dump`

mod sqlite;

use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use meshrow_client::api::words::count;
use meshrow_schema::{Catalog, OUTCOMES};
use rusqlite::{Connection, OpenFlags};

use crate::backup::download;
use crate::destination::Destination;
use crate::target::{Target, private_folder};
use crate::terminal::remark;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write it, or - for standard output
    #[arg(default_value = "-")]
    file: PathBuf,
    /// The database that is to load it; `meshrow import` takes SQLite's
    #[arg(long, short, value_enum, default_value = "sqlite")]
    format: Format,
    /// Dump only these tables, with their indexes (repeatable)
    #[arg(long = "table", value_name = "NAME")]
    tables: Vec<String>,
    /// Replace the file if it exists
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Sqlite,
    #[value(alias = "postgresql")]
    Postgres,
}

/// It reads a backup, so the node holds no read open for a slow reader.
pub fn run(args: Args) -> anyhow::Result<()> {
    let (mut destination, folder) =
        (Destination::new(&args.file, args.overwrite)?, private_folder()?);
    let path = folder.path().join("backup.db");
    let unwritable = || format!("cannot write to {}", std::env::temp_dir().display());
    let backup = std::fs::File::create_new(&path).with_context(unwritable)?;
    args.target.run(async |client| download(&client, &backup, unwritable).await.map(drop))?;
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let file = Connection::open_with_flags(&path, flags)?;
    file.execute_batch("BEGIN")?;
    let catalog = chosen(Catalog::load(&file)?, &args.tables)?;
    // The open file stays readable, and a signal now leaves nothing behind.
    drop(folder);

    let tables = catalog.tables.len() as u64;
    let bar = meshrow_progress::stage(format!("Writing {}", count(tables, "table")), Some(tables));
    let mut out = BufWriter::with_capacity(256 << 10, destination.writer());
    let notes = match args.format {
        Format::Sqlite => sqlite::write(&file, &catalog, &mut out, || bar.inc(1)),
        Format::Postgres => meshrow_pg::export(&file, &catalog, &mut out, || bar.inc(1)),
    };
    let notes = notes.and_then(|notes| Ok(out.flush().map(|()| notes)?));
    drop((out, bar));
    notes.context("the dump is not whole")?.iter().for_each(|it| remark(format!("note: {it}")));
    destination.finish()?;
    remark(format!("Dumped {}", count(tables, "table")));
    Ok(())
}

fn chosen(mut catalog: Catalog, only: &[String]) -> anyhow::Result<Catalog> {
    // No import takes it, and its saved results may quote rows that have been deleted.
    catalog.tables.retain(|it| it.name != OUTCOMES || !it.is_linearizable());
    let tables = &catalog.tables;
    catalog
        .indexes
        .retain(|it| it.table != OUTCOMES || tables.iter().any(|it| it.name == OUTCOMES));
    for name in only {
        ensure!(catalog.table(name).is_some(), "there is no table called {name}");
    }
    if !only.is_empty() {
        let is_chosen = |name: &str| only.iter().any(|it| it.eq_ignore_ascii_case(name));
        catalog.tables.retain(|it| is_chosen(&it.name));
        catalog.indexes.retain(|it| is_chosen(&it.table));
        catalog.views.clear();
    }
    Ok(catalog)
}
