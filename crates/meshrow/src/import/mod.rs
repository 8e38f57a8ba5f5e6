//! `meshrow import`

mod cells;
mod changes;
mod displaced;
mod integrity;
mod objects;
mod records;
mod script;
mod sender;
mod source;
mod trial;
mod twins;
mod unique;
mod wide;

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use meshrow_client::api::words::count;
use meshrow_client::{Client, QueryOptions, Statement};
use meshrow_node::decode_text;
use meshrow_schema::lexer::{calls, tokenize};
use meshrow_schema::{Catalog, Column, quote};
use meshrow_store::Rescued;
use tokio::runtime::Builder;

use self::cells::Writer;
use self::displaced::Displaced;
use self::records::Filling;
use self::sender::Sender;
use self::source::{Batch, Source, State, Table};
use self::trial::Trial;
use self::unique::{Present, PutOff};
use crate::schema::live_schema;
use crate::target::{InputFile, Target, is_standard_stream, private_folder};
use crate::terminal::{remark, say};

/// Fields of a SQLite file's header.
const JOURNAL_MODE_AT: usize = 18;
const CHANGE_COUNT_AT: usize = 24;

#[derive(clap::Args)]
pub struct Args {
    /// A SQLite file, such as a Corrosion node's, a dump of one, CSV or JSON, or - for standard input. It is only read
    file: PathBuf,
    /// Import only these tables, with their indexes (repeatable). For CSV or JSON, the table to fill [default: the file's name]
    #[arg(long = "table", value_name = "NAME")]
    tables: Vec<String>,
    /// Allow tables that have rows, and overwrite the file's columns in those with the same key
    #[arg(long)]
    replace: bool,
    /// Store values as their columns' types say, even where that drops a zone or respells a UUID
    #[arg(long)]
    convert: bool,
    /// What wrote a CSV or JSON file, where its values could be read in two ways
    #[arg(long, value_name = "PROGRAM")]
    written_by: Option<Writer>,
    /// Take a damaged file even though some of its values may be wrong
    #[arg(long)]
    ignore_checksum: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (input, scratch) = (InputFile::named(&args.file)?, private_folder()?);
    // One thread reads the file, while another encodes and sends its rows.
    args.target.run_on(Builder::new_multi_thread().worker_threads(1), async |client| {
        let live = live_schema(&client).await?;
        let copy = scratch.path().join("rescued.db");
        let unreadable = || format!("cannot read {}", args.file.display());
        let stage = || Displaced::stage(&input.path, &live, &copy).with_context(unreadable);
        let displaced = displaced::is_named_so(&args.file).then(stage).transpose()?.flatten();
        let source = match displaced {
            Some(_) => Source::open(&copy, &args.tables, State::JustMade),
            None => open(&args, &live, &input.path, &copy),
        };
        let mut source = source.with_context(unreadable)?;
        source.fit_to(&live);
        check_empty(&client, &source, &live, args.replace).await?;
        let mut present = rows_with_unique_values(&client, &source, &live).await?;
        displaced.iter().try_for_each(|it| it.take_out_of(&mut present, &live))?;
        let (changes, mut put_off) = check_values(&source, &live, &present, args.convert).context("nothing was imported")?;
        if args.replace && !args.convert {
            twins::check(&client, &source, &live).await.context("nothing was imported")?;
        }
        let indexes = objects::create_missing(&client, &source, &live, args.replace).await?;
        if let Some(displaced) = &displaced {
            let advice = "stopped among the deletes; mend the cause, and run it again";
            displaced.make_room(&client, &source, &live).await.context(advice)?;
        }
        let complete = live_schema(&client).await?;
        changes.iter().for_each(|change| remark(format!("Converting {change}")));
        let total = source.tables.iter().map(|table| table.rows).sum();
        let bar =
            meshrow_progress::stage(format!("Importing {}", count(total, "row")), Some(total));
        let (mut copied, mut faults) = (0, Vec::new());
        for table in &source.tables {
            bar.set_message(table.name.clone());
            let before = copied;
            let columns: Vec<_> = table.columns.iter().map(|name| quote(name)).collect();
            // In the clause that overwrites, a table of this name would hide the new row.
            let alias = if table.name.eq_ignore_ascii_case("excluded") { " AS own" } else { "" };
            let head = format!("INSERT INTO {}{alias} ({})", quote(&table.name), columns.join(", "));
            // If defaults make its keys, it was empty, so a conflict is between two of the file's rows.
            let target = live.table(&table.name).filter(|it| made_up_key(table, it).is_none());
            let tail = |late: &[String]| {
                target.filter(|_| args.replace).map(|it| overwriting(table, it, late)).unwrap_or_default()
            };
            let linearizable = complete.table(&table.name).filter(|it| it.is_linearizable());
            let (mut sender, usual_tail) = (Sender::new(&client, linearizable.is_some()), tail(&[]));
            if present.get(&table.name).is_some_and(|rows| !rows.is_empty()) {
                // One row may take a unique value that an earlier one gives up, as it did in the trial.
                sender.keep_order();
            }
            let PutOff { rows: last, deletes } = put_off.remove(&table.name).unwrap_or_default();
            let (room, mut deletes) = (sender.room, deletes.into_iter());
            let mut send = async |batch, is_last: bool| {
                if is_last && deletes.len() > 0 {
                    // Between a delete and its insert, a client could claim the row's values.
                    sender.join(last.len() as u64).await?;
                    for delete in deletes.by_ref() {
                        sender.send(delete, 0).await?;
                    }
                }
                let Batch { tuples, params, rows, late, .. } = batch;
                let (late, updates): (Vec<_>, Vec<_>) = late.into_iter().unzip();
                let tail = if late.is_empty() { &usual_tail } else { &tail(&late) };
                let statement = Statement::new(format!("{head} VALUES {tuples}{tail}"), params);
                sender.send(statement, rows).await?;
                for update in updates {
                    sender.finish().await?;
                    sender.send(update, 0).await?;
                }
                bar.set_position(before + sender.rows);
                anyhow::Ok(())
            };
            let copy = async {
                let mut damage = None;
                for is_last in [false].into_iter().chain((!last.is_empty()).then_some(true)) {
                    let is_wanted = |at| last.contains(&at) == is_last;
                    let send = async |batch| send(batch, is_last).await;
                    damage = source.for_each_batch(table, linearizable, room, is_wanted, send).await?;
                }
                anyhow::Ok(damage)
            };
            let (read, sent) = (copy.await, sender.finish().await);
            copied += sender.rows;
            bar.set_position(copied);
            let damage = read.and_then(|damage| sent.map(|()| damage)).with_context(|| {
                let (name, done) = (&table.name, bar.position());
                format!("stopped in {name} after {done} rows in all; mend the cause, and go on with --replace")
            })?;
            let fault = damage.or_else(|| table.fault(copied - before));
            faults.extend(fault.map(|fault| format!("{}: {fault}", table.name)));
        }
        drop(bar);
        objects::create_indexes(&client, &indexes).await?;
        if !source.left_out.is_empty() {
            remark(format!("Left out as replication's bookkeeping: {}", source.left_out.join(", ")));
        }
        if !source.leased.is_empty() {
            remark(format!("Left out the rows that belong to leases: {}", source.leased.join(", ")));
        }
        for table in &source.tables {
            for (name, _) in &table.generated {
                remark(format!("Left out the values of the generated column {}.{name}", table.name));
            }
        }
        say(format!(
            "Imported {} into {}",
            count(copied, "row"),
            count(source.tables.len() as u64, "table")
        ))?;
        ensure!(
            faults.is_empty(),
            "the file is damaged, so rows of these tables may be missing:\n  {}",
            faults.join("\n  ")
        );
        Ok(())
    })
}

/// Opens a file whose values are right, as far as anything can show. A node's own file is read through
/// a `copy`, which leaves out its damaged pages.
fn open(args: &Args, live: &Catalog, path: &Path, copy: &Path) -> anyhow::Result<Source> {
    let has_records = records::has_extension(&args.file)
        || table_to_fill(args, live).map_or(Ok(false), |it| records::has_header(path, it))?;
    if !has_records && script::is_script(path)? {
        script::run(path, copy)?;
        return Source::open(copy, &args.tables, State::JustMade);
    }
    if has_records || records::is_text(path)? {
        let table = table_to_fill(args, live)?;
        let filling = Filling {
            table,
            replaces: args.replace,
            converts: args.convert,
            writer: args.written_by,
        };
        let notation = Some(records::stage(decode_text(std::fs::read(path)?)?, filling, copy)?);
        return Ok(Source { notation, ..Source::open(copy, &[], State::JustMade)? });
    }
    let advice = "Pass --ignore-checksum to import what it holds all the same";
    let rescued = meshrow_store::rescue(path, copy, args.ignore_checksum)?;
    match rescued {
        None if !args.ignore_checksum => {
            check_backup(path).map_err(|error| anyhow!("{error}. {advice}"))?
        }
        Some(Rescued::Unproved) if !args.ignore_checksum => bail!(
            "it does not match its checksum, and nothing beside it says which pages are wrong. Import \
             it from the folder that has its data.db-* files. {advice}"
        ),
        Some(Rescued::Proved { skipped_pages: pages @ 1.. }) => {
            remark(format!("Leaving out {}", count(pages as u64, "damaged page")));
        }
        _ => {}
    }
    let has_gaps = matches!(rescued, Some(Rescued::Proved { skipped_pages: 1.. }));
    let state = if has_gaps { State::HasGaps } else { State::Unknown };
    let source = Source::open(if rescued.is_some() { copy } else { path }, &args.tables, state)?;
    for table in source.tables.iter().filter(|_| !args.ignore_checksum) {
        if let Some(finding) = &table.findings.wrong_value {
            bail!(
                "it is damaged, so a value in {} is wrong ({finding}). {advice}, or leave the table out with --table",
                table.name
            );
        }
    }
    Ok(source)
}

fn table_to_fill<'a>(args: &Args, live: &'a Catalog) -> anyhow::Result<&'a meshrow_schema::Table> {
    let advice =
        "CSV or JSON fills one table that the fleet has. Create it, or name it with --table";
    let name = match &args.tables[..] {
        [] if !is_standard_stream(&args.file) => args.file.file_stem().unwrap_or_default(),
        [name] => name.as_ref(),
        _ => bail!("it is no SQLite file or dump. {advice}"),
    };
    let name = name.to_string_lossy();
    let missing =
        || format!("it is no SQLite file or dump, and there is no table {name}. {advice}");
    live.table(&name).with_context(missing)
}

/// A backup ends in its checksum, where any other SQLite file is a whole number of pages. A write cuts
/// that off. It then differs from a node's own file by its place or by having no WAL, and from a copy by
/// `VACUUM INTO` in its count of changes.
fn check_backup(path: &Path) -> anyhow::Result<()> {
    let (file, mut header) = (File::open(path)?, [0; 28]);
    let real = path.canonicalize()?;
    let is_in_place = real.ends_with("data.db") && real.with_file_name("identity").exists();
    let is_changed = file.read_exact_at(&mut header, 0).is_ok()
        && (header[JOURNAL_MODE_AT] == 1 || !is_in_place)
        && header[CHANGE_COUNT_AT..] != 1u32.to_be_bytes();
    if is_changed || file.metadata()?.len() % 512 != 0 {
        meshrow_node::check_backup(&file)?;
    }
    Ok(())
}

/// The fleet's rows of each table that compares them, for the file's to be tried beside.
async fn rows_with_unique_values(
    client: &Client,
    source: &Source,
    live: &Catalog,
) -> anyhow::Result<HashMap<String, Present>> {
    let mut present = HashMap::new();
    for Table { name, .. } in &source.tables {
        let Some(target) = live.table(name).filter(|it| unique::compares_rows(live, it)) else {
            continue;
        };
        let sql =
            format!("SELECT {} FROM {}", source::list(&trial::stored_columns(target)), quote(name));
        let mut rows = client.query_with(sql.as_str(), &QueryOptions::linearizable()).await?;
        let own: &mut Present = present.entry(name.clone()).or_default();
        while let Some(row) = rows.next().await? {
            own.push((row, rows.text_bytes().map(|(at, bytes)| (at, bytes.to_vec())).collect()));
        }
    }
    Ok(present)
}

/// Describes the values that will be stored in another form. Without `convert`, each must still
/// mean what it does in the file. It also gives each table's rows that must be sent last.
fn check_values(
    source: &Source,
    live: &Catalog,
    present: &HashMap<String, Present>,
    convert: bool,
) -> anyhow::Result<(Vec<String>, HashMap<String, PutOff>)> {
    let (mut all, mut put_off) = (Vec::new(), HashMap::new());
    for table in &source.tables {
        let is_view = live.views.iter().any(|it| it.name.eq_ignore_ascii_case(&table.name));
        ensure!(
            !is_view,
            "{} is a view in the fleet. Drop it, or leave it out with --table",
            table.name
        );
        let own = source.objects.iter().filter(|it| it.table == table.name);
        let ddl = Vec::from_iter(own.map(|it| &it.sql));
        // A table that cannot replicate is refused when it is created.
        let planned =
            Catalog::from_ddl(&ddl).or_else(|_| Catalog::from_ddl(&ddl[..1])).unwrap_or_default();
        let catalog = if live.table(&table.name).is_some() { live } else { &planned };
        if let Some(target) = catalog.table(&table.name) {
            let trial =
                Trial::of(table, catalog, target, present.get(&table.name).unwrap_or(&Vec::new()));
            let found = trial.and_then(|trial| changes::find(source, table, target, trial));
            let (changes, last) = found.with_context(|| format!("table {}", table.name))?;
            all.extend(changes);
            put_off.insert(table.name.clone(), last);
        }
    }
    let views = objects::changed_views(source, live);
    ensure!(
        convert || views.is_empty(),
        "these compare a time, a UUID or a boolean with something in another form. The fleet would \
         convert that, so they could give other rows: view {}. Write each constant as its column \
         stores it. To accept the change, pass --convert",
        views.join(", view ")
    );
    let altered = all.iter().filter(|it| it.alters_meaning).map(|it| it.description.as_str());
    let altered: Vec<_> = altered.collect();
    ensure!(
        convert || altered.is_empty(),
        "the columns' types would change these values:\n  {}\nTo keep them, create the table \
         yourself with that column declared TEXT, or TIMESTAMPTZ for times with a zone, and not \
         generated. To accept the changes, pass --convert",
        altered.join("\n  ")
    );
    let views = views.iter().map(|name| format!("the comparisons of view {name}"));
    Ok((all.into_iter().map(|change| change.description).chain(views).collect(), put_off))
}

/// The clause that overwrites a row's values in the file's columns, and leaves its others and the `late` ones.
fn overwriting(table: &Table, target: &meshrow_schema::Table, late: &[String]) -> String {
    // Under another collation, an equal key may be spelt another way.
    let is_fixed = |id| target.key.iter().any(|it| it.column == id && it.collation == "BINARY");
    let names =
        table.columns.iter().filter(|it| !target.column(it).is_some_and(|it| is_fixed(it.id)));
    let list: Vec<_> = names
        .filter(|it| !late.contains(it))
        .map(|name| format!("{0} = excluded.{0}", quote(name)))
        .collect();
    // Without a target, it would take a row that only shares a unique value for the file's.
    let key = Vec::from_iter(target.key_columns().map(|it| quote(&it.name))).join(", ");
    let key = if target.is_linearizable() { format!("({key}) ") } else { String::new() };
    match list.is_empty() {
        true => format!(" ON CONFLICT {key}DO NOTHING"),
        false => format!(" ON CONFLICT {key}DO UPDATE SET {}", list.join(", ")),
    }
}

/// A column of the key that the file's rows lack, and whose default may vary.
fn made_up_key<'t>(table: &Table, target: &'t meshrow_schema::Table) -> Option<&'t Column> {
    let varies = |default: &str| calls(&tokenize(default)).next().is_some();
    let mut lacking = target.key_columns().filter(|it| table.rows > 0 && !table.has(&it.name));
    lacking.find(|it| it.default.as_deref().is_some_and(varies))
}

/// A table may have rows only with `replace`, and only if the file's rows can be found among them.
async fn check_empty(
    client: &Client,
    source: &Source,
    live: &Catalog,
    replace: bool,
) -> anyhow::Result<()> {
    for table in &source.tables {
        let (name, Some(target)) = (&table.name, live.table(&table.name)) else { continue };
        let refusal = match made_up_key(table, target) {
            Some(column) => format!(
                "{name} has rows already, and the file lacks {}, which is in its key, so a row that \
                 is in both would be stored twice. To go on after a failure, delete the table's \
                 rows, or leave it out with --table if it is whole. To add to them, give the file \
                 that column",
                column.name
            ),
            None if replace => continue,
            None => format!("{name} has rows already: pass --replace to add to them"),
        };
        let sql = format!("SELECT 1 FROM {} LIMIT 1", quote(name));
        ensure!(client.query(sql.as_str()).await?.next().await?.is_none(), refusal);
    }
    Ok(())
}
