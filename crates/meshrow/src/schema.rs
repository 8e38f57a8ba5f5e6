//! `meshrow schema`

use std::path::PathBuf;

use anyhow::{Context, ensure};
use meshrow_client::Client;
use meshrow_client::api::Code;
use meshrow_client::api::Statement;
use meshrow_client::api::words::count;
use meshrow_schema::quote;
use meshrow_schema::{Catalog, diff, is_blank};

use crate::output::{Format, Printer};
use crate::target::{Target, read_text};
use crate::terminal::say;

const MAX_TRIES: u32 = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Make the fleet's schema match a file, and show the plan
    Apply(Apply),
    /// Print the live schema as a file
    Show,
    /// List the stored values that are not in the form of their column's type
    Irregular {
        /// How to print them
        #[arg(long, short, value_enum, default_value_t)]
        format: Format,
    },
}

#[derive(clap::Args)]
struct Apply {
    /// The whole schema as CREATE statements, or - for standard input
    file: PathBuf,
    /// Show the plan and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Allow steps that drop a table, a column or a constraint for good
    #[arg(long)]
    allow_destructive: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.target.run(async |client| match args.verb {
        Verb::Apply(flags) => apply(&client, flags).await,
        Verb::Irregular { format } => irregular(&client, format).await,
        Verb::Show => {
            Ok(live_schema(&client).await?.to_string().split_terminator('\n').try_for_each(say)?)
        }
    })
}

pub async fn live_schema(client: &Client) -> anyhow::Result<Catalog> {
    read_schema(&client.schema().await?.statements)
}

fn read_schema(statements: &[String]) -> anyhow::Result<Catalog> {
    Catalog::from_stored(statements).context("cannot read the live schema")
}

async fn irregular(client: &Client, format: Format) -> anyhow::Result<()> {
    let schema = live_schema(client).await?;
    let mut printer =
        Printer::stdout(format, &["table", "column", "key", "value"].map(String::from))?;
    for table in &schema.tables {
        let key = table.key_columns().map(|column| format!("quote({})", quote(&column.name)));
        let key = key.collect::<Vec<_>>().join(" || ', ' || ");
        for (column, condition) in table.irregular_conditions() {
            let (value, source) = (quote(&column.name), quote(&table.name));
            let sql = format!("SELECT ?, ?, {key}, {value} FROM {source} WHERE {condition}");
            let names = [table.name.as_str().into(), column.name.as_str().into()];
            let mut rows = client.query(Statement::new(sql, names)).await?;
            while let Some(row) = rows.next().await? {
                printer.row(row)?;
            }
        }
    }
    Ok(printer.finish([])?)
}

async fn apply(client: &Client, flags: Apply) -> anyhow::Result<()> {
    let file = read_text(&flags.file)?;
    // A failed export leaves such a file, and its plan would be to drop everything.
    ensure!(!is_blank(&file), "{} has no statements", flags.file.display());
    let mut tries = 0;
    loop {
        let error = match try_to_apply(client, &flags, &file).await {
            Ok(()) => return Ok(()),
            Err(error) => error,
        };
        // Another change came first, or was being agreed. It may well be from the same file.
        let code = error.downcast_ref().and_then(meshrow_client::Error::code);
        tries += 1;
        if tries == MAX_TRIES || !matches!(code, Some(Code::Conflict | Code::Overloaded)) {
            return Err(error);
        }
        say("-- Another change was under way. Comparing again.")?;
    }
}

/// The node may not have heard of the latest change yet, so this asks for the agreed schema. The
/// plan then takes effect only on that very schema.
async fn try_to_apply(client: &Client, flags: &Apply, file: &str) -> anyhow::Result<()> {
    let agreed = client.agreed_schema().await?;
    let plan = diff(&read_schema(&agreed.statements)?, file);
    let plan = plan.with_context(|| flags.file.display().to_string())?;
    if plan.steps.is_empty() {
        say(format!("-- The schema already matches {}.", flags.file.display()))?;
        return Ok(());
    }
    for step in &plan.steps {
        say(format!("{};{}", step.sql, if step.destructive { "  -- DESTRUCTIVE" } else { "" }))?;
    }
    for note in &plan.notes {
        say(format!("-- Note: {note}."))?;
    }
    if flags.dry_run {
        say("-- Dry run: nothing was changed.")?;
        return Ok(());
    }
    ensure!(
        flags.allow_destructive || plan.steps.iter().all(|step| !step.destructive),
        "nothing was changed, since the plan drops stored values or a constraint for good. Pass \
         --allow-destructive to go ahead. To rename, first run \
         `meshrow exec 'ALTER TABLE … RENAME …'`"
    );
    let reply = client.migrate_from(agreed.version, &plan.ddl()).await?;
    say(format!("-- Applied {}, token {}", count(plan.steps.len() as u64, "step"), reply.token))?;
    Ok(())
}
