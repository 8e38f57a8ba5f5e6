//! `meshrow history`

use anyhow::ensure;
use meshrow_client::api::words::{count, size};
use meshrow_client::api::{History, HistoryEntry, TableChanges, Unasked};
use meshrow_client::{Client, HistoryFilter, Value};

use crate::output::{Format, Printer, print_json};
use crate::target::Target;
use crate::terminal::{remark, say};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Option<Verb>,
    #[command(flatten)]
    filter: Option<Filter>,
    /// Print the node's reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args, Default)]
struct Filter {
    /// Only transactions that changed this table
    #[arg(long)]
    table: Option<String>,
    /// Only those that changed the row with this key. Repeat it for each column of the key
    #[arg(long, requires = "table", value_name = "VALUE", allow_hyphen_values = true)]
    key: Vec<String>,
    /// Only those made with the access token of this name
    #[arg(long, value_name = "NAME")]
    client: Option<String>,
    /// Only those that this node took
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// From this time on: an age such as 10m, or a time such as "2027-01-05 09:00", which is in UTC
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Up to this time
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// Only those that changed at least this many rows
    #[arg(long, value_name = "N")]
    min_rows: Option<u64>,
    /// How many of the newest to list [default: 50]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Have every member remove its history, with the old values in it. Nothing so far can then be undone
    Purge,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.target.run(async |client| {
        if let Some(Verb::Purge) = args.verb {
            ensure!(args.filter.is_none(), "a purge removes all history, and takes no filter");
            return purge(&client, args.json).await;
        }
        let Filter { table, key, client: name, node, since, until, min_rows, limit } =
            args.filter.unwrap_or_default();
        let filter =
            HistoryFilter { table, key, client: name, node, since, until, min_rows, limit };
        let history = client.history(&filter).await?;
        if args.json { print_json(&history) } else { list(history) }
    })
}

async fn purge(client: &Client, json: bool) -> anyhow::Result<()> {
    let purged = client.purge_history().await?;
    match json {
        true => print_json(&purged)?,
        false => say(format!(
            "removed {} of history from {}",
            size(purged.bytes),
            count(purged.nodes, "node")
        ))?,
    }
    warn_of(&purged.unasked, "so it may still have its history");
    ensure!(purged.unasked.is_empty(), "the purge is not complete: run it again once those answer");
    Ok(())
}

fn list(History { transactions, more, unasked, gaps }: History) -> anyhow::Result<()> {
    let row = |it: &HistoryEntry| {
        let undoes = it.undoes.as_ref().map(|token| format!(" (undoes {token})"));
        let changes = changes(&it.tables)
            + &undoes.unwrap_or_default()
            + if it.undoable { "" } else { " (cannot be undone)" };
        let client = if it.client.is_empty() { "-" } else { &it.client };
        [time(it.time), it.node.clone(), client.into(), it.token.clone(), changes]
            .map(Value::Text)
            .into()
    };
    if transactions.is_empty() {
        say("no transactions found")?;
    } else {
        let printer =
            Printer::stdout(Format::Table, &["time (UTC)", "node", "client", "token", "changes"])?;
        printer.finish(transactions.iter().map(row))?;
    }
    if more {
        remark(
            "note: older ones are left out; narrow the search, such as by --min-rows, or raise --limit",
        );
    }
    warn_of(&unasked, "so its transactions are missing");
    for gap in gaps {
        let (whose, after, until) = (
            gap.node.as_deref().unwrap_or("a former or silent member"),
            time(gap.after),
            time(gap.until),
        );
        remark(format!("warning: the history of {whose} has a gap from {after} to {until}"));
    }
    Ok(())
}

pub fn warn_of(unasked: &[Unasked], result: &str) {
    for Unasked { node, reason } in unasked {
        remark(format!("warning: {node} could not be asked, {result}: {reason}"));
    }
}

/// A time in microseconds since the Unix epoch, as `--since` reads it.
pub fn time(micros: u64) -> String {
    let time = jiff::Timestamp::from_microsecond(micros.cast_signed());
    time.map_or_else(|_| micros.to_string(), |it| it.strftime("%F %T%.6f").to_string())
}

/// Such as "routes: 2 inserted, 1 deleted; services: 1 updated".
pub fn changes(tables: &[TableChanges]) -> String {
    let of_table = |it: &TableChanges| {
        let counts = [(it.inserted, "inserted"), (it.updated, "updated"), (it.deleted, "deleted")];
        let counts =
            counts.iter().filter(|it| it.0 > 0).map(|(rows, verb)| format!("{rows} {verb}"));
        format!(
            "{}: {}",
            it.table.as_deref().unwrap_or("a dropped table"),
            Vec::from_iter(counts).join(", ")
        )
    };
    Vec::from_iter(tables.iter().map(of_table)).join("; ")
}
