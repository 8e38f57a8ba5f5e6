//! `meshrow undo`

use meshrow_client::api::words::count;
use meshrow_client::api::{LeftAlone, Undo};
use meshrow_client::{UndoOptions, Value};

use crate::history::{changes, time, warn_of};
use crate::output::{Format, Printer, print_json};
use crate::target::Target;
use crate::terminal::{remark, say};

#[derive(clap::Args)]
pub struct Args {
    /// The transaction's token, from `meshrow history` or from its reply
    token: String,
    /// Write the inverse. Without this, only show what it would be
    #[arg(long, short)]
    yes: bool,
    /// Pass absent members and gaps in history, and leave out the rows, tables and columns that cannot be undone
    #[arg(long)]
    force: bool,
    /// Pass over this many in the list of rows that are left alone
    #[arg(long, value_name = "N", default_value_t = 0)]
    skip: u64,
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.target.run(async |client| {
        let options = &UndoOptions { force: args.force, skip: args.skip };
        let undo = match args.yes {
            true => client.undo(&args.token, options).await?,
            false => client.plan_undo(&args.token, options).await?,
        };
        if args.json { print_json(&undo) } else { report(&undo, &args) }
    })
}

fn report(undo: &Undo, args: &Args) -> anyhow::Result<()> {
    let made = &undo.transaction;
    let by = if made.client.is_empty() { String::new() } else { format!(" by {}", made.client) };
    say(format!(
        "made at {} UTC on {}{by}: {}",
        time(made.time),
        made.node,
        changes(&made.tables)
    ))?;
    if undo.left_rows > 0 {
        say(format!("left as others have written them: {}", count(undo.left_rows, "row")))?;
        let printer = Printer::stdout(Format::Table, &["table", "key", "columns", "written by"])?;
        printer.finish(undo.left.iter().map(row))?;
        let listed = args.skip + undo.left.len() as u64;
        if listed < undo.left_rows && !args.yes {
            remark(format!("note: --skip {listed} lists the next"));
        }
    }
    undo.notes.iter().for_each(|note| remark(format!("note: {note}")));
    warn_of(
        &undo.unasked,
        "so the undo may overwrite its edits until you run it again once that node is back",
    );
    let token = undo.token.as_ref().and_then(|it| it.split('.').next());
    let changes =
        if undo.tables.is_empty() { "no row changes".into() } else { changes(&undo.tables) };
    Ok(say(match (&undo.already_undone, token) {
        (Some(earlier), Some(token)) => {
            format!("{earlier} was forced; it has now run again as {token}: {changes}")
        }
        (Some(earlier), None) if undo.tables.is_empty() && (undo.left_rows == 0 || args.yes) => {
            format!("nothing to do: {earlier} has undone it already")
        }
        (None, Some(token)) => format!("undone by {token}: {changes}"),
        (_, None) => format!("with --yes, the undo would be: {changes}"),
    })?)
}

fn row(left: &LeftAlone) -> Vec<Value> {
    let key = Vec::from_iter(left.key.iter().map(Value::to_string)).join(", ");
    let columns =
        if left.columns.is_empty() { "(whole row)".into() } else { left.columns.join(", ") };
    let by = left.written_by.clone().unwrap_or_else(|| "(not known)".into());
    [left.table.clone(), key, columns, by].map(Value::Text).into()
}
